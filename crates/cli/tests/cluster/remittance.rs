//! The main job, and faults planted in its record that the checker must catch.

use tempfile::TempDir;
use tovana_chain::{ToBitcoin, ToProtocol};
use tovana_client::api::{ApiError, ErrorCode, WithdrawalState};
use tovana_harness::audit::{AccountAudit, LedgerAudit};
use tovana_harness::check::{
    ChainTransaction, Check, Commit, Evidence, SIDE_LOG_FILE_NAME, check_evidence, read_commits,
};
use tovana_harness::devnet::{DevnetConfig, NodeId};
use tovana_harness::history::{Acknowledgement, Outcome};
use tovana_protocol::base::{Tag, TxOut, WatcherDemand};
use tovana_protocol::merkle::Accumulator;
use tovana_protocol::{
    Action, Address, Amount, Digest, Equivocation, Operation, OperationId, Proposal, SecretKey,
    Segment, Signature, SignedAction, Vote, encode,
};

use crate::support::{Fixture, build_gameless_parameters};

type Fault = fn(&mut Evidence);

/// Each fault, with a part of each violation that it must cause.
const FAULTS: &[(Fault, &[&str])] = &[
    (|it| *it = Evidence { chain: it.chain.take(), ..Evidence::default() }, &["has no audit"]),
    (|it| it.chain = None, &["has no base-blocks.hex"]),
    (|it| it.network = None, &["has no network.toml"]),
    (|it| it.directory.push("empty"), &["has no side-log.bin"]),
    (|it| it.accounts.clear(), &["the audit lacks"]),
    (|it| it.transfers.clear(), &["the audit saw", "its history adds up to"]),
    (|it| it.transfers[0].amount.0 += 1, &["its history adds up to"]),
    (|it| get_ledger(it).members.clear(), &["reports the members"]),
    (|it| get_ledger(it).seated_members.clear(), &["reports the stake and seat"]),
    (|it| get_ledger(it).withdrawals.clear(), &["reports the state of withdrawal"]),
    (|it| get_ledger(it).totals.balances.0 += 1, &["the side ledger owes", "reports the totals"]),
    (|it| set_stakes(it, Amount(10u64.pow(13))), &["reports the stake and seat"]),
    (|it| set_stakes(it, Amount::ZERO), &["lost its stake"]),
    (|it| edit_log(it, |commits| commits.truncate(9)), &["before the audit began"]),
    (inflate_operator_account, &["reports the account"]),
    (lose_transfer, &["is not at its position under"]),
    (fail_node, &["failed the audit at"]),
    (lose_last_receipt, &["is not at its position in the certified log"]),
    (undo_transfer, &["reports the account"]),
    (credit_deposit_twice, &["reports the account"]),
    (credit_deposit_early, &["credited at 5 confirmations"]),
    (fork_side_chain, &["fork at side height"]),
    (reorder_in_time, &["was sent after the receipt"]),
    (refuse_executed_transfer, &["refused with nonce_used"]),
    (pay_withdrawal_twice, &["a second time"]),
    (pay_exit_late, &["was paid late"]),
    (refund_valid_withdrawal, &["although it could be paid"]),
    (zero_redeem_signatures, &["do not match log_root"]),
    (certify_zeroed_signatures, &["an invalid signature", "has settled, but is in neither"]),
    (zero_certificate_vote, &["has an invalid vote"]),
    (zero_repay_signatures, &["base transaction"]),
    (zero_checkpoint_votes, &["was repaid", "keeps a stake", "which fails with"]),
    (withhold_checkpoint_data, &["was repaid"]),
    (vote_twice, &["voted twice"]),
];

#[tokio::test(flavor = "multi_thread")]
async fn remittance_passes_and_planted_faults_are_caught() {
    let mut fixture = Fixture::acquire().await;
    fixture.options.parameters = build_gameless_parameters();
    check_remittance(fixture).await;
}

#[tokio::test(flavor = "multi_thread")]
async fn remittance_passes_and_planted_faults_are_caught_in_era_1() {
    check_remittance(Fixture::acquire_era_1().await).await;
}

