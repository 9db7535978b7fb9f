//! The presigned graph on the real base ledger, whose scripts `bitcoinconsensus` checks.

use bitcoin::{Amount, OutPoint, Transaction, TxOut};
use tovana_base::{Ledger, build_genesis_block};
use tovana_bridge::presign::BatchGraph;
use tovana_bridge::{Reject, sign_branch, sign_claim, sign_paddings, sign_repay};
use tovana_keys::{BaseKey, ToBitcoin, ToProtocol};
use tovana_protocol::graph::{ClaimTerms, FanOutTree};
use tovana_protocol::{Era, Parameters, Vault};

use crate::cluster::{Cluster, build_terms, derive_base_key, derive_keys};

const MEMBER_COUNT: usize = 5;
const CLAIM_TIMEOUT: u32 = 12;
/// One for each form of Repay.
const ERAS: [Era; 2] = [Era::Two, Era::Three];

/// A confirmed deposit of two vaults. Block 0 holds the roots of the reject trees, as if every
/// claimant had lost its game.
struct Fixture {
    cluster: Cluster,
    ledger: Ledger,
    vaults: Vec<Vault>,
    graph: BatchGraph,
}

impl Fixture {
    fn new(era: Era) -> Self {
        let build_output = |key: BaseKey, amount| TxOut {
            value: Amount::from_sat(amount),
            script_pubkey: key.build_script(),
        };
        let wallet = derive_base_key("wallet");
        let coin = build_output(wallet, 2_100);
        let claim_roots = (0..MEMBER_COUNT).map(|index| build_output(derive_keys(index).claim, 0));
        let reject_roots = vec![build_output(derive_base_key("challenger"), 0); MEMBER_COUNT];
        let block =
            build_genesis_block(claim_roots.chain(reject_roots).chain([coin.clone()]).collect());
        let txid = block.txdata[0].compute_txid();

        let mut cluster = Cluster::with_roots(MEMBER_COUNT - 1, 1, txid.to_protocol());
        cluster.config.era = era;
        // Both forms of Repay get the same short timeout.
        cluster.config.parameters = Parameters {
            claim_timeout: CLAIM_TIMEOUT,
            challenge_window: 0,
            game_timeout: CLAIM_TIMEOUT * 3 / 4,
            availability_window: 0,
            ..Parameters::default()
        };
        cluster.config.parameters.max_vault_amount.0 = 1_000;
        (0..MEMBER_COUNT).for_each(|index| cluster.restart_signer(index));
        let mut terms = build_terms(0, 1_500);
        terms.inputs = vec![OutPoint::new(txid, 2 * MEMBER_COUNT as u32).to_protocol()];
        let response = cluster.certify_deposit(&terms).unwrap();
        let config = &cluster.config;
        let mut deposit = response.verify(&config.network_id, &config.parameters, &terms).unwrap();
        wallet.sign_input(&mut deposit, 0, &[coin]);

        let graph = cluster.nodes[0].disk.lock().graphs[0].clone();
        assert!(cluster.nodes.iter().all(|node| node.disk.lock().graphs[0] == graph));
        let vaults = response.certificates.into_iter().map(|certificate| certificate.vault);
        let mut fixture =
            Self { cluster, ledger: Ledger::new(block), vaults: vaults.collect(), graph };
        assert!(fixture.try_confirm(deposit));
        fixture
    }

    fn try_confirm(&mut self, transaction: Transaction) -> bool {
        let txid = transaction.compute_txid();
        let _ = self.ledger.submit_transaction(transaction);
        self.ledger.mine_block();
        self.ledger.get_confirmation_height(&txid).is_some()
    }

    fn confirm_branch(&mut self, tree: &FanOutTree, vault: usize, key: &BaseKey) {
        for node in sign_branch(tree, self.vaults[vault].index, key).unwrap() {
            assert!(self.try_confirm(node));
        }
    }

    /// Returns the Paddings that the era requires.
    fn confirm_bare_claim(&mut self, claimant: usize, vault: usize) -> Vec<Transaction> {
        let node = &self.cluster.nodes[claimant];
        let (tree, key) = (node.member.get_claim_tree(), node.keys.claim);
        self.confirm_branch(&tree, vault, &key);
        let claim = sign_claim(&tree, self.vaults[vault].index, &key).unwrap();
        let paddings = sign_paddings(claim.compute_txid().to_protocol(), &key);
        assert!(self.try_confirm(claim));
        paddings.filter(|_| self.cluster.config.era >= Era::Three).collect()
    }

    fn confirm_claim(&mut self, claimant: usize, vault: usize) {
        for padding in self.confirm_bare_claim(claimant, vault) {
            assert!(self.try_confirm(padding));
        }
    }

