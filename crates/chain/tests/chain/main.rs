//! The follower against a real base ledger node on loopback.

mod fixture;
mod follower;
mod halt;
mod interrupted_scan;
mod lag;
mod repair;
