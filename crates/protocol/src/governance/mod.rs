//! What the hospitals have decided together: who belongs, what is trained, and how long a lease lasts.
//!
//! All of it follows from the founding terms and a list of [`Record`]s, which hold only hospitals'
//! signatures. Hubs keep the list in order and pass it on. Hubs, sites, newcomers and auditors each
//! add it up for themselves, with the code here, so no hub is believed.
//!
//! A ledger that loses entries can leave two lists, each with records that the other lacks. They
//! are joined by taking all of both: admissions and removals add up, and the model's later revision
//! wins. So a record is *sound* if enough hospitals of the membership that it names have signed it.
//! A site asks more of one that is new to it: that enough of the *present* members have.

mod histories;
mod lease;
mod membership;
mod proposal;
mod succession;
#[cfg(test)]
mod tests;

use std::collections::{BTreeMap, BTreeSet};
use std::num::NonZeroU16;

use ed25519_dalek::VerifyingKey;
use serde::{Deserialize, Serialize};

pub use self::lease::{LEASES_MS, WORKABLE_LEASE_MS};
pub use self::membership::{Electorate, Membership};
pub use self::proposal::{Approval, Attachment, Ballot, Change, OpenProposal, Proposal};
use crate::encoding::encode;
use crate::{
    Admission, Digest, HospitalName, Millis, Revision, SiteId, Succession, TrainingPlan,
    TrainingPlans,
};

/// One step in a federation's government.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(rename_all = "lowercase")]
pub enum Record {
    /// Enough hospitals have approved a proposal.
    Decision(Ballot),
    /// A newcomer has used an approved invitation, and is the next site.
    Admission(Admission),
    /// All the records of a lost history of the ledger, whose numbers may mean other hospitals here.
    History(#[serde(deserialize_with = "histories::read_nested")] Vec<Record>),
}

/// What a newcomer learns once it is in the ledger.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Admitted {
    /// The records from which it works out its number.
    pub records: Vec<Record>,
    /// The number that it should arrive at.
    pub site: SiteId,
    /// From its invitation.
    pub masked_pseudonym_key: [u8; 32],
}

/// Why records are not believed.
#[derive(Clone, Copy, Debug, PartialEq, Eq, thiserror::Error)]
#[allow(missing_docs, reason = "each message says it")]
pub enum Unsound {
    #[error("a change lacks the approval of enough hospitals")]
    Unapproved,
    #[error("an approval is not by the hospital that it names")]
    Forged,
    #[error("a change was approved among other members than those that came before it")]
    UnknownElectorate,
    #[error("a member has no approved invitation of its own")]
    Uninvited,
    #[error("a change is listed twice")]
    Repeated,
    #[error("the training plans are not those that were approved")]
    WrongPlans,
    #[error("a change that this site has verified has been undone")]
    Undone,
    #[error("newcomers have other numbers")]
    Rewritten,
    #[error("a change was approved by hospitals that no longer have the say")]
    Outdated,
    #[error("a change comes from a lost history of the ledger, which had other members")]
    FromAnotherHistory,
}

/// A decision that a later one can replace.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
struct Choice<T = Digest> {
    revision: Revision,
    /// Breaks a tie between two histories.
    id: Digest,
    /// What was chosen: the name of a training plan, or the length of a lease.
    of: T,
}

/// The founding terms, and the sound records since.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Governance {
    origin: String,
    founders: u16,
    /// How many hospitals must agree, unless it is a majority.
    approvals: Option<NonZeroU16>,
    founding_plan: Digest,
    records: Vec<Record>,
    ids: BTreeSet<Digest>,
    membership: Membership,
    /// The admission of each newcomer, in order of site.
    admissions: Vec<Admission>,
    /// Each removal, with the members among whom it was made.
    removals: Vec<(SiteId, Electorate)>,
    /// The hospitals that were one of two members when a newcomer was admitted.
    pairs_that_grew: BTreeSet<SiteId>,
    /// The tickets of approved invitations, and who proposed each.
    tickets: BTreeMap<[u8; 32], SiteId>,
    /// Each successor, and the removed hospital whose ids it took over.
    predecessors: BTreeMap<SiteId, SiteId>,
    last_switch: Option<Choice>,
    last_training: Option<Choice>,
    abandoned: BTreeSet<Digest>,
    /// Every length that was ever approved. The last is in force.
    leases: BTreeSet<Choice<Millis>>,
}

