//! Keeping the hubs of two federations from sharing one external etcd.
//!
//! A hub would take another federation's ledger for a history of its own that it has lost. So etcd
//! holds its owner's name, and every transaction depends on finding the hub's own there. Members
//! need no name, since they answer only their own federation's certificates.

use bytes::Bytes;

use super::client::Client;
use super::store::{encode, head_key, sound, under};
use super::wire::{Compact, Compare, KeyValue, Op, Range, Txn, TxnReply};
use super::{Replica, quota};
use crate::Error;
use crate::archive::Tip;

/// A client whose transactions succeed only in its own federation's etcd.
#[derive(Clone)]
pub(super) struct Guarded {
    client: Client,
    /// The federation's name, as it is stored. Hubs that run their own members have none.
    owner: Option<Bytes>,
}

impl Guarded {
    pub fn new(client: Client, federation: Option<&str>) -> Self {
        let owner = federation.map(|name| encode(&name));
        Self { client, owner }
    }

    /// See [`Client::call`].
    pub async fn call(&self, txn: Txn) -> Result<TxnReply, Error> {
        self.call_if_owner(txn).await?.ok_or_else(unclaimed)
    }

    /// See [`Client::call_patiently`].
    pub async fn call_patiently(&self, txn: Txn) -> Result<TxnReply, Error> {
        let reply = self.client.call_patiently(self.guard(txn)).await?;
        self.if_owner(reply).ok_or_else(unclaimed)
    }

    /// Like [`call`](Self::call), but with `None` if etcd does not name this federation.
    pub async fn call_if_owner(&self, txn: Txn) -> Result<Option<TxnReply>, Error> {
        Ok(self.if_owner(self.client.call(self.guard(txn)).await?))
    }

    /// This cannot be made conditional, so call it only just after a transaction.
    pub async fn compact(&self, revision: i64) -> Result<(), Error> {
        let physical = false;
        (self.client.ask_preferred(Compact { revision, physical })).await
    }

    /// See [`quota::make_room`]. A full etcd may refuse even a transaction that only reads.
    pub async fn make_room(&self) -> Result<(), Error> {
        if let Some(owner) = &self.owner {
            let key = owner_key();
            let named = self
                .client
                .call(Range {
                    key,
                    ..Range::default()
                })
                .await?;
            if named.kvs.first().is_none_or(|named| named.value != owner) {
                return Err(unclaimed());
            }
        }
        quota::make_room(&self.client).await
    }

    fn guard(&self, mut txn: Txn) -> Txn {
        if let Some(owner) = &self.owner {
            txn.compare.push(Compare::equal(owner_key(), owner.clone()));
            txn.failure.push(Op::get(owner_key()));
        }
        txn
    }

    fn if_owner(&self, reply: TxnReply) -> Option<TxnReply> {
        let Some(owner) = self.owner.as_ref().filter(|_| !reply.succeeded) else {
            return Some(reply);
        };
        let found = reply.found(reply.responses.len().checked_sub(1)?).first()?;
        (found.value == owner).then_some(reply)
    }
}

/// Writes this federation's name into an etcd that has no owner, unless it holds a ledger that may
/// be another's. Releases up to 9c4fe45 left their ledgers without a name.
pub(super) async fn claim(replica: &Replica) -> Result<(), Error> {
    let Guarded { client, owner } = &replica.store.0;
    let Some(own) = owner else {
        return Ok(());
    };
    let look = Txn {
        // This is never carried out. A transaction that could write is not answered from the past.
        failure: vec![Op::put(owner_key(), own.clone())],
        ..Txn::of([
            Op::get(owner_key()),
            Op::get(head_key()),
            Op::range(under("tamsin/mark/")),
        ])
    };
    let reply = client.call(look).await?;
    let (named, head, statuses) = (reply.found(0), reply.found(1), reply.found(2));
    if let Some(name) = sound::<String>(named).pop() {
        if encode(&name) == own {
            return Ok(());
        }
        replica.view().foreign_owner = Some(name.clone());
        return Err(Error::Foreign { owner: name });
    }
    let unchanged = |key, found: &[KeyValue]| match found.first() {
        Some(found) => Compare::equal(key, found.value.clone()),
        None => Compare::absent(key),
    };
    let mut compare = vec![unchanged(owner_key(), named)];
    if head.is_empty() || sound::<Tip>(head) == [Tip::default()] {
        compare.push(unchanged(head_key(), head));
    } else if !shares_history(replica, [sound(head), sound(statuses)].concat()).await? {
        return Err(Error::Unavailable(
            "etcd holds a ledger that names no federation, and this hub's archive does not show it \
             to be its own. Start a hub that has that ledger, or give this federation an etcd of \
             its own. If it is this federation's and no hub has it any more, stop the hubs and \
             delete the keys under tamsin/"
                .into(),
        ));
    }
    let claim = Txn {
        compare,
        ..Txn::of([Op::put(owner_key(), own.clone())])
    };
    client.call(claim).await.map(drop)
}

/// Whether the archive passes through one of `tips`. A hub that stopped before the others lacks the
/// head, but its last status is still in etcd, and in every release a status begins with its tip.
async fn shares_history(replica: &Replica, tips: Vec<Tip>) -> Result<bool, Error> {
    let shared = replica.on_disk(move |archive| {
        let is_shared = |&tip: &Tip| tip.length > 0 && archive.passes(tip);
        Ok(tips.iter().any(is_shared))
    });
    shared.await
}

fn owner_key() -> String {
    "tamsin/owner".into()
}

fn unclaimed() -> Error {
    Error::Unavailable("etcd does not name this federation as its owner".into())
}
