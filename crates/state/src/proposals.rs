//! Proposals that wait for approvals, and what becomes of those that have enough.

use tamsin_protocol::governance::{Attachment, Ballot, Change, Governance, OpenProposal, Record};
use tamsin_protocol::{ConfigChange, Digest, LogIndex, SiteId};

use super::State;
use super::member::Invited;

impl State {
    pub(super) fn reconfigure(&mut self, by: SiteId, change: &ConfigChange) {
        match change {
            ConfigChange::Propose(open) => {
                let id = open.ballot.proposal.id(self.origin());
                self.proposals.insert(id, OpenProposal::clone(open));
            }
            ConfigChange::Approve(id, approval) => {
                let open = self.proposals.get_mut(id);
                open.into_iter().for_each(|open| open.ballot.add(*approval));
            }
            ConfigChange::Withdraw(id) => _ = self.proposals.remove(id),
            ConfigChange::Declare(declaration) => self.systems.add(declaration, by),
        }
    }

    pub(super) fn enact(&mut self, log_index: LogIndex, ballot: &Ballot) {
        let proposal = &ballot.proposal;
        let open = self.proposals.remove(&proposal.id(self.origin()));
        if !self.record(&Record::Decision(ballot.clone())) {
            return;
        }
        if let Change::Remove(site) = proposal.change {
            // It may be gone for good, and nothing has shown a loss. The voters were told.
            self.has_removed_unheard |= self.erasures.is_unheard(site);
            self.erasures.hear(log_index, site);
            self.erasures.stop_leaving_out(site);
            if self.is_halted() {
                self.guards.given_up.insert(site);
            }
        }
        if let Change::Lease(lease_ms) = proposal.change {
            self.lease.note_change(log_index, lease_ms);
        }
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

    /// What the hospitals have decided.
    pub fn governance(&self) -> &Governance {
        &self.governance
    }

    /// The proposals that can still be approved at this time.
    pub fn open_proposals(&self, wall_ms: u64) -> impl Iterator<Item = &OpenProposal> {
        let all = self.proposals.values();
        all.filter(move |open| self.lapse(open, wall_ms).is_none())
    }

    /// Why a proposal can no longer be approved.
    pub fn lapse(&self, open: &OpenProposal, wall_ms: u64) -> Option<&'static str> {
        (self.governance).objection(&open.ballot.proposal, self.epoch(), wall_ms)
    }

    /// A proposal that is neither decided nor withdrawn. It may have lapsed.
    pub fn proposal(&self, id: Digest) -> Option<&OpenProposal> {
        self.proposals.get(&id)
    }

    /// All such proposals of one site.
    pub fn proposals_by(&self, by: SiteId) -> impl Iterator<Item = (&Digest, &OpenProposal)> {
        let all = self.proposals.iter();
        all.filter(move |(_, open)| open.ballot.proposal.by == by)
    }
}
