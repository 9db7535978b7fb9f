//! What joins a statement's entries to each other, and to the base ledger.

use tovana_ledger::EntryKind;
use tovana_ledger::statement::{Cause, record_segment};
use tovana_ledger::testkit::Actor::{self, Operator, User};
use tovana_ledger::testkit::TestNetwork;
use tovana_protocol::base::Transaction;
use tovana_protocol::{Amount, DepositPurpose, Era, Segment, SignedAction};

use super::{ERA, start_network};

const AMOUNT: Amount = Amount(70_000);
const OWNER: Actor = User(0);

/// Mines `transaction`, and returns the cause of the owner's entry of `kind`.
fn mine_entry(network: &mut TestNetwork, transaction: Transaction, kind: EntryKind) -> Cause {
    let mut state = network.state.clone();
    let segment = Segment::Import(network.mine_block(vec![transaction]).height);
    let entries = record_segment(&mut state, &mut network.chain, 0, &segment, &[]);
    let mut entries = entries.list_other_entries();
    let entry =
        entries.find(|it| (it.change.account, it.change.kind) == (OWNER.get_address(), kind));
    entry.unwrap().cause.clone()
}

#[test]
fn exit_and_its_payout_have_one_nonce() {
    for (signed_nonce, expected) in [(0, 0), (5, 1 << 52)] {
        let mut network = start_network(ERA, 4);
        let (withdrawal, _) = network.build_withdrawal(OWNER, AMOUNT);
        let (key, action) = (OWNER.derive_key(), TestNetwork::build_exit(&withdrawal));
        let exit = SignedAction::sign(&network.config.network_id, &key, signed_nonce, action);
        let posted = network.build_posted(&[exit.into()]);
        let payout = network.build_payout(Operator(0), &[withdrawal]);
        let nonces = [(posted, EntryKind::Exit), (payout, EntryKind::Payout)]
            .map(|(transaction, kind)| mine_entry(&mut network, transaction, kind).nonce);
        assert_eq!(nonces, [Some(expected); 2]);
    }
}

#[test]
fn deposit_that_a_sweep_credits_has_its_own_txid() {
    let mut network = start_network(Era::One, 4);
    let (vault, deposit) =
        network.build_deposit(OWNER.get_address(), AMOUNT, DepositPurpose::Balance);
    let commit = network.mine_commit();
    network.mine_block(vec![deposit]);
    let (sweep, _) = network.build_sweep(&commit, std::slice::from_ref(&vault));
    assert_eq!(mine_entry(&mut network, sweep, EntryKind::Deposit).txid, Some(vault.outpoint.txid));
}
