//! The versions that come from the leader, the fetching of their members, and when each is installed.
//!
//! A version brings its bases along, so it can serve as soon as it has arrived. If an erasure needs it,
//! it is installed at once, with the members that are at hand, and again as more of them arrive.
//!
//! Where members have reprieves, every replacement comes in such a version. That one may wait
//! for its members too, on what is left of the old version's lease. The fence waits with it.

use std::collections::BTreeMap;
use std::sync::Arc;

use ed25519_dalek::VerifyingKey;
use tamsin_protocol::sealing::{Covers, KeyCopy, Keyring, Members, Opener, Unopened};
use tamsin_protocol::{
    Digest, Fetch, Fetcher, Held, LogIndex, MemberReport, Millis, Piece, Presence, SiteId,
    SlotUpdate, Version, VersionUpdate,
};

use super::exchange::Exchange;
use super::interface::{Output, Settings, Trouble, Verdict};
use super::reports::{ReportChanges, Reports};
use super::serving::Serving;
use super::wants::Delivery;

/// While members are arriving, the model is combined again this often.
const PROGRESS_MS: Millis = 500;
/// A version that no erasure needs waits this long at most for as many members as are serving.
const PATIENCE_MS: Millis = 10_000;

/// It outlives a session, so that a new leader need send no key, base or member again.
#[derive(Default)]
pub(super) struct Versions {
    /// Those of the newest version that has arrived.
    covers: Covers,
    opener: Opener,
    fetcher: Fetcher,
    /// The hospitals in the version that was last installed, and how many parts it had of the others.
    installed: (Vec<SiteId>, usize),
    session: ThisSession,
}

/// Only a version that came in this session is installed, since this session's leases cover it.
#[derive(Default)]
struct ThisSession {
    presence: BTreeMap<SiteId, Presence>,
    reports: Reports,
    /// The newest version, until the site has been able to open it.
    unopened: Option<Version>,
    /// The version that the opener holds.
    opened: Option<Version>,
    /// Since when some of that has been waiting to be installed.
    waiting_since: Option<Millis>,
    /// When to consider installing it again.
    due_at: Millis,
    /// The name of the site's contribution in the last version that it installed.
    included: Option<Digest>,
}

fn forged(why: &'static str) -> Option<Trouble> {
    Some(Trouble::Forged(why))
}

impl Versions {
    pub(super) fn begin_session(&mut self) {
        self.session = ThisSession::default();
        self.fetcher.begin_session();
    }

    /// See [`ToHub::Holds`](tamsin_protocol::ToHub::Holds).
    pub(super) fn held(&self) -> Vec<Held> {
        let mut held = Vec::new();
        for (site, keyring) in self.opener.keyrings() {
            let cover = self.covers.get(&site);
            held.extend(cover.map(|cover| cover.fingerprint(site, keyring)));
            held.push(Keyring::fingerprint(site, keyring));
        }
        held.into_iter().map(Held::from).collect()
    }

    /// Lets go of all that was learned from patients. The other hospitals' sender keys stay, because a
    /// leader may already have been told that the site has them.
    pub(super) fn forget_contributions(&mut self) {
        *self = Self {
            opener: std::mem::take(&mut self.opener).with_keys_only(),
            ..Self::default()
        };
    }

    /// Takes the keys of the version that follows. They may not open the last.
    pub(super) fn learn(&mut self, settings: &Settings, copies: Vec<(SiteId, Option<KeyCopy>)>) {
        self.session.unopened = None;
        self.opener.learn(settings.credentials(), copies);
    }

    /// Takes the reports of the version that follows.
    pub(super) fn receive_reports(&mut self, changes: ReportChanges) {
        self.session.reports.changes = changes;
    }

    /// Takes the report of this site's newest offer, which `is_withheld` if no version will bring it.
    pub(super) fn note_own_report(&mut self, report: Option<MemberReport>, is_withheld: bool) {
        if self.session.reports.note_own(report, is_withheld) && self.session.opened.is_some() {
            self.note_news(self.session.waiting_since.unwrap_or(0));
        }
    }

    /// Takes a version that is known to be in the ledger, and that encloses its covers.
    pub(super) fn receive(&mut self, update: &VersionUpdate) -> Verdict {
        let all = &mut self.session.presence;
        for slot in update.slots.iter() {
            let presence = match slot {
                SlotUpdate::Gone(site) => {
                    all.remove(site);
                    continue;
                }
                SlotUpdate::Empty(presence) => {
                    self.covers.remove(&presence.site);
                    presence
                }
                SlotUpdate::Kept(presence) if self.covers.contains_key(&presence.site) => presence,
                // The site has let go of its covers since it named them. The next session names none.
                SlotUpdate::Kept(_) => return Err(None),
                SlotUpdate::Listed(..) => {
                    unreachable!("a version waits until its covers are collected")
                }
                SlotUpdate::Changed(presence, change) => {
                    let last = self.covers.get(&presence.site).map(Arc::as_ref);
                    let cover = change.apply(presence.site, last);
                    let cover = cover.ok_or_else(|| forged("it is malformed"))?;
                    self.covers.insert(presence.site, Arc::new(cover));
                    presence
                }
            };
            all.insert(presence.site, *presence);
        }
        self.covers.retain(|site, _| all.contains_key(site));
        let is_in_version = |site: &SiteId| self.covers.contains_key(site);
        self.session.reports.take_changes(is_in_version);
        self.session.unopened = Some(Version {
            log_index: update.log_index,
            name: update.name,
            spec: update.spec,
            presence: all.values().copied().collect(),
        });
        Ok(())
    }

