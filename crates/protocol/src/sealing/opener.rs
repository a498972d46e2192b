//! Checks and opens what a hub relays.

use std::collections::BTreeMap;
use std::sync::Arc;

use ed25519_dalek::{Signature, VerifyingKey};
use itertools::Itertools;
use tamsin_transparency::Hash;

use super::{Body, Cover, Credentials, Key, KeyCopy, SealedPart, decrypt, statement, wrapping_key};
use crate::model::{member_name, version_name};
use crate::{Contribution, Digest, MemberReport, Parcel, Parcels, Part, SiteId, Version};

/// The covers of a version's contributions.
pub type Covers = BTreeMap<SiteId, Arc<Cover>>;

/// What a site makes its model of.
#[derive(Clone, Debug, Default)]
pub struct Members {
    /// The name of each hospital's contribution, in order of site.
    pub contributions: Vec<(SiteId, Digest)>,
    /// Its own contribution, unless the version goes without that.
    pub own: Option<Arc<Contribution>>,
    /// The other hospitals' shared parts that have arrived, in order of site. A base always has.
    pub others: Vec<(SiteId, Arc<[Part]>)>,
    /// The members that have yet to arrive, each with its hospital and its name.
    pub missing: Vec<(SiteId, Digest)>,
    /// Hospitals that signed something that does not open, or is not what it is named. They are
    /// left out, since one of them could otherwise stop everybody's predictions.
    pub unreadable: Vec<SiteId>,
    /// What the hospitals have stated of their members, the site's own included.
    pub reports: BTreeMap<SiteId, MemberReport>,
    /// The hospitals of whose missing members none has arrived for ten seconds.
    pub stalled: std::collections::BTreeSet<SiteId>,
}

impl Members {
    /// The name under which these members of the version `name` are served.
    pub fn served_name(&self, name: Digest) -> Digest {
        match self.missing.is_empty() {
            true => name,
            false => Version::name_of_some(name, &("lacks", &self.missing, &self.unreadable)),
        }
    }
}

/// Why a version cannot be served.
#[derive(Debug, PartialEq, Eq)]
pub enum Unopened {
    /// It may be honest, but it needs something that the site lacks. A later version will not.
    Early,
    /// No honest hub sends this.
    Forged(&'static str),
}

/// Another hospital's sender key, as the hub last handed it over.
#[derive(Clone, Copy)]
struct Sender {
    keyring: Hash,
    key: Option<Key>,
}

/// Another hospital's contribution to the last version that was opened.
#[derive(Clone)]
struct Opened {
    cover: Arc<Cover>,
    spec: Digest,
    name: Digest,
    sender: Sender,
    /// For each part of the cover, its plain bytes once they have arrived. Nothing at all if the
    /// contribution is unreadable.
    plain: Option<Vec<Option<Part>>>,
}

impl Opened {
    /// Opens the parts that are enclosed, or among `parcels`.
    fn open_parts(&mut self, parcels: &Parcels) {
        let open_all = |mut plain: Vec<Option<Part>>| {
            for (place, part) in plain.iter_mut().zip(&self.cover.parts) {
                let sealed = match &part.body {
                    Body::Enclosed(sealed) => Some(sealed),
                    Body::Apart(parcel) => parcels.get(parcel),
                };
                if let (None, Some(sealed)) = (&place, sealed) {
                    *place = Some(open_part(&self.sender.key?, part, sealed)?);
                }
            }
            Some(plain)
        };
        self.plain = self.plain.take().and_then(open_all);
    }

    fn missing(&self) -> impl Iterator<Item = &SealedPart> {
        let parts = self.plain.iter().flatten().zip(&self.cover.parts);
        parts.filter_map(|(plain, part)| plain.is_none().then_some(part))
    }
}

fn open_part(sender_key: &Key, part: &SealedPart, sealed: &[u8]) -> Option<Part> {
    let key = decrypt(&wrapping_key(sender_key, part.name), &part.key)?;
    let key = Key::try_from(key).ok()?;
    let plain = Part::new(decrypt(&key, sealed)?);
    (member_name(&key, &plain) == part.name).then_some(plain)
}

/// Holds the last version that it opened and no part of any other, so that the next costs only what
/// has changed.
#[derive(Default)]
pub struct Opener {
    senders: BTreeMap<SiteId, Sender>,
    contributions: Vec<(SiteId, Digest)>,
    own: Option<Arc<Contribution>>,
    opened: BTreeMap<SiteId, Arc<Opened>>,
    /// For each hospital, the last signature that was [checked ahead](Self::check_ahead) and was good.
    checked: BTreeMap<SiteId, Digest>,
}

/// Stands for all that the check of a signature depends on.
fn fingerprint(signer: &VerifyingKey, statement: &[u8], signature: &Signature) -> Digest {
    let fields = [signer.as_bytes(), &signature.to_bytes()[..], statement];
    Digest::of("tamsin checked signature 1", &fields)
}

impl Opener {
    /// Takes in the sender keys that the next versions need.
    pub fn learn(&mut self, own: Credentials, copies: Vec<(SiteId, Option<KeyCopy>)>) {
        for (site, copy) in copies {
            let Some(copy) = copy else {
                self.senders.remove(&site);
                continue;
            };
            let keyring = copy.keyring(own.site);
            if self.keyring(site) != Some(keyring) {
                let key = own.identity.unwrap_key(&copy.wrapped);
                self.senders.insert(site, Sender { keyring, key });
            }
        }
    }

    /// The keyring from which it has the sender key of `site`.
    fn keyring(&self, site: SiteId) -> Option<Hash> {
        Some(self.senders.get(&site)?.keyring)
    }

