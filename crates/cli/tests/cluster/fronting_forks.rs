//! A quorum acknowledges a withdrawal, and then settles a ledger in which its sender has no funds.
//!
//! Each attack also runs against operators that front instantly, which shows that it takes their coins.

use std::time::Duration;

use anyhow::Result;
use tovana_harness::check::Report;
use tovana_harness::devnet::NodeId;
use tovana_harness::misbehaviour::forged_checkpoint::{ForgeCheckpoint, ReadSettledLedger};
use tovana_harness::scenarios::Run;
use tovana_harness::scenarios::steps::{
    admit_forged_checkpoint, record_transfers, sign_first_action, stop_mining,
};
use tovana_harness::wait::wait_for;
use tovana_ledger::schedule::SEGMENT_WEIGHT;
use tovana_protocol::{Action, Amount, BaseHeight, Receipt, Segment, encode};

use crate::payout_network::{AMOUNT, Request, STRANGER};
use crate::support::Fixture;

const FORGER: NodeId = NodeId::Operator(0);
const TIMEOUT: Duration = Duration::from_secs(180);
const TRANSFER_TIMEOUT: Duration = Duration::from_secs(10);
const BLOCK_INTERVAL_MS: u64 = 200;
/// Makes a fork longer than the real log for the whole test. Replicas that can tell that the settled
/// log is a fork prove no state, and the audit of the run could then read none.
const PADDING_SEGMENT_COUNT: usize = 8_192;

async fn run_attack(
    instant_fronting_limit: Option<Amount>,
    attack: impl AsyncFnOnce(&Run) -> Result<()>,
) -> Result<Report> {
    let fixture = Fixture::acquire().await;
    let mut config = fixture.options.build_devnet_config();
    config.instant_fronting_limit = instant_fronting_limit;
    config.misbehaviours.insert(FORGER, "colluding".into());
    // Enough for its stake and its fees, and too little to front.
    let fees = config.parameters.challenge_reward;
    config.capital.insert(FORGER, config.parameters.operator_stake.saturating_add(fees));
    let mut result = None;
    let report = Run::execute(&fixture.options, config, async |run| {
        result = Some(attack(run).await);
        Ok(())
    })
    .await?;
    result.unwrap().map(|()| report)
}

async fn admit_checkpoint(run: &Run, request: ForgeCheckpoint) -> Result<u64> {
    admit_forged_checkpoint(run, FORGER, request, BLOCK_INTERVAL_MS, TIMEOUT).await
}

/// Returns the settled balance of `account`, once `segment_count` segments have settled.
async fn wait_for_settled_balance(run: &Run, account: u64, segment_count: u64) -> Result<Amount> {
    let address = run.devnet.config.get_accounts().derive_account_key(account).get_address();
    let query = ReadSettledLedger { addresses: vec![address], vault_indexes: Vec::new() };
    wait_for("the log settles", TIMEOUT, async || {
        let settled = run.devnet.call_node(FORGER, &query, TIMEOUT).await?;
        Ok((settled.segment_count >= segment_count).then_some(settled.balances[0]))
    })
    .await
}

async fn submit_request(run: &Run, request: &Request) -> Result<Receipt> {
    Ok(run.client.submit(&request.signed.clone().into()).await?)
}

async fn fork_before_a_withdrawal(run: &Run) -> Result<()> {
    let request = Request::sign(&run.devnet, 0, AMOUNT, 5_000).await?;
    run.set_block_interval(BLOCK_INTERVAL_MS).await?;
    run.wait_for_blocks(2).await?;
    stop_mining(run, FORGER).await?;
    let receipt = submit_request(run, &request).await?;
    record_transfers(run, vec![(1, 2, Amount(7))], TRANSFER_TIMEOUT).await?;

    let action = Action::Transfer { recipient: STRANGER, amount: Amount(900_000) };
    let segment = Segment::Operations(vec![encode(&sign_first_action(run, 0, action))]);
    // A repeated import is a no-op.
    let imported_height = receipt.certified_header.header.base_height;
    let mut segments = vec![Segment::Import(imported_height); PADDING_SEGMENT_COUNT];
    segments.push(segment);
    let real_count = Some(receipt.proof.segment_proof.leaf_index);
    let build_request = |segments| ForgeCheckpoint {
        real_count,
        ..ForgeCheckpoint::new(&run.devnet, segments, false)
    };
    admit_checkpoint(run, build_request(segments.clone())).await?;

    // The fork goes on to import every block in which an operator could have paid.
    run.wait_for_blocks(2 * run.get_parameters().fronting_timeout).await?;
    stop_mining(run, FORGER).await?;
    let heights = imported_height.0 + 1..=run.base.get_tip_height().await?.0 - 5;
    segments.extend(heights.map(|height| Segment::Import(BaseHeight(height))));
    let segment_count = admit_checkpoint(run, build_request(segments)).await?;
    assert!(wait_for_settled_balance(run, 0, segment_count).await? < Amount(100_000));
    Ok(())
}

