//! Log lines from which `scripts/where-time-goes` tells what a storm waited for.
//!
//! They name kinds, sizes and log indices, and nothing of any patient. They are off unless
//! `TAMSIN_LOG` has `tamsin::timeline=trace`, because a busy hub then writes thousands a second. Turn
//! them on to measure: journal/measurements/where-the-time-goes.md shows what they tell.

use std::collections::BTreeMap;
use std::fmt::{self, Debug, Write};
use std::time::{Duration, Instant};

use tamsin_protocol::{Call, Entry, LogIndex, ToHub, ToSite, encoded_bytes};
use tracing::{Level, trace};

use crate::wire::Message;

const TARGET: &str = "tamsin::timeline";
/// Shorter steps are not logged.
const STEP_MIN: Duration = Duration::from_millis(2);

fn is_on() -> bool {
    tracing::enabled!(target: TARGET, Level::TRACE)
}

/// The name of an enum's variant. Its fields are never formatted.
fn variant(value: &impl Debug) -> String {
    struct FirstWord(String);
    impl Write for FirstWord {
        fn write_str(&mut self, word: &str) -> fmt::Result {
            self.0.push_str(word);
            Err(fmt::Error)
        }
    }
    let mut name = FirstWord(String::new());
    _ = write!(name, "{value:?}");
    name.0
}

/// What the timeline says of a message.
pub trait Described {
    /// Such as `Offer` or `Call.Erase`.
    fn kind(&self) -> String;
    /// How far the ledger had come, if it is a step of an erasure.
    fn log_index(&self) -> Option<LogIndex>;
}

impl Described for ToHub {
    fn kind(&self) -> String {
        match self {
            Self::Call(_, Call::Query(query)) => format!("Query.{}", variant(query)),
            Self::Call(_, call) => format!("Call.{}", variant(call)),
            other => variant(other),
        }
    }

    fn log_index(&self) -> Option<LogIndex> {
        match self {
            Self::Offer { applied, .. } => Some(*applied),
            Self::Cosign(signed) => Some(signed.head.watermark),
            _ => None,
        }
    }
}

impl Described for ToSite {
    fn kind(&self) -> String {
        match self {
            Self::Reply(_, reply) => format!("Reply.{}", variant(reply)),
            other => variant(other),
        }
    }

    fn log_index(&self) -> Option<LogIndex> {
        match self {
            Self::Erase { log_index, .. } => Some(*log_index),
            Self::Version { version, .. } => Some(version.log_index),
            _ => None,
        }
    }
}

/// Notes that a message was `sent` or `received`, unless it only keeps a lease alive.
pub(crate) fn message(what: &str, message: &impl Message, bytes: usize) {
    if is_on() && message.overtaking().is_none() {
        let (kind, log_index) = (message.kind(), message.log_index());
        trace!(target: TARGET, kind, bytes, log_index, "{what}");
    }
}

/// Notes that the leader begins to write an entry.
pub fn writing(log_index: LogIndex, entry: &Entry) {
    if is_on() {
        let mut counts = BTreeMap::<_, usize>::new();
        for event in &entry.events {
            *counts.entry(variant(event)).or_default() += 1;
        }
        let (events, bytes) = (format!("{counts:?}"), encoded_bytes(entry));
        trace!(target: TARGET, log_index, bytes, events, "writing");
    }
}

/// Notes that something has happened to the entry or version with this index.
pub fn reached(what: &str, log_index: LogIndex) {
    trace!(target: TARGET, log_index, "{what}");
}

/// Some work of a driver's thread. It is noted when it is dropped, if it took long.
pub struct Step(Option<(String, Instant)>);

impl Step {
    /// Begins one of this `kind`.
    pub fn begin(kind: impl FnOnce() -> String) -> Self {
        Self(is_on().then(|| (kind(), Instant::now())))
    }
}

impl Drop for Step {
    fn drop(&mut self) {
        if let Some((kind, began)) = self.0.take_if(|(_, began)| began.elapsed() >= STEP_MIN) {
            trace!(target: TARGET, kind, seconds = began.elapsed().as_secs_f64(), "step");
        }
    }
}

#[cfg(test)]
mod tests {
    use tamsin_protocol::{Pseudonym, Query, Reply};

    use super::*;

    #[test]
    fn a_kind_names_the_variant_and_nothing_in_it() {
        let patients = vec![Pseudonym::default()];
        let call = |call| ToHub::Call(7, call).kind();
        assert_eq!(call(Call::erase(patients.clone())), "Call.Erase");
        assert_eq!(call(Call::Query(Query::Holders(patients))), "Query.Holders");
        assert_eq!(ToHub::Ask { asked_at: 1 }.kind(), "Ask");
        assert_eq!(ToHub::Ping.kind(), "Ping");
        let refusal = ToSite::Reply(7, Reply::Forbidden("a reason".into()));
        assert_eq!(refusal.kind(), "Reply.Forbidden");
    }
}
