//! Borrowing the other hubs' copies of a damaged segment, through etcd.
//!
//! A lender sends its file as it is, damaged or not, and whatever state its own archive is in. So
//! no repair ever waits for another, and hubs that are all damaged mend each other.

use std::collections::BTreeMap;
use std::sync::Arc;
use std::time::Duration;

use tokio::time::sleep;

use super::Replica;
use super::store::Loan;
use crate::archive::Anchor;
use crate::scrub::Mender;
use crate::{Error, blocking, nonce};

/// Loans are polled, like all else in etcd: release 3.4 can lose the events of a watch.
const POLL_EVERY: Duration = Duration::from_millis(250);

impl Mender for Replica {
    async fn mend(&self, anchor: Anchor) -> Result<(), Error> {
        self.store
            .ask_loan(Loan {
                borrower: self.hub,
                log_index: anchor.tip.length,
                nonce: nonce(),
            })
            .await?;
        let mut copies = BTreeMap::new();
        loop {
            sleep(POLL_EVERY).await;
            let Ok(offers) = self.store.lent(self.hub).await else {
                continue;
            };
            for (lender, payload) in offers {
                if !copies.contains_key(&lender)
                    && let Ok(copy) = self.store.open(payload).await
                {
                    copies.insert(lender, copy);
                    let (archive, copies) =
                        (self.archive.clone(), copies.values().cloned().collect());
                    if blocking(move || archive.mend(anchor, copies)).await? {
                        return Ok(());
                    }
                }
            }
        }
    }

    async fn tidy(&self) {
        // What stays behind is cleared by this hub's next loan.
        _ = self.store.end_loan(self.hub).await;
    }
}

/// Answers the other hubs' requests, until dropped.
pub(super) async fn lend(replica: Arc<Replica>) {
    let mut answered = BTreeMap::new();
    loop {
        sleep(POLL_EVERY).await;
        for loan in replica.store.loans().await.unwrap_or_default() {
            if loan.borrower == replica.hub || answered.get(&loan.borrower) == Some(&loan) {
                continue;
            }
            match answer(&replica, loan).await {
                Ok(()) => _ = answered.insert(loan.borrower, loan),
                Err(error) => tracing::debug!(%error, "cannot lend a segment yet"),
            }
        }
    }
}

async fn answer(replica: &Replica, loan: Loan) -> Result<(), Error> {
    let archive = replica.archive.clone();
    let copy = blocking(move || archive.copy(loan.log_index)).await?;
    replica.store.lend(loan, replica.hub, &copy).await
}
