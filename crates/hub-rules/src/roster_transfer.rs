//! Bringing one site's copy of its roster up to date, ahead of its welcome.
//!
//! The leader's work grows with what the site lacks, and not with its roster. A site that lacks much,
//! such as one with an empty disk, is sent it in parts. The leader goes on leading between them.

use std::collections::{BTreeSet, VecDeque};

use tamsin_protocol::{
    Listing, OmittedBuckets, Pseudonym, RosterDigests, RosterSummary, SiteId, UNSURE_MAX,
    bucket_of, start_of,
};
use tamsin_state::State;

use super::owed_transfer::OwedTransfer;
use super::stay_transfer::StayTransfer;
use super::work::is_recent;

/// A part lists this many patients, at up to 30 µs each if the database must be read.
pub(super) const PART_PATIENTS: usize = 10_000;
/// Comparing two sets of digests takes no longer than listing this many patients.
const COMPARISON_PATIENTS: usize = 20;
/// Listing so many erasures whose rows are in memory takes no longer than listing one patient.
const RECENT_A_PATIENT: usize = 8;

/// What to send the site next.
pub(super) enum Step {
    Part(Vec<Listing>),
    /// The rest, which goes in the welcome.
    Last {
        roster: Vec<Listing>,
        omitted: OmittedBuckets,
        omits_stays: bool,
    },
}

pub(super) struct RosterTransfer {
    site: SiteId,
    /// The digests of the site's copy, once it has been sent the `unsent` buckets.
    copy: RosterDigests,
    unsure: BTreeSet<Pseudonym>,
    omitted: OmittedBuckets,
    /// For each bucket that has yet to be sent whole, the pseudonym to go on from.
    unsent: VecDeque<Pseudonym>,
    stays: StayTransfer,
    pub(super) owed: OwedTransfer,
    /// Whether a part is on its way. Only one is, so that no queue builds up on a narrow link.
    pub(super) is_part_under_way: bool,
}

/// How a site's copy differs from the ledger.
struct Difference {
    /// The buckets that must be sent, each with the ledger's digest.
    stale: Vec<(usize, u64)>,
    /// The owed and the unsure patients, whom the welcome lists unless a part has.
    named: Vec<Listing>,
}

impl RosterTransfer {
    pub(super) fn new(
        site: SiteId,
        summary: RosterSummary,
        stays: StayTransfer,
        owed: OwedTransfer,
    ) -> Self {
        let digests = summary.digests();
        Self {
            site,
            omitted: OmittedBuckets::all(digests.as_ref().map_or(0, |digests| digests.0.len())),
            copy: digests.unwrap_or(RosterDigests(vec![0])),
            unsure: summary.unsure.into_iter().take(UNSURE_MAX).collect(),
            unsent: VecDeque::new(),
            stays,
            owed,
            is_part_under_way: false,
        }
    }

    /// About how many patients the next step will look up.
    pub(super) fn cost(&self, state: &State) -> usize {
        if !self.unsent.is_empty() || self.owed.has_part(state) {
            return PART_PATIENTS;
        }
        let Difference { stale, named } = self.compare(state);
        let patients = state
            .member(self.site)
            .map_or(0, |member| member.roster.len());
        let in_buckets = PART_PATIENTS.min(patients * stale.len() / self.copy.0.len());
        let stays = self.stays.cost(state, &self.owed.stays(state));
        let oldest_owed = state.erasures().owed_from(self.site, 0).next();
        let named = match oldest_owed.is_some_and(|index| is_recent(state, index)) {
            true => named.len().div_ceil(RECENT_A_PATIENT),
            false => named.len(),
        };
        COMPARISON_PATIENTS + self.unsure.len() + named + in_buckets + stays
    }

