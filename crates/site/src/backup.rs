//! What a backup reads of the recovery log, from another process and while the site writes to it.

use std::collections::{BTreeMap, BTreeSet};
use std::fs::{self, File};
use std::io;
use std::os::unix::fs::FileExt;
use std::path::Path;

use tamsin_files::{copy_around, if_present};
use tamsin_protocol::{Holding, Pseudonym};
use tamsin_site_rules::Note;

use crate::chunks::each_chunk;
use crate::log_folders::KEPT_LOG_FILES;
use crate::log_format::{COPIES, HEADS, NOTES, each_note_in, last_head_in};
use crate::mending::Units;
use crate::paired_file::SPARE;
use crate::recovery_log::{place, read_losses};

/// Copies the lasting files of the log in the folder `from` to the folder `to`, and mends each copy from
/// the file's spare. The heads come first, since a head must never be newer than the notes beside it.
pub fn copy_log(from: &Path, to: &Path) -> io::Result<()> {
    for name in KEPT_LOG_FILES {
        let Some(file) = if_present(File::open(from.join(name)))? else {
            continue;
        };
        let mut options = File::options();
        options.read(true).write(true).create_new(true);
        let mut copy = options.open(to.join(name))?;
        tamsin_files::drop_cache(&file);
        let mut was_read = copy_around(&file, 0..file.metadata()?.len(), &mut copy)?;
        if let Some(spare) = if_present(File::open(from.join(name).with_extension(SPARE)))? {
            Units::of(name).mend(&copy, &spare)?;
            was_read = was_read || each_chunk(&spare, 0, |_, _| Ok(())).is_ok();
        }
        if !was_read {
            return Err(io::Error::other(format!(
                "no copy of its {name} can be read"
            )));
        }
    }
    Ok(())
}

/// Whether the log in the folder `own` is shown to have all that the one in the folder `twin` has.
pub fn has_all_of(own: &Path, twin: &Path) -> bool {
    let head_in = |log: &Path| {
        let heads = if_present(fs::read(log.join(HEADS)))?.unwrap_or_default();
        io::Result::Ok(last_head_in(&heads)?.map(place))
    };
    let is_start_of_own = |name| {
        let Some(twin) = if_present(File::open(twin.join(name)))? else {
            return Ok(());
        };
        let own = File::open(own.join(name))?;
        each_chunk(&twin, 0, |offset, chunk| {
            let mut original = vec![0; chunk.len()];
            own.read_exact_at(&mut original, offset)?;
            (original == chunk)
                .then_some(())
                .ok_or(io::ErrorKind::InvalidData.into())
        })
    };
    // The site writes its own log first, so that is read last.
    matches!((head_in(twin), head_in(own)), (Ok(twin), Ok(own)) if twin <= own)
        && [NOTES, COPIES]
            .into_iter()
            .try_for_each(is_start_of_own)
            .is_ok()
}

/// What the log in this folder says that the site has confirmed of each patient.
pub fn confirmed_in(log: &Path) -> io::Result<BTreeMap<Pseudonym, Holding>> {
    crate::confirmed::read(log)
}

/// The patients whose records the site knows that it lacks.
pub fn losses_in(log: &Path) -> io::Result<BTreeSet<Pseudonym>> {
    let (losses, _) = read_losses(log)?.unwrap_or_default();
    Ok(losses.into_iter().map(|(patient, _)| patient).collect())
}

/// Whether the site has lost records together with the ledger, and so cannot say whose.
pub fn has_unknown_loss(log: &Path) -> io::Result<bool> {
    let mut stands = false;
    if let Some(notes) = if_present(File::open(log.join(NOTES)))? {
        each_note_in(&notes, notes.metadata()?.len(), &[], |note| {
            if let Note::UnknownLoss(word) = note {
                stands = word;
            }
        })?;
    }
    Ok(stands)
}
