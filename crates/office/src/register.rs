//! What follows from the audit trail: who asked for each erasure, and which drafts there are.
//! It has no I/O and no clock, and is built again from the trail at every start.

use std::collections::{BTreeMap, HashMap, HashSet, VecDeque};

use tamsin_client::shapes::{Action, Allowance, Event, Request, Timestamp};
use tamsin_node::Approval;
use tamsin_protocol::Pseudonym;
use tamsin_tables::{Map, Scratch, Set};

use crate::duplicates::Duplicates;
use crate::registries::Registries;
use crate::retention::LimitInForce;
use crate::returned_stays::ReturnedStays;
use crate::sent_lists::SentLists;
use crate::taken::{KEPT_SMALL_ROWS, Name, Number, Taken, in_file_order, name_of};
use crate::{Patients, Unread};

/// A list that needed a second person.
#[derive(Clone, Debug)]
pub struct List {
    /// Who sent it, under which reference, and who approved it.
    pub request: Request,
    /// Whom it would have erased when it was sent, or else when it was approved.
    pub patients: Patients,
    /// How far it has come.
    pub stage: ListStage,
    /// False if it was taken by an earlier release, which looked for no rewritten numbers.
    pub was_searched: bool,
    /// The request that its approval made, which has its patients once it is submitted.
    approval: Option<Number>,
}

impl List {
    /// Whether it has single stays, and not whole patients.
    pub fn is_of_stays(&self) -> bool {
        self.patients.asked().iter().any(|id| id.is_stay())
    }

    /// Whether it still needs somebody.
    pub fn is_open(&self) -> bool {
        matches!(
            self.stage,
            ListStage::Waiting | ListStage::InDoubt | ListStage::Approved
        )
    }
}

/// How far a [`List`] has come.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum ListStage {
    /// Nobody has decided.
    Waiting,
    /// It was waiting when the trail lost events, of which one may have cancelled it.
    InDoubt,
    /// Approved, but the ledger is not known to have it.
    Approved,
    /// The ledger has it.
    Submitted,
    /// It will not be erased.
    Cancelled,
    /// Its patients were all found to be erased when somebody came to cancel it.
    Spent,
}

#[derive(Default)]
pub(crate) struct Register {
    pub approval: Option<Approval>,
    /// See [`Office::do_without`](crate::Office::do_without).
    pub unread: Option<Unread>,
    pub taken: Taken,
    pub sent_lists: SentLists,
    /// The asker and the reference of each [`Action::RequestUnconfirmed`], with the time of the
    /// request that it followed.
    pub unconfirmed: HashMap<(String, Option<String>), Option<Timestamp>>,
    /// While another register is being built to replace this one, the events that it will lack.
    pub meanwhile: Option<Vec<Event>>,
    /// When each person lately erased patients with no approval, and how many.
    erased_alone: HashMap<String, VecDeque<(Timestamp, u64)>>,
    /// Those that were recorded without being named: by a link, or by the approval of a link's draft.
    /// The ledger may not have erased them, so they still count against limits.
    uncounted: Set<Pseudonym>,
    pub retention: LimitInForce,
    pub duplicates: Duplicates,
    pub returned_stays: ReturnedStays,
    pub lists: BTreeMap<String, List>,
    pub registries: Registries,
    /// The ids of the lists that were opened since the site last started.
    opened_since_start: HashSet<String>,
    /// What each person was called when they last signed in.
    pub people: BTreeMap<String, String>,
    /// Everyone who has sent links. The ledger has only a keyed hash of a link's author.
    pub link_senders: HashSet<String>,
    /// The drafts of links that were approved here, by id. The ledger keeps those that wait.
    approved_links: Map<Name, Number>,
}

impl Register {
    pub(crate) fn new(approval: Option<Approval>, scratch: &Scratch) -> Self {
        Self {
            approval,
            taken: Taken::on(scratch),
            sent_lists: SentLists::on(scratch),
            returned_stays: ReturnedStays::on(scratch),
            uncounted: Set::on(scratch),
            approved_links: Map::on(scratch, KEPT_SMALL_ROWS),
            ..Self::default()
        }
    }

