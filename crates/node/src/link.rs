//! Connections from sites to hubs: frames over mutual TLS 1.3.
//!
//! Each end proves that it owns its Ed25519 identity key, presented raw (RFC 7250). No authority
//! vouches for a key and nothing expires: a site knows the hubs' keys from `trust.json`, and a hub
//! asks the ledger.

mod handshake;
mod metered;

use std::io;
use std::net::SocketAddr;
use std::sync::Arc;
use std::sync::atomic::{AtomicU64, Ordering};
use std::time::Duration;

use bytes::Bytes;
use ed25519_dalek::{SigningKey, VerifyingKey};
use futures_util::StreamExt;
use rustls::pki_types::ServerName;
use tokio::io::{AsyncWriteExt, BufWriter, ReadHalf, WriteHalf};
use tokio::net::{TcpListener, TcpSocket, TcpStream};
use tokio::task::JoinSet;
use tokio::time::{sleep, timeout};
use tokio_rustls::{TlsAcceptor, TlsConnector, TlsStream};
use tokio_util::codec::{FramedRead, LengthDelimitedCodec};

use crate::SiteConfig;
use crate::crowd::{Crowd, file_limit};
use metered::Metered;

/// The longest frame that either end accepts.
pub const FRAME_BYTES_MAX: usize = 256 << 20;

const HANDSHAKE_LIMIT: Duration = Duration::from_secs(10);
const PENDING_HANDSHAKES_MAX: usize = 2048;

/// The receiving half of a link.
pub struct FrameReader {
    frames: FramedRead<ReadHalf<TlsStream<Metered>>, LengthDelimitedCodec>,
    bytes_received: Arc<AtomicU64>,
}

impl FrameReader {
    /// The next frame, or none if the other end closed the link cleanly. Safe to cancel.
    pub async fn recv(&mut self) -> io::Result<Option<Bytes>> {
        Ok(self.frames.next().await.transpose()?.map(Bytes::from))
    }

    /// How many bytes have been read from the network, whether or not they complete a frame.
    pub fn bytes_received(&self) -> u64 {
        self.bytes_received.load(Ordering::Relaxed)
    }

    /// Refuses frames longer than `bytes`, as befits a peer whose key is not yet known.
    pub fn limit(&mut self, bytes: usize) {
        self.frames.decoder_mut().set_max_frame_length(bytes);
    }
}

/// The sending half of a link. After a cancelled or failed call the link must be dropped.
pub struct FrameWriter(BufWriter<WriteHalf<TlsStream<Metered>>>);

impl FrameWriter {
    /// Queues a frame. It may not leave until [`flush`](Self::flush).
    pub async fn feed(&mut self, frame: &[u8]) -> io::Result<()> {
        if frame.len() > FRAME_BYTES_MAX {
            return Err(io::Error::new(
                io::ErrorKind::InvalidInput,
                "the frame is too long for a link",
            ));
        }
        self.0.write_u32(frame.len() as u32).await?;
        self.0.write_all(frame).await
    }

    /// Sends all that is queued.
    pub async fn flush(&mut self) -> io::Result<()> {
        self.0.flush().await
    }
}

fn frames(stream: TlsStream<Metered>) -> (FrameReader, FrameWriter) {
    let bytes_received = stream.get_ref().0.bytes_received();
    let (reader, writer) = tokio::io::split(stream);
    let codec = LengthDelimitedCodec::builder()
        .max_frame_length(FRAME_BYTES_MAX)
        .new_codec();
    (
        FrameReader {
            frames: FramedRead::new(reader, codec),
            bytes_received,
        },
        FrameWriter(BufWriter::new(writer)),
    )
}

/// Connects a site to its hub number `hub`, counted from 1.
pub async fn dial(site: &SiteConfig, hub: u8) -> io::Result<(FrameReader, FrameWriter)> {
    let mut hubs = (1..).zip(site.hubs.iter().zip(&site.trust.hubs));
    match hubs.find(|(number, _)| *number == hub) {
        Some((_, (address, key))) => connect(&site.signing_key, address, *key).await,
        None => Err(io::Error::new(
            io::ErrorKind::NotFound,
            format!("there is no hub-{hub}"),
        )),
    }
}

