//! Making backups, and deleting those that are no longer needed.

use std::num::NonZeroUsize;
use std::path::{Path, PathBuf};
use std::time::SystemTime;

use tamsin_node::{FORMER_SECRETS, Node};

use crate::error::{At, Result, refuse};
use crate::layout::{self, AUDITS, DATA, LEDGER, LINEAGES, OFFICE, RECORDS, WEBHOOK, WORKERS};
use crate::manifest::{Extent, Manifest, Owner};
use crate::shelf::{self, Kind, Shelved};
use crate::{archive, files, live};

/// What [`back_up`] is to do.
pub struct Options {
    /// Whether a site's records are backed up too.
    pub with_records: bool,
    /// How many of the newest backups of each kind stay. An older one stays too if it has no records,
    /// and has something that the later ones lack.
    pub keep: Option<NonZeroUsize>,
}

/// What [`back_up`] has just done.
pub enum Progress<'a> {
    /// It made this backup, which has patients' records or not.
    #[allow(missing_docs, reason = "the names say it")]
    Made { path: &'a Path, has_records: bool },
    /// It deleted this one.
    Deleted(&'a Path),
}

/// Backs up the node in `folder`, which may be running, into the folder `shelf`. If one kind of backup
/// fails, it still makes the others, and deletes none.
pub fn back_up(
    folder: &Path,
    shelf: &Path,
    options: &Options,
    mut report: impl FnMut(Progress),
) -> Result<()> {
    let node = Node::open(folder)?;
    let (name, is_site) = (shelf::node_name(folder)?, matches!(node, Node::Site(_)));
    require_outside(&node, folder, shelf)?;
    files::make_folder(shelf)?;
    // What a killed backup has left here may hold records, so each run begins by clearing it.
    let work = shelf.join(format!("{name}.unfinished"));
    files::make_folder(&work)?;
    let Some(_lock) = files::try_lock(&work)? else {
        refuse!(
            "another backup of {name} into {} is under way",
            shelf.display()
        );
    };
    let earlier = shelf::list(shelf, &name)?;
    let mut run = Run {
        folder,
        shelf,
        staged: work.join("files"),
        time: shelf::next_time(&earlier, SystemTime::now()),
        owner: owner_of(&node),
        name,
        earlier,
        is_site,
        report: &mut report,
    };
    let keys = run.afresh(Run::keys);
    let data = node
        .check_data()
        .map_err(Into::into)
        .and_then(|()| match is_site {
            false => run.afresh(Run::ledger),
            true if !options.with_records => run.afresh(|run| run.site(false)),
            // Nothing can recompute the trail, so trouble with the records must not cost its backup.
            true => run.afresh(|run| run.site(true)).inspect_err(|_| {
                if !run.backup(Kind::Trail).path.exists() {
                    _ = run.afresh(|run| run.site(false));
                }
            }),
        });
    let cleared = files::remove(&work);
    data.and(keys).and(cleared)?;
    options.keep.map_or(Ok(()), |keep| run.prune(keep.get()))
}

pub(crate) fn owner_of(node: &Node) -> Owner {
    Owner {
        node: node.name(),
        federation: node.trust().origin.clone(),
        identity: hex::encode(node.identity()),
    }
}

/// An audit would fail on a backup in `data/` or in the mirror, and it would be lost with them.
fn require_outside(node: &Node, folder: &Path, shelf: &Path) -> Result<()> {
    let existing = files::absolute(shelf)?;
    let real = files::nearest_existing(&existing)
        .canonicalize()
        .at(shelf)?;
    let (data, mirror) = node.data_folders();
    let own = [folder, data].into_iter().chain(mirror);
    match own
        .flat_map(Path::canonicalize)
        .find(|own| real.starts_with(own))
    {
        Some(own) => refuse!(
            "{} lies in the node's own {}; name a folder elsewhere, best on another disk",
            shelf.display(),
            own.display()
        ),
        None => Ok(()),
    }
}

struct Run<'a> {
    folder: &'a Path,
    shelf: &'a Path,
    /// Where the files of one backup are gathered, under the paths that they will have in it.
    staged: PathBuf,
    name: String,
    time: String,
    owner: Owner,
    earlier: Vec<Shelved>,
    is_site: bool,
    report: &'a mut dyn FnMut(Progress),
}

