//! Telling a site's disk from a snapshot of it.
//!
//! A disk that is rolled back in place has the same bytes as one that was merely idle, so only
//! something off that disk can tell them apart. Before a load is acknowledged, the site saves a new
//! random *mark*, and then copies it to a file in the machine's memory, the *witness*. A disk that has
//! the witness's mark has every load. After a reboot nothing vouches for the disk.
//!
//! The witness also has the ledger's head at the last acknowledgement of any kind, and at the last page
//! of copies. A disk with an earlier head has gone back, and the same head exposes a ledger that went
//! back too.
//!
//! After that note, the file lists the site's runs, which orders the histories that they have made.
//! A second file has the patients who are [enrolled and unwritten](Unwritten), while there are any.

use std::fs::{self, File};
use std::io;
use std::os::unix::fs::FileExt;
use std::path::{Path, PathBuf};

use tamsin_protocol::SignedHead;
use tamsin_site_rules::Unwritten;

use crate::log_record::{bytes_for, decode, encode};

/// Room for a mark and the largest head.
const NOTE_BYTES: usize = 256;
/// Earlier runs count as from before the boot.
const RUNS_MAX: usize = 256;

pub(crate) type Mark = [u8; 16];

pub(crate) struct Witness {
    file: Option<File>,
    /// The mark on the disk that it vouches for.
    mark: Option<Mark>,
    head: Option<SignedHead>,
}

impl Witness {
    /// Sets the witness at `path` against the `marks` that the disk has.
    pub(crate) fn open(path: &Path, marks: &[Mark]) -> Self {
        let opened = tamsin_ledger::open_in_memory(path).inspect_err(|error| {
            tracing::warn!(
                %error,
                path = %path.display(),
                "cannot keep a witness in memory, so every start will doubt this site's disk"
            );
            // What an earlier run left there would fall behind, and vouch for an old disk.
            _ = fs::remove_file(path);
        });
        let (file, found) = opened.ok().unzip();
        let noted = found.and_then(|found| decode(found.get(..NOTE_BYTES)?).ok()?);
        let (mark, head): (Option<Mark>, _) = noted.unwrap_or_default();
        let mark = mark.filter(|mark| marks.contains(mark));
        Self { file, mark, head }
    }

    pub(crate) fn mark(&self) -> Option<Mark> {
        self.mark
    }

    pub(crate) fn head(&self) -> Option<SignedHead> {
        self.head
    }

    /// Vouches for `mark`, or else for nothing. It fails only if it may still vouch for the last one.
    pub(crate) fn move_to(
        &mut self,
        mark: Option<Mark>,
        head: Option<SignedHead>,
    ) -> io::Result<()> {
        let note = encode(&(mark, head), NOTE_BYTES);
        if let Some(file) = &self.file
            && file.write_all_at(&note, 0).is_err()
        {
            file.set_len(0)?;
        }
        (self.mark, self.head) = (mark, head);
        Ok(())
    }
}

/// Adds `run` to the runs that the witness at `path` lists, and returns them all, oldest first.
pub(crate) fn add_run(path: &Path, run: u64) -> io::Result<Vec<u64>> {
    let (file, found) = tamsin_ledger::open_in_memory(path)?;
    let (earlier, _) = found.get(NOTE_BYTES..).unwrap_or_default().as_chunks();
    let kept = &earlier[earlier.len().saturating_sub(RUNS_MAX - 1)..];
    let runs = [kept, &[run.to_le_bytes()]].concat();
    // A list that lacks this run would later call it older than all the others.
    file.write_all_at(runs.as_flattened(), NOTE_BYTES as u64)
        .inspect_err(|_| _ = file.set_len(NOTE_BYTES as u64))?;
    Ok(runs.into_iter().map(u64::from_le_bytes).collect())
}

/// It has no extension, since those name the locks of audits.
fn unwritten_path(witness: &Path) -> PathBuf {
    let mut path = witness.as_os_str().to_owned();
    path.push("-unwritten");
    path.into()
}

/// Nobody, if the file is missing or torn. The site then counts as a holder of all whom it has enrolled.
pub(crate) fn read_unwritten(witness: &Path) -> Unwritten {
    let path = unwritten_path(witness);
    let opened = path.exists().then(|| tamsin_ledger::open_in_memory(&path));
    let read = || decode(&opened?.ok()?.1).ok()?;
    read().unwrap_or_default()
}

pub(crate) fn save_unwritten(witness: &Path, unwritten: &Unwritten) {
    let path = unwritten_path(witness);
    // The last list goes first, so that no failure leaves it standing.
    _ = fs::remove_file(&path);
    if !unwritten.patients.is_empty()
        && let Ok((file, _)) = tamsin_ledger::open_in_memory(&path)
    {
        _ = file.write_all_at(&encode(unwritten, bytes_for(unwritten)), 0);
    }
}
