//! The envelope of every file that a site signs.

use ed25519_dalek::{Signature, Signer, VerifyingKey};
use serde::de::DeserializeOwned;
use serde::{Deserialize, Serialize};
use serde_json::Value;
use tamsin_founding::Trust;
use tamsin_protocol::SiteId;
use tamsin_protocol::governance::{Governance, Record};

use crate::encoding::encode;
use crate::invalid::require;
use crate::{Explanation, Invalid};

/// A kind of document.
pub trait Content: Serialize + DeserializeOwned {
    /// Names the kind and the version of its layout.
    const FORMAT: &str;

    /// Every layout that is read as this kind.
    const FORMATS: &[&str] = &[Self::FORMAT];

    /// Which of those this document has.
    fn format(&self) -> &'static str {
        Self::FORMAT
    }

    /// The hospitals' approvals of the sites that are not founders.
    fn membership(&self) -> &[Record];

    /// Whether it says that its issuer was removed, which those approvals must then show.
    fn claims_removal(&self) -> bool {
        false
    }

    /// Checks all that lies inside the envelope, and says what it shows.
    fn check(&self, issuer: SiteId, trust: &Trust) -> Result<Explanation, Invalid>;
}

/// A document under one site's signature.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct Signed<T> {
    format: String,
    /// The federation's name.
    pub origin: String,
    /// The site that signed.
    pub issuer: SiteId,
    /// What it signed.
    pub content: T,
    #[serde(with = "tamsin_transparency::signature")]
    signature: Signature,
}

impl<T: Content> Signed<T> {
    /// Signs `content` as it is.
    pub fn new(content: T, origin: &str, issuer: SiteId, key: &impl Signer<Signature>) -> Self {
        let signature = key.sign(&Self::statement(origin, issuer, &content));
        Self {
            format: content.format().into(),
            origin: origin.into(),
            issuer,
            content,
            signature,
        }
    }

    /// The file.
    pub fn to_json(&self) -> String {
        serde_json::to_string_pretty(self).expect("every key is text or a number") + "\n"
    }

    /// Reads a file, without judging what it says.
    pub fn parse(json: &[u8]) -> Result<Self, Invalid> {
        let malformed = |problem: serde_json::Error| Invalid::Malformed(problem.to_string());
        let format = format_of(json)?;
        require(
            T::FORMATS.contains(&format.as_str()),
            Invalid::Format(format),
        )?;
        let document: Self = serde_json::from_slice(json).map_err(malformed)?;
        // Signatures cover the parsed value, so the file must say nothing else. That is so if it has
        // the very bytes that a site writes for that value.
        if document.to_json().as_bytes() == json {
            return Ok(document);
        }
        // In a file that was laid out anew, whatever parsing dropped or filled in shows here.
        let given: Value = serde_json::from_slice(json).map_err(malformed)?;
        require(
            serde_json::to_value(&document).map_err(malformed)? == given,
            Invalid::Uncovered,
        )?;
        Ok(document)
    }

    /// Checks every signature and proof, and says what they show.
    pub fn verify(&self, trust: &Trust) -> Result<Explanation, Invalid> {
        let Self {
            origin,
            issuer,
            content,
            signature,
            ..
        } = self;
        require(self.format == content.format(), Invalid::Uncovered)?;
        require(*origin == trust.origin, Invalid::Origin(origin.clone()))?;
        let decided = trust.governance().replay(content.membership())?;
        require(
            !content.claims_removal() || decided.membership().is_removed(*issuer),
            Invalid::Unproven("its issuer was removed"),
        )?;
        let trust = &with_newcomers(trust, &decided);
        let signed = key(trust, *issuer)?
            .verify_strict(&Self::statement(origin, *issuer, content), signature);
        require(
            signed.is_ok(),
            Invalid::Signature(*issuer, "the whole document"),
        )?;
        let mut explanation = content.check(*issuer, trust)?;
        let is_removed = |name: &String| {
            name.parse()
                .is_ok_and(|site| decided.membership().is_removed(site))
        };
        explanation.silent_members.retain(|name| !is_removed(name));
        explanation.checked.extend(hospital_names(trust));
        Ok(explanation)
    }

    fn statement(origin: &str, issuer: SiteId, content: &T) -> Vec<u8> {
        encode(&(content.format(), origin, issuer, content))
    }
}

/// Extends `founders` by each site whose invitation enough earlier ones approved.
fn with_newcomers(founders: &Trust, decided: &Governance) -> Trust {
    let mut trust = founders.clone();
    trust.sites = decided.membership().all().map(|(_, &key)| key).collect();
    trust.names.extend(decided.names());
    trust
}

/// A founder's name is part of the federation's own, and a newcomer's is signed with its key, so
/// the issuer has no say in either.
fn hospital_names(trust: &Trust) -> Option<String> {
    let names: Vec<_> = (trust.names.iter())
        .map(|(site, name)| format!("{site} as “{name}”"))
        .collect();
    (!names.is_empty()).then(|| {
        format!(
            "The hospitals joined under these names: {}.",
            names.join(", ")
        )
    })
}

pub(crate) fn format_of(json: &[u8]) -> Result<String, Invalid> {
    #[derive(Deserialize)]
    struct Labelled {
        format: String,
    }
    let labelled = serde_json::from_slice::<Labelled>(json);
    labelled
        .map(|labelled| labelled.format)
        .map_err(|problem| Invalid::Malformed(problem.to_string()))
}

pub(crate) fn key(trust: &Trust, site: SiteId) -> Result<&VerifyingKey, Invalid> {
    usize::from(site.0)
        .checked_sub(1)
        .and_then(|index| trust.sites.get(index))
        .ok_or(Invalid::Stranger(site))
}
