//! Copying a site's files while it changes them.
//!
//! No lock is taken that the site would wait for, so a backup that hangs holds up no erasure. Each copy
//! rests instead on the order in which the site writes.

use std::collections::BTreeMap;
use std::fs::{self, File};
use std::io::{self, Read, Seek, SeekFrom};
use std::path::Path;
use std::time::{Duration, Instant};

use tamsin_office::backup::Extent as TrailExtent;

use crate::error::{At, Result, if_present, refuse};
use crate::files;
use crate::layout::{self, KEPT_LOG, LOG_FILES, OFFICE, WORKING_LOG};

/// For how long a copy may go on chasing the site's writes, after its first round.
const PATIENCE: Duration = Duration::from_secs(600);

/// The length of each segment, by its name.
type Lengths = BTreeMap<String, u64>;

/// Copies the segments in the folder `from`, so that the copy has all the records that the site had
/// at one moment.
///
/// A site appends a patient's new frame before it wipes the old one or removes its segment. So a frame
/// that was gone when we came to it has a successor at the end of some segment. We fetch those ends
/// until the folder has nothing that we lack. The copy also keeps frames that were wiped after we had
/// read them, and a site deals with those as it does after a crash.
pub(crate) fn copy_records(from: &Path, to: &Path) -> Result<()> {
    copy_segments(from, to, |_| ())
}

/// The same, and tells `copied_one` of each segment that it has read from.
fn copy_segments(from: &Path, to: &Path, mut copied_one: impl FnMut(&str)) -> Result<()> {
    files::make_folder(to)?;
    let (mut copied, mut listed, mut deadline) = (Lengths::new(), segment_lengths(from)?, None);
    loop {
        for (name, &length) in &listed {
            let start = copied.get(name).copied().unwrap_or(0);
            if start < length {
                let added = if_present(append(&from.join(name), &to.join(name), start, length))?;
                copied.insert(name.clone(), start + added.unwrap_or(0));
                copied_one(name);
            }
        }
        // A listing is no snapshot, so it counts only once the next one agrees.
        let again = segment_lengths(from)?;
        if again == listed {
            break;
        }
        listed = again;
        if *deadline.get_or_insert(Instant::now() + PATIENCE) < Instant::now() {
            refuse!(
                "the records in {} kept changing faster than they could be copied",
                from.display()
            );
        }
    }
    // Compaction has moved what counts of these into the others.
    let mut removed = copied.keys().filter(|name| !listed.contains_key(*name));
    removed.try_for_each(|name| files::remove(&to.join(name)))
}

fn segment_lengths(folder: &Path) -> Result<Lengths> {
    let mut lengths = Lengths::new();
    for name in files::names_in(folder)? {
        if layout::is_segment(&name) {
            let length = files::length_of(&folder.join(&name))?;
            lengths.insert(name, length);
        }
    }
    Ok(lengths)
}

/// Adds the bytes `start..end` of one file to another, and returns how many of them there still were.
fn append(from: &Path, to: &Path, start: u64, end: u64) -> Result<u64> {
    let mut source = File::open(from).at(from)?;
    source.seek(SeekFrom::Start(start)).at(from)?;
    let mut copy = File::options().create(true).append(true).open(to).at(to)?;
    io::copy(&mut source.take(end - start), &mut copy).at(from)
}

/// Copies the audit trail and the recovery log of the site in `node` to the same paths in `staged`.
/// Returns how far the trail goes, unless it is damaged or the site has none.
pub(crate) fn copy_trail(node: &Path, staged: &Path) -> Result<Option<TrailExtent>> {
    let (from, to) = (node.join(OFFICE), staged.join(OFFICE));
    // The site may merge a restored trail or log into its own, and delete it. So those come first.
    for name in files::names_in(&from)? {
        let path = format!("{OFFICE}/{name}");
        if path != KEPT_LOG && !layout::is_trail_database(&path) {
            copy_unless_gone(node, staged, &path)?;
        }
    }
    let extent = tamsin_office::backup::copy(&from, &to, PATIENCE).at(&from)?;
    // The log comes last, so that it has all that the trail proves.
    let notes_in = |log: &str| files::length_of(&node.join(log).join("notes"));
    let log = match notes_in(KEPT_LOG)? > notes_in(WORKING_LOG)? || !node.join(WORKING_LOG).exists()
    {
        true => KEPT_LOG,
        false => WORKING_LOG,
    };
    for name in LOG_FILES {
        let (file, copy) = (node.join(log).join(name), staged.join(KEPT_LOG).join(name));
        // The site keeps a spare for the day on which a block of the file cannot be read.
        if_present(files::copy(&file, &copy)).or_else(|error| {
            files::copy(&file.with_extension("spare"), &copy)
                .map(Some)
                .or(Err(error))
        })?;
    }
    Ok(extent)
}

/// Copies each file in a folder of `node` that is still there when its turn comes.
pub(crate) fn copy_each(node: &Path, staged: &Path, folder: &str) -> Result<()> {
    let names = files::names_in(&node.join(folder))?;
    (names.iter()).try_for_each(|name| copy_unless_gone(node, staged, &format!("{folder}/{name}")))
}

/// Copies a file or a folder of `node` to the same path in `staged`, either whole or not at all.
pub(crate) fn copy_unless_gone(node: &Path, staged: &Path, path: &str) -> Result<()> {
    let (from, to) = (node.join(path), staged.join(path));
    let copy = || {
        if !fs::metadata(&from).at(&from)?.is_dir() {
            return files::copy(&from, &to);
        }
        // In this order, a log's heads are copied before its notes and its copies.
        let mut inner = files::files_under(&from)?;
        inner.sort_by_key(|file| !file.ends_with(LOG_FILES[0]));
        (inner.iter()).try_for_each(|file| files::copy(&from.join(file), &to.join(file)))
    };
    if_present(copy())?.map_or_else(|| files::remove(&to), Ok)
}

#[cfg(test)]
mod tests {
    use super::*;

    /// What the copy has, if the site does `meanwhile` as soon as the first of its two segments is read.
    fn copied_while(meanwhile: impl Fn(&Path)) -> Vec<(String, String)> {
        let (site, copy) = (tempfile::tempdir().unwrap(), tempfile::tempdir().unwrap());
        fs::write(site.path().join("v4-a"), "ann").unwrap();
        fs::write(site.path().join("v4-b"), "bob").unwrap();
        let mut once = Some(meanwhile);
        copy_segments(site.path(), copy.path(), |_| {
            once.take().inspect(|meanwhile| meanwhile(site.path()));
        })
        .unwrap();
        let read = |name: String| {
            (
                name.clone(),
                fs::read_to_string(copy.path().join(name)).unwrap(),
            )
        };
        Vec::from_iter(files::names_in(copy.path()).unwrap().into_iter().map(read))
    }

    #[test]
    fn a_frame_that_is_replaced_before_its_turn_is_fetched_from_its_new_place() {
        let copy = copied_while(|site| {
            fs::write(site.join("v4-a"), "ann BOB").unwrap();
            fs::write(site.join("v4-b"), "\0\0\0").unwrap();
        });
        assert_eq!(copy[0].1, "ann BOB");
    }

    #[test]
    fn a_compaction_costs_no_frame_and_leaves_no_removed_segment() {
        let copy = copied_while(|site| {
            fs::write(site.join("v4-c"), "ann bob").unwrap();
            fs::remove_file(site.join("v4-a")).unwrap();
            fs::remove_file(site.join("v4-b")).unwrap();
        });
        assert_eq!(copy, [("v4-c".into(), "ann bob".into())]);
    }
}
