# A late applier recorded no promotion, and one without the admin role ended the working one

- **Found by:** a model-run test of the operator's tools, on real processes.
- **Symptom:** an applier that started after the promotion exited with "cluster is not empty" and wrote no `promotion.json`, so the old primary's backup could
  expire. An applier with the `client` role took the marker from the working one, and then exited for lack of the `admin` role.
- **Cause:** the test for rows preceded the test for a promotion. On a standby, the first call that needs the `admin` role followed the takeover.
- **Fix:** the promotion is tested first. Every run advances the oracle, which needs that role, before it takes the marker.
- **Cost:** one more request at the start of an applier.
- **Test:** `TestApplierThatStartsAfterThePromotionRecordsIt`, `TestApplierWithoutTheAdminRoleDoesNotEndTheWorkingOne`.
