//! Which contributions make the next version, and when a holder has kept an erasure waiting too
//! long.

mod assembling;
mod deadlines;
mod progress;
mod rounds;

use std::cmp::Reverse;
use std::collections::BTreeMap;

use tamsin_protocol::{Attestation, Claim, Event, LogIndex, Millis, Publication, SiteId};
use tamsin_state::{Member, State};

use self::assembling::{Next, assemble};
use self::progress::{Pending, SiteProgress, Urgency};
use super::depot::Depot;
use super::pace::Pace;
use super::quota::{Purpose, Quotas};
use super::recovery::HeldBack;
use super::relay::{Basis, Offer, Readers, Relay};
use super::reprieves::ReprieveTimers;
use super::round::Round;
use super::settings::GRACE_MS;

/// A holder that is alive but has nothing clean to offer is withdrawn after this long. It is far
/// longer than the grace of a silent one, because withdrawing every busy site would stop all
/// serving.
pub(super) const PATIENCE_MS: Millis = 10_000;
/// How long sites have to answer when all of them are asked for a new offer.
const CALL_MS: Millis = 3 * GRACE_MS;

enum Verdict<'a> {
    Include(&'a Offer),
    /// Empty the slot, and count it clean of every pending erasure so far.
    Withdraw,
    StayEmpty,
    /// The ledger names a contribution for this slot that this hub has not been sent yet.
    Wait,
}

/// The leading hub's contributions and version. They live in memory only.
pub(super) struct Slots {
    sites: BTreeMap<SiteId, SiteProgress>,
    /// When sites were last asked for all their contributions: at a takeover or a change of model
    /// spec.
    called_at: Millis,
    next: Option<Next>,
    current: Option<Relay>,
    pub(super) depot: Depot,
    pub(super) pace: Pace,
    pub(super) round: Option<Round>,
    readers: Readers,
    /// When an erasure that earlier leaders did not clear runs out of time.
    inherited_due_at: Option<Millis>,
    /// Since when an erasure has been out of time, while there is no first version.
    late_since: Option<Millis>,
    /// Whose attestation was written last. Sites take turns.
    last_attester: SiteId,
    pub(super) held_back: HeldBack,
    pub(super) reprieves: ReprieveTimers,
}

impl Slots {
    pub(super) fn new(state: &State, now: Millis) -> Self {
        let sites = state.members().map(|(site, _)| {
            let pending = [Pending::new(state.erasures().last_erasure(site), now)].into();
            (
                site,
                SiteProgress {
                    heard_at: now,
                    pending,
                    ..SiteProgress::default()
                },
            )
        });
        let sites = sites.collect();
        Self {
            sites,
            called_at: now,
            next: None,
            current: None,
            depot: Depot::default(),
            pace: Pace::default(),
            round: None,
            readers: Readers::default(),
            inherited_due_at: None,
            late_since: None,
            last_attester: SiteId(0),
            held_back: HeldBack::default(),
            reprieves: ReprieveTimers::default(),
        }
    }

    /// Under an approved duration a holder has one lease in which to restart. After that, its erasures are
    /// fenced without it. A handover outlasts no restart, so it ends as soon as the holder is away.
    pub(super) fn end_reprieves_of_the_silent(&mut self, state: &State, now: Millis) {
        let heard_at = |site| {
            self.sites
                .get(&site)
                .map_or(0, |progress| progress.heard_at)
        };
        let patience_ms = match state.plans().serving.spec.serve_while_retraining_ms() {
            0 => state.away_after_ms(),
            _ => state.lease_ms(),
        };
        let is_gone = |site| now >= heard_at(site) + patience_ms.max(GRACE_MS);
        self.reprieves
            .end_where(now, |site| is_gone(site) || !state.belongs(site));
    }

    fn progress(&mut self, site: SiteId) -> &mut SiteProgress {
        self.sites.entry(site).or_default()
    }

    pub(super) fn current(&mut self) -> Option<&mut Relay> {
        self.current.as_mut()
    }

    /// How many hospitals a version goes to.
    pub(super) fn reader_count(&self) -> usize {
        self.readers.count()
    }

    pub(super) fn hear(&mut self, now: Millis, site: SiteId) {
        self.progress(site).heard_at = now;
    }

    pub(super) fn silence_ms(&self, now: Millis, site: SiteId) -> Millis {
        now.saturating_sub(
            self.sites
                .get(&site)
                .map_or(0, |progress| progress.heard_at),
        )
    }

