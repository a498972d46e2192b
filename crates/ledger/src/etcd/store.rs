//! What the ledger keeps in etcd, and the transactions that change it.
//!
//! | key under `tamsin/`         | value                                                 |
//! |-----------------------------|-------------------------------------------------------|
//! | `owner`                     | in an external etcd, the federation's name            |
//! | `head`                      | the log's [`Tip`]; every write compares it            |
//! | `entry/LOG_INDEX`           | the tip after a recent entry, and the entry           |
//! | `mark/HUB`                  | that hub's [`HubStatus`], and then its delay          |
//! | `relay/HUB/`                | a [`Relay`] of old entries for that hub               |
//! | `part/LOG_INDEX/DIGEST/N`   | a piece of an entry too large for one request         |
//! | `relay/HUB/DIGEST/N`        | the same for a relay                                  |
//! | `loan/HUB`                  | that hub's [`Loan`], while it repairs a segment       |
//! | `lent/HUB/copy/LENDER`      | another hub's copy of that segment                    |
//! | `lent/HUB/part/...`         | the pieces of those copies                            |
//! | `beat/HUB`                  | the generation of that hub's member                   |
//! | `compare/HUB`               | the write by which that hub last checked its member   |
//!
//! etcd's database has no checksums, so every value carries one; parts are named by their whole's.

use std::collections::BTreeMap;
use std::ops::Range;

use bytes::Bytes;
use serde::de::DeserializeOwned;
use serde::{Deserialize, Serialize};

use super::owner::Guarded;
use super::pace::PART_BYTES;
use super::parts::{OLD_PARTS_MAX, Paced};
use super::wire::{Compare, KeyValue, Op, Txn};
use crate::archive::{SegmentCopy, Tip};
use crate::witness::Standing;
use crate::{Error, checked};

/// The first byte under the checksum of every value but a part.
const FORMAT: u8 = 2;
/// A slow read is repeated at the other members, and then given up with all that it had received.
/// So each is kept short enough for a narrow link.
const PARTS_PER_READ: usize = 4;
const ENTRIES_PER_READ: u64 = 64;

/// The log's end, as one member had it.
#[derive(Clone, Copy)]
pub(super) struct Head {
    pub tip: Tip,
    /// etcd's revision at the last append or touch.
    pub heartbeat: u64,
}

/// What a hub tells the others about itself, several times a second.
#[derive(Clone, Copy, Serialize, Deserialize)]
pub(super) struct HubStatus {
    /// The end of its archive, which may not have been checked against etcd yet. It must stay the
    /// first field, because [a claim](super::owner::claim) reads it alone.
    pub tip: Tip,
    /// How many of those entries are both checked and synced to disk.
    pub safe: u64,
    /// Whether it has caught up, its member votes, and it could take over the lead.
    pub voting: bool,
    pub request: Option<RelayRequest>,
    /// The head that it has long been unable to reach, since neither etcd nor a peer has its next
    /// entry.
    pub stranded_below: Option<Tip>,
    /// See [`Ledger::report_sites_linked`](crate::Ledger::report_sites_linked).
    pub sites_linked: u32,
    /// That of its archive. It is looked up only while etcd has no head.
    pub epoch: Option<Epoch>,
    /// What its [witness](crate::witness) says of the archive.
    pub standing: Standing,
}

impl HubStatus {
    pub fn is_intact(&self) -> bool {
        self.standing == Standing::Intact
    }
}

/// The last epoch in an archive.
#[derive(Clone, Copy, PartialEq, Eq, Serialize, Deserialize)]
pub(super) enum Epoch {
    Known(u32),
    /// Only release d5d8d780 says this, of a damaged archive.
    Unreadable,
}

/// A request for entries that etcd no longer has.
#[derive(Clone, Copy, PartialEq, Eq, Serialize, Deserialize)]
pub(super) struct RelayRequest {
    pub from_hub: u8,
    pub after: Tip,
    /// Tells a repeated request from the one already answered.
    pub attempt: u64,
}

