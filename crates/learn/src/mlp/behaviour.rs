//! What this code computes, found by running it. A version number covers only the changes that
//! their authors knew of.

use tamsin_protocol::Digest;
use tamsin_records::Row;

use super::network::{BLOCK, Shape};
use super::{CODE_VERSION, Mlp, Settings};
use crate::{Error, Learner, Members};

const STAYS: u8 = 6;

/// The model spec's own settings could make the trial take any length of time.
const SETTINGS: Settings = Settings {
    width: BLOCK,
    epochs: 1,
    draws_min: 0,
    batch_rows: 16,
    learning_rate: 0.01,
    shrinkage: 0.01,
    hold_out: false,
    trace_held_out: false,
    skip_unmeasured: false,
};

impl Mlp {
    /// A digest of a small network that is trained on made-up stays, and of its risks for them. It
    /// covers the way from a record to a risk: the features, training and serving.
    pub(super) fn behaviour(&self) -> Result<Digest, Error> {
        let small = Self {
            settings: SETTINGS,
            shape: Shape {
                width: SETTINGS.width,
                ..self.shape
            },
            ..self.clone()
        };
        let mut stays = Vec::from_iter((0..STAYS).map(|number| self.features.made_up_stay(number)));
        for row in stays.iter_mut().flatten() {
            row.label = Some(row.hour.is_multiple_of(4));
        }
        let stays: Vec<&[Row]> = stays.iter().map(Vec::as_slice).collect();
        let checkpoint = small.train(small.start([1; 32])?, &stays, [2; 32])?;
        let mut tally = small.tally();
        tally.insert(0, &checkpoint)?;
        let parts = tally.parts([3; 32]);
        let model = small.combiner().combine(&Members::alone(&parts)).model;
        let risks =
            (model.iter()).flat_map(|model| stays.iter().flat_map(|stay| model.risks(stay)));
        let risks = Vec::from_iter(risks.flat_map(f64::to_le_bytes));
        Ok(Digest::of(CODE_VERSION, &[&checkpoint, &risks]))
    }
}
