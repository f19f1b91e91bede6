# Four alerts lost their series with their fault

- **Found by:** a model's run of test/alerts/check.py, which causes each rule's fault in real processes under a real Prometheus.
- **Symptoms and causes:**

  | Alert | Fault | Cause | Fix |
  | --- | --- | --- | --- |
  | `PerkvDiskFull` | A store cannot start on its full disk. | Its gauge belongs to the components that fail to open. | `perkv_disk_is_full` belongs to the process. |
  | `PerkvStandbyLagging` | The applier dies before its first report as a standby. | The lag was 0 in the loading phase. | It is then the age of the last report. |
  | `PerkvCertificateExpiring` | The certificate expires. | Scrapes fail, which resolved the alert. | The rule uses the last sample of a week. |
  | `PerkvOverloaded` | A store and its clients are saturated, and 94% of the calls fail. | The clients backed off, so the store rejected nothing after the first minutes. A threshold of 0 did not help. | The rule also counts the calls `begin` that fail in the clients. An application with only batches has no such calls. |

  By reading, the lags of a backup and a standby were also 0 after a recovery of meta had lost their records. They are now `+Inf` until the job reports, which no test covers.
- **Test:** that script, which CI does not run, and deploy/prometheus/alerts_test.yml.
- **Cost:** `PerkvStandbyLagging` also fires for a restore that has stopped.
