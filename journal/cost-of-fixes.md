# Cost of the fixes since 68fe341

Each bug's file has its cost in requests, syncs, formats and availability. These are the totals under load: 68fe341 and a later commit in
turn, three runs each, built without cgo, on an otherwise idle virtual machine of 32 vCPUs (AMD EPYC) whose host has other tenants.

| Measurement | Later commit | 68fe341 | Later |
| --- | --- | --- | --- |
| Transfers/s in a closed loop | 3caca6c | 14,588, 20,325, 18,068 | 21,110, 20,079, 17,194 |
| | cdc47c8 | 16,202, 23,067, 22,427 | 21,211, 22,926, 23,591 |
| | b40644c | 15,223, 22,605, 22,310 | 20,161, 22,782, 22,129 |
| | 04067d9 | 16,666, 18,279, 23,157 | 21,002, 20,884, 20,949 |
| | fb1aaf2 | 15,580, 18,259, 22,137 | 20,872, 21,543, 22,499 |
| Server CPU for each, in us | 3caca6c | 970, 778, 787 | 766, 787, 794 |
| | cdc47c8 | 886, 728, 732 | 779, 734, 715 |
| | b40644c | 953, 723, 742 | 789, 730, 756 |
| | 04067d9 | 883, 788, 708 | 784, 765, 781 |
| | fb1aaf2 | 945, 836, 756 | 794, 759, 757 |
| Longest gap after SIGKILL of a store, in ms | 26a1955 | 833, 889, 793 | 813, 809, 1,027 |
| | cdc47c8 | 794, 836, 843 | 820, 892, 842 |
| | b40644c | 897, 872, 904 | 869, 881, 830 |
| | 04067d9 | 1,058, 1,058, 810 | 825, 775, 820 |
| | fb1aaf2 | 866, 854, 877 | 873, 874, 842 |
| The same for meta's leader | 26a1955 | 840, 745, 864 | 762, 829, 900 |
| | cdc47c8 | 819, 882, 857 | 839, 791, 927 |
| | b40644c | 904, 808, 836 | 832, 830, 745 |
| | 04067d9 | 747, 803, 934 | 865, 875, 775 |
| | fb1aaf2 | 793, 861, 754 | 793, 845, 853 |
| Slowest call of a rolling restart at 7,500 transfers/s, in ms | 563c975 | 733, 194, 715 | 226, 706, 124 |

No difference exceeds the variation between runs, which could hide a cost of 10%: the best run of 68fe341 was that much faster than 04067d9.
The first run of each series, always one of 68fe341, is the slowest, so the table shows no gain either.
Large values, scans and the front ends were not measured.
Beside b40644c, the failover test of 68fe341 failed in two runs after it had printed these gaps. The cause was not recorded.

```sh
perkv cluster start --directory data --no-gateway
perkv bench wallet --duration 15s --skew merchant --wallet-count 200000
measure() { go test ./test/faults -v -measure -skew merchant -wallet-count 50000 "$@"; }
measure -run FailoverServes/SIGKILL -rate 4000 -max-procs 4
measure -run RollingRestartCauses -rate 7500
```

## Witnesses, outcomes and I/O counters

The wallet mix for 12 s after 6 s on fresh local clusters, built without cgo, on 32 vCPUs of an AMD EPYC. Three runs of each build alternated, a125263
first. The host's other tenants took less CPU with each run, which favours the later build, so the table excludes only a large cost and shows no gain.
No run had an error or a violation. Version GC does not start within such a run; [commit-outcomes.md](commit-outcomes.md) has its cost.

| Load | Figure | a125263 | 4af287e |
| --- | --- | --- | --- |
| 4,096 callers in one process, 3 stores | Transfers/s | 62,613, 60,142, 60,606 | 56,209, 71,179, 72,947 |
| | Server CPU for a transfer, us | 287, 275, 272 | 276, 266, 263 |
| The same in 32 processes | Transfers/s | 45,308, 45,662, 49,328 | 40,831, 54,716, 59,655 |
| 24 stores, 8 processes | Transfers/s | 16,694, 26,340, 30,561 | 24,299, 27,478, 35,471 |
| Interactive API, uniform skew | Transfers/s | 41,824, 54,354, 57,755 | 48,878, 50,821, 57,728 |
| 30,000 transfers/s from 8 processes | Transfer p99, ms | 115.7, 32.6, 23.7 | 46.5, 34.9, 15.8 |

## The fixes after 469ac2b4

Three alternating pairs of 469ac2b4 and 73ded23 on one 32-core machine, 12 s each, on 1 million wallets (4 million with 24 stores). No call failed.
The host withheld 389 CPU seconds from the first run of 469ac2b4, and 18 to 55 from the others.

| Wallet mix | 469ac2b4 | 73ded23 | Ratio of the medians |
| --- | --- | --- | --- |
| Saturated, transfers/s | 55,614; 75,764; 68,283 | 66,579; 74,401; 75,882 | 1.09 |
| 32 client processes | 42,775; 64,264; 61,480 | 61,001; 61,755; 65,087 | 1.00 |
| 24 stores | 44,828; 50,592; 48,691 | 44,092; 48,177; 51,455 | 0.99 |
| Interactive, uniform | 51,403; 68,792; 69,545 | 69,331; 63,884; 59,634 | 0.93 |
| 30,000/s, transfer p99 in ms | 17.4; 71.7; 42.2 | 15.9; 11.7; 12.0 | |
| 20,000/s into one wallet, transfer p99 in ms | 361; 9.4; 9.9 | 13.9; 434; 9.9 | |

Every median lies within the other build's range, apart from the p99 at 30,000/s. The interactive API may pay for the [probe of a range that has not responded](bugs/commits-into-an-undetected-outage.md).
That probe grows with the number of ranges, and has not been measured on many machines. Each build has one untraced slow run on one wallet.
