//! When a stay in intensive care began and ended, and which observations are a part of it.
//!
//! The model counts hours from admission to intensive care. An Encounter may be that stay, or the
//! whole time in hospital. Cards and loads both ask this module, so they give the same hours.

use std::cmp::min_by_key;

use jiff::SignedDuration;

use crate::encounter::{Encounter, Visit, Whereabouts};
use crate::hospital::{Care, Hospital, care_during};
use crate::moment::Moment;
use crate::visits::Filing;

/// What precedes admission by less than this may be of the same illness, as an emergency
/// department's lactate is.
pub(crate) const LEAD_UP: SignedDuration = SignedDuration::from_hours(24);
/// A patient who is back in intensive care sooner than this, as after an operation, has one stay.
const ABSENCE_MAX: SignedDuration = SignedDuration::from_hours(24);

/// Bounds the work for each observation. A stay with more later Encounters ends at the first of them.
const ABSENCES_MAX: usize = 256;

/// One stay in intensive care. The default is that of an unknown Encounter, and has no bounds.
#[derive(Default)]
pub(crate) struct StayPeriod {
    pub start: Option<Moment>,
    pub end: Option<Moment>,
    /// The patient came from another unit during the Encounter.
    pub follows_other_care: bool,
    /// The Encounter went on elsewhere after `end`.
    pub precedes_other_care: bool,
    /// The Encounter says that the patient was in intensive care from `start` on.
    pub is_shown_intensive: bool,
    /// The Encounter speaks of other places, and does not show when intensive care began.
    pub is_unit_in_doubt: bool,
    /// The Encounter is finished, and does not say when.
    lacks_end: bool,
    /// The time of the last observation that names the Encounter.
    last_observed: Option<Moment>,
    /// Where `end` is unknown, the times that belong to the patient's later Encounters.
    absences: Vec<Visit>,
}

/// Where an observation of the patient lies, as seen from one stay. The nearest comes first.
#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
pub(crate) enum Placement {
    Within,
    /// Its time is the stay's, but it is filed under an unrelated Encounter.
    OtherEncounter,
    /// It is of the same Encounter's time on another unit, before intensive care.
    BeforeIntensiveCare,
    /// It is of the stay's own Encounter or of the [`LEAD_UP`], and precedes the start.
    Before,
    After,
    LongBefore,
}

/// An unbroken time in intensive care, by an Encounter's locations.
struct Spell {
    start: Moment,
    end: Option<Moment>,
}

impl StayPeriod {
    /// The Encounter's first stay, which a later transfer cannot change.
    pub fn first(encounter: &Encounter, hospital: &Hospital) -> Self {
        Self::choose(encounter, hospital, |spells| spells.first())
    }

    /// The Encounter's latest stay that has begun.
    pub fn present(encounter: &Encounter, hospital: &Hospital, now: Moment) -> Self {
        Self::choose(encounter, hospital, |spells| {
            let begun = spells.iter().rfind(|spell| !now.precedes(spell.start));
            begun.or(spells.first())
        })
    }

    fn choose(
        encounter: &Encounter,
        hospital: &Hospital,
        choose: impl Fn(&[Spell]) -> Option<&Spell>,
    ) -> Self {
        let (start, end) = (encounter.start(), encounter.end());
        let visited = hospital.visited(encounter);
        let mut stay = Self {
            start,
            end,
            lacks_end: encounter.is_finished() && end.is_none(),
            ..Self::default()
        };
        let spells = spells(&visited, start);
        let Some(spell) = choose(&spells) else {
            let care = care_throughout(encounter, &visited);
            stay.is_shown_intensive = care == Care::Intensive;
            stay.is_unit_in_doubt = care == Care::Other;
            return stay;
        };
        stay.start = Some(start.map_or(spell.start, |start| start.later(spell.start)));
        stay.follows_other_care = stay.start != start;
        if let Some(left) = spell
            .end
            .filter(|left| end.is_none_or(|end| left.precedes(end)))
        {
            (stay.end, stay.precedes_other_care) = (Some(left), true);
        }
        // A place of which nothing is known may be another intensive care unit.
        stay.is_unit_in_doubt = visited.iter().any(|(entry, care)| {
            let is_earlier = entry
                .period
                .start()
                .is_some_and(|came| came.precedes(spell.start));
            let is_unknown = *care == Care::Unknown
                || (*care == Care::Other && hospital.lies_in_unknown_place(&entry.location));
            is_unknown && is_earlier && stay.follows_other_care
        });
        stay.is_shown_intensive = true;
        stay
    }

    /// A finished Encounter without an end is taken to end at the last observation that names it.
    /// Give each of those here before any is placed.
    pub fn extend_to_own_observation(&mut self, time: Moment) {
        self.last_observed = Some(self.last_observed.map_or(time, |known| known.later(time)));
    }

