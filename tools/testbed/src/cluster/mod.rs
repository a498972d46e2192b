//! A federation of real processes on this machine, and the faults that can befall it.

mod disk;
mod operate;
mod usage;

use std::collections::{BTreeMap, BTreeSet};
use std::ops::Deref;
use std::path::PathBuf;
use std::sync::atomic::{AtomicU32, Ordering};
use std::sync::{Mutex, MutexGuard, PoisonError};
use std::thread;
use std::time::Duration;

use anyhow::{Result, anyhow, ensure};
use rustix::process::Signal;
use tamsin_client::{Client, Method, eventually};
use tamsin_launcher::{LocalFederation, PATIENCE, Ports, Spec};
use tamsin_protocol::Digest;

pub use self::disk::{MachineSnapshot, SmallDisk, files_below};
pub use self::usage::Usage;
use crate::network::Network;
use crate::processes;

/// A [`LocalFederation`] whose nodes can also be frozen, measured, copied and damaged.
pub struct Cluster {
    // First, so that the nodes end before the newcomers' ports are given up.
    federation: LocalFederation,
    paused: Mutex<BTreeSet<String>>,
    /// By each node's runs that were killed.
    used: Mutex<BTreeMap<String, Usage>>,
    /// The hospitals that joined after the founding.
    newcomers: Mutex<Vec<(String, Ports)>>,
    /// Without one, the nodes share the loopback.
    network: Option<Network>,
}

/// A test that has panicked must still be able to kill its nodes.
pub(crate) fn lock<T>(mutex: &Mutex<T>) -> MutexGuard<'_, T> {
    mutex.lock().unwrap_or_else(PoisonError::into_inner)
}

impl Deref for Cluster {
    type Target = LocalFederation;

    fn deref(&self) -> &LocalFederation {
        &self.federation
    }
}

impl Cluster {
    fn of(federation: LocalFederation) -> Self {
        Self {
            federation,
            paused: Mutex::default(),
            used: Mutex::default(),
            newcomers: Mutex::default(),
            network: None,
        }
    }

    /// Runs `tamsin init` with the binary at `program`. Nothing runs yet.
    ///
    /// Keys decide each patient's shard, and who is held out. Under nextest they follow from the test's name
    /// and `TAMSIN_TEST_SEED`, so that no test passes or fails by their chance.
    pub fn init(program: impl Into<PathBuf>, spec: Spec) -> Result<Self> {
        static MADE: AtomicU32 = AtomicU32::new(0);
        let keys = std::env::var("NEXTEST_TEST_NAME").map(|test| {
            let seed = std::env::var("TAMSIN_TEST_SEED").unwrap_or_else(|_| "0".into());
            format!(
                "--insecure-test-keys={seed}/{test}/{}",
                MADE.fetch_add(1, Ordering::Relaxed)
            )
        });
        LocalFederation::init(program, spec.with(keys.ok())).map(Self::of)
    }

    /// Founds a federation and [starts all](Self::start_all) its nodes.
    pub async fn launch(program: impl Into<PathBuf>, spec: Spec) -> Result<Self> {
        let cluster = Self::init(program, spec)?;
        cluster.start_all().await?;
        Ok(cluster)
    }

    /// The same, on a `network` that was made for this `spec`, which must have the flag `--ids`.
    pub async fn launch_on(
        network: Network,
        program: impl Into<PathBuf>,
        spec: Spec,
    ) -> Result<Self> {
        let cluster = Self::init_on(network, program, spec)?;
        cluster.start_all().await?;
        Ok(cluster)
    }

    /// Like [`Self::launch_on`], but nothing runs yet.
    pub fn init_on(network: Network, program: impl Into<PathBuf>, spec: Spec) -> Result<Self> {
        let mut cluster = Self::init(program, spec.with(network.host_flags()))?;
        cluster.network = Some(network);
        Ok(cluster)
    }

    /// The network between the nodes, unless they share the loopback.
    pub fn network(&self) -> Option<&Network> {
        self.network.as_ref()
    }

