//! One hub's time as leader: its sessions, and what it tells them after each write.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;

use ed25519_dalek::VerifyingKey;

use super::calls::{CALL_PATIENTS_MAX, Calls};
use super::entry_builder::DeferredReply;
use super::leases::Leases;
use super::quota::{Priority, Quotas, Welcomes};
use super::recovery::RollbackEvidence;
use super::roster_snapshot::{RosterSnapshot, RosterSnapshots};
use super::slots::Slots;
use super::{GRACE_MS, LinkId, Output, Settings};
use crate::{
    Application, Attestation, ConfigChange, Denial, ErasureRequest, Event, Hello, Incarnation,
    LogIndex, Millis, Pseudonym, ReceiptKey, Reply, RosterStatus, SignedConfiguration, SignedHead,
    Signer, SiteId, State, ToHub, ToSite, Welcome, encoded_bytes,
};

/// A site's one conversation with the leader.
pub(super) struct Session {
    pub(super) link: LinkId,
    pub(super) incarnation: Incarnation,
    /// Until it is answered.
    pub(super) hello: Option<Hello>,
    /// The newest asking for a lease that no write has followed yet.
    pub(super) asked_at: Option<Millis>,
    pub(super) calls: Calls,
    /// The patients of its attestations that are not in the ledger yet.
    attesting: BTreeSet<Pseudonym>,
    /// The size of the last head sent; zero before the welcome.
    told: LogIndex,
}

impl Session {
    pub(super) fn is_welcome(&self) -> bool {
        self.told > 0
    }

    /// Whether the site owes all that it attests, and attests it for the first time.
    fn may_attest(&mut self, state: &State, attestation: &Attestation) -> bool {
        let (site, purges) = (self.incarnation.site, &attestation.purges);
        let is_owed = |pseudonym| state.erasures().listing(site, pseudonym) == RosterStatus::Owed;
        state.contains(&attestation.head)
            && (1..=Attestation::BYTES_MAX).contains(&purges.iter().map(encoded_bytes).sum())
            && purges.iter().all(|purge| !purge.pseudonyms.is_empty())
            && attestation
                .pseudonyms()
                .all(|pseudonym| is_owed(pseudonym) && self.attesting.insert(pseudonym))
    }
}

/// A write that has just succeeded.
pub(super) struct Written<'a> {
    pub(super) state: &'a State,
    pub(super) events: &'a [Event],
    pub(super) signer: &'a Signer,
    pub(super) hubs_voting: u32,
    pub(super) now: Millis,
}

pub(super) struct LeaderState {
    pub(super) sessions: BTreeMap<SiteId, Session>,
    sites: BTreeMap<LinkId, SiteId>,
    pub(super) ungreeted: Vec<LinkId>,
    pub(super) applicants: BTreeMap<LinkId, (VerifyingKey, Application)>,
    pub(super) evidence: RollbackEvidence,
    pub(super) quotas: Quotas,
    pub(super) receipt_key: ReceiptKey,
    pub(super) welcomes: Welcomes,
    pub(super) leases: Leases,
    pub(super) slots: Slots,
    roster_snapshots: RosterSnapshots,
    /// What to say once the write in flight succeeds.
    pub(super) deferred: Vec<(LinkId, DeferredReply)>,
    pub(super) built_at: Millis,
    /// A hub that starts cold cannot tell whether the ledger was restored from an old copy. Until
    /// it has listened for this much longer, or all sites have shown their heads, it acts on
    /// nothing.
    survey_ms: Option<Millis>,
    written_at: Millis,
    head: Option<SignedHead>,
    configuration: Option<Arc<SignedConfiguration>>,
    heard_at: Millis,
    ticked_at: Millis,
}

impl LeaderState {
    pub(super) fn new(
        state: &State,
        now: Millis,
        cold: bool,
        links: Vec<LinkId>,
        settings: &Settings,
    ) -> Self {
        Self {
            sessions: BTreeMap::new(),
            sites: BTreeMap::new(),
            ungreeted: links,
            applicants: BTreeMap::new(),
            evidence: RollbackEvidence::new(now),
            quotas: Quotas::new(settings.quota_bytes),
            receipt_key: settings.receipt_key,
            welcomes: Welcomes::default(),
            leases: Leases::inherit(state, now),
            slots: Slots::new(state, now),
            roster_snapshots: RosterSnapshots::default(),
            deferred: Vec::new(),
            built_at: now,
            survey_ms: cold.then_some(state.lease_ms().max(GRACE_MS)),
            written_at: now,
            head: None,
            configuration: None,
            heard_at: now,
            ticked_at: now,
        }
    }

