//! The main job, and faults planted in its record that the checker must catch.

use tovana_chain::{ToBitcoin, ToProtocol};
use tovana_client::api::{ApiError, ErrorCode, WithdrawalState};
use tovana_harness::check::{Evidence, check_evidence};
use tovana_harness::history::{Acknowledgement, Outcome};
use tovana_protocol::base::{Tag, TxOut};
use tovana_protocol::{Amount, BaseHeight, Digest, Operation, encode};

use crate::support::Fixture;

type Fault = fn(&mut Evidence);

const FAULTS: &[(Fault, &str)] = &[
    (lose_transfer, "is not at its position"),
    (undo_transfer, "its history adds up to"),
    (credit_deposit_twice, "its history adds up to"),
    (credit_deposit_early, "credited at 5 confirmations"),
    (fork_side_chain, "fork at side height"),
    (reorder_in_time, "was sent after the receipt"),
    (refuse_executed_transfer, "refused with nonce_used"),
    (pay_withdrawal_twice, "a second time"),
    (drop_redemptions, "was repaid"),
    (drop_redemptions, "keeps a stake"),
    (forfeit_stakes, "lost its stake"),
    (delay_redemptions, "was repaid"),
    (post_failed_redemptions, "was repaid"),
    (refund_valid_withdrawal, "although it could be paid"),
    (mint_balance, "the side ledger owes"),
];

#[tokio::test(flavor = "multi_thread")]
async fn remittance_passes_and_planted_faults_are_caught() {
    let fixture = Fixture::acquire().await;
    fixture.pass_scenario("remittance").await;
    let evidence = Evidence::load(&fixture.options.output_directory).unwrap();
    for (plant_fault, expected) in FAULTS {
        let mut evidence = evidence.clone();
        plant_fault(&mut evidence);
        let violations = check_evidence(&evidence).violations;
        assert!(
            violations.iter().any(|text| text.contains(expected)),
            "{expected:?} is not in {violations:?}"
        );
    }
}

fn lose_transfer(evidence: &mut Evidence) {
    evidence.ledger.as_mut().unwrap().unproven_operations.insert(evidence.transfers[0].id);
}

fn undo_transfer(evidence: &mut Evidence) {
    let transfer = &evidence.transfers[0];
    evidence.accounts.get_mut(&transfer.recipient).unwrap().balance.0 -= transfer.amount.0;
}

fn credit_deposit_twice(evidence: &mut Evidence) {
    let deposit = &evidence.deposits[0];
    evidence.accounts.get_mut(&deposit.recipient).unwrap().balance.0 += deposit.amount.0;
}

fn credit_deposit_early(evidence: &mut Evidence) {
    let txid = evidence.deposits[0].vaults[0].outpoint.txid.to_bitcoin();
    let height = evidence.chain.as_ref().unwrap().get_transaction(&txid).unwrap().height;
    evidence.deposits[0].credited_tip = Some(height.add_blocks(4));
}

fn fork_side_chain(evidence: &mut Evidence) {
    let Outcome::Acknowledged(first) = evidence.transfers[0].outcome else { panic!("no receipt") };
    let Outcome::Acknowledged(second) = &mut evidence.transfers[1].outcome else {
        panic!("no receipt")
    };
    *second = Acknowledgement { height: first.height, log_root: Digest::ZERO, ..*second };
}

fn reorder_in_time(evidence: &mut Evidence) {
    let last_us = evidence.transfers.last().unwrap().completed_us;
    let first = &mut evidence.transfers[0];
    (first.scheduled_us, first.completed_us) = (last_us + 1, last_us + 2);
}

fn refuse_executed_transfer(evidence: &mut Evidence) {
    let transfer = &mut evidence.transfers[0];
    transfer.outcome = Outcome::Refused(ApiError::new(ErrorCode::NonceUsed, "planted"));
    evidence.ledger.as_mut().unwrap().unacknowledged_operations.insert(transfer.id);
}

fn pay_withdrawal_twice(evidence: &mut Evidence) {
    let chain = evidence.chain.as_mut().unwrap();
    let is_payout = |tag: &Option<Tag>| matches!(tag, Some(Tag::Payout { .. }));
    let payout =
        chain.list_transactions().iter().find(|transaction| is_payout(&transaction.tag)).unwrap();
    let copy = bitcoin::Transaction { input: Vec::new(), ..payout.transaction.clone() };
    chain.append_transaction(payout.height, copy);
}

fn drop_redemptions(evidence: &mut Evidence) {
    evidence.ledger.as_mut().unwrap().member_actions.clear();
}

fn forfeit_stakes(evidence: &mut Evidence) {
    let stakes = &mut evidence.ledger.as_mut().unwrap().member_stakes;
    stakes.values_mut().for_each(|stake| *stake = Amount::ZERO);
}

fn delay_redemptions(evidence: &mut Evidence) {
    let segments = &mut evidence.ledger.as_mut().unwrap().action_segments;
    let last_index =
        evidence.chain.as_ref().unwrap().list_transactions().iter().rev().find_map(|it| {
            let Some(Tag::Checkpoint(checkpoint)) = &it.tag else { return None };
            Some(checkpoint.certified_header.header.segment_count - 1)
        });
    segments.values_mut().for_each(|index| *index = last_index.unwrap());
}

/// Moves the members' actions to the base ledger, where none of them takes its nonce.
fn post_failed_redemptions(evidence: &mut Evidence) {
    let ledger = evidence.ledger.as_mut().unwrap();
    let operations = ledger.member_actions.drain(..).map(|signed| encode(&Operation::from(signed)));
    let transaction = build_transaction(vec![Tag::Operations(operations.collect()).to_output()]);
    evidence.chain.as_mut().unwrap().append_transaction(BaseHeight(1), transaction);
    ledger.member_nonces.values_mut().for_each(|nonce| *nonce = 0);
}

fn refund_valid_withdrawal(evidence: &mut Evidence) {
    let request = evidence.withdrawals[0].request.as_mut().unwrap();
    let connector = &mut request.withdrawal.connector;
    let transaction = build_transaction(vec![connector.to_output()]);
    connector.outpoint = bitcoin::OutPoint::new(transaction.compute_txid(), 0).to_protocol();
    evidence.chain.as_mut().unwrap().append_transaction(request.submitted_tip, transaction);
    evidence.ledger.as_mut().unwrap().withdrawals.insert(request.id, WithdrawalState::Refunded);
}

fn build_transaction(outputs: Vec<TxOut>) -> bitcoin::Transaction {
    bitcoin::Transaction {
        version: bitcoin::transaction::Version::TWO,
        lock_time: bitcoin::absolute::LockTime::ZERO,
        input: Vec::new(),
        output: outputs.iter().map(ToBitcoin::to_bitcoin).collect(),
    }
}

fn mint_balance(evidence: &mut Evidence) {
    let totals = &mut evidence.ledger.as_mut().unwrap().totals;
    totals.balances = totals.balances.saturating_add(Amount(1));
}
