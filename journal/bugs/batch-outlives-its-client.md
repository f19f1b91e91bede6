# A batch hid the error of a failed route, and the error of its budget

- **Found by:** two model-run testers, on real processes.
- **Symptom:** a batch whose range had no leader never returned after `Close`, and reported a rejected certificate as `ErrUnavailable` at its deadline. A batch on a busy hot key returned `ErrUnavailable` before its deadline.
- **Cause:** `WaitForLeader` dropped every error, because the next attempt used to report it. Since [delays select no other path](delays-select-the-costlier-path.md), no attempt is sent on a failed route.
  A retry that its budget rejected returned the last attempt's error, whatever its code.
- **Fix:** `WaitForLeader` returns each error that no retry cures. A budget's rejection always has `CODE_OVERLOADED`, and names the last failure.
- **Cost:** none.
- **Tests:** `TestCloseEndsABatchThatWaitsForALeader` and `TestBatchThatItsBudgetRejectsReportsAnOverload`.
