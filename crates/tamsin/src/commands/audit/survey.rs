//! Accounts for every file in a site's data folder and its mirror.
//!
//! A name only says which test a file must pass. A file that has no place in the layout below, that
//! cannot be read, or that fails its test, fails the audit.

use std::fs;
use std::io::{self, ErrorKind};
use std::path::{Path, PathBuf};

use tamsin_files::LOST_AND_FOUND;
use tamsin_site::KEPT_LOG_FILES;
use tamsin_unlearn::{FileContent, Settings};
use tamsin_worker::{Custody, Reading};

/// The files that are not plainly what they should be, named from `data/` or `mirror/`.
#[derive(Default)]
pub struct Survey {
    /// They may hold anything.
    pub unaccounted: Vec<String>,
    /// The site's bookkeeping, which has free text or unused room. It was searched for records and
    /// checkpoints as the site stores them, and could hide them in another form.
    pub on_trust: Vec<String>,
}

/// What a site keeps at some path.
#[derive(Clone, Copy, PartialEq)]
enum Place {
    Folder,
    /// Every byte of these is scanned by [`tamsin_unlearn::Inspection`].
    Segment,
    Checkpoint,
    Label,
    /// The mark of a folder's owner, of a waiting erasure or of an operator's consent, the byte with
    /// which a failing disk is tested, or the empty file that keeps room for purges.
    Mark,
    Bookkeeping,
    /// The file system's own folder, which only root may list.
    LostAndFound,
    Unknown,
}

fn place(is_mirror: bool, path: &str) -> Place {
    let is_trail = |name: &str| matches!(name, "audit-trail.sqlite" | "audit-trail.sqlite-wal");
    let is_set_aside = |name: &str| name.starts_with("damaged-");
    let is_owner = |name: &str| name.starts_with("written-by-");
    // Only an unreleased version wrote these beside the trail.
    let is_membership = |name: &str| {
        matches!(
            name,
            "configuration" | "configuration.spare" | "configuration.new"
        )
    };
    let is_recovery_log = |name: &str| {
        let stem = name.strip_suffix(".spare").or(name.strip_suffix(".new"));
        let stem = stem.unwrap_or(name);
        KEPT_LOG_FILES.contains(&stem) || ["losses", "checked-trail"].contains(&stem)
    };
    let is_kept_log = |name: &str| name == "recovery-log" || name.starts_with("added-log-");
    let is_kept = |name: &str| {
        let stem = name.trim_end_matches(".new").trim_end_matches(".behind");
        KEPT_LOG_FILES.contains(&stem) || stem == "checked-trail"
    };
    match Vec::from_iter(path.split('/'))[..] {
        ["office", folder] if is_kept_log(folder) => Place::Folder,
        ["office", folder, name] if is_kept_log(folder) && is_kept(name) => Place::Bookkeeping,
        ["records" | "office"] => Place::Folder,
        [LOST_AND_FOUND] | [_, LOST_AND_FOUND] => Place::LostAndFound,
        [name] | ["office", name] if is_owner(name) => Place::Mark,
        [_, "probe"] | ["records-reserve"] | ["records", "give-up-unreadable"] => Place::Mark,
        ["records", _] => Place::Segment,
        ["office", name] if is_trail(name) => Place::Bookkeeping,
        ["office", name] if is_membership(name) => Place::Bookkeeping,
        ["office", folder, name] if is_set_aside(folder) && is_membership(name) => {
            Place::Bookkeeping
        }
        ["office", folder, name] if is_set_aside(folder) && is_owner(name) => Place::Mark,
        ["office", folder] if is_set_aside(folder) => Place::Folder,
        ["office", _, name] if is_trail(name) => Place::Bookkeeping,
        ["workers"] => Place::Folder,
        ["workers", name] if Custody::is_note(name) => Place::Bookkeeping,
        _ if is_mirror => Place::Unknown,
        ["checkpoints" | "contributed" | "retired" | "recovery-log" | "audits"] => Place::Folder,
        [folder] if Reading::is_folder(folder) => Place::Folder,
        [folder, name] if Reading::is_folder(folder) && Reading::is_mark(name) => Place::Mark,
        [folder, name] if Reading::is_folder(folder) && Custody::is_note_of_reading(name) => {
            Place::Bookkeeping
        }
        [folder, name] if Reading::is_folder(folder) && Reading::is_list(name) => {
            Place::Bookkeeping
        }
        ["checkpoints", _] => Place::Checkpoint,
        ["contributed", _] => Place::Label,
        ["mirror-mount-point" | "process" | "webhook.json" | "webhook.new"]
        | ["served-versions" | "offered-contributions" | "candidate-score.json" | "score"]
        | ["members-matter" | "members-matter.draft"]
        | ["retired", "v1" | "v1-draft"] => Place::Bookkeeping,
        ["recovery-log", name] if is_recovery_log(name) => Place::Bookkeeping,
        ["recovery-log", "confirmed" | "stamp" | "stamp.draft"] | ["stamp" | "stamp.draft"] => {
            Place::Bookkeeping
        }
        ["audits", name] if name.ends_with(".json") => Place::Bookkeeping,
        _ => Place::Unknown,
    }
}

