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

The target is half the rate of the Go client. The first benchmark, which `test/frontends` has replaced, had 100,000 uniform wallets, 2 reads
and 4 writes per transfer, and 3 stores. On 20 vCPUs, shared by callers, gateway and cluster, small transfers reached 28 to
41% over gRPC and 41 to 51% over JSON. Everything below ran on 8 vCPUs of a busy machine, where the same gateway reached 28
to 45% over gRPC. CPU is microseconds per transfer, and the callers use connect-go unless grpc-go is named.

Wrong guess: that gRPC would beat JSON. The gateway's own methods take 15% of its CPU. About half is the HTTP/2 server of
`net/http`, which passes every frame through one goroutine's `select`.

### Options

Consecutive runs of one binary differ by 20%, which hides small gains. So two gateways, one with the option and one
without, served the same cluster at the same time, each with 512 callers and then with 128. Each cell is one such run.

| Option, alone | Gateway CPU, 512 callers | 128 callers | Decision |
|---|---|---|---|
| Buffered reads and writes of HTTP/2 connections (`socket.go`) | 406 to 378 | 516 to 451 | Kept. |
| 1,024 streams on a connection instead of 250 | 361 to 356 | 424 to 409 | Neither limit was reached, so this row shows the noise. |
| No flush before the trailers, and no `Date` header | 394 to 382 | 543 to 520 | Within the noise. |
| Huge pages | 370 to 358; JSON 310 to 338 | 485 to 434 | No consistent gain. |
| GOMAXPROCS 3 | 396 to 346 | 459 to 388 | The rate fell by 4 to 10%. |
| The server of grpc-go | 374 to 184 | 437 to 251 | Not kept at first; see below. |

In alternating runs of 5 s the buffers raised the gRPC rate from 5,366, 5,203 and 4,830 to 5,837, 5,598 and 5,421 with 256
callers, and from 6,151, 6,587 and 6,784 to 7,318, 6,682 and 7,818 with 1,024. Waiting 1 ms before each write added nothing.

Wrong guess: that starting calls in bursts would enlarge the stores' batches enough to pay. Intervals of 3 to 25 ms left
the rate within the noise. At 50 ms, on the grpc-go server, the nodes fell from 420 to 303 us, and the rate from 8,021 to 7,307.

**The server of grpc-go** (commit `9ce690a`, removed in `f286732`) is the only large gain. With 1,024 callers it reached 55 to
57% with grpc-go callers and 37 to 45% with connect-go; with 256, 47 to 53% with connect-go. It does nothing for JSON, and:
- It takes whole connections, so it needs a second port, or a guess from the first request that fails when a proxy or an
  HTTP client sends JSON on the same connection later.
- It reads a whole message before the handler runs, so the limit on the bytes in flight would not cover partial requests.
- Roles, errors, transfer timeouts and reflection would each exist twice.

### The bound

With 1,024 callers and a gateway changed to return fixed replies, one run each. A native transfer took 343 us in all, at
20,081 transfers/s. The estimate adds those 343 us to the protocol's cost, as if the nodes' cost stayed the same.

| Caller | Server | Transfers/s | Caller CPU | Server CPU | Estimated best share |
|---|---|---|---|---|---|
| connect-go, gRPC | `net/http` | 15,354 | 217 | 226 | 44% |
| connect-go, JSON | `net/http` | 20,945 | 199 | 159 | 49% |
| grpc-go | `net/http` | 20,864 | 109 | 221 | 51% |
| connect-go, gRPC | grpc-go | 18,796 | 220 | 120 | 50% |
| grpc-go | grpc-go | 43,120 | 91 | 73 | 68% |

The real shares are lower, because the nodes take 350 to 520 us at these rates, against 230 to 270 at the native one.

## On 32 vCPUs

A whole machine, with the defaults of `cluster start`. Runs took 1 to 5 s.

