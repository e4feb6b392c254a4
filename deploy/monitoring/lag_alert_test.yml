# Run with: promtool test rules lag_alert_test.yml
rule_files:
  - alerts.yml

# As in prometheus.yml.
evaluation_interval: 5s

tests:
  # A stalled or paused task alerts before it lags by 30 s. Its checkpoint stops at 0 s, and each sample is 5 s old.
  - interval: 5s
    input_series:
      - {series: 'tidemark_task_lag_seconds{task="stalled"}', values: 0 0+5x10}
      - {series: 'tidemark_task_flush_interval_seconds{task="stalled"}', values: 0.25x11}
      - {series: 'tidemark_task_state{task="stalled",state="running"}', values: 1x11}
      - {series: 'tidemark_task_lag_seconds{task="paused"}', values: 0 0+5x10}
      - {series: 'tidemark_task_flush_interval_seconds{task="paused"}', values: 2x11}
      - {series: 'tidemark_task_state{task="paused",state="paused"}', values: 1x11}
      - {series: 'tidemark_task_lag_seconds{task="hourly"}', values: 3000+5x11}
      - {series: 'tidemark_task_flush_interval_seconds{task="hourly"}', values: 3600x11}
      - {series: 'tidemark_task_state{task="hourly",state="running"}', values: 1x11}
    alert_rule_test:
      - {alertname: TidemarkCheckpointLagging, eval_time: 15s}
    promql_expr_test:
      - expr: ALERTS{alertname="TidemarkCheckpointLagging"}
        eval_time: 25s
        exp_samples:
          - labels: 'ALERTS{alertname="TidemarkCheckpointLagging",alertstate="firing",severity="critical",task="stalled"}'
            value: 1
          - labels: 'ALERTS{alertname="TidemarkCheckpointLagging",alertstate="firing",severity="critical",task="paused"}'
            value: 1
