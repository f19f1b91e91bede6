# The status misdescribed stores

- **Found:** by model-run tests of the operator's tools.
- **Symptom:** `status` listed no problem while a restarted store was catching up, so the documented upgrade could stop the next
  one too early. Dead stores were shown as leaders with their last load, a dead store counted as up during its removal, and the
  advice to run `node remove` was given where the command is refused.
- **Cause:** meta ignored `is_catching_up`, and showed the directory's last reports as current. One field held both the phase and the
  liveness of a node. The advice was a constant.
- **Fix:** a store that is starting or catching up is a problem. A range shows a leader and a load only while that leader is up and the
  range is available. Nodes have `is_live`. The advice uses the checks of the removal, and is only to restart a store that an
  unavailable range needs.
- **Not changed:** `status` exits 0 when it lists problems. Scripts that follow the documented exit codes would take another
  code for a missing status.
- **Cost:** none.
- **Tests:** `TestStatusNamesAStoreThatIsCatchingUp`, `TestDeadStoresLeadNothingAndGetNoRefusedAdvice`,
  `TestDrainingStoreTakesReplicasThatNoOtherCan`.
