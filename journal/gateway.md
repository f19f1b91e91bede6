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

```sh
go test ./internal/gateway -run '^$' -bench Transfer -benchtime 40000x \
  -endpoints 127.0.0.1:7400 -gateway-address 127.0.0.1:7412 -value-size 64
```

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
