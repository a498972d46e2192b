//! `ridge`, the default learner: ridge regression from sufficient statistics. Its accuracy does not
//! depend on the layout, and it unlearns a patient by subtraction.
//!
//! An hour's inputs are expanded into a few hundred whole-numbered terms. The model is a weighted
//! least-squares fit of the label on those terms, and all that such a fit needs of the records is
//! the sum, over hours, of the product of every two columns: the Gram matrix, which holds the
//! loss's curvature and its gradient. So a checkpoint is that matrix's lower triangle, in integers.
//! A contribution is a site's sum of checkpoints with noise on top, and the merge adds up the
//! contributions and solves one linear system.

mod basis;
mod checkpoint;
mod contribution;
mod gram;
mod merge;
mod model;
mod settings;
#[cfg(test)]
mod tests;
mod triangle;

use std::sync::Arc;

use pulp::Arch;
use rayon::prelude::*;
use tamsin_protocol::{Digest, ModelSpec};
use tamsin_records::Row;

use self::basis::{Basis, TERM_LIMIT};
use self::gram::{Batch, Kernel};
use self::model::Scorer;
use self::settings::Settings;
use crate::features::Features;
use crate::{Combiner, Error, Learner, Model, Reversible, Run, Seed, Summation, Tally};

pub(crate) const DEFAULT_SETTINGS: &str = include_str!("settings.toml");

/// What the model spec fixes, shared by everything that the learner hands out.
struct Form {
    features: Features,
    basis: Basis,
    settings: Settings,
    /// The widest instructions at hand. They change the speed and never a result.
    arch: Arch,
    kernel: Kernel,
}

impl Form {
    fn new(spec: &ModelSpec) -> Result<Self, Error> {
        let features = Features::parse(&spec.features)?;
        let settings = Settings::parse(&spec.settings)?;
        Ok(Self {
            basis: Basis::new(&features, &settings)?,
            features,
            settings,
            arch: Arch::new(),
            kernel: Kernel::fastest(),
        })
    }

    /// The triangle's columns: the terms, then the label.
    fn side(&self) -> usize {
        self.basis.width() + 1
    }

    /// Adds stays to a checkpoint, or with a `sign` of -1 takes them out.
    fn add(&self, checkpoint: &mut [u8], stays: &[&[Row]], sign: i32) -> Result<(), Error> {
        let (rows, cells) = checkpoint::open(checkpoint, self.side())?;
        let added: i64 = stays
            .iter()
            .map(|stay| i64::from(sign) * stay.len() as i64)
            .sum();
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
            self.features.each(stay, |row, inputs| {
                let septic = row.label == Some(true);
                self.basis.expand(inputs, &mut columns);
                // As large as a column may be, so that noise disturbs the gradient least.
                columns.push(if septic { TERM_LIMIT } else { 0.0 });
                batches[usize::from(septic)].push(&columns, cells);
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
        // This string is hashed into the name of every checkpoint, so it keeps the name that the
        // learner first had.
        let identity = Digest::of("tamsin curvature 1", &[&spec.name().0]);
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
        Box::new(contribution::Sum::new(self.form.clone()))
    }

    fn combiner(&self) -> Box<dyn Combiner> {
        Box::new(merge::Solver::new(self.form.clone()))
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
    let form = Arc::new(Form::new(spec)?);
    let shares = stays
        .par_chunks(stays.len() / rayon::current_num_threads() + 1)
        .map(|stays| {
            let mut checkpoint = checkpoint::empty(form.side());
            form.add(&mut checkpoint, stays, 1).map(|()| checkpoint)
        });
    let mut sum = contribution::Sum::new(form.clone());
    for checkpoint in shares.collect::<Result<Vec<_>, _>>()? {
        sum.insert(0, &checkpoint)?;
    }
    Ok(Arc::new(Scorer {
        fit: merge::fit(&form, sum.triangle(), 0.0)?,
        form,
    }))
}
