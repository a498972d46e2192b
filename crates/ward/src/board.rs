//! The ranking of the stays in progress, and what is shown of each.

use std::collections::BTreeSet;
use std::time::Instant;

use serde::Deserialize;
use tamsin_client::shapes::{Timestamp, Warning};
use tamsin_records::{Doubt, GAP_HOURS};

use crate::event::{HOUR, Millis};
use crate::files::Key;
use crate::patient::Patient;
use crate::score::Answer;
use crate::shapes::{Bed, Board, Level, Point};
use crate::state::State;
use crate::visits::{Evidence, Visit};

/// For so long after a start that may have missed messages, each stay says so.
const GAP_WARNING_LIFE: Millis = 24 * HOUR;

/// The site's warnings under which a low risk means nothing.
const VOIDING: [&str; 2] = [Doubt::Unmeasured.code(), "no_sepsis_seen"];

/// Which part of the ranking to show.
#[derive(Default, Deserialize)]
#[serde(default, deny_unknown_fields)]
pub struct Selection {
    unit: Option<String>,
    offset: usize,
    limit: Option<usize>,
}

impl Selection {
    /// Only the counts.
    pub fn no_beds() -> Self {
        Self {
            limit: Some(0),
            ..Self::default()
        }
    }
}

pub fn shown(time: Millis) -> Timestamp {
    Timestamp(time.max(0).cast_unsigned())
}

/// The site's answer if it may be shown, or else why there is no risk.
fn standing<'a>(
    state: &'a State,
    key: Key,
    patient: &Patient,
    now: Millis,
) -> Result<&'a Answer, &'a str> {
    if patient.is_lost {
        return Err(
            "A reboot has taken the stay of an erased patient, which was only in memory. It is listed anew once its next message arrives.",
        );
    }
    let score = state.scores.get(key, Instant::now());
    let score = score.filter(|score| score.start == patient.readings.start());
    let score = score.ok_or("The site has not answered yet.")?;
    let answer = score.answer.as_ref().map_err(String::as_str)?;
    if score.data_as_of <= Some(now - Millis::from(GAP_HOURS) * HOUR) {
        return Err("The newest measurement is too old.");
    }
    match answer
        .warnings
        .iter()
        .find(|warning| VOIDING.contains(&warning.code.as_str()))
    {
        Some(warning) => Err(&warning.detail),
        None if !answer.is_high && state.watch.is_blind(now) => {
            Err("Results are not arriving, so the risk may have risen.")
        }
        None => Ok(answer),
    }
}

fn level(answer: Option<&Answer>) -> Level {
    match answer {
        Some(answer) if answer.is_high => Level::High,
        Some(_) => Level::Below,
        None => Level::Unknown,
    }
}

pub fn board(state: &State, selection: &Selection, now: Millis) -> Board {
    let (mut units, mut ranking) = (BTreeSet::new(), Vec::new());
    for (&key, patient) in state
        .census
        .patients()
        .iter()
        .filter(|(_, patient)| patient.is_present())
    {
        let unit = patient
            .registration
            .visits
            .current()
            .map_or("", |visit| &visit.place().unit);
        units.insert(unit);
        if selection
            .unit
            .as_deref()
            .is_none_or(|wanted| wanted == unit)
        {
            let answer = standing(state, key, patient, now).ok();
            ranking.push((
                level(answer),
                answer.map_or(0.0, |answer| answer.risk),
                key,
                patient,
            ));
        }
    }
    ranking.sort_by(
        |(level, risk, key, _), (other_level, other_risk, other_key, _)| {
            level
                .cmp(other_level)
                .then(other_risk.total_cmp(risk))
                .then(key.cmp(other_key))
        },
    );
    let count = |wanted| {
        ranking
            .iter()
            .filter(|(level, ..)| *level == wanted)
            .count()
    };
    let page = ranking
        .iter()
        .skip(selection.offset)
        .take(selection.limit.unwrap_or(usize::MAX));
    Board {
        now: shown(now),
        alert_threshold: state.scores.threshold,
        units: units
            .into_iter()
            .filter(|unit| !unit.is_empty())
            .map(String::from)
            .collect(),
        total: ranking.len(),
        high: count(Level::High),
        unknown: count(Level::Unknown),
        alarms: state.watch.alarms(now),
        feed: state.feed.clone(),
        beds: page
            .map(|&(_, _, key, patient)| bed(state, key, patient, now))
            .collect(),
    }
}

