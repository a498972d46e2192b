//! `ridge`, the default learner: ridge regression from sufficient statistics. Its accuracy does not
//! depend on the layout, and it unlearns a patient by subtraction.
//!
//! An hour's inputs are expanded into a few hundred whole-numbered terms. The model is a weighted
//! least-squares fit of the label on those terms, and all that such a fit needs of the records is
//! the sum, over hours, of the product of every two columns: the Gram matrix, which holds the
//! loss's curvature and its gradient. So a checkpoint is that matrix's lower triangle, in integers.
//!
//! The matrix never leaves its hospital, which solves it for a member: one weight for each term.
//! The exact member stays at home, and a noisy one is shared. Each hospital serves a weighted
//! consensus of its own exact member and the others' noisy ones.

mod basis;
mod checkpoint;
mod combine;
mod fit;
mod gram;
mod inspector;
mod member;
mod model;
mod settings;
mod tally;
#[cfg(test)]
mod tests;
mod triangle;

use std::sync::Arc;

use pulp::Arch;
use rayon::prelude::*;
use tamsin_protocol::{Digest, ModelSpec, Part};
use tamsin_records::Row;

use self::basis::{Basis, ONE};
use self::gram::{Batch, Kernel};
pub use self::inspector::Inspector;
pub use self::member::Member;
use self::model::Scorer;
use self::settings::Settings;
pub use self::settings::narrowed_to;
use crate::ensemble::BASE_RATE;
use crate::features::{Direction, Features};
use crate::vectors::vectorised;
use crate::{Combiner, Error, Learner, Model, Reversible, Run, Seed, Summation, Tally};

pub(crate) const DEFAULT_SETTINGS: &str = include_str!("settings.toml");

/// What the model spec fixes, shared by everything that the learner hands out.
struct Form {
    features: Features,
    basis: Basis,
    settings: Settings,
    /// The terms that may have a weight, in the order of the solve: those with a direction last.
    order: Vec<usize>,
    /// The terms that tell when and how often things were measured.
    habits: Vec<usize>,
    /// The widest instructions at hand. They change the speed and never a result.
    arch: Arch,
    kernel: Kernel,
}

impl Form {
    fn new(spec: &ModelSpec) -> Result<Self, Error> {
        let features = Features::parse(&spec.features)?;
        let settings = Settings::parse(&spec.settings)?;
        let basis = Basis::new(&features, &settings)?;
        let directions = basis.directions();
        let mut order: Vec<_> = (0..basis.width()).collect();
        order.retain(|term| directions[*term] != Direction::Level);
        order.sort_by_key(|term| directions[*term] != Direction::Free);
        Ok(Self {
            order,
            // The inputs' own terms follow the constant.
            habits: features.habits().map(|input| 1 + input).collect(),
            basis,
            features,
            settings,
            arch: Arch::new(),
            kernel: Kernel::fastest(),
        })
    }

    /// The form for all records in one place.
    fn pooled(spec: &ModelSpec) -> Result<Self, Error> {
        let mut form = Self::new(spec)?;
        form.settings.hospitals = 1;
        Ok(form)
    }

    /// The score of a model that has learned nothing: the usual rate, with septic hours weighted.
    fn base(&self) -> f64 {
        let septic = BASE_RATE * f64::from(self.settings.septic_weight);
        septic / (septic + 1.0 - BASE_RATE)
    }

    /// The triangle's columns: the terms, then the label.
    fn side(&self) -> usize {
        self.basis.width() + 1
    }

