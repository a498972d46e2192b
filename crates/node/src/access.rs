//! Who may call a site: named bearer tokens with roles.
//!
//! The list lies beside the settings, not under `data/`, so restoring old data cannot undo a
//! revocation. It holds only hashes. A fast hash is enough, because every token is 256 random bits.

use std::collections::{BTreeMap, BTreeSet, HashMap};
use std::fmt;
use std::fs::File;
use std::ops::RangeInclusive;
use std::path::{Path, PathBuf};
use std::str::FromStr;
use std::sync::{Arc, Mutex, PoisonError};
use std::time::{Duration, Instant, SystemTime};

use arc_swap::ArcSwap;
use ed25519_dalek::VerifyingKey;
use serde::de::IntoDeserializer;
use serde::{Deserialize, Serialize};
use tamsin_protocol::Digest;

use crate::error::{require, require_match};
use crate::files::{self, Stamp};
use crate::{Error, keys};

/// A site trusts its copy of the list this long, and whoever changes the list waits as long.
const FRESH_FOR: Duration = Duration::from_millis(100);

const LIFETIMES: RangeInclusive<Duration> =
    Duration::from_secs(1)..=Duration::from_secs(36_525 * 24 * 3600);

/// What a caller may do.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
#[serde(rename_all = "lowercase")]
pub enum Role {
    /// Ask for predictions.
    Predict,
    /// Send this hospital's records, and link its ids to each other and to shared numbers.
    Load,
    /// Link the ids of any hospitals, and withdraw any link, as a regional patient index does.
    Index,
    /// Request erasures and follow them.
    Erase,
    /// Read erasures, certificates and lineages, and run audits.
    Audit,
    /// Everything.
    Admin,
}

impl FromStr for Role {
    type Err = serde::de::value::Error;

    fn from_str(text: &str) -> Result<Self, Self::Err> {
        Self::deserialize(text.into_deserializer())
    }
}

impl fmt::Display for Role {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        self.serialize(f)
    }
}

/// The bearer of a token, or a person who has signed in.
#[derive(Clone, Debug, PartialEq, Eq, Serialize)]
pub struct Caller {
    /// Who asked, for logs and approvals: a token's name, or `oidc:` and a person's identifier. No
    /// token's name has a colon, so neither can pass for the other.
    pub name: String,
    /// What a person is called. It is only for showing, since people can often change it.
    #[serde(skip_serializing_if = "Option::is_none")]
    pub display_name: Option<String>,
    /// The roles that it was given.
    pub roles: BTreeSet<Role>,
    /// When it was made.
    #[serde(with = "humantime_serde")]
    pub created_at: SystemTime,
    /// When it stops working, if ever.
    #[serde(with = "humantime_serde")]
    pub expires_at: Option<SystemTime>,
}

impl Caller {
    /// How the name of a person begins.
    pub const PERSON_PREFIX: &str = "oidc:";

    /// Whether the caller signed in through the identity provider, and bears no token.
    pub fn is_person(&self) -> bool {
        self.name.starts_with(Self::PERSON_PREFIX)
    }

    /// When it stopped working, if it has.
    pub fn expired_at(&self) -> Option<SystemTime> {
        self.expires_at.filter(|&end| end <= SystemTime::now())
    }

    /// Whether the caller has `role`, or is an admin.
    pub fn may(&self, role: Role) -> bool {
        self.roles.contains(&role) || self.roles.contains(&Role::Admin)
    }
}

/// Why a token admits nobody.
#[derive(Debug, PartialEq, Eq)]
pub enum BadToken {
    /// It was never made here, or it was revoked.
    Unknown,
    /// Its time is up.
    Expired {
        /// The token's name.
        name: String,
        /// When.
        at: SystemTime,
    },
}

/// A running site's view of its access list.
pub struct Gate {
    path: PathBuf,
    site: VerifyingKey,
    view: ArcSwap<View>,
    refreshing: Mutex<()>,
}

struct View {
    callers: Arc<HashMap<Digest, Arc<Caller>>>,
    /// Of the file that `callers` came from; none if it could not be read.
    stamp: Option<Stamp>,
    as_of: Instant,
}

impl View {
    fn read(path: &Path, site: &VerifyingKey) -> Result<Self, Error> {
        let (as_of, stamp) = (Instant::now(), Stamp::of(path));
        let list: List = files::read_toml(path)?;
        require_match(list.site == site.to_bytes(), path, files::IDENTITY_KEY)?;
        let callers = list
            .callers()
            .map(|(hash, caller)| (hash, Arc::new(caller)))
            .collect();
        Ok(Self {
            callers: Arc::new(callers),
            stamp: Some(stamp),
            as_of,
        })
    }
}

impl Gate {
    pub(crate) fn open(folder: &Path, site: VerifyingKey) -> Result<Self, Error> {
        let path = folder.join(files::ACCESS);
        Ok(Self {
            view: ArcSwap::from_pointee(View::read(&path, &site)?),
            path,
            site,
            refreshing: Mutex::default(),
        })
    }

    /// Who bears `token`, if it is in force. Costs one hash, and a `stat` at most ten times a
    /// second.
    pub fn check(&self, token: &str) -> Result<Arc<Caller>, BadToken> {
        if self.view.load().as_of.elapsed() >= FRESH_FOR {
            self.refresh();
        }
        let caller = self.view.load().callers.get(&hash(token)).cloned();
        let caller = caller.ok_or(BadToken::Unknown)?;
        match caller.expired_at() {
            Some(at) => Err(BadToken::Expired {
                name: caller.name.clone(),
                at,
            }),
            None => Ok(caller),
        }
    }

