//! Whether this hub runs where it last ran.
//!
//! A folder on a machine holds one process. So a hub that was restored in its place knows that its earlier self is
//! dead, and one that was restored anywhere else does not. The place is noted beside `data/`, so that it outlasts a
//! loss of the ledger. A note that cannot be read counts as a move.

use std::fs;
use std::io::Write;
use std::path::{Path, PathBuf};

use tamsin_protocol::{Digest, LastPlace};

const NAME: &str = "place";

/// A place of which the hub's folder has no note.
pub(crate) struct NewPlace {
    path: PathBuf,
    name: String,
    pub(crate) last: LastPlace,
}

impl NewPlace {
    /// Nothing if the hub with this `data_dir` has settled here before.
    pub(crate) fn of(data_dir: &Path) -> Option<Self> {
        let folder = tamsin_files::folder_of(data_dir);
        let folder = folder.canonicalize().unwrap_or_else(|_| folder.into());
        let read = |path| fs::read(path).ok().filter(|it| !it.trim_ascii().is_empty());
        // A container often has no id of its own, and then has its host's boot.
        let machine = read("/etc/machine-id").or_else(|| read("/proc/sys/kernel/random/boot_id"));
        let host = read("/proc/sys/kernel/hostname");
        let is_known = machine.is_some();
        let [machine, host] = [machine, host].map(Option::unwrap_or_default);
        let parts = [&machine, &host, folder.as_os_str().as_encoded_bytes()];
        let name = format!("{}\n", Digest::of("place of a hub", &parts));
        let path = folder.join(NAME);
        let last = match tamsin_files::if_present(fs::read_to_string(&path)) {
            Ok(Some(noted)) if is_known && noted == name => return None,
            Ok(None) => LastPlace::Unknown,
            _ => LastPlace::Elsewhere,
        };
        Some(Self { path, name, last })
    }

    /// Call this once no hub can be left at the old place, as far as any hospital is concerned.
    pub(crate) fn settle(self) {
        let draft = self.path.with_extension("new");
        let write = |file: &mut fs::File| file.write_all(self.name.as_bytes());
        if let Err(error) = tamsin_files::replace(&self.path, &draft, write) {
            tracing::info!(%error, "cannot note where this hub runs, so a restore will count as a move");
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn only_the_folder_in_which_a_hub_has_settled_is_its_place() {
        let [here, elsewhere] = [(); 2].map(|()| tempfile::tempdir().unwrap());
        let last = |folder: &Path| NewPlace::of(&folder.join("data")).map(|it| it.last);
        assert_eq!(last(here.path()), Some(LastPlace::Unknown));
        NewPlace::of(&here.path().join("data")).unwrap().settle();
        fs::copy(here.path().join(NAME), elsewhere.path().join(NAME)).unwrap();
        assert_eq!(last(here.path()), None);
        assert_eq!(last(elsewhere.path()), Some(LastPlace::Elsewhere));
    }
}
