name: payments
profile: hypercube
flags:
  send_anonymous_usage_stats: false
models:
  +file_format: iceberg
