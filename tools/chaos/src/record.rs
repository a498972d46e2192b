//! Everything that clients sent and got back, and the faults meanwhile: a file of one JSON
//! [`Event`] a line.

use std::fs::File;
use std::io::{BufRead, BufReader};
use std::path::Path;

use anyhow::{Context, Result, ensure};
use serde::{Deserialize, Serialize};
use tamsin_client::shapes::{Contribution, LoadReply, Placement, Receipt, State, Status, Version};
use tamsin_protocol::{Digest, Pseudonym};

pub(crate) const FORMAT: u32 = 2;

/// Microseconds since 1970, counted from the run's start on one clock that never jumps.
pub type Micros = u64;

/// Later than anything in a record.
pub const NEVER: Micros = Micros::MAX;

/// A site's number, counted from 1.
pub type Site = usize;

/// From just before a request was sent until just after its reply came, or the length of a fault.
#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
pub struct Span(pub Micros, pub Micros);

/// A synthetic patient.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum Patient {
    /// Loaded and trained on before the record began. If each hospital has its own id for them,
    /// those were linked by then, and a site is asked about them by its own.
    Enrolled(u32),
    /// One id, given out during the run. A link may say that several are one person.
    Arrival(u32),
    /// Known to no hospital.
    Stranger(u32),
}

/// One line of the record. Their order means nothing, so faults injected from outside can be
/// appended.
#[derive(Clone, Debug, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
#[allow(clippy::large_enum_variant, reason = "nearly every one is a call")]
pub enum Event {
    /// The version of this file's format.
    Format(u32),
    /// What a site held when all had settled, before any fault.
    Census(Census),
    /// The learner's members tell whom they have seen.
    Telltale(Telltale),
    /// A standby model of this version was installed at this site, before any fault.
    Standby(Site, Digest),
    /// A request to a site, and its reply.
    Call(Site, Span, Exchange),
    /// A fault.
    Outage(Outage),
    /// The ledger lost entries, and was recovered.
    Rollback(Rollback),
    /// An operator changed the model or the membership, to this. The first is how the federation
    /// began.
    Change(Span, Arrangement),
    /// A node was started with a bit flipped in a file that it trusts.
    Damaged(Damaged),
    /// Something that the documents tell an operator to do did not succeed, or a node ended by
    /// itself.
    Stuck(String),
    /// From this moment on, nothing is broken, and the federation has had its time to recover.
    Healed(Micros),
    /// What a copy that never held the erased patients answered to each question, as a batch.
    /// They are by site, from site 1, and a removed site has none.
    Twin(Vec<Vec<Answer>>),
}

/// What a site held at the start.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Census {
    /// Which site.
    pub site: Site,
    /// How many patients.
    pub patients: u64,
    /// Where it keeps those whom the run may erase.
    pub placed: Vec<(Patient, Placement)>,
}

/// How a learner whose members tell whom they have seen was set up.
#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
pub struct Telltale {
    /// Where its members serve.
    pub members: Members,
    /// Until then, every site had trained on all its records, and nothing was written or broken.
    pub settled_until: Micros,
}

/// Where a hospital's members serve.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize, clap::ValueEnum)]
#[serde(rename_all = "snake_case")]
pub enum Members {
    /// At every hospital
    Shared,
    /// Only at their own
    AtHome,
}

/// A fault, as whoever injected it knows it.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Outage {
    /// The heading under which its cost is reported.
    pub kind: String,
    /// It was in force for at least this long.
    pub span: Span,
    /// The sites that were stopped, frozen or cut off throughout.
    pub down: Vec<Site>,
    /// What those sites' disks came back as.
    #[serde(default)]
    pub disk: Disk,
}

/// What a fault did to a site's records.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum Disk {
    /// Whatever was synced is still there.
    #[default]
    Intact,
    /// Replaced by a copy that was made since the census.
    OldCopy,
    /// All is gone.
    Emptied,
    /// Bits have flipped in them.
    Rotten,
}

/// Every hub came back empty or as an old copy, and an operator ran `tamsin recover`.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Rollback {
    /// The hubs kept all that clients knew before this began, and nothing that was sent after it
    /// ended.
    pub backup: Span,
    /// When the hubs were started on those disks.
    pub at: Micros,
    /// When `tamsin recover` had succeeded.
    pub recovered: Micros,
    /// The site that it went on without, and from when that was started again until it was
    /// recovered too.
    pub without: Option<(Site, Span)>,
}

/// The model and the membership in force.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Arrangement {
    /// The model specs.
    pub models: Models,
    /// The hospitals.
    pub sites: Sites,
}

/// The names of a federation's model specs.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Models {
    /// What predictions come from.
    pub serving: Digest,
    /// What trains beside it.
    pub candidate: Option<Digest>,
}

/// Every hospital that was ever admitted, in order.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Sites {
    /// Those that still belong.
    pub members: Vec<Site>,
    /// The others.
    pub removed: Vec<Site>,
}

/// One run of a node with a damaged file.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Damaged {
    /// Such as `site-3`.
    pub node: String,
    /// Such as `pseudonym.key`.
    pub file: String,
    /// From its start until it had ended.
    pub span: Span,
    /// What it logged, if it ended by itself.
    pub refusal: Option<String>,
}

