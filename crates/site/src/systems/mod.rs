//! The identifier systems that one site knows of, and what an id means among them.

pub(crate) mod form;

use std::collections::{BTreeSet, HashMap};

use tamsin_node::{IdScope, SiteConfig};
use tamsin_protocol::governance::Record;
use tamsin_protocol::systems::{Declarations, Meaning, SHARED};
use tamsin_protocol::{Configuration, SiteId};
use tamsin_records::PatientId;

use self::form::Checker;

/// Why an id is refused. An unknown system is not quoted, as it may be part of a patient's id.
#[derive(Debug, PartialEq, Eq, thiserror::Error)]
pub(crate) enum Refusal {
    #[error(
        "the id names an unknown identifier system before its first `|`; `tamsin systems list` \
         shows those that are known"
    )]
    UnknownSystem,
    #[error("the id has no value after its `|`")]
    NoValue,
    #[error("an id of the system {system} must {rule}")]
    Form { system: String, rule: String },
    #[error(
        "the name {0} was given two meanings while the ledger was lost; use another name for the \
         system that you mean"
    )]
    Ambiguous(String),
}

/// An id, with its system under the one name that is hashed.
#[derive(Clone, Copy, PartialEq, Eq, Hash)]
pub(crate) struct Identifier<'a> {
    pub(crate) system: &'a str,
    pub(crate) value: &'a str,
}

/// The identifier systems of a federation, as one site sees them.
pub struct Systems {
    scope: IdScope,
    bare: String,
    built_in: Vec<String>,
    declarations: Declarations,
    /// The systems that each name may mean: one, unless two histories disagree.
    names: HashMap<String, BTreeSet<String>>,
    /// None while a system is undeclared, and two or more only if two histories disagree.
    forms: HashMap<String, Vec<Checker>>,
}

impl Systems {
    pub(crate) fn of(config: &SiteConfig, configuration: Option<&Configuration>) -> Self {
        let records = configuration.iter().flat_map(|known| &known.records);
        let joined = records
            .filter(|it| matches!(it, Record::Admission(_)))
            .count();
        // A newcomer knows its own number before it has heard of any admission.
        let sites = ((config.trust.sites.len() + joined) as u16).max(config.id.0);
        let declarations = configuration.map(|known| known.systems.clone());
        let scope = config.trust.terms.ids;
        Self::new(scope, config.id, sites, declarations.unwrap_or_default())
    }

    fn new(scope: IdScope, site: SiteId, sites: u16, declarations: Declarations) -> Self {
        let shared = (scope == IdScope::Shared).then(|| SHARED.to_owned());
        let own = (1..=sites).map(|number| SiteId(number).to_string());
        let built_in: Vec<String> = shared.iter().cloned().chain(own).collect();
        let itself = |name: &String| (name.clone(), BTreeSet::from([name.clone()]));
        let mut systems = Self {
            scope,
            bare: shared.unwrap_or_else(|| site.to_string()),
            names: built_in.iter().map(itself).collect(),
            forms: HashMap::new(),
            built_in,
            declarations: declarations.clone(),
        };
        for (declaration, _) in declarations.iter() {
            let name = &declaration.name;
            let system = match &declaration.meaning {
                Meaning::SameAs(system) => system,
                Meaning::System(form) => {
                    let forms = systems.forms.entry(name.clone()).or_default();
                    forms.push(Checker::new(form.clone()));
                    name
                }
            };
            if !systems.rules_out(system) {
                let meanings = systems.names.entry(name.clone()).or_default();
                meanings.insert(system.clone());
            }
        }
        systems
    }

    /// The system that a bare id is in, at this site.
    pub fn bare(&self) -> &str {
        &self.bare
    }

    /// The systems that exist without being declared.
    pub fn built_in(&self) -> &[String] {
        &self.built_in
    }

    /// What has been declared.
    pub fn declarations(&self) -> &Declarations {
        &self.declarations
    }

    /// A key that is equal for two spellings of one identifier. It refuses nothing.
    pub fn key(&self, id: &PatientId) -> (Option<&str>, String) {
        match self.system_of(id) {
            Ok(system) => (Some(system), id.split().1.into()),
            Err(_) => (None, id.expose().into()),
        }
    }

