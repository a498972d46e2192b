//! Why an observation cannot be used.

use tamsin_records::Column;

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
    /// The value does not fit a 32-bit float.
    #[error("a value of {0} is too large")]
    TooLarge(Column),
    /// The observation cannot be placed in an hour.
    #[error("an observation of {0} has no effective time of day with a time zone")]
    Untimed(Column),
    /// The result is text or a code, or is lacking for no stated reason.
    #[error("a result of {0} is not a quantity")]
    NotQuantity(Column),
    /// The quantity's value is of another type than FHIR allows.
    #[error("a value of {0} is not a number")]
    NotNumber(Column),
    /// The value may not be the patient's own, or may not mean what its code says.
    #[error("a result of {0} has a focus or a modifierExtension")]
    Qualified(Column),
    /// The resource's fields are not those of FHIR.
    #[error("a resource is not well-formed FHIR")]
    Malformed,
}

impl ChartError {
    /// Which measurement it is about, if that could be read.
    pub fn column(&self) -> Option<Column> {
        match self {
            Self::Unit { column, .. }
            | Self::TooLarge(column)
            | Self::Untimed(column)
            | Self::NotQuantity(column)
            | Self::Qualified(column)
            | Self::NotNumber(column) => Some(*column),
            Self::Malformed => None,
        }
    }

    /// A unit is free text that ends up on screens, so only what a UCUM code can hold is kept of
    /// it.
    pub(crate) fn unit(column: Column, unit: &str) -> Self {
        let plain = |c: &char| c.is_ascii_alphabetic() || "/[]{}%*. 01".contains(*c);
        Self::Unit {
            column,
            unit: unit.chars().filter(plain).take(20).collect(),
        }
    }
}