    /// Uses the MuSig2 signature that was made for `signed_for`.
    fn build_repay(
        &self,
        claimant: usize,
        vault: usize,
        signed_for: usize,
        timeout: u32,
    ) -> Transaction {
        let (node, vault) = (&self.cluster.nodes[claimant], &self.vaults[vault]);
        let signature =
            self.graph.get_repay_signature(&self.cluster.get_address(signed_for), vault.index);
        let terms = ClaimTerms { is_padded: self.cluster.config.era >= Era::Three, timeout };
        sign_repay(vault, &node.member, terms, &signature.unwrap(), &node.keys.claim).unwrap()
    }

    fn build_reject(&self, claimant: usize, vault: usize) -> Transaction {
        let (node, index) = (&self.cluster.nodes[claimant], self.vaults[vault].index);
        let reject_tree = &node.accepted[0];
        let signature = self.graph.get_reject_signature(&node.member.address, reject_tree, index);
        let reject = Reject::new(&node.member.get_claim_tree(), reject_tree, index).unwrap();
        reject.complete(&signature.unwrap(), &derive_base_key("challenger"))
    }
}

#[test]
fn every_claimant_is_repaid_exactly_at_claim_timeout() {
    for (era, claimant) in
        ERAS.into_iter().flat_map(|era| (0..MEMBER_COUNT).map(move |it| (era, it)))
    {
        let (mut fixture, vault) = (Fixture::new(era), claimant % 2);
        fixture.confirm_claim(claimant, vault);
        let repay = fixture.build_repay(claimant, vault, claimant, CLAIM_TIMEOUT);
        fixture.ledger.mine_blocks(CLAIM_TIMEOUT - 2);
        assert!(!fixture.try_confirm(repay.clone()), "Repay confirmed one block early");
        assert!(fixture.try_confirm(repay.clone()));
        assert_eq!(repay.output[0].value, [1_000, 500].map(Amount::from_sat)[vault]);
        assert_eq!(repay.output[0].script_pubkey, derive_keys(claimant).payout.build_script());
    }
}

#[test]
fn a_claimant_cannot_change_its_repay_or_use_anothers_signature() {
    for mut fixture in ERAS.map(Fixture::new) {
        fixture.confirm_claim(0, 0);
        fixture.ledger.mine_blocks(CLAIM_TIMEOUT);
        assert!(!fixture.try_confirm(fixture.build_repay(0, 0, 0, 1)));
        assert!(!fixture.try_confirm(fixture.build_repay(0, 0, 1, CLAIM_TIMEOUT)));
        assert!(!fixture.try_confirm(fixture.build_repay(0, 1, 0, CLAIM_TIMEOUT)), "no Claim");
        assert!(fixture.try_confirm(fixture.build_repay(0, 0, 0, CLAIM_TIMEOUT)));
    }
}

#[test]
fn padded_vault_is_repaid_only_after_the_last_padding_and_its_timeout() {
    let mut fixture = Fixture::new(Era::Three);
    let (paddings, repay) =
        (fixture.confirm_bare_claim(0, 0), fixture.build_repay(0, 0, 0, CLAIM_TIMEOUT));
    fixture.cluster.config.era = Era::Two;
    let unpadded_repay = fixture.build_repay(0, 0, 0, CLAIM_TIMEOUT);
    assert_eq!(paddings.len(), 7);
    for padding in paddings {
        fixture.ledger.mine_blocks(CLAIM_TIMEOUT);
        assert!(
            !fixture.try_confirm(repay.clone()) && !fixture.try_confirm(unpadded_repay.clone())
        );
        assert!(fixture.try_confirm(padding));
    }
    fixture.ledger.mine_blocks(CLAIM_TIMEOUT - 2);
    assert!(!fixture.try_confirm(repay.clone()), "Repay confirmed one block early");
    assert!(fixture.try_confirm(repay));
}

#[test]
fn a_reject_stops_one_claimant_and_leaves_the_vault_to_the_others() {
    for mut fixture in ERAS.map(Fixture::new) {
        fixture.confirm_claim(1, 1);
        assert!(!fixture.try_confirm(fixture.build_reject(1, 1)), "the reject tree does not exist");
        let reject_tree = fixture.cluster.nodes[1].accepted[0];
        fixture.confirm_branch(&reject_tree, 1, &derive_base_key("challenger"));
        assert!(fixture.try_confirm(fixture.build_reject(1, 1)));

        fixture.confirm_claim(2, 1);
        fixture.ledger.mine_blocks(CLAIM_TIMEOUT);
        assert!(!fixture.try_confirm(fixture.build_repay(1, 1, 1, CLAIM_TIMEOUT)));
        let vault_outpoint = fixture.vaults[1].outpoint.to_bitcoin();
        assert!(fixture.ledger.get_unspent_output(&vault_outpoint).is_some());
        assert!(fixture.try_confirm(fixture.build_repay(2, 1, 2, CLAIM_TIMEOUT)));
    }
}
