# The alert rules expect job names that begin with "quoreg".
global:
  scrape_interval: 15s
  evaluation_interval: 15s

rule_files:
  - alerts.yml

scrape_configs:
  - job_name: quoreg
    file_sd_configs:
      # The --http addresses of nodes and gateways, and those of --host-http:
      # [{"targets": ["10.0.0.1:8400", "10.0.1.1:8379"]}]
      - files: [targets.json]
