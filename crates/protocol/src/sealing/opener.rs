//! Checks and opens what a hub relays.

use std::collections::BTreeMap;
use std::sync::Arc;

use ed25519_dalek::VerifyingKey;
use tamsin_transparency::Hash;

use super::{Cover, Credentials, Key, KeyCopy, cover_key, decrypt, members_digest, statement};
use crate::model::version_name;
use crate::{Contribution, Digest, Part, SiteId, Version};

/// What a site makes its model of.
#[derive(Clone, Debug, Default)]
pub struct Members {
    /// The name of each hospital's contribution, in order of site.
    pub contributions: Vec<(SiteId, Digest)>,
    /// Its own contribution, unless the version goes without that.
    pub own: Option<Arc<Contribution>>,
    /// The other hospitals' shared members, in order of site.
    pub others: Vec<(SiteId, Arc<[Part]>)>,
    /// Hospitals that signed something that does not open, or is not what it is named. They are
    /// left out, since one of them could otherwise stop everybody's predictions.
    pub unreadable: Vec<SiteId>,
}

/// Why a version cannot be served.
#[derive(Debug, PartialEq, Eq)]
pub(crate) enum Unopened {
    /// It may be honest, but it needs something that the site lacks. A later version will not.
    Early,
    /// No honest hub sends this.
    Forged(&'static str),
}

/// Another hospital's sender key, as the hub last handed it over.
struct Sender {
    keyring: Hash,
    key: Option<Key>,
}

/// Another hospital's contribution to the last version that was opened.
#[derive(Clone)]
struct Opened {
    name: Digest,
    keyring: Hash,
    /// The cover, and then the members.
    sealed: Vec<Digest>,
    plain: Option<Arc<[Part]>>,
}

/// Remembers the last version, so that the next costs only what has changed.
#[derive(Default)]
pub(crate) struct Opener {
    senders: BTreeMap<SiteId, Sender>,
    opened: BTreeMap<SiteId, Opened>,
}

impl Opener {
    /// Takes in the sender keys that the next versions need.
    pub(crate) fn learn(&mut self, own: Credentials, copies: Vec<(SiteId, Option<KeyCopy>)>) {
        for (site, copy) in copies {
            let Some(copy) = copy else {
                self.senders.remove(&site);
                continue;
            };
            let keyring = copy.keyring(own.site);
            if (self.senders.get(&site)).is_none_or(|known| known.keyring != keyring) {
                let key = own.identity.unwrap_key(&copy.wrapped);
                self.senders.insert(site, Sender { keyring, key });
            }
        }
    }

    /// Opens a version whose name is known to be in the ledger. `others` are the hospitals that
    /// belong, and `made` the site's own recent contributions.
    pub(crate) fn open<'a>(
        &mut self,
        own: Credentials,
        version: &Version,
        others: &BTreeMap<SiteId, VerifyingKey>,
        made: impl Iterator<Item = &'a Arc<Contribution>> + Clone,
    ) -> Result<Members, Unopened> {
        let (this_site, contributions) = (own.site, split(version)?);
        let (mut members, mut opened) = (Members::default(), BTreeMap::new());
        for (cover, name, sealed) in contributions {
            let site = cover.site;
            members.contributions.push((site, name));
            if site == this_site {
                // Members that stay at home are nowhere else. A site that has just started makes
                // them again, or offers others.
                let found = made.clone().find(|it| it.manifest.name(site) == name);
                members.own = Some(Arc::clone(found.ok_or(Unopened::Early)?));
                continue;
            }
            // The signer may have been removed a moment ago, or this site admitted.
            let signer = others.get(&site).ok_or(Unopened::Early)?;
            let contribution = self.open_one(own, signer, &cover, name, sealed)?;
            match &contribution.plain {
                Some(plain) => members.others.push((site, Arc::clone(plain))),
                None => members.unreadable.push(site),
            }
            opened.insert(site, contribution);
        }
        self.opened = opened;
        Ok(members)
    }

    fn open_one(
        &self,
        own: Credentials,
        signer: &VerifyingKey,
        cover: &Cover,
        name: Digest,
        sealed: &[Part],
    ) -> Result<Opened, Unopened> {
        let &Sender { keyring, key } = self.senders.get(&cover.site).ok_or(Unopened::Early)?;
        let digests: Vec<Digest> = sealed.iter().map(Part::digest).collect();
        let before = self.opened.get(&cover.site);
        let is_same = |it: &&Opened| (it.name, it.keyring, &it.sealed) == (name, keyring, &digests);
        if let Some(same) = before.filter(is_same) {
            return Ok(same.clone());
        }
        let members = &sealed[1..];
        let statement = statement(own.origin, name, keyring, &cover.member_keys, members);
        if !own.identity.verify(signer, &statement, &cover.signature) {
            return Err(Unopened::Forged("its hospital did not sign a contribution"));
        }
        Ok(Opened {
            name,
            keyring,
            sealed: digests,
            plain: key.and_then(|key| decrypt_members(&key, cover, members, before)),
        })
    }
}

/// A contribution's cover and name, and its parts: the cover and then the members.
type Piece<'a> = (Cover, Digest, &'a [Part]);

fn split(version: &Version) -> Result<Vec<Piece<'_>>, Unopened> {
    let (mut contributions, mut rest) = (Vec::new(), &version.parts[..]);
    while let Some(first) = rest.first() {
        let cover: Cover = postcard::from_bytes(first.bytes())
            .ok()
            .filter(|cover: &Cover| cover.members < rest.len())
            .ok_or(Unopened::Forged("it is malformed"))?;
        let (name, parts);
        (name, (parts, rest)) = (cover.name(version.spec), rest.split_at(1 + cover.members));
        contributions.push((cover, name, parts));
    }
    if !contributions.is_sorted_by(|(one, ..), (next, ..)| one.site < next.site) {
        return Err(Unopened::Forged("it has a hospital twice, or out of order"));
    }
    let names = contributions.iter().map(|&(_, name, _)| name);
    if version_name(version.spec, names) != version.name {
        return Err(Unopened::Forged("its name is of other contributions"));
    }
    Ok(contributions)
}

/// Members that were in the hospital's last contribution too are not decrypted again.
fn decrypt_members(
    sender_key: &Key,
    cover: &Cover,
    members: &[Part],
    before: Option<&Opened>,
) -> Option<Arc<[Part]>> {
    let keys = decrypt(&cover_key(sender_key, cover.shared), &cover.member_keys)?;
    let (keys, _) = keys.as_chunks();
    let known: BTreeMap<&Digest, &Part> = (before.into_iter())
        .filter_map(|before| Some(before.sealed[1..].iter().zip(before.plain.as_deref()?)))
        .flatten()
        .collect();
    let open = |(key, member): (&Key, &Part)| match known.get(&member.digest()) {
        Some(&plain) => Some(plain.clone()),
        None => decrypt(key, member.bytes()).map(Part::new),
    };
    let plain: Arc<[Part]> = keys.iter().zip(members).map(open).collect::<Option<_>>()?;
    let is_as_named = members_digest(keys.iter().copied().zip(plain.iter())) == cover.shared;
    (is_as_named && plain.len() == members.len()).then_some(plain)
}
