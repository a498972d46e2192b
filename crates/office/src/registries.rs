//! The registries that this site follows: who is on each one's list, and who has left it.
//!
//! Like the rest of the register, this follows from the trail. A patient joins a list there only once
//! the ledger has the request, or a draft has it. So whatever the trail loses, the next list is at worst
//! requested again. A patient whose request the ledger has lost is taken off the list in the same way.

use std::collections::{BTreeMap, HashMap, HashSet};
use std::ops::Bound;
use std::sync::Arc;

use tamsin_client::shapes::{
    Action, Departure, Departures, DeparturesDecided, Event, FEW_PATIENTS, ListChange, ListState,
    Registry, Timestamp,
};
use tamsin_protocol::Pseudonym;

use crate::replicas::Urgency;
use crate::{List, ListStage, Office, lock};

#[derive(Default)]
pub(crate) struct Registries {
    by_name: BTreeMap<String, Followed>,
    /// When each person last had a list compared, by registry and person.
    reviewed_at: HashMap<(String, String), Timestamp>,
}

struct Followed {
    /// It is shared, so that a list can be compared with it while the register is not locked.
    listed: Arc<HashSet<Pseudonym>>,
    /// Those who have left the list and wait for a decision, each with when that was found.
    departures: BTreeMap<Pseudonym, Timestamp>,
    /// Those who have left it, and whom the office has decided to keep erased.
    kept: HashSet<Pseudonym>,
    /// The patients whose requests wait in a draft, by its id.
    drafted: BTreeMap<String, Vec<Pseudonym>>,
    /// Those of these drafts that wait because their list would erase much of a hospital, each with that reason.
    doubted: BTreeMap<String, String>,
    /// What to say if the last list, or a part of it, matched nobody; and some of the ids that showed it.
    unmatched: Option<(String, HashSet<Pseudonym>)>,
    /// Whether that was said of the very last list. An interrupted one leaves an earlier list's trouble standing.
    is_judged_unmatched: bool,
    /// The departures that drafts have ended, which wait again if those are cancelled.
    returned: HashMap<Pseudonym, Timestamp>,
    received_at: Timestamp,
    sent_by: String,
    state: ListState,
    last_change: Option<ListChange>,
    /// Whether the list of that change has yet to be taken whole.
    is_changing: bool,
}

impl Registries {
    /// `drafts` are the register's, with this event applied.
    pub(crate) fn apply(&mut self, event: &Event, drafts: &BTreeMap<String, List>) {
        let patients = &event.pseudonyms;
        match event.action {
            Action::RegistryListCompared => {
                if let Some(review) = event.reference.clone().zip(event.who.clone()) {
                    self.reviewed_at.insert(review, event.at);
                }
            }
            Action::RegistryListReceived => {
                let registry = self.named_in(event);
                (registry.received_at, registry.state) = (event.at, ListState::Interrupted);
                registry.sent_by = event.who.clone().unwrap_or_default();
                registry.is_judged_unmatched = false;
            }
            Action::RegistryListUnmatched => {
                let registry = self.named_in(event);
                let suspects = patients.iter().copied().collect();
                registry.unmatched = event.detail.clone().zip(Some(suspects));
                registry.is_judged_unmatched = true;
            }
            Action::RegistryListTaken => {
                let registry = self.named_in(event);
                registry
                    .unmatched
                    .take_if(|_| !registry.is_judged_unmatched);
                (registry.state, registry.is_changing) = (ListState::Taken, false);
            }
            Action::RegistryJoined => {
                let registry = self.named_in(event);
                Arc::make_mut(&mut registry.listed).extend(patients);
                match &event.draft {
                    Some(_) => registry.note_returns(patients),
                    None => registry.release_from_drafts(patients),
                }
                registry.stop_waiting_for(patients);
                registry.change(event.at).joined += patients.len() as u64;
                if let Some(draft) = &event.draft {
                    registry.drafted.insert(draft.clone(), patients.clone());
                }
                registry
                    .doubted
                    .extend(event.draft.clone().zip(event.detail.clone()));
            }
            Action::RegistryLeft => {
                let registry = self.named_in(event);
                registry.forget(patients);
                let departures = patients.iter().map(|&patient| (patient, event.at));
                registry.departures.extend(departures);
                registry.change(event.at).left += patients.len() as u64;
            }
            Action::RegistryErasureKept => {
                let registry = self.named_in(event);
                registry.stop_waiting_for(patients);
                registry.kept.extend(patients);
            }
            Action::RegistryRequestsLost => {
                let registry = self.named_in(event);
                registry.forget(patients);
                registry.state = ListState::Interrupted;
            }
            _ => {}
        }
        if let Some(id) = &event.draft {
            let stage = drafts.get(id).map(|draft| draft.stage);
            for registry in self.by_name.values_mut() {
                registry.follow_draft(id, stage);
            }
        }
    }

