//! What gets written down during a stay: vital signs most hours, and blood tests when someone
//! orders them.
//!
//! The numbers are textbook values for adults in intensive care. None was fitted to a data set.

use tamsin_records::Row;

use self::Panel::*;
use super::illness::{Illness, SYSTEMS, Strain};
use crate::Dice;

/// Measurements that are taken together.
#[derive(Clone, Copy)]
enum Panel {
    Monitor,
    Thermometer,
    Ventilator,
    Gas,
    Chemistry,
    Count,
    Liver,
    Clotting,
    Sugar,
    Cardiac,
}

/// For each [`Panel`], the chance of it in one hour: when all seems well, and added for each unit
/// of worry.
const ORDERS: [(f32, f32); 10] = [
    (0.9, 0.03),
    (0.32, 0.06),
    (0.0, 0.0),
    (0.025, 0.07),
    (0.055, 0.03),
    (0.055, 0.03),
    (0.012, 0.015),
    (0.015, 0.015),
    (0.16, 0.02),
    (0.008, 0.005),
];

struct Measure {
    panel: Panel,
    typical: f32,
    /// Standard deviation, of the value or, if `skewed`, of its logarithm.
    spread: f32,
    skewed: bool,
    /// Steps to a unit in which it is reported.
    steps: f32,
    /// Standard deviations that it moves for each unit of [`Strain`].
    response: Strain,
    highest: f32,
}

const fn even(panel: Panel, typical: f32, spread: f32, steps: f32, response: Strain) -> Measure {
    Measure {
        panel,
        typical,
        spread,
        skewed: false,
        steps,
        response,
        highest: f32::MAX,
    }
}

const fn skewed(panel: Panel, typical: f32, spread: f32, steps: f32, response: Strain) -> Measure {
    Measure {
        skewed: true,
        ..even(panel, typical, spread, steps, response)
    }
}

const fn up_to(highest: f32, measure: Measure) -> Measure {
    Measure { highest, ..measure }
}

const SBP: usize = 3;
const MAP: usize = 4;
const DBP: usize = 5;
const HCT: usize = 28;
const HGB: usize = 29;

/// In the order of [`tamsin_records::MEASUREMENTS`].
#[rustfmt::skip]
const MEASURES: [Measure; 34] = [
    //                                                    stress temp  white  circ.  lungs  organs
    even(Monitor, 82.0, 15.0, 1.0,                        [ 1.1,  0.2,  0.0,   0.4,   0.0,  0.0]), // HR
    up_to(100.0, even(Monitor, 97.5, 2.3, 1.0,            [ 0.0,  0.0,  0.0,   0.0,  -1.2,  0.0])), // O2Sat
    even(Thermometer, 36.9, 0.55, 10.0,                   [ 0.0,  2.6,  0.0,   0.0,   0.0,  0.0]), // Temp
    even(Monitor, 124.0, 20.0, 1.0,                       [ 0.1,  0.0,  0.0,  -1.1,   0.0,  0.0]), // SBP
    even(Monitor, 0.0, 3.0, 1.0,                          [ 0.0,  0.0,  0.0,   0.0,   0.0,  0.0]), // MAP, less its formula
    even(Monitor, 64.0, 11.0, 1.0,                        [ 0.1,  0.0,  0.0,  -1.0,   0.0,  0.0]), // DBP
    skewed(Monitor, 17.5, 0.23, 1.0,                      [ 0.6,  0.0,  0.0,   0.0,   0.7,  0.0]), // Resp
    even(Ventilator, 34.0, 6.0, 1.0,                      [ 0.0,  0.0,  0.0,  -0.7,   0.0,  0.0]), // EtCO2
    even(Gas, 0.0, 3.5, 1.0,                              [ 0.0,  0.0,  0.0,  -0.8,   0.0, -0.4]), // BaseExcess
    even(Chemistry, 24.5, 3.6, 1.0,                       [ 0.0,  0.0,  0.0,  -0.6,   0.0, -0.4]), // HCO3
    up_to(1.0, skewed(Ventilator, 0.43, 0.2, 20.0,        [ 0.0,  0.0,  0.0,   0.0,   1.6,  0.0])), // FiO2
    even(Gas, 7.39, 0.06, 100.0,                          [ 0.0,  0.0,  0.0,  -0.6,  -0.3,  0.0]), // pH
    skewed(Gas, 40.0, 0.18, 1.0,                          [-0.4,  0.0,  0.0,   0.0,   0.4,  0.0]), // PaCO2
    up_to(100.0, even(Gas, 96.5, 2.6, 1.0,                [ 0.0,  0.0,  0.0,   0.0,  -1.0,  0.0])), // SaO2
    skewed(Liver, 38.0, 0.8, 1.0,                         [ 0.0,  0.0,  0.0,   0.3,   0.0,  0.6]), // AST
    skewed(Chemistry, 17.0, 0.52, 1.0,                    [ 0.0,  0.0,  0.0,   0.0,   0.0,  1.0]), // BUN
    skewed(Liver, 78.0, 0.48, 1.0,                        [ 0.0,  0.0,  0.0,   0.0,   0.0,  0.4]), // Alkalinephos
    even(Chemistry, 8.5, 0.65, 10.0,                      [ 0.0,  0.0,  0.0,   0.0,   0.0, -0.5]), // Calcium
    even(Chemistry, 105.0, 5.0, 1.0,                      [ 0.0,  0.0,  0.0,   0.0,   0.0,  0.1]), // Chloride
    skewed(Chemistry, 1.0, 0.42, 10.0,                    [ 0.0,  0.0,  0.0,   0.2,   0.0,  1.1]), // Creatinine
    skewed(Liver, 0.3, 0.7, 10.0,                         [ 0.0,  0.0,  0.0,   0.0,   0.0,  0.8]), // Bilirubin_direct
    skewed(Sugar, 125.0, 0.28, 1.0,                       [ 0.5,  0.0,  0.0,   0.0,   0.0,  0.0]), // Glucose
    skewed(Gas, 1.4, 0.42, 10.0,                          [ 0.0,  0.0,  0.0,   1.5,   0.0,  0.4]), // Lactate
    skewed(Chemistry, 2.0, 0.16, 10.0,                    [ 0.0,  0.0,  0.0,   0.0,   0.0,  0.1]), // Magnesium
    skewed(Chemistry, 3.3, 0.3, 10.0,                     [ 0.0,  0.0,  0.0,   0.0,   0.0,  0.4]), // Phosphate
    skewed(Chemistry, 4.1, 0.12, 10.0,                    [ 0.0,  0.0,  0.0,   0.0,   0.0,  0.3]), // Potassium
    skewed(Liver, 0.8, 0.6, 10.0,                         [ 0.0,  0.0,  0.0,   0.0,   0.0,  0.9]), // Bilirubin_total
    skewed(Cardiac, 0.12, 1.3, 100.0,                     [ 0.0,  0.0,  0.0,   0.4,   0.0,  0.2]), // TroponinI
    even(Count, 0.0, 0.9, 10.0,                           [ 0.0,  0.0,  0.0,   0.0,   0.0,  0.0]), // Hct, less its formula
    even(Count, 10.8, 1.8, 10.0,                          [ 0.0,  0.0,  0.0,  -0.2,   0.0, -0.3]), // Hgb
    skewed(Clotting, 33.0, 0.28, 10.0,                    [ 0.0,  0.0,  0.0,   0.0,   0.0,  0.6]), // PTT
    skewed(Count, 9.5, 0.35, 10.0,                        [ 0.0,  0.0,  1.8,   0.0,   0.0,  0.0]), // WBC
    skewed(Clotting, 270.0, 0.4, 1.0,                     [ 0.0,  0.0,  0.6,   0.0,   0.0,  0.0]), // Fibrinogen
    skewed(Count, 200.0, 0.4, 1.0,                        [ 0.0,  0.0,  0.0,   0.0,   0.0, -0.8]), // Platelets
];

