# Hot keys

## Problem

A key admits one Percolator transaction for each lock hold time. With plain retries and 1,000 clients that pay one
wallet, a loopback cluster committed 20 to 109 transfers/s, and the slowest transfer took 10 to 32 s. The busiest
merchant needs 1,600/s.

## How the figures were taken

- **Simulated**: the test cluster in virtual time, 3 stores, a round trip of 1 ms, no CPU cost. It shows round trips and
  queueing only. The ablations predate the one-round-trip oracle; a timestamp cost two.
- **Loopback**: 3 stores and `bench wallet`, 5 s after 2 s of warm-up, 100,000 wallets, 4 threads for each store and for
  the client. The 16 cores were shared with other jobs, at a load average of 30 to 90 on 32 cores. One hop cost about
  1 ms, so the latencies say little, and the same run varied by up to 60%. Every run is listed. None had an error or a
  violation.

Each mechanism was removed by a temporary switch, which was not committed: none of the variants is useful.

## The gain of each mechanism

**Reservations**, interactive transfers into one key. Transfers/s, and the longest latency:

| Clients | Loopback, retries with backoff | Loopback, reservations | Simulated, retries | Simulated, reservations |
| --- | --- | --- | --- | --- |
| 10 | 213 (1.3 s), 111 (2.0 s) | 106 (0.16 s), 127 (0.13 s) | 111 (0.88 s) | 84 (0.12 s) |
| 100 | 170 (4.8 s), 69 (6.0 s) | 108 (1.0 s), 118 (1.0 s) | 116 (2.0 s) | 84 (1.2 s) |
| 1,000 | 109 (10 s), 20 (32 s) | 115 (8.1 s), 122 (7.8 s) | 133 (8.5 s) | 86 (12 s) |

Reservations do not raise the peak, which we had expected. Blind retries overlap one attempt's timestamp and read with
another's commit, so with free CPU they are faster. The gains are fairness, a flat rate, and CPU: at 1,000 clients a
transfer cost the servers 15 to 16 ms instead of 46 to 100 ms. The simulated columns increment one key.

The loopback columns predate one fix. A transfer writes its ledger entry first, so the hot key was a secondary, whose
lock outlives the commit by two round trips. A retry now makes the contended key its primary. Simulated, with the
one-round-trip oracle, 300 clients went from 84/s to 121/s; one client alone reaches 123/s.

**Grouping and read-ahead**, 100 clients that send batches into one key. Transfers/s:

| Variant | Loopback | Simulated |
| --- | --- | --- |
| Both | 4,535, 2,906 | 10,850 |
| Groups of one batch | 278, 238 | 212 |
| No read-ahead | 3,736, 2,518 | 6,136 |

"No read-ahead" was emulated: each group fetched a fresh timestamp and read its keys at it before it prewrote, and the
reservations stayed. At a simulated round trip of 3.5 ms and 5,000 transfers/s into one wallet, read-ahead lowers the
transfer p99 from 79 ms to 48 ms.

## Against the baseline

Real processes: 3 stores and 3 meta members on 4 vCPUs, the client on 2 others, and a fresh cluster for each run. Three rounds
ran all rows in turn. None had an error or a violation. Each row adds one mechanism; the two rows of batches that lack one were
temporary builds, as above. The second row also contains every other change since the tag `baseline`.

```sh
perkv bench wallet --skew single --wallet-count 100000 --warmup 2s --duration 5s --timeout 60s --api API --concurrency CLIENTS
```

