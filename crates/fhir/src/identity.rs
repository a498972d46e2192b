//! Which of a Patient's identifiers and links say who the person is.
//!
//! A wrong link erases a stranger for good, while a missing one can still be added. So whatever may
//! belong to two people is left out, and counted, so that somebody can look.

use std::collections::{BTreeMap, HashMap, HashSet};
use std::fmt;
use std::path::Path;
use std::sync::Arc;

use crate::resources::{self, Patient, PatientLink};
use crate::version::Version;

/// The types in HL7's table 0203 that number an account, a visit, an order, a guarantor, an
/// employer or an insurance policy. A family may share those.
const IMPERSONAL_TYPES: [&str; 9] = ["ACSN", "AN", "EN", "GI", "GN", "MB", "NIIP", "SN", "VN"];

/// What clerks type into a field that may not stay empty, without its punctuation.
const PLACEHOLDERS: [&str; 7] = ["", "na", "none", "null", "pending", "unk", "unknown"];

/// More Patients than this with one identifier are not duplicates of one chart, whenever born.
const DUPLICATES_MAX: usize = 3;

/// A number that some system gave to a person.
#[derive(Clone, PartialEq, Eq, Hash)]
pub struct Identifier {
    /// A URI.
    pub system: String,
    /// The number.
    pub value: String,
}

/// All that one Patient resource is known by.
pub struct Identity {
    /// The file that has the resource.
    pub path: Arc<Path>,
    /// Its line, counted from 1.
    pub line: usize,
    /// The server's id for it.
    pub id: String,
    /// The server's ids for the other resources of the same person.
    pub same_as: Vec<String>,
    /// Those of its identifiers that are this person's alone. Former ones are among them, since
    /// records may still lie under a number that a merge has retired.
    pub identifiers: Vec<Identifier>,
    /// The ids and identifiers that an earlier load may have linked and this one does not, each with
    /// a version that had them. The Patient has lost them, shares them now, or is deleted.
    pub dropped: Vec<Identity>,
}

/// Why an identifier or a link is not used.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
#[allow(missing_docs, reason = "each message says it")]
pub enum Doubt {
    NoSystem,
    Impersonal,
    Temporary,
    Placeholder,
    Shared,
    OtherServer,
}

impl fmt::Display for Doubt {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        f.write_str(match self {
            Self::NoSystem => "no system, so the value could be anybody's",
            Self::Impersonal => "the number of an account, a visit or an insurance policy",
            Self::Temporary => "temporary, so it may be given out again",
            Self::Placeholder => "a placeholder",
            Self::Shared => "carried by Patients who may be different people",
            Self::OtherServer => "a link that may lead to another server",
        })
    }
}

/// How many were left out, by reason and system.
pub type Doubts = BTreeMap<(Doubt, String), u64>;

/// A Patient, and where in the export it lies.
pub(crate) struct Located {
    pub version: Version,
    pub patient: Patient,
    /// The versions that it has superseded.
    pub former: Vec<Located>,
}

/// Each Patient's id with each identifier that the exports read so far would have linked to it.
pub(crate) type Linked = HashSet<(String, Identifier)>;

/// The identities of `patients`, which are keyed by their ids. Call this after each export, with
/// the same `linked`.
pub(crate) fn identities(
    patients: &BTreeMap<String, Located>,
    linked: &mut Linked,
) -> (Vec<Identity>, Doubts) {
    let mut doubts = Doubts::new();
    let mut identities: Vec<Identity> = patients
        .iter()
        .map(|(id, located)| identity(id, located, &mut doubts))
        .collect();

    let mut carriers: HashMap<Identifier, Vec<usize>> = HashMap::new();
    for (index, identity) in identities.iter().enumerate() {
        for identifier in &identity.identifiers {
            carriers.entry(identifier.clone()).or_default().push(index);
        }
    }
    carriers.retain(|_, carriers| {
        let carriers: Vec<_> = carriers.iter().map(|&index| &identities[index]).collect();
        !are_one_person(&carriers, patients)
    });
    for identity in &mut identities {
        let is_shared = |identifier: &mut Identifier| carriers.contains_key(identifier);
        for shared in identity.identifiers.extract_if(.., is_shared) {
            count(&mut doubts, Doubt::Shared, &shared.system);
            if linked.contains(&(identity.id.clone(), shared.clone())) {
                identity.dropped.push(Identity {
                    path: Arc::clone(&identity.path),
                    line: identity.line,
                    id: identity.id.clone(),
                    same_as: Vec::new(),
                    identifiers: vec![shared],
                    dropped: Vec::new(),
                });
            }
        }
        let kept = identity.identifiers.iter();
        linked.extend(kept.map(|identifier| (identity.id.clone(), identifier.clone())));
    }
    (identities, doubts)
}