/// Where a site said that an erasure stands.
#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
pub struct Standing {
    /// Its state.
    pub state: State,
    /// In milliseconds on a hub's clock, so they compare only with each other.
    pub purged_at: Option<u64>,
    /// Likewise.
    pub completed_at: Option<u64>,
}

/// A request and its reply.
#[derive(Clone, Debug, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
#[allow(
    clippy::large_enum_variant,
    reason = "the judges match on a status in place"
)]
pub enum Exchange {
    /// One of a fixed list of stays, asked about singly or as a batch.
    Predict(usize, Reply<Answer>),
    /// The same, if the reply had the warning of a standby model.
    Standby(usize, StandbyAnswer),
    /// For each patient, the risks of two stays that only a member which has seen that patient can
    /// tell apart.
    Probe(Vec<Patient>, Reply<Vec<[f64; 2]>>),
    /// Records.
    Load(Delivery, Reply<LoadReply>),
    /// Patients to erase, and the state to wait for.
    Erase(Vec<Patient>, State, Reply<Vec<Receipt>>),
    /// The states of erasures, by either route. `None` is an unknown id.
    Lookup(Vec<Pseudonym>, Reply<Vec<Option<Standing>>>),
    /// The sites that an erasure waits for.
    WaitingFor(Pseudonym, Reply<Vec<Site>>),
    /// An erasure's state, and what it found.
    Outcome(Pseudonym, Reply<(State, Option<Outcome>)>),
    /// These are one person, says a client that may erase. If the link is late, it approves the draft too.
    Link([Patient; 2], Reply<()>),
    /// The same from a client that may not, and whether the site made a draft of it. Only the first
    /// is erased beforehand.
    LinkOnly([Patient; 2], Reply<bool>),
    /// The erasures to which the site's drafts are linked.
    Drafts(Reply<Vec<Pseudonym>>),
    /// They are not one person after all.
    Withdraw([Patient; 2], Reply<()>),
    /// The model specs in force.
    Models(Reply<Models>),
    /// The membership in force.
    Sites(Reply<Sites>),
    /// An erasure's certificate, or why `tamsin verify` would refuse it.
    Certificate(Pseudonym, Reply<Result<Certified, String>>),
    /// Whether the site holds each of these patients.
    Placements(Vec<Patient>, Reply<Vec<bool>>),
    /// The site's view of itself.
    Status(Reply<Status>),
    /// What a version is made of.
    Version(Digest, Reply<Version>),
    /// The checkpoints behind a contribution.
    Contribution(Digest, Reply<Contribution>),
}

/// How a request ended.
#[derive(Clone, Debug, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum Reply<T> {
    /// It succeeded.
    Ok(T),
    /// With this HTTP status and problem type.
    Refused(u16, String),
    /// No whole reply came, so it may or may not have been carried out.
    Silence,
    /// The reply had the wrong shape.
    Garbled(String),
}

/// What a complete erasure found.
#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum Outcome {
    /// Some hospital held the person.
    Erased,
    /// None held any of their ids.
    NotFound,
    /// None was known to, and an addendum says that one has turned up.
    FoundLater,
}

/// A prediction.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Answer {
    /// The version that it carried.
    pub version: Digest,
    /// For the stay's last hours: one, or all of them.
    pub risks: Vec<f64>,
}

/// A prediction that says that it comes from a standby model.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct StandbyAnswer {
    /// Its version and risks.
    pub answer: Answer,
    /// A single one had no shards serving, and a batch's warning was about every row.
    pub is_wholly_marked: bool,
}

/// Why records were sent.
#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum Delivery {
    /// A stay that is new, or has new values, or its next hours.
    Fresh(Patient),
    /// A stay exactly as this site last confirmed it.
    Repeat(Patient),
    /// A stay of a patient whose erasure was acknowledged.
    Erased(Patient),
    /// Many stays again, because the site said that it lacked some.
    Resend,
    /// Many stays of patients whom nobody will erase, with every hour and correction that this site
    /// confirmed.
    Probe,
}

/// What a valid certificate says.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Certified {
    /// The erasure.
    pub id: Pseudonym,
    /// The sites that attested.
    pub holders: Vec<Site>,
    /// The sites that its addenda name.
    #[serde(default)]
    pub late_holders: Vec<Site>,
    /// The checkpoints that they deleted.
    pub retired: Vec<Digest>,
    /// It says that the ledger lost entries, and that there may have been other holders.
    #[serde(default)]
    pub recovered: bool,
}

/// The number in a name such as `site-3`.
pub(crate) fn site_number(node: &str) -> Option<Site> {
    node.strip_prefix("site-")?.parse().ok()
}

/// Reads a whole record.
pub fn read(path: &Path) -> Result<Vec<Event>> {
    let file = File::open(path).with_context(|| format!("cannot read {}", path.display()))?;
    let parse = |(index, line): (usize, std::io::Result<String>)| {
        let place = || format!("line {} of {} is not an event", index + 1, path.display());
        let event = serde_json::from_str(&line?).with_context(place)?;
        if let Event::Format(format) = event {
            ensure!(
                format == FORMAT,
                "{} has format {format}; this release reads {FORMAT}",
                path.display()
            );
        }
        Ok(event)
    };
    BufReader::new(file)
        .lines()
        .enumerate()
        .map(parse)
        .collect()
}
