//! What a checkpoint says of itself.

use std::collections::BTreeSet;
use std::ops::RangeInclusive;

use serde::{Deserialize, Serialize};
use tamsin_protocol::{Digest, Layout, Pseudonym, Retirement, ShardHead};

/// A checkpoint shares nearly all of its set with the one before it.
pub(crate) type Patients = imbl::OrdSet<Pseudonym>;

/// What a checkpoint is, and whom it has seen. Whatever keeps the checkpoint keeps its label.
#[derive(Debug, Serialize, Deserialize)]
pub(crate) struct Label {
    pub spec: Digest,
    pub layout: Layout,
    pub shard: u32,
    pub head: ShardHead,
    pub seen: Patients,
    /// The erased stays of those patients that it was trained without. It counts as having seen every
    /// other stay of theirs. A file has these after the other fields, and only if there are any.
    #[serde(skip)]
    pub without_stays: Patients,
}

impl Label {
    /// Whether the checkpoint has seen any of the `erased`.
    pub fn is_tainted(&self, erased: &BTreeSet<Pseudonym>) -> bool {
        self.has_seen_any(|span| erased.range(span).copied())
    }

    /// The same, given a way to list the erased `within` a range.
    pub fn has_seen_any<I: Iterator<Item = Pseudonym>>(
        &self,
        within: impl FnOnce(RangeInclusive<Pseudonym>) -> I,
    ) -> bool {
        // A shard's pseudonyms are neighbours, so few of the erased lie between its ends.
        self.span()
            .is_some_and(|span| within(span).any(|id| self.has_seen(id)))
    }

    /// Whether the checkpoint has seen the patient or the stay with this id.
    pub fn has_seen(&self, id: Pseudonym) -> bool {
        if !id.is_stay() {
            return self.seen.contains(&id);
        }
        self.seen.range(id.patient_range()).next().is_some() && !self.without_stays.contains(&id)
    }

    /// The range in which all the patients and stays lie that it has seen.
    pub fn span(&self) -> Option<RangeInclusive<Pseudonym>> {
        let (first, last) = self.seen.get_min().zip(self.seen.get_max())?;
        Some(*first.patient_and_stays().start()..=*last.patient_and_stays().end())
    }

    /// A retirement of this checkpoint alone.
    pub fn retirement(&self) -> Retirement {
        let Self {
            spec,
            layout,
            shard,
            head,
            ..
        } = *self;
        Retirement {
            spec,
            layout,
            shard,
            retired: vec![head],
            replacements: Vec::new(),
        }
    }
}
