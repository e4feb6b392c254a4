# Run with: promtool test rules alerts_test.yml
# Each alert must be silent at minute 9, and firing at minute 200.
rule_files:
  - alerts.yml

evaluation_interval: 1m

tests:
  - interval: 1m
    input_series:
      - {series: 'tidemark_task_lag_seconds{task="a"}', values: 2x9 90x200}
      - {series: 'tidemark_task_flush_interval_seconds{task="a"}', values: 2x210}
      - {series: 'tidemark_task_state{task="a",state="running"}', values: 1x210}
      - {series: 'tidemark_task_lag_seconds{task="new"}', values: 900x210}
      - {series: 'tidemark_task_flush_interval_seconds{task="new"}', values: 2x210}
      - {series: 'tidemark_task_state{task="new",state="snapshotting"}', values: 1x210}
    alert_rule_test:
      - {alertname: TidemarkCheckpointLagging, eval_time: 9m}
    promql_expr_test:
      - expr: ALERTS{alertname="TidemarkCheckpointLagging"}
        eval_time: 200m
        exp_samples:
          - labels: 'ALERTS{alertname="TidemarkCheckpointLagging",alertstate="firing",severity="critical",task="a"}'
            value: 1

  # The base snapshot of one destination does not hide the lag of another.
  - interval: 1m
    input_series:
      - {series: 'tidemark_task_lag_seconds{task="a",storage="s3://x"}', values: 2x9 90x200}
      - {series: 'tidemark_task_flush_interval_seconds{task="a",storage="s3://x"}', values: 2x210}
      - {series: 'tidemark_task_state{task="a",storage="s3://x",state="running"}', values: 1x210}
      - {series: 'tidemark_task_lag_seconds{task="a",storage="s3://y"}', values: 900x210}
      - {series: 'tidemark_task_flush_interval_seconds{task="a",storage="s3://y"}', values: 2x210}
      - {series: 'tidemark_task_state{task="a",storage="s3://y",state="snapshotting"}', values: 1x210}
    alert_rule_test:
      - {alertname: TidemarkCheckpointLagging, eval_time: 9m}
    promql_expr_test:
      - expr: ALERTS{alertname="TidemarkCheckpointLagging"}
        eval_time: 200m
        exp_samples:
          - labels: 'ALERTS{alertname="TidemarkCheckpointLagging",alertstate="firing",severity="critical",task="a",storage="s3://x"}'
            value: 1

  - interval: 1m
    input_series:
      - {series: 'tidemark_task_blocked{task="a",reason="lock"}', values: _x10 1x200}
      - {series: 'tidemark_task_blocked{task="b",reason="paused"}', values: 1x210}
    alert_rule_test:
      - {alertname: TidemarkTaskBlocked, eval_time: 9m}
    promql_expr_test:
      - expr: ALERTS{alertname="TidemarkTaskBlocked"}
        eval_time: 200m
        exp_samples:
          - labels: 'ALERTS{alertname="TidemarkTaskBlocked",alertstate="firing",severity="warning",task="a",reason="lock"}'
            value: 1

  - interval: 1m
    input_series:
      - {series: 'tidemark_task_state{task="a",state="failed"}', values: _x10 1x200}
    alert_rule_test:
      - {alertname: TidemarkTaskFailed, eval_time: 9m}
    promql_expr_test:
      - expr: ALERTS{alertname="TidemarkTaskFailed"}
        eval_time: 200m
        exp_samples:
          - labels: 'ALERTS{alertname="TidemarkTaskFailed",alertstate="firing",severity="critical",task="a"}'
            value: 1

  - interval: 1m
    input_series:
      - {series: 'tidemark_task_state{task="a",state="snapshotting"}', values: 1x210}
    alert_rule_test:
      - {alertname: TidemarkTaskNotRunning, eval_time: 9m}
    promql_expr_test:
      - expr: ALERTS{alertname="TidemarkTaskNotRunning"}
        eval_time: 200m
        exp_samples:
          - labels: 'ALERTS{alertname="TidemarkTaskNotRunning",alertstate="firing",severity="warning",task="a",state="snapshotting"}'
            value: 1

  - interval: 1m
    input_series:
      - {series: 'tidemark_task_state{task="a",state="running"}', values: 1x9}
    alert_rule_test:
      - {alertname: TidemarkNoTask, eval_time: 9m}
    promql_expr_test:
      - expr: ALERTS{alertname="TidemarkNoTask"}
        eval_time: 200m
        exp_samples:
          - labels: 'ALERTS{alertname="TidemarkNoTask",alertstate="firing",severity="critical"}'
            value: 1

  # A failover takes seconds, and must not page.
  - interval: 5s
    input_series:
      - {series: 'tidemark_coordinator_owner{instance="a"}', values: 1x11 0x60}
    promql_expr_test:
      - expr: count by (alertstate) (ALERTS{alertname="TidemarkNoOwner"})
        eval_time: 1m
        exp_samples: [{labels: '{alertstate="pending"}', value: 1}]
      - expr: count by (alertstate) (ALERTS{alertname="TidemarkNoOwner"})
        eval_time: 2m
        exp_samples: [{labels: '{alertstate="firing"}', value: 1}]

  - interval: 1m
    input_series:
      - {series: 'tidemark_coordinator_owner{instance="a"}', values: 1x9 stale}
      - {series: 'tidemark_coordinator_owner{instance="b"}', values: 0x210}
    alert_rule_test:
      - {alertname: TidemarkNoOwner, eval_time: 9m}
    promql_expr_test:
      - expr: ALERTS{alertname="TidemarkNoOwner"}
        eval_time: 200m
        exp_samples:
          - labels: 'ALERTS{alertname="TidemarkNoOwner",alertstate="firing",severity="critical"}'
            value: 1

  - interval: 1m
    input_series:
      - {series: 'tidemark_node_backlog_ratio{instance="a"}', values: 0.1x9 0.6x200}
    alert_rule_test:
      - {alertname: TidemarkBacklogNearLimit, eval_time: 9m}
    promql_expr_test:
      - expr: ALERTS{alertname="TidemarkBacklogNearLimit"}
        eval_time: 200m
        exp_samples:
          - labels: 'ALERTS{alertname="TidemarkBacklogNearLimit",alertstate="firing",severity="critical"}'
            value: 1

  - interval: 1m
    input_series:
      - {series: 'tidemark_task_source_log_remaining_seconds{task="t",shard="s"}', values: 7200x9 1800x200}
      - {series: 'tidemark_task_restart_timestamp_seconds{task="t"}', values: _x10 600x2000}
    alert_rule_test:
      - {alertname: TidemarkSourceLogShort, eval_time: 9m}
      - {alertname: TidemarkBackupGap, eval_time: 9m}
      - {alertname: TidemarkBackupGap, eval_time: 25h}
    promql_expr_test:
      - expr: ALERTS{alertname=~"TidemarkSourceLogShort|TidemarkBackupGap"}
        eval_time: 200m
        exp_samples:
          - labels: 'ALERTS{alertname="TidemarkSourceLogShort",alertstate="firing",severity="critical",task="t",shard="s"}'
            value: 1
          - labels: 'ALERTS{alertname="TidemarkBackupGap",alertstate="firing",severity="warning",task="t"}'
            value: 1

  - interval: 1m
    input_series:
      - {series: 'tidemark_coordinator_task_heap_ratio{instance="a"}', values: 0.45x9 0.5x200}
    alert_rule_test:
      - {alertname: TidemarkOwnerHeapNearLimit, eval_time: 9m}
    promql_expr_test:
      - expr: ALERTS{alertname="TidemarkOwnerHeapNearLimit"}
        eval_time: 200m
        exp_samples:
          - labels: 'ALERTS{alertname="TidemarkOwnerHeapNearLimit",alertstate="firing",severity="warning"}'
            value: 1

  - interval: 1m
    input_series:
      - {series: 'tidemark_coordinator_rejected_reports_total', values: 0x9 1+1x200}
    alert_rule_test:
      - {alertname: TidemarkReportsRejected, eval_time: 9m}
    promql_expr_test:
      - expr: ALERTS{alertname="TidemarkReportsRejected"}
        eval_time: 200m
        exp_samples:
          - labels: 'ALERTS{alertname="TidemarkReportsRejected",alertstate="firing",severity="warning"}'
            value: 1

  - interval: 1m
    input_series:
      - {series: 'tidemark_placement_is_leader', values: 1x9 0x200}
    alert_rule_test:
      - {alertname: TidemarkNoPlacementLeader, eval_time: 9m}
    promql_expr_test:
      - expr: ALERTS{alertname="TidemarkNoPlacementLeader"}
        eval_time: 200m
        exp_samples:
          - labels: 'ALERTS{alertname="TidemarkNoPlacementLeader",alertstate="firing",severity="critical"}'
            value: 1

  - interval: 1m
    input_series:
      - {series: 'up{job="tidemark",role="node",instance="a"}', values: 1x9 0x200}
    alert_rule_test:
      - {alertname: TidemarkProcessDown, eval_time: 9m}
    promql_expr_test:
      - expr: ALERTS{alertname="TidemarkProcessDown"}
        eval_time: 200m
        exp_samples:
          - labels: 'ALERTS{alertname="TidemarkProcessDown",alertstate="firing",severity="warning",job="tidemark",role="node",instance="a"}'
            value: 1

  - interval: 1m
    input_series:
      - {series: 'tidemark_node_slow_handoffs_total{instance="a"}', values: 0x190 1x20}
    alert_rule_test:
      - {alertname: TidemarkSlowNode, eval_time: 9m}
    promql_expr_test:
      - expr: ALERTS{alertname="TidemarkSlowNode"}
        eval_time: 200m
        exp_samples:
          - labels: 'ALERTS{alertname="TidemarkSlowNode",alertstate="firing",severity="warning",instance="a"}'
            value: 1

  - interval: 1m
    input_series:
      - {series: 'tidemark_rpc_relayed_links{instance="a"}', values: 1x210}
    alert_rule_test:
      - {alertname: TidemarkLinkFailing, eval_time: 9m}
    promql_expr_test:
      - expr: ALERTS{alertname="TidemarkLinkFailing"}
        eval_time: 200m
        exp_samples:
          - labels: 'ALERTS{alertname="TidemarkLinkFailing",alertstate="firing",severity="warning",instance="a"}'
            value: 1

  - interval: 1m
    input_series:
      - {series: 'tidemark_election_resignations_total{instance="a"}', values: 0x190 1x20}
    alert_rule_test:
      - {alertname: TidemarkLeaderResigned, eval_time: 9m}
    promql_expr_test:
      - expr: ALERTS{alertname="TidemarkLeaderResigned"}
        eval_time: 200m
        exp_samples:
          - labels: 'ALERTS{alertname="TidemarkLeaderResigned",alertstate="firing",severity="warning",instance="a"}'
            value: 1

  - interval: 1m
    input_series:
      - {series: 'tidemark_raft_rejoining_replicas{instance="a"}', values: 1x210}
    alert_rule_test:
      - {alertname: TidemarkReplicaNotVoting, eval_time: 9m}
    promql_expr_test:
      - expr: ALERTS{alertname="TidemarkReplicaNotVoting"}
        eval_time: 200m
        exp_samples:
          - labels: 'ALERTS{alertname="TidemarkReplicaNotVoting",alertstate="firing",severity="warning",instance="a"}'
            value: 1

  - interval: 1m
    input_series:
      - {series: 'tidemark_compactor_uncompacted_seconds{task="a"}', values: 0+60x210}
    alert_rule_test:
      - {alertname: TidemarkCompactionLagging, eval_time: 9m}
    promql_expr_test:
      - expr: ALERTS{alertname="TidemarkCompactionLagging"}
        eval_time: 200m
        exp_samples:
          - labels: 'ALERTS{alertname="TidemarkCompactionLagging",alertstate="firing",severity="warning",task="a"}'
            value: 1

  - interval: 1m
    input_series:
      - {series: 'tidemark_compactor_failures_total{instance="a"}', values: 0+2x210}
      - {series: 'tidemark_compactor_failures_total{instance="recovered"}', values: 0+2x20 40x190}
    alert_rule_test:
      - {alertname: TidemarkMaintenanceFailing, eval_time: 9m}
    promql_expr_test:
      - expr: ALERTS{alertname="TidemarkMaintenanceFailing"}
        eval_time: 200m
        exp_samples:
          - labels: 'ALERTS{alertname="TidemarkMaintenanceFailing",alertstate="firing",severity="warning",instance="a"}'
            value: 1

  - interval: 1m
    input_series:
      - {series: 'tidemark_compactor_snapshot_log_ratio{task="a"}', values: 0.5+0.005x210}
    alert_rule_test:
      - {alertname: TidemarkSnapshotLagging, eval_time: 99m}
    promql_expr_test:
      - expr: ALERTS{alertname="TidemarkSnapshotLagging"}
        eval_time: 200m
        exp_samples:
          - labels: 'ALERTS{alertname="TidemarkSnapshotLagging",alertstate="firing",severity="warning",task="a"}'
            value: 1

  - interval: 1m
    input_series:
      - {series: 'tidemark_tls_certificate_expiry_timestamp_seconds{instance="a"}', values: 1213200x210}
    alert_rule_test:
      - {alertname: TidemarkCertificateExpiring, eval_time: 9m}
    promql_expr_test:
      - expr: ALERTS{alertname="TidemarkCertificateExpiring"}
        eval_time: 200m
        exp_samples:
          - labels: 'ALERTS{alertname="TidemarkCertificateExpiring",alertstate="firing",severity="warning",instance="a"}'
            value: 1

  - interval: 1m
    input_series:
      - {series: 'tidemark_task_storage_unprotected{task="a"}', values: 0x9 1x200}
    alert_rule_test:
      - {alertname: TidemarkStorageUnprotected, eval_time: 9m}
    promql_expr_test:
      - expr: ALERTS{alertname="TidemarkStorageUnprotected"}
        eval_time: 200m
        exp_samples:
          - labels: 'ALERTS{alertname="TidemarkStorageUnprotected",alertstate="firing",severity="warning",task="a"}'
            value: 1

  - interval: 1m
    input_series:
      - {series: 'tidemark_task_damaged{task="a"}', values: 0x9 1x200}
    alert_rule_test:
      - {alertname: TidemarkBackupDamaged, eval_time: 9m}
    promql_expr_test:
      - expr: ALERTS{alertname="TidemarkBackupDamaged"}
        eval_time: 200m
        exp_samples:
          - labels: 'ALERTS{alertname="TidemarkBackupDamaged",alertstate="firing",severity="critical",task="a"}'
            value: 1

  - interval: 1m
    input_series:
      - {series: 'tidemark_task_checkpoint_timestamp_seconds{task="a"}', values: 0+60x9 4200+60x200}
    alert_rule_test:
      - {alertname: TidemarkCheckpointInFuture, eval_time: 9m}
    promql_expr_test:
      - expr: ALERTS{alertname="TidemarkCheckpointInFuture"}
        eval_time: 200m
        exp_samples:
          - labels: 'ALERTS{alertname="TidemarkCheckpointInFuture",alertstate="firing",severity="critical",task="a"}'
            value: 1

  - interval: 1m
    input_series:
      - {series: 'tidemark_standby_state{task="a",state="following"}', values: 1x209}
      - {series: 'tidemark_standby_delay_seconds{task="a"}', values: 3600x209}
      - {series: 'tidemark_standby_lag_seconds{task="a"}', values: 3700x9 3700+60x200}
      - {series: 'tidemark_standby_blocked{task="a",reason="unavailable"}', values: _x10 1x199}
    alert_rule_test:
      - {alertname: TidemarkStandbyLagging, eval_time: 9m}
      - {alertname: TidemarkStandbyBlocked, eval_time: 9m}
    promql_expr_test:
      - expr: ALERTS{alertname=~"TidemarkStandby.*"}
        eval_time: 200m
        exp_samples:
          - labels: 'ALERTS{alertname="TidemarkStandbyLagging",alertstate="firing",severity="critical",task="a"}'
            value: 1
          - labels: 'ALERTS{alertname="TidemarkStandbyBlocked",alertstate="firing",severity="warning",task="a"}'
            value: 1
