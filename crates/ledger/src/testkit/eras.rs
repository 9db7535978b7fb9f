//! The selection of an era in tests.

use core::fmt::Debug;

use tovana_protocol::{Era, EraParameters};

/// Returns the defaults of `era`.
pub fn build_test_era_parameters(era: Era) -> Option<EraParameters> {
    (era > Era::One).then(|| EraParameters::new(era.get_frozen_root()))
}

/// Runs a history in every era. Returns the result of era 1, and the result that all later eras
/// must share.
#[track_caller]
pub fn compare_eras<T: Debug + PartialEq>(run_history: impl FnMut(Era) -> T) -> [T; 2] {
    let [era_1, era_2, later_results @ ..] = Era::ALL.map(run_history);
    for result in later_results {
        assert_eq!(result, era_2, "a later era differs from era 2");
    }
    [era_1, era_2]
}
