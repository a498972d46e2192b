//! What nodes sign. The state machines make signatures; links check them, in parallel, on arrival.

use ed25519_dalek::{Signature, VerifyingKey};
use serde::{Deserialize, Serialize};
use tamsin_transparency::{Hash, Head, Tree, leaf_hash};

use crate::encoding::{encode, encoded_bytes};
use crate::{Digest, Pseudonym, Purge, Retirement, SiteId};

/// A node's identity key.
pub type Signer = Box<dyn ed25519_dalek::Signer<Signature> + Send + Sync>;

/// A head of the ledger, signed by a hub that wrote it or by a site that accepts it.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct SignedHead {
    /// What is signed.
    pub head: Head,
    /// A signed-note signature over the head's text.
    #[serde(with = "tamsin_transparency::signature")]
    pub signature: Signature,
}

impl SignedHead {
    /// Signs `head`.
    pub fn sign(head: Head, origin: &str, signer: &Signer) -> Self {
        Self {
            head,
            signature: signer.sign(head.text(origin).as_bytes()),
        }
    }

    /// Whether `key` signed it.
    pub fn is_by(&self, key: &VerifyingKey, origin: &str) -> bool {
        key.verify_strict(self.head.text(origin).as_bytes(), &self.signature)
            .is_ok()
    }
}

/// A site's word that it accepts the history with this head. Only that site ever checks it, when
/// its disk has gone back to an earlier epoch.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Endorsement {
    /// What is signed.
    pub head: Head,
    /// The site's signature.
    #[serde(with = "tamsin_transparency::signature")]
    pub signature: Signature,
}

impl Endorsement {
    /// Endorses `head`. The same signer always makes the same bytes.
    pub fn sign(head: Head, origin: &str, signer: &Signer) -> Self {
        let signature = signer.sign(&encode(&("tamsin endorsement 1", origin, head)));
        Self { head, signature }
    }
}

/// A site's word on every pseudonym that it has ever enrolled.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Commitment {
    /// The root of its roster.
    pub root: Hash,
    /// The site's signature.
    #[serde(with = "tamsin_transparency::signature")]
    pub signature: Signature,
}

impl Commitment {
    /// Commits `site` to the roster with this root.
    pub fn sign(root: Hash, site: SiteId, origin: &str, signer: &Signer) -> Self {
        Self {
            root,
            signature: signer.sign(&Self::statement(root, site, origin)),
        }
    }

    /// Whether `site`, whose key is `key`, signed it.
    pub fn is_by(&self, site: SiteId, key: &VerifyingKey, origin: &str) -> bool {
        key.verify_strict(&Self::statement(self.root, site, origin), &self.signature)
            .is_ok()
    }

    fn statement(root: Hash, site: SiteId, origin: &str) -> Vec<u8> {
        encode(&("tamsin roster 1", origin, site, root))
    }

    /// Whether `site` signed that this was its roster when the ledger was at `head`.
    pub fn is_renewed_by(
        &self,
        head: Head,
        site: SiteId,
        key: &VerifyingKey,
        origin: &str,
    ) -> bool {
        key.verify_strict(
            &Self::renewal(self.root, head, site, origin),
            &self.signature,
        )
        .is_ok()
    }

    fn renewal(root: Hash, head: Head, site: SiteId, origin: &str) -> Vec<u8> {
        encode(&("tamsin presence 1", origin, site, head, root))
    }
}

/// A site's answer to a roster snapshot.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct RosterSignature {
    /// The head of the snapshot.
    pub cosigned: SignedHead,
    /// The site's roster, renewed for that head.
    pub roster: Commitment,
}

impl RosterSignature {
    /// Answers the roster snapshot at `head`, for the roster with this root.
    pub fn sign(head: Head, root: Hash, site: SiteId, origin: &str, signer: &Signer) -> Self {
        let signature = signer.sign(&Commitment::renewal(root, head, site, origin));
        Self {
            cosigned: SignedHead::sign(head, origin, signer),
            roster: Commitment { root, signature },
        }
    }

    /// Whether `site`, whose key is `key`, signed both.
    pub fn is_by(&self, site: SiteId, key: &VerifyingKey, origin: &str) -> bool {
        self.cosigned.is_by(key, origin)
            && self
                .roster
                .is_renewed_by(self.cosigned.head, site, key, origin)
    }
}

/// How much a holder attests. The second claim includes the first, so a holder that can make both
/// at once signs only the second.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
pub enum Claim {
    /// No file owes anything to the patients, and none will again.
    Purged,
    /// Nor does anything in memory, and the shards that saw them have been retrained.
    Retrained,
}

/// A holder's word that patients are gone. One signature covers a Merkle tree with a leaf for each
/// patient, so a storm costs one signature and a certificate shows nothing of the others.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Attestation {
    /// What the site says of every patient in it.
    pub claim: Claim,
    /// The newest head that the site had checked, which ties its word to one history.
    pub head: Head,
    /// What was done.
    pub purges: Vec<Attested>,
    /// The root of [`Attestation::tree`].
    pub root: Hash,
    /// The site's signature over [`Attestation::statement`].
    pub signature: Signature,
}

