//! The member that serves for a shard while that is retrained, and the patients who let it.

use std::collections::BTreeSet;

use tamsin_protocol::Pseudonym;
use tamsin_store::Index;

use crate::checkpoint::{Body, Checkpoint};

/// One shard's use of [reprieves](tamsin_protocol::Reprieve). Everyone whom its member has seen is
/// either in the model by right, or is listed by [`Self::patients`].
#[derive(Default)]
pub(super) struct Incumbent {
    member: Option<Checkpoint>,
    /// The reprieved patients and stays that the member has seen.
    seen: BTreeSet<Pseudonym>,
    /// Those whom the run under way may have read, while its result can still serve.
    pub read_by_run: BTreeSet<Pseudonym>,
}

impl Incumbent {
    /// Has `member` serve, unless it has seen somebody who is neither trainable nor `reprieved`.
    pub fn of(member: Checkpoint, index: &Index, reprieved: &BTreeSet<Pseudonym>) -> Self {
        let patients = member.label.seen.iter().copied();
        let stays = reprieved.iter().copied().filter(|id| id.is_stay());
        let is_excused = |id| stays.clone().any(|stay| stay.patient_range().contains(&id));
        let is_out = |&id: &Pseudonym| {
            index.trainable(id).is_none() && (reprieved.contains(&id) || !is_excused(id))
        };
        let seen = BTreeSet::from_iter(patients.filter(is_out).chain(stays.clone()));
        match seen.is_subset(reprieved) {
            true => Self {
                member: Some(member),
                seen,
                read_by_run: BTreeSet::new(),
            },
            false => Self::default(),
        }
    }

    pub fn member(&self) -> Option<&Checkpoint> {
        self.member.as_ref()
    }

    /// A patient with a reprieve is about to be taken out. `whole` is the shard's last checkpoint, if
    /// it still has that.
    pub fn reprieve(&mut self, pseudonym: Pseudonym, whole: Option<&Checkpoint>) {
        self.member = self.member.take().or(whole.cloned());
        if self.has_seen(pseudonym) {
            self.seen.insert(pseudonym);
        }
    }

    /// A stay is about to be erased. If it has a reprieve, the member moves into memory, since a stay's purge
    /// does not wait.
    pub fn erase_stay(&mut self, stay: Pseudonym, has_reprieve: bool, whole: Option<&Checkpoint>) {
        let has_seen = |it: &Checkpoint| it.label.seen.range(stay.patient_range()).next().is_some();
        let member = self.member.as_ref().or(whole.filter(|_| has_reprieve));
        let Some(member) = member.cloned() else {
            return;
        };
        if !has_seen(&member) {
            self.member = Some(member);
        } else if has_reprieve && let Ok(state) = member.state() {
            let body = Body::Memory(state);
            self.member = Some(Checkpoint { body, ..member });
            self.seen.insert(stay);
        } else {
            self.retire();
        }
    }

    /// Retires the member, if it has seen this patient or this reprieved stay.
    pub fn retire_if_seen(&mut self, pseudonym: Pseudonym) {
        if self.has_seen(pseudonym) {
            self.retire();
        }
    }

    /// Returns whether there was a member.
    pub fn retire(&mut self) -> bool {
        self.seen.clear();
        self.member.take().is_some()
    }

    /// A patient who was set aside is in the model by right again.
    pub fn take_back(&mut self, pseudonym: Pseudonym) {
        self.seen.remove(&pseudonym);
        self.read_by_run.remove(&pseudonym);
    }

    /// The patients whose reprieves the shard is using, in order.
    pub fn patients(&self) -> impl Iterator<Item = Pseudonym> {
        self.seen.union(&self.read_by_run).copied()
    }

    pub fn uses(&self, pseudonym: Pseudonym) -> bool {
        self.seen.contains(&pseudonym) || self.read_by_run.contains(&pseudonym)
    }

    fn has_seen(&self, pseudonym: Pseudonym) -> bool {
        self.seen.contains(&pseudonym)
            || (self.member()).is_some_and(|member| member.label.seen.contains(&pseudonym))
    }
}
