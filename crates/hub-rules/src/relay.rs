//! What a hub keeps of contributions: their covers, which it lines up and passes on.

use std::cell::Cell;
use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;

use tamsin_protocol::sealing::{Cover, CoverChange, Keyring, KeyringTree, SealedContribution};
use tamsin_protocol::{
    Budget, Digest, Held, Layout, LogIndex, Manifest, MemberReport, Millis, Presence, ShardHead,
    ShelvedCover, SiteId, Slot, SlotUpdate, VersionUpdate, encoded_bytes, version_name,
};

use super::shelf::KEPT_MS;

/// A cover is listed only for this long after its offer, so that the shelves still have it.
const LISTED_MS: Millis = KEPT_MS / 2;
/// A list that was made for one site serves the others for this long.
const LISTING_KEPT_MS: Millis = KEPT_MS / 10;
/// About what a version's provenance, and the head that it rests on, add to it.
const PROOF_BYTES: usize = 700;

/// A contribution that owes nothing to its site's pending erasures up to `applied`.
pub(super) struct Offer {
    pub(super) applied: LogIndex,
    /// The same, but for the patients who have a [reprieve](tamsin_protocol::Reprieve).
    pub(super) taken_in: LogIndex,
    pub(super) name: Digest,
    pub(super) manifest: Manifest,
    /// What a hub can see of its members' cost. The room for a base is not charged.
    pub(super) cost: Budget,
    /// Whether every shard has all its slices.
    pub(super) is_whole: bool,
    sealed: Arc<Sealed>,
    report: Option<Arc<MemberReport>>,
    /// Whether it reaches the readers of this generation.
    reaches: Cell<Option<(u64, bool)>>,
}

impl Offer {
    /// Nothing if no honest site could have sent it.
    pub(super) fn new(
        site: SiteId,
        applied: LogIndex,
        taken_in: LogIndex,
        contribution: &SealedContribution,
        keyring: Arc<KeyringTree>,
    ) -> Option<Self> {
        let (manifest, cover) = (&contribution.manifest, contribution.cover());
        let name = manifest.name(site);
        // Sites would blame the hub for any of these, and stop serving.
        let is_possible = manifest.is_possible()
            && contribution.keyring == keyring.root
            && cover.is_possible(site)
            && cover.parcels().count() <= manifest.shards.len()
            && cover.name(site, manifest.spec) == name;
        let bytes = contribution.relayed_bytes();
        let outline = Arc::new(CoverOutline {
            fingerprint: cover.fingerprint(site, keyring.root),
            keyring: Keyring::fingerprint(site, keyring.root),
            parts: cover.part_fingerprints(),
        });
        let are_whole =
            |heads: &[ShardHead], slices| heads.iter().all(|head| head.slices == slices);
        is_possible.then(|| Self {
            applied,
            taken_in,
            name,
            manifest: manifest.clone(),
            cost: Budget::relaying(bytes.saturating_sub(Budget::BASE_BYTES)),
            is_whole: are_whole(&manifest.shards, manifest.slices)
                && are_whole(&manifest.base, Layout::BASE.slices),
            sealed: Arc::new(Sealed {
                shelved: ShelvedCover::of(&cover).map(|cover| (cover.digest(), cover.bytes())),
                offered_at: 0,
                cover,
                keyring,
                outline,
            }),
            report: None,
            reaches: Cell::new(None),
        })
    }

    /// Nothing if no honest site could have stated that.
    pub(super) fn with_report(mut self, report: Option<MemberReport>) -> Option<Self> {
        let fits = report.iter().all(|report| {
            report.is_possible() && report.members_due as usize <= self.manifest.shards.len()
        });
        self.report = report.map(Arc::new);
        fits.then_some(self)
    }

    pub(super) fn made_at(mut self, now: Millis) -> Self {
        let sealed = Arc::get_mut(&mut self.sealed).expect("no version has it yet");
        sealed.offered_at = now;
        self
    }

    pub(super) fn shelved_digest(&self) -> Option<Digest> {
        self.sealed.shelved.map(|(digest, _)| digest)
    }

    pub(super) fn has_key_of(&self, other: &Self) -> bool {
        self.sealed.keyring.root == other.sealed.keyring.root
    }

