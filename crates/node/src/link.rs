//! Connections from sites to hubs: frames over mutual TLS 1.3.
//!
//! Each end proves that it owns its Ed25519 identity key, presented raw (RFC 7250). No authority
//! vouches for a key and nothing expires: a site knows the hubs' keys from `trust.json`, and a hub
//! asks the ledger.

mod formats;
mod handshake;
mod metered;
mod redial;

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
use tokio::time::{Instant, sleep, timeout};
use tokio_rustls::{TlsAcceptor, TlsConnector, TlsStream};
use tokio_util::codec::{FramedRead, LengthDelimitedCodec};

use crate::SiteConfig;
use crate::crowd::{Crowd, file_limit};
pub use formats::{Formats, Mismatch};
use metered::Metered;

/// The longest frame that either end accepts.
pub const FRAME_BYTES_MAX: usize = 256 << 20;

const HANDSHAKE_LIMIT: Duration = Duration::from_secs(10);
const PENDING_HANDSHAKES_MAX: usize = 2048;
/// Sites dial again and again, and anybody can dial, so a hub logs a [`Mismatch`] only this often.
const MISMATCH_LOGGED_EVERY: Duration = Duration::from_secs(10);

/// The receiving half of a link.
pub struct FrameReader {
    frames: FramedRead<ReadHalf<TlsStream<Metered>>, LengthDelimitedCodec>,
    bytes_received: Arc<AtomicU64>,
    format: u8,
}

impl FrameReader {
    /// The wire format that the two ends have agreed on.
    pub fn format(&self) -> u8 {
        self.format
    }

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
pub struct FrameWriter {
    stream: BufWriter<WriteHalf<TlsStream<Metered>>>,
    format: u8,
}

impl FrameWriter {
    /// The wire format that the two ends have agreed on.
    pub fn format(&self) -> u8 {
        self.format
    }

    /// Queues a frame. It may not leave until [`flush`](Self::flush).
    pub async fn feed(&mut self, frame: &[u8]) -> io::Result<()> {
        if frame.len() > FRAME_BYTES_MAX {
            return Err(io::Error::new(
                io::ErrorKind::InvalidInput,
                "the frame is too long for a link",
            ));
        }
        self.stream.write_u32(frame.len() as u32).await?;
        self.stream.write_all(frame).await
    }

    /// Sends all that is queued.
    pub async fn flush(&mut self) -> io::Result<()> {
        self.stream.flush().await
    }
}

async fn frames(
    mut stream: TlsStream<Metered>,
    formats: Formats,
) -> io::Result<(FrameReader, FrameWriter)> {
    let chosen = stream.get_ref().1.alpn_protocol().map(Vec::from);
    let format = formats.conclude(chosen, &mut stream).await?;
    let bytes_received = stream.get_ref().0.bytes_received();
    let (reader, writer) = tokio::io::split(stream);
    let codec = LengthDelimitedCodec::builder()
        .max_frame_length(FRAME_BYTES_MAX)
        .new_codec();
    let reader = FrameReader {
        frames: FramedRead::new(reader, codec),
        bytes_received,
        format,
    };
    let stream = BufWriter::new(writer);
    Ok((reader, FrameWriter { stream, format }))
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
    connect_speaking(Formats::SPOKEN, identity, address, hub_key).await
}

/// Connects as [`connect`] would in a release that speaks these `formats`.
pub async fn connect_speaking(
    formats: Formats,
    identity: &SigningKey,
    address: &str,
    hub_key: VerifyingKey,
) -> io::Result<(FrameReader, FrameWriter)> {
    let config = handshake::client(identity, hub_key, formats).map_err(io::Error::other)?;
    let connector = TlsConnector::from(config);
    let attempt = async {
        let socket = redial::first_outcome(|| TcpStream::connect(address)).await?;
        let name = ServerName::from(socket.peer_addr()?.ip());
        let handshake = connector.connect(name, Metered::new(socket)?).await;
        let stream = handshake.map_err(|error| formats.explain(error))?;
        frames(stream.into(), formats).await
    };
    (timeout(HANDSHAKE_LIMIT, attempt).await)
        .map_err(|_| io::Error::new(io::ErrorKind::TimedOut, "it did not answer in time"))?
}

/// A peer's key, and the two halves of the link to it.
type Accepted = (VerifyingKey, FrameReader, FrameWriter);

/// A hub's end of all links.
pub struct Listener {
    socket: TcpListener,
    acceptor: TlsAcceptor,
    formats: Formats,
    mismatch_logged_at: Option<Instant>,
    crowd: Crowd,
    handshakes: JoinSet<(SocketAddr, io::Result<Accepted>)>,
}

impl Listener {
    /// Listens on `address` as `identity`.
    pub async fn bind(address: SocketAddr, identity: &SigningKey) -> io::Result<Self> {
        Self::bind_speaking(Formats::SPOKEN, address, identity).await
    }

    /// Listens as [`Listener::bind`] would in a release that speaks these `formats`.
    pub async fn bind_speaking(
        formats: Formats,
        address: SocketAddr,
        identity: &SigningKey,
    ) -> io::Result<Self> {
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
            acceptor: handshake::server(identity, formats)
                .map_err(io::Error::other)?
                .into(),
            formats,
            mismatch_logged_at: None,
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
                Some(Ok((peer, handshake))) = self.handshakes.join_next() => match handshake {
                    Ok(link) => return link,
                    Err(error) => self.log_failure(peer, &error),
                },
                accepted = self.socket.accept() => match accepted {
                    Ok((socket, peer)) => self.begin_handshake(socket, peer),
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

    fn begin_handshake(&mut self, socket: TcpStream, peer: SocketAddr) {
        let greeting = greet(self.acceptor.clone(), self.formats, socket);
        let greeting = self.crowd.enter().hold(timeout(HANDSHAKE_LIMIT, greeting));
        self.handshakes.spawn(async move {
            match greeting.await {
                Some(Ok(outcome)) => (peer, outcome),
                _ => (peer, Err(io::ErrorKind::TimedOut.into())),
            }
        });
    }

    fn log_failure(&mut self, peer: SocketAddr, error: &io::Error) {
        let is_due = |logged_at: Instant| logged_at.elapsed() >= MISMATCH_LOGGED_EVERY;
        if Mismatch::of(error).is_some() && self.mismatch_logged_at.is_none_or(is_due) {
            self.mismatch_logged_at = Some(Instant::now());
            tracing::warn!(%peer, %error, "refused a link");
        } else {
            tracing::debug!(%peer, %error, "a link's handshake failed");
        }
    }
}

async fn greet(acceptor: TlsAcceptor, formats: Formats, socket: TcpStream) -> io::Result<Accepted> {
    let handshake = acceptor.accept(Metered::new(socket)?).await;
    let stream = handshake.map_err(|error| formats.explain(error))?;
    let presented = stream
        .get_ref()
        .1
        .peer_certificates()
        .and_then(<[_]>::first);
    let peer = presented
        .and_then(handshake::key_of)
        .ok_or_else(|| io::Error::other("the peer has no key"))?;
    let (reader, writer) = frames(stream.into(), formats).await?;
    Ok((peer, reader, writer))
}
