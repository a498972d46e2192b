//! An auditor's view of a site's files, which trusts no index, no checkpoint and no running
//! process.
//!
//! It changes no record, so it can be taken from another process while the site runs. What the site
//! writes meanwhile may show in part, as a missing patient or as stray bytes; telling that from a
//! fault is up to the caller.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;

use tamsin_learn::Stop;
use tamsin_protocol::{Contribution, Digest, Pseudonym, ShardHead, ShardId, SiteId};
use tamsin_records::{Row, Stay};
use tamsin_store::{Chart, Disk, Folders, Frame, Secret, SystemDisk};

use crate::checkpoint::file::{encode, is_whole, label_in, state_in};
use crate::checkpoint::label::{Label, Patients};
use crate::checkpoint::{digest_of, noise_seed};
use crate::error::Error;
use crate::placement::Placement;
use crate::settings::Settings;
use crate::training_plan::{Portion, TrainingPlan};

/// What a scan of every byte found.
pub struct Inspection {
    /// Every patient of whom any record file, the mirror's included, has a frame.
    pub pseudonyms: BTreeSet<Pseudonym>,
    /// Bytes of the record files that are neither zeros nor part of an intact frame.
    pub stray_bytes: u64,
    /// Every distinct frame with its length, by pseudonym, sequence number and fingerprint.
    lengths_bytes: BTreeMap<(Pseudonym, u64, u128), u32>,
    /// The digest of every checkpoint file, from its bytes.
    pub checkpoints: BTreeSet<Digest>,
    /// How many records the patients have, by the last frame that was found of each.
    pub rows: u64,
    /// The newest frame of each patient in the wanted shards.
    frames: BTreeMap<Pseudonym, Frame>,
    /// The patients whom retraining leaves out.
    left_out: BTreeSet<Pseudonym>,
    /// The shards that are retrained on the patients whom a label lists instead.
    as_labelled: BTreeMap<ShardId, Patients>,
    /// What the site's checkpoints say of themselves, if its members serve while retraining. A label
    /// only tells what to retrain on, so one that lies cannot hide a patient.
    labels: Vec<(ShardId, Label)>,
    site: SiteId,
    secret: Secret,
    contribute: bool,
    threads: usize,
    plan: TrainingPlan,
}

/// What a file of a site holds, judged by its bytes and the site's key, whatever its name.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum FileContent {
    /// Some patient's frame, anywhere in it.
    Records,
    /// A checkpoint with the state that its label names, and that same label at both ends.
    Checkpoint,
    /// A checkpoint's label and nothing else.
    Label,
    /// A checkpoint's label at one end, and other bytes than go with it.
    Remains,
    /// None of those.
    Other,
}

impl FileContent {
    /// Judges a whole file.
    pub fn of(settings: &Settings, file: &[u8]) -> Self {
        let secret = Secret(settings.secret);
        if Frame::is_anywhere_in(&secret, file) {
            return Self::Records;
        }
        let Some(label) = label_in(&secret, file) else {
            return Self::Other;
        };
        if file == encode(&secret, &[], &label) {
            Self::Label
        } else if is_whole(&secret, file, &label) {
            Self::Checkpoint
        } else {
            Self::Remains
        }
    }
}

/// One shard, trained from nothing.
pub struct Retrained {
    /// Which one.
    pub shard: ShardId,
    /// The checkpoint after each slice, whichever of them the site keeps.
    pub heads: Vec<ShardHead>,
    /// How many records it has.
    pub rows: u64,
    state: Vec<u8>,
}

impl Inspection {
    /// Scans the site's files, and keeps the records of `shards` in memory.
    pub fn read(
        settings: &Settings,
        plan: TrainingPlan,
        shards: &[ShardId],
    ) -> Result<Self, Error> {
        Self::read_on(Arc::new(SystemDisk), settings, plan, shards)
    }

