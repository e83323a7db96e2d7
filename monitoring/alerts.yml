# Alert rules for one pipevol cluster; see docs/monitoring.md.
# The aggregations drop `instance`, so that an alert keeps its identity when the leader changes.
groups:
  - name: pipevol-managers
    rules:
      - alert: PipevolNoLeader
        expr: absent(pipevol_manager_is_leader == 1)
        for: 30s
        labels: {severity: critical}
        annotations:
          summary: "No manager leads, or Prometheus cannot scrape the leader."
          runbook_url: file:///usr/share/doc/pipevol/docs/runbook.md#manager-or-etcd-outage

      - alert: PipevolManagerUnreachable
        expr: up{job="pipevol"} == 0
        for: 5m
        labels: {severity: warning}
        annotations:
          summary: "Prometheus cannot scrape manager {{ $labels.instance }}."
          runbook_url: file:///usr/share/doc/pipevol/docs/runbook.md#manager-or-etcd-outage

      - alert: PipevolMetadataRecovering
        expr: max(pipevol_recovering_volumes) > 0
        for: 1m
        labels: {severity: critical}
        annotations:
          summary: "The metadata may be older than {{ $value }} volumes."
          runbook_url: file:///usr/share/doc/pipevol/docs/runbook.md#recovery-mode

  - name: pipevol-nodes
    rules:
      - alert: PipevolNodeDown
        expr: max by (node) (pipevol_node_up{role!="manager"}) == 0
        for: 2m
        labels: {severity: warning}
        annotations:
          summary: "Node {{ $labels.node }} sends no heartbeats."
          runbook_url: file:///usr/share/doc/pipevol/docs/runbook.md#node-down

      # With the default lifetime, a node that renews has at least 81 days left.
      - alert: PipevolCertificateExpiring
        expr: max by (node) (pipevol_node_certificate_expiry_timestamp_seconds) - time() < 30 * 86400
        for: 1h
        labels: {severity: warning}
        annotations:
          summary: "The certificate of {{ $labels.node }} has less than 30 days left."
          runbook_url: file:///usr/share/doc/pipevol/docs/runbook.md#certificate-expiry

      - alert: PipevolDiskMissing
        expr: max by (node, path) (pipevol_disk_capacity_bytes) == 0
        for: 2m
        labels: {severity: warning}
        annotations:
          summary: "Node {{ $labels.node }} runs without its disk at {{ $labels.path }}."
          runbook_url: file:///usr/share/doc/pipevol/docs/runbook.md#disk-loss

      # A disk without capacity has the alert above.
      - alert: PipevolDiskFaulty
        expr: max by (node, path) (pipevol_disk_faulty and pipevol_disk_capacity_bytes > 0) == 1
        for: 1m
        labels: {severity: warning}
        annotations:
          summary: "{{ $labels.path }} on {{ $labels.node }} is failed, read-only or unmounted."
          runbook_url: file:///usr/share/doc/pipevol/docs/runbook.md#disk-loss

      - alert: PipevolDiskErrors
        expr: time() - max(max_over_time(pipevol_last_event_timestamp_seconds{kind="disk_error"}[15m])) < 900
        labels: {severity: warning}
        annotations:
          summary: "A disk reported an error or low space. `pipevol events` names it."
          runbook_url: file:///usr/share/doc/pipevol/docs/runbook.md#disk-loss

      - alert: PipevolDiskSpaceLow
        expr: min by (node, path) (pipevol_disk_available_bytes / pipevol_disk_capacity_bytes) < 0.15
        for: 15m
        labels: {severity: warning}
        annotations:
          summary: "{{ $labels.path }} on {{ $labels.node }} has less than 15% free."
          runbook_url: file:///usr/share/doc/pipevol/docs/runbook.md#full-disk

      - alert: PipevolDiskFullSoon
        expr: max by (node, path) (7 * pipevol_disk_growth_bytes_per_day - pipevol_disk_available_bytes) > 0
        for: 30m
        labels: {severity: warning}
        annotations:
          summary: "{{ $labels.path }} on {{ $labels.node }} will be full within a week at its present growth."
          runbook_url: file:///usr/share/doc/pipevol/docs/runbook.md#full-disk

      - alert: PipevolClusterFullSoon
        expr: max(7 * pipevol_cluster_growth_bytes_per_day - pipevol_cluster_available_bytes) > 0
        for: 30m
        labels: {severity: warning}
        annotations:
          summary: The cluster will be full within a week at its present growth.
          runbook_url: file:///usr/share/doc/pipevol/docs/runbook.md#full-disk

      - alert: PipevolDiskFull
        expr: min by (node, path) (pipevol_disk_available_bytes / pipevol_disk_capacity_bytes) < 0.05
        for: 1m
        labels: {severity: critical}
        annotations:
          summary: "{{ $labels.path }} on {{ $labels.node }} has less than 5% free."
          runbook_url: file:///usr/share/doc/pipevol/docs/runbook.md#full-disk

      - alert: PipevolOrphanedReplicas
        expr: sum by (node) (pipevol_disk_orphans) > 0
        for: 1h
        labels: {severity: warning}
        annotations:
          summary: "Node {{ $labels.node }} holds replicas that the metadata does not list."
          runbook_url: file:///usr/share/doc/pipevol/docs/runbook.md#orphaned-replicas

      - alert: PipevolChecksumErrors
        expr: |
          sum by (node) (increase(pipevol_replica_checksum_errors_total[1h])) > 0
          # Each leader has its own series, so `increase` misses what occurs between two leaders.
          or sum by (node) (
            max without (instance) (pipevol_replica_checksum_errors_total)
            - max without (instance) (last_over_time(pipevol_replica_checksum_errors_total[1h] offset 1h)) > 0
          )
        labels: {severity: warning}
        annotations:
          summary: "Blocks on {{ $labels.node }} failed their checksums."
          runbook_url: file:///usr/share/doc/pipevol/docs/runbook.md#corrupt-or-lost-data

      - alert: PipevolNodeSlow
        expr: max by (node, path) (pipevol_slow_volumes)
        for: 30s
        labels: {severity: warning}
        annotations:
          summary: "Node {{ $labels.node }} or one of its disks is slow, which affects {{ $value }} volumes. `pipevol status` says why."
          runbook_url: file:///usr/share/doc/pipevol/docs/runbook.md#slow-replica

      - alert: PipevolReplicaSlow
        expr: |
          sum by (node) (rate(pipevol_replica_request_duration_seconds_bucket{operation="write", le="0.01"}[5m]))
          / sum by (node) (rate(pipevol_replica_request_duration_seconds_count{operation="write"}[5m]))
          < 0.9
        for: 10m
        labels: {severity: warning}
        annotations:
          summary: "Over 10% of the writes to {{ $labels.node }} take more than 10 ms."
          runbook_url: file:///usr/share/doc/pipevol/docs/runbook.md#slow-replica

  - name: pipevol-volumes
    rules:
      - alert: PipevolVolumeUnavailable
        expr: max by (volume) (pipevol_volume_state{state="unavailable"})
        for: 30s
        labels: {severity: critical}
        annotations:
          summary: "Volume {{ $labels.volume }} serves no requests, or only reads."
          runbook_url: file:///usr/share/doc/pipevol/docs/runbook.md#unavailable-volume

      - alert: PipevolVolumeHasOneReplica
        expr: |
          sum by (volume) (pipevol_replica_healthy) == 1
          and on (volume) pipevol_volume_desired_replicas > 1
        for: 1m
        labels: {severity: critical}
        annotations:
          summary: "Volume {{ $labels.volume }} has only one healthy replica."
          runbook_url: file:///usr/share/doc/pipevol/docs/runbook.md#degraded-volume

      - alert: PipevolVolumeDegraded
        expr: max by (volume) (pipevol_volume_state{state="degraded"})
        for: 30m
        labels: {severity: warning}
        annotations:
          summary: "Volume {{ $labels.volume }} has been degraded for 30 minutes."
          runbook_url: file:///usr/share/doc/pipevol/docs/runbook.md#degraded-volume

      - alert: PipevolRequestErrors
        expr: |
          sum by (volume) (increase(pipevol_volume_request_errors_total[5m])) > 0
          # Each leader has its own series, so `increase` misses what occurs between two leaders.
          or sum by (volume) (
            max without (instance) (pipevol_volume_request_errors_total)
            - max without (instance) (last_over_time(pipevol_volume_request_errors_total[1h] offset 5m)) > 0
          )
        labels: {severity: warning}
        annotations:
          summary: "Requests to volume {{ $labels.volume }} failed."
          runbook_url: file:///usr/share/doc/pipevol/docs/runbook.md#failed-requests

      - alert: PipevolDataLost
        expr: time() - max(max_over_time(pipevol_last_event_timestamp_seconds{kind="data_lost"}[1h])) < 3600
        labels: {severity: critical}
        annotations:
          summary: "A volume has lost data. `pipevol events` names it."
          runbook_url: file:///usr/share/doc/pipevol/docs/runbook.md#corrupt-or-lost-data

      - alert: PipevolBackupJobFailed
        expr: time() - max(max_over_time(pipevol_last_event_timestamp_seconds{kind="backup_job_failed"}[1h])) < 3600
        labels: {severity: warning}
        annotations:
          summary: "A backup or restore has failed or was cancelled. `pipevol backup jobs` gives the reason."
          runbook_url: file:///usr/share/doc/pipevol/docs/runbook.md#failed-backup-or-restore

      - alert: PipevolScheduleRunFailed
        expr: time() - max(max_over_time(pipevol_last_event_timestamp_seconds{kind="schedule_run_failed"}[1h])) < 3600
        labels: {severity: warning}
        annotations:
          summary: "A scheduled snapshot or backup has failed or was missed. `pipevol schedule list` gives the reason."
          runbook_url: file:///usr/share/doc/pipevol/docs/runbook.md#failed-or-missed-schedule

      # A rolling restart evicts each replica once, and a volume has at most 5.
      - alert: PipevolRepeatedEvictions
        expr: sum by (volume) (increase(pipevol_volume_evictions_total[1h])) >= 6
        labels: {severity: warning}
        annotations:
          summary: "Volume {{ $labels.volume }} had at least 6 evictions in an hour."
          runbook_url: file:///usr/share/doc/pipevol/docs/runbook.md#slow-replica

      - alert: PipevolWriteLatencyHigh
        expr: |
          sum by (volume) (rate(pipevol_volume_request_duration_seconds_bucket{operation="write", le="0.002048"}[5m]))
          / (sum by (volume) (rate(pipevol_volume_request_duration_seconds_count{operation="write"}[5m])) > 100)
          < 0.99
        for: 15m
        labels: {severity: warning}
        annotations:
          summary: "The write p99 of volume {{ $labels.volume }} is above 2 ms."
          runbook_url: file:///usr/share/doc/pipevol/docs/runbook.md#slow-replica
