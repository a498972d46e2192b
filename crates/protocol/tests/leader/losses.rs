//! A site saves a loss of records wherever it sees one, since the ledger may forget that it had them.

use tamsin_protocol::holding::{Load, RowHash};
use tamsin_protocol::site::{Disk, Memory, Output, Settings, Site};
use tamsin_protocol::*;

use crate::script::*;

const SECRET: [u8; 32] = [0; 32];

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

/// The holder, once it has been welcomed with this disk.
fn welcomed(script: &mut Script, disk: &dyn Disk, edit: impl Fn(&mut Welcome)) -> Site {
    script.said.clear();
    script.hello(HOLDER, 0, None);
    let settings = Settings {
        incarnation: script.memory(HOLDER).incarnation,
        origin: "test".into(),
        founding: script.hub.state().governance().replay(&[]).unwrap(),
        signer: Box::new(key(HOLDER)),
        identity: Box::new(key(HOLDER)),
        secret: SECRET,
        lease_ms: LEASE_MS,
    };
    let mut site = Site::new(settings, Memory::default());
    site.greeted();
    for (to, message) in script.said.drain(..) {
        if let (HOLDER, ToSite::Welcome(mut welcome)) = (to, message) {
            edit(&mut welcome);
            site.receive(0, ToSite::Welcome(welcome), disk);
        }
    }
    site
}

/// A ledger which says that the holder has the patient's row.
fn confirmed() -> Script {
    let mut script = Script::new();
    let seals = vec![(PATIENT, one_row().seal(&SECRET))];
    assert_eq!(script.call(HOLDER, Call::Confirm(seals)), Some(Reply::Done));
    script
}

fn saves_the_loss(site: &mut Site) -> bool {
    site.take_outputs().iter().any(|output| match output {
        Output::RememberLosses(losses) => losses.iter().any(|&(it, _)| it == PATIENT),
        _ => false,
    })
}

#[test]
fn a_removed_hospital_saves_a_loss_that_it_is_shown_in_a_halt() {
    let mut script = confirmed();
    script.decide(BYSTANDER, removal(HOLDER));
    let mut site = welcomed(&mut script, &Empty, |welcome| welcome.halted = true);
    assert!(site.is_connected() && saves_the_loss(&mut site));
}

#[test]
fn a_member_saves_a_loss_that_it_is_shown_in_a_recovery() {
    let mut site = welcomed(&mut confirmed(), &Empty, |welcome| welcome.halted = true);
    assert!(!site.is_connected() && saves_the_loss(&mut site));
}

#[test]
fn a_site_saves_a_loss_that_it_finds_with_no_hub_in_reach() {
    let mut site = welcomed(&mut confirmed(), &WithThePatient, |_| ());
    site.advance(0, &WithThePatient);
    assert!(!saves_the_loss(&mut site));
    site.disconnected();
    site.damaged(vec![PATIENT]);
    site.advance(0, &Empty);
    assert!(saves_the_loss(&mut site));
}

#[test]
fn a_removed_hospital_saves_that_it_lacks_a_stray_before_it_drops_them() {
    let mut script = Script::founded(2);
    script.decide(BYSTANDER, removal(HOLDER));
    let mut site = welcomed(&mut script, &WithThePatient, |_| ());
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
