//! The receipts that a site gets at once and can read: those for what it has sent, and for the
//! erasures of its own patients. All else reaches it sealed, in [pages](super::history).

use std::collections::BTreeSet;

use itertools::Itertools;

use super::{State, ends};
use crate::{ErasureRequest, Pseudonym, Remark, Subject};

impl State {
    /// The requests for these identifiers and for the others of their persons, with their links.
    pub(crate) fn subjects_for(&self, erased: impl Iterator<Item = Pseudonym>) -> Vec<Subject> {
        let (mut persons, mut seen) = (BTreeSet::new(), BTreeSet::new());
        let requests: Vec<_> = erased
            .filter(|&pseudonym| {
                let person = self.erasures.person_number(pseudonym);
                person.is_none_or(|person| persons.insert(person))
            })
            .flat_map(|pseudonym| self.erasures.requests_with(pseudonym))
            .filter(|request| seen.insert(request.pseudonym))
            .collect();
        let linked = requests.iter().filter(|request| request.linked);
        // A link between two of them is taken from its lesser end only.
        let links = linked.flat_map(
            |&ErasureRequest {
                 pseudonym: from, ..
             }| {
                let others = self.links.neighbours(from);
                let seen = &seen;
                others
                    .filter(move |to| from < *to || !seen.contains(to))
                    .map(move |to| ends(from, to))
            },
        );
        // A request that is held back needs the order of every link that it is yet to cross.
        let mut further = Vec::new();
        let (graph, mut reached) = (self.links.graph(), BTreeSet::new());
        for &ErasureRequest { pseudonym, .. } in requests
            .iter()
            .filter(|request| request.linked && !request.reviewed)
        {
            if self.erasures.unresolved(pseudonym).is_some() && !reached.contains(&pseudonym) {
                let person = graph.person(pseudonym);
                for &from in person.difference(&seen) {
                    let others = self.links.neighbours(from);
                    let others = others.filter(|to| from < *to && !seen.contains(to));
                    further.extend(others.map(|to| ends(from, to)));
                }
                reached.extend(person);
            }
        }
        let links = links.chain(further);
        let mut subjects: Vec<_> = links.flat_map(|ends| self.links.subjects(ends)).collect();
        subjects.extend(requests.into_iter().map(|request| self.subject_of(request)));
        subjects
    }

    /// The earlier erasures in the persons of these `requests`. A request that comes back without
    /// them would follow its links through those identifiers, into the drafts that they have left.
    pub(crate) fn earlier_requests(&self, requests: &[ErasureRequest]) -> Vec<Subject> {
        let linked = requests.iter().filter(|request| request.linked);
        let earlier = linked.flat_map(|request| {
            let person = self.erasures.requests_with(request.pseudonym);
            person.filter(|other| other.position != request.position)
        });
        let earlier = earlier.unique_by(|request| request.pseudonym);
        earlier.map(|request| self.subject_of(request)).collect()
    }

    /// Which links from a time of doubt precede the requests in the persons of these `requests`. A
    /// request that comes back without that would leave those links in drafts.
    pub(crate) fn orders_of(&self, requests: &[ErasureRequest]) -> Vec<Subject> {
        let (graph, mut identifiers) = (self.links.graph(), BTreeSet::new());
        for &ErasureRequest { pseudonym, .. } in requests.iter().filter(|request| request.linked) {
            if identifiers.contains(&pseudonym) {
                continue;
            } else if self.erasures.unresolved(pseudonym).is_some() {
                identifiers.extend(graph.person(pseudonym));
            }
            let erased = self.erasures.requests_with(pseudonym);
            identifiers.extend(erased.map(|request| request.pseudonym));
        }
        identifiers
            .into_iter()
            .flat_map(|lesser| self.links.remarks_from(lesser))
            .filter(|noted| matches!(noted.remark, Remark::Precedes { .. }))
            .map(Subject::Remark)
            .collect()
    }

    /// What the receipt for `request` says.
    pub(crate) fn subject_of(&self, request: ErasureRequest) -> Subject {
        match self.erasures.origin(request.pseudonym) {
            Some(origin) => Subject::Attributed(request, origin),
            None => Subject::Request(request),
        }
    }
}
