# A Prometheus configuration for the ports of the other examples. See operations/monitoring.md.
global:
  scrape_interval: 15s
  evaluation_interval: 15s

rule_files:
  - alerts.yml

# The alert rules and the Grafana dashboard rely on these job names.
scrape_configs:
  # List every manager: only the leader exports the metrics of the cluster.
  - job_name: twinblock-manager
    static_configs:
      - targets: ["10.0.0.1:7401", "10.0.0.2:7401", "10.0.0.3:7401"]
  - job_name: twinblock-target
    static_configs:
      - targets: ["store-1:7402", "store-2:7402"]
  # Needs `serve --metrics 0.0.0.0:7403`.
  - job_name: twinblock-node
    static_configs:
      - targets: ["node-1:7403", "node-2:7403"]
