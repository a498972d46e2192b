//! The server's resources as a series of exports leaves them.
//!
//! Invariant: every line is used, superseded by a newer version, counted as skipped, or refused.

use std::collections::{BTreeMap, BTreeSet, HashMap};

use jiff::Timestamp;
use tamsin_records::digest_of;

use crate::chart::Readings;
use crate::download::Taken;
use crate::encounter::{Encounter, Visit};
use crate::hospital::Hospital;
use crate::identity::Located;
use crate::labels::Labels;
use crate::line::Line;
use crate::malformed::malformed;
use crate::mapping::Mapping;
use crate::moment::Moment;
use crate::request::Kind;
use crate::resources::{Patient, Resource, is_resource_id, printable, refuse_modifiers};
use crate::skip::{Skip, Skipped};
use crate::stay::StayPeriod;
use crate::subject::Subject;
use crate::version::{Deletions, Envelope, Version};
use crate::visits::NamedEncounter;

/// The newest version of a labelled Encounter.
pub(crate) struct Admission {
    pub version: Version,
    pub encounter: Box<Encounter>,
}

/// When and whose any Encounter was, by its newest version that was in force. A retraction leaves
/// this, since the results of that time do not thereby become another stay's.
pub(crate) struct KnownVisit {
    version: Version,
    pub subject: Subject,
    pub visit: Visit,
    /// The first version to retract it since. If that states no time, it gets that of its export.
    pub retraction: Option<Version>,
}

/// The newest version of an Observation.
pub(crate) struct Observed {
    pub version: Version,
    pub filed_under: FiledUnder,
    pub subject: Subject,
    pub time: Option<Moment>,
    pub readings: Readings,
}

/// The Encounter that an Observation names.
pub(crate) enum FiledUnder {
    /// By index into the labels.
    Labelled(usize),
    /// One that has no label or is not named by its id, if it names any.
    Other(Option<NamedEncounter>),
}

impl Observed {
    /// Whether it is dated after its export. A stay that is too has had its dates moved, for research.
    pub fn is_postdated(&self, server: &Server, stay: &StayPeriod) -> bool {
        let horizon = Moment::from(server.horizons[self.version.export]);
        let is_later = |time: Option<Moment>| time.is_some_and(|time| horizon.precedes(time));
        is_later(self.time) && !is_later(stay.start)
    }

    /// A version of which only the age matters: a deletion, or one of a patient without a label.
    pub fn unread(version: Version) -> Self {
        Self {
            version,
            filed_under: FiledUnder::Other(None),
            subject: Subject::Unstated,
            time: None,
            readings: Readings::default(),
        }
    }

    /// An index into the labels, if the Encounter that it names has a label.
    pub fn stay(&self) -> Option<usize> {
        match self.filed_under {
            FiledUnder::Labelled(stay) => Some(stay),
            FiledUnder::Other(_) => None,
        }
    }

    /// Whether it names a labelled Encounter, or else no Encounter's id and perhaps a labelled patient.
    fn is_labelled(&self) -> bool {
        matches!(
            (&self.filed_under, &self.subject),
            (FiledUnder::Labelled(_), _)
                | (
                    FiledUnder::Other(None | Some(NamedEncounter::Number(_))),
                    Subject::Other(_)
                )
        )
    }
}

pub(crate) struct Server<'a> {
    labels: &'a Labels,
    pub hospital: Hospital<'a>,
    pub patients: BTreeMap<String, Located>,
    /// By index into the labels.
    pub admissions: HashMap<usize, Admission>,
    /// The subject of every version of a labelled Encounter, with its index into the labels. An
    /// earlier load may have stored the stay under any of them.
    pub subjects: Vec<(Version, usize, Subject)>,
    /// By the id of the Encounter, labelled or not.
    pub visits: BTreeMap<String, KnownVisit>,
    pub observations: Vec<Observed>,
    /// For each Observation's id, an index into `observations`.
    observation_ids: HashMap<String, usize>,
    /// The ids of the deleted Observations of which no export has a version, each with its export.
    pub unseen_deletions: HashMap<String, usize>,
    pub skipped: Skipped,
    /// For each export, the time after which none of its results can have been taken.
    pub horizons: Vec<Timestamp>,
    /// The newest version of each Encounter without a label that may be a labelled patient's, by its id.
    pub unlabelled: HashMap<String, Box<Encounter>>,
    /// The types of which a resource has come again from a later export, just as it was.
    pub repeated: BTreeSet<Kind>,
    /// The newest version of each Location and each Encounter without a label, by its type and id.
    others: HashMap<(Kind, String), Version>,
}

impl<'a> Server<'a> {
    pub fn new(mapping: &'a Mapping, labels: &'a Labels) -> Self {
        Self {
            labels,
            hospital: Hospital::new(mapping),
            patients: BTreeMap::new(),
            admissions: HashMap::new(),
            subjects: Vec::new(),
            visits: BTreeMap::new(),
            observations: Vec::new(),
            observation_ids: HashMap::new(),
            unseen_deletions: HashMap::new(),
            skipped: Skipped::new(),
            horizons: Vec::new(),
            unlabelled: HashMap::new(),
            repeated: BTreeSet::new(),
            others: HashMap::new(),
        }
    }

