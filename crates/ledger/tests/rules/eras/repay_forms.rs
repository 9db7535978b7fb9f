//! Which form of Repay the ledger recognizes: the padded one from era 3 on.

use tovana_protocol::Amount;
use tovana_protocol::graph::repay::{ClaimTerms, build_repay};

use super::*;

const CLAIMANT: Actor = Actor::Operator(0);
const AMOUNT: Amount = Amount(1_000_000);

/// Spends `vault` with the Repay of `era`, and returns whether that ended its Claim as a Repay.
fn is_recognized(mut network: TestNetwork, vault: &Vault, era: Era) -> bool {
    // The Repay of a true Claim would also pass as a Release.
    assert!(!mine_claim(&mut network, CLAIMANT, vault.index));
    let claim_txid = network.build_claim(CLAIMANT, vault.index).compute_txid();
    let terms = ClaimTerms::new(era, &network.config.parameters);
    network.mine_block(vec![build_repay(vault, claim_txid, &network.get_keys(CLAIMANT), terms)]);
    // Only a spend that no Claim explains slashes the vault's other signers.
    network.get_member(Actor::Operator(1)).stake != Amount::ZERO
}

#[test]
fn vault_has_only_the_repay_of_its_era() {
    let results = [Era::Two, Era::Three].map(|era| {
        let mut network = start_network(ERA, 4);
        let vault = network.deposit(CLAIMANT, AMOUNT);
        is_recognized(network, &vault, era)
    });
    assert_eq!(results, [ERA == Era::Two, ERA >= Era::Three]);
}

#[test]
fn earlier_eras_vault_has_a_padded_repay_only_once_era_3_is_active() {
    for (first_era, has_waited) in [(Era::Two, false), (Era::Two, true), (ERA, true)] {
        let results = [Era::Two, Era::Three].map(|era| {
            let mut network = start_network(first_era, 4);
            let vault = network.deposit(CLAIMANT, AMOUNT);
            network.settle_log();
            network.mine_commit_to(ERA);
            network
                .mine_blocks(u32::from(has_waited) * network.config.parameters.availability_window);
            is_recognized(network, &vault, era)
        });
        assert_eq!(results, [true, has_waited && ERA >= Era::Three], "{first_era}, {has_waited}");
    }
}
