//! Which contributions make the next version, and when a holder has kept an erasure waiting too long.

use std::collections::{BTreeMap, VecDeque};
use std::sync::Arc;

use super::GRACE_MS;
use super::quota::{OVERHEAD_BYTES, Priority, Quotas};
use crate::{
    Attestation, Contribution, Digest, Event, Member, Millis, Part, Position, Publication, Recipe,
    SeatChange, SiteId, State, Version, encoded_bytes,
};

/// Versions that clear no erasure are at least this far apart.
const REFRESH_MS: Millis = 250;
/// A holder that is alive but has nothing clean to offer is withdrawn after this long. It is far
/// longer than the grace of a silent one, because withdrawing every busy site would stop all serving.
const PATIENCE_MS: Millis = 10_000;

/// Contributions to merge.
#[derive(Debug)]
pub struct Merge {
    /// To be handed back with the result.
    pub id: Position,
    /// What trained them.
    pub recipe: Recipe,
    /// In order of site.
    pub contributions: Vec<Arc<Contribution>>,
}

struct Offer {
    applied: Position,
    name: Digest,
    contribution: Arc<Contribution>,
}

#[derive(Default)]
struct Bench {
    heard_at: Millis,
    offer: Option<Offer>,
    /// A newer offer, whose manifest the site's quota has yet to pay for.
    unpaid: Option<Offer>,
    rejected: bool,
    /// The site's duties that its seat is not yet clean of, with when each was written.
    duties: VecDeque<(Position, Millis)>,
    /// Held back until the offers that came before them are published, so that by the time an
    /// erasure is complete, its retrained shard is in a version.
    attestations: Vec<Attestation>,
    /// Those that wait for the version on its way.
    publishing: Vec<Attestation>,
    /// Those that wait for nothing any more.
    released: Vec<Attestation>,
}

enum Verdict<'a> {
    Seat(&'a Offer),
    /// Empty the seat, and count it clean of every duty so far.
    Withdraw,
    StayEmpty,
    /// The ledger seats a contribution that this hub has not been sent yet.
    Wait,
}

enum Step {
    Merging,
    Merged,
    Writing,
}

/// A version on its way to the ledger.
struct Next {
    id: Position,
    step: Step,
    changes: Vec<SeatChange>,
    version: Version,
    /// The manifests that are not in the ledger yet.
    descriptions: Vec<Event>,
}

/// The leading hub's contributions and version. They live in memory only.
pub(super) struct Seats {
    benches: BTreeMap<SiteId, Bench>,
    /// When sites were last asked for all their contributions: at a takeover or a change of recipe.
    called_at: Millis,
    planned_at: Millis,
    next: Option<Next>,
    current: Option<Version>,
    /// Whose attestation was written last. Sites take turns.
    last_attester: SiteId,
}

impl Seats {
    pub(super) fn new(state: &State, now: Millis) -> Self {
        let benches = state.members().map(|(site, _)| {
            let duties = [(state.erasures().last_duty(site), now)].into();
            (site, Bench { heard_at: now, duties, ..Bench::default() })
        });
        let benches = benches.collect();
        Self { benches, called_at: now, planned_at: 0, next: None, current: None, last_attester: SiteId(0) }
    }

    fn bench(&mut self, site: SiteId) -> &mut Bench {
        self.benches.entry(site).or_default()
    }

    pub(super) fn current(&self) -> Option<&Version> {
        self.current.as_ref()
    }

    pub(super) fn hear(&mut self, now: Millis, site: SiteId) {
        self.bench(site).heard_at = now;
    }

    pub(super) fn silence_ms(&self, now: Millis, site: SiteId) -> Millis {
        now.saturating_sub(self.benches.get(&site).map_or(0, |bench| bench.heard_at))
    }

    /// The hub itself was not listening for `deaf_ms`, which is no site's fault.
    pub(super) fn excuse(&mut self, deaf_ms: Millis) {
        self.called_at += deaf_ms;
        for bench in self.benches.values_mut() {
            bench.heard_at += deaf_ms;
            bench.duties.iter_mut().for_each(|(_, written_at)| *written_at += deaf_ms);
        }
    }

    pub(super) fn call_for_offers(&mut self, now: Millis) {
        self.called_at = now;
    }

