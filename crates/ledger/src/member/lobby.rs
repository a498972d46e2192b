//! How a hub without a usable member says so.
//!
//! Silence cannot mean "I have no data": the hub may just be cut off. So a waiting hub listens on the
//! client port that its member is not using, and completes TLS handshakes for a protocol name that etcd
//! never offers. The handshake is the whole message.

use std::sync::Arc;
use std::time::Duration;

use rustls::pki_types::pem::PemObject;
use rustls::pki_types::{CertificateDer, PrivateKeyDer, ServerName};
use rustls::{ClientConfig, RootCertStore, ServerConfig};
use tokio::net::{TcpListener, TcpStream};
use tokio::task::JoinSet;
use tokio::time::timeout;
use tokio_rustls::{TlsAcceptor, TlsConnector};

use crate::settings::Pem;
use crate::{Address, Error};

const WAITING: &[u8] = b"tamsin-waiting/1";
const HANDSHAKE_LIMIT: Duration = Duration::from_secs(1);
const HANDSHAKES_MAX: usize = 64;

/// What answers at a hub's client port.
#[derive(Clone, Copy, PartialEq, Eq)]
pub(super) enum Presence {
    /// The hub, which has no member and will not start its old one again.
    Waiting,
    /// Its member, which has been part of a quorum since it started.
    Serving,
    Silent,
}

#[derive(Clone)]
pub(super) struct Lobby {
    acceptor: TlsAcceptor,
    connector: TlsConnector,
}

impl Lobby {
    pub fn new(pem: &Pem) -> Result<Self, Error> {
        Self::configure(pem)
            .map_err(|error| Error::Settings(format!("cannot use the ledger's TLS files: {error}")))
    }

    fn configure(pem: &Pem) -> Result<Self, Box<dyn std::error::Error>> {
        let chain = CertificateDer::pem_slice_iter(&pem.certificate).collect::<Result<Vec<_>, _>>()?;
        let key = PrivateKeyDer::from_pem_slice(&pem.key)?;
        let mut roots = RootCertStore::empty();
        roots.add_parsable_certificates(CertificateDer::pem_slice_iter(&pem.ca).flatten());
        #[allow(deprecated, reason = "the provider that replaces ring needs cmake to build")]
        let provider = Arc::new(rustls::crypto::ring::default_provider());
        let mut server = ServerConfig::builder_with_provider(provider.clone())
            .with_safe_default_protocol_versions()?
            .with_no_client_auth()
            .with_single_cert(chain.clone(), key.clone_key())?;
        let mut client = ClientConfig::builder_with_provider(provider)
            .with_safe_default_protocol_versions()?
            .with_root_certificates(roots)
            .with_client_auth_cert(chain, key)?;
        server.alpn_protocols = vec![WAITING.to_vec()];
        client.alpn_protocols = vec![WAITING.to_vec(), b"http/1.1".to_vec(), b"h2".to_vec()];
        Ok(Self { acceptor: Arc::new(server).into(), connector: Arc::new(client).into() })
    }

    /// Tells everyone who connects that this hub is waiting, until dropped.
    pub async fn announce(&self, listener: TcpListener) -> std::convert::Infallible {
        let mut handshakes = JoinSet::new();
        loop {
            tokio::select! {
                accepted = listener.accept(), if handshakes.len() < HANDSHAKES_MAX => match accepted {
                    Ok((stream, _)) => drop(handshakes.spawn(timeout(HANDSHAKE_LIMIT, self.acceptor.accept(stream)))),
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
            let connector = self.connector.clone();
            looks.spawn(async move { (index, timeout(HANDSHAKE_LIMIT, knock(connector, address)).await) });
        }
        let mut seen = vec![Presence::Silent; hubs.len()];
        for (index, presence) in looks.join_all().await {
            seen[index] = presence.ok().flatten().unwrap_or(Presence::Silent);
        }
        seen
    }
}

async fn knock(connector: TlsConnector, address: Address) -> Option<Presence> {
    let stream = TcpStream::connect((address.host.as_str(), address.client_port)).await.ok()?;
    let stream = connector.connect(ServerName::try_from(address.host).ok()?, stream).await.ok()?;
    Some(if stream.get_ref().1.alpn_protocol() == Some(WAITING) {
        Presence::Waiting
    } else {
        Presence::Serving
    })
}
