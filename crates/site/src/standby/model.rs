//! A standby model, and the files in a site's folder that keep it and its predecessors' names.
//!
//! They lie beside the settings and outside `data/`, since a site needs its standby most when it
//! has lost everything else. Only an operator's command writes them, but for the *spare*, a second copy
//! of the model that the site keeps.

use std::collections::{BTreeMap, BTreeSet};
use std::fs::{self, File};
use std::io::{self, ErrorKind, Write};
use std::path::Path;
use std::sync::Arc;

use serde::de::DeserializeOwned;
use serde::{Deserialize, Serialize};
use tamsin_learn::{Members, Model};
use tamsin_node::SiteConfig;
use tamsin_protocol::{Digest, ModelSpec, Part, Parts, Pseudonym};
use tamsin_records::{MEASUREMENTS, PatientId, Row};

use super::bare_ids::BareIds;
use super::marks::{mark_of_patient, mark_of_row, mark_of_stay};

/// The installed standby.
pub(super) const MODEL_FILE: &str = "standby.json";
/// A folder beside that file, which no backup takes. It has the spare under the same name, and a stamp that tells a
/// site which has lost its data from a copy without any.
pub(super) const STAMP_FOLDER: &str = "standby-stamp";
/// The origin of each standby that was ever installed, by its version.
const HISTORY_FILE: &str = "standby-history.json";

/// A standby needs this many septic stays, and as many others. With fewer it would give everyone
/// nearly the same risk.
const STAYS_OF_EACH_KIND_MIN: u64 = 10;

/// Why a standby cannot be made, read or installed.
#[derive(Debug, thiserror::Error)]
pub enum StandbyError {
    /// One of its files is not as it was written.
    #[error("{0} is damaged, or was written by a later release")]
    Damaged(&'static str),
    /// One of its files cannot be read or removed.
    #[error("cannot use {0}: {1}")]
    File(&'static str, io::Error),
    /// One of its files cannot be written.
    #[error(transparent)]
    Write(#[from] tamsin_node::Error),
    /// The records are too few to learn from.
    #[error(
        "a standby needs at least {STAYS_OF_EACH_KIND_MIN} stays with sepsis and as many without, \
         and these records have {septic} and {others}"
    )]
    TooFew {
        /// The stays with a septic hour.
        septic: u64,
        /// The rest.
        others: u64,
    },
    /// The learner failed.
    #[error(transparent)]
    Learner(#[from] tamsin_learn::Error),
}

/// What a standby was trained on.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Origin {
    /// Covers every hour, value and label, but neither the ids nor the order of the stays.
    pub records_digest: Digest,
    /// How many records.
    pub records: u64,
    /// How many stays.
    pub stays: u64,
    /// How many of those have a septic hour.
    pub septic_stays: u64,
}

impl Origin {
    fn of(stays: &[&[Row]]) -> Self {
        let mut digests = Vec::from_iter(stays.iter().map(|rows| digest_of_stay(rows)));
        digests.sort_unstable();
        let septic = stays
            .iter()
            .filter(|rows| rows.iter().any(|row| row.label == Some(true)));
        Self {
            records_digest: Digest::of("tamsin standby records 1", &[digests.as_flattened()]),
            records: stays.iter().map(|rows| rows.len() as u64).sum(),
            stays: stays.len() as u64,
            septic_stays: septic.count() as u64,
        }
    }
}

fn digest_of_stay(rows: &[Row]) -> [u8; 32] {
    let mut bytes = Vec::new();
    for row in rows {
        bytes.extend(row.hour.to_le_bytes());
        bytes.push(u8::from(row.label == Some(true)));
        let standard = &row.values[..MEASUREMENTS.len()];
        bytes.extend(standard.iter().flat_map(|value| value.to_le_bytes()));
    }
    blake3::hash(&bytes).into()
}

/// What [`MODEL_FILE`] holds. It has no record, and ids only hashed or encrypted with a key.
#[derive(Serialize, Deserialize)]
struct Contents {
    origin: Origin,
    /// The features and settings that it was trained with, which a later release may no longer ship.
    features: String,
    settings: String,
    /// The member of the base learner.
    weights: Vec<u8>,
    /// Those of the stays that it was trained on.
    marks: BTreeSet<u64>,
    /// Those of their patients, at the site where it is installed.
    patients: BTreeSet<u64>,
    /// The pseudonyms that those patients would have. A file of d5d8d780 has none, and keeps its checksum.
    #[serde(default, skip_serializing_if = "Vec::is_empty")]
    pseudonyms: Vec<Pseudonym>,
    #[serde(default, skip_serializing_if = "Option::is_none")]
    bare_ids: Option<BareIds>,
}

impl Contents {
    /// Covers all that is the same at every hospital.
    fn shared_checksum(&self) -> Digest {
        let spec = (&self.features, &self.settings);
        checksum(&(&self.origin, spec, &self.weights, &self.marks))
    }
}

/// A model that was trained on records from outside the federation.
pub struct Standby {
    version: Digest,
    model: Arc<dyn Model>,
    contents: Contents,
}

impl Standby {
    /// Trains the base learner on `stays`. The same stays give the same version, in any order.
    pub fn train(stays: &[&[Row]]) -> Result<Self, StandbyError> {
        let origin = Origin::of(stays);
        let (septic, others) = (origin.septic_stays, origin.stays - origin.septic_stays);
        if septic.min(others) < STAYS_OF_EACH_KIND_MIN {
            return Err(StandbyError::TooFew { septic, others });
        }
        // The federation's own features and settings may have been tuned on its patients.
        let shipped = tamsin_learn::default_spec(ModelSpec::BASE_LEARNER, 0)?;
        let spec = tamsin_learn::suited_to(1, shipped);
        Self::of(Contents {
            origin,
            weights: tamsin_learn::ridge::pooled_member(&spec, stays)?
                .bytes()
                .to_vec(),
            features: spec.features,
            settings: spec.settings,
            marks: stays.iter().filter_map(|rows| mark_of_stay(rows)).collect(),
            patients: BTreeSet::new(),
            pseudonyms: Vec::new(),
            bare_ids: None,
        })
    }

