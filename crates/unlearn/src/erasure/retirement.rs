//! Which checkpoints an erasure retires. The whole rule is here, with no I/O, thread or clock.
//!
//! Every checkpoint has a [`Label`] that lists the patients whose records went into it, so nothing
//! is inferred from when records came or how far training had got. An erasure retires exactly the
//! checkpoints whose label lists the patient, among:
//!
//! - those that the site has when the erasure arrives, in any lineage, in memory or in a file;
//! - those that it has contributed, in this process or an earlier one, until it has contributed one
//!   as long in their place; and
//! - those that it makes afterwards, from training that was under way.

use std::collections::BTreeMap;
use std::sync::{Arc, Weak};

use tamsin_protocol::{Digest, Layout, Pseudonym, Purge, Retirement, ShardHead};

use crate::checkpoint::label::Label;
use crate::placement::Placement;

/// By patient, the notes of what they retire. A note is a [`Purge`] without replacements.
type Notes = BTreeMap<Pseudonym, Vec<Arc<Purge>>>;

/// The checkpoints that a site has, and those that its pending erasures have retired.
#[derive(Default)]
pub(crate) struct RetirementTracker {
    labels: Vec<Weak<Label>>,
    /// How many of them there may be before those that are gone are weeded out.
    weed_at: usize,
    /// By model spec and shard. The hubs may still be serving these.
    contributed: BTreeMap<(Digest, u32), Vec<Arc<Label>>>,
    /// Of the erasures that are pending.
    pending: Notes,
    /// From earlier processes, for patients whose erasure has not arrived again yet.
    recovered: Notes,
    unwritten: Vec<Arc<Purge>>,
}

impl RetirementTracker {
    /// Takes up where earlier processes left off, given what they had of [`Self::take_notes`] and
    /// of [`Self::serving`].
    pub fn recover(notes: Vec<Arc<Purge>>, serving: Vec<Arc<Label>>) -> Self {
        let mut tracker = Self::default();
        tracker.made(serving.clone());
        for label in serving {
            let of_shard = tracker.contributed.entry((label.spec, label.shard));
            of_shard.or_default().push(label);
        }
        notes
            .iter()
            .for_each(|note| file(&mut tracker.recovered, note));
        tracker
    }

    /// Checkpoints have been trained, or found on the disk.
    pub fn made(&mut self, labels: Vec<Arc<Label>>) {
        let notes = notes_on(&self.pending, &labels);
        self.keep(notes);
        self.labels.extend(labels.iter().map(Arc::downgrade));
        if self.labels.len() > self.weed_at {
            self.labels.retain(|label| label.strong_count() > 0);
            self.weed_at = 2 * self.labels.len();
        }
    }

    /// These checkpoints, at most one for each shard of these lineages, are the site's contribution
    /// now.
    pub fn contributed(&mut self, lineages: &[(Digest, Layout)], labels: Vec<Arc<Label>>) {
        if !labels.is_empty() {
            let is_of_lineage = |old: &Arc<Label>| lineages.contains(&(old.spec, old.layout));
            self.contributed.retain(|_, old| {
                old.retain(is_of_lineage);
                !old.is_empty()
            });
        }
        for new in labels {
            let old = self.contributed.entry((new.spec, new.shard)).or_default();
            old.retain(|old| old.head.slices > new.head.slices);
            old.push(new);
        }
    }

    /// The checkpoints that the site has contributed and not yet replaced.
    pub fn serving(&self) -> Vec<Arc<Label>> {
        self.contributed.values().flatten().cloned().collect()
    }

    /// Begins to track these patients' erasures, unless they are pending already.
    pub fn erase(&mut self, pseudonyms: &[Pseudonym]) {
        let mut erased = Notes::new();
        for &pseudonym in pseudonyms
            .iter()
            .filter(|pseudonym| !self.pending.contains_key(pseudonym))
        {
            erased
                .entry(pseudonym)
                .or_insert_with(|| self.recovered.remove(&pseudonym).unwrap_or_default());
        }
        if !erased.is_empty() {
            let notes = notes_on(
                &erased,
                &Vec::from_iter(self.labels.iter().filter_map(Weak::upgrade)),
            );
            self.pending.extend(erased);
            self.keep(notes);
        }
    }

