//! What can go wrong in a learner.

/// Why a learner could not do as asked. The text never holds a measurement.
#[derive(Clone, Debug, thiserror::Error)]
pub enum Error {
    /// The model spec names no known learner, or its features or settings are wrong.
    #[error("bad model spec: {0}")]
    ModelSpec(String),
    /// A checkpoint, contribution or model is malformed, not finite or absurdly large.
    #[error("malformed {0}")]
    Malformed(String),
    /// A member costs more than is left of its hospital's budget.
    #[error("over budget: {0}")]
    OverBudget(#[from] tamsin_protocol::Overrun),
    /// A member is well formed, but cannot be run or does not give its learner's own risks.
    #[error("{0}")]
    Unservable(String),
    /// A member has another [`Make`](crate::ensemble::Make) than this site's learner.
    #[error(
        "its members come from a release of Tamsin that computes otherwise; upgrade whichever site \
         runs the older one"
    )]
    OtherMake,
    /// A member's hospital has too few septic hours for it to have a standing.
    #[error("its hospital has too few septic hours; check that the labels arrive there")]
    TooLittleSepsis,
    /// Training failed and may be tried again.
    #[error("training failed: {0}")]
    Training(String),
    /// A worker's hardware is of another kind than the site's checkpoints come from, so it would
    /// give other bits through nobody's fault.
    #[error("unlike hardware: {0}")]
    UnlikeHardware(String),
    /// Whoever asked for the training has stopped it.
    #[error("training was stopped")]
    Stopped,
}
