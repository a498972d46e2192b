//! Which sites keep a copy of which requests and links, in case the ledger loses them.
//!
//! Both are kept by the site that sent them, by the sites that hold the patient, and by every site
//! once the sender has been removed. The sender of a request keeps its whole person too. Every
//! site keeps every withdrawal, because losing one could erase a stranger.

use std::collections::BTreeSet;

use itertools::Itertools;

use super::{Erasure, State, ends};
use crate::{ErasureRequest, LogIndex, PatientLink, Pseudonym, SiteId, Subject};

impl State {
    /// What `site` should keep and may not have, if it has seen the head at `log_index`.
    ///
    /// A head travels ahead of what its entry says, and a connection can break between the two. So
    /// what the site has yet to attest is always included, however old, and so are the links of
    /// that very entry.
    pub(crate) fn subjects_since(&self, log_index: LogIndex, site: SiteId) -> Vec<Subject> {
        let Some(member) = self.member(site) else {
            return Vec::new();
        };
        let holds = |pseudonym: &Pseudonym| member.roster.contains(&pseudonym.0);
        let news = self
            .erasures_since(log_index)
            .filter(|(pseudonym, erasure)| {
                !self.belongs(erasure.taken_at)
                    || (erasure.accepted > log_index
                        && (erasure.taken_at == site || holds(pseudonym)))
            });
        let owed = self.erasures.owed_by(site);
        let requests = news.chain(owed).map(|(pseudonym, _)| pseudonym);

        let pairs = self.links_since(log_index).unique();
        let words = pairs.flat_map(|ends| self.links.words(ends));
        let links = words.filter(|link| {
            !link.holds()
                || link.author.site == site
                || !self.belongs(link.author.site)
                || link.ends.iter().any(holds)
        });
        let roster = (member.enrolled_at >= log_index).then(|| member.roster.iter());
        let enrolled = roster.into_iter().flatten().map(|bytes| Pseudonym(*bytes));
        let links = links.chain(self.links_of(enrolled));
        let mut subjects = self.subjects_for(requests);
        subjects.extend(
            links
                .unique_by(|link| (link.ends, link.position, link.list.hash))
                .map(Subject::Link),
        );
        let completions = self.completions_for(site, log_index);
        subjects.extend(completions.into_iter().map(Subject::Completion));
        subjects
    }

    /// How many requests and links [`Self::subjects_since`] has to look through.
    pub(crate) fn news_since(&self, log_index: LogIndex) -> usize {
        self.erasures_since(log_index).count()
            + self.links_since(log_index).count()
            + self.erasures.completed_since(log_index).count()
    }

    fn erasures_since(&self, log_index: LogIndex) -> impl Iterator<Item = (Pseudonym, Erasure)> {
        let may_inherit = self.may_inherit(log_index);
        let all = self.erasures.all().iter().rev().copied();
        all.take_while(move |(_, erasure)| may_inherit || erasure.accepted > log_index)
    }

    fn links_since(&self, log_index: LogIndex) -> impl Iterator<Item = [Pseudonym; 2]> {
        let may_inherit = self.may_inherit(log_index);
        self.links.since(if may_inherit { 0 } else { log_index })
    }

    /// Whether a hospital may have been removed since `log_index`.
    pub(super) fn may_inherit(&self, log_index: LogIndex) -> bool {
        self.configured_at() >= log_index && self.members.iter().any(|member| member.removed)
    }

    /// All that `site` has sent.
    pub(crate) fn subjects_from(&self, site: SiteId) -> Vec<Subject> {
        let all = self.erasures.all().iter();
        let taken = all.filter(|(_, erasure)| erasure.taken_at == site);
        let taken: Vec<Pseudonym> = taken.map(|&(pseudonym, _)| pseudonym).collect();
        let mut subjects = self.subjects_for(taken.iter().copied());
        subjects.extend(self.completions(taken).into_iter().map(Subject::Completion));
        let pairs = self.links.since(0).unique();
        let words = pairs.flat_map(|ends| self.links.words(ends));
        let links = words.filter(|link| link.author.site == site);
        subjects.extend(links.map(Subject::Link));
        subjects
    }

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
        let links = links.flat_map(|ends| self.links.words(ends));
        let mut subjects: Vec<_> = links.map(Subject::Link).collect();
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

    /// What the receipt for `request` says.
    pub(crate) fn subject_of(&self, request: ErasureRequest) -> Subject {
        match self.erasures.origin(request.pseudonym) {
            Some(origin) => Subject::Attributed(request, origin),
            None => Subject::Request(request),
        }
    }

    /// All the words on those pairs of these identifiers that hold.
    pub(crate) fn links_of(
        &self,
        pseudonyms: impl Iterator<Item = Pseudonym>,
    ) -> impl Iterator<Item = PatientLink> {
        let pairs = pseudonyms.flat_map(|pseudonym| self.links.pairs_of(pseudonym));
        pairs.flat_map(|pair| pair.words().to_vec())
    }
}
