//! Whether a server's OperationOutcome says that results are missing.
//!
//! An issue counts as a loss unless it is known to be harmless.

use serde::Deserialize;

use crate::resources::{Concept, Lenient};

/// Types of issue that mean missing results, however low their severity is.
const LOSSES: [&str; 6] = [
    "incomplete",
    "suppressed",
    "too-costly",
    "too-long",
    "timeout",
    "throttled",
];
/// Types of warning that lose nothing: a notice, a parameter that was ignored, and no match.
const HARMLESS_WARNINGS: [&str; 3] = ["informational", "not-supported", "not-found"];
/// Each installation of Epic has its own system of codes below this one.
const EPIC_SYSTEMS: &str = "urn:oid:1.2.840.114350.";
/// Epic's notices that a search found nothing, and that it shows only what the user may see.
const EPIC_NOTICES: [&str; 2] = ["4101", "4119"];
const EPIC_NOTICE_TEXT: &str = "information available to the authorized user";

/// A FHIR OperationOutcome.
#[derive(Deserialize)]
pub struct Outcome {
    issue: Option<Lenient<Vec<Issue>>>,
}

#[derive(Deserialize)]
struct Issue {
    #[serde(default)]
    severity: String,
    #[serde(default)]
    code: String,
    #[serde(default)]
    details: Concept,
    #[serde(default)]
    diagnostics: String,
}

impl Outcome {
    /// Whether vital signs or laboratory results may be missing from what it came with.
    pub(crate) fn reports_loss(&self) -> bool {
        match &self.issue {
            Some(Lenient::Read(issues)) if !issues.is_empty() => {
                !issues.iter().all(Issue::is_harmless)
            }
            _ => true,
        }
    }
}

impl Issue {
    fn is_harmless(&self) -> bool {
        match (self.severity.as_str(), self.code.as_str()) {
            ("information" | "success", code) if !LOSSES.contains(&code) => true,
            ("information" | "warning", code) => {
                HARMLESS_WARNINGS.contains(&code)
                    || self.is_standing_notice()
                    || self.withholds_other_data()
            }
            _ => false,
        }
    }

    fn is_standing_notice(&self) -> bool {
        let is_notice = |(system, code): (&str, &str)| {
            system.starts_with(EPIC_SYSTEMS) && EPIC_NOTICES.contains(&code)
        };
        let mut texts = self.details.texts().chain([self.diagnostics.as_str()]);
        self.details.codes().any(is_notice) || texts.any(|text| text.contains(EPIC_NOTICE_TEXT))
    }

    /// Epic names each kind of data that a client may not read, as in "Client not authorized for
    /// Observation - SmartData Elements". An outside record is another hospital's.
    fn withholds_other_data(&self) -> bool {
        let diagnostics = self.diagnostics.to_lowercase();
        let withheld = diagnostics.split_once("not authorized for ");
        let kind = withheld.and_then(|(_, withheld)| withheld.split_once(" - "));
        kind.is_some_and(|(_, kind)| {
            kind.contains("outside record") || !(kind.contains("lab") || kind.contains("vital"))
        })
    }
}
