# A complete Prometheus config for one pipevol cluster; see docs/monitoring.md.
# Paths are relative to this file.
global:
  evaluation_interval: 15s

rule_files:
  - pipevol/alerts.yml

scrape_configs:
  - job_name: pipevol
    # Grafana derives its rate windows from this interval, and assumes this value by default.
    scrape_interval: 15s
    # List every manager. The leader exports the whole cluster.
    static_configs:
      - targets: ["host-0:7400"]
    scheme: https
    authorization:
      credentials_file: pipevol/token
    # operator.pem holds the operator's certificate, the CA's certificate and the operator's key.
    tls_config:
      ca_file: pipevol/operator.pem
      cert_file: pipevol/operator.pem
      key_file: pipevol/operator.pem
