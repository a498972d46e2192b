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
    /// A storm, after which its certificates are fetched and verified
    Certificates,
    /// Steady erasures, while each hub in turn is killed
    HubsKilled,
    /// Steady erasures, while each hub in turn is paused
    HubsPaused,
    /// Steady erasures, while each hub in turn is cut off
    HubsCut,
    /// Steady erasures, while all hubs are killed at once
    HubsAway,
    /// Steady erasures, while a hub loses its disk and returns over a link of 10 Mbit/s
    HubEmptied,
    /// Steady erasures, while the leading hub is stopped cleanly and started again
    LeaderRestarted,
    /// Steady erasures, while the last site is stopped cleanly and started again
    SiteRestarted,
    /// Steady erasures, while the last site is cut off
    SiteCut,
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
    /// Those that run when none is named. The others take minutes together.
    pub const USUAL: [Self; 8] = [
        Self::Single,
        Self::Storm,
        Self::Concentrated,
        Self::Bursts,
        Self::Trickle,
        Self::HospitalDown,
        Self::HubKilled,
        Self::Serving,
    ];

    /// What this scenario needs and `subject` lacks, if anything.
    pub fn unmet_need(self, subject: Subject) -> Option<&'static str> {
        let cluster = match (self, subject) {
            (Self::Single | Self::Storm | Self::Concentrated, _)
            | (Self::Bursts | Self::Trickle | Self::Serving, _) => return None,
            (_, Subject::Remote(_)) => {
                return Some("a federation that the benchmark starts itself");
            }
            (_, Subject::Local(cluster)) => cluster,
        };
        match self {
            Self::HospitalDown | Self::SiteRestarted | Self::SiteCut
                if cluster.spec().sites < 2 =>
            {
                Some("two sites")
            }
            Self::HubKilled | Self::HubEmptied if cluster.spec().hubs < 3 => Some("three hubs"),
            Self::HubsCut | Self::HubEmptied | Self::SiteCut if cluster.network().is_none() => {
                Some("--network")
            }
            _ => None,
        }
    }
}