    pub(super) fn assign(&mut self, now: Millis, site: SiteId, position: Position) {
        self.bench(site).duties.push_back((position, now));
    }

    pub(super) fn offer(&mut self, site: SiteId, applied: Position, contribution: Arc<Contribution>) {
        let bench = self.bench(site);
        bench.unpaid = Some(Offer { applied, name: contribution.name(site), contribution });
        bench.rejected = false;
    }

    pub(super) fn reject(&mut self, site: SiteId) {
        let bench = self.bench(site);
        (bench.offer, bench.unpaid, bench.rejected) = (None, None, true);
    }

    pub(super) fn attest(&mut self, site: SiteId, attestation: Attestation) {
        self.bench(site).attestations.push(attestation);
    }

    /// A new session attests all that its welcome says is owed, so nothing may be left over from the last.
    pub(super) fn forget_attestations(&mut self, site: SiteId) {
        let bench = self.bench(site);
        (bench.attestations, bench.publishing, bench.released) = Default::default();
    }

    /// A site that is over its quota keeps its last offer, or loses its seat if an erasure will wait no longer.
    fn pay_for_offers(&mut self, quotas: &mut Quotas, now: Millis) {
        for (&site, bench) in &mut self.benches {
            let bytes = |offer: &Offer| encoded_bytes(&offer.contribution.manifest) + 2 * OVERHEAD_BYTES;
            if let Some(offer) =
                bench.unpaid.take_if(|offer| quotas.spend(now, site, bytes(offer), Priority::Ordinary))
            {
                bench.offer = Some(offer);
            }
        }
    }

    /// Starts the next version if one is due. Also returns the sites whose offers were thrown away.
    pub(super) fn plan(
        &mut self,
        state: &State,
        quotas: &mut Quotas,
        now: Millis,
    ) -> Option<(Merge, Vec<SiteId>)> {
        if self.next.is_some() {
            return None;
        }
        self.pay_for_offers(quotas, now);
        let recipe = &state.courses().serving.recipe;
        let recipe_name = recipe.name();
        let mut seating = Vec::new();
        let (mut changed, mut urgent) = (self.current.is_none(), false);
        for (site, member) in state.members() {
            let (offer, clean_through) = match self.judge(state, now, recipe_name, site, member) {
                Verdict::Seat(offer) => (Some(offer), offer.applied),
                Verdict::Withdraw => (None, state.erasures().last_duty(site)),
                Verdict::StayEmpty => (None, member.seat.clean_through),
                Verdict::Wait => return None,
            };
            changed |= offer.map(|offer| offer.name) != member.seat.contribution;
            urgent |= clean_through != member.seat.clean_through;
            seating.push((site, member, offer, clean_through));
        }
        if !changed && !urgent {
            self.benches.values_mut().for_each(|bench| bench.released.append(&mut bench.attestations));
            return None;
        }
        urgent |= self.benches.values().any(|bench| !bench.attestations.is_empty());
        if !urgent && now < self.planned_at + REFRESH_MS {
            return None;
        }

        let mut version = Version::empty(recipe_name);
        let (mut changes, mut contributions, mut names, mut unseated) = (vec![], vec![], vec![], vec![]);
        let mut descriptions = Vec::new();
        for (site, member, offer, clean_through) in seating {
            let contribution = offer.map(|offer| (offer.name, &offer.contribution.manifest));
            let change @ SeatChange { seat, .. } =
                SeatChange::new(site, member.seat, clean_through, contribution);
            if !member.removed {
                version.shards_total += seat.shards;
                version.rows_held = version.rows_held.saturating_add(seat.rows_held);
            }
            if seat != member.seat {
                changes.push(change);
                let manifest = contribution.map(|(_, manifest)| manifest.clone());
                descriptions.extend(manifest.map(|manifest| Event::Describe { site, manifest }));
            }
            let Some(Offer { name, contribution, .. }) = offer else {
                unseated.push(site);
                continue;
            };
            let manifest = &contribution.manifest;
            version.shards_serving += manifest.shards.iter().filter(|head| head.slices > 0).count() as u32;
            version.rows_serving = version.rows_serving.saturating_add(manifest.rows_serving);
            names.extend(name.0);
            contributions.push(Arc::clone(contribution));
        }
        version.name = Digest::of("tamsin version 1", &[&recipe_name.0, &names]);

        // An offer that is not seated may have seen an erased patient, so it may not stay in memory.
        unseated.retain(|&site| {
            let bench = self.bench(site);
            let clean_through = state.erasures().last_duty(site);
            let tainted = bench.unpaid.take_if(|offer| offer.applied < clean_through);
            bench.offer.take().or(tainted).is_some() && bench.unpaid.is_none()
        });
        let id = state.position();
        self.benches.values_mut().for_each(|bench| bench.publishing.append(&mut bench.attestations));
        self.next = Some(Next { id, step: Step::Merging, changes, version, descriptions });
        self.planned_at = now;
        Some((Merge { id, recipe: recipe.clone(), contributions }, unseated))
    }

