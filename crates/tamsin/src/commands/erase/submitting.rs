//! Sending one request to erase, and saying no more of a failure than is known.

use anyhow::{Context, Result};
use tamsin_client::{Error, retry_change};

use crate::exit::Exit;
use crate::target::PATIENCE;

const UNKNOWN: &str = "not all erasures were confirmed, but they may have been carried out all the \
    same; run this again, which is safe";

/// What a site has made of a request.
pub enum Submitted<T> {
    /// With its reply.
    Accepted(T),
    /// With the id of the draft.
    Draft(String),
}

/// Calls `send` until its outcome is known. So many erasures of the same list were accepted `earlier`.
pub async fn submit<T, F>(earlier: usize, send: impl Fn() -> F) -> Result<Submitted<T>>
where
    F: Future<Output = Result<T, Error>>,
{
    let error = match retry_change(PATIENCE, send).await {
        Ok(reply) => return Ok(Submitted::Accepted(reply)),
        Err(error) => error,
    };
    if let Some(draft) = error.draft() {
        Ok(Submitted::Draft(draft.into()))
    } else if matches!(error, Error::RepeatRefused(_)) {
        Err(error).context("not all erasures were confirmed; it is safe to run this again")
    } else if error.is_outcome_unknown() {
        Err(error).context(Exit::TryAgain(UNKNOWN.into()))
    } else if earlier == 0 {
        Err(error).context("no erasure was accepted")
    } else {
        Err(error).context(format!("only {earlier} erasures were accepted"))
    }
}
