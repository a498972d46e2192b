//! The files of a node's folder, and how they are read and written.

use std::fs::{self, File, OpenOptions};
use std::hash::BuildHasher;
use std::io::Write;
use std::os::unix::fs::{DirBuilderExt, MetadataExt, OpenOptionsExt};
use std::path::{Path, PathBuf};
use std::thread;

use serde::de::DeserializeOwned;
use tamsin_founding::files::check_format;
pub use tamsin_founding::files::{DIRECTORY, FORMAT};

use crate::Error;
use crate::error::require;

/// A site's settings.
pub const SITE_SETTINGS: &str = "site.toml";
/// A hub's settings.
pub const HUB_SETTINGS: &str = "hub.toml";
pub const FEATURES: &str = "features.toml";
pub const LEARNER_SETTINGS: &str = "learner.toml";
pub const TRUST: &str = "trust.json";
pub const CHECKSUMS: &str = "checksums.json";
/// A node's private key.
pub const IDENTITY_KEY: &str = "identity.key";
pub const RECEIPT_KEY: &str = "receipt.key";
pub const PSEUDONYM_KEY: &str = "pseudonym.key";
pub const SITE_SECRET: &str = "secret.key";
/// A folder with a copy of the [`SITE_SECRET`] of each hospital that the site succeeds.
pub const FORMER_SECRETS: &str = "former-secrets";
pub const ACCESS: &str = "access.toml";
pub const ADMIN_TOKEN: &str = "admin.token";
pub const CA: &str = "ca.pem";
pub const ISSUER: &str = "issuer.pem";
pub const ISSUER_KEY: &str = "issuer.key";
pub const ETCD_CA: &str = "etcd-ca.pem";
pub const ETCD_CERTIFICATE: &str = "etcd.pem";
pub const ETCD_KEY: &str = "etcd.key";
pub const DATA: &str = "data";
/// Lies in the data folder from the start of a restore to its end.
pub const RESTORE_UNDER_WAY: &str = "restore-under-way";

pub fn read(path: &Path) -> Result<String, Error> {
    fs::read_to_string(path).map_err(Error::file(path))
}

/// Reads a file that only its owner should be able to.
pub fn read_private(path: &Path) -> Result<String, Error> {
    // Only a warning: some ways of copying a folder lose its modes, and an outage would not undo
    // that.
    if fs::metadata(path).is_ok_and(|metadata| metadata.mode() & 0o077 != 0) {
        tracing::warn!(
            path = %path.display(),
            "other users can read this key; run chmod 600 on it"
        );
    }
    read(path)
}

pub fn read_toml<T: DeserializeOwned>(path: &Path) -> Result<T, Error> {
    let text = read(path)?;
    Ok(check_format(path, toml::from_str(&text), || {
        toml::from_str(&text)
    })?)
}

pub fn read_json<T: DeserializeOwned>(path: &Path) -> Result<T, Error> {
    Ok(tamsin_founding::files::read_json(path)?)
}

/// Durably makes or replaces a private file in a node's folder, so that a reader sees all of the old
/// one or all of the new.
pub fn replace(path: &Path, text: &str) -> Result<(), Error> {
    let folder = path.parent().unwrap_or(path);
    let fill = |file: &mut File| {
        // When root runs the command, the node's own user must still be able to read the result.
        let old = fs::metadata(path).or_else(|_| fs::metadata(folder.join(IDENTITY_KEY)))?;
        std::os::unix::fs::fchown(&file, Some(old.uid()), None)?;
        file.write_all(text.as_bytes())
    };
    let replaced = tamsin_files::replace(path, &draft_of(path), fill);
    replaced.map(drop).map_err(Error::file(path))
}

/// A name beside `path` that no other writer has, since commands and the node may write at once.
pub fn draft_of(path: &Path) -> PathBuf {
    let number = std::hash::RandomState::new().hash_one(path);
    path.with_file_name(format!(".draft-{number:016x}"))
}

/// Enough of a file's metadata to notice that it was changed, replaced or removed.
#[derive(Clone, Copy, PartialEq, Eq)]
pub struct Stamp(Option<(u64, u64, i64, i64)>);

impl Stamp {
    /// The stamp of the file at `path` now, or of its absence.
    pub fn of(path: &Path) -> Self {
        Self(
            fs::metadata(path)
                .ok()
                .map(|file| (file.ino(), file.len(), file.ctime(), file.ctime_nsec())),
        )
    }
}

