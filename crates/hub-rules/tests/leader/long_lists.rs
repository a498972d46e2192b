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

#[test]
fn a_fence_that_the_completion_overtakes_is_reported_only_once_the_keepers_have_its_time() {
    overtake_the_last_fence_of(CALL_PATIENTS_MAX);
    // The leader seals the fences of two whole lists ahead of the keepers.
    overtake_the_last_fence_of(2 * CALL_PATIENTS_MAX + 15_000);
}

/// So many erasures may be complete before their last fences are sealed. The times of those then reach the
/// keepers only with the completions.
fn overtake_the_last_fence_of(count: usize) {
    let (mut script, sites, list) = (Script::founded(3), [1, 2, 3], patients(0..count));
    for some in list.chunks(CALL_PATIENTS_MAX) {
        let enrol = Call::Enrol {
            commitment: script.commitment(HOLDER, some),
            pseudonyms: some.to_vec(),
        };
        script.call(HOLDER, enrol);
    }
    script.offer(HOLDER, 0, "with the patients");
    script.pass(1_000, &sites);
    for some in list.chunks(CALL_PATIENTS_MAX) {
        script.call(BYSTANDER, Call::erase(some.to_vec()));
    }
    let (last, state) = (list[list.len() - 1], script.hub.state());
    script.offer(
        HOLDER,
        state.erasures().get(last).unwrap().accepted,
        "without",
    );
    script.pass(500, &sites);

    script.stalled.extend(sites);
    script.said.clear();
    sites.iter().for_each(|&site| script.cosign(site));
    let fenced_ms = script.status(last).unwrap().fenced_ms;
    assert!(fenced_ms.is_some());
    let answer = Answer::Erasures(script.hub.state().status_list(SiteId(BYSTANDER), &[last]));
    (script.hub).answer(script.now, BYSTANDER.into(), 0, Reply::Answer(answer));
    for some in list.rchunks(CALL_PATIENTS_MAX) {
        let purge = Attested {
            pseudonyms: some.to_vec(),
            work: Work::Listed(Vec::new()),
        };
        script.say(HOLDER, script.attestation(HOLDER, vec![purge]));
    }
    assert_eq!(script.status(last).unwrap().stage, Stage::Complete);

    // Slow keepers get one stretch in a page.
    let mut saved = Vec::new();
    while !(script.said.iter()).any(|(_, message)| matches!(message, ToSite::Reply(..))) {
        script.pass(300, &sites);
        for (site, message) in std::mem::take(&mut script.said) {
            if let ToSite::Page { page, .. } = message {
                saved.extend(page.copies);
                script.say(site, ToHub::Kept(Some(page.next)));
            }
        }
    }
    assert!(matches!(
        replies(&mut script, BYSTANDER)[..],
        [Reply::Answer(_)]
    ));
    let has_time = |receipt: Receipt| match receipt.subject {
        Subject::Account(account) if account.request.pseudonym == last => {
            let completion = account.ending.map(|(times, _)| times.fenced_ms);
            account.steps.fenced_ms.or(completion) == fenced_ms
        }
        _ => false,
    };
    let mut receipts = saved
        .iter()
        .flat_map(|copy| RECEIPT_KEY.unseal(copy).unwrap());
    assert!(
        receipts.any(has_time),
        "no keeper has the time of the fence"
    );
}
