//! The certificates that a node shows its HTTP clients.

use std::fs;
use std::sync::Arc;

use rustls::pki_types::pem::PemObject;
use rustls::pki_types::{CertificateDer, ServerName};
use rustls::{ClientConfig, ClientConnection, Connection, RootCertStore, ServerConnection};
use tamsin_node::{InitOptions, SiteConfig};

use crate::{Founded, eventually, options};

/// The certificate that a client who trusts `ca` and asks for `name` accepts from `site`.
fn handshake(site: &SiteConfig, ca: &str, name: &'static str) -> Result<Vec<u8>, rustls::Error> {
    let mut roots = RootCertStore::empty();
    roots.add(CertificateDer::from_pem_slice(ca.as_bytes()).unwrap())?;
    let builder = ClientConfig::builder_with_provider(tamsin_node::tls::provider());
    let config = builder
        .with_safe_default_protocol_versions()?
        .with_root_certificates(roots)
        .with_no_client_auth();
    let mut client =
        ClientConnection::new(Arc::new(config), ServerName::try_from(name).unwrap())?.into();
    let mut server = ServerConnection::new(site.tls.clone())?.into();
    deliver(&mut client, &mut server)?;
    deliver(&mut server, &mut client)?;
    assert!(!client.is_handshaking());
    Ok(client.peer_certificates().unwrap()[0].to_vec())
}

fn deliver(from: &mut Connection, to: &mut Connection) -> Result<(), rustls::Error> {
    let mut bytes = Vec::new();
    from.write_tls(&mut bytes).unwrap();
    to.read_tls(&mut bytes.as_slice()).unwrap();
    to.process_new_packets().map(drop)
}

#[test]
fn a_site_cannot_pose_as_another_machine() {
    let hosts = [
        ("site-1", "one.example.org"),
        ("site-2", "two.example.org"),
        ("hub-1", "192.0.2.1"),
    ];
    let hosts = hosts
        .map(|(node, host)| (node.into(), host.parse().unwrap()))
        .into();
    let founded = Founded::new(&InitOptions { hosts, ..options() });
    let ca = founded.read("ca.pem");
    for name in ["two.example.org", "localhost", "127.0.0.1"] {
        handshake(&founded.site(2), &ca, name).unwrap();
    }
    // Site 2 has its issuer's key, and signs itself a certificate for each victim.
    let mut claimed = "two.example.org";
    for victim in ["one.example.org", "192.0.2.1"] {
        founded.edit("site-2/site.toml", claimed, victim);
        claimed = victim;
        let error = handshake(&founded.site(2), &ca, victim).unwrap_err();
        assert!(
            format!("{error:?}").contains("NameConstraintViolation"),
            "{error:?}"
        );
    }
}

#[test]
fn a_site_cannot_pose_as_one_whose_name_lies_below_its_own() {
    let (upper, lower) = ("hospital.example", "north.hospital.example");
    let hosts = [("site-1", upper), ("site-2", lower), ("hub-1", "192.0.2.1")]
        .map(|(node, host)| (node.into(), host.parse().unwrap()))
        .into();
    let founded = Founded::new(&InitOptions { hosts, ..options() });
    let ca = founded.read("ca.pem");
    handshake(&founded.site(1), &ca, upper).unwrap();
    handshake(&founded.site(2), &ca, lower).unwrap();

    founded.edit("site-1/site.toml", upper, lower);
    let error = handshake(&founded.site(1), &ca, lower).unwrap_err();
    assert!(
        format!("{error:?}").contains("NameConstraintViolation"),
        "{error:?}"
    );
}

#[test]
fn a_certificate_renews_and_no_handshake_fails() {
    let founded = Founded::new(&options());
    founded.edit(
        "site-1/site.toml",
        "# certificate_lifetime = \"90days\"",
        "certificate_lifetime = \"9s\"",
    );
    let (site, ca) = (founded.site(1), founded.read("ca.pem"));
    let first = handshake(&site, &ca, "localhost").unwrap();
    eventually(|| handshake(&site, &ca, "localhost").unwrap() != first);
}

#[test]
fn a_hospitals_own_certificate_is_picked_up_once_its_key_is_there_too() {
    let founded = Founded::new(&options());
    let [old, new] =
        [(); 2].map(|()| rcgen::generate_simple_self_signed(["icu.test".into()]).unwrap());
    let deliver =
        |file: &str, pem: String| fs::write(founded.path("site-1").join(file), pem).unwrap();
    deliver("tls.pem", old.cert.pem());
    deliver("tls.key", old.signing_key.serialize_pem());
    founded.edit("site-1/site.toml", "# own_certificate", "own_certificate");
    let site = founded.site(1);

    deliver("tls.pem", new.cert.pem());
    handshake(&site, &old.cert.pem(), "icu.test").unwrap();
    deliver("tls.key", new.signing_key.serialize_pem());
    handshake(&site, &new.cert.pem(), "icu.test").unwrap();
}
