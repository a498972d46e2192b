//! `tamsin status`.

use std::collections::BTreeMap;
use std::time::Duration;

use anyhow::Result;
use futures_util::future::join_all;
use serde_json::json;
use tamsin_client::shapes::{
    DEADLINE_MS, ErasurePage, Network, Outcome, Presence, RosterState, SiteOverview, Status,
    Timestamp, hospital_label,
};
use tamsin_client::{Client, Error};

use crate::exit::Exit;
use crate::target::Target;

const TIMEOUT: Duration = Duration::from_secs(5);
/// Longer than a site waits for the hubs, so that its own reason gets through.
const HUBS_TIMEOUT: Duration = Duration::from_secs(15);

/// An erasure that has been open this long needs a person, whatever the reason.
const AT_RISK_MS: u64 = DEADLINE_MS * 2 / 3;

/// Say whether anything is late, and why
///
/// Exits with 4 if an erasure is overdue, near its deadline or waiting for a hospital that is away,
/// if the ledger is unsure whom a hospital holds, or if a site that was asked is in trouble, leaves members out or has drafts that wait for approval.
#[derive(clap::Args)]
pub struct Args {
    #[command(flatten)]
    target: Target,
    /// Print the result as JSON
    #[arg(long)]
    json: bool,
}

#[tokio::main(flavor = "current_thread")]
pub async fn run(args: Args) -> Result<()> {
    let sites: Vec<_> = args
        .target
        .sites()?
        .iter()
        .map(|site| site.with_timeout(TIMEOUT))
        .collect();
    let (mut statuses, mut failures, mut informant) = (Vec::new(), Vec::new(), None::<&Client>);
    for (site, answer) in sites
        .iter()
        .zip(join_all(sites.iter().map(Client::status)).await)
    {
        match answer {
            Ok(status) => {
                if informant.is_none() || status.serving {
                    informant = Some(site);
                }
                statuses.push(status);
            }
            Err(error) => failures.push(error),
        }
    }
    let Some(informant) = informant else {
        return Err(failures.swap_remove(0).into());
    };
    let patient = informant.with_timeout(HUBS_TIMEOUT);
    let network = patient.get::<Network>("/v1/network").await;

    let blind = |error| vec![format!("Cannot tell whether any erasure is late: {error}")];
    let mut concerns = network.as_ref().map_or_else(blind, network_concerns);
    concerns.extend(statuses.iter().flat_map(site_concerns));
    concerns.extend(failures.iter().map(Error::to_string));
    let network = network.ok();
    let mut warnings = unreachable_hubs(&statuses);
    warnings.extend(network.as_ref().and_then(clock_warning));
    let not_found = match network {
        Some(_) => not_found(informant).await,
        None => None,
    };
    if args.json {
        println!(
            "{}",
            json!({ "concerns": concerns, "warnings": warnings, "network": network, "recently_not_found": not_found, "sites": statuses })
        );
    } else {
        print(&concerns, network.as_ref(), &statuses);
        for warning in &warnings {
            println!("\nWARNING: {warning}");
        }
        if let Some(count @ 1..) = not_found {
            println!(
                "\nNOT FOUND: {count} of the latest erasures removed nothing, because nobody held \
                 the identifier. `tamsin export --csv` lists them."
            );
        }
    }
    if concerns.is_empty() {
        Ok(())
    } else {
        Err(Exit::NeedsAttention("the federation needs attention".into()).into())
    }
}

/// How many of the last thousand erasures found nobody.
async fn not_found(site: &Client) -> Option<usize> {
    let page: ErasurePage = site.get("/v1/erasures?limit=1000").await.ok()?;
    let outcomes = page.erasures.iter().filter_map(|erasure| erasure.outcome);
    Some(outcomes.filter(|&one| one == Outcome::NotFound).count())
}

/// One line for each hub and cause, however many sites share it.
fn unreachable_hubs(statuses: &[Status]) -> Vec<String> {
    let mut sites = BTreeMap::<_, Vec<_>>::new();
    for status in statuses {
        for outage in &status.hubs_unreachable {
            sites.entry(outage).or_default().push(status.site.as_str());
        }
    }
    let line = |((hub, cause), sites): (_, Vec<_>)| {
        format!("{} cannot reach {hub} at {cause}.", sites.join(", "))
    };
    sites.into_iter().map(line).collect()
}

