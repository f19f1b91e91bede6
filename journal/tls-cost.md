# The cost of TLS

Question: does mutual TLS cost less than 10% of the wallet mix's throughput?

Method: `perkv bench wallet --duration 10s --warmup 2s --json` (closed loop, batches, merchant skew, 100,000 wallets)
on a new cluster of 3 meta members and 3 stores for each run, alternately with and without `--certs-directory`.
Everything shared 16 AMD EPYC vCPUs with unrelated jobs, at a load average of 84 to 91. No run had an error or a violation.

| Mode | Transfers/s | Server CPU per transfer, us | Client CPU per transfer, us |
|---|---|---|---|
| Plaintext | 4,542, 4,313, 5,053 | 819, 897, 793 | 117, 126, 115 |
| TLS | 4,838, 4,741, 4,807 | 877, 861, 885 | 123, 123, 124 |

The difference in throughput is within the noise. By the medians, TLS adds 7% to the server's CPU per transfer and 5% to
the client's; the three pairs give +7%, -4% and +12% for the server. That suggests a cost below 10% but does not prove it.

## Repeated on 5 vCPUs

200,000 wallets and 1,024 callers, with everything on the same 5 vCPUs. Other jobs used the rest of the machine.

| Runs | Plaintext, transfers/s | TLS, transfers/s | Server CPU per transfer, us: plaintext; TLS |
|---|---|---|---|
| 9 s | 5,860, 6,915, 10,892 | 7,016, 7,382, 8,719 | 632, 530, 328; 528, 498, 417 |
| 3 s | 6,060, 5,665, 6,112 | 5,729, 5,775, 6,210 | 596, 638, 577; 618, 625, 568 |

The speed of the host doubled during the first series, so only the second compares the modes: TLS has 95%, 102% and 102%
of the plaintext rate. A profile does not depend on that speed. In 7 s of a store, `crypto/tls` took 11.8% of the samples,
of which 10.3% were the socket calls below it, so encryption and framing are 1.5%.

## Repeated on a whole machine of 32 vCPUs

1,000,000 wallets, 2,048 callers, 8 s after a warm-up of 4 s. The rates are in
[docs/performance.md](../docs/performance.md#tls). Server CPU per transfer was 270, 290 and 277 us in plaintext, and 283,
294 and 280 with TLS. No run had an error or a violation.
