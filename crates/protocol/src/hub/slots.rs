//! Which contributions make the next version, and when a holder has kept an erasure waiting too
//! long.

use std::collections::{BTreeMap, VecDeque};
use std::sync::Arc;

use super::quota::{OVERHEAD_BYTES, Priority, Quotas};
use super::settings::GRACE_MS;
use crate::{
    Attestation, Contribution, Digest, Event, LogIndex, Member, Millis, ModelSpec, Part,
    Publication, SiteId, SlotChange, State, Version, encoded_bytes,
};

/// Versions that clear no erasure are at least this far apart.
const REFRESH_MS: Millis = 250;
/// A holder that is alive but has nothing clean to offer is withdrawn after this long. It is far
/// longer than the grace of a silent one, because withdrawing every busy site would stop all
/// serving.
const PATIENCE_MS: Millis = 10_000;

/// Contributions to merge.
#[derive(Debug)]
pub struct Merge {
    /// To be handed back with the result.
    pub id: LogIndex,
    /// What trained them.
    pub spec: ModelSpec,
    /// In order of site.
    pub contributions: Vec<Arc<Contribution>>,
}

struct Offer {
    applied: LogIndex,
    name: Digest,
    contribution: Arc<Contribution>,
}

#[derive(Default)]
struct SiteProgress {
    heard_at: Millis,
    offer: Option<Offer>,
    /// A newer offer, whose manifest the site's quota has yet to pay for.
    unpaid: Option<Offer>,
    rejected: bool,
    /// The site's pending erasures that its slot is not yet clean of, with when each was written.
    pending: VecDeque<(LogIndex, Millis)>,
    /// Held back until the offers that came before them are published, so that by the time an
    /// erasure is complete, its retrained shard is in a version.
    attestations: Vec<Attestation>,
    /// Those that wait for the version on its way.
    publishing: Vec<Attestation>,
    /// Those that wait for nothing any more.
    released: Vec<Attestation>,
}

enum Verdict<'a> {
    Include(&'a Offer),
    /// Empty the slot, and count it clean of every pending erasure so far.
    Withdraw,
    StayEmpty,
    /// The ledger names a contribution for this slot that this hub has not been sent yet.
    Wait,
}

enum Step {
    Merging,
    Merged,
    Writing,
}

/// A version on its way to the ledger.
struct Next {
    id: LogIndex,
    step: Step,
    changes: Vec<SlotChange>,
    version: Version,
    /// The manifests that are not in the ledger yet.
    descriptions: Vec<Event>,
}

/// The leading hub's contributions and version. They live in memory only.
pub(super) struct Slots {
    sites: BTreeMap<SiteId, SiteProgress>,
    /// When sites were last asked for all their contributions: at a takeover or a change of model
    /// spec.
    called_at: Millis,
    planned_at: Millis,
    next: Option<Next>,
    current: Option<Version>,
    /// Whose attestation was written last. Sites take turns.
    last_attester: SiteId,
}

impl Slots {
    pub(super) fn new(state: &State, now: Millis) -> Self {
        let sites = state.members().map(|(site, _)| {
            let pending = [(state.erasures().last_erasure(site), now)].into();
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
            last_attester: SiteId(0),
        }
    }

    fn progress(&mut self, site: SiteId) -> &mut SiteProgress {
        self.sites.entry(site).or_default()
    }

    pub(super) fn current(&self) -> Option<&Version> {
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
            progress
                .pending
                .iter_mut()
                .for_each(|(_, written_at)| *written_at += deaf_ms);
        }
    }

    pub(super) fn call_for_offers(&mut self, now: Millis) {
        self.called_at = now;
    }

    pub(super) fn assign(&mut self, now: Millis, site: SiteId, log_index: LogIndex) {
        self.progress(site).pending.push_back((log_index, now));
    }

