# The dashboard hid outages

- **Found:** by a model-run test of the operator's tools.
- **Symptom:** without a meta majority the page said "No status" with a Go error. A paused page stayed green. At phone width the
  lines that named the dead nodes were cut off. A dead draining store counted as up.
- **Cause:** every failure had one form, a pause skipped all rendering, the list of problems had a fixed height, and the page derived
  liveness from the state.
- **Fix:** a member that reaches no leader says that the cluster is down, and the page links to the members of its last status. The
  badge and the title ignore a pause. The list has no height limit. The page uses `is_live`.
- **Cost:** a page that is opened during the outage has no links.
- **Tests:** "the loss of the meta majority is shown as an outage" and "a paused page shows a fault, and a phone shows every problem" in
  `test/dashboard/dashboard.test.js`.