    /// A stay without an end is taken to be over when another Encounter of the patient begins. If its
    /// own observations show that it outlasted that `visit`, it only lacks the time of the visit.
    /// Nor does it lack anything from after the visit was `retracted`.
    pub fn yield_to(&mut self, visit: Visit, retracted: Option<Moment>) {
        if self.end.is_none() && self.start.is_some_and(|start| start.precedes(visit.start)) {
            let is_outlasted =
                |end: &Moment| self.last_observed.is_some_and(|last| end.precedes(last));
            let end = visit.end.filter(is_outlasted).or(retracted);
            let mut absence = Visit { end, ..visit };
            if self.absences.len() == ABSENCES_MAX {
                let starts = self.absences.drain(..).map(|earlier| earlier.start);
                let start =
                    starts.fold(visit.start, |a, b| min_by_key(a, b, |start| start.order()));
                absence = Visit { start, end: None };
            }
            self.absences.push(absence);
        }
    }

    /// Places one of the patient's observations. One without a time may be of the stay.
    pub fn place(&self, filing: Filing, time: Option<Moment>) -> Placement {
        let since = |bound: Option<Moment>| {
            let known = time.zip(bound);
            known.map_or(SignedDuration::ZERO, |(time, bound)| time.since(bound))
        };
        let stay_time = since(self.start);
        // A result that names this Encounter may come in after its end.
        let may_be_late = filing == Filing::Own && !self.precedes_other_care;
        let end = self.end.or(self.last_observed.filter(|_| self.lacks_end));
        let covers = |visit: &&Visit| {
            time.is_some_and(|time| !time.precedes(visit.start)) && !since(visit.end).is_positive()
        };
        let absence = self.absences.iter().filter(|_| !may_be_late).find(covers);
        if stay_time.is_negative() && self.follows_other_care {
            Placement::BeforeIntensiveCare
        } else if stay_time < -LEAD_UP && filing != Filing::Own {
            Placement::LongBefore
        } else if stay_time.is_negative() {
            Placement::Before
        } else if (since(end).is_positive() && !may_be_late)
            || absence.is_some_and(|visit| visit.end.is_none())
        {
            Placement::After
        } else if filing == Filing::Unrelated || absence.is_some() {
            Placement::OtherEncounter
        } else {
            Placement::Within
        }
    }
}

/// The times in intensive care that have a start and reach into the Encounter, oldest first.
fn spells(visited: &[(&Whereabouts, Care)], encounter_start: Option<Moment>) -> Vec<Spell> {
    let mut moves = Vec::from_iter(visited.iter().filter_map(|&(entry, care)| {
        let is_unit = care == Care::Intensive || !entry.is_bed_or_room();
        Some((entry.period.start().filter(|_| is_unit)?, entry, care))
    }));
    moves.sort_by_key(|(start, ..)| start.order());
    let mut spells: Vec<Spell> = Vec::new();
    for &(start, entry, _) in moves.iter().filter(|(.., care)| *care == Care::Intensive) {
        let next = moves.partition_point(|(other, ..)| other.order() <= start.order());
        let next_move = moves.get(next).map(|(start, ..)| *start);
        let is_still_there = entry.is_active();
        let end = entry.period.end().or(next_move.filter(|_| !is_still_there));
        match spells.last_mut() {
            Some(last) if last.end.is_none_or(|left| start.since(left) < ABSENCE_MAX) => {
                last.end = last.end.zip(end).map(|(one, other)| one.later(other));
            }
            _ => spells.push(Spell { start, end }),
        }
    }
    spells.retain(|spell| {
        let bounds = spell.end.zip(encounter_start);
        bounds.is_none_or(|(left, start)| !left.precedes(start))
    });
    spells
}

/// The care of an Encounter whose locations give intensive care no start. It is `Other` if there is
/// any sign that some of its time was spent elsewhere.
fn care_throughout(encounter: &Encounter, visited: &[(&Whereabouts, Care)]) -> Care {
    let has = |wanted| visited.iter().any(|(_, care)| *care == wanted);
    let has_moved = visited.windows(2).any(|pair| {
        let (one, other) = (pair[0].0, pair[1].0);
        (&one.period, &one.status) != (&other.period, &other.status)
    });
    // An Encounter that is a part of another is one unit's, so moves within it are between its beds.
    let is_one_units = encounter.part_of.encounter().is_some() && !has(Care::Other);
    let has_left = |(entry, _): &(&Whereabouts, Care)| {
        let is_early = |left: Moment| encounter.end().is_none_or(|end| left.precedes(end));
        entry.period.end().is_some_and(is_early)
    };
    let mut intensive = visited.iter().filter(|(_, care)| *care == Care::Intensive);
    match care_during(encounter) {
        _ if has(Care::Intensive) && intensive.all(has_left) => Care::Other,
        _ if has_moved && !is_one_units && (has(Care::Other) || has(Care::Unknown)) => Care::Other,
        _ if has(Care::Intensive) => Care::Intensive,
        Care::Unknown if has(Care::Other) => Care::Other,
        care => care,
    }
}
