//! Which of a Patient's identifiers and links say who the person is.
//!
//! Whether two Patients with one number are one person is for the hubs to judge, since only they see
//! every hospital's charts. Here, whatever is no person's number is left out, and counted. What is left
//! out although it plainly names the person, as a merge does, is a [`Fault`] as well.
//!
//! Every id is compared under the federation's name for its system, `Patient.id` included.

use std::collections::{BTreeMap, BTreeSet, HashMap, HashSet};
use std::fmt;
use std::path::Path;
use std::sync::Arc;

use jiff::Timestamp;
use tamsin_records::{NotAnId, is_padding};

use crate::naming::{Identifier, Naming};
use crate::resources::{self, Patient, PatientLink, Target};
use crate::version::Version;

/// The types in HL7's table 0203 that number an account, a visit, an order, a guarantor or an employer.
const IMPERSONAL_TYPES: [&str; 6] = ["ACSN", "AN", "EN", "GI", "GN", "VN"];

/// The types of insurance numbers. A family may share one, but in some countries it is the number that
/// a person is known by. So it counts if an operator has said which system it is in.
const INSURANCE_TYPES: [&str; 3] = ["MB", "NIIP", "SN"];

/// More Patients than this with one identifier are not duplicates of one chart, whenever born.
const DUPLICATES_MAX: usize = 3;

/// All that one Patient resource is known by.
pub struct Identity {
    /// The file that has the resource.
    pub path: Arc<Path>,
    /// Its line, counted from 1.
    pub line: usize,
    /// The server's id for it.
    pub id: String,
    /// The charts that its links say are the same person's.
    pub same_as: Vec<Identifier>,
    /// Its numbers. Retired ones are among them, since records may still lie under those.
    pub identifiers: Vec<Identifier>,
    /// The numbers and merges that only its earlier versions had. A deleted Patient has only these.
    pub former: Vec<Identifier>,
    /// Its `gender`.
    pub sex: Option<String>,
    /// Its `birthDate`.
    pub birth_date: Option<String>,
    /// Its `multipleBirthInteger`.
    pub birth_order: Option<u32>,
    /// When the server last changed it, if it says, or else the time of the last export that has it.
    pub updated: Option<Timestamp>,
    /// What earlier releases made of its unclear systems, and of its merges from other servers. They
    /// took each name at its word, so these may be strangers' identifiers.
    pub misread: Vec<Identifier>,
}

/// Why an identifier or a link is not used.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
#[allow(missing_docs, reason = "each message says it")]
pub enum Doubt {
    NoSystem,
    Impersonal,
    Temporary,
    Placeholder,
    Rewritten,
    OtherServer,
    LocalSystem,
    ForeignSystem,
    AnothersId,
    UnreadLink,
    AmbiguousLink,
}

impl fmt::Display for Doubt {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        f.write_str(match self {
            Self::NoSystem => "no system, so the value could be anybody's",
            Self::Impersonal => "the number of an account, a visit or an insurance policy",
            Self::Temporary => "temporary, so it may be given out again",
            Self::Placeholder => "a placeholder",
            Self::Rewritten => "a number that a program has rewritten; export it as text",
            Self::OtherServer => "a link that may lead to another server",
            Self::LocalSystem => "a name that another hospital may use for its own numbers",
            Self::ForeignSystem => "a system that another hospital has declared",
            Self::AnothersId => "this Patient's number is another's Patient.id",
            Self::UnreadLink => "a link that does not say which Patient is the same person",
            Self::AmbiguousLink => "a link by an identifier that may be several people's",
        })
    }
}

/// How many were left out, by reason and system.
pub type Doubts = BTreeMap<(Doubt, String), u64>;

/// An identifier or a merge that is left out, although the person's records may lie under it.
#[derive(PartialEq, Eq, PartialOrd, Ord)]
pub struct Fault {
    /// The file that has the Patient.
    pub path: Arc<Path>,
    /// Its line, counted from 1.
    pub line: usize,
    /// Why it is left out.
    pub doubt: Doubt,
    /// The system or the server, if it names one.
    pub system: String,
}

/// All that is left out.
#[derive(Default)]
pub(crate) struct LeftOut {
    pub doubts: Doubts,
    pub faults: BTreeSet<Fault>,
}

impl LeftOut {
    fn count(&mut self, doubt: Doubt, system: &str) {
        let key = (doubt, resources::printable(system));
        *self.doubts.entry(key).or_default() += 1;
    }

