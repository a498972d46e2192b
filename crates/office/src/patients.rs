//! The identifiers of one request, as the audit trail has them.

use std::collections::BTreeSet;
use std::sync::Arc;

use tamsin_client::shapes::Event;
use tamsin_protocol::Pseudonym;

/// Whom a request erases: the identifiers that were asked for, and those that links add.
#[derive(Clone, Debug, Default, PartialEq, Eq)]
pub struct Patients {
    all: Arc<[Pseudonym]>,
    /// How many at the start of `all` were asked for.
    asked: usize,
    unmeant: BTreeSet<Pseudonym>,
}

impl Patients {
    /// `linked` has no repeats, and none of `asked`.
    pub fn new(asked: &[Pseudonym], linked: impl IntoIterator<Item = Pseudonym>) -> Self {
        Self {
            all: asked.iter().copied().chain(linked).collect(),
            asked: asked.len(),
            unmeant: BTreeSet::new(),
        }
    }

    /// Notes the real `numbers` of which the request names only rewritten ones. Unless it has them already,
    /// they must not join it while it waits as a draft.
    pub fn sparing(mut self, numbers: &[Pseudonym]) -> Self {
        self.unmeant.extend(numbers);
        self.all.iter().for_each(|id| _ = self.unmeant.remove(id));
        self
    }

    /// Whether `id` is one of those.
    pub fn spares(&self, id: Pseudonym) -> bool {
        self.unmeant.contains(&id)
    }

    /// Those that were asked for, in the order sent.
    pub fn asked(&self) -> &[Pseudonym] {
        &self.all[..self.asked]
    }

    /// Those that were asked for, and then the linked ones.
    pub fn all(&self) -> &[Pseudonym] {
        &self.all
    }

    pub(crate) fn of(event: &Event) -> Self {
        let linked = event.linked.unwrap_or_default() as usize;
        Self {
            all: event.pseudonyms.as_slice().into(),
            asked: event.pseudonyms.len().saturating_sub(linked),
            unmeant: event.unmeant.iter().copied().collect(),
        }
    }

    /// `event`, concerning these patients.
    pub(crate) fn in_event(&self, event: Event) -> Event {
        let linked = (self.all.len() - self.asked) as u64;
        Event {
            linked: (linked > 0).then_some(linked),
            unmeant: self.unmeant.iter().copied().collect(),
            ..event.about(self.all.to_vec())
        }
    }
}
