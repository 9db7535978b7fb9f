//! Channels against one claimant, over a toy trace.

use std::sync::LazyLock;

use tovana_base::{Ledger, build_genesis_block};
use tovana_circuit::testing::{FaultyAsserter, Lie, ToyTrace};
use tovana_circuit::{Asserter, Assertion, Player, Selection, StageId, Statement};
use tovana_dispute::graph::Graph;
use tovana_dispute::setup::{Acceptance, ChannelSeed, Confirmation, Offer, derive_labels};
use tovana_dispute::testing::SetupMessages;
use tovana_dispute::{Challenger, Claimant, FalseClaim, Rejecter, Selector, Urgency};
use tovana_keys::{Keys, ToBitcoin, ToProtocol};
use tovana_protocol::base::{OutPoint, TxOut};
use tovana_protocol::game::Verdict;
use tovana_protocol::graph::ClaimTree;
use tovana_protocol::graph::repay::{ClaimTerms, build_repay};
use tovana_protocol::{
    Amount, BaseHeight, DepositPurpose, Digest, Era, Member, NetworkId, Parameters, Role, Vault,
};

pub static PARAMETERS: LazyLock<Parameters> = LazyLock::new(Parameters::default);

const CHANNEL_COUNT: u8 = 3;

/// A channel that is set up once and shared by all tests.
pub struct Fixture {
    pub seed: ChannelSeed,
    pub offer: Offer,
    pub acceptance: Acceptance,
    pub confirmation: Confirmation,
    pub graph: Graph,
    pub trace: ToyTrace,
}

pub fn get_claimant_keys() -> Keys {
    Keys::from_seed([100; 32])
}

pub fn get_claim_tree() -> ClaimTree {
    ClaimTree { root: get_root(CHANNEL_COUNT), key: get_claimant_keys().claim.get_output_key() }
}

/// Block 0 holds the channel roots, the claim root, and an output that stands in for a vault.
pub fn build_ledger() -> Ledger {
    let channel_keys = (0..CHANNEL_COUNT).map(|index| derive_seed(index).derive_key());
    let keys = channel_keys.chain([get_claimant_keys().claim; 2]);
    let outputs = keys.map(|key| TxOut::to_key(key.get_output_key(), Amount::ZERO).to_bitcoin());
    Ledger::new(build_genesis_block(outputs.collect()))
}

/// Returns the urgency of a Claim at `height` whose Repay needs no Padding.
pub fn compute_urgency(height: BaseHeight) -> Urgency {
    Urgency { repay_height: Some(height.add_blocks(PARAMETERS.claim_timeout)), ..Urgency::LOWEST }
}

pub fn sign_repay(claim: &FalseClaim) -> bitcoin::Transaction {
    let keys = get_claimant_keys();
    let key = keys.claim.get_output_key();
    let vault = Vault {
        index: claim.vault_index,
        outpoint: get_root(CHANNEL_COUNT + 1),
        key,
        amount: Amount::ZERO,
        recipient: keys.get_address(),
        purpose: DepositPurpose::Balance,
    };
    let claimant =
        Member { payout_key: key, ..keys.build_member(Role::Operator, get_claim_tree().root) };
    let terms = ClaimTerms::new(Era::One, &PARAMETERS);
    let mut repay = build_repay(&vault, claim.txid, &claimant, terms).to_bitcoin();
    let spent = vec![TxOut::to_key(key, Amount::ZERO).to_bitcoin(); 2];
    (0..2).for_each(|input_index| keys.claim.sign_input(&mut repay, input_index, &spent));
    repay
}

fn get_root(index: u8) -> OutPoint {
    let txid = build_ledger().get_block(0).unwrap().txdata[0].compute_txid();
    OutPoint { txid: txid.to_protocol(), vout: index.into() }
}

fn derive_seed(index: u8) -> ChannelSeed {
    ChannelSeed::derive(&Keys::from_seed([index; 32]), &Digest::ZERO)
}

