//! All that a restore checks before it changes anything.

use std::collections::BTreeMap;
use std::fs::{self, File};
use std::io::ErrorKind;
use std::os::unix::fs::MetadataExt;
use std::path::{Path, PathBuf};

use ed25519_dalek::VerifyingKey;
use tamsin_node::{HUB_SETTINGS, Node, SITE_SETTINGS};

use crate::archive::{Contents, Entry};
use crate::begun::Begun;
use crate::choice::{self, Chosen};
use crate::error::{At, Error, Result, refuse};
use crate::layout::{self, DATA, LEDGER, OFFICE, Place, RECORDS, UNPACKED_LEDGER};
use crate::manifest::Owner;
use crate::shelf::{self, Kind, Shelved};
use crate::{files, legacy};

/// A restore that has passed every check. The node cannot start while this lives.
pub struct Plan {
    pub(crate) folder: PathBuf,
    pub(crate) is_site: bool,
    /// The backup of the keys, if the node's folder lacks them.
    pub(crate) keys: Option<Contents>,
    pub(crate) data: Vec<Source>,
    with_records: bool,
    /// Nothing in a dry run, and while the node lacks the keys to start with. It ends before the locks do.
    pub(crate) begun: Option<Begun>,
    pub(crate) locks: Vec<File>,
}

/// What a restore is to do.
#[derive(Clone, Copy)]
pub struct Request {
    /// Whether a site gets its records back too.
    pub with_records: bool,
    /// Whether it will only be planned.
    pub is_dry_run: bool,
}

/// A backup of a site's trail or records, or of a hub's ledger.
pub(crate) struct Source {
    pub contents: Contents,
    with_trail: bool,
}

impl Plan {
    /// Checks a restore of the node in `folder`. Each of `backups` is a backup, or a folder from which the
    /// needed ones are chosen. A plan that fails or is dropped has changed nothing.
    pub fn new(folder: &Path, backups: &[PathBuf], request: Request) -> Result<Self> {
        let (name, folder) = (shelf::node_name(folder)?, files::absolute(folder)?);
        let (node, with_records) = (open_if_whole(&folder)?, request.with_records);
        node.as_ref().map(Node::check_disks).transpose()?;
        let mut locks = lock_out_node(&folder)?;
        let mut begun = None;
        if node.is_some() && !request.is_dry_run {
            begun = Some(begin(&folder, &mut locks)?);
        }

        let (mut shelved, mut named) = (Vec::new(), Vec::new());
        for path in backups {
            match fs::metadata(path).at(path)?.is_dir() {
                true => shelved.extend(shelf::list(path, &name)?),
                false => named.push(Contents::read(path)?),
            }
        }
        shelved.sort_by(|a, b| a.time.cmp(&b.time));
        if shelved.is_empty() && named.is_empty() {
            refuse!(
                "there is no backup named {name}-TIME-KIND.tar in {}; if the node's folder had \
                 another name, name each backup itself",
                backups[0].display()
            );
        }
        let (named_keys, named) = named.into_iter().partition(|it| it.identity_key.is_some());
        let (identity, is_site, keys) = match &node {
            Some(node) => (node.identity(), matches!(node, Node::Site(_)), None),
            None => from_keys(&folder, named_keys, &shelved)?,
        };
        let own = node.as_ref().map(crate::take::owner_of);
        let own = own.or_else(|| Some(keys.as_ref()?.manifest.as_ref()?.owner.clone()));
        tamsin_node::check_owner(&folder.join(DATA), &identity)?;

        let mut plan = Self {
            folder,
            is_site,
            keys,
            data: Vec::new(),
            with_records,
            begun,
            locks,
        };
        for contents in named {
            // Whoever names a trail that has no mark vouches for it.
            says_it_is_own(&contents, &identity, own.as_ref())?;
            let with_trail = true;
            plan.add(Source {
                contents,
                with_trail,
            })?;
        }
        for Chosen { path, with_trail } in plan.choose(&shelved)? {
            let is_named =
                |it: &Source| it.contents.path.canonicalize().ok() == path.canonicalize().ok();
            if (with_trail || with_records) && !plan.data.iter().any(is_named) {
                let contents = Contents::read(&path)?;
                require_own(&contents, &identity, own.as_ref())?;
                plan.add(Source {
                    contents,
                    with_trail,
                })?;
            }
        }
        match plan.data.len() {
            0 if plan.keys.is_none() => {
                refuse!("{name} has its keys, and these backups have nothing else")
            }
            2.. if !is_site => refuse!("a hub has one ledger, so name only one backup of it"),
            _ => plan.require_room().map(|()| plan),
        }
    }

