//! The site's side of the authorization code flow.
//!
//! The provider's metadata and keys are fetched for each sign-in, and at no other time. People sign
//! in seldom, and so a key that is rotated or withdrawn takes effect at once, with no cache to go
//! stale, and nothing else that the site does can come to wait for the provider.

use std::io;
use std::path::Path;
use std::sync::OnceLock;
use std::time::Duration;

use axum::http;
use futures_util::future::BoxFuture;
use http_body_util::{BodyExt, Limited};
use itertools::Itertools;
use openidconnect::core::{
    CoreAuthenticationFlow, CoreClient, CoreClientAuthMethod, CoreProviderMetadata,
};
use openidconnect::{
    AsyncHttpClient, AuthType, AuthorizationCode, ClientId, ClientSecret, CsrfToken,
    EndpointMaybeSet, EndpointNotSet, EndpointSet, HttpRequest, HttpResponse, IssuerUrl, Nonce,
    PkceCodeChallenge, PkceCodeVerifier, RedirectUrl, RequestTokenError, Scope,
};
use reqwest::Url;
use serde_json::{Map, Value};
use tamsin_node::Oidc;
use tokio::sync::Semaphore;
use tokio::time::timeout;

use super::attempt::Attempt;
use super::failure::Failure;
use super::id_token::{self, Expected};
use crate::outbound::{self, causes};

/// What the site or the library needs of the provider's metadata and of its set of keys.
const DISCOVERED_FIELDS: [&str; 9] = [
    "issuer",
    "authorization_endpoint",
    "token_endpoint",
    "jwks_uri",
    "response_types_supported",
    "subject_types_supported",
    "id_token_signing_alg_values_supported",
    "token_endpoint_auth_methods_supported",
    "keys",
];
/// The same of its reply to a code.
const EXCHANGED_FIELDS: [&str; 4] = ["access_token", "token_type", "error", "error_description"];

/// Anybody can make the site call its provider, so the calls are few at a time and small.
const CALLS_MAX: usize = 16;
const REPLY_BYTES_MAX: usize = 1 << 20;
const TURN_PATIENCE: Duration = Duration::from_secs(5);

/// A client as discovery leaves it: sure of where to send the browser, and perhaps of more.
type Client = CoreClient<
    EndpointSet,
    EndpointNotSet,
    EndpointNotSet,
    EndpointNotSet,
    EndpointMaybeSet,
    EndpointMaybeSet,
>;

pub struct Provider {
    pub settings: Oidc,
    issuer: IssuerUrl,
    secret: Option<ClientSecret>,
    callback: RedirectUrl,
    http: reqwest::Client,
    calls: Semaphore,
}

impl Provider {
    /// Checks the settings and reads their files. It does not call the provider.
    pub fn new(settings: &Oidc, folder: &Path, callback: Url) -> Result<Self, String> {
        let issuer = (IssuerUrl::new(settings.issuer.clone()).ok())
            .filter(|issuer| outbound::is_private_enough(issuer.url()))
            .ok_or("its issuer must be https, or http to this machine")?;
        let read_secret = |file: &Path| match std::fs::read_to_string(folder.join(file)) {
            Ok(text) => Ok(ClientSecret::new(text.trim().into())),
            Err(error) => Err(format!("{}: {error}", folder.join(file).display())),
        };
        Ok(Self {
            settings: settings.clone(),
            secret: settings
                .client_secret
                .as_deref()
                .map(read_secret)
                .transpose()?,
            callback: RedirectUrl::from_url(callback),
            http: outbound::client(issuer.url(), folder, settings.ca.as_deref())?,
            calls: Semaphore::new(CALLS_MAX),
            issuer,
        })
    }

    /// The provider's page for this attempt.
    pub async fn page(&self, attempt: &Attempt<'_>) -> Result<Url, Failure> {
        let client = self.client(self.discover().await?);
        let (state, nonce) = (CsrfToken::new(attempt.state()), Nonce::new(attempt.nonce()));
        let verifier = PkceCodeVerifier::new(attempt.verifier());
        let mut request = client
            .authorize_url(
                CoreAuthenticationFlow::AuthorizationCode,
                || state,
                || nonce,
            )
            .add_scopes(self.settings.scopes.iter().cloned().map(Scope::new))
            .set_pkce_challenge(PkceCodeChallenge::from_code_verifier_sha256(&verifier));
        if let Some(prompt) = &self.settings.prompt {
            request = request.add_extra_param("prompt", prompt);
        }
        Some(request.url().0)
            .filter(outbound::is_private_enough)
            .ok_or_else(|| Failure::Unreachable("its sign-in page is not https".into()))
    }

