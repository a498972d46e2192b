//! `tamsin up`.

use std::io::Write;
use std::path::{Path, PathBuf};
use std::process::{ExitStatus, Stdio};
use std::time::Duration;

use anyhow::{Context, Result, bail};
use rustix::process::{Pid, Signal, kill_process};
use tamsin_node::{Directory, Node};
use tokio::io::{AsyncBufReadExt, BufReader};
use tokio::process::{Child, ChildStderr, Command};
use tokio::signal::unix::{SignalKind, signal};
use tokio::sync::watch;
use tokio::task::JoinSet;
use tokio::time::timeout;

/// How long a node may take to stop before it is killed, which is always safe.
const PATIENCE: Duration = Duration::from_secs(10);

/// Run every node of a federation on this machine, each as its own process
///
/// Their logs appear here, each line under its node's name. If one node ends, that is reported and
/// the others go on. Ctrl-C stops them all.
#[derive(clap::Args)]
pub struct Args {
    /// A folder made by `tamsin init`
    dir: PathBuf,
}

#[tokio::main(flavor = "current_thread")]
pub async fn run(Args { dir }: Args) -> Result<()> {
    let directory = Directory::read(&dir)?;
    for node in &directory.nodes {
        Node::open(&dir.join(&node.name))
            .with_context(|| format!("{} cannot start, so no node was started", node.name))?;
    }
    let (mut interrupt, mut terminate) = (
        signal(SignalKind::interrupt())?,
        signal(SignalKind::terminate())?,
    );
    let (stop, stopping) = watch::channel(false);
    let mut nodes = JoinSet::new();
    // Hubs come last in the directory, and sites that find them listening need not try again.
    for node in directory.nodes.into_iter().rev() {
        let child =
            start(&dir.join(&node.name)).with_context(|| format!("cannot start {}", node.name))?;
        println!(
            "{:<9} {}  process {}",
            node.name,
            node.url,
            child.id().unwrap_or_default()
        );
        let stopping = stopping.clone();
        nodes.spawn(async move { (tend(&node.name, child, stopping).await, node.name) });
    }
    loop {
        let ended = tokio::select! {
            // A terminal sends Ctrl-C to the nodes too, and their ending is then no news.
            biased;
            _ = interrupt.recv() => break,
            _ = terminate.recv() => break,
            ended = nodes.join_next() => ended,
        };
        let Some((status, name)) = ended.transpose()? else {
            bail!("every node has ended; see their logs above")
        };
        let (status, folder) = (status?, dir.join(&name));
        eprintln!(
            "{name} ended ({status}); {} go on. Start it again with `tamsin run {}`",
            nodes.len(),
            folder.display()
        );
    }
    stop.send_replace(true);
    nodes.join_all().await;
    Ok(())
}

fn start(folder: &Path) -> Result<Child> {
    let mut command = Command::new(std::env::current_exe()?);
    Ok(command
        .arg("run")
        .arg(folder)
        .arg(format!("--parent={}", std::process::id()))
        .stdin(Stdio::null())
        .stderr(Stdio::piped())
        .kill_on_drop(true)
        .spawn()?)
}

/// Relays a node's log until it ends, by itself or because we are `stopping`.
async fn tend(
    name: &str,
    mut child: Child,
    mut stopping: watch::Receiver<bool>,
) -> Result<ExitStatus> {
    let relay = tokio::spawn(relay(
        name.into(),
        child.stderr.take().context("the node has no log")?,
    ));
    tokio::select! {
        _ = child.wait() => {}
        _ = stopping.changed() => {
            if let Some(pid) = child.id().and_then(|id| Pid::from_raw(id.cast_signed())) {
                kill_process(pid, Signal::TERM)?;
            }
            if timeout(PATIENCE, child.wait()).await.is_err() {
                child.kill().await?;
            }
        }
    }
    // Its last words say why it ended. Something that it started may hold the pipe open, though.
    let _ = timeout(Duration::from_millis(200), relay).await;
    Ok(child.wait().await?)
}

async fn relay(name: String, log: ChildStderr) {
    let mut lines = BufReader::new(log).split(b'\n');
    while let Ok(Some(line)) = lines.next_segment().await {
        let line = format!("{name:<9} {}\n", String::from_utf8_lossy(&line));
        // With nobody reading, the log is lost but the node must not block on it.
        let _ = std::io::stderr().write_all(line.as_bytes());
    }
}
