# The latency on aged data

## Problem
40,000 transfers/s on 40 million wallets had p99s of 1,480 and 159 ms, and a restart at that rate failed calls ([long-run.md](long-run.md)).

## The block cache
One store with one replica, 5 threads and 4 million aged wallets, at 6,000 transfers/s. A mark of Go's collector took 194 to 282 ms with the earlier bound of 512 MiB of small
blocks, 52 to 63 ms with 128 MiB, and 22 to 31 ms with 48 MiB.
