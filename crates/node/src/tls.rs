//! The TLS that a node offers its HTTP clients, with a certificate that renews while it runs.

pub(crate) mod authority;

use std::fmt;
use std::path::{Path, PathBuf};
use std::sync::{Arc, LazyLock, Mutex, PoisonError};
use std::time::{Duration, SystemTime};

use rustls::ServerConfig;
use rustls::crypto::CryptoProvider;
use rustls::pki_types::pem::PemObject;
use rustls::pki_types::{CertificateDer, PrivateKeyDer};
use rustls::server::{ClientHello, ResolvesServerCert};
use rustls::sign::CertifiedKey;

use self::authority::{Authority, Credential};
use crate::files::{self, Stamp};
use crate::settings::Https;
use crate::{Error, Host};

/// The cryptography behind all of a node's TLS.
#[allow(
    deprecated,
    reason = "the provider with post-quantum key exchange needs cmake to build"
)]
pub fn provider() -> Arc<CryptoProvider> {
    static PROVIDER: LazyLock<Arc<CryptoProvider>> =
        LazyLock::new(|| rustls::crypto::ring::default_provider().into());
    PROVIDER.clone()
}

pub(crate) fn server_config(
    folder: &Path,
    node: &str,
    settings: &Https,
) -> Result<Arc<ServerConfig>, Error> {
    let source = match &settings.own_certificate {
        Some(own) => Source::Files {
            chain: folder.join(&own.chain),
            key: folder.join(&own.key),
        },
        None => {
            let key = folder.join(files::ISSUER_KEY);
            let issuer = Authority::delegated(node, read(&folder.join(files::ISSUER), &key)?)
                .map_err(|problem| Error::invalid(&key, problem))?;
            Source::Issuer {
                issuer: Box::new(issuer),
                host: settings.host.clone(),
                lifetime: settings.certificate_lifetime,
            }
        }
    };
    let current = Mutex::new((source.edition(), source.obtain()?));
    let config = ServerConfig::builder_with_provider(provider())
        .with_safe_default_protocol_versions()?
        .with_no_client_auth()
        .with_cert_resolver(Arc::new(Renewing { source, current }));
    Ok(Arc::new(config))
}

fn read(certificate: &Path, key: &Path) -> Result<Credential, Error> {
    Ok(Credential {
        certificate: files::read(certificate)?,
        key: files::read_private(key)?,
    })
}

/// Where certificates come from.
enum Source {
    /// The node makes them itself, and their keys never touch a disk.
    Issuer {
        issuer: Box<Authority>,
        host: Host,
        lifetime: Duration,
    },
    /// The hospital's own authority delivers them.
    Files { chain: PathBuf, key: PathBuf },
}

/// Changes whenever a new certificate is due.
#[derive(PartialEq)]
enum Edition {
    Period(u128),
    Files(Stamp, Stamp),
}

impl Source {
    fn edition(&self) -> Edition {
        match self {
            // Periods are a third of a lifetime, so a client always finds two thirds of it left.
            Self::Issuer { lifetime, .. } => {
                let now = SystemTime::UNIX_EPOCH.elapsed().unwrap_or_default();
                Edition::Period(now.as_millis() / (*lifetime / 3).as_millis())
            }
            Self::Files { chain, key } => Edition::Files(Stamp::of(chain), Stamp::of(key)),
        }
    }

    fn obtain(&self) -> Result<Arc<CertifiedKey>, Error> {
        match self {
            Self::Issuer {
                issuer,
                host,
                lifetime,
            } => {
                let mut credential = issuer.server(host, *lifetime)?;
                credential.certificate += &issuer.certificate;
                Ok(certified_key(&credential)?)
            }
            Self::Files { chain, key } => {
                certified_key(&read(chain, key)?).map_err(|problem| Error::invalid(chain, problem))
            }
        }
    }
}

fn certified_key(credential: &Credential) -> Result<Arc<CertifiedKey>, rustls::Error> {
    let malformed = |what: &str| rustls::Error::General(format!("the {what} is not in PEM form"));
    let chain: Result<_, _> =
        CertificateDer::pem_slice_iter(credential.certificate.as_bytes()).collect();
    let key =
        PrivateKeyDer::from_pem_slice(credential.key.as_bytes()).map_err(|_| malformed("key"))?;
    Ok(CertifiedKey::from_der(
        chain.map_err(|_| malformed("certificate"))?,
        key,
        &provider(),
    )?
    .into())
}

/// Looks for a new certificate at each handshake. Open connections are not disturbed.
struct Renewing {
    source: Source,
    current: Mutex<(Edition, Arc<CertifiedKey>)>,
}

impl ResolvesServerCert for Renewing {
    fn resolve(&self, _: ClientHello<'_>) -> Option<Arc<CertifiedKey>> {
        let mut current = self.current.lock().unwrap_or_else(PoisonError::into_inner);
        let edition = self.source.edition();
        if edition != current.0 {
            match self.source.obtain() {
                Ok(renewed) => *current = (edition, renewed),
                // For instance, the new certificate has arrived and its key has not.
                Err(error) => tracing::warn!(%error, "keeping the old TLS certificate"),
            }
        }
        Some(current.1.clone())
    }
}

impl fmt::Debug for Renewing {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        f.debug_struct("Renewing").finish_non_exhaustive()
    }
}
