use tovana_protocol::{Amount, Digest, EraParameters, Genesis, GenesisError, Parameters};

use crate::samples;

#[test]
fn each_inequality_holds_at_its_bound_and_fails_past_it() {
    macro_rules! assert_minimum {
        ($name:ident, $minimum:expr) => {
            let validate = |$name| Parameters { $name, ..Parameters::default() }.validate();
            assert_eq!(validate($minimum), Ok(()));
            assert_eq!(validate($minimum - 1).unwrap_err().name, stringify!($name));
        };
    }
    assert_minimum!(confirmations, 6);
    assert_minimum!(fronting_timeout, 3);
    assert_minimum!(select_timeout, 7);
    assert_minimum!(inclusion_timeout, 2_640);
    assert_minimum!(certificate_lifetime, 2_641);
    assert_minimum!(cosigner_lease, 510);
    assert_minimum!(game_timeout, 1_776);
    assert_minimum!(reject_window, 690);
    assert_minimum!(claim_timeout, 3_240);
    assert_minimum!(epoch_length, 7);
    assert_minimum!(silence_timeout, 25);
}

#[test]
fn error_names_the_parameter_and_both_values() {
    let error = Parameters { claim_timeout: 65_536, ..Parameters::default() }.validate();
    assert_eq!(
        error.unwrap_err().to_string(),
        "parameter claim_timeout is 65536, but must be <= 65535 (the largest relative timelock)"
    );
}

#[test]
fn genesis_needs_distinct_members_in_both_roles() {
    assert_eq!(samples::build_genesis(64).validate(), Ok(()));
    for count in [0, 65] {
        let expected = GenesisError::OperatorCount(count.into());
        assert_eq!(samples::build_genesis(count).validate(), Err(expected));
    }
    let mut genesis = samples::build_genesis(4);
    genesis.members[1].claim_root = genesis.members[0].claim_root;
    assert_eq!(genesis.validate(), Err(GenesisError::DuplicateMember(genesis.members[1].address)));
    genesis.members.pop();
    assert_eq!(genesis.validate(), Err(GenesisError::WatcherCount(0)));
}

#[test]
fn each_inequality_of_era_2_is_checked() {
    let defaults = Parameters::default().extend_for_era_2();
    let validate = |parameters| {
        let era_2 = Some(EraParameters::new(Digest::ZERO));
        Genesis { parameters, era_2, ..samples::build_genesis(4) }.validate()
    };
    assert_eq!(validate(Parameters { cosigner_lease: 522, ..defaults }), Ok(()));
    for (name, parameters) in [
        ("cosigner_lease", Parameters { cosigner_lease: 521, ..defaults }),
        (
            "inclusion_timeout",
            Parameters { availability_window: 13, max_availability_delay: 1_321, ..defaults },
        ),
        (
            "certificate_lifetime",
            Parameters { certificate_lifetime: defaults.certificate_lifetime - 1, ..defaults },
        ),
        ("reject_window", Parameters { reject_window: defaults.reject_window - 1, ..defaults }),
        ("claim_timeout", Parameters { claim_timeout: defaults.claim_timeout - 1, ..defaults }),
        ("min_vault_amount", Parameters { max_vault_amount: Amount(9_999), ..defaults }),
    ] {
        assert_eq!(parameters.validate(), Ok(()));
        let message = validate(parameters).unwrap_err().to_string();
        assert!(message.contains(&format!("{name} is")), "{message}");
    }
}

#[test]
fn each_inequality_of_the_models_holds_at_its_bound_and_fails_past_it() {
    let defaults =
        Parameters { availability_window: 16, ..Parameters::default() }.extend_for_era_2();
    let find_violation = |[early_window, cosigner_lease, inclusion_timeout]: [u32; 3]| {
        let era = EraParameters { early_window, ..EraParameters::new(Digest::ZERO) };
        let parameters = Parameters { cosigner_lease, inclusion_timeout, ..defaults };
        parameters.validate_for_era_2(&era).err().map(|error| error.name)
    };
    let receipt_margin = defaults.availability_window * 5 / 4 + 480 + 750;
    for (values, expected) in [
        ([13, 522, receipt_margin + 1], None),
        ([12, 522, receipt_margin + 1], Some("early_window")),
        ([1_025, 522, receipt_margin + 1], Some("early_window")),
        ([13, 521, receipt_margin + 1], Some("cosigner_lease")),
        ([13, 522, receipt_margin], Some("inclusion_timeout")),
    ] {
        assert_eq!(find_violation(values), expected);
    }
}

/// Claims fill every block until the Forfeit, with one index in each group of the reject tree. The
/// real plan of Rejects then takes 2.26 slots for each.
#[test]
fn rejects_of_scattered_claims_are_in_time_only_in_era_2() {
    let is_in_time = |parameters: Parameters| {
        let forfeit_height = 2 * parameters.challenge_window + parameters.game_timeout;
        (1..=forfeit_height).all(|claim_height| {
            forfeit_height + claim_height * 226 / 100 < claim_height + parameters.claim_timeout
        })
    };
    let defaults = [Parameters::default(), Parameters::default().extend_for_era_2()];
    assert_eq!(defaults.map(is_in_time), [false, true]);
}

#[test]
fn demand_window_covers_an_absence_of_the_challenge_window() {
    let is_valid = |availability_window| {
        Parameters { availability_window, ..Parameters::default() }.validate_demand_window().is_ok()
    };
    assert_eq!([589, 590].map(is_valid), [false, true]);
}
