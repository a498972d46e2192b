//! The requests, links and withdrawals that the ledger was found to lack, and that nobody has sent again.

use std::collections::BTreeSet;

use tamsin_client::shapes::{Action, Event};
use tamsin_protocol::Pseudonym;

use crate::{Office, lock};

#[derive(Default)]
pub(crate) struct LostRequests {
    erasures: BTreeSet<Pseudonym>,
    withdrawals: BTreeSet<Pseudonym>,
    links: BTreeSet<Pseudonym>,
}

impl LostRequests {
    pub(crate) fn apply(&mut self, event: &Event) {
        use Action::{DraftApproved, DraftCancelled, RestorationConfirmed};
        if matches!(
            event.action,
            RestorationConfirmed | DraftApproved | DraftCancelled
        ) {
            for id in &event.pseudonyms {
                self.withdrawals.remove(id);
            }
        }
        let sent_again = match event.action {
            Action::RequestsLost => return self.erasures.extend(&event.pseudonyms),
            Action::WithdrawalsLost => return self.withdrawals.extend(&event.pseudonyms),
            Action::LinksLost => return self.links.extend(&event.pseudonyms),
            Action::ErasureRequested | Action::DraftApproved | Action::PatientsErased => {
                &mut self.erasures
            }
            Action::Unlinked => &mut self.withdrawals,
            Action::Linked | Action::LinksRestored => &mut self.links,
            _ => return,
        };
        if !sent_again.is_empty() {
            for id in &event.pseudonyms {
                sent_again.remove(id);
            }
        }
    }

    /// The links come first, since an erasure that is asked for again follows them.
    pub(crate) fn trouble(&self) -> Option<String> {
        let mut troubles = Vec::new();
        for (kind, lost) in [("withdrawals", &self.withdrawals), ("links", &self.links)] {
            if !lost.is_empty() {
                troubles.push(format!(
                    "the ledger lacks changes to the links of {} identifiers that were sent here; find \
                     `{kind}_lost` in the audit trail, and send the {kind} since its time again before \
                     anybody is erased",
                    lost.len()
                ));
            }
        }
        if !self.erasures.is_empty() {
            troubles.push(format!(
                "the ledger lacks {} of the erasures that were asked for here; \
                 find `requests_lost` in the audit trail, and ask for them again",
                self.erasures.len()
            ));
        }
        (!troubles.is_empty()).then(|| troubles.join("; also, "))
    }
}

impl Office {
    /// The requests that the site's trouble names as lost.
    pub fn lost_requests(&self) -> Vec<Pseudonym> {
        Vec::from_iter(lock(&self.register).lost_requests.erasures.iter().copied())
    }

    /// Takes those out that the ledger was `found` to have. The trail does not keep this, since the next
    /// start may follow another restore.
    pub fn forget_lost_requests(&self, found: impl Iterator<Item = Pseudonym>) {
        let lost = &mut lock(&self.register).lost_requests.erasures;
        found.for_each(|id| _ = lost.remove(&id));
    }
}
