//! The gate: the hub answers at its member's peer port, and passes on all but the
//! [repeats](super::repeats). The member itself listens on a loopback port, where it still demands a
//! hub's certificate. Calls that are meant for the hub itself become [lines](super::lines).

use std::collections::VecDeque;
use std::convert::Infallible;
use std::io;
use std::net::{Ipv4Addr, SocketAddr};
use std::sync::{Arc, Mutex};
use std::time::{Duration, Instant};

use bytes::Bytes;
use futures_util::{TryStreamExt, stream};
use http_body_util::combinators::UnsyncBoxBody;
use http_body_util::{BodyExt, Full, StreamBody};
use hyper::body::{Body as _, Incoming};
use hyper::client::conn::http1::{SendRequest, handshake};
use hyper::server::conn::http1::Builder;
use hyper::service::service_fn;
use hyper::{Request, Response, StatusCode};
use hyper_util::rt::TokioIo;
use rustls::ServerConfig;
use rustls::pki_types::ServerName;
use rustls::server::Acceptor;
use tokio::net::{TcpListener, TcpSocket, TcpStream};
use tokio::sync::{OwnedSemaphorePermit, Semaphore, mpsc, oneshot};
use tokio::time::{sleep, timeout};
use tokio_rustls::server::TlsStream;
use tokio_rustls::{LazyConfigAcceptor, TlsConnector};
use tokio_util::io::StreamReader;

use super::POLL_EVERY;
use super::lines::{self, Line};
use super::patience::SlowSyncs;
use super::repeats::{Frame, Framing, PostFilter, RESEND_EVERY, StreamFilter};
use super::tls::MutualTls;
use crate::locked;

/// A connection is dropped if its handshake, or its peer's silence about what was sent, lasts this
/// long.
const SILENCE_MAX: Duration = Duration::from_secs(10);
/// Beyond this many connections that have yet to show a certificate, the oldest is closed. They use the
/// hub's own file descriptors, which its archive needs too.
const STRANGERS_MAX: usize = 128;
/// etcd closes a stream that accepts nothing for five seconds, and then probes again. So the gate
/// reads this far ahead of a narrow link.
const READ_AHEAD_BYTES: usize = 32 << 20;
/// More unsent bytes than this are not just the last few heartbeats.
const BACKLOG_BYTES: usize = 16 << 10;
/// A posted message that is longer than this is no heartbeat, and is passed on unread.
const HEARTBEAT_BYTES_MAX: u64 = 256;

type Body = UnsyncBoxBody<Bytes, hyper::Error>;

/// An open gate. Dropping this closes it and all its connections.
pub(super) struct Gate {
    /// Where the member must listen for its peers.
    pub inner_address: SocketAddr,
    /// It is bound but does not listen, which keeps the port for the member and from other programs.
    _reservation: TcpSocket,
    running: Option<(oneshot::Sender<Infallible>, std::thread::JoinHandle<()>)>,
}

/// What all the connections share.
struct Passage {
    for_members: Arc<ServerConfig>,
    for_lines: Arc<ServerConfig>,
    calls: mpsc::Sender<Line>,
    connector: TlsConnector,
    member_name: ServerName<'static>,
    member_address: SocketAddr,
    posts: Mutex<PostFilter>,
    slow_syncs: Arc<SlowSyncs>,
}

