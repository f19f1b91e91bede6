# A scrape configuration for the nodes of deploy/systemd. alerts.yml expects one job for each cluster, whose name starts
# with "perkv".
global:
  scrape_interval: 15s
  evaluation_interval: 15s
rule_files: [alerts.yml]
scrape_configs:
  - job_name: perkv
    scheme: https
    tls_config:
      ca_file: /etc/prometheus/perkv/ca.crt
      cert_file: /etc/prometheus/perkv/readonly.crt
      key_file: /etc/prometheus/perkv/readonly.key
    static_configs:
      - targets: [meta1.example.com:7480, meta2.example.com:7480, meta3.example.com:7480]
      - targets: [store1.example.com:7483, store2.example.com:7483, store3.example.com:7483]
