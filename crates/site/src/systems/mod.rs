//! The identifier systems that one site knows of, and what an id means among them.

pub(crate) mod form;

use std::collections::{BTreeSet, HashMap};

use tamsin_node::{IdScope, SiteConfig};
use tamsin_protocol::SiteId;
use tamsin_protocol::governance::Governance;
use tamsin_protocol::systems::{Declaration, Declarations, Form, Meaning, SHARED, is_built_in};
use tamsin_records::{NotAnId, PatientId};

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
    #[error(
        "the id begins or ends with a space or an invisible character, and no hospital is known to \
         hold it so"
    )]
    Padded,
    #[error("{0}; no hospital is known to hold an id that is written so")]
    NotAnId(NotAnId),
    #[error("an id of the system {system} must {rule}")]
    Form { system: String, rule: String },
    #[error(
        "the name {0} was given two meanings while the ledger was lost; `tamsin systems list` \
         shows the other names of the system that you mean"
    )]
    Ambiguous(String),
}

/// An id, with its system under the permanent name, which is the one that is hashed.
#[derive(Clone, Copy, PartialEq, Eq, Hash)]
pub(crate) struct Identifier<'a> {
    pub(crate) system: &'a str,
    pub(crate) value: &'a str,
}

/// The identifier systems of a federation, as one site sees them.
///
/// The ledger and pseudonyms know a newcomer's system by a permanent name, and people know it as
/// `site-N`. Public methods give the names that people know.
pub struct Systems {
    scope: IdScope,
    /// This site, once it has verified its own admission.
    site: Option<SiteId>,
    /// Unknown to a newcomer with local ids, until it has verified its own admission.
    bare: Option<String>,
    /// The system of each hospital that was ever admitted, by its `site-N`, in order.
    hospitals: Vec<(String, String)>,
    declarations: Declarations,
    /// The systems that each name may mean: one, unless two histories disagree.
    names: HashMap<String, BTreeSet<String>>,
    /// None while a system is undeclared, and two or more only if two histories disagree.
    forms: HashMap<String, Vec<Checker>>,
}

impl Systems {
    /// As they follow from what the site has verified, and from the declarations that came with it.
    pub(crate) fn of(
        config: &SiteConfig,
        governance: &Governance,
        declarations: Declarations,
    ) -> Self {
        let key = config.signing_key.verifying_key();
        let site = governance.membership().site_of(key.as_bytes());
        Self::new(config.trust.terms.ids, site, governance, declarations)
    }

    fn new(
        scope: IdScope,
        site: Option<SiteId>,
        governance: &Governance,
        declarations: Declarations,
    ) -> Self {
        let sites = governance.membership().all();
        let hospitals: Vec<(String, String)> = sites
            .filter_map(|(site, _)| Some((site.to_string(), governance.own_system(site)?)))
            .collect();
        let mut systems = Self {
            scope,
            site,
            bare: match scope {
                IdScope::Shared => Some(SHARED.into()),
                IdScope::Local => site.and_then(|site| governance.own_system(site)),
            },
            hospitals: hospitals.clone(),
            declarations: declarations.clone(),
            names: HashMap::new(),
            forms: HashMap::new(),
        };
        systems.add_name(SHARED, SHARED);
        for (number, system) in &hospitals {
            systems.add_name(number, system);
            systems.add_name(system, system);
        }
        for (declaration, _) in declarations.iter() {
            let name = &declaration.name;
            match &declaration.meaning {
                Meaning::SameAs(system) => systems.add_name(name, system),
                Meaning::Shared(_) => {}
                Meaning::Unconfirmed(_) => {
                    let forms = systems.forms.entry(name.clone()).or_default();
                    forms.push(Checker::new(Form::default()));
                    systems.add_name(name, name);
                }
                Meaning::System(form) => {
                    let forms = systems.forms.entry(name.clone()).or_default();
                    forms.push(Checker::new(form.clone()));
                    systems.add_name(name, name);
                }
            }
        }
        systems
    }

    fn add_name(&mut self, name: &str, system: &str) {
        if !self.rules_out(system) {
            let meanings = self.names.entry(name.into()).or_default();
            meanings.insert(system.into());
        }
    }

    /// The system that a bare id is in, at this site, once it knows.
    pub fn bare(&self) -> Option<&str> {
        self.bare.as_deref().map(|system| self.label(system))
    }

