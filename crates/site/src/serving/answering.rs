//! Answers predictions from whichever version has a lease.

use std::sync::atomic::{AtomicU64, Ordering};

use arc_swap::ArcSwapOption;
use tamsin_learn::Model;
use tamsin_learn::worth::Worth;
use tamsin_node::lease_clock;
use tamsin_protocol::{Digest, LogIndex, Millis};
use tamsin_site_rules::{Handover, Site as Rules, Trouble};

use super::leased::{Lease, Leased, live};
use crate::combining::LeftOut;
use crate::error::Error;
use crate::extent::Extent;

/// A batch may hold up a fence until it has run for this long.
pub(super) const BRIEF_MS: Millis = 200;
/// After giving way for this long a batch runs for as long as its lease lasts, so that a stream of
/// erasures cannot starve it.
const PATIENCE_MS: Millis = 10_000;

/// Tells a batch whether an erasure is waiting for it to give up, or its lease has ended.
pub type MustGiveWay<'a> = &'a (dyn Fn() -> bool + Sync);

/// A prediction, with the version that made it.
#[derive(Clone, Debug)]
pub struct Served<T> {
    /// What the model said.
    pub value: T,
    /// The version's name.
    pub version: Digest,
    /// How much of that version the site serves.
    pub extent: Extent,
}

#[derive(Clone, Copy)]
pub(crate) struct Installed {
    pub(crate) log_index: LogIndex,
    pub(crate) name: Digest,
    pub(crate) leased: bool,
    pub(crate) lacks_members: bool,
    is_stopgap: bool,
}

impl Installed {
    /// Whether it is leased, and the rules have nothing left to purge or publish after it.
    pub(crate) fn is_final(&self, rules: &Rules) -> bool {
        self.leased && !self.is_stopgap && rules.settled_at() == Some(self.log_index)
    }
}

pub(crate) struct Serving {
    pub(super) current: ArcSwapOption<Leased>,
    pub(super) stopgap: ArcSwapOption<Leased>,
    /// The low watermark that came with `current`, stored after it.
    pub(super) watermark: AtomicU64,
    /// What the site's status names as its trouble, if anything.
    pub(crate) trouble: ArcSwapOption<Trouble>,
}

impl Serving {
    pub(crate) fn new() -> Self {
        Self {
            current: ArcSwapOption::empty(),
            stopgap: ArcSwapOption::empty(),
            watermark: AtomicU64::new(0),
            trouble: ArcSwapOption::empty(),
        }
    }

    pub(crate) fn predict<T>(&self, ask: impl Fn(&dyn Model) -> T) -> Result<Served<T>, Error> {
        self.answer(|model, _| ask(model))
    }

    pub(crate) fn predict_batch<T>(
        &self,
        ask: impl Fn(&dyn Model, MustGiveWay) -> Option<T>,
    ) -> Result<Served<T>, Error> {
        let began = lease_clock::now();
        loop {
            let served = self.answer(|model, lease| {
                let is_waited_for = || lease.log_index < self.watermark.load(Ordering::SeqCst);
                let (since, may_give_way) =
                    (lease_clock::now(), lease_clock::now() < began + PATIENCE_MS);
                ask(model, &|| {
                    let gives_way =
                        may_give_way && is_waited_for() && lease_clock::now() >= since + BRIEF_MS;
                    gives_way || !lease.is_live()
                })
            })?;
            if let Some(value) = served.value {
                return Ok(Served {
                    value,
                    version: served.version,
                    extent: served.extent,
                });
            }
        }
    }

    fn answer<T>(&self, ask: impl Fn(&dyn Model, &Lease) -> T) -> Result<Served<T>, Error> {
        // A long batch can outlast the lease of a version that was fenced meanwhile, so it gets a
        // second go.
        for _ in 0..2 {
            let Some(current) = live(&self.current).or_else(|| live(&self.stopgap)) else {
                break;
            };
            let (model, extent) = current.model.as_ref().map_err(Error::clone)?;
            // This is judged here and not when a version is installed, so that no fence waits for it.
            extent.require_members()?;
            let value = ask(&**model, &current.lease);
            // Checked again, because the process may have been paused past a fence meanwhile.
            if current.lease.is_live() {
                return Ok(Served {
                    value,
                    version: current.version.name,
                    extent: *extent,
                });
            }
        }
        let reason =
            "this site has no lease from the hubs, so it cannot know that its model is clean";
        Err(Error::unavailable(match &*self.trouble.load() {
            Some(trouble) => format!("{reason}: {trouble}"),
            None => reason.into(),
        }))
    }

    pub(crate) fn installed(&self) -> Option<Installed> {
        let stopgap = live(&self.stopgap).filter(|_| live(&self.current).is_none());
        let is_stopgap = stopgap.is_some();
        let current = stopgap.or_else(|| self.current.load_full())?;
        Some(Installed {
            is_stopgap,
            log_index: current.version.log_index,
            name: current.version.name,
            leased: current.lease.is_live(),
            lacks_members: current.lacks_members,
        })
    }

    /// What the members of the newest version are worth, if it has any.
    pub(crate) fn worth(&self) -> Option<Worth> {
        let current = self.current.load_full()?;
        let (_, extent) = current.model.as_ref().ok()?;
        Some(extent.shortfall?.worth)
    }

    /// Whether they are worth a handover.
    pub(crate) fn handover(&self) -> Handover {
        let current = self.current.load();
        let model = current.as_ref().and_then(|it| it.model.as_ref().ok());
        model.map_or(Handover::default(), |(_, extent)| extent.handover())
    }

    /// The hospitals whose members the newest version has, and this site does not serve.
    pub(crate) fn left_out(&self) -> Vec<LeftOut> {
        let current = self.current.load();
        current
            .as_ref()
            .map_or(Vec::new(), |leased| leased.verdicts.left_out())
    }
}
