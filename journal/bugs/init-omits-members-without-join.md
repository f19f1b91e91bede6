# `init` created a cluster of one from members without `--join`

- **Found by:** a model-run tester, on real processes.
- **Symptom:** three members ran without `--join`. `init --endpoints` with all three succeeded, and two of them waited for ever.
- **Cause:** the first endpoint founded a cluster with the members of its own `--join`, and did not know the others.
- **Fix:** the request carries the endpoints. It is rejected if one of them is an empty member that is no founder and has no `--join`.
- **Second fix:** a `--join` whose addresses all lead to the member itself had the same effect, and now counts as none. Several members that list only each other, and no founder, are still not detected: they keep reporting that
  the cluster is not initialized.
- **Tests:** `TestInitRejectsMembersThatWouldNotFindEachOther`, `TestInitRejectsMembersThatJoinOnlyThemselves`.
- **Cost:** one probe for each such endpoint.