    /// The built-in systems that have been neither declared nor used.
    pub fn undeclared(&self) -> Vec<String> {
        let own = self.hospitals.iter().map(|(_, system)| system.as_str());
        let mut seen = BTreeSet::new();
        let built_in = [SHARED].into_iter().chain(own);
        built_in
            .filter(|system| !self.rules_out(system) && !self.forms.contains_key(*system))
            .filter(|system| seen.insert(*system))
            .map(|system| self.label(system).into())
            .collect()
    }

    /// Those of them to which any of `ids` belongs.
    pub fn undeclared_among(&self, ids: &[PatientId]) -> Vec<String> {
        let systems = ids.iter().filter_map(|id| self.key(id).0);
        let used: BTreeSet<&str> = systems.map(|system| self.label(system)).collect();
        let mut undeclared = self.undeclared();
        undeclared.retain(|name| used.contains(name.as_str()));
        undeclared
    }

    /// The names that another hospital has declared, and may use for numbers of its own. Another name
    /// for `shared`, or for a system such as `national`, was declared for every hospital.
    pub fn foreign(&self) -> BTreeSet<&str> {
        let is_ours = |by| self.site.is_some_and(|own| self.is_same_hospital(own, by));
        let is_for_all = |meaning: &Meaning| match meaning {
            Meaning::SameAs(system) => {
                system == SHARED || !(is_built_in(system) || system.contains(':'))
            }
            Meaning::System(_) | Meaning::Unconfirmed(_) => false,
            Meaning::Shared(_) => true,
        };
        // A system stays with the hospital that first declared it, whoever confirms it.
        let is_confirmation = |declared: &Declaration| {
            matches!(declared.meaning, Meaning::System(_))
                && self.declarations.began_unconfirmed(&declared.name)
        };
        let declarations = self
            .declarations
            .iter()
            .filter(|(declared, _)| !is_confirmation(declared));
        declarations
            .filter(|&(declared, by)| !is_ours(by) && !is_for_all(&declared.meaning))
            .map(|(declared, _)| declared.name.as_str())
            .filter(|name| !is_built_in(name))
            .collect()
    }

    /// What has been declared, in order of name. A successor's `site-N` is listed as another name
    /// for its predecessor's system, and a number that two hospitals have had is listed twice.
    pub fn declared(&self) -> BTreeSet<Declaration> {
        let alias = |name: &str, system: &str| Declaration {
            name: name.into(),
            meaning: Meaning::SameAs(self.label(system).into()),
        };
        let declared = self
            .declarations
            .iter()
            .filter(|(known, _)| match known.meaning {
                Meaning::Unconfirmed(_) => self.declarations.joins_nobody(&known.name),
                Meaning::Shared(_) => false,
                Meaning::System(_) | Meaning::SameAs(_) => true,
            })
            .map(|(declaration, _)| match &declaration.meaning {
                Meaning::SameAs(system) => alias(&declaration.name, system),
                _ => Declaration {
                    name: self.label(&declaration.name).into(),
                    ..declaration.clone()
                },
            });
        let numbers = self.hospitals.iter();
        let numbers = numbers.filter(|(number, system)| self.label(system) != number);
        declared
            .chain(numbers.map(|(number, system)| alias(number, system)))
            .collect()
    }

    /// Each name with each system that it may mean, under the name that people know the system by.
    /// A name that two histories gave different meanings comes twice.
    pub fn meanings(&self) -> impl Iterator<Item = (&str, &str)> {
        self.names.iter().flat_map(move |(name, systems)| {
            let labels = systems.iter().map(|system| self.label(system));
            labels.map(|label| (name.as_str(), label))
        })
    }

    /// The system of `id`, and the hospital that numbers its patients in that system now, if any.
    pub fn owner(&self, id: &PatientId) -> Option<(&str, Option<SiteId>)> {
        let system = self.system_of(id).ok()?;
        let last = self.hospitals.iter().rfind(|(_, own)| own == system);
        let hospital = last.and_then(|(number, _)| number.parse().ok());
        Some((self.label(system), hospital))
    }

    /// Whether `id` is in another hospital's own system, or in one that such a hospital has declared.
    pub fn is_foreign(&self, id: &PatientId) -> bool {
        let is_ours = |site| {
            self.site
                .is_some_and(|own| self.is_same_hospital(own, site))
        };
        self.owner(id)
            .is_none_or(|(system, hospital)| match hospital {
                Some(hospital) => !is_ours(hospital),
                None => {
                    let mut declarations = self.declarations.iter();
                    system != SHARED
                        && !declarations
                            .any(|(declared, by)| declared.name == system && is_ours(by))
                }
            })
    }

