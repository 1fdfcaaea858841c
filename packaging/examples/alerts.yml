# Prometheus alert rules. They expect the jobs twinblock-manager, twinblock-target and twinblock-node.
groups:
  - name: twinblock
    rules:
      - alert: TwinblockCriticalProblem
        expr: max by (cause) (twinblock_cluster_problems_by_cause{severity="critical"}) > 0
        for: 15s
        labels: {severity: critical}
        annotations:
          summary: "The cluster has a problem with the cause {{ $labels.cause }}. `twinblock cluster status` gives the remedy."
      - alert: TwinblockProblem
        expr: max by (cause) (twinblock_cluster_problems_by_cause{severity="warning", cause!~"rebuilding|drive_nearly_full"}) > 0
        for: 5m
        labels: {severity: warning}
        annotations:
          summary: "The cluster has a problem with the cause {{ $labels.cause }}. `twinblock cluster status` gives the remedy."
      - alert: TwinblockMetadataStoreFailing
        expr: twinblock_manager_store_failing == 1
        for: 15s
        labels: {severity: critical}
        annotations:
          summary: "{{ $labels.instance }} cannot write the metadata. `twinblock cluster status` says why."
      - alert: TwinblockDataUnavailable
        expr: max(twinblock_cluster_unavailable_groups) > 0
        for: 15s
        labels: {severity: critical}
        annotations:
          summary: "{{ $value }} groups have no reachable copy. `twinblock cluster status` names the targets to bring back."
      - alert: TwinblockNoLeader
        expr: absent(twinblock_manager_leader == 1)
        for: 30s
        labels: {severity: critical}
        annotations:
          summary: No manager leads. IO continues, but a target failure would stall it. Check the managers and etcd.
      - alert: TwinblockMetadataStale
        expr: twinblock_manager_metadata_stale == 1
        labels: {severity: critical}
        annotations:
          summary: The metadata is older than the drives. Run `twinblock cluster recover-metadata`.
      - alert: TwinblockUnreadableBlocks
        expr: increase(twinblock_target_unreadable_blocks_total[1h]) > 0
        labels: {severity: critical}
        annotations:
          summary: "{{ $labels.instance }} found damaged blocks with no intact copy. Run `twinblock volume verify`."
      - alert: TwinblockClientErrors
        expr: increase(twinblock_client_io_errors_total[5m]) > 0
        labels: {severity: critical}
        annotations:
          summary: "IO failed on {{ $labels.instance }}."
      - alert: TwinblockAttachmentFenced
        expr: twinblock_client_fenced_attachments > 0 or twinblock_client_failed_exports > 0
        labels: {severity: warning}
        annotations:
          summary: "{{ $labels.instance }} has a fenced attachment or a failed export, which stays failed until it is attached again."
      - alert: TwinblockDegraded
        expr: max(twinblock_cluster_degraded_groups) > 0
        for: 15m
        labels: {severity: warning}
        annotations:
          summary: "{{ $value }} groups have lacked a copy for 15 minutes. Stop no other target."
      - alert: TwinblockProcessDown
        expr: up{job=~"twinblock-.*"} == 0
        for: 5m
        labels: {severity: warning}
        annotations:
          summary: "{{ $labels.job }} on {{ $labels.instance }} does not answer."
      - alert: TwinblockDriveUnhealthy
        expr: twinblock_cluster_drives{state=~"failed|hung|slow|foreign|duplicate"} > 0
        for: 1m
        labels: {severity: warning}
        annotations:
          summary: "{{ $value }} drives are {{ $labels.state }}. See `twinblock cluster status --drives`."
      - alert: TwinblockNearlyFull
        expr: max(twinblock_cluster_problems_by_cause{cause="drive_nearly_full"}) > 0
        for: 10m
        labels: {severity: warning}
        annotations:
          summary: "{{ $value }} drives are over 80% full. Add drives and run `twinblock cluster rebalance`."
      - alert: TwinblockSlowIo
        expr: histogram_quantile(0.99, sum by (le) (rate(twinblock_client_io_latency_seconds_bucket[5m]))) > 0.002
        for: 10m
        labels: {severity: warning}
        annotations:
          summary: The p99 latency at the clients is above 2 ms. Compare twinblock_store_commit_seconds across drives.
      - alert: TwinblockCredentialExpiring
        expr: twinblock_credential_expiry_time_seconds - time() < 60 * 86400
        labels: {severity: warning}
        annotations:
          summary: "The credential of {{ $labels.instance }} expires within 60 days."
      - alert: TwinblockEtcdCertificateExpiring
        expr: (twinblock_etcd_certificate_expiry_time_seconds > 0) - time() < 30 * 86400
        labels: {severity: warning}
        annotations:
          summary: "The certificate of {{ $labels.instance }} for etcd expires within 30 days."
      - alert: TwinblockAuditEntriesDropped
        expr: increase(twinblock_audit_dropped_entries_total[1h]) > 0
        labels: {severity: warning}
        annotations:
          summary: "{{ $labels.instance }} cannot write its audit log."
