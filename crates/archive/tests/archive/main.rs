//! The archive in real directories, and in a real S3 server.

mod chunks;
mod faults;
mod fixture;
mod runs;
mod s3;