async fn check_remittance(fixture: Fixture) {
    assert_eq!(fixture.pass_scenario("remittance").await.checks, Check::ALL);
    let original = Evidence::load(&fixture.options.output_directory).unwrap();
    let mut failures = Vec::new();
    for (index, (plant_fault, expected_parts)) in FAULTS.iter().enumerate() {
        let directory = TempDir::new().unwrap();
        let mut evidence = Evidence { directory: directory.path().into(), ..original.clone() };
        let [source, target] =
            [&original, &evidence].map(|it| it.directory.join(SIDE_LOG_FILE_NAME));
        std::fs::copy(source, target).unwrap();
        plant_fault(&mut evidence);
        let violations = check_evidence(&evidence).violations;
        for expected in *expected_parts {
            if !violations.iter().any(|text| text.contains(expected)) {
                failures.push(format!("fault {index}: {expected:?} is not in {violations:#?}"));
            }
        }
    }
    assert!(failures.is_empty(), "{}", failures.join("\n"));
}

fn get_ledger(evidence: &mut Evidence) -> &mut LedgerAudit {
    evidence.ledger.as_mut().unwrap()
}

fn get_account(evidence: &mut Evidence, address: Address) -> &mut AccountAudit {
    evidence.accounts.iter_mut().find(|account| account.address == address).unwrap()
}

fn get_transactions(evidence: &mut Evidence) -> &mut [ChainTransaction] {
    evidence.chain.as_mut().unwrap().list_transactions_mut()
}

fn derive_key(evidence: &Evidence, node: NodeId) -> SecretKey {
    let seed = evidence.network.as_ref().unwrap().devnet.unwrap().seed;
    DevnetConfig { seed, ..DevnetConfig::new("", "") }.derive_keys(node).identity
}

fn compute_network_id(evidence: &Evidence) -> tovana_protocol::NetworkId {
    evidence.network.as_ref().unwrap().genesis.compute_network_id()
}

fn edit_log(evidence: &Evidence, edit: impl FnOnce(&mut Vec<Commit>)) {
    let path = evidence.directory.join(SIDE_LOG_FILE_NAME);
    let mut commits = read_commits(&path).unwrap().map(Result::unwrap).collect();
    edit(&mut commits);
    std::fs::write(path, commits.iter().flat_map(encode).collect::<Vec<_>>()).unwrap();
}

fn set_stakes(evidence: &mut Evidence, amount: Amount) {
    get_ledger(evidence).member_stakes.values_mut().for_each(|stake| *stake = amount);
}

fn inflate_operator_account(evidence: &mut Evidence) {
    let address = derive_key(evidence, NodeId::Operator(0)).get_address();
    get_account(evidence, address).balance = Amount(10u64.pow(12));
}

fn lose_transfer(evidence: &mut Evidence) {
    evidence.ledger.as_mut().unwrap().unproven_operations.insert(evidence.transfers[0].id);
}

fn fail_node(evidence: &mut Evidence) {
    let address = derive_key(evidence, NodeId::Operator(0)).get_address();
    get_ledger(evidence).failed_nodes.insert(address, "wrong answer".into());
}

fn lose_last_receipt(evidence: &mut Evidence) {
    let last = evidence.transfers.iter_mut().max_by_key(|transfer| transfer.completed_us).unwrap();
    last.id = OperationId([1; 32]);
}

fn undo_transfer(evidence: &mut Evidence) {
    // The first transfer may be to an operator, which redeems the whole amount.
    let transfer = evidence.transfers[1].clone();
    get_account(evidence, transfer.recipient).balance.0 -= transfer.amount.0;
}

fn credit_deposit_twice(evidence: &mut Evidence) {
    let deposit = evidence.deposits[0].clone();
    get_account(evidence, deposit.recipient).balance.0 += deposit.amount.0;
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
}

fn pay_withdrawal_twice(evidence: &mut Evidence) {
    let chain = evidence.chain.as_mut().unwrap();
    let is_payout = |tag: &Option<Tag>| matches!(tag, Some(Tag::Payout { .. }));
    let payout =
        chain.list_transactions().iter().find(|transaction| is_payout(&transaction.tag)).unwrap();
    let copy = bitcoin::Transaction { input: Vec::new(), ..payout.transaction.clone() };
    chain.append_transaction(payout.height, copy);
}

fn pay_exit_late(evidence: &mut Evidence) {
    let record = &mut evidence.withdrawals[0];
    let (txid, tip) = (record.payout_txid.unwrap(), record.request.as_ref().unwrap().submitted_tip);
    record.forced_tip = Some(tip);
    let payout = get_transactions(evidence).iter_mut().find(|it| it.txid == txid.to_bitcoin());
    payout.unwrap().height = tip.add_blocks(2_881);
}