    /// The same, on another disk than the system's.
    pub fn read_on(
        disk: Arc<dyn Disk>,
        settings: &Settings,
        plan: TrainingPlan,
        shards: &[ShardId],
    ) -> Result<Self, Error> {
        let secret = Secret(settings.secret);
        let checkpoints = Self::checkpoints_on(&*disk, settings)?;
        let labels = labels_on(&*disk, settings, &plan)?;

        let (mut rows, mut stray_bytes, mut frames) =
            (BTreeMap::new(), 0, BTreeMap::<Pseudonym, Frame>::new());
        let mut lengths_bytes = BTreeMap::new();
        let folders = Folders::new(disk, secret.clone(), settings.record_folders());
        for folder in &folders.paths {
            // Compaction may move frames to a new segment meanwhile, so the folder is listed again
            // each time.
            let mut scanned = BTreeSet::new();
            while let Some(segment) = folders
                .segments(folder)?
                .into_iter()
                .find(|&id| scanned.insert(id))
            {
                folders.scan(folder, segment, |extent, frame| {
                    let Some(frame) = frame else {
                        return stray_bytes += u64::from(extent.length);
                    };
                    rows.insert(frame.pseudonym, u64::from(frame.summary.rows_held));
                    let key = (frame.pseudonym, frame.sequence, frame.summary.fingerprint);
                    lengths_bytes.insert(key, extent.length);
                    if plan
                        .shards_of(frame.pseudonym)
                        .any(|it| shards.contains(&it))
                        && frames
                            .get(&frame.pseudonym)
                            .is_none_or(|other| other.sequence < frame.sequence)
                    {
                        frames.insert(frame.pseudonym, frame);
                    }
                })?;
            }
        }
        Ok(Self {
            rows: rows.values().sum(),
            pseudonyms: rows.into_keys().collect(),
            stray_bytes,
            lengths_bytes,
            checkpoints,
            frames,
            left_out: BTreeSet::new(),
            as_labelled: BTreeMap::new(),
            labels,
            site: settings.site,
            contribute: settings.contribute,
            threads: settings.threads,
            secret,
            plan,
        })
    }

    /// Leaves these patients out of all retraining, as a site does that has set them aside.
    pub fn without(mut self, set_aside: impl IntoIterator<Item = Pseudonym>) -> Self {
        self.left_out.extend(set_aside);
        self
    }

    /// Has each member retrained on just those whom its `committed` checkpoint says that it has seen.
    /// Of the patients who are left out, that can take in only the `reprieved`. The base is not affected.
    pub fn with_reprieves(
        mut self,
        reprieved: &[Pseudonym],
        committed: impl Fn(ShardId) -> Option<ShardHead>,
    ) -> Self {
        let barred = &self.left_out - &reprieved.iter().copied().collect();
        for (shard, label) in &self.labels {
            if matches!(shard, ShardId::Member(_))
                && committed(*shard) == Some(label.head)
                && !label.is_tainted(&barred)
            {
                self.as_labelled.insert(*shard, label.seen.clone());
            }
        }
        self
    }

    /// How many patients that passes over although they are not left out. They were loaded too late for
    /// their shard's member.
    pub fn patients_not_yet_learned(&self) -> usize {
        let is_passed_over = |frame: &&Frame| {
            let shard = Placement::of(frame.pseudonym, self.plan.layout).shard;
            frame.summary.rows > 0
                && !self.left_out.contains(&frame.pseudonym)
                && !self.takes_in(ShardId::Member(shard), frame.pseudonym)
        };
        self.frames.values().filter(is_passed_over).count()
    }

    fn takes_in(&self, shard: ShardId, pseudonym: Pseudonym) -> bool {
        match self.as_labelled.get(&shard) {
            Some(seen) => seen.contains(&pseudonym),
            None => !self.left_out.contains(&pseudonym),
        }
    }

    /// Turns to the runs that were under way. Returns the shards that have any of the `unexplained`
    /// checkpoints, and has each one's retraining take in whom the longest of those has seen.
    pub fn turn_to_runs(&mut self, unexplained: &BTreeSet<Digest>) -> Vec<ShardId> {
        self.labels
            .retain(|(_, label)| unexplained.contains(&label.head.checkpoint));
        self.labels.sort_by_key(|(_, label)| label.head.slices);
        let longest = BTreeMap::from_iter(self.labels.iter().map(|(shard, label)| (*shard, label)));
        for (&shard, label) in &longest {
            self.as_labelled.insert(shard, label.seen.clone());
        }
        longest.into_keys().collect()
    }

    /// The length of each frame that is not its patient's newest. Retraining never reads such a
    /// frame, which may have a stay that has since moved to another patient.
    pub fn superseded(&self) -> BTreeMap<(Pseudonym, u64, u128), u32> {
        let frames = self.lengths_bytes.iter();
        let pairs = frames.zip(self.lengths_bytes.keys().skip(1));
        pairs
            .filter(|(((pseudonym, ..), _), (next, ..))| pseudonym == next)
            .map(|((&key, &length), _)| (key, length))
            .collect()
    }

