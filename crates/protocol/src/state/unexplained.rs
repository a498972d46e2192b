//! Which hospitals had [unexplained](crate::Unexplained) patients whom an erasure may have missed.

use super::State;
use crate::{Event, LogIndex, SiteId, Unexplained, Vocabulary};

impl State {
    pub(super) fn note_unexplained(&mut self, log_index: LogIndex, event: &Event) {
        match *event {
            Event::Unexplained { site, stands } => {
                self.unexplained.sites.note(log_index, site, stands)
            }
            // After a recovery, a link may be one that an earlier release had taken.
            Event::Link(_) if self.vocabulary < Vocabulary::SECOND || self.epoch() > 0 => {
                self.unexplained.has_unsearched_numbers = true;
            }
            Event::Excuse { .. } => self.unexplained.has_unsearched_numbers = true,
            _ => {}
        }
    }

    /// The event that the word of `site` calls for, if the ledger can hold it and says otherwise.
    pub(crate) fn event_for_unexplained(&self, site: SiteId, word: Unexplained) -> Option<Event> {
        let stands = match word {
            Unexplained::Nobody => false,
            Unexplained::RewrittenNumbers => self.unexplained.has_unsearched_numbers,
            Unexplained::PaddedIds => true,
        };
        let event = Event::Unexplained { site, stands };
        (stands != self.unexplained.sites.contains(&site) && self.may_hold(&event)).then_some(event)
    }
}
