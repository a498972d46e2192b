//! The TLS with which a hub answers at its member's ports, and calls at other members'.

use std::sync::Arc;

use rustls::pki_types::pem::PemObject;
use rustls::pki_types::{CertificateDer, PrivateKeyDer, ServerName};
use rustls::server::{ParsedCertificate, WebPkiClientVerifier};
use rustls::{ClientConfig, RootCertStore, ServerConfig};

use crate::Error;
use crate::settings::Pem;

/// Under a name that its certificate lacks, no hub would talk to this one's member.
pub(super) fn require_name(pem: &Pem, host: &str) -> Result<(), Error> {
    let check = || -> Result<(), Box<dyn std::error::Error>> {
        let certificate = CertificateDer::from_pem_slice(&pem.certificate)?;
        let certificate = ParsedCertificate::try_from(&certificate)?;
        Ok(rustls::client::verify_server_name(
            &certificate,
            &ServerName::try_from(host)?,
        )?)
    };
    check().map_err(|error| {
        Error::Settings(format!(
            "the ledger's members call this hub {host}, but its certificate for etcd is for another \
             name ({error}). A hub cannot be renamed: put its first name back in every hub's \
             settings, and have that name point to this machine"
        ))
    })
}

/// Both ends show a hub's certificate, and accept nothing else.
pub(super) struct MutualTls {
    pub server: ServerConfig,
    pub client: ClientConfig,
}

impl MutualTls {
    pub fn new(pem: &Pem) -> Result<Self, Error> {
        Self::configure(pem)
            .map_err(|error| Error::Settings(format!("cannot use the ledger's TLS files: {error}")))
    }

    fn configure(pem: &Pem) -> Result<Self, Box<dyn std::error::Error>> {
        let chain =
            CertificateDer::pem_slice_iter(&pem.certificate).collect::<Result<Vec<_>, _>>()?;
        let key = PrivateKeyDer::from_pem_slice(&pem.key)?;
        let mut roots = RootCertStore::empty();
        roots.add_parsable_certificates(CertificateDer::pem_slice_iter(&pem.ca).flatten());
        #[allow(
            deprecated,
            reason = "the provider that replaces ring needs cmake to build"
        )]
        let provider = Arc::new(rustls::crypto::ring::default_provider());
        // A caller can write to Raft's log, or make this hub give up its member, so only hubs may
        // call.
        let callers =
            WebPkiClientVerifier::builder_with_provider(roots.clone().into(), provider.clone())
                .build()?;
        let server = ServerConfig::builder_with_provider(provider.clone())
            .with_safe_default_protocol_versions()?
            .with_client_cert_verifier(callers)
            .with_single_cert(chain.clone(), key.clone_key())?;
        let client = ClientConfig::builder_with_provider(provider)
            .with_safe_default_protocol_versions()?
            .with_root_certificates(roots)
            .with_client_auth_cert(chain, key)?;
        Ok(Self { server, client })
    }
}