    pub(super) fn is_surveying(&self) -> bool {
        self.survey_ms.is_some()
    }

    pub(super) fn is_isolated(&self, state: &State, now: Millis) -> bool {
        !self.is_surveying()
            && !state.is_halted()
            && !state.incarnations().is_empty()
            && self.is_deserted(now, 2 * GRACE_MS)
    }

    fn is_deserted(&self, now: Millis, for_ms: Millis) -> bool {
        now >= self.heard_at + for_ms
    }

    /// Whether the ledger may be acted on, as far as it says itself. RollbackEvidence is written
    /// ahead of all else, so it need stop nothing here, where a site could stop everything by
    /// showing it again and again.
    pub(super) fn is_trusted(&self, state: &State) -> bool {
        !self.is_surveying() && !state.is_halted()
    }

    pub(super) fn site_at(&self, link: LinkId) -> Option<SiteId> {
        self.sites.get(&link).copied()
    }

    pub(super) fn forget(&mut self, link: LinkId) {
        self.applicants.remove(&link);
        if let Some(site) = self.sites.remove(&link) {
            self.sessions.remove(&site);
        }
    }

    fn close(&mut self, outputs: &mut Vec<Output>, link: LinkId) {
        self.forget(link);
        outputs.push(Output::Close(link));
    }

    fn dismiss(&mut self, outputs: &mut Vec<Output>, site: SiteId) {
        if let Some(session) = self.sessions.get(&site) {
            self.close(outputs, session.link);
        }
    }

    pub(super) fn receive(
        &mut self,
        state: &State,
        outputs: &mut Vec<Output>,
        now: Millis,
        link: LinkId,
        key: &VerifyingKey,
        message: ToHub,
    ) {
        let site = match (&message, self.site_at(link)) {
            (ToHub::Hello(hello), None) => hello.incarnation.site,
            (ToHub::Apply(application), None) => {
                self.applicants.insert(link, (*key, *application));
                return;
            }
            (ToHub::Hello(_), Some(_)) | (_, None) => return self.close(outputs, link),
            (_, Some(site)) => site,
        };
        // A site speaks only for itself.
        let is_itself = state.member(site).is_some_and(|member| member.key == *key);
        if let ToHub::Hello(hello) = &message {
            self.evidence.weigh(state, hello, is_itself.then_some(site));
        }
        if !is_itself {
            return self.close(outputs, link);
        }
        // A removed hospital must not keep a leader in office that no member can reach.
        if state.belongs(site) || !state.members().any(|(_, member)| !member.removed) {
            self.heard_at = now;
        }
        self.slots.hear(now, site);
        if let ToHub::Hello(hello) = message {
            self.dismiss(outputs, site);
            self.slots.forget_attestations(site);
            self.sites.insert(link, site);
            let (incarnation, hello) = (hello.incarnation, Some(hello));
            let (calls, attesting) = Default::default();
            self.sessions.insert(
                site,
                Session {
                    link,
                    incarnation,
                    hello,
                    asked_at: None,
                    calls,
                    attesting,
                    told: 0,
                },
            );
            return;
        }
        let session = self
            .sessions
            .get_mut(&site)
            .expect("`sites` lists only live sessions");
        let in_order = match message {
            ToHub::Hello(_) | ToHub::Ping => true,
            ToHub::Apply(_) => false,
            _ if !session.is_welcome() => false,
            ToHub::Ask { asked_at } => {
                session.asked_at = Some(asked_at);
                true
            }
            ToHub::Offer { .. } if !state.belongs(site) => true,
            ToHub::Offer {
                applied,
                contribution,
            } => {
                let possible = applied <= state.erasures().last_erasure(site);
                if possible {
                    self.slots.offer(site, applied, contribution);
                }
                possible
            }
            ToHub::Cosign(cosigned) => {
                let possible =
                    state.contains(&cosigned.head) && cosigned.head.watermark <= state.watermark();
                if possible {
                    self.leases.cosign(state, session.incarnation, cosigned);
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
                    if !self.quotas.spend(
                        now,
                        site,
                        encoded_bytes(&attestation),
                        Priority::Ordinary,
                    ) {
                        attestation
                            .purges
                            .iter_mut()
                            .for_each(|purge| purge.work.abridge());
                    }
                    self.slots.attest(site, attestation);
                }
                possible
            }
            ToHub::Call(id, call) => {
                if !session.calls.push(id, call) {
                    let busy = Reply::Unavailable("the hub is overloaded".into());
                    outputs.push(Output::Send(link, ToSite::Reply(id, busy)));
                }
                true
            }
        };
        if !in_order {
            self.close(outputs, link);
        }
    }

