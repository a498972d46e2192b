//! Which of a hub's backups has the fullest history.
//!
//! A hub that has lost its disk begins another ledger, and its next backup is then the newest and the
//! emptiest. A ledger that was recovered is short too, and yet has everything. So neither a time nor a
//! length can choose, and the backups are compared by the erasures that they have.

use std::collections::HashSet;
use std::path::{Path, PathBuf};

use tamsin_protocol::{Entry, Event, Pseudonym};

use crate::archive;
use crate::error::{At, Error, Result, refuse};
use crate::layout::{self, Place};

/// What one backup's ledger has.
#[derive(Default)]
struct History {
    erased: HashSet<Pseudonym>,
    /// The latest epoch whose recovery has ended, and then the number of entries.
    progress: (u32, u64),
}

impl History {
    fn of(backup: &Path) -> Result<Self> {
        let (mut history, mut halts, mut last_resume) = (Self::default(), Vec::new(), 0);
        archive::each_file(backup, |path, _, content| {
            let Some(Place::Ledger(name)) = layout::place_of(path, "") else {
                return Ok(());
            };
            let mut segment = Vec::new();
            content.read_to_end(&mut segment).at(backup)?;
            for (log_index, bytes) in tamsin_ledger::backup::entries_in(&name, &segment) {
                let entry = Entry::from_bytes(bytes).map_err(|it| Error::unsound(backup, it))?;
                history.progress.1 = history.progress.1.max(log_index);
                for event in entry.events {
                    match event {
                        Event::Erase { requests, .. } => {
                            (history.erased).extend(requests.iter().map(|it| it.pseudonym))
                        }
                        Event::Halt { epoch } => halts.push((log_index, epoch)),
                        Event::Resume => last_resume = last_resume.max(log_index),
                        _ => {}
                    }
                }
            }
            Ok(())
        })?;
        let ended = halts.into_iter().filter(|&(at, _)| at < last_resume);
        history.progress.0 = ended.map(|(_, epoch)| epoch).max().unwrap_or(0);
        Ok(history)
    }
}

/// The one of these backups that has every erasure of the others. If several do, it is the one that has
/// come furthest.
pub(crate) fn fullest(mut backups: Vec<PathBuf>) -> Result<Option<PathBuf>> {
    if backups.len() < 2 {
        return Ok(backups.pop());
    }
    let (mut everyone, mut ranked) = (HashSet::new(), Vec::new());
    for backup in backups {
        let History { erased, progress } = History::of(&backup)?;
        ranked.push((erased.len(), progress, backup));
        everyone.extend(erased);
    }
    match ranked.iter().max() {
        Some((erasures, _, backup)) if *erasures == everyone.len() => Ok(Some(backup.clone())),
        _ => {
            let line = |(erasures, (_, entries), backup): &(usize, (u32, u64), PathBuf)| {
                format!(
                    "\n  {}: {erasures} erasures, {entries} entries",
                    backup.display()
                )
            };
            refuse!(
                "these backups have different ledgers, and each lacks an erasure that another has. \
                 Name the one to restore, and send again whatever the sites do not give back:{}",
                String::from_iter(ranked.iter().map(line))
            )
        }
    }
}