    /// Whether `id` is in a system in which another hospital numbers its own patients: that hospital's
    /// `site-N`, or a URI that it has declared and that is neither [shared](Declarations::is_shared) nor has a plain name.
    pub fn is_of_another_hospital(&self, id: &PatientId) -> bool {
        self.is_of_one_hospital(id) && self.is_foreign(id)
    }

    /// Whether `id` is one by which this hospital numbers its own patients.
    pub(crate) fn is_of_this_hospital(&self, id: &PatientId) -> bool {
        self.is_of_one_hospital(id) && !self.is_foreign(id)
    }

    fn is_of_one_hospital(&self, id: &PatientId) -> bool {
        let has_plain_name = |system: &str| {
            let mut meanings = self.meanings();
            !system.contains(':')
                || meanings.any(|(name, meant)| meant == system && !name.contains(':'))
        };
        self.owner(id).is_some_and(|(system, hospital)| {
            hospital.is_some() || !has_plain_name(system) && !self.declarations.is_shared(system)
        })
    }

    /// Whether `id` is in a system in which each value is one person's.
    pub(crate) fn names_person(&self, id: &PatientId) -> bool {
        self.system_of(id)
            .is_ok_and(|system| !self.declarations.joins_nobody(system))
    }

    /// The permanent names of the systems in which hospitals number their own patients.
    pub(crate) fn numberings(&self) -> BTreeSet<&str> {
        let systems = self.hospitals.iter().map(|(_, system)| system.as_str());
        systems.collect()
    }

    /// Whether two sites are one hospital, of which one has succeeded the other.
    pub(crate) fn is_same_hospital(&self, one: SiteId, other: SiteId) -> bool {
        let system_of = |site: SiteId| {
            let (_, system) = self.hospitals.get(usize::from(site.0).checked_sub(1)?)?;
            Some(system)
        };
        one == other || system_of(one).is_some_and(|system| Some(system) == system_of(other))
    }

    /// The permanent name of each system, with the name that people know it by.
    pub(crate) fn labels(&self) -> impl Iterator<Item = (&str, &str)> {
        let systems = self.names.values().flatten();
        systems.map(|system| (system.as_str(), self.label(system)))
    }

    /// The `site-N` of the first hospital to have `system`, unless that number has two meanings.
    fn label<'a>(&'a self, system: &'a str) -> &'a str {
        let first = self.hospitals.iter().find(|(_, own)| own == system);
        let number = first.map(|(number, _)| number.as_str());
        let is_clear = |number: &&str| self.meaning_of(number).is_ok();
        number.filter(is_clear).unwrap_or(system)
    }

    /// The name that the ledger has for `name`. That is `name` itself, unless it is a `site-N`.
    pub(crate) fn permanent_name(&self, name: &str) -> Result<String, Refusal> {
        match self.hospitals.iter().any(|(number, _)| number == name) {
            true => self.meaning_of(name).map(String::from),
            false => Ok(name.into()),
        }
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
        match Checker::broken_rules(forms, value) {
            None => Ok((Identifier { system, value }, !forms.is_empty())),
            Some(rule) => Err(Refusal::Form {
                system: self.label(system).into(),
                rule,
            }),
        }
    }

    fn system_of(&self, id: &PatientId) -> Result<&str, Refusal> {
        match id.split().0 {
            Some(name) => self.meaning_of(name),
            None => self.bare.as_deref().ok_or(Refusal::UnknownSystem),
        }
    }

    fn meaning_of(&self, name: &str) -> Result<&str, Refusal> {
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
    use ed25519_dalek::SigningKey;
    use tamsin_protocol::Digest;
    use tamsin_protocol::systems::Case;

    use super::*;

    /// As site-2 of three sees them.
    fn systems(scope: IdScope, declared: &[(&str, Meaning)]) -> Systems {
        let mut declarations = Declarations::default();
        for (name, meaning) in declared.iter().cloned() {
            let name = name.into();
            declarations.add(&Declaration { name, meaning }, SiteId(1));
        }
        let founders = [1, 2, 3].map(|seed| SigningKey::from_bytes(&[seed; 32]).verifying_key());
        let governance = Governance::new("test", &founders, None, Digest([0; 32]));
        Systems::new(scope, Some(SiteId(2)), &governance, declarations)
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
