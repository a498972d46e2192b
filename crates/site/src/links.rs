//! One task for each hub. All stay connected, and whichever hub last said that it leads is listened
//! to. Each of them hands out covers.

use std::io;
use std::sync::Arc;
use std::sync::atomic::{AtomicU64, Ordering};
use std::time::Duration;

use tamsin_node::link;
use tamsin_node::wire::{self, Inbox};
use tamsin_node::{SiteConfig, Trust};
use tamsin_protocol::{ToHub, ToSite};
use tokio::sync::{Semaphore, mpsc};
use tokio::time::{Instant, sleep};

use crate::input::{Input, LinkId};
use crate::outages::Unreachable;

const BACKOFF_MIN: Duration = Duration::from_millis(20);
/// Well within a lease, so that a site is back before a restarted hub gives up on it.
const BACKOFF_MAX: Duration = Duration::from_millis(500);
/// A hub's messages beyond this many wait on the link until the driver has caught up.
const MESSAGES_MAX: usize = 256;
/// While covers are arriving from a hub that does not lead, the driver is told so this often.
const PROGRESS_EVERY: Duration = Duration::from_millis(100);

pub(crate) fn start(
    config: &Arc<SiteConfig>,
    inputs: &mpsc::UnboundedSender<Input>,
    unreachable: &Arc<Unreachable>,
) {
    for hub in 1..=config.hubs.len() as u8 {
        tokio::spawn(keep_linked(
            Arc::clone(config),
            hub,
            inputs.clone(),
            Arc::clone(unreachable),
        ));
    }
}

async fn keep_linked(
    config: Arc<SiteConfig>,
    hub: u8,
    inputs: mpsc::UnboundedSender<Input>,
    unreachable: Arc<Unreachable>,
) {
    static LINKS: AtomicU64 = AtomicU64::new(0);
    let mut backoff = BACKOFF_MIN;
    while !inputs.is_closed() {
        let (link, dialled_at) = (LINKS.fetch_add(1, Ordering::Relaxed), Instant::now());
        let ended = converse(&config, hub, link, &inputs, &unreachable).await;
        let cause =
            (ended.as_ref().err()).map_or("the link was closed".into(), io::Error::to_string);
        let address = &config.hubs[usize::from(hub) - 1];
        match ended {
            Err(error) if error.kind() == io::ErrorKind::InvalidData => {
                tracing::warn!(hub, %error, "dropped a link")
            }
            ended => tracing::debug!(hub, ?ended, "a link ended"),
        }
        _ = inputs.send(Input::Disconnected(link));
        unreachable.note_failure(hub, format!("{address}: {cause}"));
        backoff = if dialled_at.elapsed() > BACKOFF_MAX {
            BACKOFF_MIN
        } else {
            BACKOFF_MAX.min(2 * backoff)
        };
        // Jitter, so that the sites of a hub that comes back do not all dial at once.
        sleep(backoff / 2 + backoff * (getrandom::u32().unwrap_or(0) % 128) / 256).await;
    }
}

async fn converse(
    config: &SiteConfig,
    hub: u8,
    link: LinkId,
    inputs: &mpsc::UnboundedSender<Input>,
    unreachable: &Unreachable,
) -> io::Result<()> {
    let (reader, writer) = link::dial(config, hub).await?;
    let (outbox, queue) = mpsc::channel(wire::OUTBOX_MESSAGES);
    let inbox = Inbox::new(reader);
    // A hub that does not lead may say nothing, and one that refuses this site hangs up at once.
    let lasting = async {
        sleep(BACKOFF_MAX).await;
        unreachable.note_link(hub);
        std::future::pending().await
    };
    tokio::select! {
        ended = wire::send_all(writer, queue) => ended,
        ended = receive_all(&config.trust, hub, link, inbox, outbox, inputs, unreachable) => ended,
        never = lasting => never,
    }
}

async fn receive_all(
    trust: &Trust,
    hub: u8,
    link: LinkId,
    mut inbox: Inbox,
    outbox: mpsc::Sender<ToHub>,
    inputs: &mpsc::UnboundedSender<Input>,
    unreachable: &Unreachable,
) -> io::Result<()> {
    let invalid = |problem| io::Error::new(io::ErrorKind::InvalidData, problem);
    _ = inputs.send(Input::Connected(link, hub, outbox));
    let (room, mut has_greeted) = (Arc::new(Semaphore::new(MESSAGES_MAX)), false);
    let mut told_at = Instant::now();
    loop {
        let progress = || {
            if !has_greeted && told_at.elapsed() >= PROGRESS_EVERY {
                told_at = Instant::now();
                _ = inputs.send(Input::Arriving(hub));
            }
        };
        let message: ToSite = inbox.receive_noting(progress).await?;
        if !message.is_authentic(&trust.hubs[usize::from(hub) - 1], &trust.origin) {
            return Err(invalid("a head is not signed by the hub"));
        }
        let place = Arc::clone(&room)
            .acquire_owned()
            .await
            .map_err(io::Error::other)?;
        _ = inputs.send(match message {
            ToSite::Covers(covers) => Input::Covers(hub, covers, place),
            message if has_greeted => Input::Message(link, Box::new(message), place),
            ToSite::Greeting => {
                has_greeted = true;
                // A leader that then turns this site away, as in a halt, has been reached all the same.
                unreachable.note_link(hub);
                Input::Greeted(link)
            }
            _ => return Err(invalid("the hub spoke before it greeted")),
        });
    }
}