    fn named_in(&mut self, event: &Event) -> &mut Followed {
        let name = event.reference.clone().unwrap_or_default();
        self.by_name.entry(name).or_insert_with(|| Followed {
            listed: Arc::default(),
            departures: BTreeMap::new(),
            drafted: BTreeMap::new(),
            doubted: BTreeMap::new(),
            unmatched: None,
            is_judged_unmatched: false,
            returned: HashMap::new(),
            received_at: event.at,
            sent_by: String::new(),
            kept: HashSet::new(),
            state: ListState::Interrupted,
            last_change: None,
            is_changing: false,
        })
    }
}

impl Followed {
    fn why_drafted(&self) -> Option<String> {
        let (_, reason) = self.doubted.last_key_value()?;
        Some(format!(
            "{reason}, so it waits in a draft. Check that it names those who have opted out, and not \
             those who have not. If it is right, have another person approve the draft, or cancel \
             that and send the list again after a review"
        ))
    }

    fn change(&mut self, at: Timestamp) -> &mut ListChange {
        if !std::mem::replace(&mut self.is_changing, true) {
            self.last_change = None;
        }
        let (joined, left) = (0, 0);
        self.last_change
            .get_or_insert(ListChange { at, joined, left })
    }

    /// The draft in which each patient waits.
    fn drafts(&self) -> HashMap<Pseudonym, &String> {
        let drafts = self.drafted.iter();
        drafts
            .flat_map(|(id, patients)| patients.iter().map(move |&patient| (patient, id)))
            .collect()
    }

    /// Those of `patients` who wait in no draft.
    fn requested<'a>(&self, patients: impl Iterator<Item = &'a Pseudonym>) -> Vec<Pseudonym> {
        let drafts = self.drafts();
        patients
            .filter(|patient| !drafts.contains_key(patient))
            .copied()
            .collect()
    }

    fn note_returns(&mut self, patients: &[Pseudonym]) {
        let departed = patients
            .iter()
            .filter(|id| self.departures.contains_key(id));
        let erased = self.requested(departed).into_iter();
        self.returned
            .extend(erased.map(|id| (id, self.departures[&id])));
    }

    /// These are requested now, so what becomes of any other draft of theirs no longer concerns them.
    fn release_from_drafts(&mut self, patients: &[Pseudonym]) {
        if self.drafted.is_empty() {
            return self.returned.clear();
        }
        let requested = HashSet::<_>::from_iter(patients);
        for waiting in self.drafted.values_mut() {
            waiting.retain(|id| !requested.contains(id));
        }
        self.returned.retain(|id, _| !requested.contains(id));
    }

    fn stop_waiting_for(&mut self, patients: &[Pseudonym]) {
        for patient in patients {
            self.departures.remove(patient);
            self.kept.remove(patient);
        }
    }

    fn forget(&mut self, patients: &[Pseudonym]) {
        self.stop_waiting_for(patients);
        let listed = Arc::make_mut(&mut self.listed);
        for patient in patients {
            listed.remove(patient);
        }
    }

    fn follow_draft(&mut self, id: &str, stage: Option<ListStage>) {
        let are_requested = match stage {
            Some(ListStage::Waiting | ListStage::InDoubt | ListStage::Approved) => return,
            Some(ListStage::Submitted | ListStage::Spent) => true,
            Some(ListStage::Cancelled) | None => false,
        };
        self.doubted.remove(id);
        let Some(patients) = self.drafted.remove(id) else {
            return;
        };
        if are_requested {
            self.release_from_drafts(&patients);
        } else {
            self.cancel(patients);
        }
    }

    /// The patients of a cancelled draft count as new on the next list, unless another draft has them too.
    fn cancel(&mut self, patients: Vec<Pseudonym>) {
        let mut cancelled = HashSet::<_>::from_iter(patients);
        for waiting in self.drafted.values().flatten() {
            cancelled.remove(waiting);
        }
        for patient in cancelled {
            let was_listed = Arc::make_mut(&mut self.listed).remove(&patient);
            if was_listed && self.state == ListState::Taken {
                self.state = ListState::DraftCancelled;
            }
            match self.returned.remove(&patient) {
                Some(left_at) if was_listed => _ = self.departures.insert(patient, left_at),
                // This one was erased before the draft, and has left the list once more.
                Some(_) => {}
                None => self.stop_waiting_for(&[patient]),
            }
        }
        // Earlier releases named no suspects.
        self.unmatched
            .take_if(|(_, suspects)| match suspects.is_empty() {
                true => self.listed.is_empty(),
                false => suspects.is_disjoint(&self.listed),
            });
    }
}

