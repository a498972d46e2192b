//! The site's requests to the hubs' shelves.
//!
//! Each hub is asked for one *portion* at a time, and for the next once that has come. So a quick line
//! carries more than a slow one, and only a few megabytes are under way on any, however many sites ask.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;

use tamsin_protocol::sealing::Keyring;
use tamsin_protocol::{LogIndex, Millis, ShelvedCover, SiteId, ToHub, WantedCover, WantedCovers};

use super::ahead::Ahead;
use super::interface::Output;
use super::wants::{Delivery, Source, Want, Wants};

/// A hub from which nothing has arrived for this long is no longer waited for.
const SILENCE_MS: Millis = 500;
/// A portion that has taken twice as long as the last, and this much more, has probably lost a packet. TCP
/// needs at least 200 ms to mend that, so any hub that is free is asked for the same covers.
const HEDGE_MS: Millis = 60;
/// To 400 sites that are 40 ms away, this is twice what a gigabit line holds.
const PORTION_BYTES: usize = 24 << 10;
/// Covers are awaited for one part in so many of a lease, however they are arriving.
pub(super) const LEASE_DIVISOR: Millis = 4;
/// A hub that had no cover of a round is asked again this long after the last asking.
const POLL_MS: Millis = 30;
/// That grows to one part in so many of the round's age.
const POLL_DIVISOR: Millis = 8;

impl Source {
    /// The leader's line also carries the ledger, and all else that an erasure waits for.
    fn portion_bytes(self) -> usize {
        match self {
            Self::Follower(_) => PORTION_BYTES,
            Self::Leader => PORTION_BYTES / 2,
        }
    }

    fn send(self, message: ToHub) -> Output {
        match self {
            Self::Follower(hub) => Output::SendTo(hub, message),
            Self::Leader => Output::Send(message),
        }
    }
}

/// A request that a hub has yet to answer. It is asked nothing else till then.
struct Request {
    wanted: WantedCovers,
    sent_at: Millis,
    heard_at: Millis,
    /// When it has taken far longer than another hub did. Otherwise a slow line would cost more than a
    /// dead one.
    lags_at: Millis,
}

impl Request {
    fn is_overdue(&self, now: Millis) -> bool {
        now >= self.lags_at.min(self.heard_at + SILENCE_MS)
    }
}

/// The hubs to which the site is linked.
#[derive(Default)]
pub(super) struct Shelves {
    sources: BTreeMap<Source, Option<Request>>,
    /// When each was asked, if it then had nothing.
    empty_at: BTreeMap<Source, Millis>,
    /// How long the last answer took that brought covers.
    took_ms: Option<Millis>,
    /// The [keyring](ToHub::SpareKeys) that each was last sent on its present link.
    keys: BTreeMap<Source, Arc<Keyring>>,
    pub(super) ahead: Option<Ahead>,
}

impl Shelves {
    pub(super) fn link(&mut self, source: Source) {
        self.unlink(source);
        self.sources.insert(source, None);
    }

    /// Returns the keyring that the hub has been sent, if any.
    pub(super) fn unlink(&mut self, source: Source) -> Option<Arc<Keyring>> {
        self.sources.remove(&source);
        self.keys.remove(&source)
    }

    /// Sends `keyring` to the followers that lack it.
    pub(super) fn leave_keys(&mut self, keyring: &Arc<Keyring>, outputs: &mut Vec<Output>) {
        for &source in self.sources.keys().filter(|&&it| it != Source::Leader) {
            let before = self.keys.insert(source, Arc::clone(keyring));
            if before.is_none_or(|it| !Arc::ptr_eq(&it, keyring)) {
                outputs.push(source.send(ToHub::SpareKeys(Arc::clone(keyring))));
            }
        }
    }

    /// The session with the leader has ended, if there was one.
    pub(super) fn end_session(&mut self) {
        self.unlink(Source::Leader);
        self.ahead.iter_mut().for_each(Ahead::inherit);
    }

    /// Lets go of a round's covers, unless they are clean of all that the version at `log_index` is.
    pub(super) fn leave_round_for(&mut self, log_index: LogIndex) {
        self.ahead.take_if(|ahead| ahead.ends_with(log_index));
    }

    /// Lets go of a round's covers if they are old, or if the site has no lease.
    pub(super) fn expire_round(&mut self, now: Millis, lease_ms: Millis, is_leased: bool) {
        let is_old = |ahead: &Ahead| now >= ahead.began_at() + lease_ms / LEASE_DIVISOR;
        self.ahead.take_if(|ahead| !is_leased || is_old(ahead));
    }

    /// Asks for the covers of the round that have yet to come.
    pub(super) fn ask_ahead(&mut self, now: Millis, outputs: &mut Vec<Output>) {
        if let Some(ahead) = self.ahead.take() {
            let poll_ms = POLL_MS.max(now.saturating_sub(ahead.began_at()) / POLL_DIVISOR);
            self.empty_at
                .retain(|_, asked_at| now < *asked_at + poll_ms);
            let resting = Vec::from_iter(self.empty_at.keys().copied());
            self.ask(now, ahead.wants(), &resting, outputs);
            self.ahead = Some(ahead);
        }
    }

    pub(super) fn hear(&mut self, now: Millis, hub: u8) {
        if let Some(Some(request)) = self.sources.get_mut(&Source::Follower(hub)) {
            request.heard_at = now;
        }
    }

    /// Sends `message` to each hub.
    pub(super) fn tell_all(&self, message: &ToHub, outputs: &mut Vec<Output>) {
        outputs.extend((self.sources.keys()).map(|source| source.send(message.clone())));
    }

