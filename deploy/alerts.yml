# Prometheus rules for the metrics on a node's admin port. docs/monitoring.md says what to do about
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
      # It pages with half of select_timeout left, even after a late scrape.
      - alert: TovanaDeadlineMargin
        expr: tovana_min_deadline_margin_blocks <= 18
        labels: { severity: page }
        annotations: { summary: "An unconfirmed move or Reject is {{ $value }} blocks from its deadline" }
      - alert: TovanaFalseClaim
        expr: tovana_false_claim_remaining_blocks > 0
        labels: { severity: page }
        annotations: { summary: "{{ $labels.claimant }} filed a false claim" }
      - alert: TovanaGameRunning
        expr: tovana_running_games > 0
        labels: { severity: page }
        annotations: { summary: "The node is the {{ $labels.party }} in a dispute" }
      - alert: TovanaSlashed
        expr: tovana_duty_failing{duty="stake"} == 1
        labels: { severity: page }
        annotations: { summary: "The node has lost its stake and its seat" }
      # Every duty that has no rule of its own.
      - alert: TovanaDutyFailing
        expr: tovana_duty_failing{duty!~"stake|fee_reserve|replica|mirror|settlement_files"} == 1
        for: 2m
        labels: { severity: page }
        annotations: { summary: "Duty {{ $labels.duty }} is failing; `tovana status` gives the remedy" }
      # These two duties also fail while a restarted node reads its disk.
      - alert: TovanaReplicaDown
        expr: tovana_duty_failing{duty="replica"} == 1
        for: 5m
        labels: { severity: page }
        annotations: { summary: "The replica process does not answer" }
      - alert: TovanaStorageFailing
        expr: tovana_duty_failing{duty=~"mirror|settlement_files"} == 1
        for: 5m
        labels: { severity: page }
        annotations: { summary: "Duty {{ $labels.duty }} is failing; `tovana status` names the file" }
      # At the growth of the last 6 hours, the volume is full within 7 days (604,800 seconds).
      - alert: TovanaDiskFilling
        expr: predict_linear(tovana_disk_available_bytes[360m], 604800) <= 0
        for: 60m
        labels: { severity: ticket }
        annotations: { summary: "The {{ $labels.volume }} volume will be full within 7 days" }
      - alert: TovanaReplicaRestarts
        expr: increase(tovana_replica_restarts_total[15m]) > 3
        labels: { severity: page }
        annotations: { summary: "The replica process keeps exiting" }
      # A replica may leave the fork between two scrapes.
      - alert: TovanaForked
        expr: tovana_side_is_forked == 1 or increase(tovana_side_rollbacks_total[10m]) > 0
        labels: { severity: page }
        annotations: { summary: "The replica's log has conflicted with the settled one" }
      - alert: TovanaBaseStalled
        expr: tovana_base_tip_age_seconds > 10 * 60
        labels: { severity: page }
        annotations: { summary: "The node has seen no base block for 10 minutes" }
      - alert: TovanaFeeReserve
        expr: tovana_duty_failing{duty="fee_reserve"} == 1
        for: 2m
        labels: { severity: page }
        annotations: { summary: "The base coins are below the fee reserve" }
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
      - alert: TovanaSealAwaited
        expr: tovana_seal_awaited == 1
        for: 30m
        labels: { severity: page }
        annotations: { summary: "Exits wait for a watcher's seal; `tovana status` has the reason" }
      - alert: TovanaInvalidCertifiedBlock
        expr: increase(tovana_side_certified_violations_total[10m]) > 0
        labels: { severity: page }
        annotations: { summary: "A quorum certified an invalid side block" }
      - alert: TovanaUnsettledData
        expr: tovana_unsettled_data_percent > 50
        for: 5m
        labels: { severity: page }
        annotations: { summary: "Unsettled data is at {{ $value }}% of its limit, and payments are rationed above 75%; a watcher may have stopped attesting" }
      - alert: TovanaLiquidity
        expr: tovana_unaffordable_withdrawals > 0
        for: 10m
        labels: { severity: ticket }
        annotations: { summary: "The node cannot afford {{ $value }} withdrawals" }
      - alert: TovanaReleasesBlocked
        expr: tovana_unavailable_signers > 0
        for: 30m
        labels: { severity: ticket }
        annotations: { summary: "{{ $value }} members sign no Releases, so their vaults need Claims" }
      - alert: TovanaSideStalled
        expr: time() - tovana_side_timestamp_seconds > 30
        for: 3m
        labels: { severity: page }
        annotations: { summary: "The side ledger has stopped, or this node is cut off from it" }
      - alert: TovanaNotReady
        expr: tovana_node_ready == 0
        for: 15m
        labels: { severity: ticket }
        annotations: { summary: "The node is not ready; `tovana status` gives the reason" }
      - alert: TovanaServiceRestarts
        expr: increase(tovana_service_restarts_total[10m]) > 5 or increase(tovana_replica_service_restarts_total[10m]) > 5
        labels: { severity: ticket }
        annotations: { summary: "Service {{ $labels.service }} keeps failing" }
