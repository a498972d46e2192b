//! What a worker exports: an ONNX model, and the risks that the learner itself gives for a *probe*.
//!
//! A site serves the model only if its own runtime gives the same risks. The probe is made up, so
//! the risks are a function of the model and owe nothing more to any patient. They travel with the
//! member and are compared whenever it is loaded, so no checkpoint depends on the verdict.

use tamsin_learn::features::{Features, INPUT_LIMIT};

/// How many different hours the probe has. A sequence model takes them as stays of one window each.
pub const PROBE_ROWS: usize = 128;

/// Two runtimes that add in another order differ by less than this in log-odds.
const LOG_ODDS_TOLERANCE: f32 = 4e-4;
/// A sigmoid that is approximated is off by less than this near 0 and 1.
const ROUNDING: f32 = 1e-6;

/// A risk below this counts as 0. Trees that have seen no septic hour give 1e-15 to every patient.
const RISK_MIN: f32 = 1e-12;

/// The second half of the probe is the last four hours of each of these many made-up stays.
const STAYS: u8 = 16;
const STAY_ROWS: usize = 4;

/// How many of the probe's risks must show that the export has the learner's own log-odds.
const TELLING_ROWS_MIN: usize = 4;

/// The reason for a missing model may come from another hospital, and is shown in the status.
const REASON_BYTES_MAX: usize = 400;

/// The probe's rows, one after another: extreme inputs, and then plausible ones. A model that
/// standardises its inputs may give nothing but 0 and 1 for the extreme ones.
pub fn probe(features: &Features) -> Vec<f32> {
    let width = features.width();
    let mut rows = extreme_rows(PROBE_ROWS - usize::from(STAYS) * STAY_ROWS, width);
    for number in 0..STAYS {
        let inputs = features.all(&features.made_up_stay(number));
        rows.extend(&inputs[inputs.len() - STAY_ROWS * width..]);
    }
    rows
}

/// The first row is normal throughout. The others stray from normal by ever more, up to the limit
/// of an input, and half of them have many unknown inputs.
fn extreme_rows(count: usize, width: usize) -> Vec<f32> {
    let input = |index: usize| {
        let row = index / width;
        let mixed = (index as u64 + 1).wrapping_mul(0x9e37_79b9_7f4a_7c15);
        let [.., chance, size] = (mixed ^ (mixed >> 32))
            .wrapping_mul(mixed | 1)
            .to_le_bytes();
        let is_unknown = row == 0 || (row % 2 == 1 && chance < 160);
        let reach = [0.5, 1.0, 2.0, INPUT_LIMIT][row / 2 % 4];
        if is_unknown {
            0.0
        } else {
            reach * f32::from(size.cast_signed()) / 128.0
        }
    };
    (0..count * width).map(input).collect()
}

/// The probe for a model with this `window`. It reaches every position of the window, by repeating
/// all rows but the first as often as that takes.
pub fn probe_for(window: usize, features: &Features) -> Vec<f32> {
    let (rows, width) = (probe(features), features.width());
    let endless = rows.iter().chain(rows[width..].iter().cycle());
    endless
        .take(PROBE_ROWS.max(window) * width)
        .copied()
        .collect()
}

/// A view of the bytes that `export.py` makes: these fields in order, little-endian.
pub struct Export<'a> {
    /// How many hours the model takes at once.
    pub window: usize,
    /// What one run makes and takes, as the worker found by running it. Only this site's own
    /// workers are believed, so only of members that stay at home.
    pub run_bytes: u64,
    pub operations: u64,
    own_risks: &'a [[u8; 4]],
    pub onnx: &'a [u8],
}

impl<'a> Export<'a> {
    /// Why the worker gave no model, if it gave none. It then sends a window of 0, and this text.
    pub fn withheld(bytes: &[u8]) -> Option<String> {
        let reason = bytes.strip_prefix(&0_u32.to_le_bytes())?.iter();
        let printable = reason.filter(|byte| (b' '..=b'~').contains(byte));
        Some(
            printable
                .take(REASON_BYTES_MAX)
                .map(|&byte| char::from(byte))
                .collect(),
        )
    }

    pub fn read(bytes: &'a [u8]) -> Result<Self, String> {
        if let Some(reason) = Self::withheld(bytes) {
            return Err(reason);
        }
        let read = || {
            let (window, rest) = bytes.split_first_chunk()?;
            let (run_bytes, rest) = rest.split_first_chunk()?;
            let (operations, rest) = rest.split_first_chunk()?;
            let window = u32::from_le_bytes(*window) as usize;
            let risk_bytes = PROBE_ROWS.max(window) * size_of::<f32>();
            let (own_risks, onnx) = rest.split_at_checked(risk_bytes)?;
            Some(Self {
                window,
                run_bytes: u64::from_le_bytes(*run_bytes),
                operations: u64::from_le_bytes(*operations),
                own_risks: own_risks.as_chunks().0,
                onnx,
            })
        };
        read().ok_or_else(|| "it lacks the learner's own risks".into())
    }

    /// Whether the learner itself gives next to no risk for every row of the probe.
    pub fn has_no_opinion(&self) -> bool {
        let mut own_risks = self.own_risks.iter().copied().map(f32::from_le_bytes);
        own_risks.all(|risk| (0.0..ROUNDING).contains(&risk))
    }

    /// Refuses a model whose `outputs` for the whole probe prove nothing. Any two models agree to
    /// within [`ROUNDING`] where both give about 0 or about 1.
    ///
    /// A float keeps its precision near 0. So a very low risk still counts, if it is matched to
    /// within a twentieth of itself.
    pub fn require_telling(&self, outputs: &[f32]) -> Result<(), String> {
        let own_risks = self.own_risks.iter().copied().map(f32::from_le_bytes);
        let is_telling = |&(served, own): &(&f32, f32)| {
            (RISK_MIN..1.0 - 20.0 * ROUNDING).contains(&own) && (served - own).abs() <= own / 20.0
        };
        match outputs.iter().zip(own_risks).filter(is_telling).count() {
            TELLING_ROWS_MIN.. => Ok(()),
            _ => Err(
                "it gives a risk of 0 or 1 for nearly all of the probe, so its export cannot be \
                 checked. Was it trained on no septic hour, or too few? Is it always certain, as \
                 naive Bayes and a single tree with pure leaves are? Or is an input that never \
                 varied in training divided by its spread?"
                    .into(),
            ),
        }
    }

    /// Refuses a model that gives these `outputs` for the probe's rows from `first` on, unless they
    /// are the learner's own.
    pub fn require_own_risks(&self, first: usize, outputs: &[f32]) -> Result<(), String> {
        let own_risks = self.own_risks[first..]
            .iter()
            .copied()
            .map(f32::from_le_bytes);
        for (&served, own) in outputs.iter().zip(own_risks) {
            if ![served, own].iter().all(|risk| (0.0..=1.0).contains(risk)) {
                return Err("a weight is not finite, or its output is not a probability".into());
            }
            if (served - own).abs() > ROUNDING + LOG_ODDS_TOLERANCE * own * (1.0 - own) {
                return Err(format!(
                    "its export gives a risk of {served:.6} where the learner's own `predict` \
                     gives {own:.6}. If it stops early, export the model that `predict` uses, and not a \
                     booster that has the later rounds too"
                ));
            }
        }
        Ok(())
    }
}