/// Patients whose purge was one piece of work.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Attested {
    /// The patients.
    pub pseudonyms: Vec<Pseudonym>,
    /// What was done.
    pub work: Work,
}

/// The checkpoints that a purge retired, and their replacements. A signature covers only their
/// digest, so a list that the ledger has no room for can be left out, and no erasure ever waits for
/// room.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum Work {
    /// The list itself.
    Listed(Vec<Retirement>),
    /// Its digest.
    Abridged(Digest),
}

impl Work {
    /// The word of a site that had enrolled the patient for a load, and never let any load write.
    /// It has the form of a digest that no list has, so it is signed and proven like any other work.
    pub fn nothing_stored() -> Self {
        Self::Abridged(Digest::of("tamsin nothing stored 1", &[]))
    }

    /// The same for a list and its abridgement.
    pub fn digest(&self) -> Digest {
        match self {
            Self::Listed(retirements) => {
                Digest::of("tamsin retirements 1", &[&encode(retirements)])
            }
            Self::Abridged(digest) => *digest,
        }
    }

    /// Replaces the details by their digest.
    pub fn abridge(&mut self) {
        *self = Self::Abridged(self.digest());
    }
}

impl Attestation {
    /// The most bytes of purges under one signature.
    pub const BYTES_MAX: usize = 1 << 20;

    /// Divides `purges` into batches of [`Self::BYTES_MAX`] at most. A hub applies each in one step, so none
    /// has many patients.
    pub fn batches(purges: Vec<Purge>) -> Vec<Vec<Attested>> {
        // A purge's list and its patients each get a share, so that any purge fits a batch.
        const LIST_BYTES_MAX: usize = Attestation::BYTES_MAX / 2;
        const PSEUDONYMS_MAX: usize = 8_192;
        let (mut batches, mut room, mut patients) = (Vec::<Vec<Attested>>::new(), 0, 0);
        for Purge {
            pseudonyms,
            retirements,
        } in purges
        {
            let mut work = Work::Listed(retirements);
            if encoded_bytes(&work) > LIST_BYTES_MAX {
                work.abridge();
            }
            for pseudonyms in pseudonyms.chunks(PSEUDONYMS_MAX) {
                let purge = Attested {
                    pseudonyms: pseudonyms.to_vec(),
                    work: work.clone(),
                };
                let bytes = encoded_bytes(&purge);
                if bytes > room || patients + pseudonyms.len() > PSEUDONYMS_MAX {
                    batches.push(Vec::new());
                    (room, patients) = (Self::BYTES_MAX, 0);
                }
                (room, patients) = (room - bytes, patients + pseudonyms.len());
                batches
                    .last_mut()
                    .expect("there is no room without a batch")
                    .push(purge);
            }
        }
        batches
    }

    /// Signs for all of `purges` at once.
    pub fn sign(
        claim: Claim,
        purges: Vec<Attested>,
        head: Head,
        site: SiteId,
        origin: &str,
        signer: &Signer,
    ) -> Self {
        let root = Self::tree(&purges).root();
        Self {
            claim,
            head,
            purges,
            root,
            signature: signer.sign(&Self::statement(claim, root, head, site, origin)),
        }
    }

    /// Whether `site`, whose key is `key`, signed it and all that it lists.
    pub fn is_by(&self, site: SiteId, key: &VerifyingKey, origin: &str) -> bool {
        Self::tree(&self.purges).root() == self.root
            && key
                .verify_strict(
                    &Self::statement(self.claim, self.root, self.head, site, origin),
                    &self.signature,
                )
                .is_ok()
    }

    /// The patients, in the order of the tree's leaves.
    pub fn pseudonyms(&self) -> impl Iterator<Item = Pseudonym> {
        self.purges
            .iter()
            .flat_map(|purge| purge.pseudonyms.iter().copied())
    }

    /// One leaf for each patient.
    pub fn tree(purges: &[Attested]) -> Tree {
        purges
            .iter()
            .flat_map(|purge| {
                let work = purge.work.digest();
                purge
                    .pseudonyms
                    .iter()
                    .map(move |&pseudonym| Self::leaf(pseudonym, work))
            })
            .collect()
    }

    /// The leaf that ties a patient to the digest of the work.
    pub fn leaf(pseudonym: Pseudonym, work: Digest) -> Hash {
        leaf_hash(&encode(&(pseudonym, work)))
    }

    /// The bytes that the site signs.
    pub fn statement(claim: Claim, root: Hash, head: Head, site: SiteId, origin: &str) -> Vec<u8> {
        encode(&("tamsin attestation 2", origin, site, claim, head, root))
    }
}
