//! Accepts the feed's connections, from those who may send.

use std::io;
use std::net::{IpAddr, SocketAddr};
use std::path::Path;
use std::sync::Arc;
use std::time::Duration;

use anyhow::{Context, ensure};
use ipnet::IpNet;
use rustls::pki_types::CertificateDer;
use rustls::pki_types::pem::PemObject;
use rustls::server::WebPkiClientVerifier;
use rustls::{RootCertStore, ServerConfig};
use tamsin_node::crowd::{Crowd, Standing};
use tamsin_node::tls::provider;
use tokio::io::{AsyncRead, AsyncWrite, BufReader};
use tokio::net::TcpListener;
use tokio::time::{sleep, timeout};
use tokio_rustls::TlsAcceptor;

use crate::hl7::message::Reader;
use crate::state::{Ward, blocking};
use crate::{intake, mllp};

/// Senders keep a connection open for weeks, so none is closed for being idle until room is needed.
const CONNECTIONS_MAX: usize = 256;
const HANDSHAKE_LIMIT: Duration = Duration::from_secs(10);

/// Who may send. MLLP has no authentication of its own.
pub struct Door {
    /// Empty if any address may.
    senders: Vec<IpNet>,
    tls: Option<TlsAcceptor>,
}

impl Door {
    pub fn new(
        address: SocketAddr,
        senders: Vec<IpNet>,
        sender_ca: Option<&Path>,
        own: &ServerConfig,
    ) -> anyhow::Result<Self> {
        ensure!(
            address.ip().is_loopback() || !senders.is_empty() || sender_ca.is_some(),
            "anybody who reaches {address} could send false results; name those who may with --sender, or require TLS with --sender-ca"
        );
        let tls = sender_ca.map(|path| {
            mutual_tls(path, own)
                .with_context(|| format!("cannot use {} as the senders' authority", path.display()))
        });
        Ok(Self {
            senders,
            tls: tls.transpose()?,
        })
    }

    fn admits(&self, peer: IpAddr) -> bool {
        self.senders.is_empty()
            || self
                .senders
                .iter()
                .any(|network| network.contains(&peer.to_canonical()))
    }
}

fn mutual_tls(authorities: &Path, own: &ServerConfig) -> anyhow::Result<TlsAcceptor> {
    let mut roots = RootCertStore::empty();
    for certificate in CertificateDer::pem_file_iter(authorities)? {
        roots.add(certificate?)?;
    }
    let config = ServerConfig::builder_with_provider(provider())
        .with_safe_default_protocol_versions()?
        .with_client_cert_verifier(
            WebPkiClientVerifier::builder_with_provider(roots.into(), provider()).build()?,
        )
        .with_cert_resolver(own.cert_resolver.clone());
    Ok(Arc::new(config).into())
}

/// Serves for ever.
pub async fn serve(listener: TcpListener, door: Door, ward: Arc<Ward>, reader: Arc<Reader>) {
    let crowd = Crowd::new(CONNECTIONS_MAX);
    loop {
        let (stream, peer) = match listener.accept().await {
            Ok(accepted) => accepted,
            Err(error) => {
                tracing::warn!(%error, "cannot accept a connection");
                sleep(Duration::from_millis(100)).await;
                continue;
            }
        };
        if !door.admits(peer.ip()) {
            tracing::warn!(%peer, "refused a connection from an address that no --sender names");
            continue;
        }
        let (place, tls, ward, reader) = (
            crowd.enter(),
            door.tls.clone(),
            ward.clone(),
            reader.clone(),
        );
        let standing = place.standing();
        let connection = async move {
            stream.set_nodelay(true)?;
            match tls {
                Some(tls) => {
                    converse(
                        timeout(HANDSHAKE_LIMIT, tls.accept(stream)).await??,
                        ward,
                        reader,
                        &standing,
                    )
                    .await
                }
                None => converse(stream, ward, reader, &standing).await,
            }
        };
        tokio::spawn(async move {
            if let Some(Err(error)) = place.hold(connection).await {
                tracing::warn!(%error, %peer, "a sender's connection failed");
            }
        });
    }
}

/// Answers a connection's messages in order.
async fn converse(
    stream: impl AsyncRead + AsyncWrite + Unpin,
    ward: Arc<Ward>,
    reader: Arc<Reader>,
    standing: &Standing,
) -> io::Result<()> {
    let mut stream = BufReader::new(stream);
    while let Some(frame) = mllp::read(&mut stream).await? {
        standing.vouch();
        let (ward, reader) = (ward.clone(), reader.clone());
        let reply = blocking(move || intake::answer(&ward, &reader, &frame)).await;
        mllp::write(&mut stream, &reply).await?;
    }
    Ok(())
}
