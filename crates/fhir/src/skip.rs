//! What a load leaves out of an export, and why.

use std::collections::BTreeMap;
use std::fmt;

/// Why a resource or a reading was left out.
#[derive(Clone, Debug, PartialEq, Eq, PartialOrd, Ord)]
#[allow(missing_docs, reason = "each message says it")]
pub enum Skip {
    Unused(String),
    UnlabelledEncounter,
    UnlabelledObservation,
    BeforeAdmission,
    BeforeIntensiveCare,
    AfterStay,
    Postdated,
    OtherEncounter,
    Unreadable(String),
    TimeOfAdmission,
    UnitInDoubt,
    Qualified,
    UnlabelledChange,
    RetractionWithoutId,
    DeletedPatient,
    UncheckedSubject,
    BirthDate,
    Gender,
    Bounds,
    Disputed,
}

impl fmt::Display for Skip {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        f.write_str(match self {
            Self::Unused(kind) => return write!(f, "resources of the type {kind}"),
            Self::Unreadable(reason) => return write!(f, "readings, because {reason}"),
            Self::UnlabelledEncounter => "Encounters that have no label",
            Self::UnlabelledObservation => "observations of encounters that have no label",
            Self::BeforeAdmission => "readings from before their encounter began",
            Self::BeforeIntensiveCare => "readings from before intensive care began",
            Self::AfterStay => {
                "readings from after a labelled stay, such as those on a ward or of a readmission to \
                 intensive care that has no Encounter of its own"
            }
            Self::Postdated => "readings that are dated in the future, or after their export",
            Self::OtherEncounter => {
                "readings from the time of a labelled stay that name another Encounter, which partOf \
                 does not connect with the stay's, or name one by a number or in a form that shows none"
            }
            Self::TimeOfAdmission => {
                "times of admission that are a date alone or have no time zone; those stays' hours \
                 count from their first reading"
            }
            Self::UnitInDoubt => {
                "checks of when intensive care began or ended, since the Encounter's locations do not show it, \
                 so those stays may count hours on other units; export Location too, or list your \
                 units under `intensive_care` in fhir.toml"
            }
            Self::Qualified => "readings with a focus, such as a foetus, or a modifierExtension",
            Self::UnlabelledChange => {
                "retractions and moves out of encounters that have no label or are not in these \
                 exports; if those were loaded, label them and name their exports too"
            }
            Self::RetractionWithoutId => "retractions that have no id, and so take nothing back",
            Self::DeletedPatient => "deletions of Patients; only `tamsin erase` removes a patient",
            Self::BirthDate => "stays' ages, because the Patient's birthDate is a placeholder, follows the admission, or is not written like 1960-01-31",
            Self::Gender => "stays' sexes, because the Patient's gender is none of male, female, other and unknown",
            Self::Bounds => {
                "statuses and times of Encounters, because they are not written as FHIR requires, with a \
                 time zone; stays may therefore have readings from outside them"
            }
            Self::Disputed => {
                "checks of which of two results for one measurement and time came later, because the \
                 times in `issued` lack a zone or cannot be read; the superseded value may be stored"
            }
            Self::UncheckedSubject => {
                "checks of the labels against a subject that names no Patient of these exports"
            }
        })
    }
}

/// How many were left out, by reason.
pub type Skipped = BTreeMap<Skip, u64>;
