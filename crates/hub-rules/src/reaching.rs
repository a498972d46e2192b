//! Writing down whom a request reaches, so that no later change or recovery has it reach further.
//!
//! A request follows the link of an index or an officer by its position alone. Every other pair that it
//! takes gets a [`Remark::Crossed`], and every feed's link that it must not take gets a [`Remark::Bridges`].

use std::collections::BTreeSet;

use tamsin_protocol::{
    Author, ErasureOrder, LinkState, ListMark, PairRemark, PatientLink, Position, Pseudonym,
    Remark, SiteId,
};
use tamsin_state::{Identities, Reached, ends};

use super::entry_builder::EntryBuilder;
use super::recovery::may_follow_links;

impl EntryBuilder<'_> {
    /// The identities as they are once this entry is written.
    pub(super) fn identities(&self) -> Identities<'_> {
        self.state
            .identities_in(self.links.clone(), Some(&self.erasing))
    }

    /// Notes that the request at `request` takes these `ways` of what it has `reached`, and no others.
    /// Returns how many words and remarks that took.
    pub(super) fn note_reach(
        &mut self,
        site: SiteId,
        order: &ErasureOrder,
        request: Position,
        reached: &Reached,
        ways: Vec<[Pseudonym; 2]>,
    ) -> usize {
        let (mut crossed, mut matches) = (BTreeSet::new(), Vec::new());
        if !may_follow_links(self.state) && self.links.has_charts() {
            crossed = self.crossed_on_the_way_to(order.pseudonym);
        }
        for [from, to] in ways {
            let ends = ends(from, to);
            let pair = self.links.pair(ends);
            crossed.extend((!pair.has_full_link()).then_some(ends));
            let system = |end| Some(reached.word_for(ends, end)?.identifier(end).system);
            // The number between two charts is not erased, so they need a pair of their own.
            if let [Some(lesser), Some(greater)] = ends.map(system)
                && !pair.is_carried_now()
            {
                let name = order.requester;
                matches.push(PatientLink {
                    ends,
                    systems: [lesser, greater],
                    state: LinkState::Questioned,
                    late: false,
                    seconded: false,
                    list: ListMark::MATCH,
                    author: Author { site, name },
                    position: request,
                });
            }
        }
        let remark = Remark::Crossed { request };
        let remarks = Vec::from_iter(crossed.into_iter().map(|ends| PairRemark { ends, remark }));
        let count = remarks.len() + matches.len();
        self.restore_links(remarks, matches);
        count + self.stop_at_guesses(order.pseudonym, request, false)
    }

    /// Sees to it that the erasure of `start` follows no feed's link that no request has chosen. Returns how
    /// many remarks that took.
    ///
    /// If it `is_resumed` after a recovery or a wait for absent hospitals, words may have come back since.
    /// It then also follows what those state, and drops the matches that they refute.
    pub(super) fn stop_at_guesses(
        &mut self,
        start: Pseudonym,
        request: Position,
        is_resumed: bool,
    ) -> usize {
        let (identities, mut refused) = (self.identities(), Vec::new());
        let reached = self.links.walk(start, |from, to| {
            let pair = self.links.pair(ends(from, to));
            let is_chosen = pair.choosers().next().is_some();
            let is_sound = self.is_erased(to)
                || pair.has_full_link()
                || match is_resumed {
                    false => is_chosen,
                    true if pair.standing().any(|word| word.is_match()) => {
                        !identities.is_refuted([from, to])
                    }
                    true => is_chosen || identities.is_stated(&pair),
                };
            if !is_sound && pair.standing().any(|word| !word.late) {
                refused.push((to, pair.remarks_against_feeds()));
            }
            is_sound && (self.is_erased(to) && is_resumed || pair.is_followed_at(request))
        });
        let open = refused.into_iter().filter(|(to, _)| !reached.contains(to));
        let remarks = Vec::from_iter(open.flat_map(|(_, remarks)| remarks));
        let count = remarks.len();
        self.restore_links(remarks, Vec::new());
        count
    }

    /// If `order` approves the draft of a chart or of its number, notes that the two ends are one
    /// person, since no link says so. Returns how many remarks that took.
    pub(super) fn note_approval(&mut self, order: &ErasureOrder, request: Position) -> usize {
        let approved = order.approves.as_deref();
        let Some(&PatientLink { ends, .. }) = approved.filter(|word| word.is_suggestion()) else {
            return 0;
        };
        let remark = Remark::Crossed { request };
        self.restore_links(vec![PairRemark { ends, remark }], Vec::new());
        1
    }

    /// The pairs that earlier requests cross, if they are held back and have yet to take `asked` with
    /// them. A request for `asked` crosses those too, since it may be the only one to survive the ledger.
    fn crossed_on_the_way_to(&self, asked: Pseudonym) -> BTreeSet<[Pseudonym; 2]> {
        let mut all = BTreeSet::new();
        let person = self.links.person(asked).into_iter();
        let earlier = person.filter_map(|id| {
            let written = || self.state.erasures().request_for(id);
            self.erasing.get(&id).copied().or_else(written)
        });
        for request in earlier.filter(|request| !request.reviewed) {
            let mut crossed = Vec::new();
            let reached = self.links.walk(request.pseudonym, |from, to| {
                let pair = self.links.pair(ends(from, to));
                let is_followed = pair.is_followed_at(request.position);
                if is_followed && pair.is_chosen_by(request.position) {
                    crossed.push(ends(from, to));
                }
                is_followed
            });
            if reached.contains(&asked) {
                all.extend(crossed);
            }
        }
        all
    }
}
