# A simulated slow link outlasted its fault

- **Found by:** a run of the simulation on e30fc75. Seeds 1009 and 3138 failed among the first 2,200 that ran. Seed 1009 had passed on two earlier commits.
- **Symptom:** reads of the healthy phase took 1.2 to 2.2 s, against a limit of 1 s. Every result was correct.
- **Cause:** in both, the last fault to end was a link of 100 KiB/s. `simnet` fixed a byte's delivery time when it was written, and holds up to 4 MiB in
  transit, so that link's backlog could delay its connection for 41 s after the fault's recorded end.
- **Evidence:** each seed ran 48 times on a125263, with a probe of the longest backlog at the start of the healthy phase. The 7 runs that failed
  (5 and 2) had a backlog of 1.6 to 4.6 s. Of the 89 that passed, 87 had none, and the others 0.12 and 0.20 s.
- **Fix:** `SetLink` applies the new bandwidth to the bytes that still wait for it, as a real link does. The limit is unchanged.
- **Rejected:** ending the fault only once its backlog has been delivered. That would excuse slow reads for up to 41 s more.
- **Test:** `TestBacklogOfASlowLinkIsDeliveredAtTheRestoredBandwidth`. Without the fix, delivery takes 7.5 s instead of 1 ms.
