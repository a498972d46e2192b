//! What a lineage trains, and the names and seeds that follow from it.

use std::sync::Arc;

use tamsin_learn::blend::{Bundle, Scarcity, SepsisSeen};
use tamsin_learn::worth::Scorecard;
use tamsin_learn::{Learner, Run, Seed, Stop, Tally, budget, worth};
use tamsin_protocol::{
    Budget, Contribution, Digest, Layout, ModelSpec, Parts, Pseudonym, Score, ShardHead, ShardId,
    SiteId,
};
use tamsin_records::Row;
use tamsin_store::{Frame, Index, Secret, Summary};

use crate::error::Error;
use crate::placement::Placement;

/// What one lineage trains. If the model spec has a base, that is a second lineage.
#[derive(Clone)]
pub struct TrainingPlan {
    /// What the federation has agreed to learn.
    pub spec: ModelSpec,
    /// The learner that the model spec names.
    pub learner: Arc<dyn Learner>,
    /// How this site divides its patients.
    pub layout: Layout,
    /// What this site's members may cost, as [`budget::in_force`] gives it.
    pub budget: Budget,
}

/// What one lineage puts in a contribution.
#[derive(Clone, Default)]
pub(crate) struct Portion {
    pub heads: Vec<ShardHead>,
    pub parts: Parts,
    /// See [`Tally::score`].
    pub score: Option<Score>,
    /// See [`Tally::sepsis_seen`].
    pub sepsis_seen: Option<SepsisSeen>,
}

impl Portion {
    /// A site that does not `contribute` drops the members that it would share.
    pub(crate) fn new(
        heads: Vec<ShardHead>,
        tally: &dyn Tally,
        noise: Seed,
        contribute: bool,
    ) -> Self {
        let mut parts = tally.parts(noise);
        if !contribute {
            parts.shared.clear();
        }
        let score = tally.score().filter(|_| contribute);
        Self {
            heads,
            parts,
            score,
            sepsis_seen: tally.sepsis_seen(),
        }
    }
}

/// Which records a slice has. Patients' fingerprints are keyed, so their sum is as good as a hash
/// of them all, and it can be kept up to date one patient at a time.
#[derive(Clone, Copy, Default, PartialEq, Eq)]
pub(crate) struct Content {
    fingerprints: u128,
    pub rows: u64,
}

impl Content {
    pub fn of<'a>(patients: impl Iterator<Item = &'a Summary>) -> Self {
        let mut content = Self::default();
        patients.for_each(|patient| content.add(patient));
        content
    }

    pub fn add(&mut self, patient: &Summary) {
        self.fingerprints = self.fingerprints.wrapping_add(Self::term(patient));
        self.rows += u64::from(patient.rows);
    }

    pub fn subtract(&mut self, patient: &Summary) {
        self.fingerprints = self.fingerprints.wrapping_sub(Self::term(patient));
        self.rows -= u64::from(patient.rows);
    }

    /// A patient whose every record was removed counts as one who never came.
    fn term(patient: &Summary) -> u128 {
        if patient.rows > 0 {
            patient.fingerprint
        } else {
            0
        }
    }
}

/// A point in a shard's hash chain: all that has been fed to the learner so far.
#[derive(Clone, Copy)]
pub(crate) struct Ancestry {
    pub name: Digest,
    /// The name of the chain's root.
    pub origin: Digest,
    pub slices: u32,
    pub rows: u64,
    /// The sum of the fingerprints of all that the last step could draw on.
    fingerprints: u128,
}

impl Ancestry {
    /// A point of this chain, as a file's name gives it. The records that it drew on may be gone, so
    /// only a run that reads them afresh may build on it.
    pub fn outdated(self, name: Digest, slices: u32, rows: u64) -> Self {
        Self {
            name,
            slices,
            rows,
            ..self
        }
    }

    /// The point after one more slice, if the earlier ones are as they were.
    pub fn then(self, slice: &Content) -> Self {
        self.step(self.fingerprints.wrapping_add(slice.fingerprints), slice)
    }

    /// The point after a step that could draw on these records, of which `slice` were new.
    fn step(self, fingerprints: u128, slice: &Content) -> Self {
        let fields = [
            &self.name.0[..],
            &fingerprints.to_le_bytes(),
            &slice.rows.to_le_bytes(),
        ];
        Self {
            name: Digest::of("tamsin checkpoint 2", &fields),
            origin: self.origin,
            slices: self.slices + 1,
            rows: self.rows + slice.rows,
            fingerprints,
        }
    }
}

/// A learner's [`Run`] over one shard, and an account of what it has read.
pub(crate) struct ShardRun {
    run: Box<dyn Run>,
    seeds: Seeds,
    slices_read: u32,
    all: Content,
    newest: Content,
    /// How many patients it has read, if it [holds some out](TrainingPlan::holds_out).
    rank: Option<usize>,
    /// See [`Learner::skips_unmeasured`].
    skips_unmeasured: bool,
    scorecard: Option<Scorecard>,
    slices: u32,
}

