# A restore that took over another skipped part of the log

- **Found by:** a model-run tester, on real processes.
- **Symptom:** exit code 0 with 10,012 of 200,012 rows.
- **Cause:** one run planned from the newer base. While it verified, another loaded the older one. The claim compared the bases only in the first stage, and the
  replay never checked that its first object continued the marker.
- **Fix:** the claim checks its plan against the marker in every stage. Each log object must continue the last step, each step the marker, and the marker
  must equal the target before the ranges open. A restore also fails if a recovery has rebuilt a range of its cluster.
- **Test:** `TestRestoreWhosePlanIsOutdatedAtItsClaimFails`, `TestReplayRejectsAnObjectThatDoesNotContinueTheLastStep`,
  `TestRestoreWhoseClusterIsRecoveredBeforeItsEndFails`, `TestSeededDisasters`.
- **Cost:** the later of two overlapping runs fails, where it could have planned again. A recovery ends a restore even if it lost nothing.
