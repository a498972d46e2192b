//! Who a patient is and where, and whether a message agrees with that.
//!
//! A result joins a stay only if its patient and its visit both say so. See
//! journal/decisions/whose-result-is-it.md.

use tamsin_fhir::Mapping;

use crate::event::{Event, Identifier, Kind, Millis, Person};
use crate::hl7::fault::{Code, Fault};
use crate::visits::{Visit, Visits};

#[derive(Clone, Default, PartialEq)]
pub struct Registration {
    pub person: Person,
    /// The ids that merges have replaced. Messages go on arriving under them, but so may a stranger.
    pub retired: Vec<Identifier>,
    /// Every date of birth that the patient has had, since other systems hear of a correction late.
    births: Vec<String>,
    pub visits: Visits,
    /// Hour 1 begins here if no time of admission is known.
    pub first_result: Option<Millis>,
}

/// Why a result that came under a patient's id is no part of their stay.
#[derive(Clone, Copy, PartialEq)]
pub enum Objection {
    Visit,
    Birth,
    Bed,
    RetiredId,
    LeftBed,
    SharedBed,
    EarlyResult,
}

impl Objection {
    /// It completes "results that ...".
    pub fn clause(self) -> &'static str {
        match self {
            Self::Visit => "name another visit than the one in progress",
            Self::Birth => "have another date of birth than the patient",
            Self::Bed => "have no visit number, and name a bed that the patient has not had",
            Self::RetiredId => "have a retired id, and neither the patient's visit nor their bed",
            Self::LeftBed => "have no id, and name a bed that the patient had left",
            Self::SharedBed => "have no id, and name a bed to which several are admitted",
            Self::EarlyResult => "have no id, and came before the patient's arrival was entered",
        }
    }
}

impl From<Objection> for Fault {
    fn from(objection: Objection) -> Self {
        let (segment, field) = match objection {
            Objection::Visit | Objection::RetiredId => ("PV1", 19),
            Objection::Birth => ("PID", 7),
            Objection::Bed | Objection::LeftBed | Objection::SharedBed | Objection::EarlyResult => {
                ("PV1", 3)
            }
        };
        let reason = format!("a stay takes no data that {}", objection.clause());
        Self::in_field(segment, field, Code::UnknownKey, &reason)
    }
}

impl Registration {
    pub fn apply(&mut self, event: &Event, mapping: &Mapping) {
        let is_first = self.visits.0.is_empty();
        if !event.is_adt && self.objection(event) == Some(Objection::Birth) {
            return;
        }
        if let Some(movement) = &event.movement {
            self.visits.apply(movement, event.heard);
        }
        // A stranger's result must not teach the ward their other ids.
        if event.is_adt || self.objection(event).is_none() {
            self.describe(event);
            self.identify(event, is_first);
        }
        if !event.retired.is_empty() {
            self.visits.join(mapping);
        }
        let measured = event
            .readings
            .iter()
            .filter(|reading| reading.status.has_value());
        let first = measured.map(|reading| reading.time).min();
        if self.objection(event).is_none() {
            self.first_result = first.into_iter().chain(self.first_result).min();
        }
    }

    fn describe(&mut self, event: &Event) {
        let (known, told) = (&mut self.person, &event.person);
        for (known, told) in [
            (&mut known.name, &told.name),
            (&mut known.born, &told.born),
            (&mut known.gender, &told.gender),
        ] {
            if told.is_some() && (event.is_adt || known.is_none()) {
                known.clone_from(told);
            }
        }
        let new = known
            .born
            .clone()
            .filter(|born| !self.births.contains(born));
        self.births.extend(new);
    }

