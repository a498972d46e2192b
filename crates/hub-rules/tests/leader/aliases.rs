//! A stay waits for the same aliases after a recovery as before it.

use tamsin_protocol::*;

use crate::completions::{BOTH, recovered};
use crate::script::*;

fn order(stay: u128, aliases: &[u128]) -> ErasureOrder {
    let mut order = ErasureOrder::from(PATIENT.stay(stay));
    for &alias in aliases {
        order.add_alias(SiteId(HOLDER), alias);
    }
    order
}

/// Makes these calls, and requires that the stays 1, 2 and so on have so many `identifiers` in both histories.
#[track_caller]
fn check(calls: &[&[ErasureOrder]], identifiers: &[u32]) {
    let count = |script: &mut Script| {
        script.pass(LEASE_MS, &BOTH);
        let stays = (1..=identifiers.len()).map(|stay| PATIENT.stay(stay as u128));
        Vec::from_iter(stays.map(|stay| script.hub.state().status(stay).unwrap().identifiers))
    };
    let mut lost = Script::new();
    for orders in calls {
        let reply = lost.call(HOLDER, Call::Erase(orders.to_vec()));
        assert!(matches!(reply, Some(Reply::Accepted(_))));
    }
    assert_eq!(count(&mut lost), identifiers);
    let mut receipts = lost.receipts(HOLDER);
    for _ in 0..2 {
        let mut script = recovered(&lost, receipts.clone(), &[HOLDER]);
        assert_eq!(count(&mut script), identifiers);
        receipts.reverse();
    }
}

#[test]
fn two_stays_keep_the_alias_that_they_share() {
    check(&[&[order(1, &[10])], &[order(2, &[10])]], &[2, 2]);
    check(&[&[order(2, &[10]), order(1, &[10, 11])]], &[3, 2]);
    let shared = [order(1, &[10]), order(2, &[10])];
    check(&[&shared, &[order(3, &[11])]], &[2, 2, 2]);
}

#[test]
fn an_alias_that_a_later_request_names_changes_no_earlier_list() {
    check(&[&[order(1, &[])], &[order(1, &[2])]], &[1, 2]);
    check(&[&[order(1, &[10])], &[order(1, &[10, 2])]], &[2, 3]);
}
