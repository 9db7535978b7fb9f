//! The ledger opens only once every genesis member has deposited its stake.

use anyhow::Result;
use tovana_harness::devnet::{Devnet, DevnetConfig, NodeId};

use crate::dispute_steps::{TIMEOUT, build_config};
use crate::support::Fixture;

#[tokio::test(flavor = "multi_thread")]
async fn ledger_opens_although_operators_cannot_afford_their_channel_bonds() -> Result<()> {
    let fixture = Fixture::acquire().await;
    let mut config = DevnetConfig { has_challenging_operators: true, ..build_config(&fixture) };
    let capital = config.parameters.operator_stake.saturating_add(config.parameters.channel_bond);
    config.capital.extend((0..config.operator_count).map(|it| (NodeId::Operator(it), capital)));
    tokio::time::timeout(TIMEOUT, Devnet::start(config)).await?.map(drop)
}
