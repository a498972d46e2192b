//! The ward's folder, with one file for each patient, to which records are only appended.
//!
//! A patient is in no other file, so forgetting one is removing it. A database would keep deleted
//! rows in its log and free pages. Records are framed with COBS between zero bytes, so a damaged one
//! costs no other. Files are named by random numbers.
//!
//! An erased patient's file lies in a second folder, in memory. Only an empty file on the disk says that
//! there is one.

use std::collections::HashSet;
use std::fs::{self, DirBuilder, File, OpenOptions};
use std::io::{self, BufRead, BufReader, BufWriter, Read, Write};
use std::os::unix::fs::{DirBuilderExt, FileExt, MetadataExt, OpenOptionsExt};
use std::path::{Path, PathBuf};

use anyhow::{Context, ensure};
use serde::{Deserialize, Serialize};

use crate::alerting::Alerting;
use crate::event::{Event, Millis, now};

/// An empty file, whose name says what the folder is and in which format.
const MARK: &str = "tamsin-ward-format-1";

/// Holds the time at which the folder was last in use.
const PULSE: &str = "pulse";
/// A pulse whose file changed this much later than it says was copied.
const COPY_LAG: Millis = 5000;

/// Names a patient's file, and the patient in the page's requests.
pub type Key = u64;

#[derive(Serialize, Deserialize)]
pub enum Record {
    Event(Box<Event>),
    Alerting(Alerting),
    /// Stands for a record that could not be read.
    Damage,
    /// All the records of that file have been copied into this one.
    Absorbed(Key),
    /// A result of this time came under a retired id, and went elsewhere or nowhere.
    Withheld(Millis),
    /// The ward started at this time, with a folder that may lack messages.
    Gap(Millis),
    /// The ward found at this time that a reboot had taken the file.
    Lost(Millis),
    /// A result of this time named only the patient's bed, to which another was admitted too.
    SharedBed(Millis),
    /// A result of this time named only a bed, in which the patient's arrival was entered later.
    EarlyResult(Millis),
}

impl Record {
    fn encode(&self) -> Vec<u8> {
        const INFALLIBLE: &str = "postcard can write any of these types to a vector";
        let body = postcard::to_stdvec(self).expect(INFALLIBLE);
        let frame = postcard::to_stdvec_cobs(&(checksum(&body), &body[..])).expect(INFALLIBLE);
        [&[0], &frame[..]].concat()
    }

    fn decode(frame: &mut [u8]) -> Option<Self> {
        let (stated, body): ([u8; 4], &[u8]) = postcard::from_bytes_cobs(frame).ok()?;
        (stated == checksum(body)).then(|| postcard::from_bytes(body).ok())?
    }
}

fn checksum(body: &[u8]) -> [u8; 4] {
    let hash = blake3::hash(body);
    std::array::from_fn(|index| hash.as_bytes()[index])
}

/// A file with a record that may not be on the disk yet.
#[must_use]
pub struct Unsynced(File);

impl Unsynced {
    pub fn sync(self) -> io::Result<()> {
        self.0.sync_data()
    }
}

/// A file that has lost its name, and whose blocks still hold a patient.
#[must_use]
pub struct Unlinked(File);

impl Unlinked {
    pub fn overwrite(mut self) -> io::Result<()> {
        let mut zeros = io::repeat(0).take(self.0.metadata()?.len());
        io::copy(&mut zeros, &mut self.0)?;
        self.0.sync_data()
    }
}

pub struct Folder {
    path: PathBuf,
    /// Holds the lock that keeps a second ward out.
    handle: File,
    /// The folder in memory, which exists only while it is needed.
    memory: PathBuf,
    in_memory: HashSet<Key>,
}

fn file_in(folder: &Path, key: Key) -> PathBuf {
    folder.join(format!("{key:016x}.stay"))
}

fn names_in(path: &Path) -> io::Result<Vec<String>> {
    let name = |entry: fs::DirEntry| entry.file_name().to_string_lossy().into_owned();
    path.read_dir()?.map(|entry| entry.map(name)).collect()
}

fn remove_if_present(path: &Path) -> io::Result<()> {
    match fs::remove_file(path) {
        Err(error) if error.kind() == io::ErrorKind::NotFound => Ok(()),
        outcome => outcome,
    }
}