    /// The hub itself was not listening for `deaf_ms`, which is no site's fault.
    pub(super) fn excuse(&mut self, now: Millis, deaf_ms: Millis) {
        self.called_at += deaf_ms;
        for progress in self.sites.values_mut() {
            // A message that had waited through the pause may have been read already.
            progress.heard_at = now.min(progress.heard_at + deaf_ms);
            progress.admitted_at = progress.admitted_at.map(|at| at + deaf_ms);
            progress
                .pending
                .iter_mut()
                .for_each(|erasure| erasure.excused_ms += deaf_ms);
        }
    }

    pub(super) fn call_for_offers(&mut self, now: Millis) {
        self.called_at = now;
    }

    pub(super) fn assign(&mut self, now: Millis, site: SiteId, log_index: LogIndex) {
        self.progress(site)
            .pending
            .push_back(Pending::new(log_index, now));
    }

    pub(super) fn admit(&mut self, now: Millis, site: SiteId) {
        self.progress(site).admitted_at = Some(now);
    }

    pub(super) fn offer(&mut self, site: SiteId, offer: Offer) {
        if let Some(round) = &mut self.round {
            round.note_offer(site, &offer);
        }
        let progress = self.progress(site);
        progress.waiting = Some(offer.made_at(progress.heard_at));
    }

    pub(super) fn attest(&mut self, site: SiteId, attestation: Attestation) {
        let progress = self.progress(site);
        match attestation.claim {
            // It says nothing of any version.
            Claim::Purged => progress.released.push(attestation),
            Claim::Retrained => progress.attestations.push(attestation),
        }
    }

    /// A new session attests all that its welcome says is owed, so nothing may be left over from
    /// the last.
    pub(super) fn begin_session(&mut self, site: SiteId) {
        self.depot.begin_session(site);
        let progress = self.progress(site);
        (
            progress.attestations,
            progress.publishing,
            progress.released,
        ) = Default::default();
    }

    /// Takes the waiting offers that the next version has room for.
    fn take_offers(&mut self, state: &State, quotas: &mut Quotas, now: Millis) {
        let mut room_bytes = self.pace.advance(now);
        let (is_fit, mut refreshes) = (fitness(state, &self.readers), Vec::new());
        for (&site, progress) in &mut self.sites {
            let has_ended_reprieves = || self.reprieves.ended_through(site, now) > 0;
            match progress.urgency(state, now, |offer| is_fit(site, offer)) {
                None => {}
                Some(Urgency::Refresh) => refreshes.push((site, progress)),
                Some(Urgency::Erasure)
                    if !has_turn(&self.pace, &self.round, now, site) && !has_ended_reprieves() => {}
                Some(Urgency::Erasure | Urgency::Immediate) => {
                    let taken_bytes = progress.take_offer(quotas, now, site, Purpose::Offer);
                    // A holder that is late for its round must not wait for the round's bytes.
                    let is_outdated =
                        |round: &Round| (progress.offer.iter()).any(|it| round.outdates(site, it));
                    if taken_bytes.is_some() && !self.round.as_ref().is_some_and(is_outdated) {
                        self.pace.use_turn(site);
                    }
                }
            }
        }
        // The round's version will replace most of those offers.
        let is_gathering = self.round.as_ref().is_some_and(|it| it.is_gathering(now));
        if room_bytes == 0 || is_gathering {
            return;
        }
        refreshes.sort_by_key(|(_, progress)| Reverse(progress.taken_at));
        let mut has_taken = false;
        while room_bytes > 0
            && let Some((site, progress)) = refreshes.pop()
        {
            if let Some(bytes) = progress.take_offer(quotas, now, site, Purpose::Refresh) {
                room_bytes = room_bytes.saturating_sub(bytes * self.readers.count());
                has_taken = true;
            }
        }
        if has_taken {
            self.pace
                .took_refreshes(now, self.readers.count(), refreshes.is_empty());
        }
    }