    fn fault(&mut self, identity: &Identity, doubt: Doubt, system: &str) {
        self.count(doubt, system);
        self.faults.insert(Fault {
            path: Arc::clone(&identity.path),
            line: identity.line,
            doubt,
            system: resources::printable(system),
        });
    }
}

/// A Patient, and where in the export it lies.
pub(crate) struct Located {
    pub version: Version,
    pub patient: Patient,
    /// The versions that it has superseded.
    pub former: Vec<Located>,
}

/// The identities of `patients`, which are keyed by their ids.
pub(crate) fn identities(
    patients: &BTreeMap<String, Located>,
    naming: &Naming,
) -> (Vec<Identity>, LeftOut) {
    let (reader, mut left_out) = (Reader { patients, naming }, LeftOut::default());
    let mut identities: Vec<Identity> = patients
        .iter()
        .map(|(id, located)| reader.identity(id, located, &mut left_out))
        .collect();
    let mut charts = Charts::new(patients);
    let ambiguous = reader.merge(&identities, &mut charts);
    let strangers = reader.strangers_ids(&identities, &charts);

    for identity in &mut identities {
        let targets = identity.same_as.extract_if(.., |id| ambiguous.contains(id));
        let mut unsure = Vec::from_iter(targets.map(|id| (id, Doubt::AmbiguousLink)));
        let numbers = identity
            .identifiers
            .extract_if(.., |id| strangers.contains(id));
        unsure.extend(numbers.map(|id| (id, Doubt::AnothersId)));
        for (id, doubt) in unsure {
            left_out.fault(identity, doubt, &id.system);
        }
    }
    (identities, left_out)
}

impl Identity {
    fn has(&self, id: &Identifier) -> bool {
        self.same_as.contains(id) || self.identifiers.contains(id)
    }
}

struct Reader<'a> {
    patients: &'a BTreeMap<String, Located>,
    naming: &'a Naming,
}

