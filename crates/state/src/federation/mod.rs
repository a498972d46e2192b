//! Who the hospitals are, what they have decided, and what each has spent of its quotas.

pub(crate) mod member;

use std::collections::{BTreeMap, BTreeSet};

use ed25519_dalek::VerifyingKey;
use imbl::OrdMap;
use serde::{Deserialize, Serialize};
use tamsin_protocol::governance::{Attachment, Change, Governance, OpenProposal, Proposal, Record};
use tamsin_protocol::systems::{Declaration, Declarations};
use tamsin_protocol::{ConfigChange, Digest, Genesis, Quota, SiteId, Slot, Tag, TrainingPlans};
use tamsin_tables::{List, tables};
use tamsin_transparency::{Head, Roster};

use self::member::{Invited, Member};

/// The last [`ReserveSpent`](tamsin_protocol::Event::ReserveSpent) of one reserve, or the last
/// [`QuotaSpent`](tamsin_protocol::Event::QuotaSpent) of one quota.
#[derive(Clone, Copy, Serialize, Deserialize)]
pub struct Spent {
    pub bytes: u64,
    pub time_ms: u64,
}

#[derive(Clone, Serialize, Deserialize)]
pub(crate) struct Federation {
    governance: Governance,
    /// Those neither decided nor withdrawn, by id.
    proposals: OrdMap<Digest, OpenProposal>,
    plans: TrainingPlans,
    systems: Declarations,
    /// See [`Declarations::shared`]. Every judgement of a pair asks for them.
    shared_systems: BTreeSet<Tag>,
    /// The head just after the last change to the [`Configuration`](tamsin_protocol::Configuration).
    configured: Head,
    members: Vec<Member>,
    /// The approved ones, by ticket.
    invitations: BTreeMap<[u8; 32], Invited>,
    spent_reserves: BTreeMap<SiteId, Spent>,
    spent_quotas: BTreeMap<(SiteId, Quota), Spent>,
}

tables!(Federation: members);

impl Federation {
    pub(crate) fn new(genesis: &Genesis) -> Self {
        Self {
            governance: genesis.governance(),
            proposals: OrdMap::new(),
            plans: TrainingPlans {
                serving: genesis.plan.clone(),
                candidate: None,
            },
            systems: Declarations::default(),
            shared_systems: BTreeSet::new(),
            configured: Head::default(),
            members: Vec::new(),
            invitations: BTreeMap::new(),
            spent_reserves: BTreeMap::new(),
            spent_quotas: BTreeMap::new(),
        }
    }

    pub(crate) fn add_member(&mut self, key: VerifyingKey) -> SiteId {
        let slot = Slot {
            shards: self.plans.serving.layout.shards,
            ..Slot::default()
        };
        let roster = Roster::new(self.members.len() as u16 + 1);
        self.members.push(Member {
            key,
            removed: false,
            roster,
            has_every_spelling: false,
            commitment: None,
            has_seals_due: false,
            slot,
            contributions: List::default(),
            trail: Default::default(),
            runs: Default::default(),
            deposited: Default::default(),
            last_deposit: None,
            deposits: List::default(),
            endorsement: None,
            last_run: None,
        });
        SiteId(self.members.len() as u16)
    }

    pub(crate) fn member_mut(&mut self, site: SiteId) -> &mut Member {
        &mut self.members[usize::from(site.0) - 1]
    }

    /// An invitation that has expired by any hub's clock stays so, whatever clocks show later.
    pub(crate) fn expire_invitations(&mut self, wall_ms: u64) {
        let invitations = self.invitations.values_mut();
        for invited in invitations.filter(|invited| invited.expires_ms <= wall_ms) {
            invited.expires_ms = 0;
        }
    }

    pub(crate) fn reconfigure(&mut self, by: SiteId, change: &ConfigChange) {
        match change {
            ConfigChange::Propose(open) => {
                let id = open.ballot.proposal.id(self.governance.origin());
                self.proposals.insert(id, OpenProposal::clone(open));
            }
            ConfigChange::Approve(id, approval) => {
                let open = self.proposals.get_mut(id);
                open.into_iter().for_each(|open| open.ballot.add(*approval));
            }
            ConfigChange::Withdraw(id) => _ = self.proposals.remove(id),
            ConfigChange::Declare(declaration) => self.declare(declaration, by),
        }
    }

    pub(crate) fn note_spent_reserve(&mut self, time_ms: u64, site: SiteId, bytes: u64) {
        self.spent_reserves.insert(site, Spent { bytes, time_ms });
    }

    pub(crate) fn note_spent_quota(&mut self, time_ms: u64, quota: (SiteId, Quota), bytes: u64) {
        self.spent_quotas.insert(quota, Spent { bytes, time_ms });
    }

    /// Takes in a record, and returns whether it was sound and new.
    pub(crate) fn record(&mut self, record: &Record) -> bool {
        self.governance.add(record).is_ok()
    }

    /// Takes a proposal that has been decided off the open ones.
    pub(crate) fn close(&mut self, proposal: &Proposal) -> Option<OpenProposal> {
        self.proposals
            .remove(&proposal.id(self.governance.origin()))
    }

    /// Keeps the plan or the invitation that came with an enacted proposal.
    pub(crate) fn take_attachment(&mut self, proposal: &Proposal, open: Option<OpenProposal>) {
        let attached = match (&proposal.change, open.map(|open| open.attachment)) {
            (_, Some(Attachment::Plan(plan))) => Some(plan),
            (Change::Invite(invitation), Some(Attachment::MaskedPseudonymKey(masked))) => {
                let invited = Invited {
                    by: proposal.by,
                    expires_ms: proposal.expires_ms,
                    masked_pseudonym_key: masked,
                };
                self.invitations.entry(invitation.ticket).or_insert(invited);
                None
            }
            _ => None,
        };
        if let Ok(plans) = self.governance.plans(self.plans.iter().chain(&attached)) {
            self.plans = plans;
        }
    }

    /// Takes back the decisions and plans that the ledger had lost.
    pub(crate) fn reinstate(&mut self, governance: Governance, plans: TrainingPlans) {
        (self.governance, self.plans) = (governance, plans);
    }

    pub(crate) fn declare(&mut self, declaration: &Declaration, by: SiteId) {
        if !self.systems.contains(declaration) {
            self.systems.add(declaration, by);
            self.shared_systems = self.systems.shared().collect();
        }
    }

    pub(crate) fn shared_systems(&self) -> &BTreeSet<Tag> {
        &self.shared_systems
    }

    pub(crate) fn note_configured(&mut self, head: Head) {
        self.configured = head;
    }

    pub(crate) fn governance(&self) -> &Governance {
        &self.governance
    }

    pub(crate) fn proposals(&self) -> &OrdMap<Digest, OpenProposal> {
        &self.proposals
    }

    pub(crate) fn plans(&self) -> &TrainingPlans {
        &self.plans
    }

    pub(crate) fn systems(&self) -> &Declarations {
        &self.systems
    }

    pub(crate) fn configured(&self) -> Head {
        self.configured
    }

    pub(crate) fn members(&self) -> &[Member] {
        &self.members
    }

    pub(crate) fn invitations(&self) -> &BTreeMap<[u8; 32], Invited> {
        &self.invitations
    }

    pub(crate) fn spent_reserves(&self) -> &BTreeMap<SiteId, Spent> {
        &self.spent_reserves
    }

    pub(crate) fn spent_quotas(&self) -> &BTreeMap<(SiteId, Quota), Spent> {
        &self.spent_quotas
    }
}
