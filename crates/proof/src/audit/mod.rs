//! What an audit starts from, and the report that it ends in.

mod extract;
#[cfg(test)]
mod tests;

use std::collections::BTreeSet;

pub use extract::{Annex, Extract, ExtractPart, SignedExtract};
pub(crate) use extract::{ExtractUnderWay, PART_PATIENTS};
use serde::{Deserialize, Serialize};
use tamsin_founding::Trust;
use tamsin_protocol::governance::Record;
use tamsin_protocol::{Digest, Layout, Pseudonym, ShardHead, ShardId, SiteId};

use crate::explanation::{counted, timestamp};
use crate::invalid::require;
use crate::{Content, Explanation, Invalid};

/// What an auditor asks of a running site.
#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct Challenge {
    /// For the hub to sign.
    pub nonce: Digest,
    /// Whether loads are to wait until the next challenge, so that the files can be read at rest.
    pub pause_loads: bool,
}

/// The site's reply. Only the extract, and through it the annex, are more than the site's own word.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Statement {
    /// What the ledger has of the site.
    pub extract: SignedExtract,
    /// What goes with it.
    pub annex: Annex,
    /// The layout that the site contributes under. With any other, retraining would not agree.
    ///
    /// Earlier releases would misread the site's folder, and sign a report that accuses it. They
    /// demand this field under its former name, and so stop before they read anything.
    #[serde(rename = "site_layout", alias = "layout")]
    pub layout: Layout,
    /// The identity of the learner that it runs, which covers the hardware that it has pinned.
    pub learner: Digest,
    /// Whether the site had nothing left to train, purge or publish. A site that denies it can
    /// delay a verdict, and never make a check pass.
    pub settled: bool,
    /// Whether the site lists an audit's workers in the ledger. Stored reports of release d5d8d780 lack this.
    #[serde(default)]
    pub lists_runs: bool,
    /// Whether it also has the checkpoints of a layout that has not taken over. A site that claims this
    /// can have a check skipped, and never make one pass.
    #[serde(default)]
    pub has_waiting_layout: bool,
    /// The names of the readings that it finds in its `data/`. An audit of a copy is not among them.
    #[serde(default)]
    pub readings: Option<Vec<String>>,
}

/// The report of one site's audit.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct Report {
    /// How the shards were chosen.
    pub scope: Scope,
    /// Whether the members were retrained by the site's own worker, since the auditor brought none.
    /// That worker could give any checkpoint, so their agreement proves nothing.
    pub members_on_trust: bool,
    /// How the sites that are not founders joined.
    pub membership: Vec<Record>,
    /// A large or busy site takes more than one.
    pub readings: Vec<Reading>,
}

/// Which shards an audit retrains.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum Scope {
    /// Every one.
    All,
    /// Some, drawn at random.
    Sample,
    /// Those where this erasure's patient belongs.
    Erasure(Pseudonym),
    /// Every one of a removed hospital. The ledger has none of its checkpoints, so retraining shows
    /// only which files it may keep.
    Removed,
}

/// One scan of the site's files, set against the ledger.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct Reading {
    /// What the ledger had just before.
    pub extract: SignedExtract,
    /// What the files had.
    pub files: Files,
    /// The shards retrained from them.
    pub replays: Vec<Replay>,
    /// The name of the contribution that those make, if they are all the shards. A site that was
    /// not at rest has one only if it agrees.
    pub contribution: Option<Digest>,
}

/// What a site's files hold.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Files {
    /// Patients with records.
    pub patients: usize,
    /// Those of them whom the site has attested are gone.
    pub erased_patients: usize,
    /// Those of them who are not on its roster, so that no erasure would wait for it.
    pub unlisted_patients: usize,
    /// Bytes among the records that are not part of any patient's newest frame.
    pub stray_bytes: usize,
    /// Checkpoint files that retraining does not give; nothing where that cannot be judged. The
    /// audit of an erasure may have judged only those that the certificate names as retired.
    pub stray_checkpoints: Option<usize>,
    /// Files and folders that a site does not make, or that are not what their names say.
    pub unaccounted: Vec<String>,
    /// Files that could hide records in another form than the site stores them in.
    pub on_trust: Vec<String>,
    /// What members that serve while retraining had yet to catch up with, if anything.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub backlog: Option<Backlog>,
}

