//! What the ledger adds up to. Every hub computes the same state from the same entries.

mod erasures;
mod paged;

use std::collections::{BTreeMap, BTreeSet};

use ed25519_dalek::VerifyingKey;
pub use erasures::{Erasure, Erasures};
pub use paged::List;
use paged::Map;
use serde::{Deserialize, Serialize};
use tamsin_transparency::{Hash, Head, Roster, Tree};

use crate::overview::Coverage;
use crate::{
    Admission, Admitted, Charter, Commitment, Courses, Decree, Digest, Entry, ErasureStatus, Event, Header,
    Invitation, Lessee, Listing, Millis, Position, Publication, Request, SiteId, Token,
};

/// A site's place in the newest version.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Seat {
    /// The name of its contribution, unless that is withdrawn.
    pub contribution: Option<Digest>,
    /// No version from now on owes anything to the site's duties up to here. It never goes back.
    pub clean_through: Position,
    /// How many shards the site had, as last heard.
    pub shards: u32,
    /// How many records it had, as last heard.
    pub rows_held: u64,
    /// How much of the site its contribution covers.
    pub coverage: Coverage,
}

/// What the ledger knows of one site.
#[derive(Clone, Serialize, Deserialize)]
pub struct Member {
    /// Its identity.
    pub key: VerifyingKey,
    /// How it joined, unless it is a founder.
    pub admission: Option<Admission>,
    /// Whether an operator has removed it.
    pub removed: bool,
    /// Every token that it has ever enrolled. None can be enrolled after its erasure, so this
    /// proves for all time whether the site was a holder.
    pub roster: Roster,
    /// Its signature on that roster, unless it has never enrolled anyone.
    pub commitment: Option<Commitment>,
    /// Its place in the newest version.
    pub seat: Seat,
    /// Each position at which its seat changed, and the contribution in it from then on.
    pub contributions: List<(Position, Option<Digest>)>,
}

impl Member {
    /// The last change to its seat up to `position`.
    pub fn seated_at(&self, position: Position) -> Option<(Position, Option<Digest>)> {
        self.contributions.last_passing(|&(changed, _)| changed <= position)
    }
}

/// The fold of the ledger. A clone shares almost all of its memory.
///
/// Hubs keep snapshots of it: a change to any field needs a new format number there.
#[derive(Clone, Serialize, Deserialize)]
pub struct State {
    origin: String,
    lease_ms: Millis,
    courses: Courses,
    members: Vec<Member>,
    /// By ticket, with who issued each.
    invitations: BTreeMap<[u8; 32], (SiteId, Invitation)>,
    lessees: BTreeSet<Lessee>,
    erasures: Erasures,
    versions: Map<Digest, Position>,
    floor: Position,
    fenced_floor: Position,
    awaiting_vouch: BTreeSet<SiteId>,
    tree: Tree,
    times_ms: List<u64>,
    /// Each position at which [`Header::rosters`] changed, and to what.
    rosters_roots: List<(Position, Hash)>,
    header: Option<Header>,
}

impl State {
    /// The state before any entry.
    pub fn new(charter: &Charter) -> Self {
        let mut state = Self {
            origin: charter.origin.clone(),
            lease_ms: charter.lease_ms,
            courses: Courses { serving: charter.course.clone(), candidate: None },
            members: Vec::new(),
            invitations: BTreeMap::new(),
            lessees: BTreeSet::new(),
            erasures: Erasures::default(),
            versions: Map::default(),
            floor: 0,
            fenced_floor: 0,
            awaiting_vouch: BTreeSet::new(),
            tree: Tree::default(),
            times_ms: List::default(),
            rosters_roots: List::default(),
            header: None,
        };
        charter.sites.iter().for_each(|&key| state.admit(key, None));
        state
    }

    /// Applies the next entry.
    pub fn apply(&mut self, entry: &Entry) {
        let position = self.position() + 1;
        let mut rosters = self.header.map(|header| header.rosters);
        for event in &entry.events {
            if matches!(event, Event::Enrol { .. } | Event::Admit(_)) {
                rosters = None;
            }
            self.apply_event(position, event);
        }
        let header = Header {
            position,
            time_ms: entry.time_ms,
            facts: entry.fact_tree().root(),
            rosters: rosters.unwrap_or_else(|| self.rosters_root()),
        };
        self.tree.push(header.leaf());
        self.times_ms.push(entry.time_ms);
        if rosters.is_none() {
            self.rosters_roots.push((position, header.rosters));
        }
        self.header = Some(header);
    }