/// A new folder's files, gathered in memory so that nothing is written until all of them could be
/// made.
#[derive(Default)]
pub struct NewFolder {
    files: Vec<(PathBuf, String, u32)>,
}

impl NewFolder {
    pub fn public(&mut self, path: impl Into<PathBuf>, text: impl Into<String>) {
        self.files.push((path.into(), text.into(), 0o644));
    }

    pub fn private(&mut self, path: impl Into<PathBuf>, text: impl Into<String>) {
        self.files.push((path.into(), text.into(), 0o600));
    }

    /// Leaves out a file that gets there in another way.
    pub fn omit(&mut self, omitted: &Path) {
        self.files.retain(|(path, ..)| path != omitted);
    }

    /// The name and text of each file so far.
    pub fn files(&self) -> impl Iterator<Item = (&str, &str)> {
        self.files
            .iter()
            .filter_map(|(path, text, _)| Some((path.to_str()?, text.as_str())))
    }

    /// Adds all of `other` as the subfolder `name`.
    pub fn nest(&mut self, name: &str, other: Self) {
        let nested = other.files.into_iter();
        self.files
            .extend(nested.map(|(path, text, mode)| (Path::new(name).join(path), text, mode)));
    }

    /// Writes durably into `dir`, which must be missing or empty, and is left so on failure.
    pub fn write(&self, dir: &Path) -> Result<(), Error> {
        let existed = dir.exists();
        let made = fs::create_dir_all(dir).and_then(|()| tamsin_files::sync_name(dir));
        made.map_err(Error::file(dir))?;
        let empty = fs::read_dir(dir)
            .map_err(Error::file(dir))?
            .next()
            .is_none();
        require(
            empty,
            format_args!("{} is not empty; name a new or empty folder", dir.display()),
        )?;
        self.add_to(dir).inspect_err(|_| {
            if !existed {
                _ = fs::remove_dir(dir);
            }
        })
    }

    /// Writes durably into `dir`, and on failure takes away what it wrote.
    pub fn add_to(&self, dir: &Path) -> Result<(), Error> {
        if let Some(taken) = self.tops(dir).find(|top| top.exists()) {
            return Err(Error::Refused(format!("{} is in the way", taken.display())));
        }
        self.write_files(dir).inspect_err(|_| self.remove_from(dir))
    }

    /// Takes away whatever is in the way of [`Self::add_to`], as far as it can.
    pub fn remove_from(&self, dir: &Path) {
        for top in self.tops(dir) {
            _ = fs::remove_dir_all(&top).or_else(|_| fs::remove_file(&top));
        }
    }

    fn tops(&self, dir: &Path) -> impl Iterator<Item = PathBuf> {
        let paths = self.files.iter();
        paths.filter_map(move |(path, ..)| Some(dir.join(path.iter().next()?)))
    }

    fn write_files(&self, dir: &Path) -> Result<(), Error> {
        /// Syncs that wait at the same time share one commit of the file system's journal.
        const CONCURRENT_SYNCS: usize = 32;

        let mut written = vec![dir.to_path_buf()];
        for (path, text, mode) in &self.files {
            let path = dir.join(path);
            if let Some(folder) = path.parent().filter(|folder| !folder.exists()) {
                let mode = if folder.ends_with(DATA) { 0o700 } else { 0o777 };
                let made = fs::DirBuilder::new().mode(mode).create(folder);
                made.map_err(Error::file(folder))?;
                written.push(folder.into());
            }
            let file = OpenOptions::new()
                .write(true)
                .create_new(true)
                .mode(*mode)
                .open(&path);
            file.and_then(|mut file| file.write_all(text.as_bytes()))
                .map_err(Error::file(&path))?;
            written.push(path);
        }
        let sync = |path: &PathBuf| {
            File::open(path)
                .and_then(|file| file.sync_all())
                .map_err(Error::file(path))
        };
        thread::scope(|scope| {
            let shares = written.chunks(written.len().div_ceil(CONCURRENT_SYNCS));
            let syncs: Vec<_> = shares
                .map(|share| scope.spawn(move || share.iter().try_for_each(sync)))
                .collect();
            syncs
                .into_iter()
                .try_for_each(|sync| sync.join().expect("syncing a file does not panic"))
        })
    }
}
