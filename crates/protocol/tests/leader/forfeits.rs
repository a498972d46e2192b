//! A removed hospital that holds a patient whom the ledger has lost.

use tamsin_protocol::holding::{Load, RowHash};
use tamsin_protocol::site::{Disk, Memory, Output, Settings, Site};
use tamsin_protocol::*;

use crate::script::*;

struct WithThePatient;

impl Disk for WithThePatient {
    fn holdings(&self) -> Vec<(Pseudonym, Holding)> {
        vec![(PATIENT, one_row())]
    }

    fn holding(&self, pseudonym: Pseudonym) -> Option<Holding> {
        (pseudonym == PATIENT).then(one_row)
    }
}

fn one_row() -> Holding {
    let after = &[RowHash {
        stay: 1,
        hour: 1,
        hash: 1,
    }];
    Load {
        run: 1,
        confirmed: None,
        last: None,
        before: &[],
        after,
        write_off: false,
    }
    .holding()
    .0
}

#[test]
fn it_saves_that_it_lacks_their_records_before_it_drops_them() {
    let mut script = Script::founded(2);
    script.decide(BYSTANDER, removal(HOLDER));
    script.said.clear();
    script.hello(HOLDER, 0, None);
    let settings = Settings {
        incarnation: script.memory(HOLDER).incarnation,
        origin: "test".into(),
        founding: script.hub.state().governance().replay(&[]).unwrap(),
        signer: Box::new(key(HOLDER)),
        identity: Box::new(key(HOLDER)),
        secret: [0; 32],
        lease_ms: LEASE_MS,
    };
    let mut site = Site::new(settings, Memory::default());
    site.greeted();
    for (_, message) in script.said.into_iter().filter(|&(to, _)| to == HOLDER) {
        if matches!(message, ToSite::Welcome(_)) {
            site.receive(0, message, &WithThePatient);
        }
    }
    let steps = site
        .take_outputs()
        .into_iter()
        .filter_map(|output| match output {
            Output::RememberLosses(losses) => Some(("lost", losses[0].0)),
            Output::Erase { pseudonyms, .. } => Some(("dropped", pseudonyms[0])),
            _ => None,
        });
    assert_eq!(
        Vec::from_iter(steps),
        [("lost", PATIENT), ("dropped", PATIENT)]
    );
    assert!(site.records_missing());
}
