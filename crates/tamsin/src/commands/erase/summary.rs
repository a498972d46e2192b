//! `tamsin erase --summary` and `--follow`, which see a list only by its counts.

use std::collections::{BTreeMap, BTreeSet};
use std::time::{Duration, Instant};

use anyhow::{Context, Result};
use tamsin_client::shapes::{ErasureList, ListReach, State};
use tamsin_client::{Client, retry};

use super::{
    Args, PROGRESS_PERIOD, hospital_names, hospitals, not_there, require_match, require_no_doubt,
    wait_in_drafts, warn_of_not_found_count,
};
use crate::exit::Exit;
use crate::target::PATIENCE;
use crate::{progress, reach};

/// Follows the lists with these ids, which this site has taken earlier.
pub async fn follow_earlier(args: &Args) -> Result<()> {
    let site = args.target.named_site("that took the list")?;
    let mut lists = Vec::new();
    for id in &args.follow {
        lists.push(retry(PATIENCE, || site.erasure_list(id, State::Accepted)).await?);
    }
    follow(&site, lists, args).await
}

/// Waits for the `lists`, prints a line for each, and fails as the same erasures would one by one.
pub async fn follow(site: &Client, mut lists: Vec<ErasureList>, args: &Args) -> Result<()> {
    let watched = watch(site, &mut lists, args.wait, args.timeout).await;
    watched.context("all that were accepted go on")?;
    let names = hospital_names(site).await;
    if args.json {
        println!("{}", serde_json::json!({ "lists": lists }));
    } else {
        for list in &lists {
            println!("{}", line(list, &names));
        }
    }
    let sum = |count: &dyn Fn(&ErasureList) -> u64| lists.iter().map(count).sum::<u64>();
    let all =
        |texts: fn(&ErasureList) -> &[String]| BTreeSet::from_iter(lists.iter().flat_map(texts));
    let total = sum(&|list| list.total);
    warn_of_not_found_count(sum(&|list| list.not_found), total);
    let counts = Option::<Vec<_>>::from_iter(lists.iter().map(|list| list.reach.clone()));
    let found = counts.map(ListReach::sum);
    if let Some(found) = &found {
        eprintln!("{}", reach::summary(found, total, "ids"));
    }
    if let Some(list) = lists.iter().find(|list| list.not_requested > 0) {
        let remedy = match &list.draft {
            Some(draft) => format!("They wait as draft {draft}, for `tamsin drafts approve`"),
            None => "Send the list again".into(),
        };
        let (count, id) = (list.not_requested, &list.id);
        let trouble = format!("{count} of {id} were NOT requested. {remedy}");
        return Err(Exit::NeedsAttention(trouble).into());
    }
    wait_in_drafts(all(|list| &list.drafts))?;
    if !lists.iter().all(|list| list.has_reached(args.wait)) {
        let unfinished = match args.wait {
            State::Complete => sum(&|list| list.unfinished),
            _ => sum(&|list| list.addenda.accepted),
        };
        let count = total - sum(&|list| list.states.at_least(args.wait)) + unfinished;
        let awaited = hospitals(all(|list| &list.waiting_for), &names);
        return Err(not_there(count.min(total), args.wait, &awaited));
    }
    let mut in_doubt = all(|list| &list.unsure_sites);
    if sum(&|list| list.addenda.accepted + list.addenda.fenced) > 0 {
        in_doubt.extend(all(|list| &list.waiting_for));
    }
    require_no_doubt(in_doubt, &names)?;
    require_match(found.as_ref(), args)
}

/// Keeps the `lists` fresh until each has reached `wanted` or needs a person, or the time is up.
async fn watch(
    site: &Client,
    lists: &mut [ErasureList],
    wanted: State,
    timeout: Duration,
) -> Result<()> {
    let started = Instant::now();
    let time_left = || timeout.saturating_sub(started.elapsed());
    let bar = progress::bar("erasures", Some(lists.iter().map(|list| list.total).sum()));
    let mut earlier = 0;
    for list in lists {
        let id = &list.id.clone();
        let ask = |wait| retry(PATIENCE, move || site.erasure_list(id, wait));
        let is_over = |list: &ErasureList| {
            list.has_reached(wanted) || list.awaits_decision() || list.not_requested > 0
        };
        while !is_over(list) {
            // The site does not wait for addenda or linked identifiers, so it would reply at once.
            if list.state >= Some(wanted) {
                tokio::time::sleep(time_left().min(PROGRESS_PERIOD / 4)).await;
            }
            let waited = tokio::time::timeout(time_left().min(PROGRESS_PERIOD), ask(wanted)).await;
            *list = match waited {
                Ok(fresh) => fresh?,
                Err(_) => ask(State::Accepted).await?,
            };
            bar.set_position(earlier + list.states.at_least(wanted));
            if time_left().is_zero() {
                break;
            }
        }
        earlier += list.total;
    }
    bar.finish_and_clear();
    Ok(())
}

fn line(list: &ErasureList, names: &BTreeMap<String, String>) -> String {
    let state = (list.state).map_or("not requested".into(), |state| state.to_string());
    let mut line = format!(
        "{}  {state}  {} of {} erased",
        list.id, list.erased, list.total
    );
    for (count, words) in [
        (list.not_found, "NOT FOUND"),
        (list.states.fenced, "fenced"),
        (list.states.accepted, "accepted"),
        (list.not_requested, "NOT requested"),
        (list.with_drafts, "with a linked identifier in a draft"),
        (
            list.unfinished,
            "with an addendum or a linked identifier still open",
        ),
    ] {
        if count > 0 {
            line += &format!(", {count} {words}");
        }
    }
    if !list.waiting_for.is_empty() {
        line += &format!(", waiting for {}", hospitals(&list.waiting_for, names));
    }
    line
}
