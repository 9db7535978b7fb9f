//! Parties that take moves and rebroadcast them, on a ledger that mines on request.

use bitcoin::Transaction;
use tovana_base::Ledger;
use tovana_bridge::{Reject, sign_branch, sign_claim};
use tovana_circuit::testing::Lie;
use tovana_circuit::{Asserter, StageId};
use tovana_dispute::{
    ChainError, FalseClaim, FinalizedChain, GameError, Inclusion, Move, MoveKind, Outcome,
    Transcript,
};
use tovana_keys::{ToBitcoin, ToProtocol};
use tovana_protocol::base::{OutPoint, Txid};
use tovana_protocol::{BaseHeight, VaultIndex};

use super::channel::build_ledger;
use super::{Fixture, PARAMETERS, get_claim_tree, get_claimant_keys};

pub struct Simulation {
    pub ledger: Ledger,
}

type TakeMove = dyn FnMut(&Simulation) -> Result<Option<Move>, GameError>;

pub struct Party {
    take_move: Box<TakeMove>,
    /// Every move so far.
    pub moves: Vec<Move>,
    /// The moves that are not final, with their txids.
    pending: Vec<(bitcoin::Txid, Move)>,
}

impl Party {
    pub fn new(
        take_move: impl FnMut(&Simulation) -> Result<Option<Move>, GameError> + 'static,
    ) -> Self {
        Self { take_move: Box::new(take_move), moves: Vec::new(), pending: Vec::new() }
    }

    pub fn from_asserter(fixture: &Fixture, asserter: impl Asserter + 'static) -> Self {
        let mut claimant = fixture.build_claimant(asserter);
        Self::new(move |chain| claimant.take_move(chain))
    }

    pub fn build_cheater(fixture: &Fixture, lie: Lie) -> Self {
        Self::from_asserter(fixture, fixture.build_faulty_asserter(lie))
    }

    pub fn build_honest_challenger(fixture: &Fixture) -> Self {
        let mut challenger = fixture.build_challenger(fixture.build_player());
        Self::new(move |chain| challenger.take_move(chain))
    }

    pub fn take_moves(&mut self, simulation: &Simulation) {
        while let Some(next_move) = (self.take_move)(simulation).unwrap() {
            self.add_move(next_move);
        }
    }

    pub fn add_move(&mut self, next_move: Move) {
        self.pending.push((next_move.transaction.compute_txid(), next_move.clone()));
        self.moves.push(next_move);
    }

    pub fn play(&mut self, simulation: &mut Simulation) {
        self.play_if(simulation, |_| true);
    }

    /// Takes the moves that are due, and broadcasts the pending ones that pass `filter`.
    pub fn play_if(&mut self, simulation: &mut Simulation, filter: impl Fn(&Move) -> bool) {
        self.take_moves(simulation);
        self.pending.retain(|(_, it)| {
            let outpoint = it.transaction.input[0].previous_output.to_protocol();
            simulation.find_spender(outpoint).unwrap().is_none()
        });
        for (txid, pending) in &self.pending {
            if !simulation.ledger.is_known(txid) && filter(pending) {
                // A timelock, a missing parent or a conflict may refuse it for now.
                let _ = simulation.ledger.submit_transaction(pending.transaction.clone());
            }
        }
    }

    pub fn find_move(&self, kind: MoveKind) -> Option<&Move> {
        self.moves.iter().find(|it| it.kind == kind)
    }
}

impl Simulation {
    pub fn new() -> Self {
        let mut ledger = build_ledger();
        ledger.mine_blocks(PARAMETERS.confirmations);
        Self { ledger }
    }

    pub fn get_next_height(&self) -> u32 {
        self.ledger.get_tip_height() + 1
    }

    pub fn list_tip_transactions(&self) -> impl Iterator<Item = (Inclusion, Transaction)> {
        let height = BaseHeight(self.ledger.get_tip_height());
        let transactions = self.ledger.get_block(height.0).unwrap().txdata.into_iter();
        transactions
            .map(move |it| (Inclusion { txid: it.compute_txid().to_protocol(), height }, it))
    }

    pub fn mine_until_next_height(&mut self, height: u32) {
        self.ledger.mine_blocks(height - self.get_next_height());
    }

    pub fn finalize_mempool(&mut self) {
        self.ledger.mine_blocks(PARAMETERS.confirmations);
    }

