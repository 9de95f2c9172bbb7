# Example Prometheus rules. They expect scrape jobs named lacuna-origin and lacuna-host.
# Hosts come and go all day, so only a fault of one host's own, or of many at once, raises an alert.
groups:
  - name: lacuna-origins
    rules:
      - alert: LacunaOriginDown
        expr: up{job="lacuna-origin"} == 0
        for: 5m
        labels: {severity: warning}
        annotations:
          summary: "{{ $labels.instance }} is down. Start it, or run `lacuna cluster forget`."
      - alert: LacunaCatalogUnreachable
        expr: max(lacuna_origin_catalog_up) == 0
        for: 1m
        labels: {severity: critical}
        annotations:
          summary: No origin reaches the catalog, so publishes fail and latest queries are stale.
      - alert: LacunaCatalogAwaitsOrigins
        expr: max(lacuna_origin_origins_awaited) > 0
        for: 1m
        labels: {severity: critical}
        annotations:
          summary: The catalog may have gone back, and the tier waits for origins. `lacuna cluster status` names them.
      - alert: LacunaCatalogFull
        expr: max(lacuna_origin_catalog_full) == 1
        labels: {severity: critical}
        annotations:
          summary: etcd has raised its NOSPACE alarm, so publishes fail. Compact it, defragment it and disarm the alarm.
      - alert: LacunaTableInConflict
        expr: max(lacuna_origin_tables_in_conflict) > 0
        labels: {severity: critical}
        annotations:
          summary: A table has two histories and is stopped. `lacuna cluster status` shows them.
      - alert: LacunaOriginCannotVouch
        expr: lacuna_origin_catalog_up == 0
        for: 10m
        labels: {severity: warning}
        annotations:
          summary: "{{ $labels.instance }} can't reach the catalog, or enough other origins."
      - alert: LacunaBlobsUnreadable
        expr: lacuna_origin_unreadable_blobs > 0
        for: 10m
        labels: {severity: critical}
        annotations:
          summary: "{{ $labels.instance }} finds no good copy of {{ $value }} blobs. Its log names them."
      - alert: LacunaRepairStalled
        expr: lacuna_origin_missing_copies > 0 and rate(lacuna_origin_repaired_bytes_total[15m]) == 0
        for: 15m
        labels: {severity: warning}
        annotations:
          summary: "{{ $labels.instance }} lacks copies and is not fetching them. See `lacuna cluster status`."
      - alert: LacunaOriginDiskFilling
        expr: predict_linear(lacuna_origin_disk_free_bytes[1d], 3 * 86400) < 0
        for: 1h
        labels: {severity: warning}
        annotations:
          summary: "{{ $labels.instance }} will be full in three days. Add space, or run `lacuna expire`."
      - alert: LacunaOriginDiskDamaged
        expr: increase(lacuna_origin_damaged_copies_total[1d]) > 0
        labels: {severity: warning}
        annotations:
          summary: "{{ $labels.instance }} found damaged copies. Check its disk."
      - alert: LacunaOriginsOverloaded
        expr: sum(rate(lacuna_origin_failures_total{reason="overloaded"}[5m])) > 1
        for: 15m
        labels: {severity: warning}
        annotations:
          summary: Origins are turning reads away. Check that hosts can reach each other, or add origins.
      - alert: LacunaCatalogRolledForward
        expr: increase(lacuna_origin_versions_restored_total[1h]) > 0
        labels: {severity: warning}
        annotations:
          summary: The catalog had lost versions, and the origins put them back. Find out why.

  - name: lacuna-hosts
    rules:
      - alert: LacunaManyHostsDown
        expr: avg(up{job="lacuna-host"}) < 0.8
        for: 15m
        labels: {severity: warning}
        annotations:
          summary: Over a fifth of the hosts are down.
      - alert: LacunaQueriesRefused
        expr: >-
          sum(rate(lacuna_host_queries_total{outcome=~"missing|stale"}[10m]))
          / sum(rate(lacuna_host_queries_total[10m])) > 0.05
        for: 10m
        labels: {severity: critical}
        annotations:
          summary: Over 5% of queries are refused. lacuna_host_refusals_total has the reasons.
      - alert: LacunaFloorDamaged
        expr: lacuna_host_floor_damaged == 1
        labels: {severity: warning}
        annotations:
          summary: "{{ $labels.instance }} refuses latest queries until its user runs `lacuna accept-history`."
      - alert: LacunaHostDiskDamaged
        expr: >-
          increase(lacuna_host_damaged_chunks_total[1d]) > 10
          or increase(lacuna_host_failed_syncs_total[1d]) > 0
        labels: {severity: warning}
        annotations:
          summary: "{{ $labels.instance }} keeps losing chunks, and fetches them again. Check its disk."
      - alert: LacunaBadTransfers
        expr: sum(increase(lacuna_host_bad_transfers_total[1h])) > 10
        labels: {severity: warning}
        annotations:
          summary: Some node sends bytes that fail their hashes. The hosts' logs name it.

  - name: lacuna-certificates
    rules:
      - alert: LacunaCertificateExpiring
        expr: min(lacuna_certificate_expiry_timestamp_seconds) - time() < 30 * 86400
        labels: {severity: warning}
        annotations:
          summary: A certificate expires within 30 days. Run `lacuna cluster plan --renew`.
      - alert: LacunaPublisherOrCatalogCertificateExpiring
        expr: max by (name, role) (lacuna_seen_certificate_expiry_timestamp_seconds) - time() < 30 * 86400
        labels: {severity: warning}
        annotations:
          summary: "The certificate of {{ $labels.role }} {{ $labels.name }} expires within 30 days. Renew it, or revoke it if it is no longer used."
