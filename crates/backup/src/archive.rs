//! One backup: a tar file, and beside it a checksum that `sha256sum --check` reads too.

use std::fs::{self, File};
use std::io::{self, BufReader, BufWriter, Read, Write};
use std::path::{Component, Path, PathBuf};
use std::time::SystemTime;

use sha2::{Digest, Sha256};
use tamsin_node::IDENTITY_KEY;

use crate::error::{At, Error, Result, if_present, refuse};
use crate::files;
use crate::layout::{self, Place};
use crate::manifest::{self, Manifest};
use crate::shelf::Shelved;
use crate::take::Stop;

const BUFFER_BYTES: usize = 1 << 20;

pub(crate) fn checksum_file(backup: &Path) -> PathBuf {
    backup.with_added_extension("sha256")
}

/// Durably writes the `manifest` and the files in `staged` to `backup`, which appears only once it has been
/// read back from its disk. Records are deleted from `staged` as they are packed, so that they need room only once.
pub(crate) fn pack(staged: &Path, manifest: &Manifest, backup: &Path, stop: Stop) -> Result<()> {
    let draft = staged.with_added_extension("tar");
    let file = BufWriter::with_capacity(BUFFER_BYTES, files::create(&draft)?);
    let mut tar = tar::Builder::new(Hashing::new(file));
    let mut append = |name: &str, length: u64, content: &mut dyn Read| {
        let mut header = tar::Header::new_gnu();
        header.set_size(length);
        header.set_mode(0o600);
        header.set_uid(0);
        header.set_gid(0);
        header.set_mtime(
            SystemTime::UNIX_EPOCH
                .elapsed()
                .unwrap_or_default()
                .as_secs(),
        );
        tar.append_data(&mut header, name, content).at(&draft)
    };
    let json = manifest.encode();
    append(manifest::FILE, json.len() as u64, &mut &json[..])?;
    for name in files::files_under(staged)? {
        stop.check()?;
        let path = staged.join(&name);
        append(
            &name,
            files::length_of(&path)?,
            &mut File::open(&path).at(&path)?,
        )?;
        if name.starts_with(layout::RECORDS) || name.starts_with(layout::LEDGER) {
            files::remove(&path)?;
        }
    }
    let mut written = tar.into_inner().at(&draft)?;
    written.flush().at(&draft)?;
    files::sync(&draft)?;
    let written = written.checksum();
    tamsin_files::drop_cache(&File::open(&draft).at(&draft)?);
    let read_back = each_file(&draft, |_, _, _| stop.check());
    stop.check()?;
    if !read_back.is_ok_and(|read| read == written) {
        refuse!(
            "the disk of {} does not give back what was written to it",
            backup.display()
        );
    }

    let (checksum, name) = (
        checksum_file(backup),
        backup.file_name().unwrap_or_default(),
    );
    let line = format!("{written}  {}\n", name.display());
    files::create(&checksum)?
        .write_all(line.as_bytes())
        .at(&checksum)?;
    files::sync(&checksum)?;
    tamsin_files::rename(&draft, backup).at(backup)
}

/// Reads only the start of a backup. Nothing if an earlier release's shell commands made it.
pub(crate) fn manifest_of(backup: &Path) -> Result<Option<Manifest>> {
    let unsound = |error| Error::unsound(backup, error);
    let mut tar = tar::Archive::new(File::open(backup).at(backup)?);
    let first = tar.entries().map_err(unsound)?.next();
    match first.transpose().map_err(unsound)? {
        Some(mut entry) if *entry.path_bytes() == *manifest::FILE.as_bytes() => {
            let json = read_all(&mut entry, backup)?;
            Manifest::decode(backup, &json).map(Some)
        }
        _ => Ok(None),
    }
}

/// What a backup was found to have, when all of it was read and matched its checksum.
pub(crate) struct Contents {
    pub path: PathBuf,
    pub manifest: Option<Manifest>,
    pub files: Vec<Entry>,
    /// The node's private key, as its file has it.
    pub identity_key: Option<String>,
    pub checksum: String,
}

/// A file in a backup.
pub(crate) struct Entry {
    pub path: String,
    pub length: u64,
    pub hash: String,
}

impl Entry {
    /// Whether `file` can be read, and begins with all of this one.
    pub fn is_within(&self, file: &Path) -> bool {
        files::hash_of_start(file, self.length).is_ok_and(|it| it.as_ref() == Some(&self.hash))
    }
}