/// The patients who wait for the next member of their shard.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Backlog {
    /// Those who are erased, and not purged yet.
    pub unpurged: usize,
    /// Those who were loaded, and whom only the base has learned from.
    pub not_yet_learned: usize,
}

impl Backlog {
    fn explain(self) -> String {
        format!(
            "Its members serve while retraining. So that includes {} whose erasure is open, and {} \
             whom no member has learned from yet. The base was retrained without the erased, and a \
             member only with those whom the ledger still allowed it to have seen.",
            counted(self.unpurged, "patient"),
            counted(self.not_yet_learned, "patient")
        )
    }
}

/// One shard, retrained from nothing.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Replay {
    /// Which one.
    pub shard: ShardId,
    /// How many records it has.
    pub rows: u64,
    /// What that gave after as many slices as the site has committed to.
    pub head: ShardHead,
}

impl Files {
    /// What should not be there.
    pub fn faults(&self) -> Vec<String> {
        let findings = [
            (
                self.erased_patients,
                "patient",
                "whom it attested it had erased",
            ),
            (self.unlisted_patients, "patient", "not on its roster"),
            (
                self.stray_bytes,
                "byte",
                "that are no patient's present, intact records",
            ),
            (
                self.stray_checkpoints.unwrap_or(0),
                "checkpoint",
                "that its records do not give",
            ),
        ];
        let found = findings.into_iter().filter(|&(count, ..)| count > 0);
        let unaccounted = (!self.unaccounted.is_empty()).then(|| {
            format!(
                "Its folders hold what the audit cannot account for, which may have erased \
                 patients in it: {}.",
                listed(&self.unaccounted)
            )
        });
        found
            .map(|(count, noun, fault)| format!("Its files hold {} {fault}.", counted(count, noun)))
            .chain(unaccounted)
            .collect()
    }
}

/// The site chooses its files' names, so they are escaped for the terminal.
fn listed(names: &[String]) -> String {
    const SHOWN: usize = 20;
    let shown = names.iter().take(SHOWN);
    let list = Vec::from_iter(shown.map(|name| name.escape_debug().to_string())).join(", ");
    match names.len().saturating_sub(SHOWN) {
        0 => list,
        more => format!("{list} and {more} more that the report's file lists"),
    }
}

impl Reading {
    /// Whether the ledger has the very checkpoint that retraining gave.
    pub fn agrees(&self, replay: &Replay) -> bool {
        self.extract.extract.committed(replay.shard) == Some(replay.head)
    }

    fn faults(&self, scope: Scope) -> Vec<String> {
        if scope == Scope::Removed {
            return self.files.faults();
        }
        let differing = self.replays.iter().filter(|replay| !self.agrees(replay));
        let differs = |replay: &Replay| {
            format!(
                "{}: the checkpoint in the ledger is not the one that its records give.",
                replay.shard
            )
        };
        let mut faults: Vec<String> = differing.map(differs).collect();
        let included = self.extract.extract.slot.as_ref().map(|(name, _)| *name);
        if faults.is_empty()
            && self
                .contribution
                .is_some_and(|rebuilt| Some(rebuilt) != included)
        {
            faults.push(
                "Its contribution to the model is not the one that its checkpoints give.".into(),
            );
        }
        faults.extend(self.files.faults());
        faults
    }
}

