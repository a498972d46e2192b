//! Gathers evidence at the leading hub, in two steps so that erasures never wait for it.
//!
//! A [`Docket`] is a few look-ups in the hub's state. The [`Notary`] does the reading and hashing, on any
//! thread, from the archive and a [`Roll`].

use std::collections::VecDeque;
use std::error::Error;
use std::sync::Arc;

use tamsin_protocol::hub::Roll;
use tamsin_protocol::{
    Attestation, Entry, Event, Fact, Header, Position, SiteId, Stage, State, Tenure, Token,
};
use tamsin_transparency::{Hash, Tree};

use super::{Attested, Clearing, Evidence, Holder, Included, Place, Request, Reseated, RosterExcerpt, Word};

/// Opened entries are kept until they name this many patients in all: some tens of megabytes.
const OPENED_PATIENTS_MAX: usize = 250_000;
/// However few patients they name.
const OPENED_ENTRIES_MAX: usize = 512;

/// Reads an entry that is in the ledger.
pub type Archive = Box<dyn Fn(Position) -> Result<Entry, Box<dyn Error + Send + Sync>> + Send>;

/// Why there is no evidence for an erasure that is complete.
#[derive(Debug, thiserror::Error)]
#[allow(missing_docs, reason = "each message says it")]
pub enum Unprovable {
    #[error("entry {0} of the ledger cannot be read: {1}")]
    Unreadable(Position, Box<dyn Error + Send + Sync>),
    #[error("entry {0} of the ledger is not what the hub's state says")]
    Mismatch(Position),
}

/// Which entries tell the story of one complete erasure.
#[derive(Clone, Debug)]
pub struct Docket {
    token: Token,
    accepted: Stub,
    /// Each with its attestation and its clean seat.
    holders: Vec<(SiteId, Stub, Stub)>,
    cleared: Stub,
    fenced: Stub,
}

/// What an entry's header has that the entry itself does not.
#[derive(Clone, Copy, Debug)]
struct Stub {
    position: Position,
    rosters: Hash,
}

impl Docket {
    /// Nothing, unless the erasure of `token` is complete.
    pub fn new(state: &State, token: Token) -> Option<Self> {
        let erasure = state.erasures().get(token).filter(|erasure| erasure.stage() == Stage::Complete)?;
        let stub = |position| Stub { position, rosters: state.rosters_root_at(position) };
        let holders = state.erasures().tenures(token).map(|(site, tenure)| {
            let Tenure::Attested(attested) = tenure else { return None };
            let (seated, _) = state.member(site)?.seated_at(erasure.cleared)?;
            Some((site, stub(attested), stub(seated)))
        });
        let holders = holders.collect::<Option<_>>()?;
        let [accepted, cleared, fenced] = [erasure.accepted, erasure.cleared, erasure.fenced].map(stub);
        Some(Self { token, accepted, holders, cleared, fenced })
    }
}

/// An entry, with the trees that proofs are cut from.
struct Opened {
    header: Header,
    facts: Vec<Fact>,
    tree: Tree,
    attestations: Vec<(SiteId, Attestation, Tree)>,
}

impl Opened {
    fn new(entry: Entry, Stub { position, rosters }: Stub) -> Self {
        let facts = entry.facts();
        let tree: Tree = facts.iter().map(Fact::leaf).collect();
        let attestations = entry.events.into_iter().filter_map(|event| {
            let Event::Attest { site, attestation } = event else { return None };
            let tree = Attestation::tree(&attestation.purges);
            Some((site, attestation, tree))
        });
        let header = Header { position, time_ms: entry.time_ms, facts: tree.root(), rosters };
        Self { header, facts, tree, attestations: attestations.collect() }
    }

    fn patients(&self) -> usize {
        self.facts.len() + self.attestations.iter().map(|(_, _, tree)| tree.len() as usize).sum::<usize>()
    }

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

/// Cuts evidence from the ledger. A storm's erasures share their entries, so it keeps the last few open.
pub struct Notary {
    archive: Archive,
    /// The one used longest ago comes first.
    opened: VecDeque<Arc<Opened>>,
}

impl Notary {
    /// A notary that has read nothing yet.
    pub fn new(archive: Archive) -> Self {
        Self { archive, opened: VecDeque::new() }
    }

    /// The evidence of an erasure that was complete when `roll` was called.
    pub fn evidence(&mut self, docket: &Docket, roll: &Roll) -> Result<Evidence, Unprovable> {
        let id = docket.token;
        let ((taken_by, accepted_ms), place) =
            self.open(docket.accepted)?.find(roll, |fact| match *fact {
                Fact::Request { site, request } if request.token == id => Some((site, request.accepted_ms)),
                _ => None,
            })?;
        let holders = docket
            .holders
            .iter()
            .map(|&(site, attested, seated)| self.holder(roll, id, site, attested, seated));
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
            request: Request { taken_by, accepted_ms, place },
            admissions: roll.sites.iter().filter_map(|site| site.admission).collect(),
            rosters: rosters.collect(),
            clearing: if holders.is_empty() { None } else { Some(self.clearing(roll, docket)?) },
            holders,
            history: Default::default(),
        };
        for size in evidence.earlier_heads().map(|(_, head)| head.size).collect::<Vec<_>>() {
            evidence.history.entry(size).or_insert_with(|| roll.tree.consistency(size, roll.tree.len()));
        }
        Ok(evidence)
    }

    fn holder(
        &mut self,
        roll: &Roll,
        id: Token,
        site: SiteId,
        attested: Stub,
        seated: Stub,
    ) -> Result<Holder, Unprovable> {
        let opened = self.open(attested)?;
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

        let ((clean_through, contribution), place) = self.open(seated)?.find(roll, |fact| match *fact {
            Fact::Seat { site: whose, clean_through, contribution } if whose == site => {
                Some((clean_through, contribution))
            }
            _ => None,
        })?;
        let seat = Reseated { clean_through, contribution, place };
        Ok(Holder { site, retirements: purge.retirements.clone(), attestation, seat })
    }

    fn clearing(&mut self, roll: &Roll, docket: &Docket) -> Result<Clearing, Unprovable> {
        let (version, version_place) = self.open(docket.cleared)?.find(roll, |fact| match fact {
            Fact::Version { name } => Some(*name),
            _ => None,
        })?;
        let ((floor, departures), fence_place) = self.open(docket.fenced)?.find(roll, |fact| match fact {
            Fact::Fence { floor, departures } => Some((*floor, departures.clone())),
            _ => None,
        })?;
        Ok(Clearing { version, version_place, floor, departures, fence_place })
    }

    fn open(&mut self, stub: Stub) -> Result<Arc<Opened>, Unprovable> {
        let known = self.opened.iter().rposition(|opened| opened.header.position == stub.position);
        if let Some(opened) = known.and_then(|index| self.opened.remove(index)) {
            self.opened.push_back(Arc::clone(&opened));
            return Ok(opened);
        }
        let entry =
            (self.archive)(stub.position).map_err(|cause| Unprovable::Unreadable(stub.position, cause))?;
        let opened = Arc::new(Opened::new(entry, stub));
        self.opened.push_back(Arc::clone(&opened));
        while self.opened.len() > OPENED_ENTRIES_MAX
            || self.opened.iter().map(|opened| opened.patients()).sum::<usize>() > OPENED_PATIENTS_MAX
        {
            self.opened.pop_front();
        }
        Ok(opened)
    }
}
