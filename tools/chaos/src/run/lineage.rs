//! Follows the versions that have answered predictions back to their checkpoints.

use std::collections::HashSet;

use futures_util::{StreamExt, stream};
use tamsin_protocol::Digest;

use super::clients::Clients;
use super::final_checks::insist;
use super::lock;
use crate::record::{Site, site_number};

/// Under load a call can take a second, and 40 hospitals make about 20 contributions in that time.
/// Tracing must be far faster, or it prolongs the run, which then has yet more to trace.
const AT_ONCE: usize = 256;

/// Remembers what it has put in the record, and asks only for the rest. Whatever a site refused or
/// did not answer is asked for again the next time.
#[derive(Default)]
pub(super) struct Tracer {
    versions: HashSet<Digest>,
    /// The contributions that those versions name, and those of them that their sites have shown.
    named: HashSet<(Site, Digest)>,
    shown: HashSet<(Site, Digest)>,
}

impl Tracer {
    pub(super) async fn catch_up(&mut self, clients: &Clients) {
        let (recorder, members) = (&clients.recorder, &clients.members());
        let untraced = &*lock(&recorder.versions) - &self.versions;
        let fetch =
            |(name, &site)| async move { (name, insist(|| recorder.version(site, name)).await) };
        let requests = untraced.into_iter().zip(members.iter().cycle());
        let mut replies = stream::iter(requests).map(fetch).buffer_unordered(AT_ONCE);
        while let Some((name, reply)) = replies.next().await {
            if let Some(version) = reply.flatten() {
                let slots = version.sites.iter();
                let named =
                    slots.filter_map(|slot| Some((site_number(&slot.site)?, slot.contribution)));
                self.named.extend(named);
                self.versions.insert(name);
            }
        }
        let fetch = |(site, name)| async move {
            let reply = insist(|| recorder.contribution(site, name)).await;
            reply.flatten().map(|()| (site, name))
        };
        let requests = &self.named - &self.shown;
        let mut replies = stream::iter(requests).map(fetch).buffer_unordered(AT_ONCE);
        while let Some(shown) = replies.next().await {
            self.shown.extend(shown);
        }
    }
}