    /// The hubs that owe no answer, or may yet give it in time.
    fn live(&self, now: Millis) -> impl Iterator<Item = (Source, Option<&Request>)> {
        let sources = self.sources.iter().map(|(&it, asked)| (it, asked.as_ref()));
        sources.filter(move |(_, asked)| asked.is_none_or(|it| !it.is_overdue(now)))
    }

    /// Those of them whose portions are asked of no other hub.
    fn prompt(&self, now: Millis) -> impl Iterator<Item = (Source, Option<&Request>)> {
        let patience_ms = self.took_ms.map(|took_ms| 2 * took_ms + HEDGE_MS);
        let is_late = move |it: &Request| patience_ms.is_some_and(|ms| now >= it.sent_at + ms);
        self.live(now)
            .filter(move |(_, asked)| !asked.is_some_and(is_late))
    }

    /// Whether some hub may still hand over one of `wants`.
    pub(super) fn may_bring(&self, now: Millis, wants: &Wants) -> bool {
        let may_have = |source| wants.values().any(|it| !it.lacking_at.contains(&source));
        self.live(now).any(|(source, _)| may_have(source))
    }

    /// Asks each hub that owes no answer and is not `resting` for its share of the `wants` that no other is working on.
    pub(super) fn ask(
        &mut self,
        now: Millis,
        wants: &Wants,
        resting: &[Source],
        outputs: &mut Vec<Output>,
    ) {
        let is_follower = |source: &Source| *source != Source::Leader;
        let prompt = Vec::from_iter(self.prompt(now).map(|(source, _)| source));
        let followers = Vec::from_iter(prompt.iter().copied().filter(is_follower));
        // The leader's line is spared unless it saves a round trip, or only the leader has a cover.
        let is_long = wants.len() * ShelvedCover::USUAL_BYTES > followers.len() * PORTION_BYTES;
        let sharers = if is_long { &prompt } else { &followers };
        let shared_bytes: usize = sharers.iter().map(|it| it.portion_bytes()).sum();
        let requests = self.prompt(now).filter_map(|(_, asked)| asked);
        let mut asked =
            BTreeSet::from_iter(requests.flat_map(|it| it.wanted.covers.keys().copied()));
        for &source in &prompt {
            let place = self.sources.get_mut(&source).expect("it is linked");
            if place.is_some() || resting.contains(&source) {
                continue;
            }
            let enough_bytes = source.portion_bytes();
            let share = (wants.len() * enough_bytes).div_ceil(shared_bytes.max(1));
            let is_for_it = |(maker, want): &(&SiteId, &Want)| {
                let is_nowhere_else = || followers.iter().all(|it| want.lacking_at.contains(it));
                !asked.contains(maker)
                    && !want.lacking_at.contains(&source)
                    && (sharers.contains(&source) || is_nowhere_else())
            };
            // The hub has nearly every listed cover, so a longer request would be sent in vain.
            let listed_max = 2 * enough_bytes / ShelvedCover::USUAL_BYTES;
            let some = wants.iter().filter(is_for_it).take(share).enumerate();
            let some = some.take_while(|&(place, (_, want))| {
                place < listed_max || matches!(want.which, WantedCover::OfRound(_))
            });
            let covers = BTreeMap::from_iter(some.map(|(_, (&maker, want))| (maker, want.which)));
            if covers.is_empty() {
                continue;
            }
            asked.extend(covers.keys());
            let wanted = WantedCovers {
                covers,
                enough_bytes,
            };
            outputs.push(source.send(ToHub::Collect(wanted.clone())));
            *place = Some(Request {
                wanted,
                sent_at: now,
                heard_at: now,
                lags_at: Millis::MAX,
            });
        }
    }

    /// Takes an answer of the hub with this number, which leads unless it is linked as a follower.
    pub(super) fn receive(
        &mut self,
        now: Millis,
        hub: u8,
        answer: Vec<(SiteId, ShelvedCover)>,
    ) -> Option<Delivery> {
        let source = Some(Source::Follower(hub)).filter(|it| self.sources.contains_key(it));
        let source = source.unwrap_or(Source::Leader);
        let request = self.sources.get_mut(&source)?.take()?;
        let (wanted, mut covers, mut bytes) = (request.wanted.covers, Vec::new(), 0);
        for (maker, cover) in answer.into_iter().take(wanted.len()) {
            let digest = cover.digest();
            let is_wanted = |&which: &WantedCover| match which {
                WantedCover::Listed(listed) => listed == digest.into(),
                WantedCover::OfRound(_) => cover.fits(),
            };
            if wanted.get(&maker).is_some_and(is_wanted) {
                bytes += cover.bytes();
                covers.push((maker, digest, cover));
            }
        }
        (self.empty_at).extend(covers.is_empty().then_some((source, request.sent_at)));
        let took_ms = now.saturating_sub(request.sent_at);
        self.took_ms = (bytes > 0).then_some(took_ms).or(self.took_ms);
        let patience_ms = 2 * took_ms + SILENCE_MS;
        for other in self.sources.values_mut().flatten().filter(|_| bytes > 0) {
            other.lags_at = other.lags_at.min(other.sent_at + patience_ms);
        }
        let delivery = Delivery {
            source,
            wanted,
            covers,
            is_final: bytes < request.wanted.enough_bytes,
        };
        (self.ahead.iter_mut()).for_each(|ahead| ahead.receive(&delivery));
        Some(delivery)
    }
}
