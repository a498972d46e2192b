//! The versions that this site has served and the contributions that it has offered, so that they can
//! be traced after the ledger is lost.
//!
//! Each of the two files is a row of [`Change`]s, each between two zero bytes, which COBS keeps out of them. It
//! is read only for a name that the hubs do not know. Serving never waits for it.

use std::fs::File;
use std::io::{self, BufRead, BufReader};
use std::path::{Path, PathBuf};
use std::sync::mpsc::{self, RecvTimeoutError, SyncSender};
use std::time::{Duration, Instant};

use serde::{Deserialize, Serialize};
use tamsin_files::RewritingFile;
use tamsin_protocol::sealing::Members;
use tamsin_protocol::{Digest, Manifest, ShardHead, SiteId};

pub(crate) const SERVED: &str = "served-versions";
/// Other sites may serve a contribution that its maker never does.
pub(crate) const OFFERED: &str = "offered-contributions";
/// Damage hides the versions up to the next change that is written out whole.
const WHOLE_EVERY: usize = 256;
/// What a power cut may take off the file's end.
const SYNC_WITHIN: Duration = Duration::from_secs(1);
/// A disk that is further behind than this misses some.
const WAITING_MAX: usize = 1_024;

/// A version, and the checkpoints of this site's contribution to it.
#[derive(Clone, Debug, Default, PartialEq, Serialize)]
pub(crate) struct Lineage {
    pub(crate) version: Digest,
    pub(crate) contributions: Vec<(SiteId, Digest)>,
    pub(crate) shards: Vec<ShardHead>,
    pub(crate) base: Vec<ShardHead>,
}

impl Lineage {
    pub(crate) fn of(version: Digest, members: &Members) -> Self {
        let own = members.own.as_ref().map(|own| &own.manifest);
        Self {
            version,
            contributions: members.contributions.clone(),
            shards: own.map_or(Vec::new(), |own| own.shards.clone()),
            base: own.map_or(Vec::new(), |own| own.base.clone()),
        }
    }

    /// A contribution of `site` by itself, in no version.
    pub(crate) fn of_offer(site: SiteId, manifest: &Manifest) -> Self {
        Self {
            version: Digest::default(),
            contributions: vec![(site, manifest.name(site))],
            shards: manifest.shards.clone(),
            base: manifest.base.clone(),
        }
    }

    fn checksum(&self) -> [u8; 8] {
        let bytes = postcard::to_stdvec(self).expect("a lineage has a known length");
        *(blake3::hash(&bytes).as_bytes().first_chunk()).expect("a hash is longer")
    }
}

/// How a lineage differs from the one before it in the file.
#[derive(Serialize, Deserialize)]
struct Change {
    version: Digest,
    contributions: ListChange<(SiteId, Digest)>,
    shards: ListChange<ShardHead>,
    base: ListChange<ShardHead>,
    /// Of the whole lineage, so it also shows damage to the changes before.
    checksum: [u8; 8],
}

#[derive(Serialize, Deserialize)]
struct ListChange<T> {
    length: usize,
    /// Each with its place, in order.
    new_items: Vec<(usize, T)>,
}

impl<T: Copy + PartialEq> ListChange<T> {
    fn between(old: &[T], new: &[T]) -> Self {
        let items = new.iter().copied().enumerate();
        Self {
            length: new.len(),
            new_items: Vec::from_iter(items.filter(|(place, item)| old.get(*place) != Some(item))),
        }
    }

    fn apply(self, list: &mut Vec<T>) {
        list.truncate(self.length);
        for (place, item) in self.new_items {
            match list.get_mut(place) {
                Some(old) => *old = item,
                None => list.push(item),
            }
        }
    }
}

/// Starts the thread that appends to the file what it is sent.
pub(crate) fn start(path: PathBuf) -> io::Result<SyncSender<Lineage>> {
    let (sender, queue) = mpsc::sync_channel(WAITING_MAX);
    let mut writer = Writer::new(path);
    let write_all = move || {
        let mut synced_at = Instant::now();
        loop {
            match queue.recv_timeout(SYNC_WITHIN) {
                Ok(lineage) => writer.append(lineage),
                Err(RecvTimeoutError::Timeout) => {}
                Err(RecvTimeoutError::Disconnected) => return,
            }
            if synced_at.elapsed() >= SYNC_WITHIN {
                writer.sync();
                synced_at = Instant::now();
            }
        }
    };
    let thread = std::thread::Builder::new().name("served-log".into());
    thread.spawn(write_all).map(|_| sender)
}

struct Writer {
    path: PathBuf,
    /// Stays open, so that nothing is made under a disk that has been unmounted. Its length is beside it.
    file: Option<(RewritingFile, u64)>,
    is_synced: bool,
    /// What the next change builds on.
    last: Lineage,
    count: usize,
    is_failing: bool,
}

