//! Cuts one erasure's evidence from the ledger.

use ed25519_dalek::SigningKey;
use tamsin_protocol::{
    Addendum, Attestation, Claim, Digest, Fact, Finding, Header, LogIndex, Pseudonym, Remainder,
    Retirement, RosterSnapshot, SiteId, Work,
};
use tamsin_state::{Fence, State};

use super::holders::FURTHER_HOLDERS_MAX;
use super::{
    Attested, CleanSlot, Clearing, EarlyPurge, ErasureRequest, Evidence, Further, FurtherHolder,
    Holder, Included, LateHolder, Person, Place, RosterExcerpt, SignedRemainder, Subject,
    Supplement, Times, Word, plain_outcome,
};
use crate::archive::{Archive, Opened, Stub, Unprovable};

/// Which entries tell the story of one complete erasure.
pub(crate) struct ErasureEntries {
    own: Accepted,
    /// The entry that lists the person, and that list.
    person: Option<(Stub, Vec<Pseudonym>)>,
    /// The person's other identifiers, in the order of that list.
    others: Vec<Accepted>,
    holdings: Vec<Holding>,
    /// The last version and the last fence that any identifier waited for, if any was held.
    clearing: Option<(Stub, Stub)>,
    /// The fence that the status shows. It is later than that of `clearing` if an identifier that
    /// nobody held had to wait for a chart to be set aside.
    first_fence: Stub,
    /// Whether the other entries do not show that fence.
    needs_first_fence: bool,
    /// The entry that dates the purge.
    purged: Stub,
    /// Whether the purge had to wait for more than its holders.
    purge_waited: bool,
    /// One more than a certificate names, if there are so many.
    further: Vec<(tamsin_state::FurtherHolder, Option<LateEntries>)>,
    completed: Stub,
    /// What is left of the person, and the log index at which that was so.
    remainder: (LogIndex, Remainder),
    supplement: SupplementEntries,
    /// Whether the supplement has anything to say besides the times.
    needs_supplement: bool,
}

/// The same for a [`Supplement`].
struct SupplementEntries {
    outcome: Finding,
    unsure: Vec<SiteId>,
    addenda: Vec<Addendum>,
    late_holdings: Vec<LateEntries>,
    /// The times of the erasure's status.
    times: Times,
    serve_while_retraining_ms: Option<u64>,
}

struct LateEntries {
    owed_since: LogIndex,
    holding: Holding,
    clearing: (Stub, Stub),
}

impl LateEntries {
    /// Nothing, unless `site` has attested its retraining.
    fn new(
        state: &State,
        (site, identifier): (SiteId, Pseudonym),
        owed_since: LogIndex,
        fence: Fence,
    ) -> Option<Self> {
        Some(Self {
            owed_since,
            holding: Holding::new(state, site, identifier, fence)?,
            clearing: (
                Stub::new(state, fence.cleared),
                Stub::new(state, fence.fenced),
            ),
        })
    }

    /// Nothing, unless the other request is fenced and this holder has attested its retraining.
    fn of_further(state: &State, further: tamsin_state::FurtherHolder) -> Option<Self> {
        let (erasures, identifier) = (state.erasures(), further.identifier);
        let fence = erasures
            .fences(identifier)
            .nth(erasures.round(identifier))?;
        let accepted = erasures.get(identifier)?.accepted;
        Self::new(state, (further.site, identifier), accepted, fence)
    }

    fn gather(
        &self,
        archive: &mut Archive,
        roster_snapshot: &RosterSnapshot,
    ) -> Result<LateHolder, Unprovable> {
        Ok(LateHolder {
            owed_since: self.owed_since,
            holder: self.holding.holder(archive, roster_snapshot)?,
            clearing: Clearing::gather(self.clearing, archive, roster_snapshot)?,
        })
    }
}

