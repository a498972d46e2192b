//! A clean stop, which gives up the lease so that no erasure waits for it, and a fresh start.

use std::os::unix::process::CommandExt;
use std::process::Command;
use std::time::Duration;

use tamsin_site_rules::Leaving;
use tokio::time::{sleep, timeout};

use crate::{Error, Site};

/// How long a stop waits for the last predictions and for a hub. It outlasts a change of leader that
/// is under way.
const STOP_LIMIT: Duration = Duration::from_millis(1_500);
const LOOK_EVERY: Duration = Duration::from_millis(2);

impl Site {
    /// Stops serving for good, and gives up the lease. The process should then end.
    pub async fn stop(&self) {
        match timeout(STOP_LIMIT, self.leave()).await {
            Ok(Ok(())) => tracing::info!("this site has given up its lease"),
            _ => tracing::info!(
                "no hub has confirmed that this site gave up its lease, so erasures may wait until \
                 the lease ends or the site is back"
            ),
        }
    }

    async fn leave(&self) -> Result<(), Error> {
        self.with_rules(|rules| rules.leave()).await?;
        self.until_leaving(Leaving::Ended).await?;
        if let Some(process_file) = self.process_file.clone() {
            let written = crate::work::spawn_blocking(move || process_file.note_own_end()).await;
            tracing::debug!(?written, "noted that this run has ended");
        }
        self.until_leaving(Leaving::Heard).await
    }

    async fn until_leaving(&self, step: Leaving) -> Result<(), Error> {
        while self.with_rules(|rules| rules.leaving()).await? < Some(step) {
            sleep(LOOK_EVERY).await;
        }
        Ok(())
    }
}

/// Replaces this process with a new one of the same command line. To the site's files that is a crash.
pub(crate) fn start_again() -> ! {
    tracing::error!(
        "another process has run as this site, so this one starts again and checks its disk; if the other \
         still runs, stop one of them for good"
    );
    // The second is for a program whose file has been replaced, as by an upgrade that is yet to begin.
    for program in std::env::current_exe()
        .into_iter()
        .chain(["/proc/self/exe".into()])
    {
        let mut line = std::env::args_os();
        let error = Command::new(program)
            .arg0(line.next().unwrap_or_default())
            .args(line)
            .exec();
        tracing::warn!(%error, "cannot start again");
    }
    std::process::exit(1)
}
