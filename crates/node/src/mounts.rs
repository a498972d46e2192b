//! Telling a disk that is not mounted from one that was emptied.
//!
//! Both lack their files. But a site that took the first for the second would complete erasures
//! while the disk still has the patients, and write records beneath the mount point, where no later
//! purge reaches. So a node notes the mounts that it has used, outside the folders that they hold.

use std::ffi::OsString;
use std::fs;
use std::io::{self, ErrorKind, Write};
use std::os::unix::ffi::{OsStrExt, OsStringExt};
use std::os::unix::fs::MetadataExt;
use std::path::{Path, PathBuf};

use serde::{Deserialize, Serialize};

use crate::Error;
use crate::error::require;
use crate::files::DATA;

/// In the node's folder.
pub const NOTE: &str = "mounts.json";
/// In the data folder, where the node's folder cannot be written. It has the path alone.
const MIRROR_NOTE: &str = "mirror-mount-point";

/// Paths inside the node's folder are relative to it, so that it can be moved.
#[derive(Clone, PartialEq, Serialize, Deserialize)]
struct Mount {
    /// The data folder, or a mirror.
    needed_by: PathBuf,
    point: PathBuf,
    kind: Kind,
}

#[derive(Clone, Copy, PartialEq, Serialize, Deserialize)]
#[serde(rename_all = "kebab-case")]
enum Kind {
    /// Another file system than its parent's. A sandbox's bind mount cannot pass for this.
    Disk,
    /// Another folder of the same file system.
    Folder,
    /// Earlier releases noted this for such a folder, but also for one that a sandbox had bound onto
    /// itself. The next start finds out which it is.
    Bind,
}

/// Refuses to go on if the data of the node in `folder` once had a mount that is not there now.
/// Writes nothing.
pub fn check_data(folder: &Path) -> Result<(), Error> {
    checked_note(folder, None).map(drop)
}

fn checked_note(folder: &Path, mirror: Option<&Path>) -> Result<Vec<Mount>, Error> {
    let (note, data) = (folder.join(NOTE), folder.join(DATA));
    let mirror_note = data.join(MIRROR_NOTE);
    let roots = Vec::from_iter([&*data].into_iter().chain(mirror));
    let noted: Vec<Mount> = match fs::read(&note) {
        Ok(json) => serde_json::from_slice(&json).map_err(|error| Error::invalid(&note, error))?,
        Err(error) if error.kind() == ErrorKind::NotFound => Vec::new(),
        Err(error) => return Err(Error::file(&note)(error)),
    };
    for mount in &noted {
        let (needed_by, point) = (folder.join(&mount.needed_by), folder.join(&mount.point));
        if roots
            .iter()
            .any(|it| *it == needed_by || it.starts_with(&point))
        {
            require_mount(&point, mount.kind, &note)?;
        }
    }
    if let Some((mirror, bytes)) = mirror.zip(fs::read(&mirror_note).ok()) {
        let point = PathBuf::from(OsString::from_vec(bytes));
        if point.is_absolute() && mirror.starts_with(&point) {
            require_mount(&point, Kind::Disk, &mirror_note)?;
        }
    }
    Ok(noted)
}

/// Makes [that check](check_data) for the `mirror` too, and notes the mounts that the two folders have.
pub fn require_mounted(folder: &Path, mirror: Option<&Path>) -> Result<(), Error> {
    let mut noted = checked_note(folder, mirror)?;
    let (note, data) = (folder.join(NOTE), folder.join(DATA));
    let (mirror_note, before) = (data.join(MIRROR_NOTE), noted.clone());
    noted.retain(|it| it.kind != Kind::Bind || !is_mount_root(&folder.join(&it.point)));
    let roots = [&*data].into_iter().chain(mirror);
    for mount in roots.flat_map(|root| mounts_of(folder, root)) {
        if !noted.contains(&mount) {
            noted.push(mount);
        }
    }
    if noted == before {
        return Ok(());
    }
    let json = serde_json::to_vec_pretty(&noted).map_err(io::Error::from);
    match json.and_then(|json| write(&note, &json)) {
        Ok(()) => _ = fs::remove_file(&mirror_note),
        // A node with a full disk must still start, since it may have patients to erase.
        Err(error) => {
            tracing::warn!(%error, note = %note.display(), "cannot note which disks are mounted");
            let holds_mirror = |mount: &&Mount| {
                mount.kind == Kind::Disk && mirror.is_some_and(|it| it.starts_with(&mount.point))
            };
            if let Some(mount) = noted.iter().find(holds_mirror) {
                _ = fs::create_dir_all(&data);
                _ = write(&mirror_note, mount.point.as_os_str().as_bytes());
            }
        }
    }
    Ok(())
}

