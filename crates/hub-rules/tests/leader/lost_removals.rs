//! A recovery brings back a removal, and an older copy of the ledger would still count that hospital.

use tamsin_protocol::*;

use crate::copies::vouch;
use crate::script::*;

const SITES: u16 = 6;

/// The last hospital is removed while the `stalled` sites save nothing.
fn with_removal(stalled: &[u16]) -> Script {
    let mut script = Script::founded(SITES);
    script.stalled.extend(stalled);
    let (proposal, _) = script.propose(1, removal(SITES));
    (2..SITES).for_each(|site| _ = script.approve(site, proposal));
    assert!(!script.hub.state().belongs(SiteId(SITES)));
    script
}

/// Three of the five remaining hospitals recover the ledger from these entries.
fn recovered_by_three(entries: &[Entry], lost: &Script) -> Script {
    let mut script = Script::started(SITES, entries, true);
    (1..=3).for_each(|site| script.show(lost.memory(site)));
    script.pass(LEASE_MS + 500, &[]);
    for site in 1..=3 {
        script.show(lost.memory(site));
        script.call(site, Call::RestoreRequests(lost.receipts(site)));
        vouch(&mut script, site, &[4, 5]);
    }
    script.pass(LEASE_MS + 500, &[]);
    (1..=3).for_each(|site| script.hello(site, 0, None));
    script
}

fn confirms(script: &mut Script) -> bool {
    let reply = script.call(1, Call::erase([PATIENT]));
    matches!(reply, Some(Reply::Accepted(_)))
}

/// A survey of six may miss two of the three, and the third may have gone back unseen.
#[test]
fn a_removal_that_no_quorum_had_saved_lowers_no_quorum_of_the_recovered_ledger() {
    let lost = with_removal(&[2, 3, 4, 5, 6]);
    for entries in [&[][..], &lost.entries] {
        for fourth in [4, SITES] {
            let mut script = recovered_by_three(entries, &lost);
            // A ledger that lacks the removal waits for that hospital too, and half are then away.
            assert_eq!(script.hub.state().is_halted(), entries.is_empty());
            // The fourth ends any halt, and is gone again before it has saved anything.
            script.stalled.insert(fourth);
            script.show(lost.memory(fourth));
            vouch(&mut script, fourth, &[]);
            script.hub.disconnect(fourth.into());
            (1..=3).for_each(|site| script.hello(site, 0, None));
            assert!(!script.hub.state().is_halted());
            assert!(!confirms(&mut script));
            script.stalled.clear();
            script.hello(fourth, 0, None);
            assert!(confirms(&mut script));
        }
    }
}

#[test]
fn a_removal_that_a_quorum_had_saved_counts_in_every_later_recovery() {
    let mut first = recovered_by_three(&[], &with_removal(&[]));
    assert!(confirms(&mut first));
    assert!(confirms(&mut recovered_by_three(&[], &first)));
}

#[test]
fn a_receipt_for_a_removal_counts_although_the_keepers_were_named_before_it_came() {
    let lost = with_removal(&[2, 3, 4, 5, 6]);
    let mut script = recovered_by_three(&lost.entries, &lost);
    assert!(!script.hub.state().keepers().is_empty());
    assert!(!confirms(&mut script));
    // In another history, a quorum has saved the same removal.
    script.call(1, Call::RestoreRequests(with_removal(&[]).receipts(1)));
    assert!(confirms(&mut script));
}
