//! A patient's visits, as admissions, transfers, discharges and their cancellations leave them.

use tamsin_fhir::{ABSENCE_MAX, Mapping};

use crate::event::{Kind, Millis, Movement, Place, agree};

/// How the ward knows of a visit. The surest comes last.
#[derive(Clone, Copy, Default, PartialEq, Eq, PartialOrd, Ord)]
pub enum Evidence {
    /// Only results have named it, and they may have come after its end.
    #[default]
    Results,
    /// It was under way when the ward first heard of it, so its early results may be missing.
    Registration,
    Admission,
}

#[derive(Clone, Copy, PartialEq)]
pub struct End {
    pub at: Millis,
    /// When the ward was told. The time to cancel a discharge counts from then.
    pub heard: Millis,
    is_cancellation: bool,
}

#[derive(Clone, Default, PartialEq)]
pub struct Visit {
    pub number: String,
    former_numbers: Vec<String>,
    pub evidence: Evidence,
    pub admitted: Option<Millis>,
    first_place: Place,
    /// Oldest first.
    transfers: Vec<(Millis, Place)>,
    /// Its own start at the time of a merge, and that of the same stay under the other id. The
    /// second stands in for the first until the first changes.
    merged_start: Option<(Option<Millis>, Millis)>,
    pub end: Option<End>,
}

impl Visit {
    pub fn place(&self) -> &Place {
        self.transfers
            .last()
            .map_or(&self.first_place, |(_, place)| place)
    }

    /// Its number, which may be empty, and those that it had before.
    pub fn numbers(&self) -> impl Iterator<Item = &String> {
        std::iter::once(&self.number).chain(&self.former_numbers)
    }

    pub fn is_called(&self, number: &str) -> bool {
        !number.is_empty() && self.numbers().any(|known| known == number)
    }

    /// Every bed that the patient has had.
    pub fn beds(&self) -> impl Iterator<Item = &Place> {
        let later = self.transfers.iter().map(|(_, place)| place);
        std::iter::once(&self.first_place)
            .chain(later)
            .filter(|place| place.is_bed())
    }

    pub fn was_in(&self, bed: &Place, time: Millis) -> bool {
        let transfer = self.transfers.iter().rfind(|(at, _)| *at <= time);
        let place = transfer.map_or(&self.first_place, |(_, place)| place);
        place.is_same_bed(bed) && self.end.is_none_or(|end| time <= end.at)
    }

    /// Since when the patient has been in the present bed.
    pub fn arrived(&self) -> Option<Millis> {
        self.transfers
            .last()
            .map(|(time, _)| *time)
            .or(self.admitted)
    }

    /// When hour 1 begins. As with FHIR, that is at the latest admission to intensive care, where a
    /// short absence does not count, or else at the admission to hospital.
    pub fn start(&self, mapping: &Mapping) -> Option<Millis> {
        let mut was_intensive = mapping.is_intensive_care(&self.first_place.unit);
        let (mut start, mut left) = (self.admitted, None);
        for (time, place) in &self.transfers {
            let is_intensive = mapping.is_intensive_care(&place.unit);
            let is_back_soon =
                left.is_some_and(|left: Millis| i128::from(time - left) < ABSENCE_MAX.as_millis());
            match (was_intensive, is_intensive) {
                (true, false) => left = Some(*time),
                (false, true) if !is_back_soon => start = self.admitted.max(Some(*time)),
                _ => {}
            }
            was_intensive = is_intensive;
        }
        match self.merged_start {
            Some((own, merged)) if own == start => Some(merged),
            _ => start,
        }
    }

    fn move_to(&mut self, movement: &Movement) {
        let index = self
            .transfers
            .partition_point(|(time, _)| *time <= movement.at);
        let before = self.transfers[..index]
            .last()
            .map_or(&self.first_place, |(_, place)| place);
        if let Some(place) = movement
            .place
            .as_ref()
            .filter(|place| !place.is_same_bed(before))
        {
            self.transfers.insert(index, (movement.at, place.clone()));
        }
    }