    /// Starts the next version if one is due, and returns the sites whose offers it threw away.
    pub(super) fn plan(
        &mut self,
        state: &State,
        quotas: &mut Quotas,
        now: Millis,
    ) -> Option<Vec<SiteId>> {
        if self.next.is_some() {
            return None;
        }
        self.readers.set(self.readers(state, now));
        let is_round_due = self.is_round_due(state, now);
        self.take_offers(state, quotas, now);
        let ends_round = is_round_due || self.is_round_mostly_taken(state);
        let spec = state.plans().serving.spec.name();
        let is_fit = fitness(state, &self.readers);
        let (mut choices, mut withheld, mut taken_in) = (Vec::new(), Vec::new(), Vec::new());
        // A cover does not name its model spec, and two specs can train the same members.
        let mut changed = (self.current.as_ref()).is_none_or(|relay| relay.spec != spec);
        for (site, member) in state.members() {
            let is_fit = |offer: &Offer| is_fit(site, offer);
            let verdict = self.judge(state, now, site, member, is_fit);
            let (offer, clean_through) = match verdict {
                Verdict::Include(offer) if self.held_back.is_at(site) => {
                    withheld.push(site);
                    (None, offer.applied)
                }
                Verdict::Include(offer) => (Some(offer), offer.applied),
                Verdict::Withdraw => (None, self.reprieves.clean_once_emptied(state, site, now)),
                Verdict::StayEmpty => (None, member.slot.clean_through),
                Verdict::Wait => return None,
            };
            assert!(
                clean_through >= member.slot.clean_through,
                "invariant 8: the log index that a slot is clean through never goes back"
            );
            let base_through = match verdict {
                Verdict::Include(offer) => offer.taken_in,
                Verdict::Withdraw => state.erasures().last_erasure(site),
                Verdict::StayEmpty | Verdict::Wait => clean_through,
            };
            taken_in.extend((base_through > clean_through).then_some((site, base_through)));
            changed |= (self.current.as_ref()).is_some_and(|relay| !relay.has(site, offer));
            changed |= clean_through != member.slot.clean_through;
            choices.push((site, member, offer, clean_through));
        }
        drop(is_fit);
        if !changed {
            self.note_taken_in(&taken_in);
            self.attesters(now)
                .for_each(|progress| progress.released.append(&mut progress.attestations));
            return None;
        }
        let (next, mut excluded) = assemble(state, spec, choices, taken_in);

        // These offers are sound, and return once nothing is held back.
        excluded.retain(|site| !withheld.contains(site));
        // An offer that is not included may have seen an erased patient, so it may not stay in
        // memory.
        excluded.retain(|&site| {
            let progress = self.progress(site);
            let clean_through = state.erasures().last_erasure(site);
            let tainted = progress
                .waiting
                .take_if(|offer| offer.taken_in < clean_through);
            let is_dropped = progress.offer.take().or(tainted).is_some();
            is_dropped && progress.waiting.is_none()
        });
        self.attesters(now)
            .for_each(|progress| progress.publishing.append(&mut progress.attestations));
        self.depot.follow(&next.relay);
        self.next = Some(Next { ends_round, ..next });
        Some(excluded)
    }

    /// Whether every holder of one entry's erasures has made an offer that is clean of them, and that
    /// is not published yet.
    pub(super) fn has_all_offers_for_an_entry(&self, state: &State) -> bool {
        let mut by_entry = BTreeMap::new();
        for (site, member) in state.members() {
            if let Some(progress) = self.sites.get(&site)
                && let Some(oldest) = progress.oldest_pending(member.slot.clean_through)
            {
                let newest = progress.waiting.as_ref().or(progress.offer.as_ref());
                let has_offered = newest.is_some_and(|offer| offer.taken_in >= oldest.log_index);
                *by_entry.entry(oldest.log_index).or_insert(true) &= has_offered;
            }
        }
        by_entry.into_values().any(|has_all| has_all)
    }

    /// The sites whose attestations need not wait for an offer's turn.
    fn attesters(&mut self, now: Millis) -> impl Iterator<Item = &mut SiteProgress> {
        let sites = self.sites.iter_mut();
        let (pace, round) = (&self.pace, &self.round);
        sites.filter_map(move |(&site, progress)| {
            let awaits_turn = progress.attests_waiting_offer() && !has_turn(pace, round, now, site);
            (!awaits_turn).then_some(progress)
        })
    }

    /// The hospitals that must be able to open an offer. Otherwise one site could keep another from
    /// serving, by making no copy of its key for it. A newcomer waits while the others hear of it.
    fn readers(&self, state: &State, now: Millis) -> Vec<SiteId> {
        let admitted_at = |site| self.sites.get(&site)?.admitted_at;
        let present = state.members().filter(|(_, member)| !member.removed);
        (present.map(|(site, _)| site))
            .filter(|&site| admitted_at(site).is_none_or(|at| now >= at + CALL_MS))
            .collect()
    }

    fn judge(
        &self,
        state: &State,
        now: Millis,
        site: SiteId,
        member: &Member,
        is_fit: impl Fn(&Offer) -> bool,
    ) -> Verdict<'_> {
        let Some(progress) = self.sites.get(&site) else {
            return Verdict::Withdraw;
        };
        let slot = member.slot;
        // This is what keeps a late retrain from bringing back what was cleared.
        let offer = progress
            .offer
            .as_ref()
            .filter(|offer| offer.applied >= slot.clean_through && is_fit(offer));
        let clean_through = offer.map_or(slot.clean_through, |offer| offer.applied);
        let taken_in = offer.map_or(slot.clean_through, |offer| offer.taken_in);
        let holds_up_ms = progress
            .oldest_pending(taken_in)
            .map(|oldest| now.saturating_sub(oldest.written_at + oldest.excused_ms));
        let silence_ms = now.saturating_sub(progress.heard_at);
        let silent = silence_ms >= GRACE_MS;

