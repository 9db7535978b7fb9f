//! Explicit-state models of Tovana's protocols, checked with [`stateright`].
//!
//! Each test target is one model. Its `BUILT` configuration is what the system implements, and
//! must satisfy every property. Each other configuration changes one decision, and must have a
//! counterexample, which shows both that the decision is needed and that the property can fail.
//!
//! Liveness is checked as a deadline: no block is mined while an honest transaction is due.

use std::fmt::Debug;
use std::hash::Hash;

use stateright::{Checker, Model};

/// Searches the whole state space.
///
/// # Panics
/// With a trace if an `always` property fails, or if a `sometimes` property never holds.
pub fn assert_properties_hold<M>(model: M)
where
    M: Model + Send + Sync + 'static,
    M::State: Clone + Debug + Hash + PartialEq + Send + Sync,
    M::Action: Clone + Debug + PartialEq + Send + Sync,
{
    let checker = model.checker().spawn_bfs().join();
    println!("{} states", checker.unique_state_count());
    checker.assert_properties();
}

/// Prints and returns a trace that violates the `always` property named `property`.
///
/// # Panics
/// If the property holds in the whole state space.
pub fn find_counterexample<M>(model: M, property: &'static str) -> Vec<M::Action>
where
    M: Model + Send + Sync + 'static,
    M::State: Clone + Debug + Hash + PartialEq + Send + Sync,
    M::Action: Clone + Debug + PartialEq + Send + Sync,
{
    let condition = stateright::HasDiscoveries::AnyOf([property].into());
    let checker = model.checker().finish_when(condition).spawn_bfs().join();
    let trace = checker.assert_any_discovery(property).into_actions();
    println!("{property} fails after {trace:?}");
    trace
}
