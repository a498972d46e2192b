# A start for Prometheus. A hospital keeps the first job; whoever runs the hubs keeps the second.
global:
  scrape_interval: 15s

rule_files: [alerts.yml]

scrape_configs:
  - job_name: tamsin-site
    scheme: https
    tls_config: {ca_file: /etc/prometheus/tamsin-ca.pem}
    # Any of the site's tokens will do, so use one that can only predict.
    authorization: {credentials_file: /etc/prometheus/tamsin.token}
    static_configs:
      - targets: ["tamsin.hospital.example:7100"]

  - job_name: tamsin-hub
    scheme: https
    tls_config: {ca_file: /etc/prometheus/tamsin-ca.pem}
    static_configs:
      - targets: ["hub-1.example:7260", "hub-2.example:7264", "hub-3.example:7268"]
