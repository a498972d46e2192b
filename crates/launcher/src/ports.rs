//! Ports that no other cluster on this machine will take, even while a node is down.

use std::io::ErrorKind;
use std::net::{Ipv4Addr, TcpStream, UdpSocket};
use std::ops::Range;
use std::time::Duration;

use anyhow::{Context, Result};

/// Below every system's ephemeral range, where any outgoing connection could take a stopped node's
/// port.
const RANGE: Range<u16> = 10_000..21_000;
const BLOCK: u16 = 16;

/// Consecutive TCP ports. The claim on each block is the UDP port of the same number, which works
/// across processes and ends with this one however it ends.
pub struct Ports {
    /// Which ones.
    pub range: Range<u16>,
    _claims: Vec<UdpSocket>,
}

impl Ports {
    /// Finds `count` free ports in a row, and keeps them until dropped.
    pub fn claim(count: usize) -> Result<Self> {
        let count = u16::try_from(count).unwrap_or(u16::MAX);
        let attempt = |first: u16| {
            let range = first..first + count;
            let claim = |port| UdpSocket::bind((Ipv4Addr::LOCALHOST, port)).ok();
            let claims = range
                .clone()
                .step_by(BLOCK.into())
                .map(claim)
                .collect::<Option<_>>()?;
            range.clone().all(is_free).then_some(Self {
                range,
                _claims: claims,
            })
        };
        // Starting apart keeps a new cluster away from the lingering clients of another process's
        // last one.
        let mut firsts: Vec<u16> = (RANGE.start..RANGE.end.saturating_sub(count))
            .step_by(BLOCK.into())
            .collect();
        let start = std::process::id() as usize * 37 % firsts.len().max(1);
        firsts.rotate_left(start);
        firsts
            .into_iter()
            .find_map(attempt)
            .with_context(|| format!("found no {count} free ports in {RANGE:?}"))
    }
}

/// Tries to connect rather than to listen. A child that another thread forks would inherit the
/// listener, and keep the port from its node until the child has called `exec`.
pub(super) fn is_free(port: u16) -> bool {
    let address = (Ipv4Addr::LOCALHOST, port).into();
    let connection = TcpStream::connect_timeout(&address, Duration::from_secs(5));
    connection.is_err_and(|error| error.kind() == ErrorKind::ConnectionRefused)
}