impl Writer {
    fn new(path: PathBuf) -> Self {
        Self {
            path,
            file: None,
            is_synced: true,
            last: Lineage::default(),
            count: 0,
            is_failing: false,
        }
    }

    fn append(&mut self, lineage: Lineage) {
        let last = std::mem::take(&mut self.last);
        let change = Change {
            version: lineage.version,
            contributions: ListChange::between(&last.contributions, &lineage.contributions),
            shards: ListChange::between(&last.shards, &lineage.shards),
            base: ListChange::between(&last.base, &lineage.base),
            checksum: lineage.checksum(),
        };
        let written = self.write(&change);
        let was_failing = std::mem::replace(&mut self.is_failing, written.is_err());
        self.count += 1;
        match written {
            Ok(()) if !self.count.is_multiple_of(WHOLE_EVERY) => self.last = lineage,
            Err(error) if !was_failing => {
                tracing::warn!(%error, "cannot note the versions that this site serves")
            }
            _ => {}
        }
    }

    fn write(&mut self, change: &Change) -> io::Result<()> {
        // The first zero ends whatever a crash or a full disk has left unfinished.
        let mut bytes = vec![0];
        bytes.extend(postcard::to_stdvec_cobs(change).map_err(io::Error::other)?);
        let open = || {
            let file =
                (File::options().write(true).create(true).truncate(false)).open(&self.path)?;
            let length = file.metadata()?.len();
            io::Result::Ok((RewritingFile::new(file), length))
        };
        let opened = self.file.take().map_or_else(open, Ok)?;
        let (file, length) = self.file.insert(opened);
        let added = bytes.len() as u64;
        self.is_synced = false;
        file.write_at(bytes, *length).map(|()| *length += added)
    }

    fn sync(&mut self) {
        if let Some((file, _)) = self.file.as_ref().filter(|_| !self.is_synced) {
            self.is_synced = file.sync().is_ok();
        }
    }
}

/// The first undamaged lineage that is wanted. It reads the file from its start.
pub(crate) fn find(
    path: &Path,
    is_wanted: impl Fn(&Lineage) -> bool,
) -> io::Result<Option<Lineage>> {
    let file = match File::open(path) {
        Err(error) if error.kind() == io::ErrorKind::NotFound => return Ok(None),
        file => file?,
    };
    let mut lineage = Lineage::default();
    for bytes in BufReader::new(file).split(0) {
        let Ok(change) = postcard::from_bytes_cobs::<Change>(&mut bytes?) else {
            continue;
        };
        lineage.version = change.version;
        change.contributions.apply(&mut lineage.contributions);
        change.shards.apply(&mut lineage.shards);
        change.base.apply(&mut lineage.base);
        if is_wanted(&lineage) && lineage.checksum() == change.checksum {
            return Ok(Some(lineage));
        }
    }
    Ok(None)
}

#[cfg(test)]
mod tests {
    use super::*;

    fn lineage(number: usize) -> Lineage {
        let name = |number: usize| Digest::of("test", &[&number.to_le_bytes()]);
        let head = |shard| ShardHead {
            slices: 3,
            checkpoint: name(number / (1 + shard)),
        };
        let contribution = |site: u16| (SiteId(site), name(number / usize::from(site)));
        Lineage {
            version: name(number),
            contributions: (1..=3 + number as u16 % 2).map(contribution).collect(),
            shards: (0..number % 5).map(head).collect(),
            base: vec![head(99)],
        }
    }

    #[test]
    fn damage_or_a_torn_end_hides_some_versions_and_falsifies_none() {
        let dir = tempfile::tempdir().unwrap();
        let path = dir.path().join(SERVED);
        let found = |number| {
            let wanted = lineage(number);
            let found = find(&path, |other| other.version == wanted.version).unwrap();
            found.inspect(|found| assert_eq!(*found, wanted)).is_some()
        };
        let mut writer = Writer::new(path.clone());
        (0..=WHOLE_EVERY).for_each(|number| writer.append(lineage(number)));
        assert!((0..=WHOLE_EVERY).all(found) && !found(WHOLE_EVERY + 1));

        let whole = std::fs::read(&path).unwrap();
        for at in (0..1_000).step_by(7) {
            let mut damaged = whole.clone();
            damaged[at] ^= 0x41;
            std::fs::write(&path, damaged).unwrap();
            (0..8).for_each(|number| _ = found(number));
            assert!(found(WHOLE_EVERY));
        }

        std::fs::write(&path, &whole[..whole.len() - 9]).unwrap();
        Writer::new(path.clone()).append(lineage(1_000));
        assert!(found(WHOLE_EVERY - 1) && !found(WHOLE_EVERY) && found(1_000));
    }
}
