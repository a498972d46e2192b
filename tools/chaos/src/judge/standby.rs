//! The promises about standby models.
//!
//! An answer with the warning is judged here, and must be of the standby that was installed at that
//! site. Any other answer is held to all the promises about the federation's model.

use std::collections::{HashMap, HashSet};

use super::history::History;
use super::{Promise, Verdict};
use crate::record::*;

pub(super) fn check(history: &History, verdict: &mut Verdict) {
    let (mut risks, mut traced) = (HashMap::new(), HashSet::new());
    let said_removed = first_said_removed(history);
    for &(site, span, exchange) in &history.calls {
        let example = || format!("site-{site}, {span:?}: {exchange:?}");
        let installed = history.standbys.get(&site);
        match exchange {
            Exchange::Standby(
                question,
                StandbyAnswer {
                    answer,
                    is_wholly_marked,
                },
            ) => {
                let kept = *is_wholly_marked && installed == Some(&answer.version);
                verdict.check(Promise::Standby, kept, example);
                let mut hours = answer.risks.iter().rev().enumerate();
                let is_one_function = hours.all(|(hours_ago, risk)| {
                    let first = risks.entry((answer.version, *question, hours_ago));
                    *first.or_insert(risk.to_bits()) == risk.to_bits() && (0.0..=1.0).contains(risk)
                });
                verdict.check(Promise::OneFunction, is_one_function, example);
                verdict.check(Promise::Recovers, !history.is_after_healing(span), example);
                if let Some(said) = said_removed.get(&site).filter(|said| said.1 < span.0) {
                    verdict.check(
                        Promise::InForce,
                        may_have_forgotten(history, site, *said, span),
                        example,
                    );
                }
            }
            Exchange::Predict(_, Reply::Ok(answer)) if !history.standbys.is_empty() => {
                let is_a_standbys = history
                    .standbys
                    .values()
                    .any(|version| *version == answer.version);
                verdict.check(Promise::Standby, !is_a_standbys, example);
            }
            Exchange::Predict(_, Reply::Refused(..)) if installed.is_some() => {
                let is_excused =
                    may_be_removed(history, site, span) || history.may_deny(site, span);
                verdict.check(Promise::Standby, is_excused, example);
            }
            Exchange::Version(name, Reply::Ok(version))
                if installed == Some(name) && version.standby.is_some() =>
            {
                traced.insert(site);
            }
            _ => {}
        }
    }
    for &site in history.standbys.keys().filter(|_| history.has_an_end()) {
        let kept = traced.contains(&site) || history.is_removed(site, NEVER);
        verdict.check(Promise::Traceable, kept, || {
            format!("site-{site} does not know its standby's version")
        });
    }
}

/// Whether an operator had begun to remove the site by the end of `span`.
fn may_be_removed(history: &History, site: Site, span: Span) -> bool {
    let mut changes = history.changes.iter();
    changes.any(|(change, after)| change.0 <= span.1 && after.sites.removed.contains(&site))
}

/// When each site's own status first said that it was removed. Until then it may not have heard.
fn first_said_removed(history: &History) -> HashMap<Site, Span> {
    let mut said = HashMap::<Site, Span>::new();
    for &(site, span, exchange) in &history.calls {
        if let Exchange::Status(Reply::Ok(status)) = exchange
            && status
                .trouble
                .as_ref()
                .is_some_and(|trouble| trouble.contains("was removed"))
            && said.get(&site).is_none_or(|first| span.1 < first.1)
        {
            said.insert(site, span);
        }
    }
    said
}

/// Whether the site lost its disk after it `said` so, and before it `answered`.
fn may_have_forgotten(history: &History, site: Site, said: Span, answered: Span) -> bool {
    history.outages.iter().any(|outage| {
        let is_between = outage.span.1 > said.0 && outage.span.0 < answered.1;
        outage.disk != Disk::Intact && outage.down.contains(&site) && is_between
    })
}