impl Reader<'_> {
    /// What one Patient says of itself.
    fn identity(&self, id: &str, located: &Located, left_out: &mut LeftOut) -> Identity {
        let mut identity = Identity {
            path: Arc::clone(&located.version.path),
            line: located.version.line,
            id: id.into(),
            same_as: Vec::new(),
            identifiers: Vec::new(),
            former: Vec::new(),
            sex: located.patient.gender.clone(),
            birth_date: located.patient.birth_date.clone(),
            birth_order: located
                .patient
                .multiple_birth_integer
                .and_then(|order| order.try_into().ok()),
            updated: located.version.updated,
            misread: self.misread(&located.patient),
        };
        let own = self.naming.resource(id);
        let mut given: Vec<_> = located.patient.identifier.iter().collect();
        for link in &located.patient.link {
            let kind = link.kind.as_deref();
            // `seealso` also leads to a mother or a next of kin.
            if kind == Some("seealso") {
                continue;
            }
            match self.target(&located.patient, link) {
                Ok(target) => {
                    given.extend(link.other.identifier.as_deref());
                    if target != own && !identity.has(&target) {
                        identity.same_as.push(target);
                    }
                }
                // A referral only says where else to look.
                Err((doubt, system)) if kind == Some("refer") => left_out.count(doubt, &system),
                Err((doubt, system)) => left_out.fault(&identity, doubt, &system),
            }
        }
        for identifier in given {
            let system = identifier.system.as_deref().unwrap_or("");
            if self.naming.ignores(system) {
                continue;
            }
            match self.personal(identifier) {
                Ok(personal) if personal == own || identity.has(&personal) => {}
                Ok(personal) => identity.identifiers.push(personal),
                Err(doubt @ (Doubt::LocalSystem | Doubt::ForeignSystem | Doubt::Rewritten)) => {
                    left_out.fault(&identity, doubt, system)
                }
                Err(doubt) => left_out.count(doubt, system),
            }
        }
        for former in &located.former {
            let mut former = self.identity(id, former, &mut LeftOut::default());
            identity.misread.append(&mut former.misread);
            for id in former.same_as.into_iter().chain(former.identifiers) {
                if !identity.has(&id) && !identity.former.contains(&id) {
                    identity.former.push(id);
                }
            }
        }
        identity
    }

    /// See [`Identity::misread`].
    fn misread(&self, patient: &Patient) -> Vec<Identifier> {
        let of_kind = |kinds: &'static [&str]| {
            let has_kind =
                |link: &&PatientLink| kinds.contains(&link.kind.as_deref().unwrap_or(""));
            patient.link.iter().filter(has_kind).map(|link| &link.other)
        };
        let named = of_kind(&["replaced-by", "replaces", "refer"]);
        let named = named.filter_map(|other| other.identifier.as_deref());
        let numbers = patient.identifier.iter().chain(named).filter_map(|given| {
            let name = given.system.as_deref()?;
            let (system, value) = (self.naming.meaning(name).into(), given.value.clone()?);
            (!self.naming.is_clear(name)).then_some(Identifier { system, value })
        });
        let merges = of_kind(&["replaced-by", "replaces"]).filter_map(|other| {
            let Target::Resource {
                server: Some(_),
                id,
            } = other.target()?
            else {
                return None;
            };
            Some(self.naming.resource(id))
        });
        numbers.chain(merges).collect()
    }

    /// The chart that a link of `patient` leads to, or why that is in doubt, and in which system.
    fn target(&self, patient: &Patient, link: &PatientLink) -> Result<Identifier, (Doubt, String)> {
        let unread = || (Doubt::UnreadLink, String::new());
        let by_identifier = |given: &resources::Identifier| {
            let system = given.system.clone().unwrap_or_default();
            match self.personal(given) {
                _ if self.naming.ignores(&system) => Err((Doubt::AmbiguousLink, system)),
                Ok(number) if self.is_strangers_id(patient, &number) => {
                    Err((Doubt::AnothersId, system))
                }
                personal => personal.map_err(|doubt| (doubt, system)),
            }
        };
        if !matches!(
            link.kind.as_deref(),
            Some("replaced-by" | "replaces" | "refer")
        ) {
            return Err(unread());
        }
        match link.other.target().ok_or_else(unread)? {
            Target::Resource { id, .. } if NotAnId::of(id).is_some() => {
                Err((Doubt::Placeholder, String::new()))
            }
            Target::Resource { server: None, id } => Ok(self.naming.resource(id)),
            Target::Resource {
                server: Some(server),
                id,
            } => match self.naming.server(server) {
                Some(system) => Ok(Identifier {
                    system: system.into(),
                    value: id.into(),
                }),
                None => Err((Doubt::OtherServer, server.into())),
            },
            Target::Uuid(id) if self.patients.contains_key(id) => Ok(self.naming.resource(id)),
            Target::Uuid(_) => by_identifier(link.other.identifier.as_deref().ok_or_else(unread)?),
            Target::Identified(given) => by_identifier(&given),
        }
    }

    /// Whether `number` is the `id` of another Patient, who neither has it as a number nor resembles
    /// `patient`.
    fn is_strangers_id(&self, patient: &Patient, number: &Identifier) -> bool {
        let is_number =
            |given: &resources::Identifier| self.personal(given).is_ok_and(|it| it == *number);
        let is_stranger = |owner: &Patient| {
            owner.id != patient.id
                && !owner.resembles(patient)
                && !owner.identifier.iter().any(is_number)
        };
        number.system == self.naming.id_system()
            && (self.patients.get(&number.value)).is_some_and(|owner| is_stranger(&owner.patient))
    }

    fn personal(&self, given: &resources::Identifier) -> Result<Identifier, Doubt> {
        let name = given.system.as_deref().filter(|name| !name.is_empty());
        let name = name.ok_or(Doubt::NoSystem)?;
        // Some vendors pad a number to a fixed width, and people ask for it without the spaces.
        let value = given
            .value
            .as_deref()
            .unwrap_or_default()
            .trim_matches(is_padding)
            .to_owned();
        let is_vouched_for = self.naming.is_vouched_for(name);
        let is_impersonal = |code: &str| {
            IMPERSONAL_TYPES.contains(&code) || !is_vouched_for && INSURANCE_TYPES.contains(&code)
        };
        if given.types().any(is_impersonal) {
            Err(Doubt::Impersonal)
        } else if given.purpose.as_deref() == Some("temp") {
            Err(Doubt::Temporary)
        } else if let Some(fault) = NotAnId::of(&value) {
            match is_vouched_for && !fault.is_placeholder() {
                true => Err(Doubt::Rewritten),
                false => Err(Doubt::Placeholder),
            }
        } else {
            let doubt = match self.naming.foreign.contains(name) && name.contains(':') {
                true => Doubt::ForeignSystem,
                false => Doubt::LocalSystem,
            };
            let system = self.naming.system(name).ok_or(doubt)?.into();
            Ok(Identifier { system, value })
        }
    }

    /// The Patients who have each id as their own `id`, or as the target of a link.
    fn owners(&self, identities: &[Identity]) -> Carriers {
        let mut owners = Carriers::new();
        for (index, identity) in identities.iter().enumerate() {
            let own = self.naming.resource(&identity.id);
            for id in identity.same_as.iter().cloned().chain([own]) {
                owners.entry(id).or_default().push(index);
            }
        }
        owners
    }

    /// Joins the `charts` that links say are one person's. Returns the identifiers by which links
    /// name a chart in vain, since that chart has them only as temporary or impersonal numbers.
    fn merge(&self, identities: &[Identity], charts: &mut Charts) -> HashSet<Identifier> {
        let (by_id, by_identifier): (Vec<_>, Vec<_>) = self
            .owners(identities)
            .into_iter()
            .partition(|(id, _)| id.system == self.naming.id_system());
        for (_, owners) in by_id {
            charts.join(&owners);
        }
        // A number that a chart carries as temporary is not linked to it, and may be given out again.
        let mut unlinked = HashSet::new();
        for located in self.patients.values() {
            let given = located.patient.identifier.iter();
            unlinked.extend(
                given
                    .filter(|given| self.personal(given).is_err())
                    .filter_map(|given| {
                        let system = self.naming.system(given.system.as_deref()?)?.into();
                        Some(Identifier {
                            system,
                            value: given.value.clone()?,
                        })
                    }),
            );
        }
        let carriers = carriers(identities);
        let carriers_of = |id: &Identifier| carriers.get(id).map_or(&[][..], Vec::as_slice);
        let (clear, ambiguous): (Vec<_>, Vec<_>) = by_identifier
            .into_iter()
            .partition(|(id, _)| !unlinked.contains(id) && charts.are_one_person(carriers_of(id)));
        for (id, owners) in clear {
            charts.join(&[&owners, carriers_of(&id)].concat());
        }
        ambiguous
            .into_iter()
            .map(|(id, _)| id)
            .filter(|id| unlinked.contains(id))
            .collect()
    }

    /// The numbers that are also the `id` of a Patient who may be somebody else. A request for such a
    /// number would erase that Patient's records, since they lie under it.
    fn strangers_ids(&self, identities: &[Identity], charts: &Charts) -> HashSet<Identifier> {
        let owners = self.owners(identities);
        let judge = |(id, mut carriers): (Identifier, Vec<usize>)| {
            let owners = owners
                .get(&id)
                .filter(|_| id.system == self.naming.id_system())?;
            carriers.extend(owners.first());
            (!charts.are_one_person(&carriers)).then_some(id)
        };
        carriers(identities).into_iter().filter_map(judge).collect()
    }
}