        let gone = member.removed || silence_ms >= state.away_after_ms().max(GRACE_MS);
        let patience_ms = if slot.contribution.is_some() {
            PATIENCE_MS
        } else {
            GRACE_MS
        };
        if gone
            || holds_up_ms.is_some_and(|waited_ms| silent || waited_ms >= patience_ms)
            || progress.is_out_of_time(taken_in, state, now)
            || self
                .reprieves
                .is_out_of_time(state, site, clean_through, now)
        {
            return Verdict::Withdraw;
        }
        match (offer, slot.contribution) {
            (Some(offer), _) => Verdict::Include(offer),
            (None, None) => Verdict::StayEmpty,
            (None, Some(_)) if self.can_put_off_switch(state, now) => Verdict::Wait,
            (None, Some(_)) if silent || now >= self.call_ends_at(state) => Verdict::Withdraw,
            (None, Some(_)) => Verdict::Wait,
        }
    }

    /// The next event of the version on its way: its manifests one by one, and then the version
    /// itself.
    pub(super) fn next_publishing(&mut self) -> Option<Event> {
        let next = self.next.as_mut().filter(|next| !next.is_being_written)?;
        if let Some(description) = next.descriptions.pop() {
            return Some(description);
        }
        next.is_being_written = true;
        self.sites
            .values_mut()
            .for_each(|progress| progress.released.append(&mut progress.publishing));
        Some(Event::Publish(Publication {
            name: next.relay.name,
            changes: std::mem::take(&mut next.changes),
        }))
    }

    /// The next attestation that is ready to write.
    pub(super) fn next_attestation(&mut self) -> Option<Event> {
        let ready = self
            .sites
            .iter_mut()
            .filter(|(_, progress)| !progress.released.is_empty());
        let (&site, progress) =
            ready.min_by_key(|&(&site, _)| (site <= self.last_attester, site))?;
        self.last_attester = site;
        progress
            .released
            .pop()
            .map(|attestation| Event::Attest { site, attestation })
    }

    /// How many patients the attestations name that may be written now.
    pub(super) fn attested_patients(&self) -> usize {
        let released = self.sites.values().flat_map(|it| &it.released);
        let purges = released.flat_map(|attestation| &attestation.purges);
        purges.map(|purge| purge.pseudonyms.len()).sum()
    }

    /// The version in service owes these erasures no more than their reprieves allow. From now on, only
    /// the timers of those reprieves hurry the holders.
    fn note_taken_in(&mut self, taken_in: &[(SiteId, LogIndex)]) {
        for &(site, through) in taken_in {
            let pending = &mut self.progress(site).pending;
            pending.retain(|erasure| erasure.log_index > through);
        }
    }

    /// The publication is in the ledger. Returns how many bytes of it a site lacks that has the last,
    /// and whether it ends a round.
    pub(super) fn published(&mut self, state: &State) -> (usize, bool) {
        for (site, member) in state.members() {
            self.progress(site)
                .pending
                .retain(|erasure| erasure.log_index > member.slot.clean_through);
        }
        let ends_round = self.next.as_ref().is_some_and(|next| next.ends_round);
        let round = self.round.take_if(|_| ends_round);
        let marked = round.map(Round::into_marked).unwrap_or_default();
        let relay = self.next.take().map(|next| {
            self.note_taken_in(&next.taken_in);
            next.relay
        });
        let before = self.current.take().map(|relay| Basis::Sent(relay.outline));
        self.current = relay.map(|relay| relay.published_at(state.last_index(), marked));
        let bytes = |relay: &mut Relay| relay.enclosing(&before.unwrap_or_default()).bytes;
        (self.current.as_mut().map_or(0, bytes), ends_round)
    }
}

/// Whether an offer of `site` that an erasure waits for may be taken now.
fn has_turn(pace: &Pace, round: &Option<Round>, now: Millis, site: SiteId) -> bool {
    pace.has_turn(site) && !round.as_ref().is_some_and(|it| it.holds_back(now, site))
}

/// Tells whether a version may have an offer of a site.
fn fitness(state: &State, readers: &Readers) -> impl Fn(SiteId, &Offer) -> bool {
    let plan = &state.plans().serving;
    let present = state.members().filter(|(_, member)| !member.removed);
    let (spec, present) = (plan.spec.name(), present.count());
    move |site, offer| {
        // A hospital's share shrinks when another joins, once it has had time to hear of that.
        let sharers = match readers.has(site) {
            true => readers.count(),
            false => present,
        };
        offer.manifest.spec == spec
            && plan.budget.among(sharers).spend(offer.cost).is_ok()
            && offer.reaches(site, readers)
    }
}
