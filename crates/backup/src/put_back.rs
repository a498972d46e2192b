//! Carrying out a restore.
//!
//! A node refuses to start while its `data/` has the note that a restore is under way. Each step
//! passes over what is already in place, so a restore that was cut short is simply run again.

use std::collections::{BTreeMap, BTreeSet};
use std::fs::{self, File};
use std::io::{self, Read};
use std::os::unix::fs::{MetadataExt, chown, fchown};
use std::path::{Path, PathBuf};
use std::time::SystemTime;

use tamsin_node::{HUB_SETTINGS, MOUNTS_NOTE, Node, SITE_SETTINGS};

use crate::archive::{self, Contents, Entry};
use crate::error::{At, Error, Result, if_present};
use crate::layout::{
    self, AUDITS, DATA, LEDGER, LINEAGES, Place, RECORDS, STANDBY, STANDBY_HISTORY,
    UNPACKED_LEDGER, WORKERS,
};
use crate::manifest::Extent;
use crate::plan::{self, Plan, Source};
use crate::{files, shelf};

/// Each file is written under this name in its folder, and then renamed.
const DRAFT: &str = "restore.draft";
/// Begins the name of each folder in which a hub's replaced ledger is kept.
const BEFORE_RESTORE: &str = "before-restore-";

/// What a restore has done.
#[derive(Debug, Default)]
pub struct Restored {
    /// Whether the node is a site.
    pub is_site: bool,
    /// Whether its keys and settings were put back.
    pub has_keys: bool,
    /// Whether the site once had a standby model, which no restore puts back.
    pub lacks_standby: bool,
    /// Whether an earlier release made every backup of data, so that no trail had a recovery log beside it.
    pub is_from_earlier_release: bool,
    /// What became of a hub's ledger.
    pub ledger: Option<LedgerOutcome>,
}

/// What became of a hub's ledger.
#[derive(Debug)]
pub enum LedgerOutcome {
    /// It has every entry of the backup, and was left as it is.
    Kept,
    /// The backup's took its place. If there was one, it is now in this folder.
    Replaced(Option<PathBuf>),
}

/// Restores a node as planned.
pub fn restore(mut plan: Plan) -> Result<Restored> {
    files::make_folder(&plan.folder)?;
    let mut writer = Writer::new(&plan.folder)?;
    let mut restored = Restored {
        is_site: plan.is_site,
        has_keys: plan.keys.is_some(),
        ..Restored::default()
    };
    let mut begun = plan.begun.take();
    if let Some(keys) = &plan.keys {
        // Only the keys say which disks the node has had, and with the last of them it could start.
        writer.put_keys(keys, |path| path == MOUNTS_NOTE)?;
        if !plan.data.is_empty() && tamsin_node::check_mounts(&plan.folder).is_ok() {
            begun
                .insert(plan::begin(&plan.folder, &mut plan.locks)?)
                .keep();
        }
        writer.put_keys(keys, |_| true)?;
        Node::open(&plan.folder)?.check_disks()?;
        let has = |name| keys.files.iter().any(|it| it.path.ends_with(name));
        restored.lacks_standby =
            (has(STANDBY) || has(STANDBY_HISTORY)) && !files::exists(&plan.folder.join(STANDBY))?;
    }
    if plan.data.is_empty() {
        return Ok(restored);
    }
    let mut begun = begun.map_or_else(|| plan::begin(&plan.folder, &mut plan.locks), Ok)?;
    restored.is_from_earlier_release = plan.data.iter().all(|it| it.contents.manifest.is_none());
    writer.make_folder(&plan.folder.join(DATA))?;
    writer.clear_drafts(&plan)?;
    if plan.is_site {
        begun.keep();
        if plan.has_records() {
            // The site then knows that it may have patients or stays that were erased since.
            tamsin_ledger::revoke_stamp(&plan.folder.join(DATA))?;
        }
        writer.add_all(&plan)?;
    } else {
        writer.add_all(&plan).inspect_err(|_| begun.keep())?;
        let unpacked = plan.folder.join(UNPACKED_LEDGER);
        if let Err(error) = tamsin_ledger::backup::verify(&unpacked) {
            files::remove(&unpacked)?;
            return Err(Error::unsound(&plan.data[0].contents.path, error));
        }
        begun.keep();
        restored.ledger = Some(writer.take_unpacked_ledger()?);
    }
    writer.sync()?;
    begun.end().map(|()| restored)
}

/// Writes into a node's folder, in the name of that folder's owner.
struct Writer {
    folder: PathBuf,
    /// The user and the group, unless this process runs as that user.
    owner: Option<(u32, u32)>,
    /// The folders whose names have changed since the last sync.
    changed: BTreeSet<PathBuf>,
}

impl Writer {
    fn new(folder: &Path) -> Result<Self> {
        let found = fs::metadata(folder).at(folder)?;
        let is_another = found.uid() != rustix::process::geteuid().as_raw();
        Ok(Self {
            folder: folder.into(),
            owner: is_another.then(|| (found.uid(), found.gid())),
            changed: BTreeSet::new(),
        })
    }

    /// Files that are there stay. The settings come last, since they make the folder a node's.
    fn put_keys(&mut self, backup: &Contents, is_due: impl Fn(&str) -> bool) -> Result<()> {
        let mut keys = BTreeMap::new();
        read_again(backup, |entry, content| {
            if let Some(Place::Key(path)) = layout::place_of(&entry.path, "") {
                let is_last = path == SITE_SETTINGS || path == HUB_SETTINGS;
                let bytes = keys.entry((is_last, path)).or_insert_with(Vec::new);
                bytes.clear();
                content.read_to_end(bytes).at(&backup.path)?;
            }
            Ok(())
        })?;
        for ((_, path), bytes) in keys {
            if is_due(&path) && !files::exists(&self.folder.join(&path))? {
                self.put(&self.folder.join(path), &mut &bytes[..])?;
                self.sync()?;
            }
        }
        Ok(())
    }