impl Contents {
    pub fn read(backup: &Path) -> Result<Self> {
        let (mut files, mut identity_key) = (Vec::new(), None);
        let checksum = each_file(backup, |path, length, content| {
            let mut hasher = blake3::Hasher::new();
            if layout::place_of(path, "") == Some(Place::Key(IDENTITY_KEY.into())) {
                let key = read_all(content, backup)?;
                hasher.update(&key);
                identity_key = Some(String::from_utf8_lossy(&key).into_owned());
            }
            if hasher.update_reader(content).at(backup)?.count() < length {
                return Err(Error::unsound(backup, "it has been cut short"));
            }
            let (path, hash) = (path.into(), hasher.finalize().to_string());
            files.push(Entry { path, length, hash });
            Ok(())
        })?;
        let beside = checksum_file(backup);
        match if_present(fs::read(&beside).at(&beside))? {
            Some(line) if line.starts_with(checksum.as_bytes()) => {}
            Some(_) => return Err(Error::unsound(backup, "it does not match its checksum")),
            // Release 9c4fe45 wrote no checksums, and no times in its names.
            None if Shelved::parse(backup).is_none() && manifest_of(backup)?.is_none() => {}
            None => {
                let problem = format!("its checksum, {}, is missing", beside.display());
                return Err(Error::unsound(backup, problem));
            }
        }
        Ok(Self {
            path: backup.into(),
            manifest: manifest_of(backup)?,
            files,
            identity_key,
            checksum,
        })
    }

    /// Tells this backup from all others.
    pub fn label(&self) -> &str {
        &self.checksum[..16]
    }
}

/// Shows `visit` the path, the length and the content of each file in a backup, and returns the
/// checksum of the whole.
pub(crate) fn each_file(
    backup: &Path,
    mut visit: impl FnMut(&str, u64, &mut dyn Read) -> Result<()>,
) -> Result<String> {
    let unsound = |error| Error::unsound(backup, format!("it is no whole tar file ({error})"));
    let file = BufReader::with_capacity(BUFFER_BYTES, File::open(backup).at(backup)?);
    let mut tar = tar::Archive::new(Hashing::new(file));
    for entry in tar.entries().map_err(unsound)? {
        let mut entry = entry.map_err(unsound)?;
        let path = entry.path().map_err(unsound)?;
        let parts = path.components().filter(|part| *part != Component::CurDir);
        let name = |part| match part {
            Component::Normal(name) => name.to_str(),
            _ => None,
        };
        let Some(path) = parts
            .map(name)
            .collect::<Option<Vec<_>>>()
            .map(|it| it.join("/"))
        else {
            let problem = format!(
                "it has {}, which is no path in a node's folder",
                path.display()
            );
            return Err(Error::unsound(backup, problem));
        };
        let kind = entry.header().entry_type();
        if kind.is_file() || kind.is_gnu_sparse() {
            visit(&path, entry.size(), &mut entry)?;
        } else if !kind.is_dir() && layout::place_of(&path, "").is_some() {
            let problem = format!("it has only a link in place of {path}");
            return Err(Error::unsound(backup, problem));
        }
    }
    let mut rest = tar.into_inner();
    io::copy(&mut rest, &mut io::sink()).at(backup)?;
    Ok(rest.checksum())
}

fn read_all(content: &mut dyn Read, backup: &Path) -> Result<Vec<u8>> {
    let mut bytes = Vec::new();
    content.read_to_end(&mut bytes).at(backup)?;
    Ok(bytes)
}

/// Hashes all that is read or written through it.
struct Hashing<T> {
    inner: T,
    hasher: Sha256,
}

impl<T> Hashing<T> {
    fn new(inner: T) -> Self {
        let hasher = Sha256::new();
        Self { inner, hasher }
    }

    fn checksum(self) -> String {
        hex::encode(self.hasher.finalize())
    }
}

impl<T: Read> Read for Hashing<T> {
    fn read(&mut self, bytes: &mut [u8]) -> io::Result<usize> {
        let length = self.inner.read(bytes)?;
        self.hasher.update(&bytes[..length]);
        Ok(length)
    }
}

impl<T: Write> Write for Hashing<T> {
    fn write(&mut self, bytes: &[u8]) -> io::Result<usize> {
        let length = self.inner.write(bytes)?;
        self.hasher.update(&bytes[..length]);
        Ok(length)
    }

    fn flush(&mut self) -> io::Result<()> {
        self.inner.flush()
    }
}
