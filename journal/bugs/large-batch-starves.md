# Large batches starved beside ordinary traffic

- **Found by:** model-run tests of the client and of transactions.
- **Symptom:** a batch that credited 1,025 or 50,000 wallets never committed beside small transfers on them. One of 1,024 operations,
  which a store coordinates, failed in some calls.
- **Cause:** a transaction reserved at most 64 keys, those of its earlier conflicts, so each attempt lost on another key. A store
  waited for a request's busy keys one after another, lost the first ones to their TTL, and released all after 500 ms. At a hot home,
  other groups also kept consuming the reservations that a large batch shared with them.
- **Fix:** a store joins the queues of all keys of a large request at once. After conflicts on two keys, or on one above 1,024 keys, a
  transaction of over 16 keys reserves all of them under a lease, which it renews with one request for each range. A store returns a
  batch of that size to its client once a repeated request has lost to other writers. The table now holds at most a million keys.
- **First attempt:** without the lease, and with the release after each timeout, three concurrent batches of 300 keys still starved:
  no request got all of its keys within one wait.
- **Cost:** other writers of those keys wait for the large attempt, and for 5 s if its process dies. Two request fields.
- **Test:** `TestLargeBatchesCommitBesideSmallTransfers`, `TestLargeTransactionKeepsItsReservationsBeyondTheirTTL`,
  `TestLostLargeTransactionDelaysWritersAtMostFiveSeconds`.
