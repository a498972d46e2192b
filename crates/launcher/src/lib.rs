//! A throwaway federation of real processes on this machine, for `tamsin demo` and for the tools to
//! build on.

mod drive;
mod ports;
mod process;

use std::collections::BTreeMap;
use std::fs::{self, File};
use std::path::{Path, PathBuf};
use std::process::{Command, Stdio};
use std::sync::{Mutex, MutexGuard, PoisonError};
use std::time::{Duration, Instant};

use anyhow::{Context, Result, anyhow, ensure};
use rustix::process::Signal;
use tamsin_client::{Client, eventually};
use tamsin_protocol::Digest;
use tempfile::TempDir;

pub use self::drive::{PATIENCE, complete, erase, load, load_population, settle};
pub use self::ports::Ports;
use self::process::Process;

const FEDERATION: &str = "federation";
const PORTS_A_NODE: usize = 4;

/// What to found.
#[derive(Clone, Debug)]
pub struct Spec {
    /// How many hospitals.
    pub sites: usize,
    /// 1, 3 or 5.
    pub hubs: usize,
    /// How long a lease lasts.
    pub lease: Duration,
    /// More arguments for `tamsin init`.
    pub flags: Vec<String>,
    /// More of the environment for every node.
    pub env: Vec<(String, String)>,
    /// Whether to print the ends of the nodes' logs when the cluster is dropped. A test shows them
    /// if it fails.
    pub print_logs: bool,
}

impl Spec {
    /// One hub, the default learner and layout, and a lease that is short but outlasts a busy
    /// machine's stalls.
    pub fn new(sites: usize) -> Self {
        Self {
            sites,
            hubs: 1,
            lease: Duration::from_secs(3),
            flags: Vec::new(),
            env: Vec::new(),
            print_logs: true,
        }
    }

    /// With more arguments for `tamsin init`, such as `["--learner", "mlp"]`.
    pub fn with<S: Into<String>>(mut self, flags: impl IntoIterator<Item = S>) -> Self {
        self.flags.extend(flags.into_iter().map(Into::into));
        self
    }

    /// The names of the sites, then of the hubs.
    pub fn nodes(&self) -> Vec<String> {
        let sites = (1..=self.sites).map(|number| format!("site-{number}"));
        let hubs = (1..=self.hubs).map(|number| format!("hub-{number}"));
        sites.chain(hubs).collect()
    }
}

/// A federation in a temporary folder. Dropping it kills the nodes and deletes the folder.
/// Nodes go by their names, such as `site-1` and `hub-1`.
pub struct LocalFederation {
    // First, so that the nodes end before their folder and ports are given up.
    running: Mutex<BTreeMap<String, Process>>,
    program: PathBuf,
    spec: Spec,
    dir: PathBuf,
    sites: Vec<Client>,
    scratch: TempDir,
    ports: Ports,
}

/// A test that has panicked must still be able to kill its nodes.
fn lock<T>(mutex: &Mutex<T>) -> MutexGuard<'_, T> {
    mutex.lock().unwrap_or_else(PoisonError::into_inner)
}

fn scratch_folder() -> Result<TempDir> {
    let scratch = tempfile::Builder::new().prefix("tamsin-").tempdir()?;
    fs::create_dir(scratch.path().join("logs"))?;
    Ok(scratch)
}

impl LocalFederation {
    /// Runs `tamsin init` with the binary at `program`. Nothing runs yet.
    pub fn init(program: impl Into<PathBuf>, spec: Spec) -> Result<Self> {
        let (program, scratch) = (program.into(), scratch_folder()?);
        let ports = Ports::claim(PORTS_A_NODE * (spec.sites + spec.hubs))?;
        let mut init = Command::new(&program);
        init.arg("init").arg(scratch.path().join(FEDERATION));
        init.arg(format!("--sites={}", spec.sites))
            .arg(format!("--hubs={}", spec.hubs));
        init.arg(format!("--lease={}ms", spec.lease.as_millis()))
            .arg(format!("--base-port={}", ports.range.start));
        let output = init
            .args(&spec.flags)
            .output()
            .with_context(|| format!("cannot run {}", program.display()))?;
        ensure!(
            output.status.success(),
            "tamsin init said: {}",
            String::from_utf8_lossy(&output.stderr).trim()
        );
        Self::open(program, spec, scratch, ports)
    }