impl Measure {
    fn read(&self, habit: f32, strain: &Strain, formula: f32, dice: &mut Dice) -> f32 {
        let illness: f32 = (0..SYSTEMS)
            .map(|system| self.response[system] * strain[system])
            .sum();
        let shift = self.spread * (0.75 * habit + 0.55 * dice.normal() + illness);
        let value = if self.skewed {
            self.typical * libm::expf(shift)
        } else {
            self.typical + shift
        };
        // Adding zero turns -0 into 0, as every reader does.
        ((value + formula).min(self.highest) * self.steps).round() / self.steps + 0.0
    }
}

/// The records of one stay.
pub(super) fn write(illness: &Illness, dice: &mut Dice) -> Vec<Row> {
    // Where this patient's values lie when they are well.
    let mut habits = MEASURES.map(|_| dice.normal());
    habits[DBP] = 0.7 * (habits[DBP] + habits[SBP]);
    let admission = admission(illness, dice);
    let hour = |hour| {
        let strain = illness.strain_at(hour);
        let ordered = orders(illness, hour, &strain, dice);
        let mut row = Row {
            label: Some(illness.label_at(hour)),
            ..Row::empty(hour.into())
        };
        row.values[MEASURES.len()..][..admission.len()].copy_from_slice(&admission);
        // Backwards, so that the terms of each formula come first; only MAP needs one from before
        // it.
        for at in (0..MEASURES.len())
            .rev()
            .filter(|&at| at != MAP)
            .chain([MAP])
        {
            if ordered[MEASURES[at].panel as usize] {
                let formula = match at {
                    MAP => (row.values[SBP] + 2.0 * row.values[DBP]) / 3.0,
                    HCT => 3.0 * row.values[HGB],
                    _ => 0.0,
                };
                row.values[at] = MEASURES[at].read(habits[at], &strain, formula, dice);
            }
        }
        row
    };
    (1..=illness.hours).map(hour).collect()
}

/// Age, Gender, Unit1, Unit2 and HospAdmTime.
fn admission(illness: &Illness, dice: &mut Dice) -> [f32; 5] {
    let surgical = if dice.chance(0.65) {
        f32::from(illness.surgical)
    } else {
        f32::NAN
    };
    let ward_hours = libm::expf(1.8 + 1.7 * dice.normal()).ceil();
    let medical = if surgical.is_nan() {
        surgical
    } else {
        1.0 - surgical
    };
    [
        illness.person.age,
        illness.person.male.into(),
        medical,
        surgical,
        -ward_hours,
    ]
}

/// Which panels are taken in this hour. Worried clinicians test more, so a test is itself a sign.
fn orders(illness: &Illness, hour: u16, strain: &Strain, dice: &mut Dice) -> [bool; ORDERS.len()] {
    let worry =
        strain.iter().map(|part| part.abs()).sum::<f32>() / 3.0 + if hour <= 2 { 2.0 } else { 0.0 };
    let mut chances =
        ORDERS.map(|(calm, worried)| calm + worried * worry * illness.hospital.testing);
    chances[Ventilator as usize] = if illness.ventilated { 0.25 } else { 0.0 };
    chances.map(|chance| dice.chance(chance))
}
