//! A sign-in that has been begun and not finished.
//!
//! Anybody can begin one, so the site keeps nothing of it: a table could be filled by a stranger.
//! The browser holds a seed in a cookie, and the state, the nonce and the PKCE verifier are all
//! derived from that seed with a key that only this process has.

use std::time::Duration;

use tamsin_protocol::Digest;

/// How long a person has at the provider's page.
pub const LIFETIME: Duration = Duration::from_secs(600);

pub struct Attempt<'a> {
    key: &'a Digest,
    /// When it began, and 256 random bits. Changing the time changes all that is derived.
    seed: String,
}

impl<'a> Attempt<'a> {
    pub fn begin(key: &'a Digest, now_ms: u64) -> Self {
        let seed = format!("{now_ms}.{}", random());
        Self { key, seed }
    }

    /// The attempt with this seed, if it is recent and `state` is its own.
    pub fn resume(key: &'a Digest, seed: &str, state: &str, now_ms: u64) -> Option<Self> {
        let began_ms: u64 = seed.split_once('.')?.0.parse().ok()?;
        let is_recent = Duration::from_millis(now_ms.abs_diff(began_ms)) < LIFETIME;
        let attempt = Self {
            key,
            seed: seed.into(),
        };
        // Hashed first, so that the time which the comparison takes says nothing of the state.
        let is_own = attempt.derive(state) == attempt.derive(&attempt.state());
        (is_recent && is_own).then_some(attempt)
    }

    pub fn seed(&self) -> &str {
        &self.seed
    }

    /// Ties the provider's redirect to this browser.
    pub fn state(&self) -> String {
        self.derive("state")
    }

    /// Ties the ID token to this browser.
    pub fn nonce(&self) -> String {
        self.derive("nonce")
    }

    /// Makes the authorization code worthless to whoever intercepts it.
    pub fn verifier(&self) -> String {
        self.derive("verifier")
    }

    fn derive(&self, purpose: &str) -> String {
        let fields = [&self.key.0[..], self.seed.as_bytes(), purpose.as_bytes()];
        Digest::of("tamsin sign-in 1", &fields).to_string()
    }
}

/// 256 bits that nobody can guess.
pub fn random() -> Digest {
    let mut bytes = [0; 32];
    getrandom::fill(&mut bytes).expect("the system gave this site random numbers at its start");
    Digest(bytes)
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn only_its_own_browser_resumes_an_attempt_and_only_in_time() {
        let (key, late_ms) = (random(), LIFETIME.as_millis() as u64);
        let (own, other) = (Attempt::begin(&key, 0), Attempt::begin(&key, 0));
        let resumes =
            |key, seed, now_ms| Attempt::resume(key, seed, &own.state(), now_ms).is_some();
        let (other_key, redated) = (random(), format!("{late_ms}{}", &own.seed()[1..]));
        assert!(resumes(&key, own.seed(), late_ms - 1));
        assert!(!resumes(&key, own.seed(), late_ms));
        assert!(!resumes(&key, &redated, late_ms));
        assert!(!resumes(&key, other.seed(), 0));
        assert!(!resumes(&other_key, own.seed(), 0));
    }
}
