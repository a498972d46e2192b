//! A folder of backups. Each is named `NODE-TIME-KIND.tar`, after the node's folder.

use std::path::{Path, PathBuf};
use std::time::{Duration, SystemTime};

use crate::error::{Result, refuse};
use crate::files;

/// What a backup has.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub enum Kind {
    /// The node's keys, settings and tokens.
    Keys,
    /// A site's audit trail and recovery log, with no records.
    Trail,
    /// All of that and a site's records, or else a hub's ledger.
    Data,
}

impl Kind {
    const ALL: [Self; 3] = [Self::Keys, Self::Trail, Self::Data];

    fn word(self) -> &'static str {
        match self {
            Self::Keys => "keys",
            Self::Trail => "trail",
            Self::Data => "data",
        }
    }
}

/// A file that is named like a backup.
#[derive(Clone, Debug, PartialEq, Eq)]
pub(crate) struct Shelved {
    pub path: PathBuf,
    /// As in `20270109T214500`, in UTC. The backups of one run share it, and later ones sort after it.
    pub time: String,
    pub kind: Kind,
}

impl Shelved {
    pub fn new(folder: &Path, node: &str, time: &str, kind: Kind) -> Self {
        Self {
            path: folder.join(format!("{node}-{time}-{}.tar", kind.word())),
            time: time.into(),
            kind,
        }
    }

    /// Also returns the name of the node's folder.
    pub fn parse(path: &Path) -> Option<(&str, Self)> {
        let stem = path.file_name()?.to_str()?.strip_suffix(".tar")?;
        let (rest, word) = stem.rsplit_once('-')?;
        let (node, time) = rest.rsplit_once('-')?;
        let kind = Kind::ALL.into_iter().find(|kind| kind.word() == word)?;
        let (path, time) = (path.into(), parse_time(time).map(|_| time.into())?);
        Some((node, Self { path, time, kind }))
    }
}

/// What the backups of the node in `folder` are named after.
pub(crate) fn node_name(folder: &Path) -> Result<String> {
    let named = match folder.file_name() {
        Some(_) => Some(folder.to_owned()),
        None => folder.canonicalize().ok(),
    };
    match named.as_deref().and_then(Path::file_name) {
        Some(name) => Ok(name.display().to_string()),
        None => refuse!("{} is no node's folder", folder.display()),
    }
}

/// The backups of one node in `folder`, oldest first.
pub(crate) fn list(folder: &Path, node: &str) -> Result<Vec<Shelved>> {
    let of_node = |name: String| {
        let path = folder.join(name);
        let (owner, backup) = Shelved::parse(&path)?;
        (owner == node).then_some(backup)
    };
    Ok(Vec::from_iter(
        files::names_in(folder)?.into_iter().filter_map(of_node),
    ))
}

/// The time for new backups. It follows those of all the `earlier` ones, even if the clock does not, so
/// that none is replaced and the newest is always the last.
pub(crate) fn next_time(earlier: &[Shelved], now: SystemTime) -> String {
    let times = earlier.iter().filter_map(|backup| parse_time(&backup.time));
    let time = times
        .map(|time| time + Duration::from_secs(1))
        .fold(now, Ord::max);
    let text = humantime::format_rfc3339_seconds(time).to_string();
    text.replace(['-', ':', 'Z'], "")
}

fn parse_time(time: &str) -> Option<SystemTime> {
    let (date, hour) = time.split_once('T').filter(|_| time.is_ascii())?;
    let ((year, date), (hour, rest)) = (date.split_at_checked(4)?, hour.split_at_checked(2)?);
    let ((month, day), (minute, second)) = (date.split_at_checked(2)?, rest.split_at_checked(2)?);
    humantime::parse_rfc3339(&format!("{year}-{month}-{day}T{hour}:{minute}:{second}Z")).ok()
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn only_the_backups_of_the_very_node_are_listed() {
        let folder = tempfile::tempdir().unwrap();
        for name in [
            "site-1-20270102T030405-trail.tar",
            "site-1-20270102T030405-trail.tar.sha256",
            "site-1-2-20270102T030405-trail.tar",
            "site-10-20270102T030405-data.tar",
            "site-1-yesterday-data.tar",
            "site-1-20270102T030405.part",
        ] {
            std::fs::write(folder.path().join(name), "").unwrap();
        }
        let only = Shelved::new(folder.path(), "site-1", "20270102T030405", Kind::Trail);
        assert_eq!(list(folder.path(), "site-1").unwrap(), [only]);
    }

    #[test]
    fn a_clock_that_went_back_still_gives_a_later_name() {
        let earlier = [Shelved::new(
            Path::new("."),
            "hub-1",
            "20271231T235959",
            Kind::Data,
        )];
        assert_eq!(
            next_time(&earlier, SystemTime::UNIX_EPOCH),
            "20280101T000000"
        );
        assert_eq!(next_time(&[], SystemTime::UNIX_EPOCH), "19700101T000000");
    }
}
