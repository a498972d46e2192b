//! Identifier systems, and what hospitals have declared about them.
//!
//! A form only refuses ids; it never rewrites one. A pseudonym therefore depends on nothing that a
//! ledger can lose, and forms from two histories can simply be added up.

use std::collections::BTreeMap;

use serde::{Deserialize, Serialize};

use crate::governance::Governance;
use crate::{SiteId, Tag};

/// The system that bare ids are in, where the hospitals share one numbering.
pub const SHARED: &str = "shared";

const NAME_BYTES_MAX: usize = 128;
const PATTERN_BYTES_MAX: usize = 256;
/// How many names one hospital may add to the built-in ones. Every hello carries them all.
pub const NAMES_A_SITE_MAX: usize = 8;
/// How many [unconfirmed](Meaning::Unconfirmed) systems it may add besides. Large vendors' exports have
/// dozens.
pub const UNCONFIRMED_A_SITE_MAX: usize = 64;

/// What the name of a system means, for good.
#[derive(Clone, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub struct Declaration {
    /// What stands before the `|` in an id.
    pub name: String,
    /// What it means.
    pub meaning: Meaning,
}

/// What a name is declared to be.
#[derive(Clone, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub enum Meaning {
    /// A system in which each value names one person, and has this form.
    System(Form),
    /// Another name for this system, such as the URI by which FHIR knows a hospital's own.
    SameAs(String),
    /// A system that takes any value, and may number families or policies. Its numbers join no two
    /// charts until it is also declared as a [`Self::System`]. Charts name it by this tag.
    Unconfirmed(Tag),
    /// Another hospital uses the system of this name and tag, so it numbers no hospital's own patients. This goes
    /// with another declaration, and is of the fourth vocabulary.
    Shared(Tag),
}

/// What a system's values look like. The default allows any.
#[derive(Clone, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub struct Form {
    /// A regular expression that the whole value matches.
    pub pattern: Option<String>,
    /// The case of its letters.
    pub case: Option<Case>,
    /// Leading zeros bring it to this many characters, and it has no others.
    pub pad_to: Option<u8>,
}

/// The one case in which a system's letters are written.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
#[serde(rename_all = "lowercase")]
#[allow(missing_docs, reason = "the names say it all")]
pub enum Case {
    Upper,
    Lower,
}

/// Whether `name` is `shared`, begins with `site-`, or differs from such a name only in case.
pub fn is_built_in(name: &str) -> bool {
    let lower = name.to_ascii_lowercase();
    lower == SHARED || lower.starts_with("site-")
}

impl Declaration {
    /// What the first use of a built-in system declares. No later form can then refuse an id that
    /// is already held.
    pub fn by_use(name: &str) -> Self {
        Self {
            name: name.into(),
            meaning: Meaning::System(Form::default()),
        }
    }

    /// Whether it merely says that a built-in system is in use, in its default form.
    pub fn is_by_use(&self) -> bool {
        is_built_in(&self.name) && self.meaning == Meaning::System(Form::default())
    }

    fn is_well_named(&self) -> bool {
        let name = &self.name;
        let is_allowed = |byte: u8| byte.is_ascii_graphic() && byte != b'|';
        (1..=NAME_BYTES_MAX).contains(&name.len()) && name.bytes().all(is_allowed)
    }
}

/// Every declaration, with the hospital that made it.
///
/// A name has one, unless two histories of the ledger each gave it another before a recovery
/// joined them.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Declarations(BTreeMap<Declaration, SiteId>);

impl Declarations {
    /// In order of name.
    pub fn iter(&self) -> impl Iterator<Item = (&Declaration, SiteId)> {
        self.0.iter().map(|(declaration, &by)| (declaration, by))
    }

    /// How many declarations there are.
    pub fn count(&self) -> usize {
        self.0.len()
    }

    /// Whether this very declaration has been made.
    pub fn contains(&self, declaration: &Declaration) -> bool {
        self.0.contains_key(declaration)
    }

    /// Adds one that is not here yet, whatever else its name means.
    pub fn add(&mut self, declaration: &Declaration, by: SiteId) {
        self.0.entry(declaration.clone()).or_insert(by);
    }