    /// Another federation of the same shape, on ports of its own, whose folder is filled by `make`
    /// in place of `tamsin init`. Nothing runs yet.
    pub fn sibling(&self, make: impl FnOnce(&Path, &Ports) -> Result<()>) -> Result<Self> {
        let (scratch, ports) = (scratch_folder()?, Ports::claim(self.ports.range.len())?);
        make(&scratch.path().join(FEDERATION), &ports)?;
        Self::open(self.program.clone(), self.spec.clone(), scratch, ports)
    }

    fn open(program: PathBuf, spec: Spec, scratch: TempDir, ports: Ports) -> Result<Self> {
        let dir = scratch.path().join(FEDERATION);
        Ok(Self {
            running: Mutex::default(),
            program,
            spec,
            sites: Client::sites(&dir)?,
            dir,
            scratch,
            ports,
        })
    }

    /// The file in memory by which a node tells a restart from a rollback of its disk.
    pub fn witness(&self, node: &str) -> PathBuf {
        tamsin_node::witness_path(&self.dir.join(node))
    }

    /// What it was founded from.
    pub fn spec(&self) -> &Spec {
        &self.spec
    }

    /// The folder with `cluster.json`.
    pub fn dir(&self) -> &Path {
        &self.dir
    }

    /// The founding nodes' ports.
    pub fn ports(&self) -> &Ports {
        &self.ports
    }

    /// A folder for the caller's own files, deleted with the rest.
    pub fn scratch(&self) -> &Path {
        self.scratch.path()
    }

    /// The names of the founding sites, then of the hubs.
    pub fn nodes(&self) -> Vec<String> {
        self.spec.nodes()
    }

    /// The admin's client of `site-{number}`, counted from 1.
    pub fn site(&self, number: usize) -> &Client {
        &self.sites[number - 1]
    }

    /// The admins' clients of all sites.
    pub fn sites(&self) -> &[Client] {
        &self.sites
    }

    /// The `tamsin` command, with no arguments yet.
    pub fn command(&self) -> Command {
        let mut command = Command::new(&self.program);
        command
            .envs(self.spec.env.iter().cloned())
            .stdin(Stdio::null());
        command
    }

    /// All that a node has logged, over all its runs.
    pub fn log(&self, node: &str) -> String {
        String::from_utf8_lossy(&fs::read(self.log_path(node)).unwrap_or_default()).into_owned()
    }

    fn log_path(&self, node: &str) -> PathBuf {
        self.scratch.path().join(format!("logs/{node}.log"))
    }

