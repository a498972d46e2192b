//! The events that a site leaves in the ledger's deposits for now, because its disk has no room for them.

use std::collections::{BTreeSet, HashSet};

use tamsin_client::shapes::{Action, Event};

#[derive(Default)]
pub(crate) struct Postponed {
    pub(crate) ids: BTreeSet<i64>,
    /// Those of whom the trail has taken back some links.
    link_senders: HashSet<Option<String>>,
    has_lost_links: bool,
}

impl Postponed {
    /// Takes in an event that the trail has.
    pub(crate) fn replay(&mut self, event: &Event) {
        match event.action {
            Action::Linked => _ = self.link_senders.insert(event.who.clone()),
            Action::LinksLost => self.has_lost_links = true,
            _ => {}
        }
    }

    /// Whether the register is the same without `event`, so that no decision depends on it.
    pub(crate) fn may_include(&self, event: &Event) -> bool {
        let only_records = match event.action {
            Action::Refused
            | Action::Previewed
            | Action::LookedUp
            | Action::CertificateIssued
            | Action::Exported
            | Action::StaysReplaced
            | Action::RequestsSearched
            | Action::RequestOpened
            | Action::InputsWritten => true,
            Action::Linked => !self.has_lost_links && self.link_senders.contains(&event.who),
            _ => false,
        };
        only_records && event.display_name.is_none() && event.draft.is_none()
    }
}
