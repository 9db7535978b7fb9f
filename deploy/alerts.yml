# Prometheus rules for the metrics on a node's admin port. docs/operating.md says what to do about
# each alert. The thresholds suit the default parameters and 60-second base blocks. The scrape job
# must be named "tovana".
groups:
  - name: tovana
    rules:
      # A node that is down has no metrics, so none of the other rules fires for it.
      - alert: TovanaNodeDown
        expr: up{job="tovana"} == 0
        for: 2m
        labels: { severity: page }
        annotations: { summary: "The admin port {{ $labels.instance }} does not answer" }
      - alert: TovanaDeadlineMargin
        expr: tovana_min_deadline_margin_blocks < 10
        labels: { severity: page }
        annotations: { summary: "An unconfirmed move or Reject is {{ $value }} blocks from its deadline" }
      - alert: TovanaFeeReserve
        expr: tovana_base_balance < tovana_required_fee_reserve
        for: 2m
        labels: { severity: page }
        annotations: { summary: "The node could not pay for its pending transactions at 4x fees" }
      - alert: TovanaBaseStalled
        expr: changes(tovana_base_tip_height[5m]) == 0
        for: 5m
        labels: { severity: page }
        annotations: { summary: "The node has seen no base block for 10 minutes" }
      - alert: TovanaSettlementLag
        expr: tovana_settlement_lag_blocks > 60
        for: 5m
        labels: { severity: page }
        annotations: { summary: "Settlement is {{ $value }} base blocks behind" }
      - alert: TovanaLease
        expr: tovana_lease_remaining_blocks < 450
        for: 5m
        labels: { severity: page }
        annotations: { summary: "The cosigning lease ends in {{ $value }} blocks" }
      - alert: TovanaChannelCoverage
        expr: tovana_dispute_uncovered_claimants > 0
        for: 30m
        labels: { severity: page }
        annotations: { summary: "{{ $value }} claimants have no unused dispute channel" }
      - alert: TovanaMissingGraphs
        expr: tovana_missing_graphs > 0
        for: 2m
        labels: { severity: page }
        annotations: { summary: "The node has lost the presigned transactions of {{ $value }} vaults" }
      - alert: TovanaForcedProgress
        expr: tovana_forced_progress == 1
        labels: { severity: page }
        annotations: { summary: "Settlement imports base blocks without the operators" }
      - alert: TovanaInvalidCertifiedBlock
        expr: increase(tovana_side_certified_violations_total[10m]) > 0
        labels: { severity: page }
        annotations: { summary: "A quorum certified an invalid side block" }
      - alert: TovanaLiquidity
        expr: tovana_unaffordable_withdrawals > 0
        for: 10m
        labels: { severity: ticket }
        annotations: { summary: "The node cannot afford {{ $value }} withdrawals" }
      - alert: TovanaSideStalled
        expr: time() - tovana_side_timestamp_seconds > 30
        for: 1m
        labels: { severity: ticket }
        annotations: { summary: "The newest side block is {{ $value | humanizeDuration }} old" }
      - alert: TovanaServiceRestarts
        expr: increase(tovana_service_restarts_total[10m]) > 5 or increase(tovana_replica_service_restarts_total[10m]) > 5
        labels: { severity: ticket }
        annotations: { summary: "Service {{ $labels.service }} keeps failing" }
