//! When certificates expire.

use std::path::Path;
use std::time::SystemTime;

use der::asn1::{AnyRef, GeneralizedTime, UtcTime};
use der::{Decode, Tag, Tagged};
use rustls::pki_types::CertificateDer;
use rustls::pki_types::pem::PemObject;

/// What cannot be read counts as long expired, so that it raises the alert.
const UNKNOWN: SystemTime = SystemTime::UNIX_EPOCH;

/// When the first of the certificates in a PEM file expires.
pub(crate) fn of_file(path: &Path) -> SystemTime {
    let chain = CertificateDer::pem_file_iter(path).and_then(Iterator::collect);
    chain.map_or(UNKNOWN, |chain: Vec<_>| of_chain(&chain))
}

/// When the first of these certificates expires.
pub(super) fn of_chain(chain: &[CertificateDer<'_>]) -> SystemTime {
    let expiry = |certificate: &CertificateDer<'_>| not_after(certificate).unwrap_or(UNKNOWN);
    chain.iter().map(expiry).min().unwrap_or(UNKNOWN)
}

fn not_after(certificate: &[u8]) -> Option<SystemTime> {
    let signed_part = *Vec::<AnyRef>::from_der(certificate).ok()?.first()?;
    let mut fields: Vec<AnyRef> = signed_part.decode_as().ok()?;
    // RFC 5280, section 4.1: the first sequences are the algorithm, the issuer and the validity.
    fields.retain(|field| field.tag() == Tag::Sequence);
    let validity: Vec<AnyRef> = fields.get(2)?.decode_as().ok()?;
    let end = validity.get(1)?;
    let since_epoch = match end.tag() {
        Tag::UtcTime => end.decode_as::<UtcTime>().ok()?.to_unix_duration(),
        _ => end.decode_as::<GeneralizedTime>().ok()?.to_unix_duration(),
    };
    Some(SystemTime::UNIX_EPOCH + since_epoch)
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_chain_expires_with_its_first_certificate_in_either_form_of_date() {
        let [(soon, soon_at), (late, late_at)] = [2049, 2050].map(|year| {
            let mut params = rcgen::CertificateParams::default();
            params.not_after = rcgen::date_time_ymd(year, 2, 3);
            let certificate = params.self_signed(&rcgen::KeyPair::generate().unwrap());
            let expiry = SystemTime::from(params.not_after);
            (certificate.unwrap().der().clone(), expiry)
        });
        assert_eq!(of_chain(std::slice::from_ref(&late)), late_at);
        assert_eq!(of_chain(&[late.clone(), soon]), soon_at);
        assert_eq!(of_chain(&[late, vec![0x30, 0].into()]), UNKNOWN);
    }
}
