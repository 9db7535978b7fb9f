mod channel;
mod simulation;
mod unreliable_chain;

pub use channel::{
    Fixture, PARAMETERS, build_ledger, compute_urgency, get_claim_tree, get_claimant_keys,
    sign_repay,
};
pub use simulation::{Party, Simulation};
pub use unreliable_chain::UnreliableChain;