/// Adding records up.
impl Governance {
    /// A federation as it was founded, to train the plan of this name.
    pub fn new(
        origin: &str,
        founders: &[VerifyingKey],
        approvals: Option<NonZeroU16>,
        founding_plan: Digest,
    ) -> Self {
        Self {
            origin: origin.into(),
            founders: founders.len() as u16,
            approvals,
            founding_plan,
            records: Vec::new(),
            ids: BTreeSet::new(),
            membership: Membership {
                keys: founders.to_vec(),
                removed: BTreeSet::new(),
            },
            admissions: Vec::new(),
            removals: Vec::new(),
            pairs_that_grew: BTreeSet::new(),
            tickets: BTreeMap::new(),
            predecessors: BTreeMap::new(),
            last_switch: None,
            last_training: None,
            abandoned: BTreeSet::new(),
            leases: BTreeSet::new(),
        }
    }

    /// What `records` add up to, from the founding on, if all are sound.
    pub fn replay(&self, records: &[Record]) -> Result<Self, Unsound> {
        let founders = &self.membership.keys[..self.founders.into()];
        let mut replayed = Self::new(&self.origin, founders, self.approvals, self.founding_plan);
        records.iter().try_for_each(|record| replayed.add(record))?;
        Ok(replayed)
    }

    /// What `records` add up to, if they keep all that is here, and if what they add has the
    /// approval of the present members.
    pub fn follow(&self, records: &[Record]) -> Result<Self, Unsound> {
        let reordered = match records.starts_with(&self.records) {
            true => None,
            false => Some(self.start_over(records)?),
        };
        let mut next = self.clone();
        let known = reordered.as_ref().map_or(self.records.len(), |_| 0);
        for record in &records[known..] {
            if reordered.is_none() || !self.has(record) {
                let timeliness = next.check_is_timely(record);
                next.add(record).and(timeliness)?;
            }
        }
        match reordered {
            None => Ok(next),
            Some(all) if all.ids == next.ids && all.membership == next.membership => Ok(all),
            Some(_) => Err(Unsound::Rewritten),
        }
    }

    /// What `records` add up to, though they conflict with those here. They may leave none of these
    /// out, so they never bring back a removed hospital or drop an admitted one.
    pub fn start_over(&self, records: &[Record]) -> Result<Self, Unsound> {
        let all = self.replay(records)?;
        match all.ids.is_superset(&self.ids) {
            true => Ok(all),
            false => Err(Unsound::Undone),
        }
    }

    /// Takes in one record, if it is sound.
    pub fn add(&mut self, record: &Record) -> Result<(), Unsound> {
        let id = self.id(record);
        if self.ids.contains(&id) {
            return Err(Unsound::Repeated);
        }
        match record {
            Record::Admission(admission) => {
                let key = self.admissible(admission).ok_or(Unsound::Uninvited)?;
                // Two histories may each have approved a successor. Both then have the same ids.
                let predecessor = match self.succession(&admission.ticket) {
                    Some(Succession::Succeeds(removed)) => Some(removed),
                    _ => None,
                };
                self.admit(key, admission, predecessor);
            }
            Record::Decision(ballot) => {
                self.check(id, ballot)?;
                self.enact(id, &ballot.proposal);
            }
            Record::History(records) => self.take_over(&self.replay(records)?),
        }
        self.ids.insert(id);
        self.records.push(record.clone());
        Ok(())
    }

