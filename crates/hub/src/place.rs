//! Whether this hub runs where it last ran.
//!
//! A folder on a machine holds one process. So a hub that was restored in its place knows that its earlier self is
//! dead, and one that was restored anywhere else does not. The place is noted beside `data/`, so that it outlasts a
//! loss of the ledger. It is noted in `data/` too, which may be a volume that moves alone. A note that cannot be
//! read counts as a move.

use std::fs;
use std::io::Write;
use std::path::{Path, PathBuf};
use std::time::SystemTime;

use tamsin_protocol::{Digest, LastPlace};

const NAME: &str = "place";

/// A place of which the hub's folder has no note.
pub(crate) struct NewPlace {
    paths: [PathBuf; 2],
    name: String,
    pub(crate) last: LastPlace,
}

impl NewPlace {
    /// Nothing if the hub with this `data_dir` has settled here before.
    pub(crate) fn of(data_dir: &Path) -> Option<Self> {
        let folder = tamsin_files::folder_of(data_dir);
        let folder = folder.canonicalize().unwrap_or_else(|_| folder.into());
        let read = |path| fs::read(path).ok().filter(|it| !it.trim_ascii().is_empty());
        let (id, host) = (read("/etc/machine-id"), read("/proc/sys/kernel/hostname"));
        // A container often has no id of its own. Only its host's boot then proves that it is the same.
        let boot = id.is_none().then(|| {
            tracing::warn!("this machine has no /etc/machine-id, so its next reboot will count as a move of this hub");
            fs::read_to_string("/proc/sys/kernel/random/boot_id")
                .unwrap_or_else(|_| format!("{:?}", SystemTime::now()))
        });
        let [id, host] = [id, host].map(Option::unwrap_or_default);
        let parts = [&id, &host, folder.as_os_str().as_encoded_bytes()];
        let machine = Digest::of("place of a hub", &parts);
        let name = format!("{machine}\n{}", boot.unwrap_or_default());
        Self::named([folder.join(NAME), data_dir.join(NAME)], name)
    }

    fn named(paths: [PathBuf; 2], name: String) -> Option<Self> {
        let said = |path| match tamsin_files::if_present(fs::read_to_string(path)) {
            Ok(Some(noted)) if noted == name => LastPlace::Here,
            Ok(None) => LastPlace::Unknown,
            _ => LastPlace::Elsewhere,
        };
        let said = paths.each_ref().map(said);
        let place = |last| Self { paths, name, last };
        match said {
            [LastPlace::Here, LastPlace::Here] => None,
            _ if said.contains(&LastPlace::Elsewhere) => Some(place(LastPlace::Elsewhere)),
            _ if said.contains(&LastPlace::Here) => {
                place(LastPlace::Here).settle();
                None
            }
            _ => Some(place(LastPlace::Unknown)),
        }
    }

    /// Call this once no hub can be left at the old place, as far as any hospital is concerned.
    pub(crate) fn settle(self) {
        for path in &self.paths {
            let write = |file: &mut fs::File| file.write_all(self.name.as_bytes());
            if let Err(error) = tamsin_files::replace(path, &path.with_extension("new"), write) {
                tracing::info!(%error, ?path, "cannot note where this hub runs");
            }
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn another_boot_of_a_machine_without_an_id_may_be_another_machine() {
        let folder = tempfile::tempdir().unwrap();
        let paths = ["one", "other"].map(|name| folder.path().join(name));
        let place = |name: &str| NewPlace::named(paths.clone(), name.into());
        place("machine\nboot").unwrap().settle();
        assert_eq!(place("machine\nnext").unwrap().last, LastPlace::Elsewhere);
        assert_eq!(place("other\nboot").unwrap().last, LastPlace::Elsewhere);
    }

    #[test]
    fn only_the_folder_in_which_a_hub_has_settled_is_its_place() {
        let [here, elsewhere] = [(); 2].map(|()| tempfile::tempdir().unwrap());
        let last = |folder: &Path| NewPlace::of(&folder.join("data")).map(|it| it.last);
        assert_eq!(last(here.path()), Some(LastPlace::Unknown));
        NewPlace::of(&here.path().join("data")).unwrap().settle();
        fs::copy(here.path().join(NAME), elsewhere.path().join(NAME)).unwrap();
        assert_eq!(last(here.path()), None);
        assert_eq!(last(elsewhere.path()), Some(LastPlace::Elsewhere));

        // An emptied `data/` gets its note again, and then shows a move by itself.
        fs::create_dir(here.path().join("data")).unwrap();
        assert_eq!(last(here.path()), None);
        fs::remove_file(elsewhere.path().join(NAME)).unwrap();
        fs::rename(here.path().join("data"), elsewhere.path().join("data")).unwrap();
        assert_eq!(last(elsewhere.path()), Some(LastPlace::Elsewhere));
    }
}
