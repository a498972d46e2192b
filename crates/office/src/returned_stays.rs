//! Erased stays that may have come again under another id of their patient.
//!
//! The trail has the *name* of each stay that was to be erased, which is a hash of its encounter's id alone. It
//! also has each *latecomer*: a stay of the same name that was stored after the erasure, under another patient. If those two
//! patients turn out to be one, the latecomer gets a draft. A copy that was there first gets none, since the office
//! may have erased the other as the wrong one of the two.
//!
//! A name is written like a stay's id: the first bytes of its stay's patient, and then the hash.

use std::collections::{BTreeMap, BTreeSet};
use std::ops::RangeInclusive;

use tamsin_client::shapes::{Action, Event};
use tamsin_protocol::Pseudonym;
use tamsin_tables::{Scratch, Set};

use crate::duplicates::is_drafted_by_site;
use crate::replicas::Urgency;
use crate::{ListStage, Office, lock};

const REFERENCE: &str = "Copy of an erased stay under a linked id of its patient";
/// If more patients have such stays at once, they share one draft.
const DRAFTS_MAX: usize = 100;
/// An encounter's id that is erased under more patients, or that comes later under more, names no one stay, and would make a latecomer of everybody's.
const NAMESAKES_MAX: usize = 64;

/// The stays that were to be erased, with their names. A clone is cheap, and does not change.
#[derive(Clone, Default)]
pub struct StayNames {
    by_name: Set<Pseudonym>,
    stays: Set<Pseudonym>,
}

impl StayNames {
    /// Whether this stay has any.
    pub fn has(&self, stay: Pseudonym) -> bool {
        self.stays.contains(&stay)
    }

    /// The stays with this name under `patient`.
    pub fn stays(&self, patient: Pseudonym, name: Pseudonym) -> impl Iterator<Item = Pseudonym> {
        self.within(patient.patient_and_stays(), name)
    }

    /// The stays of other patients with this name. There are none if so many share it that it tells nothing.
    pub fn of_other_patients(&self, name: Pseudonym) -> Vec<Pseudonym> {
        let all = self.within(Pseudonym([0; 16])..=Pseudonym([u8::MAX; 16]), name);
        let others = all.filter(|stay| !name.patient_range().contains(stay));
        let others = Vec::from_iter(others.take(NAMESAKES_MAX + 1));
        if others.len() > NAMESAKES_MAX {
            Vec::new()
        } else {
            others
        }
    }

    /// Whether the trail has no name at all.
    pub fn is_empty(&self) -> bool {
        self.stays.is_empty()
    }

    fn within(
        &self,
        ids: RangeInclusive<Pseudonym>,
        name: Pseudonym,
    ) -> impl Iterator<Item = Pseudonym> {
        let rows = ids.start().filed_under(name)..=ids.end().filed_under(name);
        self.by_name.range(rows).map(Pseudonym::unfiled)
    }
}

#[derive(Default)]
pub(crate) struct ReturnedStays {
    names: StayNames,
    /// Each latecomer that has had no draft, with the stays of its name that were erased when it came.
    latecomers: BTreeMap<Pseudonym, BTreeSet<Pseudonym>>,
    /// How many latecomers each erased stay has had.
    counts: BTreeMap<Pseudonym, usize>,
    /// The pairs of stays that a load has ever found under two patients, each in order.
    duplicates: BTreeSet<[Pseudonym; 2]>,
    /// The id of each stay's draft.
    drafts: BTreeMap<Pseudonym, String>,
}

impl ReturnedStays {
    pub fn on(scratch: &Scratch) -> Self {
        Self {
            names: StayNames {
                by_name: Set::on(scratch),
                stays: Set::on(scratch),
            },
            ..Self::default()
        }
    }

    pub fn apply(&mut self, event: &Event) {
        let pairs = event.pseudonyms.as_chunks().0.iter();
        match (event.action, &event.draft) {
            (Action::StaysNamed, _) => {
                for &[stay, name] in pairs {
                    self.names.by_name.insert(stay.filed_under(name));
                    self.names.stays.insert(stay);
                }
            }
            (Action::ErasedEncountersSent, _) => {
                for &[stay, erased] in pairs.filter(|[stay, _]| !self.drafts.contains_key(stay)) {
                    let is_new = self.latecomers.entry(stay).or_default().insert(erased);
                    *self.counts.entry(erased).or_default() += usize::from(is_new);
                }
            }
            (Action::StaysDuplicated, _) => self.duplicates.extend(pairs),
            (Action::DraftOpened, Some(draft)) if is_drafted_by_site(event, REFERENCE) => {
                for &stay in &event.pseudonyms {
                    self.latecomers.remove(&stay);
                    self.drafts.insert(stay, draft.clone());
                }
            }
            _ => {}
        }
    }
}