impl Fixture {
    pub const NETWORK_ID: NetworkId = NetworkId([7; 32]);

    pub fn get_guilty() -> &'static Self {
        static FIXTURE: LazyLock<Fixture> = LazyLock::new(|| Fixture::open(0, Verdict::Guilty));
        &FIXTURE
    }

    /// Another watcher's channel against the same guilty claimant.
    pub fn get_second_guilty() -> &'static Self {
        static FIXTURE: LazyLock<Fixture> = LazyLock::new(|| Fixture::open(1, Verdict::Guilty));
        &FIXTURE
    }

    pub fn get_innocent() -> &'static Self {
        static FIXTURE: LazyLock<Fixture> = LazyLock::new(|| Fixture::open(2, Verdict::Innocent));
        &FIXTURE
    }

    fn open(index: u8, verdict: Verdict) -> Self {
        let (seed, trace) = (derive_seed(index), ToyTrace::new(index.into(), verdict));
        let (claim_tree, identity) = (get_claim_tree(), Keys::from_seed([index; 32]).identity);
        let statement = trace.build_statement(get_root(index), claim_tree.root);
        let offer =
            Offer::new(&Self::NETWORK_ID, &PARAMETERS, statement, claim_tree.key, &identity, &seed)
                .unwrap();
        let (acceptance, graph) = Acceptance::sign(&offer, &get_claimant_keys()).unwrap();
        let confirmation = Confirmation::sign(&graph, &seed);
        Self { seed, offer, acceptance, confirmation, graph, trace }
    }

    pub fn get_messages(&self) -> SetupMessages<'_> {
        let Self { offer, acceptance, confirmation, graph, .. } = self;
        SetupMessages { offer, acceptance, confirmation, graph }
    }

    pub fn get_statement(&self) -> Statement {
        self.offer.terms.statement
    }

    pub fn build_player(&self) -> Player<ToyTrace> {
        Player::new(self.get_statement(), self.trace.clone())
    }

    pub fn build_faulty_asserter(&self, lie: Lie) -> FaultyAsserter<ToyTrace> {
        FaultyAsserter::new(self.get_statement(), self.trace.clone(), lie)
    }

    /// Signs the Assert with which `lie` answers `selection`, or else the first one.
    pub fn sign_false_assert(
        &self,
        lie: Lie,
        history: &[Assertion],
        selection: Option<&Selection>,
    ) -> bitcoin::Transaction {
        let (keys, call) = (get_claimant_keys(), selection.map(|selection| selection.call));
        let assertion = self.build_faulty_asserter(lie).assert_stage(history, call).unwrap();
        let labels = derive_labels(&keys, &self.offer);
        self.graph.sign_assert(&labels, &assertion, selection, &keys.claim)
    }

    /// Signs the Assert with which `lie` answers the Select of the first stage.
    pub fn sign_second_assert(
        &self,
        lie: Lie,
        [assert, select]: [&bitcoin::Transaction; 2],
    ) -> bitcoin::Transaction {
        let history = [self.graph.read_assert(StageId::FIRST, assert).unwrap().assertion];
        let selection = self.graph.read_select(StageId::FIRST, select).unwrap();
        self.sign_false_assert(lie, &history, Some(&selection))
    }

    pub fn build_claimant<A: Asserter>(&self, asserter: A) -> Claimant<A> {
        let (graph, confirmation) = (self.graph.clone(), self.confirmation.clone());
        Claimant::new(graph, &self.offer, confirmation, &get_claimant_keys(), asserter)
    }

    pub fn build_challenger<S: Selector>(&self, selector: S) -> Challenger<S> {
        let deadline = BaseHeight(PARAMETERS.challenge_window);
        Challenger::new(self.graph.clone(), self.acceptance.clone(), &self.seed, selector, deadline)
    }

    pub fn build_rejecter(&self) -> Rejecter {
        let (reject_tree, key) = (self.graph.build_reject_tree(), self.seed.derive_key());
        Rejecter::new(get_claim_tree(), reject_tree, key)
    }
}