    /// Calls `step` before each block until `is_done`, for at most `claim_timeout` blocks.
    pub fn run_until(&mut self, is_done: impl Fn(&Self) -> bool, mut step: impl FnMut(&mut Self)) {
        for _ in 0..PARAMETERS.claim_timeout {
            if is_done(self) {
                return;
            }
            step(self);
            self.ledger.mine_block();
        }
        panic!("the condition is still false after claim_timeout blocks");
    }

    pub fn run_game(&mut self, fixture: &Fixture, step: impl FnMut(&mut Self)) -> Transcript {
        self.run_until(|simulation| simulation.find_outcome(fixture).is_some(), step);
        self.read_transcript(fixture).unwrap()
    }

    /// Plays both parties until the Assert of the first stage is final.
    pub fn start_game(&mut self, fixture: &Fixture, parties: [&mut Party; 2]) -> Transcript {
        let [claimant, challenger] = parties;
        self.run_until(
            |simulation| simulation.count_rounds(fixture) == 1,
            |simulation| {
                claimant.play_if(simulation, |it| it.kind == MoveKind::Assert(StageId::FIRST));
                challenger.play(simulation);
            },
        );
        self.read_transcript(fixture).unwrap()
    }

    pub fn read_transcript(&self, fixture: &Fixture) -> Option<Transcript> {
        fixture.graph.read_transcript(self).unwrap()
    }

    pub fn find_outcome(&self, fixture: &Fixture) -> Option<Outcome> {
        let challenge = self.find_spender(fixture.get_statement().channel_root).unwrap()?;
        Transcript::read_outcome(self, challenge).unwrap()
    }

    pub fn count_rounds(&self, fixture: &Fixture) -> usize {
        self.read_transcript(fixture).map_or(0, |transcript| transcript.rounds.len())
    }

    pub fn find_height(&self, transaction: &Transaction) -> Option<u32> {
        self.ledger.get_confirmation_height(&transaction.compute_txid())
    }

    /// Returns the fewest blocks that any confirmed move of `party` had left.
    pub fn compute_min_margin(&self, party: &Party) -> i64 {
        let compute_margin = |it: &Move| {
            Some(i64::from(it.deadline.0) - i64::from(self.find_height(&it.transaction)?))
        };
        party.moves.iter().filter_map(compute_margin).min().unwrap()
    }

    /// Finalizes a Claim for each index. The results carry Reject signatures for `fixture`.
    pub fn file_claims(&mut self, fixture: &Fixture, indexes: &[u32]) -> Vec<FalseClaim> {
        let (tree, key) = (get_claim_tree(), get_claimant_keys().claim);
        let mut txids = Vec::new();
        for index in indexes.iter().copied().map(VaultIndex) {
            let claim = sign_claim(&tree, index, &key).unwrap();
            if !self.ledger.is_known(&claim.input[0].previous_output.txid) {
                self.ledger
                    .submit_package(sign_branch(&tree, index, &key).unwrap().into())
                    .unwrap();
            }
            txids.push((index, self.ledger.submit_transaction(claim).unwrap()));
        }
        self.ledger.mine_blocks(indexes.len() as u32 / 100);
        self.finalize_mempool();
        let reject_tree = fixture.graph.build_reject_tree();
        let get_height = |txid| BaseHeight(self.ledger.get_confirmation_height(&txid).unwrap());
        let build_claim = |(vault_index, txid): (_, bitcoin::Txid)| FalseClaim {
            txid: txid.to_protocol(),
            vault_index,
            height: get_height(txid),
            urgency: super::compute_urgency(get_height(txid)),
            reject_signature: Reject::new(&tree, &reject_tree, vault_index)
                .map(|it| it.presign(&key)),
        };
        txids.into_iter().map(build_claim).collect()
    }
}

impl FinalizedChain for Simulation {
    fn find_spender(&self, outpoint: OutPoint) -> Result<Option<Inclusion>, ChainError> {
        let Some(txid) = self.ledger.get_spender(&outpoint.to_bitcoin()) else { return Ok(None) };
        let height = self.ledger.get_confirmation_height(&txid).unwrap();
        let is_final = height + PARAMETERS.confirmations <= self.get_next_height();
        Ok(is_final.then(|| Inclusion { txid: txid.to_protocol(), height: BaseHeight(height) }))
    }

    fn get_transaction(&self, txid: Txid) -> Result<Transaction, ChainError> {
        Ok(self.ledger.get_transaction(&txid.to_bitcoin()).unwrap())
    }
}
