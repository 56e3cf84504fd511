# Unit tests of the alert rules, for `promtool test rules`.
rule_files: [../../packaging/monitoring/alerts.yml]
tests:
  - name: a node that is down alerts across a change of the map leader, unless it is in maintenance
    interval: 1m
    input_series:
      - { series: 'shinglefs_node_up{job="a",instance="0",node="3"}', values: 0 0 stale }
      - { series: 'shinglefs_node_in_maintenance{job="a",instance="0",node="3"}', values: 0 0 stale }
      - { series: 'shinglefs_node_up{job="a",instance="1",node="3"}', values: _ _ 0 0 }
      - { series: 'shinglefs_node_in_maintenance{job="a",instance="1",node="3"}', values: _ _ 0 0 }
      - { series: 'shinglefs_node_up{job="a",instance="1",node="4"}', values: 0 0 0 0 }
      - { series: 'shinglefs_node_in_maintenance{job="a",instance="1",node="4"}', values: 1 1 1 1 }
    alert_rule_test:
      - { eval_time: 1m, alertname: ShinglefsNodeDown, exp_alerts: [] }
      - eval_time: 3m
        alertname: ShinglefsNodeDown
        exp_alerts:
          - exp_labels: { job: a, node: "3", severity: warning }
            exp_annotations: { summary: Node 3 is down. See operations/node-failure.md. }
  - name: a cluster without a map leader alerts, also beside a working one
    interval: 1m
    input_series:
      - { series: 'shinglefs_cluster_health{job="a"}', values: 0 0 stale }
      - { series: 'shinglefs_replicas{job="a"}', values: 1 1 stale }
      - { series: 'shinglefs_cluster_health{job="b"}', values: 0+0x5 }
      - { series: 'shinglefs_replicas{job="b"}', values: 1+0x5 }
    alert_rule_test:
      - { eval_time: 1m, alertname: ShinglefsClusterMapUnavailable, exp_alerts: [] }
      - eval_time: 5m
        alertname: ShinglefsClusterMapUnavailable
        exp_alerts:
          - exp_labels: { job: a, severity: critical }
            exp_annotations: { summary: No scraped node leads the cluster map. See operations/node-failure.md. }
  - name: a rebuild alerts only after its progress has stopped
    interval: 1m
    input_series:
      - { series: 'shinglefs_shard_pending_repair_bytes{job="a",shard="0"}', values: 100+0x70 }
      - { series: 'shinglefs_shard_repair_written_bytes_total{job="a",shard="0"}', values: 0+1x30 30+0x40 }
    alert_rule_test:
      - { eval_time: 40m, alertname: ShinglefsRepairStalled, exp_alerts: [] }
      - eval_time: 65m
        alertname: ShinglefsRepairStalled
        exp_alerts:
          - exp_labels: { job: a, severity: warning }
            exp_annotations: { summary: A rebuild makes no progress. Run `shinglefs status`. }
  - name: problems alert with their actions, and a notice of little space does not
    interval: 1m
    input_series:
      - { series: 'shinglefs_cluster_problem{job="a",kind="metadatadrive",health="degraded",action="Replace it."}', values: 1 1 1 }
      - { series: 'shinglefs_cluster_problem{job="a",kind="space",health="degraded",action="Delete files."}', values: 1 stale }
      - { series: 'shinglefs_cluster_problem{job="a",kind="space",health="healthy",action="Add drives."}', values: 1 1 1 }
    alert_rule_test:
      - eval_time: 2m
        alertname: ShinglefsDriveProblem
        exp_alerts:
          - exp_labels: { job: a, action: Replace it., severity: warning }
            exp_annotations: { summary: Replace it. }
      - eval_time: 2m
        alertname: ShinglefsWritesLackSpace
        exp_alerts:
          - exp_labels: { job: a, action: Delete files., severity: critical }
            exp_annotations: { summary: Writes wait or fail for lack of space. Delete files. }