impl SupplementEntries {
    fn new(state: &State, pseudonym: Pseudonym) -> Option<Self> {
        let (erasures, status) = (state.erasures(), state.status(pseudonym)?);
        let mut late_holdings = Vec::new();
        for (late, fence) in state.proven_late_holdings(pseudonym) {
            // A holder that is late only for a linked erasure did its work before any earlier fence.
            let own = state.addenda_of(late.identifier);
            let has_turned_up = own.iter().any(|addendum| {
                addendum.site == late.site && addendum.identifiers.contains(&late.identifier)
            });
            let fences = erasures.fences(late.identifier);
            let before = fences
                .take_while(|&other| has_turned_up && other != fence)
                .last();
            let accepted = erasures.get(late.identifier)?.accepted;
            let owed_since = before.map_or(accepted, |before| before.fenced);
            let holding = (late.site, late.identifier);
            late_holdings.push(LateEntries::new(state, holding, owed_since, fence)?);
        }
        for (site, identifier, fence) in state.returned_holders(pseudonym)? {
            let accepted = erasures.get(identifier)?.accepted;
            late_holdings.push(LateEntries::new(
                state,
                (site, identifier),
                accepted,
                fence,
            )?);
        }
        Some(Self {
            times: Times::of(&status)?,
            outcome: status.outcome?,
            unsure: status.unsure,
            addenda: status.addenda,
            late_holdings,
            serve_while_retraining_ms: status.serve_while_retraining_ms,
        })
    }

    fn gather(
        &self,
        archive: &mut Archive,
        roster_snapshot: &RosterSnapshot,
        reported_times: Option<Times>,
    ) -> Result<Supplement, Unprovable> {
        let late_holders = self.late_holdings.iter();
        let late_holders = late_holders.map(|late| late.gather(archive, roster_snapshot));
        Ok(Supplement {
            outcome: self.outcome,
            unsure: self.unsure.clone(),
            addenda: self.addenda.clone(),
            serve_while_retraining_ms: self.serve_while_retraining_ms,
            late_holders: late_holders.collect::<Result<_, _>>()?,
            reported_times,
        })
    }
}

#[derive(Clone, Copy)]
struct Accepted {
    identifier: Pseudonym,
    accepted_ms: u64,
    entry: Stub,
}

struct Holding {
    site: SiteId,
    identifier: Pseudonym,
    /// Where it attested its purge, if that was before it `attested` its retraining.
    purged: Option<Stub>,
    attested: Stub,
    /// The site's clean slot.
    included: Stub,
}

impl ErasureEntries {
    /// Nothing, unless the erasure of `pseudonym` is complete.
    pub(crate) fn new(state: &State, pseudonym: Pseudonym) -> Option<Self> {
        let erasures = state.erasures();
        let own = erasures
            .get(pseudonym)
            .filter(|erasure| erasure.completed != 0)?;
        let stub = |log_index| Stub::new(state, log_index);
        let person = erasures.person(pseudonym);
        let listed = person.iter().flat_map(|(_, identifiers)| identifiers);
        let others = listed.copied().filter(|&other| other != pseudonym);

        let (mut accepted, mut holdings, mut cleared, mut fenced) = (Vec::new(), Vec::new(), 0, 0);
        let (mut first_fenced, mut delayed) = (0, 0);
        for identifier in [pseudonym].into_iter().chain(others) {
            let erasure = erasures.get(identifier)?;
            first_fenced = erasure.first_fenced.max(first_fenced);
            // Later fences and attestations belong to addenda.
            let fences = erasures.fences(identifier);
            let fence = fences
                .take_while(|fence| fence.fenced <= own.completed)
                .last()?;
            if erasure.first_fenced > fence.cleared {
                delayed = erasure.first_fenced.max(delayed);
            }
            let entry = stub(erasure.accepted);
            accepted.push(Accepted {
                identifier,
                accepted_ms: erasure.accepted_ms,
                entry,
            });
            for (site, attested) in erasures.attestations(identifier) {
                if attested <= own.completed {
                    holdings.push(Holding::new(state, site, identifier, fence)?);
                    (cleared, fenced) = (fence.cleared.max(cleared), fence.fenced.max(fenced));
                }
            }
        }
        holdings.sort_by_key(|holding| holding.site);
        let left = state.remainder(pseudonym);
        let supplement = SupplementEntries::new(state, pseudonym)?;
        let further = state.further_holders(pseudonym).into_iter();
        let further = further.take(FURTHER_HOLDERS_MAX + 1);
        let further = Vec::from_iter(further.map(|it| (it, LateEntries::of_further(state, it))));
        let needs_supplement = !(supplement.addenda.is_empty()
            && further.is_empty()
            && supplement.unsure.is_empty()
            && supplement.late_holdings.is_empty())
            || own.purge_waited
            || supplement.serve_while_retraining_ms != Some(0)
            || supplement.outcome != plain_outcome(!holdings.is_empty(), &left);
        Some(Self {
            own: accepted.remove(0),
            person: person.map(|(log_index, identifiers)| (stub(log_index), identifiers)),
            others: accepted,
            clearing: (!holdings.is_empty()).then(|| (stub(cleared), stub(fenced))),
            holdings,
            first_fence: stub(first_fenced),
            needs_first_fence: first_fenced < fenced || delayed > fenced,
            purged: stub(own.purged),
            purge_waited: own.purge_waited,
            further,
            completed: stub(own.completed),
            remainder: (state.last_index(), left),
            supplement,
            needs_supplement,
        })
    }