    /// Adds what the backups have. A ledger is only unpacked beside the hub's own.
    fn add_all(&mut self, plan: &Plan) -> Result<()> {
        (plan.data.iter()).try_for_each(|source| self.add(plan, source))
    }

    fn add(&mut self, plan: &Plan, source: &Source) -> Result<()> {
        read_again(&source.contents, |entry, content| {
            let Some(target) = plan.target_of(source, entry)? else {
                return Ok(());
            };
            // The history of versions that the site has begun since follows the backup's.
            let is_lineage = LINEAGES.contains(&&*entry.path) && files::exists(&target)?;
            match is_lineage {
                true => self.put(
                    &target,
                    &mut content.chain(File::open(&target).at(&target)?),
                ),
                false => self.put(&target, content),
            }
        })
    }

    /// Removes what a run that was cut short has left, unless this one would write the same.
    fn clear_drafts(&self, plan: &Plan) -> Result<()> {
        for folder in [DATA, RECORDS, AUDITS, WORKERS] {
            files::remove(&self.folder.join(folder).join(DRAFT))?;
        }
        let unpacked = self.folder.join(UNPACKED_LEDGER);
        let entries = plan.data.iter().flat_map(|source| &source.contents.files);
        let lengths = BTreeMap::from_iter(entries.map(|entry| (&entry.path, entry.length)));
        for name in files::files_under(&unpacked)? {
            let file = unpacked.join(&name);
            if lengths.get(&format!("{LEDGER}/{name}")) != Some(&files::length_of(&file)?) {
                files::remove(&file)?;
            }
        }
        Ok(())
    }

    /// Makes the unpacked ledger the hub's, unless its own has all those entries. Its own is kept.
    fn take_unpacked_ledger(&mut self) -> Result<LedgerOutcome> {
        let (ledger, unpacked) = (self.folder.join(LEDGER), self.folder.join(UNPACKED_LEDGER));
        if Extent::of(&unpacked.join("archive"), None)?.is_within(&ledger.join("archive"))? {
            files::remove(&unpacked)?;
            return Ok(LedgerOutcome::Kept);
        }
        // The hub then knows that its ledger is a copy, and may lack entries.
        tamsin_ledger::revoke_stamp(&self.folder.join(DATA))?;
        let mut present = files::names_in(&ledger)?;
        present.retain(|name| name != DRAFT && !name.starts_with(BEFORE_RESTORE));
        let time = shelf::next_time(&[], SystemTime::now());
        let mut unused =
            (1..).map(|number| ledger.join(format!("{BEFORE_RESTORE}{time}-{number}")));
        let aside = unused
            .find(|path| !path.exists())
            .filter(|_| !present.is_empty());
        if let Some(aside) = &aside {
            self.make_folder(aside)?;
            (present.iter()).try_for_each(|name| rename(&ledger.join(name), &aside.join(name)))?;
            self.sync()?;
        }
        // The archive comes last, since a second run takes it to show that all is in place.
        for name in files::names_in(&unpacked)?.iter().rev() {
            self.hand_over(&unpacked.join(name))?;
            rename(&unpacked.join(name), &ledger.join(name))?;
        }
        files::remove(&unpacked)?;
        Ok(LedgerOutcome::Replaced(aside))
    }

    /// Writes a file, which appears whole or not at all.
    fn put(&mut self, target: &Path, content: &mut dyn Read) -> Result<()> {
        let draft = target.with_file_name(DRAFT);
        self.make_folder(files::parent_of(target))?;
        let fill = |file: &mut File| {
            io::copy(content, file)?;
            (self.owner).map_or(Ok(()), |(user, group)| {
                fchown(file, Some(user), Some(group))
            })
        };
        tamsin_files::replace(target, &draft, fill)
            .map(drop)
            .at(target)
    }

    /// It also hands over a folder that is there, which a run that was cut short may have made.
    fn make_folder(&mut self, folder: &Path) -> Result<()> {
        files::make_folder(folder)?;
        for above in folder
            .ancestors()
            .take_while(|it| it.starts_with(&self.folder))
        {
            if self.changed.insert(above.into()) {
                self.hand_over(above)?;
            }
        }
        Ok(())
    }

    fn hand_over(&self, path: &Path) -> Result<()> {
        let give = |(user, group)| chown(path, Some(user), Some(group)).at(path);
        self.owner.map_or(Ok(()), give)
    }

    fn sync(&mut self) -> Result<()> {
        for folder in std::mem::take(&mut self.changed) {
            if_present(files::sync(&folder))?;
        }
        Ok(())
    }
}

/// Reads a backup for the second time, and fails if it is no longer the one that was checked.
fn read_again(
    backup: &Contents,
    mut visit: impl FnMut(&Entry, &mut dyn Read) -> Result<()>,
) -> Result<()> {
    let mut entries = backup.files.iter();
    let checksum = archive::each_file(&backup.path, |_, _, content| {
        entries.next().map_or(Ok(()), |entry| visit(entry, content))
    })?;
    match checksum == backup.checksum {
        true => Ok(()),
        false => Err(Error::unsound(
            &backup.path,
            "it changed while it was being restored",
        )),
    }
}

fn rename(from: &Path, to: &Path) -> Result<()> {
    tamsin_files::rename(from, to).at(to)
}
