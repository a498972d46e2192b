//! What really happens to a patient during a stay. The chart shows only part of it, through noise.

use super::Hospital;
use crate::Dice;

/// The label turns on this long before sepsis begins.
const WARNING_HOURS: u16 = 6;
const LONGEST_STAY_HOURS: f32 = 336.0;

/// The body systems that illness disturbs, as indices into a [`Strain`].
pub(super) const SYSTEMS: usize = 6;

/// How disturbed each system is, where 1 is frankly ill: stress (pulse and breathing), temperature,
/// white cells, circulation, lungs, and the other organs. Temperature and white cells can go either
/// way.
pub(super) type Strain = [f32; SYSTEMS];

/// What stays the same from one stay to the next.
#[derive(Clone, Copy)]
pub(super) struct Person {
    pub age: f32,
    pub male: bool,
    frailty: f32,
}

impl Person {
    pub(super) fn draw(dice: &mut Dice) -> Self {
        let age = (62.0 + 16.0 * dice.normal()).clamp(18.0, 95.0).round();
        Self {
            age,
            male: dice.chance(0.56),
            frailty: (age - 62.0) / 50.0 + 0.6 * dice.normal(),
        }
    }
}

/// A spell of illness, which builds up to its peak and then fades.
struct Episode {
    peak_hour: f32,
    rise_hours: f32,
    strain: Strain,
}

impl Episode {
    /// Infection strikes several systems at once, though now and then it barely shows.
    fn septic(onset_hour: u16, dice: &mut Dice) -> Self {
        let strength = dice.between(0.15, 1.4);
        let fever = if dice.chance(0.35) { -1.0 } else { 1.0 };
        let white_cells = if dice.chance(0.35) { -1.5 } else { 1.0 };
        let strain = [0.8, fever, white_cells, 0.65, 0.65, 0.65]
            .map(|sign| sign * strength * dice.between(0.1, 1.4));
        Self {
            peak_hour: f32::from(onset_hour),
            rise_hours: dice.between(14.0, 30.0),
            strain,
        }
    }

    /// Pain, bleeding, surgery and heart failure strike fewer systems, but as hard.
    fn mimic(peak_hour: f32, dice: &mut Dice) -> Self {
        let strain = [0.8, 0.35, 0.4, 0.4, 0.4, 0.3].map(|odds| {
            if dice.chance(odds) {
                dice.between(0.3, 1.2)
            } else {
                0.0
            }
        });
        Self {
            peak_hour,
            rise_hours: dice.between(6.0, 24.0),
            strain,
        }
    }

    fn weight_at(&self, hour: f32) -> f32 {
        let span_hours = if hour < self.peak_hour {
            self.rise_hours
        } else {
            24.0
        };
        (1.0 - (hour - self.peak_hour).abs() / span_hours).max(0.0)
    }
}

/// One stay.
pub(super) struct Illness {
    pub person: Person,
    pub hospital: Hospital,
    pub hours: u16,
    pub surgical: bool,
    pub ventilated: bool,
    severity: f32,
    onset_hour: Option<u16>,
    episodes: Vec<Episode>,
}

impl Illness {
    pub(super) fn draw(person: Person, hospital: Hospital, dice: &mut Dice) -> Self {
        let severity = person.frailty + hospital.acuity + 0.7 * dice.normal();
        let surgical = dice.chance(hospital.surgical_share);
        let ventilated = severity + dice.normal() > 0.7;
        let spread = if dice.chance(0.1) { 0.9 } else { 0.42 };
        let planned_hours = libm::expf(3.53 + 0.15 * severity + spread * dice.normal())
            .clamp(8.0, LONGEST_STAY_HOURS);

        let hazard_an_hour =
            0.0016 * libm::expf(0.4 * severity + if ventilated { 0.4 } else { 0.0 });
        let wait_hours = 2.0 - libm::logf(1.0 - dice.unit()) / hazard_an_hour;
        let onset_hour = (wait_hours < planned_hours).then_some(wait_hours as u16);
        // As in the PhysioNet data, a septic patient's record ends soon after onset.
        let hours = onset_hour.map_or(planned_hours as u16, |onset| (onset + 3).max(8));

        let mut episodes: Vec<_> = onset_hour
            .map(|onset| Episode::septic(onset, dice))
            .into_iter()
            .collect();
        let mut peak_hour = if surgical {
            0.0
        } else {
            dice.between(0.0, 120.0)
        };
        while peak_hour < f32::from(hours) + 24.0 {
            episodes.push(Episode::mimic(peak_hour, dice));
            peak_hour += dice.between(20.0, 160.0);
        }
        Self {
            person,
            hospital,
            hours,
            surgical,
            ventilated,
            severity,
            onset_hour,
            episodes,
        }
    }

    pub(super) fn label_at(&self, hour: u16) -> bool {
        self.onset_hour
            .is_some_and(|onset| hour + WARNING_HOURS >= onset)
    }

    pub(super) fn strain_at(&self, hour: u16) -> Strain {
        let mut strain = [0.12, 0.0, 0.1, 0.12, 0.15, 0.3].map(|share| share * self.severity);
        for episode in &self.episodes {
            let weight = episode.weight_at(hour.into());
            strain
                .iter_mut()
                .zip(episode.strain)
                .for_each(|(total, part)| *total += weight * part);
        }
        strain
    }
}