    fn meanings<'a>(&'a self, name: &'a str) -> impl Iterator<Item = &'a Meaning> {
        // No meaning sorts before a system that takes any value.
        let from_name = self.0.range(Declaration::by_use(name)..);
        from_name.map_while(move |(known, _)| (known.name == name).then_some(&known.meaning))
    }

    /// Whether `name` was first declared as [unconfirmed](Meaning::Unconfirmed), whatever came later.
    pub fn began_unconfirmed(&self, name: &str) -> bool {
        self.meanings(name)
            .any(|meaning| matches!(meaning, Meaning::Unconfirmed(_)))
    }

    /// Whether nobody has said yet that a value of the system `name` names one person.
    pub fn joins_nobody(&self, name: &str) -> bool {
        self.began_unconfirmed(name)
            && !self
                .meanings(name)
                .any(|meaning| matches!(meaning, Meaning::System(_)))
    }

    /// Whether the system with this tag began unconfirmed, and has been declared to name a person.
    pub fn is_confirmed(&self, system: Tag) -> bool {
        let mut all = self.0.keys();
        all.any(|known| {
            known.meaning == Meaning::Unconfirmed(system) && !self.joins_nobody(&known.name)
        })
    }

    /// Whether the system `name` is nobody's own: it was confirmed to name one person everywhere, or another
    /// hospital uses it than the one that declared it.
    pub fn is_shared(&self, name: &str) -> bool {
        self.began_unconfirmed(name) && !self.joins_nobody(name)
            || self
                .meanings(name)
                .any(|meaning| matches!(meaning, Meaning::Shared(_)))
    }

    /// The tags of those systems.
    pub fn shared(&self) -> impl Iterator<Item = Tag> {
        self.0.keys().filter_map(|known| match known.meaning {
            Meaning::Unconfirmed(tag) | Meaning::Shared(tag) if self.is_shared(&known.name) => {
                Some(tag)
            }
            _ => None,
        })
    }

    /// Why `by` may not add `new`. Hospitals' systems go by their permanent names here.
    pub fn objection(
        &self,
        new: &Declaration,
        by: SiteId,
        governance: &Governance,
    ) -> Option<&'static str> {
        let is_system_of = |site, name: &str| governance.own_system(site).as_deref() == Some(name);
        let is_a_hospitals = |name| {
            let mut sites = governance.membership().all();
            sites.any(|(site, _)| is_system_of(site, name))
        };
        let is_anothers = |name| is_a_hospitals(name) && !is_system_of(by, name);
        let is_system = |name| {
            let has_form = |meaning: &Meaning| !matches!(meaning, Meaning::SameAs(_));
            name == SHARED || is_a_hospitals(name) || self.meanings(name).any(has_form)
        };
        let is_unconfirmed = |known: &Declaration| matches!(known.meaning, Meaning::Unconfirmed(_));
        let own = self
            .iter()
            .filter(|&(known, site)| site == by && !is_built_in(&known.name));
        let (unconfirmed, mut added): (Vec<_>, Vec<_>) =
            own.partition(|(known, _)| is_unconfirmed(known));
        added.retain(|(known, _)| {
            !self.began_unconfirmed(&known.name) && !matches!(known.meaning, Meaning::Shared(_))
        });
        Some(match &new.meaning {
            _ if !new.is_well_named() => {
                "a system's name is 1 to 128 ASCII characters without spaces or `|`"
            }
            Meaning::Shared(_) if is_built_in(&new.name) || !is_system(&new.name) => {
                "only a system that a hospital has added can become shared"
            }
            Meaning::Shared(_) if !self.is_shared(&new.name) => return None,
            Meaning::System(form) if *form == Form::default() && self.joins_nobody(&new.name) => {
                return None;
            }
            _ if self.meanings(&new.name).next().is_some() => {
                "that system has been declared otherwise, or has been used, and never changes"
            }
            Meaning::SameAs(_) if is_built_in(&new.name) => {
                "a built-in system cannot be another name for a system; a hospital takes over \
                 another's ids through `tamsin invite --succeeds`"
            }
            _ if is_built_in(&new.name) && !is_system(&new.name) => {
                "there is no such site, and a new name may not look like `shared` or `site-N`"
            }
            // Anyone may name a patient of a hospital that has declared nothing.
            _ if new.is_by_use() => return None,
            _ if is_anothers(&new.name) => "a hospital's own system is declared at that hospital",
            Meaning::Unconfirmed(_) if is_built_in(&new.name) => {
                "an id in a built-in system always names a person"
            }
            Meaning::Unconfirmed(_) if unconfirmed.len() >= UNCONFIRMED_A_SITE_MAX => {
                "a hospital may declare at most 64 systems that join nobody"
            }
            Meaning::Unconfirmed(_) => return None,
            _ if !is_built_in(&new.name) && added.len() >= NAMES_A_SITE_MAX => {
                "a hospital may declare at most 8 names besides its own"
            }
            Meaning::System(form)
                if form.pattern.as_ref().map_or(0, String::len) > PATTERN_BYTES_MAX =>
            {
                "a pattern has at most 256 bytes"
            }
            Meaning::SameAs(system) if is_anothers(system) => {
                "another name for a hospital's own system is declared at that hospital"
            }
            Meaning::SameAs(system) if !is_system(system) => "there is no such system to name",
            _ => return None,
        })
    }
}

