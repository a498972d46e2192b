//! Gives each draft an id that no other draft has had.
//!
//! A decision names its draft by the id, and may be sent twice or arrive late. So an id must never come to
//! stand for other identifiers, or for another erased person. The first draft of a list or a chart has the
//! position of its words as its id. Each further one gets a new position, in a [`Remark::Drafted`].

use std::collections::{BTreeMap, BTreeSet};
use std::rc::Rc;

use itertools::Itertools;
use tamsin_protocol::{Event, PairRemark, PatientLink, Position, Pseudonym, Remark, Vocabulary};
use tamsin_state::ends;

use super::entry_builder::EntryBuilder;

/// One entry renames no further draft once it has this many of their pairs.
const RENAMED_PAIRS_MAX: usize = 4_096;

impl EntryBuilder<'_> {
    /// Names the drafts that are left by erasing these identifiers.
    pub(super) fn name_drafts_around(&mut self, erased: &[Pseudonym]) {
        let pairs = erased.iter().flat_map(|&id| {
            let others = self.links.neighbours(id);
            others.map(move |other| ends(id, other))
        });
        self.name_drafts(pairs.collect(), Position::default());
    }

    /// Names the drafts that the idle numbers of a returned `person` may become. Their ids may be lost.
    pub(super) fn name_idle_numbers(&mut self, person: &BTreeSet<Pseudonym>) {
        let identities = self.identities();
        let pairs = person.iter().flat_map(|&id| {
            let others = self
                .links
                .neighbours(id)
                .filter(|&other| !self.is_erased(other));
            others.map(move |other| (id, other))
        });
        let idle = pairs.filter(|&(id, other)| identities.is_idle(id, other));
        let idle = idle.map(|(id, other)| ends(id, other)).collect();
        self.name_drafts(idle, Position::default());
    }

    /// Keeps the drafts that records under these identifiers cause from resting on a roster, of which the
    /// keepers have no copy.
    pub(super) fn keep_drafts_of_enrolled(&mut self, enrolled: impl Iterator<Item = Pseudonym>) {
        if self.state.has_waiting_pairs() || !self.erasing.is_empty() {
            self.remark_on_enrolled(enrolled);
        }
    }

    fn remark_on_enrolled(&mut self, enrolled: impl Iterator<Item = Pseudonym>) {
        if self.state.vocabulary() < Vocabulary::THIRD {
            return;
        }
        let mut remarks = Vec::new();
        for id in enrolled {
            let erased = self
                .links
                .neighbours(id)
                .filter(|&other| self.is_erased(other));
            remarks.extend(
                erased
                    .filter(|_| !self.is_erased(id))
                    .map(|other| PairRemark {
                        ends: ends(id, other),
                        remark: Remark::enrolled(id, other),
                    }),
            );
        }
        if !remarks.is_empty() {
            self.restore_links(remarks, Vec::new());
        }
    }

    /// The same for those ends of `pairs` that the ledger or this entry has on a roster.
    pub(super) fn keep_drafts_with_records(&mut self, pairs: impl Iterator<Item = [Pseudonym; 2]>) {
        let is_enrolled = |&id: &Pseudonym| {
            let enrols = |event: &Event| matches!(event, Event::Enrol { pseudonyms, .. } if pseudonyms.binary_search(&id).is_ok());
            self.state.erasures().waiting_for(id).next().is_some()
                || !self.enrolling.is_empty() && self.events.iter().any(enrols)
        };
        let waiting = pairs.filter_map(|ends| {
            ends.into_iter()
                .filter(|&end| !self.is_erased(end))
                .exactly_one()
                .ok()
        });
        let enrolled = BTreeSet::from_iter(waiting.filter(is_enrolled));
        self.remark_on_enrolled(enrolled.into_iter());
    }

    /// Gives new ids to some of the drafts whose ids the first vocabulary had given to other drafts before.
    pub(super) fn rename_reused_drafts(&mut self) {
        let mut pairs = BTreeSet::new();
        for id in self.state.reused_draft_ids() {
            if pairs.len() >= RENAMED_PAIRS_MAX {
                break;
            }
            pairs.extend(self.state.draft(id).iter().map(|each| each.link.ends));
        }
        self.name_drafts(pairs, Position::default());
    }

    /// Names the drafts in which the words on `pairs` that are later than `since` begin to wait.
    pub(super) fn name_drafts(&mut self, pairs: BTreeSet<[Pseudonym; 2]>, since: Position) {
        if self.state.vocabulary() == Vocabulary::FIRST {
            return;
        }
        self.keep_drafts_with_records(pairs.iter().copied());
        let (mut persons, mut ids, mut remarks) = (BTreeMap::new(), BTreeMap::new(), Vec::new());
        for &ends in &pairs {
            let erased = ends.into_iter().filter(|&end| self.is_erased(end));
            let Ok(erased) = erased.exactly_one() else {
                continue;
            };
            if !persons.contains_key(&erased) {
                let person = Rc::new(self.links.walk(erased, |_, to| self.is_erased(to)));
                persons.extend(person.iter().map(|&member| (member, Rc::clone(&person))));
            }
            let (person, pair) = (&persons[&erased], self.links.pair(ends));
            // Idle numbers become drafts one at a time, so no two may share an id.
            let other = if ends[0] == erased { ends[1] } else { ends[0] };
            let idle = self.identities().is_idle(erased, other).then_some(other);
            for word in pair.unnamed_lists().filter(|word| word.position > since) {
                let position = word.position;
                let draft = self
                    .open_draft_for(word, erased, person, &pairs)
                    .unwrap_or_else(|| {
                        let id = ids.entry((position, person.first().copied(), idle));
                        *id.or_insert_with(|| self.unused_draft_id(position))
                    });
                let remark = Remark::Drafted { position, draft };
                remarks.extend((draft != position).then_some(PairRemark { ends, remark }));
            }
        }
        if !remarks.is_empty() {
            self.restore_links(remarks, Vec::new());
        }
    }

    /// The draft in which the list of `word` already asks whether its waiting end belongs to `person`.
    fn open_draft_for(
        &self,
        word: PatientLink,
        erased: Pseudonym,
        person: &BTreeSet<Pseudonym>,
        new_pairs: &BTreeSet<[Pseudonym; 2]>,
    ) -> Option<Position> {
        let waiting = word.other_end(erased).pseudonym;
        let members = self
            .links
            .neighbours(waiting)
            .filter(|id| person.contains(id));
        let pairs = members.map(|member| ends(member, waiting));
        pairs
            .filter(|ends| !new_pairs.contains(ends))
            .find_map(|ends| {
                let pair = self.links.pair(ends);
                let same = pair.lists().find(|other| other.position == word.position)?;
                Some(pair.in_draft(same).position)
            })
    }

    fn unused_draft_id(&mut self, position: Position) -> Position {
        // Lost entries may have had a draft with this id. Once it is approved, nothing shows that.
        let may_be_used = self.state.may_be_lost(position) || self.state.has_had_draft(position);
        match !may_be_used && self.draft_ids.insert(position) {
            true => position,
            false => self.next_position(),
        }
    }
}
