//! Reads from the database, side by side, the rows that a large step is about to need.
//!
//! Patients are scattered over the tables that are ordered by pseudonym, so each costs a read of its
//! own. Nothing here changes an answer, and it does nothing while a table fits in memory.

use tamsin_protocol::{Entry, Event, Identifier, Pseudonym};

use crate::erasures::LONG_LIST_MIN;
use crate::{State, ends};

/// Fewer steps of erasures than this take under 10 ms, which is about what the changes to a copy cost more.
const COPIED_STEPS_MIN: usize = 4_096;
/// A clone copies the lists of open erasures when it changes them. So many of those cost less than half as much as a step.
const OPEN_A_STEP_MAX: usize = 16;

impl State {
    /// Whether applying `entry` to a second state would take longer than the first changes to a new clone.
    pub fn is_worth_a_copy(&self, entry: &Entry) -> bool {
        let erasures = &self.erasures;
        let steps = entry.events.iter().map(|event| match event {
            Event::Erase { requests, .. } => requests.len(),
            Event::Enrol { pseudonyms, .. } => pseudonyms.len(),
            Event::Confirm { seals, .. } => seals.len(),
            Event::Attest { attestation, .. } => attestation.pseudonyms().count(),
            Event::Publish(version) => {
                let changes = version.changes.iter();
                let cleared = changes.map(|it| erasures.cleared_by(it.site, it.slot.clean_through));
                cleared.sum()
            }
            Event::Fence { .. } => erasures.unfenced_count(),
            _ => 0,
        });
        steps.sum::<usize>() >= COPIED_STEPS_MIN.max(erasures.open_count() / OPEN_A_STEP_MAX)
    }

    /// Reads ahead whether these identifiers are erased, and what they are linked to.
    pub fn read_ahead(&self, identifiers: impl Iterator<Item = Pseudonym> + Clone) {
        self.erasures.read_indexes_ahead(identifiers.clone());
        self.persons.links.read_identifiers_ahead(identifiers);
    }

    /// The same without the numbers on their charts, which cost the most to look for.
    pub fn read_ends_ahead(&self, identifiers: impl Iterator<Item = Pseudonym> + Clone) {
        self.erasures.read_indexes_ahead(identifiers.clone());
        self.persons.links.read_neighbours_ahead(identifiers);
    }

    /// That for the identifiers of `lists` that are to be linked, and also their first pairs.
    pub fn read_lists_ahead(&self, lists: &[Vec<Identifier>]) {
        self.read_ends_ahead(lists.iter().flatten().map(|end| end.pseudonym));
        let pairs = lists.iter().filter_map(|list| list.first_chunk());
        self.persons
            .links
            .read_pairs_ahead(pairs.map(|[one, other]| ends(one.pseudonym, other.pseudonym)));
    }

    /// Work that reads side by side the holders of the patients of `entry`, so that [`Self::apply`] finds
    /// them in memory. The leader has read their other rows in making the entry.
    pub fn reading_for(&self, entry: &Entry) -> Option<Box<dyn FnOnce() + Send>> {
        let patients = entry.events.iter().flat_map(|event| match event {
            Event::Enrol { pseudonyms, .. } => pseudonyms.clone(),
            Event::Confirm { seals, .. } => seals.iter().map(|&(id, _)| id).collect(),
            Event::Erase { requests, .. } => requests.iter().map(|it| it.pseudonym).collect(),
            _ => Vec::new(),
        });
        self.erasures.reading_of_holders(patients)
    }

    /// Has a thread of its own read the holders of a long list while the leader makes its entry. That takes
    /// about as long, so the holders' orders then wait for no disk.
    pub fn begin_reading_holders(&self, patients: impl ExactSizeIterator<Item = Pseudonym>) {
        if patients.len() >= LONG_LIST_MIN
            && let Some(reading) = self.erasures.reading_of_holders(patients)
        {
            // If the system refuses a thread, they are read when they are needed.
            _ = std::thread::Builder::new()
                .name("reading".into())
                .spawn(reading);
        }
    }

    /// A storm's attestations come from hundreds of sites, so all those of an entry make one batch.
    pub(crate) fn read_attested_ahead(&self, entry: &Entry) {
        let attestations = entry.events.iter().filter_map(|event| match event {
            Event::Attest { attestation, .. } => Some(attestation),
            _ => None,
        });
        let attested = attestations.flat_map(|attestation| attestation.pseudonyms());
        self.erasures.read_indexes_ahead(attested);
    }

    pub(crate) fn read_ahead_for(&self, event: &Event) {
        match event {
            Event::Erase { requests, .. } => {
                let pseudonyms = requests.iter().map(|request| request.pseudonym);
                self.persons
                    .links
                    .read_identifiers_ahead(pseudonyms.clone());
                // A long list's other rows are read side by side where they are needed.
                let has_reprieves = self.serving.reprieves.duration_ms() > 0;
                if requests.len() < LONG_LIST_MIN || has_reprieves {
                    self.erasures.read_indexes_ahead(pseudonyms.clone());
                    self.erasures.read_holders_ahead(pseudonyms);
                }
            }
            Event::Unenrol { pseudonyms, .. } => {
                self.erasures.read_indexes_ahead(pseudonyms.iter().copied());
                self.erasures.read_holders_ahead(pseudonyms.iter().copied());
            }
            Event::Accounts { accounts, .. } => {
                self.read_returned_ahead(accounts.iter().map(|it| it.request.pseudonym))
            }
            Event::WereComplete(completions) => {
                self.read_returned_ahead(completions.iter().map(|it| it.pseudonym))
            }
            Event::Assign(count) => self.erasures.read_unassigned_ahead(*count),
            Event::Link(links) => {
                self.read_ends_ahead(links.iter().flat_map(|link| link.ends));
                self.persons
                    .links
                    .read_pairs_ahead(links.iter().map(|link| link.ends));
            }
            _ => {}
        }
    }
}
