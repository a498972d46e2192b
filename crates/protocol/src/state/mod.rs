//! What the ledger adds up to. Every hub computes the same state from the same entries.

mod erasures;
mod paged;
mod recovery;

use std::cmp::Ordering;
use std::collections::{BTreeMap, BTreeSet};

use ed25519_dalek::VerifyingKey;
pub use erasures::{Erasure, Erasures};
use imbl::Vector;
use itertools::Itertools;
use paged::Map;
use serde::{Deserialize, Serialize};
use tamsin_transparency::{Hash, Head, Roster, Tree};

use crate::overview::Coverage;
use crate::{
    Admission, Admitted, Charter, Commitment, Courses, Decree, Digest, Entry, ErasureStatus, Event, Header,
    Invitation, Lessee, Listing, Millis, Position, Publication, Request, Revision, SeatChange, SiteId, Stage,
    Token,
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
    /// Every token that it has ever enrolled. None can be loaded after its erasure, so this
    /// proves for all time whether the site was a holder.
    pub roster: Roster,
    /// Its signature on that roster, unless it has never enrolled anyone.
    pub commitment: Option<Commitment>,
    /// Its place in the newest version.
    pub seat: Seat,
    /// Each position at which its seat changed, and the contribution in it from then on.
    pub contributions: Vector<(Position, Option<Digest>)>,
}

impl Member {
    /// The last change to its seat up to `position`.
    pub fn seated_at(&self, position: Position) -> Option<(Position, Option<Digest>)> {
        as_of(&self.contributions, position)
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
    revision: Revision,
    /// The head just after the last change to the [`Configuration`](crate::Configuration).
    configured: Head,
    members: Vec<Member>,
    /// By ticket, with who issued each.
    invitations: BTreeMap<[u8; 32], (SiteId, Invitation)>,
    lessees: BTreeSet<Lessee>,
    erasures: Erasures,
    versions: Map<Digest, Position>,
    floor: Position,
    fenced_floor: Position,
    /// Each position at which an epoch began, and its number.
    epochs: Vector<(Position, u32)>,
    /// During a halt, the sites that it still waits for.
    halt: Option<BTreeSet<SiteId>>,
    tree: Tree,
    times_ms: Vector<u64>,
    /// Each position at which [`Header::rosters`] changed, and to what.
    rosters_roots: Vector<(Position, Hash)>,
    header: Option<Header>,
}

impl State {
    /// The state before any entry.
    pub fn new(charter: &Charter) -> Self {
        let mut state = Self {
            origin: charter.origin.clone(),
            lease_ms: charter.lease_ms,
            courses: Courses { serving: charter.course.clone(), candidate: None },
            revision: Revision::default(),
            configured: Head::default(),
            members: Vec::new(),
            invitations: BTreeMap::new(),
            lessees: BTreeSet::new(),
            erasures: Erasures::default(),
            versions: Map::default(),
            floor: 0,
            fenced_floor: 0,
            epochs: Vector::default(),
            halt: None,
            tree: Tree::default(),
            times_ms: Vector::default(),
            rosters_roots: Vector::default(),
            header: None,
        };
        for &key in &charter.sites {
            // A ledger that is new cannot be told from one that was lost whole.
            let site = state.add_member(key, None);
            state.erasures.doubt_roster(site);
        }
        state
    }

    /// Applies the next entry.
    pub fn apply(&mut self, entry: &Entry) {
        let position = self.position() + 1;
        let mut rosters = self.header.map(|header| header.rosters);
        for event in &entry.events {
            if matches!(event, Event::Enrol { .. } | Event::Admit(_) | Event::Reinstate(_)) {
                rosters = None;
            }
            self.apply_event(position, event);
        }
        let header = Header {
            position,
            time_ms: entry.time_ms,
            facts: entry.fact_tree().root(),
            rosters: rosters.unwrap_or_else(|| self.rosters_root()),
            epoch: self.epoch(),
        };
        self.tree.push(header.leaf());
        self.times_ms.push_back(entry.time_ms);
        if rosters.is_none() {
            self.rosters_roots.push_back((position, header.rosters));
        }
        self.header = Some(header);
        if entry.events.iter().any(|event| self.is_reconfigured_by(event)) {
            self.configured = self.head();
        }
    }

