//! Cuts one erasure's evidence from the ledger.

use ed25519_dalek::SigningKey;
use tamsin_protocol::hub::RosterSnapshot;
use tamsin_protocol::{
    Attestation, Claim, Digest, Fact, Header, LogIndex, Pseudonym, Remainder, Retirement, SiteId,
    State, Work,
};

use super::{
    Attested, CleanSlot, Clearing, EarlyPurge, ErasureRequest, Evidence, Holder, Included, Person,
    Place, RosterExcerpt, SignedRemainder, Subject, Word,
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
    /// The fence that the status shows, if that is another one. It is later if an identifier that
    /// nobody held had to wait for a chart to be set aside.
    first_fence: Option<Stub>,
    completed: Stub,
    /// What is left of the person, and the log index at which that was so.
    remainder: (LogIndex, Remainder),
}

#[derive(Clone, Copy)]
struct Accepted {
    identifier: Pseudonym,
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
            if erasure.first_fenced > erasure.cleared {
                delayed = erasure.first_fenced.max(delayed);
            }
            let entry = stub(erasure.accepted);
            accepted.push(Accepted { identifier, entry });
            for (site, attested) in erasures.attestations(identifier) {
                let (included, _) = state.member(site)?.slot_at(erasure.cleared)?;
                let [attested, included] = [attested, included].map(stub);
                holdings.push(Holding {
                    site,
                    identifier,
                    purged: erasures.early_purge(site, identifier).map(stub),
                    attested,
                    included,
                });
                (cleared, fenced) = (erasure.cleared.max(cleared), erasure.fenced.max(fenced));
            }
        }
        holdings.sort_by_key(|holding| holding.site);
        Some(Self {
            own: accepted.remove(0),
            person: person.map(|(log_index, identifiers)| (stub(log_index), identifiers)),
            others: accepted,
            clearing: (!holdings.is_empty()).then(|| (stub(cleared), stub(fenced))),
            holdings,
            first_fence: (first_fenced < fenced || delayed > fenced).then(|| stub(first_fenced)),
            completed: stub(own.completed),
            remainder: (state.last_index(), state.remainder(pseudonym)),
        })
    }

    /// The log index that a snapshot must reach to have them all.
    pub(crate) fn last_index(&self) -> LogIndex {
        let listed = self.person.as_ref().map_or(0, |(entry, _)| entry.log_index);
        self.completed.log_index.max(listed)
    }

    /// The evidence of the erasure, which was complete when `roster_snapshot` was taken.
    pub(crate) fn evidence(
        &self,
        archive: &mut Archive,
        roster_snapshot: &RosterSnapshot,
        key: &SigningKey,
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
        let subject = Subject {
            id,
            head: head.head,
            steps: Some((
                self.completed.log_index,
                self.first_fence.map(|entry| entry.log_index),
            )),
        };
        let first_fence = self
            .first_fence
            .map(|entry| archive.open(entry).map(|opened| opened.header));
        let first_fence = first_fence.transpose()?;
        let mut evidence = Evidence {
            id,
            head,
            remainder: SignedRemainder::sign(subject, as_of, left, key),
            last_entry: included(roster_snapshot, roster_snapshot.header),
            request: self.own.request(archive, roster_snapshot)?,
            person: self.person(archive, roster_snapshot)?,
            completion: included(roster_snapshot, archive.open(self.completed)?.header),
            membership: roster_snapshot.membership.clone(),
            rosters: rosters.collect(),
            clearing: (self.clearing)
                .map(|entries| Clearing::gather(entries, archive, roster_snapshot))
                .transpose()?,
            holders,
            history: Default::default(),
            first_fence: first_fence.map(|header| included(roster_snapshot, header)),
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
        let ((taken_by, request, restored), place) =
            archive.open(self.entry)?.find(roster_snapshot, pick)?;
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
