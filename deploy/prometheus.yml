# Prometheus configuration for one depot. The alert rules select the jobs by these names.
global:
  scrape_interval: 5s
  evaluation_interval: 1s
rule_files:
  - alerts.yml
scrape_configs:
  - job_name: fedledger-validator
    static_configs:
      - targets: ["127.0.0.1:9700"]
  - job_name: fedledger-store
    static_configs:
      - targets: ["127.0.0.1:9701"]
