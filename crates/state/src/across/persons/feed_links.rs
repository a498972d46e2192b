//! Links from callers that speak only for their own hospital, such as its data feed.
//!
//! Such a caller knows which numbers its own charts have, and cannot know whose they are elsewhere. So its
//! links are [limited](Remark::Limited): they [state](crate::identities::stated) identity only among its hospital's own
//! ids. That is judged when somebody is erased, since a reply must not tell the sender who has a number.
//!
//! Releases up to 6881317d did not record their senders' roles, so their links count as limited too, until a
//! sender that may link any ids has sent the list again.
//! Those releases wrote links without an [`Event::BeginSettingAside`](tamsin_protocol::Event::BeginSettingAside)
//! before them. A recovery writes the same links again after one, so the leader notes where they end in a
//! remark, of which the keepers have copies.

use itertools::Itertools;
use tamsin_protocol::{PairRemark, PatientLink, Pseudonym, Remark, SiteId, Vocabulary};

use crate::{Graph, Pair, State};

/// The pair that has the remark. It links nobody.
const NOBODY: [Pseudonym; 2] = [Pseudonym([0; 16]); 2];

impl Pair {
    /// Whether the sender of `word` spoke only for its own hospital.
    pub fn is_limited(&self, word: &PatientLink) -> bool {
        let (list, position) = (word.list.hash, word.position);
        self.remarks().contains(&Remark::Limited { list, position })
    }

    /// Whether it may be that only such senders have sent the list of `word`.
    pub fn is_list_limited(&self, word: &PatientLink) -> bool {
        let mut words = self.standing();
        words.all(|other| other.list.hash != word.list.hash || self.may_be_limited(&other))
    }

    /// Whether `end` is an id that the hospital of a limited sender gives out.
    pub(crate) fn is_local_end(&self, end: Pseudonym) -> bool {
        let place = usize::from(self.words().first().is_some_and(|word| word.ends[1] == end));
        self.remarks()
            .any(|remark| matches!(remark, Remark::Local(are_local) if are_local[place]))
    }

    /// Whether anybody's link stands, and not only a chart's word or a hub's.
    pub fn has_link(&self) -> bool {
        self.standing().any(|word| !word.is_suggestion())
    }

    /// Whether a link stands that any erasure would follow, since an index or an officer has sent it.
    pub fn has_full_link(&self) -> bool {
        let mut words = self.standing();
        words.any(|word| !word.is_suggestion() && !word.late && !self.may_be_limited(&word))
    }

    /// What must be noted so that no erasure follows this pair on a feed's word, or as a hub's match.
    pub fn remarks_against_feeds(&self) -> Vec<PairRemark> {
        let is_weak = |word: &PatientLink| self.may_be_limited(word) || word.is_match();
        let remark = |word: PatientLink| PairRemark {
            ends: word.ends,
            remark: Remark::Bridges {
                list: word.list.hash,
                position: word.position,
            },
        };
        self.standing().filter(is_weak).map(remark).collect()
    }

    /// Whether `word` counts as late only because of such a remark.
    pub(crate) fn is_left_by_erasure(&self, word: &PatientLink) -> bool {
        let (list, position) = (word.list.hash, word.position);
        !word.list.late
            && !self.may_be_retracted(word)
            && self
                .remarks()
                .any(|it| it == Remark::Bridges { list, position })
    }

    /// Whether the sender of `word` spoke only for its own hospital, or may have.
    pub(crate) fn may_be_limited(&self, word: &PatientLink) -> bool {
        let until = self.unsourced_until;
        self.is_limited(word) || until.is_some_and(|until| word.position.precedes(until))
    }
}

impl Graph<'_> {
    /// False only if every pair is a link from an index or an officer, so that no number needs judging.
    pub fn may_have_numbers(&self) -> bool {
        self.has_charts() || self.may_have_limited()
    }
}

impl State {
    /// Whether two sites are one hospital, of which one has succeeded the other.
    pub fn is_same_hospital(&self, one: SiteId, other: SiteId) -> bool {
        self.federation.governance().original(one) == self.federation.governance().original(other)
    }

    pub(crate) fn note_source(&mut self, link: PatientLink) {
        if !self.sets_aside() {
            self.persons.note_unsourced(link.position);
        }
    }

    /// The remark that the ledger needs for such links, if it can hold it and does not have it yet.
    pub fn remark_on_unsourced_links(&self) -> Option<PairRemark> {
        let until = self.persons.last_unsourced()?;
        let is_noted = self.persons.links.unsourced_until >= Some(until);
        (!is_noted && self.vocabulary() >= Vocabulary::SECOND).then_some(PairRemark {
            ends: NOBODY,
            remark: Remark::Unsourced { until },
        })
    }
}
