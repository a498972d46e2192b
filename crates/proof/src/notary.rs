//! The leading hub's side of every proof, in two steps so that erasures never wait for one.
//!
//! An [`Order`] takes what it needs from the hub's state. The [`Notary`] does the reading, hashing and
//! signing, on any thread, from the archive and a [`Roll`].

use ed25519_dalek::SigningKey;
use tamsin_protocol::hub::Roll;
use tamsin_protocol::{Answer, Position, SiteId, State, Wanted};

use crate::archive::{Archive, Source, Stub, Unprovable};
use crate::audit::Draft;
use crate::certificate::Docket;
use crate::{encode, notes};

/// A proof to be made.
pub struct Order {
    origin: String,
    asker: SiteId,
    task: Task,
}

enum Task {
    Certificate(Docket),
    Head { since: Option<u64> },
    Entry(Stub),
    Keys,
    Extract(Box<Draft>),
}

impl Order {
    /// The order, and the position that its roll must reach; or the answer that there can be no such proof.
    pub fn new(state: &State, asker: SiteId, wanted: Wanted) -> Result<(Self, Position), Answer> {
        let (task, position) = match wanted {
            Wanted::Certificate(token) => {
                let completed = state.erasures().get(token).ok_or(Answer::NotFound)?.completed;
                (Task::Certificate(Docket::new(state, token).ok_or(Answer::NotComplete)?), completed)
            }
            Wanted::Head { since } if since <= Some(state.position()) => {
                (Task::Head { since }, state.position())
            }
            Wanted::Entry(position) if (1..=state.position()).contains(&position) => {
                (Task::Entry(Stub::new(state, position)), position)
            }
            Wanted::Head { .. } | Wanted::Entry(_) => return Err(Answer::NotFound),
            Wanted::Keys => (Task::Keys, state.position()),
            Wanted::Extract { nonce } => {
                (Task::Extract(Box::new(Draft::new(state, asker, nonce).ok_or(Answer::NotFound)?)), 0)
            }
        };
        Ok((Self { origin: state.origin().into(), asker, task }, position))
    }
}

/// Fulfils orders.
pub struct Notary {
    archive: Archive,
    key: SigningKey,
}

impl Notary {
    /// The notary of the hub that has this ledger and key.
    pub fn new(source: Source, key: SigningKey) -> Self {
        Self { archive: Archive::new(source), key }
    }

    /// The bytes of an [`Answer::Proof`], which [`decode`](crate::decode) reads as [`Wanted`] describes.
    pub fn fulfil(
        &mut self,
        Order { origin, asker, task }: Order,
        roll: &Roll,
    ) -> Result<Vec<u8>, Unprovable> {
        let note = || notes::cosigned_head(roll, &origin, self.key.verifying_key(), asker);
        Ok(match task {
            Task::Certificate(docket) => encode(&docket.evidence(&mut self.archive, roll)?),
            Task::Head { since: None } => encode(&note()),
            Task::Head { since: Some(size) } => encode(&notes::extension(roll, size, &note())),
            Task::Entry(stub) => encode(&notes::entry(roll, self.archive.open(stub)?.header, &note())),
            Task::Keys => encode(&notes::site_keys(roll, &origin)),
            Task::Extract(draft) => encode(&draft.sign(&mut self.archive, &origin, &self.key)?),
        })
    }
}
