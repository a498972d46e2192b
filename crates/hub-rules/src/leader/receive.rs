//! What the leader does with a message. It only takes note: acting on it waits for a write.

use std::sync::Arc;

use tamsin_protocol::sealing::KeyringTree;
use tamsin_protocol::{Millis, Reply, SiteId, ToHub, ToSite, encoded_bytes};
use tamsin_state::State;

use super::LeaderState;
use crate::output::{LinkId, Output};
use crate::quota::Purpose;
use crate::recovery::RollbackEvidence;
use crate::relay::Offer;
use crate::session::Session;

impl LeaderState {
    pub(crate) fn receive(
        &mut self,
        state: &State,
        outputs: &mut Vec<Output>,
        now: Millis,
        link: LinkId,
        key: &ed25519_dalek::VerifyingKey,
        message: ToHub,
    ) {
        let preamble = self.preambles.get(&link);
        let site = match (&message, self.site_at(link)) {
            (ToHub::Hello(hello), None) => hello.incarnation.site,
            (ToHub::Apply(application), None) => {
                if application.has_never_run
                    && let Some(site) = state.site_of(key.as_bytes())
                {
                    self.left_out.hear_newcomer(site);
                    if let Some(survey) = &mut self.survey {
                        survey.hear_newcomer(state, site);
                    }
                }
                self.applicants.insert(link, (*key, application.clone()));
                return;
            }
            (&ToHub::Renew { asked_at }, None)
                if preamble.is_none_or(|said| said.renewing_at.is_none()) =>
            {
                self.preambles.entry(link).or_default().renewing_at = Some(asked_at);
                return;
            }
            (&ToHub::ExpectsStays(digest), None)
                if preamble.is_none_or(|said| said.expected_stays.is_none()) =>
            {
                self.preambles.entry(link).or_default().expected_stays = Some(digest);
                return;
            }
            (ToHub::Hello(_), Some(_)) | (_, None) => return self.close(outputs, link),
            (_, Some(site)) => site,
        };
        // A site speaks only for itself.
        let is_itself = state.member(site).is_some_and(|member| member.key == *key);
        if let ToHub::Hello(hello) = &message {
            if is_itself && RollbackEvidence::shows_only_an_unreported_loss(state, hello) {
                if let Some(survey) = &mut self.survey {
                    survey.turn_away(hello);
                }
                outputs.push(Output::Send(link, ToSite::Diverged));
                return self.close(outputs, link);
            }
            self.evidence.weigh(state, hello, is_itself.then_some(site));
        }
        if !is_itself {
            let number = state.site_of(key.as_bytes());
            outputs.extend(number.map(|number| Output::Send(link, ToSite::Renumbered(number))));
            return self.close(outputs, link);
        }
        self.hear(state, now, site);
        if let ToHub::Hello(hello) = message {
            self.survey.iter_mut().for_each(|it| it.hear(state, &hello));
            self.dismiss(outputs, site);
            self.slots.begin_session(site);
            self.sites.insert(link, site);
            self.keeping.begin_session(state, now, &hello);
            let preamble = self.preambles.remove(&link).unwrap_or_default();
            self.evidence.note_trail(site, hello.trail);
            let continuity = &mut self.keeping.continuity;
            continuity.begin_session(now, &hello, preamble.renewing_at.is_some());
            self.laggards.begin_session(state, now, hello.incarnation);
            let mut session = Session::new(link, &preamble, hello);
            (session.renewing_at).take_if(|_| self.laggards.is_stalled(state, now, site));
            self.sessions.insert(site, session);
            return;
        }
        self.keeping.continuity.hear(state, now, site);
        if !self.receive_in_session(state, outputs, now, site, message) {
            self.close(outputs, link);
        }
    }

    pub(crate) fn hear(&mut self, state: &State, now: Millis, site: SiteId) {
        // A removed hospital must not keep a leader in office that no member can reach.
        if state.belongs(site) || !state.members().any(|(_, member)| !member.removed) {
            self.heard_at = now;
        }
        self.slots.hear(now, site);
        self.keeping.hear(now, site);
        self.laggards.hear(now, site);
    }

