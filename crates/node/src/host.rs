//! The name or address by which a machine is reached.

use std::fmt;
use std::net::{IpAddr, Ipv4Addr, Ipv6Addr, SocketAddr};
use std::str::FromStr;

use rustls::pki_types::DnsName;
use serde::Deserialize;

use crate::Error;

/// A machine's DNS name or IP address.
#[derive(Clone, Debug, PartialEq, Eq, Deserialize)]
#[serde(try_from = "String")]
pub enum Host {
    /// A DNS name, in lower case.
    Name(String),
    /// An IP address.
    Address(IpAddr),
}

impl Host {
    /// This machine, for nodes that only it can reach.
    pub const LOOPBACK: Self = Self::Address(IpAddr::V4(Ipv4Addr::LOCALHOST));

    /// `host:port`, as in a URL.
    pub fn with_port(&self, port: u16) -> String {
        match self {
            Self::Name(name) => format!("{name}:{port}"),
            Self::Address(address) => SocketAddr::new(*address, port).to_string(),
        }
    }

    pub(crate) fn url(&self, port: u16) -> String {
        format!("https://{}", self.with_port(port))
    }

    /// Where a node with this host listens: on every interface, unless it is meant for this machine
    /// only.
    pub(crate) fn listen(&self, port: u16) -> SocketAddr {
        let interface = match self {
            Self::Address(address) if address.is_loopback() => *address,
            Self::Address(IpAddr::V6(_)) => Ipv6Addr::UNSPECIFIED.into(),
            _ => Ipv4Addr::UNSPECIFIED.into(),
        };
        SocketAddr::new(interface, port)
    }

    /// All that a certificate for this host names. The machine's own users may also come by
    /// loopback.
    pub(crate) fn certified_names(&self) -> Vec<Self> {
        let mut names = vec![Self::LOOPBACK, Self::Name("localhost".into())];
        if !names.contains(self) {
            names.push(self.clone());
        }
        names
    }

    /// Whether this is a subdomain of `other`.
    pub(crate) fn is_below(&self, other: &Self) -> bool {
        matches!((self, other), (Self::Name(name), Self::Name(domain)) if name.ends_with(&format!(".{domain}")))
    }
}

impl FromStr for Host {
    type Err = Error;

    fn from_str(text: &str) -> Result<Self, Error> {
        match (text.parse::<IpAddr>(), DnsName::try_from(text)) {
            (Ok(address), _) if !address.is_unspecified() => Ok(Self::Address(address)),
            (Err(_), Ok(_)) => Ok(Self::Name(text.trim_end_matches('.').to_ascii_lowercase())),
            _ => Err(Error::Refused(format!(
                "{text:?} is not a host; give the DNS name or IP address by which others reach \
                 it, without a port"
            ))),
        }
    }
}

impl TryFrom<String> for Host {
    type Error = Error;

    fn try_from(text: String) -> Result<Self, Error> {
        text.parse()
    }
}

impl fmt::Display for Host {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        match self {
            Self::Name(name) => name.fmt(f),
            Self::Address(address) => address.fmt(f),
        }
    }
}
