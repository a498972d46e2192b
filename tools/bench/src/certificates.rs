//! Fetching and verifying a storm's certificates, with the commands that a privacy officer uses.

use std::time::Instant;
use std::{fmt, fs};

use anyhow::Result;
use serde::Serialize;
use tamsin_testbed::Cluster;

use super::census::Held;
use super::erasures::Timeline;

/// The names of more files than this might not fit on one command line.
const FILES_A_COMMAND: usize = 10_000;

#[derive(Serialize)]
pub(super) struct Certificates {
    fetch_s: f64,
    verify_s: f64,
    bytes: u64,
}

impl Certificates {
    /// Fails unless each of these complete erasures gets a certificate that `tamsin verify` accepts.
    pub(super) async fn measure(cluster: &Cluster, erased: &[(&Held, Timeline)]) -> Result<Self> {
        let dir = cluster.dir();
        let ids: Vec<_> = erased
            .iter()
            .map(|(patient, _)| patient.id.expose())
            .collect();
        fs::write(dir.join("erased.txt"), ids.join("\n"))?;
        let file = |(_, timeline): &(_, Timeline)| format!("certificates/{}.json", timeline.id);
        let files: Vec<_> = erased.iter().map(file).collect();

        let started = Instant::now();
        cluster
            .operate("erase site-1 --file erased.txt --yes --certificates certificates")
            .await?;
        let fetch_s = started.elapsed().as_secs_f64();

        let started = Instant::now();
        for some in files.chunks(FILES_A_COMMAND) {
            let words = format!("verify --trust trust.json {}", some.join(" "));
            // The error would repeat the whole command line.
            cluster
                .operate(&words)
                .await
                .map_err(|error| anyhow::anyhow!(error.to_string().replace(&words, "verify")))?;
        }
        let verify_s = started.elapsed().as_secs_f64();

        let mut bytes = 0;
        for file in &files {
            bytes += fs::metadata(dir.join(file))?.len();
        }
        fs::remove_dir_all(dir.join("certificates"))?;
        fs::remove_file(dir.join("erased.txt"))?;
        Ok(Self {
            fetch_s,
            verify_s,
            bytes,
        })
    }
}

impl fmt::Display for Certificates {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        let Self {
            fetch_s, verify_s, ..
        } = self;
        write!(
            f,
            "certificates fetched in {fetch_s:.1} s and verified in {verify_s:.1} s"
        )
    }
}
