//! Why a site will not do something. No text here ever holds an id or a measurement.

use std::io;
use std::path::PathBuf;

use tamsin_protocol::{Answer, LinkRefusal, Pseudonym, Reply};

/// Why a request was refused.
#[derive(Clone, Debug, PartialEq, Eq, thiserror::Error)]
pub enum Error {
    /// It is safe to try again.
    #[error("{reason}")]
    Unavailable {
        /// What stands in the way.
        reason: String,
    },
    /// The ledger has no such thing.
    #[error("there is no such thing")]
    NotFound,
    /// The erasure has no certificate yet.
    #[error("the erasure is not complete yet")]
    NotComplete,
    /// The site has no say in the federation any more.
    #[error("this hospital was removed from the federation")]
    Removed,
    /// An id names an unknown system, or breaks the form of its system.
    #[error("row {}: {rule}", row + 1)]
    Identifier {
        /// Its index in the list of ids, from 0. The message counts from 1.
        row: usize,
        /// The rule that it breaks.
        rule: String,
    },
    /// A stay is neither stored nor erased at this site.
    #[error(
        "row {}: this hospital has no such stay, so nothing was erased; give the patient's id and the \
         encounter's id exactly as they were loaded, at the hospital that loaded them",
        row + 1
    )]
    UnknownStay {
        /// Its index in the list of stays, from 0. The message counts from 1.
        row: usize,
    },
    /// A stay that is gone with its patient, if it was ever stored.
    #[error(
        "row {}: the erasure of this whole patient has been requested already, which covers all their \
         stays, so nothing more was requested",
        row + 1
    )]
    StayOfErasedPatient {
        /// Its index in the list of stays, from 0. The message counts from 1.
        row: usize,
    },
    /// A list of identifiers cannot be linked, or unlinked.
    #[error("row {}: {refusal}", row + 1)]
    Link {
        /// Which list, counted from zero.
        row: usize,
        /// Why not.
        refusal: LinkRefusal,
    },
    /// It passes a limit, which the text names.
    #[error("{0}")]
    TooMuch(String),
    /// Records came under some of these numbers, which may be a stranger's although they are erased.
    #[error(
        "this number was erased only because it was on an erased patient's chart, and the records \
         under it may be somebody else's. If they are the erased patient's, ask for the erasure of \
         the number. Otherwise load them under your hospital's own id"
    )]
    Unclaimed(Vec<Pseudonym>),
    /// It is against the rules.
    #[error("{0}")]
    Invalid(String),
}

impl Error {
    /// A refusal that is safe to retry.
    pub fn unavailable(reason: impl Into<String>) -> Self {
        Self::Unavailable {
            reason: reason.into(),
        }
    }

    /// Whether the hub withheld its reply because too few keepers have saved what it reports.
    pub fn is_for_want_of_keepers(&self) -> bool {
        *self == Reply::unkept().into()
    }

    pub(crate) fn stopping() -> Self {
        Self::unavailable("the site is stopping")
    }
}

/// For a reply other than the one hoped for.
impl From<Reply> for Error {
    fn from(reply: Reply) -> Self {
        match reply {
            Reply::Unavailable(reason) => Self::Unavailable { reason },
            Reply::LinkRefused(row, refusal) => Self::Link { row, refusal },
            Reply::Removed => Self::Removed,
            Reply::Unclaimed(numbers) => Self::Unclaimed(numbers),
            Reply::Forbidden(reason) => Self::Invalid(reason),
            _ => Self::unavailable("the hub's reply does not fit the request"),
        }
    }
}

/// For an answer other than the one hoped for.
impl From<Answer> for Error {
    fn from(answer: Answer) -> Self {
        Reply::Answer(answer).into()
    }
}

impl From<tamsin_unlearn::Error> for Error {
    fn from(error: tamsin_unlearn::Error) -> Self {
        Self::unavailable(error.to_string())
    }
}

/// Why a site cannot start.
#[derive(Debug, thiserror::Error)]
pub enum StartError {
    /// Its records cannot be opened.
    #[error(transparent)]
    Records(#[from] tamsin_unlearn::Error),
    /// Its recovery log cannot be opened.
    #[error("cannot use {0}: {1}")]
    RecoveryLog(PathBuf, io::Error),
    /// It cannot tell which workers may still have patients.
    #[error("cannot read the notes in data/workers: {0}")]
    Workers(io::Error),
    /// The system refused it a thread.
    #[error("cannot start a thread: {0}")]
    Thread(#[from] io::Error),
    /// The system refused it randomness.
    #[error("cannot draw a random number: {0}")]
    Random(getrandom::Error),
}
