//! Which checkpoints pending erasures have retired. Once the files are deleted nothing else
//! remembers, and a certificate must name them even if the site crashed before it attested. It
//! holds pseudonyms and digests only.

use std::path::{Path, PathBuf};
use std::sync::{Arc, Weak};

use tamsin_protocol::{Digest, Purge};
use tamsin_store::{Disk, Error, salvage};

const FILE_NAME: &str = "v1";
const TEMPORARY_NAME: &str = "v1-draft";
/// The file is rewritten when it has grown by this much more than twice its length after the last
/// rewrite.
const SLACK_BYTES: u64 = 32 << 10;
/// Room that is set aside beyond the end of the file, so that erasures can be noted on a full disk.
const RESERVE_BYTES: u64 = 4 << 20;

/// A file of notes, each a [`Purge`] that lacks its replacements. A note is needed while its `Arc`
/// lives.
pub(crate) struct RetirementLog {
    disk: Arc<dyn Disk>,
    folder: PathBuf,
    notes: Vec<Weak<Purge>>,
    /// How many of those, from the first, are durable.
    written: usize,
    /// Whether the file's name is.
    is_named: bool,
    length_bytes: u64,
    rewrite_at_bytes: u64,
}

impl RetirementLog {
    /// Also returns the notes of earlier processes.
    pub fn open(disk: Arc<dyn Disk>, folder: &Path) -> Result<(Self, Vec<Arc<Purge>>), Error> {
        disk.create_folder(folder)?;
        let file = folder.join(FILE_NAME);
        let bytes = salvage::read_all(&*disk, &file)?;
        let (mut recovered, mut rest) = (Vec::new(), &bytes[..]);
        // Damage costs only the notes that it hits.
        while let Some((note, after)) = (0..rest.len()).find_map(|start| decode(&rest[start..])) {
            recovered.push(Arc::new(note));
            rest = after;
        }
        let retirement_log = Self {
            disk,
            folder: folder.to_owned(),
            notes: recovered.iter().map(Arc::downgrade).collect(),
            // The last process may not have synced them, and those that are still needed are few.
            written: 0,
            is_named: false,
            length_bytes: (bytes.len() - rest.len()) as u64,
            rewrite_at_bytes: 0,
        };
        retirement_log.top_up_reserve();
        Ok((retirement_log, recovered))
    }

    /// Takes in notes for the next [`Self::write`].
    pub fn add(&mut self, notes: Vec<Arc<Purge>>) {
        self.notes.extend(notes.iter().map(Arc::downgrade));
    }

    /// Makes all the notes durable.
    pub fn write(&mut self) -> Result<(), Error> {
        if self.notes[self.written..]
            .iter()
            .all(|note| note.strong_count() == 0)
        {
            return Ok(());
        }
        // A rewrite needs room, and an append has its reserve.
        if self.length_bytes < self.rewrite_at_bytes || self.rewrite().is_err() {
            self.append()?;
        }
        if !self.is_named {
            self.disk.sync(&self.folder)?;
        }
        (self.written, self.is_named) = (self.notes.len(), true);
        self.top_up_reserve();
        Ok(())
    }

    fn append(&mut self) -> Result<(), Error> {
        let (file, bytes) = (
            self.folder.join(FILE_NAME),
            encode(&self.notes[self.written..]),
        );
        self.disk.write(&file, self.length_bytes, &bytes)?;
        self.disk.sync(&file)?;
        self.length_bytes += bytes.len() as u64;
        Ok(())
    }

    /// Replaces the file by one of the notes that are still needed.
    fn rewrite(&mut self) -> Result<(), Error> {
        let (temporary, bytes) = (self.folder.join(TEMPORARY_NAME), encode(&self.notes));
        let length_bytes = bytes.len() as u64;
        self.disk.remove(&temporary)?;
        // The old file's reserve goes with it, so the new one needs its own first.
        match self.disk.reserve(&temporary, length_bytes + RESERVE_BYTES) {
            Err(error) if error.is_disk_full() => {
                return self.disk.remove(&temporary).and(Err(error));
            }
            _ => {}
        }
        self.disk.write(&temporary, 0, &bytes)?;
        self.disk.sync(&temporary)?;
        self.disk.rename(&temporary, &self.folder.join(FILE_NAME))?;
        self.notes.retain(|note| note.strong_count() > 0);
        (self.written, self.is_named) = (0, false);
        (self.length_bytes, self.rewrite_at_bytes) = (length_bytes, 2 * length_bytes + SLACK_BYTES);
        Ok(())
    }

    fn top_up_reserve(&self) {
        // This fails on a disk that is full already, and on file systems that set no room aside.
        _ = self.disk.reserve(
            &self.folder.join(FILE_NAME),
            self.length_bytes + RESERVE_BYTES,
        );
    }
}

fn check(note: &[u8]) -> Digest {
    Digest::of("tamsin journal 1", &[note])
}

fn encode(notes: &[Weak<Purge>]) -> Vec<u8> {
    let frame = |note| {
        let note = postcard::to_stdvec(&note)?;
        postcard::to_stdvec(&(check(&note), note))
    };
    notes
        .iter()
        .filter_map(Weak::upgrade)
        .flat_map(|note| frame(note).expect("a purge is plain data"))
        .collect()
}

fn decode(bytes: &[u8]) -> Option<(Purge, &[u8])> {
    let ((digest, note), rest) = postcard::take_from_bytes::<(Digest, &[u8])>(bytes).ok()?;
    (digest == check(note))
        .then(|| postcard::from_bytes(note).ok())
        .flatten()
        .map(|note| (note, rest))
}