    /// Takes one line of an export, or says why it cannot be used.
    pub fn take(&mut self, line: Line, text: &str) -> Result<Taken, String> {
        let (resource, mut version) = match line {
            Line::Observation(id, observed) => {
                let is_subset = observed.version.is_subset;
                if let Some(id) = &id {
                    self.unseen_deletions.remove(id);
                }
                self.keep(id, observed)?;
                return Ok(Taken {
                    kind: Some("Observation"),
                    reports_loss: false,
                    is_subset,
                });
            }
            Line::Other(resource, version) => (*resource, version),
            Line::Deleted(deletion, mut version) => {
                version.updated = deletion.updated();
                let kind = deletion.kind();
                self.delete_one(&deletion.resource_type, deletion.id, version)?;
                return Ok(Taken {
                    kind,
                    reports_loss: false,
                    is_subset: false,
                });
            }
        };
        let envelope: Envelope =
            serde_json::from_str(text).map_err(|error| malformed(&error, text))?;
        (version.updated, version.is_withdrawn) = (envelope.updated(), envelope.is_withdrawn());
        version.is_subset = envelope.is_subset();
        let taken = Taken {
            is_subset: version.is_subset && resource.kind().is_some(),
            kind: resource.kind(),
            reports_loss: matches!(&resource, Resource::OperationOutcome(outcome) if outcome.reports_loss()),
        };
        self.apply(resource, text, &envelope, version)?;
        Ok(taken)
    }

