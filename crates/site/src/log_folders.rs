//! The recovery logs that lie with the audit trail, in `office/` under the data folder and the mirror.
//!
//! Whatever keeps, mirrors or backs up the trail thereby does the same for the log, so no trail knows
//! more than the logs beside it. Each `office/` has a *twin* of the site's own log. A twin that differs
//! from that log at a start, and the log of each restored trail, becomes an *added* log. No log is
//! ever replaced, and an added one is deleted only once the site's own log and the ledger have all of it.

use std::fs::{self, File};
use std::io::{self, ErrorKind};
use std::path::{Path, PathBuf};

use tamsin_files::exists;
use tamsin_ledger::{has_copied_stamp, is_stamped_current};
use tamsin_node::{TrailMarker, UnloggedLines};

use crate::log_format::{CHECKED_TRAIL, CONFIGURATION, COPIES, FOLDER, HEADS, NOTES, last_head_in};
use crate::paired_file::are_alike;
use crate::twin::BEHIND;

const OFFICE: &str = "office";
const TRAIL: &str = "audit-trail.sqlite";
/// A subfolder whose name begins so has an `office/` from a backup.
const RESTORED: &str = "restored-";
const ADDED: &str = "added-log-";
/// What a twin has. The log's other files have checksums of records, which no lasting backup may keep.
pub const KEPT_LOG_FILES: [&str; 4] = [HEADS, CONFIGURATION, NOTES, COPIES];

#[derive(Default)]
pub(crate) struct LogFolders {
    /// Each file in these is missing, or the same as in the site's own log.
    pub(crate) twins: Vec<PathBuf>,
    pub(crate) added: Vec<PathBuf>,
    /// Whether a trail from a backup is waiting to be merged, or some of its lines to be checked.
    pub(crate) has_restored_trail: bool,
    /// Whether some disk has no trail.
    pub(crate) lacks_a_trail: bool,
    /// Whether some trail may have lines that no check has covered, and that no log has either.
    pub(crate) has_unchecked_trail: bool,
}

impl LogFolders {
    /// Sorts the logs on these `disks`, given the folder of the site's `own`. Another site's are left alone.
    pub(crate) fn sort(own: &Path, disks: &[PathBuf], marker: &TrailMarker) -> io::Result<Self> {
        let mut folders = Self::default();
        let offices = Vec::from_iter(disks.iter().map(|disk| disk.join(OFFICE)));
        if may_have_gone_back(&disks[0], own) && offices.iter().any(|it| is_bare(it)) {
            let is_copy = has_copied_stamp(&disks[0]) || has_copied_stamp(own);
            let may_have_twin = |office: &PathBuf| exists(&office.join(FOLDER)).unwrap_or(true);
            let has_own_log = has_head(own) && !offices.iter().any(may_have_twin);
            // A mirror stays as it is when `data/` goes back.
            let is_alone =
                !offices.iter().any(|it| may_have_restored(it)) && (offices.len() == 1 || !is_copy);
            let note = UnloggedLines::so_far(has_own_log && is_alone);
            // The twins that are made below would hide this from the next start.
            let notes = offices.iter().map(|office| note.note_in(office));
            notes.reduce(Result::or).transpose()?;
        }
        for office in offices {
            let has_no_trail = !may_have_trail(&office);
            let checked = office.join(FOLDER).join(CHECKED_TRAIL);
            folders.lacks_a_trail |= has_no_trail;
            folders.has_unchecked_trail |= !has_no_trail && !exists(&checked).unwrap_or(false);
            // The trail says what is wrong with such a folder, and one bad disk of two stops nothing.
            if marker.claim(&office).unwrap_or(false) {
                folders.has_restored_trail |= !UnloggedLines::noted_in(&office)?.is_empty();
                folders.gather(&office, &office, marker)?;
                if let Err(error) = folders.prepare_twin(own, &office) {
                    let folder = office.display();
                    tracing::error!(%error, %folder, "cannot keep the recovery log beside the audit trail");
                }
            }
        }
        if folders.has_restored_trail {
            folders.has_unchecked_trail = true;
            for twin in &folders.twins {
                _ = fs::remove_file(twin.join(CHECKED_TRAIL));
            }
        }
        Ok(folders)
    }