    /// Returns whether an honest site could have sent the message.
    fn receive_in_session(
        &mut self,
        state: &State,
        outputs: &mut Vec<Output>,
        now: Millis,
        site: SiteId,
        message: ToHub,
    ) -> bool {
        let session = self
            .sessions
            .get_mut(&site)
            .expect("`sites` lists only live sessions");
        match message {
            ToHub::Hello(_) | ToHub::Ping => true,
            ToHub::Renew { .. } if self.laggards.is_stalled(state, now, site) => true,
            ToHub::Renew { asked_at } => {
                session.renewing_at = Some(asked_at);
                true
            }
            ToHub::Apply(_) | ToHub::ExpectsStays(_) | ToHub::SpareKeys(_) => false,
            ToHub::NothingRestored if !state.belongs(site) => true,
            ToHub::NothingRestored => {
                self.keeping.continuity.clear(site);
                // A first start has no old hubs.
                self.leases.are_old_hubs_off |=
                    state.is_restored() && !state.members().any(|(it, _)| state.knows_roster(it));
                if let Some(survey) = &mut self.survey {
                    survey.has_operators_word = true;
                }
                true
            }
            ToHub::OldHubsOff => {
                self.leases.are_old_hubs_off |= state.belongs(site) && state.waits_for_old_hubs();
                true
            }
            ToHub::WriteOff(_) if !state.belongs(site) => true,
            ToHub::WriteOff(removed) => {
                self.to_write_off = Some(removed);
                true
            }
            ToHub::Unpaused => {
                self.laggards.forgive_silences(site);
                true
            }
            ToHub::Unexplained(word) => {
                session.unexplained = Some(word);
                true
            }
            ToHub::Trail(standing) => {
                session.trail = standing;
                self.evidence.note_trail(site, standing);
                true
            }
            ToHub::RosterPartReceived => std::mem::take(&mut session.roster.is_part_under_way),
            ToHub::Ended(runs) => self.end_runs(now, site, runs),
            ToHub::Holds(mut fingerprints) => {
                fingerprints.truncate(2 * state.members().count());
                session.versions.note_held(fingerprints);
                true
            }
            _ if !session.is_welcomed() => false,
            ToHub::Ask { asked_at } => {
                let continuity = &mut self.keeping.continuity;
                if continuity.allows_lease(state, now, session.incarnation, asked_at)
                    && !self.laggards.is_stalled(state, now, site)
                {
                    session.asked_at = Some(asked_at);
                }
                true
            }
            ToHub::HasSeals => {
                self.due_seals.note_ready(site, session.link);
                true
            }
            ToHub::RoomForPages(pages, known) => {
                self.keeping.note_room(site, pages, known);
                true
            }
            ToHub::Kept(bookmark) => {
                self.keeping.note(state, now, site, bookmark);
                true
            }
            ToHub::Keys(_) | ToHub::Offer { .. } | ToHub::Fetch(_) if !state.belongs(site) => true,
            ToHub::Received(log_index) => {
                let versions = session.versions.note_received(log_index, state.watermark());
                self.slots.pace.received(now, versions);
                self.fan_out.note_received(site, log_index);
                self.tell_version(state, outputs, site);
                true
            }
            ToHub::Missed {
                log_index,
                mut collected,
            } => {
                collected.truncate(state.members().count());
                let possible = session.versions.note_missed(log_index, collected);
                self.fan_out.note_received(site, log_index);
                self.tell_version(state, outputs, site);
                possible
            }
            // These are for the shelf, which takes them before they get here.
            ToHub::Shelve { .. } | ToHub::Collect(_) => false,
            // This needs no write: a member is named by its bytes, and only a version puts it to use.
            ToHub::Fetch(fetch) => {
                let pieces = ToSite::Pieces(self.slots.depot.answer(&fetch));
                outputs.push(Output::Send(session.link, pieces));
                true
            }
            ToHub::Pieces(pieces) => self.slots.depot.receive(now, site, &pieces),
            ToHub::Keys(keyring) => {
                let possible = keyring.is_possible(state.members().count());
                session.keyring = possible.then(|| Arc::new(KeyringTree::new(keyring)));
                possible
            }
            ToHub::MemberReport(report) => {
                session.member_report = Some(report);
                true
            }
            ToHub::Offer {
                applied,
                taken_in,
                contribution,
            } => (session.keyring.clone())
                .filter(|_| applied <= taken_in && taken_in <= state.erasures().last_erasure(site))
                .and_then(|keyring| Offer::new(site, applied, taken_in, &contribution, keyring))
                .and_then(|offer| offer.with_report(session.member_report.take()))
                .map(|offer| self.slots.offer(site, offer))
                .is_some(),
            ToHub::Cosign(cosigned) => {
                let possible =
                    state.contains(&cosigned.head) && cosigned.head.watermark <= state.watermark();
                if possible {
                    self.leases.cosign(state, session.incarnation, cosigned);
                    self.laggards.note_signature(site, cosigned.head.watermark);
                }
                possible
            }
            ToHub::RosterSignature(roster_signature) => {
                self.roster_snapshots.answer(site, roster_signature);
                true
            }
            ToHub::Attest(mut attestation) => {
                let possible = session.may_attest(state, &attestation);
                if possible {
                    // No erasure waits for quota: a site that has none loses only the details.
                    let bytes = encoded_bytes(&attestation);
                    if !self.quotas.spend(now, site, bytes, Purpose::Details) {
                        attestation
                            .purges
                            .iter_mut()
                            .for_each(|purge| purge.work.abridge());
                    }
                    self.slots.attest(site, attestation);
                }
                possible
            }
            ToHub::GiveUp(id) => {
                session.calls.give_up(id);
                true
            }
            ToHub::Call(id, call) => {
                self.gathering.note_call(now);
                self.cut_off_loads.note_call(state, site, id, &call);
                let is_turned_away = self.turns_away(now, site, &call);
                let session = self.sessions.get_mut(&site).expect("it has called");
                if is_turned_away
                    || !session
                        .calls
                        .push(state, self.budget, now, site, (id, call))
                {
                    let busy = Reply::overloaded();
                    outputs.push(Output::Send(session.link, ToSite::Reply(id, busy)));
                }
                true
            }
        }
    }
}