pub fn bed(state: &State, key: Key, patient: &Patient, now: Millis) -> Bed {
    let standing = standing(state, key, patient, now);
    let (answer, person) = (standing.ok(), &patient.registration.person);
    let visit = patient
        .registration
        .visits
        .current()
        .cloned()
        .unwrap_or_default();
    let trend = answer.iter().flat_map(|answer| {
        let past = answer
            .past
            .iter()
            .flat_map(|past| past.points.iter().copied());
        past.chain([Point {
            hour: answer.hour,
            risk: answer.risk as f32,
        }])
    });
    let mut warnings = own_warnings(state, patient, &visit, now);
    warnings.extend(answer.iter().flat_map(|answer| answer.warnings.clone()));
    let (id, place, snoozed) = (
        person.ids.first(),
        visit.place().clone(),
        patient.alerting.snoozed(now),
    );
    let score = state.scores.get(key, Instant::now());
    Bed {
        id: format!("{key:016x}"),
        patient_id: id.map(|id| id.value.clone()).unwrap_or_default(),
        authority: id.map(|id| id.authority.clone()).unwrap_or_default(),
        name: person.name.clone(),
        visit: visit.number,
        unit: place.unit,
        room: place.room,
        bed: place.bed,
        level: level(answer),
        risk: answer.map(|answer| answer.risk),
        no_risk_because: standing.err().map(String::from),
        model_version: answer.map(|answer| answer.model_version.clone()),
        trend: trend.collect(),
        drivers: answer
            .map(|answer| answer.reasons.clone())
            .unwrap_or_default(),
        data_as_of: score.and_then(|score| score.data_as_of).map(shown),
        warnings,
        alerted_at: patient.alerting.alerted_at.map(shown),
        snoozed_until: snoozed.map(|(until, _)| shown(until)),
        snoozed_by: snoozed.map(|(_, by)| by.into()),
    }
}

/// The reasons for doubt that the site cannot see in a stay's rows.
fn own_warnings(state: &State, patient: &Patient, visit: &Visit, now: Millis) -> Vec<Warning> {
    if patient.is_lost {
        return Vec::new();
    }
    let doubts = [
        (
            patient.is_damaged,
            Doubt::MissingHistory.code(),
            "The ward's file of this stay is damaged, so results or corrections may be missing.",
        ),
        (
            patient.gap > Some(now - GAP_WARNING_LIFE),
            Doubt::MissingHistory.code(),
            "The ward was off for long, or its folder is a copy, so results or a discharge may be missing.",
        ),
        (
            patient.registration.visits.has_rival(),
            "other_visit",
            "An earlier visit under this id has had no discharge. If it is somebody else's, they are not scored.",
        ),
        (
            visit.evidence == Evidence::Results,
            Doubt::MissingHistory.code(),
            "Only results tell of this stay. Earlier ones may be missing, and the patient may have left.",
        ),
        (
            visit.evidence == Evidence::Registration,
            Doubt::MissingHistory.code(),
            "The admission never arrived, so early results may be missing.",
        ),
        (
            visit.start(&state.mapping).is_none(),
            Doubt::MissingHistory.code(),
            "The time of admission is unknown, so the stay is taken to begin at its first result.",
        ),
        (
            !state.mapping.is_intensive_care(&visit.place().unit),
            Doubt::Child.code(),
            "The model is made for intensive care, and this unit is not known to give it.",
        ),
        (
            patient.registration.person.born.is_none(),
            "unknown_age",
            "The date of birth is unknown, and the model is made for adults.",
        ),
    ];
    let doubts = doubts
        .into_iter()
        .filter(|(applies, ..)| *applies)
        .map(|(_, code, detail)| (code, detail.into()));
    let omissions = patient.omissions().map(|omission| {
        (
            Doubt::UNREADABLE_CODE,
            format!("Left out: {}.", omission.reason),
        )
    });
    let withheld = patient.withheld().map(|(time, objection)| {
        let (clause, time) = (objection.clause(), jiff::Timestamp::from_millisecond(time));
        let time = time.unwrap_or_default().strftime("%Y-%m-%d %H:%M UTC");
        let detail = format!("Left out: results that {clause}. The newest is of {time}.");
        ("outside_stay", detail)
    });
    doubts
        .chain(withheld)
        .chain(omissions)
        .map(|(code, detail)| Warning {
            code: code.into(),
            detail,
            ..Warning::default()
        })
        .collect()
}
