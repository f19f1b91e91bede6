# A store's second restart waited for a peer that had stopped gracefully

- **Found by:** a model-run test of the fix for [the first restart](wait-for-a-gracefully-stopped-store.md).
- **Symptom:** a store that had restarted beside the stopped peer needed that peer's answer at its next restart.
- **Cause:** the record did not distinguish the peers whose log ends are only vote floors.
- **Fix:** it names those peers separately.
- **Cost:** one field in the record.
- **Test:** `TestFencedEndsStayFloorsAfterASecondRestart`.
