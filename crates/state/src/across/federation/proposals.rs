//! Proposals that wait for approvals, and what becomes of those that have enough.

use tamsin_protocol::governance::{Ballot, Change, Governance, OpenProposal, Record};
use tamsin_protocol::{Digest, LogIndex, SiteId};

use crate::State;

impl State {
    pub(crate) fn enact(&mut self, log_index: LogIndex, ballot: &Ballot) {
        let proposal = &ballot.proposal;
        let open = self.federation.close(proposal);
        if !self.record(&Record::Decision(ballot.clone())) {
            return;
        }
        if let Change::Remove(site) = proposal.change {
            // It may be gone for good, and nothing has shown a loss. The voters were told.
            self.recovery.note_removal(self.erasures.is_unheard(site));
            self.erasures.hear(log_index, site);
            self.erasures.stop_leaving_out(site);
            if self.is_halted() {
                self.recovery.guards.given_up.insert(site);
            }
        }
        if let Change::Lease(lease_ms) = proposal.change {
            self.serving.lease.note_change(log_index, lease_ms);
        }
        self.federation.take_attachment(proposal, open);
    }

    /// What the hospitals have decided.
    pub fn governance(&self) -> &Governance {
        self.federation.governance()
    }

    /// The proposals that can still be approved at this time.
    pub fn open_proposals(&self, wall_ms: u64) -> impl Iterator<Item = &OpenProposal> {
        let all = self.federation.proposals().values();
        all.filter(move |open| self.lapse(open, wall_ms).is_none())
    }

    /// Why a proposal can no longer be approved.
    pub fn lapse(&self, open: &OpenProposal, wall_ms: u64) -> Option<&'static str> {
        (self.federation.governance()).objection(&open.ballot.proposal, self.epoch(), wall_ms)
    }

    /// A proposal that is neither decided nor withdrawn. It may have lapsed.
    pub fn proposal(&self, id: Digest) -> Option<&OpenProposal> {
        self.federation.proposals().get(&id)
    }

    /// All such proposals of one site.
    pub fn proposals_by(&self, by: SiteId) -> impl Iterator<Item = (&Digest, &OpenProposal)> {
        let all = self.federation.proposals().iter();
        all.filter(move |(_, open)| open.ballot.proposal.by == by)
    }
}
