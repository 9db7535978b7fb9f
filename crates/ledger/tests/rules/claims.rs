use tovana_ledger::testkit::Actor::{Operator, User, Watcher};
use tovana_ledger::testkit::{Actor, TestNetwork};
use tovana_ledger::{Event, LedgerError, MemberStatus, Queries, VaultStatus, judge_claim};
use tovana_protocol::base::{OutPoint, OutputKey, Tag, TxOut};
use tovana_protocol::graph::{CLAIM_ANCHOR_VOUT, ClaimTree};
use tovana_protocol::{
    Action, Amount, DepositPurpose, Era, MAX_REDEEM_VAULTS, Parameters, Vault, VaultIndex,
};

use crate::assert_refused;

const AMOUNT: Amount = Amount(70_000);
const CLAIMANT: Actor = Operator(0);

fn redeem_vaults(
    network: &mut TestNetwork,
    claimant: Actor,
    indexes: &[VaultIndex],
) -> Result<(), LedgerError> {
    network.execute_action(claimant, Action::Redeem { vault_indexes: indexes.into() })
}

/// Returns a vault that the claimant has redeemed with its whole balance.
pub fn assign_vault(network: &mut TestNetwork, claimant: Actor) -> Vault {
    let vault = network.deposit(claimant, AMOUNT);
    redeem_vaults(network, claimant, &[vault.index]).unwrap();
    vault
}

/// Returns the verdict.
pub fn mine_claim(network: &mut TestNetwork, claimant: Actor, index: VaultIndex) -> bool {
    network.mine_block(vec![network.build_claim(claimant, index)]);
    let verdicts = network.take_events().into_iter().rev().find_map(|event| match event {
        Event::ClaimJudged { is_true, .. } => Some(is_true),
        _ => None,
    });
    verdicts.expect("the claim was not judged")
}

fn mine_challenge(network: &mut TestNetwork, challenger: Actor, claimant: Actor) {
    let challenge = network.build_challenge(challenger, claimant);
    network.mine_block(vec![challenge]);
}

fn get_status(network: &TestNetwork, vault: &Vault) -> VaultStatus {
    network.state.get_vault(vault.index).unwrap().status
}

#[test]
fn true_claim_is_repaid_and_mints_nothing() {
    for era in Era::ALL {
        let mut network = TestNetwork::start(era);
        let totals = network.state.get_totals();
        let vault = assign_vault(&mut network, CLAIMANT);
        network.settle_log();
        assert!(mine_claim(&mut network, CLAIMANT, vault.index));
        assert_eq!(network.state.list_open_claims().count(), 1);
        network.mine_block(vec![network.build_repay(CLAIMANT, &vault)]);

        let claimant = CLAIMANT.get_address();
        assert_eq!(get_status(&network, &vault), VaultStatus::Repaid { claimant });
        assert_eq!(network.state.get_totals(), totals);
        assert_eq!(network.state.list_open_claims().count(), 0);
        assert_eq!(network.state.list_assignments(&claimant).count(), 0);
        assert!(matches!(network.take_events()[..], [Event::VaultRepaid { .. }]));
        let tree = CLAIMANT.build_member().get_claim_tree();
        assert!(!judge_claim(&network.state, &tree, vault.index, |_| true));
    }
}

#[test]
fn claim_is_true_from_the_height_at_which_its_assignment_settles() {
    for era in Era::ALL {
        let mut reference = TestNetwork::start(era);
        assign_vault(&mut reference, CLAIMANT);
        reference.settle_log();
        let settled_height = reference.get_height().0;
        for height in settled_height - 1..=settled_height + 1 {
            let mut network = TestNetwork::start(era);
            let vault = assign_vault(&mut network, CLAIMANT);
            network.post_checkpoint();
            network.mine_until(tovana_protocol::BaseHeight(height - 1));
            assert_eq!(mine_claim(&mut network, CLAIMANT, vault.index), height >= settled_height);
        }
    }
}