| Clients | Variant | Transfers/s | Transfer p99, ms | Median rate against the baseline | Against the row above |
| --- | --- | --- | --- | --: | --: |
| 100 | `baseline`, interactive | 126, 115, 114 | 3,207, 3,871, 3,969 | | |
| 100 | Reservations, interactive | 186, 238, 219 | 620, 496, 552 | 1.9 | 1.9 |
| 100 | Batches with read-ahead, in groups of one | 370, 338, 305 | 382, 343, 401 | 2.9 | 1.5 |
| 100 | Batches in groups, without read-ahead | 4,057, 3,754, 3,184 | 32, 35, 41 | 33 | |
| 100 | Batches in groups, with read-ahead | 3,698, 4,798, 3,787 | 64, 22, 40 | 33 | 1.0 |
| 1,000 | `baseline`, interactive | 40, 34, 32 | 19,628, 22,577, 24,822 | | |
| 1,000 | Reservations, interactive | 227, 173, 147 | 4,600, 5,902, 7,029 | 5.0 | 5.0 |

Grouping gains 11 times over groups of one. Read-ahead gains 0.91, 1.28 and 1.19 times in the three rounds, and 16 to 17% of the
server CPU. It saves round trips, which are short on loopback; the simulated figures above show it on a network.

## Ten wallets and a hot payer, on real processes

On the same cluster, `bench wallet --wallet-count 10 --skew uniform --duration 8s`, one run each, with no error or violation:

| Clients | Transfers/s | Longest transfer, s | Longest time without a commit, ms |
| --- | --: | --: | --: |
| 1,000 with batches | 6,547 | 0.86 | 73 |
| 1,000 interactive | 209 | 5.0 | 52 |
| 500 with batches, beside | 1,025 | 3.5 | 139 |
| 500 interactive | 22 | 9.7 | 266 |

`go test ./test/hotkeys -run RunningCluster -endpoints ...` lets 1,000 callers empty one payer 50 times. In each of three runs
exactly the 75,000 funded payments committed, and each of the 50,000 refusals was followed by a read of 0.

## The wallet mix with batches

Loopback, 1,024 closed-loop clients, three runs:

| Skew | Transfers/s | Transfer p99, ms | Busiest merchant's p99, ms | Server CPU, us |
| --- | --- | --- | --- | --- |
| uniform | 16,786, 18,584, 17,730 | 58, 62, 73 | | 341, 321, 384 |
| merchant | 16,995, 21,617, 13,456 | 86, 72, 124 | 136, 121, 219 | 372, 342, 394 |
| single | 18,069, 23,415, 14,806 | 61, 46, 68 | | 239, 242, 274 |
| single, `--rate 20000` | 19,997, 20,017, 19,851 | 110, 47, 547 | | 227, 314, 197 |

One hot wallet is cheaper than none, because groups share requests. The latency bounds were not met on the shared cores,
under any skew. Killing the hot key's leader at 8,000/s (load average 117) left a gap of 1.5 s and no error.

Simulated at 3.5 ms, 6 stores and 5,000 transfers/s, the transfer p99 was 31 ms (uniform), 61 ms (merchant; its busiest
77 ms) and 47 ms (single).

## Decisions

- **Timestamps in advance.** While a process uses batches, each of its oracle requests asks for 256 extra timestamps.
  They serve as batch ids and start timestamps. The request for a group's commit timestamp thus brings the next group's
  start timestamp, and no separate request or timer exists.
- **Duplicates are refused by the process, not by prewrite.** A check of the anchor's commit records would stop a second
  commit, but not a duplicate that succeeds after the original has reported insufficient funds or "not leader". A
  duplicate frame reaches the same process, so a 1 MiB filter sees each id before anything can refuse it, and answers a
  repeated one with an unknown outcome. Ids from before the process started get the same answer.
- **A failed condition writes nothing.** Lock records would validate it, but would cost a commit and abort concurrent
  transactions. Instead the keys that the group did not prewrite are read at the group's commit timestamp, off the
  pipeline. A different value restarts the batch.
- **Redirects.** With hints in replies alone, 1,000 batches from a new client would queue one by one for the hot key
  before the first hint helped. A busy key that outranks the batch's home now refuses it at once.
- **An unreserved prewrite** fails at once behind a queue. Behind a sole holder it waits about 10 ms, since that holder
  may release the key unwritten and no conflict would exist.
