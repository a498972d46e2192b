//! An EHR's public keys. A task of their own keeps them fresh, so a call whose key is known never
//! waits for the EHR's key server.

use std::path::{Path, PathBuf};
use std::sync::Arc;
use std::time::Duration;

use axum::{BoxError, http};
use http_body_util::{BodyExt, Limited};
use openidconnect::JsonWebKey;
use openidconnect::core::{CoreJsonWebKey, CoreJsonWebKeySet};
use reqwest::Url;
use tamsin_node::CdsClient;
use tokio::sync::{Notify, watch};
use tokio::time::{Instant, sleep, timeout};

use crate::outbound;
use crate::problem::Result;

const READ_EVERY: Duration = Duration::from_secs(60);
/// Anybody can name an unknown key, which has the keys read again, but no more often than this.
const REST_BETWEEN_READS: Duration = Duration::from_secs(1);
/// While the keys cannot be read, the last ones are used for this long. One may have been withdrawn.
const TRUSTED_FOR: Duration = Duration::from_secs(3600);
const READ_PATIENCE: Duration = Duration::from_secs(5);
const KEY_SET_BYTES_MAX: usize = 1 << 20;

pub(super) struct Keys {
    latest: watch::Receiver<Option<Reading>>,
    wanted: Arc<Notify>,
}

struct Reading {
    set: CoreJsonWebKeySet,
    began_at: Instant,
}

impl Reading {
    fn named(&self, id: &str) -> Vec<CoreJsonWebKey> {
        let is_named = |key: &&CoreJsonWebKey| key.key_id().is_some_and(|own| own.as_str() == id);
        self.set.keys().iter().filter(is_named).cloned().collect()
    }
}

impl Keys {
    pub fn follow(settings: &CdsClient, folder: &Path) -> Result<Self, String> {
        let source = Source::new(settings, folder)?;
        let ((readings, latest), wanted) = (watch::channel(None), Arc::default());
        let issuer = settings.issuer.clone();
        tokio::spawn(source.keep_reading(issuer, readings, Arc::clone(&wanted)));
        Ok(Self { latest, wanted })
    }

    /// The keys that have this `id`. It gives none only if a reading that began after the call lacks
    /// it, because the EHR may just have added it.
    pub async fn named(&self, id: &str) -> Result<Vec<CoreJsonWebKey>> {
        let (asked_at, mut latest, mut keys) = (Instant::now(), self.latest.clone(), Vec::new());
        let is_decisive = |reading: &Option<Reading>| {
            if let Some(reading) = reading
                && reading.began_at.elapsed() < TRUSTED_FOR
            {
                keys = reading.named(id);
                if !keys.is_empty() || reading.began_at >= asked_at {
                    return true;
                }
            }
            self.wanted.notify_one();
            false
        };
        let waiting = timeout(READ_PATIENCE, latest.wait_for(is_decisive));
        if !matches!(waiting.await, Ok(Ok(_))) {
            let reason = "the site cannot read this EHR's public keys; the site's log says why";
            return Err(tamsin_site::Error::unavailable(reason).into());
        }
        Ok(keys)
    }
}

enum Source {
    File(PathBuf),
    Server(reqwest::Client, Url),
}

impl Source {
    fn new(settings: &CdsClient, folder: &Path) -> Result<Self, String> {
        match Url::parse(&settings.keys) {
            Ok(url) if outbound::is_private_enough(&url) => {
                let client = outbound::client(&url, folder, settings.ca.as_deref())?;
                Ok(Self::Server(client, url))
            }
            Ok(_) => Err("`keys` must be a file, an https URL, or http to this machine".into()),
            Err(_) => Ok(Self::File(folder.join(&settings.keys))),
        }
    }

    async fn keep_reading(
        self,
        issuer: String,
        readings: watch::Sender<Option<Reading>>,
        wanted: Arc<Notify>,
    ) {
        loop {
            let began_at = Instant::now();
            match self.read().await {
                Ok(set) => _ = readings.send(Some(Reading { set, began_at })),
                Err(error) => tracing::warn!(issuer, ?error, "cannot read an EHR's public keys"),
            }
            sleep(REST_BETWEEN_READS).await;
            _ = timeout(READ_EVERY, wanted.notified()).await;
        }
    }

    async fn read(&self) -> Result<CoreJsonWebKeySet, BoxError> {
        let bytes = match self {
            Self::File(path) => tokio::fs::read(path).await?.into(),
            Self::Server(client, url) => {
                let response = client.get(url.clone()).send().await?.error_for_status()?;
                let body = http::Response::from(response).into_body();
                let body = Limited::new(body, KEY_SET_BYTES_MAX).collect().await?;
                body.to_bytes()
            }
        };
        Ok(serde_json::from_slice(&bytes)?)
    }
}
