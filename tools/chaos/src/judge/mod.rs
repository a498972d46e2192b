//! The promises, and whether a record keeps them. Pure: no clock, no I/O.
//!
//! A client knows only that something happened *between* its request and the reply. So every rule
//! orders two calls only if one's reply came before the other was sent, and a violation is never an
//! accident of timing.

mod arrangements;
mod cost;
mod erasures;
mod history;
mod knowledge;
mod links;
mod memories;
mod models;
mod people;
mod records;
mod standby;
#[cfg(test)]
mod tests;

use std::collections::BTreeMap;
use std::fmt;

use serde::Serialize;

use self::cost::Cost;
use self::history::History;
use self::memories::Recall;
use crate::record::{Damaged, Event};

const EXAMPLES_MAX: usize = 5;

/// What clients may rely on. `docs/guarantees.md` uses the same names.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, clap::ValueEnum)]
#[serde(rename_all = "kebab-case")]
pub enum Promise {
    /// An acknowledged request is known at every site from then on.
    Durable,
    /// An erasure's state never goes back, whichever site is asked.
    Forward,
    /// One patient has one id, and one id one patient.
    SameId,
    /// No prediction that starts after `fenced` owes anything to the patient.
    Fenced,
    /// No such prediction reveals the patient, where members tell whom they have seen.
    Forgotten,
    /// Those members do reveal the patients whom their hospital holds, wherever they serve.
    Remembered,
    /// The same records give the same checkpoint.
    Exact,
    /// At each site, one version is one function, bit for bit, and gives probabilities.
    OneFunction,
    /// Every version served can be traced to its checkpoints.
    Traceable,
    /// Nothing is purged or complete while a holder is down.
    NeverEarly,
    /// After `purged_at` or `complete`, no site holds the patient.
    Gone,
    /// `purged_at` is one time, and no later than `completed_at`.
    PurgedAt,
    /// An erased patient's records are never stored again.
    Suppressed,
    /// Confirmed records are kept, or the site says that they are missing.
    RecordsKept,
    /// A complete erasure has a valid certificate, which names exactly its holders.
    Certified,
    /// An erasure covers every id that was linked before it was asked for, all in one state.
    WholePerson,
    /// A link that races an erasure, or follows it, erases its other end too or is a visible draft.
    LateLink,
    /// No erasure crosses a link that was withdrawn, is a draft, or is not yet made.
    NobodyElse,
    /// A complete erasure says truly whether anyone held the person, and no other says.
    Outcome,
    /// The model and the membership are those last decided, and a removed hospital serves no
    /// client.
    InForce,
    /// A site with a sound standby model refuses no prediction. Each of the standby's answers says
    /// so, and no other site gives one.
    Standby,
    /// A node that will not run with a damaged file names the file.
    NamesDamage,
    /// A well-formed request succeeds, gets 503, or gets no reply.
    Documented,
    /// Once faults end, every erasure completes and every site serves.
    Recovers,
    /// The final model is that of a twin which never held the erased patients.
    Twin,
}

/// How one promise fared.
#[derive(Debug, Default, Serialize)]
pub struct Tally {
    /// How often the record put it to the test.
    pub checked: u64,
    /// How often it was broken.
    pub violations: u64,
    /// The first few.
    pub examples: Vec<String>,
}

/// What a record shows.
#[derive(Debug, Default, Serialize)]
pub struct Verdict {
    /// Requests sent.
    pub calls: usize,
    /// Patients whose erasure was asked for.
    pub erasures: usize,
    /// Faults that the record tells of.
    pub faults: usize,
    /// Every promise.
    pub promises: BTreeMap<Promise, Tally>,
    /// How often members knew held patients under load, if they tell.
    pub recall: Option<Recall>,
    /// What clients suffered, by kind of fault.
    pub costs: BTreeMap<String, Cost>,
}

impl Verdict {
    /// How many times a promise was broken.
    pub fn violations(&self) -> u64 {
        self.promises.values().map(|tally| tally.violations).sum()
    }

    fn check(&mut self, promise: Promise, kept: bool, example: impl FnOnce() -> String) {
        let tally = self.promises.entry(promise).or_default();
        tally.checked += 1;
        tally.violations += u64::from(!kept);
        if !kept && tally.examples.len() < EXAMPLES_MAX {
            tally.examples.push(example());
        }
    }
}

/// Judges a record against every promise.
pub fn judge(events: &[Event]) -> Verdict {
    let history = History::of(events);
    let promises = <Promise as clap::ValueEnum>::value_variants().iter();
    let mut verdict = Verdict {
        calls: history.calls.len(),
        erasures: history.asked.len(),
        faults: history.outages.len(),
        promises: promises
            .map(|&promise| (promise, Tally::default()))
            .collect(),
        recall: None,
        costs: cost::by_fault(&history),
    };
    for (site, span, exchange) in &history.calls {
        let undocumented = history::undocumented(exchange, history.may_deny(*site, *span));
        verdict.check(Promise::Documented, undocumented.is_none(), || {
            format!("site-{site}, {span:?}: {undocumented:?}")
        });
    }
    for Damaged {
        node,
        file,
        refusal,
        ..
    } in &history.damaged
    {
        let Some(said) = refusal else { continue };
        verdict.check(Promise::NamesDamage, said.contains(file), || {
            format!("{node}, of {file}: {said}")
        });
    }
    for what in &history.stuck {
        verdict.check(Promise::Recovers, false, || what.to_string());
    }
    arrangements::check(&history, &mut verdict);
    erasures::check(&history, &mut verdict);
    links::check(&history, &mut verdict);
    records::check(&history, &mut verdict);
    models::check(&history, &mut verdict);
    memories::check(&history, &mut verdict);
    standby::check(&history, &mut verdict);
    verdict
}

impl fmt::Display for Verdict {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        writeln!(
            f,
            "{} requests, {} erasures, {} faults\n",
            self.calls, self.erasures, self.faults
        )?;
        writeln!(f, "{:<14}{:>10}{:>12}", "promise", "checked", "violations")?;
        for (promise, tally) in &self.promises {
            let name = clap::ValueEnum::to_possible_value(promise).ok_or(fmt::Error)?;
            writeln!(
                f,
                "{:<14}{:>10}{:>12}",
                name.get_name(),
                tally.checked,
                tally.violations
            )?;
            tally
                .examples
                .iter()
                .try_for_each(|example| writeln!(f, "    {example}"))?;
        }
        if let Some(Recall { asked, revealed }) = self.recall {
            writeln!(
                f,
                "\nUnder load, members knew a held patient {revealed} times of {asked}."
            )?;
        }
        write!(f, "\n{:<22}{}", "fault", cost::HEADINGS)?;
        self.costs
            .iter()
            .try_for_each(|(kind, cost)| write!(f, "\n{kind:<22}{cost}"))
    }
}
