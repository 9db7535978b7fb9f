//! The archive in real directories, and in a real S3 server.

mod chunks;
mod copies;
mod faults;
mod fixture;
mod locations;
mod runs;
mod s3;