    /// The log index that a snapshot must reach to have them all.
    pub(crate) fn last_index(&self) -> LogIndex {
        let listed = self.person.as_ref().map_or(0, |(entry, _)| entry.log_index);
        let further = self.further.iter().flat_map(|(_, late)| late);
        let late = self.supplement.late_holdings.iter().chain(further);
        let late = late.flat_map(|late| [late.holding.attested, late.clearing.1]);
        late.fold(self.completed.log_index.max(listed), |last, entry| {
            last.max(entry.log_index)
        })
    }

    /// The evidence of the erasure, which was complete when `roster_snapshot` was taken.
    pub(crate) fn evidence(
        &self,
        archive: &mut Archive,
        roster_snapshot: &RosterSnapshot,
        key: &SigningKey,
    ) -> Result<Evidence, Unprovable> {
        let evidence = self.gather(archive, roster_snapshot, key, None)?;
        let times = self.supplement.times;
        match roster_snapshot.head.head.epoch > 0 && evidence.proven_times() != times {
            true => self.gather(archive, roster_snapshot, key, Some(times)),
            false => Ok(evidence),
        }
    }

    fn gather(
        &self,
        archive: &mut Archive,
        roster_snapshot: &RosterSnapshot,
        key: &SigningKey,
        reported_times: Option<Times>,
    ) -> Result<Evidence, Unprovable> {
        let (id, head) = (self.own.identifier, roster_snapshot.head);
        let (as_of, left) = self.remainder.clone();
        let holders = self
            .holdings
            .iter()
            .map(|holding| holding.holder(archive, roster_snapshot));
        let holders = holders.collect::<Result<_, _>>()?;
        let identifiers = || [&self.own].into_iter().chain(&self.others);
        let rosters = roster_snapshot.sites.iter().map(|site| RosterExcerpt {
            word: site
                .roster_signature
                .map_or(Word::Silent(site.commitment), |roster_signature| {
                    Word::Present(roster_signature.roster)
                }),
            proofs: identifiers()
                .map(|accepted| site.roster.prove(&accepted.identifier.0))
                .collect(),
        });
        let needs_supplement = self.needs_supplement || reported_times.is_some();
        let first_fence = (self.needs_first_fence || needs_supplement).then_some(self.first_fence);
        let supplement = needs_supplement
            .then(|| {
                self.supplement
                    .gather(archive, roster_snapshot, reported_times)
            })
            .transpose()?;
        let further = self.further(archive, roster_snapshot)?;
        let end_of_wait = further.as_ref().map(|_| self.purged);
        let subject = Subject {
            supplement: supplement.as_ref(),
            further: further.as_ref(),
            end_of_wait: end_of_wait.map(|entry| entry.log_index),
            id,
            head: head.head,
            steps: Some((
                self.completed.log_index,
                first_fence.map(|entry| entry.log_index),
            )),
        };
        let mut show = |entry| {
            archive
                .open(entry)
                .map(|it| included(roster_snapshot, it.header))
        };
        let first_fence = first_fence.map(&mut show).transpose()?;
        let end_of_wait = end_of_wait.map(&mut show).transpose()?;
        let completion = show(self.completed)?;
        let mut evidence = Evidence {
            id,
            head,
            remainder: SignedRemainder::sign(subject, as_of, left, key),
            last_entry: included(roster_snapshot, roster_snapshot.header),
            request: self.own.request(archive, roster_snapshot)?,
            person: self.person(archive, roster_snapshot)?,
            completion,
            membership: roster_snapshot.membership.clone(),
            rosters: rosters.collect(),
            clearing: (self.clearing)
                .map(|entries| Clearing::gather(entries, archive, roster_snapshot))
                .transpose()?,
            holders,
            history: Default::default(),
            first_fence,
            supplement,
            end_of_wait,
            further,
        };
        for size in evidence
            .earlier_heads()
            .map(|(_, head)| head.size)
            .collect::<Vec<_>>()
        {
            evidence.history.entry(size).or_insert_with(|| {
                roster_snapshot
                    .tree
                    .consistency(size, roster_snapshot.tree.len())
            });
        }
        Ok(evidence)
    }

