//! Putting a value into etcd in parts, at the [pace](super::pace) that the links between the hubs bear.

use std::sync::{Arc, Mutex};
use std::time::Instant;

use prost::Message;

use super::owner::Guarded;
use super::pace::Pace;
use super::wire::{Op, Txn, TxnReply};
use crate::{Error, locked};

/// The most parts in a request to the hubs' own members. That holds any entry of a storm or a load.
pub(super) const MEMBER_PARTS_MAX: usize = 32;
/// etcd's default limit on a request is 24 parts.
pub(super) const EXTERNAL_PARTS_MAX: usize = 16;
/// Old entries for another hub are not urgent, and the link of etcd's leader carries each part to
/// every member. So they leave room on it.
pub(super) const OLD_PARTS_MAX: usize = 2;

/// A client that times its writes. Clones share what they learn.
#[derive(Clone)]
pub(super) struct Paced {
    client: Guarded,
    pace: Arc<Mutex<Pace>>,
}

impl Paced {
    pub fn new(client: Guarded, parts_max: usize) -> Self {
        let pace = Arc::new(Mutex::new(Pace::new(parts_max)));
        Self { client, pace }
    }

    /// Stores the first of `parts`, and makes the request `last` together with the rest.
    ///
    /// The first parts go in copies of `touch`, which changes the heartbeat. So a leader is not taken
    /// for dead as long as its entry is getting through, however slowly.
    pub async fn write(&self, mut parts: &[Op], touch: &Txn, last: Txn) -> Result<TxnReply, Error> {
        loop {
            let at_once = locked(&self.pace).parts_at_once(Instant::now());
            if parts.len() <= at_once {
                return self.request(last, parts).await;
            }
            let (first, rest) = parts.split_at(at_once);
            if !self.request(touch.clone(), first).await?.succeeded {
                self.request(Txn::default(), first).await?;
            }
            parts = rest;
        }
    }

    async fn request(&self, mut request: Txn, parts: &[Op]) -> Result<TxnReply, Error> {
        // Raft carries both branches of a transaction, so the parts must be in only one.
        request.success.extend_from_slice(parts);
        let (bytes, began_at) = (request.encoded_len(), Instant::now());
        let reply = match parts {
            [] => self.client.call(request).await?,
            _ => (self.client.call_patiently(request).await)
                .inspect_err(|_| locked(&self.pace).start_over())?,
        };
        locked(&self.pace).measure(bytes, began_at, Instant::now());
        Ok(reply)
    }
}
