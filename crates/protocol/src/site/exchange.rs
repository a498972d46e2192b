//! The site's end of the relay: what it has offered, and the versions that come back.

use std::collections::{BTreeMap, VecDeque};
use std::sync::Arc;

use ed25519_dalek::VerifyingKey;

use super::interface::Settings;
use crate::sealing::{KeyCopy, Members, Opener, Sealer, Unopened};
use crate::{Contribution, LogIndex, SiteId, ToHub, Version};

/// A hub includes the same offer as before, or one of the last few. Should it name another, the site
/// waits for the next version.
const OFFERS_KEPT: usize = 32;

/// It outlives a session, so that a new leader costs no new keys and no second decrypting.
#[derive(Default)]
pub(super) struct Exchange {
    sealer: Option<Sealer>,
    /// Whether the hub of this session has the sealer's keyring.
    keyring_sent: bool,
    /// The offers that a version may yet include, oldest first, each with the last pending erasure
    /// that it is clean of.
    offered: VecDeque<(LogIndex, Arc<Contribution>)>,
    opener: Opener,
}

impl Exchange {
    pub(super) fn begin_session(&mut self) {
        self.keyring_sent = false;
    }

    /// The messages that offer `contribution`, to be read by `others` and nobody else.
    pub(super) fn offer(
        &mut self,
        settings: &Settings,
        others: BTreeMap<SiteId, VerifyingKey>,
        applied: LogIndex,
        contribution: Arc<Contribution>,
    ) -> impl Iterator<Item = ToHub> + use<> {
        if self.sealer.take_if(|it| !it.is_for(&others)).is_some() {
            self.keyring_sent = false;
        }
        let sealer =
            (self.sealer).get_or_insert_with(|| Sealer::new(settings.credentials(), others));
        let is_new = !std::mem::replace(&mut self.keyring_sent, true);
        let keys = is_new.then(|| ToHub::Keys(sealer.keyring()));
        let offer = ToHub::Offer {
            applied,
            contribution: Arc::new(sealer.seal(settings.credentials(), &contribution)),
        };
        self.offered
            .retain(|(_, old)| old.manifest != contribution.manifest);
        self.offered.push_back((applied, contribution));
        if self.offered.len() > OFFERS_KEPT {
            // The oldest stays: a hub goes on including it while the site is over its quota.
            self.offered.remove(1);
        }
        keys.into_iter().chain([offer])
    }

    pub(super) fn learn(&mut self, settings: &Settings, copies: Vec<(SiteId, Option<KeyCopy>)>) {
        self.opener.learn(settings.credentials(), copies);
    }

    pub(super) fn open(
        &mut self,
        settings: &Settings,
        others: &BTreeMap<SiteId, VerifyingKey>,
        version: &Version,
        last_erasure: LogIndex,
    ) -> Result<Members, Unopened> {
        let made = self.offered.iter().map(|(_, made)| made);
        let members = (self.opener).open(settings.credentials(), version, others, made)?;
        // What no version will go back to may owe something to erased patients, so it is let go.
        let superseded = self
            .offered
            .iter()
            .position(|(applied, made)| match &members.own {
                Some(own) => Arc::ptr_eq(own, made),
                None => *applied >= last_erasure,
            });
        self.offered
            .drain(..superseded.unwrap_or(self.offered.len()));
        Ok(members)
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::Part;
    use crate::sealing::tests::{contribution, seal, settings, version};

    #[test]
    fn a_site_that_is_withdrawn_lets_go_of_what_saw_erased_patients() {
        let (mut exchange, settings) = (Exchange::default(), settings(1));
        let offers = [contribution(1, &["tainted"]), contribution(1, &["clean"])];
        for (applied, offer) in [0, 7].into_iter().zip(&offers) {
            _ = exchange.offer(&settings, BTreeMap::new(), applied, Arc::clone(offer));
        }
        let without = exchange.open(&settings, &BTreeMap::new(), &version(&[]), 7);
        assert!(without.is_ok());
        assert_eq!(offers.each_ref().map(Arc::strong_count), [1, 2]);
    }

    #[test]
    fn the_offer_that_versions_go_on_including_is_never_forgotten() {
        let (mut exchange, settings) = (Exchange::default(), settings(1));
        let paid = contribution(1, &["paid for"]);
        let held = [seal(1, &[], &paid)];
        _ = exchange.offer(&settings, BTreeMap::new(), 0, paid);
        for number in 0..2 * OFFERS_KEPT {
            let opened = exchange.open(&settings, &BTreeMap::new(), &version(&held), 0);
            assert!(opened.is_ok(), "after {number} more offers");
            let mut unpaid = Contribution::clone(&contribution(1, &[]));
            unpaid.manifest.home = Part::new(number.to_string()).digest();
            _ = exchange.offer(&settings, BTreeMap::new(), 0, unpaid.into());
        }
    }
}
