//! Which sites are not keeping up, and so get no lease or only a brief one.
//!
//! A fence waits for every site that holds a lease. A site that goes on asking for leases, but seldom
//! or never signs, would delay every erasure of the federation for as long as its fault lasts.
//!
//! - A site that is *stalled* gets no lease. It owes a signature that half of the sites have given, and
//!   has signed nothing for a while. That costs it nothing, since a new lease would not cover the version
//!   that it has, and its last lease runs on. Any newer signature ends the stall.
//! - A site that *stutters* gets brief leases. It keeps falling silent while others are heard, so a long
//!   lease would mostly run while the site cannot use it. One that says it has been running is only on a
//!   poor line, and needs its whole lease to predict through the silences.
//!
//! No promise of safety rests on this. `journal/decisions/a-site-that-does-not-keep-up.md` has the measurements.

use std::collections::BTreeMap;

use tamsin_protocol::{BRIEF_LEASE_MS, Incarnation, LogIndex, Millis, SiteId};
use tamsin_state::State;

use super::settings::GRACE_MS;

/// A shorter silence delays a fence little more than a brief lease would.
const ABSENCE_MIN_MS: Millis = 2 * BRIEF_LEASE_MS;
/// A site stutters once repeated absences exceed the time between them by this much.
const STUTTER_MS: Millis = 5_000;
/// It gets whole leases again after this long without an absence.
const STEADY_MS: Millis = 5_000;
/// A review goes through all sites.
const REVIEW_EVERY_MS: Millis = 50;

/// How one run of a site has been doing under this leader.
struct Record {
    run: u64,
    /// The highest low watermark that it has signed for, or is assumed to have left.
    signed: LogIndex,
    /// Since when it has owed a signature without giving any.
    owes_since: Option<Millis>,
    /// For how much of that time it has been heard in its present session.
    heard_owing_ms: Millis,
    /// Whether it has held no lease since before this leader met it, and has signed nothing yet.
    is_unproven: bool,
    heard_at: Millis,
    silences: Absences,
    /// The times for which it was heard, but signed only once it had connected again.
    stalls: Absences,
}

/// The time that a site was absent, less the time that it has been present since.
#[derive(Default)]
struct Absences {
    ended_at: Millis,
    /// As of `ended_at`, and up to `STUTTER_MS`.
    arrears_ms: Millis,
    stutters_until: Millis,
}

impl Absences {
    fn add(&mut self, since: Millis, now: Millis) {
        let since = since.max(self.ended_at);
        if now < since + ABSENCE_MIN_MS {
            return;
        }
        let earlier_ms = self.arrears_ms.saturating_sub(since - self.ended_at);
        self.arrears_ms = STUTTER_MS.min(earlier_ms + now - since);
        self.ended_at = now;
        // One absence is an outage, however long it was.
        if earlier_ms > 0 && self.arrears_ms >= STUTTER_MS {
            self.stutters_until = now + STEADY_MS;
        }
    }
}

#[derive(Default)]
pub(super) struct Laggards {
    records: BTreeMap<SiteId, Record>,
    /// When any site was last heard.
    heard_at: Millis,
    /// When a silence of all sites last ended. Such a silence is more likely the hub's fault.
    listening_since: Millis,
    next_review_at: Millis,
}

impl Laggards {
    /// A site has said hello. Call [`Self::hear`] first.
    pub(super) fn begin_session(&mut self, state: &State, now: Millis, incarnation: Incarnation) {
        let Incarnation { site, run } = incarnation;
        if let Some(record) = self.records.get_mut(&site).filter(|it| it.run == run) {
            // A site that holds no version signs at every welcome, though nothing more may reach it.
            let since = now.saturating_sub(std::mem::take(&mut record.heard_owing_ms));
            record.stalls.add(since.max(self.listening_since), now);
            return;
        }
        // A site that holds a lease must be able to renew it while it waits for its welcome.
        let has_lease = state.incarnations().contains(&incarnation);
        let record = Record {
            run,
            signed: if has_lease {
                state.fenced_watermark()
            } else {
                0
            },
            owes_since: None,
            heard_owing_ms: 0,
            is_unproven: !has_lease && state.fenced_watermark() > 0,
            heard_at: now,
            silences: Absences::default(),
            stalls: Absences::default(),
        };
        self.records.insert(site, record);
    }

