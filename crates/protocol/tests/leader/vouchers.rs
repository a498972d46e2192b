//! Only a hub's voucher lets a site ask in another hospital's name, or with an earlier time.

use tamsin_protocol::*;

use crate::script::{BYSTANDER, HOLDER, PATIENT, Script};

const STRANGER: Pseudonym = Pseudonym([8; 16]);

#[test]
fn a_voucher_counts_only_for_the_erasures_that_it_was_issued_for() {
    let mut lost = Script::founded(3);
    lost.enrol(HOLDER, PATIENT);
    lost.call(BYSTANDER, Call::erase([PATIENT]));
    let voucher_for = |site| match lost.hub.vouchers(SiteId(site), &[vec![PATIENT]]) {
        Answer::Vouchers(mut vouchers) => vouchers.remove(0),
        other => panic!("{other:?}"),
    };
    assert_eq!(voucher_for(3), None);
    let accepted_ms = lost.status(PATIENT).unwrap().accepted_ms;
    for (patient, asked_at) in [(PATIENT, BYSTANDER), (STRANGER, HOLDER)] {
        let mut script = Script::founded(3);
        script.pass(2_000, &[1, 2, 3]);
        let vouched = (voucher_for(HOLDER).unwrap(), vec![patient]);
        script.call(
            HOLDER,
            Call::EraseAgain(vec![patient.into()], vec![vouched]),
        );
        let status = script.status(patient).unwrap();
        assert_eq!(status.asker.site, SiteId(asked_at));
        assert_eq!(status.accepted_ms == accepted_ms, patient == PATIENT);
    }
}
