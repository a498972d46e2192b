//! Measures what this hospital's patients would lose if the site answered without its members.
//!
//! A hospital's score is over its own base, which knows a local pattern as well as the members do. The base
//! that it serves is mostly the other hospitals', and may not. So wherever a low score would allow an answer,
//! the served model is compared with the served base, on patients whom no member in the vote has seen.
//! The result stays at the site. See journal/decisions/a-loss-that-is-measured.md.

use std::io::{self, Write};
use std::path::PathBuf;
use std::sync::{Arc, Weak};
use std::time::{Duration, Instant};

use tamsin_learn::blend::Bundle;
use tamsin_learn::worth::{Trial, shows_a_loss};
use tamsin_learn::{Model, budget};
use tamsin_node::SiteConfig;
use tamsin_protocol::{Digest, roughly};
use tamsin_unlearn::Engine;

use super::answering::Serving;
use super::leased::{Leased, live};
use crate::combining::Combining;
use crate::shortfall::MeasuredLoss;

const LOOKS_EVERY: Duration = Duration::from_millis(200);

/// It rests this many times as long as it worked, unless the federation has become another.
const REST_TIMES: u32 = 100;

/// A fence waits while a patient is judged, so one with more hours than this is passed over.
const HOURS_MAX: usize = 1_000;

/// Starts to measure at this site, and gives what combines its versions by the result.
pub(crate) fn gauged_combining(
    config: &SiteConfig,
    serving: &Arc<Serving>,
    engine: &Arc<Engine>,
) -> io::Result<Combining> {
    let combining = Combining::new(config.id, config.min_serving_share);
    if config.min_serving_share.is_some() {
        return Ok(combining);
    }
    let path = config.data_dir.join("members-matter");
    // The members may be out for days after a restart. A damaged file names no model spec.
    let saved = std::fs::read(&path).ok();
    let saved = saved.and_then(|bytes| bytes.try_into().ok()).map(Digest);
    combining.measured_loss.set(saved);
    let gauge = Gauge {
        serving: Arc::downgrade(serving),
        engine: Arc::downgrade(engine),
        loss: combining.measured_loss.clone(),
        path,
        saved,
        last: None,
    };
    (std::thread::Builder::new().name("gauge".into())).spawn(move || gauge.watch())?;
    Ok(combining)
}

/// What a result is of. It changes when a hospital comes or goes, or the records grow by about a fifth.
#[derive(Clone, Copy, PartialEq)]
struct Subject {
    spec: Digest,
    hospitals: usize,
    own_records: u64,
    all_records: u64,
    /// Whether the version has every hospital and all their members.
    is_whole: bool,
}

impl Subject {
    /// Nothing unless a low score would allow an answer, and most of the members are there to be measured.
    fn of(leased: &Leased) -> Option<Self> {
        let (_, extent) = leased.model.as_ref().ok()?;
        let shortfall = extent.shortfall.filter(|it| it.rests_on_scores)?;
        let members = &leased.source.as_ref()?.members;
        let all = members.reports.values().map(|report| report.records);
        let own_records = members.own.as_ref()?.report.as_ref()?.records;
        (shortfall.worth.share_lacking <= 0.5).then(|| Self {
            spec: leased.version.spec,
            hospitals: members.contributions.len(),
            own_records: roughly(own_records),
            all_records: roughly(all.fold(0, u64::saturating_add)),
            is_whole: shortfall.worth.share_lacking == 0.0 && !extent.is_partial(),
        })
    }
}

struct Measured {
    subject: Subject,
    version: Digest,
    ended: Instant,
    took: Duration,
}

struct Gauge {
    serving: Weak<Serving>,
    engine: Weak<Engine>,
    loss: MeasuredLoss,
    path: PathBuf,
    /// What the file says.
    saved: Option<Digest>,
    last: Option<Measured>,
}

impl Gauge {
    fn watch(mut self) {
        loop {
            std::thread::sleep(LOOKS_EVERY);
            let (Some(serving), Some(engine)) = (self.serving.upgrade(), self.engine.upgrade())
            else {
                return;
            };
            let current = live(&serving.current);
            let current = current.and_then(|it| Some((Subject::of(&it)?, it.version.name)));
            if let Some((subject, version)) = current.filter(|&it| self.is_due(it)) {
                let began = Instant::now();
                if let Some(is_loss) = measure(&serving, &engine, subject) {
                    self.note(subject, is_loss);
                    let (ended, took) = (Instant::now(), began.elapsed());
                    self.last = Some(Measured {
                        subject,
                        version,
                        ended,
                        took,
                    });
                }
            }
            self.save();
        }
    }

