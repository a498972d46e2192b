//! The file of LOINC codes and unit conversions that a hospital can edit.

use std::collections::HashMap;
use std::path::{Path, PathBuf};
use std::{fs, io};

use serde::Deserialize;
use tamsin_records::{Column, Columns, MEASUREMENTS};

use crate::error::ChartError;
use crate::resources::{Concept, LOINC, Lenient, Observation, Quantity, Value};

/// The mapping's name in a site's folder.
const MAPPING_FILE: &str = "fhir.toml";

/// The text of the mapping that is used where a hospital has none of its own.
pub const DEFAULT_MAPPING: &str = include_str!("../fhir.toml");

const FORMAT: u32 = 1;

/// Why a mapping cannot be used.
#[derive(Debug, thiserror::Error)]
pub enum MappingError {
    /// The file cannot be read.
    #[error("cannot read the FHIR mapping {0}: {1}")]
    Read(PathBuf, io::Error),
    /// The text is not a mapping.
    #[error("the FHIR mapping is malformed: {0}")]
    Syntax(#[from] toml::de::Error),
    /// It was written for another release.
    #[error("the FHIR mapping has format {0}, and this release reads only format {FORMAT}")]
    Format(u32),
    /// It names something that this federation does not measure.
    #[error("the FHIR mapping names the unknown column `{0}`")]
    Column(String),
    /// An entry for a code could never match, because an earlier one always does.
    #[error(
        "the FHIR mapping lists the code {0} twice; give the earlier entry a `category` of its own"
    )]
    Repeated(String),
}

#[derive(Deserialize)]
struct Header {
    format: u32,
}

#[derive(Deserialize)]
struct File {
    measurement: Vec<Entry>,
}

#[derive(Deserialize)]
#[serde(deny_unknown_fields)]
struct Entry {
    column: String,
    loinc: Vec<String>,
    category: Option<String>,
    units: HashMap<String, Conversion>,
}

#[derive(Clone, Copy, Deserialize)]
#[serde(untagged, deny_unknown_fields)]
enum Conversion {
    Factor(f64),
    Affine { add: f64, times: f64 },
}

/// How the values under some codes become one column.
pub(crate) struct Rule {
    pub column: Column,
    category: Option<String>,
    units: HashMap<String, Conversion>,
}

/// Which LOINC codes are which columns, and how their units convert.
pub struct Mapping {
    rules: Vec<Rule>,
    rules_of_code: HashMap<String, Vec<usize>>,
}

impl Default for Mapping {
    fn default() -> Self {
        Self::parse(DEFAULT_MAPPING, &Columns::default())
            .expect("the shipped mapping is parsed by every test of this crate")
    }
}

impl Mapping {
    /// The mapping in a site's folder, or else the one that ships.
    pub fn of_site(folder: &Path, columns: &Columns) -> Result<Self, MappingError> {
        let path = folder.join(MAPPING_FILE);
        if path.exists() {
            Self::read(&path, columns)
        } else {
            Ok(Self::default())
        }
    }

    /// Reads a mapping from a file.
    pub fn read(path: &Path, columns: &Columns) -> Result<Self, MappingError> {
        Self::parse(
            &fs::read_to_string(path).map_err(|error| MappingError::Read(path.into(), error))?,
            columns,
        )
    }

    /// Reads a mapping from its text.
    pub fn parse(text: &str, columns: &Columns) -> Result<Self, MappingError> {
        let Header { format } = toml::from_str(text)?;
        if format != FORMAT {
            return Err(MappingError::Format(format));
        }
        let mut mapping = Self {
            rules: Vec::new(),
            rules_of_code: HashMap::new(),
        };
        for Entry {
            column,
            loinc,
            category,
            units,
        } in toml::from_str::<File>(text)?.measurement
        {
            let measurement = columns.named(&column).filter(|it| it.index().is_some());
            let column = measurement.ok_or(MappingError::Column(column))?;
            for code in loinc {
                let earlier = mapping.rules_of_code.entry(code.clone()).or_default();
                let hides_this = |rule: &Rule| rule.category.is_none() || rule.category == category;
                if earlier
                    .iter()
                    .any(|&rule| mapping.rules.get(rule).is_none_or(hides_this))
                {
                    return Err(MappingError::Repeated(code));
                }
                earlier.push(mapping.rules.len());
            }
            mapping.rules.push(Rule {
                column,
                category,
                units,
            });
        }
        Ok(mapping)
    }

    /// `None` if the model has no use for this code.
    pub(crate) fn rule(&self, observation: &Observation, code: &Concept) -> Option<&Rule> {
        let listed = code
            .codes_in(LOINC)
            .filter_map(|code| self.rules_of_code.get(code))
            .flatten();
        let applies = |rule: &Rule| {
            rule.category
                .as_ref()
                .is_none_or(|name| observation.has_category(name))
        };
        let first = listed.filter(|&&rule| applies(&self.rules[rule])).min();
        first.map(|&rule| &self.rules[rule])
    }

    /// The values of an observation that must be accounted for: its components', and its own unless
    /// it is a panel. If its own code is a measurement that no component gives, it is no panel.
    pub(crate) fn values<'a>(
        &self,
        observation: &'a Observation,
    ) -> impl Iterator<Item = Value<'a>> {
        let column_of = |value: &Value| Some(self.rule(observation, value.code)?.column);
        let own = observation.own_value();
        let is_panel = own.quantity.is_none()
            && observation.components().any(|component| {
                column_of(&own).is_none_or(|column| column_of(&component) == Some(column))
            });
        let own = (!is_panel).then_some(own);
        own.into_iter().chain(observation.components())
    }
}

impl Rule {
    /// The value in the model's unit.
    pub(crate) fn convert(&self, quantity: Option<&Quantity>) -> Result<f32, ChartError> {
        let given = quantity.and_then(|quantity| Some((quantity.value.as_ref()?, quantity.unit())));
        let (value, unit) = given.ok_or(ChartError::NotQuantity(self.column))?;
        let Lenient::Read(value) = value else {
            return Err(ChartError::NotNumber(self.column));
        };
        let converted = match self.units.get(unit) {
            Some(Conversion::Factor(times)) => value * times,
            Some(Conversion::Affine { add, times }) => (value + add) * times,
            None => return Err(ChartError::unit(self.column, unit)),
        } as f32;
        if converted.is_finite() {
            Ok(converted)
        } else {
            Err(ChartError::TooLarge(self.column))
        }
    }
}

pub(crate) fn column_index(name: &str) -> Option<usize> {
    MEASUREMENTS.iter().position(|known| *known == name)
}
