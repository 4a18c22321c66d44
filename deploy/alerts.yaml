# Example Prometheus rules. The cirrus_exchange_ metrics come from `cirrus dashboard`, and the
# others from each server's --monitor-listen address.
groups:
  - name: cirrus
    rules:
      - alert: CirrusHasNoLeader
        expr: cirrus_exchange_up == 0 or absent(cirrus_exchange_up)
        for: 1m
        labels: {severity: critical}
        annotations: {summary: No coordinator answers as leader. Start every stopped coordinator.}
      - alert: CirrusNotReadable
        expr: cirrus_exchange_readable == 0
        for: 1m
        labels: {severity: critical}
        annotations: {summary: "Reads fail. 'cirrus alliance status' gives the cause."}
      - alert: CirrusNotPublishable
        expr: cirrus_exchange_publishable == 0
        for: 5m
        labels: {severity: critical}
        annotations: {summary: "Publishing fails. 'cirrus alliance status' gives the cause."}
      - alert: CirrusViewNotCurrent
        expr: cirrus_exchange_view_current == 0
        for: 15m
        labels: {severity: critical}
        annotations: {summary: "A default view is withdrawn or not updated. 'cirrus alliance status' gives the cause."}
      - alert: CirrusNodeOffline
        expr: cirrus_exchange_node_online == 0
        for: 5m
        labels: {severity: warning}
        annotations: {summary: "{{ $labels.node }} is offline. Restart or replace it."}
      - alert: CirrusZoneLossNotSurvived
        expr: cirrus_exchange_zone_loss_survived == 0
        for: 1h
        labels: {severity: warning}
        annotations: {summary: "The loss of zone {{ $labels.zone }} would stop the exchange. 'cirrus alliance status' names the tier."}
      - alert: CirrusStorageNotWritable
        expr: cirrus_exchange_storage_writable == 0 and cirrus_exchange_node_online == 1
        for: 5m
        labels: {severity: critical}
        annotations: {summary: "The disk of {{ $labels.node }} is full, failing or stalled."}
      - alert: CirrusStorageFillingUp
        expr: cirrus_exchange_storage_days_until_full < 30 or cirrus_exchange_storage_free_bytes < 0.1 * cirrus_exchange_storage_total_bytes
        for: 1h
        labels: {severity: warning}
        annotations: {summary: "The disk of {{ $labels.node }} is filling up. Enlarge it, or add storage nodes."}
      - alert: CirrusRepairBacklog
        expr: cirrus_exchange_storage_fully_redundant == 0
        for: 1h
        labels: {severity: warning}
        annotations: {summary: "{{ $labels.node }} has been repairing for an hour."}
      - alert: CirrusCorruptShards
        expr: increase(cirrus_exchange_storage_corrupt_shards_total[1h]) > 0
        labels: {severity: warning}
        annotations: {summary: "{{ $labels.node }} found corrupt shards. Check its disk."}
      - alert: CirrusVerdictsDelayed
        expr: cirrus_exchange_oldest_pending_age_seconds > 60
        for: 5m
        labels: {severity: warning}
        annotations: {summary: Batches are waiting for scores. Check which sites are offline.}
      - alert: CirrusDiskSlow
        expr: histogram_quantile(0.5, rate(cirrus_disk_sync_duration_seconds_bucket[5m])) > 0.1
        for: 5m
        labels: {severity: warning}
        annotations: {summary: "The disk of {{ $labels.instance }} takes over 100 ms to sync."}
      - alert: CirrusSiteRejected
        expr: increase(cirrus_exchange_site_rejected_total[1h]) >= 5
        labels: {severity: warning}
        annotations: {summary: "Batches of {{ $labels.site }} are being rejected."}
      - alert: CirrusValidatorOpposesVerdicts
        expr: increase(cirrus_exchange_site_dissents_total[6h]) > 20 + 0.25 * increase(cirrus_exchange_site_scores_total[6h])
          and increase(cirrus_exchange_site_vouched_generators_total[30d]) + increase(cirrus_exchange_site_vetoed_generators_total[30d]) >= 3
        labels: {severity: warning}
        annotations: {summary: "{{ $labels.site }} often votes against its panels."}
      - alert: CirrusBudgetNearlySpent
        expr: cirrus_exchange_site_spent_epsilon >= 0.9 * cirrus_exchange_site_cap_epsilon
        labels: {severity: info}
        annotations: {summary: "{{ $labels.site }} has spent 90% of its epsilon."}
      - alert: CirrusCertificateNotRenewed
        expr: cirrus_certificate_expiry_timestamp_seconds - time() < 90 * 86400
        labels: {severity: warning}
        annotations: {summary: "The certificate of {{ $labels.instance }} is overdue for renewal. Check its log."}
      - alert: CirrusAuthorityExpiring
        expr: min(cirrus_authority_expiry_timestamp_seconds > 0) - time() < 365 * 86400
        labels: {severity: warning}
        annotations: {summary: "The certificate authority expires within a year. Run 'cirrus alliance rotate-keys', then 'retire-keys'."}
      - alert: CirrusRotationUnfinished
        expr: max(cirrus_newest_key_generation) > max(cirrus_oldest_trusted_key_generation)
        for: 7d
        labels: {severity: warning}
        annotations: {summary: "The previous keys are still trusted. 'cirrus alliance keys' names who has not moved."}
      - alert: CirrusRetiredKeysTrusted
        expr: cirrus_oldest_trusted_key_generation < scalar(max(cirrus_oldest_trusted_key_generation))
        for: 5m
        labels: {severity: critical}
        annotations: {summary: "{{ $labels.instance }} has not learned of a retirement. Reconnect or stop it."}
