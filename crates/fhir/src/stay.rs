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

/// A result that names the Encounter may be dated after its end, but a wrong month is further off than this.
const LATENESS_MAX: SignedDuration = SignedDuration::from_hours(21 * 24);
/// How far the clock of an EHR or a monitor may be ahead of ours.
pub(crate) const CLOCK_SKEW: SignedDuration = SignedDuration::from_mins(5);

/// Bounds the work for each observation. A stay with more later Encounters ends at the first of them.
const ABSENCES_MAX: usize = 256;

/// Bounds the search for the move that ends a time in intensive care.
const MOVES_MAX: usize = 64;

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
    /// It is dated after the export that has it.
    Postdated,
    LongBefore,
}

/// An unbroken time in intensive care, by an Encounter's locations.
#[derive(PartialEq)]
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
        let stated = spells(&visited, start, None);
        let Some(first) = stated.first() else {
            let care = care_throughout(encounter, &visited);
            stay.is_shown_intensive = care == Care::Intensive;
            stay.is_unit_in_doubt = care == Care::Other;
            return stay;
        };
        let arrival = earliest_arrival(&visited, start, first);
        let spells = spells(&visited, start, arrival);
        let spell = choose(&spells).unwrap_or(first);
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
                || (*care != Care::Intensive && hospital.lies_in_unknown_place(&entry.location));
            is_unknown && is_earlier && stay.follows_other_care
        });
        let lacks_start = |(entry, care): &(&Whereabouts, Care)| {
            *care == Care::Intensive && entry.period.start().is_none()
        };
        let is_guessed = spells != stated || (arrival.is_none() && visited.iter().any(lacks_start));
        stay.is_unit_in_doubt |= is_guessed || (spell.end.is_none() && may_have_left(&visited));
        stay.is_shown_intensive = true;
        stay
    }

    /// Whether the two share some time.
    pub fn overlaps(&self, other: &Self) -> bool {
        let begins_within = |one: &Self, other: &Self| {
            one.start
                .is_some_and(|start| other.end.is_none_or(|end| start.precedes(end)))
        };
        begins_within(self, other) && begins_within(other, self)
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
        let may_be_late =
            filing == Filing::Own && !self.precedes_other_care && since(self.end) <= LATENESS_MAX;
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

/// When the patient can first have been in a unit of intensive care that states no start: on leaving the
/// last other unit before the `first` spell that states one, or else at the Encounter's `start`.
fn earliest_arrival(
    visited: &[(&Whereabouts, Care)],
    start: Option<Moment>,
    first: &Spell,
) -> Option<Moment> {
    let is_earlier = |entry: &Whereabouts| match entry.period.start() {
        Some(came) => came.precedes(first.start),
        None => entry
            .period
            .end()
            .is_some_and(|left| !first.start.precedes(left)),
    };
    let others = visited
        .iter()
        .filter(|(entry, care)| *care != Care::Intensive && is_earlier(entry));
    let mut ends = others.map(|(entry, _)| {
        entry
            .period
            .end()
            .filter(|&left| !first.start.precedes(left))
    });
    ends.try_fold(start.unwrap_or(first.start), |latest, left| {
        Some(latest.later(left?))
    })
}

/// Whether the patient may be in another place now, although no time of leaving intensive care is known.
fn may_have_left(visited: &[(&Whereabouts, Care)]) -> bool {
    let intensive = || visited.iter().filter(|(_, care)| *care == Care::Intensive);
    let came = intensive().filter_map(|(entry, _)| entry.period.start());
    let came = came.reduce(Moment::later);
    let is_still_there = intensive().any(|(entry, _)| entry.is_active());
    visited.iter().any(|(entry, care)| {
        let is_later = match entry.period.start().zip(came) {
            Some((start, came)) => came.precedes(start),
            None => entry.is_active() && !is_still_there,
        };
        // A bed of which nothing more is known is taken to be in the unit that is still active.
        let is_in_unit = is_still_there && entry.is_bed_or_room() && *care != Care::Elsewhere;
        *care != Care::Intensive && is_later && entry.period.end().is_none() && !is_in_unit
    })
}

/// The times in intensive care that reach into the Encounter, oldest first. An entry without a start
/// begins at `arrival`, or is left out.
fn spells(
    visited: &[(&Whereabouts, Care)],
    encounter_start: Option<Moment>,
    arrival: Option<Moment>,
) -> Vec<Spell> {
    let mut moves = Vec::from_iter(visited.iter().filter_map(|&(entry, care)| {
        let assumed = arrival.filter(|_| care == Care::Intensive);
        Some((entry.period.start().or(assumed)?, entry, care))
    }));
    moves.sort_by_key(|(start, ..)| start.order());
    let mut spells: Vec<Spell> = Vec::new();
    for &(start, entry, _) in moves.iter().filter(|(.., care)| *care == Care::Intensive) {
        let next = moves.partition_point(|(other, ..)| other.order() <= start.order());
        // A bed or a room may lie in this unit, but not in this bed.
        let leaves = |(_, other, care): &&(_, &Whereabouts, Care)| {
            *care >= Care::Elsewhere || !other.is_bed_or_room() || other.is_of_the_size_of(entry)
        };
        let next_move = moves[next..]
            .iter()
            .take(MOVES_MAX)
            .find(leaves)
            .map(|(start, ..)| *start);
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
    let has = |wanted| {
        visited
            .iter()
            .any(|(_, care)| *care == wanted || (wanted, *care) == (Care::Other, Care::Elsewhere))
    };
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