    pub(super) fn tick(
        &mut self,
        state: &State,
        outputs: &mut Vec<Output>,
        now: Millis,
        restored: bool,
    ) {
        let deaf_ms = now.saturating_sub(std::mem::replace(&mut self.ticked_at, now));
        if deaf_ms >= GRACE_MS / 2 {
            self.slots.excuse(deaf_ms);
            self.heard_at += deaf_ms;
        }
        if let Some(left_ms) = self.survey_ms {
            let members = state
                .members()
                .map(|(site, _)| site)
                .filter(|&site| state.belongs(site));
            let unheard: Vec<SiteId> = members
                .filter(|site| !self.sessions.contains_key(site))
                .collect();
            if left_ms == 0 || unheard.is_empty() {
                // They may be the only ones who know what the copy lacks.
                unheard
                    .into_iter()
                    .filter(|_| restored)
                    .for_each(|site| self.evidence.doubt(site));
                self.survey_ms = None;
                self.slots.call_for_offers(now);
            }
        }
        // When all sites fall silent at once, the fault is more likely here, and withdrawing helps
        // nobody.
        if self.is_trusted(state)
            && !self.is_deserted(now, GRACE_MS / 2)
            && let Some((merge, excluded)) = self.slots.plan(state, &mut self.quotas, now)
        {
            // A new session makes the site catch up and offer again.
            excluded
                .into_iter()
                .for_each(|site| self.dismiss(outputs, site));
            outputs.push(Output::Merge(merge));
        }
    }

    pub(super) fn roster_snapshot(
        &mut self,
        state: &State,
        outputs: &mut Vec<Output>,
        now: Millis,
        log_index: LogIndex,
        asker: SiteId,
    ) -> Option<Arc<RosterSnapshot>> {
        let roster_snapshot = self.roster_snapshots.find(now, log_index, asker);
        if let (None, true, Some(head)) = (
            &roster_snapshot,
            self.roster_snapshots.may_open(now),
            self.head,
        ) {
            let listening = self.sessions.iter().filter(|&(&site, session)| {
                session.is_welcome()
                    && (site == asker || self.slots.silence_ms(now, site) < GRACE_MS)
            });
            let called: BTreeSet<SiteId> = listening.map(|(&site, _)| site).collect();
            called
                .iter()
                .for_each(|&site| self.tell(state, outputs, site, ToSite::SignRoster));
            self.roster_snapshots.open(state, now, head, called);
        }
        roster_snapshot
    }

