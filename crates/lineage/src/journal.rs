//! Which checkpoints open erasures have retired. Once the files are deleted nothing else remembers, and a
//! certificate must name them even if the site crashed before it attested. It holds tokens and digests only.

use std::path::{Path, PathBuf};
use std::sync::{Arc, Weak};

use tamsin_protocol::{Digest, Purge};

use crate::disk::Disk;
use crate::{Error, salvage};

const FILE_NAME: &str = "v1";
const DRAFT_NAME: &str = "v1-draft";
/// The file is rewritten when it has grown by this much more than twice its length after the last rewrite.
const SLACK_BYTES: u64 = 32 << 10;

/// A file of notes, each a [`Purge`] that lacks its replacements. A note is needed while its `Arc` lives.
pub(crate) struct Journal {
    disk: Arc<dyn Disk>,
    folder: PathBuf,
    notes: Vec<Weak<Purge>>,
    length_bytes: u64,
    rewrite_at_bytes: u64,
}

impl Journal {
    /// Also returns the notes of earlier processes. They stay in the file until its next rewrite.
    pub fn open(disk: Arc<dyn Disk>, folder: &Path) -> Result<(Self, Vec<Purge>), Error> {
        disk.create_folder(folder)?;
        let bytes = salvage::read_all(&*disk, &folder.join(FILE_NAME))?;
        let (mut recovered, mut rest) = (Vec::new(), &bytes[..]);
        while let Some((note, after)) = decode(rest) {
            recovered.push(note);
            rest = after;
        }
        let length_bytes = (bytes.len() - rest.len()) as u64;
        let journal = Self {
            disk,
            folder: folder.to_owned(),
            notes: Vec::new(),
            length_bytes,
            rewrite_at_bytes: SLACK_BYTES,
        };
        Ok((journal, recovered))
    }

    /// Makes `notes` durable.
    pub fn write(&mut self, notes: &[Arc<Purge>]) -> Result<(), Error> {
        self.notes.extend(notes.iter().map(Arc::downgrade));
        let file = self.folder.join(FILE_NAME);
        if self.length_bytes > 0 && self.length_bytes < self.rewrite_at_bytes {
            let bytes = encode(notes.iter().cloned());
            let appended =
                self.disk.write(&file, self.length_bytes, &bytes).and_then(|()| self.disk.sync(&file));
            self.length_bytes = if appended.is_ok() { self.length_bytes + bytes.len() as u64 } else { 0 };
            return appended;
        }
        self.length_bytes = 0;
        self.notes.retain(|note| note.strong_count() > 0);
        let bytes = encode(self.notes.iter().filter_map(Weak::upgrade));
        let draft = self.folder.join(DRAFT_NAME);
        self.disk.remove(&draft)?;
        self.disk.write(&draft, 0, &bytes)?;
        self.disk.sync(&draft)?;
        self.disk.rename(&draft, &file)?;
        self.disk.sync(&self.folder)?;
        self.length_bytes = bytes.len() as u64;
        self.rewrite_at_bytes = 2 * self.length_bytes + SLACK_BYTES;
        Ok(())
    }
}

fn check(note: &[u8]) -> Digest {
    Digest::of("tamsin journal 1", &[note])
}

fn encode(notes: impl Iterator<Item = Arc<Purge>>) -> Vec<u8> {
    let frame = |note| {
        let note = postcard::to_stdvec(&note)?;
        postcard::to_stdvec(&(check(&note), note))
    };
    notes.flat_map(|note| frame(note).expect("a purge is plain data")).collect()
}

fn decode(bytes: &[u8]) -> Option<(Purge, &[u8])> {
    let ((digest, note), rest) = postcard::take_from_bytes::<(Digest, &[u8])>(bytes).ok()?;
    (digest == check(note)).then(|| postcard::from_bytes(note).ok()).flatten().map(|note| (note, rest))
}
