//! What the abuse cost its senders and the honest nodes, from the two runs' records.

use std::collections::HashSet;
use std::path::Path;

use anyhow::Context as _;
use tovana_chain::ToProtocol as _;
use tovana_protocol::base::OutputKey;

use super::requests::get_account_indexes;
use super::{ACCOMPLICE, Options};
use crate::check::{BASE_BLOCKS_FILE_NAME, Chain, Evidence, Report};

/// A node's budget for free requests is `challenge_reward` divided by these: at once, and for each block.
const BUDGET_BURST_DIVISOR: u64 = 10;
const BUDGET_REFILL_DIVISOR: u64 = 1_440;

pub(super) fn compare_costs(
    options: &Options,
    baseline_directory: &Path,
    report: &mut Report,
) -> anyhow::Result<()> {
    let (evidence, config) =
        (Evidence::load(&options.output_directory)?, options.build_devnet_config());
    let (chain, ledger) = evidence.chain.zip(evidence.ledger).context("the run was not audited")?;
    let baseline_chain = Chain::load(&baseline_directory.join(BASE_BLOCKS_FILE_NAME))?;

    let strangers =
        get_account_indexes(options).map(|index| config.get_accounts().derive_account_keys(index));
    let senders = strangers.chain([config.derive_keys(ACCOMPLICE)]);
    let sender_base_fees =
        sum_base_fees(&chain, &senders.map(|keys| keys.payout.get_output_key()).collect());
    let sender_side_fees = report.get_measurement("unrecorded_sender_fee_total").unwrap_or(0);
    let sender_cost = sender_base_fees + sender_side_fees;

    let honest =
        ledger.members.iter().filter(|member| !ledger.faulty_members.contains(&member.address));
    let node_keys = honest.map(|member| member.payout_key).collect();
    let [node_fees, baseline_fees] =
        [&chain, &baseline_chain].map(|it| sum_base_fees(it, &node_keys));
    let node_cost = node_fees.saturating_sub(baseline_fees);

    let reward = options.parameters.challenge_reward.0;
    let refill = u64::from(chain.get_tip_height().0) * (reward / BUDGET_REFILL_DIVISOR);
    let budget = node_keys.len() as u64 * (reward / BUDGET_BURST_DIVISOR + refill);
    for (name, amount) in [
        ("abuse_sender_base_fees", sender_base_fees),
        ("abuse_sender_side_fees", sender_side_fees),
        ("abuse_sender_cost", sender_cost),
        ("baseline_node_base_fees", baseline_fees),
        ("abuse_node_cost", node_cost),
        ("free_request_budget", budget),
    ] {
        report.add_measurement(name, amount);
    }
    report.require(
        node_cost < sender_cost + budget,
        format_args!("the abuse cost the nodes {node_cost} and its senders {sender_cost}; the budget is {budget}"),
    );
    Ok(())
}

/// Sums the fees of the transactions that spend a coin of one of `payers`.
fn sum_base_fees(chain: &Chain, payers: &HashSet<OutputKey>) -> u64 {
    let is_payer = |input: &bitcoin::TxIn| {
        let key =
            chain.get_output(&input.previous_output).and_then(|it| it.to_protocol().get_key());
        key.is_some_and(|key| payers.contains(&key))
    };
    let transactions = chain.list_transactions().iter().map(|entry| &entry.transaction);
    transactions.filter(|it| it.input.iter().any(is_payer)).map(|it| chain.compute_fee(it).0).sum()
}