impl Run<'_> {
    fn afresh(&mut self, step: impl FnOnce(&mut Self) -> Result<()>) -> Result<()> {
        files::remove(&self.staged)?;
        files::remove(&self.staged.with_added_extension("tar"))?;
        step(self)
    }

    fn backup(&self, kind: Kind) -> Shelved {
        Shelved::new(self.shelf, &self.name, &self.time, kind)
    }

    /// Other subfolders are left out, since one might be a mirror with records.
    fn keys(&mut self) -> Result<()> {
        let secrets = files::names_in(&self.folder.join(FORMER_SECRETS))?.into_iter();
        let secrets = secrets.map(|name| format!("{FORMER_SECRETS}/{name}"));
        for name in files::names_in(self.folder)?.into_iter().chain(secrets) {
            if self.folder.join(&name).is_file() {
                live::copy_unless_gone(self.folder, &self.staged.join("keys"), &name)?;
            }
        }
        self.pack(Kind::Keys, Extent::of(&self.staged, None)?)
    }

    fn ledger(&mut self) -> Result<()> {
        let (from, to) = (self.folder.join(LEDGER), self.staged.join(LEDGER));
        self.require_data(LEDGER)?;
        files::require_room(self.shelf, files::bytes_under(&from.join("archive"))?)?;
        self.copy_marks()?;
        tamsin_ledger::backup::copy(&from, &to)?;
        self.pack(Kind::Data, Extent::of(&self.staged, None)?)
    }

    fn site(&mut self, with_records: bool) -> Result<()> {
        self.require_data(OFFICE)?;
        let bytes_of = |path| files::bytes_under(&self.folder.join(path));
        // The trail is gathered once, and packed into each backup.
        let trail_bytes = bytes_of(OFFICE)?;
        let further = if with_records {
            trail_bytes + bytes_of(RECORDS)?
        } else {
            0
        };
        files::require_room(self.shelf, 2 * trail_bytes + further)?;

        // The records come first, so that the recovery log knows every patient among them.
        let records = self.staged.with_file_name("records");
        files::remove(&records)?;
        if with_records {
            live::copy_records(&self.folder.join(RECORDS), &records)?;
        }
        self.copy_marks()?;
        live::copy_each(self.folder, &self.staged, AUDITS)?;
        let trail = live::copy_trail(self.folder, &self.staged)?;
        self.pack(Kind::Trail, Extent::of(&self.staged, trail.clone())?)?;
        if !with_records {
            return Ok(());
        }
        std::fs::rename(&records, self.staged.join(RECORDS)).at(&records)?;
        live::copy_each(self.folder, &self.staged, WORKERS)?;
        for path in LINEAGES.into_iter().chain([WEBHOOK]) {
            live::copy_unless_gone(self.folder, &self.staged, path)?;
        }
        self.pack(Kind::Data, Extent::of(&self.staged, trail)?)
    }

    /// A backup of an emptied disk would only hide the last good one.
    fn require_data(&self, path: &str) -> Result<()> {
        if !self.folder.join(path).exists() {
            refuse!(
                "{} does not exist, so only the keys were backed up; a node has it once it has run",
                self.folder.join(path).display()
            );
        }
        Ok(())
    }

    /// They name the format of the files, which an earlier release must refuse.
    fn copy_marks(&self) -> Result<()> {
        let names = files::names_in(&self.folder.join(DATA))?.into_iter();
        let paths = names.map(|name| format!("{DATA}/{name}"));
        let mut marks = paths.filter(|path| layout::is_mark(path));
        marks.try_for_each(|mark| live::copy_unless_gone(self.folder, &self.staged, &mark))
    }

    fn pack(&mut self, kind: Kind, extent: Extent) -> Result<()> {
        // If the last backup cannot be read, the new one claims nothing about it.
        let previous = self.earlier.iter().rfind(|backup| backup.kind == kind);
        let previous =
            previous.and_then(|it| Some((&*it.time, archive::manifest_of(&it.path).ok()??)));
        let manifest = Manifest::new(&self.owner, &self.staged, extent, previous)?;
        let path = &self.backup(kind).path;
        archive::pack(&self.staged, &manifest, path)?;
        let has_records = self.has_records(kind);
        (self.report)(Progress::Made { path, has_records });
        Ok(())
    }

    fn has_records(&self, kind: Kind) -> bool {
        self.is_site && kind == Kind::Data
    }

    /// It leaves alone what this command did not make for this very node.
    fn prune(&mut self, keep: usize) -> Result<()> {
        let own = |backup: Shelved| {
            let manifest = archive::manifest_of(&backup.path).ok()??;
            (manifest.owner == self.owner).then_some((backup, manifest))
        };
        let all = Vec::from_iter(
            shelf::list(self.shelf, &self.name)?
                .into_iter()
                .filter_map(own),
        );
        for (place, (backup, _)) in all.iter().enumerate() {
            let mut later = all[place + 1..]
                .iter()
                .filter(|(it, _)| it.kind == backup.kind);
            if later.clone().count() >= keep
                && (self.has_records(backup.kind)
                    || later.any(|(_, it)| it.contains.contains(&backup.time)))
            {
                files::remove(&backup.path)?;
                files::remove(&archive::checksum_file(&backup.path))?;
                (self.report)(Progress::Deleted(&backup.path));
            }
        }
        files::sync(self.shelf)
    }
}
