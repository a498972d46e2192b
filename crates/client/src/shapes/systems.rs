//! Identifier systems, and the forms of their ids.

use serde::{Deserialize, Serialize};
use tamsin_protocol::systems::{Case, Declaration, Form, Meaning};
use utoipa::ToSchema;

/// What the name of an identifier system means. Give `same_as` or a form, not both.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
#[serde(deny_unknown_fields)]
#[schema(examples(json!({"name": "site-2", "pattern": "B-[0-9]{5}"})))]
pub struct SystemDeclaration {
    /// What stands before the `|` in an id: `shared`, `site-N`, or a new name such as a FHIR
    /// system's URI.
    pub name: String,
    /// The system for which this is only another name.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub same_as: Option<String>,
    /// A regular expression that the whole of every value matches.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub pattern: Option<String>,
    /// `upper` or `lower`: a value has no letter of the other case.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    #[schema(value_type = Option<String>, pattern = "^(upper|lower)$")]
    pub case: Option<Case>,
    /// Leading zeros bring a value to this many characters, and it has no others. 1 forbids them.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    #[schema(minimum = 1, maximum = 128)]
    pub pad_to: Option<u8>,
    /// Several people may share a value, so it joins no two charts. A FHIR load declares new systems
    /// so. Declare the name again without this once you know that each value is one person's.
    #[serde(default, skip_serializing_if = "std::ops::Not::not")]
    pub joins_nobody: bool,
}

/// The systems that a load is about to use.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
#[serde(deny_unknown_fields)]
#[schema(examples(json!({"names": ["site-1"]})))]
pub struct SystemNames {
    /// Their names.
    pub names: Vec<String>,
}

impl SystemDeclaration {
    /// As the ledger has it; nothing if it gives more than one of another name, a form and `joins_nobody`.
    pub fn to_ledger(self) -> Option<Declaration> {
        let form = Form {
            pattern: self.pattern,
            case: self.case,
            pad_to: self.pad_to,
        };
        let meaning = match self.same_as {
            // The site fills in the tag.
            None if self.joins_nobody && form == Form::default() => {
                Meaning::Unconfirmed(Default::default())
            }
            _ if self.joins_nobody => return None,
            None => Meaning::System(form),
            Some(system) if form == Form::default() => Meaning::SameAs(system),
            Some(_) => return None,
        };
        let name = self.name;
        Some(Declaration { name, meaning })
    }
}

impl From<Declaration> for SystemDeclaration {
    fn from(Declaration { name, meaning }: Declaration) -> Self {
        let joins_nobody = matches!(meaning, Meaning::Unconfirmed(_));
        let (same_as, form) = match meaning {
            Meaning::Unconfirmed(_) | Meaning::Shared(_) => (None, Form::default()),
            Meaning::System(form) => (None, form),
            Meaning::SameAs(system) => (Some(system), Form::default()),
        };
        Self {
            name,
            same_as,
            pattern: form.pattern,
            case: form.case,
            pad_to: form.pad_to,
            joins_nobody,
        }
    }
}

/// The identifier systems of the federation.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
pub struct Systems {
    /// The system that a bare id is in at this site: `shared`, or the site's own.
    pub bare: String,
    /// What is in the ledger, in order of name. Only `joins_nobody` ever changes.
    pub declared: Vec<SystemDeclaration>,
    /// The built-in systems that have been neither declared nor used. They take any id.
    pub undeclared: Vec<String>,
    /// The names that another hospital has declared, and may use for numbers of its own. A FHIR
    /// import here takes them only if it is told what they mean.
    pub foreign: Vec<String>,
}

impl Systems {
    /// Whether an id may name this system.
    pub fn knows(&self, name: &str) -> bool {
        let declared = self.declared.iter().map(|system| &system.name);
        declared.chain(&self.undeclared).any(|known| known == name)
    }
}
