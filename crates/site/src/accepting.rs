//! Giving the ledger a long list of requests, in several calls.

use futures_util::{StreamExt, TryStreamExt, stream};
use tamsin_protocol::hub::CALL_PATIENTS_MAX;
use tamsin_protocol::site::ClientRequest;
use tamsin_protocol::{ErasureOrder, ErasureStatus, Reply};

use crate::persons::batches;
use crate::{Error, Site};

/// A call spends most of its time on the links to the leader, the other hubs and the keepers, so a
/// list has this many under way. More would make other hospitals' erasures wait behind them.
const CALLS_AT_ONCE: usize = 3;

impl Site {
    /// The status of each order, once all are accepted.
    pub(crate) async fn accept_orders(
        &self,
        orders: &[ErasureOrder],
    ) -> Result<Vec<ErasureStatus>, Error> {
        let parts = batches(orders, CALL_PATIENTS_MAX, weight).into_iter();
        let calls = Vec::from_iter(parts.map(|part| self.accept_part(part)));
        stream::iter(calls)
            .buffered(CALLS_AT_ONCE)
            .try_concat()
            .await
    }

    /// If links make a part long, the leader takes only its beginning, and the rest is sent again.
    async fn accept_part(&self, orders: &[ErasureOrder]) -> Result<Vec<ErasureStatus>, Error> {
        let mut accepted = Vec::with_capacity(orders.len());
        loop {
            let rest = &orders[accepted.len()..];
            let reply = self.call(ClientRequest::Erase(rest.to_vec())).await?;
            let ordered = Vec::from_iter(rest.iter().map(|order| order.pseudonym));
            if let Reply::Accepted(list) = &reply
                && let Some(statuses) = list.of_accepted(&ordered)
            {
                accepted.extend(statuses);
            } else {
                return Err(reply.into());
            }
            if accepted.len() == orders.len() {
                return Ok(accepted);
            }
        }
    }
}

/// How many identifiers an order counts as. A leader renews no lease while it carries out a call,
/// and only a review tells beforehand how many the links will add.
fn weight(order: &ErasureOrder) -> usize {
    const UNREVIEWED_IDENTIFIERS: usize = 10;
    match order.reviewed {
        Some(_) => order.identifiers(),
        None => UNREVIEWED_IDENTIFIERS,
    }
}
