//! Honest work meets no quota, and a site that does meet one is told so.

use tamsin_protocol::Allowance;
use tamsin_protocol::*;

use crate::limits::pseudonyms;
use crate::links::change;
use crate::real_site::RealSite;
use crate::script::*;

const BOTH: [u16; 2] = [HOLDER, BYSTANDER];
const TIGHT: Allowance = Allowance {
    daily_bytes: 1 << 20,
    reserve_bytes: 1 << 20,
};

/// Like [`Script::new`], under this allowance.
fn allowing(allowance: Allowance) -> Script {
    restarted(allowance, &Script::new().entries)
}

fn restarted(allowance: Allowance, entries: &[Entry]) -> Script {
    let mut hub = hub_allowing(allowance, 1, 1, 2, false);
    hub.vouch(LogIndex::MAX);
    let mut script = Script::of(hub, entries);
    for site in BOTH {
        script.hello(site, 0, None);
    }
    for site in BOTH {
        script.offer(site, 0, "trained");
    }
    script.pass(1_000, &BOTH);
    script
}

fn is_taken(script: &mut Script, call: Call) -> bool {
    let reply = script.call(HOLDER, call);
    !matches!(reply, None | Some(Reply::Unavailable(_)))
}

/// Has the holder ask for erasures until not one more is taken.
fn flood(script: &mut Script) {
    let mut batch = 0;
    for count in [1_000, 30, 1] {
        while is_taken(script, Call::erase(pseudonyms(batch, count))) {
            batch += 1;
        }
    }
}

fn told(script: &Script, site: u16) -> Vec<&[Quota]> {
    let said = script.said.iter().filter_map(|said| match said {
        (to, ToSite::QuotasUsedUp(quotas)) if *to == site => Some(&quotas[..]),
        _ => None,
    });
    said.collect()
}

#[test]
fn a_new_leader_does_not_fill_the_reserve_again_but_an_operator_can_enlarge_it() {
    let with_reserve = |mebibytes: u64| Allowance {
        daily_bytes: 64 << 10,
        reserve_bytes: mebibytes << 20,
    };
    // No day's quota pays for one of these lists, and a mebibyte pays for six.
    let mut batches = 0..;
    let mut lists_taken = |script: &mut Script| {
        let lists = batches
            .by_ref()
            .map(|batch| Call::erase(pseudonyms(batch, 1_000)));
        lists
            .map(|list| is_taken(script, list))
            .take_while(|&taken| taken)
            .count()
    };
    let mut script = allowing(with_reserve(1));
    assert_eq!(lists_taken(&mut script), 6);
    let mut script = restarted(with_reserve(1), &script.entries);
    assert_eq!(lists_taken(&mut script), 0);
    assert!(is_taken(&mut script, Call::erase(pseudonyms(99, 1))));
    let mut script = restarted(with_reserve(2), &script.entries);
    assert!((6..=7).contains(&lists_taken(&mut script)));
}

#[test]
fn a_new_leader_does_not_fill_the_daily_quota_again_but_an_operator_can_enlarge_it() {
    let daily = |mebibytes: u64| Allowance {
        daily_bytes: mebibytes << 20,
        reserve_bytes: 0,
    };
    let mut batches = 0..;
    let mut lists_taken = |script: &mut Script| {
        let is_taken = |&batch: &_| is_taken(script, Call::erase(pseudonyms(batch, 1_000)));
        batches.by_ref().take_while(is_taken).count()
    };
    let mut script = allowing(daily(1));
    assert_eq!(lists_taken(&mut script), 6);
    for _ in 0..2 {
        script = restarted(daily(1), &script.entries);
        assert_eq!(lists_taken(&mut script), 0);
    }
    let mut script = restarted(daily(2), &script.entries);
    assert!((6..=7).contains(&lists_taken(&mut script)));
}

/// The allowance and the work are both a thousandth of the real ones.
#[test]
fn one_site_can_bring_a_nations_identifiers_and_requests_and_its_own_patients_in_one_day() {
    let mut script = allowing(Allowance {
        daily_bytes: Allowance::DEFAULT.daily_bytes / 1_000,
        reserve_bytes: Allowance::DEFAULT.reserve_bytes / 1_000,
    });
    // Real times take more bytes than those of a script.
    script.wall_ahead_ms = 1_800_000_000_000;
    let persons = Vec::from_iter((0..20_000).map(|person| pseudonyms(person, 3)));
    for persons in persons.chunks(1_000) {
        assert!(is_taken(&mut script, change(LinkAction::Add, persons)));
    }
    let patients = Vec::from_iter(persons[..2_500].iter().map(|person| person[0]));
    let seal = Holding::default().seal(&[0; 32]);
    let confirm = Call::Confirm(patients.iter().map(|&id| (id, seal)).collect());
    let enrol = Call::Enrol {
        commitment: script.commitment(HOLDER, &patients),
        pseudonyms: patients,
    };
    for call in [enrol, confirm] {
        assert!(is_taken(&mut script, call));
    }
    crate::budgets::erase_all(&mut script, HOLDER, persons[..4_000].iter().map(|it| it[1]));
    assert_eq!(script.hub.state().erasures().all().len(), 12_000);
    assert!(told(&script, HOLDER).is_empty());
}

#[test]
fn a_site_that_has_sent_all_the_requests_that_it_may_stays_in_the_model_and_goes_on_loading() {
    let mut script = allowing(TIGHT);
    flood(&mut script);
    assert!(script.hub.state().erasures().all().len() < (2 << 20) / 128);
    let erased_at = script.erase();
    script.offer(HOLDER, erased_at, "clean");
    script.attest(HOLDER);
    script.pass(4 * LEASE_MS, &BOTH);
    assert_eq!(script.stage(), Stage::Complete);
    assert!(script.is_included(HOLDER));
    assert_eq!(script.enrol(HOLDER, Pseudonym([9; 16])), Some(Reply::Done));
}

#[test]
fn a_site_knows_of_a_quota_that_holds_it_back_in_every_session_until_it_has_earned_enough() {
    let mut script = allowing(TIGHT);
    flood(&mut script);
    assert_eq!(told(&script, HOLDER), [[Quota::Erasures]]);
    assert!(told(&script, BYSTANDER).is_empty());

    let mut restarted = RealSite::remembering(&script, HOLDER);
    restarted.connect(&mut script);
    while restarted.step(&mut script) {}
    assert_eq!(restarted.rules.quotas_used_up(), [Quota::Erasures]);

    script.now += 25 * 3_600_000;
    script.pass(200, &[BYSTANDER]);
    while restarted.step(&mut script) {}
    assert_eq!(restarted.rules.quotas_used_up(), []);
}

#[test]
fn a_site_is_told_when_a_quota_keeps_its_offer_waiting() {
    let mut script = allowing(TIGHT);
    for round in 0..20 {
        script.offer_shards(HOLDER, 0, &round.to_string(), 1_000);
        script.pass(300, &BOTH);
    }
    assert_eq!(told(&script, HOLDER), [[Quota::Model]]);
}

#[test]
fn a_requests_mark_is_taken_although_earlier_marks_have_used_up_their_quota() {
    let mut script = allowing(TIGHT);
    let mark = || Call::MarkTrail(Default::default());
    for _ in 0..7_000 {
        assert!(is_taken(&mut script, mark()));
    }
    script.pass(1_000, &BOTH);
    assert_eq!(told(&script, HOLDER).last(), Some(&&[Quota::Upkeep][..]));
    assert!(is_taken(&mut script, Call::erase([PATIENT])));
    assert!(is_taken(&mut script, mark()));
}
