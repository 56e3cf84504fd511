# Alert rules for Prometheus. They expect one scrape job that covers all nodes of a cluster.
groups:
  - name: shinglefs
    rules:
      - alert: ShinglefsClusterMapUnavailable
        expr: >
          max by (job) (last_over_time(shinglefs_replicas[1d]))
          unless max by (job) (shinglefs_cluster_health)
          or absent(last_over_time(shinglefs_replicas[1d]))
        for: 2m
        labels: { severity: critical }
        annotations:
          summary: No scraped node leads the cluster map. See operations/node-failure.md.
      - alert: ShinglefsUnavailable
        expr: max by (job) (shinglefs_cluster_health) == 2
        for: 1m
        labels: { severity: critical }
        annotations:
          summary: Some data cannot be read or written. Run `shinglefs status`.
      - alert: ShinglefsDegraded
        expr: max by (job) (shinglefs_cluster_health) == 1
        for: 30m
        labels: { severity: warning }
        annotations:
          summary: Redundancy or space is short. Run `shinglefs status`.
      - alert: ShinglefsNoRedundancy
        expr: sum by (job) (shinglefs_shard_unprotected_segments) > 0
        for: 5m
        labels: { severity: critical }
        annotations:
          summary: "{{ $value }} segments have no redundancy. Stop no further node."
      - alert: ShinglefsNodeDown
        expr: max by (job, node) (shinglefs_node_up + shinglefs_node_in_maintenance) == 0
        for: 2m
        labels: { severity: warning }
        annotations:
          summary: Node {{ $labels.node }} is down. See operations/node-failure.md.
      - alert: ShinglefsLongMaintenance
        expr: max by (job, node) (shinglefs_node_in_maintenance) == 1
        for: 4h
        labels: { severity: warning }
        annotations:
          summary: Node {{ $labels.node }} is still in maintenance, so its data would not be rebuilt.
      - alert: ShinglefsDriveFailed
        expr: max by (job) (shinglefs_cluster_failed_drives) > 0
        for: 5m
        labels: { severity: warning }
        annotations:
          summary: "{{ $value }} drives have failed. See operations/drives.md."
      - alert: ShinglefsDriveProblem
        expr: max by (job, action) (shinglefs_cluster_problem{kind=~"drive|metadatadrive"})
        for: 1m
        labels: { severity: warning }
        annotations:
          summary: "{{ $labels.action }}"
      - alert: ShinglefsDriveErrors
        expr: >
          increase(shinglefs_drive_read_errors_total[1h]) + increase(shinglefs_drive_write_errors_total[1h]) > 0
          or delta(shinglefs_drive_failed_zones[1h]) > 0
        labels: { severity: warning }
        annotations:
          summary: Drive {{ $labels.drive }} of node {{ $labels.node }} has new errors. Run `shinglefs status`.
      - alert: ShinglefsWritesLackSpace
        # A refusal shows for only 10 s.
        expr: max by (job, action) (last_over_time(shinglefs_cluster_problem{kind="space",health!="healthy"}[5m]))
        labels: { severity: critical }
        annotations:
          summary: Writes wait or fail for lack of space. {{ $labels.action }}
      - alert: ShinglefsDataLost
        expr: sum by (job) (shinglefs_shard_lost_bytes) > 0
        labels: { severity: critical }
        annotations:
          summary: "{{ $value }} bytes cannot be decoded. See operations/corruption.md."
      - alert: ShinglefsRepairStalled
        expr: >
          sum by (job) (shinglefs_shard_pending_repair_bytes) > 0
          unless sum by (job) (increase(shinglefs_shard_repair_written_bytes_total[15m])) > 0
        for: 15m
        labels: { severity: warning }
        annotations:
          summary: A rebuild makes no progress. Run `shinglefs status`.
      - alert: ShinglefsGroupDegraded
        expr: max by (job, group) (shinglefs_group_healthy_voters) < 4
        for: 5m
        labels: { severity: critical }
        annotations:
          summary: The {{ $labels.group }} has {{ $value }} healthy voters, and needs 3.
      - alert: ShinglefsSpaceLow
        expr: max by (job) (shinglefs_cluster_available_bytes / shinglefs_cluster_capacity_bytes) < 0.05
        for: 15m
        labels: { severity: warning }
        annotations:
          summary: Less than 5% of the capacity is available. See operations/space.md.
      - alert: ShinglefsNoSpaceForRebuild
        expr: max by (job) (shinglefs_cluster_can_rebuild_largest_node) == 0
        for: 15m
        labels: { severity: warning }
        annotations:
          summary: The free space would not cover the loss of a node. See operations/space.md.
      - alert: ShinglefsShardMemoryHigh
        # 80% of the default `shard_memory`.
        expr: max by (job, shard) (shinglefs_shard_memory_bytes) > 0.8 * 6 * 2^30
        for: 15m
        labels: { severity: warning }
        annotations:
          summary: Shard {{ $labels.shard }} is near its memory limit. See operations/space.md.
      - alert: ShinglefsMetadataDriveFull
        expr: shinglefs_replicas_out_of_space > 0
        for: 5m
        labels: { severity: critical }
        annotations:
          summary: Snapshots do not fit on the metadata drive of node {{ $labels.node }}.
      - alert: ShinglefsScrubFoundDamage
        expr: increase(shinglefs_scrub_damaged_columns_total[1h]) + increase(shinglefs_scrub_metadata_damages_total[1h]) > 0
        labels: { severity: warning }
        annotations:
          summary: Scrub found corrupt blocks on node {{ $labels.node }}. See operations/corruption.md.
      - alert: ShinglefsFaultyWriter
        expr: >
          sum by (job) (increase(shinglefs_scrub_wrong_parity_columns_total[1h])) > 0
          or sum by (job) (increase(shinglefs_drive_corrupt_appends_total[1h])) > 0
        labels: { severity: warning }
        annotations:
          summary: A host has sent corrupt blocks or wrong parity. See operations/corruption.md.
      - alert: ShinglefsRejectedWrites
        expr: increase(shinglefs_drive_rejected_writes_total[1h]) > 0
        labels: { severity: critical }
        annotations:
          summary: Drive {{ $labels.drive }} rejected a command, which is a bug.
      - alert: ShinglefsCredentialsExpiring
        expr: shinglefs_credentials_expiry_timestamp_seconds - time() < 30 * 86400
        labels: { severity: warning }
        annotations:
          summary: The credentials of node {{ $labels.node }} expire within 30 days. See operations/credentials.md.
