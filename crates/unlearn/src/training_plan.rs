//! What a lineage trains, and the names and seeds that follow from it.

use std::sync::Arc;

use tamsin_learn::{Learner, Seed, Stop};
use tamsin_protocol::{Digest, Layout, ModelSpec, SiteId};
use tamsin_records::Row;
use tamsin_store::{Frame, Index, Summary};

use crate::error::Error;
use crate::placement::Placement;

/// What one lineage trains.
#[derive(Clone)]
pub struct TrainingPlan {
    /// What the federation has agreed to learn.
    pub spec: ModelSpec,
    /// The learner that the model spec names.
    pub learner: Arc<dyn Learner>,
    /// How this site divides its patients.
    pub layout: Layout,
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
        self.fingerprints = self.fingerprints.wrapping_add(patient.fingerprint);
        self.rows += u64::from(patient.rows);
    }

    pub fn subtract(&mut self, patient: &Summary) {
        self.fingerprints = self.fingerprints.wrapping_sub(patient.fingerprint);
        self.rows -= u64::from(patient.rows);
    }
}

/// A point in a shard's hash chain: all that has been fed to the learner so far.
#[derive(Clone, Copy)]
pub(crate) struct Ancestry {
    pub name: Digest,
    pub slices: u32,
    pub rows: u64,
}

impl Ancestry {
    /// The point after one more slice.
    pub fn then(self, slice: &Content) -> Self {
        let fields = [
            &self.name.0[..],
            &slice.fingerprints.to_le_bytes(),
            &slice.rows.to_le_bytes(),
        ];
        Self {
            name: Digest::of("tamsin checkpoint 1", &fields),
            slices: self.slices + 1,
            rows: self.rows + slice.rows,
        }
    }
}

impl TrainingPlan {
    /// Whether the two train the same checkpoints.
    pub(crate) fn is_same(&self, other: &Self) -> bool {
        self.layout == other.layout && self.is_same_model(other)
    }

    /// Whether the two differ in their layout at most.
    pub(crate) fn is_same_model(&self, other: &Self) -> bool {
        self.spec == other.spec && self.learner.identity() == other.learner.identity()
    }

    /// The root of a shard's chain.
    pub(crate) fn origin(&self, site: SiteId, shard: u32) -> Ancestry {
        let shape = [self.layout.shards, self.layout.slices].map(u32::to_le_bytes);
        let fields = [
            &self.learner.identity().0[..],
            shape.as_flattened(),
            &self.seed(site, shard, 0),
        ];
        Ancestry {
            name: Digest::of("tamsin lineage 1", &fields),
            slices: 0,
            rows: 0,
        }
    }

    /// The content of each slice of a shard, as the store has it now.
    pub(crate) fn contents(&self, index: &Index, shard: u32) -> Vec<Content> {
        let content = |slice| {
            let pseudonyms = Placement { shard, slice }.pseudonyms(self.layout);
            Content::of(
                index
                    .entries
                    .range(pseudonyms)
                    .map(|(_, entry)| &entry.summary),
            )
        };
        (0..self.layout.slices).map(content).collect()
    }

    /// A shard's state before any slice.
    pub(crate) fn start(&self, site: SiteId, shard: u32) -> Result<Vec<u8>, Error> {
        Ok(self.learner.start(self.seed(site, shard, 0))?)
    }

    /// A shard's state after one more slice, whose patients come in order of pseudonym.
    pub(crate) fn train(
        &self,
        site: SiteId,
        at: Placement,
        state: Vec<u8>,
        patients: &[Frame],
        stop: &Stop,
    ) -> Result<Vec<u8>, Error> {
        assert!(
            patients.is_sorted_by_key(|patient| patient.pseudonym),
            "invariant 1: the order of training owes nothing to the order of arrival"
        );
        let charts: Vec<_> = patients.iter().map(Frame::chart).collect();
        let stays: Vec<&[Row]> = charts
            .iter()
            .flat_map(|chart| chart.stays.values())
            .map(Vec::as_slice)
            .collect();
        Ok(self.learner.train_until(
            state,
            &stays,
            self.seed(site, at.shard, at.slice + 1),
            stop,
        )?)
    }

    /// The seed with which a shard reaches `slices` slices. It owes nothing to any record.
    fn seed(&self, site: SiteId, shard: u32, slices: u32) -> Seed {
        let numbers =
            [self.spec.seed, site.0.into(), shard.into(), slices.into()].map(u64::to_le_bytes);
        Digest::of("tamsin seed 1", &[numbers.as_flattened()]).0
    }
}
