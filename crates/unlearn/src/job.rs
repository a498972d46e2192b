//! Slow work, which the scheduler hands out and whoever runs it brings back.

use std::ops::ControlFlow;

type Stage<T> = Box<dyn FnOnce() -> Next<T> + Send>;

/// What a stage of a job leaves to do.
pub(crate) enum Next<T> {
    Stage(Stage<T>),
    Done(T),
}

impl<T: 'static> Next<T> {
    pub fn stage(stage: impl FnOnce() -> Self + Send + 'static) -> Self {
        Self::Stage(Box::new(stage))
    }

    fn map<U: 'static>(self, wrap: fn(T) -> U) -> Next<U> {
        match self {
            Self::Stage(stage) => Next::stage(move || stage().map(wrap)),
            Self::Done(outcome) => Next::Done(wrap(outcome)),
        }
    }
}

/// Work that yields a `T`. It comes in stages, so that a simulation can let anything happen between
/// them.
pub struct StagedJob<T> {
    /// What to call its thread.
    pub name: &'static str,
    /// Whether it is long enough that it should give way to predictions.
    pub bulk: bool,
    stage: Stage<T>,
}

impl<T: 'static> StagedJob<T> {
    pub(crate) fn new(
        name: &'static str,
        bulk: bool,
        stage: impl FnOnce() -> Next<T> + Send + 'static,
    ) -> Self {
        Self {
            name,
            bulk,
            stage: Box::new(stage),
        }
    }

    pub(crate) fn map<U: 'static>(self, wrap: fn(T) -> U) -> StagedJob<U> {
        StagedJob::new(self.name, self.bulk, move || (self.stage)().map(wrap))
    }

    /// Runs the next stage.
    pub fn advance(self) -> ControlFlow<T, Self> {
        match (self.stage)() {
            Next::Stage(stage) => ControlFlow::Continue(Self { stage, ..self }),
            Next::Done(outcome) => ControlFlow::Break(outcome),
        }
    }

    /// Runs all that is left.
    pub fn run(self) -> T {
        match self.advance() {
            ControlFlow::Continue(rest) => rest.run(),
            ControlFlow::Break(outcome) => outcome,
        }
    }
}
