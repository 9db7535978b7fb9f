//! A malicious watcher challenges the true claims of three operators. Each game takes a different
//! longest path, with every Select as late as possible. One operator is killed in the middle of
//! its game, and comes back with nothing but its seed.

use std::time::Duration;

use anyhow::ensure;
use tovana_chain::ToBitcoin as _;
use tovana_client::api::route;
use tovana_dispute::Outcome;
use tovana_protocol::Amount;
use tovana_protocol::base::TxOut;

use super::disputes::{
    WAITING_INTERVAL_MS, WATCHER, deposit_vaults, get_stake, is_repaid, redeem_vault,
    set_game_schedule, wait_for_claims,
};
use super::{Options, Run};
use crate::check::{Report, list_games};
use crate::devnet::NodeId;
use crate::wait::wait_until;

const OPERATORS: [NodeId; 3] = [NodeId::Operator(0), NodeId::Operator(1), NodeId::Operator(2)];
const VAULT_AMOUNT: Amount = Amount(5_000_000);
const ROUNDS_BEFORE_CRASH: usize = 5;
const IMPORT_TIMEOUT: Duration = Duration::from_secs(120);

pub async fn run_scenario(options: &Options) -> anyhow::Result<Report> {
    let mut config = options.build_bridge_config();
    config.misbehaviours.insert(WATCHER, format!("frivolous-challenges:{}", OPERATORS.len()));
    let mut report = Run::execute(options, config, run_script).await?;
    report.require(report.false_claim_count == Some(0), "an honest operator made a false claim");
    Ok(report)
}

async fn run_script(run: &Run) -> anyhow::Result<()> {
    let parameters = run.get_parameters();
    let deposits = [0, 1, 2].map(|account_index| (account_index, VAULT_AMOUNT));
    let vaults = deposit_vaults(run, &deposits).await?;
    for ((account_index, operator), vault) in (0..).zip(OPERATORS).zip(&vaults) {
        redeem_vault(run, account_index, operator, vault).await?;
    }
    let delay_blocks = parameters.select_timeout - parameters.confirmations;
    set_game_schedule(run, WAITING_INTERVAL_MS, delay_blocks).await?;

    run.wait_for_chain("every game is under way", parameters.claim_timeout, |chain| {
        let games = list_games(chain);
        games.iter().filter(|game| game.transcript.rounds.len() >= ROUNDS_BEFORE_CRASH).count()
            == OPERATORS.len()
    })
    .await?;
    run.devnet.kill_nodes(&OPERATORS[..1]);
    run.devnet.erase_data(OPERATORS[0])?;
    run.devnet.start_node(OPERATORS[0])?;

    run.wait_for_chain("every challenge is dismissed", parameters.game_timeout, |chain| {
        list_games(chain)
            .iter()
            .all(|game| matches!(game.transcript.outcome, Some(Outcome::Dismissed(_))))
    })
    .await?;

    run.accelerate_claim_timeout().await?;
    wait_for_claims(run, "every claim is repaid", &OPERATORS, OPERATORS.len(), is_repaid).await?;
    match run.devnet.network.genesis.era_2 {
        Some(_) => check_root_bonds(run).await,
        None => check_bonds(run).await,
    }
}

/// In era 2 each Dismiss pays the bond, and the watcher keeps its stake.
async fn check_root_bonds(run: &Run) -> anyhow::Result<()> {
    let (watcher, parameters) = (run.devnet.connect_node(WATCHER)?, run.get_parameters());
    let disputes = watcher.call(&route::LIST_DISPUTES, &[], &()).await?;
    for operator in OPERATORS {
        let keys = run.devnet.config.derive_keys(operator);
        let mut games = disputes.iter().filter(|it| it.claimant == Some(keys.get_address()));
        let Some(dismiss) = games.find_map(|game| game.dismiss.as_ref()) else {
            anyhow::bail!("{operator} has no Dismiss");
        };
        let transaction = run.devnet.base.get_transaction(dismiss.txid.to_bitcoin()).await?;
        let bond = TxOut::to_key(keys.payout.get_output_key(), parameters.channel_bond);
        let is_paid = transaction.is_some_and(|it| it.output.contains(&bond.to_bitcoin()));
        ensure!(is_paid, "Dismiss {} pays {operator} no bond", dismiss.txid);
    }
    let stake = get_stake(run, WATCHER).await?;
    ensure!(stake == parameters.watcher_stake, "the watcher's stake fell to {stake}");
    Ok(())
}

/// Each operator has redeemed its whole balance, so what it holds now is the watcher's bond.
async fn check_bonds(run: &Run) -> anyhow::Result<()> {
    let (stake, bond) = (run.get_parameters().watcher_stake, run.get_parameters().channel_bond);
    let expected_stake = Amount(stake.0 - bond.0 * OPERATORS.len() as u64);
    let has_paid = async || Ok(get_stake(run, WATCHER).await? == expected_stake);
    wait_until("the watcher has lost its bonds", IMPORT_TIMEOUT, has_paid).await?;
    for operator in OPERATORS {
        let balance =
            run.client.get_unproved_account(run.devnet.get_address(operator)).await?.balance;
        ensure!(balance == bond, "{operator} holds {balance}; expected the bond of {bond}");
    }
    Ok(())
}