    /// Whether any other training plan has served than that of the founding.
    pub fn has_switched_models(&self) -> bool {
        self.last_switch.is_some()
    }

    fn id(&self, record: &Record) -> Digest {
        match record {
            Record::Decision(ballot) => ballot.proposal.id(&self.origin),
            Record::Admission(admission) => Digest::of("tamsin admission 1", &[&admission.key]),
            Record::History(records) => Digest::of("tamsin history 1", &[&encode(records)]),
        }
    }

    fn admit(&mut self, key: VerifyingKey, admission: &Admission, predecessor: Option<SiteId>) {
        if self.membership.present().count() == 2 {
            self.pairs_that_grew.extend(self.membership.present());
        }
        self.membership.keys.push(key);
        self.admissions.push(admission.clone());
        let newcomer = SiteId(self.membership.keys.len() as u16);
        self.predecessors
            .extend(predecessor.map(|removed| (newcomer, removed)));
    }

    fn admissible(&self, admission: &Admission) -> Option<VerifyingKey> {
        let is_free = self.tickets.contains_key(&admission.ticket)
            && self.user_of(&admission.ticket).is_none()
            && self.membership.site_of(&admission.key).is_none()
            && !self.membership.is_full();
        admission.signed_key(&self.origin).filter(|_| is_free)
    }

    fn check(&self, id: Digest, ballot: &Ballot) -> Result<(), Unsound> {
        let proposal = &ballot.proposal;
        if !self.could_have_been(&proposal.electorate)
            || proposal.succeeds_a_member()
            || proposal.removes_a_stranger()
        {
            return Err(Unsound::UnknownElectorate);
        }
        if !self.is_genuine(id, ballot) {
            return Err(Unsound::Forged);
        }
        match self.shortfall_among(&ballot.proposal.electorate, ballot) {
            0 => Ok(()),
            _ => Err(Unsound::Unapproved),
        }
    }

    /// Whether the records so far can have led to this membership. Each removal brings with it all
    /// who had joined before, or removals alone could be made to leave one hospital in charge.
    fn could_have_been(&self, electorate: &Electorate) -> bool {
        let was_removed = |&site: &SiteId| {
            let mut removals = self.removals.iter();
            removals.any(|(removed, among)| *removed == site && electorate.follows(among))
        };
        electorate.sites >= self.founders
            && self.membership.began_as(electorate)
            && electorate.removed.iter().all(was_removed)
    }

    fn check_is_timely(&self, record: &Record) -> Result<(), Unsound> {
        let is_timely = match record {
            Record::Decision(ballot) => self.shortfall(ballot) == 0,
            Record::Admission(admission) => (self.tickets.get(&admission.ticket))
                .is_some_and(|&inviter| self.membership.is_present(inviter)),
            // Former members could make up a history, so each site's operator must accept it.
            Record::History(_) => return Err(Unsound::FromAnotherHistory),
        };
        is_timely.then_some(()).ok_or(Unsound::Outdated)
    }

    fn enact(&mut self, id: Digest, proposal: &Proposal) {
        let revision = proposal.revision;
        let choice = |of| Some(Choice { revision, id, of });
        match proposal.change {
            Change::Invite(ref invitation) => {
                _ = self.tickets.entry(invitation.ticket).or_insert(proposal.by)
            }
            Change::Remove(site) => {
                self.membership.removed.insert(site);
                self.removals.push((site, proposal.electorate.clone()));
            }
            Change::Train(plan) => self.last_training = self.last_training.max(choice(plan)),
            Change::Switch(plan) => self.last_switch = self.last_switch.max(choice(plan)),
            Change::Abandon(training) => _ = self.abandoned.insert(training),
            Change::Lease(of) => _ = self.leases.insert(Choice { revision, id, of }),
        }
    }
}

