//! Signing in to the console through the hospital's OpenID Connect provider.
//!
//! `/console/sign-in` begins an `attempt` and sends the browser to the `provider`, which sends it
//! back to `/console/callback`. The `claims` of the ID token then open one of the `sessions`, and
//! from there on its `cookie` stands in for an access token.

mod attempt;
mod claims;
mod cookie;
mod failure;
mod id_token;
mod provider;
mod sessions;

use std::sync::Arc;

use attempt::Attempt;
use axum::extract::{Query, State};
use axum::http::header::{CACHE_CONTROL, REFERRER_POLICY};
use axum::http::{HeaderMap, HeaderValue, StatusCode, Uri};
use axum::response::{AppendHeaders, IntoResponse, Redirect, Response};
use axum::routing::{get, post};
use axum::{Json, Router, middleware};
use cookie::Cookie;
use failure::Failure;
use percent_encoding::percent_decode;
use provider::Provider;
use reqwest::Url;
use serde::Deserialize;
use serde_json::{Value, json};
use sessions::Sessions;
use tamsin_node::access::Caller;
use tamsin_node::{Oidc, SiteConfig, clock};
use tamsin_office::{Action, Event, Office};
use tamsin_protocol::Digest;

use crate::error::Error;
use crate::problem::{Refusal, Result};

pub struct SignIn {
    provider: Provider,
    /// Where a sign-in begins. Its cookie must be set for the host that the provider returns to.
    start: Url,
    /// See [`Attempt`].
    key: Digest,
    sessions: Sessions,
    office: Office,
    attempt_cookie: Cookie,
    session_cookie: Cookie,
}

impl SignIn {
    pub fn new(config: &SiteConfig, settings: &Oidc, office: Office) -> Result<Self, Error> {
        let address = |path| {
            let site = Url::parse(settings.site_url.as_ref().unwrap_or(&config.url));
            (site.and_then(|site| site.join(path)).ok())
                .filter(|url| url.scheme() == "https")
                .ok_or_else(|| Error::Oidc("its site_url must be an https URL".into()))
        };
        let callback = address("/console/callback")?;
        Ok(Self {
            provider: Provider::new(settings, &config.folder, callback).map_err(Error::Oidc)?,
            start: address("/console/sign-in")?,
            key: attempt::random(),
            sessions: Sessions::default(),
            office,
            attempt_cookie: Cookie::attempt(config.id),
            session_cookie: Cookie::session(config.id),
        })
    }

    /// The person whose console sent a request. A browser's tabs share their cookie, so a tab that shows
    /// one person is signed out once another has signed in beside it.
    pub fn check(&self, headers: &HeaderMap) -> Result<Arc<Caller>> {
        let secret = (self.session_cookie.read(headers)).ok_or(Refusal::Unauthenticated)?;
        if !is_from_console(headers) {
            return Err(Refusal::CrossSite);
        }
        let shown = headers.get("tamsin-person").map(HeaderValue::as_bytes);
        let is_shown = |person: &Arc<Caller>| {
            shown.is_none_or(|name| percent_decode(name).eq(person.name.bytes()))
        };
        let person = self.sessions.find(secret).filter(is_shown);
        person.ok_or(Refusal::SignedOut)
    }

    async fn identify(&self, headers: &HeaderMap, uri: &Uri) -> Result<Caller, Failure> {
        let Query(Callback { state, code, error }) =
            Query::try_from_uri(uri).or(Err(Failure::NotBegun))?;
        let code = code.ok_or_else(|| Failure::of_error_code(error.as_deref()))?;
        let attempt = (self.attempt_cookie.read(headers))
            .and_then(|seed| Attempt::resume(&self.key, seed, &state, clock::wall_ms()))
            .ok_or(Failure::NotBegun)?;
        let claims = (self.provider).redeem(&attempt, code).await?;
        claims::person(&claims, &self.provider.settings)
    }

