//! What an export's names for systems and servers are to the federation.

use std::collections::{BTreeMap, BTreeSet};
use std::net::IpAddr;

/// HL7's table of types, which is often given as a system by mistake.
const TYPE_TABLES: [&str; 2] = ["/v2-0203", "/v2/0203"];

/// The endings of hosts' names that no registry gives out.
const PRIVATE_DOMAINS: [&str; 6] = [
    "arpa",
    "internal",
    "lan",
    "local",
    "localdomain",
    "localhost",
];

/// A number that some system gave to a person.
#[derive(Clone, PartialEq, Eq, Hash)]
pub struct Identifier {
    /// The federation's name for the system.
    pub system: String,
    /// The number.
    pub value: String,
}

/// The federation's declarations, and what the operator has said of one export.
#[derive(Default)]
pub struct Naming {
    /// The system that a bare id is in at this hospital.
    pub bare: String,
    /// The system that each `Patient.id` is in, unless that is `bare`.
    pub given_id_system: Option<String>,
    /// The system for which each of these is only another name.
    pub aliases: BTreeMap<String, String>,
    /// The names that another hospital has declared, and may use for numbers of its own.
    pub foreign: BTreeSet<String>,
    /// The federation's name for each of the export's own names.
    pub renamed: BTreeMap<String, String>,
    /// The export's names for the systems whose identifiers are left out.
    pub ignored: BTreeSet<String>,
}

impl Naming {
    /// The system that each `Patient.id` is in.
    pub fn id_system(&self) -> &str {
        self.meaning(self.given_id_system.as_ref().unwrap_or(&self.bare))
    }

    /// The system that one of the federation's names stands for.
    pub fn meaning<'a>(&'a self, name: &'a str) -> &'a str {
        self.aliases.get(name).map_or(name, String::as_str)
    }

    /// A `Patient.id` as an identifier.
    pub(crate) fn resource(&self, id: &str) -> Identifier {
        Identifier {
            system: self.id_system().into(),
            value: id.into(),
        }
    }

    /// Whether an operator has said which of the federation's systems an export's `name` is.
    pub(crate) fn is_vouched_for(&self, name: &str) -> bool {
        self.renamed.contains_key(name)
            || self.aliases.contains_key(name)
            || self.aliases.values().any(|system| system == name)
    }

    pub(crate) fn ignores(&self, name: &str) -> bool {
        self.ignored.contains(name)
    }

    /// The system of an export's identifier, if its name is clear or the operator has said.
    pub(crate) fn system<'a>(&'a self, name: &'a str) -> Option<&'a str> {
        let ours = self.renamed.get(name).map(String::as_str);
        let ours = ours.or(self.is_clear(name).then_some(name))?;
        Some(self.meaning(ours))
    }

    /// Whether an export's name for a system can be taken at its word. Each hospital means its own
    /// numbers by a name such as `MRN`, and may do so by a vendor's URI that another has declared.
    pub(crate) fn is_clear(&self, name: &str) -> bool {
        let is_uri = name.starts_with("urn:") || name.contains("://");
        let is_unique = is_uri && !is_common_uri(name) && !self.foreign.contains(name);
        is_unique || name == self.bare || self.given_id_system.as_deref() == Some(name)
    }

    /// The system of the `Patient.id`s at a server's `address`, if that is this server or the
    /// operator has said. Another server's Patient/7 is not this one's.
    pub(crate) fn server(&self, address: &str) -> Option<&str> {
        let spellings = [address.to_owned(), format!("{address}/")];
        let renamed = spellings.iter().find_map(|name| self.renamed.get(name));
        let is_own = spellings
            .iter()
            .any(|name| self.meaning(name) == self.id_system());
        renamed
            .map(|ours| self.meaning(ours))
            .or(is_own.then(|| self.id_system()))
    }
}

/// Whether many hospitals may use this URI, each for numbers of its own.
pub fn is_common_uri(name: &str) -> bool {
    TYPE_TABLES.iter().any(|table| name.contains(table)) || host(name).is_some_and(is_private)
}

fn host(uri: &str) -> Option<&str> {
    let (_, rest) = uri.split_once("://")?;
    let address = rest.split(['/', '?', '#']).next()?.rsplit('@').next()?;
    match address.strip_prefix('[') {
        Some(bracketed) => bracketed.split(']').next(),
        None => address.split(':').next(),
    }
}

/// Whether `host` leads to another machine in each network.
fn is_private(host: &str) -> bool {
    match host.parse() {
        Ok(IpAddr::V4(ip)) => {
            ip.is_loopback() || ip.is_unspecified() || ip.is_private() || ip.is_link_local()
        }
        Ok(IpAddr::V6(ip)) => {
            let is_local = ip.is_unique_local() || ip.is_unicast_link_local();
            ip.is_loopback() || ip.is_unspecified() || is_local
        }
        Err(_) => (host.trim_end_matches('.').rsplit_once('.'))
            .is_none_or(|(_, domain)| PRIVATE_DOMAINS.contains(&&*domain.to_lowercase())),
    }
}
