# `status` listed no problem for two meta members

- **Found by:** a model-run tester, on real processes.
- **Symptom:** one of three members was removed and none was added. The loss of either remaining zone would have stopped all writes, and `PerkvZoneLossNotSurvivable` was silent.
- **Cause:** the check of the members' zones required three members.
- **Fix:** two members are a zone problem once the stores are in several zones. A single member, two without zones, and members without a zone beside zoned stores are *warnings*,
  if the replica count is at least 3. They are no problems, because the procedures wait until `status` lists none, which would never happen on a cluster that is meant to have one member.
- **Cost:** the problem also shows between the removal of a member and the addition of its successor.
- **Test:** `TestStatusListsTwoMetaMembersAsAZoneProblem`, `TestStatusWarnsOfMetaLayoutsThatOneFaultStops`.
