//! The two cookies. Scripts can read neither, and their `__Host-` prefix keeps a sibling domain
//! from planting one.

use std::time::Duration;

use axum::http::HeaderMap;
use axum::http::header::{COOKIE, HeaderName, SET_COOKIE};
use tamsin_protocol::SiteId;

/// Browsers do not keep the ports of one host apart, so each site names its own.
pub struct Cookie {
    name: String,
    same_site: &'static str,
}

impl Cookie {
    pub fn session(site: SiteId) -> Self {
        Self {
            name: format!("__Host-tamsin-{site}-session"),
            same_site: "Strict",
        }
    }

    /// It must come along when the provider, which is another site, sends the browser back.
    pub fn attempt(site: SiteId) -> Self {
        Self {
            name: format!("__Host-tamsin-{site}-attempt"),
            same_site: "Lax",
        }
    }

    pub fn read<'a>(&self, headers: &'a HeaderMap) -> Option<&'a str> {
        // Bytes, not text: another application's cookie on this host need not be ASCII.
        let lines = headers.get_all(COOKIE).iter();
        lines
            .flat_map(|line| line.as_bytes().split(|&byte| byte == b';'))
            .filter_map(|pair| str::from_utf8(pair).ok()?.trim().split_once('='))
            .find_map(|(name, value)| (name == self.name).then_some(value))
    }

    pub fn set(&self, value: &str, lifetime: Duration) -> (HeaderName, String) {
        let (Self { name, same_site }, seconds) = (self, lifetime.as_secs());
        let rules = format!("Max-Age={seconds}; Path=/; Secure; HttpOnly; SameSite={same_site}");
        (SET_COOKIE, format!("{name}={value}; {rules}"))
    }

    pub fn clear(&self) -> (HeaderName, String) {
        self.set("", Duration::ZERO)
    }
}
