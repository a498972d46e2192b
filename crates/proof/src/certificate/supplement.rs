//! What a certificate says beside the completion: the holders that turned up later, the
//! hospitals that may yet do so, and any rule of serving other than the strict one.
//!
//! Few certificates have any of this. The others keep format 4 byte for byte, so that the verifiers
//! of earlier releases go on accepting them, and refuse those that they would misread.

use std::time::Duration;

use tamsin_protocol::{Addendum, Pseudonym, SiteId};

use super::{Certificate, Evidence, LateHolder};

impl Evidence {
    pub(super) fn addenda(&self) -> impl Iterator<Item = &Addendum> {
        self.supplement
            .iter()
            .flat_map(|supplement| &supplement.addenda)
    }

    pub(super) fn late_holders(&self) -> impl Iterator<Item = &LateHolder> {
        self.supplement
            .iter()
            .flat_map(|supplement| &supplement.late_holders)
    }

    fn addenda_of(&self, site: SiteId, identifier: Pseudonym) -> impl Iterator<Item = &Addendum> {
        self.addenda().filter(move |addendum| {
            addendum.site == site && addendum.identifiers.contains(&identifier)
        })
    }

    /// Whether an addendum names `site` as a holder of `identifier`.
    pub(super) fn has_addendum(&self, site: SiteId, identifier: Pseudonym) -> bool {
        self.addenda_of(site, identifier).next().is_some()
    }

    /// Whether such an addendum is not complete.
    pub(super) fn has_open_addendum(&self, site: SiteId, identifier: Pseudonym) -> bool {
        self.addenda_of(site, identifier)
            .any(|addendum| addendum.completed_ms.is_none())
    }

    /// Whether that hospital's own signature on its addendum is here too.
    pub(super) fn has_late_holder(&self, site: SiteId, identifier: Pseudonym) -> bool {
        self.late_holders()
            .any(|late| (late.holder.site, late.holder.identifier) == (site, identifier))
    }
}

impl Certificate {
    /// The sentences that the verdict and the printed page add for the supplement.
    pub(super) fn supplementary_sentences(&self) -> Vec<String> {
        let addenda = self.summary.addenda.iter().map(|addendum| {
            let progress = match &addendum.completed_at {
                Some(completed_at) => format!("It had erased them by {completed_at}."),
                None => format!(
                    "It has NOT finished erasing them, which is due by {}.",
                    addendum.due_at
                ),
            };
            format!(
                "Addendum: at {}, after all known holders had purged, {} turned out to hold the \
                 patient's records. {progress}",
                addendum.accepted_at, addendum.site
            )
        });
        let unsure = &self.summary.unsure_sites;
        let advice = match self.summary.id.is_stay() {
            true => {
                " An earlier release did not erase a stay at a hospital's old site. If that is the \
                     one named here, ask for the stay again."
            }
            false => "",
        };
        let unsure = (!unsure.is_empty()).then(|| {
            format!(
                "{} had lost records and could not say whose, or held some that an earlier release \
                 may have stored under a wrong spelling of their id, or was removed without saying \
                 whom it held. If the patient's turn up there, they are erased under an addendum.{advice}",
                unsure.join(", ")
            )
        });
        let rule = match self.summary.serve_while_retraining_ms {
            Some(0) => None,
            Some(duration_ms) => Some(format!(
                "The hospitals had approved serving while retraining, so members of the model that \
                 had seen the patient could go on serving for up to {} after the request. None has \
                 served since {}.",
                humantime::format_duration(Duration::from_millis(duration_ms)),
                self.summary.fenced_at
            )),
            None => Some(
                "The ledger was lost, and no longer knows whether the hospitals had approved serving \
                 while retraining at the time of this request."
                    .into(),
            ),
        };
        let further = self.summary.further_holders.iter();
        let has_lost_entries = self.evidence.head.head.epoch > 0;
        let further = further.map(|it| it.sentence(&self.summary.purged_at, has_lost_entries));
        let more = self
            .evidence
            .may_omit_holdings()
            .then(|| match self.evidence.further {
                Some(_) => "Other requests have erased more such charts.".into(),
                None => "Its purge waited for records that this file cannot name, which further \
                     hospitals may have held. A certificate fetched now names them."
                    .into(),
            });
        let holders = further.chain(more).chain(addenda);
        holders.chain(unsure).chain(rule).collect()
    }

    pub(super) fn explain_supplement(&self, checked: &mut Vec<String>, trusted: &mut Vec<String>) {
        let evidence = &self.evidence;
        trusted.extend(evidence.explain_end_of_wait());
        trusted.extend(evidence.explain_reported_times());
        if self.summary.serve_while_retraining_ms > Some(0) {
            trusted
                .push("The hub signed for how long members could serve while retraining.".into());
        }
        for LateHolder { holder, .. } in evidence.late_holders() {
            let work = holder.explain(holder.identifier != evidence.id);
            let occasion = match evidence.has_addendum(holder.site, holder.identifier) {
                true => "Addendum",
                false => "Signed again, since the ledger had lost the first signature",
            };
            checked.push(format!("{occasion}: {work}"));
        }
        for late in evidence.further_holders().flat_map(|it| &it.proof) {
            let work = late.holder.explain(true);
            checked.push(format!("For another request: {work}"));
        }
        if evidence.further_holders().next().is_some() {
            trusted.push(
                "The hub signed which other requests concern this person, and which hospitals held \
                 their identifiers. The certificates of those requests prove the latter."
                    .into(),
            );
        }
        for addendum in evidence.addenda() {
            let site = addendum.site;
            trusted.push(format!(
                "The hub signed that {site} turned up only after all known holders had purged."
            ));
            let mut identifiers = addendum.identifiers.iter();
            let is_proven = identifiers.all(|&id| evidence.has_late_holder(site, id));
            if addendum.completed_ms.is_some() && !is_proven {
                trusted.push(format!(
                    "The hub signed that the addendum of {site} is complete. That hospital has \
                     since lost its disk together with the ledger, and no longer lists the patient."
                ));
            }
        }
    }
}
