//! A version of the model, as a hub relays it.

use serde::{Deserialize, Serialize};
use tamsin_transparency::{Branch, Hash};

use crate::encoding::encode;
use crate::{Digest, Header, LogIndex, SiteId};

/// One contribution from each hospital that has a slot in it.
#[derive(Clone, Debug, Default, PartialEq)]
pub struct Version {
    /// Where it was published. Names can recur, so only log indexes are ever compared.
    pub log_index: LogIndex,
    /// The hash of the contributions in it.
    pub name: Digest,
    /// The name of their model spec.
    pub spec: Digest,
    /// What each hospital has in service, in order of site.
    pub presence: Vec<Presence>,
}

/// The name of a subset begins with this many bytes of its version's, inverted.
const TRACED_BYTES: usize = 24;

impl Version {
    /// The name under which a site serves the base of the version `name` without its members, which
    /// is another function. Given that name, it gives the version's again.
    pub fn name_of_base(name: Digest) -> Digest {
        Digest(name.0.map(|byte| !byte))
    }

    /// The name under which a site serves only some members of the version `name`. `subset` must tell
    /// them from any other members of that version.
    pub fn name_of_some(name: Digest, subset: &impl Serialize) -> Digest {
        let mut some = Digest::of("tamsin some members", &[&name.0, &encode(subset)]);
        some.0[..TRACED_BYTES].copy_from_slice(&Self::name_of_base(name).0[..TRACED_BYTES]);
        some
    }

    /// The least name of any version whose base or subset could be served as `served`.
    pub fn least_name_behind(served: Digest) -> Digest {
        let mut least = Self::name_of_base(served);
        least.0[TRACED_BYTES..].fill(0);
        least
    }

    /// Whether `served` names the version `name`, its base, or some of its members.
    pub fn is_served_as(name: Digest, served: Digest) -> bool {
        served == name || served.0[..TRACED_BYTES] == Self::name_of_base(name).0[..TRACED_BYTES]
    }
}

/// How much of one hospital a version has. A site may serve less, if it leaves members out.
#[derive(Clone, Copy, Debug, PartialEq, Serialize, Deserialize)]
pub struct Presence {
    /// Which hospital.
    pub site: SiteId,
    /// Its shards in service.
    pub shards_serving: u32,
    /// All its shards, withdrawn ones too.
    pub shards_total: u32,
    /// The share of its slices that is in service. Nothing if it has no patients, since the model
    /// then lacks nothing without it.
    pub share_serving: Option<f64>,
}

/// Shows that the ledger published a version.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct Provenance {
    /// The entry that published it.
    pub header: Header,
    /// From the version's name to the root of that entry's facts.
    pub fact: Branch,
    /// From the entry to the head that was last sent.
    pub inclusion: Vec<Hash>,
}
