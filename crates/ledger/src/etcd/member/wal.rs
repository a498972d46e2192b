//! Whose a member's write-ahead log is, and how far it reaches.
//!
//! etcd takes some damage in its newest log file, such as a changed length or a zeroed sector, for
//! a write that a crash cut short. It drops all that follows and goes on voting. Other damage it
//! refuses by itself.
//!
//! ```text
//! file  = frame*  zeros          named SEQUENCE-INDEX.wal, in hexadecimal, after its first entry
//! frame = length:u56  padding:u8  Record  zeros
//! ```

use std::fs;
use std::path::{Path, PathBuf};
use std::time::SystemTime;

use bytes::{Buf, Bytes};
use prost::Message;

/// The [`Record::kind`] of the [`Metadata`] near the start of every file.
const METADATA: i64 = 1;
/// The [`Record::kind`] of a Raft entry.
const ENTRY: i64 = 2;

#[derive(Message)]
struct Record {
    #[prost(int64, tag = 1)]
    kind: i64,
    #[prost(bytes = "bytes", tag = 3)]
    data: Bytes,
}

#[derive(Message)]
struct Entry {
    #[prost(uint64, tag = 3)]
    index: u64,
}

#[derive(Message)]
struct Metadata {
    #[prost(uint64, tag = 1)]
    member_id: u64,
    #[prost(uint64, tag = 2)]
    cluster_id: u64,
}

fn newest_file(dir: &Path) -> Option<PathBuf> {
    let files = fs::read_dir(dir.join("member/wal")).ok()?.flatten();
    files
        .map(|file| file.path())
        .filter(|path| path.extension().is_some_and(|extension| extension == "wal"))
        .max()
}

/// The id of the member in `dir`. The member itself tells no client until it has had a leader.
pub(super) fn member_id(dir: &Path) -> Option<u64> {
    Some(metadata(dir)?.member_id)
}

/// The id of its cluster.
pub(super) fn cluster_id(dir: &Path) -> Option<u64> {
    Some(metadata(dir)?.cluster_id)
}

fn metadata(dir: &Path) -> Option<Metadata> {
    let mut rest = Bytes::from(fs::read(newest_file(dir)?).ok()?);
    let mut records = std::iter::from_fn(|| next_record(&mut rest));
    let metadata = records.find(|record| record.kind == METADATA)?;
    Metadata::decode(metadata.data).ok()
}

/// The Raft index of the last entry that the member in `dir` can get to, if its log can be read.
pub(super) fn reach(dir: &Path) -> Option<u64> {
    let newest = newest_file(dir)?;
    let first = u64::from_str_radix(newest.file_stem()?.to_str()?.split_once('-')?.1, 16).ok()?;
    let (mut rest, mut reach) = (
        Bytes::from(fs::read(&newest).ok()?),
        first.saturating_sub(1),
    );
    while let Some(record) = next_record(&mut rest) {
        if record.kind == ENTRY {
            let Ok(entry) = Entry::decode(record.data) else {
                break;
            };
            reach = entry.index;
        }
    }
    Some(reach)
}

/// When the member in `dir` last saved an entry, or a piece of a snapshot. A member answers no client
/// until it has caught up, so only its files show whether it is getting on.
pub(super) fn last_saved_at(dir: &Path) -> Option<SystemTime> {
    let folders = ["member/wal", "member/snap"].map(|folder| fs::read_dir(dir.join(folder)));
    let files = folders.into_iter().flatten().flatten().flatten();
    files
        .filter_map(|file| file.metadata().ok()?.modified().ok())
        .max()
}

fn next_record(rest: &mut Bytes) -> Option<Record> {
    let frame = rest.try_get_u64_le().ok().filter(|&frame| frame != 0)?;
    let (length, padding) = ((frame << 8 >> 8) as usize, (frame >> 56 & 7) as usize);
    let bytes = (length + padding <= rest.len()).then(|| rest.split_to(length + padding))?;
    Record::decode(bytes.slice(..length)).ok()
}
