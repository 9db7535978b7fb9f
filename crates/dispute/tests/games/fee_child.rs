//! The cheater tries to attach its own fee child to each of the watcher's transactions. With one,
//! it could replace the watcher's child and then withdraw its own, in every block.

use bitcoin::Transaction;
use tovana_circuit::testing::Lie;
use tovana_dispute::{Move, MoveKind};
use tovana_keys::{BaseKey, ToBitcoin, ToProtocol};
use tovana_protocol::base::{self, OutPoint, SEQUENCE_FINAL, TxIn, TxOut};

use crate::support::{Fixture, Party, Simulation, get_claimant_keys};

fn build_child(parent: &Move, key: Option<&BaseKey>) -> Transaction {
    let txid = parent.transaction.compute_txid().to_protocol();
    let input = TxIn::new(OutPoint { txid, vout: parent.anchor_vout }, SEQUENCE_FINAL);
    let mut child = base::Transaction::new(vec![input], vec![TxOut::to_anchor(); 2]).to_bitcoin();
    if let Some(key) = key {
        key.sign_input(
            &mut child,
            0,
            &[parent.transaction.output[parent.anchor_vout as usize].clone()],
        );
    }
    child
}

#[test]
fn only_the_watcher_can_spend_the_anchor_of_its_move() {
    let (fixture, mut simulation) = (Fixture::get_guilty(), Simulation::new());
    let claims = simulation.file_claims(fixture, &[5]);
    let mut cheater = Party::build_cheater(fixture, Lie::deepest(12));
    let mut watcher = Party::build_honest_challenger(fixture);
    simulation.run_game(fixture, |simulation| {
        cheater.play(simulation);
        watcher.play(simulation);
    });
    let plan = fixture.build_rejecter().plan_rejects(&simulation, claims).unwrap();
    plan.moves.into_iter().for_each(|it| watcher.add_move(it));
    watcher.play(&mut simulation);
    assert!(watcher.find_move(MoveKind::Disprove).is_some());

    for parent in &watcher.moves {
        let mut is_accepted =
            |key| simulation.ledger.submit_transaction(build_child(parent, key)).is_ok();
        let cheater_key = get_claimant_keys().claim;
        let results = [None, Some(&cheater_key), Some(&parent.anchor_key)].map(&mut is_accepted);
        assert_eq!(results, [false, false, true], "{:?}", parent.kind);
    }
}