/// The Patients who have each id, by their places in the order of their own ids.
type Carriers = HashMap<Identifier, Vec<usize>>;

fn carriers(identities: &[Identity]) -> Carriers {
    let mut carriers = Carriers::new();
    for (index, identity) in identities.iter().enumerate() {
        for identifier in &identity.identifiers {
            carriers.entry(identifier.clone()).or_default().push(index);
        }
    }
    carriers
}

/// Which Patients are merged, directly or through others.
struct Charts<'a> {
    patients: Vec<&'a Patient>,
    /// For each Patient, an earlier one of the same person, or else itself.
    earlier: Vec<usize>,
}

impl<'a> Charts<'a> {
    fn new(patients: &'a BTreeMap<String, Located>) -> Self {
        Self {
            patients: patients.values().map(|located| &located.patient).collect(),
            earlier: (0..patients.len()).collect(),
        }
    }

    fn first(&self, mut index: usize) -> usize {
        while self.earlier[index] != index {
            index = self.earlier[index];
        }
        index
    }

    fn join(&mut self, indexes: &[usize]) {
        let firsts = Vec::from_iter(indexes.iter().map(|&index| self.first(index)));
        if let Some(&first) = firsts.iter().min() {
            for &index in firsts.iter().chain(indexes) {
                self.earlier[index] = first;
            }
        }
    }

    /// Whether Patients who carry one identifier are merged charts, or plainly duplicates.
    fn are_one_person(&self, carriers: &[usize]) -> bool {
        let are_same = |a: usize, b: usize| {
            self.first(a) == self.first(b)
                || (carriers.len() <= DUPLICATES_MAX
                    && self.patients[a].resembles(self.patients[b]))
        };
        let mut rest = carriers.to_vec();
        let mut reached = Vec::from_iter(rest.pop());
        while let Some(one) = reached.pop() {
            reached.extend(rest.extract_if(.., |other| are_same(one, *other)));
        }
        rest.is_empty()
    }
}
