//! Tells the privacy office's own systems when erasures complete, are at risk or gain addenda, and
//! when drafts wait, signed as Standard Webhooks says.
//!
//! Nothing is queued. The ledger already lists erasures in order of acceptance and of completion,
//! so the site keeps a bookmark in each list and moves it once the receiver has answered. A crash,
//! a restored backup or an emptied disk can therefore repeat a notice, but never lose one.
//! Drafts need no bookmark: after a restart, all that still wait are announced again.

mod receiver;

use std::collections::HashSet;
use std::fs;
use std::path::{Path, PathBuf};
use std::sync::PoisonError;
use std::time::Duration;

use futures_util::future::select_all;
use serde::{Deserialize, Serialize};
use tamsin_client::shapes::{Happening, Notice, Timestamp};
use tamsin_node::Webhook;
use tamsin_protocol::overview::{Bookmark, Feed};
use tamsin_protocol::{Answer, Digest, Query, WaitingLink};
use tokio::sync::Mutex;
use tokio::time::{Instant, sleep, sleep_until};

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
/// How often the hub is asked for news. An erasure comes to be at risk by the mere passing of time,
/// and one notice a second gathers a storm into few requests.
const PERIOD: Duration = Duration::from_secs(1);
/// One for each feed of erasures, and one for drafts.
const KINDS: usize = 5;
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

impl Bookmarks {
    fn of(&mut self, feed: Feed) -> &mut Option<Bookmark> {
        match feed {
            Feed::Complete => &mut self.complete,
            Feed::OpenFor(_) => &mut self.at_risk,
            Feed::AddendumOpened => &mut self.addendum_opened,
            Feed::AddendumComplete => &mut self.addendum_complete,
        }
    }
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
    at_risk_after: Duration,
    bookmarks: Mutex<Bookmarks>,
    path: PathBuf,
    /// The receiver has asked for no notice of any kind before this.
    quiet_until: Mutex<Instant>,
    /// Why each kind of notice was last refused, if it was.
    troubles: Mutex<[Option<String>; KINDS]>,
}

impl Notifier {
    pub fn new(app: &App, settings: &Webhook) -> Result<Self, Error> {
        let config = app.site.config();
        let path = config.data_dir.join(BOOKMARKS_FILE);
        Ok(Self {
            app: app.clone(),
            receiver: Receiver::new(settings, &config.folder)?,
            at_risk_after: settings.at_risk_after,
            bookmarks: Mutex::new(read_bookmarks(&path)?),
            path,
            quiet_until: Mutex::new(Instant::now()),
            troubles: Mutex::default(),
        })
    }

    /// Delivers until the receiver says that it is gone. Each kind of notice goes at its own pace, so one
    /// that is refused or hangs delays no other.
    pub async fn run(self) {
        // A notice is sent only once, so it must not lack a reference that the ledger still keeps.
        while self.app.deposits.ensure_fetched().await.is_err() {
            sleep(PERIOD).await;
        }
        let feeds: [_; KINDS] = [
            Some(Feed::OpenFor(self.at_risk_after.as_millis() as u64)),
            Some(Feed::Complete),
            Some(Feed::AddendumOpened),
            Some(Feed::AddendumComplete),
            None,
        ];
        let kinds = feeds.into_iter().enumerate();
        select_all(kinds.map(|(kind, feed)| Box::pin(self.follow(kind, feed)))).await;
    }

