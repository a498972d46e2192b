//! One task for each site's link. Signatures are checked here, side by side, so
//! that the driver's work for a message stays small.

use std::collections::HashMap;
use std::io;
use std::sync::{Arc, Mutex, PoisonError};
use std::time::{Duration, Instant};

use ed25519_dalek::VerifyingKey;
use tamsin_hub_rules as rules;
use tamsin_hub_rules::{LinkId, Shelf};
use tamsin_node::crowd::{Crowd, Place};
use tamsin_node::link::{FrameReader, FrameWriter, Listener};
use tamsin_node::wire::{self, Inbox};
use tamsin_node::{Trust, clock};
use tamsin_protocol::{SiteId, ToHub, ToSite, encoded_bytes};
use tokio::sync::{OwnedSemaphorePermit, Semaphore, mpsc};
use tokio::time::timeout;

use crate::input::{Input, inspect};
use crate::shelf::SharedShelf;

/// Anybody can make a key and dial, so those that the ledger does not know get little room and
/// little time.
const STRANGERS_MAX: usize = 64;
const STRANGER_STAY: Duration = Duration::from_secs(10);
/// Enough for a hello with the configuration of some thousands of hospitals.
const STRANGER_BYTES_MAX: usize = 2 << 20;
/// A site needs one link. The others are slack for those that have broken and not yet timed out.
const SITE_LINKS_MAX: usize = 8;
/// A link is read no further while this much of it waits for the driver.
const WINDOW_BYTES: usize = 16 << 20;
/// What a small message counts for, so that one link cannot fill the driver's queue either.
const MESSAGE_BYTES_MIN: usize = WINDOW_BYTES / 256;
/// What a site sends may go into an entry, and one that the ledger refuses would stop the hub for
/// everyone.
const ENVELOPE_BYTES_MAX: usize = tamsin_ledger::ENTRY_BYTES_MAX / 2;
/// A site that asks for covers while more messages than this wait for its link gets none. They would come
/// late, and a site that does not read could fill the hub's memory with them.
const UNSENT_MESSAGES_MAX: usize = 8;
/// A site's pings wait behind its long messages, so the driver is told this often that one is
/// arriving.
const PROGRESS_EVERY: Duration = Duration::from_millis(100);

struct Link {
    id: LinkId,
    key: VerifyingKey,
    trust: Arc<Trust>,
    inputs: mpsc::Sender<Input>,
    window: Arc<Semaphore>,
    shelf: SharedShelf,
}

/// Room for links: each site's own, and one that all strangers share.
#[derive(Default)]
struct Places(Mutex<HashMap<Option<SiteId>, Crowd>>);

impl Places {
    fn enter(&self, site: Option<SiteId>) -> Place {
        let capacity = if site.is_some() {
            SITE_LINKS_MAX
        } else {
            STRANGERS_MAX
        };
        let mut crowds = self.0.lock().unwrap_or_else(PoisonError::into_inner);
        crowds
            .entry(site)
            .or_insert_with(|| Crowd::new(capacity))
            .enter()
    }
}

pub(crate) async fn accept_all(
    mut listener: Listener,
    trust: Arc<Trust>,
    inputs: mpsc::Sender<Input>,
    shelf: SharedShelf,
) {
    let places = Arc::new(Places::default());
    for id in 0.. {
        let (key, reader, writer) = listener.accept().await;
        let link = Link {
            id,
            key,
            trust: Arc::clone(&trust),
            inputs: inputs.clone(),
            window: Arc::new(Semaphore::new(WINDOW_BYTES)),
            shelf: shelf.clone(),
        };
        tokio::spawn(link.serve(reader, writer, Arc::clone(&places)));
    }
}