fn private() -> OpenOptions {
    let mut options = File::options();
    options.write(true).mode(0o600);
    options
}

impl Folder {
    /// Makes the folder if need be, and lists its patients.
    pub fn open(path: &Path) -> anyhow::Result<(Self, Vec<Key>)> {
        DirBuilder::new().recursive(true).mode(0o700).create(path)?;
        let mut folder = Self {
            path: path.canonicalize()?,
            handle: File::open(path)?,
            memory: tamsin_node::witness_path(path).with_extension("ward"),
            in_memory: HashSet::new(),
        };
        folder
            .handle
            .try_lock()
            .context("another process is using it")?;
        let names = names_in(path)?;
        if !names.iter().any(|name| name == MARK) {
            ensure!(
                names.iter().all(|name| name == "lost+found"),
                "it has other files, or a later release wrote it; name an empty folder"
            );
            File::create(path.join(MARK))?;
            folder.handle.sync_all()?;
            File::open(folder.path.parent().unwrap_or(path))?.sync_all()?;
        }
        if folder.memory.symlink_metadata().is_ok() {
            folder.claim_memory()?;
            folder.in_memory = folder.keys_in(&folder.memory, "stay")?;
        }
        for key in &folder.keys_in(path, "erased")? - &folder.in_memory {
            folder.claim_memory()?;
            folder.in_memory.insert(key);
            let mut file = private().create(true).open(folder.file(key))?;
            file.write_all(&Record::Lost(now()).encode())?;
        }
        let on_disk = folder.keys_in(path, "stay")?;
        for &key in on_disk.intersection(&folder.in_memory) {
            folder.unlink(&file_in(path, key))?.overwrite()?;
        }
        let keys = on_disk.union(&folder.in_memory).copied().collect();
        Ok((folder, keys))
    }

    /// The keys of the files with this ending. It removes those that a crash has left half written.
    fn keys_in(&self, path: &Path, ending: &str) -> anyhow::Result<HashSet<Key>> {
        let mut keys = HashSet::new();
        for name in names_in(path)? {
            match name.split_once('.') {
                Some((key, its)) if its == ending => {
                    let key = Key::from_str_radix(key, 16);
                    keys.insert(key.with_context(|| format!("the ward did not write {name}"))?);
                }
                Some((_, "new")) => self.unlink(&path.join(name))?.overwrite()?,
                _ => {}
            }
        }
        Ok(keys)
    }

    /// Makes the folder in memory. Any user may write beside it, and so might have made it first.
    fn claim_memory(&self) -> io::Result<()> {
        let mut builder = DirBuilder::new();
        builder.recursive(true).mode(0o700).create(&self.memory)?;
        let found = self.memory.symlink_metadata()?;
        match found.is_dir() && found.uid() == rustix::process::geteuid().as_raw() {
            true => Ok(()),
            false => Err(io::Error::other(format!(
                "{} is not a folder of this user",
                self.memory.display()
            ))),
        }
    }

    pub fn is_on_disk(&self, key: Key) -> bool {
        !self.in_memory.contains(&key)
    }

    fn file(&self, key: Key) -> PathBuf {
        match self.is_on_disk(key) {
            true => file_in(&self.path, key),
            false => file_in(&self.memory, key),
        }
    }

    fn stand_in(&self, key: Key) -> PathBuf {
        file_in(&self.path, key).with_extension("erased")
    }

    /// Moves a file from the disk into memory.
    pub fn evacuate(&mut self, key: Key) -> io::Result<Unlinked> {
        self.claim_memory()?;
        let (old, new) = (self.file(key), file_in(&self.memory, key));
        let draft = new.with_extension("new");
        fs::copy(&old, &draft).and_then(|_| fs::rename(&draft, &new))?;
        // A start prefers the copy, so it must not be left behind while the old file grows.
        let file = private().open(&old);
        let file = file.and_then(|file| fs::remove_file(&old).map(|()| file));
        let file = file.inspect_err(|_| _ = fs::remove_file(&new))?;
        self.in_memory.insert(key);
        if let Err(error) = File::create(self.stand_in(key)).and_then(|_| self.handle.sync_all()) {
            tracing::warn!(%error, "cannot note on the disk that a stay has left it");
        }
        Ok(Unlinked(file))
    }

