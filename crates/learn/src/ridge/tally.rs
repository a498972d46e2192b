//! A site's running sum of its shards' checkpoints. It never leaves the site.

use std::sync::Arc;

use tamsin_protocol::Parts;

use super::basis::ONE;
use super::fit::Fit;
use super::{Form, checkpoint, triangle};
use crate::blend::SepsisSeen;
use crate::{Error, Seed, Tally};

pub(super) struct Sum {
    form: Arc<Form>,
    /// The count of records, followed by the triangle.
    sums: Vec<i64>,
}

impl Sum {
    pub fn new(form: Arc<Form>) -> Self {
        Self {
            sums: vec![0; 1 + triangle::cells(form.side())],
            form,
        }
    }

    fn apply(&mut self, checkpoint: &[u8], with: impl Fn(i64, i64) -> i64) -> Result<(), Error> {
        let cells = checkpoint::sums(checkpoint, self.form.side())?;
        for (sum, cell) in self.sums.iter_mut().zip(cells) {
            *sum = with(*sum, i64::from_le_bytes(*cell));
        }
        Ok(())
    }
}

impl Tally for Sum {
    fn insert(&mut self, _shard: u32, checkpoint: &[u8]) -> Result<(), Error> {
        self.apply(checkpoint, i64::wrapping_add)
    }

    fn remove(&mut self, _shard: u32, checkpoint: &[u8]) -> Result<(), Error> {
        self.apply(checkpoint, i64::wrapping_sub)
    }

    fn records(&self) -> Option<u64> {
        Some(self.sums[0].cast_unsigned())
    }

    fn sepsis_seen(&self) -> Option<SepsisSeen> {
        let label = self.form.basis.width();
        let of_one_hour = (ONE * ONE) as u64 * u64::from(self.form.settings.septic_weight);
        Some(SepsisSeen {
            hours: self.records()?,
            septic_hours: self.sums[1 + triangle::cell(label, label)].cast_unsigned() / of_one_hour,
        })
    }

    fn parts(&self, noise: Seed) -> Parts {
        let records = self.sums[0].cast_unsigned();
        if records == 0 {
            return Parts::default();
        }
        let fit = Fit::new(&self.form, records, &self.sums[1..]);
        Parts {
            shared: vec![fit.noisy(noise).write()],
            home: vec![fit.exact().write()],
        }
    }
}
