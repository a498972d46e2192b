//! The site's requests to the hubs' shelves.
//!
//! Each hub is asked for one *portion* at a time, and for the next once that has come. So a quick line
//! carries more than a slow one, and only a few megabytes are under way on any, however many sites ask.

use std::collections::{BTreeMap, BTreeSet};

use tamsin_protocol::{Digest, Millis, ShelvedCover, SiteId, ToHub, WantedCovers};

use super::interface::Output;

/// A hub from which nothing has arrived for this long is no longer waited for.
const SILENCE_MS: Millis = 500;
/// To 400 sites that are 40 ms away, this is twice what a gigabit line holds.
const PORTION_BYTES: usize = 24 << 10;

/// A hub with a shelf.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub(super) enum Source {
    Follower(u8),
    Leader,
}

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

/// A cover that the site lacks.
pub(super) struct Want {
    pub(super) digest: Digest,
    /// The hubs that have answered without it.
    pub(super) lacking_at: Vec<Source>,
}

/// By maker.
pub(super) type Wants = BTreeMap<SiteId, Want>;

/// What a hub has answered.
pub(super) struct Delivery {
    pub(super) source: Source,
    /// Those that it was asked for, each with its maker and its digest.
    pub(super) covers: Vec<(SiteId, Digest, ShelvedCover)>,
    /// Those that it was asked for and does not have.
    pub(super) lacks: BTreeMap<SiteId, Digest>,
}

/// The hubs to which the site is linked.
#[derive(Default)]
pub(super) struct Shelves {
    sources: BTreeMap<Source, Option<Request>>,
}

impl Shelves {
    pub(super) fn link(&mut self, source: Source) {
        self.sources.insert(source, None);
    }

    pub(super) fn unlink(&mut self, source: Source) {
        self.sources.remove(&source);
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

    /// Whether some hub may still hand over one of `wants`.
    pub(super) fn may_bring(&self, now: Millis, wants: &Wants) -> bool {
        let may_have = |source| wants.values().any(|it| !it.lacking_at.contains(&source));
        self.live(now).any(|(source, _)| may_have(source))
    }

    /// Asks each hub that owes no answer for its share of the `wants` that no other is working on.
    pub(super) fn ask(&mut self, now: Millis, wants: &Wants, outputs: &mut Vec<Output>) {
        let is_follower = |source: &Source| *source != Source::Leader;
        let live = Vec::from_iter(self.live(now).map(|(source, _)| source));
        let followers = Vec::from_iter(live.iter().copied().filter(is_follower));
        // The leader's line is spared unless it saves a round trip, or only the leader has a cover.
        let is_long = wants.len() * ShelvedCover::USUAL_BYTES > followers.len() * PORTION_BYTES;
        let sharers = if is_long { &live } else { &followers };
        let shared_bytes: usize = sharers.iter().map(|it| it.portion_bytes()).sum();
        let requests = self.live(now).filter_map(|(_, asked)| asked);
        let mut asked =
            BTreeSet::from_iter(requests.flat_map(|it| it.wanted.covers.keys().copied()));
        for &source in &live {
            let place = self.sources.get_mut(&source).expect("it is linked");
            if place.is_some() {
                continue;
            }
            let enough_bytes = source.portion_bytes();
            let share = (wants.len() * enough_bytes).div_ceil(shared_bytes);
            let is_for_it = |(maker, want): &(&SiteId, &Want)| {
                let is_nowhere_else = || followers.iter().all(|it| want.lacking_at.contains(it));
                !asked.contains(maker)
                    && !want.lacking_at.contains(&source)
                    && (sharers.contains(&source) || is_nowhere_else())
            };
            let some = wants.iter().filter(is_for_it);
            let some = some.take(share.min(2 * enough_bytes / ShelvedCover::USUAL_BYTES));
            let covers = BTreeMap::from_iter(some.map(|(&maker, want)| (maker, want.digest)));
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
        let (mut lacks, mut covers, mut bytes) = (request.wanted.covers, Vec::new(), 0);
        for (maker, cover) in answer {
            let digest = cover.digest();
            if lacks.get(&maker) == Some(&digest) {
                lacks.remove(&maker);
                bytes += cover.bytes();
                covers.push((maker, digest, cover));
            }
        }
        if bytes >= request.wanted.enough_bytes {
            // The hub has not looked for the rest.
            lacks.clear();
        }
        let patience_ms = 2 * now.saturating_sub(request.sent_at) + SILENCE_MS;
        for other in self.sources.values_mut().flatten().filter(|_| bytes > 0) {
            other.lags_at = other.lags_at.min(other.sent_at + patience_ms);
        }
        Some(Delivery {
            source,
            covers,
            lacks,
        })
    }
}
