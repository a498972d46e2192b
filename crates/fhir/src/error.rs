//! Why an observation cannot be used.

use tamsin_records::Column;

const UNIT_CHARS_MAX: usize = 40;

/// An observation that the model needs and that cannot be read without guessing.
#[derive(Debug, PartialEq, Eq, thiserror::Error)]
pub enum ChartError {
    /// The mapping has no conversion from this unit.
    #[error("{column} came in the unit \"{unit}\", which fhir.toml does not convert")]
    Unit {
        /// Which measurement.
        column: Column,
        /// The start of the unit's text.
        unit: String,
    },
    /// The value has no unit, and the mapping does not say what that means.
    #[error("a value of {0} has no unit")]
    NoUnit(Column),
    /// The mapping says to leave out values in this unit.
    #[error("a value of {0} is in a unit that fhir.toml skips")]
    SkippedUnit(Column),
    /// The value does not fit a 32-bit float.
    #[error("a value of {0} is too large")]
    TooLarge(Column),
    /// The observation cannot be placed in an hour.
    #[error("an observation of {0} has no effective time of day")]
    Untimed(Column),
    /// The time is not written as FHIR requires.
    #[error("the effective time of an observation of {0} has no time zone, or cannot be read")]
    BadTime(Column),
    /// The result is text or a code, or is lacking for no stated reason.
    #[error("a result of {0} is not a quantity")]
    NotQuantity(Column),
    /// The quantity's value is of another type than FHIR allows.
    #[error("a value of {0} is not a number")]
    NotNumber(Column),
    /// The value may not be the patient's own, or may not mean what its code says.
    #[error("a result of {0} has a focus or a modifierExtension, or implicitRules")]
    Qualified(Column),
    /// The status may be one that takes the result back.
    #[error("a result of {0} has a status that FHIR does not define")]
    Status(Column),
    /// The resource's fields are not those of FHIR.
    #[error("a resource is not well-formed FHIR")]
    Malformed,
}

impl ChartError {
    /// Which measurement it is about, if that could be read.
    pub fn column(&self) -> Option<Column> {
        match self {
            Self::Unit { column, .. }
            | Self::NoUnit(column)
            | Self::SkippedUnit(column)
            | Self::BadTime(column)
            | Self::TooLarge(column)
            | Self::Untimed(column)
            | Self::NotQuantity(column)
            | Self::Qualified(column)
            | Self::Status(column)
            | Self::NotNumber(column) => Some(*column),
            Self::Malformed => None,
        }
    }

    /// A unit is free text that ends up on terminals and in Markdown. So a character that no unit
    /// has is shown as a question mark, and a link is broken up.
    pub(crate) fn unit(column: Column, unit: &str) -> Self {
        let is_plain = |c: char| c.is_alphanumeric() || "/[]{}()%*.,^+-_#'°×℃℉ ".contains(c);
        let shown = unit.chars().take(UNIT_CHARS_MAX);
        let shown = String::from_iter(shown.map(|c| if is_plain(c) { c } else { '?' }));
        Self::Unit {
            column,
            unit: shown.replace("](", "] ("),
        }
    }
}
