//! A pass over one shard's slices, which are cumulative as in SISA: the step that takes in a slice
//! may draw on every slice so far.

use tamsin_protocol::Pseudonym;
use tamsin_records::Row;

use crate::{Error, Reversible, Seed, Stop};

/// How much a [`Summation`] adds before it looks whether it has been stopped.
const STAYS_BETWEEN_CHECKS: usize = 4096;

/// Keeps what it has read of a shard, in the form that its learner trains on, so that no slice is
/// read or featurised twice. It keeps nothing else: a run that resumes from a checkpoint, having
/// only read the slices before, gives the same bits as one that trained them.
pub trait Run: Send {
    /// Takes in the next slice, from the shard's first on. `stays` come in a canonical order and
    /// may be none.
    fn read(&mut self, stays: Vec<Vec<Row>>);

    /// Shows it a stay that is [held out](crate::worth::is_held_out). No member may owe anything to it.
    /// A checkpoint may, so that one which that patient's erasure has retired does not come again.
    fn note_held_out(&mut self, _stay: &[Row]) {}

    /// Says whom the next step draws on, through the slices or through its checkpoint. It changes no
    /// bit, and is for a run that sends them to another process and must answer for that.
    fn attribute(&mut self, _patients: &mut dyn Iterator<Item = Pseudonym>) {}

    /// Lets it train on up to this many of the site's cores. That changes no bit.
    fn use_cores(&mut self, _cores: usize) {}

    /// The checkpoint after the slice that was read last, given the one before it. The work should
    /// be in proportion to that slice alone, so that slicing costs no more than not slicing.
    ///
    /// It gives up promptly once `stop` is requested: erasures may be waiting for that. After any
    /// error the run must be dropped.
    fn train(&mut self, checkpoint: Vec<u8>, seed: Seed, stop: &Stop) -> Result<Vec<u8>, Error>;
}

/// The run of a [`Reversible`] learner, whose checkpoint already has all that the earlier slices
/// can give.
pub struct Summation<L> {
    learner: L,
    newest: Vec<Vec<Row>>,
}

impl<L: Reversible + 'static> Summation<L> {
    /// A run that has read nothing.
    pub fn begin(learner: L) -> Box<dyn Run> {
        let newest = Vec::new();
        Box::new(Self { learner, newest })
    }
}

impl<L: Reversible> Run for Summation<L> {
    fn read(&mut self, stays: Vec<Vec<Row>>) {
        self.newest = stays;
    }

    fn train(&mut self, checkpoint: Vec<u8>, _seed: Seed, stop: &Stop) -> Result<Vec<u8>, Error> {
        let stays: Vec<&[Row]> = self.newest.iter().map(Vec::as_slice).collect();
        // The empty update refuses a malformed checkpoint even if the slice has no stays.
        let checkpoint = self.learner.update(checkpoint, &[], &[])?;
        stays
            .chunks(STAYS_BETWEEN_CHECKS)
            .try_fold(checkpoint, |checkpoint, stays| {
                stop.check()?;
                self.learner.update(checkpoint, &[], stays)
            })
    }
}
