//! The server's resources as a series of exports leaves them.
//!
//! Invariant: every line is used, superseded by a newer version, counted as skipped, or refused.

use std::collections::{BTreeMap, HashMap};

use jiff::Timestamp;
use serde::de::IgnoredAny;

use crate::bulk::{Labels, Skip, Skipped};
use crate::chart::Readings;
use crate::identity::Located;
use crate::mapping::Mapping;
use crate::resources::{
    Observation, Patient, Reference, Resource, is_resource_id, printable, refuse_modifiers,
};
use crate::subject::Subject;
use crate::version::{Deletions, Envelope, Version};

/// The newest version of a labelled Encounter.
pub(crate) struct Admission {
    pub version: Version,
    pub start: Option<Timestamp>,
    modifiers: Vec<IgnoredAny>,
}

/// The newest version of an Observation.
pub(crate) struct Observed {
    pub version: Version,
    /// An index into the labels; `None` if its encounter has no label.
    pub stay: Option<usize>,
    pub subject: Subject,
    pub readings: Readings,
}

pub(crate) struct Server<'a> {
    mapping: &'a Mapping,
    labels: &'a Labels,
    pub patients: BTreeMap<String, Located>,
    /// By index into the labels.
    pub admissions: HashMap<usize, Admission>,
    /// The subject of every version of a labelled Encounter, with its index into the labels. An
    /// earlier load may have stored the stay under any of them.
    pub subjects: Vec<(Version, usize, Subject)>,
    pub observations: Vec<Observed>,
    /// For each Observation's id, an index into `observations`.
    observation_ids: HashMap<String, usize>,
    pub skipped: Skipped,
}

impl<'a> Server<'a> {
    pub fn new(mapping: &'a Mapping, labels: &'a Labels) -> Self {
        Self {
            mapping,
            labels,
            patients: BTreeMap::new(),
            admissions: HashMap::new(),
            subjects: Vec::new(),
            observations: Vec::new(),
            observation_ids: HashMap::new(),
            skipped: Skipped::new(),
        }
    }

    /// Takes one line of an export, or says why it cannot be used.
    pub fn take(&mut self, text: &str, mut version: Version) -> Result<(), String> {
        const MALFORMED: &str = "not a well-formed FHIR resource";
        let resource = serde_json::from_str(text).map_err(|_| MALFORMED)?;
        if let Resource::Observation(observation) = resource {
            return self.observe(*observation, version);
        }
        let envelope: Envelope = serde_json::from_str(text).map_err(|_| MALFORMED)?;
        (version.updated, version.is_withdrawn) = (envelope.updated(), envelope.is_withdrawn());
        match resource {
            Resource::Patient(patient) => {
                let id = patient.id.clone().ok_or("this Patient has no id")?;
                if !is_resource_id(&id) {
                    return Err("a Patient's id may have no `|` and no outer spaces".into());
                }
                self.register(id, patient, version)?;
            }
            Resource::Encounter(encounter) => {
                let id = encounter.id.as_deref();
                let admission = Admission {
                    version,
                    start: encounter.start(),
                    modifiers: encounter.modifier_extension,
                };
                self.admit(id, &encounter.subject, admission)?;
            }
            Resource::Bundle(_) => self.delete(text, &version)?,
            _ => self.skip(Skip::Unused(printable(&envelope.resource_type))),
        }
        Ok(())
    }

    /// The first Patient or labelled Encounter whose newest version has a modifier and is no
    /// retraction, and why that refuses the export.
    pub fn first_modified(&self) -> Option<(&Version, &'static str)> {
        let patients = self.patients.values();
        let patients = patients.map(|each| (&each.version, &each.patient.modifier_extension));
        let admissions = self.admissions.values();
        let admissions = admissions.filter(|each| !each.version.is_withdrawn);
        patients
            .chain(admissions.map(|each| (&each.version, &each.modifiers)))
            .filter_map(|(version, modifiers)| Some((version, refuse_modifiers(modifiers).err()?)))
            .min_by_key(|&(version, _)| (version.export, &version.path, version.line))
    }

    pub fn skip(&mut self, reason: Skip) {
        *self.skipped.entry(reason).or_default() += 1;
    }