    /// Whether a pending erasure has retired anything.
    pub fn has_retired(&self, pseudonym: Pseudonym) -> bool {
        self.pending
            .get(&pseudonym)
            .is_some_and(|notes| !notes.is_empty())
    }

    /// What must be durable before any checkpoint is deleted. A note is needed for as long as its
    /// `Arc` lives.
    pub fn take_notes(&mut self) -> Vec<Arc<Purge>> {
        std::mem::take(&mut self.unwritten)
    }

    /// What to attest for patients, given in order, and for the `retraining` that they have
    /// shared, if any. They share a purge only where every word of it is true of each.
    pub fn purges(&self, pseudonyms: &[Pseudonym], retraining: &[Retirement]) -> Vec<Purge> {
        let retirements = |pseudonym| {
            let mut all = retraining.to_vec();
            for Retirement {
                layout,
                replacements,
                ..
            } in &mut all
            {
                let slice = Placement::of(pseudonym, *layout).slice;
                replacements.retain(|head| head.slices > slice);
            }
            let notes = self.pending.get(&pseudonym).into_iter().flatten();
            notes
                .flat_map(|note| note.retirements.clone())
                .for_each(|retirement| merge(&mut all, retirement));
            for Retirement {
                retired,
                replacements,
                ..
            } in &mut all
            {
                retired.sort_unstable_by_key(order);
                retired.dedup();
                // Records that taught the learner nothing leave the same bytes, which go on
                // serving.
                retired.retain(|head| {
                    replacements
                        .binary_search_by_key(&order(head), order)
                        .is_err()
                });
            }
            all
        };
        share(
            pseudonyms
                .iter()
                .map(|&pseudonym| (pseudonym, retirements(pseudonym))),
        )
    }

    /// The ledger has these patients' purges.
    pub fn close(&mut self, pseudonyms: &[Pseudonym]) {
        for pseudonym in pseudonyms {
            self.pending.remove(pseudonym);
            self.recovered.remove(pseudonym);
        }
    }

    fn keep(&mut self, notes: Vec<Purge>) {
        for note in notes.into_iter().map(Arc::new) {
            file(&mut self.pending, &note);
            self.unwritten.push(note);
        }
    }
}

/// The rule itself: each of the `erased` retires those of the checkpoints that saw them.
fn notes_on(erased: &Notes, labels: &[Arc<Label>]) -> Vec<Purge> {
    let mut retired = BTreeMap::<Pseudonym, Vec<Retirement>>::new();
    for label in labels {
        let Some(span) = label.span() else {
            continue;
        };
        for (&pseudonym, _) in erased
            .range(span)
            .filter(|(pseudonym, _)| label.has_seen(**pseudonym))
        {
            merge(retired.entry(pseudonym).or_default(), label.retirement());
        }
    }
    share(retired)
}

/// Puts neighbours with the same retirements in one purge. Pseudonyms are in order, and so are
/// their slices.
fn share(patients: impl IntoIterator<Item = (Pseudonym, Vec<Retirement>)>) -> Vec<Purge> {
    let mut purges: Vec<Purge> = Vec::new();
    for (pseudonym, retirements) in patients {
        match purges
            .last_mut()
            .filter(|last| last.retirements == retirements)
        {
            Some(last) => last.pseudonyms.push(pseudonym),
            None => purges.push(Purge {
                pseudonyms: vec![pseudonym],
                retirements,
            }),
        }
    }
    purges
}

fn file(notes: &mut Notes, note: &Arc<Purge>) {
    note.pseudonyms
        .iter()
        .for_each(|&pseudonym| notes.entry(pseudonym).or_default().push(note.clone()));
}

/// Adds to the retirement of the same shard of the same lineage, if there is one.
fn merge(retirements: &mut Vec<Retirement>, new: Retirement) {
    let subject = |retirement: &Retirement| (retirement.spec, retirement.layout, retirement.shard);
    match retirements
        .iter_mut()
        .find(|old| subject(old) == subject(&new))
    {
        Some(old) => old.retired.extend(new.retired),
        None => retirements.push(new),
    }
}

fn order(head: &ShardHead) -> (u32, Digest) {
    (head.slices, head.checkpoint)
}
