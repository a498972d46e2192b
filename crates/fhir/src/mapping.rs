//! The file of codes and unit conversions that a hospital can edit.
//!
//! [`Mapping::rule_for`] and [`Rule::convert`] take plain codes, numbers and units, so that a feed
//! in any format can use them.

use std::collections::{BTreeMap, HashMap};
use std::io;
use std::path::{Path, PathBuf};
use std::sync::LazyLock;

use serde::Deserialize;
use tamsin_records::{Column, Columns, MEASUREMENTS};

use crate::error::ChartError;
use crate::observation::{Observation, Quantity, Value};
use crate::pressure::{is_other_pressure, is_venous_gas};
use crate::resources::{Concept, LOINC, Lenient, code_system};
use crate::text::open_text;
use crate::units::plain_spelling;

/// The mapping's name in a site's folder.
const MAPPING_FILE: &str = "fhir.toml";

/// The text of the mapping that is used where a hospital has none of its own.
pub const DEFAULT_MAPPING: &str = include_str!("../fhir.toml");

const FORMAT: u32 = 1;

/// The measurement that each LOINC code may be. The shipped mapping's own codes are among them,
/// since a hospital's copy of it may be older.
static RELATED_CODES: LazyLock<HashMap<String, Column>> = LazyLock::new(|| {
    const TESTED: &str = "the shipped files are parsed by this crate's tests";
    let related: BTreeMap<String, Vec<String>> =
        toml::from_str(include_str!("../related-codes.toml")).expect(TESTED);
    let shipped = toml::from_str::<File>(DEFAULT_MAPPING)
        .expect(TESTED)
        .measurement;
    let shipped = shipped.into_iter().map(|entry| (entry.column, entry.loinc));
    let mut columns = HashMap::new();
    for (name, codes) in shipped.chain(related) {
        let column = Columns::default().named(&name).expect(TESTED);
        columns.extend(codes.into_iter().map(|code| (code, column)));
    }
    columns
});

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
    #[error(
        "the FHIR mapping names the unknown column `{0}`; write it exactly as `GET /v1/columns` lists it, such as `HR`"
    )]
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
#[serde(deny_unknown_fields)]
struct File {
    #[serde(rename = "format")]
    _format: u32,
    #[serde(default)]
    ignore: Vec<String>,
    #[serde(default)]
    intensive_care: Vec<String>,
    #[serde(default)]
    server_addresses: Vec<String>,
    measurement: Vec<Entry>,
}

#[derive(Deserialize)]
#[serde(deny_unknown_fields)]
struct Entry {
    column: String,
    #[serde(default)]
    loinc: Vec<String>,
    #[serde(default)]
    codes: Vec<String>,
    category: Option<String>,
    units: HashMap<String, Conversion>,
}

#[derive(Clone, Copy, PartialEq, Deserialize)]
#[serde(
    untagged,
    deny_unknown_fields,
    expecting = "a unit needs a factor, { add = a, times = t } or \"skip\""
)]
enum Conversion {
    Factor(f64),
    Affine { add: f64, times: f64 },
    Word(Word),
}

#[derive(Clone, Copy, PartialEq, Deserialize)]
#[serde(rename_all = "lowercase")]
enum Word {
    Skip,
}

/// How the values under some codes become one column.
pub struct Rule {
    /// Always a measurement.
    pub column: Column,
    category: Option<String>,
    units: HashMap<String, Conversion>,
    /// The same by their plain spellings. `None` where two units that convert differently have one.
    spellings: HashMap<String, Option<Conversion>>,
}

