//! The ways in which erasures arrive.

use std::fmt;

use serde::Serialize;

use super::Subject;

/// One part of the benchmark.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, clap::ValueEnum)]
#[serde(rename_all = "kebab-case")]
pub enum Scenario {
    /// One erasure at a time, each sent when the last is complete
    Single,
    /// A storm in one request, of patients picked at random
    Storm,
    /// A storm in the fewest shards that leaves each of them half of its patients
    Concentrated,
    /// A storm while predictions come ten times as fast for a quarter of each second
    Bursts,
    /// As many as a storm, sent one by one over a set time to all sites
    Trickle,
    /// A storm, with one hospital killed just before it
    HospitalDown,
    /// A storm, with the leading hub killed as soon as it has acknowledged it
    HubKilled,
    /// No erasures: as many predictions as one site can answer, against the processor time it takes
    Serving,
}

impl fmt::Display for Scenario {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        f.write_str(
            clap::ValueEnum::to_possible_value(self)
                .ok_or(fmt::Error)?
                .get_name(),
        )
    }
}

impl Scenario {
    /// What this scenario needs and `subject` lacks, if anything.
    pub fn unmet_need(self, subject: Subject) -> Option<&'static str> {
        match (self, subject) {
            (Self::HospitalDown | Self::HubKilled, Subject::Remote(_)) => {
                Some("nodes of its own to kill")
            }
            (Self::HospitalDown, Subject::Local(cluster)) if cluster.spec().sites < 2 => {
                Some("two sites")
            }
            (Self::HubKilled, Subject::Local(cluster)) if cluster.spec().hubs < 3 => {
                Some("three hubs")
            }
            _ => None,
        }
    }
}
