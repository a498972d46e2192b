//! What clients and sites are told of the erasures in the ledger.

use itertools::Itertools;

use super::{Erasure, State};
use crate::{ErasureRequest, ErasureStatus, LogIndex, Pseudonym, RosterStatus, SiteId, Stage};

impl State {
    /// What a client is told of the erasure of `pseudonym`.
    pub fn status(&self, pseudonym: Pseudonym) -> Option<ErasureStatus> {
        let erasure = self.erasures.get(pseudonym)?;
        // Wall clocks jump, but an erasure's times should still read in order.
        let fenced_ms = self
            .time_ms(erasure.fenced)
            .map(|time_ms| time_ms.max(erasure.accepted_ms));
        let is_open = erasure.stage() < Stage::Complete;
        let unknown: Vec<SiteId> = self
            .erasures
            .unknown_rosters()
            .iter()
            .copied()
            .filter(|_| is_open)
            .collect();
        let waiting_for: Vec<SiteId> = self
            .erasures
            .waiting_for(pseudonym)
            .merge(unknown.clone())
            .dedup()
            .collect();
        assert!(
            is_open || waiting_for.is_empty(),
            "invariant 3: no erasure is complete until every holder has attested"
        );
        Some(ErasureStatus {
            pseudonym,
            stage: erasure.stage(),
            removed: waiting_for
                .iter()
                .copied()
                .filter(|&site| !self.belongs(site))
                .collect(),
            unknown,
            waiting_for,
            accepted_ms: erasure.accepted_ms,
            fenced_ms,
            completed_ms: self
                .time_ms(erasure.completed)
                .and_then(|time_ms| fenced_ms.max(Some(time_ms))),
        })
    }

    /// The requests that `site` should keep and may not have, if it has seen the head at
    /// `log_index`: those that it took, those whose patient it has held, and those that removed
    /// hospitals took.
    ///
    /// A head travels ahead of what its entry says, and a link can break between the two. So what
    /// the site has yet to attest is always among them, however old.
    pub fn requests_since(&self, log_index: LogIndex, site: SiteId) -> Vec<ErasureRequest> {
        let holds = |pseudonym: &Pseudonym| {
            self.member(site)
                .is_some_and(|member| member.roster.contains(&pseudonym.0))
        };
        let news = self
            .erasures_since(log_index)
            .filter(|(pseudonym, erasure)| {
                !self.belongs(erasure.taken_at)
                    || (erasure.accepted > log_index
                        && (erasure.taken_at == site || holds(pseudonym)))
            });
        let owed = self
            .erasures
            .owed_by(site)
            .filter(|(_, erasure)| erasure.accepted <= log_index);
        let wanted = news.chain(owed).unique_by(|&(pseudonym, _)| pseudonym);
        wanted
            .map(|(pseudonym, erasure)| ErasureRequest {
                pseudonym,
                accepted_ms: erasure.accepted_ms,
            })
            .collect()
    }

    /// The erasures that may be news to a site that has seen the head at `log_index`, newest first.
    pub(crate) fn erasures_since(
        &self,
        log_index: LogIndex,
    ) -> impl Iterator<Item = (Pseudonym, Erasure)> {
        let may_inherit =
            self.configured_at() >= log_index && self.members.iter().any(|member| member.removed);
        let all = self.erasures.all().iter().rev().copied();
        all.take_while(move |(_, erasure)| may_inherit || erasure.accepted > log_index)
    }

    /// The requests that `site` took.
    pub(crate) fn requests_of(&self, site: SiteId) -> Vec<ErasureRequest> {
        let taken = self
            .erasures
            .all()
            .iter()
            .filter(|(_, erasure)| erasure.taken_at == site);
        taken
            .map(|&(pseudonym, erasure)| ErasureRequest {
                pseudonym,
                accepted_ms: erasure.accepted_ms,
            })
            .collect()
    }

    /// Where each pseudonym of a site's roster stands.
    pub fn listings(&self, site: SiteId) -> Vec<(Pseudonym, RosterStatus)> {
        let pseudonyms = self
            .member(site)
            .into_iter()
            .flat_map(|member| member.roster.iter());
        pseudonyms
            .map(|bytes| Pseudonym(*bytes))
            .map(|pseudonym| (pseudonym, self.erasures.listing(site, pseudonym)))
            .collect()
    }
}
