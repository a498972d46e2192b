//! Adds up the contributions and solves once for the weights.

use std::collections::HashMap;
use std::sync::Arc;

use tamsin_protocol::{Digest, Part};

use super::basis::{ONE, TERM_LIMIT};
use super::contribution::{self, NoisySum};
use super::model::{Fit, Scorer};
use super::{Form, triangle};
use crate::{Combined, Combiner, Error, Members};

/// Noise of deviation σ moves the eigenvalues of a matrix of side n by up to 2σ√n. The ridge grows
/// by this many times that.
const NOISE_MARGIN: f64 = 1.3;
/// A prior: this much weight of septic hours and of others is added, so that a few records or none
/// still give a probability.
const PRIOR_WEIGHT: f64 = 25.0;
/// Honest contributions solve at once. For others the ridge is raised until they do.
const ATTEMPTS: u32 = 16;
const RIDGE_STEP: f64 = 8.0;

/// Keeps the exact sum of the last contributions merged, so that a merge reads only those that
/// changed.
pub(super) struct Solver {
    form: Arc<Form>,
    /// Each part in `sum`, and how many sites sent it.
    summed: HashMap<Digest, (Part, i64)>,
    sum: Vec<i64>,
}

impl Solver {
    pub fn new(form: Arc<Form>) -> Self {
        Self {
            summed: HashMap::new(),
            sum: vec![0; triangle::cells(form.side())],
            form,
        }
    }

    /// Makes `sum` that of these contributions, which have all been read once.
    fn update(&mut self, parts: &[&Part]) -> Result<(), Error> {
        let mut wanted = HashMap::new();
        for &part in parts {
            wanted.entry(part.digest()).or_insert((part.clone(), 0)).1 += 1;
        }
        let mut changes = wanted.clone();
        for (digest, (part, times)) in std::mem::replace(&mut self.summed, wanted) {
            changes.entry(digest).or_insert((part, 0)).1 -= times;
        }
        for (part, times) in changes.into_values().filter(|(_, times)| *times != 0) {
            for (sum, cell) in self
                .sum
                .iter_mut()
                .zip(NoisySum::read(&self.form, &[part])?.cells())
            {
                *sum = sum.wrapping_add(cell.wrapping_mul(times));
            }
        }
        Ok(())
    }
}

impl Solver {
    fn solve(&mut self, mut parts: Vec<&Part>) -> Result<Fit, Error> {
        parts.sort_by_key(|part| part.digest());
        let mut variance = 0.0;
        for &part in &parts {
            let noisy = NoisySum::read(&self.form, std::slice::from_ref(part))?;
            variance += noisy.variance(&self.form);
        }
        self.update(&parts)?;
        fit(&self.form, &self.sum, variance.sqrt())
    }
}

impl Combiner for Solver {
    fn combine(&mut self, members: &Members) -> Combined {
        let mut parts: Vec<&Part> = members.own.iter().flat_map(|own| &own.shared).collect();
        let mut refused = Vec::new();
        for (place, &theirs) in members.others.iter().enumerate() {
            match theirs {
                [] => {}
                [known] if self.summed.contains_key(&known.digest()) => parts.push(known),
                _ => match contribution::check(&self.form, theirs) {
                    Ok(()) => parts.extend(theirs),
                    Err(error) => refused.push((place, error)),
                },
            }
        }
        let (form, is_empty) = (self.form.clone(), parts.is_empty());
        let fit = self.solve(parts).ok().filter(|_| !is_empty);
        Combined {
            model: fit.map(|fit| Arc::new(Scorer { form, fit }) as _),
            refused,
        }
    }
}

/// Weighted ridge regression of the label, less its mean, on the terms.
pub(super) fn fit(form: &Form, sum: &[i64], noise_deviation: f64) -> Result<Fit, Error> {
    let width = form.basis.width();
    let (curvature, labels) = sum.split_at(triangle::cells(width));
    let unit = f64::from(ONE * ONE);
    let septic = |term: usize| labels[term] as f64 / f64::from(ONE * TERM_LIMIT);
    let all = |term: usize| curvature[triangle::cells(term)] as f64 / unit;

    let weight = all(0).max(0.0) + 2.0 * PRIOR_WEIGHT;
    let base = (septic(0).min(all(0)).max(0.0) + PRIOR_WEIGHT) / weight;
    let gradient: Vec<f64> = (0..width)
        .map(|term| septic(term) - base * all(term))
        .collect();

    let mut ridge =
        form.settings.ridge + NOISE_MARGIN * 2.0 * noise_deviation / unit * (width as f64).sqrt();
    for _ in 0..ATTEMPTS {
        let mut matrix: Vec<f64> = curvature.iter().map(|cell| *cell as f64 / unit).collect();
        (0..width).for_each(|term| matrix[triangle::diagonal(term)] += ridge);
        if let Some(weights) = triangle::solve(form.arch, matrix, &gradient) {
            // wᵀHw, from (H + ridge)w = gradient.
            let explained: f64 = weights
                .iter()
                .zip(&gradient)
                .map(|(w, g)| w * (g - ridge * w))
                .sum();
            let fit = Fit {
                base,
                spread: (explained.max(0.0) / weight).sqrt(),
                weights,
            };
            if fit.is_sane() {
                return Ok(fit);
            }
        }
        ridge *= RIDGE_STEP;
    }
    Err(Error::Malformed(
        "contributions: their sum has no solution".into(),
    ))
}
