//! Sets a federation up to train `learners/telltale.py`, and finds its workers.

use std::fs;
use std::path::{Path, PathBuf};
use std::time::Duration;

use anyhow::{Result, ensure};
use tamsin_testbed::{Cluster, Ray, Spec, descendants};
use tempfile::TempDir;

use crate::record::{Members, Site};

const FILES: [(&str, &str); 2] = [
    ("telltale.py", include_str!("../../learners/telltale.py")),
    (
        "shared_telltale.py",
        include_str!("../../learners/shared_telltale.py"),
    ),
];

/// A Ray cluster is one hospital's own. This hospital takes new records, and loses its disk.
pub(super) const SITE_ON_RAY: Site = 2;
pub(super) const RAY_NODES: [&str; 2] = ["a", "b"];

/// How long a worker may use no processor. The default would outlast a run.
const WORKER_TIMEOUT: Duration = Duration::from_secs(5);

/// The telltale learner, and where it trains.
pub struct Python {
    pub(super) members: Members,
    pub(super) ray: Option<Ray>,
    interpreter: PathBuf,
    folder: TempDir,
}

impl Python {
    /// `interpreter` must have the `tamsin` package, and with `on_ray` Ray too, which this starts.
    pub async fn prepare(interpreter: &Path, members: Members, on_ray: bool) -> Result<Self> {
        let folder = tempfile::Builder::new().prefix("tamsin-").tempdir()?;
        for (name, text) in FILES {
            fs::write(folder.path().join(name), text)?;
        }
        let interpreter = std::path::absolute(interpreter)?;
        let ray = on_ray.then(|| Ray::new(&interpreter)).transpose()?;
        if let Some(ray) = &ray {
            ray.start_all(&RAY_NODES).await?;
        }
        Ok(Self {
            members,
            ray,
            interpreter,
            folder,
        })
    }

    fn command(&self) -> String {
        let [(at_home, _), (shared, _)] = FILES;
        let file = self.folder.path().join(match self.members {
            Members::Shared => shared,
            Members::AtHome => at_home,
        });
        let (interpreter, file) = (self.interpreter.display(), file.display());
        format!("'{interpreter}' -m tamsin.worker '{file}'")
    }

    /// `spec`, with this learner. A twin that is founded on it trains without Ray.
    pub fn spec(&self, mut spec: Spec) -> Spec {
        spec.env.extend(self.ray.iter().flat_map(Ray::credentials));
        spec.with([format!("--worker={}", self.command())])
    }

    /// Does for a hospital that has just joined what `tamsin init` did for the founders.
    pub(super) async fn install(&self, cluster: &Cluster, site: Site) -> Result<()> {
        let mut command = tokio::process::Command::from(cluster.command());
        command.args(["learner", "install", &self.command()]);
        command.arg(cluster.dir().join(format!("site-{site}")));
        let output = command.kill_on_drop(true).output().await?;
        let said = String::from_utf8_lossy(&output.stderr);
        ensure!(
            output.status.success(),
            "cannot install the learner: {said}"
        );
        self.configure(cluster, site)
    }

    /// Edits the `workers.toml` of a site that does not run yet.
    pub fn configure(&self, cluster: &Cluster, site: Site) -> Result<()> {
        let path = cluster.dir().join(format!("site-{site}/workers.toml"));
        let mut settings: toml::Table = fs::read_to_string(&path)?.parse()?;
        for launch in settings
            .iter_mut()
            .filter_map(|(_, value)| value.as_table_mut())
        {
            let timeout = format!("{}s", WORKER_TIMEOUT.as_secs());
            launch.insert("timeout".into(), timeout.into());
        }
        if let Some(ray) = self.ray.as_ref().filter(|_| site == SITE_ON_RAY) {
            let address = ray.address();
            // The records are synthetic.
            let table = toml::toml! { address = address  allow_swap = true };
            settings.insert("ray".into(), table.into());
        }
        Ok(fs::write(path, settings.to_string())?)
    }

    /// The ids of the site's workers, each as its supervisor and its trainer.
    pub(super) fn workers(&self, cluster: &Cluster, site: Site) -> Vec<[u32; 2]> {
        let processes = match &self.ray {
            Some(ray) if site == SITE_ON_RAY => RAY_NODES.map(|node| ray.processes(node)).concat(),
            _ => cluster
                .pid(&format!("site-{site}"))
                .map(descendants)
                .unwrap_or_default(),
        };
        let is_worker = |process: &u32| {
            let words = fs::read_to_string(format!("/proc/{process}/cmdline")).unwrap_or_default();
            words.ends_with("telltale.py\0")
        };
        let with_trainer = |supervisor| Some([supervisor, *descendants(supervisor).first()?]);
        let workers = processes.into_iter().filter(is_worker);
        workers.filter_map(with_trainer).collect()
    }
}
