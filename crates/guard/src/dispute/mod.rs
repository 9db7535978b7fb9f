//! The node's part in disputes.
//!
//! | Service | Side | Duty |
//! |---|---|---|
//! | `channel-opener` | challenger | keeps a channel, and spares, against each claimant |
//! | `reject-prefetcher` | challenger | collects each channel's Reject signatures ahead of the vaults, and deletes those of spent ones |
//! | `challenger` | challenger | plays against a claimant that made a false claim, then rejects |
//! | `lender` | challenger | lends spare channels against a bond, and settles the bond |
//! | `channel-announcer` | standing watcher | makes every signer require its Reject signatures |
//! | `channel-relay` | signer | repeats a standing watcher's refused call, and excludes the refuser |
//! | `channel-acceptor` | claimant | answers channel setup, and signs Rejects |
//! | `defender` | claimant | defends itself against a Challenge |
//! | `channel-backup` | both | stores channel data on peers, and recovers it |
//! | `channel-pruner` | both | deletes finished channels |
//! | `root-recovery` | challenger | finds the bonded roots of a lost disk on the chain |
//! | `label-holder` | operator | stores the labels of Asserts that a challenger answers before finality |
//! | `dispute-index` | anyone | shows each game on the chain |
//!
//! The decisions are state machines: [`setup::ChannelSetup`], and those of [`tovana_dispute`].
//! Only channels and those labels are stored. The rest of a game is read from the finalized chain,
//! so a service that restarts at any point makes the same moves again.

mod acceptor;
pub(crate) mod announcer;
pub(crate) mod backup;
mod borrower;
mod calls;
mod chain_view;
mod challenger;
mod claimant;
mod coverage;
mod exposure;
mod failures;
mod fair_queue;
mod fee_reserve;
mod games;
mod guarding;
mod index;
pub(crate) mod labels;
mod lender;
mod live_pages;
pub(crate) mod loan;
pub(crate) mod messages;
mod monitor;
mod opener;
pub mod overview;
mod prefetcher;
mod priority;
mod pruner;
mod records;
pub(crate) mod rejects;
pub(crate) mod relay;
mod roles;
mod root_bonds;
mod root_recovery;
mod seed_cipher;
pub mod setup;
mod spare_refusals;
mod store;
mod tasks;
mod unrecorded_bonds;

pub(crate) use acceptor::get_unsigned_reject_index;
pub use borrower::{BORROWER_SERVICES, BorrowerEvent, challenge_claim};
pub use chain_view::{BaseChain, ChainView};
pub use challenger::play_challenger;
pub use claimant::build_claimant_service;
pub use coverage::{
    CoverageError, check_coverage, list_accepted, list_required, wait_until_covered,
};
pub(crate) use fair_queue::build_blocking_route;
pub use fee_reserve::compute_dispute_capital;
pub use games::{build_move_broadcast, build_reject_broadcast, sum_unsent_weights};
pub use labels::{LabelTracker, StoreLabels, insert_labels, read_labels};
pub use monitor::{ClaimantMonitor, MonitorAction, NodeState};
pub use records::{
    AcceptedChannel, Channel, ChannelKind, ChannelReceipt, HeldChannel, REPLACEMENT_AGE_BLOCKS,
};
pub(crate) use roles::list_signers;
pub use root_bonds::holds_bonds;
pub use store::Channels;
use tovana_circuit::Player;

use crate::{Guard, Service};

pub(crate) fn build_services(guard: &Guard) -> Vec<Service> {
    vec![
        opener::build_service(guard),
        prefetcher::build_service(),
        Service::from_routes("reject-server", rejects::build_routes(guard)),
        challenger::build_service(guard),
        lender::build_service(guard),
        announcer::build_service(guard),
        relay::build_service(guard),
        acceptor::build_service(guard),
        build_claimant_service(|guard, statement| {
            Player::new(statement, guard.settlement.get_prover(&statement))
        }),
        backup::build_service(guard),
        Service::from_task("channel-pruner", pruner::prune_channels),
        Service::from_task("root-recovery", root_recovery::recover_roots),
        labels::build_service(guard),
        index::build_service(guard),
        Service::from_task("fee-reserve", fee_reserve::watch_fee_reserve),
    ]
}
