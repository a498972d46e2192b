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

/// Judges a write by what is in it, and not by the leader's own count. Each request is one unit of work at least.
/// A step has one budget for long calls, one for those that hold up an erasure, and less for short ones.
pub(crate) fn check(env: &mut Env, write: &Write) {
    let Write::Append(_, entry) = write else {
        return;
    };
    let requests = entry.events.iter().flat_map(|event| match event {
        Event::Erase {
            requests,
            restored: false,
            ..
        } => &requests[..],
        _ => &[],
    });
    let count = requests.filter(|request| request.asked).count();
    if count > 3 * of(&env.scenario).step {
        (env.oracle.violation).get_or_insert(Violation::OverBudget(count));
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
