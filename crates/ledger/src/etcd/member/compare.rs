//! Checking a member's database against the others'.
//!
//! Raft makes the members agree on the writes, but each applies them to its own database, which has
//! no checksums. After rot there, one member can grant an append that the others refuse, and etcd
//! goes on without noticing.

use std::time::Duration;

use tokio::task::JoinSet;
use tokio::time::sleep;

use super::{ASK_LIMIT, POLL_EVERY, Supervisor};
use crate::etcd::store::{encode, head_key, is_damaged};
use crate::etcd::wire::{Op, Txn};
use crate::{majority, nonce};

const COMPARE_EVERY: Duration = Duration::from_secs(1);
/// How often a member that has not got as far yet is asked again.
const ASKS_MAX: usize = 5;

impl Supervisor {
    /// Has this hub use its own member for as long as that is found sound. Returns only with a
    /// reason to give it up.
    pub(super) async fn keep_comparing(&self) -> &'static str {
        loop {
            match self.compare().await {
                Err(reason) => return reason,
                Ok(false) => sleep(POLL_EVERY).await,
                Ok(true) => {
                    self.client.settle_on(self.own);
                    sleep(COMPARE_EVERY).await;
                }
            }
        }
    }

    /// Makes a write, and has the others say what their databases held at its revision. Says
    /// whether a majority is known to agree with this member.
    async fn compare(&self) -> Result<bool, &'static str> {
        let (key, hubs) = (
            format!("tamsin/compare/{}", self.settings.hub),
            self.settings.members.len(),
        );
        let write = Txn::of([
            Op::put(key.clone(), encode(&nonce())),
            Op::get(key.clone()),
            Op::get(head_key()),
        ]);
        let Ok(own) = self.client.ask(self.own, write, ASK_LIMIT).await else {
            return Ok(false);
        };
        if own.found(2).iter().any(is_damaged) {
            return Err("its database is damaged");
        }
        let mut asks = JoinSet::new();
        for peer in (0..hubs).filter(|&hub| hub != self.own) {
            let (client, key, own) = (self.client.clone(), key.clone(), own.clone());
            asks.spawn(async move {
                let ask = async |op| client.ask(peer, Txn::of([op]), ASK_LIMIT).await.ok();
                let written = own.found(1).first()?;
                for _ in 0..ASKS_MAX {
                    match ask(Op::get(key.clone())).await?.found(0) {
                        // Revisions part ways, for good, at the first write that came out
                        // differently.
                        [found] if found.value == written.value && found != written => {
                            return Some(false);
                        }
                        [found] if found == written => {
                            let head =
                                Op::range_at(head_key()..String::new(), written.mod_revision);
                            return Some(ask(head).await?.found(0) == own.found(2));
                        }
                        _ => sleep(POLL_EVERY).await,
                    }
                }
                None
            });
        }
        let (mut agreeing, mut differing) = (1, 0);
        while agreeing < majority(hubs)
            && let Some(answer) = asks.join_next().await
        {
            match answer {
                Ok(Some(true)) => agreeing += 1,
                Ok(Some(false)) => differing += 1,
                _ => {}
            }
        }
        if differing >= majority(hubs) {
            return Err("its database differs from those of a majority");
        }
        Ok(agreeing >= majority(hubs))
    }
}
