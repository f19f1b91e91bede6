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
