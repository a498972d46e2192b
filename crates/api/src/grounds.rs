//! Says in words why a link's draft waits.

use std::collections::HashMap;

use itertools::Itertools;
use tamsin_protocol::{Grounds, Pseudonym, Tag, Tie, WaitingLink};

use crate::app::App;
use crate::problem::Result;

/// What the ledger knows of some waiting links.
pub struct Reasons {
    grounds: HashMap<[Pseudonym; 2], Grounds>,
    systems: tamsin_site::Names,
}

fn pair(each: &WaitingLink) -> [Pseudonym; 2] {
    [each.erased, each.waiting().pseudonym]
}

impl Reasons {
    pub async fn of(app: &App, links: &[WaitingLink]) -> Result<Self> {
        let pairs = links.iter().map(pair).unique().collect_vec();
        let grounds = app.site.grounds(&pairs).await?;
        Ok(Self {
            grounds: pairs.into_iter().zip(grounds).collect(),
            systems: app.site.system_names(),
        })
    }

    /// Why the draft of these `links` waits.
    pub fn tell(&self, links: &[WaitingLink]) -> String {
        let name = |system| {
            self.systems
                .get(&system)
                .map_or("an unknown system", String::as_str)
        };
        let all = links
            .iter()
            .map(|each| in_words(self.grounds[&pair(each)], name));
        all.unique().join("; and ")
    }
}

fn in_words<'a>(grounds: Grounds, name: impl Fn(Tag) -> &'a str) -> String {
    let mut text = match grounds.tie {
        Tie::Link => "it was linked to the erased patient".into(),
        Tie::Merge => "its hospital has merged it with the erased patient's chart".into(),
        Tie::Number(system) => format!(
            "its chart has the erased patient's number in {}",
            name(system)
        ),
        Tie::FormerNumber(system) => format!(
            "its chart shared a number in {} with the erased patient, until a hospital took that number off a chart",
            name(system)
        ),
        Tie::OnChart(system) => format!(
            "it is a number in {} that is or was on the erased patient's chart, and may have been mistyped",
            name(system)
        ),
        Tie::Earlier => {
            "it waited for this erasure before an upgrade, and nobody has decided it".to_string()
        }
    };
    if grounds.came_late {
        text += ", which was said only after the request";
    }
    let traits = ["sex", "date of birth", "order of birth"]
        .into_iter()
        .zip(grounds.differences);
    let different = traits
        .filter_map(|(name, differs)| differs.then_some(name))
        .join(" and ");
    text += &match (different.is_empty(), grounds.agrees) {
        (false, _) => format!("; it DIFFERS from the patient's chart in {different}"),
        (true, true) => "; the dates of birth agree".into(),
        (true, false) => "; its date of birth cannot be compared with the patient's".into(),
    };
    if grounds.is_second_chart {
        text += "; its hospital has another such chart, and has not merged the two";
    }
    if grounds.is_contested {
        text += "; another chart with that number contradicts it";
    }
    text
}
