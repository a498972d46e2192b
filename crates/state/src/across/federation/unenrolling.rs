//! The sites that have enrolled a patient, and stored nothing.
//!
//! Such a site takes the patient off its roster again, or attests that it stored nothing if the erasure comes
//! first. The keepers save that claim. In a ledger that has lost it, it stands until the site attests again, and
//! the site's welcome reminds it. Confirmed records or an ordinary attestation overrule it.

use itertools::Itertools;
use tamsin_protocol::{
    Attestation, Commitment, CompletionDetail, LogIndex, Pseudonym, SiteId, Subject,
};
use tamsin_tables::Map;

use crate::erasures::Located;
use crate::erasures::late_holdings::Moment;
use crate::{ErasureKey, State};

fn sites_in(table: &Map<(Pseudonym, SiteId), ()>, id: Pseudonym) -> impl Iterator<Item = SiteId> {
    let rows = table.group((id, SiteId(0)), |(id, _)| id);
    rows.map(|((_, site), ())| site)
}

impl State {
    /// Applies an [`Event::Unenrol`](tamsin_protocol::Event::Unenrol).
    pub(crate) fn unenrol(
        &mut self,
        log_index: LogIndex,
        site: SiteId,
        pseudonyms: &[Pseudonym],
        commitment: Commitment,
    ) {
        let removed = Vec::from_iter(pseudonyms.iter().map(|pseudonym| pseudonym.0));
        let member = self.federation.member_mut(site);
        member.roster.remove(&removed);
        member.commitment = Some(commitment);
        for &pseudonym in pseudonyms {
            self.erasures.unenrol(site, pseudonym);
            self.reconsider_unenrolled(log_index, site, pseudonym);
        }
    }

    /// Applies an [`Event::Attest`](tamsin_protocol::Event::Attest).
    pub(crate) fn attest(&mut self, now: Moment, site: SiteId, attestation: &Attestation) {
        let claims = &self.recovery.earlier_completions.stored_nothing;
        let has_claimed = |id| claims.get((id, site)).is_some();
        (self.erasures).attest(now.log_index, site, attestation, has_claimed);
        // A site that does not repeat its claim is a holder after all.
        let claimed = attestation.pseudonyms().filter(|&id| has_claimed(id));
        let erasures = self.erasures.erasures_with(&claimed.collect_vec());
        self.find_late_holders(now, &erasures);
        self.settle_addenda(now, attestation.pseudonyms());
    }

    /// Whether `site`, which has yet to attest, said in lost entries that it stored nothing of `id`.
    pub(crate) fn had_stored_nothing(&self, id: Pseudonym, site: SiteId) -> bool {
        self.recovery
            .earlier_completions
            .stored_nothing
            .get((id, site))
            .is_some()
            && self.erasures.has_confirmed(site, id) != Some(true)
    }

    /// See [`Welcome::stored_nothing`](tamsin_protocol::Welcome::stored_nothing).
    pub fn owed_claims_of_nothing(&self, site: SiteId) -> Vec<Pseudonym> {
        let claims = &self.recovery.earlier_completions.stored_nothing;
        let claims = claims.starting_at((Pseudonym::default(), SiteId(0)));
        let own = claims.filter_map(|((id, whose), ())| (whose == site).then_some(id));
        let is_owed = |id| self.erasures.waiting_for(id).contains(&site);
        own.filter(|&id| is_owed(id) && self.had_stored_nothing(id, site))
            .collect()
    }

    /// The sites whose claim to have stored nothing of `key` stands.
    fn sites_with_nothing(&self, key: impl ErasureKey) -> impl Iterator<Item = SiteId> {
        let (earlier, id) = (&self.recovery.earlier_completions, key.pseudonym());
        // What a site said in an earlier epoch does not cover the loads that were lost since.
        let disowns = move |&site: &SiteId| earlier.unwritten.get((id, site)) == Some(self.epoch());
        let disowned = sites_in(&earlier.only_enrolled, id).filter(disowns);
        let returned = sites_in(&earlier.stored_nothing, id).chain(disowned);
        let returned = returned.filter(move |site| !self.holders_of(key).contains(site));
        self.erasures.sites_with_nothing(key).chain(returned)
    }

    /// Whether a site had enrolled `id` in lost entries, and has not said that it stored nothing.
    pub(crate) fn may_have_been_stored_earlier(&self, id: Pseudonym) -> bool {
        let mut sites = sites_in(&self.recovery.earlier_completions.only_enrolled, id);
        sites.any(|site| !self.sites_with_nothing(id).contains(&site))
    }

    /// The holders of `key` that may yet attest that they stored nothing.
    fn only_enrolled_at(&self, key: impl ErasureKey) -> impl Iterator<Item = SiteId> {
        let waiting = self.erasures.waiting_for(key);
        waiting
            .filter(move |&site| self.erasures.has_confirmed(site, key.pseudonym()) == Some(false))
    }

    /// Whether a hospital held `key` in any history, whatever anybody attests from now on.
    pub fn was_surely_held(&self, key: impl ErasureKey) -> bool {
        let is_sure = |site| !self.only_enrolled_at(key).contains(&site);
        self.holders_of(key).any(is_sure) || self.was_surely_held_earlier(key.pseudonym())
    }

    /// What the keepers save of who stored nothing of `erased`.
    pub(crate) fn claims_of_nothing(&self, erased: Located) -> impl Iterator<Item = Subject> {
        let identifier = erased.pseudonym;
        let claim = move |site| CompletionDetail::StoredNothing { identifier, site };
        self.sites_with_nothing(erased)
            .map(claim)
            .map(Subject::Detail)
    }

    /// What they save of whether anybody held it.
    pub(crate) fn holding_subjects(&self, erased: Located) -> Vec<Subject> {
        let identifier = erased.pseudonym;
        let mut subjects = Vec::from_iter(self.claims_of_nothing(erased));
        if self.was_surely_held(erased) {
            subjects.push(Subject::Held(identifier));
        } else {
            let returned = sites_in(&self.recovery.earlier_completions.only_enrolled, identifier);
            let sites = self.only_enrolled_at(erased).chain(returned);
            let detail = |site| CompletionDetail::OnlyEnrolled { identifier, site };
            subjects.extend(sites.map(detail).map(Subject::Detail));
        }
        subjects
    }
}