    fn running(&self) -> MutexGuard<'_, BTreeMap<String, Process>> {
        lock(&self.running)
    }

    /// The process id of a node that was started and not killed.
    pub fn pid(&self, node: &str) -> Option<u32> {
        self.running().get(node).map(Process::id)
    }

    /// Starts a node, without waiting for it to be ready.
    pub fn start(&self, node: &str) -> Result<()> {
        let process = self.spawn(node)?;
        self.running().insert(node.into(), process);
        Ok(())
    }

    /// As [`Self::start`], but every write to the node's log fails as on a full disk.
    pub fn start_with_full_log(&self, node: &str) -> Result<()> {
        let process = self.spawn_logging_to(node, Path::new("/dev/full"))?;
        self.running().insert(node.into(), process);
        Ok(())
    }

    /// Starts a node that may refuse to run, and kills it when `trial` is over. If it ends by
    /// itself before then, returns what it said.
    pub async fn try_out(
        &self,
        node: &str,
        trial: impl Future<Output = ()>,
    ) -> Result<Option<String>> {
        let logged = self.log(node).len();
        let mut process = self.spawn(node)?;
        let ending = async {
            while process.ended().is_none() {
                tokio::time::sleep(Duration::from_millis(10)).await;
            }
        };
        Ok(tokio::select! {
            () = trial => None,
            () = ending => self.log(node).get(logged..).map(str::to_owned),
        })
    }

    fn spawn(&self, node: &str) -> Result<Process> {
        self.spawn_logging_to(node, &self.log_path(node))
    }

    fn spawn_logging_to(&self, node: &str, log: &Path) -> Result<Process> {
        ensure!(self.pid(node).is_none(), "{node} is already running");
        self.await_ports(node)?;
        let log = File::options().create(true).append(true).open(log)?;
        let mut command = self.command();
        command
            .arg("run")
            .arg(self.dir.join(node))
            .stdout(log.try_clone()?)
            .stderr(log);
        Process::spawn(&mut command).with_context(|| format!("cannot start {node}"))
    }

    /// A killed hub's etcd member is not our child, so only its ports tell us that it is gone.
    fn await_ports(&self, node: &str) -> Result<()> {
        let Some(index) = self.nodes().iter().position(|name| name == node) else {
            return Ok(());
        };
        let started = Instant::now();
        while !self
            .ports
            .range
            .clone()
            .skip(PORTS_A_NODE * index)
            .take(PORTS_A_NODE)
            .all(ports::is_free)
        {
            ensure!(
                started.elapsed() < PATIENCE,
                "something holds a port of {node}"
            );
            std::thread::sleep(Duration::from_millis(5));
        }
        Ok(())
    }

    /// Starts every node that is not running, without waiting for it to be ready.
    pub fn start_stopped(&self) -> Result<()> {
        self.nodes()
            .iter()
            .rev()
            .filter(|node| self.pid(node).is_none())
            .try_for_each(|node| self.start(node))
    }

    /// Signals a node's process group, and says whether the node was running.
    pub fn signal(&self, node: &str, signal: Signal) -> bool {
        self.running()
            .get(node)
            .inspect(|process| process.signal(signal))
            .is_some()
    }

    /// Asks a node to stop, as a service manager does, and waits until it has.
    pub async fn terminate(&self, node: &str) -> Result<()> {
        let process = self.running().remove(node);
        let mut process = process.with_context(|| format!("{node} is not running"))?;
        process.ask_to_stop();
        let started = Instant::now();
        while process.ended().is_none() {
            ensure!(started.elapsed() < PATIENCE, "{node} does not stop");
            tokio::time::sleep(Duration::from_millis(5)).await;
        }
        Ok(())
    }

    /// `kill -9` of a node's process group.
    pub fn kill(&self, node: &str) {
        let process = self.running().remove(node);
        drop(process);
    }

    /// `kill -9` of every node at the same moment.
    pub fn kill_all(&self) {
        let processes = std::mem::take(&mut *self.running());
        processes
            .values()
            .for_each(|process| process.signal(Signal::KILL));
    }

    /// Waits until each of `sites` answers and hears from a hub.
    pub async fn ready_among(&self, sites: &[Client]) -> Result<()> {
        let ready = eventually("the sites to reach a hub", PATIENCE, || async {
            for site in sites {
                ensure!(
                    site.status().await?.hubs_voting > 0,
                    "{} hears from none",
                    site.name()
                );
            }
            Ok(())
        });
        self.watching(ready).await
    }

    /// Waits until all `sites` are settled on one version, and returns it.
    pub async fn settle_among(&self, sites: &[Client]) -> Result<Digest> {
        self.watching(settle(sites, PATIENCE)).await
    }

    /// Does `work`, but fails as soon as a node ends that was not killed.
    pub async fn watching<T>(&self, work: impl Future<Output = Result<T>>) -> Result<T> {
        let death = async {
            loop {
                tokio::time::sleep(Duration::from_millis(100)).await;
                let ended = self
                    .running()
                    .iter_mut()
                    .find_map(|(name, node)| Some((name.clone(), node.ended()?)));
                if let Some((node, status)) = ended {
                    return anyhow!(
                        "{node} ended by itself ({status}). Its log ends:\n{}",
                        self.log_tail(&node)
                    );
                }
            }
        };
        tokio::select! {
            outcome = work => outcome,
            error = death => Err(error),
        }
    }

    fn log_tail(&self, node: &str) -> String {
        let log = self.log(node);
        let lines: Vec<_> = log.lines().collect();
        lines[lines.len().saturating_sub(25)..].join("\n")
    }
}

impl Drop for LocalFederation {
    fn drop(&mut self) {
        self.kill_all();
        for node in self.nodes() {
            _ = fs::remove_file(self.witness(&node));
        }
        if self.spec.print_logs {
            for node in self.nodes() {
                eprintln!("--- the log of {node} ends:\n{}", self.log_tail(&node));
            }
        }
    }
}
