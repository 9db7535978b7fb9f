//! The selection of a guest image by `program_root`.

use tovana_ledger::testkit::TestNetwork;
use tovana_protocol::{
    Digest, ERA_2_PROGRAM_ROOT, ERA_3_PROGRAM_ROOT, Era, EraParameters, Fees, Genesis, Parameters,
};
use tovana_prover::{
    build_era_parameters, build_next_era_parameters, find_network_program, get_era_program,
};

fn find_root(program_root: Option<Digest>) -> Result<Digest, String> {
    let genesis = Genesis {
        era_2: program_root.map(EraParameters::new),
        ..TestNetwork::from_era(Era::One, Parameters::default(), 1, 1).genesis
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
fn era_2_image_has_the_released_root() {
    let expected = "3e5a09f0deb31457d057c6f2d95a4d08635f2fe2b43432673a1a6aaeb0cbf4c0";
    assert_eq!(get_era_program(Era::Two).get_root().to_string(), expected);
    assert_eq!(find_root(Some(ERA_2_PROGRAM_ROOT)), Ok(expected.parse().unwrap()));
}

#[test]
fn era_3_image_has_the_released_root() {
    let expected = "fa0d7d7008bad95056e693ba4dbe364538455b18330790498ffcc173d30a8671";
    assert_eq!(get_era_program(Era::Three).get_root().to_string(), expected);
    assert_eq!(find_root(Some(ERA_3_PROGRAM_ROOT)), Ok(expected.parse().unwrap()));
}

#[test]
fn each_era_has_a_root_of_its_own_that_selects_its_rules_and_its_image() {
    for era in Era::ALL {
        let (era_parameters, root) = (build_era_parameters(era), get_era_program(era).get_root());
        assert_eq!(Era::from_parameters(era_parameters.as_ref()), era);
        assert_eq!(find_root(era_parameters.map(|it| it.program_root)), Ok(root));
        assert_eq!(era.get_frozen_root(), root);
    }
}

#[test]
fn upgrades_go_through_each_era_and_keep_the_fees() {
    let [era_1, era_2, era_3] = Era::ALL.map(build_era_parameters);
    assert_eq!(Some(build_next_era_parameters(era_1, Era::Three)), era_2);
    let [era_2, era_3] =
        [era_2, era_3].map(|it| EraParameters { fees: Fees::default(), ..it.unwrap() });
    assert_eq!(build_next_era_parameters(Some(era_2), Era::Three), era_3);
    for current in [era_2, era_3] {
        assert_eq!(build_next_era_parameters(Some(current), Era::Two), current);
    }
}

#[test]
fn unknown_program_error_names_the_expected_and_the_available_roots() {
    let unknown = Digest([9; 32]);
    let message = find_root(Some(unknown)).unwrap_err();
    for root in Era::ALL.map(|era| get_era_program(era).get_root()).into_iter().chain([unknown]) {
        assert!(message.contains(&root.to_string()), "{message}");
    }
}
