//! Audits a site that keeps working.
//!
//! Agreement needs no care: if retraining gives the ledger's digest, the ledger's checkpoint is
//! right. A difference may only mean that records changed during the reading, so it counts only if
//! the site was *at rest*: settled on the same commitments before and after. Otherwise that shard
//! is read again.
//!
//! Being at rest is the site's own word, so it never decides whether a check is made. Where something
//! differs at a site that denies it, the audit gives no verdict or a pass in part.
//!
//! Where members serve while retraining, a site is seldom at rest and need not be. It keeps the records
//! of everyone whom its members and runs have seen, so the audit can repeat both.

use std::collections::BTreeSet;
use std::sync::Arc;
use std::time::{Duration, Instant};

use anyhow::{Context, Result, ensure};
use indicatif::ProgressBar;
use tamsin_client::{Client, retry};
use tamsin_learn::budget;
use tamsin_node::SiteConfig;
use tamsin_proof::audit::{
    Annex, Backlog, Challenge, Files, Reading, Replay, Report, Scope, Statement,
};
use tamsin_protocol::{Digest, Layout, Pseudonym, ShardId};
use tamsin_unlearn::{Inspection, Retrained, TrainingPlan};
use tamsin_worker::{Custody, Launch};

use super::retraining::retrain_all;
use super::survey::Survey;
use crate::exit::Exit;
use crate::target::PATIENCE;

/// One reading keeps about this many records in memory, or else one shard.
const READING_ROWS: u64 = 5_000_000;

/// Beside those of its member, a shard may have the checkpoints of a run and of the one that overwrites it.
const RUNS_ON_DISK: usize = 2;

/// Which shards to retrain.
pub enum Choice {
    All,
    Sample(usize),
    Erasure {
        id: Pseudonym,
        /// Where this site had the person, or would have had them. Nothing if the certificate cannot tell.
        identifiers: Option<BTreeSet<Pseudonym>>,
        retired: BTreeSet<Digest>,
    },
}

impl Choice {
    fn shards(&self, plan: &TrainingPlan) -> Result<(Scope, Vec<ShardId>)> {
        let mut all = plan.shards();
        Ok(match *self {
            Self::All => (Scope::All, all),
            Self::Erasure {
                id,
                identifiers: None,
                ..
            } => (Scope::Erasure(id), all),
            Self::Erasure {
                id,
                identifiers: Some(ref identifiers),
                ..
            } => {
                let shards = identifiers
                    .iter()
                    .flat_map(|&identifier| plan.shards_of(identifier));
                (
                    Scope::Erasure(id),
                    Vec::from_iter(BTreeSet::from_iter(shards)),
                )
            }
            Self::Sample(count) => {
                let lot = random()?;
                all.sort_by_cached_key(|shard| {
                    Digest::of("tamsin sample 1", &[&lot.0, shard.to_string().as_bytes()])
                });
                all.truncate(count);
                (Scope::Sample, all)
            }
        })
    }
}

/// About how many of a site's records lie in one shard.
fn rows_in(shard: ShardId, layout: Layout, rows_held: u64) -> u64 {
    match shard {
        ShardId::Member(_) => rows_held.div_ceil(layout.shards.into()),
        ShardId::Base(_) => rows_held.div_ceil(Layout::BASE.shards.into()),
    }
}

/// Takes as many shards as one reading has memory for. The base's have the same records as the
/// members', so together they need no more than the site holds.
fn take_reading(
    pending: &mut Vec<ShardId>,
    rows_held: u64,
    rows_of: impl Fn(&ShardId) -> u64,
) -> Vec<ShardId> {
    let mut rows = 0;
    let fitting = pending.iter().take_while(|shard| {
        rows += rows_of(shard);
        rows.min(rows_held) <= READING_ROWS
    });
    let count = fitting.count().max(1);
    pending.drain(..count).collect()
}

fn random() -> Result<Digest> {
    let mut bytes = [0; 32];
    getrandom::fill(&mut bytes)
        .ok()
        .context("the system gives no random numbers")?;
    Ok(Digest(bytes))
}

/// How to take the differences that a reading found.
#[derive(PartialEq)]
enum Standing {
    /// They are faults.
    AtRest,
    /// They may be work in progress.
    Busy,
    /// The site is busy, but has records or checkpoints of patients whom it has attested are gone.
    KeepsErased,
}

pub struct Auditor<'a> {
    pub config: &'a SiteConfig,
    pub site: Client,
    pub choice: Choice,
    /// Starts the auditor's own copy of a Python learner.
    pub worker: Option<Launch>,
    /// Makes the site's erasures wait for what this process and its workers have read.
    pub custody: Arc<Custody>,
    /// Counted from the last reading that settled anything.
    pub patience: Duration,
}