fn require_mount(point: &Path, kind: Kind, note: &Path) -> Result<(), Error> {
    let found = kind_of(point);
    require(
        found == Some(kind)
            || found == Some(Kind::Disk)
            || kind == Kind::Bind && is_mount_root(point),
        format_args!(
            "a disk that this node has used is not mounted at {}; mount it or its replacement \
             there, or delete {} if the node needs no such disk any more",
            point.display(),
            note.display()
        ),
    )
}

/// The mounts that hold `root` or one of its subfolders, also by way of links. Those that hold the
/// node's own folder too cannot be away by themselves.
fn mounts_of(folder: &Path, root: &Path) -> Vec<Mount> {
    let relative = |path: &Path| path.strip_prefix(folder).unwrap_or(path).to_owned();
    let real_folder = folder.canonicalize().unwrap_or_else(|_| folder.into());
    let subfolders = root.read_dir().into_iter().flatten().flatten();
    let mut paths = Vec::from_iter(subfolders.map(|entry| entry.path()));
    paths.push(root.into());
    let real_paths = Vec::from_iter(paths.iter().flat_map(|path| path.canonicalize()));
    let real_points = real_paths.iter().flat_map(|path| path.ancestors());
    let points = paths.iter().flat_map(|path| path.ancestors());
    points
        .chain(real_points.filter(|point| !point.starts_with(&real_folder)))
        .filter(|point| !folder.starts_with(point) && !real_folder.starts_with(point))
        .filter_map(|point| {
            Some(Mount {
                kind: kind_of(point)?,
                needed_by: relative(root),
                point: relative(point),
            })
        })
        .collect()
}

/// What is mounted at the folder `path`, if anything.
fn kind_of(path: &Path) -> Option<Kind> {
    let own = fs::metadata(path).ok().filter(fs::Metadata::is_dir)?;
    if own.dev() != fs::metadata(path.parent()?).ok()?.dev() {
        return Some(Kind::Disk);
    }
    (is_mount_root(path) && !is_bound_onto_itself(path)).then_some(Kind::Folder)
}

/// Whether the mount at `path` only shows the folder that lies there anyway. systemd makes such a mount
/// for each of a unit's `ReadWritePaths`, and no process outside that unit sees it.
fn is_bound_onto_itself(path: &Path) -> bool {
    let Ok((real, table)) = path
        .canonicalize()
        .and_then(|it| Ok((it, fs::read("/proc/self/mountinfo")?)))
    else {
        return false;
    };
    let beneath = real
        .parent()
        .and_then(|parent| place_on_disk(&table, parent));
    let beneath = beneath
        .zip(real.file_name())
        .map(|(parent, name)| parent.join(name));
    beneath.is_some() && beneath == place_on_disk(&table, &real)
}

/// Where the folder at `path` lies within its file system, by the kernel's `table` of mounts.
fn place_on_disk(table: &[u8], path: &Path) -> Option<PathBuf> {
    let mounts = table.split(|&byte| byte == b'\n').filter_map(|line| {
        let mut fields = line.split(|&byte| byte == b' ').skip(3).map(unescaped);
        let (root, point) = (fields.next()?, fields.next()?);
        Some((
            point.components().count(),
            root.join(path.strip_prefix(&point).ok()?),
        ))
    });
    // Of the mounts at one point, the last lies on top.
    mounts
        .max_by_key(|&(depth, _)| depth)
        .map(|(_, place)| place)
}

/// The table has three octal digits after a backslash for each space, and for a few other bytes.
fn unescaped(field: &[u8]) -> PathBuf {
    let mut parts = field.split(|&byte| byte == b'\\');
    let mut bytes = parts.next().unwrap_or_default().to_vec();
    for (digits, rest) in parts.filter_map(|part| part.split_at_checked(3)) {
        bytes.push(digits.iter().fold(0, |byte, digit| byte << 3 | digit & 7));
        bytes.extend(rest);
    }
    OsString::from_vec(bytes).into()
}

#[cfg(target_os = "linux")]
fn is_mount_root(path: &Path) -> bool {
    use rustix::fs::{AtFlags, CWD, StatxAttributes, StatxFlags, statx};
    statx(CWD, path, AtFlags::empty(), StatxFlags::empty())
        .is_ok_and(|file| file.stx_attributes.contains(StatxAttributes::MOUNT_ROOT))
}

#[cfg(not(target_os = "linux"))]
fn is_mount_root(_: &Path) -> bool {
    false
}

fn write(path: &Path, bytes: &[u8]) -> io::Result<()> {
    let draft = crate::files::draft_of(path);
    tamsin_files::replace(path, &draft, |file| file.write_all(bytes)).map(drop)
}
