//! Tells the privacy office's own systems when erasures complete, are at risk or gain addenda, and
//! when drafts wait, signed as Standard Webhooks says.
//!
//! Nothing is queued. The ledger already lists erasures in order of acceptance and of completion,
//! so the site keeps a bookmark in each list and moves it once the receiver has answered. A crash,
//! a restored backup or an emptied disk can therefore repeat a notice, but never lose one.
//! Drafts need no bookmark: after a restart, all that still wait are announced again.

pub mod receiver;

use std::collections::HashSet;
use std::fs;
use std::path::{Path, PathBuf};
use std::sync::PoisonError;
use std::time::Duration;

use serde::{Deserialize, Serialize};
use tamsin_client::shapes::{Happening, Notice, Timestamp};
use tamsin_node::Webhook;
use tamsin_protocol::overview::{Bookmark, Feed};
use tamsin_protocol::{Answer, Digest, Query, WaitingLink};

use crate::app::App;
use crate::error::Error;
use crate::review::link_draft_id;
use crate::routes::drafts;
use crate::routes::erasures::shown;
use receiver::{NotTaken, Receiver};

const BOOKMARKS_FILE: &str = "webhook.json";
const FORMAT: u32 = 1;
/// What Standard Webhooks advises. A single erasure or draft that is longer goes alone.
const NOTICE_BYTES_MAX: usize = 20_000;
/// About as many erasures as fit.
const PAGE: usize = 50;
/// One kind of notice tells of this many erasures or drafts before the other kinds have their turn.
const TURN: usize = 500;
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

/// What became of one notice.
enum Sent {
    /// It told of this many, or nothing was due.
    Taken(usize),
    /// This many, which are at least two, do not fit in one.
    TooMany(usize),
    Refused(NotTaken),
}

pub struct Notifier {
    app: App,
    receiver: Receiver,
    /// It shrinks while the receiver finds notices too large.
    bytes_max: usize,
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
        Ok(Self {
            app: app.clone(),
            receiver: Receiver::new(settings, folder)?,
            bytes_max: NOTICE_BYTES_MAX,
            at_risk_after: settings.at_risk_after,
            bookmarks: read_bookmarks(&path)?,
            path,
            announced: HashSet::new(),
        })
    }

    /// Delivers until the receiver says that it is gone.
    pub async fn run(mut self) {
        // A notice is sent only once, so it must not lack a reference that the ledger still keeps.
        while self.app.deposits.ensure_fetched().await.is_err() {
            tokio::time::sleep(PERIOD).await;
        }
        let mut backoff = PERIOD;
        loop {
            let (most_told, failure) = self.round().await;
            *(self.app.webhook_trouble.lock()).unwrap_or_else(PoisonError::into_inner) =
                failure.as_ref().map(NotTaken::to_string);
            let Some(error) = failure else {
                backoff = PERIOD;
                if most_told < TURN {
                    tokio::time::sleep(PERIOD).await;
                }
                if most_told == 0 {
                    self.bytes_max = NOTICE_BYTES_MAX;
                }
                continue;
            };
            let asked_wait = match error {
                NotTaken::Gone => return tracing::error!(%error, "a webhook was not taken"),
                NotTaken::Busy(_, wait) => wait,
                _ => Duration::ZERO,
            };
            tracing::warn!(%error, "a webhook was not taken, and will be sent again");
            backoff = match most_told {
                0 => BACKOFF_MAX.min(2 * backoff),
                _ => PERIOD,
            };
            tokio::time::sleep(backoff.max(asked_wait)).await;
        }
    }

    /// Gives each kind of notice its turn, so that a receiver which refuses one kind still gets the
    /// others. Returns the most that one turn told of, and the last failure.
    async fn round(&mut self) -> (usize, Option<NotTaken>) {
        let feeds = [
            Feed::OpenFor(self.at_risk_after.as_millis() as u64),
            Feed::Complete,
            Feed::AddendumOpened,
            Feed::AddendumComplete,
        ];
        let (mut most_told, mut failure) = (0, None);
        for feed in feeds.map(Some).into_iter().chain([None]) {
            let (mut told, mut limit) = (0, PAGE);
            while told < TURN {
                let sent = match feed {
                    Some(feed) => self.deliver(feed, limit).await,
                    None => self.announce_drafts(limit).await,
                };
                match sent {
                    Sent::Taken(count) => {
                        told += count;
                        most_told = most_told.max(told);
                        if count < limit {
                            break;
                        }
                    }
                    Sent::TooMany(count) => limit = count * 2 / 3,
                    Sent::Refused(error @ (NotTaken::Gone | NotTaken::Busy(..))) => {
                        return (most_told, Some(error));
                    }
                    Sent::Refused(error) => {
                        failure = Some(error);
                        break;
                    }
                }
            }
        }
        (most_told, failure)
    }

    /// Sends a notice of the next erasures of one kind, if any are due.
    async fn deliver(&mut self, feed: Feed, limit: usize) -> Sent {
        let query = Query::Feed {
            feed,
            after: *self.bookmark(feed),
            limit: limit as u32,
        };
        // Without a hub there is nothing to tell, and other alarms are ringing.
        let Ok(Answer::Feed(erasures, Some(reached))) = self.app.site.ask(query).await else {
            return Sent::Taken(0);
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
        let sent = self.post(&notice).await;
        if let Sent::Taken(_) = sent {
            *self.bookmark(feed) = Some(reached);
            self.save_bookmarks().await;
        }
        sent
    }

    async fn save_bookmarks(&self) {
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
    }

    /// Sends a notice of the next drafts that are new, if any are.
    async fn announce_drafts(&mut self, most: usize) -> Sent {
        let lists = self.app.office.open_lists();
        let mut links = self.app.waiting_links.borrow().clone();
        let id_of = |each: &WaitingLink| link_draft_id(each.link.position);
        let list_ids = lists.iter().map(|(id, _)| id.clone());
        let waiting: HashSet<String> = list_ids.chain(links.iter().map(id_of)).collect();
        self.announced.retain(|id| waiting.contains(id));
        links.retain(|each| !self.announced.contains(&id_of(each)));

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
            return Sent::Taken(0);
        }
        let notice = Notice {
            drafts: new,
            ..self.notice(Happening::DraftWaiting)
        };
        let sent = self.post(&notice).await;
        if let Sent::Taken(_) = sent {
            self.announced
                .extend(notice.drafts.into_iter().map(|draft| draft.id));
        }
        sent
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

    async fn post(&mut self, notice: &Notice) -> Sent {
        let (count, body) = (notice.erasures.len() + notice.drafts.len(), json(notice));
        if count > 1 && body.len() > self.bytes_max {
            return Sent::TooMany(count);
        }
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
        match self.receiver.post(&id, body).await {
            Ok(()) => Sent::Taken(count),
            Err(NotTaken::TooLarge(bytes)) if count > 1 => {
                self.bytes_max = bytes / 2;
                Sent::TooMany(count)
            }
            Err(error) => Sent::Refused(error),
        }
    }
}

fn json(value: &impl Serialize) -> Vec<u8> {
    serde_json::to_vec(value).expect("these shapes have only strings as keys")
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