    /// Sends the browser back to the sign-in page, which says why.
    fn refuse(&self, failure: &Failure) -> Redirect {
        let mut who = None;
        match failure {
            Failure::Unreachable(cause) | Failure::Unconfirmed(cause) => {
                tracing::warn!(cause, "{failure}")
            }
            Failure::NoRole(person) => who = Some(person.as_str()),
            Failure::NotBegun | Failure::Declined => {}
        }
        self.office.refused(who, &format!("sign-in: {failure}"));
        Redirect::to(&format!("/console/?refused={}", failure.code()))
    }
}

/// A page elsewhere can make a browser send the cookie. To add our header it needs a CORS
/// preflight, which the site never grants; and should a proxy in front grant it, the browser still
/// says where the request came from. Reads are checked too, since they enter the audit trail.
fn is_from_console(headers: &HeaderMap) -> bool {
    let origin = headers.get("sec-fetch-site");
    headers.contains_key("tamsin-console") && origin.is_none_or(|origin| origin == "same-origin")
}

/// What the provider sends the browser back with. It has no code if the provider declined.
#[derive(Deserialize)]
struct Callback {
    /// Some providers leave it out when they decline.
    #[serde(default)]
    state: String,
    code: Option<String>,
    error: Option<String>,
}

/// These are for browsers, and so are not in the OpenAPI document.
pub fn routes(sign_in: Option<Arc<SignIn>>) -> Router {
    let mut router = Router::new()
        .route("/console/provider", get(describe))
        .with_state(sign_in.clone());
    if let Some(sign_in) = sign_in {
        let flow = Router::new()
            .route("/console/sign-in", get(begin))
            .route("/console/callback", get(finish))
            .route("/console/sign-out", post(sign_out));
        router = router.merge(flow.with_state(sign_in));
    }
    let private = [
        (CACHE_CONTROL, "no-store"),
        (REFERRER_POLICY, "no-referrer"),
    ];
    router.route_layer(middleware::map_response(move |response: Response| {
        std::future::ready((private.clone(), response))
    }))
}

/// Tells the console where a sign-in begins, if anywhere, and whether this browser has a session.
async fn describe(State(site): State<Option<Arc<SignIn>>>, headers: HeaderMap) -> Json<Value> {
    Json(json!({
        "sign_in": site.as_ref().map(|site| site.start.as_str()),
        "signed_in": site.as_ref().is_some_and(|site| site.check(&headers).is_ok()),
    }))
}

async fn begin(State(site): State<Arc<SignIn>>) -> Response {
    let attempt = Attempt::begin(&site.key, clock::wall_ms());
    match site.provider.page(&attempt).await {
        Ok(page) => {
            let cookie = site.attempt_cookie.set(attempt.seed(), attempt::LIFETIME);
            ([cookie], Redirect::to(page.as_str())).into_response()
        }
        Err(failure) => site.refuse(&failure).into_response(),
    }
}

async fn finish(State(site): State<Arc<SignIn>>, headers: HeaderMap, uri: Uri) -> Response {
    let person = match site.identify(&headers, &uri).await {
        Ok(person) => person,
        Err(failure) => return site.refuse(&failure).into_response(),
    };
    let known_as = person.display_name.as_ref().unwrap_or(&person.name);
    let event = Event {
        display_name: person.display_name.clone(),
        ..Event::new(Action::SignedIn, &person.name)
    };
    site.office
        .note(event.detail(&format!("through the identity provider, as {known_as}")));
    // Whoever used this browser before is signed out by it.
    if let Some(earlier) = site.session_cookie.read(&headers) {
        site.sessions.close(earlier);
    }
    let (secret, lifetime) = (
        site.sessions.open(person),
        site.provider.settings.session_lifetime,
    );
    let cookies = [
        site.attempt_cookie.clear(),
        site.session_cookie.set(&secret, lifetime),
    ];
    (AppendHeaders(cookies), Redirect::to("/console/")).into_response()
}

async fn sign_out(State(site): State<Arc<SignIn>>, headers: HeaderMap) -> Result<Response> {
    let person = site.check(&headers)?;
    if let Some(secret) = site.session_cookie.read(&headers) {
        site.sessions.close(secret);
    }
    site.office
        .note(Event::new(Action::SignedOut, &person.name));
    Ok((StatusCode::NO_CONTENT, [site.session_cookie.clear()]).into_response())
}
