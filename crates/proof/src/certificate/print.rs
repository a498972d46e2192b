//! A certificate as a page for the patient's file. It needs no other file, and runs no script.

use std::collections::{BTreeMap, BTreeSet};

use maud::{DOCTYPE, Markup, PreEscaped, html};
use tamsin_protocol::{HospitalName, ShardHead, SiteId};

use super::explain::RECOVERED;
use super::{Certificate, FurtherSummary, Holding, Role};
use crate::explanation::names;
use crate::{Explanation, Signed};

/// The text of the page's one `<style>` element, for a content security policy to name by its hash.
pub const PRINT_STYLE: &str = include_str!("print.css");

/// What people call those hospitals that have a name.
type Hospitals = BTreeMap<SiteId, HospitalName>;

impl Signed<Certificate> {
    /// The page, given the explanation that verifying this certificate gave. `notes` are labelled
    /// facts from the issuer's own files, which the page sets apart since nothing proves them.
    pub fn printable(
        &self,
        explanation: &Explanation,
        notes: &[(&str, String)],
        hospitals: &Hospitals,
    ) -> String {
        let named = |text: &str| with_names(text, hospitals);
        let Certificate { summary, evidence } = &self.content;
        let not_found = summary.not_found();
        let title = match not_found {
            _ if explanation.addenda_open => "Certificate of erasure: an addendum is not complete",
            _ if summary.identifiers_remain => {
                "Certificate of erasure: a linked identifier remains"
            }
            _ if !summary.addenda.is_empty() => "Certificate of erasure, with an addendum",
            None if summary.id.is_stay() => "Certificate of erasure of one stay",
            None => "Certificate of erasure",
            Some(_) => "Certificate of erasure: nobody held this identifier",
        };
        let holdings = evidence.holdings();
        let sure = holdings.iter().filter(|it| it.role != Role::PossibleMatch);
        let holders = names(BTreeSet::from_iter(sure.map(|holding| holding.site)));
        // The sentences above the table give the times of the holders that these leave out.
        let is_late = |further: &FurtherSummary| {
            (further.purged_at.as_ref()).is_none_or(|time| *time > summary.purged_at)
        };
        let has_late = !summary.addenda.is_empty() || summary.further_holders.iter().any(is_late);
        let of_whom = has_late.then_some(", apart from the further records named above");
        let page = html! {
            (DOCTYPE)
            html lang="en" {
                head {
                    meta charset="utf-8";
                    title { "Certificate of erasure " (summary.id) }
                    style { (PreEscaped(PRINT_STYLE)) }
                }
                body {
                    header {
                        h1 { (title) }
                        p {
                            "Issued by " (named(&self.issuer.to_string())) " of the federation "
                            code { (self.origin) }
                        }
                    }
                    p {
                        @if let Some(not_found) = &not_found {
                            strong { (not_found) }
                            " The shared model will never take records under it. "
                        } @else if summary.id.is_stay() {
                            "The records of one hospital stay were deleted from the shared model's \
                             training data, and the model is now as if it had never seen them. It will \
                             not take them again under this patient, whose other stays are not affected. "
                        } @else if summary.identifiers_remain || explanation.addenda_open {
                            "Some of this patient's records may NOT be deleted yet, as explained below. \
                             The others were deleted from the shared model's training data, and it \
                             will not take them again. "
                        } @else {
                            "This patient's records were deleted from the shared model's training \
                             data at every hospital that held them, and the model is now as if it \
                             had never seen them. It will not take their records again. "
                        }
                        "The hospitals' own medical records are not affected."
                    }
                    @if let Some(remainder) = self.content.remainder() { p { strong { (named(&remainder)) } } }
                    @for sentence in self.content.supplementary_sentences() {
                        p { strong { (named(&sentence)) } }
                    }
                    @if summary.recovered { p { (RECOVERED) } }
                    dl {
                        dt { "Patient (to be filled in by hand)" } dd.blank {}
                        dt { "Erasure" } dd { code { (summary.id) } }
                        dt { "Identifiers covered" } dd { (summary.identifiers) }
                        dt { "Request accepted" } dd { (moment(&summary.accepted_at)) }
                        dt { "Out of all predictions" @if let Some(text) = of_whom { (text) } } dd { (moment(&summary.fenced_at)) }
                        @if not_found.is_none() {
                            dt { "Records deleted" @if let Some(text) = of_whom { (text) } } dd { (moment(&summary.purged_at)) }
                        }
                        dt { "Complete" } dd { (moment(&summary.completed_at)) }
                        dt { "Held by" @if summary.recovered { ", as far as is still known" } }
                        dd {
                            @if holders.is_empty() { "no hospital" }
                            @else { (named(&holders.join(", "))) }
                        }
                    }
                    @if !notes.is_empty() {
                        h2 { "From the issuer's files, and not part of the proof" }
                        dl { @for (label, text) in notes { dt { (label) } dd { (text) } } }
                    }
                    (checkpoints(&holdings, hospitals))
                    @for (heading, points) in explanation.sections() {
                        h2 { (heading) }
                        ul { @for point in points { li { (named(point)) } } }
                    }
                    footer {
                        "Paper proves nothing by itself. Keep the certificate's JSON file, which \
                         anyone can check offline with "
                        code { "tamsin verify FILE --trust trust.json" } "."
                    }
                }
            }
        };
        page.into_string()
    }
}

/// Nothing if no holder listed any.
fn checkpoints(holdings: &[Holding], hospitals: &Hospitals) -> Markup {
    let mut retirements: Vec<_> = holdings
        .iter()
        .filter_map(|holding| holding.proof)
        .flat_map(|holder| {
            let retirements = holder.all_retirements().into_iter();
            retirements.map(|retirement| (holder.site, retirement))
        })
        .collect();
    // Two identifiers that one hospital purged together share their list.
    retirements.dedup();
    html! {
        @if !retirements.is_empty() {
            h2 { "Checkpoints" }
            table {
                tr {
                    th { "Hospital" }
                    th { "Model spec" }
                    th { "Shard" }
                    th { "Deleted" }
                    th { "In their place" }
                }
                @for (site, retirement) in retirements {
                    tr {
                        td { (with_names(&site.to_string(), hospitals)) }
                        td { (format!("{:?}", retirement.spec)) }
                        td { (retirement.shard) }
                        td { (chain(&retirement.retired)) }
                        td { (chain(&retirement.replacements)) }
                    }
                }
            }
        }
    }
}

/// Writes each `site-2` in `text` as `St Mary's (site-2)`. The code stays, since the proof has only that.
fn with_names(text: &str, hospitals: &Hospitals) -> String {
    let is_separator = |c: char| !c.is_alphanumeric() && c != '-';
    let named = |piece: &str| {
        let word = piece.trim_end_matches(is_separator);
        let site = word
            .parse()
            .ok()
            .filter(|site: &SiteId| site.to_string() == word);
        match site.and_then(|site| hospitals.get(&site)) {
            Some(name) => format!("{name} ({word}){}", &piece[word.len()..]),
            None => piece.to_owned(),
        }
    };
    text.split_inclusive(is_separator).map(named).collect()
}

fn moment(rfc3339: &str) -> Markup {
    html! { time datetime=(rfc3339) { (rfc3339.replace('T', " ").replace('Z', " UTC")) } }
}

/// The last checkpoint stands for its chain.
fn chain(heads: &[ShardHead]) -> Markup {
    html! {
        (heads.len())
        @if let Some(last) = heads.last() {
            ", ending in " code { (last.checkpoint.to_string()[..16]) "…" }
        }
    }
}