- **Groups take every second turn** at their home key. With 3 interactive and 50 batch clients on one key, the simulated
  rate rose from 1,120/s to 2,291/s.
- **Uncontended batches share no request.** The transport and the timestamp client already merge frames. In a profile of
  the uniform mix, `ExecuteBatch` was 18% of a store's CPU, including the engine reads and the commit handler. Calling
  the home range's prewrite directly instead of through the socket changed the server CPU per transfer from 363, 372 and
  342 us to 366, 336 and 328 us, which is within the noise.

## What did not work

- Ten wallets that all pay each other (1,000 batch clients, simulated) reach 9,000 to 13,000/s, but one group in seven
  aborts: its reservations are revoked while it waits for its home key. The longest latency is 0.2 to 0.65 s against a
  mean of 0.09 s. Raising the reservation TTL from 32 ms to 100 or 200 ms did not help clearly, and once lengthened the
  start of the cashback test from 60 ms to 288 ms. Shrinking groups only after four aborts, not after the first, did not
  remove the tail either. With half of the clients interactive, the rate falls to about 300/s, because batches queue
  behind them for their other hot key.
- The first test of stale failures used a deposed leader, and passed with the validation removed. The present test lets
  a batch share a read from before its arrival, and fails without the validation.

## A slow read beside a hot key

With one hot wallet at a simulated 3.5 ms, the read p99 was 48 ms, against 20 ms under the uniform skew. A scan with a
limit of 11 examined at most 75 locks, and a group locks about 90 new ledger keys in front of the visible ones. The page
ended among them, and the next request met the next group's locks. Adjacent locks of one transaction now count once: the
p99 fell to 36 ms. The likely remainder is the wait for one group's commit.

## A hot payer and hot payees on a slow network

On 60 stores the merchant mix collapsed at 80,000/s ([scale.md](scale.md)). `test/hotkeys` reproduces that in virtual time.
It runs only the transfers of the cashback wallet and of the 40 busiest merchants, at their absolute rates (8,655/s), on 8
stores with a round trip of 3.5 ms. One store, a different one every 400 ms, has an extra one-way delay of up to D. A group
waits for its slowest range, so it holds its keys for a time L of about 18 ms without that delay, 160 ms with D = 40 ms,
and 300 ms with D = 80 ms.

```sh
go test ./test/hotkeys -v -merchant-count 40 -warmup 2s -duration 5s -slow-delay 80ms
```

The busiest merchant's cycle is 3 L: its own group, then the cashback wallet's reservation while that wallet's previous group
runs, then the group that pays the merchant. Every limit had been sized for a cycle of one L. The table gives the busiest
merchant's p50 / p99 in ms. Each row adds one change and is one run; runs of one variant differ by up to a factor of 2 in p99.

| Variant | D = 40 ms | D = 80 ms |
| --- | --- | --- |
| Before | 901 / 3,304 | 4,838 / 8,296, with timeouts |
| Groups of 4,096 batches instead of 1,024 | 317 / 737 | 2,193 / 5,359 |
| The prewrite timeout follows the home's latency, and a group keeps waiting for its home key | 418 / 859 | 3,128 / 5,963 |
| A TTL of up to 1.25 s, and an older writer revokes a hotter home after 3/4 of it instead of 1/4 | 382 / 765 | 683 / 1,166 |
| No window of members | 380 / 710 | 732 / 2,794 |
| An aborted group releases the keys of members that do not retry on its store | | 690 / 2,184 |

- The timeout alone gained nothing: it removed 139 of 147 timeouts, and those groups then aborted on lost reservations.
- Revocation fed itself. Every member of a backlog is older than the holders that it meets, so one backlog aborted other
  homes' groups and gave them a backlog too.
- The long TTL had failed before because aborted groups left their reservations. The worst case was a leader transfer of the
  home key: the members retried on the new leader, under another owner, and waited for their own old reservations.
