//! Whether an Encounter or an Observation is about the Patient whom the labels name.
//!
//! A subject may be written in any of the ways that a merge may. Most of them can be judged only
//! once every Patient has been read.

use std::cell::OnceCell;
use std::collections::{BTreeMap, BTreeSet, HashMap};

use crate::bulk::MISFILED;
use crate::identity::{Identity, Located};
use crate::naming::{Identifier, Naming, is_common_uri};
use crate::resources::{self, Patient, Reference, Target};

const OTHER_SERVER: &str = "the subject is a Patient at an address that may be another server's, where \
     the same id is a stranger's; if it is this export's server, pass `--system ADDRESS=SYSTEM` with \
     the system that Patient.id is in";

/// What a resource says of whose it is.
pub(crate) enum Subject {
    Unstated,
    /// `Patient/ID` with the id in the labels.
    Labelled,
    /// Anything else.
    Other(Box<Reference>),
}

impl Subject {
    pub fn of(reference: &Reference, labelled: &str) -> Self {
        match reference.target() {
            Some(Target::Resource { server: None, id }) if id == labelled => Self::Labelled,
            _ => Self::stated(reference),
        }
    }

    /// The subject of a resource that no label gives to anybody.
    pub fn stated(reference: &Reference) -> Self {
        match *reference == Reference::default() {
            true => Self::Unstated,
            false => Self::Other(Box::new(reference.clone())),
        }
    }
}

/// Compares subjects with the Patients of the exports.
pub(crate) struct Judge<'a> {
    patients: &'a BTreeMap<String, Located>,
    naming: &'a Naming,
    /// Every id and number that the newest version of some Patient has, with those Patients.
    numbers: OnceCell<HashMap<Identifier, Vec<&'a str>>>,
    /// The charts that each chart is merged with, in either direction.
    merges: HashMap<&'a str, Vec<&'a str>>,
    /// The address under which every subject is written, if there is such a one.
    only_address: Option<&'a str>,
}

impl<'a> Judge<'a> {
    pub fn new(
        patients: &'a BTreeMap<String, Located>,
        identities: &'a [Identity],
        naming: &'a Naming,
        subjects: impl Iterator<Item = &'a Subject>,
    ) -> Self {
        let mut addresses = BTreeSet::new();
        for subject in subjects {
            match subject {
                Subject::Unstated => {}
                Subject::Labelled => _ = addresses.insert(None),
                Subject::Other(reference) => {
                    if let Some(Target::Resource { server, .. }) = reference.target() {
                        addresses.insert(server);
                    }
                }
            }
        }
        let mut merges = HashMap::<_, Vec<_>>::new();
        for Identity { id, same_as, .. } in identities {
            for other in same_as
                .iter()
                .filter(|other| other.system == naming.id_system())
            {
                merges
                    .entry(id.as_str())
                    .or_default()
                    .push(other.value.as_str());
                merges
                    .entry(other.value.as_str())
                    .or_default()
                    .push(id.as_str());
            }
        }
        Self {
            patients,
            naming,
            numbers: OnceCell::new(),
            merges,
            only_address: addresses
                .pop_first()
                .flatten()
                .filter(|_| addresses.is_empty()),
        }
    }