#[tokio::test(flavor = "multi_thread")]
async fn fork_takes_nothing_from_honest_operators() -> Result<()> {
    let report = run_attack(None, fork_before_a_withdrawal).await?;
    let measured = (report.operator_loss_total, report.reordered_receipt_count);
    assert_eq!(measured, (Some(0), Some(1)), "{report}");
    Ok(())
}

#[tokio::test(flavor = "multi_thread")]
async fn fork_takes_what_an_operator_fronts_instantly() -> Result<()> {
    let report = run_attack(Some(AMOUNT), fork_before_a_withdrawal).await?;
    assert_eq!(report.operator_loss_total, Some(AMOUNT.0), "{report}");
    Ok(())
}

/// More than the starting balance, and less than that with the credit that settlement skips.
const OVERDRAFT: Amount = Amount(1_200_000);

/// Settlement skips the credits of two accounts. The first withdraws while the false
/// checkpoint is pending, and the second once it has settled and every operator has restarted.
async fn understate_the_bytes_of_a_credit(run: &Run) -> Result<()> {
    let requests = [
        Request::sign(&run.devnet, 0, OVERDRAFT, 5_000).await?,
        Request::sign(&run.devnet, 1, OVERDRAFT, 5_000).await?,
    ];
    stop_mining(run, FORGER).await?;
    // The first segment of a checkpoint always executes.
    record_transfers(run, vec![(4, 5, Amount(7))], TRANSFER_TIMEOUT).await?;
    let (accounts, mut missing_byte_count, mut real_count) =
        (run.devnet.config.get_accounts(), 0, None);
    for (sender, recipient) in [(2, 0), (3, 1)] {
        let recipient = accounts.derive_account_key(recipient).get_address();
        let operation =
            sign_first_action(run, sender, Action::Transfer { recipient, amount: AMOUNT });
        let receipt = run.client.submit(&operation).await?;
        let byte_count = Segment::Operations(vec![encode(&operation)]).count_bytes() as u64;
        missing_byte_count += SEGMENT_WEIGHT + byte_count;
        real_count = Some(receipt.proof.segment_proof.leaf_index + 1);
    }
    let honest = ForgeCheckpoint::new(&run.devnet, Vec::new(), false);
    admit_checkpoint(run, ForgeCheckpoint { real_count, missing_byte_count, ..honest }).await?;

    for (account, request) in (0..).zip(&requests) {
        submit_request(run, request).await?;
        run.wait_for_blocks(2 * run.get_parameters().fronting_timeout).await?;
        // This transfer follows the import of every block in which an operator could have paid.
        let action = Action::Transfer { recipient: STRANGER, amount: AMOUNT };
        let receipt = run.client.submit(&sign_first_action(run, 6 + account, action)).await?;
        let segment_count = receipt.proof.segment_proof.leaf_index + 1;
        let balance = wait_for_settled_balance(run, account, segment_count).await?;
        assert_eq!(balance, accounts.starting_balance);
        if account == 0 {
            let operators = &run.devnet.list_operators()[1..];
            run.devnet.kill_nodes(operators);
            operators.iter().try_for_each(|operator| run.devnet.start_node(*operator))?;
        }
    }
    Ok(())
}

#[tokio::test(flavor = "multi_thread")]
async fn understated_checkpoint_takes_nothing_from_honest_operators() -> Result<()> {
    let report = run_attack(None, understate_the_bytes_of_a_credit).await?;
    assert_eq!(report.operator_loss_total, Some(0), "{report}");
    Ok(())
}

#[tokio::test(flavor = "multi_thread")]
async fn understated_checkpoint_takes_what_operators_front_instantly() -> Result<()> {
    let report = run_attack(OVERDRAFT.checked_mul(2), understate_the_bytes_of_a_credit).await?;
    assert_eq!(report.operator_loss_total, Some(2 * OVERDRAFT.0), "{report}");
    Ok(())
}
