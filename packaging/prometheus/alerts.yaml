# Prometheus alert rules, for a scrape at least every 30 s. Give each cluster its own job or namespace.
groups:
  - name: tessera
    rules:
      - alert: TesseraNoMetrics
        expr: absent(tessera_ready)
        for: 2m
        labels: {severity: critical}
        annotations:
          summary: Prometheus gets no metrics from any replica
          runbook: docs/monitoring.md#alerts
      - alert: TesseraNoLeader
        expr: |
          # A group that has gone silent counts too, unless it was being retired.
          (count by (job, namespace, group) (tessera_ready)
            or min by (job, namespace, group) (last_over_time(tessera_group_open[1d])) == 1)
          unless max by (job, namespace, group) (tessera_is_leader) == 1
        for: 15s
        labels: {severity: critical}
        annotations:
          summary: Group {{ $labels.group }} has no leader, and sells nothing
          runbook: docs/monitoring.md#alerts
      - alert: TesseraReplicaDown
        expr: |
          max by (job, namespace, group) (tessera_group_replicas)
          - count by (job, namespace, group) (tessera_ready) > 0
        for: 2m
        labels: {severity: warning}
        annotations:
          summary: Group {{ $labels.group }} lacks {{ $value }} of its replicas
          runbook: docs/monitoring.md#alerts
      - alert: TesseraReplicaNotReady
        expr: tessera_ready == 0
        for: 10m
        labels: {severity: warning}
        annotations:
          summary: g{{ $labels.group }}-r{{ $labels.replica }} is not ready
          runbook: docs/monitoring.md#alerts
      - alert: TesseraReplicaWaits
        expr: tessera_awaited_peers > 0
        for: 1m
        labels: {severity: critical}
        annotations:
          summary: g{{ $labels.group }}-r{{ $labels.replica }} waits for others after a reboot
          runbook: docs/monitoring.md#alerts
      - alert: TesseraReplicaLags
        expr: tessera_losing_ground == 1
        for: 2m
        labels: {severity: warning}
        annotations:
          summary: g{{ $labels.group }}-r{{ $labels.replica }} is falling further behind
          runbook: docs/monitoring.md#alerts
      - alert: TesseraMajorityNeedsSnapshot
        expr: tessera_hollow == 1
        for: 1m
        labels: {severity: critical}
        annotations:
          summary: The majority needs g{{ $labels.group }}-r{{ $labels.replica }}, which is fetching a snapshot
          runbook: docs/monitoring.md#alerts
      - alert: TesseraNoProof
        expr: tessera_keeps_no_proof == 1
        for: 10m
        labels: {severity: warning}
        annotations:
          summary: Each start of g{{ $labels.group }}-r{{ $labels.replica }} counts as a reboot
          runbook: docs/monitoring.md#alerts
      - alert: TesseraDiverged
        expr: tessera_diverged == 1
        labels: {severity: critical}
        annotations:
          summary: g{{ $labels.group }}-r{{ $labels.replica }} differs from another, and has stopped
          runbook: docs/monitoring.md#alerts
      - alert: TesseraLostSales
        expr: tessera_lost_entries == 1
        labels: {severity: critical}
        annotations:
          summary: g{{ $labels.group }}-r{{ $labels.replica }} has set aside sales that its group lacks
          runbook: docs/monitoring.md#alerts
      - alert: TesseraElections
        expr: max by (job, namespace, group) (changes(tessera_term[10m])) > 3
        labels: {severity: warning}
        annotations:
          summary: Group {{ $labels.group }} keeps changing its leader
          runbook: docs/monitoring.md#alerts
      - alert: TesseraCallsShed
        expr: max by (job, namespace, group) (rate(tessera_requests_shed_total[1m])) > 0
        for: 1m
        labels: {severity: warning}
        annotations:
          summary: Group {{ $labels.group }} is past its capacity
          runbook: docs/monitoring.md#alerts
      - alert: TesseraCallsFail
        expr: |
          sum by (job, namespace) (rate(tessera_gateway_answers_total{status=~"429|5.."}[1m]))
          / sum by (job, namespace) (rate(tessera_gateway_answers_total[1m])) > 0.01
        for: 1m
        labels: {severity: critical}
        annotations:
          summary: Over 1% of the calls to gateways are shed or fail
          runbook: docs/monitoring.md#alerts
      - alert: TesseraDiskFilling
        expr: tessera_disk_free_bytes / tessera_disk_size_bytes < 0.25
        for: 5m
        labels: {severity: warning}
        annotations:
          summary: g{{ $labels.group }}-r{{ $labels.replica }} has under a quarter of its disk free
          runbook: docs/monitoring.md#alerts
      - alert: TesseraDiskSuspect
        expr: |
          # A rejoin at a start is counted before the first scrape.
          tessera_damaged == 1
          or (tessera_rejoins_total > 0 unless tessera_rejoins_total == tessera_rejoins_total offset 1h)
        labels: {severity: warning}
        annotations:
          summary: g{{ $labels.group }}-r{{ $labels.replica }} found its files empty, old or damaged
          runbook: docs/monitoring.md#alerts
      - alert: TesseraClockWrong
        expr: abs(tessera_clock_timestamp_seconds - timestamp(tessera_clock_timestamp_seconds)) > 5
        for: 2m
        labels: {severity: warning}
        annotations:
          summary: The clock of g{{ $labels.group }}-r{{ $labels.replica }} is over 5 s off
          runbook: docs/monitoring.md#alerts
      - alert: TesseraNameUnresolved
        expr: tessera_names_unresolved > 0
        for: 5m
        labels: {severity: warning}
        annotations:
          summary: g{{ $labels.group }}-r{{ $labels.replica }} cannot resolve a name in its group
          runbook: docs/monitoring.md#alerts
      - alert: TesseraDatagramsOverflow
        expr: rate(tessera_datagrams_overflowed_total[1m]) > 0
        for: 5m
        labels: {severity: warning}
        annotations:
          summary: g{{ $labels.group }}-r{{ $labels.replica }} loses datagrams to a full buffer
          runbook: docs/monitoring.md#alerts
      - alert: TesseraDatagramsRejected
        expr: rate(tessera_datagrams_rejected_total[1m]) > 0
        for: 5m
        labels: {severity: warning}
        annotations:
          summary: g{{ $labels.group }}-r{{ $labels.replica }} gets datagrams that are not authentic
          runbook: docs/monitoring.md#alerts
      - alert: TesseraUpgradeUnfinished
        expr: |
          max by (job, namespace, group) (tessera_log_format)
          < max by (job, namespace, group) (tessera_newest_log_format)
        for: 1d
        labels: {severity: warning}
        annotations:
          summary: Group {{ $labels.group }} has not switched to the new format
          runbook: docs/monitoring.md#alerts
      - alert: TesseraBackupOld
        expr: time() - max by (job, namespace) (tessera_last_backup_timestamp_seconds) > 25 * 3600
        for: 1h
        labels: {severity: warning}
        annotations:
          summary: No backup has been verified for over a day
          runbook: docs/monitoring.md#alerts
      # Only a backup that follows the cluster changes the metric about every minute.
      - alert: TesseraBackupLags
        expr: |
          time() - max by (job, namespace) (tessera_last_backup_timestamp_seconds) > 120
          and max by (job, namespace) (
            max_over_time(changes(tessera_last_backup_timestamp_seconds[10m])[26h:5m])) > 8
        for: 1m
        labels: {severity: warning}
        annotations:
          summary: The following backup has made no point for minutes
          runbook: docs/monitoring.md#alerts