    /// Whether the founding terms forbid this system, whatever is declared.
    pub(crate) fn rules_out(&self, system: &str) -> bool {
        self.scope == IdScope::Local && system == SHARED
    }

    /// What `id` names, and whether its system's form is fixed yet.
    pub(crate) fn check<'a>(
        &'a self,
        id: &'a PatientId,
    ) -> Result<(Identifier<'a>, bool), Refusal> {
        let (system, value) = (self.system_of(id)?, id.split().1);
        if value.is_empty() {
            return Err(Refusal::NoValue);
        }
        let forms = self.forms.get(system).map_or(&[][..], Vec::as_slice);
        // Patients may be held under any of the forms, and each must stay erasable.
        let broken: Option<Vec<_>> = forms.iter().map(|form| form.broken_rule(value)).collect();
        match broken.filter(|rules| !rules.is_empty()) {
            None => Ok((Identifier { system, value }, !forms.is_empty())),
            Some(rules) => Err(Refusal::Form {
                system: system.into(),
                rule: rules.join(", or "),
            }),
        }
    }

    fn system_of(&self, id: &PatientId) -> Result<&str, Refusal> {
        let Some(name) = id.split().0 else {
            return Ok(&self.bare);
        };
        let mut meanings = self.names.get(name).into_iter().flatten();
        match (meanings.next(), meanings.next()) {
            (None, _) => Err(Refusal::UnknownSystem),
            (Some(system), None) => Ok(system),
            (Some(_), Some(_)) => Err(Refusal::Ambiguous(name.into())),
        }
    }
}

#[cfg(test)]
mod tests {
    use tamsin_protocol::systems::{Case, Declaration, Form};

    use super::*;

    /// As site-2 of three sees them.
    fn systems(scope: IdScope, declared: &[(&str, Meaning)]) -> Systems {
        let mut declarations = Declarations::default();
        for (name, meaning) in declared.iter().cloned() {
            let name = name.into();
            declarations.add(&Declaration { name, meaning }, SiteId(1));
        }
        Systems::new(scope, SiteId(2), 3, declarations)
    }

    fn meaning(systems: &Systems, id: &str) -> Result<String, Refusal> {
        let id = PatientId::new(id).unwrap();
        let (Identifier { system, value }, _) = systems.check(&id)?;
        Ok(format!("{value} in {system}"))
    }

    fn cased(case: Case) -> Meaning {
        Meaning::System(Form {
            case: Some(case),
            ..Form::default()
        })
    }

    #[test]
    fn a_bare_id_is_everyones_or_this_hospitals() {
        let shared = systems(IdScope::Shared, &[]);
        assert_eq!(meaning(&shared, "7").unwrap(), "7 in shared");
        assert_eq!(meaning(&shared, "shared|a|b").unwrap(), "a|b in shared");
        assert_eq!(meaning(&shared, "site-3|7").unwrap(), "7 in site-3");

        let local = systems(IdScope::Local, &[(SHARED, cased(Case::Lower))]);
        assert_eq!(meaning(&local, "7").unwrap(), "7 in site-2");
        assert_eq!(meaning(&local, "site-1|"), Err(Refusal::NoValue));
        for unknown in ["shared|7", "site-4|7", "site-02|7", "Site-2|7", "|7"] {
            assert_eq!(meaning(&local, unknown), Err(Refusal::UnknownSystem));
        }
    }

    #[test]
    fn whoever_was_loaded_in_either_of_two_histories_can_be_named() {
        let declared = [
            ("site-2", cased(Case::Lower)),
            ("site-2", cased(Case::Upper)),
            ("mrn", cased(Case::Upper)),
            ("mrn", Meaning::SameAs("site-1".into())),
            ("old-mrn", Meaning::SameAs("mrn".into())),
        ];
        let both = systems(IdScope::Local, &declared);
        assert!(meaning(&both, "ab").is_ok() && meaning(&both, "AB").is_ok());
        assert!(matches!(meaning(&both, "Ab"), Err(Refusal::Form { .. })));
        let ambiguous = Refusal::Ambiguous("mrn".into());
        assert_eq!(meaning(&both, "mrn|A"), Err(ambiguous));
        assert_eq!(meaning(&both, "old-mrn|A").unwrap(), "A in mrn");
    }
}