fn zero_redeem_signatures(evidence: &mut Evidence) {
    edit_log(evidence, |commits| {
        for segment in commits.iter_mut().flat_map(|commit| &mut commit.segments) {
            let Segment::Operations(operations) = segment else { continue };
            for bytes in operations {
                if let Ok(Operation::Signed(signed)) = Operation::decode(bytes)
                    && matches!(signed.action, Action::Redeem { .. })
                {
                    let forged = SignedAction { signature: Signature([0; 64]), ..signed };
                    *bytes = encode(&Operation::from(forged));
                }
            }
        }
    });
}

/// The operators certify the changed log, so that only the Redeems' own signatures are wrong.
fn certify_zeroed_signatures(evidence: &mut Evidence) {
    zero_redeem_signatures(evidence);
    let mut keys = [0, 1, 2, 3].map(|index| derive_key(evidence, NodeId::Operator(index)));
    keys.sort_by_key(SecretKey::get_address);
    let (network_id, mut log, mut roots) =
        (compute_network_id(evidence), Accumulator::default(), vec![Digest::ZERO]);
    edit_log(evidence, |commits| {
        for Commit { certified, parent_state, segments } in commits {
            for segment in segments {
                log.append(segment.compute_digest());
                roots.push(log.compute_root());
            }
            parent_state.log_root = roots[parent_state.segment_count as usize];
            let (header, certificate) = (&mut certified.header, &mut certified.certificate);
            header.log_root = log.compute_root();
            header.parent_state_root = parent_state.compute_root();
            let message = certificate.build_vote_message(&network_id, &header.compute_digest());
            certificate.votes =
                (0..).zip(keys.iter().map(|it| it.sign_message(&message))).collect();
        }
    });
}

fn zero_certificate_vote(evidence: &mut Evidence) {
    edit_log(evidence, |commits| commits[5].certified.certificate.votes[0].1 = Signature([0; 64]));
}

fn zero_repay_signatures(evidence: &mut Evidence) {
    let timeout = evidence.network.as_ref().unwrap().genesis.get_claim_terms().timeout;
    for entry in get_transactions(evidence) {
        if let [vault, .., timelocked] = entry.transaction.input.as_mut_slice()
            && timelocked.sequence.0 == timeout
        {
            vault.witness = bitcoin::Witness::from_slice(&[[0; 64]]);
        }
    }
}

/// No checkpoint is admitted, so no Redeem settles.
fn zero_checkpoint_votes(evidence: &mut Evidence) {
    for entry in get_transactions(evidence) {
        if let Some(Tag::Checkpoint(checkpoint)) = &mut entry.tag {
            checkpoint.certified_header.certificate.votes[0].1 = Signature([0; 64]);
        }
    }
}

/// The watcher demands the first checkpoint, and nobody posts it.
fn withhold_checkpoint_data(evidence: &mut Evidence) {
    let key = derive_key(evidence, NodeId::Watcher(0));
    let demand = WatcherDemand::sign(&compute_network_id(evidence), &key, 0, 0);
    // A demand counts from the block after its checkpoint, and only before an early settlement.
    let mut entries = get_transactions(evidence).iter_mut();
    let height = entries.find(|it| matches!(it.tag, Some(Tag::Checkpoint(_)))).unwrap().height;
    let replaced = entries.find(|it| {
        it.height > height && matches!(it.tag, Some(Tag::Checkpoint(_) | Tag::Attestation(_)))
    });
    replaced.unwrap().tag = Some(Tag::WatcherDemand(demand));
    // On a slow machine, the run itself has demands, and posts that answer them.
    entries
        .filter(|it| matches!(it.tag, Some(Tag::PostedSegments(_))))
        .for_each(|it| it.tag = None);
}

fn vote_twice(evidence: &mut Evidence) {
    let (key, network_id) =
        (derive_key(evidence, NodeId::Operator(1)), compute_network_id(evidence));
    let votes =
        [Vote::Nullify, Vote::Finalize(Proposal { parent_view: 6, header_digest: Digest::ZERO })]
            .map(|vote| (vote, key.sign_message(&vote.build_message(&network_id, 0, 7))));
    let equivocation = Equivocation { operator: key.get_address(), epoch: 0, view: 7, votes };
    // Signatures for another view prove nothing.
    get_ledger(evidence).equivocations.push(Equivocation { view: 8, ..equivocation.clone() });
    assert_eq!(check_evidence(evidence).violation_count, 0);
    get_ledger(evidence).equivocations.push(equivocation);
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
