//! Why somebody was not signed in.

/// The console is told only the [`Failure::code`], and has its own words for each. So no link can
/// put a stranger's text on the sign-in page.
#[derive(Debug, thiserror::Error)]
pub enum Failure {
    /// With the cause, for the operator's log.
    #[error("the identity provider cannot be reached")]
    Unreachable(String),
    #[error("the sign-in was not begun in this browser, or too long ago")]
    NotBegun,
    #[error("the identity provider declined the sign-in")]
    Declined,
    /// With the cause, for the operator's log.
    #[error("the identity provider did not confirm the sign-in")]
    Unconfirmed(String),
    /// With the person, who is known by then.
    #[error("the person has no role for the console")]
    NoRole(String),
}

impl Failure {
    /// What the provider means by sending the browser back with this `error` (RFC 6749, 4.1.2.1).
    /// Anybody can make such a link, so only the standard's own words reach the log.
    pub fn of_error_code(error: Option<&str>) -> Self {
        match error {
            Some(code @ ("server_error" | "temporarily_unavailable")) => {
                Self::Unreachable(format!("it answered {code}"))
            }
            Some(
                code @ ("invalid_request"
                | "invalid_scope"
                | "unauthorized_client"
                | "unsupported_response_type"),
            ) => Self::Unconfirmed(format!("it answered {code}")),
            _ => Self::Declined,
        }
    }

    pub fn code(&self) -> &'static str {
        match self {
            Self::Unreachable(_) => "unreachable",
            Self::NotBegun => "not-begun",
            Self::Declined => "declined",
            Self::Unconfirmed(_) => "unconfirmed",
            Self::NoRole(_) => "no-role",
        }
    }
}
