//! What a valid document means, in plain words.

use std::fmt;

use serde::Serialize;
use tamsin_protocol::{Pseudonym, SiteId};

/// What was checked, and what could not be.
#[derive(Clone, Debug, PartialEq, Eq, Serialize)]
pub struct Explanation {
    /// The erasure that a certificate is about.
    #[serde(skip)]
    pub erasure: Option<Pseudonym>,
    /// The conclusion.
    pub verdict: String,
    /// What signatures and proofs show.
    pub checked: Vec<String>,
    /// What rests on somebody's word.
    pub trusted: Vec<String>,
    /// Hospitals for which the hub speaks, because they did not confirm their own rosters.
    pub silent: Vec<String>,
    /// Those of them that are still members. A removed hospital may never answer again.
    #[serde(skip)]
    pub silent_members: Vec<String>,
    /// Whether the ledger has lost part of the story.
    pub recovered: bool,
    /// Whether an identifier that is linked to the erased person is not erased yet.
    pub identifiers_remain: bool,
    /// Whether a holder that turned up after the completion has yet to finish erasing.
    pub addenda_open: bool,
    /// Hospitals that had lost records or held unexplained ones, and could not say whose.
    pub unsure_sites: Vec<String>,
    /// Whether the time of completion is the issuer's word, as in certificates of earlier releases.
    pub completion_on_trust: bool,
    /// Whether an audit of every shard could not judge the contribution, or the checkpoints kept.
    pub checks_skipped: bool,
    /// Whether an audit left the retraining of the members to the audited site's own worker.
    pub members_on_trust: bool,
    /// False for a genuine report of an audit that failed.
    pub favourable: bool,
}

impl Explanation {
    /// Why a valid document still does not show that the work is done, if it does not.
    pub fn shortfall(&self) -> Option<String> {
        let unsure = format!(
            "{} had lost records, held unexplained ones or never gave its roster, and could not say \
             whether this patient's were among them",
            self.unsure_sites.join(", ")
        );
        let silent = format!(
            "{} did not confirm whom they held, so a holder may be missing; fetch the certificate \
             again once they are back",
            self.silent_members.join(", ")
        );
        let reasons = [
            (
                self.identifiers_remain,
                "an identifier that is linked to this person is not erased yet",
            ),
            (
                self.addenda_open,
                "a hospital that turned out to hold this patient has not finished erasing them",
            ),
            (!self.unsure_sites.is_empty(), &unsure),
            (!self.silent_members.is_empty(), &silent),
            (
                self.checks_skipped,
                "the audit could not make every check; audit again when the site is at rest",
            ),
            (
                self.members_on_trust,
                "the site's own worker retrained the members; audit again with --worker",
            ),
        ];
        reasons
            .into_iter()
            .find_map(|(holds, reason)| holds.then(|| reason.into()))
    }

    pub(crate) fn sections(&self) -> [(&str, &[String]); 2] {
        [
            ("Checked", &self.checked),
            ("Taken on trust", &self.trusted),
        ]
    }
}

impl fmt::Display for Explanation {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        f.write_str(&self.verdict)?;
        for (heading, points) in self.sections() {
            write!(f, "\n\n{heading}:")?;
            points
                .iter()
                .try_for_each(|point| write!(f, "\n  - {point}"))?;
        }
        Ok(())
    }
}

/// "1 shard", "2 shards".
pub(crate) fn counted(count: usize, noun: &str) -> String {
    format!("{count} {noun}{}", if count == 1 { "" } else { "s" })
}

pub(crate) fn names(sites: impl IntoIterator<Item = SiteId>) -> Vec<String> {
    sites.into_iter().map(|site| site.to_string()).collect()
}

/// RFC 3339, as the HTTP interface writes times.
pub(crate) fn timestamp(time_ms: u64) -> String {
    const END_OF_9999_MS: u64 = 253_402_300_799_999;
    let time =
        std::time::UNIX_EPOCH + std::time::Duration::from_millis(time_ms.min(END_OF_9999_MS));
    humantime::format_rfc3339_millis(time).to_string()
}