    /// [`Self::checkpoints`] alone.
    pub fn checkpoints_on(disk: &dyn Disk, settings: &Settings) -> Result<BTreeSet<Digest>, Error> {
        let checkpoint_store = settings.checkpoint_folder();
        let digest = |name: &String| {
            Ok(settings.checkpoint_digest(state_in(&disk.read_all(&checkpoint_store.join(name))?)))
        };
        disk.list(&checkpoint_store)?.iter().map(digest).collect()
    }

    /// The digests of the checkpoint files whose own labels list any of the `erased`.
    pub fn tainted_checkpoints(
        settings: &Settings,
        erased: &BTreeSet<Pseudonym>,
    ) -> Result<BTreeSet<Digest>, Error> {
        let (folder, secret) = (settings.checkpoint_folder(), Secret(settings.secret));
        let disk: &dyn Disk = &SystemDisk;
        let mut tainted = BTreeSet::new();
        for name in disk.list(&folder)? {
            let file = disk.read_all(&folder.join(name))?;
            if label_in(&secret, &file).is_some_and(|label| label.is_tainted(erased)) {
                tainted.insert(digest_of(&secret, state_in(&file)));
            }
        }
        Ok(tainted)
    }

    /// How many of the stays among the `erased` are in any frame of any record file.
    pub fn erased_stays(settings: &Settings, erased: &BTreeSet<Pseudonym>) -> Result<usize, Error> {
        let stays = BTreeSet::from_iter(erased.iter().copied().filter(|id| id.is_stay()));
        let folders = Folders::new(
            Arc::new(SystemDisk),
            Secret(settings.secret),
            settings.record_folders(),
        );
        let mut found = BTreeSet::new();
        for folder in folders.paths.iter().filter(|_| !stays.is_empty()) {
            for segment in folders.segments(folder)? {
                folders.scan(folder, segment, |_, frame| {
                    if let Some(frame) = frame
                        && stays
                            .range(frame.pseudonym.patient_and_stays())
                            .next()
                            .is_some()
                    {
                        found.extend(&frame.stay_ids() & &stays);
                    }
                })?;
            }
        }
        Ok(found.len())
    }

    /// What a scan would find at a site that held these stays and had no checkpoints. For
    /// experiments.
    pub fn imagine<'a>(
        plan: TrainingPlan,
        stays: impl IntoIterator<Item = (Pseudonym, &'a Stay)>,
    ) -> Self {
        let (secret, mut charts) = (Secret([1; 32]), BTreeMap::<Pseudonym, Chart>::new());
        for (pseudonym, stay) in stays {
            charts
                .entry(pseudonym)
                .or_default()
                .merge(secret.encounter(pseudonym, &stay.encounter), &stay.rows);
        }
        let frames = charts
            .iter()
            .map(|(&pseudonym, chart)| {
                (
                    pseudonym,
                    Frame::new(&secret, pseudonym, 0, chart, &Default::default()),
                )
            })
            .collect();
        let rows = charts.values().flat_map(|chart| chart.stays.values());
        let rows = rows.map(|stay| stay.len() as u64).sum();
        let (pseudonyms, checkpoints) = (charts.into_keys().collect(), BTreeSet::new());
        Self {
            rows,
            pseudonyms,
            stray_bytes: 0,
            lengths_bytes: BTreeMap::new(),
            checkpoints,
            frames,
            left_out: BTreeSet::new(),
            as_labelled: BTreeMap::new(),
            labels: Vec::new(),
            site: SiteId(1),
            contribute: true,
            threads: 1,
            secret,
            plan,
        }
    }

    /// Retrains every shard, and gives what the site would then contribute.
    pub fn contribution(&self, progress: impl Fn(u64)) -> Result<Contribution, Error> {
        let all = self
            .plan
            .shards()
            .into_iter()
            .map(|shard| self.retrain(shard, &progress));
        self.contribution_of(&all.collect::<Result<Vec<_>, _>>()?)
    }

    /// The stays in the wanted shards, in order of pseudonym.
    pub fn stays(&self) -> impl Iterator<Item = (Pseudonym, Vec<Row>)> {
        let frames = self.frames.values();
        let frames = frames.filter(|frame| !self.left_out.contains(&frame.pseudonym));
        frames.flat_map(|frame| {
            frame
                .chart()
                .stays
                .into_values()
                .map(|rows| (frame.pseudonym, rows))
        })
    }

