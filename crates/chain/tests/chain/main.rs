//! The follower and the broadcaster against a real base ledger node on loopback.

mod broadcaster;
mod fixture;
mod follower;
mod interrupted_scan;
