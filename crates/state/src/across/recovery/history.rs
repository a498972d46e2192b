//! The ledger's requests, links and completions, a bounded stretch at a time.

use std::collections::HashMap;

use itertools::Itertools;
use tamsin_protocol::{Bookmark, LogIndex, Pseudonym, Reach, Subject, Vocabulary};

use crate::across::erasures::reports::Reporter;
use crate::log::timeline::as_of;
use crate::persons::links::Change;
use crate::{ErasureKey, State};

/// A stretch has about this many subjects, which take about 200 kB once they are sealed. A request
/// usually brings two.
const PAGE_SUBJECTS: usize = 16_384;
/// A link takes four times the room, and a completion or a patient of a roster twice.
const PAGE_LINKS: usize = PAGE_SUBJECTS / 4;
const PAGE_COMPLETIONS: usize = PAGE_SUBJECTS / 2;
const PAGE_PATIENTS: usize = PAGE_SUBJECTS / 2;

impl State {
    /// The end of the history.
    pub fn reach(&self) -> Reach {
        let (requests, completions) = self.erasures.changes_counted();
        let (in_rosters, _) = self.rosters_around(usize::MAX);
        Reach {
            links: self.persons.links.changes_counted(),
            requests: requests + in_rosters,
            completions,
        }
    }

    /// Whether `bookmark` is a place in this history.
    pub fn has_bookmark(&self, bookmark: &Bookmark) -> bool {
        self.contains(&bookmark.head) && self.reach().covers(bookmark.reach)
    }

    /// The keepers need new copies of these requests, with all that sites have given back about them.
    /// A ledger that never had keepers counts nothing, so earlier releases' bookmarks keep their meaning.
    pub(crate) fn note_given_back(&mut self, pseudonyms: impl Iterator<Item = Pseudonym>) {
        // A halted ledger has no keepers, so it has yet to seal any request that it has accepted in this halt.
        let halted_at =
            as_of(self.recovery.epochs(), LogIndex::MAX).map(|(log_index, _)| log_index);
        let halted_at =
            halted_at.filter(|_| self.is_halted() && self.vocabulary() >= Vocabulary::FOURTH);
        for pseudonym in pseudonyms.dedup() {
            self.erasures.note_news(pseudonym);
            let is_unsealed = |at| {
                self.erasures
                    .get(pseudonym)
                    .is_some_and(|it| it.accepted > at)
            };
            if self.recovery.guards.named_at > 0 && !halted_at.is_some_and(is_unsealed) {
                self.erasures.note_change(pseudonym);
            }
        }
    }

    /// Cuts the history after `start` into spans of about `changes` each, and returns where the first `count`
    /// of those end. Links and rosters are not cut.
    pub fn cuts_after(&self, start: Reach, changes: usize, count: usize) -> Vec<Reach> {
        let (end, (in_rosters, next_roster)) = (self.reach(), self.rosters_around(start.requests));
        if start.links != end.links || next_roster.is_some() {
            return vec![end];
        }
        let cut_after = |&last: &Reach| {
            let requests = end.requests.min(last.requests + changes);
            let completions = last.completions + changes - (requests - last.requests);
            // A request stays in one span with the identifiers that it took along.
            let following = self.erasures.changed_after(requests - in_rosters);
            let along = following.take_while(|&erased| !self.erasures.at(erased).asked);
            (last != end).then(|| Reach {
                requests: requests + along.take(PAGE_SUBJECTS).count(),
                completions: end.completions.min(completions),
                ..end
            })
        };
        let cuts = std::iter::successors(Some(start), cut_after);
        cuts.skip(1).take(count).collect()
    }

    /// The place in the order of acceptance of each erasure that changed between `start` and `end`.
    pub fn places_between(&self, start: Reach, end: Reach) -> HashMap<Pseudonym, u32> {
        let [first, last] = [start, end].map(|it| it.requests - self.rosters_around(it.requests).0);
        let changed = self.erasures.changed_after(first);
        let completed = self.erasures.completed_after(start.completions);
        let erased = (changed.take(last.saturating_sub(first)))
            .chain(completed.take(end.completions - start.completions));
        let mut places = HashMap::with_capacity(end.changes() - start.changes());
        places.extend(erased.filter_map(|it| Some((it.pseudonym, it.index_in(&self.erasures)?))));
        places
    }

    /// What changed after `reach`, as it stands now, and how far that goes: to `cut` at most, which must be
    /// one of [`Self::cuts_after`]. Links come first and completions last, so that whoever has a request also
    /// has the links that it followed.
    pub fn page_after(&self, mut reach: Reach, cut: Reach) -> (Vec<Subject>, Reach) {
        let mut subjects = Vec::new();
        for change in self.persons.links.changed_after(reach.links) {
            if subjects.len() >= PAGE_LINKS {
                return (subjects, reach);
            }
            match change {
                Change::Pair(ends) => {
                    subjects.extend(self.dates_of(ends));
                    subjects.extend(self.persons.links.subjects(ends));
                }
                Change::Row { request, row } => {
                    subjects.extend(self.persons.long_requests.copies_of(request, row))
                }
                Change::RowsEnded(request) => subjects.push(Subject::RowsEnded(request)),
            }
            reach.links += 1;
        }

        // A roster shares no stretch with requests, since a hub of an earlier release could open neither.
        let (in_rosters, next_roster) = self.rosters_around(reach.requests);
        let end = next_roster.map_or(usize::MAX, |roster| roster.places.start);
        if let Some(roster) = next_roster.filter(|_| end <= reach.requests) {
            let rest = self.roster_subjects(roster, reach.requests);
            let part = rest.take(PAGE_PATIENTS).collect_vec();
            reach.requests += part.len();
            subjects.extend(part);
            return (subjects, reach);
        }

        let mut reporter = Reporter::new(self);
        let changed = self.erasures.changed_after(reach.requests - in_rosters);
        for erased in changed.take(end.min(cut.requests) - reach.requests) {
            let request = self.erasures.request_at(erased);
            // A request stays on one page with the identifiers that it took along.
            let limit = PAGE_SUBJECTS * if request.asked { 1 } else { 2 };
            if subjects.len() >= limit {
                return (subjects, reach);
            }
            // The holders come first, so that whoever has the time of a purge has them too.
            subjects.extend(self.purge_subjects(erased));
            subjects.push(self.kept_subject(erased, &mut reporter));
            subjects.extend(self.holding_subjects(erased));
            subjects.extend(self.given_back_of(request.pseudonym));
            reach.requests += 1;
        }
        if next_roster.is_some() {
            return (subjects, reach);
        }

        let (mut completed, mut counted) = (Vec::new(), subjects.len());
        let following = self.erasures.completed_after(reach.completions);
        for erased in following.take(cut.completions - reach.completions) {
            if counted >= PAGE_COMPLETIONS {
                break;
            }
            // Each completion brings those of its whole person.
            counted += self.erasures.members(erased).count();
            completed.push(erased);
            reach.completions += 1;
        }
        subjects.extend(self.completion_subjects(completed));
        (subjects, reach)
    }
}
