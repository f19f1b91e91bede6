# Run with: promtool test rules alerts_test.yml
# Every rule must fire for the cluster "perkv-faulty", and none may fire or be pending for the others.
rule_files: [alerts.yml]
evaluation_interval: 1m
tests:
  - interval: 1m
    input_series:
      - {series: 'up{job="perkv-healthy"}', values: 1+0x1700}
      - {series: 'up{job="perkv-faulty"}', values: 0+0x1700}
      - {series: 'perkv_meta_is_upgrade_pending{job="perkv-healthy"}', values: 1+0x600 0+0x1100}
      - {series: 'perkv_meta_is_upgrade_pending{job="perkv-faulty"}', values: 1+0x1700}
      - {series: 'up{job="perkv-healthy",instance="s1:7410"}', values: 0+0x1700}
      - {series: 'perkv_meta_maintenance_ttl_seconds{job="perkv-healthy",instance="leader",http_address="s1:7410"}', values: 60+0x1700}
      - {series: 'process_start_time_seconds{job="perkv-healthy"}', values: 0+0x1675 1 2 3+0x23} # Three restarts just before 28h.
      - {series: 'process_start_time_seconds{job="perkv-faulty"}', values: 0+60x1700}
      - {series: 'perkv_meta_is_leader{job="perkv-healthy",instance="leader"}', values: 1+0x1700}
      - {series: 'perkv_meta_is_leader{job="perkv-healthy",instance="follower"}', values: 0+0x1700}
      - {series: 'perkv_meta_is_leader{job="perkv-faulty"}', values: 0+0x1700}
      - {series: 'perkv_meta_gc_safe_point_seconds{job="perkv-healthy",instance="leader"}', values: 0+60x1700}
      - {series: 'perkv_meta_gc_safe_point_seconds{job="perkv-healthy",instance="follower"}', values: 0+0x1700}
      - {series: 'perkv_meta_gc_safe_point_seconds{job="perkv-faulty"}', values: 60+0x1700}
      - {series: 'perkv_meta_gc_retention_seconds{job="perkv-healthy",instance="leader"}', values: 600+0x1700}
      - {series: 'perkv_meta_gc_retention_seconds{job="perkv-healthy",instance="follower"}', values: 0+0x1700}
      - {series: 'perkv_meta_gc_retention_seconds{job="perkv-faulty"}', values: 600+0x1700}
      - {series: 'perkv_meta_gc_safe_point_seconds{job="perkv-long-retention"}', values: 60+0x1700}
      - {series: 'perkv_meta_gc_retention_seconds{job="perkv-long-retention"}', values: 86400+0x1700}
      - {series: 'perkv_certificate_expiry_seconds{job="perkv-healthy"}', values: 2764800+0x1700}
      - {series: 'perkv_certificate_expiry_seconds{job="perkv-faulty"}', values: 2678400+0x1700}
      - {series: 'perkv_meta_unavailable_ranges{job="perkv-healthy"}', values: 0+0x1700}
      - {series: 'perkv_meta_unavailable_ranges{job="perkv-faulty"}', values: 1+0x1700}
      - {series: 'perkv_meta_under_replicated_ranges{job="perkv-healthy"}', values: 0+0x1700}
      - {series: 'perkv_meta_under_replicated_ranges{job="perkv-faulty"}', values: 1+0x1700}
      - {series: 'perkv_meta_unacknowledged_incidents{job="perkv-healthy"}', values: 1+0x1600 0+0x99} # Acknowledged.
      - {series: 'perkv_meta_unacknowledged_incidents{job="perkv-faulty",instance="leader"}', values: 1+0x1679 0+0x20} # A failover at 28h.
      - {series: 'perkv_meta_unacknowledged_incidents{job="perkv-faulty",instance="follower"}', values: 0+0x1700}
      - {series: 'perkv_meta_lagging_members{job="perkv-healthy"}', values: 0+0x1700}
      - {series: 'perkv_meta_lagging_members{job="perkv-faulty"}', values: 1+0x1700}
      - {series: 'perkv_meta_down_stores{job="perkv-healthy"}', values: 0+0x1700}
      - {series: 'perkv_meta_down_stores{job="perkv-faulty"}', values: 1+0x1700}
      - {series: 'perkv_meta_slow_node_excess_seconds{job="perkv-healthy",address="s1:7400"}', values: 0.06+0x2 stale}
      - {series: 'perkv_meta_slow_node_excess_seconds{job="perkv-faulty",address="s1:7400"}', values: 0.06+0x1700}
      - {series: 'perkv_store_is_disk_full{job="perkv-healthy"}', values: 0+0x1700}
      - {series: 'perkv_store_is_disk_full{job="perkv-faulty"}', values: 1+0x1700}
      - {series: 'perkv_store_available_bytes{job="perkv-healthy"}', values: 50+0x1700}
      - {series: 'perkv_store_available_bytes{job="perkv-faulty"}', values: 10+0x1700}
      - {series: 'perkv_storage_disk_bytes{job="perkv-healthy"}', values: 50+0x1700}
      - {series: 'perkv_storage_disk_bytes{job="perkv-faulty"}', values: 90+0x1700}
      - {series: 'perkv_store_refused_requests_total{job="perkv-healthy"}', values: 500+0x1700}
      - {series: 'perkv_store_refused_requests_total{job="perkv-faulty"}', values: 0+600x1700}
      - {series: 'perkv_storage_read_amplification{job="perkv-healthy"}', values: 6+0x1700}
      - {series: 'perkv_storage_read_amplification{job="perkv-faulty"}', values: 30+0x1700}
      - {series: 'perkv_raft_sync_latency_seconds_bucket{job="perkv-healthy",le="0.05"}', values: 0+100x1700}
      - {series: 'perkv_raft_sync_latency_seconds_bucket{job="perkv-faulty",le="0.05"}', values: 0+50x1700}
      - {series: 'perkv_raft_sync_latency_seconds_bucket{job="perkv-healthy",le="1"}', values: 0+100x1700}
      - {series: 'perkv_raft_sync_latency_seconds_bucket{job="perkv-faulty",le="1"}', values: 0+100x1700}
      - {series: 'perkv_raft_sync_latency_seconds_bucket{job="perkv-healthy",le="+Inf"}', values: 0+100x1700}
      - {series: 'perkv_raft_sync_latency_seconds_bucket{job="perkv-faulty",le="+Inf"}', values: 0+100x1700}
      - {series: 'perkv_store_request_duration_seconds_bucket{job="perkv-healthy",le="0.05"}', values: 0+100x1700}
      - {series: 'perkv_store_request_duration_seconds_bucket{job="perkv-faulty",le="0.05"}', values: 0+50x1700}
      - {series: 'perkv_store_request_duration_seconds_bucket{job="perkv-healthy",le="1"}', values: 0+100x1700}
      - {series: 'perkv_store_request_duration_seconds_bucket{job="perkv-faulty",le="1"}', values: 0+100x1700}
      - {series: 'perkv_store_request_duration_seconds_bucket{job="perkv-healthy",le="+Inf"}', values: 0+100x1700}
      - {series: 'perkv_store_request_duration_seconds_bucket{job="perkv-faulty",le="+Inf"}', values: 0+100x1700}
    promql_expr_test:
      - expr: count by (alertname, alertstate, job) (ALERTS)
        eval_time: 28h
        exp_samples:
          - {labels: '{alertname="PerkvNoMetaLeader",alertstate="firing",job="perkv-faulty"}', value: 1}
          - {labels: '{alertname="PerkvRangesUnavailable",alertstate="firing",job="perkv-faulty"}', value: 1}
          - {labels: '{alertname="PerkvPossibleDataLoss",alertstate="firing",job="perkv-faulty"}', value: 1}
          - {labels: '{alertname="PerkvDiskFull",alertstate="firing",job="perkv-faulty"}', value: 1}
          - {labels: '{alertname="PerkvNodeDown",alertstate="firing",job="perkv-faulty"}', value: 1}
          - {labels: '{alertname="PerkvNodeRestarting",alertstate="firing",job="perkv-faulty"}', value: 1}
          - {labels: '{alertname="PerkvMetaMembersLagging",alertstate="firing",job="perkv-faulty"}', value: 1}
          - {labels: '{alertname="PerkvStoresDown",alertstate="firing",job="perkv-faulty"}', value: 1}
          - {labels: '{alertname="PerkvNodeSlow",alertstate="firing",job="perkv-faulty"}', value: 1}
          - {labels: '{alertname="PerkvRangesUnderReplicated",alertstate="firing",job="perkv-faulty"}', value: 1}
          - {labels: '{alertname="PerkvDiskSpaceLow",alertstate="firing",job="perkv-faulty"}', value: 1}
          - {labels: '{alertname="PerkvOverloaded",alertstate="firing",job="perkv-faulty"}', value: 1}
          - {labels: '{alertname="PerkvSlowLogSync",alertstate="firing",job="perkv-faulty"}', value: 1}
          - {labels: '{alertname="PerkvSlowRequests",alertstate="firing",job="perkv-faulty"}', value: 1}
          - {labels: '{alertname="PerkvCompactionsBehind",alertstate="firing",job="perkv-faulty"}', value: 1}
          - {labels: '{alertname="PerkvUpgradeNotFinalized",alertstate="firing",job="perkv-faulty"}', value: 1}
          - {labels: '{alertname="PerkvCertificateExpiring",alertstate="firing",job="perkv-faulty"}', value: 1}
          - {labels: '{alertname="PerkvGarbageCollectionStalled",alertstate="firing",job="perkv-faulty"}', value: 1}