    /// In a cancellation, the place is the one to which the patient goes back.
    fn cancel_transfer(&mut self, back_to: Option<&Place>) {
        if back_to.is_none_or(|place| !place.is_same_bed(self.place())) {
            self.transfers.pop();
        }
        if let Some(place) = back_to {
            let last = self.transfers.last_mut().map(|(_, place)| place);
            *last.unwrap_or(&mut self.first_place) = place.clone();
        }
    }

    /// Whether an admission that has this visit's number, or none, begins another visit.
    fn is_followed_by(&self, admission: &Movement) -> bool {
        let begins = admission.admitted.unwrap_or(admission.at);
        match self.end {
            Some(end) => !end.is_cancellation && begins >= end.at,
            None => {
                self.evidence == Evidence::Admission
                    && admission.visit.is_empty()
                    && admission.admitted != self.admitted
            }
        }
    }

    /// Whether a movement that has this visit's number, or none, is about this visit. An outpatient's
    /// must name its number or its place, and a discharge from before the admission is an earlier stay's.
    fn is_concerned_by(&self, movement: &Movement, number: &str) -> bool {
        let place = movement.place.clone().unwrap_or_default();
        let is_named = self.is_called(number) || self.place().is_same_bed(&place);
        let span = (movement.at, movement.admitted.unwrap_or(movement.at));
        let is_earlier = movement.kind == Kind::Discharge
            && self.admitted.is_some_and(|start| span < (start, start));
        (movement.is_inpatient || is_named) && !is_earlier
    }

    fn admit(&mut self, admission: &Movement) {
        let begins_afresh =
            self.evidence == Evidence::Results || self.end.is_some_and(|end| end.is_cancellation);
        if begins_afresh {
            (self.transfers, self.end) = (Vec::new(), None);
        }
        self.evidence = Evidence::Admission;
        let was_overtaken = self
            .transfers
            .first()
            .is_some_and(|(time, _)| admission.at < *time);
        match &admission.place {
            Some(place) if begins_afresh || was_overtaken => self.first_place = place.clone(),
            _ => self.move_to(admission),
        }
    }

    fn apply(&mut self, movement: &Movement, heard: Millis) {
        if movement.kind == Kind::Mention && self.evidence > Evidence::Results {
            return;
        }
        // An admission that is announced again without PV1-44 bears the time of the announcement.
        let is_announced_again = movement.kind == Kind::Admit
            && self.evidence == Evidence::Admission
            && self.end.is_none();
        if !is_announced_again || movement.admitted != Some(movement.at) {
            self.admitted = movement.admitted.or(self.admitted);
        }
        match &movement.kind {
            Kind::Admit => self.admit(movement),
            Kind::Update | Kind::Mention if *self.place() == Place::default() => {
                self.first_place = movement.place.clone().unwrap_or_default();
            }
            Kind::Transfer | Kind::Update | Kind::Mention => self.move_to(movement),
            Kind::CancelTransfer => self.cancel_transfer(movement.place.as_ref()),
            Kind::Discharge | Kind::CancelAdmit => {
                let is_cancellation = movement.kind == Kind::CancelAdmit;
                self.end.get_or_insert(End {
                    at: movement.at,
                    heard,
                    is_cancellation,
                });
            }
            Kind::CancelDischarge => {
                self.end = None;
                self.move_to(movement);
            }
            Kind::Renumber(_) => {}
        }
        if movement.kind != Kind::Mention {
            self.evidence = self.evidence.max(Evidence::Registration);
        }
        if !movement.visit.is_empty() && movement.visit != self.number {
            let former = std::mem::replace(&mut self.number, movement.visit.clone());
            self.former_numbers
                .extend((!former.is_empty()).then_some(former));
        }
    }
}

#[derive(Clone, Default, PartialEq)]
pub struct Visits(pub Vec<Visit>);

