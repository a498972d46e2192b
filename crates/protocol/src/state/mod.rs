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
    Admission, Admitted, Commitment, ConfigChange, Digest, Entry, ErasureRequest, ErasureStatus,
    Event, Genesis, Header, Incarnation, Invitation, LogIndex, Millis, Pseudonym, Publication,
    Revision, RosterStatus, SiteId, SlotChange, Stage, TrainingPlans,
};

/// A site's place in the newest version.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Slot {
    /// The name of its contribution, unless that is withdrawn.
    pub contribution: Option<Digest>,
    /// No version from now on owes anything to the site's pending erasures up to here. It never
    /// goes back.
    pub clean_through: LogIndex,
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
    /// Every pseudonym that it has ever enrolled. None can be loaded after its erasure, so this
    /// proves for all time whether the site was a holder.
    pub roster: Roster,
    /// Its signature on that roster, unless it has never enrolled anyone.
    pub commitment: Option<Commitment>,
    /// Its place in the newest version.
    pub slot: Slot,
    /// Each log index at which its slot changed, and the contribution in it from then on.
    pub contributions: Vector<(LogIndex, Option<Digest>)>,
}

impl Member {
    /// The last change to its slot up to `log_index`.
    pub fn slot_at(&self, log_index: LogIndex) -> Option<(LogIndex, Option<Digest>)> {
        as_of(&self.contributions, log_index)
    }
}

/// The fold of the ledger. A clone shares almost all of its memory.
///
/// Hubs keep snapshots of it: a change to any field needs a new format number there.
#[derive(Clone, Serialize, Deserialize)]
pub struct State {
    origin: String,
    lease_ms: Millis,
    plans: TrainingPlans,
    revision: Revision,
    /// The head just after the last change to the [`Configuration`](crate::Configuration).
    configured: Head,
    members: Vec<Member>,
    /// By ticket, with who issued each.
    invitations: BTreeMap<[u8; 32], (SiteId, Invitation)>,
    incarnations: BTreeSet<Incarnation>,
    erasures: Erasures,
    versions: Map<Digest, LogIndex>,
    watermark: LogIndex,
    fenced_watermark: LogIndex,
    /// Each log index at which an epoch began, and its number.
    epochs: Vector<(LogIndex, u32)>,
    /// During a halt, the sites that it still waits for.
    halt: Option<BTreeSet<SiteId>>,
    tree: Tree,
    times_ms: Vector<u64>,
    /// Each log index at which [`Header::rosters`] changed, and to what.
    rosters_roots: Vector<(LogIndex, Hash)>,
    header: Option<Header>,
}

impl State {
    /// The state before any entry.
    pub fn new(genesis: &Genesis) -> Self {
        let mut state = Self {
            origin: genesis.origin.clone(),
            lease_ms: genesis.lease_ms,
            plans: TrainingPlans {
                serving: genesis.plan.clone(),
                candidate: None,
            },
            revision: Revision::default(),
            configured: Head::default(),
            members: Vec::new(),
            invitations: BTreeMap::new(),
            incarnations: BTreeSet::new(),
            erasures: Erasures::default(),
            versions: Map::default(),
            watermark: 0,
            fenced_watermark: 0,
            epochs: Vector::default(),
            halt: None,
            tree: Tree::default(),
            times_ms: Vector::default(),
            rosters_roots: Vector::default(),
            header: None,
        };
        for &key in &genesis.sites {
            // A ledger that is new cannot be told from one that was lost whole.
            let site = state.add_member(key, None);
            state.erasures.doubt_roster(site);
        }
        state
    }

    /// Applies the next entry.
    pub fn apply(&mut self, entry: &Entry) {
        let log_index = self.last_index() + 1;
        let mut rosters = self.header.map(|header| header.rosters);
        for event in &entry.events {
            if matches!(
                event,
                Event::Enrol { .. } | Event::Admit(_) | Event::Reinstate(_)
            ) {
                rosters = None;
            }
            self.apply_event(log_index, event);
        }
        let header = Header {
            log_index,
            time_ms: entry.time_ms,
            facts: entry.fact_tree().root(),
            rosters: rosters.unwrap_or_else(|| self.rosters_root()),
            epoch: self.epoch(),
        };
        self.tree.push(header.leaf());
        self.times_ms.push_back(entry.time_ms);
        if rosters.is_none() {
            self.rosters_roots.push_back((log_index, header.rosters));
        }
        self.header = Some(header);
        if entry
            .events
            .iter()
            .any(|event| self.is_reconfigured_by(event))
        {
            self.configured = self.head();
        }
    }