/// Which codes are which columns, how their units convert, and what else a hospital has said of
/// its own server.
pub struct Mapping {
    rules: Vec<Rule>,
    /// By system and code, the indexes of its rules. A code that is to be ignored has none.
    rules_of_code: HashMap<String, HashMap<String, Vec<usize>>>,
    /// The names of intensive care units, and references to them.
    pub(crate) intensive_care: Vec<String>,
    pub(crate) server_addresses: Vec<String>,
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
        let text = open_text(path).and_then(io::read_to_string);
        Self::parse(
            &text.map_err(|error| MappingError::Read(path.into(), error))?,
            columns,
        )
    }

    /// Reads a mapping from its text.
    pub fn parse(text: &str, columns: &Columns) -> Result<Self, MappingError> {
        let Header { format } = toml::from_str(text)?;
        if format != FORMAT {
            return Err(MappingError::Format(format));
        }
        let file: File = toml::from_str(text)?;
        let mut mapping = Self {
            rules: Vec::new(),
            rules_of_code: HashMap::new(),
            intensive_care: file.intensive_care,
            server_addresses: file.server_addresses,
        };
        for Entry {
            column,
            loinc,
            codes,
            category,
            units,
        } in file.measurement
        {
            let measurement = columns
                .named(&column)
                .filter(|named| named.index().is_some());
            let column = measurement.ok_or(MappingError::Column(column))?;
            for code in loinc.into_iter().chain(codes) {
                let earlier = rules_under(&mut mapping.rules_of_code, &code);
                let hides_this = |rule: &Rule| rule.category.is_none() || rule.category == category;
                if earlier
                    .iter()
                    .any(|&rule| mapping.rules.get(rule).is_none_or(hides_this))
                {
                    return Err(MappingError::Repeated(code));
                }
                earlier.push(mapping.rules.len());
            }
            mapping.rules.push(Rule::new(column, category, units));
        }
        for code in &file.ignore {
            rules_under(&mut mapping.rules_of_code, code);
        }
        Ok(mapping)
    }

    /// The first rule for any of one value's `codes`, each after its system. `None` if the mapping
    /// has no use for them.
    pub fn rule_for<'a>(
        &self,
        codes: impl Iterator<Item = (&'a str, &'a str)>,
        has_category: impl Fn(&str) -> bool,
    ) -> Option<&Rule> {
        let listed = codes.filter_map(|code| self.listed(code)).flatten();
        let applies = |rule: &Rule| rule.category.as_deref().is_none_or(&has_category);
        // A federation's further column is more exact than the standard one whose code comes with it.
        let order = |&&rule: &&usize| {
            (
                !matches!(self.rules[rule].column, Column::Further(..)),
                rule,
            )
        };
        let first = listed
            .filter(|&&rule| applies(&self.rules[rule]))
            .min_by_key(order);
        first.map(|&rule| &self.rules[rule])
    }

    fn listed(&self, (system, code): (&str, &str)) -> Option<&Vec<usize>> {
        self.rules_of_code.get(code_system(system))?.get(code)
    }

    /// The rule for the code of an observation, or of one of its components. There is none if the
    /// value has a general code that is listed, but also says that it is something else.
    pub(crate) fn rule(&self, observation: &Observation, code: &Concept) -> Option<&Rule> {
        let has_category = |name: &str| observation.has_category(name);
        let rule = self.rule_for(code.codes(), has_category)?;
        let is_foreign = |code| match self.listed((LOINC, code)) {
            Some(rules) => rules.is_empty(),
            None => !RELATED_CODES.contains_key(code),
        };
        let around = std::iter::once(&observation.code).chain(observation.body_site());
        let is_elsewhere = is_other_pressure(rule.column, code, around)
            || is_venous_gas(
                rule.column,
                std::iter::once(code).chain(observation.body_site()),
            );
        if !code.loinc_codes().any(is_foreign) && !is_elsewhere {
            return Some(rule);
        }
        // Only a code that the hospital itself has added to the mapping settles the doubt.
        let is_added =
            |&(system, code): &(&str, &str)| system != LOINC || !RELATED_CODES.contains_key(code);
        self.rule_for(code.codes().filter(is_added), has_category)
    }

    /// Whether the hospital has said that the model has no use for this code.
    pub(crate) fn ignores(&self, code: &Concept) -> bool {
        code.codes()
            .any(|code| self.listed(code).is_some_and(Vec::is_empty))
    }

    /// For a code without a rule: the measurement that it may be, and the LOINC code that says so.
    pub(crate) fn suspects<'a>(&self, code: &'a Concept) -> Option<(Column, &'a str)> {
        let mut codes = code.loinc_codes().filter(|_| !self.ignores(code));
        codes.find_map(|code| Some((*RELATED_CODES.get(code)?, code)))
    }

    /// The values of an observation that must be accounted for: its components', and its own unless
    /// it is a panel. If its own code is a measurement that no component gives, it is no panel.
    pub(crate) fn values<'a>(
        &self,
        observation: &'a Observation,
    ) -> impl Iterator<Item = Value<'a>> {
        let column_of = |value: &Value| Some(self.rule(observation, value.code)?.column);
        let own = observation.own_value();
        let is_group = column_of(&own).is_none() && !observation.has_member.is_empty();
        let gives_it = |component: Value| {
            column_of(&own).is_none_or(|column| column_of(&component) == Some(column))
        };
        let is_panel =
            own.quantity.is_none() && (is_group || observation.components().any(gives_it));
        let own = (!is_panel).then_some(own);
        own.into_iter().chain(observation.components())
    }
}

/// The rules under a code as a mapping writes it: `SYSTEM|CODE`, or a LOINC code alone.
fn rules_under<'a>(
    rules_of_code: &'a mut HashMap<String, HashMap<String, Vec<usize>>>,
    written: &str,
) -> &'a mut Vec<usize> {
    let (system, code) = written.split_once('|').unwrap_or((LOINC, written));
    let codes = rules_of_code
        .entry(code_system(system.trim()).into())
        .or_default();
    codes.entry(code.trim().into()).or_default()
}

impl Rule {
    fn new(column: Column, category: Option<String>, units: HashMap<String, Conversion>) -> Self {
        let mut spellings = HashMap::new();
        for (unit, &conversion) in &units {
            let known = spellings
                .entry(plain_spelling(unit))
                .or_insert(Some(conversion));
            known.take_if(|known| *known != conversion);
        }
        Self {
            column,
            category,
            units,
            spellings,
        }
    }

    /// A FHIR quantity's value in the model's unit.
    pub(crate) fn read(&self, quantity: Option<&Quantity>) -> Result<f32, ChartError> {
        let given = quantity.and_then(|quantity| Some((quantity.value.as_ref()?, quantity.unit())));
        match given.ok_or(ChartError::NotQuantity(self.column))? {
            (Lenient::Read(value), unit) => self.convert(*value, unit),
            (Lenient::Malformed(_), _) => Err(ChartError::NotNumber(self.column)),
        }
    }

    /// The value in the model's unit. An empty `unit` means that none was given.
    pub fn convert(&self, value: f64, unit: &str) -> Result<f32, ChartError> {
        let respelt = || *self.spellings.get(&plain_spelling(unit))?;
        let converted = match self.units.get(unit).copied().or_else(respelt) {
            Some(Conversion::Factor(times)) => value * times,
            Some(Conversion::Affine { add, times }) => (value + add) * times,
            Some(Conversion::Word(Word::Skip)) => return Err(ChartError::SkippedUnit(self.column)),
            None if unit.trim().is_empty() => return Err(ChartError::NoUnit(self.column)),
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
