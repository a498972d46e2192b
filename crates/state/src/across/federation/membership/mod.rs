//! Who is a site, and who may become one.

use ed25519_dalek::VerifyingKey;
use tamsin_protocol::governance::{Ballot, Change, OpenProposal, Record};
use tamsin_protocol::{Admission, Admitted, Application, Denial, SiteId, Succession};

use crate::{Member, State};

impl State {
    /// One site, if it was ever admitted.
    pub fn member(&self, site: SiteId) -> Option<&Member> {
        self.federation
            .members()
            .get(usize::from(site.0).checked_sub(1)?)
    }

    /// The site whose key this is, if it was ever admitted.
    pub fn site_of(&self, key: &[u8; 32]) -> Option<SiteId> {
        self.federation.governance().membership().site_of(key)
    }

    /// Whether `site` was admitted, and has not been removed.
    pub fn belongs(&self, site: SiteId) -> bool {
        self.member(site).is_some_and(|member| !member.removed)
    }

    /// Every site ever admitted, in order.
    pub fn members(&self) -> impl Iterator<Item = (SiteId, &Member)> {
        (1..).map(SiteId).zip(self.federation.members())
    }

    /// What the holder of this admission is told, if it is in the ledger.
    pub fn admitted(&self, admission: &Admission) -> Option<Admitted> {
        let invited = self.federation.invitations().get(&admission.ticket)?;
        Some(Admitted {
            site: self.site_of(&admission.key)?,
            records: self.federation.governance().membership_records(),
            masked_pseudonym_key: invited.masked_pseudonym_key,
        })
    }

    /// Whether `site` is no founder, and has enrolled nobody.
    pub fn is_newcomer(&self, site: SiteId) -> bool {
        let admits_it = |record: &Record| match record {
            Record::Admission(admission) => self.site_of(&admission.key) == Some(site),
            _ => false,
        };
        self.member(site)
            .is_some_and(|member| member.roster.is_empty())
            && self.federation.governance().records().iter().any(admits_it)
    }

    /// Takes in a record, and returns whether it was sound and new.
    pub(crate) fn record(&mut self, record: &Record) -> bool {
        let is_added = self.federation.record(record);
        self.mirror_membership();
        is_added
    }

    /// Gives each site that the hospitals have admitted a [`Member`], and marks the removed.
    pub(crate) fn mirror_membership(&mut self) {
        let membership = self.federation.governance().membership().clone();
        for (site, &key) in membership.all() {
            if self.member(site).is_none() {
                self.federation.add_member(key);
            }
            self.federation.member_mut(site).removed = membership.is_removed(site);
        }
        self.note_if_two_remain();
    }
}

impl State {
    /// What admitting `key` would write, if the rules allow it. An applicant that is a member
    /// already, because the reply to its first attempt was lost, is told its number again. If the
    /// ledger has lost its invitation too, a new one will do, provided that it gives the same ids.
    pub fn judge_application(
        &self,
        application: &Application,
        key: VerifyingKey,
        wall_ms: u64,
    ) -> Result<Admission, Denial> {
        let (governance, admission) = (self.federation.governance(), application.admission(key));
        let signed = admission.signed_key(self.origin());
        signed.ok_or(Denial::Unknown)?;
        let is_for_it = |open: &OpenProposal| match &open.ballot.proposal.change {
            Change::Invite(invitation) => invitation.ticket == application.ticket,
            _ => false,
        };
        let Some(invited) = self.federation.invitations().get(&application.ticket) else {
            return Err(match self.open_proposals(wall_ms).any(is_for_it) {
                true => Denial::Unapproved,
                false => Denial::Unknown,
            });
        };
        let is_newcomer = |site| governance.newcomers().any(|(it, _)| it == site);
        let hospitals = governance.membership().present().count();
        let lacks_room = |ballot: &Ballot| match &ballot.proposal.change {
            Change::Invite(invitation) if invitation.ticket == application.ticket => invitation
                .hospitals_max
                .is_some_and(|most| hospitals >= most as usize),
            _ => false,
        };
        // The first admission stands, so a later ticket cannot change whose ids a member has.
        let gives_other_ids = |site| {
            let promised = match governance.succession(&application.ticket) {
                Some(Succession::Succeeds(removed)) => governance.original(removed),
                _ => site,
            };
            governance.user_of(&application.ticket).is_none()
                && promised != governance.original(site)
        };
        let site = self.site_of(key.as_bytes());
        match site {
            Some(site) if !self.belongs(site) => Err(Denial::Removed(site)),
            _ if (governance.user_of(&application.ticket))
                .is_some_and(|user| Some(user) != site) =>
            {
                Err(Denial::Used)
            }
            Some(site) if !is_newcomer(site) => Err(Denial::Used),
            Some(site) if gives_other_ids(site) => Err(Denial::AdmittedWithOtherIds(site)),
            Some(_) => Ok(admission),
            None if wall_ms >= invited.expires_ms => Err(Denial::Expired),
            None if !self.belongs(invited.by) => Err(Denial::InviterRemoved),
            None if governance.membership().is_full() => Err(Denial::Full),
            None if governance.decisions().any(lacks_room) => Err(Denial::NoRoom),
            None if governance.has_lapsed(&application.ticket) => Err(Denial::SuccessionChanged),
            // A member whose roster is in doubt may know of a newcomer who has the next number.
            None => match self.members_in_doubt().next() {
                Some(member) => Err(Denial::RosterInDoubt(member)),
                None => Ok(admission),
            },
        }
    }
}

#[cfg(test)]
mod tests;
