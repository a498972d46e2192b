//! How the versions that owe something to an identifier go out of service.

use std::sync::Arc;

use tamsin_protocol::{LogIndex, Pseudonym, SiteId, Stage};

use super::{Erasure, Erasures, Fence};

impl Erasures {
    /// The version at `log_index` owes nothing to the pending erasures of `site` up to `through`.
    pub(crate) fn clear(&mut self, log_index: LogIndex, site: SiteId, through: LogIndex) {
        let uncleared = Arc::make_mut(&mut self.pending.entry(site).or_default().uncleared);
        while let Some((_, index)) = uncleared.pop_front_if(|(erased_at, _)| *erased_at <= through)
        {
            let slots = self
                .debts
                .tainted_slots_mut(index)
                .as_mut()
                .expect("each uncleared erasure is counted");
            *slots -= 1;
            if *slots == 0 {
                self.all.at_mut(index).1.cleared = log_index;
                self.unfenced.push_back(index);
            }
        }
    }

    /// How many erasures [`Self::clear`] would go through.
    pub(crate) fn cleared_by(&self, site: SiteId, through: LogIndex) -> usize {
        let pending = self.pending.get(&site);
        pending.map_or(0, |it| {
            it.uncleared.partition_point(|&(at, _)| at <= through)
        })
    }

    /// How many are cleared and not fenced.
    pub(crate) fn unfenced_count(&self) -> usize {
        self.unfenced.len()
    }

    pub(crate) fn fence(&mut self, log_index: LogIndex, watermark: LogIndex) {
        let mut fenced = Vec::new();
        while let Some(index) = self
            .unfenced
            .pop_front_if(|index| self.all.at(*index).1.cleared <= watermark)
        {
            // One that has gained a holder since it was cleared comes by again.
            if self.debts.tainted_slots(index) == Some(0) {
                *self.debts.tainted_slots_mut(index) = None;
                self.fence_unless_delayed(log_index, index);
                fenced.push(index);
            }
        }
        self.complete_if_done(log_index, fenced);
    }

    pub(super) fn fence_unless_delayed(&mut self, log_index: LogIndex, index: usize) {
        if !self.fence_delays.contains_key(&index) {
            self.mark_fenced(log_index, index);
        }
    }

    fn mark_fenced(&mut self, log_index: LogIndex, index: usize) {
        if let Some(held) = &mut self.held_fences {
            held.insert(index);
            return;
        }
        let (pseudonym, erasure) = self.all.at_mut(index);
        erasure.fence(log_index);
        self.newly_fenced.push(*pseudonym);
        self.stepped.push(index);
    }

    /// The identifiers that have been fenced since the last call.
    pub(crate) fn take_newly_fenced(&mut self) -> Vec<Pseudonym> {
        std::mem::take(&mut self.newly_fenced)
    }

    /// The erasure to delay so that `pseudonym` is not called fenced, unless it is called so already.
    /// If possible that is one which has yet to be fenced itself, so that the time of the fence moves too.
    pub(crate) fn member_to_delay(&self, pseudonym: Pseudonym) -> Option<Pseudonym> {
        if self.stage(pseudonym)? > Stage::Accepted {
            return None;
        }
        let members = self.members(pseudonym);
        let unfenced = members.filter(|(_, erasure)| erasure.first_fenced == 0);
        let unfenced = unfenced.map(|(member, _)| member);
        Some(
            unfenced
                .max_by_key(|&member| member == pseudonym)
                .unwrap_or(pseudonym),
        )
    }

    /// Keeps an erasure from being fenced until [`Self::end_fence_delays`] has named it as often.
    pub(crate) fn delay_fence(&mut self, pseudonym: Pseudonym) {
        let index = self.index_of(pseudonym);
        *self.fence_delays.entry(index).or_default() += 1;
    }

    pub(crate) fn end_fence_delays(&mut self, log_index: LogIndex, pseudonyms: Vec<Pseudonym>) {
        let mut stepped = Vec::new();
        for pseudonym in pseudonyms {
            let index = self.index_of(pseudonym);
            if let Some(delays @ 2..) = self.fence_delays.remove(&index) {
                self.fence_delays.insert(index, delays - 1);
            } else if index < self.assigned && !self.debts.awaits_fence(index) {
                let erasure = self.all.at(index).1;
                if erasure.fenced < erasure.cleared {
                    self.mark_fenced(log_index, index);
                }
                stepped.push(index);
                self.stepped.push(index);
            }
        }
        self.complete_if_done(log_index, stepped);
    }

    /// The fences of `pseudonym` so far, oldest first. A holder that turns up after one needs another.
    pub fn fences(&self, pseudonym: Pseudonym) -> impl Iterator<Item = Fence> {
        self.indexes.get(pseudonym).into_iter().flat_map(|index| {
            let earlier = self.earlier_fences.starting_at((index, 0));
            let earlier = earlier.map_while(move |((found, fenced), cleared)| {
                (found == index).then_some(Fence { cleared, fenced })
            });
            earlier.chain(self.current_fence(index as usize))
        })
    }

    /// The place among [`Self::fences`] of the one that covers all the present holders, or will.
    pub fn round(&self, pseudonym: Pseudonym) -> usize {
        let index = self.indexes.get(pseudonym);
        let current = index.and_then(|index| self.current_fence(index as usize));
        self.fences(pseudonym).count() - usize::from(current.is_some())
    }

    pub(super) fn current_fence(&self, index: usize) -> Option<Fence> {
        let Erasure {
            cleared, fenced, ..
        } = self.all.at(index).1;
        let stands = fenced != 0 && cleared <= fenced && !self.debts.awaits_fence(index);
        stands.then_some(Fence { cleared, fenced })
    }

    /// The log index of the oldest erasure that some slot may still owe something to.
    pub fn oldest_uncleared(&self) -> Option<LogIndex> {
        let oldest = self.pending.values().flat_map(|it| it.uncleared.front());
        oldest.map(|&(erased_at, _)| erased_at).min()
    }
}