    /// The backups that will be restored.
    pub fn backups(&self) -> impl Iterator<Item = &Path> {
        let data = self.data.iter().map(|source| &source.contents);
        self.keys.iter().chain(data).map(|contents| &*contents.path)
    }

    /// Where a file of a backup of data is to be written. Nowhere if it is not wanted, or is there already.
    pub(crate) fn target_of(&self, source: &Source, entry: &Entry) -> Result<Option<PathBuf>> {
        let same_path = self.folder.join(&entry.path);
        let Some(place) = layout::place_of(&entry.path, source.contents.label()) else {
            return Ok(None);
        };
        let target = match place {
            Place::Trail(path) if source.with_trail => self.folder.join(path),
            // A surviving segment has had frames wiped and added since, or is damaged. Either it or the
            // backup's may have what the other lacks, so both stay, and the site chooses among their frames.
            Place::Segment if self.with_records => {
                match files::exists(&same_path)? && !entry.is_within(&same_path) {
                    true => layout::second_name(&same_path, &entry.hash),
                    false => same_path,
                }
            }
            Place::Lineage => same_path,
            Place::IfMissing if !files::exists(&same_path)? => same_path,
            Place::Ledger(path) => self.folder.join(UNPACKED_LEDGER).join(path),
            _ => return Ok(None),
        };
        Ok(Some(target).filter(|target| !entry.is_within(target)))
    }

    /// Whether any records are among what is to be restored.
    pub(crate) fn has_records(&self) -> bool {
        let mut entries = self.data.iter().flat_map(|source| &source.contents.files);
        self.with_records
            && entries.any(|it| layout::place_of(&it.path, "") == Some(Place::Segment))
    }

    fn choose(&self, shelved: &[Shelved]) -> Result<Vec<Chosen>> {
        if self.is_site {
            let [trails, data] =
                [Kind::Trail, Kind::Data].map(|it| choice::uncontained(shelved, it));
            return Ok(choice::for_site(&trails?, &data?));
        }
        let chosen = choice::for_hub(&choice::uncontained(shelved, Kind::Data)?)?;
        Ok(Vec::from_iter(chosen))
    }

    fn add(&mut self, source: Source) -> Result<()> {
        let Contents { path, files, .. } = &source.contents;
        let has = |folder: &str| files.iter().any(|file| file.path.starts_with(folder));
        let (needed, what) = match self.is_site {
            true => (OFFICE, "site's audit trail"),
            false => (LEDGER, "hub's ledger"),
        };
        if !has(needed) {
            return Err(Error::unsound(path, format!("it has no {what}")));
        }
        self.data.push(source);
        Ok(())
    }

    /// Any folder in `data/` may lie on a disk of its own.
    fn require_room(&self) -> Result<()> {
        let (mut by_folder, mut longest_trail) = (BTreeMap::<PathBuf, u64>::new(), 0);
        for source in &self.data {
            let entries = &source.contents.files;
            for entry in entries {
                if let Some(target) = self.target_of(source, entry)? {
                    *by_folder
                        .entry(files::parent_of(&target).into())
                        .or_default() += entry.length;
                }
            }
            let trail = entries
                .iter()
                .filter(|entry| entry.path.starts_with(OFFICE));
            longest_trail = longest_trail.max(trail.map(|entry| entry.length).sum());
        }
        // The site copies each trail into its own before it deletes that one.
        *by_folder.entry(self.folder.join(OFFICE)).or_default() += longest_trail;
        let mut by_disk = BTreeMap::<u64, (&Path, u64)>::new();
        for (folder, bytes) in &by_folder {
            let disk = fs::metadata(files::nearest_existing(folder))
                .at(folder)?
                .dev();
            by_disk.entry(disk).or_insert((folder, 0)).1 += bytes;
        }
        (by_disk.into_values()).try_for_each(|(folder, bytes)| files::require_room(folder, bytes))
    }
}

/// Nothing if the folder lacks a key or a setting that the node cannot start without.
fn open_if_whole(folder: &Path) -> Result<Option<Node>> {
    if !files::exists(&folder.join(SITE_SETTINGS))? && !files::exists(&folder.join(HUB_SETTINGS))? {
        return Ok(None);
    }
    match Node::open(folder) {
        Err(tamsin_node::Error::File { cause, .. }) if cause.kind() == ErrorKind::NotFound => {
            Ok(None)
        }
        opened => Ok(Some(opened?)),
    }
}