fn identity(id: &str, located: &Located, doubts: &mut Doubts) -> Identity {
    let mut identity = Identity {
        path: Arc::clone(&located.version.path),
        line: located.version.line,
        id: id.into(),
        same_as: Vec::new(),
        identifiers: Vec::new(),
        dropped: Vec::new(),
    };
    let mut given: Vec<_> = located.patient.identifier.iter().collect();
    for PatientLink { other, kind } in &located.patient.link {
        match (kind.as_deref(), other.id_of("Patient")) {
            // A merge stays within one server. Another server's Patient/7 is not this one's.
            (Some("refer"), Some(_)) if other.is_absolute() => {
                count(doubts, Doubt::OtherServer, "")
            }
            (Some("replaced-by" | "replaces" | "refer"), id) => {
                identity.same_as.extend(id.map(String::from));
                given.extend(other.identifier.as_deref());
            }
            // `seealso` also leads to a mother or a next of kin.
            _ => {}
        }
    }
    for identifier in given {
        match personal(identifier) {
            Ok(personal) if identity.identifiers.contains(&personal) => {}
            Ok(personal) => identity.identifiers.push(personal),
            Err(doubt) => count(doubts, doubt, identifier.system.as_deref().unwrap_or("")),
        }
    }
    for former in &located.former {
        let mut former = self::identity(id, former, &mut Doubts::new());
        for later in identity.dropped.iter().chain([&identity]) {
            former.same_as.retain(|id| !later.same_as.contains(id));
            former
                .identifiers
                .retain(|id| !later.identifiers.contains(id));
        }
        if !former.same_as.is_empty() || !former.identifiers.is_empty() {
            identity.dropped.push(former);
        }
    }
    identity
}

fn personal(given: &resources::Identifier) -> Result<Identifier, Doubt> {
    let system = given.system.clone().filter(|system| !system.is_empty());
    let system = system.ok_or(Doubt::NoSystem)?;
    let value = given.value.clone().unwrap_or_default();
    if given.types().any(|code| IMPERSONAL_TYPES.contains(&code)) {
        Err(Doubt::Impersonal)
    } else if given.purpose.as_deref() == Some("temp") {
        Err(Doubt::Temporary)
    } else if is_placeholder(&value) {
        Err(Doubt::Placeholder)
    } else {
        Ok(Identifier { system, value })
    }
}

/// Whether `value` is what is written for want of a number, such as `UNKNOWN` or `999-99-9999`.
pub fn is_placeholder(value: &str) -> bool {
    let plain = value.replace(|c: char| !c.is_alphanumeric(), "");
    let only = |digit| plain.chars().all(|c| c == digit);
    // A short run of nines may be somebody's real number.
    PLACEHOLDERS.contains(&plain.to_lowercase().as_str())
        || only('0')
        || (only('9') && plain.len() >= 8)
}

/// Whether Patients who carry one identifier are merged charts, or plainly duplicates.
fn are_one_person(carriers: &[&Identity], patients: &BTreeMap<String, Located>) -> bool {
    let patient = |identity: &Identity| &patients[&identity.id].patient;
    let are_merged = |a: &Identity, b: &Identity| {
        let mut known_as = a.same_as.iter().chain([&a.id]);
        known_as.any(|id| *id == b.id || b.same_as.contains(id))
    };
    let are_same = |a: &Identity, b: &Identity| {
        are_merged(a, b) || (carriers.len() <= DUPLICATES_MAX && patient(a).resembles(patient(b)))
    };
    let (mut reached, mut rest) = (carriers[..1].to_vec(), carriers[1..].to_vec());
    while let Some(one) = reached.pop() {
        reached.extend(rest.extract_if(.., |other| are_same(one, other)));
    }
    rest.is_empty()
}

fn count(doubts: &mut Doubts, doubt: Doubt, system: &str) {
    *doubts
        .entry((doubt, resources::printable(system)))
        .or_default() += 1;
}
