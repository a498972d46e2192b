//! The last long list of patients that a link has carried, which a lookup then need not send again.
//!
//! Both ends see the same messages in the same order, so both keep the same list and forget it together.

use tamsin_protocol::Pseudonym;

use super::Message;

/// A shorter list takes a few milliseconds of a hospital's line.
const PATIENTS_MIN: usize = 2_048;
/// A list is forgotten once so many messages in a row have not named it, since a hub has hundreds of links.
const IDLE_MESSAGES_MAX: u32 = 1_024;

#[derive(Default)]
pub(super) struct LastList {
    patients: Vec<Pseudonym>,
    idle_messages: u32,
}

impl LastList {
    /// Takes the list out of a lookup that repeats it, and returns whether it did.
    pub(super) fn abridge(&mut self, message: &mut impl Message) -> bool {
        match message.looked_up() {
            Some(named) if !named.is_empty() && *named == self.patients => {
                named.clear();
                self.idle_messages = 0;
                true
            }
            _ => {
                self.note(message);
                false
            }
        }
    }

    /// Puts it back. Nothing if no honest peer could have abridged this message.
    pub(super) fn restore<M: Message>(&mut self, mut message: M) -> Option<M> {
        let named = message.looked_up().filter(|_| !self.patients.is_empty())?;
        named.clone_from(&self.patients);
        self.idle_messages = 0;
        Some(message)
    }

    /// Takes in a message that travels whole, and in its turn.
    pub(super) fn note(&mut self, message: &impl Message) {
        self.idle_messages = self.idle_messages.saturating_add(1);
        if self.idle_messages > IDLE_MESSAGES_MAX {
            self.patients = Vec::new();
        }
        let patients = message.list();
        // The rest of a list of which the leader has taken only the beginning does not replace it.
        if patients.len() >= PATIENTS_MIN && !self.patients.ends_with(&patients) {
            self.patients = patients;
            self.idle_messages = 0;
        }
    }
}
