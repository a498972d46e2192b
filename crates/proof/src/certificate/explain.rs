//! Says what a certificate that has passed its checks shows, and what it cannot.

use std::collections::BTreeSet;

use tamsin_protocol::{Finding, Retirement, SiteId};

use super::{Certificate, Clearing, Dating, Holder, Summary, Word};
use crate::Explanation;
use crate::explanation::{counted, names, timestamp};

/// What no longer is known of an erasure that a recovery of the ledger has overtaken.
pub(super) const RECOVERED: &str = "\
    The ledger lost entries after this request was made, so the erasure took its steps again. It \
    may have been complete earlier. Checkpoints deleted then are no longer known, nor is a holder \
    that lost its disk as well. A certificate that was fetched before remains valid.";

impl Certificate {
    pub(super) fn explain(&self, issuer: SiteId, dating: Dating) -> Explanation {
        let Self { summary, evidence } = self;
        let Summary {
            id,
            completed_at,
            recovered,
            ..
        } = summary;
        let accepted_at = timestamp(evidence.request.accepted_ms);
        let sites = || evidence.sites().map(|(site, _)| site);
        let silent = evidence
            .sites()
            .filter(|(_, excerpt)| matches!(excerpt.word, Word::Silent(_)));
        let silent = names(silent.map(|(site, _)| site));

        let mut checked = vec![
            format!(
                "The request was taken by {} and accepted at {accepted_at}, in entry {} of the \
                 ledger.",
                evidence
                    .request
                    .asked_at
                    .unwrap_or(evidence.request.taken_by),
                evidence.request.place.log_index()
            ),
            match id.is_stay() {
                true => "The id is that of one stay, which only that hospital can name.".into(),
                false => format!(
                    "By the rosters of all {}, {}.",
                    counted(sites().count(), "hospital"),
                    self.held_by()
                ),
            },
        ];
        checked.extend(
            evidence
                .holders
                .iter()
                .map(|holder| holder.explain(evidence.person.is_some())),
        );
        let (meant, no_copy) = match id.is_stay() {
            true => (
                "stay",
                "No hospital has a copy of the stay under other ids, or in backups of its own.",
            ),
            false => (
                "patient",
                "No hospital has the patient outside its roster, or in backups of its own.",
            ),
        };
        let mut trusted = vec![
            "The trust file is the federation's own, and nobody else has the keys that it names."
                .into(),
            format!("This id stands for the {meant} you mean. Only a hospital can work out an id."),
            "Times are from the hub's clock.".into(),
            no_copy.into(),
        ];

        if !id.is_stay() {
            self.explain_person(&mut checked, &mut trusted);
        } else if evidence.person.is_some() {
            trusted.push(
                "The other ids stand for the same stay, in other spellings or at the hospital's \
                 earlier sites."
                    .into(),
            );
        }
        if let Some(clearing) = &evidence.clearing {
            self.explain_clearing(clearing, &mut checked, &mut trusted);
        }
        self.explain_supplement(&mut checked, &mut trusted);
        if !silent.is_empty() {
            trusted.push(format!(
                "{} did not answer when this was issued. That the rosters shown for them are their \
                 latest is the hub's word; a certificate fetched once they are back does without \
                 it.",
                silent.join(", ")
            ));
        }
        checked.push(format!(
            "All this lies on one history of {} ledger entries, signed by a hub and by {}.",
            evidence.head.head.size,
            counted(sites().count() - silent.len(), "hospital")
        ));
        checked.push(format!(
            "{issuer} issued this file, and nothing in it has changed since."
        ));

        let mut verdict = if dating == Dating::ByHub {
            let entry = evidence.completion.header.log_index;
            trusted.push(format!(
                "The hub signed that entry {entry} completed the erasure."
            ));
            format!("Valid: erasure {id} was complete at {completed_at}.")
        } else {
            trusted.push(format!(
                "That it was complete as early as {completed_at} is {issuer}'s word. A certificate \
                 fetched now has the hub's."
            ));
            // A hub gives evidence only under a head by which the erasure is complete.
            let latest = timestamp(evidence.last_entry.header.time_ms).max(completed_at.clone());
            format!("Valid: erasure {id} was complete by {latest}.")
        };
        if id.is_stay() {
            verdict += " It erased one stay, and none of the patient's other stays.";
        }
        if let Some(remainder) = self.remainder() {
            verdict = format!("{verdict} {remainder}");
        }
        if let Some(not_found) = summary.not_found() {
            verdict = format!("{verdict} {not_found}");
        }
        for sentence in self.supplementary_sentences() {
            verdict = format!("{verdict} {sentence}");
        }
        if *recovered {
            verdict = format!("{verdict} {RECOVERED}");
        }
        Explanation {
            erasure: Some(*id),
            verdict,
            checked,
            trusted,
            silent_members: silent.clone(),
            silent,
            recovered: *recovered,
            identifiers_remain: summary.identifiers_remain,
            addenda_open: evidence
                .addenda()
                .any(|addendum| addendum.completed_ms.is_none()),
            unsure_sites: summary.unsure_sites.clone(),
            completion_on_trust: dating == Dating::ByIssuer,
            members_on_trust: false,
            checks_skipped: false,
            favourable: true,
        }
    }