    /// Tells the sites what a write has changed, and then keeps the deferred replies that waited
    /// for it.
    pub(super) fn announce(&mut self, written: &Written, outputs: &mut Vec<Output>) {
        let Written { state, now, .. } = *written;
        if self
            .head
            .is_none_or(|signed| signed.head.size != state.last_index())
        {
            self.head = Some(SignedHead::sign(
                state.head(),
                state.origin(),
                written.signer,
            ));
        }
        self.leases.follow(state, now);
        // A hub that was paused, or could not write and so could not greet, was not listening.
        let listened_ms = (now - std::mem::replace(&mut self.written_at, now)).min(GRACE_MS / 4);
        self.survey_ms = self
            .survey_ms
            .map(|left_ms| left_ms.saturating_sub(listened_ms));
        if !written.events.is_empty() {
            // Pending erasures go first: they start the longest work.
            for (site, requests) in state.erasures().pending_at(state.last_index()) {
                self.slots.assign(now, site, state.last_index());
                let requests = self.receipt_key.issue_all(requests);
                self.tell(
                    state,
                    outputs,
                    site,
                    ToSite::Erase {
                        log_index: state.last_index(),
                        requests,
                    },
                );
            }
        }
        if self
            .configuration
            .as_ref()
            .is_none_or(|signed| signed.configuration.head.size != state.configured_at())
        {
            let signed = Arc::new(SignedConfiguration::sign(
                state.configuration(),
                state.origin(),
                written.signer,
            ));
            for (site, _) in state.members() {
                self.tell(
                    state,
                    outputs,
                    site,
                    ToSite::Configured(Arc::clone(&signed)),
                );
            }
            self.configuration = Some(signed);
        }
        for event in written.events {
            self.announce_event(written, outputs, event);
        }
        for (link, reply) in std::mem::take(&mut self.deferred) {
            self.send_deferred(written, outputs, link, reply);
        }
    }

    fn announce_event(&mut self, written: &Written, outputs: &mut Vec<Output>, event: &Event) {
        let Written { state, now, .. } = *written;
        match event {
            Event::Join(incarnation) => self.leases.grant(*incarnation, now),
            Event::Lapse(incarnation) => self.leases.lapse(*incarnation),
            Event::Publish(_) => {
                self.slots.published(state);
                state
                    .members()
                    .for_each(|(site, _)| self.tell_version(state, outputs, site));
            }
            Event::Attest { site, attestation } => {
                if let Some(session) = self.sessions.get_mut(site) {
                    attestation
                        .pseudonyms()
                        .for_each(|pseudonym| _ = session.attesting.remove(&pseudonym));
                }
                self.tell(
                    state,
                    outputs,
                    *site,
                    ToSite::Attested(attestation.pseudonyms().collect()),
                );
            }
            Event::Reconfigure {
                change: ConfigChange::Remove(site),
                ..
            } => {
                let receipts: Vec<ToSite> = self.receipts(&state.requests_of(*site)).collect();
                for (heir, _) in state.members().filter(|&(heir, _)| state.belongs(heir)) {
                    receipts
                        .iter()
                        .for_each(|message| self.tell(state, outputs, heir, message.clone()));
                }
                self.tell_version(state, outputs, *site);
            }
            Event::Reconfigure {
                change: ConfigChange::Switch,
                ..
            } => self.slots.call_for_offers(now),
            // Sessions from either side of these know the wrong things.
            Event::Halt { .. } | Event::Reinstate(_) | Event::Resume => {
                let stale = self
                    .sessions
                    .values()
                    .filter(|session| session.is_welcome());
                let stale: Vec<LinkId> = stale.map(|session| session.link).collect();
                stale.into_iter().for_each(|link| self.close(outputs, link));
                self.slots.call_for_offers(now);
                if matches!(event, Event::Halt { .. }) {
                    self.evidence.halted(now);
                    // The version and the offers may owe something to patients whom the lost
                    // entries had fenced.
                    self.slots = Slots::new(state, now);
                }
            }
            _ => {}
        }
    }

    fn send_deferred(
        &mut self,
        written: &Written,
        outputs: &mut Vec<Output>,
        link: LinkId,
        reply: DeferredReply,
    ) {
        let Written {
            state,
            now,
            hubs_voting,
            ..
        } = *written;
        let Some(site) = self.site_at(link) else {
            match reply {
                DeferredReply::Greet => outputs.push(Output::Send(link, ToSite::Greeting)),
                DeferredReply::Decision(verdict) => {
                    let decision = verdict
                        .and_then(|admission| state.admitted(*admission).ok_or(Denial::Unknown));
                    outputs.extend([
                        Output::Send(link, ToSite::Decision(decision)),
                        Output::Close(link),
                    ]);
                }
                _ => {}
            }
            return;
        };
        let message = match reply {
            DeferredReply::Greet | DeferredReply::Decision(_) => return,
            DeferredReply::Welcome(hello) => {
                return self.welcome(state, outputs, now, link, &hello);
            }
            DeferredReply::Answer(id, query) => {
                return outputs.push(Output::Answer(link, site, id, query));
            }
            DeferredReply::Grant(incarnation, asked_at) => {
                self.leases.grant(incarnation, now);
                ToSite::Grant {
                    asked_at,
                    watermark: state.watermark(),
                    hubs_voting,
                }
            }
            DeferredReply::Reply(id, reply) => ToSite::Reply(id, reply),
            DeferredReply::Statuses(id, pseudonyms) => {
                let statuses: Vec<_> = pseudonyms
                    .into_iter()
                    .filter_map(|pseudonym| state.status(pseudonym))
                    .collect();
                let requests = statuses.iter().map(|status| ErasureRequest {
                    pseudonym: status.pseudonym,
                    accepted_ms: status.accepted_ms,
                });
                self.tell(
                    state,
                    outputs,
                    site,
                    ToSite::Receipts(self.receipt_key.issue_all(requests)),
                );
                ToSite::Reply(id, Reply::Accepted(statuses))
            }
        };
        self.tell(state, outputs, site, message);
    }