**The benchmark was wrong.** The Go client stopped at 32,000 transfers/s with 256 callers and with 1,024, and connect-go's
gRPC at 11,000 to 14,000 with 4 connections or 16. Goroutine dumps showed under 70 of 1,024 calls inside the gateway. All
callers shared one context, so every `select` in either library locked the same channel. With a context for each caller the
Go client reaches 70,000 to 78,000 with 1,024 callers, which halves the shares. The sections above have the shared context.

The table has the corrected benchmark: thousands of transfers/s in 3 alternating runs, and the gateway's CPU with grpc-go
and 1,024 callers. All rows but the first have huge pages. The Go client had 20, 35, 35 and 45, 69, 72.

| Gateway | 256 callers: grpc-go | connect-go | JSON | 1,024 callers: grpc-go | connect-go | JSON | CPU, us |
|---|---|---|---|---|---|---|---|
| GOMAXPROCS 32, as before | 12.9, 13.7, 14.8 | 13.1, 14.3, 14.5 | 14.1, 17.0, 17.5 | 15.7, 14.7, 16.9 | 14.3, 13.9, 15.6 | 23.5, 24.6, 25.9 | 546-586 |
| 12 | 18.5, 18.3, 19.2 | 16.4, 16.4, 17.4 | 17.4, 17.8, 19.5 | 22.2, 20.7, 22.0 | 19.5, 20.4, 20.1 | 23.7, 22.5, 26.7 | 359-371 |
| 8, kept | 18.9, 19.3, 20.4 | 17.4, 17.2, 18.2 | 16.2, 17.0, 18.6 | 22.3, 21.4, 23.1 | 19.7, 18.6, 19.8 | 22.3, 23.3, 24.9 | 304-317 |
| 6 | 17.0, 18.7, 19.5 | 17.2, 17.9, 18.8 | 15.6, 16.1, 17.0 | 23.6, 22.0, 23.2 | 20.1, 19.3, 20.5 | 18.0, 20.0, 19.8 | 239-257 |
| 8, with the server of grpc-go | 23.7, 25.6, 26.9 | 21.0, 22.4, 22.8 | | 42.0, 42.1, 41.3 | 25.3, 26.6, 26.3 | | 147-156 |

`cluster start` therefore gives a front end 8 threads, or a quarter of the cores if that is more. It costs JSON 5% with
1,024 callers. `perkv gateway` keeps all cores by default, because a limit would cap a dedicated machine; that was not measured.

Each option alone, with grpc-go callers and the shared context:

| Option | Thousands of transfers/s, 256 callers | 1,024 callers | Decision |
|---|---|---|---|
| GOMAXPROCS 32 | 14.8, 14.4, 15.1 | 17.8, 17.6, 15.5 | |
| GOMAXPROCS 8, the base of the rows below | 18.3, 18.5, 18.1 | 23.9, 22.9, 22.3 | Kept. |
| Huge pages | 18.1, 20.8, 20.7 | 24.2, 23.4, 24.5 | Kept. |
| 2,048 streams on a connection instead of 250 | 17.5, 18.4, 18.4 | 23.3, 23.4, 22.8 | No gain. `net/http` callers then open one connection, and fall from 12.4 to 5.4. |
| 1 ms before each write | 17.4, 17.7, 17.8 | 22.8, 23.4, 23.3 | No gain, nor with 0.3 ms. |
| `GOGC=1500`, with 32 threads, one run | | 12.3 against 13.0 | No gain: collection is 1% of the profile. |