    /// Trades the code that the browser brought back for the verified claims of an ID token.
    pub async fn redeem(&self, attempt: &Attempt<'_>, code: String) -> Result<Value, Failure> {
        let metadata = self.discover().await?;
        let exchange = Exchange {
            provider: self,
            id_token: OnceLock::new(),
        };
        self.client(metadata.clone())
            .exchange_code(AuthorizationCode::new(code))
            .map_err(|error| Failure::Unreachable(causes(&error)))?
            .set_pkce_verifier(PkceCodeVerifier::new(attempt.verifier()))
            .request_async(&exchange)
            .await
            .map_err(|error| match error {
                RequestTokenError::Request(error) => Failure::Unreachable(causes(&error)),
                error => Failure::Unconfirmed(causes(&error)),
            })?;
        let token = (exchange.id_token.get())
            .ok_or_else(|| Failure::Unconfirmed("it sent no ID token".into()))?;
        let expected = Expected {
            provider: &metadata,
            client_id: &self.settings.client_id,
            secret: self.secret.as_ref(),
            nonce: Nonce::new(attempt.nonce()),
        };
        id_token::verify(token, &expected).map_err(Failure::Unconfirmed)
    }

    async fn discover(&self) -> Result<CoreProviderMetadata, Failure> {
        CoreProviderMetadata::discover_async(self.issuer.clone(), self)
            .await
            .map_err(|error| Failure::Unreachable(causes(&error)))
    }

    fn client(&self, metadata: CoreProviderMetadata) -> Client {
        let takes_basic = (metadata.token_endpoint_auth_methods_supported())
            .is_none_or(|methods| methods.contains(&CoreClientAuthMethod::ClientSecretBasic));
        let id = ClientId::new(self.settings.client_id.clone());
        let client = CoreClient::from_provider_metadata(metadata, id, self.secret.clone())
            .set_redirect_uri(self.callback.clone());
        if takes_basic {
            client
        } else {
            client.set_auth_type(AuthType::RequestBody)
        }
    }

    async fn send(&self, request: HttpRequest) -> io::Result<HttpResponse> {
        let request = reqwest::Request::try_from(request).map_err(io::Error::other)?;
        // The metadata names the other addresses, and the client secret goes to one of them.
        if !outbound::is_private_enough(request.url()) {
            return Err(io::Error::other(format!("{} is not https", request.url())));
        }
        let _turn = timeout(TURN_PATIENCE, self.calls.acquire()).await?;
        let response = self.http.execute(request).await.map_err(io::Error::other)?;
        if response.status().is_server_error() {
            let (url, status) = (response.url(), response.status());
            return Err(io::Error::other(format!("{url} answered {status}")));
        }
        let (head, body) = http::Response::from(response).into_parts();
        let body = Limited::new(body, REPLY_BYTES_MAX).collect().await;
        let body = body.map_err(io::Error::other)?.to_bytes();
        Ok(HttpResponse::from_parts(head, body.into()))
    }
}

impl<'a> AsyncHttpClient<'a> for Provider {
    type Error = io::Error;
    type Future = BoxFuture<'a, io::Result<HttpResponse>>;

    fn call(&'a self, request: HttpRequest) -> Self::Future {
        Box::pin(async {
            let reply = self.send(request).await?;
            Ok(showing_only(&DISCOVERED_FIELDS, reply, |fields| {
                if let Some(Value::Array(keys)) = fields.get_mut("keys") {
                    *keys = keys.drain(..).unique_by(Value::to_string).collect();
                }
            }))
        })
    }
}

/// The library refuses a whole reply for one field in a form that it does not expect. So it is shown
/// only the `used` fields, after `look` has had all of them.
fn showing_only(
    used: &[&str],
    reply: HttpResponse,
    look: impl FnOnce(&mut Map<String, Value>),
) -> HttpResponse {
    reply.map(|body| match serde_json::from_slice(&body) {
        Ok(Value::Object(mut fields)) => {
            look(&mut fields);
            fields.retain(|name, _| used.contains(&name.as_str()));
            Value::Object(fields).to_string().into_bytes()
        }
        _ => body,
    })
}

/// The call that redeems a code. It keeps the ID token from the library, for [`id_token`] to judge.
struct Exchange<'a> {
    provider: &'a Provider,
    id_token: OnceLock<String>,
}

impl<'a> AsyncHttpClient<'a> for Exchange<'_> {
    type Error = io::Error;
    type Future = BoxFuture<'a, io::Result<HttpResponse>>;

    fn call(&'a self, request: HttpRequest) -> Self::Future {
        Box::pin(async {
            let reply = self.provider.send(request).await?;
            Ok(showing_only(&EXCHANGED_FIELDS, reply, |fields| {
                if let Some(Value::String(token)) = fields.remove("id_token") {
                    _ = self.id_token.set(token);
                }
            }))
        })
    }
}