#[test]
fn false_claim_forfeits_the_stake_and_the_assignee_is_still_repaid() {
    let mut network = TestNetwork::start(Era::One);
    let (cheater, parameters) = (Operator(1), network.config.parameters.clone());
    let vault = assign_vault(&mut network, CLAIMANT);
    network.settle_log();
    assert!(!mine_claim(&mut network, cheater, vault.index));
    let record = network.get_member(cheater);
    assert_eq!((record.status, record.stake), (MemberStatus::Slashed, Amount::ZERO));

    mine_challenge(&mut network, Watcher(0), cheater);
    let reject = network.build_reject(cheater, vault.index);
    network.mine_block(vec![reject]);
    let reward = parameters.challenge_reward.saturating_add(parameters.reject_reward);
    assert_eq!(network.get_balance(Watcher(0)), reward);

    assert!(mine_claim(&mut network, CLAIMANT, vault.index));
    network.mine_block(vec![network.build_repay(CLAIMANT, &vault)]);
    assert_eq!(network.state.get_totals().lost_vaults, Amount::ZERO);
}

#[test]
fn slashed_operator_neither_blocks_nor_signs_deposits() {
    for era in Era::ALL {
        let mut network = TestNetwork::start(era);
        assert!(!mine_claim(&mut network, CLAIMANT, VaultIndex(900_000)));
        let vault = network.deposit(CLAIMANT, AMOUNT);
        assert_refused(redeem_vaults(&mut network, CLAIMANT, &[vault.index]), "wrong_status");

        let (vault, _) =
            network.build_deposit(User(0).get_address(), AMOUNT, DepositPurpose::Balance);
        let signers = [network.list_seated_actors(), vec![CLAIMANT]].concat();
        let registration = network.certify_vault(&vault, &signers, network.get_height());
        assert_refused(network.execute_operation(&registration), "unknown_signer");
    }
}

#[test]
fn forged_claim_among_many_slashes_nobody_else() {
    for era in Era::ALL {
        let mut network = TestNetwork::start(era);
        let mut claims: Vec<_> =
            (0..40).map(|index| network.build_claim(Operator(1), VaultIndex(index))).collect();
        let mut forged = network.build_claim(CLAIMANT, VaultIndex(0));
        forged.inputs[0].previous_output.vout += 1;
        let claim_root = CLAIMANT.build_member().claim_root;
        let tag = Tag::Claim { claim_root, vault_index: VaultIndex(u32::MAX) };
        claims.splice(20..20, [forged, network.build_tagged(Vec::new(), &tag)]);
        network.mine_block(claims);
        assert_eq!(network.state.list_open_claims().count(), 40);
        assert_eq!(network.get_member(CLAIMANT).status, MemberStatus::Seated);
    }
}

#[test]
fn claim_under_another_key_is_false() {
    for era in Era::ALL {
        let mut network = TestNetwork::start(era);
        let vault = assign_vault(&mut network, CLAIMANT);
        network.settle_log();
        let tree =
            ClaimTree { key: OutputKey([1; 32]), ..CLAIMANT.build_member().get_claim_tree() };
        network.mine_block(vec![
            tree.build_claim(vault.index, tree.compute_leaf(vault.index).unwrap()),
        ]);
        assert_eq!(network.get_member(CLAIMANT).status, MemberStatus::Slashed);
    }
}

#[test]
fn rejected_true_claim_restores_the_balance_and_frees_the_vault() {
    for era in Era::ALL {
        let mut network = TestNetwork::start(era);
        let vault = assign_vault(&mut network, CLAIMANT);
        network.settle_log();
        assert!(mine_claim(&mut network, CLAIMANT, vault.index));
        let reject = network.build_reject(CLAIMANT, vault.index);
        network.mine_block(vec![reject]);
        assert_eq!(network.get_balance(CLAIMANT), AMOUNT);
        assert_eq!(network.state.list_free_vaults().next().unwrap().vault, vault);
        assert_refused(redeem_vaults(&mut network, CLAIMANT, &[vault.index]), "already_claimed");
    }
}