/// Notes that a restore has begun, and adds the lock of a data folder that did not exist before.
pub(crate) fn begin(folder: &Path, locks: &mut Vec<File>) -> Result<Begun> {
    let begun = Begun::note(folder)?;
    locks.clear();
    *locks = lock_out_node(folder)?;
    Ok(begun)
}

/// Takes the locks that a site and a hub take when they start, as far as their folders exist.
fn lock_out_node(folder: &Path) -> Result<Vec<File>> {
    let locked = [DATA, RECORDS, LEDGER]
        .map(|path| folder.join(path))
        .into_iter();
    let lock = |path: PathBuf| match files::try_lock(&path)? {
        Some(lock) => Ok(lock),
        None => refuse!(
            "the node in {} is running, or is being restored; stop it first, as with `systemctl stop \
             tamsin@{}`",
            folder.display(),
            shelf::node_name(folder)?
        ),
    };
    let present = locked.filter(|path| !matches!(files::exists(path), Ok(false)));
    present.map(lock).collect()
}

/// For a folder that lacks keys: the node's identity, whether it is a site, and the backup of its keys.
fn from_keys(
    folder: &Path,
    mut named: Vec<Contents>,
    shelved: &[Shelved],
) -> Result<(VerifyingKey, bool, Option<Contents>)> {
    let newest = shelved.iter().rfind(|backup| backup.kind == Kind::Keys);
    let keys = match (named.pop(), newest) {
        (Some(keys), _) => keys,
        (None, Some(newest)) => Contents::read(&newest.path)?,
        (None, None) => refuse!(
            "{} lacks the node's keys or settings, and none of these backups has them",
            folder.display()
        ),
    };
    let identity =
        identity_in(&keys).ok_or_else(|| Error::unsound(&keys.path, "it has no node's key"))?;
    let present = fs::read_to_string(folder.join(tamsin_node::IDENTITY_KEY)).ok();
    if present
        .and_then(|key| tamsin_node::identity_of(&key))
        .is_some_and(|it| it != identity)
    {
        refuse!(
            "{} has the key of another node than {} has",
            folder.display(),
            keys.path.display()
        );
    }
    let settings = Some(Place::Key(SITE_SETTINGS.into()));
    let is_site = keys
        .files
        .iter()
        .any(|file| layout::place_of(&file.path, "") == settings);
    Ok((identity, is_site, Some(keys)))
}

fn identity_in(keys: &Contents) -> Option<VerifyingKey> {
    tamsin_node::identity_of(keys.identity_key.as_ref()?)
}

/// Refuses a backup unless it is shown to be this node's.
pub(crate) fn require_own(
    backup: &Contents,
    identity: &VerifyingKey,
    own: Option<&Owner>,
) -> Result<()> {
    if says_it_is_own(backup, identity, own)? {
        return Ok(());
    }
    for sibling in legacy::siblings(&backup.path) {
        if says_it_is_own(&Contents::read(&sibling)?, identity, own)? {
            return Ok(());
        }
    }
    refuse!(
        "nothing shows which node made {}, and another site's trail could erase this one's patients; \
         if it is surely this node's, name that file too, and otherwise move it away",
        backup.path.display()
    )
}

/// Refuses the backup of another node or of a later release. False if it does not say whose it is.
fn says_it_is_own(backup: &Contents, identity: &VerifyingKey, own: Option<&Owner>) -> Result<bool> {
    let (path, stated) = (&backup.path, backup.manifest.as_ref().map(|it| &it.owner));
    let marks = backup
        .files
        .iter()
        .filter(|file| layout::is_mark(&file.path));
    let marks = Vec::from_iter(
        marks.filter_map(|file| tamsin_node::Mark::parse(file.path.rsplit('/').next()?)),
    );
    let verdicts = (marks.iter().map(|mark| mark.is_of(identity)))
        .chain(stated.map(|owner| owner.identity == hex::encode(identity)))
        .chain(identity_in(backup).map(|key| key == *identity));
    let verdicts = Vec::from_iter(verdicts);
    if verdicts.contains(&false) {
        let whose = match (stated, own) {
            (Some(other), Some(own)) if other.federation != own.federation => {
                format!("{} of another federation", other.node)
            }
            (Some(other), _) => other.node.clone(),
            (None, _) => "a node with other keys".into(),
        };
        refuse!(
            "{} is a backup of {whose}, and not of this node; move it away",
            path.display()
        );
    }
    marks
        .iter()
        .try_for_each(|mark| mark.require_known_format(path))?;
    Ok(!verdicts.is_empty())
}