impl Link {
    async fn serve(self, reader: FrameReader, writer: FrameWriter, places: Arc<Places>) {
        let key = self.key;
        let find = move |rules: &rules::Hub| rules.state().site_of(key.as_bytes());
        let Some(site) = inspect(&self.inputs, find).await else {
            return;
        };

        let (outbox, queue) = mpsc::channel(wire::OUTBOX_MESSAGES);
        // The driver closes the link by dropping the outbox, so this must not keep it open.
        let answers = outbox.downgrade();
        let connected = Input::Connected(self.id, Box::new(key), outbox);
        _ = self.inputs.send(connected).await;
        let receiving = async {
            match site {
                Some(site) => self.receive_all(site, reader, answers).await,
                None => timeout(STRANGER_STAY, self.receive_one(reader)).await?,
            }
        };
        let ended = tokio::select! {
            ended = wire::send_all(writer, queue) => ended,
            ended = places.enter(site).hold(receiving) => {
                ended.unwrap_or(Err(io::ErrorKind::TimedOut.into()))
            }
        };
        match (site, ended) {
            (Some(site), Err(error)) if error.kind() == io::ErrorKind::InvalidData => {
                tracing::warn!(%site, %error, "dropped a link")
            }
            (_, ended) => tracing::debug!(?ended, "a link ended"),
        }
        _ = self.inputs.send(Input::Disconnected(self.id)).await;
    }

    /// An applicant's application, or the hello of a newcomer whose admission this hub has not read
    /// or the ledger has lost. The newcomer is cut off, and dials again.
    async fn receive_one(&self, reader: FrameReader) -> io::Result<()> {
        let mut inbox = Inbox::within(reader, STRANGER_BYTES_MAX);
        let mut message = inbox.receive().await?;
        if let ToHub::Renew { .. } = message {
            // A newcomer whose lease is still running sends this ahead of its hello.
            message = inbox.receive().await?;
        }
        if let ToHub::ExpectsStays(_) = message {
            message = inbox.receive().await?;
        }
        let is_application = match &message {
            ToHub::Apply(_) => true,
            ToHub::Hello(hello) if hello.is_authentic(&self.trust.hubs, &self.trust.origin) => {
                false
            }
            _ => return Err(io::Error::other("a stranger may only apply, or say hello")),
        };
        let room = self.room_for(&message).await?;
        _ = self
            .inputs
            .send(Input::Message(self.id, Box::new(message), room))
            .await;
        if is_application {
            // The link stays open for the decision.
            inbox.receive::<ToHub>().await?;
        }
        Ok(())
    }

    async fn room_for(&self, message: &ToHub) -> io::Result<OwnedSemaphorePermit> {
        let bytes = encoded_bytes(message);
        let room = Arc::clone(&self.window)
            .acquire_many_owned(bytes.clamp(MESSAGE_BYTES_MIN, WINDOW_BYTES) as u32);
        room.await.map_err(io::Error::other)
    }

    fn use_shelf(
        &self,
        site: SiteId,
        message: ToHub,
        answers: &mpsc::WeakSender<ToSite>,
    ) -> io::Result<()> {
        let Some(mut answer) = self.shelf.lock().receive(clock::now(), site, message) else {
            return Ok(());
        };
        let outbox = answers.upgrade().ok_or(io::ErrorKind::BrokenPipe)?;
        if outbox.max_capacity() - outbox.capacity() > UNSENT_MESSAGES_MAX {
            answer = ToSite::Covers(Vec::new());
        }
        outbox.try_send(answer).map_err(io::Error::other)
    }

    async fn receive_all(
        &self,
        site: SiteId,
        reader: FrameReader,
        answers: mpsc::WeakSender<ToSite>,
    ) -> io::Result<()> {
        let mut inbox = Inbox::within(reader, ENVELOPE_BYTES_MAX);
        loop {
            let mut told_at = None;
            let progress = || {
                let told_at = told_at.get_or_insert_with(Instant::now);
                if told_at.elapsed() >= PROGRESS_EVERY {
                    *told_at = Instant::now();
                    _ = self.inputs.try_send(Input::Arriving(self.id));
                }
            };
            let message: ToHub = inbox.receive_noting(progress).await?;
            if !message.is_authentic(site, &self.key, &self.trust.hubs, &self.trust.origin) {
                return Err(io::Error::new(
                    io::ErrorKind::InvalidData,
                    "a message is not authentic",
                ));
            }
            if Shelf::takes(&message) {
                self.use_shelf(site, message, &answers)?;
                continue;
            }
            let room = self.room_for(&message).await?;
            let input = Input::Message(self.id, Box::new(message), room);
            self.inputs
                .send(input)
                .await
                .map_err(|_| io::ErrorKind::BrokenPipe)?;
        }
    }
}