/// The answer to a [`RelayRequest`].
#[derive(Serialize, Deserialize)]
pub(super) struct Relay {
    pub after: Tip,
    /// A page of entries; `None` if the log never had that tip.
    pub page: Option<Payload>,
}

/// A request to all the other hubs for their copies of a segment.
#[derive(Clone, Copy, PartialEq, Eq, Serialize, Deserialize)]
pub(super) struct Loan {
    pub borrower: u8,
    /// An entry in the segment.
    pub log_index: u64,
    /// Tells a repeated request from the one already answered.
    pub nonce: u64,
}

/// Bytes of any size.
#[derive(Serialize, Deserialize)]
pub(super) enum Payload {
    Inline(Bytes),
    /// In parts, which were stored beforehand under this prefix.
    Parts(String),
}

/// All that a hub learns from etcd in a round of upkeep. None of it is stale.
pub(super) struct Survey {
    pub head: Option<Head>,
    /// By hub, each with the revision at which it was written.
    pub statuses: BTreeMap<u8, (HubStatus, i64)>,
    /// The [delays](super::delay) of the hubs that have told one, in milliseconds.
    pub delays_ms: BTreeMap<u8, u64>,
    /// What a peer has sent this hub, and the revision at which it did.
    pub relay: Option<(Relay, i64)>,
    pub revision: i64,
}

impl Survey {
    /// The archive to found a ledger from, once every hub here has looked up its epoch: the longest
    /// of the last epoch. A longer one of an earlier epoch is from a history that a recovery ended.
    pub fn best_archive(&self) -> Option<Tip> {
        let statuses = || self.statuses.values().map(|(status, _)| status);
        let epochs: Vec<Epoch> = statuses().map(|it| it.epoch).collect::<Option<_>>()?;
        // All hubs must choose alike, so a hub of release d5d8d780 gets the rule that it follows itself.
        let rank = |epoch| match epoch {
            Epoch::Known(epoch) if !epochs.contains(&Epoch::Unreadable) => epoch,
            _ => 0,
        };
        let ranked = (statuses().zip(&epochs)).map(|(status, &epoch)| (rank(epoch), status.tip));
        ranked.max().map(|(_, tip)| tip)
    }
}

/// How a compare-and-swap of the head ended.
pub(super) enum Swap {
    Done(Head),
    Refused(Option<Head>),
}

#[derive(Clone)]
pub(super) struct Store(pub Guarded, Paced);

impl Store {
    /// etcd must take requests with `parts_max` parts.
    pub fn new(client: Guarded, parts_max: usize) -> Self {
        Self(client.clone(), Paced::new(client, parts_max))
    }

    /// Moves the head from `from` to `to`, adding the entry between them if there is one. With a
    /// `heartbeat`, the head must not have been touched since then either.
    pub async fn swap(
        &self,
        from: Tip,
        to: Tip,
        entry: Option<Bytes>,
        heartbeat: Option<u64>,
    ) -> Result<Swap, Error> {
        let mut success = vec![Op::put(head_key(), encode(&to))];
        let parts = entry.map_or(Vec::new(), |entry| {
            let (payload, parts) = split(part_key(to.length), entry);
            success.push(Op::put(entry_key(to.length), encode(&(to, payload))));
            parts
        });
        let touch = Txn {
            compare: vec![Compare::equal(head_key(), encode(&from))],
            ..Txn::of([Op::put(head_key(), encode(&from))])
        };
        let mut compare = touch.compare.clone();
        compare.extend(
            heartbeat.map(|revision| Compare::last_written_at(head_key(), revision as i64)),
        );
        let swap = Txn {
            compare,
            success,
            failure: vec![Op::get(head_key())],
        };
        let reply = self.1.write(&parts, &touch, swap).await?;
        Ok(if reply.succeeded {
            Swap::Done(Head {
                tip: to,
                heartbeat: reply.header.revision as u64,
            })
        } else {
            Swap::Refused(head(reply.found(0))?)
        })
    }

