# A Prometheus configuration for the hosts and ports in ../config. The alert rules and the dashboard
# expect the job name "tidemark" and a "role" label, and one cluster for each Prometheus server.
global:
  scrape_interval: 5s
  evaluation_interval: 5s

rule_files:
  - alerts.yml

scrape_configs:
  - job_name: tidemark
    # Delete scheme and tls_config for a cluster without TLS. Paths are relative to this file.
    scheme: https
    tls_config:
      ca_file: tls/ca.pem
      cert_file: tls/reader.pem
      key_file: tls/reader.key
    static_configs:
      - targets: ["control-a.example.com:7421", "control-b.example.com:7421", "control-c.example.com:7421"]
        labels: {role: coordinator}
      - targets: ["control-a.example.com:7411", "control-b.example.com:7411", "control-c.example.com:7411"]
        labels: {role: placement}
      - targets: ["control-a.example.com:7401", "control-b.example.com:7401", "control-c.example.com:7401",
                  "control-d.example.com:7401", "control-e.example.com:7401"]
        labels: {role: metadata}
      - targets: ["control-a.example.com:7431"]
        labels: {role: compactor}
      - targets: ["store-1.example.com:7441", "store-2.example.com:7441", "store-3.example.com:7441"]
        labels: {role: node}
