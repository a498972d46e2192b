//! The ledger and all rosters at one head, on which a certificate rests.

use ed25519_dalek::VerifyingKey;
use tamsin_transparency::{Roster, Tree};

use crate::governance::Record;
use crate::{Commitment, Header, RosterSignature, SignedHead, SiteId};

/// The ledger and all rosters at one head, with the signatures of the sites that answered.
pub struct RosterSnapshot {
    /// The head that the sites were asked to sign.
    pub head: SignedHead,
    /// The tree under it.
    pub tree: Tree,
    /// The last leaf of that tree.
    pub header: Header,
    /// Every site ever admitted, in order.
    pub sites: Vec<SiteRoster>,
    /// The records that show who they are.
    pub membership: Vec<Record>,
}

/// One site in a [`RosterSnapshot`].
pub struct SiteRoster {
    /// Its identity.
    pub key: VerifyingKey,
    /// Its roster.
    pub roster: Roster,
    /// What it signed when that last grew.
    pub commitment: Option<Commitment>,
    /// Its answer.
    pub roster_signature: Option<RosterSignature>,
}

impl RosterSnapshot {
    /// Whether `site` answered.
    pub fn has(&self, site: SiteId) -> bool {
        self.sites
            .get(usize::from(site.0) - 1)
            .is_some_and(|site_roster| site_roster.roster_signature.is_some())
    }
}