/// What these note is durable after [`sync`](Self::sync).
impl Office {
    /// Notes the names of stays that are erased or that `who` wants erased, unless they are known.
    pub fn note_stay_names(&self, who: &str, mut pairs: Vec<[Pseudonym; 2]>) {
        let mut register = lock(&self.register);
        let known = &register.returned_stays.names.by_name;
        pairs.retain(|&[stay, name]| !known.contains(&stay.filed_under(name)));
        if let Some(event) = of_pairs(Action::StaysNamed, who, pairs) {
            self.append(&mut register, event, Urgency::Awaited);
        }
    }

    /// The names that were noted so far.
    pub fn stay_names(&self) -> StayNames {
        lock(&self.register).returned_stays.names.clone()
    }

    /// Notes that a load of `who` is about to store these latecomers, each with an erased stay of its name.
    pub fn note_latecomers(&self, who: &str, mut pairs: Vec<[Pseudonym; 2]>) {
        let (mut register, mut counts) = (lock(&self.register), BTreeMap::new());
        let known = &register.returned_stays;
        pairs.retain(|[stay, erased]| {
            if known
                .latecomers
                .get(stay)
                .is_some_and(|all| all.contains(erased))
            {
                return false;
            }
            let earlier = || known.counts.get(erased).copied().unwrap_or(0);
            let count = counts.entry(*erased).or_insert_with(earlier);
            *count += 1;
            *count <= NAMESAKES_MAX
        });
        if let Some(event) = of_pairs(Action::ErasedEncountersSent, who, pairs) {
            self.append(&mut register, event, Urgency::Awaited);
        }
    }

    /// Whether the trail would note another latecomer to this `erased` stay.
    pub fn takes_latecomer_to(&self, erased: Pseudonym) -> bool {
        let counts = &lock(&self.register).returned_stays.counts;
        counts
            .get(&erased)
            .is_none_or(|&count| count < NAMESAKES_MAX)
    }

    /// How many latecomers have had no draft.
    pub fn latecomer_count(&self) -> usize {
        lock(&self.register).returned_stays.latecomers.len()
    }

    /// Those of them whose ids lie in a range, each with every stay that was erased before it.
    pub fn latecomers(&self, ids: RangeInclusive<Pseudonym>) -> Vec<[Pseudonym; 2]> {
        let register = lock(&self.register);
        let within = register.returned_stays.latecomers.range(ids);
        Vec::from_iter(within.flat_map(|(&stay, erased)| erased.iter().map(move |&it| [stay, it])))
    }

    /// Whether a load has found both these stays at once, before either was erased.
    pub fn were_duplicates(&self, [one, other]: [Pseudonym; 2]) -> bool {
        let pair = [one.min(other), one.max(other)];
        lock(&self.register)
            .returned_stays
            .duplicates
            .contains(&pair)
    }

    /// Opens a draft for each patient of those of `stays` that have never had one for this reason.
    pub fn draft_returned_stays(&self, stays: BTreeSet<Pseudonym>) {
        let mut register = lock(&self.register);
        let drafts = &register.returned_stays.drafts;
        let new = Vec::from_iter(stays.into_iter().filter(|it| !drafts.contains_key(it)));
        let by_patient =
            Vec::from_iter(new.chunk_by(|a, b| a.patient_range() == b.patient_range()));
        let is_crowd = by_patient.len() > DRAFTS_MAX;
        for stays in if is_crowd { vec![&new[..]] } else { by_patient } {
            self.draft_stays(&mut register, stays.to_vec(), REFERENCE);
        }
    }

    /// Each stay that has had such a draft, and whether it must stay out of the model. Only a cancellation ends that.
    pub fn returned_stays(&self) -> Vec<(Pseudonym, bool)> {
        let register = lock(&self.register);
        let is_cancelled = |draft| {
            (register.lists.get(draft)).is_some_and(|list| list.stage == ListStage::Cancelled)
        };
        let drafts = register.returned_stays.drafts.iter();
        Vec::from_iter(drafts.map(|(&stay, draft)| (stay, !is_cancelled(draft))))
    }
}

fn of_pairs(action: Action, who: &str, pairs: Vec<[Pseudonym; 2]>) -> Option<Event> {
    let stays = BTreeSet::from_iter(pairs.iter().map(|[stay, _]| stay)).len() as u64;
    (stays > 0).then(|| Event {
        count: stays,
        ..Event::new(action, who).about(pairs.into_flattened())
    })
}
