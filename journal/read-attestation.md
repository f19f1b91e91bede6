# The client confirms its reads

## Problem

`test/requestcost` counted three round trips for a read: the timestamp, the request, and the leader's confirmation with its followers. The last
needs only to follow the timestamp, so the client can run it in parallel with the request, as it does [for the oracle](oracle-confirmation.md).
A lease was not an option, because safety must not depend on a clock. [architecture.md](../docs/architecture.md#a-read) has the protocol.

## Latency

`TestReadOfAHotWalletNeedsNoExtraRoundTrip` runs the wallet mix in virtual time, with a round trip of 3.5 ms and one hot merchant. In round trips:

| Design | Absent key, p50 | Absent key, p99 | Hot balance, p50 | Hot balance, p99 |
| --- | --- | --- | --- | --- |
| The leader confirms | 3.61 | 4.13 | 3.64 | 4.25 |
| The client confirms, but the leader does if the read meets a lock | | 2.78 | | 4.31 |
| The client always confirms (chosen) | 2.43 | 2.76 | 2.57 | 3.56 to 3.60 |

The second design began the confirmation only after the first read, and gained nothing on a hot key. It was needless: a lock is settled by its
primary, and a deposed leader cannot replicate the outcome. The mix's read p99 fell from 14.6 to 11.1 ms, and its transfers did not change.

A hot key gains less than a cold one. A commit timestamp that was issued just before T needs half a round trip to reach the leader and one to be
replicated, while the read arrives after one. The leader's confirmation used to overlap that wait. Only a read of an unreplicated commit could avoid it.

## CPU time

At first every client asked the followers. On 8 cores with 3 stores and 6,000 transfers/s, the read p50 fell from 1.5 to 1.1 ms, but the client's
CPU time rose from 153 and 178 to 185 and 211 us for a transfer. Reads now follow the oracle's rule: the leader confirms for a client that
sends over 500 reads/s on a network with a round trip below 0.5 ms. Three alternating runs on those cores, with 200,000 wallets and 2,048 callers:

| | Transfers/s | Client CPU, us |
| --- | --- | --- |
| The leader confirms | 28,982, 25,184, 26,071 | 51, 48, 49 |
| With the rule | 28,755, 26,407, 25,032 | 52, 50, 51 |

The cost on a slower network, where a busy client does ask the followers, was not measured on real processes. The exception for
busy clients was [removed later](pacing.md#busy-clients-confirm-their-reads).

## Safety

A recovery epoch fences a lost leader from its followers, but not a client from either. A survivor that had not yet retired its replica would have
attested the lost leader's term, so queries carry the epoch. Each of these planted bugs fails its test:

| Planted bug | Test |
| --- | --- |
| One follower counts as a quorum | `TestOneFollowerOfFiveReplicasIsNoQuorum` |
| The outgoing membership is ignored | `TestJointMembershipNeedsAttestationsFromBothMajorities` |
| A read joins a query that has been sent | `TestReadDoesNotShareAQueryThatPrecedesItsTimestamp` |
| The voter list is not checked after the read | `TestReadIsUnconfirmedOnlyIfItsViewOutlastsIt` |
| The leader accepts any voter list | `TestTermOfTheParentRangeDoesNotConfirmANewRange` |
| A follower ignores the nonce | `TestFollowerAttestsOnlyItsReplicaIncarnationAndTerm` |
| It also neither skips terms nor is suspended after a restart | `TestFollowerOnAnOldDiskDoesNotAttest` |
| A follower ignores the epoch | `TestSurvivorAttestsNoTermOfAFencedLeader` |

The split test first missed its bug, because meta moved the parent's leader, which raised the parent's term too. The old-disk test missed its bug because
the other stores' heartbeats revealed the old disk, and the follower discarded its replica. It now drops them. The nonce alone prevents the
stale read there, and so do the restart rules alone.

The simulation's fault "hidden election" first caught nothing, because the drivers' writes redirect them to the new leader. It now adds a client
that only reads. With that fault in place of the ordinary ones, 4 of 30 seeds fail if the client ignores a rejection, and none without that bug.
