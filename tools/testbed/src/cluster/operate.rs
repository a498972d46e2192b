//! What an operator does at the command line.

use std::fs;

use anyhow::{Context, Result, ensure};
use tamsin_client::Client;
use tamsin_launcher::Ports;

use super::{Cluster, lock};

impl Cluster {
    /// Runs `tamsin` in the federation's folder with these words, and fails with what it said
    /// unless it succeeds.
    pub async fn operate(&self, words: &str) -> Result<()> {
        let mut command = tokio::process::Command::from(self.command());
        let output = command
            .args(words.split_whitespace())
            .current_dir(self.dir())
            .kill_on_drop(true)
            .output()
            .await?;
        ensure!(
            output.status.success(),
            "`tamsin {words}` said: {}",
            String::from_utf8_lossy(&output.stderr).trim()
        );
        Ok(())
    }

    /// Has a new hospital join on the invitation of `inviter`, and returns its admin's client. Its
    /// folder is put beside the founders', so it can be started and broken by name like them. It
    /// does not run yet.
    pub async fn admit(&self, inviter: &str) -> Result<Client> {
        let ports = Ports::claim(1)?;
        let port = ports.range.start;
        let home = format!("../newcomer-{port}");
        self.operate(&format!("invite {inviter} --output {home}.json"))
            .await?;
        self.operate(&format!(
            "join {home} --invitation {home}.json --port {port}"
        ))
        .await?;
        let home = self.dir().join(home);
        let client = Client::sites(&home)?
            .pop()
            .context("`tamsin join` made no site")?;
        fs::rename(home.join(client.name()), self.dir().join(client.name()))?;
        lock(&self.newcomers).push((client.name().into(), ports));
        Ok(client)
    }

    /// The names of the hospitals that were [admitted](Self::admit).
    pub fn newcomers(&self) -> Vec<String> {
        lock(&self.newcomers)
            .iter()
            .map(|(name, _)| name.clone())
            .collect()
    }
}
