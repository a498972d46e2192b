//! Takes one message: reads it, saves it, and only then acknowledges it.

use std::time::Instant;

use crate::board::shown;
use crate::census::Recorded;
use crate::event::now;
use crate::hl7::ack::{Outcome, acknowledge};
use crate::hl7::fault::{Code, Fault};
use crate::hl7::message::Reader;
use crate::hl7::syntax::{Segment, decode, header};
use crate::mllp::{Frame, MESSAGE_BYTES_MAX};
use crate::shapes::Trouble;
use crate::state::Ward;

const UNLISTED_CODES_MAX: usize = 100;
const CODE_BYTES_MAX: usize = 100;

/// Returns the acknowledgement. It waits for the disk.
pub fn answer(ward: &Ward, reader: &Reader, frame: &Frame) -> String {
    let text = decode(&frame.bytes);
    let outcome = match frame.is_whole {
        true => take(ward, reader, &text).unwrap_or_else(Outcome::Refused),
        false => Outcome::Refused(Fault::of_message(
            Code::DataType,
            format!("a message may have at most {} MiB", MESSAGE_BYTES_MAX >> 20),
        )),
    };
    let header = header(&text).unwrap_or(Segment::absent("MSH"));
    let fault = outcome.faults().first();
    ward.with(|state| {
        state.feed.messages += 1;
        match &outcome {
            Outcome::Saved(_) => {
                state.feed.last_saved_at = Some(shown(now()));
                state.watch.note(Trouble::CannotSave, false, now());
            }
            Outcome::Refused(fault) if fault.code == Code::Internal => {
                state.watch.note(Trouble::CannotSave, true, now());
            }
            _ => {}
        }
        if let Some(fault) = fault {
            state.feed.errors += 1;
            state.feed.last_error = Some(fault.to_string());
        }
    });
    if let Some(fault) = fault {
        tracing::warn!(%fault, "a message was answered with an error");
    }
    acknowledge(&header, &outcome)
}

fn take(ward: &Ward, reader: &Reader, text: &str) -> Result<Outcome, Fault> {
    let message = reader.read(text, now())?;
    if let Some(reason) = message.ignored {
        return Ok(Outcome::Ignored(reason));
    }
    let digest = message.events.last().map_or([0; 12], |event| event.digest);
    ward.with(|state| {
        state.watch.hear(Some(&message.sender), digest, now());
        let known = &mut state.feed.unlisted_codes;
        for code in message.unlisted {
            if known.len() < UNLISTED_CODES_MAX && code.len() <= CODE_BYTES_MAX {
                known.insert(code);
            }
        }
    });
    let (mut faults, mut has_saved) = (Vec::new(), false);
    for event in message.events {
        let has_value = event.readings.iter().any(|it| it.status.has_value());
        let recorded = ward.with(|state| {
            let recorded = state.census.record(event)?;
            if let Some(Recorded { key, .. }) = recorded {
                state.scores.note_change(key, Instant::now());
            }
            Ok::<_, Fault>(recorded)
        });
        match recorded {
            Ok(Some(Recorded {
                file, objection, ..
            })) => {
                ward.stay_changed.notify_one();
                file.sync()?;
                has_saved = true;
                faults.extend(objection.map(Fault::from));
                if has_value && objection.is_none() {
                    ward.with(|state| state.watch.hear(None, digest, now()));
                }
            }
            Ok(None) => {}
            Err(fault) if fault.code == Code::Internal => return Err(fault),
            Err(fault) => faults.push(fault),
        }
    }
    faults.extend(message.faults);
    if has_saved {
        return Ok(Outcome::Saved(faults));
    }
    let ignored =
        Outcome::Ignored("it concerns no stay in progress, and has no result that the model uses");
    faults.into_iter().next().map_or(Ok(ignored), Err)
}
