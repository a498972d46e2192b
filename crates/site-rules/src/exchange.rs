//! What the site has offered, for as long as a version may include it.

use std::collections::{BTreeMap, VecDeque};
use std::sync::Arc;

use ed25519_dalek::VerifyingKey;
use tamsin_protocol::sealing::{Keyring, Sealer};
use tamsin_protocol::{Contribution, Digest, Fetch, LogIndex, Parcels, Piece, SiteId, ToHub};

use super::interface::Settings;

/// A hub includes the same offer as before, or one of the last few. Should it name another, the site
/// waits for the next version.
const OFFERS_KEPT: usize = 32;

struct Offered {
    /// The last pending erasure that it is clean of.
    applied: LogIndex,
    /// The same, but for the patients who have a reprieve.
    taken_in: LogIndex,
    name: Digest,
    contribution: Arc<Contribution>,
    parcels: Parcels,
}

/// It outlives a session, so that a new leader costs no new keys and no second encrypting.
#[derive(Default)]
pub(super) struct Exchange {
    sealer: Option<Sealer>,
    /// The keyring that the leading hub has.
    at_leader: Option<Arc<Keyring>>,
    /// The offers that a version may yet include, oldest first.
    offered: VecDeque<Offered>,
}

impl Exchange {
    /// A hub has greeted, which has this keyring already, if any.
    pub(super) fn note_leader(&mut self, keyring: Option<Arc<Keyring>>) {
        self.at_leader = keyring;
    }

    pub(super) fn keyring(&self) -> Option<Arc<Keyring>> {
        self.sealer.as_ref().map(Sealer::keyring)
    }

    /// The messages that offer `contribution`, to be read by `others` and nobody else.
    pub(super) fn offer(
        &mut self,
        settings: &Settings,
        others: BTreeMap<SiteId, VerifyingKey>,
        (applied, taken_in): (LogIndex, LogIndex),
        contribution: Arc<Contribution>,
    ) -> impl Iterator<Item = ToHub> + use<> {
        self.sealer.take_if(|it| !it.is_for(&others));
        let sealer =
            (self.sealer).get_or_insert_with(|| Sealer::new(settings.credentials(), others));
        let before = self.at_leader.replace(sealer.keyring());
        let is_new = before.is_none_or(|it| !Arc::ptr_eq(&it, &sealer.keyring()));
        let keys = is_new.then(|| ToHub::Keys(sealer.keyring()));
        let (sealed, parcels) = sealer.seal(settings.credentials(), &contribution);
        let offer = ToHub::Offer {
            applied,
            taken_in,
            contribution: Arc::new(sealed),
        };
        let name = contribution.manifest.name(settings.incarnation.site);
        self.offered.retain(|old| old.name != name);
        self.offered.push_back(Offered {
            applied,
            taken_in,
            name,
            contribution,
            parcels,
        });
        if self.offered.len() > OFFERS_KEPT {
            // The oldest stays: a hub goes on including it while the site is over its quota.
            self.offered.remove(1);
        }
        keys.into_iter().chain([offer])
    }

    pub(super) fn find(&self, name: Digest) -> Option<Arc<Contribution>> {
        let offer = self.offered.iter().find(|offer| offer.name == name)?;
        Some(Arc::clone(&offer.contribution))
    }

    pub(super) fn answer(&self, fetch: &Fetch) -> Vec<Piece> {
        let offered = || self.offered.iter();
        fetch.answer(|parcel| offered().find_map(|offer| offer.parcels.get(parcel)))
    }

    /// A version has `included` this of the site. What no version will go back to may owe something to
    /// erased patients, so it is let go.
    pub(super) fn drop_superseded(
        &mut self,
        included: Option<&Arc<Contribution>>,
        last_erasure: LogIndex,
    ) {
        let cleanest = self.offered.back().map_or(0, |offer| offer.applied);
        let superseded = self.offered.iter().position(|offer| match included {
            Some(included) => Arc::ptr_eq(included, &offer.contribution),
            None => offer.taken_in >= last_erasure && offer.applied >= cleanest.min(last_erasure),
        });
        self.offered
            .drain(..superseded.unwrap_or(self.offered.len()));
    }
}

#[cfg(test)]
mod tests {
    use ed25519_dalek::SigningKey;
    use tamsin_protocol::governance::Governance;
    use tamsin_protocol::{Incarnation, Part, Parts};

    use super::*;

    const SECRET: [u8; 32] = [101; 32];

    fn settings() -> Settings {
        let key = SigningKey::from_bytes(&[1; 32]);
        Settings {
            incarnation: Incarnation {
                site: SiteId(1),
                run: 0,
            },
            origin: "test".into(),
            signer: Box::new(key.clone()),
            identity: Box::new(key),
            founding: Governance::new("test", &[], None, Digest::default()),
            secret: SECRET,
            lease_ms: 1,
        }
    }

    /// The first of the `shared` parts is its base.
    fn contribution(shared: &[&'static str]) -> Arc<Contribution> {
        let parts = Parts {
            shared: shared.iter().map(|&text| Part::new(text)).collect(),
            home: vec![Part::new("stays at home")],
        };
        let spec = Digest([7; 32]);
        let mut contribution = Contribution::new(&SECRET, spec, 1, Vec::new(), Vec::new(), parts);
        contribution.base_parts = shared.len().min(1);
        Arc::new(contribution)
    }

    #[test]
    fn a_leader_is_sent_the_keyring_unless_it_has_just_that_one() {
        let (mut exchange, settings) = (Exchange::default(), settings());
        let newcomer = (SiteId(2), SigningKey::from_bytes(&[2; 32]).verifying_key());
        let sends_keys = |exchange: &mut Exchange, others| {
            let mut messages = exchange.offer(&settings, others, (0, 0), contribution(&["any"]));
            messages.any(|message| matches!(message, ToHub::Keys(_)))
        };
        assert!(sends_keys(&mut exchange, BTreeMap::new()));
        exchange.note_leader(exchange.keyring());
        assert!(!sends_keys(&mut exchange, BTreeMap::new()));
        exchange.note_leader(exchange.keyring());
        assert!(sends_keys(&mut exchange, [newcomer].into()));
        exchange.note_leader(None);
        assert!(sends_keys(&mut exchange, [newcomer].into()));
    }

    #[test]
    fn a_site_that_is_withdrawn_lets_go_of_what_saw_erased_patients() {
        let (mut exchange, settings) = (Exchange::default(), settings());
        let offers = [contribution(&["tainted"]), contribution(&["clean"])];
        for (applied, offer) in [0, 7].into_iter().zip(&offers) {
            _ = exchange.offer(
                &settings,
                BTreeMap::new(),
                (applied, applied),
                Arc::clone(offer),
            );
        }
        exchange.drop_superseded(None, 7);
        assert_eq!(offers.each_ref().map(Arc::strong_count), [1, 2]);
    }

    #[test]
    fn the_offer_that_versions_go_on_including_is_never_forgotten() {
        let (mut exchange, settings) = (Exchange::default(), settings());
        let paid = contribution(&["paid for"]);
        let name = paid.manifest.name(SiteId(1));
        _ = exchange.offer(&settings, BTreeMap::new(), (0, 0), paid);
        for number in 0..2 * OFFERS_KEPT {
            let included = exchange.find(name);
            assert!(included.is_some(), "after {number} more offers");
            exchange.drop_superseded(included.as_ref(), 0);
            let mut unpaid = Contribution::clone(&contribution(&[]));
            unpaid.manifest.home = Part::new(number.to_string()).digest();
            _ = exchange.offer(&settings, BTreeMap::new(), (0, 0), unpaid.into());
        }
    }
}
