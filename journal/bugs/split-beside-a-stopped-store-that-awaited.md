# A new range of five has no leader beside a stopped store that awaited another (open)

- **Found by:** an hour of the restart search: kind `range-outage`, seed 100715, in about 1 of 16 runs.
- **Symptom:** stores S and P crash together with Q, and restart. P awaits Q, responds to S, and stops. A range with S, P and one more absent voter serves with three of five. After a split, its new range has no leader until the
  absent stores return. No data is lost, and `status` names P.
- **Cause:** by reading, P's last response says that it awaits a voter, and lacks the new range. `hasUnknownMajority` takes that for an old disk that has lost the split, so P is a suspect. With S and the absent voter, that is a majority,
  and S stays suspended. P cannot respond again.
- **Possible fix, not attempted:** S can have lost nothing of a range whose split is later than its restart. `WaivePromises` proves that by the skipped term, but S skips none here, because it awaits no voter of the parent.
  A split above every floor of the parent may be such a proof too. Floors omit fenced voters, however, so the rule needs the search and the model first. A wrong one would reopen
  [a loss with two old disks](old-disk-forgets-that-its-group-is-large.md).
- **Test:** `TestSplitServesBesideAStoppedStoreThatAwaitedAnother` is the expected failure. It also checks that the range serves once the stores are back.