impl Report {
    /// What came of the shards that the auditor retrained, or else of those left to the site's
    /// worker. Nothing if there are none.
    fn explain_retraining(&self, by_sites_worker: bool) -> Option<String> {
        let is_meant = |replay: &&Replay| {
            let is_member = matches!(replay.shard, ShardId::Member(_));
            (self.members_on_trust && is_member) == by_sites_worker
        };
        let replays = || {
            let all = self.readings.iter().flat_map(|reading| &reading.replays);
            all.filter(is_meant)
        };
        let agreeing = self.readings.iter().flat_map(|reading| {
            let meant = reading.replays.iter().filter(is_meant);
            meant.filter(|replay| reading.agrees(replay))
        });
        // The base has the same records as the members.
        let records = |of_base: bool| {
            (replays().filter(|it| matches!(it.shard, ShardId::Base(_)) == of_base))
                .fold(0, |sum: usize, it| sum.saturating_add(it.rows as usize))
        };
        let chosen = match self.scope {
            Scope::All | Scope::Removed => "all of them".into(),
            Scope::Sample => "drawn at random".into(),
            Scope::Erasure(id) => format!("where the patient of erasure {id} belongs"),
        };
        let (count, agreeing) = (replays().count(), agreeing.count());
        let records = counted(records(true).max(records(false)), "record");
        let noun = match (self.members_on_trust, by_sites_worker) {
            (false, _) => "shard",
            (true, false) => "base shard",
            (true, true) => "member",
        };
        let shards = counted(count, noun);
        (count > 0).then(|| {
            if by_sites_worker {
                format!(
                    "The site's own worker retrained {shards} ({chosen}), on {records}, and gave \
                     the ledger's checkpoint for {agreeing}. A dishonest worker could do that and \
                     still have used an erased patient. To check the members, bring the learner \
                     with `tamsin audit --worker COMMAND`."
                )
            } else if self.scope == Scope::Removed {
                format!(
                    "Retrained {shards} ({chosen}) from nothing, on {records}, to learn which \
                     checkpoints it may keep. The ledger has none of its in the model."
                )
            } else {
                format!(
                    "Retrained {shards} ({chosen}) from nothing, on {records}: {agreeing} gave the \
                     very checkpoint that the ledger has."
                )
            }
        })
    }

