//! Runs signers and coordinators against each other, with no network.

mod cluster;
mod faulty_coordinator;
mod faulty_signer;
mod invalid_deposit;
mod joint;
mod mutated_message;
mod permits;
mod signer_checks;
mod simulation;
mod spends;