#[test]
fn each_invalid_redeem_has_its_own_code() {
    let mut network = TestNetwork::start(Era::One);
    let assigned = assign_vault(&mut network, Operator(1)).index;
    let free = network.deposit(CLAIMANT, AMOUNT).index;
    let unaffordable = network.deposit(User(0), Amount(1)).index;
    let (vault, deposit) =
        network.build_deposit(User(0).get_address(), AMOUNT, DepositPurpose::Balance);
    let signers = [Operator(1), Operator(2), Operator(3), Watcher(0)];
    network
        .execute_operation(&network.certify_vault(&vault, &signers, network.get_height()))
        .unwrap();
    assert_refused(redeem_vaults(&mut network, Operator(2), &[vault.index]), "vault_not_free");
    network.mine_block(vec![deposit]);
    for (indexes, code) in [
        (&[][..], "redeem_count_out_of_range"),
        (&[free; 65], "redeem_count_out_of_range"),
        (&[free, free], "vault_not_free"),
        (&[assigned], "vault_not_free"),
        (&[vault.index], "not_a_signer"),
        (&[free, unaffordable], "insufficient_balance"),
    ] {
        assert_refused(redeem_vaults(&mut network, CLAIMANT, indexes), code);
    }
    assert_refused(redeem_vaults(&mut network, User(0), &[free]), "not_a_member");
}

#[test]
fn vault_spent_without_repay_slashes_every_signer() {
    for era in Era::ALL {
        let mut network = TestNetwork::start(era);
        let vault = assign_vault(&mut network, CLAIMANT);
        network.settle_log();
        let theft = network.build_spend(&[vault.outpoint], Vec::new());
        network.mine_block(vec![theft]);
        assert_eq!(get_status(&network, &vault), VaultStatus::Lost);
        assert!(network.state.list_members().all(|record| record.status == MemberStatus::Slashed));
        assert_eq!(network.get_balance(CLAIMANT), AMOUNT);
        assert!(
            mine_claim(&mut network, CLAIMANT, vault.index),
            "settlement may not have seen the theft"
        );
    }
}

#[test]
fn undefeated_false_claim_slashes_only_its_claimant() {
    for era in Era::ALL {
        let mut network = TestNetwork::start(era);
        let vault = network.deposit(User(0), AMOUNT);
        assert!(!mine_claim(&mut network, CLAIMANT, vault.index));
        network.mine_block(vec![network.build_repay(CLAIMANT, &vault)]);
        assert_eq!(network.state.get_totals().lost_vaults, AMOUNT);
        assert_eq!(network.list_seated_actors().len(), 4);
    }
}

#[test]
fn frivolous_challenge_costs_only_the_signer_of_its_bond() {
    let mut network = TestNetwork::start(Era::One);
    let parameters = network.config.parameters.clone();
    let mut copied = network.build_challenge(Watcher(0), CLAIMANT);
    copied.inputs[0].previous_output.vout += 1;
    network.mine_block(vec![copied]);
    assert_eq!(network.get_balance(CLAIMANT), Amount::ZERO);

    mine_challenge(&mut network, Watcher(0), CLAIMANT);
    assert_eq!(network.get_balance(CLAIMANT), parameters.channel_bond);
    let expected = parameters.watcher_stake.saturating_sub(parameters.channel_bond);
    assert_eq!(network.get_member(Watcher(0)).stake, expected);
}

#[test]
fn stake_cannot_be_moved_out_through_channel_bonds() {
    let mut network = TestNetwork::start(Era::One);
    let challenges = (0..120).map(|_| network.build_challenge(CLAIMANT, Operator(1))).collect();
    network.mine_block(challenges);
    assert_eq!(
        network.get_member(CLAIMANT).stake.0,
        network.config.parameters.operator_stake.0 / 2
    );
}

#[test]
fn accomplices_cannot_take_the_rewards_of_a_cosigning_watcher() {
    let mut network = TestNetwork::start(Era::One);
    let parameters = network.config.parameters.clone();
    assert!(!mine_claim(&mut network, CLAIMANT, VaultIndex(0)));
    let challengers = [User(99), CLAIMANT, Operator(1), Operator(2), Watcher(0), Watcher(0)];
    challengers.into_iter().for_each(|it| mine_challenge(&mut network, it, CLAIMANT));
    let reject = network.build_reject(CLAIMANT, VaultIndex(0));
    network.mine_block(vec![reject]);
    let (challenge, reject) = (parameters.challenge_reward.0, parameters.reject_reward.0);
    let expected = [0, 0, challenge, 0, challenge + reject, challenge + reject];
    assert_eq!(challengers.map(|it| network.get_balance(it).0), expected);
}

