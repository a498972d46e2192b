//! A reviewed request that comes back from a lost ledger.

use tamsin_protocol::*;

use crate::drafts::{STRANGER, erase_reviewed};
use crate::links::*;
use crate::script::*;

#[test]
fn a_reviewed_request_that_only_one_holder_has_saved_erases_all_that_was_shown_and_no_more() {
    let mut lost = Script::founded(3);
    lost.enrol(1, PATIENT);
    lost.call(
        2,
        add(&[&[PATIENT, UNHELD], &[UNHELD, ALIAS], &[UNHELD, STRANGER]]),
    );
    let links = lost.copies(2);
    lost.call(2, erase_reviewed(PATIENT, &[UNHELD, ALIAS]));

    let mut script = Script::founded(3);
    script.call(2, Call::RestoreCopies(links));
    script.call(1, Call::RestoreRequests(lost.readable(1)));
    assert_eq!(script.status(PATIENT).unwrap().identifiers, 3);
    assert!(script.status(ALIAS).is_some() && script.status(STRANGER).is_none());
}
