//! Telling a mirror whose disk is not mounted from one that was emptied.
//!
//! Both lack their files. But a site that filled the first afresh would copy every record beneath
//! the mount point, where no later purge reaches, and complete erasures while the real mirror still
//! has the patients.

use std::ffi::OsStr;
use std::fs::{self, File};
use std::os::unix::ffi::OsStrExt;
use std::os::unix::fs::MetadataExt;
use std::path::Path;

use crate::Error;
use crate::error::require;
use crate::files::SITE_SETTINGS;

/// A file in the data folder, which holds the path at which the mirror's disk was last mounted.
const NOTE: &str = "mirror-mount-point";

/// Refuses `mirror` if it lies under a path that had a disk mounted at the last start and has none
/// now.
pub fn require_mounted(mirror: &Path, data_dir: &Path) -> Result<(), Error> {
    let note = data_dir.join(NOTE);
    let noted = fs::read(&note).unwrap_or_default();
    let last = mirror
        .ancestors()
        .find(|path| *path == Path::new(OsStr::from_bytes(&noted)));
    if let Some(last) = last {
        let (last_text, note) = (last.display(), note.display());
        return require(
            is_mount_point(last),
            format_args!(
                "the mirror's disk is not mounted at {last_text}; mount it, or take `mirror` out \
                 of \
                 {SITE_SETTINGS}, or delete {note} if the mirror needs no such disk any more"
            ),
        );
    }
    // A disk that the data is on as well cannot be away by itself.
    let mut own = mirror
        .ancestors()
        .take_while(|path| !data_dir.starts_with(path));
    let write = |path: &Path| {
        fs::write(&note, path.as_os_str().as_bytes())?;
        [&note, data_dir]
            .into_iter()
            .try_for_each(|path| File::open(path)?.sync_all())
    };
    // A node with a full disk must still start, since it may have patients to erase.
    if let Some(Err(error)) = own.find(|path| is_mount_point(path)).map(write) {
        tracing::warn!(%error, "cannot note where the mirror's disk is mounted");
    }
    Ok(())
}

fn is_mount_point(path: &Path) -> bool {
    let device = |path: &Path| fs::metadata(path).ok().map(|metadata| metadata.dev());
    device(path).is_some_and(|own| Some(own) != path.parent().and_then(device))
}
