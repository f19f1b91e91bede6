# Alert rules for perkv. docs/monitoring.md describes the metrics; alerts_test.yml tests the rules.
groups:
  - name: perkv
    rules:
      - alert: PerkvNoMetaLeader
        expr: count by (job) (up{job=~"perkv.*"}) unless on (job) (perkv_meta_is_leader == 1)
        for: 30s
        labels: {severity: critical}
        annotations:
          summary: "The cluster has no meta leader that can commit, so no transaction can start."
          description: "Restart the meta members that are down. A majority must run on working disks. `perkv status` names any store that meta needs."

      - alert: PerkvRangesUnavailable
        expr: max by (job) (perkv_meta_unavailable_ranges) > 0
        for: 30s
        keep_firing_for: 1m # The gauge is 0 while meta has no leader.
        labels: {severity: critical}
        annotations:
          summary: "{{ $value }} or more ranges have no leader that can commit."
          description: "`perkv status` names them. Restart the stores that are down, with their data directories."

      - alert: PerkvPossibleDataLoss
        expr: max by (job) (perkv_meta_unacknowledged_incidents) > 0
        keep_firing_for: 1m # The gauge is 0 while meta has no leader.
        labels: {severity: critical}
        annotations:
          summary: "{{ $value }} incidents may have lost acknowledged data."
          description: "`perkv incident list` names the keys. Reconcile them as docs/operations.md describes, then run `perkv incident acknowledge`."

      - alert: PerkvDiskFull
        # A node that cannot start has only the first series, and one of the previous release only the others.
        expr: perkv_disk_is_full == 1 or perkv_store_is_disk_full == 1 or perkv_member_is_disk_full == 1
        for: 30s
        labels: {severity: critical}
        annotations:
          summary: "The disk of {{ $labels.instance }} is full. A store then refuses new writes."
          description: "Free space, release old holds, or add a store."

      - alert: PerkvNodeDown
        expr: >-
          up{job=~"perkv.*"} == 0 unless on (job, instance)
          label_replace(perkv_meta_maintenance_ttl_seconds, "instance", "$1", "http_address", "(.*)")
        for: 2m
        labels: {severity: warning}
        annotations:
          summary: "{{ $labels.instance }} does not answer."
          description: "Restart or replace the node."

      - alert: PerkvNodeRestarting
        expr: changes(process_start_time_seconds{job=~"perkv.*"}[10m]) > 3
        labels: {severity: warning}
        annotations:
          summary: "{{ $labels.instance }} has restarted {{ $value }} or more times in 10 minutes."
          description: "Read its log. Restart no other node until it stays up."

      - alert: PerkvMetaMembersLagging
        expr: max by (job) (perkv_meta_lagging_members) > 0
        for: 2m
        labels: {severity: warning}
        annotations:
          summary: "{{ $value }} meta members are down or acknowledge no entries."
          description: "`perkv status` names them. Restart no other member until they have caught up."

      - alert: PerkvStoresDown
        expr: max by (job) (perkv_meta_down_stores) > 0
        for: 2m
        labels: {severity: warning}
        annotations:
          summary: "{{ $value }} stores are down, unreachable, stalled or in a crash loop."
          description: "`perkv status` gives the remedy for each."

      - alert: PerkvNodeSlow
        expr: max by (job, address) (perkv_meta_slow_node_excess_seconds{cause!="jitter"}) > 0
        for: 5m
        labels: {severity: warning}
        annotations:
          summary: "{{ $labels.address }} responds {{ $value | humanizeDuration }} later than the other nodes, so it leads nothing."
          description: "`perkv status` names the cause: its network, its CPU, its disk or the route from its clients."

      - alert: PerkvRangesUnderReplicated
        expr: max by (job) (perkv_meta_under_replicated_ranges) > 0
        for: 15m
        labels: {severity: warning}
        annotations:
          summary: "{{ $value }} ranges have too few replicas."
          description: "If the count does not fall, restart the stores that are down or add stores."

      - alert: PerkvZoneLossNotSurvivable
        expr: max by (job) (perkv_meta_zone_problems) > 0 or max by (job) (perkv_meta_zone_warnings) > 0
        for: 15m
        labels: {severity: warning}
        annotations:
          summary: "One zone holds, or may hold, the majority of some ranges or of meta."
          description: "`perkv status` names it. Give every node a --zone, and spread the stores and the meta members over three zones."

      - alert: PerkvOracleClockOffset
        expr: max by (job) (abs(perkv_meta_oracle_offset_seconds)) > 10
        for: 2m
        labels: {severity: warning}
        annotations:
          summary: "The oracle's timestamps differ from the meta members' clocks by {{ $value | humanizeDuration }}."
          description: "Synchronize the clocks. An oracle that is ahead stays so until the clocks have caught up."

      - alert: PerkvBackupLagging
        expr: max by (job) (max_over_time(perkv_meta_backup_lag_seconds[1m])) > 60
        for: 2m
        labels: {severity: critical}
        annotations:
          summary: "A continuous backup lacks the commits of the last {{ $value | humanizeDuration }}."
          description: "`perkv status` names the backup and the cause. Check the `perkv backup --follow` process and its storage."

      - alert: PerkvStandbyLagging
        expr: max by (job) (max_over_time(perkv_meta_standby_lag_seconds[1m])) > 60
        for: 2m
        labels: {severity: warning}
        annotations:
          summary: "The standby lacks the commits of the last {{ $value | humanizeDuration }}."
          description: "`perkv status` on the standby names the cause. Check the `perkv restore --follow` process and the backup."

      - alert: PerkvDiskSpaceLow
        expr: perkv_store_available_bytes / (perkv_store_available_bytes + perkv_storage_disk_bytes) < 0.2
        for: 10m
        labels: {severity: warning}
        annotations:
          summary: "{{ $labels.instance }} has less than 20% of its space left."
          description: "Add stores."

      - alert: PerkvOverloaded
        # Clients back off after a few rejections, and then reject their own calls. No conflict or condition fails a call "begin".
        expr: >-
          rate(perkv_store_refused_requests_total[2m]) > 1 or
          sum by (job) (rate(perkv_client_call_errors_total{call="begin"}[2m])) >
          1 + 0.1 * sum by (job) (rate(perkv_client_call_duration_seconds_count{call="begin"}[2m]))
        for: 5m
        labels: {severity: warning}
        annotations:
          summary: "{{ or $labels.instance \"A client\" }} refuses requests because of an overload."
          description: "Add stores or cores, also for the clients, or reduce the load."

      - alert: PerkvSlowLogSync
        expr: histogram_quantile(0.99, rate(perkv_raft_sync_latency_seconds_bucket[5m])) > 0.1
        for: 10m
        labels: {severity: warning}
        annotations:
          summary: "The p99 of log syncs on {{ $labels.instance }} is above 100 ms."
          description: "Check the disk, and what else uses it."

      - alert: PerkvSlowRequests
        expr: histogram_quantile(0.99, rate(perkv_store_request_duration_seconds_bucket[5m])) > 0.1
        for: 10m
        labels: {severity: warning}
        annotations:
          summary: "The {{ $labels.kind }} p99 of {{ $labels.instance }} is above 100 ms."
          description: "Check the store's CPU, disk and hot keys."

      - alert: PerkvCompactionsBehind
        expr: perkv_storage_read_amplification > 20
        for: 15m
        labels: {severity: warning}
        annotations:
          summary: "A read on {{ $labels.instance }} may search {{ $value }} sorted runs."
          description: "Reduce the write rate, or add disk bandwidth or stores."

      - alert: PerkvGarbageCollectionStalled
        # A healthy safe point is up to 1.3 times the retention old.
        expr: time() - max by (job) (perkv_meta_gc_safe_point_seconds + 1.3 * perkv_meta_gc_retention_seconds) > 26 * 3600
        for: 1h
        labels: {severity: warning}
        annotations:
          summary: "The GC safe point is more than 26 hours overdue, so old versions accumulate."
          description: "The dashboard shows what limits it. Release that hold, or make every range available."

      - alert: PerkvChangeFeedLagging
        # The stores report a consumer that runs, and meta the hold of one that has died. The window bridges a failover of meta.
        expr: >-
          max by (job, consumer) (perkv_feed_lag_seconds) > 300 or
          max by (job, consumer) (max_over_time(perkv_meta_feed_lag_seconds[1m])) > 300
        for: 10m
        labels: {severity: warning}
        annotations:
          summary: "The change feed consumer {{ $labels.consumer }} is {{ $value | humanizeDuration }} behind."
          description: "Restart or speed up the consumer, release the hold of a retired one, or look for an unavailable range or a long transaction with `perkv events` and `perkv status`."

      - alert: PerkvUpgradeNotFinalized
        expr: max by (job) (max_over_time(perkv_meta_is_upgrade_pending[5m])) == 1
        for: 24h
        labels: {severity: warning}
        annotations:
          summary: "An upgrade has not been finalized for a day, so its safety fixes are not all in effect."
          description: "Run `perkv upgrade status`, and then finalize or return every node to the old binary."

      - alert: PerkvCertificateExpiring
        # An expired certificate fails every scrape, so the rule uses the last sample of each target that is still configured.
        expr: last_over_time(perkv_certificate_expiry_seconds[7d]) - time() < 30 * 86400 and on (job, instance) up
        labels: {severity: warning}
        annotations:
          summary: "The certificate of {{ $labels.instance }}, or its authority, expires within 30 days, or has expired. Its connections then end."
          description: "Run `perkv certs create` again and distribute the certificates, or replace the authority."
