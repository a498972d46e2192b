//! No step of a leader may be over its budget of work.

use tamsin_hub_rules::{Budget, Write};
use tamsin_protocol::{ErasureOrder, Event};
use tamsin_site_rules::ClientRequest;

use crate::env::Env;
use crate::oracle::Violation;
use crate::scenario::Scenario;

/// The budget of the scenario's hubs. A tight one makes a few patients a long list.
pub(crate) fn of(scenario: &Scenario) -> Budget {
    match scenario.tight {
        true => Budget {
            step: 4,
            short_call: 1,
        },
        false => Budget::DEFAULT,
    }
}

/// Judges a write by what is in it, and not by the leader's own count. Each patient that a call asks for, enrols or
/// confirms is one unit of work at least, and each that is attested half of one.
///
/// A step has one budget for attestations and long calls, one for calls that hold up an erasure, and less for short ones.
/// Lists are cut, but each of the first two may go to one load that is larger, and the last attestation may pass its budget.
pub(crate) fn check(env: &mut Env, write: &Write) {
    let Write::Append(_, entry) = write else {
        return;
    };
    let (mut requested, mut loads, mut attested) = (0, Vec::new(), Vec::new());
    for event in &entry.events {
        match event {
            Event::Erase {
                requests,
                restored: false,
                ..
            } => requested += requests.iter().filter(|request| request.asked).count(),
            Event::Enrol { pseudonyms, .. } | Event::Unenrol { pseudonyms, .. } => {
                loads.push(pseudonyms.len())
            }
            Event::Confirm { seals, .. } => loads.push(seals.len()),
            Event::Attest { attestation, .. } => attested.push(attestation.pseudonyms().count()),
            _ => {}
        }
    }
    loads.sort_unstable();
    let called = requested + loads.iter().rev().skip(2).sum::<usize>();
    let attested = attested.iter().rev().skip(1).sum::<usize>().div_ceil(2);
    let step = of(&env.scenario).step;
    if attested > step || attested + called > 3 * step {
        (env.oracle.violation).get_or_insert(Violation::OverBudget(attested + called));
    }
}

/// Leaves the `accepted` ones of these `orders`, and returns the request that a site makes for any others.
pub(crate) fn rest_of(
    env: &mut Env,
    orders: &mut Vec<ErasureOrder>,
    accepted: usize,
) -> Option<ClientRequest> {
    let rest = orders.split_off(accepted);
    env.counts.cut_lists += u64::from(!rest.is_empty());
    (!rest.is_empty()).then_some(ClientRequest::Erase(rest))
}