    fn apply(
        &mut self,
        resource: Resource,
        text: &str,
        envelope: &Envelope,
        version: Version,
    ) -> Result<(), String> {
        match resource {
            Resource::Patient(patient) => {
                let id = patient.id.clone().ok_or("this Patient has no id")?;
                if !is_resource_id(&id) {
                    return Err("a Patient's id may have no `|` and no outer spaces".into());
                }
                self.register(id, patient, version)?;
            }
            Resource::Encounter(encounter) => {
                let id = encounter.id.clone();
                self.admit(id.as_deref(), Admission { version, encounter })?;
            }
            Resource::Location(location) => {
                if self.is_newest(Kind::Location, location.id.as_deref(), &version) {
                    self.hospital.add_location(location);
                }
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
            .chain(admissions.map(|each| (&each.version, &each.encounter.modifier_extension)))
            .filter_map(|(version, modifiers)| Some((version, refuse_modifiers(modifiers).err()?)))
            .min_by_key(|&(version, _)| (version.export, &version.path, version.line))
    }

    pub fn skip(&mut self, reason: Skip) {
        *self.skipped.entry(reason).or_default() += 1;
    }

    /// Notes a version of a Location or of an Encounter without a label, and says whether it counts.
    /// Such a resource refuses no export, so its hash decides if nothing else does.
    fn is_newest(&mut self, kind: Kind, id: Option<&str>, version: &Version) -> bool {
        let key = (kind, id.unwrap_or_default().to_owned());
        let known = self.others.get(&key);
        // Every export may bring the Locations that it refers to.
        if kind == Kind::Encounter && known.is_some_and(|known| version.repeats(known)) {
            self.repeated.insert(kind);
        }
        let is_newer = |known: &Version| {
            version
                .supersedes(known)
                .unwrap_or(version.text > known.text)
        };
        let is_newest = known.is_none_or(is_newer);
        if is_newest {
            self.others.insert(key, version.clone());
        }
        is_newest
    }

    fn register(&mut self, id: String, patient: Patient, version: Version) -> Result<(), String> {
        let mut located = Located {
            version,
            patient,
            former: Vec::new(),
        };
        if let Some(mut other) = self.patients.remove(&id) {
            self.repeated.extend(
                located
                    .version
                    .repeats(&other.version)
                    .then_some(Kind::Patient),
            );
            if !located.version.supersedes(&other.version)? {
                std::mem::swap(&mut located, &mut other);
            }
            located.former.append(&mut other.former);
            located.former.push(other);
        }
        self.patients.insert(id, located);
        Ok(())
    }

    fn admit(&mut self, id: Option<&str>, admission: Admission) -> Result<(), String> {
        self.note_visit(id, &admission);
        if admission.encounter.has_unreadable_bounds() {
            self.skip(Skip::Bounds);
        }
        let Some(stay) = id.and_then(|id| self.labels.index_of(id)) else {
            self.skip(match admission.version.is_withdrawn {
                true => Skip::UnlabelledChange,
                false => Skip::UnlabelledEncounter,
            });
            if self.is_newest(Kind::Encounter, id, &admission.version) {
                self.relate(id, &admission);
                let patient = admission.encounter.subject.id_of("Patient");
                if patient.is_none_or(|patient| !self.labels.stays_of(patient).is_empty()) {
                    self.unlabelled
                        .extend(id.map(|id| (id.into(), admission.encounter)));
                }
            }
            return Ok(());
        };
        let labelled = self.labels.stays[stay].patient.expose();
        let subject = Subject::of(&admission.encounter.subject, labelled);
        let version = admission.version.clone();
        self.subjects.push((version, stay, subject));
        let earlier = self.admissions.get(&stay);
        if earlier.is_some_and(|earlier| admission.version.repeats(&earlier.version)) {
            self.repeated.insert(Kind::Encounter);
        }
        match earlier {
            Some(earlier) if !admission.version.supersedes(&earlier.version)? => {}
            _ => {
                self.relate(id, &admission);
                self.admissions.insert(stay, admission);
            }
        }
        Ok(())
    }

    /// Gives the time of the export that was read last to the retractions of Encounters that have none.
    pub fn date_retractions(&mut self, as_of: Option<Timestamp>) {
        for retraction in self.visits.values_mut().flat_map(|it| &mut it.retraction) {
            retraction.updated = retraction.updated.or(as_of);
        }
    }

    fn note_visit(&mut self, id: Option<&str>, Admission { version, encounter }: &Admission) {
        if let Some(known) = id.and_then(|id| self.visits.get_mut(id))
            && version.is_withdrawn
            && version.supersedes(&known.version) == Ok(true)
        {
            known.retraction.get_or_insert_with(|| version.clone());
        }
        let Some((id, visit)) = id.zip(encounter.visit()) else {
            return;
        };
        let is_newer = |known: &KnownVisit| {
            let begins_earlier = visit.start.precedes(known.visit.start);
            version.supersedes(&known.version).unwrap_or(begins_earlier)
        };
        if self.visits.get(id).is_none_or(is_newer) {
            let (version, subject) = (version.clone(), Subject::stated(&encounter.subject));
            self.visits.insert(
                id.into(),
                KnownVisit {
                    version,
                    subject,
                    visit,
                    retraction: None,
                },
            );
        }
    }

    fn relate(&mut self, id: Option<&str>, Admission { version, encounter }: &Admission) {
        if let Some(id) = id {
            self.hospital
                .visits
                .add(id, encounter, version.is_withdrawn);
        }
    }

    fn keep(&mut self, id: Option<String>, observed: Observed) -> Result<(), String> {
        let is_withdrawn = observed.version.is_withdrawn;
        let known = id
            .as_ref()
            .and_then(|id| self.observation_ids.get(id))
            .copied();
        let Some(index) = known else {
            if is_withdrawn && id.is_none() {
                self.skip(Skip::RetractionWithoutId);
            } else if is_withdrawn && !observed.is_labelled() {
                self.skip(Skip::UnlabelledChange);
            }
            let index = self.observations.len();
            self.observation_ids.extend(id.map(|id| (id, index)));
            self.observations.push(observed);
            return Ok(());
        };
        let earlier = &self.observations[index];
        if observed.version.repeats(&earlier.version) {
            self.repeated.insert(Kind::Observation);
        }
        if observed.version.supersedes(&earlier.version)? {
            let has_left = is_withdrawn || observed.is_labelled();
            if has_left && !earlier.is_labelled() && !earlier.version.is_withdrawn {
                self.skip(Skip::UnlabelledChange);
            }
            let kept = &mut self.observations[index];
            if is_withdrawn && kept.version.is_withdrawn && !observed.is_labelled() {
                // A deletion does not say of which stay the retraction was.
                kept.version = observed.version;
            } else {
                *kept = observed;
            }
        }
        Ok(())
    }

    fn delete(&mut self, text: &str, version: &Version) -> Result<(), String> {
        let deletions = Deletions::read(text).ok_or(
            "a Bundle may only list deletions, each a DELETE of TYPE/ID; give every other resource \
             a line of its own",
        )?;
        for (kind, id) in deletions {
            // The Bundle's own time says nothing of when each resource was deleted.
            let version = Version {
                updated: None,
                ..version.clone()
            };
            self.delete_one(&kind, id, version)?;
        }
        Ok(())
    }

    fn delete_one(&mut self, kind: &str, id: String, mut version: Version) -> Result<(), String> {
        version.is_withdrawn = true;
        version.text = digest_of(format!("{kind}/{id}").as_bytes());
        match kind {
            "Observation" => {
                if !self.observation_ids.contains_key(&id) {
                    self.unseen_deletions.insert(id.clone(), version.export);
                }
                self.keep(Some(id), Observed::unread(version))?;
            }
            "Encounter" => {
                let encounter = Box::default();
                self.admit(Some(&id), Admission { version, encounter })?;
            }
            "Patient" => {
                self.skip(Skip::DeletedPatient);
                // A deletion is a version without identifiers or links, so it drops them all.
                self.register(id, Patient::default(), version)?;
            }
            _ => self.skip(Skip::Unused(printable(kind))),
        }
        Ok(())
    }
}
