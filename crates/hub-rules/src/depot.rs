//! The sealed members of the newest version. The leader fetches each from the hospital that made it,
//! and hands it to those that ask. No version waits for any of that.

use std::collections::BTreeMap;

use tamsin_protocol::{Digest, Fetch, Fetcher, Millis, Parcels, Piece, SiteId};

use super::relay::Relay;

/// One hospital's members.
#[derive(Default)]
struct Stock {
    /// The fingerprint of the cover that lists them.
    cover: Digest,
    held: Parcels,
    fetcher: Fetcher,
}

#[derive(Default)]
pub(super) struct Depot {
    stocks: BTreeMap<SiteId, Stock>,
}

impl Depot {
    /// Drops every member that `relay` does not list, since it may have seen an erased patient.
    pub(super) fn follow(&mut self, relay: &Relay) {
        let mut before = std::mem::take(&mut self.stocks);
        for (site, cover, fingerprint) in relay.covers() {
            let mut stock = before.remove(&site).unwrap_or_default();
            if std::mem::replace(&mut stock.cover, fingerprint) != fingerprint {
                let parcels = cover.parcels();
                let held = parcels.filter_map(|parcel| stock.held.remove_entry(&parcel));
                stock.held = held.collect();
                let is_missing = |parcel: &_| !stock.held.contains_key(parcel);
                stock.fetcher.want(cover.parcels().filter(is_missing));
            }
            self.stocks.insert(site, stock);
        }
        for (site, Stock { mut fetcher, .. }) in before {
            // The fetcher stays, because an answer may still be on its way.
            fetcher.want(std::iter::empty());
            self.stocks.entry(site).or_default().fetcher = fetcher;
        }
    }

    pub(super) fn begin_session(&mut self, site: SiteId) {
        if let Some(stock) = self.stocks.get_mut(&site) {
            stock.fetcher.begin_session();
        }
    }

    /// What to ask `site` for now, if anything.
    pub(super) fn next_fetch(&mut self, now: Millis, site: SiteId) -> Option<Fetch> {
        self.stocks.get_mut(&site)?.fetcher.next(now)
    }

    /// Takes the answer to that. Returns whether an honest site could have sent it.
    pub(super) fn receive(&mut self, now: Millis, site: SiteId, pieces: &[Piece]) -> bool {
        self.stocks.get_mut(&site).is_some_and(|stock| {
            let complete = stock.fetcher.receive(now, pieces);
            complete.map(|parcels| stock.held.extend(parcels)).is_ok()
        })
    }

    pub(super) fn answer(&self, fetch: &Fetch) -> Vec<Piece> {
        fetch.answer(|parcel| self.stocks.get(&parcel.site)?.held.get(parcel))
    }
}
