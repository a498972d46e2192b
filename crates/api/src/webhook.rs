//! Tells the privacy office's own systems when erasures complete, are at risk or gain addenda, and
//! when drafts wait, signed as Standard Webhooks says.
//!
//! Nothing is queued. The ledger already lists erasures in order of acceptance and of completion,
//! so the site keeps a bookmark in each list and moves it once the receiver has answered. A crash,
//! a restored backup or an emptied disk can therefore repeat a notice, but never lose one.
//! Drafts need no bookmark: after a restart, all that still wait are announced again.

use std::collections::HashSet;
use std::fs;
use std::path::{Path, PathBuf};
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, Ordering};
use std::time::Duration;

use base64::prelude::{BASE64_STANDARD, Engine};
use hmac::{Hmac, Mac};
use reqwest::Url;
use serde::{Deserialize, Serialize};
use sha2::Sha256;
use tamsin_client::shapes::{Happening, Notice, Timestamp};
use tamsin_node::Webhook;
use tamsin_protocol::overview::{Bookmark, Feed};
use tamsin_protocol::{Answer, Digest, Query, WaitingLink};

use crate::app::App;
use crate::error::Error;
use crate::outbound;
use crate::review::link_draft_id;
use crate::routes::drafts;
use crate::routes::erasures::shown;

const BOOKMARKS_FILE: &str = "webhook.json";
const FORMAT: u32 = 1;
const SECRET_BYTES_MIN: usize = 24;
const ERASURES_PER_NOTICE: u32 = 500;
/// How often the hub is asked for news. An erasure comes to be at risk by the mere passing of time,
/// and one notice a second gathers a storm into few requests.
const PERIOD: Duration = Duration::from_secs(1);
const BACKOFF_MAX: Duration = Duration::from_secs(60);

/// How far each list has been delivered.
#[derive(Default, Serialize, Deserialize)]
struct Bookmarks {
    format: u32,
    complete: Option<Bookmark>,
    at_risk: Option<Bookmark>,
    addendum_opened: Option<Bookmark>,
    addendum_complete: Option<Bookmark>,
}

pub struct Notifier {
    app: App,
    client: reqwest::Client,
    url: Url,
    key: Hmac<Sha256>,
    at_risk_after: Duration,
    bookmarks: Bookmarks,
    path: PathBuf,
    /// The ids of the drafts that still wait, and that the receiver has taken a notice of.
    announced: HashSet<String>,
}

impl Notifier {
    pub fn new(app: &App, settings: &Webhook) -> Result<Self, Error> {
        let site = &app.site;
        let (folder, path) = (
            &site.config().folder,
            site.config().data_dir.join(BOOKMARKS_FILE),
        );
        let url = Url::parse(&settings.url)
            .ok()
            .filter(outbound::is_private_enough);
        let url = url.ok_or_else(|| {
            Error::Webhook("its url must be https, or http to this machine".into())
        })?;
        Ok(Self {
            app: app.clone(),
            client: outbound::client(&url, folder, settings.ca.as_deref())
                .map_err(Error::Webhook)?,
            url,
            key: read_key(&folder.join(&settings.secret))?,
            at_risk_after: settings.at_risk_after,
            bookmarks: read_bookmarks(&path)?,
            path,
            announced: HashSet::new(),
        })
    }

    /// Delivers for ever, and keeps `failing` true while the receiver does not take what is due.
    pub async fn run(mut self, failing: Arc<AtomicBool>) {
        let at_risk = Feed::OpenFor(self.at_risk_after.as_millis() as u64);
        // A notice is sent only once, so it must not lack a reference that the ledger still keeps.
        while self.app.deposits.ensure_fetched().await.is_err() {
            tokio::time::sleep(PERIOD).await;
        }
        let mut pause = PERIOD;
        loop {
            let rounds = [
                self.deliver(at_risk).await,
                self.deliver(Feed::Complete).await,
                self.deliver(Feed::AddendumOpened).await,
                self.deliver(Feed::AddendumComplete).await,
                self.announce_drafts().await,
            ];
            let failure = rounds.iter().find_map(|round| round.as_ref().err());
            failing.store(failure.is_some(), Ordering::Relaxed);
            pause = match failure {
                Some(error) => {
                    tracing::warn!(%error, "a webhook was not taken, and will be sent again");
                    (2 * pause).clamp(PERIOD, BACKOFF_MAX)
                }
                None if rounds.contains(&Ok(ERASURES_PER_NOTICE)) => Duration::ZERO,
                None => PERIOD,
            };
            tokio::time::sleep(pause).await;
        }
    }

    /// Sends the next notice of one kind, if any is due. Returns how many erasures it named.
    async fn deliver(&mut self, feed: Feed) -> Result<u32, String> {
        let query = Query::Feed {
            feed,
            after: *self.bookmark(feed),
            limit: ERASURES_PER_NOTICE,
        };
        // Without a hub there is nothing to tell, and other alarms are ringing.
        let Ok(Answer::Feed(erasures, Some(reached))) = self.app.site.ask(query).await else {
            return Ok(0);
        };
        let kind = match feed {
            Feed::Complete => Happening::Complete,
            Feed::OpenFor(_) => Happening::AtRisk,
            Feed::AddendumOpened => Happening::AddendumOpened,
            Feed::AddendumComplete => Happening::AddendumComplete,
        };
        let show = |status| shown(&self.app, status);
        let notice = Notice {
            erasures: erasures.iter().map(show).collect(),
            ..self.notice(kind)
        };
        self.post(&notice).await?;
        *self.bookmark(feed) = Some(reached);

        // Unsynced on purpose: losing this write only repeats a notice.
        let (text, temporary) = (json(&self.bookmarks), self.path.with_extension("new"));
        let saving = async {
            tokio::fs::write(&temporary, text)
                .await
                .and(tokio::fs::rename(&temporary, &self.path).await)
        };
        if let Err(error) = saving.await {
            tracing::warn!(%error, "cannot note which webhooks were sent, so a restart will repeat some");
        }
        Ok(erasures.len() as u32)
    }

