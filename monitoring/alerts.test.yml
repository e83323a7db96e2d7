# Run with `promtool test rules`. Each check lists every alert that fires at its time, so it also
# shows that the other series and the other rules fire nothing.
rule_files: [alerts.yml]
evaluation_interval: 1m

tests:
  - name: a failover fires nothing, and the loss of the last leader does
    interval: 1m
    input_series:
      - {series: 'up{job="pipevol", instance="a"}', values: 1 1 0x20}
      - {series: 'up{job="pipevol", instance="b"}', values: 1x22}
      - {series: 'up{job="other", instance="c"}', values: 0x22}
      - {series: 'pipevol_manager_is_leader{instance="a"}', values: 1 1 stale}
      - {series: 'pipevol_manager_is_leader{instance="b"}', values: 0 0 0 1x6 0x10}
    promql_expr_test:
      - expr: &firing count without (alertstate, severity, job) (ALERTS{alertstate="firing"})
        eval_time: 2m
        exp_samples: []
      - expr: *firing
        eval_time: 11m
        exp_samples:
          - {labels: '{alertname="PipevolNoLeader"}', value: 1}
          - {labels: '{alertname="PipevolManagerUnreachable", instance="a"}', value: 1}

  - name: a node stays down across a change of leader, and another only restarts
    interval: 1m
    input_series:
      - &leader {series: pipevol_manager_is_leader, values: 1x70}
      - {series: 'pipevol_node_up{instance="a", node="down", role="replica"}', values: 0 0 stale}
      - {series: 'pipevol_node_up{instance="b", node="down", role="replica"}', values: _ _ 0}
      - {series: 'pipevol_node_up{node="restarting", role="controller"}', values: 1 0 0}
      - {series: 'pipevol_node_up{node="standby", role="manager"}', values: 0 0 0}
    promql_expr_test:
      - expr: *firing
        eval_time: 2m
        exp_samples:
          - {labels: '{alertname="PipevolNodeDown", node="down"}', value: 1}
    alert_rule_test:
      - alertname: PipevolNodeDown
        eval_time: 2m
        exp_alerts:
          - exp_labels: {node: down, severity: warning}
            exp_annotations:
              summary: Node down sends no heartbeats.
              runbook_url: file:///usr/share/doc/pipevol/docs/runbook.md#node-down

  - name: a recovery that ends by itself fires nothing, and one that waits does
    interval: 1m
    input_series:
      - *leader
      - {series: pipevol_recovering_volumes, values: 0 1 0 2 2}
    promql_expr_test:
      - {expr: *firing, eval_time: 1m, exp_samples: []}
      - expr: *firing
        eval_time: 4m
        exp_samples:
          - {labels: '{alertname="PipevolMetadataRecovering"}', value: 1}

  - name: certificates with 29 and 81 days left, and orphans
    interval: 1m
    input_series:
      - *leader
      - {series: 'pipevol_node_certificate_expiry_timestamp_seconds{node="a"}', values: 2505600x60}
      - {series: 'pipevol_node_certificate_expiry_timestamp_seconds{node="b"}', values: 6998400x60}
      - {series: 'pipevol_disk_orphans{node="a"}', values: 0x60}
      - {series: 'pipevol_disk_orphans{node="b"}', values: 1x60}
    promql_expr_test:
      - {expr: *firing, eval_time: 59m, exp_samples: []}
      - expr: *firing
        eval_time: 60m
        exp_samples:
          - {labels: '{alertname="PipevolCertificateExpiring", node="a"}', value: 1}
          - {labels: '{alertname="PipevolOrphanedReplicas", node="b"}', value: 1}

  - name: disks with 16%, 14% and 4% free, and a missing disk, which is not full
    interval: 1m
    input_series:
      - *leader
      - {series: 'pipevol_disk_capacity_bytes{path="/normal"}', values: 100x15}
      - {series: 'pipevol_disk_available_bytes{path="/normal"}', values: 16x15}
      - {series: 'pipevol_disk_capacity_bytes{path="/low"}', values: 100x15}
      - {series: 'pipevol_disk_available_bytes{path="/low"}', values: 14x15}
      - {series: 'pipevol_disk_capacity_bytes{path="/full"}', values: 100x15}
      - {series: 'pipevol_disk_available_bytes{path="/full"}', values: 4x15}
      - {series: 'pipevol_disk_capacity_bytes{path="/missing"}', values: 0x15}
      - {series: 'pipevol_disk_available_bytes{path="/missing"}', values: 0x15}
    promql_expr_test:
      - expr: *firing
        eval_time: 1m
        exp_samples:
          - {labels: '{alertname="PipevolDiskFull", path="/full"}', value: 1}
      - expr: *firing
        eval_time: 15m
        exp_samples:
          - {labels: '{alertname="PipevolDiskFull", path="/full"}', value: 1}
          - {labels: '{alertname="PipevolDiskSpaceLow", path="/full"}', value: 1}
          - {labels: '{alertname="PipevolDiskSpaceLow", path="/low"}', value: 1}
          - {labels: '{alertname="PipevolDiskMissing", path="/missing"}', value: 1}

  - name: a disk and a cluster that will be full within a week, and a disk that will be later
    interval: 1m
    input_series:
      - *leader
      - {series: 'pipevol_disk_available_bytes{path="/fast"}', values: 69x31}
      - {series: 'pipevol_disk_growth_bytes_per_day{path="/fast"}', values: 10x31}
      - {series: 'pipevol_disk_available_bytes{path="/slow"}', values: 71x31}
      - {series: 'pipevol_disk_growth_bytes_per_day{path="/slow"}', values: 10x31}
      - {series: pipevol_cluster_available_bytes, values: 140x31}
      - {series: pipevol_cluster_growth_bytes_per_day, values: 21x31}
    promql_expr_test:
      - expr: *firing
        eval_time: 30m
        exp_samples:
          - {labels: '{alertname="PipevolDiskFullSoon", path="/fast"}', value: 1}
          - {labels: '{alertname="PipevolClusterFullSoon"}', value: 1}

  - name: a failed disk and a healthy one
    interval: 1m
    input_series:
      - *leader
      - {series: 'pipevol_disk_capacity_bytes{path="/healthy"}', values: 100x2}
      - {series: 'pipevol_disk_faulty{path="/healthy"}', values: 0x2}
      - {series: 'pipevol_disk_capacity_bytes{path="/failed"}', values: 100x2}
      - {series: 'pipevol_disk_faulty{path="/failed"}', values: 1x2}
    promql_expr_test:
      - expr: *firing
        eval_time: 1m
        exp_samples:
          - {labels: '{alertname="PipevolDiskFaulty", path="/failed"}', value: 1}

  - name: one new error fires and later resolves, and an old error or a counter reset does not fire
    interval: 1m
    input_series:
      - *leader
      - {series: 'pipevol_last_event_timestamp_seconds{kind="disk_error"}', values: _ _ 110x70}
      - {series: 'pipevol_last_event_timestamp_seconds{kind="data_lost"}', values: _ _ 110x70}
      - {series: 'pipevol_last_event_timestamp_seconds{kind="backup_job_failed"}', values: _ _ 110x70}
      - {series: 'pipevol_last_event_timestamp_seconds{kind="schedule_run_failed"}', values: _ _ 110x70}
      - {series: 'pipevol_last_event_timestamp_seconds{kind="audit"}', values: 0+60x70}
      - {series: 'pipevol_replica_checksum_errors_total{node="new"}', values: 0 0 1x70}
      - {series: 'pipevol_replica_checksum_errors_total{node="old"}', values: 5 5 0x70}
      - {series: 'pipevol_volume_request_errors_total{volume="new"}', values: 0 0 1x70}
      - {series: 'pipevol_volume_request_errors_total{volume="old"}', values: 5 5 0x70}
    promql_expr_test:
      - expr: *firing
        eval_time: 2m
        exp_samples:
          - {labels: '{alertname="PipevolDiskErrors"}', value: 1}
          - {labels: '{alertname="PipevolDataLost"}', value: 1}
          - {labels: '{alertname="PipevolBackupJobFailed"}', value: 1}
          - {labels: '{alertname="PipevolScheduleRunFailed"}', value: 1}
          - {labels: '{alertname="PipevolChecksumErrors", node="new"}', value: 1}
          - {labels: '{alertname="PipevolRequestErrors", volume="new"}', value: 1}
      - {expr: *firing, eval_time: 65m, exp_samples: []}

  - name: errors that occur before the first scrape of a new leader
    interval: 1m
    input_series:
      - *leader
      - {series: 'pipevol_events_total{instance="b", kind="data_lost"}', values: _x64 1x4}
      - {series: 'pipevol_last_event_timestamp_seconds{instance="b", kind="data_lost"}', values: _x64 3830x4}
      - {series: 'pipevol_replica_checksum_errors_total{instance="a", node="n"}', values: 0x62 stale}
      - {series: 'pipevol_replica_checksum_errors_total{instance="b", node="n"}', values: _x64 1x4}
      - {series: 'pipevol_volume_request_errors_total{instance="a", volume="db"}', values: 2x62 stale}
      - {series: 'pipevol_volume_request_errors_total{instance="b", volume="db"}', values: _x64 3x4}
      - {series: 'pipevol_volume_request_errors_total{instance="a", volume="old"}', values: 2x62 stale}
      - {series: 'pipevol_volume_request_errors_total{instance="b", volume="old"}', values: _x64 2x4}
    promql_expr_test:
      - expr: *firing
        eval_time: 66m
        exp_samples:
          - {labels: '{alertname="PipevolDataLost"}', value: 1}
          - {labels: '{alertname="PipevolChecksumErrors", node="n"}', value: 1}
          - {labels: '{alertname="PipevolRequestErrors", volume="db"}', value: 1}

  - name: volume states, and a volume that is configured with one replica
    interval: 1m
    input_series:
      - *leader
      - {series: 'pipevol_volume_state{volume="stalled", state="unavailable"}', values: 1x30}
      - {series: 'pipevol_volume_state{volume="db", state="degraded"}', values: 1x30}
      - {series: 'pipevol_volume_desired_replicas{volume="db"}', values: 3x30}
      - {series: 'pipevol_replica_healthy{volume="db", node="a"}', values: 1x30}
      - {series: 'pipevol_replica_healthy{volume="db", node="b"}', values: 0x5 1x25}
      - {series: 'pipevol_replica_healthy{volume="db", node="c"}', values: 0x30}
      - {series: 'pipevol_volume_state{volume="scratch", state="healthy"}', values: 1x30}
      - {series: 'pipevol_volume_desired_replicas{volume="scratch"}', values: 1x30}
      - {series: 'pipevol_replica_healthy{volume="scratch", node="a"}', values: 1x30}
    promql_expr_test:
      - {expr: *firing, eval_time: 0m, exp_samples: []}
      - expr: *firing
        eval_time: 1m
        exp_samples:
          - {labels: '{alertname="PipevolVolumeUnavailable", volume="stalled"}', value: 1}
          - {labels: '{alertname="PipevolVolumeHasOneReplica", volume="db"}', value: 1}
      - expr: *firing
        eval_time: 30m
        exp_samples:
          - {labels: '{alertname="PipevolVolumeUnavailable", volume="stalled"}', value: 1}
          - {labels: '{alertname="PipevolVolumeDegraded", volume="db"}', value: 1}

  - name: a rolling restart of five replicas is no eviction loop
    interval: 1m
    input_series:
      - *leader
      - {series: 'pipevol_volume_evictions_total{volume="restarted"}', values: 10+1x5 15x54}
      - {series: 'pipevol_volume_evictions_total{volume="flapping"}', values: 10+1x6 16x53}
    promql_expr_test:
      - expr: *firing
        eval_time: 59m
        exp_samples:
          - {labels: '{alertname="PipevolRepeatedEvictions", volume="flapping"}', value: 1}

  - name: replicas with 89% and 91% of their writes under 10 ms
    interval: 1m
    input_series:
      - *leader
      - series: pipevol_replica_request_duration_seconds_bucket{node="slow", operation="write", le="0.01"}
        values: 0+89x15
      - series: pipevol_replica_request_duration_seconds_count{node="slow", operation="write"}
        values: 0+100x15
      - series: pipevol_replica_request_duration_seconds_bucket{node="fast", operation="write", le="0.01"}
        values: 0+91x15
      - series: pipevol_replica_request_duration_seconds_count{node="fast", operation="write"}
        values: 0+100x15
      - series: pipevol_replica_request_duration_seconds_count{node="fast", operation="sync"}
        values: 0+100x15
    promql_expr_test:
      - {expr: *firing, eval_time: 10m, exp_samples: []}
      - expr: *firing
        eval_time: 11m
        exp_samples:
          - {labels: '{alertname="PipevolReplicaSlow", node="slow"}', value: 1}

  - name: a slow disk fires once, whichever manager leads
    interval: 1m
    input_series:
      - *leader
      - {series: 'pipevol_slow_volumes{node="r1", path="/data", instance="a"}', values: 45x3 stale}
      - {series: 'pipevol_slow_volumes{node="r1", path="/data", instance="b"}', values: _x3 45x3 stale}
    promql_expr_test:
      - expr: *firing
        eval_time: 4m
        exp_samples:
          - {labels: '{alertname="PipevolNodeSlow", node="r1", path="/data"}', value: 1}
      - {expr: *firing, eval_time: 9m, exp_samples: []}

  - name: volumes with 98% and 99.5% of their writes under 2 ms, and one that is nearly idle
    interval: 1m
    input_series:
      - *leader
      - series: pipevol_volume_request_duration_seconds_bucket{volume="slow", operation="write", le="0.002048"}
        values: 0+9800x20
      - series: pipevol_volume_request_duration_seconds_count{volume="slow", operation="write"}
        values: 0+10000x20
      - series: pipevol_volume_request_duration_seconds_bucket{volume="fast", operation="write", le="0.002048"}
        values: 0+9950x20
      - series: pipevol_volume_request_duration_seconds_count{volume="fast", operation="write"}
        values: 0+10000x20
      - series: pipevol_volume_request_duration_seconds_bucket{volume="idle", operation="write", le="0.002048"}
        values: 0x20
      - series: pipevol_volume_request_duration_seconds_count{volume="idle", operation="write"}
        values: 0+60x20
    promql_expr_test:
      - {expr: *firing, eval_time: 18m, exp_samples: []}
      - expr: *firing
        eval_time: 19m
        exp_samples:
          - {labels: '{alertname="PipevolWriteLatencyHigh", volume="slow"}', value: 1}