    /// Trains one of the wanted shards slice by slice, and tells `progress` of each slice's rows.
    pub fn retrain(&self, id: ShardId, progress: impl Fn(u64)) -> Result<Retrained, Error> {
        self.retrain_in_turns(id, progress, [Stop::default()])
    }

    /// The same, for a retraining that may be told to give way. When one of `turns` is stopped, the
    /// slice under way is trained again in the next.
    pub fn retrain_in_turns(
        &self,
        id: ShardId,
        progress: impl Fn(u64),
        turns: impl IntoIterator<Item = Stop>,
    ) -> Result<Retrained, Error> {
        let mut turns = turns.into_iter().peekable();
        let base = self.plan.base().filter(|_| matches!(id, ShardId::Base(_)));
        let (site, plan, shard) = (&self.site, base.as_ref().unwrap_or(&self.plan), id.number());
        let (mut state, mut heads, mut rows) = (plan.start(*site, shard)?, Vec::new(), 0);
        let mut run = plan.run(*site, shard, self.threads);
        for at in (0..plan.layout.slices).map(|slice| Placement { shard, slice }) {
            let patients: Vec<Frame> = self
                .frames
                .range(at.pseudonyms(plan.layout))
                .filter(|(pseudonym, _)| self.takes_in(id, **pseudonym))
                .map(|(_, frame)| frame.clone())
                .collect();
            run.attribute(patients.iter().map(|frame| frame.pseudonym));
            let slice_rows = run.read(&patients, &Stop::default())?;
            state = loop {
                let turn = turns.peek().ok_or(tamsin_learn::Error::Stopped)?;
                match run.train(state.clone(), turn) {
                    Err(Error::Learner(tamsin_learn::Error::Stopped)) => _ = turns.next(),
                    trained => break trained?,
                }
            };
            heads.push(ShardHead {
                slices: at.slice + 1,
                checkpoint: digest_of(&self.secret, &state),
            });
            progress(slice_rows);
            rows += slice_rows;
        }
        Ok(Retrained {
            shard: id,
            heads,
            rows,
            state,
        })
    }

    /// What the site would contribute with `all` its shards, given in order, trained to the end.
    pub fn contribution_of(&self, all: &[Retrained]) -> Result<Contribution, Error> {
        let (members, base) = all.split_at(self.plan.layout.shards as usize);
        let base = self.plan.base().map(|plan| self.portion(&plan, base));
        let (members, base) = (self.portion(&self.plan, members)?, base.transpose()?);
        Ok(self.plan.contribution(&self.secret, members, base).0)
    }

    fn portion(&self, plan: &TrainingPlan, all: &[Retrained]) -> Result<Portion, Error> {
        let mut tally = plan.learner.tally();
        for Retrained { shard, state, .. } in all.iter().filter(|retrained| retrained.rows > 0) {
            tally.insert(shard.number(), state)?;
        }
        let heads: Vec<ShardHead> = all
            .iter()
            .filter_map(|retrained| retrained.heads.last().copied())
            .collect();
        let noise = noise_seed(&self.secret, &heads);
        Ok(Portion::new(heads, &*tally, noise, self.contribute))
    }
}

/// See [`Inspection::labels`].
fn labels_on(
    disk: &dyn Disk,
    settings: &Settings,
    plan: &TrainingPlan,
) -> Result<Vec<(ShardId, Label)>, Error> {
    let (secret, mut labels) = (Secret(settings.secret), Vec::new());
    let Some(base) = plan
        .base()
        .filter(|_| plan.spec.serve_while_retraining_ms() > 0)
    else {
        return Ok(labels);
    };
    let [of_members, of_base] = [plan, &base].map(|plan| (plan.spec.trained(), plan.layout));
    for folder in [settings.checkpoint_folder(), settings.contributed_folder()] {
        for name in disk.list(&folder)? {
            match label_in(&secret, &disk.read_all(&folder.join(name))?) {
                Some(label) if (label.spec, label.layout) == of_members => {
                    labels.push((ShardId::Member(label.shard), label))
                }
                Some(label) if (label.spec, label.layout) == of_base => {
                    labels.push((ShardId::Base(label.shard), label))
                }
                _ => {}
            }
        }
    }
    Ok(labels)
}