    fn of(contents: Contents) -> Result<Self, StandbyError> {
        let learner = tamsin_learn::learner(&ModelSpec {
            features: contents.features.clone(),
            settings: contents.settings.clone(),
            ..tamsin_learn::default_spec(ModelSpec::BASE_LEARNER, 0)?
        })?;
        let parts = Parts {
            shared: Vec::new(),
            home: vec![Part::new(contents.weights.clone())],
        };
        let model = learner.combiner().combine(&Members::alone(&parts)).model;
        let names = [&learner.identity().0[..], &contents.shared_checksum().0];
        Ok(Self {
            version: Digest::of("tamsin standby version 1", &names),
            model: model.ok_or(StandbyError::Damaged(MODEL_FILE))?,
            contents,
        })
    }

    /// The `model_version` of its risks.
    pub fn version(&self) -> Digest {
        self.version
    }

    /// What it was trained on.
    pub fn origin(&self) -> Origin {
        self.contents.origin
    }

    /// The model itself.
    pub fn model(&self) -> &dyn Model {
        &*self.model
    }

    /// Whether these rows are recognisably of a stay that it was trained on.
    pub fn has_seen(&self, rows: &[Row]) -> bool {
        let mut marks = rows.iter().filter_map(mark_of_row);
        marks.any(|mark| self.contents.marks.contains(&mark))
    }

    /// Whether it was trained on a stay of this patient. `site` is the one where it is installed.
    pub fn has_seen_patient(&self, site: &SiteConfig, patient: &PatientId) -> bool {
        let mark = mark_of_patient(site, patient);
        self.contents.patients.contains(&mark)
    }

    /// The standby that is installed in a site's folder, if any.
    pub fn read(folder: &Path) -> Result<Option<Self>, StandbyError> {
        read(folder, MODEL_FILE)?.map(Self::of).transpose()
    }

    /// The spare in a site's folder, if it is sound. It counts only while the standby's own file is damaged.
    pub fn read_spare(folder: &Path) -> Option<Self> {
        Self::read(&folder.join(STAMP_FOLDER)).ok()?
    }

    /// Makes the spare a sound copy of `standby`, or removes it.
    pub(super) fn keep_spare(folder: &Path, standby: Option<&Self>) -> Result<(), StandbyError> {
        let folder = folder.join(STAMP_FOLDER);
        let Some(Self { contents, .. }) = standby else {
            return remove(&folder);
        };
        let spare = read::<Contents>(&folder, MODEL_FILE);
        if spare.is_ok_and(|it| it.is_some_and(|it| checksum(&it) == checksum(contents))) {
            return Ok(());
        }
        _ = fs::create_dir(&folder);
        let path = folder.join(MODEL_FILE);
        let fill = |file: &mut File| file.write_all(text_of(contents).as_bytes());
        let written = tamsin_files::replace(&path, &path.with_extension("new"), fill);
        (written.map(drop)).map_err(|error| StandbyError::File(MODEL_FILE, error))
    }