fn clock_warning(network: &Network) -> Option<String> {
    let (theirs, ours) = (network.as_of.0, Timestamp::now().0);
    let (gap_ms, way) = (
        theirs.abs_diff(ours),
        if theirs > ours { "ahead of" } else { "behind" },
    );
    (Duration::from_millis(gap_ms) > tamsin_site::CLOCK_GAP_MAX).then(|| {
        format!(
            "The leading hub's clock is {} {way} this machine's. Set whichever is wrong, since \
             deadlines and certificates go by the hub's.",
            span(gap_ms)
        )
    })
}

fn network_concerns(network: &Network) -> Vec<String> {
    let mut concerns = Vec::new();
    let age_ms = network
        .backlog
        .oldest_accepted_at
        .map_or(0, |oldest| network.as_of.0.saturating_sub(oldest.0));
    if network.backlog.overdue > 0 {
        let late = span(age_ms.saturating_sub(DEADLINE_MS));
        concerns.push(format!(
            "OVERDUE: {} past the deadline, the oldest by {late}.",
            erasures(network.backlog.overdue)
        ));
    } else if age_ms > AT_RISK_MS {
        concerns.push(format!(
            "The oldest open erasure has {} left.",
            span(DEADLINE_MS.saturating_sub(age_ms))
        ));
    }
    if let late @ 1.. = network.backlog.drafts_overdue {
        concerns.push(format!(
            "OVERDUE drafts of links in the whole network: {late}. `tamsin export` names their requests."
        ));
    }
    if network.backlog.addenda_open > 0 {
        concerns.push(format!(
            "Records of erased patients have turned up. Addenda that are open: {}, and overdue: {}.",
            network.backlog.addenda_open, network.backlog.addenda_overdue
        ));
    }
    for SiteOverview {
        site,
        name,
        state,
        silent_ms,
        erasures_owed,
        roster,
        over_quota,
        lagging,
        ..
    } in &network.sites
    {
        let label = hospital_label(site, name.as_ref());
        if *lagging {
            concerns.push(format!(
                "{label} is not keeping up, and may refuse predictions. Check its machine and its \
                 line to the hubs, including whether large packets get through."
            ));
        }
        if *over_quota {
            concerns.push(format!(
                "{label} has used up a quota of the ledger. Its own status says what that holds up."
            ));
        }
        if let Some(doubt) = roster_concern(*roster) {
            concerns.push(format!("No new erasure can complete: {label} {doubt}."));
            continue;
        }
        let why = match state {
            _ if *erasures_owed == 0 => continue,
            Presence::Away => {
                format!(
                    "has been silent for {}. If it is down, start it, and it catches up by itself. \
                     If it is running, its own status says what it needs, such as `tamsin recover`",
                    span(*silent_ms)
                )
            }
            Presence::Removed => "was removed. It must run once more, to purge and attest. If it is running, ask for its own status".into(),
            Presence::Online if age_ms > AT_RISK_MS => "is up. Ask for its own status".into(),
            Presence::Online => continue,
        };
        concerns.push(format!(
            "{} waiting for {label}, which {why}.",
            erasures(*erasures_owed)
        ));
    }
    concerns.extend(super::recover::with_old_hubs(&network.sites));
    let keepers = &network.keepers;
    if keepers.saving() < keepers.quorum {
        let failing = match keepers.failing.is_empty() {
            true => "more sites".into(),
            false => keepers.failing.join(", "),
        };
        concerns.push(format!(
            "No request or load is acknowledged: {} of the ledger's keepers must save each, and {} \
             can. Start {failing}, and check their disks.",
            keepers.quorum,
            keepers.saving()
        ));
    }
    if network.hubs_voting < network.hubs {
        concerns.push(format!(
            "Only {} of {} hubs are voting.",
            network.hubs_voting, network.hubs
        ));
    }
    concerns
}