    /// Creates the head, unless there is one: at `tip`, or after an `entry` that follows it.
    pub async fn found(&self, tip: Tip, entry: Option<Bytes>) -> Result<(), Error> {
        let create = match entry {
            None => Txn::of([Op::put(head_key(), encode(&tip))]),
            Some(entry) => {
                let to = tip.after(&entry);
                Txn::of([
                    Op::put(head_key(), encode(&to)),
                    Op::put(entry_key(to.length), encode(&(to, Payload::Inline(entry)))),
                ])
            }
        };
        self.0
            .call(Txn {
                compare: vec![Compare::absent(head_key())],
                ..create
            })
            .await
            .map(drop)
    }

    /// Deletes the ledger if its head is still `tip`, so that it is founded anew.
    pub async fn dissolve(&self, tip: Tip) -> Result<(), Error> {
        let prefixes = [
            "tamsin/head",
            "tamsin/entry/",
            "tamsin/part/",
            "tamsin/relay/",
        ];
        let dissolve = Txn {
            compare: vec![Compare::equal(head_key(), encode(&tip))],
            ..Txn::of(prefixes.map(|prefix| Op::delete(under(prefix))))
        };
        self.0.call(dissolve).await.map(drop)
    }

    /// The head and some of the entries from log index `from` on, possibly stale. Damaged ones are
    /// left out.
    pub async fn recent(&self, from: u64) -> Result<(Option<Head>, Vec<(Tip, Payload)>), Error> {
        let entries = entry_key(from)..entry_key(from + ENTRIES_PER_READ);
        let reply = self
            .0
            .call(Txn::of([Op::get(head_key()), Op::range(entries)]))
            .await?;
        Ok((head(reply.found(0))?, sound(reply.found(1))))
    }

    /// Publishes this hub's status and reads the rest. One transaction does both, because etcd 3.4
    /// can answer even a linearizable read from the past after a pause, but never a write.
    /// It does neither if etcd does not name this federation.
    pub async fn survey(
        &self,
        hub: u8,
        status: HubStatus,
        delay_ms: Option<u64>,
    ) -> Result<Option<Survey>, Error> {
        let ops = [
            // The delay comes last, so a mark that an earlier release has stored still gives a status.
            Op::put(format!("tamsin/mark/{hub}"), encode(&(status, delay_ms))),
            Op::get(head_key()),
            Op::range(under("tamsin/mark/")),
            Op::get(relay_key(hub)),
        ];
        let Some(reply) = self.0.call_if_owner(Txn::of(ops)).await? else {
            return Ok(None);
        };
        let relay = reply.found(3).first();
        let relay = relay.and_then(|found| Some((decode(found).ok()?, found.mod_revision)));
        Ok(Some(Survey {
            head: head(reply.found(1))?,
            statuses: statuses(reply.found(2)),
            delays_ms: delays_ms(reply.found(2)),
            relay,
            revision: reply.header.revision,
        }))
    }

    /// Reads the head and the statuses, and publishes nothing. They may be stale.
    pub async fn glance(&self) -> Result<Survey, Error> {
        let ops = [Op::get(head_key()), Op::range(under("tamsin/mark/"))];
        let reply = self.0.call(Txn::of(ops)).await?;
        Ok(Survey {
            head: head(reply.found(0))?,
            statuses: statuses(reply.found(1)),
            delays_ms: delays_ms(reply.found(1)),
            relay: None,
            revision: reply.header.revision,
        })
    }

    pub async fn send_relay(
        &self,
        hub: u8,
        after: Tip,
        page: Option<Vec<Bytes>>,
    ) -> Result<(), Error> {
        let page = match page {
            Some(entries) => Some(self.wrap(relay_key(hub), encode(&entries)).await?),
            None => None,
        };
        self.0
            .call(Txn::of([Op::put(
                relay_key(hub),
                encode(&Relay { after, page }),
            )]))
            .await
            .map(drop)
    }