    pub(super) fn offer(
        &mut self,
        site: SiteId,
        applied: LogIndex,
        contribution: Arc<Contribution>,
    ) {
        let progress = self.progress(site);
        progress.unpaid = Some(Offer {
            applied,
            name: contribution.name(site),
            contribution,
        });
        progress.rejected = false;
    }

    pub(super) fn reject(&mut self, site: SiteId) {
        let progress = self.progress(site);
        (progress.offer, progress.unpaid, progress.rejected) = (None, None, true);
    }

    pub(super) fn attest(&mut self, site: SiteId, attestation: Attestation) {
        self.progress(site).attestations.push(attestation);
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
                progress.offer = Some(offer);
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
        let spec = &state.plans().serving.spec;
        let spec_name = spec.name();
        let mut choices = Vec::new();
        let (mut changed, mut urgent) = (self.current.is_none(), false);
        for (site, member) in state.members() {
            let (offer, clean_through) = match self.judge(state, now, spec_name, site, member) {
                Verdict::Include(offer) => (Some(offer), offer.applied),
                Verdict::Withdraw => (None, state.erasures().last_erasure(site)),
                Verdict::StayEmpty => (None, member.slot.clean_through),
                Verdict::Wait => return None,
            };
            assert!(
                clean_through >= member.slot.clean_through,
                "invariant 8: the log index that a slot is clean through never goes back"
            );
            changed |= offer.map(|offer| offer.name) != member.slot.contribution;
            urgent |= clean_through != member.slot.clean_through;
            choices.push((site, member, offer, clean_through));
        }
        if !changed && !urgent {
            self.sites
                .values_mut()
                .for_each(|progress| progress.released.append(&mut progress.attestations));
            return None;
        }
        urgent |= self
            .sites
            .values()
            .any(|progress| !progress.attestations.is_empty());
        if !urgent && now < self.planned_at + REFRESH_MS {
            return None;
        }

        let (next, contributions, mut excluded) = assemble(state.last_index(), spec_name, choices);

        // An offer that is not included may have seen an erased patient, so it may not stay in
        // memory.
        excluded.retain(|&site| {
            let progress = self.progress(site);
            let clean_through = state.erasures().last_erasure(site);
            let tainted = progress
                .unpaid
                .take_if(|offer| offer.applied < clean_through);
            progress.offer.take().or(tainted).is_some() && progress.unpaid.is_none()
        });
        let id = state.last_index();
        self.sites
            .values_mut()
            .for_each(|progress| progress.publishing.append(&mut progress.attestations));
        self.next = Some(next);
        self.planned_at = now;
        Some((
            Merge {
                id,
                spec: spec.clone(),
                contributions,
            },
            excluded,
        ))
    }

    fn judge(
        &self,
        state: &State,
        now: Millis,
        spec: Digest,
        site: SiteId,
        member: &Member,
    ) -> Verdict<'_> {
        let Some(progress) = self.sites.get(&site) else {
            return Verdict::Withdraw;
        };
        let slot = member.slot;
        // This is what keeps a late retrain from bringing back what was cleared.
        let offer = progress.offer.as_ref().filter(|offer| {
            offer.applied >= slot.clean_through && offer.contribution.manifest.spec == spec
        });
        let clean_through = offer.map_or(slot.clean_through, |offer| offer.applied);
        let oldest_pending = progress
            .pending
            .iter()
            .find(|&&(log_index, _)| log_index > clean_through);
        let holds_up_ms = oldest_pending.map(|&(_, written_at)| now.saturating_sub(written_at));
        let silence_ms = now.saturating_sub(progress.heard_at);
        let silent = silence_ms >= GRACE_MS;

