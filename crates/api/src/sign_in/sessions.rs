//! Who is signed in. This is kept in memory only, so a restart signs everybody out, and no restored
//! disk can sign anybody back in.

use std::collections::HashMap;
use std::sync::{Arc, Mutex, MutexGuard, PoisonError};

use tamsin_node::access::Caller;
use tamsin_protocol::Digest;

use super::attempt::random;

const SESSIONS_MAX: usize = 4096;
/// So that one person who signs in again and again ends only their own sessions.
const SESSIONS_PER_PERSON_MAX: usize = 16;

/// By the hash of the secret in each one's cookie.
#[derive(Default)]
pub struct Sessions(Mutex<HashMap<Digest, Arc<Caller>>>);

impl Sessions {
    /// Returns the new session's secret. At a bound, it takes the place of the oldest.
    pub fn open(&self, person: Caller) -> String {
        let mut sessions = self.lock();
        let own = sessions.values().filter(|other| other.name == person.name);
        let has_too_many = own.count() >= SESSIONS_PER_PERSON_MAX;
        if has_too_many || sessions.len() >= SESSIONS_MAX {
            let oldest = (sessions.iter())
                .filter(|(_, other)| !has_too_many || other.name == person.name)
                .min_by_key(|(_, other)| other.created_at);
            if let Some((&oldest, _)) = oldest {
                sessions.remove(&oldest);
            }
        }
        let secret = random().to_string();
        sessions.insert(hash(&secret), Arc::new(person));
        secret
    }

    /// Whose session this is, unless it has ended.
    pub fn find(&self, secret: &str) -> Option<Arc<Caller>> {
        let person = self.lock().get(&hash(secret)).cloned();
        person.filter(|person| person.expired_at().is_none())
    }

    pub fn close(&self, secret: &str) {
        self.lock().remove(&hash(secret));
    }

    fn lock(&self) -> MutexGuard<'_, HashMap<Digest, Arc<Caller>>> {
        self.0.lock().unwrap_or_else(PoisonError::into_inner)
    }
}

fn hash(secret: &str) -> Digest {
    Digest::of("tamsin session 1", &[secret.as_bytes()])
}

#[cfg(test)]
mod tests {
    use std::time::{Duration, UNIX_EPOCH};

    use super::*;

    #[test]
    fn sessions_are_bounded_and_one_person_cannot_push_out_another() {
        let (sessions, mut clock) = (Sessions::default(), UNIX_EPOCH);
        let mut open = |name: String| {
            clock += Duration::from_secs(1);
            sessions.open(Caller {
                name,
                display_name: None,
                roles: Default::default(),
                created_at: clock,
                expires_at: None,
            })
        };
        let first = open("ann".into());
        (0..SESSIONS_MAX).for_each(|_| _ = open("bob".into()));
        assert!(sessions.find(&first).is_some());
        assert_eq!(sessions.lock().len(), 1 + SESSIONS_PER_PERSON_MAX);

        (0..SESSIONS_MAX).for_each(|number| _ = open(number.to_string()));
        assert!(sessions.find(&first).is_none());
        assert_eq!(sessions.lock().len(), SESSIONS_MAX);
    }
}
