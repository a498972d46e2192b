//! The receiver of a webhook: how a delivery is signed, and what its answer means. Both follow
//! Standard Webhooks.

use std::path::Path;
use std::time::{Duration, SystemTime};

use base64::prelude::{BASE64_STANDARD, Engine};
use hmac::{Hmac, Mac};
use itertools::Itertools;
use reqwest::header::RETRY_AFTER;
use reqwest::{Response, StatusCode, Url};
use sha2::Sha256;
use tamsin_client::shapes::Timestamp;
use tamsin_node::Webhook;

use crate::error::Error;
use crate::outbound;

const SECRET_BYTES_MIN: usize = 24;
/// A mistaken `Retry-After` must not hide a deadline.
const WAIT_MAX: Duration = Duration::from_secs(3600);

/// Why a delivery was not taken.
#[derive(Debug, thiserror::Error)]
pub enum NotTaken {
    #[error("the receiver answered 413 to a notice of {0} bytes")]
    TooLarge(usize),
    #[error(
        "the receiver answered 410 Gone, so nothing more is sent; correct `url` under [webhook] in \
         site.toml, and restart the site"
    )]
    Gone,
    /// With how long it asks to be left alone, which is zero if it does not say.
    #[error("the receiver answered {0}")]
    Busy(StatusCode, Duration),
    #[error("{0}")]
    Failed(String),
}

/// Where webhooks go, and the keys that sign them.
pub struct Receiver {
    client: reqwest::Client,
    url: Url,
    /// There are several while a secret is being replaced.
    keys: Vec<Hmac<Sha256>>,
}

impl Receiver {
    /// The files that the `settings` name are looked for from `folder`.
    pub fn new(settings: &Webhook, folder: &Path) -> Result<Self, Error> {
        let url = (Url::parse(&settings.url).ok())
            .filter(outbound::is_private_enough)
            .ok_or_else(|| {
                Error::Webhook("its url must be https, or http to this machine".into())
            })?;
        Ok(Self {
            client: outbound::client(&url, folder, settings.ca.as_deref())
                .map_err(Error::Webhook)?,
            url,
            keys: read_keys(&folder.join(&settings.secret))?,
        })
    }

    /// Delivers `body` once. A receiver drops a delivery whose `id` it has already seen.
    pub async fn post(&self, id: &str, body: Vec<u8>) -> Result<(), NotTaken> {
        let (seconds, bytes) = (Timestamp::now().0 / 1000, body.len());
        let sign = |key: &Hmac<Sha256>| {
            let signed = key.clone().chain_update(format!("{id}.{seconds}."));
            let signature = signed.chain_update(&body).finalize().into_bytes();
            format!("v1,{}", BASE64_STANDARD.encode(signature))
        };
        let request = (self.client.post(self.url.clone()))
            .header("content-type", "application/json")
            .header("webhook-id", id)
            .header("webhook-timestamp", seconds)
            .header("webhook-signature", self.keys.iter().map(sign).join(" "));
        // The URL may carry a credential, so it stays out of the log.
        let response = (request.body(body).send().await)
            .map_err(|error| NotTaken::Failed(outbound::causes(&error.without_url())))?;
        match (response.status(), asked_wait(&response)) {
            (status, _) if status.is_success() => Ok(()),
            (StatusCode::PAYLOAD_TOO_LARGE, _) => Err(NotTaken::TooLarge(bytes)),
            (StatusCode::GONE, _) => Err(NotTaken::Gone),
            (status, wait) if wait.is_some() || matches!(status.as_u16(), 429 | 502 | 504) => {
                Err(NotTaken::Busy(status, wait.unwrap_or_default()))
            }
            (status, _) => Err(NotTaken::Failed(format!("the receiver answered {status}"))),
        }
    }
}

/// `Retry-After` has either seconds or a date.
fn asked_wait(response: &Response) -> Option<Duration> {
    let text = response.headers().get(RETRY_AFTER)?.to_str().ok()?;
    let wait = text.parse().map(Duration::from_secs).ok().or_else(|| {
        let date = httpdate::parse_http_date(text).ok()?;
        date.duration_since(SystemTime::now()).ok()
    })?;
    Some(wait.min(WAIT_MAX))
}

fn read_keys(path: &Path) -> Result<Vec<Hmac<Sha256>>, Error> {
    let key = |secret: &str| {
        let key = BASE64_STANDARD.decode(secret.trim_start_matches("whsec_"));
        Hmac::new_from_slice(&key.ok().filter(|key| key.len() >= SECRET_BYTES_MIN)?).ok()
    };
    let keys: Option<Vec<_>> = super::read(path)?.split_whitespace().map(key).collect();
    keys.filter(|keys| !keys.is_empty()).ok_or_else(|| {
        let expected = "expected on each line what `openssl rand -base64 32` prints";
        super::unusable(path, expected)
    })
}
