//! Making backups.

use std::io::ErrorKind;
use std::num::NonZeroUsize;
use std::path::{Path, PathBuf};
use std::sync::atomic::{AtomicBool, Ordering};
use std::time::SystemTime;

use tamsin_node::{FORMER_SECRETS, Node, SiteConfig, TrailMarker};

use crate::error::{At, Error, Result, refuse};
use crate::layout::{
    self, AUDITS, DATA, KEPT_LOG, LEDGER, LINEAGES, OFFICE, RECORDS, STANDBY, WEBHOOK, WORKERS,
};
use crate::manifest::{Extent, Manifest, Owner};
use crate::prune::Pruning;
use crate::records::{self, Shortfall};
use crate::shelf::{self, Kind, Shelved};
use crate::{archive, files, live};

/// What [`back_up`] is to do.
pub struct Options<'a> {
    /// Whether a site's records are backed up too.
    pub with_records: bool,
    /// How many of the newest backups of each kind stay. An older one stays too if it has no records,
    /// and has something that the later ones lack.
    pub keep: Option<NonZeroUsize>,
    /// Once this is set, it removes what it has not finished, and fails.
    pub is_interrupted: &'a AtomicBool,
}

/// What [`back_up`] has just done.
pub enum Progress<'a> {
    /// It made this backup, which has patients' records or not.
    #[allow(missing_docs, reason = "the names say it")]
    Made { path: &'a Path, has_records: bool },
    /// It deleted this one.
    Deleted(&'a Path),
    /// It found that something is wrong with the node, and has all that the node has nonetheless.
    Noticed(&'a str),
}

/// Says whether to give up.
#[derive(Clone, Copy)]
pub(crate) struct Stop<'a>(&'a AtomicBool);

impl Stop<'_> {
    pub fn check(self) -> Result<()> {
        if self.0.load(Ordering::Relaxed) {
            refuse!("the backup was interrupted");
        }
        Ok(())
    }
}

/// Backs up the node in `folder`, which may be running, into the folder `shelf`. If one kind of backup
/// fails or may lack something, it still makes the others, and deletes none.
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
    let unfinished = format!("{name}.unfinished");
    let work = shelf.join(&unfinished);
    let Some(_lock) = lock(&work)? else {
        refuse!(
            "another backup of {name} into {} is under way",
            shelf.display()
        );
    };
    let earlier = shelf::list(shelf, &name)?;
    let mut run = Run {
        folder,
        shelf,
        work: &work,
        staged: work.join("files"),
        time: shelf::next_time(&earlier, SystemTime::now()),
        owner: owner_of(&node),
        name,
        earlier,
        is_site,
        flaws: Vec::new(),
        may_lack_records: false,
        stop: Stop(options.is_interrupted),
        report: &mut report,
    };
    let keys = run.afresh(Run::keys);
    let data = node
        .check_data()
        .map_err(Into::into)
        .and_then(|()| match &node {
            Node::Hub(_) => run.afresh(Run::ledger),
            Node::Site(site) if !options.with_records => run.afresh(|run| run.site(site, false)),
            // Nothing can recompute the trail, so trouble with the records must not cost its backup.
            Node::Site(site) => run.afresh(|run| run.site(site, true)).inspect_err(|_| {
                if !files::exists(&run.backup(Kind::Trail).path).unwrap_or(false) {
                    _ = run.afresh(|run| run.site(site, false));
                }
            }),
        });
    let cleared = clear_unfinished(shelf, &unfinished);
    data.and(keys).and(cleared)?;
    if !run.flaws.is_empty() {
        refuse!(
            "the new backups have all that could be read, but may not be whole, so none was deleted:\n  {}",
            run.flaws.join("\n  ")
        );
    }
    let Some(keep) = options.keep else {
        return Ok(());
    };
    let pruning = Pruning {
        keep: keep.get(),
        owner: &run.owner,
        identity: node.identity(),
        is_site,
    };
    let all = shelf::list(shelf, &run.name)?;
    let pruned = pruning.run(all, |path| (run.report)(Progress::Deleted(path)));
    pruned.and(files::sync(shelf))
}

/// Makes and locks the folder in which a run works. Nothing if another run has it.
fn lock(work: &Path) -> Result<Option<std::fs::File>> {
    files::make_folder(work)?;
    match files::try_lock(work) {
        // Another user's run was killed. What it has left must not cost tonight's backup.
        Err(Error::File { cause, .. }) if cause.kind() == ErrorKind::PermissionDenied => {
            let aside = work.with_added_extension(shelf::next_time(&[], SystemTime::now()));
            tamsin_files::rename(work, &aside).at(work)?;
            files::make_folder(work).and_then(|()| files::try_lock(work))
        }
        locked => locked,
    }
}

/// Removes what this run and any that was killed have left, which may hold records.
fn clear_unfinished(shelf: &Path, unfinished: &str) -> Result<()> {
    let mut names = files::names_in(shelf)?;
    names.retain(|name| name.starts_with(unfinished));
    for left in names.iter().map(|name| shelf.join(name)) {
        if let Err(error) = files::remove(&left) {
            refuse!("{error}; delete it as root, since it may hold patients' records");
        }
    }
    Ok(())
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
    /// Has all that is not finished yet.
    work: &'a Path,
    /// Where the files of one backup are gathered, under the paths that they will have in it.
    staged: PathBuf,
    name: String,
    time: String,
    owner: Owner,
    earlier: Vec<Shelved>,
    is_site: bool,
    /// What the new backups may lack of that which the node had confirmed.
    flaws: Vec<String>,
    /// See [`Manifest::may_lack_records`].
    may_lack_records: bool,
    stop: Stop<'a>,
    report: &'a mut dyn FnMut(Progress),
}