    /// Whether the patient may have had records besides those under this request's identifiers.
    pub(super) fn is_of_part(&self) -> bool {
        let summary = &self.summary;
        summary.identifiers_remain
            || !(summary.addenda.is_empty() && summary.further_holders.is_empty())
            || summary.outcome == Finding::Erased && summary.holders.is_empty()
            || self.evidence.may_omit_holdings()
    }

    /// What the rosters prove. They speak only of this request's identifiers.
    fn held_by(&self) -> String {
        let Self { summary, evidence } = self;
        let is_own = |id| evidence.identifiers().any(|(own, _)| own == id);
        let own = evidence.holdings().into_iter();
        let own = own.filter(|holding| is_own(holding.identifier));
        let holders = names(BTreeSet::from_iter(own.map(|holding| holding.site))).join(", ");
        let is_unsure = summary.recovered || !summary.unsure_sites.is_empty();
        let is_of_part = self.is_of_part();
        let holders = match (holders.is_empty(), is_unsure) {
            (true, true) => "none of them, as far as is still known".into(),
            (true, false) => "none of them".into(),
            (false, true) => holders + ", as far as is still known",
            (false, false) if is_of_part => holders,
            (false, false) => holders + " and no other",
        };
        match is_of_part {
            true => format!("the identifiers of this request were held by {holders}"),
            false => format!("the patient was held by {holders}"),
        }
    }

    /// What to say if the erasure is not all that there is to the person.
    pub(super) fn remainder(&self) -> Option<String> {
        let left = &self.evidence.remainder.left;
        let drafts = left.drafts.iter().map(|draft| {
            format!("A linked identifier is NOT erased: it waits in the draft link-{draft}.")
        });
        let further = (left.drafts.len() >= tamsin_protocol::DRAFTS_NAMED_MAX)
            .then(|| "Further drafts may wait.".into());
        let unfinished = left.unfinished.iter().map(|id| {
            format!("A linked identifier is NOT erased yet: its erasure {id} is under way.")
        });
        let is_found = self.summary.outcome == Finding::Erased;
        let is_unnamed = self.summary.holders.is_empty() && self.summary.further_holders.is_empty();
        let elsewhere = (is_found && is_unnamed).then(|| {
            let linked = "under an identifier that was linked later, and whose erasure has a \
                          certificate of its own";
            match self.summary.recovered {
                false => format!("The patient was held {linked}."),
                true => format!(
                    "The patient was held by a hospital that lost its disk together with the \
                     ledger, or else {linked}."
                ),
            }
        });
        let sentences: Vec<String> = drafts
            .chain(further)
            .chain(unfinished)
            .chain(elsewhere)
            .collect();
        (!sentences.is_empty()).then(|| sentences.join(" "))
    }

    fn explain_person(&self, checked: &mut Vec<String>, trusted: &mut Vec<String>) {
        let (line, caveat) = match &self.evidence.person {
            None => (
                "No other identifier was erased together with this one.".into(),
                "The patient has no records under an identifier that nobody had linked.",
            ),
            Some(person) => (
                format!(
                    "Entry {} lists {} identifiers as this one person. All were erased, and each \
                     was looked for in every roster.",
                    person.place.log_index(),
                    self.summary.identifiers
                ),
                "The hospitals' links are right, and the patient has no records under an \
                 identifier that nobody had linked.",
            ),
        };
        checked.insert(1, line);
        trusted.push(caveat.into());
        // Only a recovery can add to a person, and the sites sign the epoch with the head.
        let links = match self.evidence.head.head.epoch {
            0 => "every link that it had",
            _ => "every link that it had, and those that a recovery gave back",
        };
        let finding = match self.summary.identifiers_remain {
            true => "found an identifier that was not erased yet",
            false => "found no identifier that was not erased",
        };
        let as_of = self.evidence.remainder.as_of;
        trusted.push(format!(
            "The hub signed that at entry {as_of} it followed {links}, and {finding}."
        ));
    }

