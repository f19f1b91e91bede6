# A certificate expired without a warning

- **Found by:** a model-run test of the operator's procedures.
- **Symptom:** 20 s before `node.crt` expired and stopped the cluster, no metric or log line mentioned it.
- **Cause:** only a past expiry was reported.
- **Fix:** nodes export the earliest expiry in their chain, and an alert fires 30 days before it. Nodes, gateways and TiKV front ends log it every hour from then.
- **Limit:** the certificates of clients are not monitored, and `status` does not show the expiry.
- **Cost:** one gauge and one alert.
- **Test:** `TestNodeWarnsBeforeItsCertificateExpires`, `TestExpiryTimeIsTheEarliestOfTheChain`, `alerts_test.yml`.
