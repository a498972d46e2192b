//! `workers.toml`: how and where one site starts each learner's workers.
//!
//! It is read whenever a worker starts, so a site can be taught a new learner without a restart.

use std::collections::BTreeMap;
use std::path::{Path, PathBuf};
use std::time::Duration;
use std::{fs, io};

use serde::de::DeserializeOwned;
use serde::{Deserialize, Serialize};

const FILE: &str = "workers.toml";
const FORMAT: u32 = 1;
const PREAMBLE: &str = "\
# How this site starts each learner's workers. A change applies to the next worker that starts.
# To train on a Ray cluster, add a table [ray] with its address = \"HOST:PORT\".
";

/// How to start a worker.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct Launch {
    /// The program and its arguments.
    pub command: Vec<String>,
    /// Where to run it.
    pub directory: PathBuf,
    /// How long a worker may go without using a processor, before it is taken for hung and
    /// replaced.
    #[serde(with = "humantime_serde")]
    pub timeout: Duration,
    /// How long one slice may take, however busy its worker. It ends a loop that never would.
    #[serde(with = "humantime_serde", default = "default_slice_limit")]
    pub slice_limit: Duration,
    /// The cluster that it runs on, if not on this machine.
    #[serde(skip)]
    pub ray: Option<Ray>,
}

/// A site's Ray cluster.
#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct Ray {
    /// Anything that `ray.init` takes, such as `head:6379` or `ray://head:10001`.
    pub address: String,
    /// GPUs for each worker, if not as many as the learner asks for.
    #[serde(skip_serializing_if = "Option::is_none")]
    pub gpus: Option<f64>,
    /// Only nodes with these Ray labels train.
    #[serde(default, skip_serializing_if = "BTreeMap::is_empty")]
    pub labels: BTreeMap<String, String>,
    /// Whether a node may train though it has swap, which should then be encrypted with a key that
    /// ends with each boot.
    // Off by default. It gains the use of such nodes, which was not measured. It is off because no
    // erasure reaches records that were swapped to a disk. Turn it on only if swap cannot be turned
    // off and is encrypted in that way. No journal entry is about it alone; journal/decisions/ray.md says why
    // no disk of Ray's may hold a record.
    #[serde(default)]
    pub allow_swap: bool,
}

#[derive(Default, Serialize, Deserialize)]
struct Launches {
    ray: Option<Ray>,
    #[serde(flatten)]
    by_label: BTreeMap<String, Launch>,
}

fn default_slice_limit() -> Duration {
    Duration::from_secs(12 * 3600)
}

impl Launch {
    /// Runs `command` in `directory`, on this machine.
    pub fn new(command: Vec<String>, directory: PathBuf) -> Self {
        Self {
            command,
            directory,
            timeout: Duration::from_secs(600),
            slice_limit: default_slice_limit(),
            ray: None,
        }
    }

    /// The same command, run where this site runs its workers.
    pub fn at_site(&self, site_folder: &Path) -> io::Result<Self> {
        let Launches { ray, .. } = read(site_folder, FILE)?;
        Ok(Self {
            ray,
            ..self.clone()
        })
    }

    /// The site's way to start the learner of this label, if it has one.
    pub(crate) fn find(site_folder: &Path, label: &str) -> io::Result<Option<Self>> {
        let Launches { ray, mut by_label } = read(site_folder, FILE)?;
        Ok(by_label.remove(label).map(|launch| Self { ray, ..launch }))
    }

    /// The site's ways to start all its learners.
    pub(crate) fn all(site_folder: &Path) -> io::Result<Vec<Self>> {
        let Launches { ray, by_label } = read(site_folder, FILE)?;
        let at_site = |launch| Self {
            ray: ray.clone(),
            ..launch
        };
        Ok(by_label.into_values().map(at_site).collect())
    }

    /// Makes this the site's way to start the learner of this label. Limits that the operator has
    /// set for that learner stay.
    pub(crate) fn save(&self, site_folder: &Path, label: String) -> io::Result<()> {
        let mut launches: Launches = read(site_folder, FILE)?;
        let launch = launches
            .by_label
            .entry(label)
            .or_insert_with(|| self.clone());
        launch.command.clone_from(&self.command);
        launch.directory.clone_from(&self.directory);
        write(site_folder, FILE, PREAMBLE, &launches)
    }
}

/// One of a site's files about workers. A missing one is empty.
pub(crate) fn read<T: DeserializeOwned + Default>(folder: &Path, file: &str) -> io::Result<T> {
    let invalid = |why: &str| io::Error::other(format!("{file}: {why}"));
    let text = match fs::read_to_string(folder.join(file)) {
        Ok(text) => text,
        Err(error) if error.kind() == io::ErrorKind::NotFound => return Ok(T::default()),
        Err(error) => return Err(invalid(&error.to_string())),
    };
    let mut table: toml::Table = toml::from_str(&text).map_err(|error| invalid(error.message()))?;
    if table.remove("format") != Some(FORMAT.into()) {
        return Err(invalid(&format!("this release reads format {FORMAT}")));
    }
    table.try_into().map_err(|error| invalid(error.message()))
}

pub(crate) fn write(
    folder: &Path,
    file: &str,
    preamble: &str,
    content: &impl Serialize,
) -> io::Result<()> {
    let content = toml::to_string(content).map_err(io::Error::other)?;
    let path = folder.join(file);
    let text = format!("{preamble}format = {FORMAT}\n\n{content}");
    let fill = |file: &mut fs::File| {
        // When root installs a learner, the node's own user must be able to read how it is started.
        file.set_permissions(std::os::unix::fs::PermissionsExt::from_mode(0o644))?;
        io::Write::write_all(file, text.as_bytes())
    };
    tamsin_files::replace(&path, &path.with_extension("new"), fill).map(drop)
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn installing_a_learner_again_keeps_its_limits() {
        let folder = tempfile::tempdir().unwrap();
        let usual = Launch::new(vec!["python".into()], folder.path().into());
        let patient = Launch {
            timeout: 12 * usual.timeout,
            ..usual.clone()
        };
        for launch in [&patient, &usual] {
            launch.save(folder.path(), "trees".into()).unwrap();
        }
        assert_eq!(Launch::find(folder.path(), "trees").unwrap(), Some(patient));
    }
}
