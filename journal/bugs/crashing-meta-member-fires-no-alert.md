# A meta member that crashed every few seconds fired no alert

**Found by** a model-run test of the operator's tools, with a live Prometheus.

**How it showed.** A member was killed after each 6 s of running. No alert fired in 5 min.

**Cause.** Each return reset the 2 min of `PerkvNodeDown` and `PerkvMetaMembersLagging`. Meta [counts crashes](recurring-crashes-not-reported.md) only of stores.

**Fix.** `PerkvNodeRestarting` fires once any node's start time has changed more than three times in 10 min. `status` still shows such a member only while it is down.

**Cost.** Four deliberate restarts of one node in 10 min fire it too.

**Test.** `deploy/prometheus/alerts_test.yml`.
