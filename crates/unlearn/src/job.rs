//! Slow work, which the scheduler hands out and whoever runs it brings back.

use std::ops::ControlFlow;

use crate::Error;
use crate::lineage::LineageId;
use crate::sweep::Swept;
use crate::trainer::Made;

type Stage = Box<dyn FnOnce() -> Next + Send>;

/// What a stage of a job leaves to do.
pub(crate) enum Next {
    Stage(Stage),
    Done(Box<Outcome>),
}

pub(crate) enum Outcome {
    Trained {
        lineage: LineageId,
        shard: u32,
        made: Result<Made, Error>,
    },
    Swept(Swept),
}

impl From<Outcome> for Next {
    fn from(outcome: Outcome) -> Self {
        Self::Done(Box::new(outcome))
    }
}

/// Training or disk work. It comes in stages, so that a simulation can let anything happen between
/// them.
pub struct Job {
    /// What to call its thread.
    pub name: &'static str,
    /// Whether it is long enough that it should give way to predictions.
    pub bulk: bool,
    stage: Stage,
}

/// A job's result, for [`Scheduler::finish`](crate::Scheduler::finish).
pub struct Finished(pub(crate) Box<Outcome>);

impl Job {
    pub(crate) fn new(
        name: &'static str,
        bulk: bool,
        stage: impl FnOnce() -> Next + Send + 'static,
    ) -> Self {
        Self {
            name,
            bulk,
            stage: Box::new(stage),
        }
    }

    pub(crate) fn then(stage: impl FnOnce() -> Next + Send + 'static) -> Next {
        Next::Stage(Box::new(stage))
    }

    /// Runs the next stage.
    pub fn advance(self) -> ControlFlow<Finished, Self> {
        match (self.stage)() {
            Next::Stage(stage) => ControlFlow::Continue(Self { stage, ..self }),
            Next::Done(outcome) => ControlFlow::Break(Finished(outcome)),
        }
    }

    /// Runs all that is left.
    pub fn run(self) -> Finished {
        match self.advance() {
            ControlFlow::Continue(rest) => rest.run(),
            ControlFlow::Break(finished) => finished,
        }
    }
}
