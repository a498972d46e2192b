//! What is left to do for an erased person, and for the charts around it that may be the same person's.
//!
//! The [last steps](crate::across::erasures::last_steps) of an erasure wait for every such chart that nothing shows to be a
//! stranger's: for the decision if it is in a draft and has records, and for its holders if another request
//! has erased it.

use std::collections::{BTreeMap, BTreeSet};
use std::rc::Rc;

use tamsin_protocol::{Claim, PERSON_IDENTIFIERS_MAX, Pseudonym, SiteId, Vocabulary};

use crate::identities::neighbours::{Outlook, Stated};
use crate::identities::stated::Identities;
use crate::{State, legacy};

/// Among more erased identifiers than this, as around a placeholder, nobody is ruled out as a stranger.
const COMPARED_MAX: usize = 8 * PERSON_IDENTIFIERS_MAX;

/// Finds the holds of many erasures, and looks at each person only once.
pub(crate) struct Holds<'a> {
    pub(crate) state: &'a State,
    pub(crate) has_unsure_member: bool,
    identities: Identities<'a>,
    outlooks: BTreeMap<Pseudonym, Rc<Outlook>>,
    /// Which have neighbours, of the only erasures that will be asked about.
    linked: Option<BTreeSet<Pseudonym>>,
    earlier: Option<legacy::Outlooks<'a>>,
}

impl<'a> Holds<'a> {
    pub(crate) fn new(state: &'a State) -> Self {
        Self {
            state,
            has_unsure_member: !state.unsure_members().is_empty(),
            identities: state.lasting_identities(),
            outlooks: BTreeMap::new(),
            linked: None,
            earlier: (state.log.vocabulary() < Vocabulary::THIRD)
                .then(|| legacy::Outlooks::new(state)),
        }
    }

    /// The same for many questions, which must all be about these `erased` identifiers.
    pub(crate) fn among(state: &'a State, erased: &[Pseudonym]) -> Self {
        let links = &state.persons.links;
        links.read_neighbours_ahead(erased.iter().copied());
        Self {
            linked: Some(links.linked_among(erased)),
            ..Self::new(state)
        }
    }

    /// The hospitals that the person of `erased`, or any chart that may be that person's, waits for.
    pub(crate) fn awaited(&mut self, erased: Pseudonym) -> BTreeSet<SiteId> {
        let outlook = self.outlook(erased);
        outlook.map_or_else(BTreeSet::new, |outlook| outlook.awaited.clone())
    }

    pub(crate) fn outlook(&mut self, erased: Pseudonym) -> Option<Rc<Outlook>> {
        let (state, graph) = (self.state, &self.identities.graph);
        if let Some(earlier) = &mut self.earlier {
            return earlier.outlook(erased);
        } else if let Some(known) = self.outlooks.get(&erased) {
            return Some(Rc::clone(known));
        }
        match &self.linked {
            Some(linked) => _ = linked.get(&erased)?,
            None => _ = state.persons.links.neighbours(erased).next()?,
        }
        let around = state.erased_around(erased);
        let person = match around.len() > COMPARED_MAX {
            true => around,
            false => state.erased_with(erased),
        };
        let own = std::cell::LazyCell::new(|| Stated::of(graph, &person));
        let is_stranger = |charts: &BTreeSet<Pseudonym>| {
            person.len() <= COMPARED_MAX && own.rules_out(&Stated::of(graph, charts))
        };
        let is_erased = |id| state.erasures.locate(id).is_some();
        // A link or a merge is somebody's word, which only an officer can overrule.
        let is_merged = |from, to| {
            state.vocabulary() >= Vocabulary::FOURTH && self.identities.pair(from, to).is_merged()
        };
        let mut awaits_draft = false;
        // A draft without records may lead on to what another request has erased, and to its drafts.
        let mut alike = graph.search(erased, |from, to, joins| {
            if is_erased(to) {
                return joins || is_merged(from, to) || !is_stranger(&[to].into());
            } else if awaits_draft {
                return false;
            } else if !is_erased(from) {
                return self.identities.person(from).ids.contains(&to);
            } else if self.identities.is_idle(from, to) {
                return false;
            }
            let drafted = self.identities.person(to);
            let is_alike = self.identities.pair(from, to).has_link()
                || is_merged(from, to)
                || !is_stranger(&drafted.ids);
            let is_held = |&id: &Pseudonym| state.erasures.waiting_for(id).next().is_some();
            awaits_draft = is_alike && (self.has_unsure_member || drafted.ids.iter().any(is_held))
                || self.identities.has_unasked_carrier(from, to);
            is_alike
        });
        alike.retain(|&id| is_erased(id));
        let outlook = state.outlook_of(&alike, awaits_draft);
        let shared = person.iter().map(|&id| (id, Rc::clone(&outlook)));
        self.outlooks.extend(shared);
        Some(outlook)
    }
}

impl State {
    /// The erased identifiers that any pairs or drafts join to `erased`, whether or not they are strangers'.
    pub(crate) fn erased_around(&self, erased: Pseudonym) -> BTreeSet<Pseudonym> {
        let is_erased = |id| self.erasures.locate(id).is_some();
        let waits =
            |id| self.log.vocabulary() >= Vocabulary::THIRD && self.persons.set_aside.contains(id);
        let mut around =
            (self.persons.links.graph()).search(erased, |_, to, _| is_erased(to) || waits(to));
        around.retain(|&id| !waits(id));
        around
    }

    pub(crate) fn outlook_of(
        &self,
        erased: &BTreeSet<Pseudonym>,
        awaits_draft: bool,
    ) -> Rc<Outlook> {
        let reached = |&member: &Pseudonym| match self.earlier_completion(member) {
            Some(_) => Some(Claim::Retrained),
            None => self.erasures.claim_of_all_holders(member),
        };
        let behind = erased
            .iter()
            .filter(|id| reached(id) != Some(Claim::Retrained));
        let erasures = &self.erasures;
        let holders =
            |&id: &Pseudonym| erasures.waiting_for(id).chain(erasures.unknown_holders(id));
        Rc::new(Outlook {
            awaited: behind.flat_map(holders).collect(),
            erased: erased.clone(),
            awaits_draft,
            reached: erased.iter().map(reached).min().flatten(),
        })
    }
}
