//! A file for each run that a restart would not end, so that a site still answers for it afterwards.
//!
//! The file's name says where the run is, and its content whom it was sent. A file that is empty or
//! damaged stands for everyone. So a full disk, which still takes an empty file, holds up no run.

use std::collections::{BTreeMap, BTreeSet};
use std::fs::{self, File};
use std::io::{self, ErrorKind, Write};
use std::path::{Path, PathBuf};

use tamsin_protocol::{Digest, Pseudonym};

use crate::whereabouts::Whereabouts;

const FOLDER: &str = "workers";

type Patients = BTreeSet<Pseudonym>;

pub struct Notes {
    own: PathBuf,
    mirror: Option<PathBuf>,
}

impl Notes {
    pub fn new(data: &Path, mirror: Option<&Path>) -> Self {
        Self {
            own: data.join(FOLDER),
            mirror: mirror.map(|mirror| mirror.join(FOLDER)),
        }
    }

    /// Those of an audit's runs, which lie in the folder of its reading.
    pub fn of_reading(folder: &Path) -> Self {
        Self {
            own: folder.to_owned(),
            mirror: None,
        }
    }

    /// Makes the folder while the disk has room. [`Self::write`] tries again, and reports a failure.
    pub fn prepare(&self) {
        _ = make_folder(&self.own);
    }

    /// Each run, with all whom either copy of its note names.
    pub fn read(&self) -> io::Result<BTreeMap<Whereabouts, Option<Patients>>> {
        let mut runs = BTreeMap::new();
        for folder in self.folders() {
            let entries = match fs::read_dir(folder) {
                Err(error) if error.kind() == ErrorKind::NotFound => continue,
                // A site must be able to start on its own disk alone.
                Err(_) if *folder != self.own => continue,
                entries => entries?,
            };
            for entry in entries {
                let entry = entry?;
                let name = entry.file_name();
                if let Some(whereabouts) = name.to_str().and_then(Whereabouts::from_name) {
                    let named = fs::read(entry.path()).ok().and_then(|bytes| decode(&bytes));
                    let all = runs.entry(whereabouts).or_insert(Some(Patients::new()));
                    *all = all.take().zip(named).map(|(all, named)| &all | &named);
                }
            }
        }
        Ok(runs)
    }

    pub fn write(&self, run: &Whereabouts, patients: &Patients) -> io::Result<()> {
        self.write_both(run, &encode(patients))
    }

    pub fn write_for_everyone(&self, run: &Whereabouts) -> io::Result<()> {
        self.write_both(run, &[])
    }

    fn write_both(&self, run: &Whereabouts, bytes: &[u8]) -> io::Result<()> {
        if let Some(Err(error)) = self.mirror.as_ref().map(|mirror| write(mirror, run, bytes)) {
            tracing::warn!(%error, "cannot note in the mirror whom a worker is sent");
        }
        write(&self.own, run, bytes)
    }

    /// A note that stays or comes back only has its run swept again.
    pub fn remove(&self, run: &Whereabouts) {
        for folder in self.folders() {
            _ = fs::remove_file(folder.join(run.name()));
        }
    }

    fn folders(&self) -> impl Iterator<Item = &PathBuf> {
        [&self.own].into_iter().chain(&self.mirror)
    }
}

pub fn make_folder(folder: &Path) -> io::Result<()> {
    match fs::create_dir(folder) {
        Err(error) if error.kind() == ErrorKind::AlreadyExists => Ok(()),
        made => made.and_then(|()| File::open(folder.join(".."))?.sync_all()),
    }
}

fn write(folder: &Path, run: &Whereabouts, bytes: &[u8]) -> io::Result<()> {
    make_folder(folder)?;
    let mut file = File::create(folder.join(run.name()))?;
    if file
        .write_all(bytes)
        .and_then(|()| file.sync_all())
        .is_err()
    {
        file.set_len(0)?;
        file.sync_all()?;
    }
    File::open(folder)?.sync_all()
}

fn checksum(bytes: &[u8]) -> Digest {
    Digest::of("tamsin worker note 1", &[bytes])
}

pub fn encode(patients: &Patients) -> Vec<u8> {
    let mut bytes = Vec::from_iter(patients.iter().flat_map(|patient| patient.0));
    bytes.extend(checksum(&bytes).0);
    bytes
}

pub fn decode(bytes: &[u8]) -> Option<Patients> {
    let (patients, digest) = bytes.split_last_chunk()?;
    let pseudonyms = patients.as_chunks().0.iter().copied().map(Pseudonym);
    (checksum(patients) == Digest(*digest)).then(|| pseudonyms.collect())
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_note_outlasts_either_disk_and_a_damaged_one_stands_for_everyone() -> io::Result<()> {
        let (data, mirror) = (tempfile::tempdir()?, tempfile::tempdir()?);
        let notes = Notes::new(data.path(), Some(mirror.path()));
        let run = Whereabouts::from_name("2305843009213693952_ray_10.0.0.7__boot_1-2-3").unwrap();
        let patients = Patients::from([Pseudonym([1; 16]), Pseudonym([2; 16])]);
        notes.write(&run, &patients)?;
        fs::remove_dir_all(&notes.own)?;
        assert!(notes.read()? == [(run.clone(), Some(patients))].into());

        write(&notes.own, &run, &[])?;
        assert!(notes.read()? == [(run.clone(), None)].into());
        notes.remove(&run);
        assert!(notes.read()?.is_empty());
        Ok(())
    }
}
