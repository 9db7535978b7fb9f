//! One scrape for both processes.

use axum::extract::State;
use axum::http::header::CONTENT_TYPE;
use axum::response::IntoResponse;
use prometheus_client::metrics::family::Family;
use prometheus_client::metrics::gauge::{ConstGauge, Gauge};
use prometheus_client::registry::Registry;
use tovana_guard::dispute::overview::Party;

use crate::link::messages::GetMetrics;
use crate::{Context, NodeStatus};

const OPEN_METRICS: &str = "application/openmetrics-text; version=1.0.0; charset=utf-8";

pub(super) async fn get_metrics(State(context): State<Context>) -> impl IntoResponse {
    let (replica_text, status) =
        tokio::join!(context.replica.call(&GetMetrics {}), context.fetch_status());
    let text = context.metrics.encode_text(&build_status_gauges(&context, &status));
    ([(CONTENT_TYPE, OPEN_METRICS)], text + &replica_text.unwrap_or_default() + "# EOF\n")
}

/// These are read at each scrape, so that a stalled service cannot leave them looking healthy.
fn build_status_gauges(context: &Context, status: &NodeStatus) -> Registry {
    let base = context.base.get_status();
    let mut registry = Registry::with_prefix(tovana_transport::METRIC_PREFIX);
    let mut add_gauge =
        |name, help, value: f64| registry.register(name, help, ConstGauge::new(value));
    for (name, help, value) in [
        ("node_ready", "1 if /ready answers 200", status.is_ready.into()),
        ("node_signing", "1 if the node signs vaults", status.is_signing.into()),
        ("node_mirrored", "1 if the node has a mirror_dir", status.is_mirrored.into()),
        ("base_tip_height", "The base ledger's newest block", status.base_tip_height.0.into()),
        ("base_lag_blocks", "Known base blocks not downloaded", base.lag_blocks.into()),
        ("base_view_age_seconds", "Time since the base ledger answered", base.view_age.as_secs()),
        ("base_tip_age_seconds", "Time since the last base block", base.tip_age.as_secs()),
        ("import_lag_blocks", "Final base blocks not imported", status.import_lag_blocks.into()),
        (
            "settlement_lag_blocks",
            "Final base blocks not settled",
            status.settlement_lag_blocks.into(),
        ),
        ("unsettled_data_percent", "Of the limit for receipts", status.unsettled_data_percent),
        ("seal_awaited", "1 while exits wait for a seal", status.awaited_seal.is_some().into()),
        ("base_fee_rate", "The fee per slot that wins the next block", status.base_fee_rate),
        ("base_balance", "Base coins for payouts and fees", status.base_balance.0),
        ("spare_coins", "Base coins that no duty needs", status.spare_coins.0),
        ("side_balance", "The balance of the node's side account", status.side_balance.0),
        ("stake", "The node's locked stake", status.stake.0),
        (
            "unavailable_signers",
            "Members that do not sign Releases",
            status.unavailable_signers.len() as u64,
        ),
        ("required_fee_reserve", "The pending cost at 4x fees", status.required_fee_reserve.0),
        ("missing_graphs", "Signed live vaults with no graph", status.missing_graph_count as u64),
        (
            "disk_remaining_reserve_bytes",
            "Space that the guard can write once the replica has stopped",
            status.disk.remaining_reserve_bytes,
        ),
    ] {
        add_gauge(name, help, value as f64);
    }
    if let Some(block_count) = status.lease_remaining_blocks {
        add_gauge("lease_remaining_blocks", "Blocks until the lease ends", block_count.into());
    }
    if let Some(seal) = &status.awaited_seal {
        let help = "Blocks until exits wait only for a seal that is due; negative after that";
        let block_count = f64::from(seal.deadline.0) - f64::from(status.base_tip_height.0);
        add_gauge("seal_remaining_blocks", help, block_count);
    }
    if let Some(block_count) = status.min_deadline_margin_blocks {
        let help = "The fewest blocks left for an unconfirmed move or Reject";
        add_gauge("min_deadline_margin_blocks", help, block_count as f64);
    }
    let failures = status.failing_duties.keys().map(|duty| (duty, 1));
    registry.register("duty_failing", "1 while a duty is failing", build_family("duty", failures));
    let parts = status.capital_in_use.iter();
    let amounts =
        parts.clone().map(|(name, it)| (name, it.amount.0.try_into().unwrap_or(i64::MAX)));
    let help = "What the node has paid out and has yet to get back";
    registry.register("capital_in_use", help, build_family("location", amounts));
    let due_height = parts.filter_map(|(_, part)| Some(part.due_heights?.1)).max();
    let block_count = due_height.map_or(0, |it| it.count_blocks_since(status.base_tip_height));
    let help = "Blocks until the last redeemed vault is repaid, if it gets no Release";
    registry.register("capital_return_blocks", help, ConstGauge::new(f64::from(block_count)));
    let volumes =
        [("data", Some(status.disk.available_bytes)), ("mirror", status.mirror_free_bytes)];
    let volumes =
        volumes.into_iter().filter_map(|(name, bytes)| Some((name, bytes?.try_into().ok()?)));
    let help = "Space until the replica stops, or until the mirror is full";
    registry.register("disk_available_bytes", help, build_family("volume", volumes));
    let games =
        [("claimant", Party::Claimant), ("challenger", Party::Challenger)].map(|(name, party)| {
            (
                name,
                status.running_games.iter().filter(|game| game.own_party == Some(party)).count()
                    as i64,
            )
        });
    registry.register("running_games", "Games that this node plays", build_family("party", games));
    let claims = status.false_claims.iter().map(|it| (it.claimant, it.remaining_blocks.into()));
    let help = "Blocks until a claimant's first false Claim is repaid, unless it is rejected";
    registry.register("false_claim_remaining_blocks", help, build_family("claimant", claims));
    let version = build_family("version", [(env!("CARGO_PKG_VERSION"), 1)]);
    registry.register("build_info", "The version of the running executable", version);
    registry
}

fn build_family(
    label_name: &'static str,
    samples: impl IntoIterator<Item = (impl ToString, i64)>,
) -> Family<[(&'static str, String); 1], Gauge> {
    let family = Family::<_, Gauge>::default();
    for (label, value) in samples {
        family.get_or_create(&[(label_name, label.to_string())]).set(value);
    }
    family
}
