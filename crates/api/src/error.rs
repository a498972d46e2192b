//! Failures at start. A request that is refused gets a `problem` instead.

use std::net::SocketAddr;

use tamsin_fhir::MappingError;

/// Why a node cannot serve HTTP.
#[derive(Debug, thiserror::Error)]
pub enum Error {
    /// Its port is taken.
    #[error(
        "cannot listen on {0}: {1}; stop what uses that port, or change `listen` under [https]"
    )]
    Listen(SocketAddr, std::io::Error),
    /// The further columns in its `trust.json` are wrong.
    #[error(transparent)]
    Columns(#[from] tamsin_records::DeclarationError),
    /// Its `fhir.toml` is wrong.
    #[error(transparent)]
    Mapping(#[from] MappingError),
    /// The system refused it a thread.
    #[error("cannot start a thread: {0}")]
    Thread(std::io::Error),
    /// Its `[oidc]` settings are wrong.
    #[error("cannot use the identity provider: {0}")]
    Oidc(String),
    /// Its `[webhook]` settings are wrong.
    #[error("cannot use the webhook: {0}")]
    Webhook(String),
}
