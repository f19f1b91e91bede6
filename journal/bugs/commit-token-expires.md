# A commit token expired early, and then with the GC retention

- **Found by:** model-run tests of the client and of transactions; the outage by reading.
- **Symptom:** with a retention of 40 s, `ResolveCommit` returned `ErrSnapshotTooOld` 20 s after a long transaction had issued its
  token. After an outage longer than the retention, every token of that outage expired with the next GC round.
- **Cause:** a token's age counted from the start of its transaction, and included the time in which nobody could resolve it.
- **Fix:**
  - A token of version 2 has a lower bound of the commit timestamp: the client's highest timestamp at the first
    `GetCommitToken`, or before the prewrite. A store answers "not committed" while that bound is at or above the safe point. A
    bound taken after the commit would report a collected commit as aborted. Tokens of version 1 resolve as before.
  - After `ErrCommitUnknown`, of a transaction or a batch, the client's hold keeps the token for one more retention.
  - Meta pauses the retention while a range has no majority on live stores, or a GC round is 3 to 10 s overdue.
- **First attempt:** restarting the retention after a stalled GC round. No round starts while an old hold pins the safe point, so
  that missed outages during a long report, and frequent outages could have stopped GC altogether.
- **Cost:** versions are kept longer by the length of each outage. A token grows by 8 bytes.
- **Test:** `TestTokenOfALongTransactionResolves`, `TestTokenTakenEarlyResolvesAfterAnUnknownOutcome`,
  `TestTokenOfASlowBatchResolvesForOneRetention`, `TestTokenResolvesAfterAnOutageLongerThanTheRetention`,
  `TestTokenTakenAfterACollectedCommitIsNotReportedAsAborted`.

## Why a token cannot resolve after any delay

Let n transactions overwrite one key, and let each commit or abort after its token was saved. The tokens are the same in all 2^n
histories, and the live data is one value. To answer every token, the cluster must distinguish those histories, which takes n bits.
It cannot know which tokens were saved, and a client that has crashed acknowledges nothing. So no bounded storage answers every token
for ever. At 16 bytes for each commit, 80,000 commits/s would add 110 GB a day to each copy.

The outcome itself stays single, and all readers agree on it. Only the query expires, with an error and never with a wrong answer.
The [outcome column](../commit-outcomes.md) pays that price for `--outcome-retention`, 24 hours by default, and the payment recipes keep a ledger entry for each transfer, which never expires. A
status check of a TiKV client carries no bound, so its retention counts from the transaction's start.

`TestTokenResolvesAfterTheRetention` was the expected failure. It now requires the right answer for a committed and an aborted token.