    /// The page in a relay, or the copy in a loan.
    pub async fn open<T: DeserializeOwned>(&self, payload: Payload) -> Result<T, Error> {
        decode(&KeyValue {
            key: "a payload".into(),
            value: self.unwrap(payload).await?,
            mod_revision: 0,
        })
    }

    pub async fn clear_relay(&self, hub: u8) -> Result<(), Error> {
        self.0
            .call(Txn::of([Op::delete(under(&relay_key(hub)))]))
            .await
            .map(drop)
    }

    pub async fn ask_loan(&self, loan: Loan) -> Result<(), Error> {
        let ops = [
            Op::delete(under(&lent_key(loan.borrower))),
            Op::put(loan_key(loan.borrower), encode(&loan)),
        ];
        self.0.call(Txn::of(ops)).await.map(drop)
    }

    /// The loans that are asked for, possibly stale.
    pub async fn loans(&self) -> Result<Vec<Loan>, Error> {
        Ok(sound(
            self.0
                .call(Txn::of([Op::range(under("tamsin/loan/"))]))
                .await?
                .found(0),
        ))
    }

    /// Answers a loan. If it has ended meanwhile, nothing is left behind.
    pub async fn lend(&self, loan: Loan, lender: u8, copy: &SegmentCopy) -> Result<(), Error> {
        let lent = lent_key(loan.borrower);
        let parts = format!("{lent}part/{lender}/{}/", loan.nonce);
        let payload = self.wrap(parts.clone(), encode(copy)).await?;
        let answer = Txn {
            compare: vec![Compare::equal(loan_key(loan.borrower), encode(&loan))],
            success: vec![Op::put(
                format!("{lent}copy/{lender}"),
                encode(&(lender, payload)),
            )],
            failure: vec![Op::delete(under(&parts))],
        };
        self.0.call_patiently(answer).await.map(drop)
    }

    /// The answers so far to a hub's loan, each with its lender.
    pub async fn lent(&self, borrower: u8) -> Result<Vec<(u8, Payload)>, Error> {
        let copies = Op::range(under(&format!("{}copy/", lent_key(borrower))));
        Ok(sound(
            self.0.call_patiently(Txn::of([copies])).await?.found(0),
        ))
    }

    pub async fn end_loan(&self, borrower: u8) -> Result<(), Error> {
        let ops = [lent_key(borrower), loan_key(borrower)].map(|prefix| Op::delete(under(&prefix)));
        self.0.call(Txn::of(ops)).await.map(drop)
    }

    /// Deletes the entries up to `log_index`, and the parts of appends there that won or lost.
    pub async fn trim(&self, log_index: u64) -> Result<(), Error> {
        let deletions = [entry_key, part_key].map(|key| Op::delete(key(0)..key(log_index + 1)));
        self.0.call(Txn::of(deletions)).await.map(drop)
    }

    /// Frees the space of everything deleted or overwritten before `revision`.
    pub async fn compact(&self, revision: i64) -> Result<(), Error> {
        self.0.compact(revision).await
    }

    async fn wrap(&self, prefix: String, bytes: Bytes) -> Result<Payload, Error> {
        let (payload, parts) = split(prefix, bytes);
        if !parts.is_empty() {
            let client = Paced::new(self.0.clone(), OLD_PARTS_MAX);
            (client.write(&parts, &Txn::default(), Txn::default())).await?;
        }
        Ok(payload)
    }

    pub async fn unwrap(&self, payload: Payload) -> Result<Bytes, Error> {
        let prefix = match payload {
            Payload::Inline(bytes) => return Ok(bytes),
            Payload::Parts(prefix) => prefix,
        };
        let mut bytes = Vec::new();
        for first in (0..).step_by(PARTS_PER_READ) {
            let keys = part_name(&prefix, first)..part_name(&prefix, first + PARTS_PER_READ);
            let reply = self.0.call_patiently(Txn::of([Op::range(keys)])).await?;
            let parts = reply.found(0);
            for part in parts {
                bytes.extend_from_slice(&part.value);
            }
            if parts.len() < PARTS_PER_READ {
                break;
            }
        }
        if !prefix.ends_with(&format!("{}/", blake3::hash(&bytes))) {
            return Err(Error::Unavailable(format!("{prefix} is not whole in etcd")));
        }
        Ok(bytes.into())
    }
}

