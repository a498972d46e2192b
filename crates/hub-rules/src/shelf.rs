//! The covers that sites have lately left with this hub, for other sites to collect.
//!
//! The shelf is no part of [`Hub`](crate::Hub), so it can answer while the hub applies a storm's entry. It
//! needs no trust either way: a site takes only the covers whose digests the leader has
//! [listed](crate::listing), and nobody can ask for a cover without its tag, unless its maker has marked it
//! for a [round](crate::round). The maker has heard of every removal before that round, so only members can open it.

use std::collections::{BTreeMap, VecDeque};

use tamsin_protocol::{
    CoverTag, LogIndex, Millis, ShelvedCover, SiteId, ToHub, ToSite, WantedCover,
};
use tamsin_state::State;

/// A version has one of a site's last few offers.
const COVERS_A_SITE_MAX: usize = 8;
/// A hub that is cut off hears of no erasure, so nothing stays for longer than this.
pub(super) const KEPT_MS: Millis = 10_000;

struct Shelved {
    tag: CoverTag,
    bytes: usize,
    cover: ShelvedCover,
    /// See [`ToHub::Offer`].
    applied: LogIndex,
    round: Option<LogIndex>,
    since: Millis,
}

impl Shelved {
    fn is(&self, wanted: WantedCover) -> bool {
        match wanted {
            WantedCover::Listed(tag) => self.tag == tag,
            WantedCover::OfRound(round) => self.round >= Some(round),
        }
    }
}

/// One hub's shelf.
#[derive(Default)]
pub struct Shelf {
    /// Oldest first.
    covers: BTreeMap<SiteId, VecDeque<Shelved>>,
    /// These hospitals are not even told who has made a cover.
    removed: Vec<SiteId>,
}

impl Shelf {
    /// Whether `message` is for the shelf, and not for the hub's other rules.
    pub fn takes(message: &ToHub) -> bool {
        matches!(message, ToHub::Shelve { .. } | ToHub::Collect(_))
    }

    /// Takes such a message from `site`, and returns the answer if it has one.
    pub fn receive(&mut self, now: Millis, site: SiteId, message: ToHub) -> Option<ToSite> {
        match message {
            ToHub::Shelve {
                applied,
                round,
                cover,
            } if cover.fits() => {
                let covers = self.covers.entry(site).or_default();
                if covers.len() == COVERS_A_SITE_MAX {
                    covers.pop_front();
                }
                covers.push_back(Shelved {
                    tag: cover.digest().into(),
                    bytes: cover.bytes(),
                    cover,
                    applied,
                    round,
                    since: now,
                });
                None
            }
            ToHub::Collect(_) if self.removed.contains(&site) => Some(ToSite::Covers(Vec::new())),
            ToHub::Collect(wanted) => {
                let find = |(maker, which)| {
                    let mut covers = self.covers.get(&maker)?.iter();
                    Some((maker, covers.rfind(|it| it.is(which))?))
                };
                let (mut found, mut bytes) = (Vec::new(), 0);
                for (maker, shelved) in wanted.covers.into_iter().filter_map(find) {
                    found.push((maker, shelved.cover.clone()));
                    bytes += shelved.bytes;
                    if bytes >= wanted.enough_bytes {
                        break;
                    }
                }
                Some(ToSite::Covers(found))
            }
            _ => None,
        }
    }

    /// Drops what no version can have any more, since it may have seen an erased patient. Call it
    /// several times a second.
    pub fn tidy(&mut self, now: Millis, state: &State) {
        let removed = state.members().filter(|(_, member)| member.removed);
        self.removed = removed.map(|(site, _)| site).collect();
        self.covers.retain(|&site, covers| {
            let member = state.member(site).filter(|member| !member.removed);
            covers.retain(|cover| {
                now < cover.since + KEPT_MS
                    && member.is_some_and(|member| cover.applied >= member.slot.clean_through)
            });
            !covers.is_empty()
        });
    }
}
