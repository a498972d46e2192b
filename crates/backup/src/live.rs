//! Copying a site's files while it changes them.
//!
//! No lock is taken that the site would wait for, so a backup that hangs holds up no erasure. Each copy
//! rests instead on the order in which the site writes.

use std::collections::{BTreeMap, BTreeSet};
use std::fs::{self, File};
use std::path::Path;
use std::time::{Duration, Instant};

use tamsin_office::backup::Copied;
use tamsin_site::backup::{copy_log, has_all_of};

use crate::error::{At, Result, if_present, refuse};
use crate::files;
use crate::layout::{self, ADDED_LOG, KEPT_LOG, LOG_FILES, OFFICE, WORKING_LOG};
use crate::take::Stop;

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
///
/// Returns the names of the segments of which some block could not be read.
pub(crate) fn copy_records(from: &Path, to: &Path, stop: Stop) -> Result<BTreeSet<String>> {
    copy_segments(from, to, || stop.check())
}

/// The same, and calls `copied_one` after each segment that it has read from.
fn copy_segments(
    from: &Path,
    to: &Path,
    mut copied_one: impl FnMut() -> Result<()>,
) -> Result<BTreeSet<String>> {
    files::make_folder(to)?;
    let (mut copied, mut listed, mut deadline) = (Lengths::new(), segment_lengths(from)?, None);
    let mut unread = BTreeSet::new();
    loop {
        for (name, &length) in &listed {
            let start = copied.get(name).copied().unwrap_or(0);
            if start < length {
                let (segment, copy) = (from.join(name), to.join(name));
                if if_present(append(&segment, &copy, start..length))? == Some(false) {
                    unread.insert(name.clone());
                }
                copied.insert(name.clone(), files::length_of(&copy)?);
                copied_one()?;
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
    removed.try_for_each(|name| files::remove(&to.join(name)))?;
    Ok(unread)
}

/// Whether the folder `mirror` has a segment that the site's `own` lacks, or has less of.
pub(crate) fn has_more(mirror: &Path, own: &Path) -> Result<bool> {
    // A mirror that cannot be listed holds up no backup that is whole without it.
    let (mirrored, own) = (
        segment_lengths(mirror).unwrap_or_default(),
        segment_lengths(own)?,
    );
    Ok((mirrored.iter()).any(|(name, length)| own.get(name) < Some(length)))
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

/// Adds some bytes of one file to another, as far as it still has them. Returns whether all could be read.
fn append(from: &Path, to: &Path, bytes: std::ops::Range<u64>) -> Result<bool> {
    let source = File::open(from).at(from)?;
    let mut copy = File::options().create(true).append(true).open(to).at(to)?;
    tamsin_files::copy_around(&source, bytes, &mut copy).at(to)
}

/// Copies the audit trail and the recovery log of the site in `node` to the same paths in `staged`, with
/// whatever only the office in its mirror has of them. It uses the folder `spare`.
pub(crate) fn copy_trail(
    node: &Path,
    mirror: Option<&Path>,
    [staged, spare]: [&Path; 2],
) -> Result<Copied> {
    let (from, to) = (node.join(OFFICE), staged.join(OFFICE));
    // The site may merge a restored trail or log into its own, and delete it. So those come first.
    for name in files::names_in(&from)? {
        let path = format!("{OFFICE}/{name}");
        if path != KEPT_LOG && !layout::is_trail_database(&path) {
            let copy = if is_added_log(&name) {
                copy_readable
            } else {
                files::copy
            };
            copy_all_or_nothing(&from.join(&name), &to.join(&name), copy)?;
        }
    }
    if let Some(mirror) = mirror {
        for name in files::names_in(mirror)? {
            if is_added_log(&name) {
                copy_all_or_nothing(&mirror.join(&name), &to.join(&name), copy_readable)?;
            }
        }
    }
    [&*to, spare].into_iter().try_for_each(files::make_folder)?;
    let copied = tamsin_office::backup::copy(&from, mirror, [&to, spare], PATIENCE).at(&from)?;
    files::remove(spare)?;
    // The logs come last, so that they have all that the trail proves.
    let mut logs = vec![node.join(WORKING_LOG), node.join(KEPT_LOG)];
    logs.extend(mirror.map(|office| office.join("recovery-log")));
    let mut taken = Vec::<&Path>::new();
    let names = files::names_in(&to)?;
    let added = (1..).map(|number| staged.join(format!("{ADDED_LOG}-{number}")));
    let added = added.filter(|path| !names.iter().any(|name| path.ends_with(name)));
    for (log, added) in logs.iter().zip(added) {
        if files::exists(log)? && !taken.iter().any(|own| has_all_of(own, log)) {
            let copy = match taken.is_empty() {
                true => staged.join(KEPT_LOG),
                false => added,
            };
            files::remove(&copy)?;
            files::make_folder(&copy)?;
            copy_log(log, &copy).at(log)?;
            taken.push(log);
        }
    }
    Ok(copied)
}

/// Copies each file in a folder of `node` that is still there when its turn comes.
pub(crate) fn copy_each(node: &Path, staged: &Path, folder: &str) -> Result<()> {
    let names = files::names_in(&node.join(folder))?;
    (names.iter()).try_for_each(|name| copy_unless_gone(node, staged, &format!("{folder}/{name}")))
}

/// Copies a file or a folder of `node` to the same path in `staged`, either whole or not at all.
pub(crate) fn copy_unless_gone(node: &Path, staged: &Path, path: &str) -> Result<()> {
    copy_all_or_nothing(&node.join(path), &staged.join(path), files::copy)
}

fn is_added_log(name: &str) -> bool {
    format!("{OFFICE}/{name}").starts_with(ADDED_LOG)
}

/// Copies a file with zeros for what cannot be read, which is how a site reads an added log.
fn copy_readable(from: &Path, to: &Path) -> Result<()> {
    files::make_folder(tamsin_files::folder_of(to))?;
    files::create(to)?;
    append(from, to, 0..fs::metadata(from).at(from)?.len()).map(drop)
}

fn copy_all_or_nothing(
    from: &Path,
    to: &Path,
    copy_file: fn(&Path, &Path) -> Result<()>,
) -> Result<()> {
    let copy = || {
        if !fs::metadata(from).at(from)?.is_dir() {
            return copy_file(from, to);
        }
        // In this order, a log's heads are copied before its notes and its copies.
        let mut inner = files::files_under(from)?;
        inner.sort_by_key(|file| !file.ends_with(LOG_FILES[0]));
        (inner.iter()).try_for_each(|file| copy_file(&from.join(file), &to.join(file)))
    };
    if_present(copy())?.map_or_else(|| files::remove(to), Ok)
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
        copy_segments(site.path(), copy.path(), || {
            once.take().inspect(|meanwhile| meanwhile(site.path()));
            Ok(())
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
    fn added_logs_of_both_disks_are_kept() {
        let folder = tempfile::tempdir().unwrap();
        let [node, mirror, staged, spare] =
            ["node", "mirror", "staged", "spare"].map(|name| folder.path().join(name));
        let logs = [
            (node.join(format!("{ADDED_LOG}-2")), "from a restore"),
            (mirror.join("added-log-00ff"), "only in the mirror"),
            (node.join(WORKING_LOG), "the site's own"),
            (mirror.join("recovery-log"), "unlike the site's own"),
        ];
        for (log, notes) in &logs {
            fs::create_dir_all(log).unwrap();
            fs::write(log.join("notes"), notes).unwrap();
        }
        copy_trail(&node, Some(&mirror), [&staged, &spare]).unwrap();
        let copies = files::files_under(&staged).unwrap().into_iter();
        let notes = copies.filter(|file| file.ends_with("notes"));
        let mut notes = Vec::from_iter(notes.map(|file| fs::read(staged.join(file)).unwrap()));
        notes.sort();
        assert_eq!(notes, logs.map(|(_, notes)| notes.as_bytes()));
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
