# For `promtool test rules`: the rules that combine series, or that need longer than a live test has.
rule_files: [../../packaging/prometheus/alerts.yml]
tests:
  - input_series:
      - {series: 'relaymesh_inbox_uncollected_batches{from="forgotten"}', values: 2x40}
      - {series: 'relaymesh_inbox_collected_through{from="forgotten"}', values: 7x40}
      - {series: 'relaymesh_inbox_uncollected_batches{from="busy"}', values: 2x40}
      - {series: 'relaymesh_inbox_collected_through{from="busy"}', values: 7+1x40}
      - {series: 'relaymesh_folders_failed_files{peer="b"}', values: 1x40}
      - {series: 'relaymesh_mesh_sessions_at_risk{bank="thin"}', values: 3x40}
      - {series: 'relaymesh_mesh_sessions_at_risk{bank="in-a-wave"}', values: _x38 3x2}
      - {series: 'relaymesh_certificate_expiry_timestamp_seconds{instance="old"}', values: 86400x40}
      - {series: 'relaymesh_certificate_expiry_timestamp_seconds{instance="new"}', values: 8640000x40}
    interval: 1m
    promql_expr_test:
      - expr: ALERTS{alertstate="firing"}
        eval_time: 40m
        exp_samples:
          - {labels: 'ALERTS{alertname="BatchesUncollected",alertstate="firing",severity="warning",from="forgotten"}', value: 1}
          - {labels: 'ALERTS{alertname="FilesFailed",alertstate="firing",severity="warning",peer="b"}', value: 1}
          - {labels: 'ALERTS{alertname="OneFailureFromRefusal",alertstate="firing",severity="warning",bank="thin"}', value: 1}
          - {labels: 'ALERTS{alertname="CertificateExpiring",alertstate="firing",severity="warning",instance="old"}', value: 1}
  - input_series:
      - {series: 'relaymesh_mesh_recent_dollars{instance="dear",scheme="billed"}', values: 3x20}
      - {series: 'relaymesh_mesh_recent_dollars{instance="dear",scheme="optimum"}', values: 2x20}
      - {series: 'relaymesh_mesh_recent_payload_bytes{instance="dear"}', values: 5e9x20}
      - {series: 'relaymesh_mesh_recent_dollars{instance="quiet",scheme="billed"}', values: 3x20}
      - {series: 'relaymesh_mesh_recent_dollars{instance="quiet",scheme="optimum"}', values: 2x20}
      - {series: 'relaymesh_mesh_recent_payload_bytes{instance="quiet"}', values: 1000x20}
      - {series: 'relaymesh_outbox_pending_batches{to="stuck"}', values: 2x20}
      - {series: 'relaymesh_outbox_receipted_bytes_total{to="stuck"}', values: 7x20}
      - {series: 'relaymesh_outbox_pending_batches{to="busy"}', values: 2x20}
      - {series: 'relaymesh_outbox_receipted_bytes_total{to="busy"}', values: 7+1x20}
      - {series: 'relaymesh_outbox_pending_batches{to="large"}', values: 1x20}
      - {series: 'relaymesh_outbox_receipted_bytes_total{to="large"}', values: 7x20}
      - {series: 'relaymesh_outbox_oldest_sent_bytes{to="large"}', values: 0+9x14 0+9x5}
      - {series: 'relaymesh_outbox_pending_batches{to="halted"}', values: 1x20}
      - {series: 'relaymesh_outbox_receipted_bytes_total{to="halted"}', values: 7x20}
      - {series: 'relaymesh_outbox_oldest_sent_bytes{to="halted"}', values: 0+9x10 90x9}
      - {series: 'relaymesh_outbox_pending_batches{to="looping"}', values: 1x20}
      - {series: 'relaymesh_outbox_receipted_bytes_total{to="looping"}', values: 7x20}
      - {series: 'relaymesh_outbox_oldest_sent_bytes{to="looping"}', values: 0+9x2 0+9x2 0+9x2 0+9x2 0+9x2 0+9x2 0+9x2}
      - {series: 'relaymesh_map_version{instance="behind"}', values: 4x20}
      - {series: 'relaymesh_map_version{instance="current"}', values: 5x20}
      - {series: 'relaymesh_mesh_suspect_accusers{relay="oak-1",carrier="oak"}', values: _x17 3 stale}
      - {series: 'relaymesh_refused_advice_total{instance="lied-to"}', values: 0x15 1x4}
    interval: 1m
    promql_expr_test:
      - expr: ALERTS{alertstate="firing"}
        eval_time: 20m
        exp_samples:
          - {labels: 'ALERTS{alertname="BillAboveOptimum",alertstate="firing",severity="warning",instance="dear"}', value: 1}
          - {labels: 'ALERTS{alertname="BatchesStuck",alertstate="firing",severity="critical",to="stuck"}', value: 1}
          - {labels: 'ALERTS{alertname="BatchesStuck",alertstate="firing",severity="critical",to="halted"}', value: 1}
          - {labels: 'ALERTS{alertname="BatchesStuck",alertstate="firing",severity="critical",to="looping"}', value: 1}
          - {labels: 'ALERTS{alertname="MapBehind",alertstate="firing",severity="warning",instance="behind"}', value: 1}
          - {labels: 'ALERTS{alertname="RelaySuspect",alertstate="firing",severity="warning",relay="oak-1",carrier="oak"}', value: 1}
          - {labels: 'ALERTS{alertname="CoordinatorRefused",alertstate="firing",severity="warning",instance="lied-to"}', value: 1}
  - input_series:
      - {series: 'relaymesh_folders_report_age_seconds{bank="stopped"}', values: 1+60x10}
      - {series: 'relaymesh_folders_report_age_seconds{bank="restarted"}', values: 1 1 stale}
      - {series: 'relaymesh_folders_report_age_seconds{bank="group",instance="1"}', values: 1+60x10}
      - {series: 'relaymesh_folders_report_age_seconds{bank="group",instance="2"}', values: 1x10}
      - {series: 'relaymesh_folders_vanished_files{peer="b"}', values: 1x10}
    interval: 1m
    promql_expr_test:
      - expr: ALERTS{alertstate="firing"}
        eval_time: 10m
        exp_samples:
          - {labels: 'ALERTS{alertname="FoldersSilent",alertstate="firing",severity="critical",bank="stopped"}', value: 1}
          - {labels: 'ALERTS{alertname="FoldersSilent",alertstate="firing",severity="critical",bank="restarted"}', value: 1}
          - {labels: 'ALERTS{alertname="FilesVanished",alertstate="firing",severity="warning",peer="b"}', value: 1}
  - input_series:
      - {series: 'up{instance="hub"}', values: 1x10}
      - {series: 'relaymesh_inbox_undecodable_generations_total{instance="hub",from="lesser"}', values: _x8 2x2}
      - {series: 'relaymesh_inbox_undecodable_generations_total{instance="hub",from="long-ago"}', values: 2x10}
      - {series: 'up{instance="first-scraped"}', values: _x8 1x2}
      - {series: 'relaymesh_inbox_undecodable_generations_total{instance="first-scraped",from="b"}', values: _x8 2x2}
    interval: 1m
    promql_expr_test:
      - expr: ALERTS{alertname="UndecodableGenerations"}
        eval_time: 10m
        exp_samples:
          - {labels: 'ALERTS{alertname="UndecodableGenerations",alertstate="firing",severity="warning",instance="hub",from="lesser"}', value: 1}
  - input_series:
      - {series: 'relaymesh_map_version{instance="alone"}', values: 1x20}
      - {series: 'relaymesh_map_keys_version{instance="alone"}', values: 3x20}
    interval: 1m
    promql_expr_test:
      - expr: ALERTS{alertstate="firing"}
        eval_time: 20m
        exp_samples:
          - {labels: 'ALERTS{alertname="MapBehind",alertstate="firing",severity="warning",instance="alone"}', value: 1}
