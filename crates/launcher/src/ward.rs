//! A throwaway ward.

use std::fs::File;
use std::net::{Ipv4Addr, SocketAddr};

use anyhow::Result;
use tamsin_client::{Client, eventually};

use crate::process::Process;
use crate::{LocalFederation, PATIENCE, Ports};

/// The `tamsin ward` of a federation's first site. Among the processes it is named `ward`.
pub struct LocalWard {
    /// Where it takes HL7 messages.
    pub feed: SocketAddr,
    /// A client of its page's routes, with the site's admin token.
    pub page: Client,
    _ports: Ports,
}

impl LocalFederation {
    /// Starts the first site's ward on ports of its own, and waits until it answers.
    pub async fn start_ward(&self) -> Result<LocalWard> {
        let (ports, site) = (Ports::claim(2)?, self.dir.join("site-1"));
        let [feed, page] =
            [0, 1].map(|index| SocketAddr::from((Ipv4Addr::LOCALHOST, ports.range.start + index)));
        let log = File::options()
            .create(true)
            .append(true)
            .open(self.log_path("ward"))?;
        let mut command = self.command();
        command.arg("ward").arg(&site).arg("--time-zone=UTC");
        command.args([format!("--listen={feed}"), format!("--page={page}")]);
        let process = Process::spawn(command.stdout(log.try_clone()?).stderr(log))?;
        self.running().insert("ward".into(), process);
        let page = Client::new(&format!("https://{page}"), &self.dir.join("ca.pem"))?;
        let page = page.with_token_file(&site.join("admin.token"))?;
        let answers = || async { Ok(page.get_bytes("/healthz").await?) };
        self.watching(eventually("the ward to answer", PATIENCE, answers))
            .await?;
        Ok(LocalWard {
            feed,
            page,
            _ports: ports,
        })
    }
}
