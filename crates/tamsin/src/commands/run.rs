//! `tamsin run`.

use std::path::PathBuf;
use std::pin::pin;
use std::thread::{self, available_parallelism};
use std::time::Duration;

use rustix::process::{Pid, Signal, getppid, set_parent_process_death_signal};
use tamsin_hub::Hub;
use tamsin_node::Node;
use tamsin_site::Site;
use tokio::signal::unix::{SignalKind, signal};
use tokio::sync::oneshot;

/// Network threads beyond this many only add wake-ups; slow work has threads of its own.
const SITE_THREADS_MAX: usize = 4;
const HUB_THREADS_MAX: usize = 16;
/// A little longer than a site or a hub gives itself to hand over.
const STOP_LIMIT: Duration = Duration::from_millis(2_800);

/// Run one node in the foreground
///
/// A node may be stopped or killed at any moment: all that it has confirmed is already durable.
/// On SIGTERM or Ctrl-C it first hands over, within three seconds: a site gives up its lease and a
/// leading hub its office, so that no erasure waits for either.
#[derive(clap::Args)]
pub struct Args {
    /// The node's folder, such as DIR/site-1
    node: PathBuf,
    /// Stop when this process, the node's parent, ends
    #[arg(long, hide = true)]
    parent: Option<i32>,
}

pub fn run(args: Args) -> anyhow::Result<()> {
    if let Some(parent) = args.parent {
        set_parent_process_death_signal(Some(Signal::TERM))?;
        anyhow::ensure!(
            Pid::as_raw(getppid()) == parent,
            "the process that started this node has ended"
        );
    }
    let stop = watch_for_stop()?;
    let node = Node::open(&args.node)?;
    let threads_max = if matches!(node, Node::Hub(_)) {
        HUB_THREADS_MAX
    } else {
        tamsin_api::share_freed_memory();
        SITE_THREADS_MAX
    };
    let runtime = tokio::runtime::Builder::new_multi_thread()
        .worker_threads(
            available_parallelism()
                .map_or(1, usize::from)
                .min(threads_max),
        )
        .enable_all()
        .build()?;
    let outcome = runtime.block_on(serve(node, stop));
    // The node's own threads still use the runtime, and end with the process.
    std::mem::forget(runtime);
    outcome
}

/// Returns a future that ends when the node is told to stop. The process ends soon after that in any
/// case, since a node that is starting on a slow disk cannot look at the future.
fn watch_for_stop() -> std::io::Result<impl Future<Output = ()>> {
    let runtime = tokio::runtime::Builder::new_current_thread()
        .enable_io()
        .build()?;
    let context = runtime.enter();
    let (mut terminate, mut interrupt) = (
        signal(SignalKind::terminate())?,
        signal(SignalKind::interrupt())?,
    );
    drop(context);
    let (tell, told) = oneshot::channel();
    thread::Builder::new().name("stop".into()).spawn(move || {
        runtime.block_on(async {
            tokio::select! {
                _ = terminate.recv() => {}
                _ = interrupt.recv() => {}
            }
        });
        _ = tell.send(());
        thread::sleep(STOP_LIMIT);
        // Nothing is logged, since the log may be on that disk too.
        std::process::exit(0)
    })?;
    Ok(async { _ = told.await })
}

async fn serve(node: Node, stop: impl Future<Output = ()>) -> anyhow::Result<()> {
    let mut stop = pin!(stop);
    match node {
        Node::Site(config) => {
            let listener = tamsin_api::listen(config.listen)?;
            config.claim_data()?;
            #[cfg(target_os = "linux")]
            end_earlier_workers(&config)?;
            let site = Site::open(config)?;
            tokio::select! {
                failure = tamsin_api::serve(listener, site.clone()) => failure?,
                () = stop => site.stop().await,
            }
        }
        Node::Hub(config) => {
            let listener = tamsin_api::listen(config.https_listen)?;
            config.claim_data()?;
            let (hub, failure) = tokio::select! {
                started = Hub::start(&config) => started?,
                () = &mut stop => return Ok(()),
            };
            tokio::select! {
                error = failure => return Err(error.into()),
                never = tamsin_api::serve_hub(listener, hub.clone(), &config) => never,
                () = stop => hub.stop().await,
            }
        }
    }
    Ok(())
}

/// Comes before the site starts, so that it attests no erasure while an old worker has the patient.
#[cfg(target_os = "linux")]
fn end_earlier_workers(config: &tamsin_node::SiteConfig) -> anyhow::Result<()> {
    use anyhow::Context;

    // A running site holds this lock, and its workers must be left alone.
    let data = std::fs::File::open(&config.data_dir)?;
    data.try_lock()
        .with_context(|| format!("{} is in use by another process", config.data_dir.display()))?;
    let key = config.signing_key.verifying_key();
    tamsin_worker::end_earlier_workers(&config.folder, key.as_bytes())
        .context("cannot end the workers that this site left when it last ran")
}
