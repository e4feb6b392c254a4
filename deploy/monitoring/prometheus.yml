# A Prometheus configuration for the ports in ../config. The alert rules and the dashboard expect the
# job name "tidemark" and a "role" label, and one cluster for each Prometheus server.
global:
  scrape_interval: 5s
  evaluation_interval: 5s

rule_files:
  - alerts.yml

scrape_configs:
  - job_name: tidemark
    static_configs:
      - targets: ["control-1:7421", "control-2:7421", "control-3:7421"]
        labels: {role: coordinator}
      - targets: ["control-1:7411", "control-2:7411", "control-3:7411"]
        labels: {role: placement}
      - targets: ["control-1:7401", "control-2:7401", "control-3:7401"]
        labels: {role: metadata}
      - targets: ["compactor-1:7431"]
        labels: {role: compactor}
      - targets: ["node-1:7441", "node-2:7441", "node-3:7441"]
        labels: {role: node}
