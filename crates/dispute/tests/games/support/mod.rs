mod channel;
mod simulation;

pub use channel::{
    Fixture, PARAMETERS, build_ledger, get_claim_tree, get_claimant_keys, sign_repay,
};
pub use simulation::{Party, Simulation};
