//! The leading hub's side of every proof, in two steps so that erasures never wait for one.
//!
//! A [`ProofTask`] takes what it needs from the hub's state. The [`Prover`] does the reading,
//! hashing and signing, on any thread, from the archive and a [`RosterSnapshot`].

use std::collections::HashMap;
use std::collections::hash_map::Entry;

use ed25519_dalek::SigningKey;
use tamsin_protocol::{Answer, Digest, LogIndex, RosterSnapshot, SiteId, Wanted};
use tamsin_state::State;

use crate::archive::{Archive, Source, Stub, Unprovable};
use crate::audit::{ExtractUnderWay, PART_PATIENTS};
use crate::certificate::ErasureEntries;
use crate::encoding::encode;
use crate::notes;

/// Each takes 32 bytes for each patient, and keeps a snapshot of the state.
const LONG_EXTRACTS_MAX: usize = 8;

/// A proof to be made.
pub struct ProofTask {
    origin: String,
    asker: SiteId,
    task: Task,
}

enum Task {
    Certificate(Box<ErasureEntries>),
    Head {
        since: Option<u64>,
    },
    Entry(Stub),
    Keys,
    /// With its nonce. A clone of the state costs nothing here, and a roster may have millions of patients.
    BeginExtract(Digest, Box<State>),
    ExtractPart(Digest, u32),
}

impl ProofTask {
    /// The task, and the log index that its snapshot must reach; or the answer that there can be
    /// no such proof.
    pub fn new(state: &State, asker: SiteId, wanted: Wanted) -> Result<(Self, LogIndex), Answer> {
        let (task, log_index) = match wanted {
            Wanted::Certificate(pseudonym) => {
                state.erasures().get(pseudonym).ok_or(Answer::NotFound)?;
                let entries = ErasureEntries::new(state, pseudonym).ok_or(Answer::NotComplete)?;
                let log_index = entries.last_index();
                (Task::Certificate(Box::new(entries)), log_index)
            }
            Wanted::Head { since } if since <= Some(state.last_index()) => {
                (Task::Head { since }, state.last_index())
            }
            Wanted::Entry(log_index) if (1..=state.last_index()).contains(&log_index) => {
                (Task::Entry(Stub::new(state, log_index)), log_index)
            }
            Wanted::Head { .. } | Wanted::Entry(_) => return Err(Answer::NotFound),
            Wanted::Keys => (Task::Keys, state.last_index()),
            Wanted::Extract { nonce, part: 0 } => {
                state.member(asker).ok_or(Answer::NotFound)?;
                (Task::BeginExtract(nonce, Box::new(state.clone())), 0)
            }
            Wanted::Extract { nonce, part } => (Task::ExtractPart(nonce, part), 0),
        };
        Ok((
            Self {
                origin: state.origin().into(),
                asker,
                task,
            },
            log_index,
        ))
    }
}

/// Carries out each [`ProofTask`].
pub struct Prover {
    archive: Archive,
    key: SigningKey,
    /// Each site's extract of which further parts are due, and whether one was asked for lately.
    extracts: HashMap<SiteId, (ExtractUnderWay, bool)>,
}

impl Prover {
    /// The prover of the hub that has this ledger and key.
    pub fn new(source: Source, key: SigningKey) -> Self {
        Self {
            archive: Archive::new(source),
            key,
            extracts: HashMap::new(),
        }
    }

    /// Drops the extracts of which no part was asked for since the last call.
    pub fn forget_idle_extracts(&mut self) {
        (self.extracts).retain(|_, (_, is_wanted)| std::mem::take(is_wanted));
    }

    fn next_part(
        &mut self,
        asker: SiteId,
        mut extract: ExtractUnderWay,
    ) -> Result<Vec<u8>, Unprovable> {
        let part = extract.next_part(&mut self.archive, &self.key)?;
        if !extract.has_ended() {
            self.extracts.insert(asker, (extract, true));
        }
        Ok(encode(&part))
    }

    /// The bytes of an [`Answer::Proof`], which [`decode`](crate::decode) reads as [`Wanted`]
    /// describes.
    pub fn fulfil(
        &mut self,
        ProofTask {
            origin,
            asker,
            task,
        }: ProofTask,
        roster_snapshot: &RosterSnapshot,
    ) -> Result<Vec<u8>, Unprovable> {
        let note =
            || notes::cosigned_head(roster_snapshot, &origin, self.key.verifying_key(), asker);
        Ok(match task {
            Task::Certificate(entries) => {
                encode(&entries.evidence(&mut self.archive, roster_snapshot, &self.key)?)
            }
            Task::Head { since: None } => encode(&note()),
            Task::Head { since: Some(size) } => {
                encode(&notes::extension(roster_snapshot, size, &note()))
            }
            Task::Entry(stub) => encode(&notes::entry(
                roster_snapshot,
                self.archive.open(stub)?.header,
                &note(),
            )),
            Task::Keys => encode(&notes::site_keys(roster_snapshot, &origin)),
            Task::BeginExtract(nonce, state) => {
                self.extracts.remove(&asker);
                let is_long =
                    (state.member(asker)).is_some_and(|it| it.roster.len() > PART_PATIENTS);
                if is_long && self.extracts.len() >= LONG_EXTRACTS_MAX {
                    return Err(Unprovable::TooManyExtracts);
                }
                self.next_part(asker, ExtractUnderWay::new(*state, asker, nonce))?
            }
            Task::ExtractPart(nonce, part) => match self.extracts.entry(asker) {
                Entry::Occupied(found) if found.get().0.is_at(nonce, part) => {
                    let (extract, _) = found.remove();
                    self.next_part(asker, extract)?
                }
                _ => return Err(Unprovable::ExtractIsGone),
            },
        })
    }
}
