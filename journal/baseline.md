# Baseline

The tag `baseline` is commit `3ff0c32ee9c30c16f596fe1cec8e17d9f4d73923`: the first on which the wallet mix ran end to end.
It has the interactive API only, without reservations or batches.

One 32-vCPU AMD EPYC virtual machine ran 3 stores, 3 meta members and the load generator. Each run had a fresh cluster,
1,000,000 wallets, 3 s of warm-up and 7 s of measurement. No run had an error or a violation.

```sh
scripts/bench-wallet.sh bin/perkv --api interactive --wallet-count 1000000 --warmup 3s --duration 7s FLAGS
```

| Flags | Transfers/s | Transfer p50 / p99, ms | Read p50 / p99, ms | Server / client CPU, µs per transfer |
| --- | --: | --- | --- | --- |
| `--skew uniform --concurrency 2048` | 24,752 | 39 / 75 | 10.4 / 28.2 | 742 / 143 |
| | 41,933 | 22 / 45 | 6.5 / 15.8 | 445 / 113 |
| | 41,637 | 22 / 43 | 6.5 / 15.5 | 460 / 121 |
| `--skew uniform --rate 10000` | 10,005 | 8.0 / 12.3 | 2.5 / 4.9 | 1,406 / 295 |
| | 10,000 | 6.9 / 9.8 | 2.3 / 3.9 | 1,438 / 298 |
| | 9,996 | 7.1 / 11.4 | 2.3 / 4.2 | 1,453 / 302 |
| `--skew merchant --concurrency 256` | 4,711 | 6.8 / 1,241 | 2.1 / 3.9 | 2,582 / 536 |
| | 5,262 | 6.0 / 1,055 | 1.9 / 3.2 | 2,365 / 483 |
| | 5,000 | 6.5 / 1,163 | 2.1 / 3.5 | 2,300 / 443 |

During the first round the machine's CPUs waited 43 s for their host, against 1 s in the others.

The merchant rows are the hot-key wall: the busiest merchant takes 2 to 3% of the transfers and commits about 130 a
second, so the clients end up waiting for it. At low rates most of the CPU time is wake-ups, not work.
