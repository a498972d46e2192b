//! The JWT of one CDS Hooks call. The `openidconnect` crate checks its signature. That crate's check
//! of claims is for ID tokens, which have other claims.

use std::time::SystemTime;

use base64::prelude::{BASE64_URL_SAFE_NO_PAD, Engine};
use openidconnect::core::{CoreJsonWebKey, CoreJwsSigningAlgorithm};
use openidconnect::{JsonWebKey, JwsSigningAlgorithm};
use serde::Deserialize;
use serde::de::DeserializeOwned;

use crate::problem::{Refusal, Result};

/// How far the EHR's clock may be from the site's.
const CLOCK_SKEW_SECONDS: f64 = 60.0;
/// The site remembers each JWT until it expires, so it takes none that lasts longer than this.
const LIFETIME_SECONDS_MAX: f64 = 3600.0;

/// A JWT that is well formed. Nothing in it can be trusted until it has passed both checks.
pub struct Jwt {
    pub(super) header: Header,
    pub(super) claims: Claims,
    signed_text: String,
    signature: Vec<u8>,
}

/// Any `jku` is ignored, so that a caller cannot make the site fetch from an address of its choice.
#[derive(Deserialize)]
pub(super) struct Header {
    alg: CoreJwsSigningAlgorithm,
    pub kid: String,
}

#[derive(Deserialize)]
pub(super) struct Claims {
    pub iss: String,
    aud: Audience,
    pub exp: f64,
    iat: f64,
    nbf: Option<f64>,
    pub jti: String,
    pub tenant: Option<String>,
}

#[derive(Deserialize)]
#[serde(untagged)]
enum Audience {
    One(String),
    Several(Vec<String>),
}

impl Jwt {
    /// Whether `token` is meant as a JWT. None of the site's own tokens has a dot.
    pub fn is_meant(token: &str) -> bool {
        token.contains('.')
    }

    pub fn parse(token: &str) -> Result<Self> {
        let parse = || {
            let (signed_text, signature) = token.rsplit_once('.')?;
            let (header, claims) = signed_text.split_once('.')?;
            Some(Self {
                header: decode(header)?,
                claims: decode(claims)?,
                signed_text: signed_text.into(),
                signature: BASE64_URL_SAFE_NO_PAD.decode(signature).ok()?,
            })
        };
        let rule =
            "it must have `alg` and `kid`, and the claims `iss`, `aud`, `exp`, `iat` and `jti`";
        parse().ok_or_else(|| Refusal::Jwt(rule.into()))
    }

    pub(super) fn check_claims(&self, audience: &str, now: SystemTime) -> Result<()> {
        let (claims, latest_start) = (&self.claims, seconds(now) + CLOCK_SKEW_SECONDS);
        let audiences = match &claims.aud {
            Audience::One(one) => std::slice::from_ref(one),
            Audience::Several(several) => several,
        };
        let fault = if !audiences.iter().any(|named| named == audience) {
            format!("its `aud` must be {audience}; set `site_url` if the site has another address")
        } else if claims.exp < oldest_expiry(now) {
            "it has expired".into()
        } else if claims.iat.max(claims.nbf.unwrap_or(0.0)) > latest_start {
            "it is not valid yet; check the clocks".into()
        } else if claims.exp > latest_start + LIFETIME_SECONDS_MAX {
            "it must expire within an hour".into()
        } else {
            return Ok(());
        };
        Err(Refusal::Jwt(fault))
    }

    pub(super) fn check_signature(&self, keys: &[CoreJsonWebKey]) -> Result<()> {
        let (algorithm, text) = (&self.header.alg, self.signed_text.as_bytes());
        let has_signed = |key: &CoreJsonWebKey| {
            key.verify_signature(algorithm, text, &self.signature)
                .is_ok()
        };
        // The specification bars shared secrets, since a key set is public.
        if algorithm.uses_shared_secret() || !keys.iter().any(has_signed) {
            let fault = "it is not signed by the issuer's public key that its `kid` names";
            return Err(Refusal::Jwt(fault.into()));
        }
        Ok(())
    }
}

/// The earliest `exp` that is still taken.
pub(super) fn oldest_expiry(now: SystemTime) -> f64 {
    seconds(now) - CLOCK_SKEW_SECONDS
}

fn seconds(time: SystemTime) -> f64 {
    let since_epoch = time.duration_since(SystemTime::UNIX_EPOCH);
    since_epoch.unwrap_or_default().as_secs_f64()
}

fn decode<T: DeserializeOwned>(part: &str) -> Option<T> {
    serde_json::from_slice(&BASE64_URL_SAFE_NO_PAD.decode(part).ok()?).ok()
}
