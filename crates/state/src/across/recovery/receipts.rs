//! The receipts that a site gets at once and can read: those for what it has sent, and for the
//! erasures of its own patients. All else reaches it sealed, in [pages](super::history).

use std::collections::{BTreeSet, HashSet};

use itertools::Itertools;
use tamsin_protocol::{ErasureRequest, Origin, Pseudonym, Remark, Subject};

use crate::erasures::Located;
use crate::{State, ends};

impl State {
    /// The requests for these identifiers and for the others of their persons, with their links.
    pub fn subjects_for(&self, erased: impl Iterator<Item = Pseudonym>) -> Vec<Subject> {
        let (mut persons, mut seen) = (BTreeSet::new(), HashSet::new());
        let members: Vec<_> = erased
            .filter_map(|pseudonym| self.erasures.locate(pseudonym))
            .filter(|&erased| {
                let person = self.erasures.person_number(erased);
                person.is_none_or(|person| persons.insert(person))
            })
            .flat_map(|erased| self.erasures.locate_members(erased))
            .filter(|member| seen.insert(member.pseudonym))
            .collect();
        let requests = self.linked_requests(&members).collect_vec();
        // A link between two of them is taken from its lesser end only.
        let links = requests.iter().flat_map(
            |&ErasureRequest {
                 pseudonym: from, ..
             }| {
                let others = self.persons.links.neighbours(from);
                let seen = &seen;
                others
                    .filter(move |to| from < *to || !seen.contains(to))
                    .map(move |to| ends(from, to))
            },
        );
        // A request that is held back needs the order of every link that it is yet to cross.
        let mut further = Vec::new();
        let (graph, mut reached) = (self.persons.links.graph(), BTreeSet::new());
        for &ErasureRequest { pseudonym, .. } in requests.iter().filter(|request| !request.reviewed)
        {
            if self.erasures.unresolved(pseudonym).is_some() && !reached.contains(&pseudonym) {
                let person = graph.person(pseudonym);
                for &from in person.iter().filter(|member| !seen.contains(member)) {
                    let others = self.persons.links.neighbours(from);
                    let others = others.filter(|to| from < *to && !seen.contains(to));
                    further.extend(others.map(|to| ends(from, to)));
                }
                reached.extend(person);
            }
        }
        let links = links.chain(further);
        let mut subjects: Vec<_> = links
            .flat_map(|ends| self.persons.links.subjects(ends))
            .collect();
        subjects.extend(members.into_iter().map(|member| self.subject_of(member)));
        subjects
    }

    /// The request for `pseudonym` and its origin, if [`Self::subjects_for`] would give only those.
    pub fn lone_request(&self, pseudonym: Pseudonym) -> Option<(ErasureRequest, Origin)> {
        match self.subject_of(self.erasures.locate(pseudonym)?) {
            Subject::Attributed(request, origin) if !request.linked => Some((request, origin)),
            _ => None,
        }
    }

    fn linked_requests(&self, erased: &[Located]) -> impl Iterator<Item = ErasureRequest> {
        let requests = erased.iter().map(|&each| self.erasures.request_at(each));
        requests.filter(|request| request.linked)
    }

    /// The erasures that must come back from a lost ledger together with these `requests`.
    ///
    /// Without the earlier erasures in its person, a request would follow its links through those
    /// identifiers, into the drafts that they have left. A reviewed request follows no link when it
    /// comes back, since the ledger does not keep what was shown, so it needs its whole person. So does a stay.
    pub fn companions_of(&self, requests: &[Located]) -> Vec<Subject> {
        let companions = self.linked_requests(requests).flat_map(|request| {
            let person = self.erasures.locate_members(request.pseudonym);
            person.filter(move |&other| {
                other.pseudonym != request.pseudonym
                    && (request.reviewed
                        || request.pseudonym.is_stay()
                        || self.erasures.at(other).position != request.position)
            })
        });
        let companions = companions.unique_by(|erased| erased.pseudonym);
        companions.map(|erased| self.subject_of(erased)).collect()
    }

    /// Which links from a time of doubt precede the requests in the persons of these `requests`. A
    /// request that comes back without that would leave those links in drafts.
    pub fn orders_of(&self, requests: &[Located]) -> Vec<Subject> {
        let (graph, mut identifiers) = (self.persons.links.graph(), BTreeSet::new());
        for ErasureRequest { pseudonym, .. } in self.linked_requests(requests) {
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
            .flat_map(|lesser| self.persons.links.remarks_from(lesser))
            .filter(|noted| matches!(noted.remark, Remark::Precedes { .. }))
            .map(Subject::Remark)
            .collect()
    }

    /// What every site keeps, whether or not it is a keeper: which removals a quorum has saved,
    /// whether fences are being held, and which hubs have moved.
    pub fn common_subjects(&self) -> Vec<Subject> {
        let removed = self.recovery.guards.kept_removals.iter().copied();
        let holds = Some(self.fence_holds()).filter(|holds| holds.began_in > 0);
        removed
            .map(Subject::RemovalKept)
            .chain(holds.map(Subject::FenceHolds))
            .chain(self.moves().iter().copied().map(Subject::Move))
            .collect()
    }

    /// What the receipt for the request of an erasure says.
    pub fn subject_of(&self, erased: Located) -> Subject {
        let request = self.erasures.request_at(erased);
        match self.erasures.origin(erased) {
            Some(origin) => Subject::Attributed(request, origin),
            None => Subject::Request(request),
        }
    }
}
