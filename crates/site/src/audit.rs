//! A site's small part in its own audit: it passes on the hub's extract, and holds back loads
//! while the auditor reads its files.

use std::sync::Arc;
use std::time::Duration;

use tamsin_proof::audit::{Annex, Challenge, ExtractPart, SignedExtract, Statement};
use tamsin_protocol::{Digest, Wanted};
use tokio::sync::{Mutex, OwnedRwLockReadGuard, OwnedRwLockWriteGuard, RwLock};
use tokio::time::sleep;

use crate::work::spawn_blocking;
use crate::{Error, Site, Status};

/// How long the site is given to train and publish the loads that came before the pause.
const SETTLING: Duration = Duration::from_secs(2);
/// Loads go on after this long, whatever has become of the auditor.
const PAUSE_MAX: Duration = Duration::from_secs(10);

/// Lets an auditor make loads wait. Nothing here can hold up an erasure.
#[derive(Default)]
pub(crate) struct LoadGate {
    lock: Arc<RwLock<()>>,
    /// The hub keeps one extract for each site, so challenges are answered one at a time.
    turn: Mutex<()>,
    /// Kept between two challenges, under the nonce of the first.
    pause: Mutex<Option<(Digest, OwnedRwLockWriteGuard<()>)>>,
}

impl LoadGate {
    /// To be held while records are written.
    pub(crate) async fn enter(&self) -> OwnedRwLockReadGuard<()> {
        Arc::clone(&self.lock).read_owned().await
    }
}

impl Site {
    /// Answers an auditor, with no load under way and no superseded frame left. This ends any
    /// pause that an earlier challenge began.
    pub async fn statement(
        &self,
        Challenge { nonce, pause_loads }: Challenge,
    ) -> Result<Statement, Error> {
        if pause_loads {
            // The auditor is about to read the files, and could not tell rot from something hidden.
            let engine = Arc::clone(&self.engine);
            (spawn_blocking(move || engine.check_checkpoints()).await)
                .map_err(|_| Error::stopping())?;
        }
        let _turn = self.loads.turn.lock().await;
        let mut pause = self.loads.pause.lock().await;
        let closed = match pause.take() {
            Some((_, closed)) if !pause_loads => closed,
            earlier => {
                // The lock is fair, so the loads that have waited come before the next pause.
                drop(earlier);
                Arc::clone(&self.loads.lock).write_owned().await
            }
        };
        let engine = Arc::clone(&self.engine);
        spawn_blocking(move || engine.wipe_superseded())
            .await
            .map_err(|_| Error::stopping())??;
        // A removed hospital publishes nothing, and is at rest whenever its engine is.
        let is_removed = self.with_rules(|rules| rules.is_removed()).await?;
        let is_at_rest = |status: &Status| status.is_at_rest || is_removed && status.engine.idle;
        let patience = if pause_loads && !is_removed {
            SETTLING
        } else {
            Duration::ZERO
        };
        let before = self.status_once_at_rest(patience).await?;
        let first_part = self.proof(Wanted::Extract { nonce, part: 0 }).await?;
        let after = self.status().await?;
        let (layout, learner) = (after.engine.layout)
            .zip(after.engine.learner)
            .ok_or_else(|| Error::unavailable("this site has not begun to train"))?;
        if let Some(closed) = pause_loads.then_some(closed) {
            *pause = Some((nonce, closed));
            let gate = Arc::clone(&self.loads);
            tokio::spawn(async move {
                sleep(PAUSE_MAX).await;
                gate.pause
                    .lock()
                    .await
                    .take_if(|(begun_by, _)| *begun_by == nonce);
            });
        }
        // The later parts are of the same moment as the first, so no load need wait for them.
        drop(pause);
        let (extract, annex) = self.rest_of_extract(nonce, first_part).await?;
        Ok(Statement {
            extract,
            annex,
            layout,
            learner,
            settled: is_at_rest(&before) && is_at_rest(&after),
            lists_runs: true,
            readings: self.custody.names_of_readings(),
            has_waiting_layout: after.engine.has_waiting_layout,
        })
    }

    async fn rest_of_extract(
        &self,
        nonce: Digest,
        mut parts: ExtractPart,
    ) -> Result<(SignedExtract, Annex), Error> {
        let mut part = 0;
        loop {
            if let Some(whole) = parts.take_whole() {
                return Ok(whole);
            }
            part += 1;
            parts.extend(self.proof(Wanted::Extract { nonce, part }).await?);
        }
    }
}