    /// Learns the event's ids. Only a merge retires one, or brings one back.
    fn identify(&mut self, event: &Event, is_first: bool) {
        let (told, is_merge) = (&event.person.ids, !event.retired.is_empty());
        let is_among = |ids: &[Identifier], id: &Identifier| ids.iter().any(|it| it.is_same(id));
        if is_merge {
            for id in event.retired.iter().filter(|id| !is_among(told, id)) {
                self.person.ids.retain(|known| !known.is_same(id));
                learn(&mut self.retired, id);
            }
            self.retired.retain(|id| !is_among(told, id));
        }
        let live = told.iter().enumerate();
        for (index, id) in live.filter(|(_, id)| !is_among(&self.retired, id)) {
            let place = learn(&mut self.person.ids, id);
            if index == 0 && (is_merge || event.is_adt && is_first) {
                self.person.ids[..=place].rotate_right(1);
            }
        }
    }

    /// Whether the event has a date of birth that the patient never had.
    pub fn was_born_otherwise(&self, event: &Event) -> bool {
        let differs = |told: &String| {
            let agrees = |known: &String| known.starts_with(told) || told.starts_with(known);
            !self.births.is_empty() && !self.births.iter().any(agrees)
        };
        event.person.born.as_ref().is_some_and(differs)
    }

    /// Why the results of an event that names the patient stay out of the stay in progress. The visit's
    /// number decides. If one of the two has none, the date of birth and the bed must not disagree.
    pub fn objection(&self, event: &Event) -> Option<Objection> {
        let (stay, number) = (self.visits.of_stay(), &event.setting.visit);
        if stay.iter().any(|visit| visit.is_called(number)) {
            return None;
        }
        let is_numbered = stay.iter().all(|visit| !visit.number.is_empty());
        let is_known = self.visits.0.iter().any(|visit| visit.is_called(number));
        if !stay.is_empty() && !number.is_empty() && (is_numbered || is_known) {
            return Some(Objection::Visit);
        }
        if self.was_born_otherwise(event) {
            return Some(Objection::Birth);
        }
        let mut beds = stay.iter().flat_map(|visit| visit.beds()).peekable();
        let named = event.setting.bed.as_ref()?;
        // Only the bed says whose these are, and a transfer may be entered after they have come.
        if let Some(time) = event.measured().filter(|_| event.person.ids.is_empty()) {
            let was_there = stay.iter().any(|visit| visit.was_in(named, time));
            return (!was_there).then_some(Objection::LeftBed);
        }
        (beds.peek().is_some() && !beds.any(|bed| bed.is_same_bed(named))).then_some(Objection::Bed)
    }

    /// Whether the event itself shows that it is about one of the patient's visits. That is more than
    /// having no objection, and a retired id needs it.
    pub fn is_confirmed_by(&self, event: &Event) -> bool {
        let movement = event.movement.as_ref();
        let number = match movement.map(|movement| &movement.kind) {
            Some(Kind::Renumber(former)) => former,
            _ => &event.setting.visit,
        };
        let moved = movement.map(|movement| movement.at);
        let time = event.measured().or(moved).unwrap_or(event.sent);
        let prior = movement.and_then(|movement| movement.prior_place.as_ref());
        let beds = event
            .setting
            .bed
            .iter()
            .chain(prior.filter(|it| it.is_bed()));
        let is_same_by_bed = |visit: &Visit| {
            let admits_anew =
                movement.is_some_and(|it| it.kind == Kind::Admit && it.admitted != visit.admitted);
            (number.is_empty() || visit.number.is_empty())
                && !admits_anew
                && beds.clone().any(|bed| visit.was_in(bed, time))
        };
        let mut visits = self.visits.0.iter();
        !self.was_born_otherwise(event)
            && visits.any(|visit| visit.is_called(number) || is_same_by_bed(visit))
    }
}

/// Adds an id, or what it tells of a known one, and returns its place.
fn learn(ids: &mut Vec<Identifier>, id: &Identifier) -> usize {
    let Some(place) = ids.iter().position(|known| known.is_same(id)) else {
        ids.push(id.clone());
        return ids.len() - 1;
    };
    ids[place].is_record_number |= id.is_record_number;
    if ids[place].authority.is_empty() {
        ids[place].authority.clone_from(&id.authority);
    }
    place
}
