# The aged run on one machine

## Problem
On 40 million wallets, 40,000 transfers/s failed 788,000 calls after a restart, and 1.6 million with cgo ([version-gc.md](version-gc.md#memtable-allocation)).
