//! What a site makes of the leader's grants.

use tamsin_protocol::site::{Disk, Memory, Output, Settings, Site};
use tamsin_protocol::*;

use crate::script::*;

struct Empty;

impl Disk for Empty {
    fn holdings(&self) -> Vec<(Pseudonym, Holding)> {
        Vec::new()
    }

    fn holding(&self, _: Pseudonym) -> Option<Holding> {
        None
    }
}

fn welcomed_site() -> Site {
    let mut script = Script::founded(2);
    script.said.clear();
    script.hello(HOLDER, 0, None);
    let settings = Settings {
        incarnation: script.memory(HOLDER).incarnation,
        origin: "test".into(),
        signer: Box::new(key(HOLDER)),
        identity: Box::new(key(HOLDER)),
        founders: Vec::new(),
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
            site.caught_up();
        }
        site.advance(100, &Empty);
        let grant = ToSite::Grant {
            asked_at,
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
