//! The promises about which model serves, and which hospitals belong.

use std::collections::HashMap;

use super::history::History;
use super::{Promise, Verdict};
use crate::record::*;

pub(super) fn check(history: &History, verdict: &mut Verdict) {
    let mut slots = HashMap::new();
    for (.., exchange) in &history.calls {
        if let Exchange::Version(name, Reply::Ok(version)) = exchange {
            slots.insert(name, &version.sites);
        }
    }
    for &(site, span, exchange) in &history.calls {
        let Some(Arrangement { models, sites }) = history.arrangement(span) else {
            continue;
        };
        let is_removed = sites.removed.contains(&site);
        let kept = match exchange {
            Exchange::Models(Reply::Ok(told)) => told == models,
            Exchange::Sites(Reply::Ok(told)) => told == sites,
            Exchange::Predict(_, Reply::Ok(answer)) if !sites.removed.is_empty() => {
                let mut included = slots.get(&answer.version).into_iter().copied().flatten();
                !is_removed
                    && included.all(|slot| {
                        site_number(&slot.site).is_some_and(|it| sites.members.contains(&it))
                    })
            }
            Exchange::Load(_, reply) if is_removed => !matches!(reply, Reply::Ok(_)),
            Exchange::Erase(.., reply) if is_removed => !matches!(reply, Reply::Ok(_)),
            Exchange::Link(_, reply) | Exchange::Withdraw(_, reply) if is_removed => {
                !matches!(reply, Reply::Ok(()))
            }
            _ => continue,
        };
        verdict.check(Promise::InForce, kept, || {
            format!(
                "{models:?} and {sites:?} were in force, but at site-{site} in {span:?}: \
                 {exchange:?}"
            )
        });
    }
}
