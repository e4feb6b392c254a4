groups:
  - name: tidemark
    rules:
      # Fires before the lag is 30 s: a scrape, an evaluation and a coordinator's sample each add up to 5 s.
      # A task with a flush interval above 10 s gets that interval and 5 s instead.
      - alert: TidemarkCheckpointLagging
        expr: >-
          max by (task, storage) (tidemark_task_lag_seconds > clamp_min(tidemark_task_flush_interval_seconds + 5, 15))
          unless on (task, storage) tidemark_task_state{state=~"snapshotting|removing|failed"}
        labels: {severity: critical}
        annotations:
          summary: "Task {{ $labels.task }}{{ with $labels.storage }} in {{ . }}{{ end }} is {{ $value | humanizeDuration }} behind."
          runbook: "docs/runbook.md#first-step"

      - alert: TidemarkTaskBlocked
        expr: max by (task, storage, reason) (tidemark_task_blocked{reason!~"snapshot|paused|failed"})
        for: 1m
        labels: {severity: warning}
        annotations:
          summary: "Task {{ $labels.task }}{{ with $labels.storage }} in {{ . }}{{ end }} is blocked by {{ $labels.reason }}."
          runbook: "docs/runbook.md#{{ $labels.reason }}"

      - alert: TidemarkTaskFailed
        expr: max by (task, storage) (tidemark_task_state{state="failed"})
        labels: {severity: critical}
        annotations:
          summary: "Task {{ $labels.task }}{{ with $labels.storage }} in {{ . }}{{ end }} has failed; new writes are not backed up."
          runbook: "docs/runbook.md#failed"

      - alert: TidemarkStandbyLagging
        expr: >-
          max by (task) (tidemark_standby_lag_seconds - 1.1 * tidemark_standby_delay_seconds) > 30
          and on (task) tidemark_standby_state{state=~"following|promoting"}
        for: 1m
        labels: {severity: critical}
        annotations:
          summary: "The standby of task {{ $labels.task }} is {{ $value | humanizeDuration }} further behind than its delay."
          runbook: "docs/runbook.md#a-standby-lags"

      - alert: TidemarkStandbyBlocked
        expr: max by (task) (tidemark_standby_blocked)
        for: 2m
        labels: {severity: warning}
        annotations:
          summary: "The standby of task {{ $labels.task }} is blocked."
          runbook: "docs/runbook.md#a-standby-lags"

      - alert: TidemarkBackupDamaged
        expr: max by (task, storage) (tidemark_task_damaged) > 0
        for: 2m
        labels: {severity: critical}
        annotations:
          summary: "The compactor has found a missing or damaged object in the backup of task {{ $labels.task }}{{ with $labels.storage }} in {{ . }}{{ end }}."
          runbook: "docs/runbook.md#damage-found-by-the-compactor"

      - alert: TidemarkStorageUnprotected
        expr: max by (task, storage) (tidemark_task_storage_unprotected) > 0
        for: 2m
        labels: {severity: warning}
        annotations:
          summary: "The storage of task {{ $labels.task }}{{ with $labels.storage }} in {{ . }}{{ end }} can lose an overwritten object."
          runbook: "docs/runbook.md#unprotected-storage"

      - alert: TidemarkCheckpointInFuture
        expr: max by (task, storage) (tidemark_task_checkpoint_timestamp_seconds) - time() > 10
        for: 1m
        labels: {severity: critical}
        annotations:
          summary: "The checkpoint of task {{ $labels.task }}{{ with $labels.storage }} in {{ . }}{{ end }} is {{ $value | humanizeDuration }} in the future, so its lag is unknown."
          runbook: "docs/runbook.md#checkpoint-in-the-future"

      - alert: TidemarkTaskNotRunning
        expr: max by (task, storage, state) (tidemark_task_state{state=~"snapshotting|removing"})
        for: 2h
        labels: {severity: warning}
        annotations:
          summary: "Task {{ $labels.task }}{{ with $labels.storage }} in {{ . }}{{ end }} has been {{ $labels.state }} for two hours."
          runbook: "docs/runbook.md#first-step"

      - alert: TidemarkNoTask
        expr: absent(tidemark_task_state)
        for: 5m
        labels: {severity: critical}
        annotations:
          summary: "No coordinator reports a backup task."
          runbook: "docs/runbook.md#no-task"

      - alert: TidemarkNoOwner
        expr: absent(tidemark_coordinator_owner == 1)
        for: 15s
        labels: {severity: critical}
        annotations:
          summary: "No coordinator is elected, so no checkpoint advances."
          runbook: "docs/runbook.md#no_owner"

      - alert: TidemarkBacklogNearLimit
        expr: >-
          max(tidemark_node_backlog_ratio) > 0.5
          or min(tidemark_task_backlog_remaining_seconds) < 3600
        for: 1m
        labels: {severity: critical}
        annotations:
          summary: "A backlog is over half of its limit, or will reach it within an hour."
          runbook: "docs/runbook.md#backlog"

      - alert: TidemarkSourceLogShort
        expr: min by (task, storage, shard) (tidemark_task_source_log_remaining_seconds) < 3600
        for: 1m
        labels: {severity: critical}
        annotations:
          summary: "Shard {{ $labels.shard }} has less than an hour of log left for task {{ $labels.task }}{{ with $labels.storage }} in {{ . }}{{ end }}."
          runbook: "docs/runbook.md#source-log"

      - alert: TidemarkBackupGap
        expr: time() - max by (task, storage) (tidemark_task_restart_timestamp_seconds) < 86400
        labels: {severity: warning}
        annotations:
          summary: "The source of task {{ $labels.task }}{{ with $labels.storage }} in {{ . }}{{ end }} discarded history, so some times are not restorable."
          runbook: "docs/runbook.md#source-log"

      - alert: TidemarkOwnerHeapNearLimit
        expr: max(tidemark_coordinator_task_heap_ratio) > 0.47
        for: 1m
        labels: {severity: warning}
        annotations:
          summary: "Tasks need {{ $value | humanizePercentage }} of a coordinator's heap; at 55% some are suspended."
          runbook: "docs/runbook.md#owner_heap"

      - alert: TidemarkReportsRejected
        expr: sum(increase(tidemark_coordinator_rejected_reports_total[10m])) > 0
        labels: {severity: warning}
        annotations:
          summary: "The owner has rejected a malformed or impossible flush report."
          runbook: "docs/runbook.md#rejected-reports"

      - alert: TidemarkNoPlacementLeader
        expr: absent(tidemark_placement_is_leader == 1)
        for: 30s
        labels: {severity: critical}
        annotations:
          summary: "No placement server issues timestamps, so transactions and flushes fail."
          runbook: "docs/runbook.md#processes"

      - alert: TidemarkProcessDown
        expr: up{job="tidemark"} == 0
        for: 2m
        labels: {severity: warning}
        annotations:
          summary: "{{ $labels.role }} {{ $labels.instance }} does not answer."
          runbook: "docs/runbook.md#processes"

      - alert: TidemarkReplicaNotVoting
        expr: tidemark_raft_rejoining_replicas > 0
        for: 15m
        labels: {severity: warning}
        annotations:
          summary: "A restarted replica on {{ $labels.instance }} has not caught up."
          runbook: "docs/runbook.md#processes"

      - alert: TidemarkSlowNode
        expr: increase(tidemark_node_slow_handoffs_total[30m]) > 0
        labels: {severity: warning}
        annotations:
          summary: "{{ $labels.instance }} handed off its groups because it was slow or could not upload."
          runbook: "docs/runbook.md#slow-node"

      - alert: TidemarkLinkFailing
        expr: tidemark_rpc_relayed_links > 0
        for: 15m
        labels: {severity: warning}
        annotations:
          summary: "{{ $labels.instance }} reaches {{ $labels.address }} only through a relay."
          runbook: "docs/runbook.md#failing-link"

      - alert: TidemarkLeaderResigned
        expr: increase(tidemark_election_resignations_total[30m]) > 0
        labels: {severity: warning}
        annotations:
          summary: "{{ $labels.instance }} resigned because it made no progress."
          runbook: "docs/runbook.md#resignation"

      - alert: TidemarkCompactionLagging
        expr: max by (task) (tidemark_compactor_uncompacted_seconds) > 3600
        for: 15m
        labels: {severity: warning}
        annotations:
          summary: "Task {{ $labels.task }} has over an hour of uncompacted log, which slows a restore."
          runbook: "docs/runbook.md#processes"

      # A compactor that cannot open a backup exports no gauge for it. Each step is retried within 30 s.
      - alert: TidemarkMaintenanceFailing
        expr: increase(tidemark_compactor_failures_total[5m]) > 0
        for: 30m
        labels: {severity: warning}
        annotations:
          summary: "Maintenance on {{ $labels.instance }} keeps failing; its log names the task and the cause."
          runbook: "docs/runbook.md#processes"

      # A snapshot is due at 0.325. A small snapshot with a high write rate passes 1 only briefly.
      - alert: TidemarkSnapshotLagging
        expr: max by (task) (tidemark_compactor_snapshot_log_ratio) > 1
        for: 1h
        labels: {severity: warning}
        annotations:
          summary: "Task {{ $labels.task }} has a log after its newest snapshot that is larger than that snapshot."
          runbook: "docs/runbook.md#processes"

      - alert: TidemarkCertificateExpiring
        expr: tidemark_tls_certificate_expiry_timestamp_seconds - time() < 14 * 86400
        labels: {severity: warning}
        annotations:
          summary: "The certificate of {{ $labels.instance }} expires within 14 days."
          runbook: "docs/runbook.md#processes"