fn roster_concern(roster: RosterState) -> Option<&'static str> {
    match roster {
        RosterState::Known => None,
        RosterState::Unconfirmed => Some(
            "has not been heard since the hubs started. Start it, or remove it if it is gone for \
             good",
        ),
        RosterState::Unknown => Some(
            "has not given back its roster. It must run, and if its status says so, its operator \
             must run `tamsin recover` there. If it never can, remove it and then run `tamsin recover \
             --write-off`",
        ),
    }
}

fn site_concerns(status: &Status) -> Vec<String> {
    let site = hospital_label(&status.site, status.name.as_ref());
    // A federation that has no records yet has nothing to serve, and that is no fault.
    let refusal = status
        .refusal
        .as_ref()
        .filter(|_| status.records > 0 || status.hubs_voting == 0);
    let consequence = match &status.standby {
        Some(standby) if standby.serving => "answers from its standby model",
        _ => "refuses predictions",
    };
    let concerns = [
        refusal.map(|reason| format!("{site} {consequence}: {reason}.")),
        status.trouble.as_ref().map(|trouble| format!("{site} is in trouble: {trouble}.")),
        (status.drafts > 0).then(|| {
            let count = match status.drafts_overdue {
                0 => status.drafts.to_string(),
                overdue => format!("{}, with {overdue} overdue", status.drafts),
            };
            format!("{site} has drafts that wait for approval ({count}); see `tamsin drafts list`.")
        }),
        (status.registry_departures > 0).then(|| {
            format!(
                "{site} has patients who have left a registry's list and wait for a decision ({}); see `tamsin registry list`.",
                status.registry_departures
            )
        }),
        (status.webhook_trouble.as_ref()).map(|why| format!("{site} cannot deliver its webhook: {why}.")),
        status.records_missing.then(|| {
            format!(
                "{site} lacks records that it once confirmed. Load them again; `tamsin missing` says whose."
            )
        }),
    ];
    let left_out = status.left_out.iter().map(|(owner, reason)| {
        let owner = hospital_label(owner, status.names.get(owner));
        format!("{site} leaves out members of {owner}: {reason}.")
    });
    let implausible = status.implausible_records.iter().flatten().map(|finding| {
        format!(
            "{site} holds implausible records: {}. Load corrected ones.",
            finding.detail
        )
    });
    concerns
        .into_iter()
        .flatten()
        .chain(implausible)
        .chain(left_out)
        .collect()
}

fn print(concerns: &[String], network: Option<&Network>, statuses: &[Status]) {
    println!(
        "{}",
        if concerns.is_empty() {
            "Nothing is late.".into()
        } else {
            concerns.join("\n")
        }
    );
    let Some(
        network @ Network {
            backlog,
            sites,
            hubs,
            hubs_voting,
            keepers,
            ..
        },
    ) = network
    else {
        return;
    };
    println!(
        "\nerasures  {} open, {} complete",
        backlog.open, backlog.complete
    );
    println!("hubs      {hubs_voting} of {hubs} voting");
    println!("lease     {}", super::lease::describe(network));
    let (saving, named) = (keepers.saving(), keepers.sites.len());
    println!(
        "keepers   {saving} of {named} saving: {}",
        keepers.sites.join(", ")
    );
    if let Some(version) = statuses.iter().find_map(|status| status.model_version) {
        println!("version   {version}");
    }
    if let Some(status) = statuses.iter().find(|status| !status.release.is_empty()) {
        println!("release   {}", status.release);
    }
    let worth = statuses.iter().find_map(|status| status.members_worth);
    match worth.map(|worth| (worth.measured, worth.at_most)) {
        Some((Some(points), at_most)) => println!(
            "members   add {points:.1} points of AUROC to the base, and {at_most:.1} at most"
        ),
        Some(_) => println!("members   have not been measured against a base"),
        None => {}
    }
    let with_standby = statuses.iter().filter(|status| status.standby.is_some());
    let with_standby = Vec::from_iter(with_standby.map(|status| status.site.as_str()));
    if !with_standby.is_empty() {
        println!("standby   installed at {}", with_standby.join(", "));
    }
    let labels: Vec<_> = (sites.iter())
        .map(|site| hospital_label(&site.site, site.name.as_ref()))
        .collect();
    let width = (labels.iter()).fold(10, |width, label| width.max(label.chars().count() + 2));
    println!(
        "\n{:<width$}{:<10}{:>12}{:>10}{:>15}",
        "SITE", "STATE", "PATIENTS", "IN MODEL", "ERASURES OWED"
    );
    for (
        label,
        SiteOverview {
            site,
            state,
            patients,
            share_serving,
            erasures_owed,
            lagging,
            ..
        },
    ) in labels.iter().zip(sites)
    {
        let own = statuses.iter().find(|status| status.site == *site);
        let state = match state {
            Presence::Online if *lagging => "lagging",
            Presence::Online if own.is_some_and(|status| !status.settled) => "busy",
            Presence::Online => "online",
            Presence::Away => "away",
            Presence::Removed => "removed",
        };
        let share = match patients {
            0 => "-".into(),
            _ => format!("{}%", (100.0 * share_serving).floor()),
        };
        println!("{label:<width$}{state:<10}{patients:>12}{share:>10}{erasures_owed:>15}");
    }
    print_sharing(statuses);
}