    pub(super) fn next_step(&mut self, state: &State) -> Step {
        if !self.unsent.is_empty() {
            return Step::Part(self.take_part(state));
        }
        if let Some(owed) = self.owed.take_part(state, self.copy.0.len(), &self.unsure) {
            return Step::Part(owed);
        }
        let owed_stays = self.owed.stays(state);
        if let Some(stays) = self.stays.take_part(state, &owed_stays) {
            return Step::Part(self.without_owed(stays));
        }
        // After parts, this also finds whatever has changed since they were sent.
        let Difference { stale, named } = self.compare(state);
        for (bucket, digest) in stale {
            self.copy.0[bucket] = digest;
            self.omitted.remove(bucket);
            self.unsent.push_back(start_of(bucket, self.copy.0.len()));
        }
        let mut listings = self.take_part(state);
        if !self.unsent.is_empty() {
            return Step::Part(listings);
        }
        listings.extend(named);
        let stays = self.stays.rest(state, &owed_stays);
        let omits_stays = stays.is_none();
        listings.extend(self.without_owed(stays.unwrap_or_default()));
        // Of an owed stay's two listings, this keeps the first.
        listings.sort_by_key(|&(pseudonym, _)| pseudonym);
        listings.dedup_by_key(|&mut (pseudonym, _)| pseudonym);
        (self.copy.0, self.unsure) = (vec![0], BTreeSet::new());
        self.owed.finish();
        Step::Last {
            roster: listings,
            omitted: std::mem::take(&mut self.omitted),
            omits_stays,
        }
    }

    /// Leaves out the stays that a part has listed as owed. A site of the previous release would believe
    /// the later listing, and never purge them.
    fn without_owed(&self, mut stays: Vec<Listing>) -> Vec<Listing> {
        stays.retain(|(stay, _)| !self.owed.sent_stays.contains(stay));
        stays
    }

    fn compare(&self, state: &State) -> Difference {
        let (site, count) = (self.site, self.copy.0.len());
        let roster = &state.member(site).expect("only sites have sessions").roster;
        let owed = self.owed.rest(state);
        let mut digests = state.erasures().roster_digests(site).joined(count);
        let mut named = Vec::from_iter(owed.iter().map(|erasure| erasure.listing));
        let mut unsure = self.unsure.clone();
        let (owed_and_unsure, owed): (Vec<_>, Vec<_>) = owed
            .into_iter()
            .partition(|erasure| unsure.remove(&erasure.listing.0));
        for erasure in self.owed.unsure.iter().chain(&owed_and_unsure) {
            unsure.remove(&erasure.listing.0);
            digests.0[bucket_of(erasure.listing.0, count)] ^= erasure.counted;
        }
        for pseudonym in unsure.into_iter().filter(|id| roster.contains(&id.0)) {
            let listing = (pseudonym, state.erasures().listing(site, pseudonym));
            digests.toggle(listing);
            named.push(listing);
        }
        // The site has heard of the erasures that it owes up to some point, which may be any.
        let is_explained = |bucket: usize| {
            self.owed
                .explains(bucket, digests.0[bucket] ^ self.copy.0[bucket])
        };
        let mut is_current = Vec::from_iter((0..count).map(is_explained));
        let mut once_heard = digests.clone();
        for (&bucket, change) in &self.owed.changes {
            once_heard.0[bucket] ^= change;
        }
        for erasure in owed {
            let bucket = bucket_of(erasure.listing.0, count);
            once_heard.0[bucket] ^= erasure.counted;
            once_heard.toggle(erasure.listing);
            is_current[bucket] |= once_heard.0[bucket] == self.copy.0[bucket];
        }
        let buckets = digests.0.into_iter().enumerate();
        let stale = buckets.filter(|&(bucket, _)| !is_current[bucket]).collect();
        Difference { stale, named }
    }

    fn take_part(&mut self, state: &State) -> Vec<Listing> {
        let (site, count) = (self.site, self.copy.0.len());
        let roster = &state.member(site).expect("only sites have sessions").roster;
        let mut part = Vec::new();
        'buckets: while let Some(first) = self.unsent.pop_front() {
            let following = roster.starting_at(first.0).map(Pseudonym);
            let is_in_bucket = |&id: &Pseudonym| bucket_of(id, count) == bucket_of(first, count);
            for pseudonym in following.take_while(is_in_bucket) {
                if part.len() == PART_PATIENTS {
                    self.unsent.push_front(pseudonym);
                    break 'buckets;
                }
                part.push(pseudonym);
            }
        }
        state.erasures().listings(site, &part)
    }
}
