# The alert rules and the dashboard expect these job names. Set metrics_listen on each node to an address that Prometheus reaches.
global:
  scrape_interval: 15s
  evaluation_interval: 15s
rule_files: [alerts.yml]
scrape_configs:
  - job_name: tine-server
    static_configs:
      - targets: ["server1:7401", "server2:7401", "server3:7401", "server4:7401", "server5:7401"]
  - job_name: tine-host
    static_configs:
      - targets: ["host1:7411", "host2:7411"]
  - job_name: tine-gateway
    static_configs:
      - targets: ["gateway1:7421", "gateway2:7421"]
