//! Every refusal, and the one place where it becomes `application/problem+json` (RFC 9457).

use std::time::SystemTime;

use axum::http::header::{CONTENT_LENGTH, CONTENT_TYPE, RETRY_AFTER, WWW_AUTHENTICATE};
use axum::http::{HeaderValue, StatusCode};
use axum::response::{IntoResponse, Response};
use axum::{Extension, Json};
use tamsin_client::shapes::{BODY_BYTES_MAX, Problem};
use tamsin_node::access::BadToken;
use tamsin_records::Column;

pub const MEDIA_TYPE: &str = "application/problem+json";

/// Why a request was refused. No text here may quote a patient's id or a measurement.
#[derive(Debug, thiserror::Error)]
pub enum Refusal {
    #[error("{0}")]
    Malformed(String),
    #[error(
        "send `Authorization: Bearer TOKEN` with a token of this site; `tamsin token` makes one"
    )]
    Unauthenticated,
    #[error("the token {name} expired at {}; `tamsin token` makes a new one", humantime::format_rfc3339_seconds(*.at))]
    Expired { name: String, at: SystemTime },
    #[error("the session has ended; sign in again")]
    SignedOut,
    #[error("a session works only from the console's own pages")]
    CrossSite,
    #[error("this route needs the role {0}")]
    Forbidden(String),
    #[error(
        "row {row} has an id of another hospital, and the role load may name only this hospital's ids \
         and shared numbers; links between hospitals need a token with the role index"
    )]
    AnotherHospitalsId { row: u64 },
    #[error("there is no such route; /openapi.json lists them")]
    NoRoute,
    #[error("no such {0} is known")]
    Unknown(&'static str),
    #[error("this route does not take that method")]
    WrongMethod,
    #[error("the body did not arrive in time")]
    TooSlow,
    #[error("{0}")]
    NotPrefetched(&'static str),
    #[error("the body may have at most {} MiB; send it in parts", BODY_BYTES_MAX >> 20)]
    TooLarge,
    #[error("{0}")]
    TooMuch(String),
    #[error("the body must be {0}, and not compressed")]
    WrongMediaType(&'static str),
    #[error("{0}")]
    Invalid(String),
    #[error("row {row}, column {}: {rule}", Column::Patient)]
    PatientCell { row: u64, rule: String },
    #[error(transparent)]
    Records(#[from] tamsin_records::Error),
    #[error(
        "this site has too many requests of this kind in hand; nothing was done, so try again \
         shortly"
    )]
    Overloaded,
    #[error(
        "this site has too little memory to spare for a request of this size; nothing was done, so \
         send it in smaller parts, or try again later"
    )]
    ShortOfMemory,
    #[error("the reply could not be finished: {0}")]
    Unfinished(String),
    #[error(
        "this request needs about {} MiB of memory, which is more than the site has to spare; nothing \
         was done, so try again later or give the site more memory",
        .0 >> 20
    )]
    NeedsMemory(usize),
    #[error(
        "the audit trail keeps every look-up, so the role audit may look up about two million patients \
         a day; nothing was done, so try again in an hour"
    )]
    LookedUpTooMuch,
    #[error(
        "NOTHING WAS ERASED OR REQUESTED: that is more patients than one person may erase here, so \
         the list waits as draft {0} until another person approves it"
    )]
    ApprovalRequired(String, tamsin_office::ListId),
    #[error(
        "nothing was erased or cancelled: links make draft {0} a different list from the one that you \
         were shown; look at the draft again, and decide it with its `review`"
    )]
    DraftChanged(String),
    #[error("nothing was done, because somebody else has decided this draft meanwhile")]
    DraftDecided,
    #[error(transparent)]
    Office(#[from] tamsin_office::Error),
    #[error(transparent)]
    Site(#[from] tamsin_site::Error),
}

pub type Result<T, E = Refusal> = std::result::Result<T, E>;

/// For a hub's answer other than the one hoped for.
impl From<tamsin_protocol::Answer> for Refusal {
    fn from(answer: tamsin_protocol::Answer) -> Self {
        Self::Site(answer.into())
    }
}

impl From<BadToken> for Refusal {
    fn from(token: BadToken) -> Self {
        match token {
            BadToken::Unknown => Self::Unauthenticated,
            BadToken::Expired { name, at } => Self::Expired { name, at },
        }
    }
}

impl Refusal {
    /// The status, and the last part of the problem's type.
    fn classify(&self) -> (StatusCode, &'static str) {
        use tamsin_office::Error as Office;
        use tamsin_protocol::LinkRefusal;
        use tamsin_records::Error as Records;
        use tamsin_site::Error as Site;
        match self {
            Self::Malformed(_) | Self::Records(Records::Json { .. }) => {
                (StatusCode::BAD_REQUEST, "malformed")
            }
            Self::Unauthenticated => (StatusCode::UNAUTHORIZED, "unauthenticated"),
            Self::Expired { .. } => (StatusCode::UNAUTHORIZED, "expired"),
            Self::SignedOut => (StatusCode::UNAUTHORIZED, "signed-out"),
            Self::CrossSite => (StatusCode::FORBIDDEN, "cross-site"),
            Self::Forbidden(_) => (StatusCode::FORBIDDEN, "forbidden"),
            Self::AnotherHospitalsId { .. } => (StatusCode::FORBIDDEN, "another-hospital"),
            Self::Site(Site::Removed) => (StatusCode::FORBIDDEN, "removed"),
            Self::NoRoute => (StatusCode::NOT_FOUND, "no-route"),
            Self::Unknown(_) | Self::Site(Site::NotFound) | Self::Office(Office::UnknownDraft) => {
                (StatusCode::NOT_FOUND, "unknown")
            }
            Self::Site(Site::UnknownStay { .. } | Site::StayOfErasedPatient { .. }) => {
                (StatusCode::UNPROCESSABLE_ENTITY, "unknown-stay")
            }
            Self::WrongMethod => (StatusCode::METHOD_NOT_ALLOWED, "wrong-method"),
            Self::TooSlow => (StatusCode::REQUEST_TIMEOUT, "too-slow"),
            Self::Site(Site::NotComplete) => (StatusCode::CONFLICT, "not-complete"),
            Self::Site(Site::Link { refusal, .. }) => match refusal {
                LinkRefusal::Erased => (StatusCode::CONFLICT, "erased"),
                LinkRefusal::Decided => (StatusCode::CONFLICT, "draft-decided"),
                LinkRefusal::TooMany | LinkRefusal::TooManyLists => {
                    (StatusCode::UNPROCESSABLE_ENTITY, "too-many-identifiers")
                }
            },
            Self::NotPrefetched(_) => (StatusCode::PRECONDITION_FAILED, "not-prefetched"),
            Self::TooLarge
            | Self::TooMuch(_)
            | Self::Site(Site::TooMuch(_))
            | Self::Records(Records::TooLarge | Records::StayTooLong) => {
                (StatusCode::PAYLOAD_TOO_LARGE, "too-large")
            }
            Self::WrongMediaType(_) => (StatusCode::UNSUPPORTED_MEDIA_TYPE, "wrong-media-type"),
            Self::Invalid(_) | Self::Records(_) | Self::Site(Site::Invalid(_)) => {
                (StatusCode::UNPROCESSABLE_ENTITY, "invalid")
            }
            Self::PatientCell { .. } | Self::Site(Site::Identifier { .. } | Site::Unclaimed(_)) => {
                (StatusCode::UNPROCESSABLE_ENTITY, "bad-identifier")
            }
            Self::ApprovalRequired(..) => (StatusCode::CONFLICT, "approval-required"),
            Self::Office(Office::OwnDraft | Office::OwnDates) => {
                (StatusCode::FORBIDDEN, "own-draft")
            }
            Self::DraftChanged(_) => (StatusCode::CONFLICT, "draft-changed"),
            Self::DraftDecided
            | Self::Office(
                Office::Approved
                | Office::Cancelled
                | Office::InDoubt
                | Office::Spent
                | Office::NotDue,
            ) => (StatusCode::CONFLICT, "draft-decided"),
            Self::Overloaded
            | Self::ShortOfMemory
            | Self::NeedsMemory(_)
            | Self::LookedUpTooMuch
            | Self::Office(Office::TooManyDrafts) => {
                (StatusCode::SERVICE_UNAVAILABLE, "overloaded")
            }
            Self::Site(Site::Unavailable { .. })
            | Self::Office(Office::Disk(_))
            | Self::Unfinished(_) => (StatusCode::SERVICE_UNAVAILABLE, "unavailable"),
        }
    }

    /// Whether the same request may succeed later.
    pub fn is_transient(&self) -> bool {
        self.classify().0 == StatusCode::SERVICE_UNAVAILABLE
    }

    pub fn into_problem(self) -> Problem {
        let (status, kind) = self.classify();
        let (row, column) = match &self {
            Self::Records(error) => (error.row(), error.column().map(String::from)),
            Self::Site(
                tamsin_site::Error::Identifier { row, .. }
                | tamsin_site::Error::Link { row, .. }
                | tamsin_site::Error::UnknownStay { row }
                | tamsin_site::Error::StayOfErasedPatient { row },
            ) => (Some(*row as u64 + 1), None),
            Self::PatientCell { row, .. } => (Some(*row), Some(Column::Patient.to_string())),
            Self::AnotherHospitalsId { row } => (Some(*row), None),
            _ => (None, None),
        };
        let (draft, list) = match &self {
            Self::ApprovalRequired(draft, list) => (Some(draft.clone()), Some(list.to_string())),
            _ => (None, None),
        };
        Problem {
            kind: format!("urn:tamsin:problem:{kind}"),
            title: status.canonical_reason().unwrap_or_default().into(),
            status: status.as_u16(),
            detail: self.to_string(),
            row,
            column,
            draft,
            list,
        }
    }
}

/// Marks a reply whose request may have got some way before it failed.
#[derive(Clone)]
struct Unconfirmed(Problem);

/// For a route that changes something: has a `response` that confirms nothing say what that means.
pub fn admit_unknown_outcome(mut response: Response) -> Response {
    if let Some(Unconfirmed(mut problem)) = response.extensions_mut().remove() {
        problem.detail += ". After a 503 a request may have been carried out all the same, and it is \
                           safe to send it again";
        response.headers_mut().remove(CONTENT_LENGTH);
        *response.body_mut() = Json(problem).into_response().into_body();
    }
    response
}

impl IntoResponse for Refusal {
    fn into_response(self) -> Response {
        let (status, kind) = self.classify();
        let problem = self.into_problem();
        let unconfirmed = (kind == "unavailable").then(|| Extension(Unconfirmed(problem.clone())));
        let mut response = (
            status,
            [(CONTENT_TYPE, MEDIA_TYPE)],
            unconfirmed,
            Json(problem),
        )
            .into_response();
        let headers = response.headers_mut();
        match status {
            StatusCode::UNAUTHORIZED => {
                headers.insert(WWW_AUTHENTICATE, HeaderValue::from_static("Bearer"))
            }
            StatusCode::SERVICE_UNAVAILABLE => {
                headers.insert(RETRY_AFTER, HeaderValue::from_static("1"))
            }
            _ => None,
        };
        response
    }
}
