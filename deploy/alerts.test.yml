# promtool test rules deploy/alerts.test.yml
rule_files: [alerts.yml]
tests:
  - name: a routine restart fires nothing
    interval: 1m
    input_series:
      - { series: 'up{job="tovana"}', values: 1 0 0 1x20 }
      - { series: 'tovana_duty_failing{duty="replica"}', values: _x3 1x3 stale }
      - { series: 'tovana_duty_failing{duty="mirror"}', values: _x3 1x3 stale }
      - { series: 'tovana_duty_failing{duty="base_view"}', values: _x3 1 1 stale }
      - { series: 'tovana_node_ready', values: 1 0x7 1x15 }
      - { series: 'tovana_side_timestamp_seconds', values: 0 stale _x5 0 0 540+60x15 }
      - { series: 'tovana_running_games{party="claimant"}', values: 0x20 }
      - { series: 'tovana_min_deadline_margin_blocks', values: 24 stale }
    promql_expr_test:
      - expr: &fired count by (alertname, severity) (max_over_time(ALERTS{alertstate="firing"}[1h]))
        eval_time: 20m
        exp_samples: []
  - name: a dispute, a slashing and a fork page at once
    interval: 1m
    input_series:
      - { series: 'tovana_false_claim_remaining_blocks{claimant="a"}', values: 3234x1 }
      - { series: 'tovana_running_games{party="claimant"}', values: 1x1 }
      - { series: 'tovana_running_games{party="challenger"}', values: 2x1 }
      - { series: 'tovana_duty_failing{duty="stake"}', values: 1x1 }
      - { series: 'tovana_side_is_forked', values: 1x1 }
      - { series: 'tovana_min_deadline_margin_blocks', values: 14x1 }
      - { series: 'tovana_forced_progress', values: 1x1 }
    promql_expr_test:
      - expr: *fired
        eval_time: 0m
        exp_samples:
          - { labels: '{alertname="TovanaFalseClaim",severity="page"}', value: 1 }
          - { labels: '{alertname="TovanaGameRunning",severity="page"}', value: 2 }
          - { labels: '{alertname="TovanaSlashed",severity="page"}', value: 1 }
          - { labels: '{alertname="TovanaForked",severity="page"}', value: 1 }
          - { labels: '{alertname="TovanaDeadlineMargin",severity="page"}', value: 1 }
          - { labels: '{alertname="TovanaForcedProgress",severity="page"}', value: 1 }
  - name: each failing duty pages once, even one that no rule names
    interval: 1m
    input_series:
      - { series: 'tovana_duty_failing{duty="base_view"}', values: 1x9 }
      - { series: 'tovana_duty_failing{duty="broadcast"}', values: 1x9 }
      - { series: 'tovana_duty_failing{duty="unnamed"}', values: 1x9 }
      - { series: 'tovana_duty_failing{duty="fee_reserve"}', values: 1x9 }
      - { series: 'tovana_duty_failing{duty="mirror"}', values: 1x9 }
      - { series: 'tovana_duty_failing{duty="settlement_files"}', values: 1x9 }
      - { series: 'tovana_duty_failing{duty="replica"}', values: 1x9 }
      - { series: 'tovana_duty_failing{duty="stake"}', values: 1x9 }
    promql_expr_test:
      - expr: *fired
        eval_time: 2m
        exp_samples:
          - { labels: '{alertname="TovanaDutyFailing",severity="page"}', value: 3 }
          - { labels: '{alertname="TovanaFeeReserve",severity="page"}', value: 1 }
          - { labels: '{alertname="TovanaSlashed",severity="page"}', value: 1 }
      - expr: *fired
        eval_time: 5m
        exp_samples:
          - { labels: '{alertname="TovanaDutyFailing",severity="page"}', value: 3 }
          - { labels: '{alertname="TovanaFeeReserve",severity="page"}', value: 1 }
          - { labels: '{alertname="TovanaSlashed",severity="page"}', value: 1 }
          - { labels: '{alertname="TovanaStorageFailing",severity="page"}', value: 2 }
          - { labels: '{alertname="TovanaReplicaDown",severity="page"}', value: 1 }
  - name: a halted ledger and a dead node page
    interval: 1m
    input_series:
      - { series: 'tovana_side_timestamp_seconds', values: 0x20 }
      - { series: 'tovana_base_tip_age_seconds', values: 0+60x20 }
      - { series: 'up{job="tovana"}', values: 0x20 }
      - { series: 'tovana_replica_restarts_total', values: 0+1x20 }
    promql_expr_test:
      - expr: *fired
        eval_time: 4m
        exp_samples:
          - { labels: '{alertname="TovanaSideStalled",severity="page"}', value: 1 }
          - { labels: '{alertname="TovanaNodeDown",severity="page"}', value: 1 }
          - { labels: '{alertname="TovanaReplicaRestarts",severity="page"}', value: 1 }
      - expr: *fired
        eval_time: 11m
        exp_samples:
          - { labels: '{alertname="TovanaSideStalled",severity="page"}', value: 1 }
          - { labels: '{alertname="TovanaNodeDown",severity="page"}', value: 1 }
          - { labels: '{alertname="TovanaReplicaRestarts",severity="page"}', value: 1 }
          - { labels: '{alertname="TovanaBaseStalled",severity="page"}', value: 1 }
  - name: lasting faults fire
    interval: 1m
    input_series:
      - { series: 'tovana_settlement_lag_blocks', values: 61x30 }
      - { series: 'tovana_lease_remaining_blocks', values: 449-1x30 }
      - { series: 'tovana_dispute_uncovered_claimants', values: 1x30 }
      - { series: 'tovana_missing_graphs', values: 1x30 }
      - { series: 'tovana_side_certified_violations_total', values: 0 1x29 }
      - { series: 'tovana_unaffordable_withdrawals', values: 1x30 }
      - { series: 'tovana_node_ready', values: 0x30 }
      - { series: 'tovana_unavailable_signers', values: 1x30 }
      - { series: 'tovana_seal_awaited', values: 1x30 }
      - { series: 'tovana_side_rollbacks_total', values: 0 1x29 }
      - { series: 'tovana_service_restarts_total{service="a"}', values: 0+1x30 }
      - { series: 'tovana_replica_service_restarts_total{service="b"}', values: 0+1x30 }
    promql_expr_test:
      - expr: *fired
        eval_time: 30m
        exp_samples:
          - { labels: '{alertname="TovanaSettlementLag",severity="page"}', value: 1 }
          - { labels: '{alertname="TovanaLease",severity="page"}', value: 1 }
          - { labels: '{alertname="TovanaSealAwaited",severity="page"}', value: 1 }
          - { labels: '{alertname="TovanaChannelCoverage",severity="page"}', value: 1 }
          - { labels: '{alertname="TovanaMissingGraphs",severity="page"}', value: 1 }
          - { labels: '{alertname="TovanaInvalidCertifiedBlock",severity="page"}', value: 1 }
          - { labels: '{alertname="TovanaLiquidity",severity="ticket"}', value: 1 }
          - { labels: '{alertname="TovanaForked",severity="page"}', value: 1 }
          - { labels: '{alertname="TovanaReleasesBlocked",severity="ticket"}', value: 1 }
          - { labels: '{alertname="TovanaNotReady",severity="ticket"}', value: 1 }
          - { labels: '{alertname="TovanaServiceRestarts",severity="ticket"}', value: 2 }
  - name: a volume that fills in 8 days warns more than 6 days before, and a stable one never
    interval: 5m
    input_series:
      - { series: 'tovana_disk_available_bytes{volume="data"}', values: 230400000000-100000000x576 }
      - { series: 'tovana_disk_available_bytes{volume="mirror"}', values: 1000000000x576 }
    alert_rule_test:
      - { alertname: TovanaDiskFilling, eval_time: 23h, exp_alerts: [] }
      - alertname: TovanaDiskFilling
        eval_time: 26h
        exp_alerts:
          - exp_labels: { severity: ticket, volume: data }
            exp_annotations: { summary: The data volume will be full within 7 days }
  - name: a volume that is full pages
    interval: 1m
    input_series:
      - { series: 'tovana_duty_failing{duty="disk_space"}', values: 1x70 }
      - { series: 'tovana_disk_available_bytes{volume="data"}', values: 0x70 }
    promql_expr_test:
      - expr: *fired
        eval_time: 2m
        exp_samples:
          - { labels: '{alertname="TovanaDutyFailing",severity="page"}', value: 1 }
      - expr: *fired
        eval_time: 65m
        exp_samples:
          - { labels: '{alertname="TovanaDutyFailing",severity="page"}', value: 1 }
          - { labels: '{alertname="TovanaDiskFilling",severity="ticket"}', value: 1 }
  - name: unsettled data pages before payments are rationed
    interval: 1m
    input_series:
      - { series: 'tovana_unsettled_data_percent', values: 45+1x15 }
    promql_expr_test:
      - expr: *fired
        eval_time: 10m
        exp_samples: []
      - expr: *fired
        eval_time: 12m
        exp_samples:
          - { labels: '{alertname="TovanaUnsettledData",severity="page"}', value: 1 }