    fn apply_event(&mut self, position: Position, event: &Event) {
        match event {
            // The ledger's charter overrules this hub's own settings.
            Event::Found(charter) => *self = Self::new(charter),
            Event::Lead { .. } | Event::Describe { .. } => {}
            Event::Join(lessee) => _ = self.lessees.insert(*lessee),
            Event::Lapse(lessee) => _ = self.lessees.remove(lessee),
            Event::Enrol { site, tokens, commitment } => {
                let member = self.member_mut(*site);
                member.roster.extend(&tokens.iter().map(|token| token.0).collect::<Vec<_>>());
                member.commitment = Some(*commitment);
                self.erasures.enrol(position, *site, tokens);
            }
            Event::Confirm { site, seals } => {
                seals.iter().for_each(|&(token, seal)| self.erasures.confirm(*site, token, seal));
            }
            Event::Erase { site, requests, .. } => {
                requests.iter().for_each(|&request| self.erasures.accept(position, *site, request));
                // In a halt, versions from the lost history may still be leased, so nothing can be fenced.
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
            Event::Admit(admission) => _ = self.admit(admission),
            Event::Halt { epoch } => self.halt(position, *epoch),
            Event::Reinstate(configuration) => self.reinstate(position, configuration),
            Event::Doubt { site } => self.erasures.doubt_roster(*site),
            Event::Vouch { site } => self.vouch(position, *site),
            Event::Excuse { site } => self.excuse(*site),
            Event::Resume => self.resume(position),
        }
    }

    /// The newcomer's key, if a site of this ledger invited it and it is no site yet.
    fn admissible(&self, admission: &Admission) -> Option<VerifyingKey> {
        if self.is_full() || self.site_of(&admission.key).is_some() {
            return None;
        }
        admission.vouched_key(&self.member(admission.inviter)?.key, &self.origin)
    }

    fn admit(&mut self, admission: &Admission) -> Option<SiteId> {
        self.admissible(admission).map(|key| self.add_member(key, Some(*admission)))
    }

    fn add_member(&mut self, key: VerifyingKey, admission: Option<Admission>) -> SiteId {
        let seat = Seat { shards: self.courses.serving.layout.shards, ..Seat::default() };
        let roster = Roster::new(self.members.len() as u16 + 1);
        self.members.push(Member {
            key,
            admission,
            removed: false,
            roster,
            commitment: None,
            seat,
            contributions: Vector::default(),
        });
        SiteId(self.members.len() as u16)
    }

    fn publish(&mut self, position: Position, publication: &Publication) {
        self.versions.insert(publication.name, position);
        for &SeatChange { site, seat, .. } in &publication.changes {
            let member = self.member_mut(site);
            member.contributions.push_back((position, seat.contribution));
            let before = std::mem::replace(&mut member.seat, seat);
            if seat.clean_through > before.clean_through {
                self.floor = position;
                self.erasures.clear(position, site, seat.clean_through);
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
            Decree::Propose(course) => self.revise().candidate = Some(course.clone()),
            Decree::Abandon => self.revise().candidate = None,
            Decree::Switch => {
                if let Some(candidate) = self.courses.candidate.take() {
                    self.revise().serving = candidate;
                }
            }
        }
    }

    fn revise(&mut self) -> &mut Courses {
        self.revision = Revision { epoch: self.epoch(), changes: self.revision.changes + 1 };
        &mut self.courses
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

    /// The site whose key this is, if it was ever admitted.
    pub fn site_of(&self, key: &[u8; 32]) -> Option<SiteId> {
        self.members().find(|(_, member)| member.key.as_bytes() == key).map(|(site, _)| site)
    }

    /// Whether `site` was admitted, and has not been removed.
    pub fn belongs(&self, site: SiteId) -> bool {
        self.member(site).is_some_and(|member| !member.removed)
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
        let site = self.site_of(&admission.key)?;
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
        as_of(&self.rosters_roots, position).map_or(Hash::EMPTY, |(_, root)| root)
    }

    /// The ledger's head.
    pub fn head(&self) -> Head {
        Head { size: self.tree.len(), root: self.tree.root(), floor: self.floor, epoch: self.epoch() }
    }

    /// Whether this ledger extends `head`.
    pub fn contains(&self, head: &Head) -> bool {
        head.size <= self.tree.len() && self.tree.root_at(head.size) == head.root
    }

    /// The wall time of the entry at `position`; nothing for position zero.
    pub fn time_ms(&self, position: Position) -> Option<u64> {
        self.times_ms.get(position.checked_sub(1)? as usize).copied()
    }

    /// What a client is told of the erasure of `token`.
    pub fn status(&self, token: Token) -> Option<ErasureStatus> {
        let erasure = self.erasures.get(token)?;
        // Wall clocks jump, but an erasure's times should still read in order.
        let fenced_ms = self.time_ms(erasure.fenced).map(|time_ms| time_ms.max(erasure.accepted_ms));
        let is_open = erasure.stage() < Stage::Complete;
        let unknown: Vec<SiteId> =
            self.erasures.unknown_rosters().iter().copied().filter(|_| is_open).collect();
        let waiting_for: Vec<SiteId> =
            self.erasures.waiting_for(token).merge(unknown.clone()).dedup().collect();
        Some(ErasureStatus {
            token,
            stage: erasure.stage(),
            removed: waiting_for.iter().copied().filter(|&site| !self.belongs(site)).collect(),
            unknown,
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

    /// The requests that `site` should keep and may not have, if it has seen the head at `position`: those that it
    /// took, those whose patient it has held, and those that removed hospitals took.
    ///
    /// A head travels ahead of what its entry says, and a link can break between the two. So what the site has yet
    /// to attest is always among them, however old.
    pub fn requests_since(&self, position: Position, site: SiteId) -> Vec<Request> {
        let holds = |token: &Token| self.member(site).is_some_and(|member| member.roster.contains(&token.0));
        let news = self.erasures_since(position).filter(|(token, erasure)| {
            !self.belongs(erasure.taken_at)
                || (erasure.accepted > position && (erasure.taken_at == site || holds(token)))
        });
        let owed = self.erasures.owed_by(site).filter(|(_, erasure)| erasure.accepted <= position);
        let wanted = news.chain(owed).unique_by(|&(token, _)| token);
        wanted.map(|(token, erasure)| Request { token, accepted_ms: erasure.accepted_ms }).collect()
    }

    /// The erasures that may be news to a site that has seen the head at `position`, newest first.
    pub(crate) fn erasures_since(&self, position: Position) -> impl Iterator<Item = (Token, Erasure)> {
        let may_inherit =
            self.configured_at() >= position && self.members.iter().any(|member| member.removed);
        let all = self.erasures.all().iter().rev().copied();
        all.take_while(move |(_, erasure)| may_inherit || erasure.accepted > position)
    }

    /// The requests that `site` took.
    pub(crate) fn requests_of(&self, site: SiteId) -> Vec<Request> {
        let taken = self.erasures.all().iter().filter(|(_, erasure)| erasure.taken_at == site);
        taken.map(|&(token, erasure)| Request { token, accepted_ms: erasure.accepted_ms }).collect()
    }

    /// Where each token of a site's roster stands.
    pub fn listings(&self, site: SiteId) -> Vec<(Token, Listing)> {
        let tokens = self.member(site).into_iter().flat_map(|member| member.roster.iter());
        tokens.map(|bytes| Token(*bytes)).map(|token| (token, self.erasures.listing(site, token))).collect()
    }
}

/// The last change at or before `position`, in a history that is in order.
fn as_of<T: Copy>(history: &Vector<(Position, T)>, position: Position) -> Option<(Position, T)> {
    let (Ok(passed) | Err(passed)) =
        history.binary_search_by(|(changed, _)| changed.cmp(&position).then(Ordering::Less));
    history.get(passed.checked_sub(1)?).copied()
}
