# Open: a simulation seed can report a slow read after a slow link

- **Found by:** a run of the simulation on e30fc75. Seeds 1009 and 3138 failed among the first 2,200 that ran. Seed 1009 had passed on two earlier commits.
- **Symptom:** reads of the healthy phase took 1.2 to 2.1 s, against a limit of 1 s. Every result was correct.
- **Probable cause, by reading:** in both, the last fault to end was a link of 100 KiB/s. `internal/testutil/simnet` fixes a byte's delivery time when it is written, and
  holds up to 4 MiB in transit, so that link's backlog can delay its connection for 41 s after the fault's recorded end. In seed 1009, the slowed store
  still got no answer to its pings 5 s after that end. The backlog was not measured, so a fault of the product is not excluded.
- **Not tried:** ending the fault only once its backlog has been delivered. The limit is unchanged.
- **Cost:** none; nothing changed.
- **Test:** none, since a seed does not determine the goroutine schedule.