pub(crate) fn head_key() -> String {
    "tamsin/head".into()
}

fn entry_key(log_index: u64) -> String {
    format!("tamsin/entry/{log_index:020}")
}

fn part_key(log_index: u64) -> String {
    format!("tamsin/part/{log_index:020}/")
}

/// Parts are named by the whole's digest, so two hubs racing for a log index cannot mix theirs.
fn split(prefix: String, bytes: Bytes) -> (Payload, Vec<Op>) {
    if bytes.len() <= PART_BYTES {
        return (Payload::Inline(bytes), Vec::new());
    }
    let prefix = format!("{prefix}{}/", blake3::hash(&bytes));
    let put = |(number, part)| Op::put(part_name(&prefix, number), bytes.slice_ref(part));
    let parts = bytes.chunks(PART_BYTES).enumerate().map(put).collect();
    (Payload::Parts(prefix), parts)
}

fn part_name(prefix: &str, number: usize) -> String {
    format!("{prefix}{number:04}")
}

fn relay_key(hub: u8) -> String {
    format!("tamsin/relay/{hub}/")
}

fn loan_key(borrower: u8) -> String {
    format!("tamsin/loan/{borrower}/")
}

fn lent_key(borrower: u8) -> String {
    format!("tamsin/lent/{borrower}/")
}

/// The keys that start with `prefix`.
pub(crate) fn under(prefix: &str) -> Range<String> {
    prefix.to_owned()..format!("{prefix}~")
}

fn statuses(found: &[KeyValue]) -> BTreeMap<u8, (HubStatus, i64)> {
    let parse = |found| Some((hub_of(found)?, (decode(found).ok()?, found.mod_revision)));
    found.iter().filter_map(parse).collect()
}

fn delays_ms(found: &[KeyValue]) -> BTreeMap<u8, u64> {
    let parse = |found| {
        let (_, delay_ms): (HubStatus, Option<u64>) = decode(found).ok()?;
        Some((hub_of(found)?, delay_ms?))
    };
    found.iter().filter_map(parse).collect()
}

fn hub_of(mark: &KeyValue) -> Option<u8> {
    mark.key.rsplit('/').next()?.parse().ok()
}

fn head(found: &[KeyValue]) -> Result<Option<Head>, Error> {
    found
        .first()
        .map(|found| {
            Ok(Head {
                tip: decode(found)?,
                heartbeat: found.mod_revision as u64,
            })
        })
        .transpose()
}

pub(crate) fn encode(value: &impl Serialize) -> Bytes {
    let body: Bytes = postcard::to_extend(value, Vec::new())
        .expect("these types always serialize")
        .into();
    checked::encode(&(FORMAT, body)).into()
}

fn decode<T: DeserializeOwned>(found: &KeyValue) -> Result<T, Error> {
    let damaged = || Error::Unavailable(format!("{} is damaged in etcd", found.key));
    let (format, body): (u8, Bytes) = checked::decode(&found.value).ok_or_else(damaged)?;
    if format != FORMAT {
        return Err(Error::UnknownFormat {
            what: format!("{} in etcd", found.key),
            found: format.into(),
        });
    }
    postcard::from_bytes(&body).map_err(|_| damaged())
}

pub(crate) fn is_damaged(found: &KeyValue) -> bool {
    checked::decode::<(u8, Bytes)>(&found.value).is_none()
}

/// The values that are not damaged.
pub(crate) fn sound<T: DeserializeOwned>(found: &[KeyValue]) -> Vec<T> {
    found
        .iter()
        .filter_map(|found| decode(found).ok())
        .collect()
}
