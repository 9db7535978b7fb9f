//! A read of the base chain fails in the middle of a scan.

use tovana_circuit::StageId;
use tovana_circuit::testing::Lie;
use tovana_dispute::{GameError, MoveKind};

use crate::support::{Fixture, Party, Simulation, UnreliableChain};

#[test]
fn a_failure_at_any_read_is_an_error_and_loses_no_move() {
    let (fixture, mut simulation) = (Fixture::get_guilty(), Simulation::new());
    let mut cheater = Party::build_cheater(fixture, Lie::deepest(11));
    simulation.start_game(fixture, [&mut cheater, &mut Party::build_honest_challenger(fixture)]);

    let mut challenger = fixture.build_challenger(fixture.build_player());
    let mut kinds = Vec::new();
    for failing_index in 0..100 {
        let chain = UnreliableChain::new(&simulation, Some(failing_index));
        let result = challenger.take_move(&chain);
        assert_eq!(result.is_err(), chain.has_failed(), "read {failing_index}");
        match result {
            Ok(Some(next_move)) => kinds.push(next_move.kind),
            Ok(None) => break,
            Err(error) => assert!(matches!(error, GameError::Chain(_)), "{error}"),
        }
    }
    assert_eq!(kinds, [MoveKind::Forfeit, MoveKind::Select(StageId::FIRST)]);
}
