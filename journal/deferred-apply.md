# Deferred apply on followers

## Problem
Applying effects was a quarter of a store's CPU, and all of it ran on the Raft event loop. On 12 cores a store has one
loop, which was about 80% busy. Two thirds of that work is done for replicas that nobody reads. The cost is cache misses:
each key is inserted into the lock tree, found there, inserted into a skiplist of up to 256 MiB at a random position, and
removed from the tree.

## Options
1. **A hash table for locks**, with a tree only while a range is scanned. Estimated at 4 to 5% of a store. It leaves the
   skiplist as it is. Not built.
2. **An append-only buffer of our own, flushed as Pebble tables.** It removes the skiplist, but a leader needs an ordered
   index for scans, and an ingestion that overlaps the memtable forces a flush. Not built.
3. **Defer only the Pebble writes.** The lock column would then be ahead of the versions, which the version cache and
   garbage collection both assume cannot happen. Not built.
4. **Defer the effects themselves.** The follower is simply a replica that lags, which every other part already handles.
   A goroutine sorts a window of effects by key and walks each key's history. A prewrite and its commit in one window
   never create a lock, and Pebble's inserter starts each search from the previous position.

The fourth was built. Both paths call one function for the transition of a key. The model test applies a follower's log
through either path at random, with crashes, and compares checksums with the leader.

- A window is at most 2 MiB or 1 s old. A new leader applies what is left before it serves.
- A checkpoint is queued behind its window, and `Flush` waits for it. Applying every window on the loop at each checkpoint
  would have stopped Raft for an estimated quarter of a second.
- Windows are written in batches of 16 KiB, because Pebble publishes batches in order and a leader would wait for a large one.

## Gain
12 server and 4 client vCPUs, uniform skew, 2,048 callers, 1,000,000 wallets, 10 s runs in three pairs. The client's CPU
time shows how fast the host was at that moment.

| Follower | Transfers/s | Server CPU, µs | Client CPU, µs | Transfer p50, ms |
| --- | --- | --- | --- | --- |
| Applies at once | 33,986, 41,370, 43,570 | 304, 250, 244 | 72, 57, 59 | 38, 32, 30 |
| Windows | 32,117, 43,531, 50,625 | 317, 240, 209 | 76, 54, 51 | 36, 26, 22 |

The first pair, during which the host was contended, shows a loss. In a profile, the eight follower keys of a transfer cost
9.6% of the stores and the four leader keys 10.4%, so a follower's key costs half as much as before. We had expected a
quarter: the version cache, which a follower keeps warm for a failover, still takes its misses for each key.

## What went wrong
One simulation seed in 200 stopped virtual time. A window waited in Pebble's commit pipeline behind an ingestion while it
held the range's `sync.Mutex`, and garbage collection waited for that mutex. It is now a channel, on which a wait lets
virtual time advance.