    fn apply_event(&mut self, position: Position, event: &Event) {
        match event {
            // The ledger's charter overrules this hub's own settings.
            Event::Found(charter) => *self = Self::new(charter),
            Event::Lead { .. } => {}
            Event::Join(lessee) => _ = self.lessees.insert(*lessee),
            Event::Lapse(lessee) => _ = self.lessees.remove(lessee),
            Event::Enrol { site, tokens, commitment } => {
                let member = self.member_mut(*site);
                member.roster.extend(&tokens.iter().map(|token| token.0).collect::<Vec<_>>());
                member.commitment = Some(*commitment);
                tokens.iter().for_each(|&token| self.erasures.enrol(*site, token));
            }
            Event::Confirm { site, seals } => {
                seals.iter().for_each(|&(token, seal)| self.erasures.confirm(*site, token, seal));
            }
            Event::Erase { site, requests } => {
                requests.iter().for_each(|&request| self.erasures.accept(position, *site, request));
                // In a halt the rosters are still being put back, so holders are not yet known.
                if !self.is_halted() {
                    self.erasures.assign(position);
                }
            }
            Event::Publish(publication) => self.publish(position, publication),
            Event::Fence { floor, .. } => {
                self.fenced_floor = *floor;
                self.erasures.fence(position, *floor);
            }
            Event::Attest { site, attestation } => {
                attestation.tokens().for_each(|token| self.erasures.attest(position, *site, token));
            }
            Event::Govern { site, decree } => self.govern(*site, decree),
            Event::Admit(admission) => {
                let inviter =
                    self.member(admission.inviter).filter(|_| !self.is_full()).map(|inviter| inviter.key);
                if let Some(key) = inviter.and_then(|inviter| admission.vouched_key(&inviter, &self.origin)) {
                    self.admit(key, Some(*admission));
                    // A newcomer whom a recovery has put back has memories of its own to vouch for.
                    if self.is_halted() {
                        self.awaiting_vouch.insert(SiteId(self.members.len() as u16));
                    }
                }
            }
            Event::Halt { site } => {
                if !self.is_halted() {
                    let members = self.members().filter(|(_, member)| !member.removed);
                    self.awaiting_vouch = members.map(|(site, _)| site).collect();
                }
                self.awaiting_vouch.insert(*site);
            }
            Event::Vouch { site } => {
                self.awaiting_vouch.remove(site);
                if !self.is_halted() {
                    self.erasures.assign(position);
                }
            }
        }
    }

    fn admit(&mut self, key: VerifyingKey, admission: Option<Admission>) {
        let seat = Seat { shards: self.courses.serving.layout.shards, ..Seat::default() };
        let roster = Roster::new(self.members.len() as u16 + 1);
        self.members.push(Member {
            key,
            admission,
            removed: false,
            roster,
            commitment: None,
            seat,
            contributions: List::default(),
        });
    }

    fn publish(&mut self, position: Position, publication: &Publication) {
        self.versions.insert(publication.name, position);
        for change in &publication.changes {
            let member = self.member_mut(change.site);
            let name = change.contribution.as_ref().map(|(name, _)| *name);
            member.contributions.push((position, name));
            let before = member.seat;
            member.seat = before.after(change);
            if change.clean_through > before.clean_through {
                self.floor = position;
                self.erasures.clear(position, change.site, change.clean_through);
            }
        }
    }

    fn govern(&mut self, by: SiteId, decree: &Decree) {
        match decree {
            Decree::Invite(invitation) => {
                _ = self.invitations.entry(invitation.ticket).or_insert((by, *invitation))
            }
            Decree::Remove(site) if self.member(*site).is_some() => self.member_mut(*site).removed = true,
            Decree::Remove(_) => {}
            Decree::Propose(course) => self.courses.candidate = Some(course.clone()),
            Decree::Abandon => self.courses.candidate = None,
            Decree::Switch => {
                if let Some(candidate) = self.courses.candidate.take() {
                    self.courses.serving = candidate;
                }
            }
        }
    }

    fn rosters_root(&self) -> Hash {
        Header::rosters_root(self.members.iter().map(|member| member.roster.root()))
    }

    fn member_mut(&mut self, site: SiteId) -> &mut Member {
        &mut self.members[usize::from(site.0) - 1]
    }

    /// The position of the last entry.
    pub fn position(&self) -> Position {
        self.tree.len()
    }

    /// The federation's name.
    pub fn origin(&self) -> &str {
        &self.origin
    }

    /// The length of a lease.
    pub fn lease_ms(&self) -> Millis {
        self.lease_ms
    }

    /// What sites train.
    pub fn courses(&self) -> &Courses {
        &self.courses
    }

    /// One site, if it was ever admitted.
    pub fn member(&self, site: SiteId) -> Option<&Member> {
        self.members.get(usize::from(site.0).checked_sub(1)?)
    }

    /// Every site ever admitted, in order.
    pub fn members(&self) -> impl Iterator<Item = (SiteId, &Member)> {
        (1..).map(SiteId).zip(&self.members)
    }

    /// Whether the sites' numbers have run out.
    pub(crate) fn is_full(&self) -> bool {
        self.members.len() + 1 >= u16::MAX.into()
    }

    /// The invitation with this ticket, and who issued it.
    pub(crate) fn invitation(&self, ticket: &[u8; 32]) -> Option<&(SiteId, Invitation)> {
        self.invitations.get(ticket)
    }