**What remains.** JSON keeps about 23 vCPUs busy, which is as many as any load does on this machine. gRPC waits for the one
goroutine that `net/http` runs for each connection: with 32 threads, its `select` and those of the handlers that send to it
were over half of the mutex profile. One connection carries 5,000 to 5,900 transfers/s, and 29,000 to 30,000 on the server of
grpc-go. That server would lift grpc-go callers to about 59% with 1,024 callers, and leave connect-go at 37% and JSON unchanged.
It was added later; see [A second HTTP/2 server](#a-second-http2-server).

## Many calls in one request

The cost is the HTTP request itself, on both sides. These runs had everything on 5 vCPUs, and no buffered sockets.

| Option | Result |
|---|---|
| The gateway writes to each store at most once in 1 or 3 ms | No gain: 2,813 transfers/s became 2,853 and 2,857 over gRPC. Not kept. |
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

## A second HTTP/2 server

Wrong guess: that the gateway would meet the target once the callers had their own CPUs. With the servers on 12 vCPUs and the
callers on 20, grpc-go reached 36% with 1,024 callers and 41% with 4,096. The Go client then costs the servers nothing, whereas
the gateway, which contains one, took 215 us beside the nodes' 170. Half the rate needs a gateway that is cheaper than the nodes.

Two designs were built. The table has 3 alternating runs of `test/frontends` with 1,024 callers, on 4 vCPUs for the servers and 4 for
the callers of a busy machine. Cells are thousands of transfers/s, then the gateway's CPU in us. The Go client had 14.4 to 16.0.

| Caller, connections | `net/http` | Own server | grpc-go for gRPC libraries, kept |
|---|---|---|---|
| grpc-go, 1 | 4.2, 4.2, 3.8; 248-282 | 9.0, 9.0, 9.8; 126-132 | 10.6, 9.3, 10.4; 110-128 |
| grpc-go, 4 | 6.2, 7.4, 6.9; 215-234 | 9.8, 9.9, 11.0; 119-126 | 11.4, 10.4, 11.2; 108-119 |
| connect-go, 4 | 7.0, 6.7, 6.9; 215-233 | 8.4, 8.7, 10.4; 119-145 | 6.7, 6.9, 6.7; 223-226 |
| JSON over HTTP/2, 4 | 6.6, 6.6, 6.5; 229-250 | 8.4, 8.6, 8.8; 162-165 | 6.6, 7.6, 6.2; 221-259 |

**An HTTP/2 server of our own** (commit `a1b0074`, removed in `fbf7dce`) had 700 lines on the `Framer` of `x/net`, below the
unchanged Connect handlers. It helped every HTTP/2 caller and needed no guess about a connection. On 12 + 20 vCPUs, with 4,096 callers
in one run, grpc-go reached 51% and JSON 39%; connect-go had 50% with 1,024. It was removed because flow control and the defences
against stream resets belong in a library that others maintain. It passed 135 of the 145 cases of h2spec, against 140 for `net/http`.
It also had a defect that every test missed: it sent declared trailers as headers, which connect-go accepts and grpc-go does not,
so a refusal for overload lost its status. A load of 8,192 callers found it.

The limit on a connection's streams, alone: with 256, one grpc-go connection and 1,024 callers reached 5.3, 6.3 and 5.9; with 2,048,
9.3, 10.5 and 9.7.

**grpc-go on the same port** (`dispatch.go`, `grpc.go`) answers the earlier objections as follows.
- A connection goes to grpc-go only on three signs: its first request is protobuf gRPC from an official library, no proxy has
  marked it, and the caller waited for the server's settings, as those libraries do and HTTP clients do not. A wrong guess in one
  direction costs speed, and in the other yields the status 415. The content type alone would have covered connect-go too, but
  would break a program that shares one HTTP client between gRPC and JSON. grpc-go, grpc-js and Python's grpcio were seen to
  reach grpc-go; Java was not run.
- Roles, the budget, timeouts and errors are functions that both servers call. Wrong guess: that a stream interceptor sees every
  `StreamDesc`. grpc-go skips it unless a direction is marked as streaming, which skipped the role check in the first draft. A test now
  requires a refusal from every method in the service's descriptor.
- An incomplete message counts as the largest one after 1 s. Charging that from the start would refuse small requests whenever 64
  of them wait for the CPU, and a semaphore would let a few stalled callers block the others.

The profile of the own server was flat, so nothing smaller was tried: allocation 15%, protobuf 5%, HPACK 4%, timeout contexts 4%. JSON over
HTTP/1.1 spends 22% in system calls and 14% in `protojson`.

Threads of a front end, in 3 alternating runs with 4,096 callers (thousands of transfers/s). No count won on every row, so `cluster start` keeps 8.
The first run with 8 threads on the shared machine waited 84 s for the host.

| Caller | 32 shared vCPUs: 8 threads | 13 threads | 12 + 20 vCPUs: 8 threads | 5 threads |
|---|---|---|---|---|
| grpc-go | 39.3, 48.7, 48.2 | 50.2, 47.0, 49.6 | 34.3, 34.0, 35.6 | 36.0, 32.8, 38.2 |
| JSON | 19.5, 27.7, 26.4 | 28.2, 28.7, 30.3 | 21.7, 23.5, 23.0 | 19.7, 18.6, 19.1 |
| client-go | 29.7, 37.1, 30.8 | 30.9, 33.6, 36.0 | 34.0, 36.6, 36.0 | 39.0, 36.2, 39.4 |

## Runs behind docs/performance.md

Transfers/s at commit `0fb6364`, in the order in which they ran on one fresh cluster: Go client (2 instances), grpc-go, client-go (4),
connect-go, JSON, JSON with `ExecuteCalls`, client-go (1), Go client (1). With 16 KiB entries each had its own cluster, because
compactions had made the order decide the result. The two methods alternated.

| vCPUs | Load | Run 1 | Run 2 | Run 3 |
|---|---|---|---|---|
| 12 + 20 | 256 callers | 30635 19558 17796 15485 15964 16354 15268 31094 | 27512 17020 14139 12575 13752 13905 15549 27069 | 31838 20066 17886 14974 15109 16255 18081 30479 |
| 12 + 20 | 1,024 callers | 63815 37530 32466 24992 24010 35561 19132 70168 | 46952 28085 26215 17893 18857 24760 9532 48183 | 62595 36598 31845 23464 23389 32610 17647 65761 |
| 12 + 20 | 4,096 callers | 71236 49726 46694 28912 26525 38965 12553 88042 | 66778 37841 33086 23172 23359 31894 10798 66023 | 77498 46347 48127 28738 26498 37732 11251 76627 |
| 12 + 20 | 100 keys | 1243 1094 876 998 899 888 843 1192 | 1102 962 785 912 859 844 783 1173 | 1141 984 850 933 869 858 803 428 |
| 12 + 20 | 16 KiB | 10681 8021 8187 7760 7838 6531 6939 11481 | 9740 8103 8104 7263 7728 6554 7895 9684 | 9442 7755 7654 6830 6846 5770 8038 9053 |
| 32 shared | 256 callers | 22810 18706 13652 14861 14607 13266 12069 29270 | 34914 26809 18478 19392 19464 20563 12880 36307 | 34040 26122 16870 17762 17779 18933 18465 32762 |
| 32 shared | 1,024 callers | 64404 39601 27821 25223 23887 34397 15614 61752 | 73455 45443 31786 25939 25874 40915 15646 71373 | 70547 45809 29300 26791 26113 41189 10050 73415 |
| 32 shared | 4,096 callers | 96567 54168 33267 28896 28156 47213 11885 87824 | 96175 55202 33761 30131 28672 51333 12750 93137 | 92158 54214 32214 32426 27815 51100 10358 101022 |
| 32 shared | 100 keys | 1215 1031 873 1082 953 966 881 1280 | 1152 1056 812 1046 947 931 829 1239 | 1266 1112 902 1107 1009 987 907 1295 |
| 32 shared | 16 KiB | 9652 9306 9353 9304 9556 7470 7203 10771 | 11042 8766 9106 8927 8685 6794 7065 9936 | 11115 8915 8949 8751 8943 7074 7133 10785 |

The cause of the one run at 428 is unknown. The vCPUs waited for the host for 1, 31 and 4 s in all on 12 + 20, and for 55, 14 and 16 s when shared.

A load of 12,000 callers, above the limit of 8,192 requests, left the gateway refusing most transactions for a minute. A commit that
the admission refuses leaves its transaction open, and callers that do not roll back fill the table of 10,000 until the idle timeout.