    /// Each hospital whose sender key it has, and the keyring that the key is from.
    pub fn keyrings(&self) -> impl Iterator<Item = (SiteId, Hash)> {
        let senders = self.senders.iter();
        senders.map(|(&site, sender)| (site, sender.keyring))
    }

    /// Forgets everything but the other sites' keys.
    pub fn with_keys_only(self) -> Self {
        Self {
            senders: self.senders,
            ..Self::default()
        }
    }

    /// Checks the signature of a cover that a version is about to have, so that opening that takes less time.
    /// It opens nothing, and keeps only a hash.
    pub fn check_ahead(
        &mut self,
        own: Credentials,
        (site, signer): (SiteId, &VerifyingKey),
        spec: Digest,
        cover: &Cover,
    ) {
        let Some(keyring) = self.keyring(site) else {
            return;
        };
        let statement = statement(own.origin, cover.name(site, spec), keyring, &cover.parts);
        if own.identity.verify(signer, &statement, &cover.signature) {
            (self.checked).insert(site, fingerprint(signer, &statement, &cover.signature));
        }
    }

    /// Opens a version whose name is known to be in the ledger. `others` are the hospitals that
    /// belong, and `made` finds the site's own recent contributions by name.
    pub fn open(
        &mut self,
        own: Credentials,
        version: &Version,
        covers: &Covers,
        others: &BTreeMap<SiteId, VerifyingKey>,
        made: impl Fn(Digest) -> Option<Arc<Contribution>>,
    ) -> Result<(), Unopened> {
        let spec = version.spec;
        let unchanged = |site, cover| {
            let before = self.opened.get(&site);
            before.filter(|before| Arc::ptr_eq(&before.cover, cover) && before.spec == spec)
        };
        let named = |(&site, cover)| match unchanged(site, cover) {
            Some(before) => (site, before.name),
            None => (site, cover.name(site, spec)),
        };
        let contributions = covers.iter().map(named).collect_vec();
        if version_name(spec, contributions.iter().map(|&(_, name)| name)) != version.name {
            return Err(Unopened::Forged("its name is of other contributions"));
        }
        let (mut own_contribution, mut opened) = (None, BTreeMap::new());
        for (&(site, name), cover) in contributions.iter().zip(covers.values()) {
            if site == own.site {
                // Members that stay at home are nowhere else. A site that has just started makes
                // them again, or offers others.
                own_contribution = Some(made(name).ok_or(Unopened::Early)?);
                continue;
            }
            // The signer may have been removed a moment ago, or this site admitted.
            let signer = others.get(&site).ok_or(Unopened::Early)?;
            let sender = *self.senders.get(&site).ok_or(Unopened::Early)?;
            let before = unchanged(site, cover);
            if let Some(same) = before.filter(|before| before.sender.keyring == sender.keyring) {
                opened.insert(site, Arc::clone(same));
                continue;
            }
            let statement = statement(own.origin, name, sender.keyring, &cover.parts);
            let is_checked = |it: &Digest| *it == fingerprint(signer, &statement, &cover.signature);
            if !self.checked.get(&site).is_some_and(is_checked)
                && !own.identity.verify(signer, &statement, &cover.signature)
            {
                return Err(Unopened::Forged("its hospital did not sign a contribution"));
            }
            let mut contribution = Opened {
                cover: Arc::clone(cover),
                spec,
                name,
                sender,
                plain: sender.key.map(|_| self.known_parts(site, cover)),
            };
            contribution.open_parts(&Parcels::new());
            opened.insert(site, Arc::new(contribution));
        }
        (self.contributions, self.own) = (contributions, own_contribution);
        self.opened = opened;
        Ok(())
    }

    /// For each part of `cover`, its plain bytes if the hospital's last contribution had them too.
    fn known_parts(&self, site: SiteId, cover: &Cover) -> Vec<Option<Part>> {
        let before = self.opened.get(&site).into_iter();
        let known: BTreeMap<Digest, &Part> = before
            .flat_map(|before| before.cover.parts.iter().zip(before.plain.iter().flatten()))
            .filter_map(|(part, plain)| Some((part.name, plain.as_ref()?)))
            .collect();
        let find = |part: &SealedPart| known.get(&part.name).copied().cloned();
        cover.parts.iter().map(find).collect()
    }

    /// The site's own contribution to the version.
    pub fn own(&self) -> Option<&Arc<Contribution>> {
        self.own.as_ref()
    }

    /// The version's members that have yet to arrive.
    pub fn missing(&self) -> impl Iterator<Item = Parcel> {
        let parts = self.opened.values().flat_map(|opened| opened.missing());
        parts.filter_map(SealedPart::parcel)
    }

    /// Opens those of `parcels` that the version lists.
    pub fn take_in(&mut self, parcels: &Parcels) {
        for site in parcels.keys().map(|parcel| parcel.site).sorted().dedup() {
            if let Some(opened) = self.opened.get_mut(&site) {
                Arc::make_mut(opened).open_parts(parcels);
            }
        }
    }

    /// As much of the version as has arrived.
    pub fn members(&self) -> Members {
        let mut members = Members {
            contributions: self.contributions.clone(),
            own: self.own.clone(),
            ..Members::default()
        };
        for (&site, opened) in &self.opened {
            let Some(plain) = &opened.plain else {
                members.unreadable.push(site);
                continue;
            };
            let arrived = plain.iter().flatten().cloned();
            members.others.push((site, arrived.collect()));
            let missing = opened.missing().map(|part| (site, part.name));
            members.missing.extend(missing);
        }
        members
    }
}