    fn further(
        &self,
        archive: &mut Archive,
        roster_snapshot: &RosterSnapshot,
    ) -> Result<Option<Further>, Unprovable> {
        let mut holders = Vec::new();
        for (further, late) in self.further.iter().take(FURTHER_HOLDERS_MAX) {
            let proof = late.as_ref().map(|it| it.gather(archive, roster_snapshot));
            holders.push(FurtherHolder {
                site: further.site,
                identifier: further.identifier,
                is_linked: further.is_linked,
                proof: proof.transpose()?,
            });
        }
        // After a wait, even an empty list says something.
        Ok(
            (self.purge_waited || !holders.is_empty()).then_some(Further {
                holders,
                has_more: self.further.len() > FURTHER_HOLDERS_MAX,
                purge_waited: self.purge_waited,
            }),
        )
    }

    fn person(
        &self,
        archive: &mut Archive,
        roster_snapshot: &RosterSnapshot,
    ) -> Result<Option<Person>, Unprovable> {
        let Some((entry, identifiers)) = self.person.clone() else {
            return Ok(None);
        };
        let wanted = Fact::Person(identifiers.clone());
        let ((), place) = archive
            .open(entry)?
            .find(roster_snapshot, |fact| (*fact == wanted).then_some(()))?;
        let requests = self
            .others
            .iter()
            .map(|other| other.request(archive, roster_snapshot));
        Ok(Some(Person {
            identifiers,
            place,
            requests: requests.collect::<Result<_, _>>()?,
        }))
    }
}

impl Accepted {
    fn request(
        self,
        archive: &mut Archive,
        roster_snapshot: &RosterSnapshot,
    ) -> Result<ErasureRequest, Unprovable> {
        let pick = |fact: &Fact| match *fact {
            Fact::ErasureRequest {
                site,
                request,
                restored,
            } if request.pseudonym == self.identifier => Some((site, request, restored)),
            _ => None,
        };
        // A recovery can write the requests of several histories into one entry. None has the time that
        // stands if the erasure got that time only after it was assigned.
        let standing = |fact: &Fact| {
            pick(fact).filter(|(_, request, _)| request.accepted_ms == self.accepted_ms)
        };
        let entry = archive.open(self.entry)?;
        let found = entry.find(roster_snapshot, standing);
        let ((taken_by, request, restored), place) =
            found.or_else(|_| entry.find(roster_snapshot, pick))?;
        Ok(ErasureRequest {
            taken_by,
            accepted_ms: request.accepted_ms,
            restored,
            asked: request.asked,
            linked: request.linked,
            position: request.position,
            reviewed: request.reviewed,
            asked_at: request.asked_at,
            place,
        })
    }
}

impl Holding {
    /// Nothing, unless `site` has attested its retraining.
    fn new(state: &State, site: SiteId, identifier: Pseudonym, fence: Fence) -> Option<Self> {
        let (erasures, stub) = (state.erasures(), |log_index| Stub::new(state, log_index));
        let mut attestations = erasures.attestations(identifier);
        let (_, attested) = attestations.find(|&(attester, _)| attester == site)?;
        let (included, _) = state.member(site)?.slot_at(fence.cleared)?;
        Some(Self {
            site,
            identifier,
            purged: erasures.early_purge(site, identifier).map(stub),
            attested: stub(attested),
            included: stub(included),
        })
    }

