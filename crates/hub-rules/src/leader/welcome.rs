//! The answer to a hello: all that a site needs to catch up, whatever its disk remembers.

use tamsin_protocol::{Hello, Millis, ToSite, Welcome};
use tamsin_state::State;

use super::LeaderState;
use crate::output::{LinkId, Output};
use crate::roster_transfer::Step;

impl LeaderState {
    pub(super) fn welcome(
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
        // Nor does a site that has accepted a later epoch, and has since been restored from a backup.
        let endorsement = (state.member(site).and_then(|member| member.endorsement))
            .filter(|it| diverged && known.is_some_and(|known| known.epoch < it.head.epoch));
        if diverged && !hello.recovering && !removed && endorsement.is_none() {
            outputs.push(Output::Send(link, ToSite::Diverged));
            return self.close(outputs, link);
        }
        if self.consent.is_awaited_by(state, site) {
            outputs.push(Output::Send(link, ToSite::AwaitingConsent));
            return self.close(outputs, link);
        }
        let (Some(head), Some(configuration)) = (self.head, self.configuration.clone()) else {
            return;
        };
        let Some(session) = self.sessions.get_mut(&site) else {
            return;
        };
        if session.roster.owed.is_stale(state) {
            return self.close(outputs, link);
        }
        let first_unsaved = self.keeping.first_unsaved(state);
        let (receipts, is_last) =
            (session.receipts).take_part(state, first_unsaved, self.budget, self.receipt_key);
        if !receipts.is_empty() {
            outputs.push(Output::Send(link, ToSite::Receipts(receipts)));
        }
        let step = match is_last {
            true => session.roster.next_step(state),
            // The site's answer to this part calls for the next.
            false => Step::Part(Vec::new()),
        };
        let (roster, omitted) = match step {
            Step::Last {
                roster,
                omitted,
                omits_stays,
            } => {
                outputs.extend(omits_stays.then_some(Output::Send(link, ToSite::StaysAsExpected)));
                (roster, omitted)
            }
            Step::Part(listings) => {
                (session.hello, session.roster.is_part_under_way) = (Some(hello.clone()), true);
                return outputs.push(Output::Send(link, ToSite::RosterPart(listings)));
            }
        };
        session.told = head.head.size;
        session.told_awaited.clear();
        let known = known.filter(|_| !diverged).map_or(0, |known| known.size);
        let shown = hello.configuration.as_ref();
        let is_news = shown.is_none_or(|shown| shown.configuration != configuration.configuration);
        let ended_through = self.slots.reprieves.ended_through(site, now);
        let reprieves = state.reprieves_at(site);
        let reprieves = reprieves.filter(|reprieve| reprieve.log_index > ended_through);
        let welcome = Welcome {
            head,
            proof: state.tree().consistency(known, head.head.size),
            halted: state.is_halted(),
            lacks_added: state.may_lack_some_of(&hello.added),
            vouched: state.knows_roster(site),
            lacks_seals: state.lacks_seals(site),
            seals_in_halt_max: self.budget.short_call,
            unheard: state.erasures().is_unheard(site),
            configuration: is_news.then_some(configuration),
            last_erasure: state.erasures().last_erasure(site),
            roster,
            omitted,
            set_aside: state.set_aside_at(site),
            stored_nothing: [
                &state.owed_claims_of_nothing(site),
                self.cut_off_loads.unwritten(state, site),
            ]
            .concat(),
            last_run: state.member(site).and_then(|member| member.last_run),
            quotas_used_up: self.quotas.used_up(site),
            reprieves: reprieves.collect(),
            endorsement: endorsement
                .map(|it| (it, state.tree().consistency(it.head.size, head.head.size))),
        };
        outputs.push(Output::Send(link, ToSite::Welcome(Box::new(welcome))));
        if let Some(through) = self.slots.reprieves.inherited_through(state, site) {
            outputs.push(Output::Send(link, ToSite::ReprievesInherited { through }));
        }
        if state.has_unknown_loss(site) {
            outputs.push(Output::Send(link, ToSite::UnknownLoss));
        }
        self.tell_receipts(state, outputs, site, state.common_subjects());
        self.tell_every_start(state, outputs, site);
        self.tell_version(state, outputs, site);
    }
}
