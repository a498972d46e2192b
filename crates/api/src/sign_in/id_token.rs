//! Verifying an ID token.
//!
//! The `openidconnect` crate refuses a whole token over the form of a claim that the site does not
//! use, and it lacks the curve of ES512. So it is shown only the claims that it must check: it checks
//! the header, the issuer, the audience, the expiry and the nonce, and chooses the key. The signature
//! is then checked with that key, over the token as it came.

use std::time::{Duration, SystemTime};

use base64::prelude::{BASE64_URL_SAFE_NO_PAD, Engine};
use openidconnect::core::{
    CoreIdToken, CoreIdTokenClaims, CoreIdTokenVerifier, CoreJsonWebKey, CoreJwsSigningAlgorithm,
    CoreProviderMetadata,
};
use openidconnect::{ClientId, ClientSecret, JsonWebKey, JwsSigningAlgorithm, Nonce};
use p521::ecdsa::signature::Verifier;
use serde_json::{Map, Value};

use crate::outbound::causes;

const CHECKED_CLAIMS: [&str; 7] = ["iss", "aud", "azp", "sub", "exp", "iat", "nonce"];
/// How far the provider's clock may be ahead.
const CLOCK_SLACK: Duration = Duration::from_secs(300);
const MALFORMED: &str = "its ID token is malformed";

/// What a token must agree with.
pub struct Expected<'a> {
    pub provider: &'a CoreProviderMetadata,
    pub client_id: &'a str,
    pub secret: Option<&'a ClientSecret>,
    pub nonce: Nonce,
}

/// All the claims of `token`, or why it proves nothing.
pub fn verify(token: &str, expected: &Expected) -> Result<Value, String> {
    let (signed, signature) = token.rsplit_once('.').ok_or(MALFORMED)?;
    let (header, payload) = signed.split_once('.').ok_or(MALFORMED)?;
    let claims = decode(payload).and_then(|json| serde_json::from_slice(&json).ok());
    let claims: Map<String, Value> = claims.ok_or(MALFORMED)?;

    let shown = BASE64_URL_SAFE_NO_PAD.encode(checked_part(&claims).to_string());
    let shown: CoreIdToken = (format!("{header}.{shown}.{signature}").parse())
        .map_err(|error| format!("{MALFORMED}: {error}"))?;
    let provider = expected.provider;
    let verifier = CoreIdTokenVerifier::new_public_client(
        ClientId::new(expected.client_id.into()),
        provider.issuer().clone(),
        provider.jwks().clone(),
    )
    .set_other_audience_verifier_fn(|_| true)
    .insecure_disable_signature_check();

    let algorithm = shown.signing_alg().map_err(|error| causes(&error))?;
    if !(provider.id_token_signing_alg_values_supported()).contains(algorithm) {
        return Err("its ID token is signed in a way that its metadata does not list".into());
    }
    let key = match (algorithm.uses_shared_secret(), expected.secret) {
        (false, _) => (shown.signing_key(&verifier).cloned()).map_err(|error| causes(&error))?,
        (true, Some(secret)) => CoreJsonWebKey::new_symmetric(secret.secret().clone().into()),
        (true, None) => return Err("its ID token is signed with a secret, and none is set".into()),
    };
    let signature = decode(signature).ok_or(MALFORMED)?;
    match algorithm {
        CoreJwsSigningAlgorithm::EcdsaP521Sha512 => {
            verify_es512(&key, signed.as_bytes(), &signature)
                .ok_or("the ES512 signature of its ID token is wrong")?
        }
        _ => (key.verify_signature(algorithm, signed.as_bytes(), &signature))
            .map_err(|error| causes(&error))?,
    }

    let checked = (shown.claims(&verifier, &expected.nonce)).map_err(|error| causes(&error))?;
    if !is_issued_to(checked, expected.client_id) {
        let cause = "its ID token may have been issued to another client: `azp` must be this \
                     site's client_id, and must be present if there are further audiences";
        return Err(cause.into());
    }
    let latest_start =
        (SystemTime::UNIX_EPOCH.elapsed().unwrap_or_default() + CLOCK_SLACK).as_secs_f64();
    let has_begun = |start: &Value| start.as_f64().is_some_and(|start| start <= latest_start);
    if !claims
        .get("nbf")
        .is_none_or(|start| start.is_null() || has_begun(start))
    {
        return Err("its ID token is not valid yet, by its `nbf`; check both clocks".into());
    }
    Ok(claims.into())
}

fn checked_part(claims: &Map<String, Value>) -> Value {
    let checked = CHECKED_CLAIMS.into_iter().filter_map(|name| {
        Some(match (name, claims.get(name)?) {
            ("sub", Value::Number(number)) => (name, number.to_string().into()),
            (_, value) => (name, value.clone()),
        })
    });
    checked
        .collect::<Vec<(&str, Value)>>()
        .into_iter()
        .collect()
}

fn verify_es512(key: &CoreJsonWebKey, message: &[u8], signature: &[u8]) -> Option<()> {
    const COORDINATE_BYTES: usize = 66;
    let key = serde_json::to_value(key).ok()?;
    let mut point = vec![4];
    for name in ["x", "y"] {
        // Some providers leave out the leading zero that half of all coordinates have.
        let coordinate = decode(key[name].as_str()?)?;
        point.extend(vec![0; COORDINATE_BYTES.checked_sub(coordinate.len())?]);
        point.extend(coordinate);
    }
    let key = p521::ecdsa::VerifyingKey::from_sec1_bytes(&point).ok()?;
    let signature = p521::ecdsa::Signature::from_slice(signature).ok()?;
    key.verify(message, &signature).ok()
}

/// A token may name further audiences, such as the client's project. Any of those might have asked
/// for it, so it must then say that this client did.
fn is_issued_to(claims: &CoreIdTokenClaims, client_id: &str) -> bool {
    match claims.authorized_party() {
        Some(party) => party.as_str() == client_id,
        None => claims
            .audiences()
            .iter()
            .all(|audience| audience.as_str() == client_id),
    }
}

fn decode(part: &str) -> Option<Vec<u8>> {
    BASE64_URL_SAFE_NO_PAD.decode(part).ok()
}
