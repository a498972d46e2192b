//! What can go wrong in an engine.

/// Why the engine could not do as asked. The text never holds an id or a measurement.
#[derive(Debug, thiserror::Error)]
pub enum Error {
    /// The record store or its disk failed.
    #[error(transparent)]
    Store(#[from] tamsin_store::Error),
    /// Records were replaced, erased or found damaged while they were being read.
    #[error("records changed or were found damaged while they were read")]
    RecordsGone,
    /// A checkpoint's file is missing or does not match its digest.
    #[error("a checkpoint is lost or damaged, and will be recomputed")]
    CheckpointLost,
    /// The learner failed.
    #[error(transparent)]
    Learner(#[from] tamsin_learn::Error),
    /// Corrections arrive faster than they are trained.
    #[error("too many corrections are waiting to be trained; try again shortly")]
    Busy,
}
