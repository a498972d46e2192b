//! A lost history is taken back once, however many members give it.

use tamsin_protocol::*;

use crate::real_site::{RealSite, consent};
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
    consent(&mut site.rules, &[]);
    site.connect(script);
    site
}

fn give_back(script: &mut Script, lost: &Script, number: u16) {
    let mut site = recovering(script, lost, number);
    while site.rules.is_recovering() {
        assert!(site.step(script), "stuck: {:?}", site.rules.trouble());
    }
}

fn is_all_back(script: &Script) -> bool {
    erased().into_iter().all(|id| script.status(id).is_some())
}

#[test]
fn a_history_that_every_keeper_gives_back_is_written_once() {
    let lost = lost();
    let mut script = halted(&lost);
    (1..=SITES).for_each(|site| give_back(&mut script, &lost, site));
    assert!(is_all_back(&script));
    let events = script.entries.iter().flat_map(|entry| &entry.events);
    let written = events.map(|event| match event {
        Event::Erase { requests, .. } => requests.len(),
        _ => 0,
    });
    assert_eq!(written.sum::<usize>(), erased().len());
}

#[test]
fn only_keepers_give_the_history_back_when_all_members_recover_at_the_same_moment() {
    const MEMBERS: u16 = 12;
    let mut lost = Script::founded(MEMBERS);
    lost.call(MEMBERS, Call::erase(erased()));
    lost.pass(1_000, &Vec::from_iter(1..=MEMBERS));
    let mut script = Script::started(MEMBERS, &[], true);
    (1..=MEMBERS).for_each(|site| script.show(lost.memory(site)));
    script.pass(LEASE_MS + 500, &[]);

    let mut sites = Vec::from_iter((1..=MEMBERS).map(|site| recovering(&mut script, &lost, site)));
    while sites.iter().any(|site| site.rules.is_recovering()) {
        let busy = sites.iter_mut().map(|site| site.step(&mut script));
        assert!(busy.filter(|&was_busy| was_busy).count() > 0);
    }
    assert!(is_all_back(&script));
    let keepers = lost.hub.state().keepers();
    assert_eq!(keepers.len(), 7);
    let history = SealedCopies::bytes_of(&lost.copies(keepers[0].0));
    for (number, site) in (1..).zip(&sites) {
        let most = if keepers.contains(&SiteId(number)) {
            history
        } else {
            0
        };
        assert!(
            site.given <= most,
            "site-{number} gave {} bytes",
            site.given
        );
    }
}

#[test]
fn a_copy_that_only_the_last_member_has_is_taken() {
    let (mut lost, rare) = (lost(), Pseudonym([200; 16]));
    for link in [1, 3, 4, 5] {
        lost.hub.disconnect(link);
    }
    lost.call(SITES, Call::erase([rare]));
    let mut script = halted(&lost);
    give_back(&mut script, &lost, 1);
    assert_eq!(script.status(rare), None);
    give_back(&mut script, &lost, 2);
    assert!(script.status(rare).is_some());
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