    /// Takes the logs out of the restored trails in `folder`, which are deleted once they are merged.
    fn gather(&mut self, office: &Path, folder: &Path, marker: &TrailMarker) -> io::Result<()> {
        let entries = fs::read_dir(folder)?.collect::<io::Result<Vec<_>>>()?;
        for entry in entries {
            let (path, name) = (entry.path(), entry.file_name().display().to_string());
            let is_log = name.starts_with(ADDED) || name == FOLDER;
            let is_restored = name.starts_with(RESTORED) && fs::metadata(&path)?.is_dir();
            if is_restored && !marker.is_foreign(&path)? {
                self.has_restored_trail = true;
                self.gather(office, &path, marker)?;
            } else if is_log && folder != office {
                // Without this note, a damaged trail here is waited for.
                if name == FOLDER && has_head(&path) {
                    _ = tamsin_files::mark(&folder.join(TrailMarker::HAD_LOG));
                }
                self.added.push(set_aside(&path, office)?);
            } else if name.starts_with(ADDED) {
                self.added.push(path);
            }
        }
        Ok(())
    }

    fn prepare_twin(&mut self, own: &Path, office: &Path) -> io::Result<()> {
        let twin = office.join(FOLDER);
        let is_alike = |name: &&str| match File::open(twin.join(name)) {
            Err(error) => error.kind() == ErrorKind::NotFound,
            Ok(copy) => File::open(own.join(name)).is_ok_and(|own| are_alike(&own, &copy)),
        };
        if !KEPT_LOG_FILES.iter().all(is_alike) {
            match set_aside(&twin, office) {
                Ok(moved) => self.added.push(moved),
                Err(error) => {
                    self.added.push(twin);
                    return Err(error);
                }
            }
        }
        fs::create_dir_all(&twin)?;
        tamsin_files::sync(office)?;
        self.twins.push(twin);
        Ok(())
    }
}

fn may_have_trail(office: &Path) -> bool {
    exists(&office.join(TRAIL)).unwrap_or(true)
}

/// Whether it may have a trail that knows more than the log beside it.
fn is_bare(office: &Path) -> bool {
    let twin = office.join(FOLDER);
    let may_be_behind = |name| exists(&twin.join(name).with_extension(BEHIND)).unwrap_or(true);
    may_have_trail(office) && (!has_head(&twin) || KEPT_LOG_FILES.into_iter().any(may_be_behind))
}

fn may_have_restored(office: &Path) -> bool {
    let is_restored = |entry: io::Result<fs::DirEntry>| {
        entry.map_or(true, |it| {
            it.file_name().to_string_lossy().starts_with(RESTORED)
        })
    };
    let entries = tamsin_files::if_present(fs::read_dir(office));
    entries.map_or(true, |entries| {
        entries.into_iter().flatten().any(is_restored)
    })
}

/// A log without a head that can be read shows no loss of the ledger's.
fn has_head(log: &Path) -> bool {
    let head = fs::read(log.join(HEADS)).and_then(|heads| last_head_in(&heads));
    head.is_ok_and(|head| head.is_some())
}

/// Whether the site's `own` log may be older than a trail that is in place. Release 6881317d stamped only
/// the `data` folder, and a restore that adds to a sound disk takes only that stamp away.
fn may_have_gone_back(data: &Path, own: &Path) -> bool {
    let folders = [data, own];
    folders.into_iter().any(has_copied_stamp) || !folders.into_iter().any(is_stamped_current)
}

/// Durably moves a log to a new name in `office`.
fn set_aside(log: &Path, office: &Path) -> io::Result<PathBuf> {
    let number = getrandom::u64().map_err(|error| io::Error::other(error.to_string()))?;
    let moved = office.join(format!("{ADDED}{number:016x}"));
    tamsin_files::rename(log, &moved).map(|()| moved)
}
