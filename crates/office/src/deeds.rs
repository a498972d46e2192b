//! Reads from the audit trail the deeds that a site [checks against the ledger](tamsin_protocol::trail_check).

use std::collections::{HashMap, HashSet};

use itertools::Itertools;
use tamsin_client::shapes::{Action, Event, Request, Timestamp};
use tamsin_protocol::trail_check::{Deed, TrailLine};
use tamsin_protocol::{Identifier, Position, Pseudonym, Tag};
use tamsin_site_rules::{OpenedTrail, TrailPage, TrailScope};

use crate::changes::{deeds_in, has_unknown_lists, leaves_words};
use crate::database::Span;
use crate::{Office, Patients, lock};

/// Goes through the trail once, a page at a time.
pub struct DeedReader {
    scope: TrailScope,
    after: i64,
    /// They come last, because a later line can undo them.
    withdrawals: HashMap<[Pseudonym; 2], Vec<TrailLine>>,
    cancellations: HashMap<String, TrailLine>,
    /// The [names](name_of_line) of those lines, and of the lines that an officer has dismissed.
    names: HashMap<i64, String>,
    dismissed: HashSet<String>,
}

/// What an officer's decision calls a line. Trails keep this, so it must not change.
pub fn name_of_line(action: Action, at: Timestamp) -> String {
    format!("the line `{action}` of {at}")
}

impl DeedReader {
    /// Begins at the trail's first line.
    pub fn new(scope: TrailScope) -> Self {
        Self {
            scope,
            after: 0,
            withdrawals: HashMap::new(),
            cancellations: HashMap::new(),
            names: HashMap::new(),
            dismissed: HashSet::new(),
        }
    }

    /// Reads on, and writes nothing. `position_of` gives the position that a link's draft has as its id.
    pub async fn next_page(
        &mut self,
        office: &Office,
        tag_of: impl Fn(&str) -> Tag,
        position_of: impl Fn(&str) -> Option<Position>,
    ) -> TrailPage {
        let span = Span::After {
            id: self.after,
            period_ms: 0..u64::MAX,
        };
        let read = office.with_replicas(move |it| Ok((it.written_page(&span)?, it.unlogged()?)));
        let (page, unlogged) = match read.await {
            Ok(found) => found,
            Err(error) => return TrailPage::Unreadable(error.to_string()),
        };
        let Some(last_id) = page.last_id else {
            return self.finish(office);
        };
        self.after = last_id;
        let mut lines = Vec::new();
        for (id, event) in std::iter::zip(page.ids, &page.events) {
            let notes = unlogged.iter().filter(|it| it.covers(id, !event.is_logged));
            let is_unlogged = notes.clone().next().is_some();
            let may_be_upgrade = notes.clone().all(|note| note.may_be_upgrade);
            let passed_over_by = notes.filter_map(|note| note.passed_over_by).min();
            let passed_over_by = passed_over_by.filter(|_| !lock(&office.chronicle).is_in_gap(id));
            // A recovery log knows better what became of a line that was written ahead of its call.
            let heeds_unanswered =
                self.scope > TrailScope::Erasures && (is_unlogged || !event.is_logged);
            let line = |was_answered, deeds| TrailLine {
                id,
                at_ms: event.since.unwrap_or(event.at).0,
                author: event.who.as_deref().map(&tag_of),
                was_answered,
                passed_over_by,
                confirmed_by: None,
                deeds,
            };
            let erasures = Self::erasures_in(office, event, heeds_unanswered);
            lines.extend(erasures.map(|(was_answered, deeds)| line(was_answered, deeds)));
            if self.scope > TrailScope::Erasures {
                if is_unlogged && (!may_be_upgrade || leaves_words(event.action)) {
                    lines.extend(deeds_in(event).into_iter().map(|deeds| line(false, deeds)));
                }
                self.note_name(id, event);
                self.note_withdrawals(event, line);
                let draft = event.draft.as_deref().and_then(&position_of);
                self.note_cancellation(event, heeds_unanswered, draft, line);
            }
        }
        TrailPage::Lines(lines)
    }

    fn finish(&mut self, office: &Office) -> TrailPage {
        let withdrawals = self.withdrawals.drain().flat_map(|(_, lines)| lines);
        let cancellations = self.cancellations.drain().map(|(_, line)| line);
        let is_dismissed = |id| {
            self.names
                .get(&id)
                .is_some_and(|it| self.dismissed.contains(it))
        };
        let open = withdrawals
            .chain(cancellations)
            .filter(|it| !is_dismissed(it.id));
        let parts = open.sorted_by_key(|it| it.id);
        let mut lines = Vec::<TrailLine>::new();
        for part in parts {
            match lines.last_mut() {
                Some(line) if line.id == part.id => line.deeds.extend(part.deeds),
                _ => lines.push(part),
            }
        }
        match lines {
            lines if lines.is_empty() => TrailPage::End {
                earlier_lines: lock(&office.chronicle).opened.earlier_lines,
            },
            lines => TrailPage::Lines(lines),
        }
    }