    pub(super) fn hear(&mut self, now: Millis, site: SiteId) {
        if now >= std::mem::replace(&mut self.heard_at, now) + GRACE_MS / 2 {
            self.listening_since = now;
        }
        if let Some(record) = self.records.get_mut(&site) {
            let silent_since = std::mem::replace(&mut record.heard_at, now);
            (record.silences).add(silent_since.max(self.listening_since), now);
            if record.owes_since.is_some() && now < silent_since + ABSENCE_MIN_MS {
                record.heard_owing_ms += now.saturating_sub(silent_since);
            }
        }
    }

    /// See [`ToHub::Unpaused`](tamsin_protocol::ToHub::Unpaused).
    pub(super) fn forgive_silences(&mut self, site: SiteId) {
        if let Some(record) = self.records.get_mut(&site) {
            record.silences = Absences::default();
        }
    }

    pub(super) fn note_signature(&mut self, site: SiteId, watermark: LogIndex) {
        if let Some(record) = self.records.get_mut(&site)
            && watermark > record.signed
        {
            (record.signed, record.owes_since, record.is_unproven) = (watermark, None, false);
            record.heard_owing_ms = 0;
        }
    }

    /// Notes who owes a signature. A version that is slow to reach everybody is no site's fault, so a
    /// signature is owed only once half of those with leases have given it, or the fence has passed.
    /// Nor is it a site's fault that the ledger is halted, or that it has no lease and `awaits_welcome`.
    pub(super) fn review(
        &mut self,
        state: &State,
        now: Millis,
        awaits_welcome: impl Fn(SiteId) -> bool,
    ) {
        if state.is_halted() {
            self.listening_since = now;
        }
        if now < self.next_review_at {
            return;
        }
        self.next_review_at = now + REVIEW_EVERY_MS;
        let is_leased = |site, run| state.incarnations().contains(&Incarnation { site, run });
        let leased = (self.records.iter()).filter(|&(&site, record)| is_leased(site, record.run));
        let mut signed = Vec::from_iter(leased.map(|(_, record)| record.signed));
        signed.sort_unstable();
        let signed_by_half = signed.get(signed.len() / 2).copied().unwrap_or(0);
        let due = signed_by_half.max(state.fenced_watermark());
        for (&site, record) in self.records.iter_mut().filter(|(_, it)| it.signed < due) {
            if state.is_halted() || (awaits_welcome(site) && !is_leased(site, record.run)) {
                (record.owes_since, record.heard_owing_ms) = (None, 0);
            } else {
                record.owes_since.get_or_insert(now);
            }
        }
    }

    /// Whether `site` gets no lease for now.
    pub(super) fn is_stalled(&self, state: &State, now: Millis, site: SiteId) -> bool {
        let is_unproven = self.records.get(&site).is_some_and(|it| it.is_unproven);
        is_unproven || self.has_owed_for(state, now, site, GRACE_MS)
    }

    /// Whether `site` gets only brief leases for now.
    pub(super) fn stutters(&self, now: Millis, site: SiteId) -> bool {
        let record = self.records.get(&site);
        record.is_some_and(|record| {
            now < record
                .silences
                .stutters_until
                .max(record.stalls.stutters_until)
        })
    }

    /// Whether operators should hear that `site` is not keeping up. A short stall is common in a storm.
    pub(super) fn is_lagging(&self, state: &State, now: Millis, site: SiteId) -> bool {
        self.stutters(now, site) || self.has_owed_for(state, now, site, state.away_after_ms())
    }

    fn has_owed_for(&self, state: &State, now: Millis, site: SiteId, for_ms: Millis) -> bool {
        // Where members have reprieves, a site may wait for their successors for half a lease before it signs.
        let allowed_ms = match state.reprieves().duration_ms() {
            0 => 0,
            _ => state.lease_ms() / 2,
        };
        let owes_since = self.records.get(&site).and_then(|record| record.owes_since);
        owes_since.is_some_and(|since| now >= since + allowed_ms + for_ms)
    }
}
