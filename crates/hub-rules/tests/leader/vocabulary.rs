//! When the ledger takes up new kinds of event.

use tamsin_protocol::*;

use crate::script::*;

const OLD: Vocabulary = Vocabulary::NEWEST;
const NEW: Vocabulary = Vocabulary(OLD.0 + 1);

#[test]
fn a_hub_names_each_later_vocabulary_as_it_takes_the_lead() {
    let mut entries = Script::founded(2).entries;
    for entry in &mut entries {
        (entry.events).retain(|event| !matches!(event, Event::Vocabulary(_)));
    }
    let script = Script::of(hub(1, 1, 2, false), &entries);
    let is_claim = |entry: &&Entry| matches!(entry.events.last(), Some(Event::Lead { .. }));
    let claim = script.entries.iter().rfind(is_claim).unwrap();
    let named = claim.events.iter().filter_map(|event| match event {
        Event::Vocabulary(vocabulary) => Some(*vocabulary),
        _ => None,
    });
    assert_eq!(
        Vec::from_iter(named),
        [Vocabulary::SECOND, Vocabulary::THIRD, Vocabulary::FOURTH]
    );
}

#[test]
fn a_hub_that_goes_back_to_an_older_release_is_told_to_upgrade() {
    let read = |vocabulary| {
        let (time_ms, events) = (0, vec![Event::Vocabulary(vocabulary)]);
        Entry::from_bytes(&Entry { time_ms, events }.to_bytes())
    };
    assert!(read(OLD).is_ok());
    let message = read(NEW).unwrap_err().to_string();
    assert!(message.ends_with("upgrade this hub"), "{message}");
}
