//! Keeps the ledger's list of this site's runs on other machines up to date.

use std::sync::Arc;
use std::time::Duration;

use tamsin_protocol::runs::RunNews;
use tamsin_protocol::{Answer, Query, Reply};
use tamsin_site_rules::ClientRequest;
use tokio::sync::Notify;
use tokio::time::{Instant, sleep, timeout_at};

use crate::Site;

const RETRY_AFTER: Duration = Duration::from_millis(200);
/// Nothing tells a site that the ledger has lost an entry of this list, so it looks this often.
const COMPARE_EVERY: Duration = Duration::from_secs(3);

/// Reads the list now and then, and tells the hubs of each change when `has_news` is raised.
pub(crate) async fn keep_listed(site: Site, has_news: Arc<Notify>) {
    loop {
        let Ok(Answer::Runs(names)) = site.ask(Query::Runs).await else {
            sleep(RETRY_AFTER).await;
            continue;
        };
        site.custody.compare(&names);
        let next_at = Instant::now() + COMPARE_EVERY;
        while Instant::now() < next_at {
            match site.custody.news() {
                None => _ = timeout_at(next_at, has_news.notified()).await,
                Some(news) if tell(&site, news.clone()).await => site.custody.confirm(&news),
                Some(_) => sleep(RETRY_AFTER).await,
            }
        }
    }
}

/// Returns whether the ledger has taken `news`. A removed hospital can add nothing to it.
async fn tell(site: &Site, news: RunNews) -> bool {
    let reply = site.call(ClientRequest::NoteRuns(news.clone())).await;
    if let Ok(Reply::Removed) = reply {
        site.custody.do_without_ledger(news);
    }
    matches!(reply, Ok(Reply::Done))
}
