//! Notes in the machine's memory which standby the site has, so that a disk which is rolled back in place cannot
//! bring back an earlier one. A reboot ends that knowledge.

use std::os::unix::fs::FileExt;
use std::path::{Path, PathBuf};

use tamsin_protocol::Digest;

fn path(folder: &Path) -> PathBuf {
    let mut path = tamsin_node::witness_path(folder).into_os_string();
    path.push("-standby");
    path.into()
}

/// Notes that the site in `folder` has the standby of this `version`, or none. Returns whether another was noted.
pub(super) fn replace(folder: &Path, version: Option<Digest>) -> bool {
    let (path, version) = (path(folder), version.unwrap_or_default().0);
    let noted = tamsin_ledger::open_in_memory(&path).and_then(|(file, found)| {
        file.write_all_at(&version, 0)?;
        Ok(!found.is_empty() && found != version)
    });
    noted.unwrap_or(false)
}
