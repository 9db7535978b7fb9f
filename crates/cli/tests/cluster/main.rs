//! Tests on real processes. They share one binary, so that they link once and take turns.

mod access_control;
mod availability;
mod bench;
mod chaos;
mod collusion;
mod crash_recovery;
mod deployment;
mod deposits;
mod dispute_delays;
mod dispute_steps;
mod disputes;
mod forced_exit;
mod hostile_peer;
mod late_checkpoint;
mod membership;
mod payout_network;
mod payout_races;
mod remittance;
mod spare_connector;
mod stranger;
mod support;
mod upgrade;
mod wallet;
mod wallet_user;
mod watcher_disk_loss;
