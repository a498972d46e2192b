//! What a site says of itself. It needs no hub.

use std::collections::BTreeMap;
use std::sync::Arc;
use std::sync::atomic::Ordering;
use std::time::Duration;

use tamsin_learn::worth::Worth;
use tamsin_protocol::{Digest, HospitalName, Quota, SiteId};
use tamsin_site_rules::Trouble;
use tokio::sync::oneshot;
use tokio::time::{Instant, timeout_at};

use crate::input::Input;
use crate::view::View;
use crate::{Error, LeftOut, Site};

/// A site's state at one moment.
#[derive(Clone, Debug)]
pub struct Status {
    /// Why a prediction would be refused now, if it would.
    pub refusal: Option<Error>,
    /// The newest version that the site has, leased or not.
    pub version: Option<Digest>,
    /// Nothing is left to train, purge or publish, and that version has the site's latest
    /// contribution.
    pub is_at_rest: bool,
    /// The same, and all of that version's members have arrived.
    pub settled: bool,
    /// The number of the hub that the site is in session with, if any.
    pub leader: Option<u8>,
    /// Why it cannot reach each hub that it has not reached for some seconds.
    pub hubs_unreachable: BTreeMap<String, String>,
    /// Whether it lacks records that it once confirmed, or cannot tell.
    pub records_missing: bool,
    /// How many hubs are voting, as last heard.
    pub hubs_voting: u32,
    /// The length of a lease that the hospitals have agreed on.
    pub lease_ms: u64,
    /// What an operator should know about its dealings with the hubs.
    pub trouble: Option<Trouble>,
    /// The quotas that hold it back, as last heard.
    pub quotas_used_up: Vec<Quota>,
    /// Why it does not follow the layout in its settings file, if it does not.
    pub layout_trouble: Option<String>,
    /// The hospitals, itself included, of which it leaves members out.
    pub left_out: Vec<LeftOut>,
    /// What the members are worth to it, if the model has any.
    pub worth: Option<Worth>,
    /// Its records, checkpoints and training.
    pub engine: tamsin_unlearn::Status,
}

impl Site {
    /// How the site is doing.
    pub async fn status(&self) -> Result<Status, Error> {
        // The engine first: once it is idle, its last report is ahead of this question in the
        // queue.
        let engine = self.engine.status();
        let (serving, leader) = (Arc::clone(&self.serving), Arc::clone(&self.last_leader));
        let layout_trouble = self.layout_trouble.load().as_deref().cloned();
        let hubs_unreachable = self.unreachable.causes();
        self.with_view(move |view| {
            let installed = serving.installed();
            let is_at_rest = engine.idle && view.is_final;
            let lacks_members = installed.is_some_and(|installed| installed.lacks_members);
            Status {
                refusal: serving.predict(|_| ()).err(),
                version: installed.map(|installed| installed.name),
                is_at_rest,
                settled: is_at_rest && !lacks_members && view.has_all_members,
                leader: view.is_connected.then(|| leader.load(Ordering::Relaxed)),
                hubs_unreachable,
                records_missing: view.records_missing,
                hubs_voting: view.hubs_voting,
                lease_ms: view.lease_ms,
                trouble: view.trouble.clone(),
                quotas_used_up: view.quotas_used_up.clone(),
                layout_trouble,
                left_out: serving.left_out(),
                worth: serving.worth(),
                engine,
            }
        })
        .await
    }

    /// Has the driver run `read`, unless it is waiting for the disk and has left a view for that time.
    /// An operator needs the status most when the disk is slow.
    async fn with_view<T: Send + 'static>(
        &self,
        read: impl FnOnce(&View) -> T + Clone + Send + 'static,
    ) -> Result<T, Error> {
        let (read_there, serving) = (read.clone(), Arc::clone(&self.serving));
        let asked = self.with_rules(move |rules| read_there(&View::of(rules, &serving)));
        let mut left = self.view_while_saving.subscribe();
        // The driver cannot take its view back, and go on, while that is being read.
        let meanwhile = async {
            left.wait_for(Option::is_some)
                .await
                .ok()?
                .as_ref()
                .map(read)
        };
        tokio::select! {
            Some(answer) = meanwhile => Ok(answer),
            answer = asked => answer,
        }
    }

    /// How many hospitals belong to the federation.
    pub async fn hospitals(&self) -> Result<usize, Error> {
        self.with_rules(|rules| rules.membership().present().count())
            .await
    }

    /// Whether `site` was a member, and has been removed.
    pub async fn is_removed(&self, site: SiteId) -> Result<bool, Error> {
        self.with_rules(move |rules| rules.membership().is_removed(site))
            .await
    }

    /// What people call those hospitals that have a name.
    pub async fn names(&self) -> Result<BTreeMap<SiteId, HospitalName>, Error> {
        let mut names = self.config.trust.names.clone();
        self.with_view(move |view| {
            names.extend(view.names.clone());
            names
        })
        .await
    }

    /// The status once the site is at rest, or else when `patience` has run out.
    pub(crate) async fn status_once_at_rest(&self, patience: Duration) -> Result<Status, Error> {
        let deadline = Instant::now() + patience;
        loop {
            let status = self.status().await?;
            if status.is_at_rest || Instant::now() >= deadline {
                return Ok(status);
            }
            // The signal can come early, ahead of the engine's last report, so the status decides.
            let (signal, settled) = oneshot::channel();
            _ = self.inputs.send(Input::WhenSettled(signal));
            _ = timeout_at(deadline, settled).await;
        }
    }
}
