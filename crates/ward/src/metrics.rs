//! What Prometheus is told. None of it names a patient or a bed.

use tamsin_api::serving::Scrape;

use crate::board::{Selection, board};
use crate::event::now;
use crate::shapes::Trouble;
use crate::state::State;

pub fn scrape(state: &State) -> Scrape {
    let board = board(state, &Selection::no_beds(), now());
    let keys = state.census.patients().keys();
    let erased = keys.filter(|&&key| !state.census.folder().is_on_disk(key));
    let mut scrape = Scrape::named("tamsin_ward");
    for (name, help, value) in [
        ("beds", "Stays in progress", board.total),
        ("beds_high", "Stays at or above the threshold", board.high),
        ("beds_unknown", "Stays without a risk", board.unknown),
        (
            "patients_in_memory",
            "Erased patients, who are kept off the disk",
            erased.count(),
        ),
        ("alarms", "Alarms that are raised", board.alarms.len()),
    ] {
        scrape.gauge(name, help, value as u64);
    }
    for code in Trouble::ALL {
        let is_raised = board.alarms.iter().any(|alarm| alarm.code == code);
        scrape.gauge(
            &format!("alarm_{code}"),
            "1 while this alarm is raised",
            is_raised,
        );
    }
    let saved_ms = board.feed.last_saved_at.map_or(0, |time| time.0);
    scrape.gauge(
        "last_message_timestamp_seconds",
        "When a message was last saved",
        saved_ms / 1000,
    );
    scrape.counter(
        "messages",
        "Messages that were answered",
        board.feed.messages,
    );
    scrape.counter(
        "message_errors",
        "Messages that were answered with an error",
        board.feed.errors,
    );
    scrape.counter("alerts", "Risks that have raised an alert", state.alerts);
    scrape
}
