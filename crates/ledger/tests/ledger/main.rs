//! Tests of both ledgers from the outside, on real files and real etcd processes.

#![allow(clippy::unwrap_used, reason = "a test's helpers fail the test")]

mod contract;
mod direct;
mod explained;
mod faults;
mod hubs;
mod owner;
mod progress;
mod rollback;
mod rot;
mod timing;
