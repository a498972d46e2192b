//! Why a call failed, and trying again when that is safe.

use std::hash::{BuildHasher, RandomState};
use std::path::PathBuf;
use std::sync::atomic::{AtomicBool, Ordering};
use std::time::{Duration, Instant};

use crate::shapes::Problem;

/// Why a call failed.
#[derive(Debug, thiserror::Error)]
pub enum Error {
    /// The site answered with an error.
    #[error("{site} answered {}: {}", problem.status, problem.detail)]
    Refused {
        /// The site's name.
        site: String,
        /// What it said.
        problem: Box<Problem>,
    },
    /// The site refused a change that was sent again after a try of unknown outcome. See [`retry_change`].
    #[error(
        "an earlier try may have been carried out, wholly or in part; when it was repeated, {0}"
    )]
    RepeatRefused(Box<Error>),
    /// No whole answer came. The request may or may not have been carried out; every route is safe
    /// to repeat.
    #[error("no answer from {site} ({reason}); is it running, and is this its address?")]
    Unreachable {
        /// The site's name.
        site: String,
        /// The innermost cause.
        reason: String,
        /// False if no connection was made, so that this try has done nothing.
        may_have_arrived: bool,
    },
    /// The answer is not what this release expects.
    #[error("cannot understand the answer of {site}: {reason}")]
    Garbled {
        /// The site's name.
        site: String,
        /// What is wrong with it.
        reason: String,
    },
    /// A certificate or token cannot be read.
    #[error("cannot read {0}: {1}")]
    Read(PathBuf, std::io::Error),
    /// An address, certificate or token is malformed.
    #[error("{0}")]
    Setup(String),
}

impl Error {
    /// What the site said, if it answered with an error.
    pub fn problem(&self) -> Option<&Problem> {
        match self {
            Self::Refused { problem, .. } => Some(problem),
            Self::RepeatRefused(refusal) => refusal.problem(),
            _ => None,
        }
    }

    /// The HTTP status of that error.
    pub fn status(&self) -> Option<u16> {
        Some(self.problem()?.status)
    }

    /// The draft that a list became, if that is why it was not accepted.
    pub fn draft(&self) -> Option<&str> {
        self.problem()?.draft.as_deref()
    }

    /// Whether the request may have been carried out although the call failed.
    pub fn is_outcome_unknown(&self) -> bool {
        self.is_transient() || matches!(self, Self::Garbled { .. } | Self::RepeatRefused(_))
    }

    /// Whether the same call may succeed later. A site's only such status is 503. The others come from
    /// a gateway in front of it, which may have passed the request on.
    pub fn is_transient(&self) -> bool {
        matches!(self, Self::Unreachable { .. }) || self.status() >= Some(500)
    }
}

/// Repeats `call` while it fails transiently, for up to `patience`.
///
/// Pauses grow and are random, so that clients who were refused together do not come back together.
pub async fn retry<T, F>(patience: Duration, mut call: impl FnMut() -> F) -> Result<T, Error>
where
    F: Future<Output = Result<T, Error>>,
{
    let started = Instant::now();
    loop {
        match call().await {
            Err(error) if error.is_transient() && started.elapsed() < patience => {
                let pause = (started.elapsed() / 4)
                    .clamp(Duration::from_millis(20), Duration::from_secs(2));
                let percent = 50 + RandomState::new().hash_one(()) as u32 % 100;
                tokio::time::sleep(pause * percent / 100).await;
            }
            outcome => return outcome,
        }
    }
}

/// [`retry`] for a call that changes something. A refusal speaks only of its own try, so after a try of
/// unknown outcome it becomes [`Error::RepeatRefused`].
pub async fn retry_change<T, F>(patience: Duration, mut call: impl FnMut() -> F) -> Result<T, Error>
where
    F: Future<Output = Result<T, Error>>,
{
    let is_in_doubt = &AtomicBool::new(false);
    let watched_call = || {
        let reply = call();
        async move {
            reply.await.inspect_err(|error| {
                let is_unsent = matches!(
                    error,
                    Error::Unreachable {
                        may_have_arrived: false,
                        ..
                    }
                );
                is_in_doubt.fetch_or(error.is_transient() && !is_unsent, Ordering::Relaxed);
            })
        }
    };
    match retry(patience, watched_call).await {
        Err(error) if is_in_doubt.load(Ordering::Relaxed) && !error.is_outcome_unknown() => {
            Err(Error::RepeatRefused(Box::new(error)))
        }
        outcome => outcome,
    }
}
