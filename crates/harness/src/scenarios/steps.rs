//! Steps that the scenarios of outages and forks share.

use std::ops::Range;
use std::time::Duration;

use tovana_chain::ToBitcoin;
use tovana_client::Wallet;
use tovana_protocol::base::Tag;
use tovana_protocol::{Action, Amount, Operation, SignedAction, Withdrawal};

use super::Run;
use crate::check::Chain;
use crate::devnet::{BlockConsumer, NodeId};
use crate::load::withdrawals::sign_withdrawal;
use crate::load::{Load, LoadOptions, Request, RequestKind, Workload};
use crate::misbehaviour::forged_checkpoint::{FORGED_STATE_ROOT, ForgeCheckpoint};
use crate::wait::wait_until;

pub const STEP_TIMEOUT: Duration = Duration::from_secs(300);
const TRANSFER_RATE: usize = 3_000;
/// Above the bid of any honest checkpoint in a block that has room.
const FORGER_FEE: Amount = Amount(1_000_000);

/// Starts transfers among `accounts`, which run until the load is stopped or `max_duration` ends.
pub async fn start_load(
    run: &Run,
    accounts: Range<u64>,
    max_duration: Duration,
) -> anyhow::Result<Load> {
    let (all_accounts, rate) =
        (run.devnet.config.get_accounts(), run.options.get_transfer_rate(TRANSFER_RATE));
    let workload = Workload { accounts, ..Workload::new(&all_accounts, rate, max_duration) };
    Load::start(&run.client, &run.history, workload.generate_requests()?, LoadOptions::default())
        .await
}

/// Sends one recorded transfer for each `(sender, recipient, amount)`, and waits for the answers.
pub async fn record_transfers(
    run: &Run,
    transfers: Vec<(u64, u64, Amount)>,
    transfer_timeout: Duration,
) -> anyhow::Result<()> {
    let requests = transfers.into_iter().map(|(sender, recipient, amount)| Request {
        offset: Duration::ZERO,
        kind: RequestKind::Transfer { recipient },
        sender,
        amount,
    });
    let options = LoadOptions { transfer_timeout, ..LoadOptions::default() };
    Load::start(&run.client, &run.history, requests, options).await?.wait().await
}

/// Signs `action` with nonce 0. The history does not record it.
pub fn sign_first_action(run: &Run, account: u64, action: Action) -> Operation {
    let key = run.devnet.config.get_accounts().derive_account_key(account);
    SignedAction::sign(run.client.get_network_id(), &key, 0, action).into()
}

/// Waits for a new connector, and signs a withdrawal against it. Nothing is sent yet.
pub async fn prepare_withdrawal(
    run: &Run,
    account: u64,
    amount: Amount,
) -> anyhow::Result<Withdrawal> {
    let keys = run.devnet.config.get_accounts().derive_account_keys(account);
    let (destination, fee) =
        (keys.payout.get_output_key(), run.client.quote_withdrawal_fee(1, amount).await?);
    let mut wallet = Wallet::new(run.client.clone().with_timeout(STEP_TIMEOUT), keys);
    Ok(sign_withdrawal(&mut wallet, destination, amount, fee).await?.withdrawal)
}

/// Nothing but a Payout spends the connector of a prepared withdrawal.
pub fn is_paid(chain: &Chain, withdrawal: &Withdrawal) -> bool {
    chain.get_spender(&withdrawal.connector.outpoint.to_bitcoin()).is_some()
}

/// Stops the base clock, and waits until the log of `node` has imported every final block.
pub async fn stop_mining(run: &Run, node: NodeId) -> anyhow::Result<()> {
    run.stop_clock().await?;
    run.devnet.wait_for_final_block(node, &BlockConsumer::ALL).await
}

/// Has `forger` put a forged checkpoint into the next block, restarts the stopped clock with
/// `interval_ms`, and returns the length of the forged log once the checkpoint is final.
pub async fn admit_forged_checkpoint(
    run: &Run,
    forger: NodeId,
    request: ForgeCheckpoint,
    interval_ms: u64,
    timeout: Duration,
) -> anyhow::Result<u64> {
    let request = ForgeCheckpoint { min_fee: FORGER_FEE, ..request };
    let is_forged = |tag: &Tag| matches!(tag, Tag::Checkpoint(it) if it.certified_header.header.parent_state_root == FORGED_STATE_ROOT);
    let resume_mining = async {
        let is_posted = async || Ok(run.devnet.list_mempool_tags().await?.iter().any(is_forged));
        wait_until("the forged checkpoint is posted", timeout, is_posted).await?;
        run.set_block_interval(interval_ms).await
    };
    Ok(tokio::try_join!(run.devnet.call_node(forger, &request, timeout), resume_mining)?.0)
}
