//! Cuts one erasure's evidence from the ledger.

use tamsin_protocol::hub::RosterSnapshot;
use tamsin_protocol::{Attestation, Fact, Header, Pseudonym, SiteId, State, Work};

use super::{
    Attested, CleanSlot, Clearing, ErasureRequest, Evidence, Holder, Included, Place,
    RosterExcerpt, Word,
};
use crate::archive::{Archive, Opened, Stub, Unprovable};

/// Which entries tell the story of one complete erasure.
pub(crate) struct ErasureEntries {
    pseudonym: Pseudonym,
    accepted: Stub,
    /// Each with its attestation and its clean slot.
    holders: Vec<(SiteId, Stub, Stub)>,
    cleared: Stub,
    fenced: Stub,
    completed: Stub,
}

impl ErasureEntries {
    /// Nothing, unless the erasure of `pseudonym` is complete.
    pub(crate) fn new(state: &State, pseudonym: Pseudonym) -> Option<Self> {
        let erasure = state
            .erasures()
            .get(pseudonym)
            .filter(|erasure| erasure.completed != 0)?;
        let stub = |log_index| Stub::new(state, log_index);
        let holders = state
            .erasures()
            .attestations(pseudonym)
            .map(|(site, attested)| {
                let (included, _) = state.member(site)?.slot_at(erasure.cleared)?;
                Some((site, stub(attested), stub(included)))
            });
        let holders = holders.collect::<Option<_>>()?;
        let [accepted, cleared, fenced, completed] = [
            erasure.accepted,
            erasure.cleared,
            erasure.fenced,
            erasure.completed,
        ]
        .map(stub);
        Some(Self {
            pseudonym,
            accepted,
            holders,
            cleared,
            fenced,
            completed,
        })
    }

    /// The evidence of the erasure, which was complete when `roster_snapshot` was taken.
    pub(crate) fn evidence(
        &self,
        archive: &mut Archive,
        roster_snapshot: &RosterSnapshot,
    ) -> Result<Evidence, Unprovable> {
        let id = self.pseudonym;
        let ((taken_by, request, restored), place) =
            archive
                .open(self.accepted)?
                .find(roster_snapshot, |fact| match *fact {
                    Fact::ErasureRequest {
                        site,
                        request,
                        restored,
                    } if request.pseudonym == id => Some((site, request, restored)),
                    _ => None,
                })?;
        let holders = self.holders.iter().map(|&(site, attested, included)| {
            self.holder(archive, roster_snapshot, site, attested, included)
        });
        let holders: Vec<Holder> = holders.collect::<Result<_, _>>()?;
        let rosters = roster_snapshot.sites.iter().map(|site| RosterExcerpt {
            word: site
                .roster_signature
                .map_or(Word::Silent(site.commitment), |roster_signature| {
                    Word::Present(roster_signature.roster)
                }),
            proof: site.roster.prove(&id.0),
        });
        let mut evidence = Evidence {
            id,
            head: roster_snapshot.head,
            last_entry: included(roster_snapshot, roster_snapshot.header),
            request: ErasureRequest {
                taken_by,
                accepted_ms: request.accepted_ms,
                asked: request.asked,
                linked: request.linked,
                restored,
                place,
            },
            completion: included(roster_snapshot, archive.open(self.completed)?.header),
            admissions: roster_snapshot
                .sites
                .iter()
                .filter_map(|site| site.admission.clone())
                .collect(),
            rosters: rosters.collect(),
            clearing: if holders.is_empty() {
                None
            } else {
                Some(self.clearing(archive, roster_snapshot)?)
            },
            holders,
            history: Default::default(),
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

    fn holder(
        &self,
        archive: &mut Archive,
        roster_snapshot: &RosterSnapshot,
        site: SiteId,
        attested: Stub,
        included: Stub,
    ) -> Result<Holder, Unprovable> {
        let (id, opened) = (self.pseudonym, archive.open(attested)?);
        let mut attestations = opened.attestations.iter().filter(|(by, ..)| *by == site);
        let found = attestations.find_map(|(_, attestation, tree)| {
            let purge = attestation
                .purges
                .iter()
                .find(|purge| purge.pseudonyms.contains(&id))?;
            let index = attestation
                .pseudonyms()
                .position(|pseudonym| pseudonym == id)?;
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
        ) = found.ok_or(Unprovable::Mismatch(attested.log_index))?;
        let wanted = Fact::Attestation {
            site,
            root,
            signature,
        };
        let ((), place) = opened.find(roster_snapshot, |fact| (*fact == wanted).then_some(()))?;
        let attestation = Attested {
            branch,
            head,
            signature,
            place,
        };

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
        let (retirements, unlisted) = match &purge.work {
            Work::Listed(retirements) => (retirements.clone(), None),
            Work::Abridged(digest) => (Vec::new(), Some(*digest)),
        };
        Ok(Holder {
            site,
            retirements,
            unlisted,
            attestation,
            slot,
        })
    }

    fn clearing(
        &self,
        archive: &mut Archive,
        roster_snapshot: &RosterSnapshot,
    ) -> Result<Clearing, Unprovable> {
        let (version, version_place) =
            archive
                .open(self.cleared)?
                .find(roster_snapshot, |fact| match fact {
                    Fact::Version { name } => Some(*name),
                    _ => None,
                })?;
        let ((watermark, departures), fence_place) =
            archive
                .open(self.fenced)?
                .find(roster_snapshot, |fact| match fact {
                    Fact::Fence {
                        watermark,
                        departures,
                    } => Some((*watermark, departures.clone())),
                    _ => None,
                })?;
        Ok(Clearing {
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