    /// Sends a notice of the next drafts that are new, if any are. Returns how many it named.
    async fn announce_drafts(&mut self) -> Result<u32, String> {
        let lists = self.app.office.open_lists();
        let mut links = self.app.waiting_links.borrow().clone();
        let id_of = |each: &WaitingLink| link_draft_id(each.link.position);
        let list_ids = lists.iter().map(|(id, _)| id.clone());
        let waiting: HashSet<String> = list_ids.chain(links.iter().map(id_of)).collect();
        self.announced.retain(|id| waiting.contains(id));
        links.retain(|each| !self.announced.contains(&id_of(each)));

        let most = ERASURES_PER_NOTICE as usize;
        let links = drafts::by_draft(&links)
            .take(most)
            .collect::<Vec<_>>()
            .concat();
        let mut new = drafts::summarise(&self.app, &links)
            .await
            .unwrap_or_default();
        let lists = lists.iter().filter(|(id, _)| !self.announced.contains(id));
        new.extend(
            lists
                .map(|(id, list)| drafts::of_list(&self.app, id, list))
                .take(most - new.len()),
        );
        if new.is_empty() {
            return Ok(0);
        }
        let notice = Notice {
            drafts: new,
            ..self.notice(Happening::DraftWaiting)
        };
        self.post(&notice).await?;
        self.announced
            .extend(notice.drafts.iter().map(|draft| draft.id.clone()));
        Ok(notice.drafts.len() as u32)
    }

    fn notice(&self, kind: Happening) -> Notice {
        Notice {
            kind,
            timestamp: Timestamp::now(),
            site: self.app.site.config().id.to_string(),
            erasures: Vec::new(),
            drafts: Vec::new(),
        }
    }

    fn bookmark(&mut self, feed: Feed) -> &mut Option<Bookmark> {
        match feed {
            Feed::Complete => &mut self.bookmarks.complete,
            Feed::OpenFor(_) => &mut self.bookmarks.at_risk,
            Feed::AddendumOpened => &mut self.bookmarks.addendum_opened,
            Feed::AddendumComplete => &mut self.bookmarks.addendum_complete,
        }
    }

    async fn post(&self, notice: &Notice) -> Result<(), String> {
        // A retry may name more erasures than the first try did. It then has another id, so that
        // the receiver does not drop it as a duplicate.
        let erasures = notice.erasures.iter().flat_map(|erasure| erasure.id.0);
        let drafts = notice.drafts.iter().flat_map(|draft| draft.id.bytes());
        // Nor may the notice of an erasure's second addendum pass for a duplicate of the first's.
        let addenda = notice.erasures.iter().flat_map(|erasure| &erasure.addenda);
        let addenda = addenda.flat_map(|addendum| {
            json(&(&addendum.site, addendum.accepted_at, addendum.completed_at))
        });
        let ids: Vec<u8> = erasures.chain(drafts).chain(addenda).collect();
        let id = Digest::of(
            "tamsin webhook 1",
            &[notice.site.as_bytes(), &json(&notice.kind), &ids],
        )
        .to_string();
        let (seconds, body) = (notice.timestamp.0 / 1000, json(notice));
        let signature = self
            .key
            .clone()
            .chain_update(format!("{id}.{seconds}."))
            .chain_update(&body)
            .finalize();
        let request = (self.client.post(self.url.clone()))
            .header("content-type", "application/json")
            .header("webhook-id", id)
            .header("webhook-timestamp", seconds)
            .header(
                "webhook-signature",
                format!("v1,{}", BASE64_STANDARD.encode(signature.into_bytes())),
            );
        // The URL may carry a credential, so it stays out of the log.
        match request
            .body(body)
            .send()
            .await
            .map_err(reqwest::Error::without_url)
        {
            Ok(response) if response.status().is_success() => Ok(()),
            Ok(response) => Err(format!("the receiver answered {}", response.status())),
            Err(error) => Err(format!("{error:?}")),
        }
    }
}

fn json(value: &impl Serialize) -> Vec<u8> {
    serde_json::to_vec(value).expect("these shapes have only strings as keys")
}

fn read_key(path: &Path) -> Result<Hmac<Sha256>, Error> {
    let text = read(path)?;
    let key = BASE64_STANDARD
        .decode(text.trim().trim_start_matches("whsec_"))
        .ok();
    key.filter(|key| key.len() >= SECRET_BYTES_MIN)
        .and_then(|key| Hmac::new_from_slice(&key).ok())
        .ok_or_else(|| unusable(path, "expected what `openssl rand -base64 32` prints"))
}

/// A file that is missing or torn counts as the start of every list.
fn read_bookmarks(path: &Path) -> Result<Bookmarks, Error> {
    let saved: serde_json::Value = read(path)
        .ok()
        .and_then(|text| text.parse().ok())
        .unwrap_or_default();
    match saved["format"].as_u64() {
        Some(format) if format != u64::from(FORMAT) => Err(unusable(
            path,
            format!("it has format {format}, and this release reads format {FORMAT}"),
        )),
        _ => Ok(Bookmarks {
            format: FORMAT,
            ..serde_json::from_value(saved).unwrap_or_default()
        }),
    }
}

fn read(path: &Path) -> Result<String, Error> {
    fs::read_to_string(path).map_err(|error| unusable(path, error))
}

fn unusable(path: &Path, reason: impl std::fmt::Display) -> Error {
    Error::Webhook(format!("{}: {reason}", path.display()))
}
