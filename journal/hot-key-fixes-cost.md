# What the fixes of hot keys and outages cost

The fixes are those of [sequenced rows](bugs/sequenced-rows-stay-locked.md), [rounds](bugs/rounds-starve-on-a-busy-key.md), [overlap homes](overlap-agreement.md),
[probes](bugs/commits-into-an-undetected-outage.md) and [expiring waiters](bugs/hot-key-serves-expiring-transactions.md). They were measured together, and with the other changes of the same day, against 469ac2b4.
[The protected batch](bugs/protected-batch-commits-alone.md) came later.

Three stores of 3 threads, three meta members and the client shared 9 cores on loopback. Other jobs kept the rest of the machine at a load average of about 75, and identical runs differ by up to
a third. The versions alternated, each run on a new cluster. No run had an error or a violation.

```sh
perkv bench wallet --api API --wallet-count 200000 --range-count 100 --warmup 2s --duration 8s --concurrency 1024 # 256 for interactive
```

| API | Version | Transfers/s | Transfer p99, ms | Server CPU, us | Server frames |
| --- | --- | --- | --- | --- | --- |
| batch | Before | 13,831, 14,927, 16,039 | 83, 80, 69 | 342, 327, 296 | 7.7 to 7.9 |
| batch | After | 14,885, 11,503, 16,953 | 77, 109, 67 | 330, 354, 298 | 7.7 to 7.9 |
| sequenced | Before | 9,200, 9,727, 12,058 | 274, 265, 201 | 481, 494, 438 | 9.8 to 9.9 |
| sequenced | After | 12,310, 12,281, 13,387 | 155, 140, 129 | 422, 408, 406 | 8.9 to 9.0 |
| interactive | Before | 3,737, 3,218, 3,331 | 1,407, 1,529, 1,516 | 1,291, 1,370, 1,359 | 21.4 to 21.5 |
| interactive | After | 3,718, 2,550, 3,215 | 1,471, 2,152, 1,769 | 1,277, 1,471, 1,453 | 22.1 to 22.8 |

Plain batches are unchanged within the noise. Sequenced ones gain 11 to 34%. Interactive transfers were slower in all three pairs, by 1 to 21%, and need 3 to 6% more frames. The probes are
the likely cause of the frames: at that rate a range often has no commit within a lock TTL.

## What remains

After a pause of all nodes for 3 s, at a round trip of 4 ms and with 48 clients, plain transfers at 48% of the capacity had their p99 back within 10 s. The documented transfer at 39% still failed calls 25 s
later: the stores rejected 60,000 requests a second, about the sum of the clients' retry budgets. With lower floors of the clients' limiter no call failed, so that loop is in overload control. It is [gone](overload-on-idle-cores.md#faults).
