# `PerkvNodeDown` ignored the maintenance of a node with a host name

- **Found by:** a model-run tester, on real processes.
- **Symptom:** with `--http-listen NAME:PORT`, the alert fired during a maintenance.
- **Cause:** the rule compares the scrape target with the node's HTTP address, for which the node reported the IP address of its listener. Meta also kept the address of a member's first start.
- **Fix:** a node reports the host as it was configured, and the leader updates a member's HTTP address like its zone.
- **Test:** `TestMaintenanceSeriesHasTheHostNameOfHTTPListen`.
- **Cost:** one meta command when a member restarts with another HTTP address.
