//! What the leader tells the sites once a write has succeeded.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;

use itertools::Itertools;

use super::{LeaderState, Written};
use crate::governance::Change;
use crate::hub::calls::CALL_PATIENTS_MAX;
use crate::hub::entry_builder::{DeferredReply, LinkReply};
use crate::hub::output::{LinkId, Output};
use crate::hub::relay::Keyrings;
use crate::hub::settings::GRACE_MS;
use crate::hub::slots::Slots;
use crate::{
    Claim, Denial, ErasureStatus, Event, Linked, PatientLink, Pseudonym, Reply,
    SignedConfiguration, SignedHead, SiteId, State, Subject, ToSite,
};

impl LeaderState {
    /// Tells the sites what a write has changed, and then sends the replies that waited for it.
    pub(in crate::hub) fn announce(&mut self, written: &Written, outputs: &mut Vec<Output>) {
        let Written { state, now, .. } = *written;
        if self.head.is_none() {
            // Sites are greeted only now, however long the first write took.
            self.heard_at = now;
        }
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
        self.survey
            .iter_mut()
            .for_each(|it| it.listened(listened_ms));
        self.announce_wait(state, outputs);
        if !written.events.is_empty() {
            // Pending erasures go first: they start the longest work.
            self.announce_erasures(written, outputs);
            self.spread_copies(written, outputs);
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

    fn announce_erasures(&mut self, written: &Written, outputs: &mut Vec<Output>) {
        let Written { state, now, .. } = *written;
        let (log_index, membership) = (state.last_index(), state.governance().membership());
        for (site, requests) in state.erasures().pending_at(log_index) {
            self.slots.assign(now, site, log_index);
            self.tell_receipts(state, outputs, site, state.earlier_requests(&requests));
            let requests = requests
                .iter()
                .map(|&request| state.subject_of(request))
                .map(|request| {
                    self.receipt_key
                        .issue(request, request.sender_key(membership))
                })
                .collect();
            self.tell(
                state,
                outputs,
                site,
                ToSite::Erase {
                    log_index,
                    requests,
                },
            );
        }
    }

    /// Gives a copy of each link to the site that made it and to those that hold either end. All
    /// get each withdrawal, and whatever a removed hospital has given back. Completions go to their
    /// [keepers](State::keepers). A site's copies travel together, so that another's many small
    /// calls cannot fill its outbox.
    fn spread_copies(&mut self, written: &Written, outputs: &mut Vec<Output>) {
        let state = written.state;
        let everyone = || state.members().map(|(site, _)| site);
        let mut copies = BTreeMap::<SiteId, Vec<Subject>>::new();
        let mut give = |sites: BTreeSet<SiteId>, subjects: &[Subject]| {
            for site in sites.into_iter().filter(|&site| state.belongs(site)) {
                copies.entry(site).or_default().extend(subjects);
            }
        };
        let keepers = |link: PatientLink| {
            if !link.holds() || !state.belongs(link.author.site) {
                return everyone().collect();
            }
            let holders = (link.ends.into_iter()).flat_map(|end| state.erasures().waiting_for(end));
            holders.chain([link.author.site]).collect()
        };
        for event in written.events {
            match event {
                Event::Link(links) => {
                    (links.iter()).for_each(|&link| give(keepers(link), &[Subject::Link(link)]));
                }
                Event::Erase { site, requests, .. } if !state.belongs(*site) => {
                    let erased = requests.iter().map(|request| request.pseudonym);
                    give(everyone().collect(), &state.subjects_for(erased));
                }
                _ => {}
            }
        }
        let mut completed = BTreeMap::<BTreeSet<SiteId>, Vec<Pseudonym>>::new();
        for (pseudonym, _) in state.erasures().completed_since(state.last_index()) {
            let keepers = state.keepers(pseudonym);
            completed.entry(keepers).or_default().push(pseudonym);
        }
        for (keepers, pseudonyms) in completed {
            let completions = state.completions(pseudonyms).into_iter();
            give(keepers, &completions.map(Subject::Completion).collect_vec());
        }
        for (site, copies) in copies {
            self.tell_receipts(state, outputs, site, copies);
        }
    }

    fn announce_event(&mut self, written: &Written, outputs: &mut Vec<Output>, event: &Event) {
        let Written { state, now, .. } = *written;
        match event {
            Event::Join(incarnation) => self.leases.grant(*incarnation, now),
            Event::Lapse(incarnation) => self.leases.lapse(*incarnation),
            Event::Enrol {
                site, pseudonyms, ..
            } => {
                let links = state.links_of(pseudonyms.iter().copied());
                self.tell_receipts(state, outputs, *site, links.map(Subject::Link).collect());
            }
            Event::Publish(_) => {
                let rekeyed = self.slots.published(state);
                for (site, _) in state.members() {
                    self.tell_version(state, outputs, site, &rekeyed);
                }
            }
            Event::Admit(_) => {
                let newcomer = state.members().map(|(site, _)| site).last();
                newcomer
                    .into_iter()
                    .for_each(|site| self.slots.admit(now, site));
            }
            Event::Attest { site, attestation } => {
                let (claim, pseudonyms) = (attestation.claim, attestation.pseudonyms());
                if let Some(session) = self.sessions.get_mut(site) {
                    for pseudonym in attestation.pseudonyms() {
                        session.attesting.remove(&(claim, pseudonym));
                    }
                }
                if claim == Claim::Retrained {
                    let message = ToSite::Attested(pseudonyms.collect());
                    self.tell(state, outputs, *site, message);
                }
            }
            Event::Enact(ballot) if let Change::Remove(site) = &ballot.proposal.change => {
                let receipts: Vec<ToSite> =
                    self.receipts(state, state.subjects_from(*site)).collect();
                for (heir, _) in state.members().filter(|&(heir, _)| state.belongs(heir)) {
                    receipts
                        .iter()
                        .for_each(|message| self.tell(state, outputs, heir, message.clone()));
                }
            }
            Event::Enact(ballot) if matches!(ballot.proposal.change, Change::Switch(_)) => {
                self.slots.call_for_offers(now)
            }
            Event::Surveyed { .. } => {
                self.survey = None;
                self.slots.call_for_offers(now);
            }
            // Sessions from either side of these know the wrong things.
            Event::Halt { .. } | Event::Reinstate(_) | Event::Resume => {
                let stale = self
                    .sessions
                    .values()
                    .filter(|session| session.is_welcomed());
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
                        .and_then(|admission| state.admitted(&admission).ok_or(Denial::Unknown));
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
            DeferredReply::Renewal(incarnation, asked_at) => {
                self.leases.grant(incarnation, now);
                let watermark = state.watermark();
                return outputs.push(Output::Send(
                    link,
                    ToSite::Renewal {
                        asked_at,
                        watermark,
                    },
                ));
            }
            DeferredReply::Reply(id, reply) => ToSite::Reply(id, reply),
            DeferredReply::Statuses(id, pseudonyms) => {
                let subjects = state.subjects_for(pseudonyms.iter().copied());
                self.tell_receipts(state, outputs, site, subjects);
                ToSite::Reply(id, Reply::Accepted(statuses(state, &pseudonyms)))
            }
            DeferredReply::Linked(id, reply) => {
                let (subjects, linked) = conclude_linking(state, site, reply);
                self.tell_receipts(state, outputs, site, subjects);
                ToSite::Reply(id, Reply::Linked(linked))
            }
        };
        self.tell(state, outputs, site, message);
    }

    /// In as many messages as it takes.
    pub(super) fn receipts<'a>(
        &self,
        state: &'a State,
        subjects: Vec<Subject>,
    ) -> impl Iterator<Item = ToSite> + use<'a> {
        let (key, membership) = (self.receipt_key, state.governance().membership());
        let mut receipts = subjects
            .into_iter()
            .map(move |subject| key.issue(subject, subject.sender_key(membership)));
        std::iter::from_fn(move || {
            let some: Vec<_> = receipts.by_ref().take(CALL_PATIENTS_MAX).collect();
            (!some.is_empty()).then_some(ToSite::Receipts(some))
        })
    }

    fn tell_receipts(
        &mut self,
        state: &State,
        outputs: &mut Vec<Output>,
        site: SiteId,
        subjects: Vec<Subject>,
    ) {
        self.receipts(state, subjects)
            .for_each(|message| self.tell(state, outputs, site, message));
    }

    /// Sends the newest version, after the site's copies from those `keyrings` that it lacks.
    pub(super) fn tell_version(
        &mut self,
        state: &State,
        outputs: &mut Vec<Output>,
        site: SiteId,
        keyrings: &Keyrings,
    ) {
        if state.is_halted() || !state.belongs(site) {
            return;
        }
        let Some((relay, provenance)) = self.slots.current().zip(state.provenance()) else {
            return;
        };
        let (version, provenance) = (relay.version.clone(), Box::new(provenance));
        let others = keyrings.iter().filter(|&(&sender, _)| sender != site);
        let copies: Vec<_> = others
            .map(|(&sender, keyring)| (sender, keyring.copy_for(site)))
            .collect();
        if !copies.is_empty() {
            self.tell(state, outputs, site, ToSite::Keys(copies));
        }
        let message = ToSite::Version {
            version,
            provenance,
        };
        self.tell(state, outputs, site, message);
    }

    /// Sends a message, after the head that it rests on. A site not yet welcomed learns all from
    /// its welcome.
    pub(super) fn tell(
        &mut self,
        state: &State,
        outputs: &mut Vec<Output>,
        site: SiteId,
        message: ToSite,
    ) {
        let session = self
            .sessions
            .get_mut(&site)
            .filter(|session| session.is_welcomed());
        let (Some(head), Some(session)) = (self.head, session) else {
            return;
        };
        assert_eq!(
            head.head.size,
            state.last_index(),
            "invariant 5: what a site is told rests on the last write"
        );
        if session.told < head.head.size {
            let proof = state.tree().consistency(session.told, head.head.size);
            outputs.push(Output::Send(session.link, ToSite::Head { head, proof }));
            session.told = head.head.size;
        }
        outputs.push(Output::Send(session.link, message));
    }
}

fn statuses(state: &State, pseudonyms: &[Pseudonym]) -> Vec<ErasureStatus> {
    (state.statuses(pseudonyms).into_iter())
        .collect::<Option<_>>()
        .expect("invariant 3: a request is in the ledger before it is acknowledged")
}

/// What `site` should keep of the links that it has named, and what it is told of them.
fn conclude_linking(state: &State, site: SiteId, reply: LinkReply) -> (Vec<Subject>, Linked) {
    let named = reply.links.iter();
    let named = named.unique_by(|link| (link.ends, link.list.hash));
    let links = named.filter_map(|link| {
        let pair = state.links().pair(link.ends);
        pair.list_of(link)
    });
    let links = links.collect_vec();
    let mut opened = Vec::new();
    for link in &links {
        for end in link.ends {
            let Some(erasure) = state.erasures().get(end) else {
                continue;
            };
            let is_own = erasure.asked && erasure.taken_at == site;
            if is_own && link.late && link.position.precedes(erasure.position) {
                opened.push(end);
            }
        }
    }
    let linked = Linked {
        erasures: statuses(state, &opened.into_iter().unique().collect_vec()),
        waiting: links
            .iter()
            .filter_map(|&link| state.as_waiting(link))
            .collect(),
        withdrawn: reply.withdrawn,
        still_linked: reply.still_linked,
    };
    let ends = reply.links.iter().flat_map(|link| link.ends);
    let mut subjects = state.subjects_for(ends.filter(|&end| state.erasures().get(end).is_some()));
    let pairs = reply.links.iter().map(|link| link.ends).unique();
    let words = pairs.flat_map(|ends| state.links().words(ends));
    subjects.extend(words.map(Subject::Link));
    (subjects, linked)
}
