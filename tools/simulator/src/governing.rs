//! Operators who propose and approve changes, by what their own sites have verified.

use tamsin_protocol::governance::{Approval, Attachment, Change, OpenProposal};
use tamsin_protocol::{ConfigChange, Digest};
use tamsin_site_rules::{ClientRequest, Trouble};

use crate::oracle::site_id;
use crate::scenario::{ORIGIN, signing_key};
use crate::world::World;
use crate::{Violation, site};

impl World<'_> {
    /// Proposes a removal or a change of model, whether or not it makes sense just now.
    pub(crate) fn propose_something(&mut self, site: usize) {
        let (dice, sites) = (&mut self.env.dice, self.env.scenario.sites);
        let candidate = (self.sites[site].as_ref()).and_then(|it| it.site.governance().candidate());
        let (training, name) = candidate.unwrap_or_default();
        match dice.within(0..=9) {
            0 => {
                let leaver = dice.index(sites);
                let by = if leaver == site {
                    (site + 1) % sites
                } else {
                    site
                };
                self.propose(by, Change::Remove(site_id(leaver)), Attachment::None)
            }
            1 => self.propose(site, Change::Abandon(training), Attachment::None),
            2..=5 => {
                let plan = self.env.scenario.plan(dice.within(0..=2));
                self.propose(site, Change::Train(plan.name()), Attachment::Plan(plan))
            }
            _ => self.propose(site, Change::Switch(name), Attachment::None),
        }
    }

    pub(crate) fn propose(&mut self, site: usize, change: Change, attachment: Attachment) {
        let Some(rules) = self.sites[site].as_ref().map(|process| &process.site) else {
            return;
        };
        let proposal = (rules.governance()).propose(site_id(site), change, rules.epoch(), u64::MAX);
        let change = ConfigChange::propose(proposal, attachment, ORIGIN, &signing_key(site));
        self.reconfigure(site, change);
    }

    /// For each open proposal, some hospital approves it, or now and then its maker gives it up.
    pub(crate) fn approve(&mut self) {
        let open: Vec<_> = self.env.oracle.ledger.open_proposals(0).cloned().collect();
        for OpenProposal { ballot, .. } in open {
            let (proposal, id) = (&ballot.proposal, ballot.proposal.id(ORIGIN));
            if self.env.dice.one_in(12) {
                self.reconfigure(usize::from(proposal.by.0) - 1, ConfigChange::Withdraw(id));
            }
            let site = self.env.dice.index(self.admitted);
            let rules = self.sites[site].as_ref().map(|process| &process.site);
            if rules.is_some_and(|it| it.governance().objection(proposal, it.epoch(), 0).is_none())
            {
                let approval = Approval::sign(id, site_id(site), &signing_key(site));
                self.reconfigure(site, ConfigChange::Approve(id, approval));
            }
        }
    }

    /// No hub here lies, so a site has nothing to refuse. Only a rollback can leave it with
    /// decisions that conflict with the ledger's, and its operator then accepts the ledger's.
    pub(crate) fn contested(&mut self, site: usize) -> Option<Digest> {
        let oracle = &mut self.env.oracle;
        match self.sites[site].as_ref()?.site.trouble()? {
            Trouble::Contested(_, fingerprint) if oracle.rolled_back => return Some(fingerprint),
            Trouble::Contested(reason, _) | Trouble::Unapproved(reason) => {
                oracle.violation = Some(Violation::RefusedDecisions(site_id(site), reason))
            }
            _ => {}
        }
        None
    }

    fn reconfigure(&mut self, site: usize, change: ConfigChange) {
        let request = ClientRequest::Reconfigure(change);
        self.tell(site, site::Input::Submit(request));
    }
}
