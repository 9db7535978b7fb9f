//! The main job, and faults planted in its record that the checker must catch.

use tovana_chain::ToBitcoin;
use tovana_harness::check::{Evidence, check_evidence};
use tovana_harness::history::{Acknowledgement, Outcome};
use tovana_protocol::base::Tag;
use tovana_protocol::{Amount, Digest};

use crate::support::Fixture;

type Fault = fn(&mut Evidence);

const FAULTS: &[(Fault, &str)] = &[
    (lose_transfer, "is not at its position"),
    (undo_transfer, "its history adds up to"),
    (credit_deposit_twice, "its history adds up to"),
    (credit_deposit_early, "credited at 5 confirmations"),
    (fork_side_chain, "fork at side height"),
    (reorder_in_time, "was sent after the receipt"),
    (pay_withdrawal_twice, "a second time"),
    (drop_redemptions, "was repaid"),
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
    *second = Acknowledgement { height: first.height, header_digest: Digest::ZERO, ..*second };
}

fn reorder_in_time(evidence: &mut Evidence) {
    let last_us = evidence.transfers.last().unwrap().completed_us;
    let first = &mut evidence.transfers[0];
    (first.scheduled_us, first.completed_us) = (last_us + 1, last_us + 2);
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

fn mint_balance(evidence: &mut Evidence) {
    let totals = &mut evidence.ledger.as_mut().unwrap().totals;
    totals.balances = totals.balances.saturating_add(Amount(1));
}
