# An inherited variable could make a drill fence production

- **Found by:** a model-run tester, from `--help`. The manual said that such flags have no variable.
- **Cause:** `--source-endpoints`, `--unregister`, `--lost-stores` and `--min-timestamp` had the default variable of every flag.
- **Failed:** the first fix only removed the variables. A second tester then ran a script that sets `PERKV_SOURCE_ENDPOINTS` on purpose: it promoted without a fence, and exited 0.
- **Fix:** a command rejects such a variable unless it also has the flag. `--lost-stores` is required anyway.
- **Cost:** a script that uses one of the variables must pass the flag.
- **Test:** `TestFlagsThatSelectAnIrreversibleStepHaveNoVariable` and `TestVariableOfAnIrreversibleStepIsRejectedInsteadOfIgnored`.