impl Visits {
    /// The visit in progress. If a discharge was missed there are several, and the latest counts.
    pub fn current(&self) -> Option<&Visit> {
        let open = self.0.iter().filter(|visit| visit.end.is_none());
        open.max_by_key(|visit| (visit.evidence > Evidence::Results, visit.admitted))
    }

    /// The visits that make up the stay in progress: the current one, and those that a merge has
    /// joined to it.
    pub fn of_stay(&self) -> Vec<&Visit> {
        let Some(current) = self.current() else {
            return Vec::new();
        };
        let is_part = |visit: &&Visit| {
            std::ptr::eq(*visit, current)
                || visit.is_called(&current.number)
                || visit.merged_start.is_some() && current.merged_start.is_some()
        };
        self.0.iter().filter(is_part).collect()
    }

    /// Whether a visit is in progress that is no part of the stay.
    pub fn has_rival(&self) -> bool {
        let is_open = |visit: &&Visit| visit.end.is_none();
        self.0.iter().filter(is_open).count() > self.of_stay().into_iter().filter(is_open).count()
    }

    pub fn apply(&mut self, movement: &Movement, heard: Millis) {
        let number = match &movement.kind {
            Kind::Renumber(former) => former,
            _ => &movement.visit,
        };
        let is_joined = |visit: &Visit| visit.merged_start.is_some();
        let concerns_whole_stay = matches!(
            movement.kind,
            Kind::Transfer | Kind::CancelTransfer | Kind::Discharge
        );
        let names_joined = |visit: &Visit| {
            is_joined(visit) && visit.end.is_none() && !number.is_empty() && visit.number == *number
        };
        if concerns_whole_stay && self.0.iter().any(names_joined) {
            let unnumbered = Movement {
                visit: String::new(),
                admitted: None,
                ..movement.clone()
            };
            let joined = self.0.iter_mut().filter(|visit| is_joined(visit));
            return joined.for_each(|visit| visit.apply(&unnumbered, heard));
        }
        let has_current = self.current().is_some();
        let named = self.0.iter_mut().filter(|visit| {
            agree(&visit.number, number) && visit.is_concerned_by(movement, number)
        });
        if movement.kind == Kind::Discharge && number.is_empty() && has_current {
            return named.for_each(|visit| visit.apply(movement, heard));
        }
        let known = named
            .filter(|visit| movement.kind != Kind::Admit || !visit.is_followed_by(movement))
            .max_by_key(|visit| {
                (
                    !number.is_empty() && visit.number == *number,
                    visit.end.is_none(),
                )
            });
        if let Some(visit) = known {
            return visit.apply(movement, heard);
        }
        let first_place = match movement.kind {
            _ if !movement.is_inpatient => return,
            Kind::Renumber(_) => return,
            // A laboratory may have visit numbers of its own, and reports after a discharge too.
            Kind::Mention
                if has_current
                    || self
                        .0
                        .iter()
                        .any(|visit| visit.end.map(|end| end.at) > movement.admitted) =>
            {
                return;
            }
            Kind::Transfer => &movement.prior_place,
            _ => &movement.place,
        };
        let mut visit = Visit {
            first_place: first_place.clone().unwrap_or_default(),
            ..Visit::default()
        };
        visit.apply(movement, heard);
        if visit.end.is_none() {
            self.0.retain(|visit| visit.evidence > Evidence::Results);
        }
        self.0.push(visit);
    }

    /// After a merge, the visits in progress are one stay that was registered twice.
    pub fn join(&mut self, mapping: &Mapping) {
        let open = self.0.iter().filter(|visit| visit.end.is_none());
        let earliest = open.filter_map(|visit| visit.start(mapping)).min();
        for visit in self.0.iter_mut().filter(|visit| visit.end.is_none()) {
            visit.merged_start = None;
            visit.merged_start = earliest.map(|earliest| (visit.start(mapping), earliest));
        }
    }
}