impl Run<'_> {
    /// What a killed run has left may hold records, so each step begins by clearing the folder.
    fn afresh(&mut self, step: impl FnOnce(&mut Self) -> Result<()>) -> Result<()> {
        for name in files::names_in(self.work)? {
            files::remove(&self.work.join(name))?;
        }
        self.stop.check().and_then(|()| step(self))
    }

    fn backup(&self, kind: Kind) -> Shelved {
        Shelved::new(self.shelf, &self.name, &self.time, kind)
    }

    /// Other subfolders are left out, since one might be a mirror with records. So is a standby model,
    /// which a later erasure may have to destroy.
    fn keys(&mut self) -> Result<()> {
        let secrets = files::names_in(&self.folder.join(FORMER_SECRETS))?.into_iter();
        let secrets = secrets.map(|name| format!("{FORMER_SECRETS}/{name}"));
        for name in files::names_in(self.folder)?.into_iter().chain(secrets) {
            if name != STANDBY && files::is_file(&self.folder.join(&name))? {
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
        files::make_folder(&to.join("archive"))?;
        tamsin_ledger::backup::copy(&from, &to)?;
        self.pack(Kind::Data, Extent::of(&self.staged, None)?)
    }

    fn site(&mut self, site: &SiteConfig, with_records: bool) -> Result<()> {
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
        let (records, spare) = (self.work.join("records"), self.work.join("mirror"));
        let shortfall = with_records.then(|| records::copy(site, [&records, &spare], self.stop));
        let shortfall = shortfall.transpose()?;
        self.copy_marks()?;
        live::copy_each(self.folder, &self.staged, AUDITS)?;
        let mirror = self.office_in_mirror(site);
        let trail = live::copy_trail(self.folder, mirror.as_deref(), [&self.staged, &spare])?;
        for folder in &trail.damaged {
            let finding = format!(
                "the audit trail in {} is damaged; restart the site, which mends it from its second copy",
                folder.display()
            );
            match trail.may_lack_lines {
                true => self.flaws.push(finding),
                false => (self.report)(Progress::Noticed(&finding)),
            }
        }
        let trail = trail.extent;
        self.pack(Kind::Trail, Extent::of(&self.staged, trail.clone())?)?;
        let Some(shortfall) = shortfall else {
            return Ok(());
        };
        self.weigh(&shortfall)?;
        std::fs::rename(&records, self.staged.join(RECORDS)).at(&records)?;
        live::copy_each(self.folder, &self.staged, WORKERS)?;
        for path in LINEAGES.into_iter().chain([WEBHOOK]) {
            live::copy_unless_gone(self.folder, &self.staged, path)?;
        }
        self.pack(Kind::Data, Extent::of(&self.staged, trail)?)
    }

    /// Where the site has a second copy of its trail, if that can be read.
    fn office_in_mirror(&mut self, site: &SiteConfig) -> Option<PathBuf> {
        let office = site.mirror.as_ref()?.join("office");
        let marker = TrailMarker::of(site.signing_key.verifying_key().as_bytes());
        let reason = match marker.is_foreign(&office) {
            Ok(false) => return Some(office),
            Ok(true) => "it is another site's".into(),
            Err(error) => error.to_string(),
        };
        let finding = format!("the trail in {} was left out: {reason}", office.display());
        // Only a `data/` that has gone back can lack lines which the mirror has.
        match tamsin_ledger::is_stamped_current(&self.folder.join(layout::WORKING_LOG)) {
            true => (self.report)(Progress::Noticed(&finding)),
            false => self.flaws.push(finding),
        }
        None
    }

    fn weigh(&mut self, shortfall: &Shortfall) -> Result<()> {
        let log = self.staged.join(KEPT_LOG);
        if shortfall.unnoticed > 0 {
            self.flaws.push(format!(
                "the confirmed records of {} patients are damaged or gone; restart the site, and read its status",
                shortfall.unnoticed
            ));
        } else if shortfall.has_damage {
            (self.flaws)
                .push("some records are damaged; start the site, and read its status".into());
        }
        let is_missing =
            shortfall.is_known || tamsin_site::backup::has_unknown_loss(&log).at(&log)?;
        if is_missing && self.flaws.is_empty() {
            (self.report)(Progress::Noticed(
                "the site says that records are missing, so this backup lacks them too",
            ));
        }
        self.may_lack_records = is_missing || shortfall.is_unsure;
        Ok(())
    }

    /// A backup of an emptied disk would only hide the last good one.
    fn require_data(&self, path: &str) -> Result<()> {
        if !files::exists(&self.folder.join(path))? {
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
        // If the last backup cannot be read, the new one claims nothing about it. Nor does one that may
        // lack records, which no extent would show.
        let previous = self.earlier.iter().rfind(|backup| backup.kind == kind);
        let may_lack_records = self.has_records(kind) && self.may_lack_records;
        let previous = previous.filter(|_| !may_lack_records);
        let previous =
            previous.and_then(|it| Some((&*it.time, archive::manifest_of(&it.path).ok()??)));
        let mut manifest = Manifest::new(&self.owner, &self.staged, extent, previous)?;
        manifest.may_lack_records = may_lack_records;
        let path = &self.backup(kind).path;
        archive::pack(&self.staged, &manifest, path, self.stop)?;
        let has_records = self.has_records(kind);
        (self.report)(Progress::Made { path, has_records });
        Ok(())
    }

    fn has_records(&self, kind: Kind) -> bool {
        self.is_site && kind == Kind::Data
    }
}
