//! Finds the changes that a restored trail brings along without a recovery log, before it is merged.
//!
//! A log shows the ledger's loss of anything in the trail beside it, and gives that back. So only a line that
//! no such trail has is [noted](UnloggedLines) for the check against the ledger.

use std::fs;
use std::path::{Path, PathBuf};

use tamsin_node::{TrailMarker, UnloggedLines};

use crate::changes::may_change_ledger;
use crate::database::{Database, Fault, Row};
use crate::owner::Owner;
use crate::replicas::RESTORED;

/// One of the trails that are about to become one.
struct Source<'a> {
    database: &'a Database,
    /// Whether it is in place, or has come with its log.
    is_accounted_for: bool,
}

/// Leaves the notes for all trails that were restored into `folder`. The site's own `copies` are in place.
pub(crate) fn note(folder: &Path, copies: &[&Database], owner: &Owner) -> Result<(), Fault> {
    let mut restored = Vec::new();
    find_restored(folder, owner, &mut restored)?;
    for each in &restored {
        // The backup may have been made while a check was waiting.
        let earlier = UnloggedLines::noted_in(each)?;
        earlier.iter().try_for_each(|note| note.note_in(folder))?;
    }
    if restored.iter().all(|each| had_log(each)) {
        return Ok(());
    }
    let mut opened = Vec::new();
    for each in &restored {
        opened.extend(unless_damaged(Database::open(each))?.map(|it| (it, had_log(each))));
    }
    let restored = opened.iter().map(|(it, had_log)| (it, *had_log));
    let all = copies.iter().map(|&it| (it, true)).chain(restored);
    let sources = Vec::from_iter(all.map(|(database, is_accounted_for)| Source {
        database,
        is_accounted_for,
    }));
    for source in sources.iter().filter(|it| !it.is_accounted_for) {
        let notes = unlogged_in(source.database, &sources)?;
        notes.iter().try_for_each(|note| note.note_in(folder))?;
    }
    Ok(())
}

fn find_restored(folder: &Path, owner: &Owner, found: &mut Vec<PathBuf>) -> Result<(), Fault> {
    for entry in fs::read_dir(folder)? {
        let entry = entry?;
        if entry
            .file_name()
            .display()
            .to_string()
            .starts_with(RESTORED)
        {
            match owner.check(&entry.path()) {
                Err(Fault::Foreign(_)) => continue,
                other => other?,
            }
            find_restored(&entry.path(), owner, found)?;
            found.push(entry.path());
        }
    }
    Ok(())
}

/// An earlier release's backup of all data has the log too, which a restore puts in a folder of its own.
fn had_log(restored: &Path) -> bool {
    let beside = PathBuf::from(format!("{}-log", restored.display()));
    [restored, &beside]
        .iter()
        .any(|it| it.join(TrailMarker::HAD_LOG).exists())
}

/// The merge deals with damage, and refuses a damaged trail that has come without its log.
fn unless_damaged<T>(outcome: Result<T, Fault>) -> Result<Option<T>, Fault> {
    match outcome {
        Err(fault) if fault.is_damage() => Ok(None),
        other => other.map(Some),
    }
}

/// One note for each run of changes in `database` that no log accounts for.
fn unlogged_in(database: &Database, sources: &[Source]) -> Result<Vec<UnloggedLines>, Fault> {
    let (mut notes, mut run) = (Vec::new(), None::<UnloggedLines>);
    let mut visit = |row: &Row| {
        if !may_change_ledger(row.event()?.action) {
            return Ok(());
        }
        let (mut is_logged, mut later) = (false, Vec::new());
        for source in sources {
            let next = unless_damaged(source.database.first_id_from(row.id))?.flatten();
            is_logged |= next == Some(row.id) && source.is_accounted_for;
            later.extend(next.filter(|&next| next > row.id));
        }
        let passed_over_by = later.into_iter().min();
        notes.extend(run.take_if(|run| is_logged || run.passed_over_by != passed_over_by));
        let first = run.as_ref().map_or(row.id, |run| *run.ids.start());
        run = (!is_logged).then_some(UnloggedLines {
            ids: first..=row.id,
            passed_over_by,
            may_be_upgrade: false,
        });
        Ok(())
    };
    unless_damaged(database.scan(|rows| rows.iter().try_for_each(&mut visit)))?;
    notes.extend(run);
    Ok(notes)
}
