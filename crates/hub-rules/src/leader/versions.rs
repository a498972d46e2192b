//! Sends each site the newest version, as soon as its link has room, and asks sites for their members.

use std::sync::Arc;

use tamsin_protocol::sealing::KeyringTree;
use tamsin_protocol::{Millis, SiteId, ToSite, VersionUpdate};
use tamsin_state::State;

use super::LeaderState;
use crate::output::{LinkId, Output};
use crate::settings::GRACE_MS;

impl LeaderState {
    /// Begins a [round](crate::round) if one is due, so that the sites collect bases while the holders work.
    pub(super) fn begin_round(&mut self, state: &State, outputs: &mut Vec<Output>, now: Millis) {
        if self.is_trusted(state) && self.slots.begin_round(state, now, self.listing) {
            for (site, _) in state.members() {
                self.tell_round(state, outputs, site);
            }
        }
    }

    fn tell_round(&mut self, state: &State, outputs: &mut Vec<Output>, site: SiteId) {
        let session = self.sessions.get(&site);
        if session.is_some_and(|session| session.versions.is_shelving)
            && state.belongs(site)
            && let Some(round) = &mut self.slots.round
        {
            let news = round.news(state);
            self.tell(state, outputs, site, news);
        }
    }

    /// A version has just been published.
    pub(super) fn announce_version(
        &mut self,
        state: &State,
        outputs: &mut Vec<Output>,
        now: Millis,
    ) {
        let (bytes, ends_round) = self.slots.published(state);
        for (site, _) in state.members() {
            self.tell_version(state, outputs, site);
        }
        let listening = self.sessions.iter().filter(|&(&site, session)| {
            let is_heard = self.slots.silence_ms(now, site) < GRACE_MS;
            session.is_welcomed() && state.belongs(site) && is_heard
        });
        let (sites, log_index) = (listening.count(), state.last_index());
        (self.slots.pace).sent(now, log_index, (sites, sites * bytes), ends_round);
    }

    /// Sends `site` the newest version, now or in its [turn](crate::fan_out).
    pub(super) fn tell_version(&mut self, state: &State, outputs: &mut Vec<Output>, site: SiteId) {
        self.fan_out.enqueue(site);
        self.send_versions(state, outputs);
    }

    pub(super) fn send_versions(&mut self, state: &State, outputs: &mut Vec<Output>) {
        while let Some(site) = self.fan_out.next_site() {
            self.send_version(state, outputs, site);
        }
    }

    /// Sends what the site lacks of the newest version, after its copies of any new keys.
    fn send_version(&mut self, state: &State, outputs: &mut Vec<Output>, site: SiteId) {
        if state.is_halted() || !state.belongs(site) {
            return;
        }
        let session = self.sessions.get_mut(&site);
        let Some(session) = session.filter(|session| session.is_welcomed()) else {
            return;
        };
        let (listing, sites) = (self.listing, self.slots.reader_count());
        let begins_shelving =
            !session.versions.is_shelving && listing.needs_shelves(state.members().count());
        if begins_shelving {
            session.versions.is_shelving = true;
            outputs.push(Output::Send(session.link, ToSite::UseShelves));
        }
        let line_bytes_a_ms = self.slots.pace.line_bytes_a_ms();
        let is_worth_listing = |bytes| listing.is_worth(sites * bytes, line_bytes_a_ms);
        let (reader, behind) = ((site, self.ticked_at), session.versions.collecting());
        let next_update = |relay| (session.versions).next_update(relay, reader, is_worth_listing);
        let update = self.slots.current().and_then(next_update);
        // A version ends a site's round, unless the site has just heard that the round goes on.
        if begins_shelving || update.is_some() {
            self.tell_round(state, outputs, site);
        }
        let Some(update) = update else {
            return;
        };
        (self.fan_out).note_sent(site, update.version.log_index, update.bytes);
        let others = update.keyrings.iter().filter(|(maker, _)| *maker != site);
        let copies: Vec<_> = others
            .map(|(maker, keyring)| (*maker, keyring.copy_for(site)))
            .collect();
        if !copies.is_empty() {
            self.tell(state, outputs, site, ToSite::Keys(copies));
        }
        if !update.reports.is_empty() {
            let reports = ToSite::MemberReports(update.reports.clone());
            self.tell(state, outputs, site, reports);
        }
        let provenance = self.head_proofs.provenance(state);
        let provenance = provenance.expect("this version was published");
        let message = ToSite::Version {
            version: VersionUpdate {
                behind,
                ..update.version.clone()
            },
            provenance: Box::new(provenance),
        };
        self.tell(state, outputs, site, message);
    }

    /// The offers on `link` are under this `keyring`, unless its session has brought another.
    pub(crate) fn fall_back_on_keys(&mut self, link: LinkId, keyring: Arc<KeyringTree>) {
        let site = self.site_at(link);
        if let Some(session) = site.and_then(|site| self.sessions.get_mut(&site)) {
            session.keyring.get_or_insert(keyring);
        }
    }

    /// Asks the sites that have made an offer in their session for the members that the leader lacks.
    pub(super) fn fetch_members(&mut self, outputs: &mut Vec<Output>, now: Millis) {
        for (&site, session) in &self.sessions {
            if session.keyring.is_some()
                && let Some(fetch) = self.slots.depot.next_fetch(now, site)
            {
                outputs.push(Output::Send(session.link, ToSite::Fetch(fetch)));
            }
        }
    }
}