impl Auditor<'_> {
    pub async fn audit(&self) -> Result<Report> {
        let statement = self.challenge(false).await?;
        let (annex, layout) = (statement.annex, statement.layout);
        let is_removed = self.is_removed(&annex)?;
        let needs_workers = annex.spec.learner == tamsin_worker::LEARNER;
        let custody = Arc::clone(&self.custody);
        let learner = match self.worker.as_ref().filter(|_| needs_workers) {
            Some(worker) => tamsin_worker::brought_learner(&annex.spec, worker, custody)
                .context("--worker does not start the learner that the model spec pins")?,
            None => {
                tamsin_worker::learner_in_custody(&annex.spec, Some(&self.config.folder), custody)?
            }
        };
        let plan = TrainingPlan {
            spec: annex.spec,
            budget: budget::in_force(&*learner, annex.budget, annex.hospitals),
            learner,
            layout,
        };
        let (scope, mut pending) = match is_removed {
            true => (Scope::Removed, plan.shards()),
            false => self.choice.shards(&plan)?,
        };
        let settings = tamsin_site::engine_settings(self.config);
        anyhow::ensure!(
            statement.lists_runs,
            "this site runs a release that would lose track of an audit's workers; upgrade it first"
        );
        let counting = self.begin_reading(true)?;
        let rows_held = Inspection::read(&settings, plan.clone(), &[])?.rows;
        let found_by_site = self.challenge(false).await?.readings;
        let is_of_a_copy = found_by_site.is_some_and(|names| counting.is_of_a_copy(&names));
        drop(counting);
        let rows_of = |shard: &ShardId| rows_in(*shard, layout, rows_held);
        let progress = crate::progress::bar("records retrained", Some(0));

        let mut report = Report {
            scope,
            members_on_trust: needs_workers && self.worker.is_none(),
            membership: annex.membership,
            readings: Vec::new(),
        };
        let mut deadline = Instant::now() + self.patience;
        while !pending.is_empty() {
            let shards = take_reading(&mut pending, rows_held, rows_of);
            let is_last_try = Instant::now() >= deadline;
            let (mut reading, standing) =
                self.read(&plan, &shards, is_of_a_copy, &progress).await?;
            let agrees = reading.files.faults().is_empty()
                && reading.replays.iter().all(|replay| reading.agrees(replay));
            ensure!(
                agrees || !is_of_a_copy,
                Exit::NeedsAttention(
                    "no verdict: this folder differs from the ledger, but the site says that it runs \
                     from another one. Audit the site's own folder, since a copy may only be outdated"
                        .into()
                )
            );
            if standing != Standing::AtRest {
                let mut replays = std::mem::take(&mut reading.replays);
                replays
                    .retain(|replay| reading.agrees(replay) && reading.files.faults().is_empty());
                reading.replays = replays;
                // Waiting for rest is no way to complete such an audit, so it is begun again.
                let is_thorough =
                    reading.contribution.is_some() && reading.files.stray_checkpoints.is_some();
                let may_never_rest = plan.spec.serve_while_retraining_ms() > 0;
                if may_never_rest
                    && scope == Scope::All
                    && shards.len() == plan.shards().len()
                    && !is_thorough
                    && !is_last_try
                {
                    reading.replays.clear();
                }
                // Only a site that is purging an old backup may have erased patients, and not for
                // long.
                if is_last_try && standing == Standing::KeepsErased {
                    report.readings.push(reading);
                    break;
                }
            }
            pending.extend(
                shards
                    .iter()
                    .filter(|&&shard| reading.replays.iter().all(|it| it.shard != shard)),
            );
            if reading.replays.is_empty() {
                let (site, left) = (self.config.id, pending.len());
                ensure!(
                    !is_last_try,
                    Exit::TryAgain(format!(
                        "{site} never came to rest, so {left} of its shards could not be compared; see `tamsin status`"
                    ))
                );
            } else {
                report.readings.push(reading);
                deadline = Instant::now() + self.patience;
            }
        }
        Ok(report)
    }

    fn begin_reading(&self, site_lists_runs: bool) -> Result<Arc<tamsin_worker::Reading>> {
        let (folder, data) = (&self.config.folder, &self.config.data_dir);
        let witness = tamsin_node::witness_path(folder);
        let reading = self
            .custody
            .begin_reading(folder, data, &witness, site_lists_runs);
        reading.with_context(|| {
            format!(
                "cannot make a folder in {}, by which the site's erasures know to wait for the audit",
                data.display()
            )
        })
    }

    async fn challenge(&self, pause_loads: bool) -> Result<Statement> {
        let challenge = Challenge {
            nonce: random()?,
            pause_loads,
        };
        let mut statement: Statement =
            retry(PATIENCE, || self.site.post("/v1/audit", &challenge)).await?;
        let (signed, extract) = (&statement.extract, &statement.extract.extract);
        let expected = (self.config.id, challenge.nonce, statement.annex.digest());
        ensure!(
            signed.is_genuine(&self.config.trust)
                && (extract.site, extract.nonce, extract.annex) == expected,
            "{} answered with an extract of the ledger that no hub signed for this audit",
            self.config.id
        );
        if self.is_removed(&statement.annex)? {
            ensure!(
                extract.slot.is_none(),
                Exit::TryAgain("the hospital's removal is still taking effect".into())
            );
            // It trains a stand-in for the federation's model, and no candidate.
            let annex = &mut statement.annex;
            let stand_in = tamsin_site::stand_in_for(tamsin_protocol::TrainingPlan {
                spec: annex.spec.clone(),
                layout: statement.layout,
                budget: annex.budget,
            });
            (annex.spec, annex.has_candidate) = (stand_in.spec, false);
        }
        Ok(statement)
    }

    fn is_removed(&self, annex: &Annex) -> Result<bool> {
        let decided = self.config.trust.governance().replay(&annex.membership)?;
        Ok(decided.membership().is_removed(self.config.id))
    }

    /// How many places on its cluster the site's erasures need now. A site that does not answer is
    /// not erasing.
    fn places_for_erasures(&self) -> usize {
        let runtime = tokio::runtime::Handle::current();
        let status = tokio::task::block_in_place(|| runtime.block_on(self.site.status()));
        status.map_or(0, |status| status.places_for_erasures as usize)
    }

    async fn read(
        &self,
        plan: &TrainingPlan,
        shards: &[ShardId],
        is_of_a_copy: bool,
        progress: &ProgressBar,
    ) -> Result<(Reading, Standing)> {
        let before = self.challenge(true).await?;
        // It comes before all that is read, and so is dropped after it.
        let under_way = self.begin_reading(!is_of_a_copy)?;
        let settings = tamsin_site::engine_settings(self.config);
        let inspection = Inspection::read(&settings, plan.clone(), shards);
        let survey = Survey::of(&settings).context("cannot list the site's folders");
        let erased = before.annex.erased.iter().copied().collect();
        let tainted = Inspection::tainted_checkpoints(&settings, &erased);
        let erased_stays = Inspection::erased_stays(&settings, &erased);
        let (after, inspection, survey) = (self.challenge(false).await?, inspection?, survey?);
        let left_out = before.annex.set_aside.iter().chain(&before.annex.unpurged);
        let mut inspection = inspection.without(left_out.clone().copied());
        // A site wipes superseded frames before it answers a challenge. Only a frame that was
        // superseded before the answer, and is still there after it, has been kept.
        let mut kept = inspection.superseded();
        if !kept.is_empty() {
            let later = Inspection::read(&settings, plan.clone(), &[])?.superseded();
            kept.retain(|frame, _| later.contains_key(frame));
        }
        under_way.has_found(&inspection.pseudonyms);
        let kept_bytes: u64 = kept.into_values().map(u64::from).sum();
        let budget = budget::in_force(&*plan.learner, before.annex.budget, before.annex.hospitals);
        ensure!(
            (&before.annex.spec, before.layout, budget) == (&plan.spec, plan.layout, plan.budget),
            Exit::TryAgain("the site changed its learner or layout during the audit".into())
        );
        ensure!(
            before.learner == plan.learner.identity(),
            tamsin_learn::Error::UnlikeHardware(
                "the site trains with other hardware, or another release, than the audit has. If \
                 the learner has been installed anew, restart the site"
                    .into()
            )
        );
        let extract = &before.extract.extract;
        let has_rested_until = |later: &Statement| {
            before.settled
                && later.settled
                && before.annex == later.annex
                && extract.slot == later.extract.extract.slot
        };
        let mut at_rest = has_rested_until(&after);

        if !at_rest {
            inspection = inspection
                .with_reprieves(&before.annex.reprieved, |shard| extract.committed(shard));
        }
        let not_yet_learned = inspection.patients_not_yet_learned();
        let retrain = |inspection: &Inspection, shards: &[ShardId]| {
            let places = || self.places_for_erasures();
            let attempt = || {
                let rows_of = |&shard| rows_in(shard, plan.layout, inspection.rows);
                progress.set_length(progress.position() + shards.iter().map(rows_of).sum::<u64>());
                retrain_all(
                    inspection,
                    &*plan.learner,
                    shards,
                    |rows| progress.inc(rows),
                    places,
                )
            };
            // A worker may only have been killed.
            attempt().or_else(|error| match error {
                tamsin_unlearn::Error::Learner(tamsin_learn::Error::Training(_)) => attempt(),
                error => Err(error),
            })
        };
        let mut retrained = retrain(&inspection, shards)?;
        retrained.sort_by_key(|retrained| retrained.shard);
        let replay = |&Retrained {
                          shard,
                          rows,
                          ref heads,
                          ..
                      }: &Retrained| {
            let slices = extract.committed(shard).map(|committed| committed.slices);
            let head = heads
                .iter()
                .find(|head| Some(head.slices) == slices)
                .or(heads.last());
            Some(Replay {
                shard,
                rows,
                head: *head?,
            })
        };
        let replays = retrained.iter().filter_map(replay).collect();

        let sees_all = shards.len() == plan.shards().len();
        let committed = extract.slot.as_ref().map(|&(name, _)| name);
        let contribution = (sees_all && committed.is_some())
            .then(|| inspection.contribution_of(&retrained))
            .transpose()?
            .map(|contribution| contribution.manifest.name(extract.site))
            .filter(|&rebuilt| at_rest || Some(rebuilt) == committed);
        let genuine: BTreeSet<Digest> = retrained
            .iter()
            .flat_map(|it| &it.heads)
            .map(|head| head.checkpoint)
            .collect();
        let tainted = tainted?;
        let mut strays = &inspection.checkpoints - &genuine;
        for _ in (0..RUNS_ON_DISK).filter(|_| sees_all && !at_rest) {
            let shards = inspection.turn_to_runs(&strays);
            for head in retrain(&inspection, &shards)?
                .iter()
                .flat_map(|run| &run.heads)
            {
                strays.remove(&head.checkpoint);
            }
        }
        // The checkpoints of a candidate, a waiting layout or work in progress look like any other strays.
        let has_other_plan =
            before.annex.has_candidate || before.has_waiting_layout || after.has_waiting_layout;
        let judges_all = sees_all && (strays.is_empty() || at_rest && !has_other_plan);
        let retired = match &self.choice {
            Choice::Erasure { retired, .. } => Some(retired),
            _ => None,
        };
        strays.retain(|digest| judges_all || retired.is_some_and(|named| named.contains(digest)));
        if at_rest && !sees_all && !strays.is_empty() {
            // Shards whose patients have equal rows have equal checkpoints, so another shard's own
            // records may give a digest that the erasure has retired.
            for other in plan.shards().into_iter().filter(|it| !shards.contains(it)) {
                let others = Inspection::read(&settings, plan.clone(), &[other])?;
                // The reading has promised to keep nobody who was loaded after it began.
                if others.pseudonyms != inspection.pseudonyms {
                    at_rest = false;
                    break;
                }
                let others = others.without(left_out.clone().copied());
                for head in retrain(&others, &[other])?.iter().flat_map(|it| &it.heads) {
                    strays.remove(&head.checkpoint);
                }
                if strays.is_empty() {
                    break;
                }
            }
            at_rest &= has_rested_until(&self.challenge(false).await?);
        }
        strays.extend(&tainted);
        let stray_checkpoints =
            (judges_all || retired.is_some() || !strays.is_empty()).then_some(strays.len());
        let count = |test: &dyn Fn(&Pseudonym) -> bool| {
            inspection
                .pseudonyms
                .iter()
                .filter(|pseudonym| test(pseudonym))
                .count()
        };
        let unpurged = count(&|pseudonym| before.annex.unpurged.binary_search(pseudonym).is_ok());
        let files = Files {
            patients: inspection.pseudonyms.len(),
            // Attesting follows the purge and enrolling precedes the write, so each is asked on its
            // safe side.
            erased_patients: count(&|pseudonym| before.annex.is_erased(pseudonym)) + erased_stays?,
            unlisted_patients: count(&|pseudonym| !after.annex.is_listed(pseudonym)),
            stray_bytes: (inspection.stray_bytes + kept_bytes) as usize,
            stray_checkpoints,
            unaccounted: survey.unaccounted,
            on_trust: survey.on_trust,
            backlog: (unpurged + not_yet_learned > 0).then_some(Backlog {
                unpurged,
                not_yet_learned,
            }),
        };
        let standing = if at_rest {
            Standing::AtRest
        } else if files.erased_patients > 0 || !tainted.is_empty() {
            Standing::KeepsErased
        } else {
            Standing::Busy
        };
        Ok((
            Reading {
                extract: before.extract,
                files,
                replays,
                contribution,
            },
            standing,
        ))
    }
}