    fn explain_clearing(
        &self,
        clearing: &Clearing,
        checked: &mut Vec<String>,
        trusted: &mut Vec<String>,
    ) {
        let mut fenced_at = self.summary.fenced_at.clone();
        let first_fence = self.evidence.first_fence.as_ref();
        if first_fence
            .is_some_and(|entry| entry.header.log_index < clearing.fence_place.log_index())
        {
            trusted.push(format!(
                "The hub signed that no prediction owed anything to the patient from {fenced_at}, \
                 before the last holder turned up."
            ));
            fenced_at = timestamp(clearing.fence_place.time_ms()).max(fenced_at);
        }
        let sites = || self.evidence.sites().map(|(site, _)| site);
        let departed: BTreeSet<SiteId> = clearing
            .departures
            .iter()
            .map(|departure| departure.site)
            .collect();
        let whose = match self.is_of_part() {
            true => "the contribution of every holder of this request's identifiers",
            false => "every holder's contribution",
        };
        checked.push(format!(
            "Version {} (entry {}) is the first in which {whose} was replaced or withdrawn.",
            clearing.version,
            clearing.version_place.log_index()
        ));
        checked.push(format!(
            "By {fenced_at}, {} of {} had signed that they serve no earlier version.",
            departed.len(),
            counted(sites().count(), "hospital")
        ));
        trusted.push(
            "Holders did what they signed, and no hub put back an older contribution. \
                 An audit tests a holder's word, by retraining."
                .into(),
        );
        let lapsed = names(sites().filter(|site| !departed.contains(site)));
        if !lapsed.is_empty() {
            let lapsed = lapsed.join(", ");
            trusted.push(format!(
                "{lapsed} did not sign by then. The hub logged that no lease let them serve."
            ));
        }
    }
}

impl Summary {
    /// What to say if nothing was erased. A mistyped id ends so, and must not pass for a success.
    pub(super) fn not_found(&self) -> Option<String> {
        let what = match self.identifiers {
            1 => "this identifier",
            _ if self.identifiers_remain => "the identifiers that were erased",
            _ => "this identifier, or any linked to it",
        };
        let has_turned_up =
            !self.addenda.is_empty() || self.further_holders.iter().any(|it| it.is_linked);
        if self.outcome == Finding::NotFound && has_turned_up {
            return Some(format!(
                "At that time no hospital was known to hold {what}."
            ));
        }
        let finding = match self.recovered || !self.unsure_sites.is_empty() {
            false => format!("Nobody held {what}, so no record was erased."),
            true => format!("Nobody held {what}, as far as is still known."),
        };
        (self.outcome == Finding::NotFound)
            .then(|| finding + " If the patient has records, check the spelling and the system.")
    }
}

impl Holder {
    pub(super) fn explain(&self, is_linked: bool) -> String {
        if self.has_stored_nothing() {
            return format!(
                "{} had put {} on its roster for a load, and has signed that it never stored a record of it.",
                self.site, self.identifier
            );
        }
        let records = match is_linked {
            true => format!("the records under {}", self.identifier),
            false if self.identifier.is_stay() => "the stay's records".into(),
            false => "the patient's records".into(),
        };
        let (site, all) = (self.site, self.all_retirements());
        let count = |heads: fn(&Retirement) -> usize| all.iter().map(heads).sum::<usize>();
        let retired = counted(count(|it| it.retired.len()), "checkpoint");
        let replacements = count(|it| it.replacements.len());
        let [purged_at, retrained_at] =
            [self.purge_place(), &self.attestation.place].map(|place| timestamp(place.time_ms()));
        let deleted = format!("By {purged_at}, {site} had signed that it had deleted {records}");
        let retrained = format!(
            "and the checkpoints that saw them, and by {retrained_at} that it had retrained."
        );
        let unlisted = "The ledger had room only for a digest of their list.";
        match (&self.purge, self.unlisted) {
            (None, None) => format!(
                "{deleted} and {retired} that saw them, and put {replacements} in their place."
            ),
            (None, Some(_)) => format!("{deleted} and the checkpoints that saw them. {unlisted}"),
            (Some(_), None) => format!(
                "{deleted} {retrained} It retired {retired}, and put {replacements} in their place."
            ),
            (Some(_), Some(_)) => format!("{deleted} {retrained} {unlisted}"),
        }
    }
}