    fn register(&mut self, id: String, patient: Patient, version: Version) -> Result<(), String> {
        let mut located = Located {
            version,
            patient,
            former: Vec::new(),
        };
        if let Some(mut other) = self.patients.remove(&id) {
            if !located.version.supersedes(&other.version)? {
                std::mem::swap(&mut located, &mut other);
            }
            located.former.append(&mut other.former);
            located.former.push(other);
        }
        self.patients.insert(id, located);
        Ok(())
    }

    fn admit(
        &mut self,
        id: Option<&str>,
        subject: &Reference,
        admission: Admission,
    ) -> Result<(), String> {
        let Some(stay) = id.and_then(|id| self.labels.index_of(id)) else {
            self.skip(match admission.version.is_withdrawn {
                true => Skip::UnlabelledChange,
                false => Skip::UnlabelledEncounter,
            });
            return Ok(());
        };
        let subject = Subject::of(subject, self.labels.stays[stay].patient.expose());
        let version = admission.version.clone();
        self.subjects.push((version, stay, subject));
        match self.admissions.get(&stay) {
            Some(earlier) if !admission.version.supersedes(&earlier.version)? => {}
            _ => drop(self.admissions.insert(stay, admission)),
        }
        Ok(())
    }

    fn observe(&mut self, observation: Observation, mut version: Version) -> Result<(), String> {
        version.updated = observation.updated();
        version.is_withdrawn = observation.is_withdrawn();
        let stay = observation.encounter();
        let stay = stay.and_then(|id| self.labels.index_of(id));
        let counting = stay.filter(|_| !version.is_withdrawn);
        let labelled = counting.map(|stay| self.labels.stays[stay].patient.expose());
        let subject = labelled.map(|labelled| Subject::of(&observation.subject, labelled));
        let readings = counting.map(|_| Readings::of(self.mapping, &observation));
        let observed = Observed {
            version,
            stay,
            subject: subject.unwrap_or(Subject::Unstated),
            readings: readings.unwrap_or_default(),
        };
        self.keep(observation.id, observed)
    }

    fn keep(&mut self, id: Option<String>, observed: Observed) -> Result<(), String> {
        let is_withdrawn = observed.version.is_withdrawn;
        let Some(&index) = id.as_ref().and_then(|id| self.observation_ids.get(id)) else {
            if is_withdrawn && id.is_none() {
                self.skip(Skip::RetractionWithoutId);
            } else if is_withdrawn && observed.stay.is_none() {
                self.skip(Skip::UnlabelledChange);
            }
            let index = self.observations.len();
            self.observation_ids.extend(id.map(|id| (id, index)));
            self.observations.push(observed);
            return Ok(());
        };
        let earlier = &self.observations[index];
        if observed.version.supersedes(&earlier.version)? {
            let has_left = is_withdrawn || observed.stay.is_some();
            if has_left && earlier.stay.is_none() && !earlier.version.is_withdrawn {
                self.skip(Skip::UnlabelledChange);
            }
            self.observations[index] = observed;
        }
        Ok(())
    }

    fn delete(&mut self, text: &str, version: &Version) -> Result<(), String> {
        let deletions = Deletions::read(text).ok_or(
            "a Bundle may only list deletions, each a DELETE of TYPE/ID; give every other resource \
             a line of its own",
        )?;
        // The Bundle's own time says nothing of when each resource was deleted.
        let deleted = Version {
            updated: None,
            is_withdrawn: true,
            ..version.clone()
        };
        for (kind, id) in deletions {
            let version = deleted.clone();
            match kind.as_str() {
                "Observation" => {
                    let observed = Observed {
                        version,
                        stay: None,
                        subject: Subject::Unstated,
                        readings: Readings::default(),
                    };
                    self.keep(Some(id), observed)?;
                }
                "Encounter" => {
                    let admission = Admission {
                        version,
                        start: None,
                        modifiers: Vec::new(),
                    };
                    self.admit(Some(&id), &Reference::default(), admission)?;
                }
                "Patient" => {
                    self.skip(Skip::DeletedPatient);
                    // A deletion is a version without identifiers or links, so it drops them all.
                    self.register(id, Patient::default(), version)?;
                }
                _ => self.skip(Skip::Unused(printable(&kind))),
            }
        }
        Ok(())
    }
}