/// Whether a shard that [holds patients out](TrainingPlan::holds_out) does so with this one, whose place
/// among its patients is `rank`. Its label lists them all the same, so their erasure replays it.
pub(crate) fn is_held_out(rank: usize, patient: Pseudonym) -> bool {
    // The first half of a pseudonym gives the patient's slice.
    worth::is_held_out(rank, u128::from_be_bytes(patient.0) as u64)
}

/// A patient's stays, less those without any measurement if the learner [skips them](Learner::skips_unmeasured).
pub(crate) fn stays_that_count(patient: &Frame, skips_unmeasured: bool) -> Vec<Vec<Row>> {
    let counts = |stay: &Vec<Row>| !skips_unmeasured || stay.iter().any(Row::is_measured);
    let stays = patient.chart().stays.into_values();
    stays.filter(counts).collect()
}

impl ShardRun {
    pub fn slices_read(&self) -> u32 {
        self.slices_read
    }

    /// Takes in the next slice, whose patients come in order of pseudonym, and returns its rows. After an error
    /// the run must be dropped.
    pub fn read(&mut self, patients: &[Frame], stop: &Stop) -> Result<u64, Error> {
        assert!(
            patients.is_sorted_by_key(|patient| patient.pseudonym),
            "invariant 1: the order of training owes nothing to the order of arrival"
        );
        let summaries = || patients.iter().map(|patient| &patient.summary);
        summaries().for_each(|patient| self.all.add(patient));
        self.newest = Content::of(summaries());
        self.slices_read += 1;
        let (mut learned, mut held_out) = (Vec::new(), Vec::<Vec<_>>::new());
        for patient in patients {
            let stays = stays_that_count(patient, self.skips_unmeasured);
            let has_rows = stays.iter().any(|stay| !stay.is_empty());
            let rank = self.rank.as_mut().filter(|_| has_rows);
            match rank.map(|rank| std::mem::replace(rank, *rank + 1)) {
                Some(rank) if is_held_out(rank, patient.pseudonym) => held_out.push(stays),
                _ => learned.extend(stays),
            }
        }
        let unseen = held_out.iter().flatten();
        unseen.for_each(|stay: &Vec<_>| self.run.note_held_out(stay));
        if let Some(scorecard) = &mut self.scorecard {
            scorecard.read(&learned, held_out, stop);
        }
        stop.check()?;
        self.run.read(learned);
        Ok(self.newest.rows)
    }

    /// See [`Run::attribute`].
    pub fn attribute(&mut self, mut patients: impl Iterator<Item = tamsin_protocol::Pseudonym>) {
        self.run.attribute(&mut patients);
    }

    /// The shard's state after the slice that was read last.
    pub fn train(&mut self, state: Vec<u8>, stop: &Stop) -> Result<Vec<u8>, Error> {
        let seed = self.seeds.to_reach(self.slices_read);
        let state = self.run.train(state, seed, stop)?;
        Ok(match &self.scorecard {
            Some(card) if self.slices_read == self.slices => card.complete(&state, stop)?,
            _ => state,
        })
    }

    /// Where that leads from `base`. The earlier slices count as this run read them, since they may
    /// have been corrected after `base` was made.
    pub fn ancestry(&self, base: Ancestry) -> Ancestry {
        assert_eq!(
            base.slices + 1,
            self.slices_read,
            "invariant 1: a slice builds on exactly the slices before it"
        );
        base.step(self.all.fingerprints, &self.newest)
    }
}

/// One shard's seeds. They owe nothing to any record.
#[derive(Clone, Copy)]
struct Seeds {
    spec: u64,
    site: SiteId,
    shard: u32,
}

impl Seeds {
    /// The seed with which the shard reaches `slices` slices.
    fn to_reach(self, slices: u32) -> Seed {
        let numbers = [
            self.spec,
            self.site.0.into(),
            self.shard.into(),
            slices.into(),
        ];
        Digest::of(
            "tamsin seed 1",
            &[numbers.map(u64::to_le_bytes).as_flattened()],
        )
        .0
    }
}

impl TrainingPlan {
    /// What the base trains, if the model spec has one.
    pub fn base(&self) -> Option<Self> {
        Some(Self {
            learner: self.learner.base()?,
            spec: self.spec.base_spec()?,
            layout: Layout::BASE,
            budget: self.budget,
        })
    }

    /// Whether a tenth of the patients are kept from the member, so that it can be scored on them. With
    /// more shards than one, each has the others' patients for that.
    pub(crate) fn holds_out(&self) -> bool {
        self.layout.shards == 1 && self.spec.base.is_some() && self.learner.may_hold_out()
    }

    /// All the shards that a site contributes, the base's last.
    pub fn shards(&self) -> Vec<ShardId> {
        let base = self.spec.base.iter().flat_map(|_| 0..Layout::BASE.shards);
        let members = (0..self.layout.shards).map(ShardId::Member);
        members.chain(base.map(ShardId::Base)).collect()
    }