    /// The attestation of `claim` in `entry`, with the patient's list of checkpoints or its digest.
    fn attestation(
        &self,
        claim: Claim,
        entry: &Opened,
        roster_snapshot: &RosterSnapshot,
    ) -> Result<(Attested, Vec<Retirement>, Option<Digest>), Unprovable> {
        let Self {
            site, identifier, ..
        } = *self;
        let mut attestations =
            (entry.attestations.iter()).filter(|(by, it, _)| (*by, it.claim) == (site, claim));
        let found = attestations.find_map(|(_, attestation, tree)| {
            let purge = attestation
                .purges
                .iter()
                .find(|purge| purge.pseudonyms.contains(&identifier))?;
            let index = attestation
                .pseudonyms()
                .position(|pseudonym| pseudonym == identifier)?;
            Some((attestation, purge, tree.branch(index as u64)))
        });
        let (
            &Attestation {
                head,
                root,
                signature,
                ..
            },
            purge,
            branch,
        ) = found.ok_or(Unprovable::Mismatch(entry.header.log_index))?;
        let wanted = Fact::Attestation {
            site,
            root,
            signature,
        };
        let ((), place) = entry.find(roster_snapshot, |fact| (*fact == wanted).then_some(()))?;
        let attestation = Attested {
            branch,
            head,
            signature,
            place,
        };
        Ok(match &purge.work {
            Work::Listed(retirements) => (attestation, retirements.clone(), None),
            Work::Abridged(digest) => (attestation, Vec::new(), Some(*digest)),
        })
    }

    fn holder(
        &self,
        archive: &mut Archive,
        roster_snapshot: &RosterSnapshot,
    ) -> Result<Holder, Unprovable> {
        let Self {
            site,
            identifier,
            purged,
            attested,
            included,
        } = *self;
        let mut gather =
            |claim, entry| self.attestation(claim, &*archive.open(entry)?, roster_snapshot);
        let purge = purged
            .map(|entry| gather(Claim::Purged, entry))
            .transpose()?;
        let purge = purge.map(|(attestation, retirements, unlisted)| EarlyPurge {
            retirements,
            unlisted,
            attestation,
        });
        let (attestation, retirements, unlisted) = gather(Claim::Retrained, attested)?;
        let ((clean_through, contribution), place) =
            archive
                .open(included)?
                .find(roster_snapshot, |fact| match *fact {
                    Fact::Slot {
                        site: whose,
                        clean_through,
                        contribution,
                    } if whose == site => Some((clean_through, contribution)),
                    _ => None,
                })?;
        let slot = CleanSlot {
            clean_through,
            contribution,
            place,
        };
        Ok(Holder {
            site,
            identifier,
            retirements,
            unlisted,
            attestation,
            purge,
            slot,
        })
    }
}

impl Clearing {
    fn gather(
        (cleared, fenced): (Stub, Stub),
        archive: &mut Archive,
        roster_snapshot: &RosterSnapshot,
    ) -> Result<Self, Unprovable> {
        let (version, version_place) =
            archive
                .open(cleared)?
                .find(roster_snapshot, |fact| match fact {
                    Fact::Version { name } => Some(*name),
                    _ => None,
                })?;
        let ((watermark, departures), fence_place) =
            archive
                .open(fenced)?
                .find(roster_snapshot, |fact| match fact {
                    Fact::Fence {
                        watermark,
                        departures,
                    } => Some((*watermark, departures.clone())),
                    _ => None,
                })?;
        Ok(Self {
            version,
            version_place,
            watermark,
            departures,
            fence_place,
        })
    }
}

impl Opened {
    /// The first fact that `pick` makes something of, and where it lies.
    fn find<T>(
        &self,
        roster_snapshot: &RosterSnapshot,
        pick: impl Fn(&Fact) -> Option<T>,
    ) -> Result<(T, Place), Unprovable> {
        let found = self
            .facts
            .iter()
            .zip(0..)
            .find_map(|(fact, index)| Some((pick(fact)?, index)));
        let (picked, index) = found.ok_or(Unprovable::Mismatch(self.header.log_index))?;
        Ok((
            picked,
            Place {
                entry: included(roster_snapshot, self.header),
                branch: self.tree.branch(index),
            },
        ))
    }
}

fn included(roster_snapshot: &RosterSnapshot, header: Header) -> Included {
    Included {
        header,
        inclusion: roster_snapshot
            .tree
            .inclusion(header.log_index - 1, roster_snapshot.tree.len()),
    }
}