    fn welcome(
        &mut self,
        state: &State,
        outputs: &mut Vec<Output>,
        now: Millis,
        link: LinkId,
        hello: &Hello,
    ) {
        let site = hello.incarnation.site;
        let known = hello.head.map(|signed| signed.head);
        let (diverged, removed) = (
            known.is_some_and(|head| !state.contains(&head)),
            !state.belongs(site),
        );
        // A removed hospital serves nothing, so it needs no operator's consent to go on attesting.
        if diverged && !hello.recovering && !removed {
            outputs.push(Output::Send(link, ToSite::Diverged));
            return self.close(outputs, link);
        }
        let (Some(head), Some(configuration)) = (self.head, self.configuration.clone()) else {
            return;
        };
        let Some(session) = self.sessions.get_mut(&site) else {
            return;
        };
        session.told = head.head.size;
        let known = known.filter(|_| !diverged).map_or(0, |known| known.size);
        let welcome = Welcome {
            head,
            proof: state.tree().consistency(known, head.head.size),
            halted: state.is_halted(),
            vouched: state.knows_roster(site),
            removed,
            lease_ms: state.lease_ms(),
            configuration,
            last_erasure: state.erasures().last_erasure(site),
            roster: state.listings(site),
        };
        let searched = if removed {
            0
        } else {
            state.erasures_since(known).count()
        };
        self.welcomes
            .charge(now, site, welcome.roster.len() + searched);
        if !removed {
            outputs.extend(
                self.receipts(&state.requests_since(known, site))
                    .map(|message| Output::Send(link, message)),
            );
        }
        outputs.push(Output::Send(link, ToSite::Welcome(Box::new(welcome))));
        self.tell_version(state, outputs, site);
    }

    /// In as many messages as it takes.
    fn receipts(&self, requests: &[ErasureRequest]) -> impl Iterator<Item = ToSite> {
        let chunks = requests.chunks(CALL_PATIENTS_MAX);
        chunks.map(|chunk| ToSite::Receipts(self.receipt_key.issue_all(chunk.iter().copied())))
    }

    fn tell_version(&mut self, state: &State, outputs: &mut Vec<Output>, site: SiteId) {
        let Some(member) = state.member(site).filter(|_| !state.is_halted()) else {
            return;
        };
        if member.removed {
            self.tell(state, outputs, site, ToSite::Removed);
        } else if let Some(version) = self.slots.current().cloned() {
            self.tell(
                state,
                outputs,
                site,
                ToSite::Version {
                    version,
                    yours: member.slot.contribution,
                },
            );
        }
    }

    /// Sends a message, after the head that it rests on. A site not yet welcomed learns all from
    /// its welcome.
    fn tell(&mut self, state: &State, outputs: &mut Vec<Output>, site: SiteId, message: ToSite) {
        let session = self
            .sessions
            .get_mut(&site)
            .filter(|session| session.is_welcome());
        let (Some(head), Some(session)) = (self.head, session) else {
            return;
        };
        if session.told < head.head.size {
            let proof = state.tree().consistency(session.told, head.head.size);
            outputs.push(Output::Send(session.link, ToSite::Head { head, proof }));
            session.told = head.head.size;
        }
        outputs.push(Output::Send(session.link, message));
    }
}