/// Proposing and counting.
impl Governance {
    /// A proposal for the federation as it is, in this epoch of the ledger.
    pub fn propose(&self, by: SiteId, change: Change, epoch: u32, expires_ms: u64) -> Proposal {
        let revision = self.next_revision(&change, epoch);
        Proposal {
            by,
            change,
            expires_ms,
            electorate: self.membership.electorate(),
            revision,
        }
    }

    /// The lease and the model count their revisions apart, so that a change of one leaves the
    /// proposals for the other open.
    fn next_revision(&self, change: &Change, epoch: u32) -> Revision {
        let of_model = self.last_switch.max(self.last_training);
        let last = match change {
            Change::Lease(_) => self.leases.last().map(|choice| choice.revision),
            _ => of_model.map(|choice| choice.revision),
        };
        let last = last.unwrap_or_default();
        Revision {
            epoch: epoch.max(last.epoch),
            changes: last.changes.saturating_add(1),
        }
    }

    /// Why `proposal` cannot be approved, or not any more. Hubs and approvers both ask this.
    pub fn objection(&self, proposal: &Proposal, epoch: u32, wall_ms: u64) -> Option<&'static str> {
        let next = self.next_revision(&proposal.change, epoch);
        let candidate = self.candidate();
        Some(match proposal.change {
            _ if wall_ms >= proposal.expires_ms => "the proposal has expired",
            _ if !self.membership.is_present(proposal.by) => "the proposer has been removed",
            _ if proposal.revision.epoch != next.epoch => {
                "the ledger has been recovered since the proposal was made"
            }
            _ if !self.could_have_been(&proposal.electorate) => {
                "the proposal was made among other members"
            }
            _ if proposal.succeeds_a_member() => {
                "only a hospital that has been removed can be succeeded"
            }
            Change::Invite(ref invitation) => {
                return self.objection_to_succession(invitation.succession);
            }
            Change::Remove(_) if proposal.removes_a_stranger() => "there is no such site",
            Change::Remove(site) if self.membership.is_removed(site) => "that site was removed",
            Change::Remove(site) if site == proposal.by => {
                "a hospital is removed by another; ask at a different site"
            }
            Change::Switch(_) | Change::Abandon(_) if candidate.is_none() => {
                "there is no candidate"
            }
            Change::Switch(plan) if candidate.is_some_and(|(_, it)| it != plan) => {
                "that is not the candidate"
            }
            Change::Abandon(training) if candidate.is_some_and(|(it, _)| it != training) => {
                "that is not the candidate"
            }
            Change::Train(_) | Change::Switch(_) if proposal.revision != next => {
                "the model has changed since the proposal was made"
            }
            Change::Lease(lease_ms) if !LEASES_MS.contains(&lease_ms) => {
                "the lease must be from 500ms to 1h"
            }
            Change::Lease(_) if proposal.revision != next => {
                "the lease has changed since the proposal was made"
            }
            _ => return None,
        })
    }

    /// Whether each approval is the signature of the hospital that it names, and the proposer's is
    /// among them.
    pub fn is_genuine(&self, id: Digest, ballot: &Ballot) -> bool {
        ballot.has(ballot.proposal.by)
            && ballot.approvals.iter().all(|approval| {
                (self.membership.key(approval.site)).is_some_and(|key| approval.is_by(key, id))
            })
    }

    /// How many more approvals `ballot` needs. They must be enough both among the members that the
    /// proposal was made for, and among those of now.
    pub fn shortfall(&self, ballot: &Ballot) -> usize {
        let then = self.shortfall_among(&ballot.proposal.electorate, ballot);
        then.max(self.shortfall_among(&self.membership.electorate(), ballot))
    }

    fn shortfall_among(&self, electorate: &Electorate, ballot: &Ballot) -> usize {
        let change = &ballot.proposal.change;
        let voters = || (electorate.present()).filter(|&site| *change != Change::Remove(site));
        let wanted = match (change, self.approvals) {
            (Change::Abandon(_), _) => 1,
            (_, Some(approvals)) => approvals.get().into(),
            (_, None) => electorate.present().count() / 2 + 1,
        };
        let needed = wanted.min(voters().count()).max(1);
        needed.saturating_sub(voters().filter(|&site| ballot.has(site)).count())
    }
}

