# A `readonly` caller stopped GC for as long as it stayed connected

- **Found by:** a model's review of the stated limits.
- **Symptom:** an open snapshot keeps every later version, so the disks could fill. If `perkv snapshot release` deleted its hold before GC had passed the snapshot, the hold returned.
- **Cause:** the role bounded the TTL of a hold, but not its age, and meta did not remember a release, so the client's next renewal created the hold again.
- **Fix:** each name has a replicated *floor*, and a hold below it is recorded at the floor. Another caller's deletion of a client's hold raises the floor to the time of that call. Each request of a `readonly`
  caller raises it to the oracle's time minus the retention and 24 hours, so a new name gains nothing. A proxy marks such a request before it forwards it.
  Stores reject reads below the safe point as before, so an ended hold gives an error and never other data.
- **Rejected:** refusing a hold below the floor. The client could then not open a snapshot at a timestamp that a named hold keeps readable, such as a gateway's read at the end of an earlier day.
- **Two ways around the first version,** found by a model-run review:
  - The gateway held with its own role, and only ended each scan after 24 hours, so overlapping reads at one `read_ts` had no bound. A release also ended its transactions. It now has a second hold for its `readonly` callers, and
    marks that as a proxy does. The timer is gone.
  - A new name had no floor. A `readonly` request now inherits the highest floor of any name, except within the retention, and except for what its name already holds. So a release ends no other hold, and no new name
    can continue the released one. A field for that floor was not needed: each new name records it, so it also outlasts meta's memory of 4,096 names.
- **Limits:** a caller with several holds needs a release for each, and may open a newer snapshot. After a release, a new `readonly` client that reads at an earlier named hold depends on that hold alone.
  A jump of the oracle by over a day ends the open `readonly` snapshots after one retention.
- **Test:** `TestOperatorEndsTheHoldOfAnOpenSnapshot`, `TestClientWithAnEndedHoldReadsAtANamedHold`, `TestReleaseEndsAClientHoldDespiteAConcurrentRenewal`, `TestReadOnlyCallerDelaysGCByAtMostADay`,
  `TestHoldOfAReadOnlyCallerIsMarkedAlsoThroughAProxy`, `TestOverlappingScansOfAReadOnlyCallerDelayGCByAtMostADay`, `TestOperatorEndsTheScansOfReadOnlyCallersAndNoTransaction`,
  `TestReleaseOutlastsNewNamesAndEndsNoOtherReadOnlyHold`.
- **Cost:** one field in meta's state, from cluster version 3. A backup of over 24 hours needs the `client` role.
