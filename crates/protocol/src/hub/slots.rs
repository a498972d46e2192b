//! Which contributions make the next version, and when a holder has kept an erasure waiting too
//! long.

use std::collections::{BTreeMap, VecDeque};
use std::sync::Arc;

use super::pace::Pace;
use super::quota::{OVERHEAD_BYTES, Priority, Quotas};
use super::recovery::HeldBack;
use super::relay::{Keyrings, Offer, Place, Relay};
use super::settings::GRACE_MS;
use crate::{
    Attestation, Claim, Digest, Event, LogIndex, Member, Millis, Part, Publication, SiteId,
    SlotChange, State, encoded_bytes,
};

/// Versions that clear no erasure are at least this far apart.
const REFRESH_MS: Millis = 250;
/// A holder that is alive but has nothing clean to offer is withdrawn after this long. It is far
/// longer than the grace of a silent one, because withdrawing every busy site would stop all
/// serving.
pub(super) const PATIENCE_MS: Millis = 10_000;
/// How long sites have to answer when all of them are asked for a new offer.
const CALL_MS: Millis = 3 * GRACE_MS;
/// An erasure that no version is clean of is *overdue* once it is this many leases old. Nothing then
/// keeps leases alive around a large message any more, so that buys one more lease at most.
const OVERDUE_LEASES: Millis = 2;

/// How long leases may go on covering a patient whose erasure has been accepted.
fn time_limit_ms(state: &State) -> Millis {
    OVERDUE_LEASES * state.lease_ms() + GRACE_MS
}

#[derive(Clone, Copy)]
struct Pending {
    log_index: LogIndex,
    written_at: Millis,
    /// For how much of the time since then the hub was not listening. That is not held against the
    /// site, but it does not lengthen the patient's wait either.
    excused_ms: Millis,
}

impl Pending {
    fn new(log_index: LogIndex, written_at: Millis) -> Self {
        Self {
            log_index,
            written_at,
            excused_ms: 0,
        }
    }
}

#[derive(Default)]
struct SiteProgress {
    heard_at: Millis,
    offer: Option<Offer>,
    /// A newer offer that waits for room on the links, and since when the site has had one.
    queued: Option<(Offer, Millis)>,
    /// A still newer offer, whose manifest the site's quota has yet to pay for.
    unpaid: Option<Offer>,
    /// When it joined, if that was under this leader.
    admitted_at: Option<Millis>,
    /// The site's pending erasures that its slot is not yet clean of.
    pending: VecDeque<Pending>,
    /// Held back until the offers that came before them are published, so that by the time an
    /// erasure is complete, its retrained shard is in a version.
    attestations: Vec<Attestation>,
    /// Those that wait for the version on its way.
    publishing: Vec<Attestation>,
    /// Those that wait for nothing any more.
    released: Vec<Attestation>,
}

impl SiteProgress {
    /// The oldest of the site's pending erasures after `clean_through`.
    fn oldest_pending(&self, clean_through: LogIndex) -> Option<&Pending> {
        let mut pending = self.pending.iter();
        pending.find(|erasure| erasure.log_index > clean_through)
    }

    /// Whether an erasure after `clean_through` has been overdue for a whole grace. The next version
    /// must then be clean of it, whatever the holder or its offer is waiting for.
    fn is_out_of_time(&self, clean_through: LogIndex, state: &State, now: Millis) -> bool {
        self.oldest_pending(clean_through)
            .is_some_and(|oldest| now >= oldest.written_at + time_limit_ms(state))
    }
}

enum Verdict<'a> {
    Include(&'a Offer),
    /// Empty the slot, and count it clean of every pending erasure so far.
    Withdraw,
    /// Empty the slot, and count it clean only as far as the queued offer is, so that the offer keeps
    /// its place in the queue.
    AwaitTurn(LogIndex),
    StayEmpty,
    /// The ledger names a contribution for this slot that this hub has not been sent yet.
    Wait,
}

/// A version on its way to the ledger.
struct Next {
    is_being_written: bool,
    changes: Vec<SlotChange>,
    relay: Relay,
    /// The manifests that are not in the ledger yet.
    descriptions: Vec<Event>,
    /// If its parts were sent ahead: whose offer they are, and when.
    ahead: Option<(SiteId, Millis)>,
}