/// What it all comes to.
impl Governance {
    /// The federation's name.
    pub fn origin(&self) -> &str {
        &self.origin
    }

    /// Who belongs.
    pub fn membership(&self) -> &Membership {
        &self.membership
    }

    /// The name of the plan that serves.
    pub fn serving(&self) -> Digest {
        self.last_switch
            .map_or(self.founding_plan, |switch| switch.of)
    }

    /// The id of the proposal that began the candidate, and the name of its plan.
    pub fn candidate(&self) -> Option<(Digest, Digest)> {
        let is_live = |training: &Choice| {
            Some(*training) > self.last_switch && !self.abandoned.contains(&training.id)
        };
        self.last_training
            .filter(is_live)
            .map(|training| (training.id, training.of))
    }

    /// The plans in force, if they are among `known`.
    pub fn plans<'a>(
        &self,
        known: impl Iterator<Item = &'a TrainingPlan> + Clone,
    ) -> Result<TrainingPlans, Unsound> {
        let find = |name| {
            let plan = known.clone().find(|plan| plan.name() == name);
            plan.cloned().ok_or(Unsound::WrongPlans)
        };
        Ok(TrainingPlans {
            serving: find(self.serving())?,
            candidate: self.candidate().map(|(_, name)| find(name)).transpose()?,
        })
    }

    /// All the records, in the order in which they were added.
    pub fn records(&self) -> &[Record] {
        &self.records
    }

    /// Those that show who belongs, which is all that a certificate needs.
    pub fn membership_records(&self) -> Vec<Record> {
        let records = self.records.iter();
        records.filter(|it| it.is_of_members()).cloned().collect()
    }

    /// Whether this record, or one to the same effect, has been added.
    pub fn has(&self, record: &Record) -> bool {
        self.ids.contains(&self.id(record))
    }

    /// Whether the proposal with this id has been carried out.
    pub fn is_decided(&self, id: Digest) -> bool {
        self.ids.contains(&id)
    }

    /// The proposals that have been carried out, oldest first, but for those in a
    /// [`Record::History`], whose numbers would mislead.
    pub fn decisions(&self) -> impl Iterator<Item = &Ballot> {
        self.records.iter().filter_map(|record| match record {
            Record::Decision(ballot) => Some(ballot),
            Record::Admission(_) | Record::History(_) => None,
        })
    }

    /// The sites that joined after the founding.
    pub fn newcomers(&self) -> impl Iterator<Item = (SiteId, &Admission)> {
        (self.founders + 1..).map(SiteId).zip(&self.admissions)
    }

    /// What those of them that have a name are called.
    pub fn names(&self) -> impl Iterator<Item = (SiteId, HospitalName)> {
        (self.newcomers()).filter_map(|(site, admission)| Some((site, admission.name.clone()?)))
    }

    /// The newcomer who joined with this ticket.
    pub fn user_of(&self, ticket: &[u8; 32]) -> Option<SiteId> {
        let (site, _) = self.newcomers().find(|(_, used)| used.ticket == *ticket)?;
        Some(site)
    }

    /// Names all the records, in whatever order, for people to compare between hospitals.
    pub fn fingerprint(&self) -> Digest {
        let content = encode(&(&self.origin, &self.ids, &self.membership));
        Digest::of("tamsin governance 1", &[&content])
    }
}

impl Record {
    fn is_of_members(&self) -> bool {
        match self {
            Self::Admission(_) | Self::History(_) => true,
            Self::Decision(Ballot { proposal, .. }) => {
                matches!(proposal.change, Change::Invite(_) | Change::Remove(_))
            }
        }
    }
}