    pub(crate) fn apply(&mut self, event: &Event) {
        if let Some(events) = &mut self.meanwhile {
            events.push(event.clone());
        }
        self.retention.apply(event);
        self.duplicates.apply(event);
        self.returned_stays.apply(event);
        match event.action {
            Action::Started => self.opened_since_start.clear(),
            Action::Gap | Action::Unwitnessed => self.doubt_lists(event.action),
            Action::BatchWithdrawn => {
                if let Some(list) = event.draft.as_ref().and_then(|id| self.lists.get_mut(id)) {
                    (list.stage, list.patients) = (ListStage::Cancelled, Patients::default());
                }
            }
            Action::RegistryRequestsLost => self.registries.apply(event, &self.lists),
            _ => {}
        }
        let Some(who) = &event.who else { return };
        if let Some(name) = &event.display_name {
            self.people.insert(who.clone(), name.clone());
        }
        let request = || Request {
            reference: event.reference.clone(),
            requested_by: who.clone(),
            approved_by: None,
            requested_at: event.at,
            on_behalf_of: event.asked_by.clone(),
        };
        let list = (event.draft.as_ref()).and_then(|id| self.lists.get_mut(id));
        match (event.action, list) {
            (Action::ErasureRequested, _) => {
                self.count_against(who, event.at, &event.pseudonyms);
                let number = take(&mut self.taken, request(), event);
                self.sent_lists.add(who, event, Some(number));
            }
            (Action::RequestUnconfirmed, _) => {
                let case = (who.clone(), event.reference.clone());
                let mut requests = self.taken.all().map(|(_, request)| request);
                let last = requests
                    .rfind(|last| last.requested_by == *who && last.reference == event.reference);
                self.unconfirmed
                    .insert(case, last.map(|last| last.requested_at));
            }
            (Action::DraftOpened, None) => {
                let list = List {
                    request: request(),
                    patients: Patients::of(event),
                    stage: ListStage::Waiting,
                    was_searched: event.was_searched,
                    approval: None,
                };
                self.lists.extend(event.draft.clone().zip(Some(list)));
                self.opened_since_start.extend(event.draft.clone());
                self.sent_lists.add(who, event, None);
            }
            (Action::DraftApproved, Some(list)) => {
                (list.stage, list.patients) = (ListStage::Approved, Patients::of(event));
                list.request.approved_by = Some(who.clone());
                // A draft is no request, so the request dates from its approval.
                let request = Request {
                    requested_at: event.at,
                    ..list.request.clone()
                };
                list.approval = Some(take(&mut self.taken, request, event));
                (self.sent_lists).add(&list.request.requested_by, event, list.approval);
            }
            (Action::DraftApproved, None) => self.approve_links(event, request()),
            (Action::ApprovalOvertaken, None) => self.retract_approval(event),
            (Action::DraftSubmitted, Some(list)) => {
                list.stage = ListStage::Submitted;
                if list.approval.is_some() {
                    list.patients = Patients::default();
                }
            }
            (Action::CancellationOvertaken, Some(list)) => {
                (list.stage, list.patients) = (ListStage::Spent, Patients::default());
            }
            (Action::DraftCancelled, Some(list)) => {
                (list.stage, list.patients) = (ListStage::Cancelled, Patients::default());
            }
            (Action::Linked | Action::LinksRestored, _) => {
                _ = self.link_senders.insert(who.clone())
            }
            _ => {}
        }
        self.registries.apply(event, &self.lists);
        if matches!(
            event.action,
            Action::ErasureRequested | Action::DraftApproved
        ) && self.approval.is_some()
        {
            let named = event
                .pseudonyms
                .len()
                .saturating_sub(event.linked.unwrap_or_default() as usize);
            self.uncounted.extend(&event.pseudonyms[named..]);
        }
    }

    /// The events that are lost may have cancelled any list that was waiting before them. That goes
    /// by the order of the trail, since the clock may have shown anything.
    fn doubt_lists(&mut self, loss: Action) {
        for (id, list) in &mut self.lists {
            let is_older = loss == Action::Gap || !self.opened_since_start.contains(id);
            if list.stage == ListStage::Waiting && is_older {
                list.stage = ListStage::InDoubt;
            }
        }
    }

