# Example alert rules for Prometheus, for a scrape job named causalkv. docs/operations.md says what to do about each.
groups:
  - name: causalkv
    rules:
      - alert: CausalKvNodeDown
        expr: up{job="causalkv"} == 0
        for: 2m
        labels: {severity: warning}
        annotations:
          summary: "{{ $labels.instance }} does not answer. Its keys have one replica less."
      - alert: CausalKvNodeNotServing
        expr: causalkv_available == 0
        for: 10m
        labels: {severity: warning}
        annotations:
          summary: "{{ $labels.instance }} is running, but is isolated, stalled or still catching up."
      - alert: CausalKvNodeStalling
        expr: rate(causalkv_loop_stall_seconds_total[5m]) > 0.1
        for: 5m
        labels: {severity: warning}
        annotations:
          summary: "{{ $labels.instance }} often cannot run for 100 ms or more."
      - alert: CausalKvKeysNotWritable
        expr: sum(rate(causalkv_refusals_total{cause=~"NOT_ENOUGH_REPLICAS|ISOLATED"}[1m])) > 0
        for: 2m
        labels: {severity: critical}
        annotations:
          summary: "Writes are refused because the surviving replicas of some keys are in one failure group, or are isolated."
      - alert: CausalKvManyRefusals
        expr: |
          sum(rate(causalkv_refusals_total[5m]))
            / (sum(rate(causalkv_get_requests_total[5m])) + sum(rate(causalkv_scan_requests_total[5m]))
               + sum(rate(causalkv_write_requests_total[5m]))) > 0.01
        for: 5m
        labels: {severity: warning}
        annotations:
          summary: "{{ $value | humanizePercentage }} of requests are refused. See causalkv_refusals_total by cause."
      - alert: CausalKvImportAbandoned
        expr: max(causalkv_imports_unfinished) > 0 and sum(rate(causalkv_imported_writes_total[5m])) == 0
        for: 1h
        labels: {severity: warning}
        annotations:
          summary: "An unfinished import or restore has written nothing for an hour. No tombstone is purged until it ends."
      - alert: CausalKvBackupOld
        # A node that was down has missed the last backup. Set the limit to a few intervals of the schedule.
        expr: min(causalkv_backup_age_seconds >= 0) > 26 * 3600
        for: 5m
        labels: {severity: warning}
        annotations:
          summary: "The newest backup is {{ $value | humanizeDuration }} old."
      - alert: CausalKvFrontierLagging
        expr: causalkv_frontier_lag_seconds > 5 and causalkv_available == 1
        for: 1m
        labels: {severity: critical}
        annotations:
          summary: "The frontier at {{ $labels.instance }} is {{ $value | humanizeDuration }} old, so versions do not settle."
      - alert: CausalKvUnsettledTableFilling
        expr: causalkv_unsettled_bytes / causalkv_unsettled_limit_bytes > 0.7
        for: 1m
        labels: {severity: critical}
        annotations:
          summary: "The unsettled table of {{ $labels.instance }} is {{ $value | humanizePercentage }} full. A full one refuses writes."
      - alert: CausalKvOverloaded
        expr: rate(causalkv_refusals_total{cause="OVERLOADED"}[1m]) > 0
        for: 5m
        labels: {severity: warning}
        annotations:
          summary: "{{ $labels.instance }} sheds client requests."
      - alert: CausalKvCertificateExpiring
        expr: causalkv_certificate_expiry_timestamp_seconds - time() < 30 * 24 * 3600
        labels: {severity: warning}
        annotations:
          summary: "The certificate of {{ $labels.instance }} expires in {{ $value | humanizeDuration }}."
      - alert: CausalKvSecurityReloadFailed
        expr: causalkv_security_reload_failed == 1
        for: 1m
        labels: {severity: critical}
        annotations:
          summary: "{{ $labels.instance }} has rejected its {{ $labels.files }} files, and still uses the previous ones."
      - alert: CausalKvLogStalled
        expr: causalkv_log_stall_seconds > 1
        for: 1m
        labels: {severity: critical}
        annotations:
          summary: "The log of {{ $labels.instance }} has been waiting for its disk for {{ $value | humanizeDuration }}."
      - alert: CausalKvDiskFilling
        expr: predict_linear(causalkv_storage_free_disk_bytes[1h], 24 * 3600) < 0
        for: 30m
        labels: {severity: warning}
        annotations:
          summary: "The disk of {{ $labels.instance }} will be full within a day."
      - alert: CausalKvReplacementBlocked
        expr: max by (reason) (causalkv_silent_nodes{reason!~"timeout|in_progress"}) > 0
        for: 30m
        labels: {severity: warning}
        annotations:
          summary: "A silent node is not being replaced: {{ $labels.reason }}."
      - alert: CausalKvControlPlaneDegraded
        expr: max(causalkv_control_missing_voters) > 0 or (sum(causalkv_control_leader) == 0 and max(causalkv_map_epoch) > 0)
        for: 10m
        labels: {severity: warning}
        annotations:
          summary: "The control plane lacks a voter or a leader."
      - alert: CausalKvDamageNotRepaired
        expr: causalkv_damaged_ranges > 0
        for: 1m
        labels: {severity: critical}
        annotations:
          summary: "{{ $labels.instance }} has damaged key ranges that no peer has supplied yet."
      # Not increase(): a node finds most damage while it starts, before the first sample.
      - alert: CausalKvDiskDamaged
        expr: causalkv_storage_damaged_files_total > 0
        labels: {severity: warning}
        annotations:
          summary: "{{ $labels.instance }} has found damaged files since it started."
      - alert: CausalKvShardLost
        expr: max by (shard) (causalkv_shard_lost) > 0
        labels: {severity: critical}
        annotations:
          summary: "Shard {{ $labels.shard }} refuses reads, because no replica may have its newest writes."
      # Not increase(): these events follow a restart, so the first sample may already be nonzero.
      - alert: CausalKvPossibleDataLoss
        expr: causalkv_events_total{type=~"POSSIBLE_DATA_LOSS|DIVERGENCE_REPAIRED"} > 0
        labels: {severity: critical}
        annotations:
          summary: "{{ $labels.instance }} has logged {{ $labels.type }} since it started."