    /// Those of them where a patient belongs.
    pub fn shards_of(&self, pseudonym: Pseudonym) -> impl Iterator<Item = ShardId> {
        let shard = move |layout| Placement::of(pseudonym, layout).shard;
        let base = self.spec.base.as_ref().map(|_| shard(Layout::BASE));
        std::iter::once(ShardId::Member(shard(self.layout))).chain(base.map(ShardId::Base))
    }

    /// Whether the two train the same checkpoints.
    pub(crate) fn is_same(&self, other: &Self) -> bool {
        self.layout == other.layout && self.is_same_model(other)
    }

    /// Whether the two differ at most in their layout and the members' weight.
    pub(crate) fn is_same_model(&self, other: &Self) -> bool {
        self.learner.identity() == other.learner.identity() && self.spec.trains_like(&other.spec)
    }

    /// Names what this training plan's lineage, and that of its base, have to give. Also says why of
    /// each member that it had to leave out.
    pub(crate) fn contribution(
        &self,
        secret: &Secret,
        mut members: Portion,
        base: Option<Portion>,
    ) -> (Contribution, Vec<String>) {
        let trimmed = match self.spec.learner.as_str() {
            ModelSpec::BASE_LEARNER => Vec::new(),
            _ => budget::trim(&*self.learner, self.budget, &mut members.parts),
        };
        let (base_heads, parts) = match base {
            Some(base) => {
                let are_shared = self.learner.blending().shared;
                let bundle = Bundle {
                    base: base.parts,
                    members: members.parts,
                    shards: self.layout.shards,
                    score: members.score.filter(|_| trimmed.is_empty()),
                    scarcity: (base.sepsis_seen).and_then(|seen| Scarcity::of(seen, are_shared)),
                };
                (base.heads, bundle.pack())
            }
            None => (Vec::new(), members.parts),
        };
        let base_parts = match self.spec.learner.as_str() {
            _ if !base_heads.is_empty() => Bundle::shared_base(&parts.shared).len(),
            ModelSpec::BASE_LEARNER => parts.shared.len(),
            _ => 0,
        };
        let (spec, slices) = (self.spec.name(), self.layout.slices);
        let mut contribution =
            Contribution::new(&secret.0, spec, slices, members.heads, base_heads, parts);
        contribution.base_parts = base_parts;
        contribution.manifest.trimmed = trimmed.iter().map(|&(shard, _)| shard).collect();
        let reason = |(shard, error)| format!("shard {shard}: {error}");
        (contribution, trimmed.into_iter().map(reason).collect())
    }

    /// Whether a site has records, but too few for the learner to hide a patient among.
    pub(crate) fn is_too_small(&self, records: u64) -> bool {
        (1..self.learner.hides_from().unwrap_or(0)).contains(&records)
    }

    /// The root of a shard's chain.
    pub(crate) fn origin(&self, site: SiteId, shard: u32) -> Ancestry {
        let shape = [self.layout.shards, self.layout.slices].map(u32::to_le_bytes);
        let fields = [
            &self.learner.identity().0[..],
            shape.as_flattened(),
            &self.seeds(site, shard).to_reach(0),
        ];
        let name = Digest::of("tamsin lineage 1", &fields);
        Ancestry {
            name,
            origin: name,
            slices: 0,
            rows: 0,
            fingerprints: 0,
        }
    }

    /// The content of each slice of a shard, as the store has it now.
    pub(crate) fn contents(&self, index: &Index, shard: u32) -> Vec<Content> {
        let content = |slice| {
            let pseudonyms = Placement { shard, slice }.pseudonyms(self.layout);
            Content::of(
                index
                    .trainable_in(pseudonyms)
                    .map(|(_, entry)| &entry.summary),
            )
        };
        (0..self.layout.slices).map(content).collect()
    }

    /// A shard's state before any slice.
    pub(crate) fn start(&self, site: SiteId, shard: u32) -> Result<Vec<u8>, Error> {
        Ok(self.learner.start(self.seeds(site, shard).to_reach(0))?)
    }

    /// Begins a pass over a shard, with its share of the site's `threads`.
    pub(crate) fn run(&self, site: SiteId, shard: u32, threads: usize) -> ShardRun {
        let mut run = self.learner.run(self.layout.slices);
        run.use_cores(threads / self.layout.shards as usize);
        ShardRun {
            run,
            seeds: self.seeds(site, shard),
            slices_read: 0,
            all: Content::default(),
            newest: Content::default(),
            rank: self.holds_out().then_some(0),
            skips_unmeasured: self.learner.skips_unmeasured(),
            scorecard: Scorecard::of(&self.learner).filter(|_| self.holds_out()),
            slices: self.layout.slices,
        }
    }

    fn seeds(&self, site: SiteId, shard: u32) -> Seeds {
        let spec = self.spec.seed;
        Seeds { spec, site, shard }
    }
}