    /// The ledger never gets what was dismissed, so it would seem to have lost that at every later check.
    fn note_name(&mut self, id: i64, event: &Event) {
        match event.action {
            Action::WithdrawalConfirmed | Action::Unlinked | Action::DraftCancelled => {
                let name = name_of_line(event.action, event.since.unwrap_or(event.at));
                self.names.insert(id, name);
            }
            Action::LossDismissed => self.dismissed.extend(event.detail.clone()),
            _ => {}
        }
    }

    /// Also says whether the ledger had answered for them.
    fn erasures_in(
        office: &Office,
        event: &Event,
        heeds_unanswered: bool,
    ) -> Option<(bool, Vec<Deed>)> {
        let erasures = |ids: &[Pseudonym], was_named| {
            let erasure = |&pseudonym| Deed::Erasure {
                pseudonym,
                was_named,
                was_held: event.action == Action::PatientsErased,
            };
            ids.iter().map(erasure).collect_vec()
        };
        match event.action {
            Action::PatientsErased | Action::RequestRecovered => {
                Some((true, erasures(&event.pseudonyms, true)))
            }
            // Any hospital can issue a certificate, and a deed that is done again becomes this one's request.
            Action::CertificateIssued => {
                let mut own = event.pseudonyms.clone();
                own.retain(|&id| !office.requests(id).is_empty());
                (!own.is_empty()).then(|| (true, erasures(&own, true)))
            }
            Action::LinkedIdentifiersErased => Some((true, erasures(&event.pseudonyms, false))),
            Action::ErasureRequested | Action::DraftApproved if heeds_unanswered => {
                let request = Request {
                    reference: event.reference.clone(),
                    requested_by: event.who.clone()?,
                    approved_by: None,
                    on_behalf_of: None,
                    requested_at: event.at,
                };
                let was_refused = office.is_noted_as_unconfirmed(&request);
                (!was_refused).then(|| (false, erasures(Patients::of(event).asked(), true)))
            }
            _ => None,
        }
    }

    fn note_withdrawals(&mut self, event: &Event, line: impl Fn(bool, Vec<Deed>) -> TrailLine) {
        let (lists, is_limited) = match (event.action, &event.link_call) {
            (Action::WithdrawalConfirmed | Action::RestorationConfirmed, Some(call)) => {
                (call.lists(&event.pseudonyms), call.is_limited)
            }
            // The first releases noted no answer and no lists, but fewer than four identifiers were in one.
            (Action::Unlinked, None) if !event.is_logged && !has_unknown_lists(event) => {
                let system = Tag::default();
                let ids = event.pseudonyms.iter();
                let list = ids.map(|&pseudonym| Identifier { pseudonym, system });
                (vec![list.collect()], false)
            }
            _ => return,
        };
        let pairs = lists.into_iter().map(|list| list.into_iter().sorted());
        for (one, other) in pairs.flat_map(Itertools::tuple_combinations) {
            let (ends, key) = ([one, other], [one.pseudonym, other.pseudonym]);
            let is_limited_too = |earlier: &TrailLine| matches!(earlier.deeds[..], [Deed::Withdrawal { is_limited, .. }] if is_limited);
            // A limited caller neither repeats nor undoes anybody else's withdrawal.
            if let Some(earlier) = self.withdrawals.get_mut(&key) {
                earlier.retain(|earlier| is_limited && !is_limited_too(earlier));
            }
            if event.action != Action::RestorationConfirmed {
                let deeds = vec![Deed::Withdrawal { ends, is_limited }];
                let line = line(event.action == Action::WithdrawalConfirmed, deeds);
                self.withdrawals.entry(key).or_default().push(line);
            }
        }
    }

    fn note_cancellation(
        &mut self,
        event: &Event,
        heeds_unanswered: bool,
        draft: Option<Position>,
        line: impl Fn(bool, Vec<Deed>) -> TrailLine,
    ) {
        let (Some(name), Some(draft)) = (&event.draft, draft) else {
            return;
        };
        match (event.action, &event.link_call) {
            (Action::DraftCancelled, Some(call)) if heeds_unanswered => {
                let cancellation = |&[one, other]: &[Identifier; 2]| Deed::Cancellation {
                    ends: [one.pseudonym, other.pseudonym],
                    draft,
                };
                let deeds = call.cancelled.iter().map(cancellation).collect();
                self.cancellations.insert(name.clone(), line(false, deeds));
            }
            (Action::CancellationOvertaken, _) => _ = self.cancellations.remove(name),
            _ => {}
        }
    }
}

impl Office {
    /// What the trail had at this start. Nothing, if some copy of it could not be opened then.
    pub fn opened(&self) -> Option<OpenedTrail> {
        self.was_opened.then(|| lock(&self.chronicle).opened)
    }
}
