# Run with "promtool test rules alerts_test.yml". In each test, one target must alert and the other must not.
rule_files: [alerts.yml]
tests:
  - interval: 30s
    input_series:
      - {series: 'quoreg_group_tolerated_failures{instance="a", group="g"}', values: '-1+0x30'}
      - {series: 'quoreg_group_tolerated_failures{instance="b", group="h"}', values: '-1+0x30'}
      - {series: 'quoreg_group_tolerated_failures{instance="c", group="h"}', values: '1+0x30'}
    alert_rule_test:
      - alertname: QuoregGroupUnavailable
        eval_time: 15m
        exp_alerts:
          - exp_labels: {severity: critical, group: g}
            exp_annotations: {summary: "Group g has fewer than 3 serving members."}

  - interval: 30s
    input_series:
      - {series: 'quoreg_group_tolerated_failures{instance="a", group="g"}', values: '0+0x30'}
      - {series: 'quoreg_group_tolerated_failures{instance="b", group="h"}', values: '0+0x30'}
      - {series: 'quoreg_group_tolerated_failures{instance="c", group="h"}', values: '1+0x30'}
    alert_rule_test:
      - alertname: QuoregGroupToleratesNoFailure
        eval_time: 15m
        exp_alerts:
          - exp_labels: {severity: critical, group: g}
            exp_annotations: {summary: "One more failure stops group g."}

  - interval: 30s
    input_series:
      - {series: 'up{instance="a", job="quoreg"}', values: '0+0x30'}
      - {series: 'up{instance="b", job="quoreg"}', values: '1+0x30'}
    alert_rule_test:
      - alertname: QuoregProcessDown
        eval_time: 15m
        exp_alerts:
          - exp_labels: {severity: warning, instance: a, job: quoreg}
            exp_annotations: {summary: "a does not answer scrapes."}

  - interval: 30s
    input_series:
      - {series: 'quoreg_node_state{instance="a", state="failed"}', values: '1+0x30'}
      - {series: 'quoreg_node_state{instance="b", state="failed"}', values: '0+0x30'}
    alert_rule_test:
      - alertname: QuoregNodeFailed
        eval_time: 15m
        exp_alerts:
          - exp_labels: {severity: critical, instance: a, state: failed}
            exp_annotations: {summary: "A write or sync failed on a."}

  - interval: 30s
    input_series:
      - {series: 'quoreg_node_state{instance="a", state="recovering"}', values: '1+0x30'}
      - {series: 'quoreg_node_state{instance="b", state="recovering"}', values: '0+0x27 1+0x2'}
      - {series: 'quoreg_node_spare{instance="a"}', values: '0+0x30'}
      - {series: 'quoreg_node_state{instance="c", state="uninitialized"}', values: '1+0x30'}
      - {series: 'quoreg_node_spare{instance="c"}', values: '1+0x30'}
    alert_rule_test:
      - alertname: QuoregNodeNotServing
        eval_time: 15m
        exp_alerts:
          - exp_labels: {severity: warning, instance: a, state: recovering}
            exp_annotations: {summary: "a is recovering."}

  - interval: 30s
    input_series:
      - {series: 'quoreg_node_near_limit{instance="a"}', values: '1+0x30'}
      - {series: 'quoreg_node_near_limit{instance="b"}', values: '0+0x30'}
    alert_rule_test:
      - alertname: QuoregNoSpace
        eval_time: 15m
        exp_alerts:
          - exp_labels: {severity: critical, instance: a}
            exp_annotations: {summary: "a is at its memory or disk limit."}

  - interval: 30s
    input_series:
      - {series: 'quoreg_node_memory_bytes{instance="a"}', values: '80+0x30'}
      - {series: 'quoreg_node_memory_bytes{instance="b"}', values: '70+0x30'}
      - {series: 'quoreg_node_memory_free_bytes{instance="a"}', values: '20+0x30'}
      - {series: 'quoreg_node_memory_free_bytes{instance="b"}', values: '30+0x30'}
    alert_rule_test:
      - alertname: QuoregMemoryFilling
        eval_time: 15m
        exp_alerts:
          - exp_labels: {severity: warning, instance: a}
            exp_annotations: {summary: "a uses over 75% of its memory limit."}

  - interval: 30s
    input_series:
      - {series: 'quoreg_node_disk_bytes{instance="a"}', values: '38+0x30'}
      - {series: 'quoreg_node_disk_bytes{instance="b"}', values: '30+0x30'}
      - {series: 'quoreg_node_disk_free_bytes{instance="a"}', values: '62+0x30'}
      - {series: 'quoreg_node_disk_free_bytes{instance="b"}', values: '70+0x30'}
    alert_rule_test:
      - alertname: QuoregDiskFilling
        eval_time: 15m
        exp_alerts:
          - exp_labels: {severity: warning, instance: a}
            exp_annotations: {summary: "a uses over 35% of its disk limit."}

  - interval: 30s
    input_series:
      - {series: 'quoreg_node_sync_p99_seconds{instance="a"}', values: '0.02+0x30'}
      - {series: 'quoreg_node_sync_p99_seconds{instance="b"}', values: '0.002+0x30'}
      - {series: 'quoreg_node_stores_total{instance="a"}', values: '0+9x30'}
      - {series: 'quoreg_node_stores_total{instance="b"}', values: '0+9x30'}
    alert_rule_test:
      - alertname: QuoregSlowDisk
        eval_time: 15m
        exp_alerts:
          - exp_labels: {severity: warning, instance: a}
            exp_annotations: {summary: "The sync p99 of a is over 10 ms."}

  - interval: 30s
    input_series:
      - {series: 'quoreg_coordinator_errors_total{instance="a"}', values: '0+5x30'}
      - {series: 'quoreg_coordinator_errors_total{instance="b"}', values: '7+0x30'}
    alert_rule_test:
      - alertname: QuoregOperationsFailing
        eval_time: 15m
        exp_alerts:
          - exp_labels: {severity: critical, instance: a}
            exp_annotations: {summary: "Operations fail at gateway a."}

  - interval: 30s
    input_series:
      - {series: 'quoreg_coordinator_write_duration_seconds_bucket{instance="a", le="0.016"}', values: '0+90x30'}
      - {series: 'quoreg_coordinator_write_duration_seconds_bucket{instance="b", le="0.016"}', values: '0+100x30'}
      - {series: 'quoreg_coordinator_write_duration_seconds_bucket{instance="a", le="0.033"}', values: '0+100x30'}
      - {series: 'quoreg_coordinator_write_duration_seconds_bucket{instance="b", le="0.033"}', values: '0+100x30'}
      - {series: 'quoreg_coordinator_write_duration_seconds_bucket{instance="a", le="+Inf"}', values: '0+100x30'}
      - {series: 'quoreg_coordinator_write_duration_seconds_bucket{instance="b", le="+Inf"}', values: '0+100x30'}
    alert_rule_test:
      - alertname: QuoregHighLatency
        eval_time: 15m
        exp_alerts:
          - exp_labels: {severity: warning, instance: a}
            exp_annotations: {summary: "The p99 of gateway a is over 20 ms."}

  - interval: 30s
    input_series:
      - {series: 'quoreg_gateway_refused_connections_total{instance="a"}', values: '0+1x30'}
      - {series: 'quoreg_gateway_refused_connections_total{instance="b"}', values: '3+0x30'}
    alert_rule_test:
      - alertname: QuoregConnectionsRefused
        eval_time: 15m
        exp_alerts:
          - exp_labels: {severity: warning, instance: a}
            exp_annotations: {summary: "Gateway a is at its connection limit."}

  - interval: 30s
    input_series:
      - {series: 'quoreg_tls_certificate_expiry_timestamp_seconds{instance="a"}', values: '1000000+0x30'}
      - {series: 'quoreg_tls_certificate_expiry_timestamp_seconds{instance="b"}', values: '2000000+0x30'}
    alert_rule_test:
      - alertname: QuoregCertificateExpiring
        eval_time: 15m
        exp_alerts:
          - exp_labels: {severity: warning, instance: a}
            exp_annotations: {summary: "The certificate or CA of a expires within 14 days."}

  - interval: 30s
    input_series:
      - {series: 'quoreg_tls_reload_failed{instance="a"}', values: '1+0x30'}
      - {series: 'quoreg_tls_reload_failed{instance="b"}', values: '0+0x30'}
    alert_rule_test:
      - alertname: QuoregCertificateReloadFailed
        eval_time: 15m
        exp_alerts:
          - exp_labels: {severity: warning, instance: a}
            exp_annotations: {summary: "The TLS files of a are invalid."}

  - interval: 30s
    input_series:
      - {series: 'quoreg_member_slow{instance="a", group="g", member="m"}', values: '1+0x30'}
      - {series: 'quoreg_member_slow{instance="b", group="g", member="m"}', values: '1+0x30'}
      - {series: 'quoreg_member_slow{instance="a", group="g", member="n"}', values: '1+0x30'}
      - {series: 'quoreg_member_slow{instance="b", group="g", member="n"}', values: '0+0x30'}
      - {series: 'quoreg_group_write_duration_seconds_bucket{group="g", le="0.033"}', values: '0+90x30'}
      - {series: 'quoreg_group_write_duration_seconds_bucket{group="g", le="+Inf"}', values: '0+100x30'}
      - {series: 'quoreg_group_write_duration_seconds_bucket{group="h", le="0.016"}', values: '0+100x30'}
      - {series: 'quoreg_group_write_duration_seconds_bucket{group="h", le="+Inf"}', values: '0+100x30'}
    alert_rule_test:
      - alertname: QuoregSlowMember
        eval_time: 15m
        exp_alerts:
          - exp_labels: {severity: warning, group: g, member: m}
            exp_annotations: {summary: "Member m of group g is slow or unreachable."}
      - alertname: QuoregSlowGroup
        eval_time: 15m
        exp_alerts:
          - exp_labels: {severity: warning, group: g}
            exp_annotations: {summary: "The p99 of group g is over 20 ms."}

  - interval: 30s
    input_series:
      - {series: 'quoreg_node_reclamation_threshold_timestamp_seconds{job="a", instance="m"}', values: '86400+0x30'}
      - {series: 'quoreg_node_reclamation_threshold_timestamp_seconds{job="a", instance="n"}', values: '86400+0x30'}
      - {series: 'quoreg_node_reclamation_threshold_timestamp_seconds{job="b", instance="o"}', values: '0+29x30'}
    alert_rule_test:
      - alertname: QuoregThresholdInFuture
        eval_time: 15m
        exp_alerts:
          - exp_labels: {severity: critical, job: a}
            exp_annotations: {summary: "A reclamation threshold is in the future, so current timestamped writes expire."}

  - interval: 30s
    input_series:
      - {series: 'quoreg_host_failing_processes{instance="a"}', values: '1+0x10'}
      - {series: 'quoreg_host_failing_processes{instance="b"}', values: '0+0x10'}
    alert_rule_test:
      - alertname: QuoregStartFailing
        eval_time: 3m
        exp_alerts:
          - exp_labels: {severity: warning, instance: a}
            exp_annotations: {summary: "A process of a keeps failing to start."}

  - interval: 30s
    input_series:
      - {series: 'quoreg_largest_spare_nodes{job="none", instance="a"}', values: '0+0x30'}
      - {series: 'quoreg_largest_spare_nodes{job="small", instance="a"}', values: '19+0x30'}
      - {series: 'quoreg_host_nodes{job="small", instance="h", state="serving"}', values: '20+0x30'}
      - {series: 'quoreg_largest_spare_nodes{job="enough", instance="a"}', values: '0+0x30'}
      - {series: 'quoreg_largest_spare_nodes{job="enough", instance="b"}', values: '20+0x30'}
      - {series: 'quoreg_host_nodes{job="enough", instance="h", state="serving"}', values: '20+0x30'}
      - {series: 'quoreg_spares{job="small", state="waiting", reason="capacity"}', values: '1+0x30'}
      - {series: 'quoreg_spares{job="enough", state="waiting", reason="not_due"}', values: '1+0x30'}
    alert_rule_test:
      - alertname: QuoregNoSpare
        eval_time: 15m
        exp_alerts:
          - exp_labels: {severity: warning, job: none}
            exp_annotations: {summary: "No spare could replace the largest host."}
          - exp_labels: {severity: warning, job: small}
            exp_annotations: {summary: "No spare could replace the largest host."}
      - alertname: QuoregReplacementBlocked
        eval_time: 15m
        exp_alerts:
          - exp_labels: {severity: warning, job: small, reason: capacity}
            exp_annotations: {summary: "A spare cannot replace a silent member: capacity."}

  - interval: 2m
    input_series:
      - {series: 'quoreg_replacement_suspended{job="a"}', values: '1+0x400'}
      - {series: 'quoreg_replacement_suspended{job="b"}', values: '0+0x100 1+0x300'}
    alert_rule_test:
      - alertname: QuoregReplacementSuspended
        eval_time: 13h
        exp_alerts:
          - exp_labels: {severity: warning, job: a}
            exp_annotations: {summary: "Automatic replacement has been suspended for 12 hours."}
