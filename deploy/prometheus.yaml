# Example Prometheus configuration, for the host that runs `cirrus dashboard`.
rule_files: [alerts.yaml]
scrape_configs:
  - job_name: cirrus-exchange
    authorization: {credentials_file: dashboard.token}
    static_configs:
      - targets: ["127.0.0.1:7480"]
  - job_name: cirrus-servers
    static_configs:
      # Each server's --monitor-listen address.
      - targets: ["a.example:7410", "a.example:7411"]