/// An event of the registry with this name.
pub fn registry_event(action: Action, who: &str, registry: &str) -> Event {
    Event {
        reference: Some(registry.into()),
        ..Event::new(action, who)
    }
}

/// Registries. Each method that takes a name gives nothing if the site follows no such registry.
impl Office {
    /// All of them. The trail cannot tell a list that is in progress, and shows it as interrupted.
    pub fn registries(&self) -> Vec<Registry> {
        let shown = |(name, registry): (&String, &Followed)| Registry {
            name: name.clone(),
            listed: registry.listed.len() as u64,
            departures: registry.departures.len() as u64,
            drafts: registry.drafted.keys().cloned().collect(),
            received_at: registry.received_at,
            sent_by: registry.sent_by.clone(),
            state: registry.state,
            trouble: (registry.why_drafted())
                .or_else(|| Some(registry.unmatched.as_ref()?.0.clone())),
        };
        let register = lock(&self.register);
        register.registries.by_name.iter().map(shown).collect()
    }

    /// Who is on a registry's list. Drop this before recording a change, which would have to copy it.
    pub fn registry_list(&self, name: &str) -> Option<Arc<HashSet<Pseudonym>>> {
        let register = lock(&self.register);
        Some(Arc::clone(&register.registries.by_name.get(name)?.listed))
    }

    /// Some of the ids that have shown the registry's list to match nobody, if it is in that trouble.
    pub fn suspects(&self, name: &str) -> Option<HashSet<Pseudonym>> {
        let register = lock(&self.register);
        let (_, suspects) = register.registries.by_name.get(name)?.unmatched.as_ref()?;
        Some(suspects.clone())
    }

    /// Whether a list was interrupted while drafts of the registry wait. Their patients are no longer new
    /// and use none of the limit, so the rest of that list must not be ruled on by itself.
    pub fn is_drafted_in_part(&self, name: &str) -> bool {
        let register = lock(&self.register);
        let registry = register.registries.by_name.get(name);
        registry.is_some_and(|registry| registry.is_changing && !registry.drafted.is_empty())
    }

    /// What to say while drafts of the registry wait because a list would erase much of a hospital.
    pub fn why_drafted(&self, name: &str) -> Option<String> {
        let register = lock(&self.register);
        register.registries.by_name.get(name)?.why_drafted()
    }

    /// Why the draft `id` waits, if it is one of those.
    pub fn doubt_of_draft(&self, id: &str) -> Option<String> {
        let register = lock(&self.register);
        let mut registries = register.registries.by_name.values();
        registries.find_map(|registry| registry.doubted.get(id).cloned())
    }

