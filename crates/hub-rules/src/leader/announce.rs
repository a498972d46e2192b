//! What the leader tells the sites once a write has succeeded.

use std::sync::Arc;

use itertools::Itertools;
use tamsin_protocol::governance::Change;
use tamsin_protocol::{
    Answer, CALL_PATIENTS_MAX, CallId, Claim, Denial, ErasureStatus, Event, Linked, Pseudonym,
    Reply, SignedConfiguration, SignedHead, SiteId, Subject, ToSite,
};
use tamsin_state::State;
use tamsin_tables::{in_parts, on_threads};

use super::{LeaderState, Written};
use crate::entry_builder::{DeferredReply, LinkReply};
use crate::output::{Dispatch, LinkId, Output};
use crate::recovery::Report;
use crate::settings::GRACE_MS;
use crate::slots::Slots;

impl LeaderState {
    /// Tells the sites what a write has changed, and then sends the replies that waited for it.
    pub(crate) fn announce(
        &mut self,
        written: &Written,
        outputs: &mut Vec<Output>,
        dispatch: Dispatch,
    ) {
        let Written { state, now, .. } = *written;
        self.meanwhile = None;
        self.supersede_side_touch();
        if self.head.is_none() {
            // Sites that connected during the first write are greeted only now, however long it took.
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
            .for_each(|survey| survey.listened(listened_ms));
        self.announce_wait(state, outputs);
        self.announce_missing_keepers(written, outputs);
        if !written.events.is_empty() {
            self.gathering.note_entry(state, written.events, now);
            self.slots.reprieves.follow(state, self.built_at, now);
            // Pending erasures go first: they start the longest work.
            self.announce_erasures(written, outputs);
            self.begin_round(state, outputs, now);
            dispatch(outputs);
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
        if std::mem::replace(&mut self.told_subjects, state.common_subjects()) != self.told_subjects
        {
            for (site, _) in state.members() {
                self.tell_receipts(state, outputs, site, state.common_subjects());
            }
        }
        self.announce_starts(state, outputs, written.events);
        // The keepers save while the holders work. Their pages go ahead of versions and of replies.
        if self.is_trusted(state) {
            self.send_pages(state, outputs, now);
        }
        for event in written.events {
            self.announce_event(written, outputs, event);
        }
        dispatch(outputs);
        // This goes ahead of the refusals, so that a client who gets one finds it in the status too.
        for site in self.quotas.take_changes(now) {
            let used_up = ToSite::QuotasUsedUp(self.quotas.used_up(site));
            self.tell(state, outputs, site, used_up);
        }
        for (link, reply) in std::mem::take(&mut self.deferred) {
            self.send_deferred(written, outputs, link, reply);
        }
    }

    fn announce_erasures(&mut self, written: &Written, outputs: &mut Vec<Output>) {
        let Written { state, now, .. } = *written;
        let (log_index, membership) = (state.last_index(), state.governance().membership());
        // The end of a halt assigns the whole history. It closes every session too, and the next
        // welcomes say what is owed.
        if matches!(written.events, [Event::Assign(_) | Event::Resume]) {
            let sites = state.members().map(|(site, _)| site);
            for site in sites.filter(|&site| state.erasures().last_erasure(site) == log_index) {
                self.slots.assign(now, site, log_index);
            }
            return;
        }
        let (key, named) = (self.receipt_key, state.erasures().named_at(log_index));
        let named = named.collect_vec();
        let count = named.iter().map(|(_, count)| count).sum();
        let news = on_threads(&named, count, |(site, _)| {
            let erased = &state.erasures().pending_at(log_index, *site);
            let requests = erased.iter().map(|&each| state.subject_of(each));
            let receipts = requests.map(|it| key.issue(it, it.sender_key(membership)));
            let (companions, orders) = (state.companions_of(erased), state.orders_of(erased));
            (*site, companions, orders, receipts.collect())
        });
        for (site, companions, orders, requests) in news {
            self.slots.assign(now, site, log_index);
            self.tell_new_reprieves(state, outputs, site);
            if let Some(changes) = state.set_aside_changes(site) {
                self.tell(state, outputs, site, ToSite::SetAside(changes));
            }
            self.tell_receipts(state, outputs, site, companions);
            self.tell_receipts(state, outputs, site, orders);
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

    fn announce_event(&mut self, written: &Written, outputs: &mut Vec<Output>, event: &Event) {
        let Written { state, now, .. } = *written;
        match event {
            Event::Join(incarnation) => _ = self.grant(state, now, *incarnation),
            Event::Lapse(incarnation) => self.leases.lapse(*incarnation),
            Event::Publish(_) => self.announce_version(state, outputs, now),
            Event::Admit(_) => {
                let newcomer = state.members().map(|(site, _)| site).last();
                newcomer
                    .into_iter()
                    .for_each(|site| self.slots.admit(now, site));
            }
            Event::Attest { site, attestation } => {
                let claim = attestation.claim;
                if let Some(session) = self.sessions.get_mut(site) {
                    session.roster.owed.note_attestation();
                    for pseudonym in attestation.pseudonyms() {
                        session.attesting.remove(&(claim, pseudonym));
                    }
                    session.attesting.shrink_to(2 * session.attesting.len());
                }
                if claim == Claim::Retrained {
                    self.tell(state, outputs, *site, ToSite::Attested(attestation.root));
                }
            }
            Event::Enact(ballot) if matches!(ballot.proposal.change, Change::Switch(_)) => {
                self.slots.call_for_offers(now)
            }
            Event::Surveyed { unheard } => {
                self.slots.call_for_offers(now);
                self.leases.assume_lost_grants(unheard);
            }
            Event::Absent(sites) => self.leases.assume_lost_grants(sites),
            Event::LeftOldHubs(runs) => self.leases.assume_old_hubs_grants(runs, now),
            // The hospital's last welcome may have listed another roster.
            Event::RosterReturned { site } => self.dismiss(outputs, *site),
            // These make earlier welcomes stale. Close the sessions, so that sites fetch new ones.
            Event::Halt { .. } | Event::Reinstate(_) | Event::Resume => {
                self.taken_back = Default::default();
                self.naming.excuse();
                let stale = self
                    .sessions
                    .values()
                    .filter(|session| session.is_welcomed());
                let stale: Vec<LinkId> = stale.map(|session| session.link).collect();
                stale.into_iter().for_each(|link| self.close(outputs, link));
                self.slots.call_for_offers(now);
                if matches!(event, Event::Resume) {
                    self.consent = Default::default();
                }
                if matches!(event, Event::Halt { .. }) {
                    self.evidence.halted(now);
                    self.left_out = Default::default();
                    // The version and the offers may owe something to patients whom the lost
                    // entries had fenced.
                    self.slots = Slots::new(state, now);
                }
            }
            _ => {}
        }
    }

    pub(super) fn send_deferred(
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
                DeferredReply::Farewell => {
                    outputs.extend([Output::Send(link, ToSite::Farewell), Output::Close(link)]);
                }
                DeferredReply::Decision(verdict) => {
                    let decision = verdict
                        .and_then(|admission| state.admitted(&admission).ok_or(Denial::Unknown));
                    let newcomer = decision.as_ref().ok().map(|admitted| admitted.site);
                    let (report, message) = (Report::Admission, ToSite::Decision(decision));
                    outputs.extend(match newcomer {
                        Some(site) => {
                            let (keeping, to) = (&self.keeping, (link, site));
                            self.confirmations
                                .send(state, keeping, now, to, report, message)
                        }
                        None => vec![Output::Send(link, message), Output::Close(link)],
                    });
                }
                _ => {}
            }
            return;
        };
        let message = match reply {
            DeferredReply::Greet | DeferredReply::Farewell | DeferredReply::Decision(_) => return,
            DeferredReply::Welcome(hello) => {
                return self.welcome(state, outputs, now, link, &hello);
            }
            DeferredReply::Answer(id, query) => {
                if let Some(session) = self.sessions.get_mut(&site) {
                    session.questions.note(id, &query);
                }
                return self.hand_over_query(state, outputs, now, (link, id, query));
            }
            DeferredReply::Grant(incarnation, asked_at) => {
                let lease_ms = self.grant(state, now, incarnation);
                self.tell_if_whole(state, outputs, site);
                ToSite::Grant {
                    asked_at,
                    lease_ms,
                    watermark: state.leased_from(),
                    hubs_voting,
                }
            }
            DeferredReply::Renewal(incarnation, asked_at) => {
                let lease_ms = self.grant(state, now, incarnation);
                let watermark = state.watermark();
                return outputs.push(Output::Send(
                    link,
                    ToSite::Renewal {
                        asked_at,
                        lease_ms,
                        watermark,
                    },
                ));
            }
            DeferredReply::Reply(id, reply) => ToSite::Reply(id, reply),
            DeferredReply::OnceKept(id) => {
                // A load may come before the first lease.
                self.tell_if_whole(state, outputs, site);
                let reply = ToSite::Reply(id, Reply::Done);
                return self.confirm(state, outputs, now, site, Report::Decision, reply);
            }
            DeferredReply::Deposited { id, is_mere_part } => {
                let member = state.member(site).expect("only sites have sessions");
                let reply = ToSite::Reply(id, Reply::Answer(Answer::Deposited(member.deposited)));
                if !is_mere_part {
                    return self.confirm(state, outputs, now, site, Report::Decision, reply);
                }
                reply
            }
            DeferredReply::Statuses(id, pseudonyms) => {
                self.tell_list_receipts(state, outputs, site, id, &pseudonyms);
                let statuses = state.status_list(site, &pseudonyms);
                assert!(
                    statuses.has_all(),
                    "invariant 3: a request is in the ledger before it is acknowledged"
                );
                let reply = ToSite::Reply(id, Reply::Accepted(statuses));
                self.confirm(state, outputs, now, site, Report::Request, reply);
                return self.confirmations.note_erasures(link, id, &pseudonyms);
            }
            DeferredReply::Linked(id, reply) => {
                let report = match reply.withdraws {
                    true => Report::Withdrawal,
                    false => Report::Link,
                };
                let (subjects, linked) =
                    conclude_linking(state, site, reply, self.keeping.first_unsaved(state));
                self.tell_receipts(state, outputs, site, subjects);
                let reply = ToSite::Reply(id, Reply::Linked(Box::new(linked)));
                return self.confirm(state, outputs, now, site, report, reply);
            }
        };
        self.tell(state, outputs, site, message);
    }

    /// Says so once in each session, as soon as no member can show a loss any more. The site then vouches
    /// for its disk in a recovery, so a keeper must first have fetched any copies that it had lost.
    fn tell_if_whole(&mut self, state: &State, outputs: &mut Vec<Output>, site: SiteId) {
        if !self.awaits_a_trail(state)
            && let Some(session) = self.sessions.get_mut(&site)
            && !session.told_whole
            && state.belongs(site)
            && state.members_in_doubt().next().is_none()
            && self.keeping.may_vouch_for_copies(state, site)
        {
            session.told_whole = true;
            self.tell(state, outputs, site, ToSite::Whole);
        }
    }

    /// Sends `site` what it must keep of the erasures that it has `asked` for in a call.
    fn tell_list_receipts(
        &mut self,
        state: &State,
        outputs: &mut Vec<Output>,
        site: SiteId,
        call: CallId,
        asked: &[Pseudonym],
    ) {
        let (key, membership) = (self.receipt_key, state.governance().membership());
        let parts = in_parts(&asked.iter().enumerate().collect_vec(), |part| {
            let mut linked = Vec::new();
            let lone = part.iter().filter_map(|&(place, &pseudonym)| {
                let found = state.lone_request(pseudonym);
                linked.extend(found.is_none().then_some(pseudonym));
                found.map(|(request, origin)| (place, request, origin))
            });
            (key.issue_stubs(lone, membership), linked)
        });
        let (stubs, linked): (Vec<_>, Vec<_>) = parts.into_iter().unzip();
        let (stubs, linked) = (stubs.concat(), linked.into_iter().flatten());
        self.tell_receipts(state, outputs, site, state.subjects_for(linked));
        if !stubs.is_empty() {
            self.tell(state, outputs, site, ToSite::Stubs(call, stubs));
        }
    }

    /// In as many messages as it takes.
    pub(super) fn tell_receipts(
        &mut self,
        state: &State,
        outputs: &mut Vec<Output>,
        site: SiteId,
        mut subjects: Vec<Subject>,
    ) {
        subjects.retain(|it| !matches!(it, Subject::Remark(each) if !each.remark.has_receipt()));
        let (key, membership) = (self.receipt_key, state.governance().membership());
        let issue = |subject: Subject| {
            let sender = subject.sender_key(membership);
            key.issue(subject, sender)
        };
        let receipts = subjects.into_iter().map(issue);
        for some in &receipts.chunks(CALL_PATIENTS_MAX) {
            let receipts = ToSite::Receipts(some.collect());
            self.tell(state, outputs, site, receipts);
        }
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
        if let Some(link) = self.tell_head(state, outputs, site) {
            outputs.push(Output::Send(link, message));
        }
    }

    /// Sends the newest head, if the site lacks it. Returns the site's link, if it has been welcomed.
    pub(super) fn tell_head(
        &mut self,
        state: &State,
        outputs: &mut Vec<Output>,
        site: SiteId,
    ) -> Option<LinkId> {
        let session = self.sessions.get_mut(&site);
        let (head, session) = (self.head?, session.filter(|session| session.is_welcomed())?);
        assert_eq!(
            head.head.size,
            state.last_index(),
            "invariant 5: what a site is told rests on the last write"
        );
        if session.told < head.head.size {
            let proof = self.head_proofs.consistency(state, session.told);
            outputs.push(Output::Send(session.link, ToSite::Head { head, proof }));
            session.told = head.head.size;
        }
        Some(session.link)
    }
}

fn statuses(state: &State, pseudonyms: &[Pseudonym]) -> Vec<ErasureStatus> {
    (state.statuses(pseudonyms).into_iter())
        .collect::<Option<_>>()
        .expect("invariant 3: a request is in the ledger before it is acknowledged")
}

/// What `site` should keep of the links that it has named, and what it is told of them. One person can take thousands
/// of receipts, so it keeps only the erasures that it is told of, and those from the `first_unsaved` on.
fn conclude_linking(
    state: &State,
    site: SiteId,
    reply: LinkReply,
    first_unsaved: usize,
) -> (Vec<Subject>, Linked) {
    let mut of_the_erased = reply.links.clone();
    of_the_erased.retain(|link| state.has_erased_end(link.ends));
    let named = of_the_erased
        .iter()
        .unique_by(|link| (link.ends, link.list.hash));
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
            let is_own = erasure.asked && erasure.asked_at == site;
            if is_own && link.came_late() && link.position.precedes(erasure.position) {
                opened.push(end);
            }
        }
    }
    let (waiting, doubtful) = links
        .iter()
        .filter_map(|&link| state.as_draft(state.links().pair(link.ends).in_draft(link)))
        .partition(|each: &tamsin_protocol::WaitingLink| {
            let (link, pair) = (each.link, state.links().pair(each.link.ends));
            !link.is_suggestion()
                && (link.list.late || !link.late)
                && pair.retractions_in_doubt(link.list.hash) == 0
        });
    let linked = Linked {
        erasures: statuses(state, &opened.iter().copied().unique().collect_vec()),
        waiting,
        doubtful,
        crowded: reply.crowded,
        wider: reply.wider,
        withdrawn: reply.withdrawn,
        still_linked: reply.still_linked,
    };
    let ends = of_the_erased.iter().flat_map(|link| link.ends);
    let all = state.erasures().all();
    let since = (first_unsaved < all.len()).then(|| all.at(first_unsaved).1.accepted);
    let is_unsaved = |&end: &Pseudonym| {
        let both = state.erasures().get(end).zip(since);
        both.is_some_and(|(erasure, since)| erasure.accepted >= since)
    };
    let mut subjects = state.subjects_for(ends.filter(is_unsaved).chain(opened));
    let pairs = reply
        .links
        .iter()
        .map(|link| link.ends)
        .chain(reply.asserted)
        .unique();
    subjects.extend(pairs.flat_map(|ends| state.links().subjects(ends)));
    (subjects, linked)
}
