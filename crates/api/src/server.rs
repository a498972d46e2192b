//! HTTPS connections: how many, for how long, and in which version of HTTP.

use std::net::SocketAddr;
use std::pin::{Pin, pin};
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, Ordering};
use std::task::{Context, Poll, ready};
use std::time::Duration;

use axum::Router;
use bytes::Bytes;
use http_body_util::BodyExt;
use hyper::Request;
use hyper::body::{Body, Frame, Incoming, SizeHint};
use hyper_util::rt::{TokioExecutor, TokioIo, TokioTimer};
use hyper_util::server::conn::auto;
use rustls::ServerConfig;
use tamsin_node::crowd::{Crowd, Standing, file_limit};
use tokio::net::{TcpListener, TcpSocket, TcpStream};
use tokio::time::{sleep, timeout};
use tokio_rustls::TlsAcceptor;
use tower_service::Service;

use crate::error::Error;
use crate::problem::Refusal;
use crate::repoll::repolling;

const CONNECTIONS_MAX: usize = 16_384;
const BACKLOG: u32 = 4096;
const STREAMS_MAX: u32 = 1024;
const READ_BUFFER_BYTES_MAX: usize = 128 << 10;
const HANDSHAKE_LIMIT: Duration = Duration::from_secs(10);
/// Longer than common clients keep an idle connection, so that they close first and no request is
/// cut off.
const IDLE_LIMIT: Duration = Duration::from_secs(120);
const DISCARD_LIMIT: Duration = Duration::from_secs(30);

/// Takes a node's port. Do it first, so that a node that cannot have it stops before it changes
/// anything.
pub fn listen(address: SocketAddr) -> Result<TcpListener, Error> {
    let bind = || {
        let socket = if address.is_ipv4() {
            TcpSocket::new_v4()?
        } else {
            TcpSocket::new_v6()?
        };
        socket.set_reuseaddr(true)?;
        socket.bind(address)?;
        socket.listen(BACKLOG)
    };
    bind().map_err(|error| Error::Listen(address, error))
}

/// Serves for ever. At the limit, each new connection takes the place of a stale one.
pub async fn serve(listener: TcpListener, tls: &ServerConfig, router: Router) -> ! {
    let router = router
        .fallback(async || Refusal::NoRoute)
        .method_not_allowed_fallback(async || Refusal::WrongMethod);
    let mut tls = tls.clone();
    tls.alpn_protocols = vec![b"h2".into(), b"http/1.1".into()];
    let acceptor = TlsAcceptor::from(Arc::new(tls));
    // Clients get half of the process's files at most, so that they cannot keep a purge from its
    // own.
    let crowd = Crowd::new(CONNECTIONS_MAX.min(file_limit() / 2));
    loop {
        match listener.accept().await {
            Ok((stream, _)) => {
                let place = crowd.enter();
                let connection =
                    converse(stream, acceptor.clone(), router.clone(), place.standing());
                tokio::spawn(async move {
                    if let Some(Err(error)) = place.hold(connection).await {
                        tracing::debug!(%error, "a connection ended badly");
                    }
                });
                // Whoever was evicted must get to close its socket, however fast the next ones
                // come.
                tokio::task::yield_now().await;
            }
            Err(error) => {
                tracing::warn!(%error, "cannot accept a connection");
                sleep(Duration::from_millis(100)).await;
            }
        }
    }
}

async fn converse(
    stream: TcpStream,
    acceptor: TlsAcceptor,
    router: Router,
    standing: Arc<Standing>,
) -> Result<(), axum::BoxError> {
    stream.set_nodelay(true)?;
    let stream = timeout(HANDSHAKE_LIMIT, acceptor.accept(stream)).await??;
    let mut http = auto::Builder::new(TokioExecutor::new());
    http.http1()
        .timer(TokioTimer::new())
        .header_read_timeout(IDLE_LIMIT)
        .max_buf_size(READ_BUFFER_BYTES_MAX);
    http.http2()
        .timer(TokioTimer::new())
        .keep_alive_interval(IDLE_LIMIT)
        .max_concurrent_streams(STREAMS_MAX);

    let used = AtomicBool::new(false);
    let service = hyper::service::service_fn(|mut request: Request<Incoming>| {
        request.extensions_mut().insert(standing.clone());
        used.store(true, Ordering::Relaxed);
        router
            .clone()
            .call(request.map(|body| DiscardOnDrop(Some(body))))
    });
    let mut connection = pin!(http.serve_connection(TokioIo::new(stream), service));
    loop {
        match timeout(IDLE_LIMIT, repolling(connection.as_mut())).await {
            Ok(ended) => return ended,
            Err(_) if used.swap(false, Ordering::Relaxed) => {}
            Err(_) => connection.as_mut().graceful_shutdown(),
        }
    }
}

/// A body whose unread rest is read and thrown away.
///
/// Most clients send all of a request before they look for the reply. Hanging up on one that was
/// refused early would show it a broken pipe instead of the reason.
struct DiscardOnDrop(Option<Incoming>);

impl Body for DiscardOnDrop {
    type Data = Bytes;
    type Error = hyper::Error;

    fn poll_frame(
        mut self: Pin<&mut Self>,
        cx: &mut Context<'_>,
    ) -> Poll<Option<hyper::Result<Frame<Bytes>>>> {
        let Some(body) = &mut self.0 else {
            return Poll::Ready(None);
        };
        let frame = ready!(Pin::new(body).poll_frame(cx));
        if frame.is_none() {
            self.0 = None;
        }
        Poll::Ready(frame)
    }

    fn size_hint(&self) -> SizeHint {
        self.0
            .as_ref()
            .map_or(SizeHint::with_exact(0), Body::size_hint)
    }
}

impl Drop for DiscardOnDrop {
    fn drop(&mut self) {
        if let Some(mut body) = self.0.take().filter(|body| !body.is_end_stream()) {
            tokio::spawn(timeout(DISCARD_LIMIT, async move {
                while let Some(Ok(_)) = body.frame().await {}
            }));
        }
    }
}
