//! Whose numbering of patients each hospital uses.
//!
//! The name of a hospital's identifier system is hashed into pseudonyms, so it must never pass to a
//! stranger. A founder's is its `site-N`, which the founding fixes. A newcomer's is made from its
//! identity key, because a ledger that has lost entries can give its number out again. A successor
//! has its predecessor's, and with it the suppressions, links and forms.

use ed25519_dalek::VerifyingKey;

use super::{Change, Governance, Record};
use crate::{Digest, SiteId, Succession};

impl Governance {
    /// The first hospital in the line of succession that leads to `site`. That is `site` itself,
    /// unless it was invited to succeed another.
    pub fn original(&self, site: SiteId) -> SiteId {
        self.predecessors_of(site).last().unwrap_or(site)
    }

    /// The hospital that `site` succeeds, the one that that succeeded, and so on.
    pub fn predecessors_of(&self, site: SiteId) -> impl Iterator<Item = SiteId> {
        std::iter::successors(Some(site), |site| self.predecessors.get(site).copied()).skip(1)
    }

    /// The permanent name of the system in which `site` numbers its patients, if it was ever
    /// admitted.
    pub fn own_system(&self, site: SiteId) -> Option<String> {
        let original = self.original(site);
        let key = self.membership.key(original)?;
        Some(match original.0 <= self.founders {
            true => original.to_string(),
            false => system_of_key(key),
        })
    }

    /// Why an invitation with this `succession` can be neither approved nor used now.
    pub(crate) fn objection_to_succession(&self, succession: Succession) -> Option<&'static str> {
        let has_successor = |site: &SiteId| self.predecessors.values().any(|other| other == site);
        let removed = &self.membership.removed;
        match succession {
            Succession::Unstated if !removed.iter().all(has_successor) => Some(
                "a hospital has been removed, so an invitation must say whether the newcomer takes \
                 over its patients' ids: give `--succeeds site-N` or `--new`",
            ),
            Succession::Succeeds(site) if has_successor(&site) => {
                Some("that hospital has a successor already")
            }
            _ => None,
        }
    }

    /// Whether the approved invitation with this ticket can never be used, because of who has left or
    /// joined since it was proposed. One that states no succession dies with any removal, and stays
    /// dead when that hospital gets a successor.
    pub fn has_lapsed(&self, ticket: &[u8; 32]) -> bool {
        self.decisions().any(|ballot| {
            let proposal = &ballot.proposal;
            let Change::Invite(invitation) = &proposal.change else {
                return false;
            };
            let was_known = |site| proposal.electorate.removed.contains(site);
            let is_outdated = invitation.succession == Succession::Unstated
                && !self.membership.removed.iter().all(was_known);
            invitation.ticket == *ticket
                && (is_outdated
                    || self.membership.is_removed(proposal.by)
                    || self
                        .objection_to_succession(invitation.succession)
                        .is_some())
        })
    }

    /// What the approved invitation with this ticket says of its holder.
    pub fn succession(&self, ticket: &[u8; 32]) -> Option<Succession> {
        self.decisions()
            .find_map(|ballot| match &ballot.proposal.change {
                Change::Invite(invitation) if invitation.ticket == *ticket => {
                    Some(invitation.succession)
                }
                _ => None,
            })
    }

    /// The system that each newcomer's number meant in the history that had these `records`, where
    /// that number means something else here.
    pub fn numbers_that_differ_in(&self, records: &[Record]) -> Vec<(SiteId, String)> {
        let Ok(other) = self.replay(records) else {
            return Vec::new();
        };
        let differing = other.newcomers().filter_map(|(site, _)| {
            let system = other.own_system(site)?;
            let differs = self.own_system(site).as_ref() != Some(&system);
            differs.then_some((site, system))
        });
        differing.collect()
    }
}

/// The permanent name of the system of a hospital that joined with this identity key.
fn system_of_key(key: &VerifyingKey) -> String {
    let digest = Digest::of("tamsin system of a key 1", &[key.as_bytes()]);
    format!("site-{}", hex::encode(&digest.0[..12]))
}