    /// How many bytes of its cover a site lacks, if that has the offer `before`.
    pub(super) fn bytes_since(&self, before: Option<&Self>) -> usize {
        let known = before.map_or(&[][..], |before| &before.sealed.outline.parts);
        encoded_bytes(&self.sealed.change_from(known))
    }

    /// Whether every reader but `maker` has a copy of its key.
    pub(super) fn reaches(&self, maker: SiteId, readers: &Readers) -> bool {
        let known = self.reaches.get();
        if let Some((_, reaches)) = known.filter(|&(of, _)| of == readers.generation) {
            return reaches;
        }
        let mut others = readers.sites.iter().filter(|&&site| site != maker);
        let reaches = others.all(|&site| self.sealed.keyring.reaches(site));
        self.reaches.set(Some((readers.generation, reaches)));
        reaches
    }
}

/// The hospitals that must be able to open an offer.
#[derive(Default)]
pub(super) struct Readers {
    /// In order.
    sites: Vec<SiteId>,
    /// Counts their changes, so that an offer is checked once for each and not at every step.
    generation: u64,
}

impl Readers {
    pub(super) fn set(&mut self, sites: Vec<SiteId>) {
        self.generation += u64::from(self.sites != sites);
        self.sites = sites;
    }

    pub(super) fn has(&self, site: SiteId) -> bool {
        self.sites.binary_search(&site).is_ok()
    }

    pub(super) fn count(&self) -> usize {
        self.sites.len()
    }
}

/// All that is relayed of an offer along with a version.
struct Sealed {
    cover: Cover,
    /// Its digest and length on a shelf, if it fits there.
    shelved: Option<(Digest, usize)>,
    offered_at: Millis,
    keyring: Arc<KeyringTree>,
    outline: Arc<CoverOutline>,
}

impl Sealed {
    fn change_from(&self, known_parts: &[Digest]) -> CoverChange {
        self.cover.change_from(&self.outline.parts, known_parts)
    }

    fn is_on_shelves(&self, now: Millis) -> bool {
        now < self.offered_at + LISTED_MS
    }

    /// Whether a site that has these of its parts might as well collect all of it from a shelf.
    fn may_be_listed(&self, now: Millis, known_parts: &[Digest]) -> bool {
        let is_mostly_new = |(_, bytes)| {
            known_parts.is_empty() || 2 * encoded_bytes(&self.change_from(known_parts)) >= bytes
        };
        self.is_on_shelves(now) && self.shelved.is_some_and(is_mostly_new)
    }
}

/// Enough of a cover to tell how another differs from it.
struct CoverOutline {
    fingerprint: Digest,
    keyring: Digest,
    parts: Vec<Digest>,
}

/// Enough of a version to tell how a later one differs from it. It has nothing that was learned from
/// patients, so it may be kept for a site that is behind.
#[derive(Default)]
pub(super) struct Outline {
    log_index: LogIndex,
    slots: BTreeMap<SiteId, (Presence, Option<Arc<CoverOutline>>)>,
    reports: BTreeMap<SiteId, Arc<MemberReport>>,
}

/// What a site has, on which the next version that it is sent can build.
#[derive(Clone)]
pub(super) enum Basis {
    /// Its session has brought no version yet. It has the covers and keys with these fingerprints.
    Held(Arc<BTreeSet<Held>>),
    Sent(Arc<Outline>),
}

impl Default for Basis {
    fn default() -> Self {
        Self::Held(Arc::default())
    }
}

/// A hospital's place in a version.
pub(super) struct Place<'a> {
    pub(super) site: SiteId,
    pub(super) slot: Slot,
    pub(super) offer: Option<&'a Offer>,
    /// If not, the model lacks nothing without it.
    pub(super) has_patients: bool,
}

/// What takes a site from what it has to a version.
pub(super) struct Update {
    pub(super) version: VersionUpdate,
    /// The keyrings from which it needs its copies, each with the site that made it.
    pub(super) keyrings: Vec<(SiteId, Arc<KeyringTree>)>,
    /// See [`ToSite::MemberReports`](tamsin_protocol::ToSite::MemberReports).
    pub(super) reports: Arc<[(SiteId, Option<MemberReport>)]>,
    /// What the leader sends.
    pub(super) bytes: usize,
    /// What the site must collect from the shelves.
    pub(super) listed_bytes: usize,
}

