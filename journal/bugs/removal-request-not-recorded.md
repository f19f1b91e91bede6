# Two kinds of removal were not recorded, so the store rejoined

- **Found:** by a model-run test of the operator's tools.
- **Symptom:** after `node remove` of a replaced id, or a removal that began on 68fe341 and ended after the upgrade, the store's
  directory joined again under a new id instead of exiting with code 3.
- **Cause:** meta recorded the request only for a node that it moved to the draining phase, and only through the new command.
- **Fix:** meta records every request that it accepts, and adds the missing record before it finishes an old removal. A successor that
  had registered before the request may still repeat its registration.
- **Cost:** none.
- **Tests:** `TestRemovedReplacedStoreDoesNotRejoin`, `TestRemovalThatBeganUnderDataFormat1IsRecorded`,
  `TestSuccessorRepeatsItsRegistrationAfterTheRemovalOfItsFormerID`.
