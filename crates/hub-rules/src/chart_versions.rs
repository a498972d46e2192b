//! Which of two versions of a chart counts.
//!
//! Only the times that the hospital states order them, and never a hub's clock. A version that
//! cannot be shown to be later than a dated one may be an old file that is sent again. It may therefore
//! take numbers and merges away, which only ever turns an erasure into a draft, but brings none back.
//! The same goes for one that seems older than a version whose time had not come when it arrived,
//! and such a one adds no number or merge either.

use std::collections::BTreeMap;

use tamsin_protocol::{Asserted, Assertion, Evidence, Pseudonym, Relation, Traits};

/// The time that is assumed of a chart which has none. Once a chart has had a time, no undated version
/// brings back what it has lost.
const LONG_AGO_S: u32 = 0;
/// Two sound clocks differ by no more than this.
const CLOCK_SLACK_MS: u64 = 5 * 60 * 1_000;

/// What counts of `new`, given what its hospital has said `earlier` of each of the chart's identifiers.
/// Nothing if it is outdated.
pub(super) fn admit(
    new: &Assertion,
    earlier: &BTreeMap<Pseudonym, Evidence>,
    is_erased: bool,
    wall_ms: u64,
) -> Option<Assertion> {
    let (mut admitted, chart) = (new.clone(), new.chart.identifier.pseudonym);
    let may_be_newer = |own: &&Evidence| own.updated_s.is_some() && own.updated_s >= new.updated_s;
    let known = earlier.get(&chart).filter(may_be_newer);
    if known.is_none() && !new.has_assumed_time() {
        return Some(admitted);
    }
    for other in &mut admitted.others {
        if let Some(before) = earlier.get(&other.identifier.pseudonym) {
            other.relation = Relation::weaker(other.relation, before.relation);
        }
    }
    let Some(known) = known else {
        admitted.updated_s.get_or_insert(LONG_AGO_S);
        // Only its assumed time makes it the later one, so it may be undoing a correction.
        let is_dated = |own: &&Evidence| own.updated_s.is_some() && !is_erased;
        if let Some(own) = earlier.get(&chart).filter(is_dated) {
            let is_changed = |&place: &usize| {
                own.traits.0[place].is_some_and(|tag| Some(tag) != new.chart.traits.0[place])
            };
            for asserted in std::iter::once(&mut admitted.chart).chain(&mut admitted.others) {
                for place in (0..own.traits.0.len()).filter(is_changed) {
                    asserted.traits.0[place] = Some(Traits::disputed(chart));
                }
            }
        }
        return Some(admitted);
    };
    if new.updated_s.is_some() && new.updated_s < known.updated_s {
        if !is_misdated(known, wall_ms) {
            return None;
        }
        let is_new = |other: &&mut Asserted| !earlier.contains_key(&other.identifier.pseudonym);
        for other in admitted.others.iter_mut().filter(is_new) {
            other.relation = Relation::Former;
        }
    }
    admitted.updated_s = known.updated_s;
    for asserted in std::iter::once(&mut admitted.chart).chain(&mut admitted.others) {
        let before = earlier.get(&asserted.identifier.pseudonym);
        keep_traits(asserted, before, new, known, is_erased);
    }
    Some(admitted)
}

/// The first time that was too far ahead of the hub's clock when `evidence` was noted.
fn too_late_s(evidence: &Evidence, wall_ms: u64) -> u64 {
    (wall_ms.min(evidence.position.time_ms()) + CLOCK_SLACK_MS) / 1_000 + 1
}

fn is_misdated(evidence: &Evidence, wall_ms: u64) -> bool {
    evidence.updated_s.map(u64::from) >= Some(too_late_s(evidence, wall_ms))
}

/// `new` as it is noted in place of `before`. If it keeps a wrong time, that stays ahead of its new position.
pub(super) fn still_misdated(before: &Evidence, new: Evidence, wall_ms: u64) -> Evidence {
    let is_kept = new.updated_s == before.updated_s && is_misdated(before, wall_ms);
    let ahead_s = u32::try_from(too_late_s(&new, wall_ms)).ok();
    Evidence {
        updated_s: new.updated_s.max(ahead_s.filter(|_| is_kept)),
        ..new
    }
}

/// Either of two versions that cannot be ordered may be right about a sex or a date of birth. Where
/// they differ, the chart contradicts every other one until a later version settles it.
fn keep_traits(
    asserted: &mut Asserted,
    before: Option<&Evidence>,
    new: &Assertion,
    known_chart: &Evidence,
    is_erased: bool,
) {
    let disputed = Traits::disputed(new.chart.identifier.pseudonym);
    // An earlier release took a placeholder for a date. The same version now comes without it.
    let is_same_version = new.updated_s == known_chart.updated_s;
    for (place, tag) in asserted.traits.0.iter_mut().enumerate() {
        let kept = before.and_then(|before| before.traits.0[place]);
        match (known_chart.traits.0[place], new.chart.traits.0[place]) {
            (Some(_), None) if is_same_version && place == Traits::YEAR => *tag = Some(disputed),
            // The id may be somebody else's by now, who must not get the erased patient's date of birth.
            (Some(_), None) if is_erased => {}
            (Some(_), None) => *tag = kept.or(Some(disputed)),
            (Some(known), Some(new)) if known != new => *tag = Some(disputed),
            _ => {}
        }
    }
}

/// The traits of an erased `chart` stay those that were `known`, since they say who was erased. One that
/// a `new` version takes back confirms nobody any more. One that it adds counts only beside a known date of
/// birth, so that fewer charts agree with this one, and never more.
pub(super) fn traits_after_erasure(chart: Pseudonym, known: Traits, new: Traits) -> Traits {
    let Traits(kept) = dispute_corrected(chart, known, [known, new]);
    let added = |place: usize| new.0[place].filter(|_| known.has_birth_date());
    Traits(std::array::from_fn(|place| kept[place].or(added(place))))
}

/// Disputes those of `traits` that `chart` has corrected from its `old` version to its `new` one, and a date of
/// birth that it has dropped. The versions' traits may be hashed with another of the chart's identifiers.
pub(super) fn dispute_corrected(
    chart: Pseudonym,
    traits: Traits,
    [old, new]: [Traits; 2],
) -> Traits {
    Traits(std::array::from_fn(|place| {
        let is_corrected = match (old.0[place], new.0[place]) {
            (Some(old), Some(new)) => old != new,
            (Some(_), None) => place == Traits::YEAR,
            (None, _) => false,
        };
        traits.0[place].map(|tag| {
            if is_corrected {
                Traits::disputed(chart)
            } else {
                tag
            }
        })
    }))
}
