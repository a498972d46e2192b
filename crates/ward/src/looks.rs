//! The record of who signed in, and who looked at whom: a file of JSON lines for each day.
//!
//! It outlives stays and erasures, so it names a patient only by a hash under the site's secret.

use std::collections::{HashSet, VecDeque};
use std::fs::{DirBuilder, File};
use std::io::{self, BufRead, BufReader, Write};
use std::os::unix::fs::{DirBuilderExt, FileExt, OpenOptionsExt};
use std::path::PathBuf;
use std::sync::{Mutex, PoisonError};

use jiff::civil::Date;
use serde::{Deserialize, Serialize};
use tamsin_api::serving::Register;
use tamsin_client::shapes::Timestamp;
use tamsin_node::access::Caller;

use crate::board::shown;
use crate::event::{HOUR, Millis, now};

const LINES_SHOWN: usize = 10_000;

#[derive(Clone, Copy, PartialEq, Eq, Hash, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum Action {
    SignedIn,
    SignedOut,
    Refused,
    Viewed,
    Snoozed,
    EndedSnooze,
    ReadThisRecord,
}

#[derive(Serialize, Deserialize)]
pub struct Line {
    at: Timestamp,
    /// Absent for a stranger.
    who: Option<String>,
    action: Action,
    #[serde(default, skip_serializing_if = "String::is_empty")]
    detail: String,
    #[serde(default, skip_serializing_if = "Vec::is_empty")]
    patients: Vec<String>,
}

/// Which lines to read.
#[derive(Deserialize)]
#[serde(deny_unknown_fields)]
pub struct Search {
    pub patient_id: Option<String>,
    /// Days in UTC, both included.
    from: Option<Date>,
    to: Option<Date>,
}

#[derive(Serialize)]
pub struct Found {
    /// The newest that match, oldest first.
    looks: VecDeque<Line>,
    has_more: bool,
    /// How many lines of those days are damaged.
    unreadable: u64,
}

/// What has been written in one hour: who, what, and a patient or else the detail.
#[derive(Default)]
struct Recent {
    hour: Millis,
    written: HashSet<(Option<String>, Action, String)>,
}

pub struct Looks {
    folder: PathBuf,
    key: [u8; 32],
    recent: Mutex<Recent>,
}

impl Looks {
    pub fn open(folder: PathBuf, secret: &[u8; 32]) -> io::Result<Self> {
        DirBuilder::new()
            .recursive(true)
            .mode(0o700)
            .create(&folder)?;
        Ok(Self {
            folder,
            key: blake3::derive_key("tamsin ward looks 1", secret),
            recent: Mutex::default(),
        })
    }

    fn tag(&self, id: &str) -> String {
        blake3::keyed_hash(&self.key, id.as_bytes()).to_hex()[..24].into()
    }

    /// Returns once the line is durable. A page asks twice a second, and anybody can be refused, so
    /// each view of a patient and each refusal is written only once in a clock hour.
    pub fn note(
        &self,
        who: Option<&str>,
        action: Action,
        detail: &str,
        ids: &[&str],
    ) -> io::Result<()> {
        let (now, who) = (now(), who.map(String::from));
        let mut patients = Vec::from_iter(ids.iter().map(|id| self.tag(id)));
        let mut recent = self.recent.lock().unwrap_or_else(PoisonError::into_inner);
        if recent.hour != now / HOUR {
            *recent = Recent {
                hour: now / HOUR,
                ..Recent::default()
            };
        }
        let entry = |text: &str| (who.clone(), action, text.to_owned());
        let entries = match action {
            Action::Viewed => {
                patients.retain(|tag| !recent.written.contains(&entry(tag)));
                Some(Vec::from_iter(patients.iter().map(|tag| entry(tag))))
            }
            Action::Refused => Some(vec![entry(detail)]),
            _ => None,
        };
        if (entries.as_ref()).is_some_and(|all| all.iter().all(|it| recent.written.contains(it))) {
            return Ok(());
        }
        self.append(&Line {
            at: shown(now),
            who,
            action,
            detail: detail.into(),
            patients,
        })?;
        recent.written.extend(entries.into_iter().flatten());
        Ok(())
    }

    fn append(&self, line: &Line) -> io::Result<()> {
        let day = jiff::Timestamp::from_millisecond(line.at.0.cast_signed()).unwrap_or_default();
        let path = self.folder.join(day.strftime("%Y-%m-%d.jsonl").to_string());
        let mut options = File::options();
        let mut file = options
            .read(true)
            .append(true)
            .create(true)
            .mode(0o600)
            .open(path)?;
        let mut last = [b'\n'];
        match file.metadata()?.len() {
            0 => File::open(&self.folder)?.sync_all()?,
            length => file.read_exact_at(&mut last, length - 1)?,
        }
        // A line that a crash has left unfinished must not spoil the next.
        let lead = if last == [b'\n'] { "" } else { "\n" };
        file.write_all(format!("{lead}{}\n", serde_json::to_string(line)?).as_bytes())?;
        file.sync_data()
    }

    pub fn search(&self, search: &Search) -> io::Result<Found> {
        let mut days = Vec::new();
        for entry in self.folder.read_dir()? {
            let path = entry?.path();
            let day = path
                .file_stem()
                .and_then(|stem| stem.to_str()?.parse::<Date>().ok());
            let is_wanted = |day| search.from <= Some(day) && search.to.is_none_or(|to| day <= to);
            days.extend(day.is_some_and(is_wanted).then_some(path));
        }
        days.sort();
        let tag = search.patient_id.as_deref().map(|id| self.tag(id));
        let mut found = Found {
            looks: VecDeque::new(),
            has_more: false,
            unreadable: 0,
        };
        for path in days {
            for text in BufReader::new(File::open(path)?).split(b'\n') {
                let Ok(mut line) = serde_json::from_slice::<Line>(&text?) else {
                    found.unreadable += 1;
                    continue;
                };
                line.patients
                    .retain(|its| tag.as_ref().is_none_or(|tag| tag == its));
                if tag.is_none() || !line.patients.is_empty() {
                    found.looks.push_back(line);
                }
                if found.looks.len() > LINES_SHOWN {
                    found.has_more = found.looks.pop_front().is_some();
                }
            }
        }
        Ok(found)
    }

    fn note_or_log(&self, who: Option<&str>, action: Action, detail: &str) {
        if let Err(error) = self.note(who, action, detail, &[]) {
            tracing::error!(%error, who, "cannot record a sign-in");
        }
    }
}

impl Register for Looks {
    fn signed_in(&self, person: &Caller) {
        let known_as = person.display_name.as_deref().unwrap_or_default();
        self.note_or_log(Some(&person.name), Action::SignedIn, known_as);
    }

    fn signed_out(&self, person: &Caller) {
        self.note_or_log(Some(&person.name), Action::SignedOut, "");
    }

    fn refused(&self, who: Option<&str>, reason: &str) {
        self.note_or_log(who, Action::Refused, reason);
    }
}