        let gone =
            member.removed || progress.rejected || silence_ms >= state.lease_ms().max(GRACE_MS);
        let patience_ms = if slot.contribution.is_some() {
            PATIENCE_MS
        } else {
            GRACE_MS
        };
        if gone || holds_up_ms.is_some_and(|waited_ms| silent || waited_ms >= patience_ms) {
            return Verdict::Withdraw;
        }
        match (offer, slot.contribution) {
            (Some(offer), _) => Verdict::Include(offer),
            (None, None) => Verdict::StayEmpty,
            (None, Some(_)) if silent || now >= self.called_at + 3 * GRACE_MS => Verdict::Withdraw,
            (None, Some(_)) => Verdict::Wait,
        }
    }

    pub(super) fn merged(&mut self, id: LogIndex, parts: Vec<Part>) {
        if let Some(
            next @ Next {
                step: Step::Merging,
                ..
            },
        ) = &mut self.next
            && next.id == id
        {
            (next.version.parts, next.step) = (parts, Step::Merged);
        }
    }

    /// The next event of a version that is merged: its manifests one by one, and then the version
    /// itself.
    pub(super) fn next_publishing(&mut self) -> Option<Event> {
        let next = self
            .next
            .as_mut()
            .filter(|next| matches!(next.step, Step::Merged))?;
        if let Some(description) = next.descriptions.pop() {
            return Some(description);
        }
        next.step = Step::Writing;
        self.sites
            .values_mut()
            .for_each(|progress| progress.released.append(&mut progress.publishing));
        Some(Event::Publish(Publication {
            name: next.version.name,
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

    /// The publication is in the ledger.
    pub(super) fn published(&mut self, state: &State) {
        self.current = self.next.take().map(|next| Version {
            log_index: state.last_index(),
            ..next.version
        });
        for (site, member) in state.members() {
            self.progress(site)
                .pending
                .retain(|&(log_index, _)| log_index > member.slot.clean_through);
        }
    }
}

/// One site's part in the next version: its offer, if that is included, and the log index that its
/// slot is then clean through.
type Choice<'a> = (SiteId, &'a Member, Option<&'a Offer>, LogIndex);

/// The version that `choices` make, the contributions to merge for it, and the sites left out.
fn assemble(
    id: LogIndex,
    spec_name: Digest,
    choices: Vec<Choice>,
) -> (Next, Vec<Arc<Contribution>>, Vec<SiteId>) {
    let mut version = Version::empty(spec_name);
    let (mut changes, mut contributions, mut names, mut excluded) =
        (vec![], vec![], vec![], vec![]);
    let mut descriptions = Vec::new();
    for (site, member, offer, clean_through) in choices {
        let contribution = offer.map(|offer| (offer.name, &offer.contribution.manifest));
        let change @ SlotChange { slot, .. } =
            SlotChange::new(site, member.slot, clean_through, contribution);
        if !member.removed {
            version.shards_total += slot.shards;
            version.rows_held = version.rows_held.saturating_add(slot.rows_held);
        }
        if slot != member.slot {
            changes.push(change);
            let manifest = contribution.map(|(_, manifest)| manifest.clone());
            descriptions.extend(manifest.map(|manifest| Event::Describe { site, manifest }));
        }
        let Some(Offer {
            name, contribution, ..
        }) = offer
        else {
            excluded.push(site);
            continue;
        };
        let manifest = &contribution.manifest;
        version.shards_serving += manifest
            .shards
            .iter()
            .filter(|head| head.slices > 0)
            .count() as u32;
        version.rows_serving = version.rows_serving.saturating_add(manifest.rows_serving);
        names.extend(name.0);
        contributions.push(Arc::clone(contribution));
    }
    version.name = Digest::of("tamsin version 1", &[&spec_name.0, &names]);
    let next = Next {
        id,
        step: Step::Merging,
        changes,
        version,
        descriptions,
    };
    (next, contributions, excluded)
}

impl Version {
    fn empty(spec: Digest) -> Self {
        Self {
            log_index: 0,
            name: Digest::default(),
            spec,
            shards_serving: 0,
            shards_total: 0,
            rows_serving: 0,
            rows_held: 0,
            parts: Vec::new(),
        }
    }
}
