//! The selection of a guest image by `program_root`.

use tovana_ledger::testkit::TestNetwork;
use tovana_protocol::{Digest, ERA_1_PROGRAM_ROOT, Era, EraParameters, Genesis, Parameters};
use tovana_prover::{find_network_program, get_era_program};

fn find_root(program_root: Option<Digest>) -> Result<Digest, String> {
    let genesis = Genesis {
        era_2: program_root.map(EraParameters::new),
        ..TestNetwork::from_parameters(Parameters::default(), 1, 1).genesis
    };
    find_network_program(&genesis).map(|it| it.get_root()).map_err(|error| error.to_string())
}

#[test]
fn era_1_image_has_the_released_root() {
    let expected = "de4c12d8b0f0f36820091a5d7e15fabcd4e260a79f2ff0eb1a0decd065f780de";
    assert_eq!(get_era_program(Era::One).get_root().to_string(), expected);
    assert_eq!(find_root(None), Ok(expected.parse().unwrap()));
}

#[test]
fn era_2_genesis_selects_the_image_that_it_names() {
    let root = get_era_program(Era::Two).get_root();
    assert_ne!(root, ERA_1_PROGRAM_ROOT);
    assert_eq!(find_root(Some(root)), Ok(root));
}

#[test]
fn unknown_program_error_names_the_expected_and_the_available_roots() {
    let unknown = Digest([9; 32]);
    let message = find_root(Some(unknown)).unwrap_err();
    for root in Era::ALL.map(|era| get_era_program(era).get_root()).into_iter().chain([unknown]) {
        assert!(message.contains(&root.to_string()), "{message}");
    }
}