    /// Refuses a subject that may be somebody else. Returns false if the exports cannot tell.
    pub fn confirms(&self, subject: &Subject, labelled: &str) -> Result<bool, &'static str> {
        let Subject::Other(reference) = subject else {
            return Ok(true);
        };
        let is_labelled = match reference.target() {
            Some(Target::Resource {
                server: Some(address),
                id,
            }) if id == labelled && !self.is_own_server(address) => return Err(OTHER_SERVER),
            Some(Target::Resource { id, .. }) => Some(id == labelled),
            Some(Target::Uuid(id)) if self.patients.contains_key(id) => Some(id == labelled),
            Some(Target::Identified(given)) => self.has_number(labelled, &given),
            Some(Target::Uuid(_)) | None => {
                let by_id = reference.id_of("Patient").map(|id| id == labelled);
                by_id.or_else(|| self.has_number(labelled, &reference.number()?))
            }
        };
        match is_labelled {
            Some(false) => Err(MISFILED),
            known => Ok(known.is_some()),
        }
    }

    /// The id of the one Patient of this server whom `subject` names, where no label says.
    pub fn patient_of(&self, subject: &'a Subject) -> Option<&'a str> {
        let Subject::Other(reference) = subject else {
            return None;
        };
        let given = match reference.target() {
            Some(Target::Resource { server, id }) => {
                return server
                    .is_none_or(|address| self.is_own_server(address))
                    .then_some(id);
            }
            Some(Target::Uuid(id)) => return Some(id),
            Some(Target::Identified(given)) => given,
            None => reference.number()?,
        };
        let (first, others) = self.carriers(&number(&given, self.naming)?).split_first()?;
        others.iter().all(|other| other == first).then_some(first)
    }

    fn carriers(&self, wanted: &Identifier) -> &[&'a str] {
        let carriers = self.numbers.get_or_init(|| {
            let mut carriers = HashMap::<_, Vec<_>>::new();
            for (id, located) in self.patients {
                for number in numbers(&located.patient, self.naming) {
                    carriers.entry(number).or_default().push(id.as_str());
                }
            }
            carriers
        });
        carriers.get(wanted).map_or(&[], Vec::as_slice)
    }

    fn is_own_server(&self, address: &str) -> bool {
        let id_system = self.naming.id_system();
        match self.naming.server(address) {
            Some(system) => system == id_system,
            // The system of `Patient.id` need not be an address, and may not be a common one.
            None => {
                let is_contradicted = id_system.contains("://") && !is_common_uri(address);
                self.only_address == Some(address) && !is_contradicted
            }
        }
    }

    fn has_number(&self, labelled: &str, given: &resources::Identifier) -> Option<bool> {
        let (located, wanted) = (self.patients.get(labelled)?, number(given, self.naming)?);
        let has = |version: &Located| has_number(&version.patient, given, self.naming);
        let carriers = self.carriers(&wanted);
        match has(located) {
            Some(true) => Some(true),
            _ if located
                .former
                .iter()
                .any(|former| has(former) == Some(true)) =>
            {
                Some(
                    carriers
                        .iter()
                        .all(|other| self.are_merged(labelled, other)),
                )
            }
            _ if !carriers.is_empty() => Some(false),
            newest => newest,
        }
    }

    fn are_merged(&self, one: &str, other: &str) -> bool {
        let (mut reached, mut next) = (BTreeSet::new(), vec![one]);
        while let Some(chart) = next.pop() {
            if reached.insert(chart) {
                next.extend(self.merges.get(chart).into_iter().flatten());
            }
        }
        reached.contains(other)
    }
}

/// True if `patient` has the number, and false if it has only others in the same system.
pub(crate) fn has_number(
    patient: &Patient,
    given: &resources::Identifier,
    naming: &Naming,
) -> Option<bool> {
    let wanted = number(given, naming)?;
    let own = Vec::from_iter(numbers(patient, naming).filter(|own| own.system == wanted.system));
    (!own.is_empty()).then(|| own.contains(&wanted))
}

fn numbers(patient: &Patient, naming: &Naming) -> impl Iterator<Item = Identifier> {
    let given = patient.identifier.iter();
    let id = patient.id.as_deref().map(|id| naming.resource(id));
    given.filter_map(|given| number(given, naming)).chain(id)
}

/// Within one export, even a name such as `MRN` means one system.
fn number(given: &resources::Identifier, naming: &Naming) -> Option<Identifier> {
    let name = given.system.as_deref().filter(|name| !name.is_empty())?;
    Some(Identifier {
        system: naming.system(name).unwrap_or(name).into(),
        value: given.value.clone()?,
    })
}
