//! Takes an audit trail back from the ledger's deposits, without ever having all of them in memory.
//!
//! Each deposit names only the one before it, and the trail needs the oldest first. So the site walks
//! back through the pages and keeps only the oldest. It then fetches the others again, in order.

use std::collections::HashSet;

use axum::body::Bytes;
use tamsin_office::{Office, Undeposited};
use tamsin_protocol::sealing::BatchOpener;
use tamsin_protocol::trail::{DamagedDeposit, Deposited};
use tamsin_protocol::{Answer, LogIndex, Query};
use tamsin_site::{Error, Site};

use crate::pools;
use crate::problem::Result;

/// About this much of the deposits is in memory at once. A shorter trail is fetched only once.
const PART_BYTES: usize = 16 << 20;

/// How far the work has come. Over a narrow link, beginning again after each failure might never end.
pub struct Retrieval {
    /// Where the deposits stood when it began.
    pub deposited: Deposited,
    /// The newest deposit of each part that is left for later, newest first.
    later_parts: Vec<LogIndex>,
    /// The newest deposit of the part that is being fetched.
    part: LogIndex,
    /// The latest deposit that this part lacks.
    next: LogIndex,
    /// The deposits up to this one are in the trail.
    merged: LogIndex,
    pieces: Vec<Bytes>,
    opener: BatchOpener,
    /// The ids of the events in the merged deposits.
    events: HashSet<i64>,
    damaged: Vec<DamagedDeposit>,
}

impl Retrieval {
    pub fn new(deposited: Deposited) -> Self {
        Self {
            deposited,
            later_parts: Vec::new(),
            part: deposited.log_index,
            next: deposited.log_index,
            merged: 0,
            pieces: Vec::new(),
            opener: BatchOpener::default(),
            events: HashSet::new(),
            damaged: Vec::new(),
        }
    }

    /// Gives the trail every part but the newest, and fetches that. Call it again after a failure.
    pub async fn go_on(&mut self, site: &Site, office: &Office) -> Result<()> {
        loop {
            let mut bytes: usize = self.pieces.iter().map(Bytes::len).sum();
            while self.next > self.merged {
                if bytes >= PART_BYTES {
                    self.later_parts.push(self.part);
                    self.pieces.clear();
                    (self.part, bytes) = (self.next, 0);
                }
                bytes += self.fetch_page(site).await?;
            }
            let Some(following) = self.later_parts.pop() else {
                return Ok(());
            };
            match office.take_back_part(self.open(site).await).await {
                Ok(events) => self.events.extend(events),
                Err(error) => {
                    // Those batches are gone, and one may have begun in an earlier part.
                    *self = Self::new(self.deposited);
                    return Err(error.into());
                }
            }
            (self.merged, self.part, self.next) = (self.part, following, following);
            self.damaged
                .retain(|deposit| deposit.log_index <= self.merged);
        }
    }

    /// Gives the trail the newest part. Returns what the ledger lacks, and what it cannot read.
    pub async fn finish(
        mut self,
        site: &Site,
        office: &Office,
    ) -> Result<(Undeposited, Vec<DamagedDeposit>)> {
        let batches = self.open(site).await;
        Ok((office.take_back(batches, self.events).await?, self.damaged))
    }

    /// Returns how many bytes it has added.
    async fn fetch_page(&mut self, site: &Site) -> Result<usize> {
        let deposits = match site.ask(Query::Deposits(self.next)).await? {
            Answer::Deposits(deposits) => deposits,
            Answer::DamagedDeposit(damaged) if damaged.earlier < self.next => {
                self.next = damaged.earlier;
                self.damaged.push(damaged);
                return Ok(0);
            }
            other => return Err(other.into()),
        };
        let earlier = deposits.last().map(|oldest| oldest.after.log_index);
        let earlier = earlier.filter(|&earlier| earlier < self.next);
        self.next = earlier
            .ok_or_else(|| Error::unavailable("the ledger lacks a deposit that it has named"))?;
        let bytes = deposits.iter().map(|deposit| deposit.piece.len()).sum();
        let pieces = deposits.into_iter().map(|deposit| deposit.piece);
        self.pieces.extend(pieces);
        Ok(bytes)
    }

    async fn open(&mut self, site: &Site) -> Vec<Vec<u8>> {
        let (secret, pieces) = (site.config().secret, std::mem::take(&mut self.pieces));
        let mut opener = std::mem::take(&mut self.opener);
        let (batches, opener) = pools::bulk(move || (opener.open(&secret, pieces), opener)).await;
        self.opener = opener;
        batches
    }
}
