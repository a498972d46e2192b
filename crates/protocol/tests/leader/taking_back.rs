//! A lost history comes back about once, however many members have it.

use tamsin_protocol::*;

use crate::copies::replies;
use crate::real_site::RealSite;
use crate::script::*;

const SITES: u16 = 6;

fn erased() -> Vec<Pseudonym> {
    Vec::from_iter((1..=100).map(|number| Pseudonym([number; 16])))
}

fn lost() -> Script {
    let mut lost = Script::founded(SITES);
    lost.call(SITES, Call::erase(erased()));
    lost.pass(1_000, &Vec::from_iter(1..=SITES));
    lost
}

fn halted(lost: &Script) -> Script {
    let mut script = Script::started(SITES, &[], true);
    (1..=SITES).for_each(|site| script.show(lost.memory(site)));
    script.pass(LEASE_MS + 500, &[]);
    assert!(script.hub.state().is_halted());
    script
}

fn recovering(script: &mut Script, lost: &Script, number: u16) -> RealSite {
    let mut site = RealSite::remembering(lost, number);
    site.rules.recover(Vec::new());
    site.connect(script);
    site
}

/// Returns how many copies the site sent before it vouched.
fn give_back(script: &mut Script, lost: &Script, number: u16) -> usize {
    let mut site = recovering(script, lost, number);
    while site.rules.is_recovering() {
        assert!(site.step(script), "stuck: {:?}", site.rules.trouble());
    }
    site.given
}

fn is_all_back(script: &Script) -> bool {
    erased().into_iter().all(|id| script.status(id).is_some())
}

fn offer_of(lost: &Script, site: u16) -> Call {
    Call::OfferCopies(lost.copies(site).iter().map(|copy| copy.name).collect())
}

#[test]
fn a_member_does_not_give_back_a_history_that_the_ledger_has_again() {
    let lost = lost();
    let mut script = halted(&lost);
    assert_eq!(give_back(&mut script, &lost, 1), lost.copies(1).len());
    assert!(is_all_back(&script));
    assert_eq!(lost.receipts(1), lost.receipts(2));
    assert_eq!(give_back(&mut script, &lost, 2), 0);
}

#[test]
fn members_that_recover_at_the_same_moment_give_the_history_back_twice_at_most() {
    let lost = lost();
    let mut script = halted(&lost);
    let mut sites = Vec::from_iter((1..=SITES).map(|site| recovering(&mut script, &lost, site)));
    while sites.iter().any(|site| site.rules.is_recovering()) {
        let busy = sites.iter_mut().map(|site| site.step(&mut script));
        assert!(busy.filter(|&was_busy| was_busy).count() > 0);
    }
    assert!(is_all_back(&script));
    let given: usize = sites.iter().map(|site| site.given).sum();
    assert!(given <= 2 * lost.copies(1).len(), "{given} copies");
}

#[test]
fn a_copy_that_only_the_last_member_has_is_asked_for() {
    let (mut lost, rare) = (lost(), Pseudonym([200; 16]));
    for link in [1, 3, 4, 5] {
        lost.hub.disconnect(link);
    }
    lost.call(SITES, Call::erase([rare]));
    let mut script = halted(&lost);
    give_back(&mut script, &lost, 1);
    assert_eq!(script.status(rare), None);
    let given = give_back(&mut script, &lost, 2);
    assert_eq!(given, lost.copies(2).len() - lost.copies(1).len());
    assert!(script.status(rare).is_some());
}

#[test]
fn a_member_that_offers_copies_and_sends_none_or_forged_ones_holds_up_nobody() {
    for sends_forgeries in [false, true] {
        let lost = lost();
        let mut script = halted(&lost);
        script.show(lost.memory(2));
        let reply = script.call(2, offer_of(&lost, 2));
        assert!(matches!(reply, Some(Reply::Wanted(names)) if !names.is_empty()));
        if sends_forgeries {
            let mut forged = lost.copies(2);
            let names = Vec::from_iter(forged.iter().map(|copy| copy.name));
            forged.reverse();
            (forged.iter_mut().zip(names)).for_each(|(copy, name)| copy.name = name);
            script.call(2, Call::RestoreCopies(forged));
        }
        assert_eq!(give_back(&mut script, &lost, 1), lost.copies(1).len());
        assert!(is_all_back(&script));
    }
}

#[test]
fn two_members_that_keep_offering_delay_a_third_for_two_seconds() {
    let lost = lost();
    let mut script = halted(&lost);
    (1..=3).for_each(|site| script.show(lost.memory(site)));
    (1..=2).for_each(|site| _ = script.call(site, offer_of(&lost, site)));
    assert_eq!(script.call(3, offer_of(&lost, 3)), None);
    for _ in 0..21 {
        script.pass(100, &[]);
        (1..=2).for_each(|site| _ = script.call(site, offer_of(&lost, site)));
    }
    let said = replies(&mut script, 3);
    assert!(matches!(&said[..], [Reply::Wanted(names)] if names.len() == lost.copies(3).len()));
}

/// `tamsin recover` gives up waiting after a while, and is then run again.
#[test]
fn an_operator_who_consents_again_does_not_make_a_site_begin_again() {
    let lost = lost();
    let mut script = halted(&lost);
    let mut site = recovering(&mut script, &lost, 1);
    while site.rules.is_recovering() {
        site.rules.recover(Vec::new());
        assert!(site.step(&mut script));
    }
    let awaited = |script: &Script| Vec::from_iter(script.hub.state().awaited().map(|it| it.0));
    assert_eq!(awaited(&script), [2, 3, 4, 5, 6]);

    site.rules.recover(vec![SiteId(6)]);
    while site.step(&mut script) {}
    assert_eq!(awaited(&script), [2, 3, 4, 5]);
    assert!(!site.rules.is_recovering());
}

#[test]
fn a_consent_that_comes_after_the_recovery_costs_no_welcome_and_is_not_kept_for_the_next_loss() {
    let mut script = Script::founded(2);
    let mut site = RealSite::remembering(&script, 1);
    site.connect(&mut script);
    let exchange = |site: &mut RealSite, script: &mut Script| {
        script.pass(250, &[]);
        site.rules.advance(script.now, &Empty);
        while site.step(script) {}
    };
    exchange(&mut site, &mut script);
    site.rules.purged(script.now, Vec::new());
    exchange(&mut site, &mut script);

    site.rules.recover(Vec::new());
    assert!(site.rules.is_connected() && site.rules.is_recovering());
    (0..2).for_each(|_| exchange(&mut site, &mut script));
    assert!(site.rules.is_connected() && !site.rules.is_recovering());
}
