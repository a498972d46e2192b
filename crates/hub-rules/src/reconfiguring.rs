//! Proposals, approvals and declarations. Hubs count approvals only to know when to pass a decision
//! on: every site counts them again.

use tamsin_protocol::governance::{
    Approval, Attachment, Ballot, Change, OpenProposal, WORKABLE_LEASE_MS,
};
use tamsin_protocol::systems::Declaration;
use tamsin_protocol::{ConfigChange, Digest, Event, Reply, SiteId, TrainingPlan, encoded_bytes};

use super::entry_builder::{EntryBuilder, Outcome};
use super::quota::{Purpose, Quotas};

/// How many proposals one hospital may have open. Only one of them may carry a training plan.
pub const PROPOSALS_A_SITE_MAX: usize = 8;
/// Every hello carries two training plans, so neither may be large.
const PLAN_BYTES_MAX: usize = 256 << 10;

fn forbid<T>(reason: &str) -> Result<T, Reply> {
    Err(Reply::Forbidden(reason.into()))
}

impl EntryBuilder<'_> {
    pub(super) fn reconfigure(
        &mut self,
        quotas: &mut Quotas,
        site: SiteId,
        change: ConfigChange,
    ) -> Outcome {
        match change {
            ConfigChange::Propose(open) => self.propose(quotas, site, *open),
            ConfigChange::Approve(id, approval) => self.approve(quotas, id, approval),
            ConfigChange::Withdraw(id) => self.withdraw_proposal(quotas, site, id),
            ConfigChange::Declare(new) => self.declare(quotas, site, new),
        }
    }

    fn propose(&mut self, quotas: &mut Quotas, site: SiteId, open: OpenProposal) -> Outcome {
        let (state, wall_ms) = (self.state, self.wall_ms);
        let id = open.ballot.proposal.id(state.origin());
        if state.governance().is_decided(id) || state.proposal(id).is_some() {
            return Ok(());
        }
        if let Some(objection) = state.lapse(&open, wall_ms).or(self.fault_in(&open)) {
            return forbid(objection);
        }
        let (lapsed, live): (Vec<_>, Vec<_>) =
            (state.proposals_by(site)).partition(|(_, it)| state.lapse(it, wall_ms).is_some());
        let has_plan = |open: &OpenProposal| matches!(open.attachment, Attachment::Plan(_));
        if state.governance().shortfall(&open.ballot) > 0 {
            if live.len() >= PROPOSALS_A_SITE_MAX {
                return forbid("a hospital may have 8 proposals open; withdraw one first");
            }
            if has_plan(&open) && live.iter().any(|(_, other)| has_plan(other)) {
                return forbid("this hospital has proposed another model; withdraw that first");
            }
        }
        let ballot = open.ballot.clone();
        self.write(quotas, site, ConfigChange::Propose(Box::new(open)))?;
        // Each proposal clears away its maker's dead ones, so that they cannot pile up.
        self.events.extend(lapsed.into_iter().map(|(&id, _)| {
            let change = ConfigChange::Withdraw(id);
            Event::Reconfigure { site, change }
        }));
        self.enact_if_carried(ballot);
        Ok(())
    }

    fn fault_in(&self, OpenProposal { ballot, attachment }: &OpenProposal) -> Option<&'static str> {
        // The same model spec may be proposed again only to change its budget.
        let serving = &self.state.plans().serving;
        let is_serving = |plan: &TrainingPlan| {
            plan.spec == serving.spec && (plan.layout != serving.layout || plan == serving)
        };
        Some(match attachment {
            _ if !attachment.fits(&ballot.proposal.change) => "the attachment is not the change's",
            Attachment::Plan(plan) if !plan.layout.is_possible() => "no site can have that layout",
            Attachment::Plan(plan) if encoded_bytes(plan) > PLAN_BYTES_MAX => {
                "the features and settings are too long"
            }
            Attachment::Plan(plan) if is_serving(plan) => "that model spec is serving already",
            _ if matches!(ballot.proposal.change, Change::Lease(..WORKABLE_LEASE_MS)) => {
                "a lease under 500ms would run out before it is renewed"
            }
            _ => return None,
        })
    }

    fn approve(&mut self, quotas: &mut Quotas, id: Digest, approval: Approval) -> Outcome {
        let (state, site) = (self.state, approval.site);
        if state.governance().is_decided(id) {
            return Ok(());
        }
        let Some(open) = state.proposal(id) else {
            return forbid("there is no such proposal");
        };
        if let Some(objection) = state.lapse(open, self.wall_ms) {
            return forbid(objection);
        }
        if open.ballot.proposal.change == Change::Remove(site) {
            return forbid("a hospital has no say in its own removal");
        }
        let mut ballot = open.ballot.clone();
        if !ballot.has(site) {
            self.write(quotas, site, ConfigChange::Approve(id, approval))?;
            ballot.add(approval);
        }
        // Even a repeated approval may be the last: fewer are needed once a member has gone.
        self.enact_if_carried(ballot);
        Ok(())
    }

    fn enact_if_carried(&mut self, ballot: Ballot) {
        if self.state.governance().shortfall(&ballot) == 0 {
            self.events.push(Event::Enact(Box::new(ballot)));
            self.sealed = true;
        }
    }

    fn withdraw_proposal(&mut self, quotas: &mut Quotas, site: SiteId, id: Digest) -> Outcome {
        match self.state.proposal(id) {
            None if self.state.governance().is_decided(id) => {
                forbid("the proposal has been carried out")
            }
            None => Ok(()),
            Some(open) if open.ballot.proposal.by != site => {
                forbid("a proposal is withdrawn at the hospital that made it")
            }
            Some(_) => self.write(quotas, site, ConfigChange::Withdraw(id)),
        }
    }

    fn declare(&mut self, quotas: &mut Quotas, site: SiteId, new: Declaration) -> Outcome {
        let state = self.state;
        if state.systems().contains(&new) {
            return Ok(());
        }
        // The member that is away may know the name already. An erasure cannot wait for it, and
        // need not: a system that takes any id makes no pseudonym differ.
        if state.lacks_a_member() && !new.is_by_use() {
            let reason = "nothing can be declared until every hospital that the recovery left out \
                          is back or removed";
            return Err(Reply::Unavailable(reason.into()));
        }
        match state.systems().objection(&new, site, state.governance()) {
            Some(objection) => forbid(objection),
            None => self.write(quotas, site, ConfigChange::Declare(new)),
        }
    }

    fn write(&mut self, quotas: &mut Quotas, site: SiteId, change: ConfigChange) -> Outcome {
        let event = Event::Reconfigure { site, change };
        self.charge(quotas, site, event, Purpose::Upkeep)?;
        self.sealed = true;
        Ok(())
    }
}