    /// Every standby that was ever installed in a site's folder, by its version.
    pub fn history(folder: &Path) -> Result<BTreeMap<Digest, Origin>, StandbyError> {
        Ok(read(folder, HISTORY_FILE)?.unwrap_or_default())
    }

    /// Durably takes the place of any standby in a site's folder. `patients` are those of the stays
    /// that it was trained on.
    pub fn install<'a>(
        &mut self,
        site: &SiteConfig,
        patients: impl Iterator<Item = &'a PatientId>,
        pseudonyms: &[Pseudonym],
    ) -> Result<(), StandbyError> {
        let patients = Vec::from_iter(patients);
        self.contents.bare_ids = BareIds::seal(site, &patients);
        let marks = patients
            .iter()
            .map(|patient| mark_of_patient(site, patient));
        self.contents.patients = marks.collect();
        self.contents.pseudonyms = pseudonyms.to_vec();
        self.contents.pseudonyms.sort_unstable();
        let folder = &site.folder;
        // Without the lock, one of two commands could write a history that lacks the other's version.
        let locked = File::open(folder).and_then(|opened| opened.lock().map(|()| opened));
        let _locked = locked.map_err(|error| StandbyError::File(HISTORY_FILE, error))?;
        // The history comes first, so that no version serves which could not be traced later.
        let mut history = Self::history(folder)?;
        history.insert(self.version, self.origin());
        write(folder, HISTORY_FILE, &history)?;
        Self::keep_spare(folder, None)?;
        write(folder, MODEL_FILE, &self.contents)
    }

    /// The pseudonyms that it was installed with, in order.
    pub(super) fn pseudonyms(&self) -> &[Pseudonym] {
        &self.contents.pseudonyms
    }

    /// Those of its ids that have another pseudonym at each hospital.
    pub(super) fn bare_ids(&self) -> Option<&BareIds> {
        self.contents.bare_ids.as_ref()
    }

    /// Durably removes any standby from a site's folder, sound or not.
    pub fn remove(folder: &Path) -> Result<(), StandbyError> {
        remove(folder).and(Self::keep_spare(folder, None))
    }
}

fn remove(folder: &Path) -> Result<(), StandbyError> {
    let removed = fs::remove_file(folder.join(MODEL_FILE));
    match removed.and_then(|()| File::open(folder)?.sync_all()) {
        Err(error) if error.kind() == ErrorKind::NotFound => Ok(()),
        outcome => outcome.map_err(|error| StandbyError::File(MODEL_FILE, error)),
    }
}

/// Any of the files, as JSON.
#[derive(Serialize, Deserialize)]
struct Checked<T> {
    checksum: Digest,
    contents: T,
}

/// The number in its context is the version of the files' format.
fn checksum(contents: &impl Serialize) -> Digest {
    let bytes = postcard::to_stdvec(contents).expect("plain data can be encoded");
    Digest::of("tamsin standby file 1", &[&bytes])
}

fn read<T: Serialize + DeserializeOwned>(
    folder: &Path,
    name: &'static str,
) -> Result<Option<T>, StandbyError> {
    let bytes = match fs::read(folder.join(name)) {
        Ok(bytes) => bytes,
        Err(error) if error.kind() == ErrorKind::NotFound => return Ok(None),
        Err(error) => return Err(StandbyError::File(name, error)),
    };
    match serde_json::from_slice::<Checked<T>>(&bytes) {
        Ok(file) if file.checksum == checksum(&file.contents) => Ok(Some(file.contents)),
        _ => Err(StandbyError::Damaged(name)),
    }
}

fn text_of(contents: &impl Serialize) -> String {
    let checksum = checksum(contents);
    serde_json::to_string(&Checked { checksum, contents }).expect("plain data can be encoded")
}

fn write(folder: &Path, name: &str, contents: &impl Serialize) -> Result<(), StandbyError> {
    let text = text_of(contents);
    Ok(tamsin_node::replace_file(&folder.join(name), &text)?)
}
