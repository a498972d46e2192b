//! Keeps a second copy of the audit trail in the ledger, for a site that has no mirror to keep it.
//!
//! Any site takes back from there what its disk has lost. The ledger takes a deposit only where the
//! site believes that its deposits stand, so after any failure it is enough to ask again.

use std::sync::Arc;
use std::sync::atomic::{AtomicBool, Ordering};
use std::time::Duration;

use tamsin_office::{Office, Undeposited};
use tamsin_protocol::sealing::{open_batches, seal_batch};
use tamsin_protocol::trail::{Deposit, Deposited};
use tamsin_protocol::{Answer, LogIndex, Query};
use tamsin_site::{Error, Site};
use tokio::sync::Mutex;
use tokio::time::timeout;

use crate::pools;
use crate::problem::Result;

/// How long a reply waits for the ledger to keep the trail, or to give it back.
const PATIENCE: Duration = Duration::from_secs(3);

/// What the ledger has of the trail, and what it lacks.
type Standing = (Deposited, Undeposited);

/// Clones share it.
#[derive(Clone)]
pub struct Deposits {
    site: Site,
    office: Office,
    /// As last known. It is held throughout each exchange with the ledger.
    standing: Arc<Mutex<Option<Standing>>>,
    has_fetched: Arc<AtomicBool>,
}

impl Deposits {
    pub fn new(site: Site, office: Office) -> Self {
        Self {
            site,
            office,
            standing: Arc::default(),
            has_fetched: Arc::default(),
        }
    }

    /// Gives the trail whatever only the ledger has of it.
    pub async fn fetch(&self) -> Result<()> {
        self.to_the_end(async |this| {
            let mut standing = this.standing.lock().await;
            *standing = Some(this.compare(standing.clone()).await?);
            Ok(())
        })
        .await
    }

    /// Waits a moment for that, unless it has been done since the site started.
    pub async fn await_first_fetch(&self) {
        if !self.has_fetched.load(Ordering::SeqCst) {
            _ = timeout(PATIENCE, self.fetch()).await;
        }
    }

    /// Gives the ledger the events that it lacks, unless the site has a mirror.
    pub async fn deposit(&self) -> Result<()> {
        if self.site.config().mirror.is_some() {
            return Ok(());
        }
        self.to_the_end(async |this| {
            let mut standing = this.standing.lock().await;
            if let Some(known) = standing.take() {
                *standing = this.send(known).await.ok();
            }
            if standing.is_none() {
                *standing = Some(this.send(this.compare(None).await?).await?);
            }
            Ok(())
        })
        .await
    }

    /// The same for a reply, which goes out in any case: the site's own disk has the events.
    pub async fn deposit_briefly(&self) {
        _ = timeout(PATIENCE, self.deposit()).await;
    }

    /// Runs `work` even if the caller stops waiting, so that no exchange is left half done.
    async fn to_the_end<F>(&self, work: impl FnOnce(Self) -> F) -> Result<()>
    where
        F: Future<Output = Result<()>> + Send + 'static,
    {
        let outcome = tokio::spawn(work(self.clone())).await;
        outcome.map_err(|_| Error::unavailable("this site is stopping"))?
    }

    async fn compare(&self, known: Option<Standing>) -> Result<Standing> {
        let deposited = self.deposited().await?;
        if let Some(known) = known.filter(|(last, _)| *last == deposited) {
            return Ok(known);
        }
        let undeposited = match self.office.undeposited(deposited.prefix).await? {
            Some(undeposited) => undeposited,
            None => {
                let batches = self.batches(deposited.log_index).await?;
                self.office.take_back(batches).await?
            }
        };
        self.has_fetched.store(true, Ordering::SeqCst);
        Ok((deposited, undeposited))
    }

    async fn send(&self, (mut deposited, mut undeposited): Standing) -> Result<Standing> {
        let secret = self.site.config().secret;
        loop {
            let batch = self
                .office
                .next_batch(undeposited.clone(), deposited.prefix);
            let Some(batch) = batch.await? else {
                return Ok((deposited, undeposited));
            };
            let mut pieces = seal_batch(&secret, &batch.bytes).into_iter();
            while let Some(piece) = pieces.next() {
                let (after, is_last) = (deposited, pieces.len() == 0);
                let prefix = if is_last { batch.prefix } else { after.prefix };
                deposited = self
                    .site
                    .deposit(Deposit {
                        after,
                        prefix,
                        piece,
                    })
                    .await?;
            }
            undeposited = batch.rest;
            if batch.is_last {
                return Ok((deposited, undeposited));
            }
        }
    }

    async fn deposited(&self) -> Result<Deposited> {
        match self.site.ask(Query::Deposited).await? {
            Answer::Deposited(deposited) => Ok(deposited),
            other => Err(other.into()),
        }
    }

    /// Those of the deposit at `log_index`, and of all before it.
    async fn batches(&self, mut log_index: LogIndex) -> Result<Vec<Vec<u8>>> {
        let mut pieces = Vec::new();
        while log_index > 0 {
            let deposits = match self.site.ask(Query::Deposits(log_index)).await? {
                Answer::Deposits(deposits) => deposits,
                other => return Err(other.into()),
            };
            let earlier = deposits.last().map(|oldest| oldest.after.log_index);
            log_index = (earlier.filter(|&earlier| earlier < log_index)).ok_or_else(|| {
                Error::unavailable("the ledger lacks a deposit that it has named")
            })?;
            pieces.extend(deposits.into_iter().map(|deposit| deposit.piece));
        }
        let secret = self.site.config().secret;
        Ok(pools::bulk(move || open_batches(&secret, pieces)).await)
    }
}
