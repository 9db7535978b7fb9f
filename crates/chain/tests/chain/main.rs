//! The follower against a real base ledger node on loopback.

mod fixture;
mod follower;
mod interrupted_scan;
