//! Keeps a member's data from an upgrade of etcd that it might not survive.
//!
//! etcd 3.5 lists its members twice, and goes by the older list. 3.5.1 to 3.5.19 write a learner's
//! promotion only there, and every hub but the first joins as a learner. 3.6 goes by the newer list, so
//! it takes voters for learners, or fails to start. 3.5.26 mends the newer list whenever it starts.
//! See journal/decisions/etcd-and-a-learners-promotion.md.

use std::convert::Infallible;
use std::fs;

use tokio::time::sleep;

use super::process::Program;
use super::{ASK_LIMIT, Supervisor, WATCH_EVERY};
use crate::error::At;
use crate::etcd::wire::Status;
use crate::{Error, blocking};

/// Has the version of etcd that last ran on the folder that it is in.
const FILE: &str = "last-run-by";
const FIRST_MENDING_PATCH: u32 = 26;

impl Supervisor {
    /// Fails if the installed etcd is 3.6 or later, and the member's data is not ready for it.
    pub(super) async fn check_upgrade(&self) -> Result<(), Error> {
        let path = self.dir.join(FILE);
        let last = blocking(move || Ok(fs::read_to_string(path).unwrap_or_default())).await?;
        let patch = last.strip_prefix("3.5.").and_then(|it| it.parse().ok());
        // The program is asked again, since it may have been replaced while the hub ran.
        if patch.is_some_and(|patch: u32| patch < FIRST_MENDING_PATCH)
            && Program::find(&self.settings.program).await?.is_3_6_or_later
        {
            return Err(Error::Settings(format!(
                "etcd {last} last ran this hub's member, and etcd 3.6 or later could take its \
                 voters for learners. Run every hub once with etcd 3.5.{FIRST_MENDING_PATCH} or a \
                 later 3.5 first; see \"Upgrade etcd\" in docs/ledger.md"
            )));
        }
        Ok(())
    }

    /// Writes down the version of the running member, once that answers.
    pub(super) async fn note_version(&self) -> Infallible {
        loop {
            sleep(WATCH_EVERY).await;
            let Ok(status) = self.client.ask(self.own, Status {}, ASK_LIMIT).await else {
                continue;
            };
            let path = self.dir.join(FILE);
            let note = move || match fs::read_to_string(&path) {
                Ok(noted) if noted == status.version => Ok(()),
                _ => fs::write(&path, status.version).at(&path),
            };
            if blocking(note).await.is_ok() {
                return std::future::pending().await;
            }
        }
    }
}
