//! Looking erasures up, and waiting for them.

use std::time::Duration;

use tamsin_protocol::{
    Answer, CALL_PATIENTS_MAX, ErasureStatus, Pseudonym, Query, Stage, StatusList,
};
use tokio::time::{Instant, sleep};

use crate::{Error, Site};

/// A wait that the leader has no room to hold looks again this often. With less time left, it is over.
pub const WAIT_PAUSE: Duration = Duration::from_secs(1);

impl Site {
    /// The status of erasures, as of some moment during the call.
    pub async fn lookup(
        &self,
        pseudonyms: Vec<Pseudonym>,
    ) -> Result<Vec<Option<ErasureStatus>>, Error> {
        self.lookup_after(pseudonyms, None).await
    }

    /// The same, once all of them have reached the stage in `wait`, or its time is over.
    pub async fn lookup_after(
        &self,
        pseudonyms: Vec<Pseudonym>,
        wait: Option<(Stage, Duration)>,
    ) -> Result<Vec<Option<ErasureStatus>>, Error> {
        let lists = self.lookup_lists(&pseudonyms, wait).await?;
        let mut statuses = Vec::with_capacity(pseudonyms.len());
        for (list, named) in lists.iter().zip(pseudonyms.chunks(CALL_PATIENTS_MAX)) {
            statuses.extend(list.of(named).expect("the list answers for them"));
        }
        Ok(statuses)
    }

    /// The same for one who only counts them, and needs no copy of a status for each.
    pub async fn lookup_lists(
        &self,
        pseudonyms: &[Pseudonym],
        wait: Option<(Stage, Duration)>,
    ) -> Result<Vec<StatusList>, Error> {
        let wait = wait.map(|(stage, limit)| (stage, Instant::now() + limit));
        let mut lists = Vec::new();
        for some in pseudonyms.chunks(CALL_PATIENTS_MAX) {
            lists.push(match wait {
                Some((stage, until)) => self.wait_for(some, stage, until).await?,
                None => self.status_list(some, None).await?,
            });
        }
        Ok(lists)
    }

    async fn wait_for(
        &self,
        named: &[Pseudonym],
        stage: Stage,
        until: Instant,
    ) -> Result<StatusList, Error> {
        let left = || until.saturating_duration_since(Instant::now());
        loop {
            let wait = (stage, left().as_millis() as u64);
            let list = self.status_list(named, Some(wait)).await?;
            let has_reached =
                |(status, _): (&ErasureStatus, _)| status.as_reported().stage >= stage;
            if list.counted().all(has_reached) || left() < WAIT_PAUSE {
                return Ok(list);
            }
            sleep(WAIT_PAUSE).await;
        }
    }

    pub(crate) async fn status_list(
        &self,
        named: &[Pseudonym],
        wait: Option<(Stage, u64)>,
    ) -> Result<StatusList, Error> {
        let pseudonyms = named.to_vec();
        match self.ask(Query::Erasures { pseudonyms, wait }).await? {
            Answer::Erasures(list) if list.answers_for(named.len()) => Ok(list),
            other => Err(other.into()),
        }
    }
}