    fn approve_links(&mut self, event: &Event, mut request: Request) {
        if let Some(author) = event.draft_author.clone() {
            request.approved_by = Some(std::mem::replace(&mut request.requested_by, author));
        }
        if request.approved_by.is_none() {
            self.count_against(&request.requested_by, event.at, &event.pseudonyms);
        } else {
            self.uncounted.extend(self.new_among(&event.pseudonyms));
        }
        // Nobody has named any of its identifiers, and the approver has decided about each alike.
        let number = take(&mut self.taken, request, event);
        self.taken.name_all(number);
        if let Some(id) = &event.draft
            && self.approval_of_links(id).is_none()
        {
            self.approved_links.insert(name_of(id.as_bytes()), number);
        }
    }

    /// The request that approving a link's draft made here, if any.
    pub(crate) fn approval_of_links(&self, id: &str) -> Option<Number> {
        self.approved_links.get(name_of(id.as_bytes()))
    }

    /// An approval that the ledger refused has requested nobody.
    fn retract_approval(&mut self, event: &Event) {
        let Some(id) = &event.draft else { return };
        let Some(number) = self.approval_of_links(id) else {
            return;
        };
        let request = self.taken.request(number);
        let approver = request
            .approved_by
            .as_ref()
            .unwrap_or(&request.requested_by);
        if Some(approver) != event.who.as_ref() {
            return;
        }
        self.approved_links.remove(name_of(id.as_bytes()));
        self.taken.retract(number);
    }

    /// The requests that this site took for an erasure, oldest first.
    pub(crate) fn requests(&self, id: Pseudonym) -> impl Iterator<Item = Request> {
        let numbers = self.taken.numbers_of(id).into_iter();
        numbers.map(|number| self.taken.request(number))
    }

    /// Whether `who` would pass their limit with these. Patients who were asked for here before do
    /// not count, so that a request can always be repeated.
    pub(crate) fn needs_approval(&self, who: &str, list: &[Pseudonym], now: Timestamp) -> bool {
        self.allowance(who, list, now)
            .is_some_and(|allowance| allowance.needed > allowance.left)
    }

    /// Nothing if the site has no limit.
    pub(crate) fn allowance(
        &self,
        who: &str,
        list: &[Pseudonym],
        now: Timestamp,
    ) -> Option<Allowance> {
        let approval = self.approval?;
        let lately = self.erased_alone.get(who).into_iter().flatten();
        let lately = lately.filter(|(at, _)| is_within(approval, *at, now));
        let left = approval
            .above
            .saturating_sub(lately.map(|(_, count)| count).sum());
        let unread_until = self.unread.and_then(|unread| unread.requests_until);
        let may_be_over = unread_until.is_some_and(|until| is_within(approval, until, now));
        Some(Allowance {
            needed: self.new_among(list).len() as u64,
            left: if may_be_over { 0 } else { left },
        })
    }

    fn new_among(&self, list: &[Pseudonym]) -> HashSet<Pseudonym> {
        let is_new =
            |each: &Pseudonym| !self.taken.concerns(*each) || self.uncounted.contains(each);
        in_file_order(list.iter().copied()).filter(is_new).collect()
    }

    /// Ids follow the clock, so that a site restored from a backup does not use one again.
    pub(crate) fn new_list_id(&self, now: Timestamp) -> String {
        let mut ids = (now.0..).map(|number| number.to_string());
        let id = ids.find(|id| !self.lists.contains_key(id));
        id.expect("there are fewer lists than numbers")
    }

    /// The lists that still need somebody, oldest first.
    pub(crate) fn open_lists(&self) -> impl Iterator<Item = (&String, &List)> {
        self.lists.iter().filter(|(_, list)| list.is_open())
    }

    /// The list with this id, however far it has come.
    pub(crate) fn list(&self, id: &str) -> Option<List> {
        let mut list = self.lists.get(id)?.clone();
        if let (ListStage::Submitted, Some(approval)) = (list.stage, list.approval) {
            list.patients = self.taken.patients(approval);
        }
        Some(list)
    }

    fn count_against(&mut self, who: &str, now: Timestamp, list: &[Pseudonym]) {
        let Some(approval) = self.approval else {
            return;
        };
        let new = self.new_among(list);
        if new.is_empty() {
            return;
        }
        for pseudonym in &new {
            self.uncounted.remove(pseudonym);
        }
        let lately = self.erased_alone.entry(who.into()).or_default();
        lately.push_back((now, new.len() as u64));
        while (lately.pop_front_if(|(at, _)| !is_within(approval, *at, now))).is_some() {}
    }
}

