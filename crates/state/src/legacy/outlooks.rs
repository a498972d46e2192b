//! What is left to do for an erased person, and for the likely matches around it.

use std::collections::BTreeMap;
use std::rc::Rc;

use tamsin_protocol::{Claim, Pseudonym};

use super::{Effort, State};
use crate::identities::neighbours::Outlook;

/// Finds the holds of many erasures, and looks at each person only once.
pub(crate) struct Outlooks<'a> {
    state: &'a State,
    effort: Effort,
    has_unsure_member: bool,
    outlooks: BTreeMap<Pseudonym, Rc<Outlook>>,
    widest: BTreeMap<Pseudonym, Rc<Outlook>>,
}

impl<'a> Outlooks<'a> {
    pub(crate) fn new(state: &'a State) -> Self {
        Self {
            state,
            effort: Effort::default(),
            has_unsure_member: !state.unsure_members().is_empty(),
            outlooks: BTreeMap::new(),
            widest: BTreeMap::new(),
        }
    }

    pub(crate) fn outlook(&mut self, erased: Pseudonym) -> Option<Rc<Outlook>> {
        let state = self.state;
        if let Some(known) = self.outlooks.get(&erased) {
            return Some(Rc::clone(known));
        }
        state.persons.links.neighbours(erased).next()?;
        let person = state.erased_with(erased);
        let widest = self.widest_outlook(erased);
        let is_settled = !widest.awaits_draft && widest.reached == Some(Claim::Retrained);
        let mut around = person
            .iter()
            .flat_map(|&id| state.persons.links.neighbours(id));
        let outlook = if is_settled || around.all(|id| person.contains(&id)) {
            widest
        } else {
            let likely = self.effort.search(&state.persons.links.graph(), |graph| {
                state.likely_matches(graph, erased, &person, self.has_unsure_member)
            });
            likely.map_or(widest, |likely| {
                state.outlook_of(&likely.erased, likely.awaits_draft)
            })
        };
        let shared = person.into_iter().map(|id| (id, Rc::clone(&outlook)));
        self.outlooks.extend(shared);
        Some(outlook)
    }

    /// The outlook if nobody is ruled out as a stranger. It counts where that takes too much work.
    fn widest_outlook(&mut self, erased: Pseudonym) -> Rc<Outlook> {
        if !self.widest.contains_key(&erased) {
            let possible = self.state.possible_matches(erased);
            let outlook = self
                .state
                .outlook_of(&possible.erased, possible.awaits_draft);
            let ids = possible.erased.into_iter();
            self.widest.extend(ids.map(|id| (id, Rc::clone(&outlook))));
        }
        Rc::clone(&self.widest[&erased])
    }
}
