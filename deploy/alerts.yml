# Prometheus alerts for one cluster, whose nodes are all scraped under the job "tessera".
groups:
  - name: tessera
    rules:
      - alert: TesseraNoPrimary
        expr: sum(tessera_role{role="primary"} and on (instance) tessera_serving == 1) < 1 or absent(tessera_serving == 1)
        for: 30s
        labels: {severity: page}
        annotations:
          summary: No primary is serving, so writes fail and reads soon will. 'tessera status' names the nodes that it waits for.

      - alert: TesseraPartitionDown
        expr: max by (partition) (tessera_partition_up) == 0
        for: 30s
        labels: {severity: page}
        annotations:
          summary: "Partition {{ $labels.partition }} has no builder, so writes and reads fail. 'tessera status' names the nodes that it waits for."

      - alert: TesseraWritesRefused
        expr: |
          sum(rate(tessera_requests_total{route=~"writes|put|patch|delete", code=~"unavailable|overloaded|outcome_unknown"}[2m]))
            / sum(rate(tessera_requests_total{route=~"writes|put|patch|delete"}[2m])) > 0.05
        for: 2m
        labels: {severity: page}
        annotations:
          summary: Over 5% of writes are refused. The primary may be overloaded, or short of disk.

      - alert: TesseraTooFewStandbys
        expr: sum(tessera_role{role="standby"}) < 2
        for: 5m
        labels: {severity: ticket}
        annotations:
          summary: The group lacks a standby, so one more failure could stop writes.

      - alert: TesseraNodeNotServing
        expr: tessera_serving == 0 or up{job="tessera"} == 0
        for: 2m
        labels: {severity: ticket}
        annotations:
          summary: "{{ $labels.instance }} is down, or refuses reads."

      - alert: TesseraNodeMissing
        expr: max by (node) (tessera_node_missing) == 1
        for: 2m
        labels: {severity: ticket}
        annotations:
          summary: "{{ $labels.node }} does not answer the primary. Start it, or if it has gone for good, 'tessera remove' it."

      - alert: TesseraNodeOutOfRotation
        expr: max by (node) (avg_over_time(tessera_node_ready[10m])) < 0.5 unless max by (node) (tessera_node_missing) == 1
        for: 10m
        labels: {severity: ticket}
        annotations:
          summary: "{{ $labels.node }} is mostly not ready. 'tessera status' says why."

      - alert: TesseraCannotFailOver
        expr: max(tessera_can_fail_over) == 0
        for: 5m
        labels: {severity: page}
        annotations:
          summary: Losing the primary now would stop the cluster. 'tessera status' says why.

      - alert: TesseraCoordinatorDown
        expr: max by (coordinator) (tessera_coordinator_up) == 0
        for: 5m
        labels: {severity: ticket}
        annotations:
          summary: "The coordinator at {{ $labels.coordinator }} is down, or outside a quorum."

      - alert: TesseraCoordinatorsUnreachable
        expr: tessera_coordinators_reachable == 0
        for: 2m
        labels: {severity: ticket}
        annotations:
          summary: "No quorum of the coordinators answers {{ $labels.instance }}, so it could not take over."

      - alert: TesseraCertificateExpiring
        expr: tessera_certificate_expiry_seconds - time() < 14 * 86400
        labels: {severity: ticket}
        annotations:
          summary: "The certificate of {{ $labels.instance }} expires within two weeks. Replace its file; nothing need restart."

      - alert: TesseraCertificateAboutToExpire
        expr: tessera_certificate_expiry_seconds - time() < 2 * 86400
        labels: {severity: page}
        annotations:
          summary: "Within two days clients will refuse the certificate of {{ $labels.instance }}."

      - alert: TesseraTakeoversRepeat
        expr: max(changes(tessera_epoch[15m])) > 3
        labels: {severity: ticket}
        annotations:
          summary: The primary keeps changing. Each "Taking over" line in the logs gives the cause.

      - alert: TesseraStaleReplica
        expr: quantile_over_time(0.5, tessera_lag_seconds[5m]) > 1 and tessera_serving == 1
        for: 5m
        labels: {severity: ticket}
        annotations:
          summary: "{{ $labels.instance }} is usually over a second behind."

      - alert: TesseraSlowSearches
        expr: histogram_quantile(0.99, sum by (instance, le) (rate(tessera_request_seconds_bucket{route=~"search|searches"}[5m]))) > 0.02
        for: 10m
        labels: {severity: ticket}
        annotations:
          summary: "Searches on {{ $labels.instance }} take over 20 ms at p99."

      - alert: TesseraSearchesShed
        expr: sum by (instance) (rate(tessera_requests_total{route=~"search|searches", code="overloaded"}[2m])) > 1
        for: 5m
        labels: {severity: ticket}
        annotations:
          summary: "{{ $labels.instance }} is shedding searches. Add replicas."

      - alert: TesseraShortOfIndexMemory
        expr: tessera_unloaded_segments > 0
        for: 10m
        labels: {severity: ticket}
        annotations:
          summary: "{{ $labels.instance }} cannot hold all its segments in memory, so searches are slower. Raise its --index-memory."

      - alert: TesseraDiskFilling
        expr: |
          max_over_time(tessera_free_disk_bytes[15m]) < tessera_segment_bytes
            or predict_linear(tessera_free_disk_bytes[6h], 24 * 3600) < 0
        for: 1h
        labels: {severity: ticket}
        annotations:
          summary: "{{ $labels.instance }} has less free disk than its index takes, or will have none within a day."

      - alert: TesseraShortOfDisk
        expr: avg_over_time(tessera_short_of_disk[5m]) > 0.2
        labels: {severity: page}
        annotations:
          summary: "{{ $labels.instance }} is short of disk, and as the primary takes only deletes. Add space."

      - alert: TesseraVersionsFillDisk
        expr: tessera_version_bytes / (tessera_disk_bytes + tessera_free_disk_bytes) > 0.25
        for: 1h
        labels: {severity: ticket}
        annotations:
          summary: "Versions take over a quarter of the disk of {{ $labels.instance }}. Raise the version floor, or add space."

      - alert: TesseraPinsHoldDisk
        expr: tessera_pinned_bytes > 10 * 2^30 and tessera_pinned_bytes / tessera_disk_bytes > 0.5
        for: 15m
        labels: {severity: ticket}
        annotations:
          summary: "Old snapshots hold most of the data on {{ $labels.instance }}. Look for slow exports."
