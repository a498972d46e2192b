//! Cuts one erasure's evidence from the ledger.

use tamsin_protocol::hub::Roll;
use tamsin_protocol::{Attestation, Fact, Header, SiteId, Stage, State, Token, Work};

use super::{Attested, Clearing, Evidence, Holder, Included, Place, Request, Reseated, RosterExcerpt, Word};
use crate::archive::{Archive, Opened, Stub, Unprovable};

/// Which entries tell the story of one complete erasure.
pub(crate) struct Docket {
    token: Token,
    accepted: Stub,
    /// Each with its attestation and its clean seat.
    holders: Vec<(SiteId, Stub, Stub)>,
    cleared: Stub,
    fenced: Stub,
    completed: Stub,
}

impl Docket {
    /// Nothing, unless the erasure of `token` is complete.
    pub(crate) fn new(state: &State, token: Token) -> Option<Self> {
        let erasure = state.erasures().get(token).filter(|erasure| erasure.stage() == Stage::Complete)?;
        let stub = |position| Stub::new(state, position);
        let holders = state.erasures().attestations(token).map(|(site, attested)| {
            let (seated, _) = state.member(site)?.seated_at(erasure.cleared)?;
            Some((site, stub(attested), stub(seated)))
        });
        let holders = holders.collect::<Option<_>>()?;
        let [accepted, cleared, fenced, completed] =
            [erasure.accepted, erasure.cleared, erasure.fenced, erasure.completed].map(stub);
        Some(Self { token, accepted, holders, cleared, fenced, completed })
    }

    /// The evidence of the erasure, which was complete when `roll` was called.
    pub(crate) fn evidence(&self, archive: &mut Archive, roll: &Roll) -> Result<Evidence, Unprovable> {
        let id = self.token;
        let ((taken_by, accepted_ms, restored), place) =
            archive.open(self.accepted)?.find(roll, |fact| match *fact {
                Fact::Request { site, request, restored } if request.token == id => {
                    Some((site, request.accepted_ms, restored))
                }
                _ => None,
            })?;
        let holders = self
            .holders
            .iter()
            .map(|&(site, attested, seated)| self.holder(archive, roll, site, attested, seated));
        let holders: Vec<Holder> = holders.collect::<Result<_, _>>()?;
        let rosters = roll.sites.iter().map(|site| RosterExcerpt {
            word: site
                .presence
                .map_or(Word::Silent(site.commitment), |presence| Word::Present(presence.roster)),
            proof: site.roster.prove(&id.0),
        });
        let mut evidence = Evidence {
            id,
            head: roll.head,
            last_entry: included(roll, roll.header),
            request: Request { taken_by, accepted_ms, restored, place },
            completion: included(roll, archive.open(self.completed)?.header),
            admissions: roll.sites.iter().filter_map(|site| site.admission).collect(),
            rosters: rosters.collect(),
            clearing: if holders.is_empty() { None } else { Some(self.clearing(archive, roll)?) },
            holders,
            history: Default::default(),
        };
        for size in evidence.earlier_heads().map(|(_, head)| head.size).collect::<Vec<_>>() {
            evidence.history.entry(size).or_insert_with(|| roll.tree.consistency(size, roll.tree.len()));
        }
        Ok(evidence)
    }

    fn holder(
        &self,
        archive: &mut Archive,
        roll: &Roll,
        site: SiteId,
        attested: Stub,
        seated: Stub,
    ) -> Result<Holder, Unprovable> {
        let (id, opened) = (self.token, archive.open(attested)?);
        let mut attestations = opened.attestations.iter().filter(|(by, ..)| *by == site);
        let found = attestations.find_map(|(_, attestation, tree)| {
            let purge = attestation.purges.iter().find(|purge| purge.tokens.contains(&id))?;
            let index = attestation.tokens().position(|token| token == id)?;
            Some((attestation, purge, tree.branch(index as u64)))
        });
        let (&Attestation { head, root, signature, .. }, purge, branch) =
            found.ok_or(Unprovable::Mismatch(attested.position))?;
        let wanted = Fact::Attestation { site, root, signature };
        let ((), place) = opened.find(roll, |fact| (*fact == wanted).then_some(()))?;
        let attestation = Attested { branch, head, signature, place };

        let ((clean_through, contribution), place) =
            archive.open(seated)?.find(roll, |fact| match *fact {
                Fact::Seat { site: whose, clean_through, contribution } if whose == site => {
                    Some((clean_through, contribution))
                }
                _ => None,
            })?;
        let seat = Reseated { clean_through, contribution, place };
        let (retirements, unlisted) = match &purge.work {
            Work::Listed(retirements) => (retirements.clone(), None),
            Work::Abridged(digest) => (Vec::new(), Some(*digest)),
        };
        Ok(Holder { site, retirements, unlisted, attestation, seat })
    }

    fn clearing(&self, archive: &mut Archive, roll: &Roll) -> Result<Clearing, Unprovable> {
        let (version, version_place) = archive.open(self.cleared)?.find(roll, |fact| match fact {
            Fact::Version { name } => Some(*name),
            _ => None,
        })?;
        let ((floor, departures), fence_place) =
            archive.open(self.fenced)?.find(roll, |fact| match fact {
                Fact::Fence { floor, departures } => Some((*floor, departures.clone())),
                _ => None,
            })?;
        Ok(Clearing { version, version_place, floor, departures, fence_place })
    }
}

impl Opened {
    /// The first fact that `pick` makes something of, and where it lies.
    fn find<T>(&self, roll: &Roll, pick: impl Fn(&Fact) -> Option<T>) -> Result<(T, Place), Unprovable> {
        let found = self.facts.iter().zip(0..).find_map(|(fact, index)| Some((pick(fact)?, index)));
        let (picked, index) = found.ok_or(Unprovable::Mismatch(self.header.position))?;
        Ok((picked, Place { entry: included(roll, self.header), branch: self.tree.branch(index) }))
    }
}

fn included(roll: &Roll, header: Header) -> Included {
    Included { header, inclusion: roll.tree.inclusion(header.position - 1, roll.tree.len()) }
}
