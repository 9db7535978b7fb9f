//! Abuse that needs base coins: deposits that are never funded or barely worth claiming, and
//! worthless outputs under the nodes' keys.

use std::sync::Arc;

use anyhow::Context as _;
use tovana_bridge::{DepositRequest, DepositTerms, MAX_DEPOSIT_VAULTS};
use tovana_chain::{Coin, Keys, ToBitcoin as _, ToProtocol as _, fund_transaction};
use tovana_client::Wallet;
use tovana_client::api::route;
use tovana_protocol::base::TxOut;
use tovana_protocol::{Amount, DepositPurpose};

use super::requests::{Group, Strangers};
use super::traffic::{Pace, Traffic};
use super::{Options, Run};

/// Nearly fills a base transaction.
const DUST_OUTPUTS_PER_TRANSACTION: u64 = 9_000;

pub(super) async fn fund_strangers(run: &Run, strangers: &Strangers) -> anyhow::Result<()> {
    let amount = Amount(run.get_parameters().max_vault_amount.0 * u64::from(MAX_DEPOSIT_VAULTS));
    let groups = [Group::UnfundedDeposits, Group::SmallDeposits, Group::DustOutputs];
    let accounts = groups.iter().flat_map(|group| strangers.list_accounts(*group));
    let outputs =
        accounts.map(|keys| TxOut::to_key(keys.payout.get_output_key(), amount).to_bitcoin());
    let txid = run.devnet.base_admin.request_coins(outputs.collect()).await?;
    let max_block_count = run.get_parameters().challenge_window;
    run.wait_for_chain("the strangers have coins", max_block_count, |chain| {
        chain.get_transaction(&txid).is_some()
    })
    .await
}

pub(super) fn start_traffic(traffic: &mut Traffic, options: &Options) {
    let scale_pace = |full_rate: f64| Pace {
        requests_per_second: full_rate * options.scale.max(0.1),
        max_open_requests: 32,
    };
    traffic.repeat_request("unfunded_deposits", scale_pace(20.0), request_unfunded_deposit);
    traffic.repeat_request("small_deposits", scale_pace(2.0), make_small_deposit);
    traffic.repeat_request("dust_transactions", scale_pace(1.0), send_dust_outputs);
}

async fn find_coin(strangers: &Strangers, keys: &Keys) -> anyhow::Result<Coin> {
    let coins = strangers.client.list_coins(keys.payout.get_output_key()).await?;
    coins.into_iter().next().context("the account has no base coin")
}

async fn request_unfunded_deposit(strangers: Arc<Strangers>, index: usize) -> anyhow::Result<()> {
    let (keys, node) = strangers.select_parties(Group::UnfundedDeposits, index);
    let coin = find_coin(&strangers, keys).await?;
    let terms = DepositTerms {
        inputs: vec![coin.outpoint.to_protocol()],
        amount: coin.amount.to_protocol(),
        recipient: keys.get_address(),
        purpose: DepositPurpose::Balance,
        change_key: keys.payout.get_output_key(),
        change_amount: Amount::ZERO,
    };
    let request = DepositRequest::sign(strangers.client.get_network_id(), terms, &keys.payout);
    Ok(node.call(&route::REQUEST_DEPOSIT, &[], &request).await.map(drop)?)
}

async fn make_small_deposit(strangers: Arc<Strangers>, index: usize) -> anyhow::Result<()> {
    let (keys, _) = strangers.select_parties(Group::SmallDeposits, index);
    let era_2 = strangers.client.get_network().genesis.era_2;
    let amount = era_2.map_or(Amount(1), |era| era.fees.min_vault_amount);
    Ok(Wallet::new(strangers.client.clone(), keys.clone()).deposit(amount, drop).await.map(drop)?)
}

/// Every other transaction goes to the watcher, which is the last member.
async fn send_dust_outputs(strangers: Arc<Strangers>, index: usize) -> anyhow::Result<()> {
    let (keys, _) = strangers.select_parties(Group::DustOutputs, index);
    let members = &strangers.client.get_network().genesis.members;
    let member_index =
        if index.is_multiple_of(2) { members.len() - 1 } else { index / 2 % members.len() };
    let build_output =
        |index| TxOut::to_key(members[member_index].payout_key, Amount(index % 2)).to_bitcoin();
    let outputs = (0..DUST_OUTPUTS_PER_TRANSACTION).map(build_output).collect();
    let (coin, fee) =
        (find_coin(&strangers, keys).await?, strangers.client.quote_base_fee().await?);
    let funded = fund_transaction(&keys.payout, &[coin], outputs, fee.to_bitcoin() * 2)?;
    Ok(strangers.base.broadcast(&funded.transaction).await?)
}
