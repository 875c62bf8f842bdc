# docs/monitoring.md says what to do for each alert.
groups:
  - name: quoreg
    rules:
      - alert: QuoregGroupUnavailable
        expr: max by (group) (quoreg_group_tolerated_failures) < 0
        for: 30s
        labels: {severity: critical}
        annotations: {summary: "Group {{ $labels.group }} has fewer than 3 serving members."}

      - alert: QuoregGroupToleratesNoFailure
        expr: max by (group) (quoreg_group_tolerated_failures) == 0
        for: 2m
        labels: {severity: critical}
        annotations: {summary: "One more failure stops group {{ $labels.group }}."}

      - alert: QuoregProcessDown
        expr: up{job=~"quoreg.*"} == 0
        for: 2m
        labels: {severity: warning}
        annotations: {summary: "{{ $labels.instance }} does not answer scrapes."}

      - alert: QuoregStartFailing
        expr: quoreg_host_failing_processes > 0
        for: 1m
        labels: {severity: warning}
        annotations: {summary: "A process of {{ $labels.instance }} keeps failing to start."}

      - alert: QuoregNodeFailed
        expr: quoreg_node_state{state="failed"} == 1
        labels: {severity: critical}
        annotations: {summary: "A write or sync failed on {{ $labels.instance }}."}

      - alert: QuoregNodeNotServing
        expr: quoreg_node_state{state=~"recovering|uninitialized"} == 1 unless ignoring (state) quoreg_node_spare == 1
        for: 10m
        labels: {severity: warning}
        annotations: {summary: "{{ $labels.instance }} is {{ $labels.state }}."}

      # A spare takes all members of a host or none. Delete this rule if you replace hosts manually.
      - alert: QuoregNoSpare
        expr: >-
          max by (job) (quoreg_largest_spare_nodes) == 0
          or max by (job) (quoreg_largest_spare_nodes) < max by (job) (quoreg_host_nodes{state="serving"})
        for: 10m
        labels: {severity: warning}
        annotations: {summary: "No spare could replace the largest host."}

      - alert: QuoregReplacementBlocked
        expr: max by (job, reason) (quoreg_spares{state="waiting", reason!~"not_due|suspended"}) > 0
        for: 10m
        labels: {severity: warning}
        annotations: {summary: "A spare cannot replace a silent member: {{ $labels.reason }}."}

      - alert: QuoregReplacementSuspended
        expr: max by (job) (quoreg_replacement_suspended) == 1
        for: 12h
        labels: {severity: warning}
        annotations: {summary: "Automatic replacement has been suspended for 12 hours."}

      - alert: QuoregNoSpace
        expr: quoreg_node_near_limit == 1
        labels: {severity: critical}
        annotations: {summary: "{{ $labels.instance }} is at its memory or disk limit."}

      - alert: QuoregMemoryFilling
        expr: quoreg_node_memory_bytes / (quoreg_node_memory_bytes + quoreg_node_memory_free_bytes) > 0.75
        for: 10m
        labels: {severity: warning}
        annotations: {summary: "{{ $labels.instance }} uses over 75% of its memory limit."}

      # Growth is refused when the live records alone reach 40% of the limit; compaction needs the remainder.
      - alert: QuoregDiskFilling
        expr: quoreg_node_disk_bytes / (quoreg_node_disk_bytes + quoreg_node_disk_free_bytes) > 0.35
        for: 10m
        labels: {severity: warning}
        annotations: {summary: "{{ $labels.instance }} uses over 35% of its disk limit."}

      - alert: QuoregSlowDisk
        expr: quoreg_node_sync_p99_seconds > 0.01 and rate(quoreg_node_stores_total[5m]) > 0
        for: 10m
        labels: {severity: warning}
        annotations: {summary: "The sync p99 of {{ $labels.instance }} is over 10 ms."}

      - alert: QuoregOperationsFailing
        expr: rate(quoreg_coordinator_errors_total[1m]) > 0
        for: 2m
        labels: {severity: critical}
        annotations: {summary: "Operations fail at gateway {{ $labels.instance }}."}

      - alert: QuoregHighLatency
        expr: >-
          histogram_quantile(0.99, rate(quoreg_coordinator_read_duration_seconds_bucket[5m])) > 0.02
          or histogram_quantile(0.99, rate(quoreg_coordinator_write_duration_seconds_bucket[5m])) > 0.02
        for: 5m
        labels: {severity: warning}
        annotations: {summary: "The p99 of gateway {{ $labels.instance }} is over 20 ms."}

      - alert: QuoregSlowMember
        expr: avg by (group, member) (avg_over_time(quoreg_member_slow[2m])) > 0.5
        for: 5m
        labels: {severity: warning}
        annotations: {summary: "Member {{ $labels.member }} of group {{ $labels.group }} is slow or unreachable."}

      - alert: QuoregSlowGroup
        expr: >-
          histogram_quantile(0.99, sum by (group, le) (rate(quoreg_group_read_duration_seconds_bucket[5m]))) > 0.02
          or histogram_quantile(0.99, sum by (group, le) (rate(quoreg_group_write_duration_seconds_bucket[5m]))) > 0.02
        for: 5m
        labels: {severity: warning}
        annotations: {summary: "The p99 of group {{ $labels.group }} is over 20 ms."}

      - alert: QuoregThresholdInFuture
        expr: max by (job) (quoreg_node_reclamation_threshold_timestamp_seconds) > time() + 60
        labels: {severity: critical}
        annotations: {summary: "A reclamation threshold is in the future, so current timestamped writes expire."}

      - alert: QuoregConnectionsRefused
        expr: rate(quoreg_gateway_refused_connections_total[5m]) > 0
        labels: {severity: warning}
        annotations: {summary: "Gateway {{ $labels.instance }} is at its connection limit."}

      - alert: QuoregCertificateExpiring
        expr: >-
          quoreg_tls_certificate_expiry_timestamp_seconds - time() < 14 * 86400
          or quoreg_tls_ca_expiry_timestamp_seconds - time() < 14 * 86400
        labels: {severity: warning}
        annotations: {summary: "The certificate or CA of {{ $labels.instance }} expires within 14 days."}

      - alert: QuoregCertificateReloadFailed
        expr: quoreg_tls_reload_failed == 1
        for: 5m
        labels: {severity: warning}
        annotations: {summary: "The TLS files of {{ $labels.instance }} are invalid."}