    fn refresh(&self) {
        let _alone = self
            .refreshing
            .lock()
            .unwrap_or_else(PoisonError::into_inner);
        let (old, as_of) = (self.view.load(), Instant::now());
        if as_of - old.as_of < FRESH_FOR {
            return;
        }
        let view = if old.stamp == Some(Stamp::of(&self.path)) {
            View {
                callers: old.callers.clone(),
                stamp: old.stamp,
                as_of,
            }
        } else {
            View::read(&self.path, &self.site).unwrap_or_else(|error| {
                // The change that cannot be read may be a revocation.
                if old.stamp.is_some() {
                    tracing::error!(
                    %error,
                    "refusing every token until the access list is repaired"
                    );
                }
                View {
                    callers: Arc::default(),
                    stamp: None,
                    as_of,
                }
            })
        };
        self.view.store(Arc::new(view));
    }
}

/// Makes a token at the site in `folder`. It works once this returns, and cannot be shown again.
pub fn create(
    folder: &Path,
    name: &str,
    roles: &[Role],
    lifetime: Option<Duration>,
) -> Result<String, Error> {
    change(folder, |list| list.add(name, roles, lifetime))
}

/// Revokes a token. Once this returns, the site admits no further request that bears it.
pub fn revoke(folder: &Path, name: &str) -> Result<(), Error> {
    change(folder, |list| {
        let known = list.tokens.remove(name).is_some();
        require(
            known,
            format_args!("no token is named {name:?}; `tamsin token list` shows the names"),
        )
    })
}

/// The tokens of the site in `folder`, by name. One that has expired stays until it is revoked.
pub fn list(folder: &Path) -> Result<Vec<Caller>, Error> {
    let list: List = files::read_toml(&folder.join(files::ACCESS))?;
    Ok(list.callers().map(|(_, caller)| caller).collect())
}

fn change<T>(folder: &Path, edit: impl FnOnce(&mut List) -> Result<T, Error>) -> Result<T, Error> {
    // Without the lock, a concurrent `create` could write back a token that was just revoked.
    let lock = File::open(folder).map_err(Error::file(folder))?;
    lock.lock().map_err(Error::file(folder))?;
    let path = folder.join(files::ACCESS);
    let mut list = files::read_toml(&path)?;
    let outcome = edit(&mut list)?;
    files::replace(&path, &list.text())?;
    // This is no poll: once every copy that a running site could have is stale, the change holds.
    std::thread::sleep(FRESH_FOR);
    Ok(outcome)
}

fn hash(token: &str) -> Digest {
    Digest::of("tamsin access token 1", &[token.as_bytes()])
}

/// The contents of `access.toml`.
#[derive(Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub(crate) struct List {
    format: u32,
    /// The identity of the site whose list it is. Another hospital's would let that hospital's
    /// staff in.
    #[serde(with = "hex")]
    site: [u8; 32],
    #[serde(default)]
    tokens: BTreeMap<String, Grant>,
}

#[derive(Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
struct Grant {
    roles: BTreeSet<Role>,
    #[serde(with = "humantime_serde")]
    created_at: SystemTime,
    #[serde(
        default,
        skip_serializing_if = "Option::is_none",
        with = "humantime_serde"
    )]
    expires_at: Option<SystemTime>,
    hash: Digest,
}

impl List {
    pub fn new(site: &VerifyingKey) -> Self {
        Self {
            format: files::FORMAT,
            site: site.to_bytes(),
            tokens: BTreeMap::new(),
        }
    }

    pub fn add(
        &mut self,
        name: &str,
        roles: &[Role],
        lifetime: Option<Duration>,
    ) -> Result<String, Error> {
        let plain = name
            .chars()
            .all(|c| c.is_ascii_alphanumeric() || "-_.@".contains(c));
        require(
            plain && (1..=64).contains(&name.len()),
            "a token's name is 1 to 64 letters, digits or -_.@",
        )?;
        require(!roles.is_empty(), "a token needs at least one role")?;
        require(
            lifetime.is_none_or(|lifetime| LIFETIMES.contains(&lifetime)),
            "a token that expires does so after one second to 100 years",
        )?;
        let taken = self.tokens.contains_key(name);
        require(
            !taken,
            format_args!("a token is already named {name:?}; revoke it, or choose another name"),
        )?;
        // The prefix lets secret scanners recognise a leaked token.
        let token = format!("tamsin_{}", hex::encode(keys::random::<32>()));
        let (roles, created_at) = (roles.iter().copied().collect(), SystemTime::now());
        self.tokens.insert(
            name.into(),
            Grant {
                roles,
                created_at,
                expires_at: lifetime.map(|lifetime| created_at + lifetime),
                hash: hash(&token),
            },
        );
        Ok(token)
    }

    pub fn text(&self) -> String {
        let body = toml::to_string(self).expect("the list is made of strings and tables");
        format!(
            "# Who may call this site. Change it with `tamsin token`; no restart is needed.\n{body}"
        )
    }

    fn callers(self) -> impl Iterator<Item = (Digest, Caller)> {
        self.tokens.into_iter().map(|(name, grant)| {
            let caller = Caller {
                name,
                display_name: None,
                roles: grant.roles,
                created_at: grant.created_at,
                expires_at: grant.expires_at,
            };
            (grant.hash, caller)
        })
    }
}
