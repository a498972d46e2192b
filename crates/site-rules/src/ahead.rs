//! The covers that a site collects in a *round*, before any version lists them.
//!
//! Each owes nothing to the erasures that began the round, but it may have seen a patient who is erased later.
//! So the site lets go of them all before it signs for a version of which the leader has not said that it
//! leaves those hospitals' slots behind the round. It keeps none without a lease, since no fence waits for it then.

use std::collections::BTreeMap;

use tamsin_protocol::{Digest, LogIndex, Millis, ShelvedCover, SiteId, WantedCover};

use super::wants::{Delivery, Want, Wants};

pub(super) struct Ahead {
    /// See [`ToSite::Round`](tamsin_protocol::ToSite::Round).
    round: LogIndex,
    /// No version up to this log index is clean of a patient whom these covers have seen.
    safe_through: LogIndex,
    began_at: Millis,
    /// Whether the session that began it has ended. The next leader is likely to list the same covers.
    is_inherited: bool,
    wants: Wants,
    covers: BTreeMap<SiteId, (Digest, ShelvedCover)>,
}

impl Ahead {
    /// Takes the leader's word on a round, which rests on the first `size` entries of the ledger.
    pub(super) fn follow(
        before: Option<Self>,
        now: Millis,
        (round, size): (LogIndex, LogIndex),
        holders: &[SiteId],
    ) -> Self {
        let before = before.filter(|it| it.is_inherited || it.round == round);
        let mut ahead = before.unwrap_or(Self {
            round,
            safe_through: size,
            began_at: now,
            is_inherited: false,
            wants: Wants::new(),
            covers: BTreeMap::new(),
        });
        // A new leader's word says nothing of covers from before its round.
        if !ahead.is_inherited {
            ahead.safe_through = size;
        }
        ahead.round = round;
        (ahead.covers).retain(|maker, _| holders.binary_search(maker).is_ok());
        let lacking = holders.iter().filter(|it| !ahead.covers.contains_key(it));
        let want = |&maker| (maker, Want::new(WantedCover::OfRound(round)));
        ahead.wants = lacking.map(want).collect();
        ahead
    }

    pub(super) fn inherit(&mut self) {
        self.is_inherited = true;
    }

    pub(super) fn began_at(&self) -> Millis {
        self.began_at
    }

    /// Whether the version at `log_index` may be clean of a patient whom these covers have seen.
    pub(super) fn ends_with(&self, log_index: LogIndex) -> bool {
        log_index > self.safe_through
    }

    pub(super) fn wants(&self) -> &Wants {
        &self.wants
    }

    pub(super) fn receive(&mut self, delivery: &Delivery) {
        for (maker, digest, cover) in &delivery.covers {
            let is_wanted = |want: &Want| delivery.wanted.get(maker) == Some(&want.which);
            if self.wants.get(maker).is_some_and(is_wanted) {
                self.wants.remove(maker);
                self.covers.insert(*maker, (*digest, cover.clone()));
            }
        }
    }

    pub(super) fn digests(&self) -> impl Iterator<Item = Digest> {
        self.covers.values().map(|&(digest, _)| digest)
    }

    pub(super) fn cover_of(&self, maker: SiteId) -> Option<&(Digest, ShelvedCover)> {
        self.covers.get(&maker)
    }
}
