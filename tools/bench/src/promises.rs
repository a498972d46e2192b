//! The promises that the benchmark checks, and how often each was broken.

use std::cell::RefCell;
use std::collections::BTreeMap;

use serde::Serialize;

/// What the benchmark can check from outside.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize)]
#[serde(rename_all = "kebab-case")]
pub(super) enum Promise {
    /// At each site, one version gives one question the same probability, to the bit.
    OneVersionOneFunction,
    /// An acknowledged erasure is never unknown, nor in an earlier state than before.
    StatesMoveForward,
    /// No prediction that starts after `fenced` rests on a checkpoint that saw the patient.
    FencedMeansUnused,
    /// No erasure completes while a holder is down.
    NeverCompleteEarly,
    /// After `complete`, no site holds the patient.
    CompleteMeansGone,
    /// No hospital stores an erased patient's records again, under whichever id it knew them.
    ErasedMeansSuppressed,
    /// Everyone else is still held, and no stranger with an erased patient's number is suppressed.
    NoStrangerErased,
}

/// How often each promise was seen broken.
#[derive(Default)]
pub(super) struct Violations(RefCell<BTreeMap<Promise, u64>>);

impl Violations {
    pub(super) fn unless(&self, kept: bool, promise: Promise) {
        if !kept {
            *self.0.borrow_mut().entry(promise).or_default() += 1;
        }
    }

    pub(super) fn counts(&self) -> BTreeMap<Promise, u64> {
        self.0.borrow().clone()
    }
}
