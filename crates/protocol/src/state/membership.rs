//! Who is a site, and who may become one.

use ed25519_dalek::VerifyingKey;
use imbl::Vector;
use tamsin_transparency::Roster;

use super::{Member, State};
use crate::{Admission, Admitted, Application, Denial, Invitation, SiteId, Slot};

impl State {
    /// One site, if it was ever admitted.
    pub fn member(&self, site: SiteId) -> Option<&Member> {
        self.members.get(usize::from(site.0).checked_sub(1)?)
    }

    /// The site whose key this is, if it was ever admitted.
    pub fn site_of(&self, key: &[u8; 32]) -> Option<SiteId> {
        self.members()
            .find(|(_, member)| member.key.as_bytes() == key)
            .map(|(site, _)| site)
    }

    /// Whether `site` was admitted, and has not been removed.
    pub fn belongs(&self, site: SiteId) -> bool {
        self.member(site).is_some_and(|member| !member.removed)
    }

    /// Every site ever admitted, in order.
    pub fn members(&self) -> impl Iterator<Item = (SiteId, &Member)> {
        (1..).map(SiteId).zip(&self.members)
    }

    /// What the holder of this admission is told, if it is in the ledger.
    pub(crate) fn admitted(&self, admission: &Admission) -> Option<Admitted> {
        let site = self.site_of(&admission.key)?;
        Some(Admitted {
            site,
            masked_pseudonym_key: self.invitation(&admission.ticket)?.1.masked_pseudonym_key,
        })
    }

    /// Whether the sites' numbers have run out.
    fn is_full(&self) -> bool {
        self.members.len() + 1 >= u16::MAX.into()
    }

    /// The invitation with this ticket, and who issued it.
    pub(crate) fn invitation(&self, ticket: &[u8; 32]) -> Option<&(SiteId, Invitation)> {
        self.invitations.get(ticket)
    }

    /// The newcomer's key, if a site of this ledger invited it and it is no site yet.
    pub(super) fn admissible(&self, admission: &Admission) -> Option<VerifyingKey> {
        if self.is_full() || self.site_of(&admission.key).is_some() {
            return None;
        }
        admission.vouched_key(&self.member(admission.inviter)?.key, &self.origin)
    }

    pub(super) fn admit(&mut self, admission: &Admission) -> Option<SiteId> {
        self.admissible(admission)
            .map(|key| self.add_member(key, Some(admission.clone())))
    }

    pub(super) fn add_member(&mut self, key: VerifyingKey, admission: Option<Admission>) -> SiteId {
        let slot = Slot {
            shards: self.plans.serving.layout.shards,
            ..Slot::default()
        };
        let roster = Roster::new(self.members.len() as u16 + 1);
        self.members.push(Member {
            key,
            admission,
            removed: false,
            roster,
            commitment: None,
            enrolled_at: 0,
            slot,
            contributions: Vector::default(),
        });
        SiteId(self.members.len() as u16)
    }

    pub(super) fn member_mut(&mut self, site: SiteId) -> &mut Member {
        &mut self.members[usize::from(site.0) - 1]
    }
}

impl Application {
    /// What admitting `key` would write, if the rules allow it. An applicant that is a member
    /// already, because the reply to its first attempt was lost, is told its number again. If the
    /// ledger has lost its invitation too, a new one will do.
    pub(crate) fn judge(
        &self,
        state: &State,
        key: VerifyingKey,
        wall_ms: u64,
    ) -> Result<Admission, Denial> {
        let &(inviter, invitation) = state.invitation(&self.ticket).ok_or(Denial::Unknown)?;
        let admission = self.admission(inviter, &invitation, key);
        let sponsor = state.member(inviter).ok_or(Denial::Unknown)?;
        admission
            .vouched_key(&sponsor.key, state.origin())
            .ok_or(Denial::Unknown)?;
        let mut admissions = state
            .members()
            .filter_map(|(_, member)| member.admission.as_ref());
        let user = admissions
            .find(|used| used.ticket == self.ticket)
            .map(|used| used.key);
        match state.site_of(key.as_bytes()) {
            _ if user.is_some_and(|user| user != admission.key) => Err(Denial::Used),
            Some(site)
                if !state.belongs(site)
                    || state
                        .member(site)
                        .is_some_and(|member| member.admission.is_none()) =>
            {
                Err(Denial::Used)
            }
            Some(_) => Ok(admission),
            None if wall_ms >= invitation.expires_ms => Err(Denial::Expired),
            None if sponsor.removed => Err(Denial::InviterRemoved),
            None if state.is_full() => Err(Denial::Full),
            // A site that a recovery left out may know of a newcomer who has the next number
            // already.
            None if state.lacks_a_member() => Err(Denial::Recovering),
            None => Ok(admission),
        }
    }
}
