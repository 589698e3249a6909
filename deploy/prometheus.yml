# A Prometheus configuration for a fleet. Put these files beside it:
#   alerts.yml   from this folder
#   depots.yml   the depots' HTTP addresses, as in  - targets: ["depot-1:7400", "depot-2:7400"]
#   read-token   a token of the depots' --tokens file that may only read
#   ca.pem       the fleet's authority
# It expects depots with --http-tls. For plain HTTP, take out `scheme` and `tls_config`.
global:
  scrape_interval: 15s
rule_files: [alerts.yml]
scrape_configs:
  - job_name: tideline
    scheme: https
    tls_config: { ca_file: ca.pem }
    authorization: { credentials_file: read-token }
    file_sd_configs:
      - files: [depots.yml]
    relabel_configs:
      - { target_label: role, replacement: depot }
