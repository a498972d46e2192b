//! A real Ray cluster on loopback. Each node is a session of processes, to be killed or frozen.

use std::collections::BTreeMap;
use std::fs::{self, File};
use std::path::{Path, PathBuf};
use std::process::{Child, Command, Stdio};
use std::sync::Mutex;

use anyhow::{Context, Result, anyhow, ensure};
use rustix::process::Signal;
use tamsin_client::eventually;
use tamsin_launcher::{PATIENCE, Ports};
use tempfile::TempDir;

use crate::cluster::lock;
use crate::processes::{in_session, signal_all};

const HEAD: &str = "head";
const CPUS_A_NODE: u32 = 2;

/// Dropping it kills the nodes and deletes all that they wrote.
pub struct Ray {
    program: PathBuf,
    token: String,
    nodes: Mutex<BTreeMap<String, Child>>,
    folder: TempDir,
    ports: Ports,
}

impl Ray {
    /// A cluster of the Ray that is installed beside this Python. Nothing runs yet.
    pub fn new(python: &Path) -> Result<Self> {
        let mut token = [0; 16];
        getrandom::fill(&mut token).map_err(|error| anyhow!("no randomness: {error}"))?;
        Ok(Self {
            program: python.with_file_name("ray"),
            token: format!("{:032x}", u128::from_le_bytes(token)),
            nodes: Mutex::default(),
            // Ray's sockets lie here, and their paths must be short.
            folder: tempfile::tempdir_in("/tmp")?,
            ports: Ports::claim(2)?,
        })
    }

    /// Where the head listens.
    pub fn address(&self) -> String {
        format!("127.0.0.1:{}", self.ports.range.start)
    }

    /// The environment that lets a process join.
    pub fn credentials(&self) -> [(String, String); 2] {
        [
            ("RAY_AUTH_MODE".into(), "token".into()),
            ("RAY_AUTH_TOKEN".into(), self.token.clone()),
        ]
    }

    /// Starts a head, which takes no worker, and then these nodes.
    pub async fn start_all(&self, nodes: &[&str]) -> Result<()> {
        for node in [HEAD].iter().chain(nodes) {
            self.start(node).await?;
        }
        Ok(())
    }

    /// Starts a node, and waits until it has joined.
    pub async fn start(&self, node: &str) -> Result<()> {
        let (folder, port) = (self.folder.path(), self.ports.range.start);
        let mut command = Command::new("setsid");
        command.arg(&self.program).args([
            "start",
            "--block",
            "--node-ip-address=127.0.0.1",
            "--object-store-memory=80000000",
            "--min-worker-port=0",
            "--max-worker-port=0",
            "--dashboard-agent-listen-port=0",
        ]);
        if node == HEAD {
            command.args(["--head", "--num-cpus=0"]);
            command.args(["--include-dashboard=false", "--disable-usage-stats"]);
            command.arg(format!("--port={port}"));
            command.arg(format!("--ray-client-server-port={}", port + 1));
            command.arg("--temp-dir").arg(folder);
        } else {
            command.arg(format!("--address={}", self.address()));
            command.arg(format!("--num-cpus={CPUS_A_NODE}"));
        }
        let path = folder.join(format!("{node}.log"));
        let log = File::create(&path)?;
        let child = command
            .envs(self.credentials())
            .envs([("HOME", folder), ("TMPDIR", folder)])
            .env("PYTHONUNBUFFERED", "1")
            .current_dir(folder)
            .stdin(Stdio::null())
            .stdout(log.try_clone()?)
            .stderr(log)
            .spawn()
            .context("cannot run setsid")?;
        lock(&self.nodes).insert(node.into(), child);
        eventually(format!("Ray's {node} to start"), PATIENCE, || async {
            let said = fs::read_to_string(&path)?;
            ensure!(said.contains("Ray runtime started"), "it said: {said}");
            Ok(())
        })
        .await
    }

    /// The ids of a node's living processes, workers included.
    pub fn processes(&self, node: &str) -> Vec<u32> {
        let leader = lock(&self.nodes).get(node).map(Child::id);
        leader.map(in_session).unwrap_or_default()
    }

    /// `kill -9` of all a node's processes.
    pub fn kill(&self, node: &str) {
        while let processes @ [_, ..] = &self.processes(node)[..] {
            signal_all(processes, Signal::KILL);
        }
        if let Some(mut child) = lock(&self.nodes).remove(node) {
            // It may not have begun its session yet.
            _ = child.kill();
            _ = child.wait();
        }
    }

    /// `kill -9` of every node, the head included.
    pub fn kill_all(&self) {
        let nodes: Vec<String> = lock(&self.nodes).keys().cloned().collect();
        nodes.iter().for_each(|node| self.kill(node));
    }
}

impl Drop for Ray {
    fn drop(&mut self) {
        self.kill_all();
    }
}
