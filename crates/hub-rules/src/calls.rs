//! What a site may ask of the ledger, and what each call adds to it.

use itertools::Itertools;
use tamsin_protocol::runs::RunNews;
use tamsin_protocol::trail::Deposit;
use tamsin_protocol::{
    CALL_PATIENTS_MAX, Call, CallId, Commitment, CompletionDetail, Endorsement, ErasureOrder,
    Event, Pseudonym, Query, Reply, RosterStatus, SiteId, Wanted,
};

use super::entry_builder::{DeferredReply, EntryBuilder, Outcome, over_quota};
use super::quota::{Purpose, Quotas};
use super::recovery::removed_by;

impl EntryBuilder<'_> {
    pub(super) fn call(
        &mut self,
        quotas: &mut Quotas,
        site: SiteId,
        id: CallId,
        call: Call,
    ) -> DeferredReply {
        if let Err(refusal) = self.permit(quotas, site, &call) {
            return DeferredReply::Reply(id, refusal);
        }
        // The reply to an enrolment must keep its place among the erasures that the site is sent. So
        // it is the `CheckLoad` behind it that waits for the keepers.
        // A halted ledger has no keepers, and the handover to its first ones covers a removal.
        let awaits_keepers = !self.state.is_halted()
            && matches!(
                call,
                Call::CheckLoad(_)
                    | Call::Confirm(_)
                    | Call::Reconfigure(_)
                    | Call::ReconfigureIf(..)
                    | Call::MarkTrail(_)
            );
        let outcome = match call {
            Call::Query(Query::Erasures { pseudonyms, .. })
                if !self.state.held_back(&pseudonyms).is_empty() =>
            {
                Err(Reply::held_back())
            }
            Call::Query(query) => return DeferredReply::Answer(id, query),
            Call::Erase(orders) => return self.take_orders(quotas, site, id, (&orders, &[])),
            Call::CheckTrail(lines) => match self.check_trail(quotas, site, lines) {
                Ok(reply) => return DeferredReply::Reply(id, reply),
                Err(refusal) => Err(refusal),
            },
            Call::Link(change) => match self.change_links(quotas, site, &change) {
                Ok(reply) => return DeferredReply::Linked(id, reply),
                Err(refusal) => Err(refusal),
            },
            Call::RestoreRequests(receipts) => self.restore(site, receipts),
            Call::RestoreLists(lists) => {
                let key = self.receipt_key;
                let opened = lists.iter().filter_map(|list| key.open_list(list));
                self.restore(site, opened.flatten().collect())
            }
            Call::RestoreCopies(copies) => self.restore_copies(site, &copies),
            Call::Enrol {
                pseudonyms,
                commitment,
            } => (self.refuse_the_unclaimed(&pseudonyms))
                .and_then(|()| self.refuse_the_erased(&pseudonyms))
                .and_then(|()| self.refuse_the_held_back(&pseudonyms))
                .and_then(|()| self.enrol(quotas, site, pseudonyms, commitment, Purpose::Load)),
            Call::RestoreRoster {
                pseudonyms,
                commitment,
            } => {
                // Or any member could give every erasure an addendum, by claiming to hold its patient.
                let is_settled = |&id: &Pseudonym| {
                    !self.unnoted.contains(&site)
                        && !self.state.erasures().may_turn_up(site, id)
                        && !self.state.is_written_off(site)
                };
                let settled = pseudonyms.iter().copied().filter(is_settled).collect_vec();
                (self.refuse_the_erased(&settled)).and_then(|()| {
                    self.enrol(quotas, site, pseudonyms, commitment, Purpose::Confirmation)
                })
            }
            Call::Unenrol {
                pseudonyms,
                commitment,
            } => self
                .refuse_the_erased(&pseudonyms)
                .and_then(|()| self.unenrol(quotas, site, pseudonyms, commitment)),
            // A site that is over its quota is turned away here, rather than with its load half done.
            Call::CheckLoad(pseudonyms) => self
                .require_quota(quotas, site)
                .and_then(|()| self.refuse_the_held_back(&pseudonyms)),
            Call::Confirm(seals) | Call::RestoreSeals(seals) if seals.is_empty() => {
                self.require_quota(quotas, site)
            }
            Call::RestoreSeals(seals) if self.state.lacks_seals(site) => self.charge(
                quotas,
                site,
                Event::Confirm { site, seals },
                Purpose::Recovery,
            ),
            Call::NoteSealsDue(stands) if stands == self.state.lacks_seals(site) => Ok(()),
            Call::NoteSealsDue(stands) => {
                let event = Event::SealsDue { site, stands };
                self.charge(quotas, site, event, Purpose::Recovery)
            }
            Call::Confirm(seals) | Call::RestoreSeals(seals) => self.charge(
                quotas,
                site,
                Event::Confirm { site, seals },
                Purpose::Confirmation,
            ),
            Call::ReconfigureIf(seen, _) if seen != self.state.governance().fingerprint() => {
                let reason = "the hospitals have made another decision meanwhile";
                Err(Reply::Unavailable(reason.into()))
            }
            Call::Reconfigure(change) | Call::ReconfigureIf(_, change) => {
                self.reconfigure(quotas, site, change)
            }
            Call::MarkTrail(mark) => {
                // No request is confirmed without its mark, so look-ups must not use up what pays for
                // it. Once the first quota has refused, a site marks only for requests and decisions.
                let event = || Event::MarkTrail { site, mark };
                match self.charge(quotas, site, event(), Purpose::Mark) {
                    Err(_) if !self.sealed => self.charge(quotas, site, event(), Purpose::Erasure),
                    outcome => outcome,
                }
            }
            Call::Deposit(deposit) => {
                let is_mere_part = deposit.is_mere_part();
                match self.deposit(quotas, site, deposit) {
                    Ok(()) => return DeferredReply::Deposited { id, is_mere_part },
                    refused => refused,
                }
            }
            Call::NoteUnwritten(pseudonyms) => {
                let detail = |identifier| CompletionDetail::Unwritten { identifier, site };
                let mut details = Vec::from_iter(pseudonyms.into_iter().map(detail));
                details.retain(|&detail| self.state.lacks_detail(detail));
                // Without them the site only counts as a holder, so no recovery waits for a quota.
                if !details.is_empty() {
                    self.add(
                        quotas,
                        site,
                        Event::CompletionDetails(details),
                        Purpose::Confirmation,
                    );
                }
                Ok(())
            }
            Call::NoteUnknownLoss(stands) if stands == self.state.has_unknown_loss(site) => Ok(()),
            // The site cannot tell whom it has lost, but the ledger can.
            Call::NoteUnknownLoss(true) if self.state.has_final_roster(site) => Ok(()),
            Call::NoteUnknownLoss(stands) => {
                let event = Event::UnknownLoss { site, stands };
                self.charge(quotas, site, event, Purpose::Upkeep)
            }
            Call::NoteRuns(news) => self.note_runs(quotas, site, news),
            Call::NoteUnsearched => {
                self.note_unsearched();
                Ok(())
            }
            Call::Vouch { excused } => self.vouch(quotas, site, &excused),
            Call::Excuse(excused) => {
                self.excuse(site, &excused);
                Ok(())
            }
            Call::Endorse(endorsement) => self.endorse(quotas, site, endorsement),
        };
        match outcome {
            Ok(()) if awaits_keepers => DeferredReply::OnceKept(id),
            Ok(()) => DeferredReply::Reply(id, Reply::Done),
            Err(refusal) => DeferredReply::Reply(id, refusal),
        }
    }

    pub(super) fn take_orders(
        &mut self,
        quotas: &mut Quotas,
        site: SiteId,
        id: CallId,
        (orders, rest): (&[ErasureOrder], &[ErasureOrder]),
    ) -> DeferredReply {
        let asked = orders.iter().map(|order| order.pseudonym);
        match self.erase(Some(quotas), site, (orders, rest)) {
            Ok(()) => DeferredReply::Statuses(id, asked.collect()),
            Err(refusal) => DeferredReply::Reply(id, refusal),
        }
    }

    pub(super) fn permit(&self, quotas: &Quotas, site: SiteId, call: &Call) -> Outcome {
        let state = self.state;
        if call.pseudonyms() > CALL_PATIENTS_MAX {
            return Err(Reply::Forbidden("too many patients in one call".into()));
        }
        if let Some(member) = state.member(site).filter(|member| member.removed) {
            // It may give back what the ledger has lost: requests that it has receipts for, and its
            // roster, once and within bounds.
            let allowed = match call {
                Call::RestoreRoster { pseudonyms, .. } => {
                    !state.knows_roster(site)
                        && member.roster.len() + pseudonyms.len() <= quotas.patients_max()
                }
                // With its roster go the checksums, by which it will notice a loss of its records.
                Call::RestoreSeals(_) => !state.knows_roster(site),
                // It goes on erasing its patients, so its audit trail must go on showing that.
                Call::Query(Query::Trail(_) | Query::Deposited | Query::Deposits(_)) => true,
                // Its attestations must stay open to audit.
                Call::Query(Query::Proof(Wanted::Extract { .. })) => true,
                // The versions that it had a part in must stay traceable.
                Call::Query(Query::Contribution(_)) => true,
                // It answers for the runs that it had, and these calls can only shorten that list.
                Call::Query(Query::Runs) | Call::NoteRuns(RunNews::Gone(_)) => true,
                other => matches!(
                    other,
                    Call::RestoreRequests(_)
                        | Call::RestoreCopies(_)
                        | Call::RestoreLists(_)
                        | Call::Vouch { .. }
                        | Call::Endorse(_)
                        | Call::NoteUnknownLoss(_)
                ),
            };
            return allowed.then_some(()).ok_or(Reply::Removed);
        }
        let restores = matches!(
            call,
            Call::RestoreRequests(_)
                | Call::RestoreCopies(_)
                | Call::RestoreLists(_)
                | Call::RestoreRoster { .. }
                | Call::RestoreSeals(_)
                | Call::NoteSealsDue(true)
                | Call::NoteUnwritten(_)
                | Call::Vouch { .. }
                | Call::Excuse(_)
                | Call::CheckTrail(_)
                | Call::Endorse(_)
                | Call::NoteUnknownLoss(_)
        );
        let may_end_halt = match call {
            Call::Query(Query::Proposals) => true,
            Call::Reconfigure(change) => {
                removed_by(state, change).is_some_and(|site| self.removable.contains(&site))
            }
            _ => restores,
        };
        match state.is_halted() && !may_end_halt {
            true => Err(Reply::Unavailable(
                "the ledger was rolled back and is being recovered".into(),
            )),
            false => Ok(()),
        }
    }

    fn refuse_the_erased(&self, pseudonyms: &[Pseudonym]) -> Outcome {
        let erased = pseudonyms.iter().filter(|&&id| self.is_erased(id));
        let erased: Vec<Pseudonym> = erased.copied().collect();
        if !erased.is_empty() {
            return Err(Reply::Erased(erased));
        }
        Ok(())
    }

    fn refuse_the_unclaimed(&self, pseudonyms: &[Pseudonym]) -> Outcome {
        let unclaimed = pseudonyms
            .iter()
            .copied()
            .filter(|&id| self.is_unclaimed(id))
            .collect_vec();
        if !unclaimed.is_empty() {
            return Err(Reply::Unclaimed(unclaimed));
        }
        Ok(())
    }

    fn refuse_the_held_back(&self, pseudonyms: &[Pseudonym]) -> Outcome {
        let held_back = self.state.held_back(pseudonyms);
        if !held_back.is_empty() {
            return Err(Reply::HeldBack(held_back));
        }
        Ok(())
    }

    fn require_quota(&self, quotas: &mut Quotas, site: SiteId) -> Outcome {
        let has_quota = quotas.spend(self.now, site, 0, Purpose::Load);
        has_quota.then_some(()).ok_or_else(over_quota)
    }

    fn enrol(
        &mut self,
        quotas: &mut Quotas,
        site: SiteId,
        pseudonyms: Vec<Pseudonym>,
        commitment: Commitment,
        purpose: Purpose,
    ) -> Outcome {
        let roster = &self
            .state
            .member(site)
            .expect("only sites have sessions")
            .roster;
        let additions: Vec<[u8; 16]> = pseudonyms.iter().map(|pseudonym| pseudonym.0).collect();
        // Every enrolment lengthens the roster, so that a bound on the roster is a bound on the
        // writing.
        let growth = roster.growth(&additions);
        let matches = !additions.is_empty()
            && (growth.added(), growth.root()) == (additions.len(), commitment.root);
        if !matches || !self.enrolling.insert(site) {
            return Err(Reply::Unavailable(
                "the commitment does not match the roster".into(),
            ));
        }
        let rivals = self.rivals_among_enrolled(&pseudonyms);
        let event = Event::Enrol {
            site,
            pseudonyms,
            commitment,
        };
        self.charge(quotas, site, event, purpose)?;
        self.growths.push(growth);
        let name = Default::default();
        self.draft_rivals(tamsin_protocol::Author { site, name }, rivals);
        self.keep_drafts_of_enrolled(additions.into_iter().map(Pseudonym));
        Ok(())
    }

    fn unenrol(
        &mut self,
        quotas: &mut Quotas,
        site: SiteId,
        pseudonyms: Vec<Pseudonym>,
        commitment: Commitment,
    ) -> Outcome {
        let state = self.state;
        let roster = &state.member(site).expect("only sites have sessions").roster;
        let is_unconfirmed = |&id: &Pseudonym| {
            roster.contains(&id.0) && state.erasures().listing(site, id) == RosterStatus::Held(None)
        };
        let is_confirming = |event: &Event| match event {
            Event::Confirm { site: by, seals } => {
                *by == site
                    && seals
                        .iter()
                        .any(|(id, _)| pseudonyms.binary_search(id).is_ok())
            }
            _ => false,
        };
        let removed = pseudonyms.iter().map(|pseudonym| pseudonym.0).collect_vec();
        let matches = pseudonyms.is_sorted_by(|one, next| one < next)
            && pseudonyms.iter().all(is_unconfirmed)
            && !self.events.iter().any(is_confirming)
            && roster.root_without(&removed) == commitment.root;
        let event = Event::Unenrol {
            site,
            pseudonyms,
            commitment,
        };
        if !matches || !self.enrolling.insert(site) {
            return Err(Reply::Unavailable(
                "these patients cannot leave the roster".into(),
            ));
        }
        self.charge(quotas, site, event, Purpose::Confirmation)
    }

    /// A site's deposits form one chain, with at most one in an entry. It sends the last one again if a leader
    /// has written that and not answered.
    fn deposit(&mut self, quotas: &mut Quotas, site: SiteId, deposit: Deposit) -> Outcome {
        if deposit.piece.len() > Deposit::BYTES_MAX {
            return Err(Reply::Forbidden("the deposit is too large".into()));
        }
        let is_rival =
            |event: &Event| matches!(event, Event::Deposit { site: by, .. } if *by == site);
        let has_rival = self.events.iter().any(is_rival);
        let member = self.state.member(site).expect("only sites have sessions");
        if !has_rival && member.last_deposit == Some(deposit.name()) {
            return Ok(());
        } else if has_rival || member.deposited != deposit.after {
            let reason = "the deposit does not follow this site's last";
            return Err(Reply::Unavailable(reason.into()));
        }
        let purpose = match deposit.goes_ahead() {
            true => Purpose::Erasure,
            false => Purpose::Deposit,
        };
        self.charge(quotas, site, Event::Deposit { site, deposit }, purpose)
    }

    fn note_runs(&mut self, quotas: &mut Quotas, site: SiteId, news: RunNews) -> Outcome {
        let member = self.state.member(site).expect("only sites have sessions");
        let news = news.beyond(&member.runs);
        let news = news.map_err(|why| Reply::Unavailable(why.into()))?;
        if news.names().is_empty() {
            return Ok(());
        }
        self.charge(
            quotas,
            site,
            Event::NoteRuns { site, news },
            Purpose::Upkeep,
        )
    }

    /// This goes ahead of the entry's other events, since some of those rely on being neighbours.
    pub(super) fn note_unsearched(&mut self) {
        let event = self.state.event_for_unsearched();
        if let Some(event) = event.filter(|event| !self.events.contains(event)) {
            self.events.insert(0, event);
        }
    }

    /// One endorsement is kept for each epoch. Only its site relies on the signature.
    fn endorse(&mut self, quotas: &mut Quotas, site: SiteId, endorsement: Endorsement) -> Outcome {
        let (state, head) = (self.state, endorsement.head);
        let kept = state.member(site).and_then(|member| member.endorsement);
        let is_news = kept.map_or(0, |kept| kept.head.epoch) < head.epoch;
        if !is_news || !state.contains(&head) || head.epoch != state.epoch_at(head.size) {
            return Ok(());
        }
        let event = Event::Endorse { site, endorsement };
        self.charge(quotas, site, event, Purpose::Upkeep)
    }

    fn vouch(&mut self, quotas: &mut Quotas, site: SiteId, excused: &[SiteId]) -> Outcome {
        let state = self.state;
        if !self.vouching.contains(&site) && !state.knows_roster(site) {
            // Whoever has a lost head can have itself doubted, and vouch again, as often as it
            // likes.
            self.charge(quotas, site, Event::Vouch { site }, Purpose::Upkeep)?;
            self.vouching.insert(site);
        }
        self.excuse(site, excused);
        Ok(())
    }

    fn excuse(&mut self, site: SiteId, excused: &[SiteId]) {
        let state = self.state;
        // A removed hospital has no say over others.
        for other in state
            .awaited()
            .filter(|other| state.belongs(site) && excused.contains(other))
        {
            self.events.push(Event::Excuse { site: other });
            self.sealed = true;
        }
    }
}
