//! Copies a site's records, and checks the copy against what the site has confirmed.
//!
//! Rot can leave nothing but zeros, as an erasure does, so no file can show by itself that it is whole.
//! The site's list of what it has confirmed of each patient can.

use std::collections::{BTreeMap, BTreeSet};
use std::fs;
use std::path::{Path, PathBuf};
use std::sync::Arc;
use std::time::Duration;

use tamsin_node::SiteConfig;
use tamsin_protocol::{Holding, Pseudonym};
use tamsin_site::backup::{confirmed_in, losses_in};
use tamsin_store::{Folders, Secret, SystemDisk};

use crate::error::{At, Result};
use crate::layout::{self, RECORDS, WORKING_LOG};
use crate::take::Stop;
use crate::{files, live};

/// A site overwrites an erased patient's records a moment before it takes them off its list.
const LIST_LAG: Duration = Duration::from_secs(1);

/// What a copy of the records lacks.
#[derive(Default)]
pub(crate) struct Shortfall {
    /// How many patients have less than was confirmed, although the site has not missed anything of theirs.
    pub unnoticed: usize,
    /// Whether the site itself says that records are missing.
    pub is_known: bool,
    /// Whether the site has yet to hear what it had confirmed, as after a restore.
    pub is_unsure: bool,
    /// Whether such a site has a segment that is sound in no folder.
    pub has_damage: bool,
}

/// Copies to the folder `to` every patient's records that are sound in `data/` or in the mirror. It uses
/// the folder `spare`.
pub(crate) fn copy(site: &SiteConfig, [to, spare]: [&Path; 2], stop: Stop) -> Result<Shortfall> {
    let (own, log) = (site.folder.join(RECORDS), site.folder.join(WORKING_LOG));
    let mirror = site.mirror.as_ref().map(|it| it.join("records"));
    let is_unsure = !tamsin_ledger::is_stamped_current(&log);
    let mut expected = Expected::read(log)?;
    let mut found = Found::new(site);
    let unread = live::copy_records(&own, to, stop)?;
    found.scan(to, &unread, stop, |_| Ok(()))?;
    if let Some(mirror) = mirror
        && (is_unsure || !expected.lacking_in(&found)?.is_empty() || live::has_more(&mirror, &own)?)
    {
        files::require_room(to, files::bytes_under(&mirror)?)?;
        let unread = live::copy_records(&mirror, spare, stop)?;
        found.scan(spare, &unread, stop, |name| {
            add(&spare.join(name), &to.join(name))
        })?;
        files::remove(spare)?;
    }
    let (mut lacking, losses) = (expected.lacking_in(&found)?, expected.losses()?);
    if !lacking.is_subset(&losses) {
        std::thread::sleep(LIST_LAG);
        lacking = expected.lacking_in(&found)?;
    }
    Ok(Shortfall {
        unnoticed: lacking.difference(&expected.losses()?).count(),
        is_known: !lacking.is_empty(),
        is_unsure,
        has_damage: is_unsure && found.is_sound.values().any(|is_sound| !is_sound),
    })
}

/// Moves a segment to `target`, or beside the other copy of it that lies there.
fn add(segment: &Path, target: &Path) -> Result<()> {
    let hash = files::hash_of_start(segment, files::length_of(segment)?)?;
    let target = match files::exists(target)? {
        true => layout::second_name(target, &hash.unwrap_or_default()),
        false => target.into(),
    };
    fs::rename(segment, &target).at(&target)
}

/// What the site had confirmed when the backup began.
struct Expected {
    log: PathBuf,
    confirmed: BTreeMap<Pseudonym, Holding>,
}

impl Expected {
    fn read(log: PathBuf) -> Result<Self> {
        let confirmed = confirmed_in(&log).at(&log)?;
        Ok(Self { log, confirmed })
    }

    fn losses(&self) -> Result<BTreeSet<Pseudonym>> {
        losses_in(&self.log).at(&self.log)
    }

    /// The patients of whom too little was found, but for those who have been erased since.
    fn lacking_in(&mut self, found: &Found) -> Result<BTreeSet<Pseudonym>> {
        let frames_of = |patient: &Pseudonym| found.frames.get(patient).into_iter().flatten();
        let is_had = |patient: &Pseudonym, confirmed: &Holding| {
            let mut held = frames_of(patient).peekable();
            (held.peek().is_none() && !Holding::default().lacks(confirmed))
                || held.any(|held| !held.lacks(confirmed))
        };
        (self.confirmed).retain(|patient, confirmed| !is_had(patient, confirmed));
        if !self.confirmed.is_empty() {
            let now = confirmed_in(&self.log).at(&self.log)?;
            // A frame lists only its last few ancestors, and many loads may have come since.
            let is_between = |patient: &Pseudonym, then: &Holding, now: &Holding| {
                now != then && frames_of(patient).any(|held| held.is_whole() && !then.follows(held))
            };
            self.confirmed.retain(|patient, then| {
                (now.get(patient)).is_some_and(|now| !is_between(patient, then, now))
            });
        }
        Ok(self.confirmed.keys().copied().collect())
    }
}

/// What the copied segments have, by the checksums that a site's start goes by.
struct Found {
    folders: Folders,
    frames: BTreeMap<Pseudonym, Vec<Holding>>,
    /// The patient, the sequence and the fingerprint of each.
    seen: BTreeSet<(Pseudonym, u64, u128)>,
    /// For each segment, whether some copy of it has nothing but intact frames.
    is_sound: BTreeMap<String, bool>,
}

impl Found {
    fn new(site: &SiteConfig) -> Self {
        Self {
            folders: Folders::new(Arc::new(SystemDisk), Secret(site.secret), Vec::new()),
            frames: BTreeMap::new(),
            seen: BTreeSet::new(),
            is_sound: BTreeMap::new(),
        }
    }

    /// Takes in the segments of a folder, and tells `has_news` of each that adds a frame.
    fn scan(
        &mut self,
        folder: &Path,
        unread: &BTreeSet<String>,
        stop: Stop,
        mut has_news: impl FnMut(&str) -> Result<()>,
    ) -> Result<()> {
        for segment in self.folders.segments(folder)? {
            stop.check()?;
            let file = self.folders.file(folder, segment);
            let name = file.file_name().unwrap_or_default().display().to_string();
            let (mut is_sound, count) = (!unread.contains(&name), self.seen.len());
            self.folders.scan(folder, segment, |_, frame| match frame {
                Some(frame) => {
                    let (patient, summary) = (frame.pseudonym, frame.summary);
                    if self
                        .seen
                        .insert((patient, frame.sequence, summary.fingerprint))
                    {
                        let held = self.frames.entry(patient);
                        held.or_insert_with(|| Vec::with_capacity(1))
                            .push(summary.holding);
                    }
                }
                None => is_sound = false,
            })?;
            if self.seen.len() > count {
                has_news(&name)?;
            }
            *self.is_sound.entry(name).or_default() |= is_sound;
        }
        Ok(())
    }
}
