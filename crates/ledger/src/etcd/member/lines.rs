//! Lines between the hubs themselves. They use the members' peer ports and certificates, so they
//! need no setting of their own. The [gate](super::gate) knows such a call by its protocol name.

use std::io;
use std::sync::Arc;

use rustls::pki_types::ServerName;
use tokio::net::TcpStream;
use tokio::sync::{Mutex, mpsc};
use tokio_rustls::{TlsConnector, TlsStream};

use super::tls::MutualTls;
use crate::Address;

pub(super) const PROTOCOL: &[u8] = b"tamsin-archive/1";
/// Further calls are hung up on while this many wait to be taken.
const CALLS_WAITING_MAX: usize = 8;

/// A connection to another hub, which has shown its certificate.
pub(crate) type Line = TlsStream<TcpStream>;

pub(crate) struct Lines {
    connector: TlsConnector,
    addresses: Vec<Address>,
    /// Where the gate leaves the other hubs' calls.
    pub(super) calls: mpsc::Sender<Line>,
    waiting: Mutex<mpsc::Receiver<Line>>,
}

impl Lines {
    pub(super) fn new(tls: &MutualTls, addresses: Vec<Address>) -> Self {
        let mut client = tls.client.clone();
        client.alpn_protocols = vec![PROTOCOL.to_vec()];
        let (calls, waiting) = mpsc::channel(CALLS_WAITING_MAX);
        Self {
            connector: Arc::new(client).into(),
            addresses,
            calls,
            waiting: waiting.into(),
        }
    }

    /// Calls hub number `hub`, which answers only while its member runs.
    pub async fn call(&self, hub: u8) -> io::Result<Line> {
        let address = (self.addresses.get(usize::from(hub).wrapping_sub(1)))
            .ok_or(io::ErrorKind::AddrNotAvailable)?;
        let name = ServerName::try_from(address.host.clone()).map_err(io::Error::other)?;
        let socket = TcpStream::connect((address.host.as_str(), address.peer_port)).await?;
        socket.set_nodelay(true)?;
        let line = self.connector.connect(name, socket).await?;
        match line.get_ref().1.alpn_protocol() {
            Some(PROTOCOL) => Ok(line.into()),
            _ => Err(io::ErrorKind::Unsupported.into()),
        }
    }

    /// Waits for another hub to call.
    pub async fn next_call(&self) -> Line {
        let call = self.waiting.lock().await.recv().await;
        call.expect("the sender lives as long as the receiver")
    }
}