/// Adds the `request` that `event` has made.
fn take(taken: &mut Taken, request: Request, event: &Event) -> Number {
    let patients = Patients::of(event);
    let number = taken.add(request, &patients);
    if let Some(reference) = &event.reference {
        // Nobody has named any identifier of a link's draft, and its approver has decided about each alike.
        let named = match event.draft.iter().any(|id| id.starts_with("link-")) {
            true if event.action == Action::DraftApproved => patients.all(),
            _ => patients.asked(),
        };
        taken.add_to_case(reference, number, named.len());
    }
    number
}

fn is_within(approval: Approval, then: Timestamp, now: Timestamp) -> bool {
    u128::from(now.0.saturating_sub(then.0)) < approval.within.as_millis()
}

#[cfg(test)]
mod tests {
    use std::time::Duration;

    use super::*;

    #[test]
    fn the_limit_counts_each_persons_new_patients_within_the_window() {
        let within = Duration::from_secs(1);
        let mut register = Register::new(Some(Approval { above: 3, within }), &Scratch::default());
        let list = |bytes: &[u8]| Vec::from_iter(bytes.iter().map(|&byte| Pseudonym([byte; 16])));
        register.apply(&Event {
            at: Timestamp(0),
            ..Event::new(Action::ErasureRequested, "ann").about(list(&[1, 2]))
        });
        let needs = |who, bytes, ms| register.needs_approval(who, &list(bytes), Timestamp(ms));
        assert!(!needs("ann", &[1, 2, 3, 3], 999));
        assert!(needs("ann", &[3, 4], 999));
        assert!(!needs("ann", &[3, 4, 5], 1000));
        assert!(!needs("bob", &[3, 4, 5], 0));
        assert!(needs("bob", &[3, 4, 5, 6], 0));
    }

    #[test]
    fn a_loss_puts_earlier_lists_in_doubt_whatever_the_clock_showed() {
        for loss in [Action::Gap, Action::Unwitnessed] {
            let mut register = Register::default();
            register.apply(&Event::new(Action::DraftOpened, "ann").of_draft("1"));
            for action in [Action::Started, loss] {
                register.apply(&Event {
                    at: Timestamp(1),
                    since: Some(Timestamp(0)),
                    ..Event::anonymous(action)
                });
            }
            register.apply(&Event::new(Action::DraftOpened, "ann").of_draft("2"));
            let stages = Vec::from_iter(register.lists.values().map(|list| list.stage));
            assert_eq!(stages, [ListStage::InDoubt, ListStage::Waiting]);
        }
    }

    #[test]
    fn an_identifier_that_a_link_brought_in_buys_no_later_allowance() {
        let within = Duration::from_secs(1);
        let mut register = Register::new(Some(Approval { above: 0, within }), &Scratch::default());
        let [named, linked] = [1, 2].map(|byte| Pseudonym([byte; 16]));
        let request = Event::new(Action::ErasureRequested, "ann");
        register.apply(&Patients::new(&[named], [linked]).in_event(request));
        let needs = |id| register.needs_approval("ann", &[id], Timestamp(u64::MAX));
        assert_eq!([named, linked].map(needs), [false, true]);
    }

    #[test]
    fn an_approval_of_a_links_draft_lifts_no_limit_and_only_its_own_failure_retracts_it() {
        let within = Duration::from_secs(1);
        let mut register = Register::new(Some(Approval { above: 0, within }), &Scratch::default());
        let patient = Pseudonym([1; 16]);
        let event = |action| Event::new(action, "ann").of_draft("link-0-1");
        register.apply(&Event {
            draft_author: Some("feed".into()),
            ..event(Action::DraftApproved).about(vec![patient])
        });
        assert!(register.needs_approval("ann", &[patient], Timestamp(0)));
        register.apply(&event(Action::CancellationOvertaken));
        assert_eq!(register.requests(patient).count(), 1);
        register.apply(&event(Action::ApprovalOvertaken));
        assert_eq!(register.requests(patient).count(), 0);
    }
}
