//! Names the links and withdrawals that the audit trail remembers, and that the ledger has lost.
//!
//! The hubs say which of the [recalled](super::recalled_links) ones they lack. Charts, restorations and
//! the calls that an earlier release recorded can only be compared with previews.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;

use tamsin_client::shapes::{IDS_MAX, Timestamp};
use tamsin_office::{Action, Event};
use tamsin_protocol::{Preview, Pseudonym};

use crate::app::App;
use crate::problem::Result;

/// One call that made or withdrew links.
struct Change {
    /// The action that notes its loss.
    if_lost: Action,
    identifiers: BTreeSet<Pseudonym>,
}

impl Change {
    /// Whether the ledger's preview of one of the identifiers is as this change left it.
    fn shows_in(&self, preview: &Preview) -> bool {
        let mut linked = preview.linked.iter();
        let is_linked = linked.any(|(other, _)| self.identifiers.contains(&other.pseudonym));
        preview.erased || is_linked == (self.if_lost == Action::LinksLost)
    }
}

/// The identifiers whose links or withdrawals the ledger lacks.
#[derive(Default)]
pub struct Lost {
    pub withdrawals: BTreeSet<Pseudonym>,
    pub links: BTreeSet<Pseudonym>,
}

/// The last change that named each identifier, among some events of the trail.
#[derive(Default)]
pub struct LinkChanges {
    since: Option<Timestamp>,
    last: BTreeMap<Pseudonym, Arc<Change>>,
}

impl LinkChanges {
    pub fn add(&mut self, event: &Event, is_judged: bool) {
        let if_lost = match event.action {
            _ if event.pseudonyms.len() < 2 => return,
            // Only an earlier release's restoration has no confirmation of its own.
            Action::LinksRestored if event.link_call.is_some() => {
                self.since.get_or_insert(event.at);
                return;
            }
            Action::Linked | Action::LinksRestored | Action::RestorationConfirmed => {
                Action::LinksLost
            }
            Action::Unlinked => Action::WithdrawalsLost,
            _ => return,
        };
        self.since.get_or_insert(event.at);
        if !is_judged {
            return;
        }
        let identifiers = BTreeSet::from_iter(event.pseudonyms.iter().copied());
        let change = Arc::new(Change {
            if_lost,
            identifiers,
        });
        for &id in &event.pseudonyms {
            self.last.insert(id, Arc::clone(&change));
        }
    }

    /// Notes in the trail those that the ledger does not show, and those that are known to be `lost`.
    pub async fn note_lost(&self, app: &App, mut lost: Lost) -> Result<()> {
        for some in Vec::from_iter(self.last.keys().copied()).chunks(IDS_MAX) {
            // No request is confirmed until this is over, so a refused preview only has more of them named.
            let (previews, _) = app.site.preview(some).await.unwrap_or_default();
            for (place, id) in some.iter().enumerate() {
                let (change, preview) = (&self.last[id], previews.get(place));
                if preview.is_none_or(|preview| !change.shows_in(preview)) {
                    match change.if_lost {
                        Action::LinksLost => lost.links.insert(*id),
                        _ => lost.withdrawals.insert(*id),
                    };
                }
            }
        }
        for (action, ids) in [
            (Action::WithdrawalsLost, lost.withdrawals),
            (Action::LinksLost, lost.links),
        ] {
            for some in Vec::from_iter(ids).chunks(IDS_MAX) {
                let mut event = Event::anonymous(action).about(some.to_vec());
                event.since = self.since;
                app.office.record(event).await?;
            }
        }
        Ok(())
    }
}
