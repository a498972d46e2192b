//! The lobby: how hubs speak while their members are not running.
//!
//! Silence cannot mean "I have no data": the hub may just be cut off. So such a hub listens on the
//! client port that its member is not using, and completes TLS handshakes for a protocol name that
//! etcd never offers. From a hub that has no member, the handshake is the whole message. One that
//! is about to resume its member goes on to exchange [`Gossip`] with the caller.

use std::collections::HashMap;
use std::io;
use std::sync::atomic::{AtomicBool, Ordering};
use std::sync::{Arc, Mutex};
use std::time::{Duration, Instant};

use rustls::ServerConfig;
use rustls::pki_types::ServerName;
use tokio::io::{AsyncRead, AsyncReadExt, AsyncWrite, AsyncWriteExt};
use tokio::net::{TcpListener, TcpStream};
use tokio::sync::watch;
use tokio::task::JoinSet;
use tokio::time::timeout;
use tokio_rustls::{TlsAcceptor, TlsConnector};

use super::generations::{Generations, Gossip};
use super::tls::MutualTls;
use crate::archive::Archive;
use crate::{Address, locked};

const WAITING: &[u8] = b"tamsin-waiting/1";
const RESUMING: &[u8] = b"tamsin-resuming/1";
const HANDSHAKE_LIMIT: Duration = Duration::from_secs(1);
const HANDSHAKES_MAX: usize = 64;
const COMPLAIN_EVERY: Duration = Duration::from_secs(60);

/// What answers at a hub's client port.
#[derive(Clone, Copy, PartialEq, Eq)]
pub(super) enum Presence {
    /// The hub, which has no member and will not start its old one again.
    Waiting,
    /// The hub, which has a member but is consulting the others before it starts it.
    Resuming,
    /// Its member, which has been part of a quorum since it started.
    Serving,
    Silent,
}

#[derive(Clone)]
pub(super) struct Lobby {
    server: Arc<ServerConfig>,
    connector: TlsConnector,
    generations: watch::Sender<Generations>,
    archive: Arc<Archive>,
    /// Set when another hub warns that its member will start unchecked.
    pub is_warned: Arc<AtomicBool>,
    /// When each host was last complained of.
    complaints: Arc<Mutex<HashMap<String, Instant>>>,
}

impl Lobby {
    pub fn new(
        tls: &MutualTls,
        generations: watch::Sender<Generations>,
        archive: Arc<Archive>,
    ) -> Self {
        let mut client = tls.client.clone();
        client.alpn_protocols = [WAITING, RESUMING, b"http/1.1", b"h2"]
            .map(<[u8]>::to_vec)
            .into();
        Self {
            server: tls.server.clone().into(),
            connector: Arc::new(client).into(),
            generations,
            archive,
            is_warned: Arc::default(),
            complaints: Arc::default(),
        }
    }

    /// Tells everyone who connects that this hub is resuming, or else waiting, until dropped.
    pub async fn announce(
        &self,
        listener: TcpListener,
        presence: Presence,
    ) -> std::convert::Infallible {
        let resuming = presence == Presence::Resuming;
        let mut server = ServerConfig::clone(&self.server);
        server.alpn_protocols = vec![if resuming { RESUMING } else { WAITING }.to_vec()];
        let (acceptor, mut handshakes) = (TlsAcceptor::from(Arc::new(server)), JoinSet::new());
        let answer = |stream| {
            let (lobby, handshake) = (self.clone(), acceptor.accept(stream));
            timeout(HANDSHAKE_LIMIT, async move {
                let stream = handshake.await?;
                if resuming {
                    lobby.exchange(stream).await
                } else {
                    Ok(())
                }
            })
        };
        loop {
            let has_room = handshakes.len() < HANDSHAKES_MAX;
            tokio::select! {
                accepted = listener.accept(), if has_room => match accepted {
                    Ok((stream, _)) => drop(handshakes.spawn(answer(stream))),
                    Err(_) => tokio::time::sleep(HANDSHAKE_LIMIT).await,
                },
                Some(_) = handshakes.join_next() => {}
            }
        }
    }

    /// Looks at all the hubs at once.
    pub async fn look(&self, hubs: &[Address]) -> Vec<Presence> {
        let mut looks = JoinSet::new();
        for (index, address) in hubs.iter().cloned().enumerate() {
            let lobby = self.clone();
            looks.spawn(async move { (index, lobby.knock(&address).await) });
        }
        let mut seen = vec![Presence::Silent; hubs.len()];
        for (index, presence) in looks.join_all().await {
            seen[index] = presence;
        }
        seen
    }

    /// Looks at one hub, and exchanges gossip with it if it is resuming.
    pub async fn knock(&self, address: &Address) -> Presence {
        let knock = async {
            let stream = TcpStream::connect((address.host.as_str(), address.client_port)).await;
            let stream = stream
                .inspect_err(|error| self.complain(address, error))
                .ok()?;
            let name = ServerName::try_from(address.host.clone()).ok()?;
            let stream = self.connector.connect(name, stream).await;
            let stream = stream
                .inspect_err(|error| self.complain(address, error))
                .ok()?;
            match stream.get_ref().1.alpn_protocol() {
                Some(WAITING) => Some(Presence::Waiting),
                Some(RESUMING) => self
                    .exchange(stream)
                    .await
                    .ok()
                    .map(|()| Presence::Resuming),
                _ => Some(Presence::Serving),
            }
        };
        timeout(HANDSHAKE_LIMIT, knock)
            .await
            .ok()
            .flatten()
            .unwrap_or(Presence::Silent)
    }

    /// Logs a name that does not resolve, or a certificate that does not fit. The errors of sockets
    /// only show that a hub is down, which is ordinary.
    fn complain(&self, address: &Address, error: &io::Error) {
        if error.raw_os_error().is_some() || error.kind() == io::ErrorKind::UnexpectedEof {
            return;
        }
        let (host, mut complaints) = (&address.host, locked(&self.complaints));
        if complaints
            .get(host)
            .is_none_or(|at| at.elapsed() > COMPLAIN_EVERY)
        {
            complaints.insert(host.clone(), Instant::now());
            tracing::warn!(
                host,
                %error,
                "cannot reach a hub by its name; it must be the name that the hub was founded with, \
                 and must point to its machine"
            );
        }
    }

    /// Each side speaks before it listens, so a hub that has heard another has also told it.
    async fn exchange(&self, mut stream: impl AsyncRead + AsyncWrite + Unpin) -> io::Result<()> {
        let said = self.generations.borrow().gossip(self.archive.tip());
        let said = postcard::to_extend(&said, Vec::new()).map_err(io::Error::other)?;
        stream
            .write_all(&[&(said.len() as u16).to_be_bytes()[..], &said].concat())
            .await?;
        stream.flush().await?;
        let mut heard = vec![0; stream.read_u16().await?.into()];
        stream.read_exact(&mut heard).await?;
        let gossip: Gossip = postcard::from_bytes(&heard).map_err(io::Error::other)?;
        (self.is_warned).fetch_or(gossip.is_warning, Ordering::SeqCst);
        let passes = |tip| self.archive.passes(tip);
        self.generations
            .send_modify(|known| known.hear(gossip, passes));
        Ok(())
    }
}
