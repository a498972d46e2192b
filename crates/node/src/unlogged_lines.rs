//! Notes which lines of the audit trail no recovery log accounts for, until the site has checked them.
//!
//! Only the start that meets a trail without its log can tell, because that start merges the trail and gives
//! it a log. Each note is the name of an empty file beside the database, so it is in each backup, and needs no room.

use std::fs::{self, File};
use std::io;
use std::ops::RangeInclusive;
use std::path::{Path, PathBuf};
use std::time::SystemTime;

const PREFIX: &str = "unlogged-";

/// Some lines that have come without a recovery log.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct UnloggedLines {
    /// Their ids lie in this range.
    pub ids: RangeInclusive<i64>,
    /// The first later line of a trail that lacks them. No mark from that line on has counted them.
    pub passed_over_by: Option<i64>,
    /// Whether an earlier release's folder may only have been moved or upgraded. Its marks may then lag.
    pub may_be_upgrade: bool,
}

impl UnloggedLines {
    /// Every line of a trail that is in place, and whose log has gone back or is lost.
    pub fn so_far(may_be_upgrade: bool) -> Self {
        let now = SystemTime::UNIX_EPOCH.elapsed().unwrap_or_default();
        Self {
            ids: 0..=now.as_micros() as i64,
            passed_over_by: None,
            may_be_upgrade,
        }
    }

    /// Whether this note is about a line. No clock is needed to place those of earlier releases.
    pub fn covers(&self, id: i64, is_of_earlier_release: bool) -> bool {
        self.ids.contains(&id) || is_of_earlier_release && self.ids.contains(&0)
    }

    /// The notes in the folder of one copy of the trail.
    pub fn noted_in(folder: &Path) -> io::Result<Vec<Self>> {
        let mut notes = Vec::new();
        for entry in fs::read_dir(folder)? {
            notes.extend(entry?.file_name().to_str().and_then(Self::parse));
        }
        Ok(notes)
    }

    /// Leaves a durable note in `folder`.
    pub fn note_in(&self, folder: &Path) -> io::Result<()> {
        File::create(self.path_in(folder))?;
        File::open(folder)?.sync_all()
    }

    /// Removes every note from `folder`.
    pub fn forget_all_in(folder: &Path) -> io::Result<()> {
        let notes = Self::noted_in(folder)?;
        (notes.iter()).try_for_each(|note| fs::remove_file(note.path_in(folder)))
    }

    fn path_in(&self, folder: &Path) -> PathBuf {
        let (first, last) = (self.ids.start(), self.ids.end());
        let passed_over_by = self.passed_over_by.unwrap_or_default();
        let upgrade = u8::from(self.may_be_upgrade);
        folder.join(format!("{PREFIX}{first}-{last}-{passed_over_by}-{upgrade}"))
    }

    fn parse(name: &str) -> Option<Self> {
        let mut numbers = name
            .strip_prefix(PREFIX)?
            .split('-')
            .map(|it| it.parse().ok());
        Some(Self {
            ids: numbers.next()??..=numbers.next()??,
            passed_over_by: Some(numbers.next()??).filter(|&id| id > 0),
            may_be_upgrade: numbers.next()?? == 1,
        })
    }
}
