//! A long list goes in one call, and has more time on narrow links for as long as it gets on.

use tamsin_protocol::*;

use crate::copies::replies;
use crate::list_receipts::{connected, patients, submit};
use crate::script::*;

/// After how many whole seconds a site gives up a list that never arrives, if a quorum answers for `heard_ms`.
fn seconds_until_given_up(orders: usize, heard_ms: Millis) -> Millis {
    let mut script = Script::founded(2);
    let mut site = connected(&mut script, HOLDER);
    site.rules.purged(script.now, Vec::new());
    submit(&mut site, &script, &patients(0..orders));
    site.rules.take_outputs();
    let start = script.now;
    while site.outcomes.is_empty() {
        script.pass(50, &[]);
        site.rules.advance(script.now, &Empty);
        if script.now > start + heard_ms {
            script.hub.disconnect(HOLDER.into());
            script.said.clear();
        }
        while site.step(&mut script) {}
    }
    (script.now - start + 500) / 1_000
}

#[test]
fn a_site_waits_longer_for_a_long_list_only_while_a_quorum_answers() {
    assert_eq!(seconds_until_given_up(SHORT_LIST_ORDERS, 60_000), 8);
    assert_eq!(seconds_until_given_up(3 * SHORT_LIST_ORDERS, 60_000), 24);
    assert_eq!(seconds_until_given_up(3 * SHORT_LIST_ORDERS, 0), 8);
    assert_eq!(seconds_until_given_up(3 * SHORT_LIST_ORDERS, 6_000), 14);
}

/// The reply to a long list and how long that took, if each keeper saves a page every `page_ms`.
fn reply_with_slow_keepers(page_ms: Millis) -> (Reply, Millis) {
    let (mut script, sites) = (Script::founded(3), [1, 2, 3]);
    script.stalled.extend(sites);
    script.said.clear();
    let (start, mut saved) = (script.now, 0);
    script.call(HOLDER, Call::erase(patients(0..30_000)));
    loop {
        script.pass(500, &sites);
        if script
            .said
            .iter()
            .any(|(_, it)| matches!(it, ToSite::Reply(..)))
        {
            return (replies(&mut script, HOLDER).remove(0), script.now - start);
        } else if (script.now - start).is_multiple_of(page_ms) {
            let unsaved = script.said[saved..].to_vec();
            saved = script.said.len();
            for (site, message) in unsaved {
                if let ToSite::Page { page, .. } = message {
                    script.say(site, ToHub::Kept(Some(page.next)));
                }
            }
        }
    }
}

#[test]
fn a_leader_waits_longer_for_a_long_list_only_while_the_keepers_save_pages() {
    let (reply, took_ms) = reply_with_slow_keepers(2_000);
    assert!(matches!(reply, Reply::Accepted(_)) && took_ms > 6_000);
    assert_eq!(reply_with_slow_keepers(60_000), (Reply::Unkept, 5_000));
}