    fn is_due(&self, (subject, version): (Subject, Digest)) -> bool {
        self.last.as_ref().is_none_or(|last| {
            // Under steady erasures, members come and go all the time.
            let is_alike = Subject {
                is_whole: last.subject.is_whole && subject.is_whole,
                ..last.subject
            } == subject;
            let times = if is_alike { REST_TIMES } else { 1 };
            (version != last.version || !is_alike) && last.ended.elapsed() >= times * last.took
        })
    }

    /// Only the whole model can show that a loss is over, since the members that matter may be those that are out.
    fn note(&self, subject: Subject, is_loss: bool) {
        let was_loss = self.loss.spec() == Some(subject.spec);
        if is_loss && !was_loss {
            tracing::info!(
                "the members add over a point of AUROC to the base that this site serves, whatever \
                 their scores say, so it will not answer without them"
            );
        }
        if is_loss || subject.is_whole {
            self.loss.set(is_loss.then_some(subject.spec));
        }
    }

    /// After a failure, the next call tries again.
    fn save(&mut self) {
        let (spec, draft) = (self.loss.spec(), self.path.with_extension("draft"));
        let saved = match spec {
            _ if spec == self.saved => return,
            Some(spec) => {
                tamsin_files::replace(&self.path, &draft, |file| file.write_all(&spec.0)).map(drop)
            }
            None => tamsin_files::remove(&self.path),
        };
        if saved.is_ok() {
            self.saved = spec;
        }
    }
}

/// Whether the members add over a point. Nothing if they went out of service meanwhile. It follows the
/// versions as they come, and holds none for longer than one patient takes.
fn measure(serving: &Serving, engine: &Engine, subject: Subject) -> Option<bool> {
    let current = || {
        let is_fit = |now: Subject| now.spec == subject.spec && now.is_whole >= subject.is_whole;
        live(&serving.current).filter(|it| Subject::of(it).is_some_and(is_fit))
    };
    let (shards, learner) = {
        let source = current()?.source.clone()?;
        let own = Bundle::unpack(&source.members.own?.parts)?;
        (own.shards, source.plan?.learner)
    };
    let unseen = engine.unseen_patients(shards, learner.may_hold_out());
    let mut trial = Trial::new(&*learner, unseen.len());
    let mut unseen = unseen.into_iter().peekable();
    while let Some(&(shard, _)) = unseen.peek() {
        let leased = current()?;
        // Declared after the lease, so the members are gone before it is.
        let ends = ends_without(&leased, shard);
        while let Some((_, patient)) = unseen.next_if(|&(of, _)| of == shard) {
            let stays = engine.stays_of(patient).unwrap_or_default();
            let hours: usize = stays.iter().map(Vec::len).sum();
            if let Some(ends) = ends.as_ref().filter(|_| hours <= HOURS_MAX) {
                trial.add_by(ends, &stays);
            }
            if !live(&serving.current).is_some_and(|now| Arc::ptr_eq(&now, &leased)) {
                break;
            }
        }
    }
    let share = current()?.model.as_ref().ok()?.1.shortfall?.whole_share;
    Some(shows_a_loss(trial.score(subject.own_records), share))
}

/// The version's base alone and its members alone, without this hospital's member of one `shard`.
fn ends_without(leased: &Leased, shard: Option<u32>) -> Option<[Arc<dyn Model>; 2]> {
    let Some(shard) = shard else {
        return leased.model.as_ref().ok()?.0.weight_ends();
    };
    let source = leased.source.as_ref()?;
    let (members, plan) = (&source.members, source.plan.as_ref()?);
    let own = Bundle::unpack(&members.own.as_ref()?.parts)?;
    let own = own.without_shard(shard).pack();
    let mut combiner = leased.loaded.as_ref()?.lock().ok()?.loaded_combiner()?;
    let combined = combiner.combine(&tamsin_learn::Members {
        own: Some(&own),
        others: members.others.iter().map(|(_, parts)| &parts[..]).collect(),
        budget: budget::in_force(&*plan.learner, plan.budget, 1 + members.others.len()),
    });
    combined.model?.weight_ends()
}