#[test]
fn redeem_accepts_the_maximum_vault_count() {
    for era in Era::ALL {
        let mut network = TestNetwork::start(era);
        let indexes = [(); MAX_REDEEM_VAULTS].map(|()| network.deposit(CLAIMANT, AMOUNT).index);
        redeem_vaults(&mut network, CLAIMANT, &indexes).unwrap();
        assert_eq!(network.get_member(CLAIMANT).assignment_count as usize, MAX_REDEEM_VAULTS);
        let newest = network.state.list_newest_assigned_vaults().map(|record| record.vault.index);
        assert!(newest.eq(indexes.into_iter().rev()));
    }
}

#[test]
fn spend_of_the_claim_anchor_is_no_reject() {
    for era in Era::ALL {
        let mut network = TestNetwork::start(era);
        let claim = network.build_claim(CLAIMANT, VaultIndex(0));
        let anchor = OutPoint { txid: claim.compute_txid(), vout: CLAIM_ANCHOR_VOUT };
        let child = network.build_spend(&[anchor], vec![TxOut::to_anchor()]);
        network.mine_block(vec![claim, child]);
        assert_eq!(network.state.list_open_claims().count(), 1);
    }
}

#[test]
fn undefeated_false_claim_restores_the_balance_of_the_assignee() {
    for era in Era::ALL {
        let mut network = TestNetwork::start(era);
        let vault = assign_vault(&mut network, CLAIMANT);
        assert!(!mine_claim(&mut network, Operator(1), vault.index));
        network.mine_block(vec![network.build_repay(Operator(1), &vault)]);
        assert_eq!(
            (get_status(&network, &vault), network.get_balance(CLAIMANT)),
            (VaultStatus::Lost, AMOUNT)
        );
    }
}

#[test]
fn repay_with_another_key_or_the_claim_of_another_vault_slashes_every_signer() {
    for has_other_key in [true, false] {
        let mut network = TestNetwork::start(Era::One);
        let [claimed, other] = [(); 2].map(|()| assign_vault(&mut network, CLAIMANT));
        network.settle_log();
        assert!(mine_claim(&mut network, CLAIMANT, claimed.index));
        let mut repay = network.build_repay(CLAIMANT, &claimed);
        match has_other_key {
            true => repay.outputs[0] = TxOut::to_key(OutputKey([9; 32]), AMOUNT),
            false => repay.inputs[0].previous_output = other.outpoint,
        }
        network.mine_block(vec![repay]);
        assert_eq!(network.state.get_totals().lost_vaults, AMOUNT);
        assert_eq!(network.list_seated_actors(), []);
    }
}

#[test]
fn rewards_total_at_most_the_slashed_stake() {
    let stake = Parameters::default().operator_stake;
    let parameters = Parameters { reject_reward: Amount(stake.0 / 4), ..Parameters::default() };
    let mut network = TestNetwork::from_era(Era::One, parameters, 4, 1);
    network.fund_genesis();
    let indexes = (0..8).map(VaultIndex);
    network.mine_block(indexes.clone().map(|index| network.build_claim(CLAIMANT, index)).collect());
    mine_challenge(&mut network, Watcher(0), CLAIMANT);
    let rejects = indexes.map(|index| network.build_reject(CLAIMANT, index)).collect();
    network.mine_block(rejects);
    assert_eq!(network.get_balance(Watcher(0)), stake);
}

#[test]
fn slashed_or_unfunded_member_does_not_become_the_challenger() {
    for era in Era::ALL {
        let mut network = TestNetwork::from_era(era, Parameters::default(), 4, 1);
        assert!(!mine_claim(&mut network, CLAIMANT, VaultIndex(0)));
        assert!(!mine_claim(&mut network, Watcher(0), VaultIndex(0)));
        for challenger in [Watcher(0), Operator(1)] {
            mine_challenge(&mut network, challenger, CLAIMANT);
            assert_eq!(network.get_member(CLAIMANT).challenger, None, "{challenger:?}");
        }
    }
}

#[test]
fn standing_watcher_loses_its_slot_with_its_last_channel_bond() {
    let mut network = TestNetwork::start(Era::One);
    let endpoint = User(0).build_endpoint();
    network.execute_action(User(0), Action::BondWatcher { endpoint }).unwrap();
    for expected_count in [1, 1, 1, 0, 0] {
        mine_challenge(&mut network, User(0), CLAIMANT);
        assert_eq!(network.state.list_standing_watchers().len(), expected_count);
    }
    assert_eq!(Some(network.get_balance(CLAIMANT)), network.config.get_standing_bond());
}