    fn apply_event(&mut self, log_index: LogIndex, event: &Event) {
        match event {
            // The ledger's genesis overrules this hub's own settings.
            Event::Genesis(genesis) => *self = Self::new(genesis),
            Event::Lead { .. } | Event::Describe { .. } => {}
            Event::Join(incarnation) => _ = self.incarnations.insert(*incarnation),
            Event::Lapse(incarnation) => _ = self.incarnations.remove(incarnation),
            Event::Enrol {
                site,
                pseudonyms,
                commitment,
            } => {
                let member = self.member_mut(*site);
                member.roster.extend(
                    &pseudonyms
                        .iter()
                        .map(|pseudonym| pseudonym.0)
                        .collect::<Vec<_>>(),
                );
                member.commitment = Some(*commitment);
                self.erasures.enrol(log_index, *site, pseudonyms);
            }
            Event::Confirm { site, seals } => {
                seals
                    .iter()
                    .for_each(|&(pseudonym, seal)| self.erasures.confirm(*site, pseudonym, seal));
            }
            Event::Erase { site, requests, .. } => {
                requests
                    .iter()
                    .for_each(|&request| self.erasures.accept(log_index, *site, request));
                // In a halt, versions from the lost history may still be leased, so nothing can be
                // fenced.
                if !self.is_halted() {
                    self.erasures.assign(log_index);
                }
            }
            Event::Publish(publication) => self.publish(log_index, publication),
            Event::Fence { watermark, .. } => {
                self.fenced_watermark = *watermark;
                self.erasures.fence(log_index, *watermark);
            }
            Event::Attest { site, attestation } => {
                attestation
                    .pseudonyms()
                    .for_each(|pseudonym| self.erasures.attest(log_index, *site, pseudonym));
            }
            Event::Reconfigure { site, change } => self.reconfigure(*site, change),
            Event::Admit(admission) => _ = self.admit(admission),
            Event::Halt { epoch } => self.halt(log_index, *epoch),
            Event::Reinstate(configuration) => self.reinstate(log_index, configuration),
            Event::Doubt { site } => self.erasures.doubt_roster(*site),
            Event::Vouch { site } => self.vouch(log_index, *site),
            Event::Excuse { site } => self.excuse(*site),
            Event::Resume => self.resume(log_index),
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
        self.admissible(admission)
            .map(|key| self.add_member(key, Some(*admission)))
    }

    fn add_member(&mut self, key: VerifyingKey, admission: Option<Admission>) -> SiteId {
        let slot = Slot {
            shards: self.plans.serving.layout.shards,
            ..Slot::default()
        };
        let roster = Roster::new(self.members.len() as u16 + 1);
        self.members.push(Member {
            key,
            admission,
            removed: false,
            roster,
            commitment: None,
            slot,
            contributions: Vector::default(),
        });
        SiteId(self.members.len() as u16)
    }

    fn publish(&mut self, log_index: LogIndex, publication: &Publication) {
        self.versions.insert(publication.name, log_index);
        for &SlotChange { site, slot, .. } in &publication.changes {
            let member = self.member_mut(site);
            member
                .contributions
                .push_back((log_index, slot.contribution));
            let before = std::mem::replace(&mut member.slot, slot);
            if slot.clean_through > before.clean_through {
                self.watermark = log_index;
                self.erasures.clear(log_index, site, slot.clean_through);
            }
        }
    }

    fn reconfigure(&mut self, by: SiteId, change: &ConfigChange) {
        match change {
            ConfigChange::Invite(invitation) => {
                _ = self
                    .invitations
                    .entry(invitation.ticket)
                    .or_insert((by, *invitation))
            }
            ConfigChange::Remove(site) if self.member(*site).is_some() => {
                self.member_mut(*site).removed = true
            }
            ConfigChange::Remove(_) => {}
            ConfigChange::Propose(plan) => self.revise().candidate = Some(plan.clone()),
            ConfigChange::Abandon => self.revise().candidate = None,
            ConfigChange::Switch => {
                if let Some(candidate) = self.plans.candidate.take() {
                    self.revise().serving = candidate;
                }
            }
        }
    }

    fn revise(&mut self) -> &mut TrainingPlans {
        self.revision = Revision {
            epoch: self.epoch(),
            changes: self.revision.changes + 1,
        };
        &mut self.plans
    }

    fn rosters_root(&self) -> Hash {
        Header::rosters_root(self.members.iter().map(|member| member.roster.root()))
    }

    fn member_mut(&mut self, site: SiteId) -> &mut Member {
        &mut self.members[usize::from(site.0) - 1]
    }

    /// The log index of the last entry.
    pub fn last_index(&self) -> LogIndex {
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
    pub fn plans(&self) -> &TrainingPlans {
        &self.plans
    }

    /// One site, if it was ever admitted.
    pub fn member(&self, site: SiteId) -> Option<&Member> {
        self.members.get(usize::from(site.0).checked_sub(1)?)
    }

    /// The site whose key this is, if it was ever admitted.
    pub fn site_of(&self, key: &[u8; 32]) -> Option<SiteId> {
        self.members()
            .find(|(_, member)| member.key.as_bytes() == key)
            .map(|(site, _)| site)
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
        Some(Admitted {
            site,
            masked_pseudonym_key: self.invitation(&admission.ticket)?.1.masked_pseudonym_key,
        })
    }

    /// The processes that may hold a lease.
    pub fn incarnations(&self) -> &BTreeSet<Incarnation> {
        &self.incarnations
    }

    /// Every erasure ever accepted.
    pub fn erasures(&self) -> &Erasures {
        &self.erasures
    }

    /// The log index of the oldest version that may be granted a lease.
    pub fn watermark(&self) -> LogIndex {
        self.watermark
    }

    /// The highest low watermark that every site is known to have reached.
    pub fn fenced_watermark(&self) -> LogIndex {
        self.fenced_watermark
    }

    /// The Merkle tree of all entries' headers.
    pub fn tree(&self) -> &Tree {
        &self.tree
    }

    /// The last entry's header.
    pub fn header(&self) -> Option<Header> {
        self.header
    }

    /// [`Header::rosters`] of the entry at `log_index`.
    pub fn rosters_root_at(&self, log_index: LogIndex) -> Hash {
        as_of(&self.rosters_roots, log_index).map_or(Hash::EMPTY, |(_, root)| root)
    }

    /// The ledger's head.
    pub fn head(&self) -> Head {
        Head {
            size: self.tree.len(),
            root: self.tree.root(),
            watermark: self.watermark,
            epoch: self.epoch(),
        }
    }

    /// Whether this ledger extends `head`.
    pub fn contains(&self, head: &Head) -> bool {
        head.size <= self.tree.len() && self.tree.root_at(head.size) == head.root
    }

    /// The wall time of the entry at `log_index`; nothing for log index zero.
    pub fn time_ms(&self, log_index: LogIndex) -> Option<u64> {
        self.times_ms
            .get(log_index.checked_sub(1)? as usize)
            .copied()
    }

    /// What a client is told of the erasure of `pseudonym`.
    pub fn status(&self, pseudonym: Pseudonym) -> Option<ErasureStatus> {
        let erasure = self.erasures.get(pseudonym)?;
        // Wall clocks jump, but an erasure's times should still read in order.
        let fenced_ms = self
            .time_ms(erasure.fenced)
            .map(|time_ms| time_ms.max(erasure.accepted_ms));
        let is_open = erasure.stage() < Stage::Complete;
        let unknown: Vec<SiteId> = self
            .erasures
            .unknown_rosters()
            .iter()
            .copied()
            .filter(|_| is_open)
            .collect();
        let waiting_for: Vec<SiteId> = self
            .erasures
            .waiting_for(pseudonym)
            .merge(unknown.clone())
            .dedup()
            .collect();
        Some(ErasureStatus {
            pseudonym,
            stage: erasure.stage(),
            removed: waiting_for
                .iter()
                .copied()
                .filter(|&site| !self.belongs(site))
                .collect(),
            unknown,
            waiting_for,
            accepted_ms: erasure.accepted_ms,
            fenced_ms,
            completed_ms: self
                .time_ms(erasure.completed)
                .and_then(|time_ms| fenced_ms.max(Some(time_ms))),
        })
    }

    /// The contributions in any version ever published.
    pub fn version(&self, name: Digest) -> Option<Vec<(SiteId, Digest)>> {
        let log_index = self.versions.get(name)?;
        let slots = self
            .members()
            .filter_map(|(site, member)| Some((site, member.slot_at(log_index)?.1?)));
        Some(slots.collect())
    }

    /// The requests that `site` should keep and may not have, if it has seen the head at
    /// `log_index`: those that it took, those whose patient it has held, and those that removed
    /// hospitals took.
    ///
    /// A head travels ahead of what its entry says, and a link can break between the two. So what
    /// the site has yet to attest is always among them, however old.
    pub fn requests_since(&self, log_index: LogIndex, site: SiteId) -> Vec<ErasureRequest> {
        let holds = |pseudonym: &Pseudonym| {
            self.member(site)
                .is_some_and(|member| member.roster.contains(&pseudonym.0))
        };
        let news = self
            .erasures_since(log_index)
            .filter(|(pseudonym, erasure)| {
                !self.belongs(erasure.taken_at)
                    || (erasure.accepted > log_index
                        && (erasure.taken_at == site || holds(pseudonym)))
            });
        let owed = self
            .erasures
            .owed_by(site)
            .filter(|(_, erasure)| erasure.accepted <= log_index);
        let wanted = news.chain(owed).unique_by(|&(pseudonym, _)| pseudonym);
        wanted
            .map(|(pseudonym, erasure)| ErasureRequest {
                pseudonym,
                accepted_ms: erasure.accepted_ms,
            })
            .collect()
    }

    /// The erasures that may be news to a site that has seen the head at `log_index`, newest first.
    pub(crate) fn erasures_since(
        &self,
        log_index: LogIndex,
    ) -> impl Iterator<Item = (Pseudonym, Erasure)> {
        let may_inherit =
            self.configured_at() >= log_index && self.members.iter().any(|member| member.removed);
        let all = self.erasures.all().iter().rev().copied();
        all.take_while(move |(_, erasure)| may_inherit || erasure.accepted > log_index)
    }

    /// The requests that `site` took.
    pub(crate) fn requests_of(&self, site: SiteId) -> Vec<ErasureRequest> {
        let taken = self
            .erasures
            .all()
            .iter()
            .filter(|(_, erasure)| erasure.taken_at == site);
        taken
            .map(|&(pseudonym, erasure)| ErasureRequest {
                pseudonym,
                accepted_ms: erasure.accepted_ms,
            })
            .collect()
    }

    /// Where each pseudonym of a site's roster stands.
    pub fn listings(&self, site: SiteId) -> Vec<(Pseudonym, RosterStatus)> {
        let pseudonyms = self
            .member(site)
            .into_iter()
            .flat_map(|member| member.roster.iter());
        pseudonyms
            .map(|bytes| Pseudonym(*bytes))
            .map(|pseudonym| (pseudonym, self.erasures.listing(site, pseudonym)))
            .collect()
    }
}

/// The last change at or before `log_index`, in a history that is in order.
fn as_of<T: Copy>(history: &Vector<(LogIndex, T)>, log_index: LogIndex) -> Option<(LogIndex, T)> {
    let (Ok(passed) | Err(passed)) =
        history.binary_search_by(|(changed, _)| changed.cmp(&log_index).then(Ordering::Less));
    history.get(passed.checked_sub(1)?).copied()
}
