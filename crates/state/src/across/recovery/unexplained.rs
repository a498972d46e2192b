//! Which hospitals had [unexplained](tamsin_protocol::Unexplained) patients whom an erasure may have missed.
//!
//! A rewritten number is found only if a site of this release has had the real one at hand. From the first
//! link or erasure for which none may have had it, every hospital that may hold such a number is unsure.

use itertools::Itertools;
use tamsin_protocol::{Event, LogIndex, Pseudonym, SiteId, Unexplained, Vocabulary};
use tamsin_tables::map_in_parts;

use crate::{Erasure, STEP_ERASURES, State};

impl State {
    pub(crate) fn note_unexplained(&mut self, log_index: LogIndex, event: &Event) {
        match *event {
            Event::Unexplained { site, stands } => {
                self.recovery.sites_with_unexplained_numbers.remove(&site);
                return self
                    .recovery
                    .unexplained
                    .sites
                    .note(log_index, site, stands);
            }
            Event::UnexplainedNumbers { site } => {
                self.recovery.sites_with_unexplained_numbers.insert(site);
            }
            _ if self.may_skip_search(event) => {
                self.recovery.unexplained.has_unsearched_numbers = true
            }
            _ => return,
        }
        let stands = self.recovery.unexplained.has_unsearched_numbers;
        for &site in &self.recovery.sites_with_unexplained_numbers {
            self.recovery
                .unexplained
                .sites
                .note(log_index, site, stands);
        }
    }

    /// Whether `event`, which has just been applied, lets an erasure complete without that search.
    fn may_skip_search(&self, event: &Event) -> bool {
        match event {
            // After a recovery, a link or an open erasure may be one that an earlier release had taken.
            Event::Link(_) => self.log.vocabulary() < Vocabulary::SECOND || self.epoch() > 0,
            Event::Vocabulary(Vocabulary::SECOND) | Event::Resume if !self.is_halted() => {
                // A recovery has opened every erasure again, and each takes a read of the disk.
                let open = self
                    .erasures
                    .incomplete_since(LogIndex::MAX)
                    .chunks(STEP_ERASURES);
                let was_open =
                    |&id: &Pseudonym| !id.is_stay() && self.earlier_completion(id).is_none();
                (open.into_iter())
                    .any(|some| map_in_parts(&some.collect_vec(), was_open).contains(&true))
            }
            Event::Excuse { .. } | Event::Unsearched => true,
            _ => false,
        }
    }

    /// The hospitals whose unexplained patients the erasure of `id` may have missed, if it became complete
    /// at `completed`. A stay can lie only at the hospital that asked, and at its predecessors.
    pub(crate) fn sites_unexplained_for(&self, id: Pseudonym, completed: LogIndex) -> Vec<SiteId> {
        let mut sites = self.recovery.unexplained.sites.as_of(completed);
        if id.is_stay()
            && let Some(Erasure { asked_at, .. }) = self.erasures.get(id)
        {
            let hospital = || {
                self.federation
                    .governance()
                    .predecessors_of(asked_at)
                    .chain([asked_at])
            };
            sites.retain(|&site| hospital().any(|own| own == site));
            sites.extend(self.unasked_predecessors(id));
        }
        sites
    }

    /// The event that a link or an erasure without a search calls for, if it is news.
    pub fn event_for_unsearched(&self) -> Option<Event> {
        let is_news = !self.recovery.unexplained.has_unsearched_numbers;
        is_news.then_some(Event::Unsearched)
    }

    /// The event that the word of `site` calls for, if the ledger says otherwise.
    pub fn event_for_unexplained(&self, site: SiteId, word: Unexplained) -> Option<Event> {
        let known = if self.recovery.sites_with_unexplained_numbers.contains(&site) {
            Unexplained::RewrittenNumbers
        } else if self.recovery.unexplained.sites.contains(&site) {
            Unexplained::PaddedIds
        } else {
            Unexplained::Nobody
        };
        let stands = word != Unexplained::Nobody;
        let event = match word {
            Unexplained::RewrittenNumbers => Event::UnexplainedNumbers { site },
            _ => Event::Unexplained { site, stands },
        };
        (word != known).then_some(event)
    }
}
