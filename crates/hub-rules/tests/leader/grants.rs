//! What a site makes of the leader's grants.

use tamsin_protocol::*;
use tamsin_site_rules::{Memory, Output, Settings, Site};

use crate::real_site::RealSite;
use crate::script::*;

pub fn welcomed_site() -> Site {
    let mut script = Script::founded(2);
    script.said.clear();
    script.hello(HOLDER, 0, None);
    let settings = Settings {
        incarnation: script.memory(HOLDER).incarnation,
        origin: "test".into(),
        founding: script.hub.state().governance().clone(),
        signer: Box::new(key(HOLDER)),
        identity: Box::new(key(HOLDER)),
        secret: [0; 32],
        lease_ms: LEASE_MS,
    };
    let mut site = Site::new(settings, Memory::default());
    site.greeted();
    for (_, message) in script.said {
        if matches!(message, ToSite::Welcome(_)) {
            site.receive(0, message, &Empty);
        }
    }
    assert!(site.is_connected());
    site
}

/// A site asks only once it has purged whatever an old disk brought back.
#[test]
fn a_site_takes_no_lease_that_it_has_not_asked_for() {
    let takes_lease = |is_caught_up, asked_at| {
        let mut site = welcomed_site();
        if is_caught_up {
            site.purged(0, Vec::new());
        }
        site.advance(100, &Empty);
        let grant = ToSite::Grant {
            asked_at,
            lease_ms: LEASE_MS,
            watermark: 0,
            hubs_voting: 1,
        };
        site.receive(150, grant, &Empty);
        (site.take_outputs().iter()).any(|output| matches!(output, Output::Extend { .. }))
    };
    assert!(takes_lease(true, 100));
    assert!(!takes_lease(true, 101));
    assert!(!takes_lease(false, 100));
}

#[test]
fn a_site_takes_no_longer_lease_than_the_hub_gives_or_the_hospitals_have_approved() {
    let leased_until = |lease_ms| {
        let mut site = welcomed_site();
        site.purged(0, Vec::new());
        site.advance(0, &Empty);
        let grant = ToSite::Grant {
            asked_at: 0,
            lease_ms,
            watermark: 0,
            hubs_voting: 1,
        };
        site.receive(50, grant, &Empty);
        site.take_outputs().iter().find_map(|output| match output {
            Output::Extend { until, .. } => Some(*until),
            _ => None,
        })
    };
    assert_eq!(leased_until(1_000), Some(950));
    assert_eq!(leased_until(10 * LEASE_MS), leased_until(LEASE_MS));
}

#[test]
fn a_renewal_prolongs_a_running_lease_and_revives_none() {
    let renewed = |arrives_at, watermark| {
        let mut site = welcomed_site();
        site.purged(0, Vec::new());
        site.advance(100, &Empty);
        let grant = ToSite::Grant {
            asked_at: 100,
            lease_ms: LEASE_MS,
            watermark: 7,
            hubs_voting: 1,
        };
        site.receive(150, grant, &Empty);
        site.greeted();
        site.take_outputs();
        let asked_at = 1_000;
        site.receive(
            arrives_at,
            ToSite::Renewal {
                asked_at,
                lease_ms: LEASE_MS,
                watermark,
            },
            &Empty,
        );
        site.take_outputs().iter().find_map(|output| match output {
            Output::Extend { watermark, until } => Some((*watermark, *until > 100 + LEASE_MS)),
            _ => None,
        })
    };
    assert_eq!(renewed(1_050, 9), Some((9, true)));
    assert_eq!(
        renewed(1_050, 3),
        Some((7, true)),
        "a ledger that went back"
    );
    assert_eq!(renewed(100 + LEASE_MS, 9), None);
}

#[test]
fn a_cold_hub_renews_leases_while_it_waits_for_a_site_that_is_down() {
    let before = Script::new();
    let mut script = Script::started(2, &before.entries, false);
    script.show(before.memory(HOLDER));
    script.say(HOLDER, ToHub::Renew { asked_at: 5 });
    script.pass(300, &[]);
    let said = || script.said.iter().map(|(_, message)| message);
    assert!(said().any(|it| matches!(it, ToSite::Renewal { asked_at: 5, .. })));
    assert!(!said().any(|it| matches!(it, ToSite::Welcome(_))));
}

#[test]
fn a_version_that_the_lease_covers_is_installed_though_the_next_watermark_comes_with_it() {
    assert_is_installed_before(|head| head);
}

#[test]
fn a_site_signs_for_the_watermark_that_it_has_left_though_it_has_heard_of_the_next() {
    assert!(assert_is_installed_before(|head| head));
}

#[test]
fn a_version_that_the_lease_covers_is_installed_though_the_next_keys_come_with_it() {
    assert_is_installed_before(|_| ToSite::Keys(Vec::new()));
}

/// On a link that is a little behind, the first news of the next version follows the last version at
/// once. `news` makes that of the head with the next watermark. Returns whether the site has signed for
/// the first watermark, and for no later one.
fn assert_is_installed_before(news: impl Fn(ToSite) -> ToSite) -> bool {
    let mut script = Script::founded(2);
    let patients = [PATIENT, Pseudonym([8; 16])];
    for patient in patients {
        script.enrol(BYSTANDER, patient);
    }
    let mut site = RealSite::remembering(&script, HOLDER);
    site.connect(&mut script);
    while site.step(&mut script) {}
    site.rules.purged(script.now, Vec::new());
    site.rules.advance(10 * LEASE_MS, &Empty);

    let watermarks = patients.map(|patient| {
        script.say(HOLDER, ToHub::Call(0, Call::erase([patient])));
        script.pass(2_000, &[HOLDER]);
        script.hub.state().watermark()
    });
    assert!(watermarks[0] < watermarks[1]);
    // The second version is still on its way.
    let arrived = script.said.into_iter().take_while(|(_, message)| {
        !matches!(message, ToSite::Version { version, .. } if version.log_index >= watermarks[1])
    });
    for (to, message) in arrived {
        let message = match &message {
            ToSite::Head { head, .. } if head.head.watermark == watermarks[1] => news(message),
            _ => message,
        };
        // It is the script that has asked for the pages.
        if to == HOLDER && !matches!(message, ToSite::Page { .. }) {
            site.rules.receive(script.now, message, &Empty);
        }
    }
    site.rules.advance(10 * LEASE_MS, &Empty);

    let (mut installed, mut leased_from, mut signed) = (None, 0, None);
    for output in site.rules.take_outputs() {
        match output {
            Output::Install { version, .. } => installed = Some(version.log_index),
            Output::Send(ToHub::Cosign(cosigned)) => signed = Some(cosigned.head.watermark),
            Output::Extend { watermark, .. } => leased_from = watermark,
            _ => {}
        }
    }
    assert!(site.rules.is_connected() && leased_from == watermarks[0]);
    assert!(installed >= Some(leased_from), "the lease covers nothing");
    signed == Some(watermarks[0])
}
