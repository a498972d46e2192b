//! Whether a resource in a CDS Hooks call is of the server that calls. The same id at another
//! server is a stranger's.

use std::collections::BTreeSet;

use crate::resources::{Reference, Target};

const OTHER_SERVER: &str = "the EHR sent data of a Patient at an address that may be another \
     server's, where the same id is another patient's; if it is this server's, list it under \
     `server_addresses` in fhir.toml";

/// The addresses of the server that calls.
pub(crate) struct Origin {
    /// The call's `fhirServer`, and the other names that the hospital has listed for it.
    declared: BTreeSet<String>,
    /// The address under which every subject is written, if there is such a one.
    only_subject_address: Option<String>,
    /// The address in every `fullUrl` that has one, if they agree.
    only_entry_address: Option<String>,
}

impl Origin {
    pub fn new<'a>(
        declared: impl Iterator<Item = &'a str>,
        subjects: impl Iterator<Item = &'a Reference>,
        entry_addresses: impl Iterator<Item = &'a str>,
    ) -> Self {
        let subject_addresses = subjects.filter_map(|subject| match subject.target()? {
            Target::Resource { server, .. } => Some(server.map(comparable)),
            _ => None,
        });
        Self {
            declared: declared.map(comparable).collect(),
            only_subject_address: only(subject_addresses).flatten(),
            only_entry_address: only(entry_addresses.map(comparable)),
        }
    }

    /// Refuses a subject that may be at another server. Returns false if the call cannot tell.
    ///
    /// A relative reference is at the server of its own resource, which is `entry_address`.
    pub fn confirms(
        &self,
        subject: &Reference,
        entry_address: Option<&str>,
    ) -> Result<bool, &'static str> {
        let Some(Target::Resource { server, .. }) = subject.target() else {
            return Ok(true);
        };
        let Some(address) = server.or(entry_address).map(comparable) else {
            return Ok(true);
        };
        let is_the_only = |only: &Option<String>| only.as_ref() == Some(&address);
        let has_answered = is_the_only(&self.only_entry_address);
        let is_uncontradicted =
            self.only_entry_address.is_none() && is_the_only(&self.only_subject_address);
        if self.declared.contains(&address)
            || (self.declared.is_empty() && (has_answered || is_uncontradicted))
        {
            Ok(true)
        } else if has_answered && server.is_none() {
            // A server behind a gateway writes its inner address into every `fullUrl`.
            Ok(false)
        } else {
            Err(OTHER_SERVER)
        }
    }
}

fn only<T: PartialEq>(mut items: impl Iterator<Item = T>) -> Option<T> {
    let first = items.next()?;
    items.all(|item| item == first).then_some(first)
}

/// Whether two addresses differ only in what a proxy or a person may write differently.
pub fn is_same_address(one: &str, other: &str) -> bool {
    one.contains("://") && other.contains("://") && comparable(one) == comparable(other)
}

/// An address without what a proxy or a person may write differently: the scheme, the host's case,
/// a default port and a last slash.
fn comparable(address: &str) -> String {
    let address = address.split_once("://").map_or(address, |(_, rest)| rest);
    let (host, path) = address.split_once('/').unwrap_or((address, ""));
    let host = host.trim_end_matches(":443").trim_end_matches(":80");
    format!("{}/{}", host.to_lowercase(), path.trim_end_matches('/'))
}
