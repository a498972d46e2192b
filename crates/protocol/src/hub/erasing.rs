//! How a request for one identifier becomes the erasure of a person.

use std::collections::{BTreeMap, BTreeSet};

use super::entry_builder::{EntryBuilder, Outcome, over_quota};
use super::quota::{Priority, Quotas};
use crate::{ErasureRequest, Event, Pseudonym, Reply, SiteId};

/// One entry erases about this many identifiers at most, and its persons list about as many, which
/// keeps it well under its limit in bytes however many of them each request brings along.
const IDENTIFIERS_MAX: usize = 300_000;
/// What a hub spends on each identifier that a person lists. A late link lists the earlier ones
/// again.
const LISTING_BYTES: usize = 32;

/// Requests that are about to join the entry.
#[derive(Default)]
struct Batch {
    requests: Vec<ErasureRequest>,
    /// The identifiers in `requests`, and whether each was asked for.
    asked: BTreeMap<Pseudonym, bool>,
    persons: Vec<Vec<Pseudonym>>,
    /// How many identifiers they list.
    listed: usize,
}

impl Batch {
    fn push(&mut self, request: ErasureRequest) {
        self.asked.insert(request.pseudonym, request.asked);
        self.requests.push(request);
    }
}

impl EntryBuilder<'_> {
    pub(super) fn is_erased(&self, pseudonym: Pseudonym) -> bool {
        self.was_asked(&Batch::default(), pseudonym).is_some()
    }

    /// Nothing if `pseudonym` is not erased. If it is, whether anybody has asked for it by name.
    fn was_asked(&self, batch: &Batch, pseudonym: Pseudonym) -> Option<bool> {
        let unwritten = (batch.asked.get(&pseudonym)).or_else(|| self.erasing.get(&pseudonym));
        let written = || Some(self.state.erasures().get(pseudonym)?.asked);
        unwritten.copied().or_else(written)
    }

    fn is_full(&self, batch: &Batch) -> bool {
        let erased = self.erasing.len() + batch.requests.len();
        erased.max(self.listed + batch.listed) >= IDENTIFIERS_MAX
    }

    /// Erases the persons who have these identifiers.
    pub(super) fn erase(
        &mut self,
        quotas: &mut Quotas,
        site: SiteId,
        pseudonyms: &[Pseudonym],
    ) -> Outcome {
        let (mut batch, mut outcome) = (Batch::default(), Ok(()));
        for &pseudonym in pseudonyms {
            let request = ErasureRequest::new(pseudonym, self.wall_ms);
            match self.was_asked(&batch, pseudonym) {
                Some(true) => {}
                // A certificate may rest on either request, so this one too says that there is a
                // person.
                Some(false) => batch.push(ErasureRequest {
                    linked: true,
                    ..request
                }),
                None if self.is_full(&batch) => {
                    let reason = "too many identifiers are being erased at once; ask again";
                    outcome = Err(Reply::Unavailable(reason.into()));
                    break;
                }
                None => {
                    let others = self.unfinished(pseudonym);
                    let linked = others.len() > 1;
                    batch.push(ErasureRequest { linked, ..request });
                    if linked {
                        self.add_person(&mut batch, others, self.wall_ms);
                    }
                }
            }
        }
        self.commit(Some(quotas), site, batch, false).and(outcome)
    }

    /// Puts back those of `requests` that the ledger has lost. Their links are followed later, by
    /// [`Self::resolve_persons`].
    pub(super) fn restore_requests(
        &mut self,
        quotas: &mut Quotas,
        site: SiteId,
        requests: Vec<ErasureRequest>,
    ) -> Outcome {
        let mut batch = Batch::default();
        for request in requests {
            if self.was_asked(&batch, request.pseudonym) < Some(request.asked) {
                batch.push(request);
            }
        }
        self.commit(Some(quotas), site, batch, true)
    }

    /// Follows the links of the erasures to which a recovery has given back a request or a link.
    /// This waits for the end of a halt, since any site may yet show that a link was withdrawn.
    pub(super) fn resolve_persons(&mut self) {
        let mut resolved = BTreeSet::new();
        for (pseudonym, erasure) in self.state.erasures().unresolved() {
            if resolved.len() >= IDENTIFIERS_MAX / 2 {
                break;
            } else if resolved.contains(&pseudonym) {
                continue;
            }
            let person = self.unfinished(pseudonym);
            resolved.extend(person.iter().copied());
            let mut batch = Batch::default();
            self.add_person(&mut batch, person, erasure.accepted_ms);
            // No erasure waits for quota, and only links that were paid for lead here.
            _ = self.commit(None, erasure.taken_at, batch, true);
        }
    }

    /// The identifiers that the erasure of this one waits for. One that is complete has nothing
    /// left to wait for, and its certificate stands alone.
    fn unfinished(&self, pseudonym: Pseudonym) -> Vec<Pseudonym> {
        let person = self.links.covered(pseudonym, |to| self.is_erased(to));
        let erasures = self.state.erasures();
        let is_open = |&member: &Pseudonym| erasures.get(member).is_none_or(|e| e.completed == 0);
        person.into_iter().filter(is_open).collect()
    }

    fn add_person(&self, batch: &mut Batch, person: Vec<Pseudonym>, accepted_ms: u64) {
        for &pseudonym in &person {
            if self.was_asked(batch, pseudonym).is_none() {
                batch.push(ErasureRequest {
                    pseudonym,
                    accepted_ms,
                    asked: false,
                    linked: true,
                });
            }
        }
        batch.listed += person.len();
        batch.persons.push(person);
    }

    fn commit(
        &mut self,
        quotas: Option<&mut Quotas>,
        site: SiteId,
        batch: Batch,
        restored: bool,
    ) -> Outcome {
        if !batch.requests.is_empty() {
            let event = Event::Erase {
                site,
                requests: batch.requests,
                restored,
            };
            match quotas {
                Some(quotas) => {
                    let bytes = batch.listed * LISTING_BYTES;
                    if !quotas.spend(self.now, site, bytes, Priority::Vital) {
                        return Err(over_quota());
                    }
                    self.charge(quotas, site, event, Priority::Vital)?;
                }
                None => self.events.push(event),
            }
        }
        self.erasing.extend(batch.asked);
        self.listed += batch.listed;
        self.events
            .extend(batch.persons.into_iter().map(Event::Person));
        Ok(())
    }
}