/// Neither of these is a fault, so they do not change the exit code.
fn print_sharing(statuses: &[Status]) {
    let sites = |which: fn(&&Status) -> bool| {
        let label = |status: &Status| hospital_label(&status.site, status.name.as_ref());
        let labels: Vec<_> = statuses.iter().filter(which).map(label).collect();
        (!labels.is_empty()).then(|| labels.join(", "))
    };
    if let Some(sites) = sites(|status| status.too_small_to_hide) {
        println!("\nToo small to hide a patient from the other hospitals: {sites}.");
        println!("With `contribute = false` in site.toml, a site shares nothing and still serves.");
    }
    if let Some(sites) = sites(|status| !status.contributing) {
        println!("\nServing without contributing: {sites}.");
    }
}

fn erasures(count: u64) -> String {
    if count == 1 {
        "1 erasure is".into()
    } else {
        format!("{count} erasures are")
    }
}

/// To the second when short, and to the minute when long.
fn span(ms: u64) -> String {
    let step_ms = if ms < 600_000 { 1000 } else { 60_000 };
    humantime::format_duration(Duration::from_millis(ms - ms % step_ms)).to_string()
}

#[cfg(test)]
mod tests {
    use tamsin_client::shapes::{Backlog, ShardCounts};

    use super::*;

    #[test]
    fn lateness_comes_first_and_names_its_cause() {
        const HOUR_MS: u64 = 3_600_000;
        let concerns = |hours: u64, state| {
            let (overdue, oldest_accepted_at) =
                (if hours > 72 { 2 } else { 0 }, Some(Timestamp(0)));
            let backlog = Backlog {
                drafts_overdue: 0,
                open: 2,
                overdue,
                blocked: 0,
                addenda_open: 0,
                addenda_overdue: 0,
                complete: 0,
                oldest_accepted_at,
            };
            let shards = ShardCounts {
                serving: 0,
                rolled_back: 0,
                withdrawn: 0,
            };
            let (site, silent_ms) = ("site-3".into(), 5 * HOUR_MS);
            let sites = vec![SiteOverview {
                site,
                name: Some("St Mary's".into()),
                state,
                silent_ms,
                enrolled: 0,
                patients: 0,
                share_serving: 0.0,
                shards,
                erasures_owed: 2,
                roster: RosterState::Known,
                over_quota: false,
                lagging: false,
                may_be_with_old_hubs: false,
            }];
            let as_of = Timestamp(hours * HOUR_MS);
            network_concerns(&Network {
                as_of,
                hubs: 1,
                hubs_voting: 1,
                lease_ms: 30_000,
                longest_lease_ms: 30_000,
                granted_lease_ms: 30_000,
                keepers: Default::default(),
                backlog,
                sites,
                waits: Vec::new(),
            })
        };
        assert!(concerns(1, Presence::Online).is_empty());
        assert_eq!(
            concerns(60, Presence::Online)[0],
            "The oldest open erasure has 12h left."
        );
        assert_eq!(
            concerns(75, Presence::Away),
            [
                "OVERDUE: 2 erasures are past the deadline, the oldest by 3h.",
                "2 erasures are waiting for St Mary's (site-3), which has been silent for 5h. If it is down, start it, and it catches up by itself. If it is running, its own status says what it needs, such as `tamsin recover`.",
            ]
        );
    }
}