/// Connects as `identity` to `address` (`host:port`), provided that it proves to own `hub_key`.
pub async fn connect(
    identity: &SigningKey,
    address: &str,
    hub_key: VerifyingKey,
) -> io::Result<(FrameReader, FrameWriter)> {
    let connector =
        TlsConnector::from(handshake::client(identity, hub_key).map_err(io::Error::other)?);
    let attempt = async {
        let socket = TcpStream::connect(address).await?;
        let name = ServerName::from(socket.peer_addr()?.ip());
        connector.connect(name, Metered::new(socket)?).await
    };
    Ok(frames(timeout(HANDSHAKE_LIMIT, attempt).await??.into()))
}

/// A hub's end of all links.
pub struct Listener {
    socket: TcpListener,
    acceptor: TlsAcceptor,
    crowd: Crowd,
    handshakes: JoinSet<io::Result<(VerifyingKey, FrameReader, FrameWriter)>>,
}

impl Listener {
    /// Listens on `address` as `identity`.
    pub async fn bind(address: SocketAddr, identity: &SigningKey) -> io::Result<Self> {
        let socket = if address.is_ipv4() {
            TcpSocket::new_v4()
        } else {
            TcpSocket::new_v6()
        }?;
        socket.set_reuseaddr(true)?;
        socket.bind(address)?;
        Ok(Self {
            // Every site dials at once when another hub fails, which would overflow the usual
            // backlog.
            socket: socket.listen(PENDING_HANDSHAKES_MAX as u32)?,
            acceptor: handshake::server(identity)
                .map_err(io::Error::other)?
                .into(),
            crowd: Crowd::new(PENDING_HANDSHAKES_MAX.min(file_limit() / 4)),
            handshakes: JoinSet::new(),
        })
    }

    /// Where it listens.
    pub fn local_addr(&self) -> io::Result<SocketAddr> {
        self.socket.local_addr()
    }

    /// The next peer that has proved to own its key. Whether that key belongs to a site is for the
    /// caller to decide. Handshakes run side by side, and slow ones make way for new ones. Safe to
    /// cancel.
    pub async fn accept(&mut self) -> (VerifyingKey, FrameReader, FrameWriter) {
        loop {
            tokio::select! {
                Some(Ok(handshake)) = self.handshakes.join_next() => match handshake {
                    Ok(link) => return link,
                    Err(error) => tracing::debug!(%error, "a link's handshake failed"),
                },
                accepted = self.socket.accept() => match accepted {
                    Ok((socket, _)) => {
                        let place = self.crowd.enter();
                        let greeting = place.hold(greet(self.acceptor.clone(), socket));
                        self.handshakes
                            .spawn(async { greeting.await.ok_or(io::ErrorKind::TimedOut)? });
                    }
                    Err(error) => {
                        // Usually the process is out of descriptors, and trying again at once would
                        // spin.
                        tracing::warn!(%error, "cannot accept a link");
                        sleep(Duration::from_millis(100)).await;
                    }
                },
            }
        }
    }
}

async fn greet(
    acceptor: TlsAcceptor,
    socket: TcpStream,
) -> io::Result<(VerifyingKey, FrameReader, FrameWriter)> {
    let socket = Metered::new(socket)?;
    let stream = timeout(HANDSHAKE_LIMIT, acceptor.accept(socket)).await??;
    let presented = stream
        .get_ref()
        .1
        .peer_certificates()
        .and_then(<[_]>::first);
    let peer = presented
        .and_then(handshake::key_of)
        .ok_or_else(|| io::Error::other("the peer has no key"))?;
    let (reader, writer) = frames(stream.into());
    Ok((peer, reader, writer))
}
