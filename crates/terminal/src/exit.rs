//! Exit codes, which let a script tell "no" from "not now".

use std::process::ExitCode;

/// Shown at the end of `--help`.
pub const HELP: &str = "\
Exit codes:
  0  done
  1  failed, or what was checked is not valid
  2  the command line is wrong
  3  not done yet, and safe to try again
  4  something is late or blocked, and needs a person";

/// A failure with an exit code of its own. Return it, or attach it to another error as context.
#[derive(Debug, thiserror::Error)]
pub enum Exit {
    /// Code 3.
    #[error("{0}")]
    TryAgain(String),
    /// Code 3, and no error: the command has done its part, and others have yet to do theirs.
    #[error("{0}")]
    Waiting(String),
    /// Code 4.
    #[error("{0}")]
    NeedsAttention(String),
}

/// The code that the process ends with after `error`.
pub fn code(error: &anyhow::Error) -> ExitCode {
    match error.downcast_ref() {
        Some(Exit::TryAgain(_) | Exit::Waiting(_)) => ExitCode::from(3),
        Some(Exit::NeedsAttention(_)) => ExitCode::from(4),
        None if error
            .downcast_ref()
            .is_some_and(tamsin_client::Error::is_transient) =>
        {
            ExitCode::from(3)
        }
        None => ExitCode::FAILURE,
    }
}
