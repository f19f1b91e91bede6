# Gateway

Problem: other languages need the client API without a port of the commit protocol, and without a way to debit twice.

## Decisions

- **A lost reply.** A token inside an error does not help a caller that receives no reply. A transaction's token is
  fixed by its first mutation, so `BeginTransaction` accepts mutations and returns the token; a transfer still takes two
  calls. A batch gets a new id on each internal attempt, so its token cannot be known in advance. Options considered: a
  request-id table in the gateway (lost with the process), a reserved key prefix (needs its own garbage collection), and
  an insert of a unique key by the caller. The last costs nothing, since a ledger entry is such a key.
- **A definite failure is proved by the error detail, not by the status code.** Libraries and proxies invent
  `unavailable`. The unknown outcome has the code `unknown`, which they do not retry.
- **The gateway stops at 90% of the caller's deadline.** With equal deadlines the caller would never see the token.
- **Connect's JSON codec is replaced.** It ignores unknown fields, so a misspelt `minimum` would allow an overdraft.
- **Any `Origin` header is refused.** Omitting CORS headers alone leaves DNS rebinding open on a plaintext port.
- **The client is opened by the first request.** An unused gateway has 35 MB of resident memory and sends nothing, and
  `cluster start` launches it together with the stores.

## Throughput

`BenchmarkTransfer` in `internal/gateway`: 256 callers, 100,000 uniform wallets, 2 reads and 4 writes per transfer,
3 stores, 40,000 transfers per run (6,000 with large entries), modes alternated. Callers, gateway and cluster shared 16
AMD EPYC vCPUs with unrelated jobs at a load average of 83 to 153, so only ratios and CPU times mean much.

| Ledger entry | Path | Transfers/s, 3 runs | Of native | Caller CPU | Gateway CPU |
|---|---|---|---|---|---|
| 64 B | Go client | 8,620, 7,185, 5,570 | | 71-83 us | |
| 64 B | gRPC | 3,446, 3,008, 2,918 | 40%, 42%, 52% | 164-212 us | 269-332 us |
| 64 B | JSON, HTTP/1.1 | 4,148, 2,891, 3,420 | 48%, 40%, 61% | 171-193 us | 228-252 us |
| 16 KiB | Go client | 2,730, 2,318, 2,405 | | 149-197 us | |
| 16 KiB | gRPC | 1,522, 1,540, 1,910 | 56%, 66%, 79% | 257-323 us | 365-445 us |
| 16 KiB | JSON, HTTP/1.1 | 1,254, 1,516, 1,638 | 46%, 65%, 68% | 384-474 us | 438-572 us |

One earlier round at a load average of 31 to 42 gave 7,772 native, 4,016 gRPC (52%) and 4,532 JSON (58%).

The target of half the native rate is borderline for small transfers. Wrong guess: that gRPC would beat JSON. In a
profile of gRPC, the gateway's own methods and the client below them take 16% of the CPU; most of the rest is the HTTP/2
server of `net/http` and Connect's framing (system calls 19%, `select` 12%, scheduling). Not tried: coalescing socket
writes, which could save at most a tenth of the gateway's CPU, and another HTTP/2 stack, which would end the single service.

## Many calls in one request

Repeated with everything on 5 vCPUs. The profile is flat: the gateway's own methods and the client are 16% of its CPU, and
no other function has more than 15%. The cost is the HTTP request itself, on both sides.

| Option | Result |
|---|---|
| The gateway writes to each store at most once in 1 or 3 ms | No gain: 2,813 transfers/s became 2,853 and 2,857 over gRPC. Not kept. |
| The server of grpc-go for gRPC connections | Not built. The protocol is known only from a connection's first request, and a proxy may mix protocols on one. |
| A stream for each caller | Not built. It cannot serve JSON over HTTP/1.1. |
| `ExecuteCalls`: up to 128 independent calls in a request | Kept. |

| Callers | Path | Transfers/s, 3 runs | Caller CPU | Gateway CPU | Nodes' CPU |
|---|---|---|---|---|---|
| 256 | Go client | 4,059, 4,974, 5,816 | 138-154 us | | 568-715 us |
| | gRPC | 1,997, 2,284, 2,692 | 305-342 us | 444-548 us | 892-1,058 us |
| | gRPC, `ExecuteCalls` | 2,253, 3,125, 3,136 | 190-205 us | 298-341 us | 803-979 us |
| | JSON | 2,370, 2,775, 2,556 | 325-338 us | 422-436 us | 834-930 us |
| | JSON, `ExecuteCalls` | 2,712, 3,168, 3,257 | 208-222 us | 314-350 us | 782-912 us |
| 1,024 | Go client | 9,630, 9,688, 8,057 | 93-99 us | | 315-331 us |
| | gRPC | 3,220, 3,156, 2,984 | 287-298 us | 411-437 us | 618-700 us |
| | gRPC, `ExecuteCalls` | 6,715, 5,905, 7,222 | 81-84 us | 154-164 us | 365-426 us |
| | JSON | 3,465, 3,257, 3,342 | 343-367 us | 373-404 us | 556-598 us |
| | JSON, `ExecuteCalls` | 5,045, 4,461, 5,280 | 114-122 us | 225-233 us | 482-588 us |

Runs of a third of that length, with 256 callers, gave 33 to 65% of the native rate without `ExecuteCalls` and 39 to 104%
with it. With the nodes on 3 vCPUs of their own they gave 38 to 95% and 39 to 97%.

Wrong guess: that the nodes' cost does not depend on the front end. With 256 callers a store synced about 1,450 times a
second on every path, so at half the rate each transfer paid for twice as many Raft entries and syncs. For the same reason
the first coalescing caller gained little: it put begins and commits in one request, so every begin waited for a commit.