impl Survey {
    pub fn of(settings: &Settings) -> io::Result<Self> {
        let mut survey = Self::default();
        survey.visit_folder(settings, false, &settings.dir)?;
        if let Some(mirror) = &settings.mirror {
            survey.visit_folder(settings, true, mirror)?;
        }
        survey.unaccounted.sort();
        survey.on_trust.sort();
        Ok(survey)
    }

    fn visit_folder(
        &mut self,
        settings: &Settings,
        is_mirror: bool,
        folder: &Path,
    ) -> io::Result<()> {
        let (root, root_name) = match &settings.mirror {
            Some(mirror) if is_mirror => (mirror, "mirror"),
            _ => (&settings.dir, "data"),
        };
        for entry in fs::read_dir(folder)? {
            let path: PathBuf = entry?.path();
            // One of the two folders may lie inside the other, and has its own visit.
            if path == settings.dir || Some(&path) == settings.mirror.as_ref() {
                continue;
            }
            let relative = path.strip_prefix(root).unwrap_or(&path).to_string_lossy();
            let (place, name) = (
                place(is_mirror, &relative),
                format!("{root_name}/{relative}"),
            );
            let passes = match place {
                Place::Folder | Place::LostAndFound => {
                    self.visit_folder(settings, is_mirror, &path).map(|()| true)
                }
                _ => passes_its_test(settings, place, &path),
            };
            match passes.map_err(|error| error.kind()) {
                Ok(true) if place == Place::Bookkeeping => self.on_trust.push(name),
                Err(ErrorKind::PermissionDenied) if place == Place::LostAndFound => {
                    self.on_trust.push(name);
                }
                Ok(true) => {}
                // The site has deleted the file since its folder was listed.
                Err(ErrorKind::NotFound) if !path.is_symlink() => {}
                Ok(false) | Err(_) => self.unaccounted.push(name),
            }
        }
        Ok(())
    }
}

fn passes_its_test(settings: &Settings, place: Place, path: &Path) -> io::Result<bool> {
    let metadata = fs::metadata(path)?;
    let content = || fs::read(path).map(|bytes| FileContent::of(settings, &bytes));
    Ok(match place {
        // A pipe or a device could show the auditor one thing and keep another.
        _ if !metadata.is_file() => false,
        Place::Segment => true,
        Place::Mark => metadata.len() <= 1,
        // A file is empty between its making and its one write.
        Place::Checkpoint => metadata.len() == 0 || content()? == FileContent::Checkpoint,
        Place::Label => metadata.len() == 0 || content()? == FileContent::Label,
        Place::Bookkeeping => content()? == FileContent::Other,
        Place::Folder | Place::LostAndFound | Place::Unknown => false,
    })
}