    /// What the holder of this admission is told, if it is in the ledger.
    pub(crate) fn admitted(&self, admission: Admission) -> Option<Admitted> {
        let (site, _) = self.members().find(|(_, member)| member.admission == Some(admission))?;
        Some(Admitted { site, masked_token_key: self.invitation(&admission.ticket)?.1.masked_token_key })
    }

    /// The processes that may hold a lease.
    pub fn lessees(&self) -> &BTreeSet<Lessee> {
        &self.lessees
    }

    /// Every erasure ever accepted.
    pub fn erasures(&self) -> &Erasures {
        &self.erasures
    }

    /// The position of the oldest version that may be granted a lease.
    pub fn floor(&self) -> Position {
        self.floor
    }

    /// The highest floor that every site is known to have reached.
    pub fn fenced_floor(&self) -> Position {
        self.fenced_floor
    }

    /// Whether the ledger was found rolled back and is not yet recovered.
    pub fn is_halted(&self) -> bool {
        !self.awaiting_vouch.is_empty()
    }

    /// The sites that a recovery waits for.
    pub fn awaiting_vouch(&self) -> &BTreeSet<SiteId> {
        &self.awaiting_vouch
    }

    /// The Merkle tree of all entries' headers.
    pub fn tree(&self) -> &Tree {
        &self.tree
    }

    /// The last entry's header.
    pub fn header(&self) -> Option<Header> {
        self.header
    }

    /// [`Header::rosters`] of the entry at `position`.
    pub fn rosters_root_at(&self, position: Position) -> Hash {
        self.rosters_roots
            .last_passing(|&(changed, _)| changed <= position)
            .map_or(Hash::EMPTY, |(_, root)| root)
    }

    /// The ledger's head.
    pub fn head(&self) -> Head {
        Head { size: self.tree.len(), root: self.tree.root(), floor: self.floor }
    }

    /// Whether this ledger extends `head`.
    pub fn contains(&self, head: &Head) -> bool {
        head.size <= self.tree.len() && self.tree.root_at(head.size) == head.root
    }

    /// The wall time of the entry at `position`; nothing for position zero.
    pub fn time_ms(&self, position: Position) -> Option<u64> {
        self.times_ms.get(position.checked_sub(1)? as usize)
    }

    /// What a client is told of the erasure of `token`.
    pub fn status(&self, token: Token) -> Option<ErasureStatus> {
        let erasure = self.erasures.get(token)?;
        // Wall clocks jump, but an erasure's times should still read in order.
        let fenced_ms = self.time_ms(erasure.fenced).map(|time_ms| time_ms.max(erasure.accepted_ms));
        let waiting_for: Vec<SiteId> = self.erasures.waiting_for(token).collect();
        let is_removed = |site: &SiteId| self.member(*site).is_some_and(|member| member.removed);
        Some(ErasureStatus {
            token,
            stage: erasure.stage(),
            removed: waiting_for.iter().copied().filter(is_removed).collect(),
            waiting_for,
            accepted_ms: erasure.accepted_ms,
            fenced_ms,
            completed_ms: self.time_ms(erasure.completed).and_then(|time_ms| fenced_ms.max(Some(time_ms))),
        })
    }

    /// The contributions in any version ever published.
    pub fn version(&self, name: Digest) -> Option<Vec<(SiteId, Digest)>> {
        let position = self.versions.get(name)?;
        let seats = self.members().filter_map(|(site, member)| Some((site, member.seated_at(position)?.1?)));
        Some(seats.collect())
    }

    /// The requests accepted after `position` that `site` took, or whose patient it has held.
    pub fn requests_since(&self, position: Position, site: SiteId) -> Vec<Request> {
        let (all, member) = (self.erasures.all(), self.member(site));
        let recent = all.iter().rev().take_while(|(_, erasure)| erasure.accepted > position);
        recent
            .filter(|(token, erasure)| {
                erasure.taken_at == site || member.is_some_and(|member| member.roster.contains(&token.0))
            })
            .map(|(token, erasure)| Request { token, accepted_ms: erasure.accepted_ms })
            .collect()
    }

    /// Where each token of a site's roster stands.
    pub fn listings(&self, site: SiteId) -> Vec<(Token, Listing)> {
        let tokens = self.member(site).into_iter().flat_map(|member| member.roster.iter());
        tokens.map(|bytes| Token(*bytes)).map(|token| (token, self.erasures.listing(site, token))).collect()
    }
}

impl Seat {
    pub(crate) fn after(self, change: &crate::SeatChange) -> Self {
        let clean_through = change.clean_through;
        match &change.contribution {
            None => Self { contribution: None, clean_through, coverage: self.coverage.withdrawn(), ..self },
            Some((name, manifest)) => Self {
                contribution: Some(*name),
                clean_through,
                shards: manifest.shards.len() as u32,
                rows_held: manifest.rows_held,
                coverage: self.coverage.after(manifest),
            },
        }
    }
}
