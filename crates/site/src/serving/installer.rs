//! Puts each delivered version in the place of the last.
//!
//! A version may come with only some of its members. If those are too few to answer with, it waits,
//! and the older version serves until more have arrived or an erasure has ended it. It serves without
//! any hospital that the newer one lacks.

use std::io;
use std::sync::atomic::Ordering;
use std::sync::mpsc::{self, RecvTimeoutError};
use std::sync::{Arc, Mutex, Weak};
use std::time::Duration;

use tamsin_protocol::sealing::Members;
use tamsin_protocol::{LogIndex, Millis, Version};
use tokio::sync::mpsc::UnboundedSender;

use super::answering::{Installed, Serving};
use super::leased::{Delivery, Lease, Leased, can_answer, live};
use super::stopgap::{STOPGAP_AFTER_MS, keep_stopgap};
use crate::combining::{Combining, ServingPlan, hospitals_in};
use crate::input::Input;

/// The driver's end of serving. Combining members can be slow, so a thread of its own does that.
pub(crate) struct Installer {
    /// Nothing means: serve nothing. Only the newest delivery is read, which bounds the work.
    deliveries: mpsc::Sender<Option<Delivery>>,
    /// The same, for the thread that keeps the stopgap.
    duplicates: mpsc::Sender<Option<Delivery>>,
    leases: Vec<(LogIndex, Weak<Lease>)>,
    inputs: UnboundedSender<Input>,
}

impl Installer {
    pub(crate) fn start(
        serving: Arc<Serving>,
        combining: Combining,
        inputs: UnboundedSender<Input>,
    ) -> io::Result<Self> {
        let (duplicates, queue) = mpsc::channel();
        let (its_serving, blank) = (Arc::clone(&serving), combining.another());
        std::thread::Builder::new()
            .name("stopgap".into())
            .spawn(move || keep_stopgap(&its_serving, &blank, &queue))?;
        let (deliveries, queue) = mpsc::channel::<Option<Delivery>>();
        std::thread::Builder::new()
            .name("installer".into())
            .spawn(move || install_all(&serving, combining, &queue))?;
        Ok(Self {
            deliveries,
            duplicates,
            leases: Vec::new(),
            inputs,
        })
    }

    pub(crate) fn install(
        &mut self,
        version: Version,
        members: Members,
        plan: Option<ServingPlan>,
        watermark: LogIndex,
        until: Millis,
    ) {
        let log_index = version.log_index;
        assert!(
            log_index >= watermark,
            "invariant 6: a version below the low watermark is never served"
        );
        let lease = Arc::new(Lease {
            log_index,
            until: until.into(),
            inputs: self.inputs.clone(),
        });
        // Only tidying: the rules hear of a release from `Lease::drop`.
        self.leases.retain(|(_, lease)| lease.strong_count() > 0);
        self.leases.push((log_index, Arc::downgrade(&lease)));
        self.deliver(Some(Delivery {
            version,
            members,
            plan,
            watermark,
            lease,
        }));
    }

    pub(crate) fn extend(&self, watermark: LogIndex, until: Millis) {
        let covered = self
            .leases
            .iter()
            .filter(|(log_index, _)| *log_index >= watermark);
        covered
            .filter_map(|(_, lease)| lease.upgrade())
            .for_each(|lease| lease.until.store(until, Ordering::SeqCst));
    }

    pub(crate) fn withdraw(&mut self) {
        self.extend(0, 0);
        self.leases.clear();
        self.deliver(None);
    }

    fn deliver(&self, delivery: Option<Delivery>) {
        _ = self.duplicates.send(delivery.clone());
        _ = self.deliveries.send(delivery);
    }
}

/// Installs the newest delivery, and tries one that had to wait again from time to time.
fn install_all(
    serving: &Serving,
    mut combining: Combining,
    queue: &mpsc::Receiver<Option<Delivery>>,
) {
    let (mut waiting, mut logged) = (None, None);
    let mut heeded = combining.measured_loss.spec();
    loop {
        let delivery = match queue.recv_timeout(Duration::from_millis(STOPGAP_AFTER_MS)) {
            Ok(first) => queue.try_iter().fold(first, |_, later| later),
            Err(RecvTimeoutError::Timeout) if waiting.is_some() => waiting.take(),
            // A loss may have been measured since the last version was judged.
            Err(RecvTimeoutError::Timeout) => match serving.current.load_full() {
                Some(it) if heeded != combining.measured_loss.spec() => it.source.clone(),
                _ => continue,
            },
            Err(RecvTimeoutError::Disconnected) => return,
        };
        drop(waiting);
        heeded = combining.measured_loss.spec();
        waiting = serving.replace(&mut combining, delivery);
        let kept = waiting.as_ref().and(serving.installed());
        if let Some(Installed { name, .. }) = kept
            && logged.replace(name) != Some(name)
        {
            tracing::info!(
                "keeping version {name} until enough of the next one's members have arrived"
            );
        }
    }
}

impl Serving {
    /// The version before lives on until its last prediction ends. Gives the delivery back if it would
    /// refuse predictions for want of members, while that version can still answer them.
    pub(super) fn replace(
        &self,
        combining: &mut Combining,
        delivery: Option<Delivery>,
    ) -> Option<Delivery> {
        let Some(delivery) = delivery else {
            combining.forget();
            self.current.store(None);
            self.watermark.store(0, Ordering::SeqCst);
            return None;
        };
        let model = combining.model(&delivery.version, &delivery.members, delivery.plan.as_ref());
        let lacks_members = !delivery.members.missing.is_empty();
        if lacks_members
            && !can_answer(&model)
            && let Some(current) = live(&self.current)
            && let Some(kept) = current.outlasting(&delivery, model.is_ok(), combining)
        {
            self.current.store(Some(kept));
            return Some(delivery);
        }
        let (mut version, watermark) = (delivery.version.clone(), delivery.watermark);
        version.name = combining.served_name(version.name, &delivery.members);
        self.current.store(Some(Arc::new(Leased {
            model,
            verdicts: combining.verdicts().clone(),
            loaded: combining.loaded_only().map(Mutex::new),
            version,
            hospitals: hospitals_in(&delivery.members),
            lacks_members,
            lease: Arc::clone(&delivery.lease),
            source: Some(delivery),
        })));
        self.watermark.store(watermark, Ordering::SeqCst);
        None
    }
}