    /// Starts a node at its place on the network, without waiting for it to be ready.
    pub fn start(&self, node: &str) -> Result<()> {
        match &self.network {
            Some(network) => network.inside(node, || self.federation.start(node)),
            None => self.federation.start(node),
        }
    }

    /// Starts every node that is not running, the hubs first.
    pub fn start_stopped(&self) -> Result<()> {
        let nodes = self.nodes().into_iter().rev();
        nodes
            .filter(|node| self.pid(node).is_none())
            .try_for_each(|node| self.start(&node))
    }

    /// What a running node has used over all its runs, where the system tells.
    pub fn usage(&self, node: &str) -> Option<Usage> {
        let now = Usage::of_family(self.pid(node)?)?;
        Some(
            lock(&self.used)
                .get(node)
                .map_or(now, |earlier| earlier.then(now)),
        )
    }

    /// Starts every node that is not running, and waits until they are [ready](Self::ready).
    pub async fn start_all(&self) -> Result<()> {
        self.start_stopped()?;
        self.ready().await
    }

    /// `kill -9` of a node's process group.
    pub fn kill(&self, node: &str) {
        if let Some(usage) = self.usage(node) {
            lock(&self.used).insert(node.into(), usage);
        }
        self.federation.kill(node);
        lock(&self.paused).remove(node);
    }

    /// `kill -9` of every node at the same moment.
    pub fn kill_all(&self) {
        self.federation.kill_all();
        lock(&self.paused).clear();
    }

    /// Freezes a node's process group, as a suspended machine is frozen, and waits until the node stops.
    pub fn pause(&self, node: &str) {
        let mut paused = lock(&self.paused);
        if self.signal(node, Signal::STOP) {
            paused.insert(node.into());
            while self.pid(node).is_some_and(processes::is_running) {
                thread::sleep(Duration::from_millis(1));
            }
        }
    }

    /// Wakes a paused node.
    pub fn resume(&self, node: &str) {
        let mut paused = lock(&self.paused);
        self.signal(node, Signal::CONT);
        paused.remove(node);
    }

    /// The clients of the sites that are running and not paused.
    pub fn awake(&self) -> Vec<Client> {
        self.sites()
            .iter()
            .filter(|site| self.is_awake(site.name()))
            .cloned()
            .collect()
    }

    fn is_awake(&self, node: &str) -> bool {
        let is_paused = lock(&self.paused).contains(node);
        !is_paused && self.pid(node).is_some()
    }

    /// Waits until every site that is awake answers and hears from a hub.
    pub async fn ready(&self) -> Result<()> {
        self.ready_among(&self.awake()).await
    }

    /// Waits until every site that is awake is settled on one version, and returns it.
    pub async fn settle(&self) -> Result<Digest> {
        self.settle_among(&self.awake()).await
    }

    /// Waits until every site that is awake has heard that all the hubs vote.
    pub async fn all_hubs_voting(&self, patience: Duration) -> Result<()> {
        eventually("every hub to vote", patience, || async {
            for site in self.awake() {
                let voting = site.status().await?.hubs_voting as usize;
                ensure!(
                    voting == self.spec().hubs,
                    "{} counts {voting}",
                    site.name()
                );
            }
            Ok(())
        })
        .await
    }

    /// Waits for a hub that is awake and says that it leads, and returns its name.
    pub async fn leader(&self) -> Result<String> {
        eventually("a hub to lead", PATIENCE, || async {
            for name in self
                .nodes()
                .into_iter()
                .skip(self.spec().sites)
                .filter(|name| self.is_awake(name))
            {
                let hub = Client::named(self.dir(), &name)?;
                let metrics = hub
                    .send(hub.request(Method::GET, "/metrics"))
                    .await
                    .unwrap_or_default();
                if String::from_utf8_lossy(&metrics)
                    .lines()
                    .any(|line| line == "tamsin_leading 1")
                {
                    return Ok(name);
                }
            }
            Err(anyhow!("none says so"))
        })
        .await
    }
}
