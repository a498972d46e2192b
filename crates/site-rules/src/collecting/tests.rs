use tamsin_protocol::sealing::{Body, SealedContribution, SealedPart};
use tamsin_protocol::{Manifest, Presence, SiteId, ToHub};

use super::*;
use crate::wants::Source;

const LEASE_MS: Millis = 28_000;
const LEADER: u8 = 1;

type Answer = Vec<(SiteId, ShelvedCover)>;

fn cover(maker: SiteId) -> ShelvedCover {
    let base = SealedPart {
        name: Digest::default(),
        key: vec![0; SealedPart::KEY_BYTES],
        body: Body::Enclosed(format!("{:840}", maker.0).into()),
    };
    let contribution = SealedContribution {
        manifest: Manifest::default(),
        keyring: Default::default(),
        parts: vec![base],
        signature: [0; 64].into(),
    };
    ShelvedCover::of(&contribution.cover()).unwrap()
}

fn listing(hospitals: u16) -> VersionUpdate {
    let listed = |site| {
        let presence = Presence {
            site,
            shards_serving: 1,
            shards_total: 1,
            share_serving: Some(1.0),
        };
        SlotUpdate::Listed(presence, cover(site).digest().into())
    };
    let digests = Vec::from_iter((1..=hospitals).map(|site| cover(SiteId(site)).digest()));
    VersionUpdate {
        listed: ShelvedCover::digest_of_all(&digests),
        slots: (1..=hospitals).map(SiteId).map(listed).collect(),
        ..VersionUpdate::default()
    }
}

/// A site and three hubs, of which the first leads.
struct Trial {
    now: Millis,
    shelves: Shelves,
    /// How long each hub takes to answer.
    delays_ms: [Millis; 3],
    /// Whether the site hears the hubs while their answers are on their way.
    is_arriving: bool,
    has: fn(u8, SiteId) -> bool,
    answers: Vec<(Millis, u8, Answer)>,
    /// How many covers each hub has sent, and the most in one answer.
    sent: [usize; 3],
    portion: usize,
}

impl Trial {
    fn new(delays_ms: [Millis; 3]) -> Self {
        let mut shelves = Shelves::default();
        for source in [Source::Leader, Source::Follower(2), Source::Follower(3)] {
            shelves.link(source);
        }
        Self {
            now: 0,
            shelves,
            delays_ms,
            is_arriving: false,
            has: |_, _| true,
            answers: Vec::new(),
            sent: [0; 3],
            portion: 0,
        }
    }

    fn answer(&mut self, request: Output) {
        let (hub, wanted) = match request {
            Output::Send(ToHub::Collect(wanted)) => (LEADER, wanted),
            Output::SendTo(hub, ToHub::Collect(wanted)) => (hub, wanted),
            _ => panic!("the site asks for nothing else"),
        };
        let makers = wanted.covers.into_keys().filter(|&it| (self.has)(hub, it));
        let portion = wanted.enough_bytes.div_ceil(cover(SiteId(1)).bytes());
        let covers = Vec::from_iter(makers.map(|it| (it, cover(it))).take(portion));
        self.sent[usize::from(hub) - 1] += covers.len();
        self.portion = self.portion.max(covers.len());
        let due_at = self.now + self.delays_ms[usize::from(hub) - 1];
        self.answers.push((due_at, hub, covers));
    }

    /// Returns how long it took, and how many covers the site had if it gave the version up.
    fn collect(&mut self, hospitals: u16) -> (Millis, Option<usize>) {
        self.collect_for(listing(hospitals))
    }

    fn collect_for(&mut self, version: VersionUpdate) -> (Millis, Option<usize>) {
        let (mut collecting, began_at) = (Collecting::default(), self.now);
        collecting.begin(began_at, version, None);
        loop {
            let (now, mut outputs) = (self.now, Vec::new());
            for (_, hub, covers) in self.answers.extract_if(.., |(at, ..)| *at <= now) {
                collecting.receive(self.shelves.receive(now, hub, covers).unwrap());
            }
            if self.is_arriving {
                (2..=3).for_each(|hub| self.shelves.hear(now, hub));
            }
            match collecting.advance(now, LEASE_MS, &mut self.shelves, &mut outputs) {
                Some(Collected::Whole(_)) => return (now - began_at, None),
                Some(Collected::Missed(_, some)) => return (now - began_at, Some(some.len())),
                None => outputs.into_iter().for_each(|it| self.answer(it)),
            }
            self.now += 10;
        }
    }
}

#[test]
fn a_few_covers_come_from_the_followers_in_one_round_trip() {
    let mut trial = Trial::new([40; 3]);
    assert_eq!(trial.collect(40), (40, None));
    assert_eq!(trial.sent, [0, 20, 20]);
}

#[test]
fn many_covers_come_once_each_in_portions_and_a_fifth_of_them_from_the_leader() {
    let mut trial = Trial::new([40; 3]);
    assert_eq!(trial.collect(400), (280, None));
    assert_eq!(trial.sent.iter().sum::<usize>(), 400);
    assert!((60..=80).contains(&trial.sent[0]), "{:?}", trial.sent);
    assert_eq!(trial.portion, 25);
}

#[test]
fn a_cover_that_only_one_hub_has_is_found_and_one_that_none_has_costs_no_other() {
    let mut trial = Trial::new([40; 3]);
    trial.has = |hub, maker| maker.0 > 3 || maker.0 == u16::from(hub);
    assert_eq!(trial.collect(40).1, None);
    trial.has = |_, maker| maker.0 != 1;
    assert_eq!(trial.collect(400).1, Some(399));
}

#[test]
fn a_version_is_given_up_if_a_cover_only_has_the_tag_of_the_listed_one() {
    let mut digests = [1, 2].map(|site| cover(SiteId(site)).digest());
    digests[1].0[31] ^= 1;
    let version = VersionUpdate {
        listed: ShelvedCover::digest_of_all(&digests),
        ..listing(2)
    };
    assert_eq!(Trial::new([40; 3]).collect_for(version), (40, Some(2)));
}

#[test]
fn hubs_that_hang_cost_half_a_second_once() {
    let mut trial = Trial::new([40, 60_000, 60_000]);
    assert_eq!(trial.collect(4), (540, None));
    assert_eq!(trial.collect(4), (40, None));
}

#[test]
fn a_portion_that_takes_over_twice_as_long_as_another_is_asked_of_a_second_hub() {
    let mut trial = Trial::new([40, 40, 400]);
    assert_eq!(trial.collect(4), (2 * 40 + 60 + 40, None));
}

#[test]
fn a_slow_hub_that_alone_has_a_cover_gets_twice_as_long_as_another_took_and_half_a_second() {
    let mut trial = Trial::new([40, 200, 60_000]);
    trial.is_arriving = true;
    trial.has = |hub, maker| maker.0 < 4 || hub == 3;
    assert_eq!(trial.collect(4), (900, Some(3)));
}

#[test]
fn covers_that_keep_arriving_are_awaited_for_a_quarter_of_a_lease() {
    let mut trial = Trial::new([60_000; 3]);
    trial.is_arriving = true;
    assert_eq!(trial.collect(4), (7_000, Some(0)));
}