/// The leading hub's contributions and version. They live in memory only.
pub(super) struct Slots {
    sites: BTreeMap<SiteId, SiteProgress>,
    /// When sites were last asked for all their contributions: at a takeover or a change of model
    /// spec.
    called_at: Millis,
    planned_at: Millis,
    next: Option<Next>,
    current: Option<Relay>,
    pub(super) pace: Pace,
    /// The site whose offer was last taken, if that did not fit even by itself.
    oversized: Option<SiteId>,
    /// Whose attestation was written last. Sites take turns.
    last_attester: SiteId,
    pub(super) held_back: HeldBack,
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
            planned_at: 0,
            next: None,
            current: None,
            pace: Pace::new(now),
            oversized: None,
            last_attester: SiteId(0),
            held_back: HeldBack::default(),
        }
    }

    fn progress(&mut self, site: SiteId) -> &mut SiteProgress {
        self.sites.entry(site).or_default()
    }

    pub(super) fn current(&self) -> Option<&Relay> {
        self.current.as_ref()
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
    pub(super) fn excuse(&mut self, deaf_ms: Millis) {
        self.called_at += deaf_ms;
        for progress in self.sites.values_mut() {
            progress.heard_at += deaf_ms;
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
        self.progress(site).unpaid = Some(offer);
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
    pub(super) fn forget_attestations(&mut self, site: SiteId) {
        let progress = self.progress(site);
        (
            progress.attestations,
            progress.publishing,
            progress.released,
        ) = Default::default();
    }

    /// A site that is over its quota keeps its last offer, or loses its slot if an erasure will
    /// wait no longer.
    fn pay_for_offers(&mut self, quotas: &mut Quotas, now: Millis) {
        for (&site, progress) in &mut self.sites {
            let bytes =
                |offer: &Offer| encoded_bytes(&offer.contribution.manifest) + 2 * OVERHEAD_BYTES;
            if let Some(offer) = progress
                .unpaid
                .take_if(|offer| quotas.spend(now, site, bytes(offer), Priority::Ordinary))
            {
                let since = progress.queued.take().map_or(now, |(_, since)| since);
                progress.queued = Some((offer, since));
            }
        }
    }

    /// Takes as many queued offers as the links have room for, the longest waiting first. One that
    /// no version can be made without is taken regardless, and so are a few small ones that are out of
    /// time.
    fn take_queued(&mut self, state: &State, now: Millis, is_fit: impl Fn(SiteId, &Offer) -> bool) {
        let mut queue: Vec<_> = (self.sites.iter_mut())
            .filter_map(|(&site, progress)| Some((progress.queued.as_ref()?.1, site, progress)))
            .collect();
        queue.sort_by_key(|&(since, site, _)| (since, site));
        let (mut has_room, mut spare_bytes) = (true, self.pace.allowance_bytes());
        for (_, site, progress) in queue {
            let slot = state.member(site).map(|member| member.slot);
            let slot = slot.filter(|slot| slot.contribution.is_some());
            let before = progress.offer.as_ref();
            let is_needed = slot.is_some() && before.is_none_or(|before| !is_fit(site, before));
            let is_out_of_time =
                slot.is_some_and(|slot| progress.is_out_of_time(slot.clean_through, state, now));
            let taken = progress.queued.take_if(|(offer, _)| {
                if is_needed {
                    return true;
                }
                let bytes = offer.bytes_since(before);
                has_room = has_room && self.pace.take(now, bytes);
                if has_room {
                    self.oversized = self.pace.is_oversized().then_some(site);
                    return true;
                }
                // The pace is not told of these bytes, or they would put off the next offer's turn.
                let goes_anyway = is_out_of_time && bytes <= spare_bytes;
                spare_bytes -= if goes_anyway { bytes } else { 0 };
                goes_anyway
            });
            if let Some((offer, _)) = taken {
                progress.offer = Some(offer);
            }
        }
    }

    /// Starts the next version if one is due, and returns the sites whose offers it threw away.
    pub(super) fn plan(
        &mut self,
        state: &State,
        quotas: &mut Quotas,
        now: Millis,
    ) -> Option<Vec<SiteId>> {
        self.pace.measure(now, state.lease_ms());
        if self.next.is_some() {
            return None;
        }
        self.pay_for_offers(quotas, now);
        let (spec, readers) = (state.plans().serving.spec.name(), self.readers(state, now));
        let present = state
            .members()
            .filter(|(_, member)| !member.removed)
            .count();
        let is_fit = |site, offer: &Offer| {
            // A hospital's share shrinks when another joins, once it has had time to hear of that.
            let sharers = if readers.contains(&site) {
                readers.len()
            } else {
                present
            };
            let budget = state.plans().serving.budget.among(sharers);
            offer.contribution.manifest.spec == spec
                && budget.spend(offer.cost()).is_ok()
                && (readers.iter()).all(|&it| it == site || offer.keyring.reaches(it))
        };
        self.take_queued(state, now, is_fit);
        let (mut choices, mut withheld) = (Vec::new(), Vec::new());
        // A cover does not name its model spec, and two specs can train the same members.
        let mut changed = (self.current.as_ref()).is_none_or(|relay| relay.version.spec != spec);
        let mut urgent = false;
        for (site, member) in state.members() {
            let is_fit = |offer: &Offer| is_fit(site, offer);
            let (offer, clean_through) = match self.judge(state, now, site, member, is_fit) {
                Verdict::Include(offer) if self.held_back.is_at(site) => {
                    withheld.push(site);
                    (None, offer.applied)
                }
                Verdict::Include(offer) => (Some(offer), offer.applied),
                Verdict::Withdraw => (None, state.erasures().last_erasure(site)),
                Verdict::AwaitTurn(applied) => (None, applied),
                Verdict::StayEmpty => (None, member.slot.clean_through),
                Verdict::Wait => return None,
            };
            assert!(
                clean_through >= member.slot.clean_through,
                "invariant 8: the log index that a slot is clean through never goes back"
            );
            changed |= (self.current.as_ref()).is_some_and(|relay| !relay.has(site, offer));
            urgent |= clean_through != member.slot.clean_through;
            choices.push((site, member, offer, clean_through));
        }
        if !changed && !urgent {
            // What was taken is in no version, so it takes no room.
            self.pace.forget_taken();
            self.unqueued()
                .for_each(|progress| progress.released.append(&mut progress.attestations));
            return None;
        }
        urgent |= (self.sites.values()).any(|progress| {
            // An offer that waits for room should not wait for the clock as well.
            progress.queued.is_some() || !progress.attestations.is_empty()
        });
        if !urgent && now < self.planned_at + REFRESH_MS {
            return None;
        }

        let cleared = choices.iter().map(|&(site, .., through)| (site, through));
        let cleared: BTreeMap<SiteId, LogIndex> = cleared.collect();
        let (next, mut excluded) = assemble(spec, choices);

        // These offers are sound, and return once nothing is held back.
        excluded.retain(|site| !withheld.contains(site));
        // An offer that is not included may have seen an erased patient, so it may not stay in
        // memory.
        excluded.retain(|&site| {
            let progress = self.progress(site);
            let clean_through = state.erasures().last_erasure(site);
            let tainted = progress
                .unpaid
                .take_if(|offer| offer.applied < clean_through);
            // A queued offer is as good as an included one, until its slot is cleared past it. The
            // site then owes an offer for the later erasure, and needs no new session to make it.
            (progress.queued).take_if(|(offer, _)| offer.applied < cleared[&site]);
            let is_dropped = progress.offer.take().or(tainted).is_some();
            is_dropped && progress.unpaid.is_none() && progress.queued.is_none()
        });
        self.unqueued()
            .for_each(|progress| progress.publishing.append(&mut progress.attestations));
        self.next = Some(next);
        self.planned_at = now;
        Some(excluded)
    }

    /// The parts of the version that was just planned, if they should cross the links before it is
    /// published. Publishing it would end the renewals of the older version's lease, and the parts
    /// may take longer than that has left.
    pub(super) fn send_ahead(&mut self, state: &State, now: Millis) -> Option<Arc<[Part]>> {
        let site = (self.oversized.take())
            .filter(|&site| self.pace.is_oversized() && self.may_wait_for(site, state, now))?;
        let next = self.next.as_mut()?;
        let raises_watermark = next.changes.iter().any(|change| {
            let before = state.member(change.site);
            before.is_some_and(|member| member.slot.clean_through < change.slot.clean_through)
        });
        raises_watermark.then(|| {
            next.ahead = Some((site, now));
            self.pace.sent(now);
            Arc::clone(&next.relay.version.parts)
        })
    }

    /// An erasure waits for a site's large offer only if that site is its holder, so no other site
    /// may have one pending.
    fn may_wait_for(&self, site: SiteId, state: &State, now: Millis) -> bool {
        !self.has_overdue(state, now) && self.uncleared(state).all(|(holder, _)| holder == site)
    }

    /// Whether the version in service has a patient whose erasure is overdue, or may be held back.
    pub(super) fn has_overdue(&self, state: &State, now: Millis) -> bool {
        let is_overdue = |(_, written_at)| now >= written_at + OVERDUE_LEASES * state.lease_ms();
        self.uncleared(state).any(is_overdue) || !self.held_back.is_empty()
    }

    /// Whether an erasure has run out of time while this leader has yet to make its first version.
    /// Only the wall clock spans a change of leader. If that is wrong, leases end sooner or later than
    /// they should, and no fence depends on it.
    pub(super) fn is_late_with_first_version(&self, state: &State, wall_ms: u64) -> bool {
        self.current.is_none()
            && (state.erasures().oldest_uncleared())
                .and_then(|log_index| state.time_ms(log_index))
                .is_some_and(|written_ms| {
                    wall_ms >= written_ms.saturating_add(time_limit_ms(state))
                })
    }

    /// The sites whose slots are not clean of every erasure, and when the oldest of those was written.
    fn uncleared(&self, state: &State) -> impl Iterator<Item = (SiteId, Millis)> {
        state.members().filter_map(|(site, member)| {
            let progress = self.sites.get(&site)?;
            let oldest = progress.oldest_pending(member.slot.clean_through)?;
            Some((site, oldest.written_at))
        })
    }

    /// The sites whose attestations follow no offer that is still queued.
    fn unqueued(&mut self) -> impl Iterator<Item = &mut SiteProgress> {
        let sites = self.sites.values_mut();
        sites.filter(|progress| progress.queued.is_none())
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
        // Time spent in the hub's queue is not held against the site, until it is out of time.
        let queued = progress.queued.as_ref();
        let offered_through = clean_through.max(queued.map_or(0, |(offer, _)| offer.applied));
        let holds_up_ms = (progress.oldest_pending(offered_through))
            .map(|oldest| now.saturating_sub(oldest.written_at + oldest.excused_ms));
        let silence_ms = now.saturating_sub(progress.heard_at);
        let silent = silence_ms >= GRACE_MS;

        let gone = member.removed || silence_ms >= state.lease_ms().max(GRACE_MS);
        let patience_ms = if slot.contribution.is_some() {
            PATIENCE_MS
        } else {
            GRACE_MS
        };
        if gone
            || holds_up_ms.is_some_and(|waited_ms| silent || waited_ms >= patience_ms)
            || progress.is_out_of_time(offered_through, state, now)
        {
            return Verdict::Withdraw;
        }
        if progress.is_out_of_time(clean_through, state, now) {
            return Verdict::AwaitTurn(offered_through);
        }
        // A new leader's welcomes, and the answers to them, all cross its links at once.
        let call_ms = match self.current {
            Some(_) => CALL_MS,
            None => (2 * state.lease_ms()).clamp(CALL_MS, PATIENCE_MS),
        };
        match (offer, slot.contribution) {
            (Some(offer), _) => Verdict::Include(offer),
            (None, None) => Verdict::StayEmpty,
            (None, Some(_)) if silent || now >= self.called_at + call_ms => Verdict::Withdraw,
            (None, Some(_)) => Verdict::Wait,
        }
    }

    /// The next event of the version on its way: its manifests one by one, and then the version
    /// itself.
    pub(super) fn next_publishing(&mut self, state: &State, now: Millis) -> Option<Event> {
        // At the moment of sending, the links have yet to say that they are busy.
        let awaits_parts = self.next.as_ref()?.ahead.is_some_and(|(site, sent_at)| {
            (now == sent_at || self.pace.is_relaying) && self.may_wait_for(site, state, now)
        });
        let next = self.next.as_mut().filter(|next| !next.is_being_written)?;
        if let Some(description) = next.descriptions.pop() {
            return Some(description);
        }
        if awaits_parts {
            return None;
        }
        next.is_being_written = true;
        self.sites
            .values_mut()
            .for_each(|progress| progress.released.append(&mut progress.publishing));
        Some(Event::Publish(Publication {
            name: next.relay.version.name,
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

    /// The publication is in the ledger. Returns the keyrings that are new in it.
    pub(super) fn published(&mut self, state: &State, now: Millis) -> Keyrings {
        self.pace.sent(now);
        for (site, member) in state.members() {
            self.progress(site)
                .pending
                .retain(|erasure| erasure.log_index > member.slot.clean_through);
        }
        let before = self.current.take();
        let Some(Next { mut relay, .. }) = self.next.take() else {
            return Keyrings::new();
        };
        relay.version.log_index = state.last_index();
        self.current.insert(relay).keyrings_since(before.as_ref())
    }
}

/// One site's part in the next version: its offer, if that is included, and the log index that its
/// slot is then clean through.
type Choice<'a> = (SiteId, &'a Member, Option<&'a Offer>, LogIndex);

/// The version that `choices` make, and the sites left out of it.
fn assemble(spec: Digest, choices: Vec<Choice>) -> (Next, Vec<SiteId>) {
    let (mut changes, mut descriptions, mut slots, mut excluded) = (vec![], vec![], vec![], vec![]);
    for (site, member, offer, clean_through) in choices {
        let contribution = offer.map(|offer| (offer.name, &offer.contribution.manifest));
        let change = SlotChange::new(site, member.slot, clean_through, contribution);
        slots.extend((!member.removed).then_some(Place {
            site,
            slot: change.slot,
            offer,
            has_patients: !member.roster.is_empty(),
        }));
        excluded.extend(offer.is_none().then_some(site));
        if change.slot != member.slot {
            changes.push(change);
            let manifest = contribution.map(|(_, manifest)| manifest.clone());
            descriptions.extend(manifest.map(|manifest| Event::Describe { site, manifest }));
        }
    }
    let next = Next {
        is_being_written: false,
        changes,
        relay: Relay::new(spec, &slots),
        descriptions,
        ahead: None,
    };
    (next, excluded)
}
