//! Stays that are stored under two patients. The erasure of one patient does not reach the other's copy,
//! and only a person can tell whose the stay is, so that copy gets a draft.

use std::collections::BTreeSet;

use tamsin_client::shapes::{Action, Event};
use tamsin_protocol::Pseudonym;

use crate::register::{List, Register};
use crate::replicas::Urgency;
use crate::{Office, lock};

/// The author of those drafts, so that any one officer can decide them.
const AUTHOR: &str = "this site";
const REFERENCE: &str = "Copy of an erased patient's stay under another patient";

/// Each stay's id with that of a copy, both ways round, until either is decided on.
#[derive(Default)]
pub(crate) struct Duplicates(BTreeSet<[Pseudonym; 2]>);

impl Duplicates {
    pub fn apply(&mut self, event: &Event) {
        let is_own_draft = is_drafted_by_site(event, REFERENCE);
        match event.action {
            Action::StaysDuplicated => {
                for &[one, other] in event.pseudonyms.as_chunks().0 {
                    self.0.extend([[one, other], [other, one]]);
                }
            }
            Action::DraftOpened if !is_own_draft => {}
            // Once the wrong copy is erased by itself, the other is rightly held.
            Action::ErasureRequested | Action::DraftApproved | Action::DraftOpened => {
                for &stay in event.pseudonyms.iter().filter(|id| id.is_stay()) {
                    for [one, other] in self.between(stay, stay) {
                        self.0.remove(&[one, other]);
                        self.0.remove(&[other, one]);
                    }
                }
            }
            _ => {}
        }
    }

    /// The pairs that begin with an id from `first` to `last`.
    fn between(&self, first: Pseudonym, last: Pseudonym) -> Vec<[Pseudonym; 2]> {
        let range = [first, Pseudonym([0; 16])]..=[last, Pseudonym([u8::MAX; 16])];
        self.0.range(range).copied().collect()
    }
}

/// Whether the site itself is the event's author, under this `reference`.
pub(crate) fn is_drafted_by_site(event: &Event, reference: &str) -> bool {
    (event.who.as_deref(), event.reference.as_deref()) == (Some(AUTHOR), Some(reference))
}

impl List {
    /// Whether the site has drafted these stays by itself.
    pub fn is_by_site(&self) -> bool {
        self.request.requested_by == AUTHOR
    }
}

impl Office {
    /// Notes that a load of `who` has shown these pairs of stays to be copies of each other, unless that
    /// is known. It is durable after [`sync`](Self::sync).
    pub fn note_duplicates(&self, who: &str, pairs: &[[Pseudonym; 2]]) {
        let mut register = lock(&self.register);
        let new = pairs
            .iter()
            .filter(|pair| !register.duplicates.0.contains(*pair));
        let new = BTreeSet::from_iter(new.map(|&[one, other]| [one.min(other), one.max(other)]));
        if !new.is_empty() {
            let event = Event::new(Action::StaysDuplicated, who);
            let event = event.about(new.into_iter().flatten().collect());
            self.append(&mut register, event, Urgency::Routine);
        }
    }

    /// The same for pairs that the site has found by itself.
    pub fn note_stored_duplicates(&self, pairs: &[[Pseudonym; 2]]) {
        self.note_duplicates(AUTHOR, pairs);
    }

    /// For each of these patients, opens a draft of the copies that others have of their stays, if any.
    pub(crate) fn draft_duplicates_of(&self, erased: BTreeSet<Pseudonym>) {
        let mut register = lock(&self.register);
        for patient in &erased {
            let (first, last) = patient.patient_and_stays().into_inner();
            let pairs = register.duplicates.between(first, last).into_iter();
            let mut copies = BTreeSet::from_iter(pairs.map(|[_, copy]| copy));
            copies.retain(|copy| erased.range(copy.patient_range()).next().is_none());
            if !copies.is_empty() {
                self.draft_stays(&mut register, Vec::from_iter(copies), REFERENCE);
            }
        }
    }

    /// Opens a draft of these `stays` in the site's own name.
    pub(crate) fn draft_stays(
        &self,
        register: &mut Register,
        stays: Vec<Pseudonym>,
        reference: &str,
    ) {
        let event = Event::new(Action::DraftOpened, AUTHOR).about(stays);
        let event = Event {
            reference: Some(reference.into()),
            draft: Some(register.new_list_id(event.at)),
            ..event.detail("of single stays")
        };
        self.append(register, event, Urgency::Routine);
    }
}
