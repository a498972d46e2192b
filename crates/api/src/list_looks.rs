//! Lets all who follow one list share their looks at the ledger, so that a thousand cost no more than two.

use std::collections::HashMap;
use std::sync::atomic::{AtomicU64, Ordering};
use std::sync::{Arc, PoisonError, Weak};
use std::time::{Duration, Instant};

use tamsin_client::shapes::ErasureList;
use tamsin_office::ListId;
use tamsin_protocol::Stage;
use tamsin_site::{Error, WAIT_PAUSE};
use tokio::sync::Mutex;

use crate::problem::{Refusal, Result};

/// A list, and the stage that its followers wait for.
type Followed = (ListId, Option<Stage>);
type Wait = Option<(Stage, Duration)>;

struct Look {
    /// How many looks had begun before it, at any list.
    number: u64,
    outcome: Result<ErasureList, Error>,
}

/// Followers take turns at this in the order of their arrival, so its holder has the least time left.
type LastLook = Mutex<Option<Look>>;

#[derive(Default)]
pub struct ListLooks {
    followed: std::sync::Mutex<HashMap<Followed, Weak<LastLook>>>,
    begun: AtomicU64,
}

impl ListLooks {
    /// What a `look` has found that began after this call, and that has waited as long as this caller would.
    /// An earlier one might not show what the caller has done or heard before.
    pub async fn share(
        &self,
        id: ListId,
        wait: Wait,
        look: impl AsyncFnOnce(Wait) -> Result<ErasureList>,
    ) -> Result<ErasureList> {
        let (arrived, earlier) = (Instant::now(), self.begun.load(Ordering::SeqCst));
        let last = self.of(id, wait.map(|(stage, _)| stage));
        let mut last = last.lock().await;
        let wait = wait.map(|(stage, limit)| (stage, limit.saturating_sub(arrived.elapsed())));
        let is_over = |list: &ErasureList| {
            wait.is_none_or(|(stage, left)| {
                let reached = list.states.at_least(stage.into());
                reached + list.not_requested == list.total || left < WAIT_PAUSE
            })
        };
        if let Some(Look { number, outcome }) = &*last
            && *number >= earlier
            && outcome.as_ref().ok().is_none_or(is_over)
        {
            return Ok(outcome.clone()?);
        }
        let number = self.begun.fetch_add(1, Ordering::SeqCst);
        let outcome = look(wait).await;
        let shared = match &outcome {
            Ok(list) => Ok(list.clone()),
            Err(Refusal::Site(error)) => Err(error.clone()),
            Err(slow @ Refusal::Overloaded) => Err(Error::unavailable(slow.to_string())),
            Err(_) => return outcome,
        };
        *last = Some(Look {
            number,
            outcome: shared,
        });
        outcome
    }

    fn of(&self, id: ListId, stage: Option<Stage>) -> Arc<LastLook> {
        let mut all = self.followed.lock().unwrap_or_else(PoisonError::into_inner);
        all.retain(|_, last| last.strong_count() > 0);
        let known = all.get(&(id, stage)).and_then(Weak::upgrade);
        let last = known.unwrap_or_default();
        all.insert((id, stage), Arc::downgrade(&last));
        last
    }
}

#[cfg(test)]
mod tests {
    use std::cell::Cell;

    use futures_util::future::join_all;
    use futures_util::poll;
    use tokio::sync::Semaphore;
    use tokio::task::unconstrained;

    use super::*;

    const AMPLE: Duration = Duration::from_secs(3_600);

    /// Followers with these `limits` all come during the first one's look. The list is complete from the look
    /// with the number `complete_from` on. Gives the number of the look that each was answered with.
    async fn follow(limits: &[Duration], complete_from: u64) -> Vec<u64> {
        let (looks, count, hub) = (ListLooks::default(), Cell::new(0), Semaphore::new(0));
        let look = async |_| {
            let erased = count.replace(count.get() + 1);
            _ = hub.acquire().await;
            let mut list = ErasureList {
                total: 1,
                erased,
                ..ErasureList::default()
            };
            let stage = [Stage::Accepted, Stage::Complete][usize::from(erased >= complete_from)];
            list.states.add(stage.into());
            Ok(list)
        };
        let id = ListId::of("ann", None, &[]);
        let follower = |&limit| looks.share(id, Some((Stage::Complete, limit)), look);
        let mut followers = Vec::from_iter(limits.iter().map(follower).map(Box::pin));
        for follower in &mut followers {
            assert!(poll!(unconstrained(follower)).is_pending());
        }
        hub.close();
        let lists = join_all(followers).await.into_iter();
        lists.map(|list| list.ok().unwrap().erased).collect()
    }

    #[tokio::test]
    async fn a_thousand_followers_share_the_first_look_that_begins_after_they_came() {
        let looks = follow(&[AMPLE; 1_000], 0).await;
        assert_eq!((looks[0], &looks[1..]), (0, &[1; 999][..]));
    }

    #[tokio::test]
    async fn no_follower_is_answered_because_anothers_time_is_over() {
        let over = Duration::ZERO;
        let looks = follow(&[over, over, over, AMPLE, AMPLE], 2).await;
        assert_eq!(looks, [0, 1, 1, 2, 2]);
    }
}
