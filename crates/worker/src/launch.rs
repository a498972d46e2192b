//! `workers.toml`: how one site starts each learner's workers.
//!
//! It is read whenever a worker starts, so a site can be taught a new learner without a restart.

use std::collections::BTreeMap;
use std::path::{Path, PathBuf};
use std::time::Duration;
use std::{fs, io};

use serde::{Deserialize, Serialize};

use crate::identity::Identity;

const FILE: &str = "workers.toml";
const FORMAT: u32 = 1;
const PREAMBLE: &str = "# How this site starts each learner's workers. A change applies to the next worker that starts.\n";

/// How to start a worker.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct Launch {
    /// The program and its arguments.
    pub command: Vec<String>,
    /// Where to run it.
    pub directory: PathBuf,
    /// How long a worker may take to start, or to train one slice, before it is killed and
    /// replaced.
    #[serde(with = "humantime_serde")]
    pub timeout: Duration,
}

#[derive(Serialize, Deserialize)]
struct Launches {
    format: u32,
    #[serde(flatten)]
    by_label: BTreeMap<String, Launch>,
}

impl Launch {
    /// The site's way to start this learner, if it has one.
    pub fn find(site_folder: &Path, identity: &Identity) -> io::Result<Option<Self>> {
        Ok(read(&site_folder.join(FILE))?
            .by_label
            .remove(&identity.label()))
    }

    /// Makes this the site's way to start the learner.
    pub fn install(&self, site_folder: &Path, identity: &Identity) -> io::Result<()> {
        let path = site_folder.join(FILE);
        let mut launches = read(&path)?;
        launches.by_label.insert(identity.label(), self.clone());
        let temporary = path.with_extension("new");
        fs::write(
            &temporary,
            PREAMBLE.to_owned() + &toml::to_string(&launches).map_err(io::Error::other)?,
        )?;
        fs::File::open(&temporary)?.sync_all()?;
        fs::rename(temporary, path)
    }
}

fn read(path: &Path) -> io::Result<Launches> {
    let invalid = |why: &str| io::Error::other(format!("{FILE}: {why}"));
    let text = match fs::read_to_string(path) {
        Ok(text) => text,
        Err(error) if error.kind() == io::ErrorKind::NotFound => format!("format = {FORMAT}"),
        Err(error) => return Err(invalid(&error.to_string())),
    };
    match toml::from_str::<Launches>(&text).map_err(|error| invalid(error.message()))? {
        launches if launches.format == FORMAT => Ok(launches),
        Launches { format, .. } => Err(invalid(&format!(
            "format {format} is unknown; this release reads {FORMAT}"
        ))),
    }
}