    /// Adds stays to a checkpoint, or with a `sign` of -1 takes them out.
    fn add(&self, checkpoint: &mut [u8], stays: &[&[Row]], sign: i32) -> Result<(), Error> {
        let (rows, cells) = checkpoint::open(checkpoint, self.side())?;
        let examples = stays
            .iter()
            .copied()
            .flatten()
            .filter(|row| row.is_measured());
        let added = i64::from(sign) * examples.count() as i64;
        let total = u64::from_le_bytes(*rows).checked_add_signed(added);
        *rows = total
            .ok_or(Error::Malformed(
                "checkpoint: it never held these records".into(),
            ))?
            .to_le_bytes();

        let weights = [1, i32::from(self.settings.septic_weight)];
        let mut batches = weights.map(|weight| Batch::new(self.kernel, self.side(), sign * weight));
        let mut columns = Vec::with_capacity(self.side());
        for stay in stays {
            self.features.each_example(stay, |row, inputs| {
                let septic = row.label == Some(true);
                self.basis.expand(self.arch, inputs, &mut columns);
                columns.push(if septic { ONE } else { 0.0 });
                vectorised(
                    self.arch,
                    #[inline(always)]
                    || {
                        batches[usize::from(septic)].push(&columns, cells);
                    },
                );
            });
        }
        batches.iter_mut().for_each(|batch| batch.flush(cells));
        Ok(())
    }
}

#[derive(Clone)]
pub(crate) struct Ridge {
    identity: Digest,
    form: Arc<Form>,
}

impl Ridge {
    pub(crate) fn new(spec: &ModelSpec) -> Result<Self, Error> {
        let identity = Digest::of("tamsin ridge 3", &[&spec.name().0]);
        Ok(Self {
            identity,
            form: Arc::new(Form::new(spec)?),
        })
    }
}

impl Learner for Ridge {
    fn identity(&self) -> Digest {
        self.identity
    }

    fn start(&self, _seed: Seed) -> Result<Vec<u8>, Error> {
        Ok(checkpoint::empty(self.form.side()))
    }

    fn run(&self, _slices: u32) -> Box<dyn Run> {
        Summation::begin(self.clone())
    }

    fn reversible(&self) -> Option<&dyn Reversible> {
        Some(self)
    }

    fn tally(&self) -> Box<dyn Tally> {
        Box::new(tally::Sum::new(self.form.clone()))
    }

    fn combiner(&self) -> Box<dyn Combiner> {
        Box::new(combine::Weigher(self.form.clone()))
    }

    fn hides_from(&self) -> Option<u64> {
        let settings = &self.form.settings;
        (settings.noise > 0.0).then_some(settings.full_noise_from)
    }
}

impl Reversible for Ridge {
    fn update(
        &self,
        mut checkpoint: Vec<u8>,
        removed: &[&[Row]],
        added: &[&[Row]],
    ) -> Result<Vec<u8>, Error> {
        self.form.add(&mut checkpoint, removed, -1)?;
        self.form.add(&mut checkpoint, added, 1)?;
        Ok(checkpoint)
    }
}

/// The yardstick for a federation: the exact minimum of the same loss on all `stays` in one place,
/// with no shards and no noise.
pub fn pooled(spec: &ModelSpec, stays: &[&[Row]]) -> Result<Arc<dyn Model>, Error> {
    let form = Arc::new(Form::pooled(spec)?);
    let member = Member::read(&form, &[pooled_member(spec, stays)?])?;
    Ok(Arc::new(Scorer::new(form, &[vec![(1.0, &member)]])))
}

/// The one member of the [`pooled`] model.
pub fn pooled_member(spec: &ModelSpec, stays: &[&[Row]]) -> Result<Part, Error> {
    let form = Arc::new(Form::pooled(spec)?);
    let shares = stays
        .par_chunks(stays.len() / rayon::current_num_threads() + 1)
        .map(|stays| {
            let mut checkpoint = checkpoint::empty(form.side());
            form.add(&mut checkpoint, stays, 1).map(|()| checkpoint)
        });
    let mut sum = tally::Sum::new(form.clone());
    for checkpoint in shares.collect::<Result<Vec<_>, _>>()? {
        sum.insert(0, &checkpoint)?;
    }
    let member = sum.parts(Seed::default()).home.pop();
    member.ok_or_else(|| Error::Training("there are no records to train on".into()))
}
