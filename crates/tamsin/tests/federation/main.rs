//! Tests of whole federations: real processes, sockets and disks, seen from outside. One module for
//! each topic.
#![allow(clippy::unwrap_used, reason = "a test's helpers fail the test")]

mod access;
mod approvals;
mod audits;
mod authors;
mod base;
mod bounds;
mod certificates;
mod changeover;
mod columns;
mod command_line;
mod depleted;
mod doubtful_numbers;
mod drafts;
mod empty_hours;
mod erasure;
mod exactness;
mod examples;
mod failures;
mod fhir;
mod fhir_increments;
mod handover;
mod history;
mod http;
mod hub_database;
mod hub_disks;
mod hub_office;
mod identifiers;
mod interface;
mod intruders;
mod joining;
mod keepers;
mod keys;
mod leases;
mod links;
mod members_apart;
mod membership;
mod office;
mod own_hospital;
mod recovery;
mod registers;
mod reprieves;
mod resharding;
mod scoring;
mod sealing;
mod secrecy;
mod set_aside;
mod sharing;
mod shelves;
mod slow_clients;
mod standby;
mod succession;
mod support;
mod traces;
mod unruly;
mod unsound;
mod up;
mod warnings;
mod weights;
mod whole_stays;
mod workers;
mod worth;

/// The binary under test.
const TAMSIN: &str = env!("CARGO_BIN_EXE_tamsin");