impl Gate {
    /// Answers on `listener` for a member whose certificate names `host`.
    pub fn open(
        listener: TcpListener,
        host: &str,
        tls: &MutualTls,
        calls: mpsc::Sender<Line>,
        slow_syncs: Arc<SlowSyncs>,
    ) -> io::Result<Self> {
        let reservation = TcpSocket::new_v4()?;
        reservation.set_reuseaddr(true)?;
        reservation.bind((Ipv4Addr::LOCALHOST, 0).into())?;
        let inner_address = reservation.local_addr()?;
        let mut for_lines = tls.server.clone();
        for_lines.alpn_protocols = vec![lines::PROTOCOL.to_vec()];
        let passage = Arc::new(Passage {
            for_members: tls.server.clone().into(),
            for_lines: for_lines.into(),
            calls,
            connector: Arc::new(tls.client.clone()).into(),
            member_name: ServerName::try_from(host.to_owned()).map_err(io::Error::other)?,
            member_address: inner_address,
            posts: Mutex::default(),
            slow_syncs,
        });
        let (listener, (stop, stopped)) = (listener.into_std()?, oneshot::channel());
        let run = move || {
            let mut builder = tokio::runtime::Builder::new_current_thread();
            builder.enable_all().build()?.block_on(async {
                tokio::spawn(passage.accept_all(TcpListener::from_std(listener)?));
                _ = stopped.await;
                io::Result::Ok(())
            })
        };
        // On a thread of their own, Raft's heartbeats never queue behind the hub's other work.
        let thread = std::thread::Builder::new().name("etcd-gate".into());
        let thread = thread.spawn(move || {
            if let Err(error) = run() {
                tracing::warn!(%error, "cannot answer the other hubs' etcd members");
            }
        })?;
        Ok(Self {
            inner_address,
            _reservation: reservation,
            running: Some((stop, thread)),
        })
    }
}

impl Drop for Gate {
    fn drop(&mut self) {
        // Waiting for the thread frees the peer port for the next member.
        if let Some((stop, thread)) = self.running.take() {
            drop(stop);
            _ = thread.join();
        }
    }
}

impl Passage {
    async fn accept_all(self: Arc<Self>, listener: TcpListener) {
        let mut strangers = VecDeque::<oneshot::Sender<Infallible>>::new();
        loop {
            let Ok((socket, _)) = listener.accept().await else {
                // The process is probably out of descriptors, and trying again at once would spin.
                sleep(POLL_EVERY).await;
                continue;
            };
            strangers.retain(|place| !place.is_closed());
            if strangers.len() >= STRANGERS_MAX {
                strangers.pop_front();
            }
            let (place, evicted) = oneshot::channel();
            strangers.push_back(place);
            let passage = Arc::clone(&self);
            tokio::spawn(async move {
                if let Err(error) = passage.serve(socket, evicted).await {
                    tracing::trace!(%error, "a connection from another etcd member ended");
                }
            });
        }
    }

    /// Only a caller that names the lines' protocol is offered it, since TLS refuses one that names
    /// none of those on offer.
    async fn accept(&self, socket: TcpStream) -> io::Result<TlsStream<TcpStream>> {
        let begun = LazyConfigAcceptor::new(Acceptor::default(), socket).await?;
        let is_line = (begun.client_hello().alpn())
            .is_some_and(|mut names| names.any(|name| name == lines::PROTOCOL));
        let settings = match is_line {
            true => &self.for_lines,
            false => &self.for_members,
        };
        begun.into_stream(Arc::clone(settings)).await
    }

    /// Joins one connection from a peer to a new one to the member, until either ends.
    async fn serve(
        &self,
        socket: TcpStream,
        evicted: oneshot::Receiver<Infallible>,
    ) -> io::Result<()> {
        socket.set_nodelay(true)?;
        socket2::SockRef::from(&socket).set_tcp_user_timeout(Some(SILENCE_MAX))?;
        let outer = tokio::select! {
            accepted = timeout(SILENCE_MAX, self.accept(socket)) => accepted??,
            _ = evicted => return Err(io::ErrorKind::ConnectionAborted.into()),
        };
        if outer.get_ref().1.alpn_protocol() == Some(lines::PROTOCOL) {
            _ = self.calls.try_send(outer.into());
            return Ok(());
        }
        let connect = async {
            let inner = TcpStream::connect(self.member_address).await?;
            inner.set_nodelay(true)?;
            let inner = self.connector.connect(self.member_name.clone(), inner);
            io::Result::Ok((TokioIo::new(outer), TokioIo::new(inner.await?)))
        };
        let (outer, inner) = timeout(SILENCE_MAX, connect).await??;
        let (member, inner) = handshake(inner).await.map_err(io::Error::other)?;
        let member = tokio::sync::Mutex::new(member);
        let service = service_fn(|request| self.forward(request, &member));
        let mut outer = std::pin::pin!(Builder::new().serve_connection(outer, service));
        tokio::select! {
            ended = &mut outer => return ended.map_err(io::Error::other),
            _ = inner => outer.as_mut().graceful_shutdown(),
        }
        outer.await.map_err(io::Error::other)
    }

