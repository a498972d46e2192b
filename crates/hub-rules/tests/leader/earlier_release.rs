//! What the program at 9c4fe45 stored is read as it was meant.
//!
//! `earlier/` has a lone hub's entries and one site's receipts, one to a line, from a real federation
//! of two. It made two links, withdrew one, and took four requests, the last with its holder down.

use tamsin_protocol::*;
use tamsin_state::State;

const KEY: &str = "dfebe83f928eb7c0c671d3795fd1902c7d693858e37890661fa2c55e88a2e1fd";
/// That of the last head that the site saved.
const ROOT: &str = "544bf9f9e3e151514927ff4c9f5cc419ed1d824f7df223663fec3e44a12b236f";

fn lines(text: &str) -> impl Iterator<Item = Vec<u8>> {
    text.lines().map(|line| hex::decode(line).unwrap())
}

fn bytes<const N: usize>(text: &str) -> [u8; N] {
    hex::decode(text).unwrap().try_into().unwrap()
}

#[test]
fn its_entries_give_the_head_and_the_statuses_that_it_gave() {
    let entries = lines(include_str!("earlier/entries.hex"));
    let entries = Vec::from_iter(entries.map(|bytes| Entry::from_bytes(&bytes).unwrap()));
    let Event::Genesis(genesis) = &entries[0].events[0] else {
        panic!("a ledger begins with its genesis");
    };
    let mut state = State::new(genesis);
    entries.iter().for_each(|entry| state.apply(entry));
    assert_eq!(state.head().root.0, bytes(ROOT));

    let told = |id| {
        let status = state.status(Pseudonym(bytes(id))).unwrap();
        (status.stage, status.outcome, status.identifiers)
    };
    let complete = |finding, identifiers| (Stage::Complete, Some(finding), identifiers);
    let linked = told("e3d7caa4ccfb1793df860024526796ad");
    assert_eq!(linked, complete(Finding::Erased, 2));
    let unheld = told("c04e2ad581b2ac1a0f5346e169bbb7c5");
    assert_eq!(unheld, complete(Finding::NotFound, 1));
    let withdrawn = told("d19481685111c1e069b9ff7f45ecf35d");
    assert_eq!(withdrawn, complete(Finding::Erased, 1));
    let open = told("b751c4c6e824fefefe2b8cbd0811889b");
    assert_eq!(open, (Stage::Fenced, None, 1));
}

#[test]
fn its_receipts_are_still_those_that_its_hubs_would_issue() {
    let mut turns = Vec::new();
    for stored in lines(include_str!("earlier/receipts.hex")) {
        let receipt: Receipt = postcard::from_bytes(&stored).unwrap();
        let (_, sender): (Subject, KeyPrefix) = postcard::from_bytes(&stored).unwrap();
        let again = ReceiptKey(bytes(KEY)).issue(receipt.subject, Some(sender));
        assert_eq!(receipt, again);
        turns.push(receipt.turn());
    }
    let links = [Turn::Links, Turn::Links, Turn::Withdrawals];
    assert_eq!(turns, [&links[..], &[Turn::Requests; 11]].concat());
}