    /// Notes that the folder is in use now.
    pub fn beat(&self) -> io::Result<()> {
        let file = private().create(true).open(self.path.join(PULSE))?;
        file.write_all_at(&now().to_le_bytes(), 0)
    }

    /// Whether a ward had this very folder, and not the original of a copy, at most so long ago.
    pub fn was_in_use_within(&self, limit: Millis) -> bool {
        let path = self.path.join(PULSE);
        let look = || {
            let stated = Millis::from_le_bytes(fs::read(&path).ok()?.try_into().ok()?);
            let changed = path.metadata().ok()?.ctime() * 1000;
            Some(now().saturating_sub(stated) <= limit && changed <= stated + COPY_LAG)
        };
        look().unwrap_or(false)
    }

    /// Makes an empty file whose name is durable.
    pub fn create(&self) -> io::Result<Key> {
        let key = getrandom::u64().map_err(|error| io::Error::other(error.to_string()))?;
        private().create_new(true).open(self.file(key))?;
        self.handle.sync_all()?;
        Ok(key)
    }

    pub fn append(&self, key: Key, record: &Record) -> io::Result<Unsynced> {
        let mut file = private().append(true).open(self.file(key))?;
        let length = file.metadata()?.len();
        // Half a record, as a full disk leaves it, would later be taken for damage.
        file.write_all(&record.encode())
            .inspect_err(|_| _ = file.set_len(length))?;
        Ok(Unsynced(file))
    }

    /// Visits a file's records in order. It cuts off a last one that a crash has left unfinished,
    /// which was never acknowledged.
    pub fn read(
        &self,
        key: Key,
        mut visit: impl FnMut(Record) -> io::Result<()>,
    ) -> io::Result<()> {
        let file = private().read(true).open(self.file(key))?;
        let (mut reader, mut frame, mut offset) = (BufReader::new(&file), Vec::new(), 0);
        while reader.read_until(0, &mut frame)? > 0 {
            let is_finished = frame.ends_with(&[0]);
            if frame != [0] {
                match Record::decode(&mut frame) {
                    Some(record) => visit(record)?,
                    None if is_finished => visit(Record::Damage)?,
                    None => file.set_len(offset)?,
                }
            }
            offset += frame.len() as u64;
            frame.clear();
        }
        Ok(())
    }

    /// Replaces the file `key`, all at once, by what `keep` leaves of the records of `sources`.
    pub fn rewrite(
        &self,
        key: Key,
        sources: &[Key],
        mut keep: impl FnMut(Record) -> Option<Record>,
    ) -> io::Result<Unlinked> {
        let (path, draft) = (self.file(key), self.file(key).with_extension("new"));
        let old = private().open(&path)?;
        let mut write = || {
            let mut writer = BufWriter::new(private().create(true).truncate(true).open(&draft)?);
            for &source in sources {
                self.read(source, |record| {
                    keep(record).map_or(Ok(()), |kept| writer.write_all(&kept.encode()))
                })?;
                if source != key {
                    writer.write_all(&Record::Absorbed(source).encode())?;
                }
            }
            writer.into_inner()?.sync_all()?;
            fs::rename(&draft, &path)
        };
        write().inspect_err(|_| _ = self.unlink(&draft).and_then(Unlinked::overwrite))?;
        self.handle.sync_all()?;
        Ok(Unlinked(old))
    }

    pub fn remove(&mut self, key: Key) -> io::Result<Unlinked> {
        if !self.is_on_disk(key) {
            remove_if_present(&self.stand_in(key))?;
        }
        let unlinked = self.unlink(&self.file(key))?;
        if self.in_memory.remove(&key) && self.in_memory.is_empty() {
            _ = fs::remove_dir(&self.memory);
        }
        Ok(unlinked)
    }

    /// The name goes first, since a half overwritten file could bring a stay back without its end.
    fn unlink(&self, path: &Path) -> io::Result<Unlinked> {
        let file = private().create(true).open(path)?;
        fs::remove_file(path)?;
        self.handle.sync_all()?;
        Ok(Unlinked(file))
    }
}