    async fn forward(
        &self,
        request: Request<Incoming>,
        member: &tokio::sync::Mutex<SendRequest<Body>>,
    ) -> hyper::Result<Response<Body>> {
        let (head, body) = request.into_parts();
        let (framing, length) = (Framing::of(head.uri.path()), body.size_hint().exact());
        let is_short = length.is_some_and(|length| length <= HEARTBEAT_BYTES_MAX);
        let body = if head.uri.path() == "/raft" && is_short {
            let posted = body.collect().await?.to_bytes();
            if !locked(&self.posts).passes(Instant::now(), posted.clone()) {
                // An error would make the sender take this member for unreachable, and probe it.
                let mut accepted = Response::default();
                *accepted.status_mut() = StatusCode::NO_CONTENT;
                return Ok(accepted);
            }
            Body::new(Full::new(posted).map_err(|never| match never {}))
        } else {
            Body::new(body)
        };
        let mut member = member.lock().await;
        member.ready().await?;
        let response = member.send_request(Request::from_parts(head, body)).await?;
        let framing = framing.filter(|_| response.status() == StatusCode::OK);
        Ok(response.map(|body| match framing {
            Some(framing) => without_repeats(body, framing, Arc::clone(&self.slow_syncs)),
            None => Body::new(body),
        }))
    }
}

/// Bytes that take up their share of [`READ_AHEAD_BYTES`] until they have been written to the peer.
struct Unsent {
    bytes: Bytes,
    _share: Option<OwnedSemaphorePermit>,
}

impl AsRef<[u8]> for Unsent {
    fn as_ref(&self) -> &[u8] {
        &self.bytes
    }
}

fn without_repeats(stream: Incoming, framing: Framing, slow_syncs: Arc<SlowSyncs>) -> Body {
    let (queue, mut queued) = mpsc::unbounded_channel();
    let room = Arc::new(Semaphore::new(READ_AHEAD_BYTES));
    // The task ends with the connection to the member, which ends with that to the peer.
    tokio::spawn(async move {
        let mut stream = StreamReader::new(stream.into_data_stream().map_err(io::Error::other));
        let mut filter = StreamFilter::default();
        let error = loop {
            let mut reading = std::pin::pin!(Frame::read(&mut stream, framing));
            let read = loop {
                match timeout(RESEND_EVERY, &mut reading).await {
                    Ok(read) => break read,
                    Err(_) => {
                        let again = filter.resend(Instant::now(), slow_syncs.allow_an_election());
                        _ = again.map(|bytes| queue.send(bytes));
                    }
                }
            };
            let frame = match read {
                Ok(frame) => frame,
                Err(error) => break error,
            };
            if room.available_permits() < READ_AHEAD_BYTES - BACKLOG_BYTES {
                filter.note_backlog(Instant::now());
            }
            if let Some(bytes) = filter.pass(Instant::now(), frame) {
                let share = bytes.len().min(READ_AHEAD_BYTES) as u32;
                let _share = Arc::clone(&room).acquire_many_owned(share).await.ok();
                _ = queue.send(Bytes::from_owner(Unsent { bytes, _share }));
            }
        };
        if error.kind() == io::ErrorKind::InvalidData {
            tracing::error!(%error, "cannot read what this hub's etcd member sends to its peers");
        }
    });
    Body::new(StreamBody::new(stream::poll_fn(move |context| {
        let next = std::task::ready!(queued.poll_recv(context));
        next.map(|bytes| Ok(hyper::body::Frame::data(bytes))).into()
    })))
}
