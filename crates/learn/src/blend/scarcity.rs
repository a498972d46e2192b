//! What members count for if their hospital has seen little sepsis, as when its labels lag.
//!
//! Such members give everybody far too low a risk. If they have seen a few dozen septic patients they still
//! rank patients well, so their level is corrected and their share stays. With fewer they have no standing.
//! journal/decisions/members-that-saw-little-sepsis.md has the measurements.

use tamsin_protocol::roughly;

/// Sepsis is rare at a hospital where fewer than one hour in this many is septic. That is half the usual rate.
const RARE_FROM_ONE_IN: u64 = 100;

/// About thirty septic patients. Members that serve alone need so many for their full standing.
const HOURS_ENOUGH: u64 = 256;

/// The parts of that at which the standing begins to rise, and is full.
const RISING_BETWEEN: [f64; 2] = [0.25, 0.75];

/// Members' log-odds fall by this many times the logarithm of the rarity: once because they learn the lower
/// rate, and half as much again because they learn their few septic patients by heart.
const FALL: f64 = 1.5;

/// How much a hospital's base has learned from.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct SepsisSeen {
    /// Its labelled hours that have a measurement.
    pub hours: u64,
    /// Those of them that are septic.
    pub septic_hours: u64,
}

/// What a hospital that has seen little sepsis says of that. One that has seen enough says nothing.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Scarcity {
    /// How many septic hours it has, [roughly], and [`HOURS_ENOUGH`] at most.
    septic_hours: u16,
    /// One hour in about so many is septic. It is [`RARE_FROM_ONE_IN`] at least.
    one_in: u16,
}

impl Scarcity {
    /// A few septic hours at the usual rate matter only to members that serve alone. Shared ones count for
    /// as little in the vote as their hospital is small.
    pub fn of(seen: SepsisSeen, are_shared: bool) -> Option<Self> {
        let one_in = match seen.hours.checked_div(seen.septic_hours) {
            Some(one_in) => roughly(one_in.min(u16::MAX.into())).max(RARE_FROM_ONE_IN),
            None => u16::MAX.into(),
        };
        let has_few = !are_shared && seen.septic_hours < HOURS_ENOUGH;
        (seen.hours > 0 && (one_in > RARE_FROM_ONE_IN || has_few)).then_some(Self {
            septic_hours: roughly(seen.septic_hours.min(HOURS_ENOUGH)) as u16,
            one_in: one_in as u16,
        })
    }

    pub(super) fn to_bytes(self) -> [u8; 4] {
        let [[a, b], [c, d]] = [self.septic_hours, self.one_in].map(u16::to_le_bytes);
        [a, b, c, d]
    }

    pub(super) fn from_bytes([a, b, c, d]: [u8; 4]) -> Self {
        Self {
            septic_hours: u16::from_le_bytes([a, b]),
            one_in: u16::from_le_bytes([c, d]),
        }
    }
}

/// What one hospital's members count for, by the sepsis that it has seen.
#[derive(Clone, Copy, Debug, PartialEq)]
pub(super) struct Credit {
    /// The part of their standing that they keep. At zero they are left out.
    pub standing: f64,
    /// Their hospital's rate of sepsis, as a part of the least that is not rare. They keep that part of their vote.
    pub rate: f64,
}

impl Credit {
    const FULL: Self = Self {
        standing: 1.0,
        rate: 1.0,
    };

    /// For each of the hospitals that have a base in the version. Members lose standing only to a base
    /// that has seen more, so each hospital is measured against the one that has seen the most.
    pub fn of_all(all: &[Option<Scarcity>], are_shared: bool) -> Vec<Self> {
        let hours = |it: &Option<Scarcity>| it.map_or(HOURS_ENOUGH, |it| it.septic_hours.into());
        let most = all.iter().map(hours).max().unwrap_or(0).min(HOURS_ENOUGH);
        let credit = |scarcity: &Option<Scarcity>| {
            let Some(it) = scarcity.filter(|_| most > 0) else {
                return Self::FULL;
            };
            let ([low, high], seen) = (RISING_BETWEEN, f64::from(it.septic_hours) / most as f64);
            Self {
                standing: match are_shared {
                    true => f64::from(it.septic_hours > 0),
                    false => ((seen - low) / (high - low)).clamp(0.0, 1.0),
                },
                rate: (RARE_FROM_ONE_IN as f64 / f64::from(it.one_in)).min(1.0),
            }
        };
        all.iter().map(credit).collect()
    }

    /// The part of their vote that they keep.
    pub fn vote(self) -> f64 {
        self.rate * f64::from(self.standing > 0.0)
    }
}

/// What to add to the log-odds of the members of these hospitals, each of which has so many records in service.
pub(super) fn correction(hospitals: impl Iterator<Item = (u64, Credit)>) -> f64 {
    // Integers give the same sums at every hospital, whichever is its own.
    let (mut votes, mut rates) = (0_u128, 0_u128);
    let fixed = |share: f64| (share * f64::from(1 << 20)) as u128;
    for (records, credit) in hospitals {
        let vote = u128::from(records) * fixed(credit.vote());
        votes += vote * fixed(1.0);
        rates += vote * fixed(credit.rate);
    }
    match rates {
        0 => 0.0,
        _ => FALL * libm::log(votes as f64 / rates as f64),
    }
}