/// A version, with all that sites need to open it.
pub(super) struct Relay {
    pub(super) name: Digest,
    pub(super) spec: Digest,
    pub(super) outline: Arc<Outline>,
    contributions: BTreeMap<SiteId, Arc<Sealed>>,
    /// The digests of the covers that the sites have been collecting in a [round](crate::round).
    marked: BTreeSet<Digest>,
    /// By the log index of the version that each starts from. Most sites need the same one.
    updates: BTreeMap<LogIndex, Arc<Update>>,
    /// The same, for sites that can collect covers, and when each was made.
    listings: BTreeMap<LogIndex, (Millis, Arc<Update>)>,
}

impl Relay {
    /// The version of these slots, one for each hospital that belongs, in order.
    pub(super) fn new(spec: Digest, slots: &[Place]) -> Self {
        let offers = slots
            .iter()
            .filter_map(|place| Some((place.site, place.offer?)));
        let outline = |place: &Place| {
            let coverage = place.slot.coverage;
            let presence = Presence {
                site: place.site,
                shards_serving: coverage.whole_shards + coverage.partial_shards,
                shards_total: place.slot.shards,
                share_serving: place.has_patients.then(|| coverage.share()),
            };
            let cover = place.offer.map(|offer| Arc::clone(&offer.sealed.outline));
            (place.site, (presence, cover))
        };
        let report = |(site, offer): (SiteId, &Offer)| Some((site, offer.report.clone()?));
        Self {
            name: version_name(spec, offers.clone().map(|(_, offer)| offer.name)),
            spec,
            outline: Arc::new(Outline {
                log_index: 0,
                slots: slots.iter().map(outline).collect(),
                reports: offers.clone().filter_map(report).collect(),
            }),
            contributions: offers
                .map(|(site, offer)| (site, Arc::clone(&offer.sealed)))
                .collect(),
            marked: BTreeSet::new(),
            updates: BTreeMap::new(),
            listings: BTreeMap::new(),
        }
    }

    pub(super) fn published_at(mut self, log_index: LogIndex, marked: BTreeSet<Digest>) -> Self {
        self.marked = marked;
        let outline = Arc::get_mut(&mut self.outline).expect("no site has been sent it yet");
        outline.log_index = log_index;
        self
    }

    /// Whether it has just this of `site`.
    pub(super) fn has(&self, site: SiteId, offer: Option<&Offer>) -> bool {
        let own = self.contributions.get(&site);
        own.map(|sealed| sealed.outline.fingerprint)
            == offer.map(|offer| offer.sealed.outline.fingerprint)
            && self.outline.reports.get(&site) == offer.and_then(|offer| offer.report.as_ref())
    }

    /// Each contribution's maker, its cover, and that cover's fingerprint.
    pub(super) fn covers(&self) -> impl Iterator<Item = (SiteId, &Cover, Digest)> {
        let contributions = self.contributions.iter();
        contributions.map(|(&site, sealed)| (site, &sealed.cover, sealed.outline.fingerprint))
    }

    /// Encloses all that a site lacks.
    pub(super) fn enclosing(&mut self, basis: &Basis) -> Arc<Update> {
        let Basis::Sent(before) = basis else {
            return Arc::new(self.update(basis, |_, _| false));
        };
        if let Some(update) = self.updates.get(&before.log_index) {
            return Arc::clone(update);
        }
        let update = Arc::new(self.update(basis, |_, _| false));
        self.updates.insert(before.log_index, Arc::clone(&update));
        update
    }

    /// Only lists the covers that `reader` can collect, if it `is_worth` that for so many bytes. Those
    /// of a round are listed in any case, since they are there already or on their way.
    pub(super) fn listing(
        &mut self,
        basis: &Basis,
        (reader, now): (SiteId, Millis),
        is_worth: impl Fn(usize) -> bool,
    ) -> Arc<Update> {
        let (before, reader) = match basis {
            Basis::Sent(before) => (Some(before.log_index), None),
            Basis::Held(_) => (None, Some(reader)),
        };
        if let Some((made_at, listing)) = before.and_then(|it| self.listings.get(&it))
            && now < made_at + LISTING_KEPT_MS
        {
            return Arc::clone(listing);
        }
        let is_marked = |sealed: &Sealed| {
            let digest = sealed.shelved.map(|(digest, _)| digest);
            digest.is_some_and(|it| self.marked.contains(&it)) && sealed.is_on_shelves(now)
        };
        let mut unmarked_bytes = 0;
        let mut listing = self.update(basis, |sealed, known| {
            let may_be_listed = !is_marked(sealed) && sealed.may_be_listed(now, known);
            unmarked_bytes += usize::from(may_be_listed) * sealed.shelved.map_or(0, |it| it.1);
            may_be_listed || is_marked(sealed)
        });
        if unmarked_bytes > 0 && !is_worth(unmarked_bytes) {
            listing = self.update(basis, |sealed, _| is_marked(sealed));
        }
        // A site takes in new keys at once, so it must not give up the version that they are for.
        let brings_keys = (listing.keyrings.iter()).any(|&(maker, _)| Some(maker) != reader);
        let listing = match brings_keys {
            true => self.enclosing(basis),
            false => Arc::new(listing),
        };
        (self.listings).extend(before.map(|it| (it, (now, Arc::clone(&listing)))));
        listing
    }