    fn explain(&self, site: SiteId, last: &Reading) -> Explanation {
        let faults = |reading: &Reading| reading.faults(self.scope);
        let mut checked: Vec<String> = self.readings.iter().flat_map(faults).collect();
        let favourable = checked.is_empty();
        checked.extend(self.explain_retraining(false));
        let mut trusted = Vec::from_iter(self.explain_retraining(true));
        trusted.extend([
            format!(
                "The auditor ran an unchanged tamsin. It signs with {site}'s key, so take this \
                 file from the auditor."
            ),
            format!("{site} has no records or checkpoints outside its data folder and its mirror."),
        ]);
        trusted.push(
            "The records filed under a patient are that patient's own. What the site authenticates \
             with its own key and training does not read (the notes beside a patient's records, \
             and the labels of checkpoints) hides no records."
                .into(),
        );
        let is_removed = self.scope == Scope::Removed;
        if self.scope != Scope::All && !is_removed {
            trusted.push("Any shard that was not retrained is what its records give.".into());
        }
        if !last.files.on_trust.is_empty() {
            trusted.push(format!(
                "Its bookkeeping hides no records or checkpoints in a form that the audit does not \
                 know: {}.",
                listed(&last.files.on_trust)
            ));
        }
        if favourable {
            let patients = counted(last.files.patients, "patient");
            checked.push(format!(
                "Its record files hold {patients}, all filed under identifiers that are on its \
                 roster and that it has not erased, and no superseded records or other bytes."
            ));
            checked.extend(last.files.backlog.map(Backlog::explain));
            let compared_checkpoints = last.files.stray_checkpoints.is_some();
            let is_of_erasure = matches!(self.scope, Scope::Erasure(_));
            let of_certificate = is_of_erasure.then_some((
                compared_checkpoints,
                "It has kept no checkpoint that the certificate names as retired, unless its present \
                 records give that checkpoint too.",
            ));
            let extras = [
                (
                    last.contribution.is_some() || is_removed,
                    match is_removed {
                        true => "It has no contribution to the model.",
                        false => "Its contribution to the model is made of those checkpoints.",
                    },
                ),
                (
                    compared_checkpoints && !is_of_erasure,
                    "It has kept no retired checkpoint.",
                ),
            ];
            for (is_checked, claim) in of_certificate.into_iter().chain(extras) {
                // Each compares with the checkpoints that retraining gave.
                let list = if is_checked && !self.members_on_trust {
                    &mut checked
                } else {
                    &mut trusted
                };
                list.push(claim.into());
            }
        }
        let Extract { head, time_ms, .. } = last.extract.extract;
        checked.push(format!(
            "A hub signed what the ledger had of {site} at entry {}, {}.",
            head.size,
            timestamp(time_ms)
        ));
        let is_thorough =
            (last.contribution.is_some() || is_removed) && last.files.stray_checkpoints.is_some();
        let checks_skipped = favourable && (self.scope == Scope::All || is_removed) && !is_thorough;
        let verdict = if favourable && self.members_on_trust {
            format!(
                "Passed in part: nothing differs at {site}, but its members are taken on trust."
            )
        } else if checks_skipped && is_removed {
            format!(
                "Passed in part: nothing erased was found at {site}, which was removed, but the \
                 audit could not judge all its checkpoints. That takes one reading."
            )
        } else if favourable && is_removed {
            format!("Passed: {site}, which was removed, has kept nothing of an erased patient.")
        } else if checks_skipped {
            format!(
                "Passed in part: every shard agrees at {site}, but the audit could not judge all \
                 its checkpoints and its contribution. That takes one reading of a site that is at \
                 rest and has no candidate or waiting layout."
            )
        } else if favourable && self.scope == Scope::All {
            format!("Passed: every bit agrees at {site}.")
        } else if favourable {
            format!("Passed: every bit agrees at {site}, in the shards that were retrained.")
        } else {
            format!("FAILED: {site} did not pass its audit.")
        };
        Explanation {
            erasure: None,
            verdict,
            checked,
            trusted,
            silent: Vec::new(),
            silent_members: Vec::new(),
            recovered: false,
            identifiers_remain: false,
            addenda_open: false,
            unsure_sites: Vec::new(),
            completion_on_trust: false,
            members_on_trust: self.members_on_trust,
            checks_skipped,
            favourable,
        }
    }
}

impl Content for Report {
    const FORMAT: &str = "tamsin audit 2";

    fn membership(&self) -> &[Record] {
        &self.membership
    }

    fn claims_removal(&self) -> bool {
        self.scope == Scope::Removed
    }

    fn check(&self, issuer: SiteId, trust: &Trust) -> Result<Explanation, Invalid> {
        let last = self
            .readings
            .last()
            .ok_or(Invalid::Unproven("anything was audited"))?;
        for Reading { extract, .. } in &self.readings {
            require(
                extract.is_genuine(trust),
                Invalid::Unproven("a hub signed the digests it compares with"),
            )?;
            require(
                extract.extract.site == issuer,
                Invalid::Unproven("those digests are the audited site's"),
            )?;
            require(
                self.scope != Scope::Removed || extract.extract.slot.is_none(),
                Invalid::Unproven("the removed hospital is out of the model"),
            )?;
        }
        let explanation = self.explain(issuer, last);
        let retrained: BTreeSet<ShardId> = self
            .readings
            .iter()
            .flat_map(|reading| &reading.replays)
            .map(|it| it.shard)
            .collect();
        let shards = last
            .extract
            .extract
            .slot
            .as_ref()
            .map_or(0, |(_, manifest)| manifest.heads().count());
        let covered =
            !retrained.is_empty() && (self.scope != Scope::All || retrained.len() == shards);
        require(
            covered || !explanation.favourable,
            Invalid::Unproven("every shard in its scope was retrained"),
        )?;
        Ok(explanation)
    }
}