- The window, which shrank groups after an abort, was removed. With 1,000 merchants (17,097/s, D = 50 ms) the p99 of all
  transfers was 1,609 ms with it and 975 ms without, and the cashback wallet's 2,315 and 730 ms. At twice the rate
  (D = 40 ms) it was 740 and 806 ms.
- Without a slow store nothing changed: p99 87 ms for all of these transfers and 93 ms for the busiest merchant.

Two ideas were not built. Dropping only the conflicting member changes the value and the ids in the primary's lock, so it
needs a second prewrite under one start timestamp, which a delayed duplicate of the first could undo. Sending a cashback
payment to the merchant's group makes about 30 homes queue for the cashback wallet, a cycle of 30 L.

## A TTL that fed itself

Ten wallets that all pay each other stalled for over 1 s in about one simulated run in 170. Homes that disagree on the ranks
wait for each other for a part of the reservation TTL. The TTL follows the home's latency, so each such wait lengthened
the next.

| Variant | Runs | The three longest latencies, ms |
| --- | --: | --- |
| Before | 312 | 970, 982, 1,269 |
| A home outranks another only by two ranks or more | 311 | 964, 1,155, 1,187 |
| The TTL follows the latency up to 12 lock times (kept) | 352 | 559, 559, 563 |

With a slow store and 40 merchants, the p99 of `test/hotkeys` was 1,301 to 2,474 ms before and 1,324 to 2,880 ms after, three
runs each.

## Hot keys with few batches

On three machines the merchant skew reached 85% of the uniform one. Three waits in two seconds make a key hot, so under load
hundreds of merchants were hot, and each committed groups of a few batches. A group costs a prewrite for each range that it
touches. In virtual time, a transfer needed 0.45 prewrites between stores under merchant skew, and 0.21 under uniform skew:

```sh
go test ./test/hotkeys -v -run ReadOfAHotWallet -mix-skew merchant -mix-rate 10000 -mix-wallet-count 1000000 \
  -round-trip 20ms -mix-jitter 4ms -warmup 2s -duration 2s
```

A higher threshold was rejected on paper: the batches of a key that is not hot go to their payers' homes, which then queue
for it. Instead the client sends them all to one shared home of the key's own range, where they share one reservation. The
home renews that reservation before its next group starts. The key leaves for a home of its own when it has a quarter of the
range's batches in flight, or more than one hot partner. The count fell to 0.23, and the busiest merchant's p99 was 530 and
514 ms against 538.

Real processes, servers on 4 vCPUs and the client on 2, 1,000,000 wallets, 4,096 callers, 10 s after 3 s. Three rounds:

| Code | Skew | Transfers/s | Server CPU, us | Busiest merchant's p99 / overall p99 |
| --- | --- | --- | --- | --- |
| Before | uniform | 17,291, 17,495, 16,528 | 215, 213, 222 | |
| Before | merchant | 14,346, 13,868, 12,671 | 261, 269, 287 | 1.2, 1.2, 1.2 |
| Shared homes for hot keys | merchant | 16,364, 16,405, 15,470 | 227, 225, 236 | 1.3, 1.6, 1.1 |
| And reused memory | merchant | 16,507, 17,838, 15,307 | 228, 207, 233 | 1.2, 1.3, 1.4 |
| And reused memory | uniform | 17,103, 16,527, 16,265 | 220, 226, 223 | |

With a slow store and 40 merchants (`test/hotkeys`), the p99 of all transfers was 1,173 to 2,355 ms in 9 runs before, and 1,128
to 2,315 ms in 28 of 30 runs after. The other two had 4,027 and 4,919 ms, and the latter exceeded the test's limit on the
median. Their cause was not found. In the 15 of those runs that logged it, no batch used a shared home.

**Reused memory.** Members, groups, claims, reservation requests and queues now come from pools. They went from 21% to 7% of the
bytes that a store allocates, not counting the growth of the version cache. The effect on CPU time is within the noise above.