    fn judge(
        &self,
        state: &State,
        now: Millis,
        recipe: Digest,
        site: SiteId,
        member: &Member,
    ) -> Verdict<'_> {
        let Some(bench) = self.benches.get(&site) else { return Verdict::Withdraw };
        let seat = member.seat;
        // This is what keeps a late retrain from bringing back what was cleared.
        let offer = bench.offer.as_ref().filter(|offer| {
            offer.applied >= seat.clean_through && offer.contribution.manifest.recipe == recipe
        });
        let clean_through = offer.map_or(seat.clean_through, |offer| offer.applied);
        let oldest_duty = bench.duties.iter().find(|&&(position, _)| position > clean_through);
        let holds_up_ms = oldest_duty.map(|&(_, written_at)| now.saturating_sub(written_at));
        let silence_ms = now.saturating_sub(bench.heard_at);
        let silent = silence_ms >= GRACE_MS;

        let gone = member.removed || bench.rejected || silence_ms >= state.lease_ms().max(GRACE_MS);
        let patience_ms = if seat.contribution.is_some() { PATIENCE_MS } else { GRACE_MS };
        if gone || holds_up_ms.is_some_and(|waited_ms| silent || waited_ms >= patience_ms) {
            return Verdict::Withdraw;
        }
        match (offer, seat.contribution) {
            (Some(offer), _) => Verdict::Seat(offer),
            (None, None) => Verdict::StayEmpty,
            (None, Some(_)) if silent || now >= self.called_at + 3 * GRACE_MS => Verdict::Withdraw,
            (None, Some(_)) => Verdict::Wait,
        }
    }

    pub(super) fn merged(&mut self, id: Position, parts: Vec<Part>) {
        if let Some(next @ Next { step: Step::Merging, .. }) = &mut self.next
            && next.id == id
        {
            (next.version.parts, next.step) = (parts, Step::Merged);
        }
    }

    /// The next event of a version that is merged: its manifests one by one, and then the version itself.
    pub(super) fn next_publishing(&mut self) -> Option<Event> {
        let next = self.next.as_mut().filter(|next| matches!(next.step, Step::Merged))?;
        if let Some(description) = next.descriptions.pop() {
            return Some(description);
        }
        next.step = Step::Writing;
        self.benches.values_mut().for_each(|bench| bench.released.append(&mut bench.publishing));
        Some(Event::Publish(Publication {
            name: next.version.name,
            changes: std::mem::take(&mut next.changes),
        }))
    }

    /// The next attestation that is ready to write.
    pub(super) fn next_attestation(&mut self) -> Option<Event> {
        let ready = self.benches.iter_mut().filter(|(_, bench)| !bench.released.is_empty());
        let (&site, bench) = ready.min_by_key(|&(&site, _)| (site <= self.last_attester, site))?;
        self.last_attester = site;
        bench.released.pop().map(|attestation| Event::Attest { site, attestation })
    }

    /// The publication is in the ledger.
    pub(super) fn published(&mut self, state: &State) {
        self.current = self.next.take().map(|next| Version { position: state.position(), ..next.version });
        for (site, member) in state.members() {
            self.bench(site).duties.retain(|&(position, _)| position > member.seat.clean_through);
        }
    }
}

impl Version {
    fn empty(recipe: Digest) -> Self {
        Self {
            position: 0,
            name: Digest::default(),
            recipe,
            shards_serving: 0,
            shards_total: 0,
            rows_serving: 0,
            rows_held: 0,
            parts: Vec::new(),
        }
    }
}
