//! A recovery answers nothing while those whom it leaves out may have the only copy of a request.

use tamsin_protocol::*;
use tamsin_site_rules as site;

use crate::copies::vouch;
use crate::real_site::RealSite;
use crate::script::*;

/// Recovers an empty ledger without the last `away` sites, while the first `restored` have old disks.
fn recovering(lost: &Script, sites: u16, away: u16, restored: u16) -> Script {
    let mut script = Script::started(sites, &[], true);
    let (heard, left_out) = (1..=sites - away, Vec::from_iter(sites - away + 1..=sites));
    for site in heard.clone() {
        script.show(lost.memory(site));
    }
    script.pass(LEASE_MS + 500, &[]);
    for site in heard {
        script.call(site, Call::NoteUnknownLoss(site <= restored));
        vouch(&mut script, site, &left_out);
    }
    script.pass(2 * LEASE_MS, &[]);
    script
}

#[test]
fn a_halt_lasts_while_those_who_are_away_or_restored_could_be_a_quorum() {
    for (sites, away, restored, waits) in [
        (2, 1, 0, true),
        (2, 0, 2, false),
        (3, 1, 0, false),
        (3, 1, 1, true),
        (5, 2, 0, false),
        (5, 1, 2, true),
        (12, 3, 0, false),
        (12, 4, 0, true),
    ] {
        let script = recovering(&Script::founded(sites), sites, away, restored);
        let is_halted = script.hub.state().is_halted();
        assert_eq!(is_halted, waits, "{sites} {away} {restored}");
    }
}

#[test]
fn only_a_hospital_that_the_halt_needs_can_be_removed_during_it() {
    let mut script = recovering(&Script::founded(3), 3, 1, 1);
    assert!(
        script
            .said
            .contains(&(1, ToSite::Awaiting(vec![SiteId(3)])))
    );
    for change in [removal(2), training(1)] {
        let (_, reply) = script.propose(1, change);
        assert!(matches!(reply, Some(Reply::Unavailable(_))));
    }
    assert_eq!(script.decide(1, removal(3)), Some(Reply::Done));
    assert!(!script.hub.state().is_halted());
}

#[test]
fn a_site_lets_a_survey_halt_only_if_its_operator_has_left_out_all_who_are_awaited() {
    let awaited = [SiteId(3), SiteId(4)];
    for named in 0..=2 {
        let mut site = RealSite::remembering(&Script::founded(4), 1).rules;
        site.greeted();
        site.receive(0, ToSite::Awaiting(awaited.into()), &Empty);
        site.recover(awaited[..named].into());
        site.take_outputs();
        site.greeted();
        let consents = |output: &site::Output| matches!(output, site::Output::Send(ToHub::Hello(hello)) if hello.recovering);
        assert_eq!(site.take_outputs().iter().any(consents), named == 2);
    }
}