    /// Why the new patients of a list must wait too, if it still has many of those drafts' patients
    /// although some have `left`. A job that sends the wrong file every night then erases nobody.
    pub fn lasting_doubt(&self, name: &str, left: &HashSet<Pseudonym>) -> Option<String> {
        let register = lock(&self.register);
        let registry = register.registries.by_name.get(name)?;
        let waiting = registry
            .doubted
            .keys()
            .filter_map(|id| registry.drafted.get(id));
        let mut kept =
            (waiting.flatten()).filter(|id| registry.listed.contains(id) && !left.contains(id));
        kept.nth(FEW_PATIENTS as usize)?;
        registry.doubted.values().next_back().cloned()
    }

    /// Whether the registry's last list was not taken whole.
    pub fn is_interrupted(&self, name: &str) -> bool {
        let register = lock(&self.register);
        let registry = register.registries.by_name.get(name);
        registry.is_some_and(|registry| registry.state == ListState::Interrupted)
    }

    /// When `who` last had a list of this registry compared. That may be before the site followed it.
    pub fn list_reviewed_at(&self, name: &str, who: &str) -> Option<Timestamp> {
        let reviews = &lock(&self.register).registries.reviewed_at;
        reviews.get(&(name.into(), who.into())).copied()
    }

    /// What the last list did that changed anything.
    pub fn last_change(&self, name: &str) -> Option<ListChange> {
        lock(&self.register)
            .registries
            .by_name
            .get(name)?
            .last_change
    }

    /// Those on a registry's list whose requests the trail takes the ledger to have.
    pub fn requested_listings(&self, name: &str) -> Option<Vec<Pseudonym>> {
        let register = lock(&self.register);
        let registry = register.registries.by_name.get(name)?;
        Some(registry.requested(registry.listed.iter()))
    }

    /// Up to `limit` of those who have left the list, in order, beginning `after` this one. Only the
    /// ledger can say that one of them is erased.
    pub fn departures(
        &self,
        name: &str,
        after: Option<Pseudonym>,
        limit: usize,
    ) -> Option<Departures> {
        let register = lock(&self.register);
        let registry = register.registries.by_name.get(name)?;
        let (all, drafts) = (&registry.departures, registry.drafts());
        let start = after.map_or(Bound::Unbounded, Bound::Excluded);
        let page = all.range((start, Bound::Unbounded)).take(limit);
        let shown = page.map(|(&id, &left_at)| Departure {
            id,
            left_at,
            not_erased: true,
            never_held: false,
            is_complete: false,
            draft: drafts.get(&id).copied().cloned(),
            patient_id: None,
        });
        Some(Departures {
            total: all.len() as u64,
            departures: shown.collect(),
        })
    }

    /// Decides that those of `ids` who wait stay erased, if the ledger has them among the `erased`, which
    /// says of each whether it was ever held. That is durable after [`sync`](Self::sync).
    pub fn keep_erased(
        &self,
        name: &str,
        who: &str,
        mut ids: Vec<Pseudonym>,
        erased: &HashMap<Pseudonym, bool>,
    ) -> Option<DeparturesDecided> {
        ids.sort_unstable();
        ids.dedup();
        let mut register = lock(&self.register);
        let departures = &register.registries.by_name.get(name)?.departures;
        ids.retain(|id| departures.contains_key(id));
        let outcome = DeparturesDecided {
            not_erased: ids.extract_if(.., |id| !erased.contains_key(id)).count() as u64,
            never_held: ids.iter().filter(|&id| !erased[id]).count() as u64,
            decided: ids.len() as u64,
            waiting: (departures.len() - ids.len()) as u64,
        };
        if !ids.is_empty() {
            let event = registry_event(Action::RegistryErasureKept, who, name).about(ids);
            self.append(&mut register, event, Urgency::Awaited);
        }
        Some(outcome)
    }
}
