//! Telling that other hubs run members of another etcd cluster, as after a snapshot from before a
//! new cluster was founded.
//!
//! Such a member never votes with this hub's, whichever cluster is the later. Its hub may join this
//! cluster at any time, so no answer is remembered.

use std::collections::BTreeMap;
use std::sync::Arc;

use bytes::Bytes;
use futures_util::future::join_all;
use http_body_util::Empty;
use hyper::Request;
use hyper::client::conn::http1::handshake;
use hyper::header::{HOST, HeaderValue};
use hyper_util::rt::TokioIo;
use rustls::pki_types::ServerName;
use tokio::net::TcpStream;
use tokio::task::JoinSet;
use tokio::time::timeout;
use tokio_rustls::TlsConnector;

use super::lobby::Presence;
use super::{ASK_LIMIT, Supervisor};
use crate::majority;

impl Supervisor {
    /// Whether a majority of the hubs have either no member or one of another cluster than this hub's.
    pub(super) async fn is_cluster_abandoned(&self, seen: &[Presence]) -> bool {
        let with_member = (0..seen.len()).filter(|&hub| seen[hub] != Presence::Waiting);
        let asks = with_member.map(async |hub| (hub, self.cluster_of(hub).await));
        let clusters = BTreeMap::from_iter(join_all(asks).await);
        let Some(Some(own)) = clusters.get(&self.own) else {
            return false;
        };
        let waiting = seen.len() - clusters.len();
        let foreign = clusters.values().flatten().filter(|&other| other != own);
        waiting + foreign.count() >= majority(seen.len())
    }

    /// The id of a running member's cluster. A member without a leader answers only at its peer port.
    async fn cluster_of(&self, hub: usize) -> Option<HeaderValue> {
        let address = &self.settings.members[hub];
        let ask = async {
            let socket = TcpStream::connect((address.host.as_str(), address.peer_port));
            let name = ServerName::try_from(address.host.clone()).ok()?;
            let connector = TlsConnector::from(Arc::new(self.tls.client.clone()));
            let stream = connector.connect(name, socket.await.ok()?).await.ok()?;
            let (mut member, connection) = handshake(TokioIo::new(stream)).await.ok()?;
            let mut running = JoinSet::new();
            running.spawn(connection);
            let request = Request::get("/members").header(HOST, "etcd");
            let request = request.body(Empty::<Bytes>::new()).ok()?;
            let mut response = member.send_request(request).await.ok()?;
            response.headers_mut().remove("x-etcd-cluster-id")
        };
        timeout(ASK_LIMIT, ask).await.ok()?
    }
}