    /// Sends the notices of one feed, or without one those of drafts.
    async fn follow(&self, kind: usize, feed: Option<Feed>) {
        // The ids of the drafts that still wait, and that the receiver has taken a notice of.
        let mut announced = HashSet::new();
        // It shrinks while the receiver finds notices too large.
        let mut bytes_max = NOTICE_BYTES_MAX;
        let (mut limit, mut backoff) = (PAGE, PERIOD);
        loop {
            // A notice is made only after this wait, or it would tell of a state that is long past.
            let quiet_until = *self.quiet_until.lock().await;
            sleep_until(quiet_until).await;
            let began = Instant::now();
            let sent = match feed {
                Some(feed) => self.deliver(feed, limit, &mut bytes_max).await,
                None => self.announce(&mut announced, limit, &mut bytes_max).await,
            };
            match sent {
                Sent::TooMany(count) => limit = count * 2 / 3,
                Sent::Taken(count) => {
                    self.report(kind, None).await;
                    backoff = PERIOD;
                    if count == 0 {
                        bytes_max = NOTICE_BYTES_MAX;
                    }
                    if count < limit {
                        limit = PAGE;
                        sleep(PERIOD).await;
                    }
                }
                Sent::Refused(error) => {
                    self.report(kind, Some(error.to_string())).await;
                    if let NotTaken::Gone = error {
                        return tracing::error!(%error, "a webhook was not taken");
                    }
                    tracing::warn!(%error, "a webhook was not taken, and will be sent again");
                    backoff = BACKOFF_MAX.min(2 * backoff);
                    sleep_until(began + backoff).await;
                }
            }
        }
    }

    async fn report(&self, kind: usize, trouble: Option<String>) {
        let mut troubles = self.troubles.lock().await;
        troubles[kind] = trouble;
        *(self.app.webhook_trouble.lock()).unwrap_or_else(PoisonError::into_inner) =
            troubles.iter().flatten().next().cloned();
    }

    /// Sends a notice of the next erasures of one kind, if any are due.
    async fn deliver(&self, feed: Feed, limit: usize, bytes_max: &mut usize) -> Sent {
        let query = Query::Feed {
            feed,
            after: *self.bookmarks.lock().await.of(feed),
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
        let sent = self.post(&notice, bytes_max).await;
        if let Sent::Taken(_) = sent {
            let mut bookmarks = self.bookmarks.lock().await;
            *bookmarks.of(feed) = Some(reached);
            self.save(&bookmarks).await;
        }
        sent
    }

    async fn save(&self, bookmarks: &Bookmarks) {
        // Unsynced on purpose: losing this write only repeats a notice.
        let (text, temporary) = (json(bookmarks), self.path.with_extension("new"));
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
    async fn announce(
        &self,
        announced: &mut HashSet<String>,
        most: usize,
        bytes_max: &mut usize,
    ) -> Sent {
        let lists = self.app.office.open_lists();
        let mut links = self.app.waiting_links.borrow().clone();
        let id_of = |each: &WaitingLink| link_draft_id(each.link.position);
        let list_ids = lists.iter().map(|(id, _)| id.clone());
        let waiting: HashSet<String> = list_ids.chain(links.iter().map(id_of)).collect();
        announced.retain(|id| waiting.contains(id));
        links.retain(|each| !announced.contains(&id_of(each)));

        let links = drafts::by_draft(&links)
            .take(most)
            .collect::<Vec<_>>()
            .concat();
        let mut new = drafts::summarise(&self.app, &links)
            .await
            .unwrap_or_default();
        let lists = lists.iter().filter(|(id, _)| !announced.contains(id));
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
        let sent = self.post(&notice, bytes_max).await;
        if let Sent::Taken(_) = sent {
            announced.extend(notice.drafts.into_iter().map(|draft| draft.id));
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

    async fn post(&self, notice: &Notice, bytes_max: &mut usize) -> Sent {
        let (count, body) = (notice.erasures.len() + notice.drafts.len(), json(notice));
        if count > 1 && body.len() > *bytes_max {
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
                *bytes_max = bytes / 2;
                Sent::TooMany(count)
            }
            Err(error @ NotTaken::Busy(_, wait)) => {
                let mut quiet_until = self.quiet_until.lock().await;
                *quiet_until = (Instant::now() + wait).max(*quiet_until);
                Sent::Refused(error)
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