    /// Checks the signatures of covers as they are collected, while the rest are on their way.
    pub(super) fn check_ahead(
        &mut self,
        settings: &Settings,
        others: &BTreeMap<SiteId, VerifyingKey>,
        spec: Digest,
        delivery: &Delivery,
    ) {
        for &(maker, _, ref cover) in &delivery.covers {
            if let Some(signer) = others.get(&maker)
                && let Some(cover) = cover.to_change().apply(maker, None)
            {
                (self.opener).check_ahead(settings.credentials(), (maker, signer), spec, &cover);
            }
        }
    }

    /// The model spec of the newest version, if that has yet to be opened.
    pub(super) fn unopened_spec(&self) -> Option<Digest> {
        Some(self.session.unopened.as_ref()?.spec)
    }

    /// Opens the newest version, if the site has all that this takes.
    pub(super) fn open(
        &mut self,
        now: Millis,
        settings: &Settings,
        others: &BTreeMap<SiteId, VerifyingKey>,
        offers: &mut Exchange,
        last_erasure: LogIndex,
    ) -> Verdict {
        let Some(version) = &self.session.unopened else {
            return Ok(());
        };
        let (own, made) = (settings.credentials(), |name| offers.find(name));
        match self.opener.open(own, version, &self.covers, others, made) {
            Ok(()) => self.session.opened = self.session.unopened.take(),
            Err(Unopened::Early) => return Ok(()),
            Err(Unopened::Forged(why)) => return Err(forged(why)),
        }
        offers.drop_superseded(self.opener.own(), last_erasure);
        self.fetcher.want(self.opener.missing());
        self.session.reports.open(now, self.opener.missing());
        self.note_news(now);
        Ok(())
    }

    /// Installs what has arrived, if that is due. `watermark` is the highest that the site has seen.
    /// If an erasure needs the version, it waits only while the old one has more than `reserve_ms` of
    /// its lease left.
    pub(super) fn install(
        &mut self,
        now: Millis,
        site: SiteId,
        watermark: LogIndex,
        reserve_ms: Millis,
        serving: &mut Serving,
        outputs: &mut Vec<Output>,
    ) {
        if self.session.reports.notice_stalls(now) {
            self.note_news(now);
        }
        let session = &self.session;
        let (Some(version), Some(since)) = (&session.opened, session.waiting_since) else {
            return;
        };
        let is_lease_short = serving.newest_until() <= now.saturating_add(reserve_ms);
        let is_needed = serving.is_outdated(watermark) && is_lease_short;
        if !serving.may_install(version, watermark) || (!is_needed && now < session.due_at) {
            return;
        }
        let mut members = self.opener.members();
        let due_at = since + self.patience_ms(&members);
        if !is_needed && now < due_at {
            self.session.due_at = due_at;
            return;
        }
        let version = version.clone();
        let manifest = members.own.as_ref().map(|own| &own.manifest);
        members.reports = session.reports.in_force(site, manifest);
        members.stalled = session.reports.stalled();
        let mut contributions = members.contributions.iter().copied();
        let hospitals = contributions.clone().map(|(maker, _)| maker);
        self.installed = (hospitals.collect(), parts_of_others(&members));
        let own = contributions.find(|&(maker, _)| maker == site);
        self.session.included = own.map(|(_, name)| name);
        self.session.waiting_since = None;
        serving.install(outputs, version, members, watermark);
    }

    /// What to ask the leader for now, if anything.
    pub(super) fn next_fetch(&mut self, now: Millis) -> Option<Fetch> {
        self.session.opened.as_ref()?;
        self.fetcher.next(now)
    }

    /// Takes the answer to the last fetch.
    pub(super) fn receive_pieces(&mut self, now: Millis, pieces: &[Piece]) -> Verdict {
        let parcels = self.fetcher.receive(now, pieces);
        let parcels = parcels.map_err(|_| forged("its hospital did not sign a member"))?;
        if !parcels.is_empty() {
            self.opener.take_in(&parcels);
            let (arrived, missing) = (parcels.into_keys(), self.opener.missing());
            self.session.reports.follow_arrivals(now, arrived, missing);
            self.note_news(now);
        }
        Ok(())
    }

    fn note_news(&mut self, now: Millis) {
        self.session.waiting_since.get_or_insert(now);
        self.session.due_at = now;
    }

    pub(super) fn includes(&self, contribution: Digest) -> bool {
        self.session.included == Some(contribution)
    }

    /// Whether the newest version that the site could open is installed, with all its members.
    pub(super) fn is_whole(&self) -> bool {
        self.session.waiting_since.is_none() && self.opener.missing().next().is_none()
    }

    /// How long `members` may wait for the rest, if no erasure needs their version.
    fn patience_ms(&self, members: &Members) -> Millis {
        let (hospitals, parts) = &self.installed;
        let remains = |site| {
            let contributions = &members.contributions;
            let place = contributions.binary_search_by_key(site, |&(maker, _)| maker);
            place.is_ok()
        };
        // A hospital may have been left out because it holds a patient who is held back.
        if members.missing.is_empty() || !hospitals.iter().all(remains) {
            0
        } else if parts_of_others(members) < *parts {
            PATIENCE_MS
        } else {
            PROGRESS_MS
        }
    }
}

fn parts_of_others(members: &Members) -> usize {
    members.others.iter().map(|(_, parts)| parts.len()).sum()
}