#[cfg(test)]
mod tests {
    use ed25519_dalek::SigningKey;

    use super::*;
    use crate::Digest;

    fn upper(name: &str) -> Declaration {
        let form = Form {
            case: Some(Case::Upper),
            ..Form::default()
        };
        Declaration {
            name: name.into(),
            meaning: Meaning::System(form),
        }
    }

    fn same_as(name: &str, system: &str) -> Declaration {
        Declaration {
            name: name.into(),
            meaning: Meaning::SameAs(system.into()),
        }
    }

    /// What site-1, of three, is told.
    #[track_caller]
    fn check(known: &Declarations, new: Declaration, expected: Option<&str>) {
        let founders = [1, 2, 3].map(|seed| SigningKey::from_bytes(&[seed; 32]).verifying_key());
        let governance = Governance::new("test", &founders, None, Digest([0; 32]));
        match (known.objection(&new, SiteId(1), &governance), expected) {
            (None, None) => {}
            (Some(said), Some(part)) if said.contains(part) => {}
            (said, _) => panic!("{new:?}: {said:?}"),
        }
    }

    #[test]
    fn a_hospital_declares_only_what_is_its_own_or_nobodys() {
        let mut known = Declarations::default();
        known.add(&upper("nhs"), SiteId(2));
        known.add(&same_as("urn:oid:1", "nhs"), SiteId(2));
        for name in ["site-1", SHARED, "http://example.org/mrn"] {
            check(&known, upper(name), None);
        }
        for name in ["", "a|b", "a b"] {
            check(&known, upper(name), Some("name is"));
        }
        for name in ["Shared", "site-01", "site-0", "SITE-1"] {
            check(&known, upper(name), Some("may not look like"));
        }
        check(&known, upper("site-2"), Some("at that hospital"));
        check(&known, Declaration::by_use("site-2"), None);
        check(&known, Declaration::by_use("site-4"), Some("no such site"));
        check(&known, Declaration::by_use("nhs"), Some("never changes"));
        for system in ["site-1", SHARED, "nhs"] {
            check(&known, same_as("x", system), None);
        }
        check(&known, same_as("x", "site-2"), Some("at that hospital"));
        check(&known, same_as("x", "urn:oid:1"), Some("no such system"));
        check(&known, same_as("site-1", "nhs"), Some("built-in"));
    }

    #[test]
    fn one_hospital_cannot_use_up_the_room_for_declarations() {
        let mut known = Declarations::default();
        for (by, expected) in [(2, None), (1, Some("at most 8"))] {
            for number in 0..NAMES_A_SITE_MAX {
                known.add(&upper(&format!("{by}-{number}")), SiteId(by));
            }
            check(&known, upper("one-more"), expected);
        }
        check(&known, upper("site-1"), None);
        let form = Form {
            pattern: Some("a".repeat(PATTERN_BYTES_MAX + 1)),
            ..Form::default()
        };
        let long = Declaration {
            meaning: Meaning::System(form),
            ..upper("site-1")
        };
        check(&known, long, Some("at most 256"));
    }
}