    /// Encloses all but the covers that a site has `collected` already.
    pub(super) fn enclosing_the_rest(
        &self,
        basis: &Basis,
        collected: &BTreeSet<Digest>,
    ) -> Arc<Update> {
        let is_collected = |(digest, _)| collected.contains(&digest);
        Arc::new(Update {
            listed_bytes: 0,
            ..self.update(basis, |sealed, _| sealed.shelved.is_some_and(is_collected))
        })
    }

    /// `is_listed` is given each cover that the site lacks, with the parts of its maker's last.
    fn update(
        &self,
        basis: &Basis,
        mut is_listed: impl FnMut(&Sealed, &[Digest]) -> bool,
    ) -> Update {
        let (before, held) = match basis {
            Basis::Held(held) => (&Outline::default(), &**held),
            Basis::Sent(before) => (&**before, &BTreeSet::new()),
        };
        let (mut listed, mut listed_bytes) = (Vec::new(), 0);
        let is_gone = |site: &SiteId| !self.outline.slots.contains_key(site);
        let gone = before.slots.keys().copied().filter(is_gone);
        let (mut slots, mut keyrings) = (Vec::from_iter(gone.map(SlotUpdate::Gone)), Vec::new());
        for (site, &(presence, _)) in &self.outline.slots {
            let slot_before = before.slots.get(site);
            let cover_before = slot_before.and_then(|(_, cover)| cover.as_deref());
            let has_presence = slot_before.is_some_and(|&(known, _)| known == presence);
            let Some(sealed) = self.contributions.get(site) else {
                let is_news = cover_before.is_some() || !has_presence;
                slots.extend(is_news.then_some(SlotUpdate::Empty(presence)));
                continue;
            };
            let fingerprint = sealed.outline.fingerprint;
            if held.contains(&fingerprint.into())
                || cover_before.is_some_and(|known| known.fingerprint == fingerprint)
            {
                slots.extend((!has_presence).then_some(SlotUpdate::Kept(presence)));
                continue;
            }
            let keyring = sealed.outline.keyring;
            if !held.contains(&keyring.into())
                && cover_before.is_none_or(|known| known.keyring != keyring)
            {
                keyrings.push((*site, Arc::clone(&sealed.keyring)));
            }
            let known_parts = cover_before.map_or(&[][..], |known| &known.parts);
            slots.push(match sealed.shelved {
                Some((digest, bytes)) if is_listed(sealed, known_parts) => {
                    listed_bytes += bytes;
                    listed.push(digest);
                    SlotUpdate::Listed(presence, digest.into())
                }
                _ => SlotUpdate::Changed(presence, sealed.change_from(known_parts)),
            });
        }
        let version = VersionUpdate {
            log_index: self.outline.log_index,
            name: self.name,
            spec: self.spec,
            behind: None,
            listed: ShelvedCover::digest_of_all(&listed),
            slots: slots.into(),
        };
        let changed_report = |&site: &SiteId| {
            let report = self.outline.reports.get(&site);
            let is_news = report != before.reports.get(&site);
            is_news.then(|| (site, report.map(Arc::as_ref).cloned()))
        };
        let reports: Arc<[_]> = self
            .outline
            .slots
            .keys()
            .filter_map(changed_report)
            .collect();
        let report_bytes: usize = reports.iter().map(encoded_bytes).sum();
        Update {
            bytes: encoded_bytes(&version) + report_bytes + PROOF_BYTES,
            listed_bytes,
            reports,
            version,
            keyrings,
        }
    }
}
