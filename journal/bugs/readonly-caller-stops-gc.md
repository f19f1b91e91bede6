# A `readonly` caller stopped GC for as long as it stayed connected

- **Found by:** a model's review of the stated limits.
- **Symptom:** an open snapshot keeps every later version, so the disks could fill. If `perkv snapshot release` deleted its hold before GC had passed the snapshot, the hold returned.
- **Cause:** the role bounded the TTL of a hold, but not its age, and meta did not remember a release, so the client's next renewal created the hold again.
- **Fix:** each name has a replicated *floor*, and a hold below it is recorded at the floor. Another caller's deletion of a client's hold raises the floor to the time of that call. Each request of a `readonly`
  caller raises it to the oracle's time minus the retention and 24 hours, so a new name gains nothing. A proxy marks such a request before it forwards it. The gateway, which holds with its own role, ends
  a `readonly` caller's scan after 24 hours. Stores reject reads below the safe point as before, so an ended hold gives an error and never other data.
- **Rejected:** refusing a hold below the floor. The client could then not open a snapshot at a timestamp that a named hold keeps readable, such as a gateway's read at the end of an earlier day.
- **Limits:** a caller that deliberately renews under new names outlasts a release, though not the 24 hours. A jump of the oracle by over a day ends the open `readonly` snapshots after one retention.
- **Test:** `TestOperatorEndsTheHoldOfAnOpenSnapshot`, `TestClientWithAnEndedHoldReadsAtANamedHold`, `TestReleaseEndsAClientHoldDespiteAConcurrentRenewal`, `TestReadOnlyCallerDelaysGCByAtMostADay`,
  `TestHoldOfAReadOnlyCallerIsMarkedAlsoThroughAProxy`. The gateway's bound has no test.
- **Cost:** one field in meta's state, from cluster version 3. A backup of over 24 hours needs the `client` role.
