//! `tamsin recover`.

use std::time::{Duration, Instant};

use anyhow::{Context, Result, anyhow, bail, ensure};
use futures_util::future::{join_all, select_ok};
use tamsin_client::shapes::{
    LostDecision, LostLine, LostLines, Network, Presence, Recovery, RosterState, SiteOverview,
};
use tamsin_client::{Client, Method, eventually, retry_change};
use tamsin_protocol::{Digest, SiteId};

use crate::exit::Exit;
use crate::target::{PATIENCE, Target};

/// How often the sites are asked whether their trails show something that the ledger has lost.
const LOOK_EVERY: Duration = Duration::from_secs(1);

/// Rebuild a ledger that was rolled back or lost, from what the sites hold
///
/// Sites stop serving when the hubs show them a history other than the one that they have checked.
/// If you know why, for example because every hub was restored from a backup, run this: each site
/// puts back its patients and every erasure request that it acknowledged. If you do not know why, a
/// hub may have been tampered with.
///
/// If a site's audit trail shows erasures, withdrawals, links or anything else of which no other copy is left, this
/// lists them and exits with 3. An officer then runs it again with `--confirm` and their ids. Links, charts and
/// loads must then be sent again.
///
/// Name the federation's folder to do all sites at once, or have each hospital name its own site.
#[derive(clap::Args)]
pub struct Args {
    #[command(flatten)]
    target: Target,
    /// Go on without these sites. If they may have the only copy of a request, nothing is answered
    /// until they return or are removed
    #[arg(long, value_name = "SITE,..", value_delimiter = ',')]
    without: Vec<SiteId>,
    /// State that no hub's or site's disk was emptied, restored or rolled back, so that hubs which wait
    /// after a power cut go on. If that is untrue, erased patients may be served again
    #[arg(long, conflicts_with_all = ["without", "accept"])]
    nothing_restored: bool,
    /// State that no hub still runs on a machine which it had before a restore, so that erasures are
    /// fenced without the hospitals that have not been heard since. If that is untrue, those may go on
    /// serving erased patients
    #[arg(long, conflicts_with_all = ["without", "accept", "nothing_restored", "confirm", "dismiss"])]
    old_hubs_off: bool,
    /// Stop waiting for the roster of this removed hospital, which can never run again. Erasures then
    /// complete without it, and their certificates say that it may still have the patient
    #[arg(long, value_name = "SITE", conflicts_with_all = ["without", "accept", "nothing_restored", "old_hubs_off", "confirm", "dismiss"])]
    write_off: Option<SiteId>,
    /// Accept the decisions that this site contests, by the fingerprint in its status. First ask
    /// the other hospitals whether they made them
    #[arg(long, value_name = "FINGERPRINT")]
    accept: Option<Digest>,
    /// Have the ledger do again what these lines of the audit trail show, by the ids that this command lists
    #[arg(long, value_name = "ID,..", value_delimiter = ',', conflicts_with_all = ["without", "accept", "nothing_restored"])]
    confirm: Vec<String>,
    /// Go on without what these lines show. An erasure that the ledger is known to have accepted cannot be dismissed
    #[arg(long, value_name = "ID,..", value_delimiter = ',', conflicts_with_all = ["without", "accept", "nothing_restored"])]
    dismiss: Vec<String>,
    /// How long to wait for the ledger to be whole again
    #[arg(long, default_value = "60s", value_parser = humantime::parse_duration)]
    wait: Duration,
}

#[tokio::main]
pub async fn run(args: Args) -> Result<()> {
    let recovery = Recovery {
        without: args.without.iter().map(SiteId::to_string).collect(),
        accept: args.accept,
        nothing_restored: args.nothing_restored,
        old_hubs_off: args.old_hubs_off,
        write_off: args.write_off.map(|site| site.to_string()),
    };
    let mut sites = args.target.sites()?;
    if args.old_hubs_off {
        let is_noted = |all: &[SiteOverview]| with_old_hubs(all).is_none();
        give_word(&sites, &recovery, args.wait, is_noted).await?;
        println!("Erasures no longer wait for the old hubs.");
        return Ok(());
    }
    if let Some(name) = &recovery.write_off {
        let is_known = |it: &SiteOverview| {
            it.site == *name && it.state == Presence::Removed && it.roster == RosterState::Known
        };
        give_word(&sites, &recovery, args.wait, |all| all.iter().any(is_known)).await?;
        println!("Erasures no longer wait for the roster of {name}.");
        return Ok(());
    }
    sites.retain(|site| {
        !recovery
            .without
            .iter()
            .any(|excused| excused == site.name())
    });
    let decided = Vec::from_iter(args.confirm.iter().chain(&args.dismiss));
    if !decided.is_empty() {
        decide(&sites, &args).await?;
    }
    // A decision follows a consent, and an officer's token may give none.
    let consents = sites.iter().map(async |site| match decided.is_empty() {
        true => consent(site, &recovery).await,
        false => Ok(()),
    });
    let (mut reached, mut unreached) = (Vec::new(), Vec::new());
    for (site, consent) in sites.iter().zip(join_all(consents).await) {
        match consent {
            Ok(()) => reached.push(site),
            Err(error) => unreached.push((site, error)),
        }
    }
    // One hospital's word is enough, and it is given because others are down.
    if args.nothing_restored && !reached.is_empty() {
        unreached.clear();
    }
    // A removed hospital need not take part, but only a recovered ledger can say which those are.
    let (mut waited, mut overviews) = (Ok(()), None);
    for site in &reached {
        let recovered = tokio::select! {
            recovered = eventually(site.name(), args.wait, || sites_once_recovered(site)) => recovered,
            lost = undecided(&reached, &decided) => return list(&lost),
        };
        match recovered {
            Ok(sites) => overviews = sites.or(overviews),
            Err(error) => {
                waited = Err(error);
                break;
            }
        }
    }
    let removed = (overviews.iter().flatten()).filter(|it| it.state == Presence::Removed);
    unreached.retain(|(site, _)| !removed.clone().any(|it| it.site == site.name()));
    if let Some((_, error)) = unreached.into_iter().next() {
        return Err(error);
    }
    waited.context(Exit::TryAgain(
        "the recovery still waits for a site or for the hubs".into(),
    ))?;
    let verdict = overviews.as_deref().map(verdict);
    println!(
        "{}",
        verdict
            .as_deref()
            .unwrap_or("This hospital has done its part.")
    );
    // The hospitals that are up are about to be heard.
    let mut away = overviews.unwrap_or_default();
    away.retain(|it| it.state != Presence::Online || it.roster != RosterState::Known);
    with_old_hubs(&away).inspect(|wait| println!("{wait}"));
    Ok(())
}

/// One hospital's `word` is enough. It is repeated until the ledger has it, since a leader may die first.
async fn give_word(
    sites: &[Client],
    word: &Recovery,
    wait: Duration,
    is_noted: impl Fn(&[SiteOverview]) -> bool,
) -> Result<()> {
    let give_at = async |site: &Client| {
        let network = site.get::<Network>("/v1/network").await?;
        let is_noted = is_noted(&network.sites);
        if !is_noted {
            let request = site.request(Method::POST, "/v1/recovery");
            site.send(request.json(word)).await?;
        }
        Ok::<_, tamsin_client::Error>(is_noted)
    };
    let deadline = Instant::now() + wait;
    loop {
        match select_ok(sites.iter().map(|site| Box::pin(give_at(site)))).await {
            Ok((true, _)) => return Ok(()),
            Err(error) if error.status().is_some_and(|it| it < 500) => return Err(error.into()),
            last if Instant::now() >= deadline => {
                let cause = last
                    .err()
                    .map_or(anyhow!("too few keepers may be up"), Into::into);
                return Err(cause.context(Exit::TryAgain("the ledger has yet to note that".into())));
            }
            _ => tokio::time::sleep(LOOK_EVERY).await,
        }
    }
}

/// What an operator must know if the hubs' old machines may be granting leases to some of the `sites`.
pub(super) fn with_old_hubs(sites: &[SiteOverview]) -> Option<String> {
    let awaited = sites.iter().filter(|it| it.may_be_with_old_hubs);
    let awaited = Vec::from_iter(awaited.map(|it| it.site.as_str())).join(", ");
    (!awaited.is_empty()).then(|| {
        format!(
            "No erasure is fenced, since a hub was restored on another machine and the old one may \
             still give leases to {awaited}. Connect those, or make sure that the old hubs are off \
             and run `tamsin recover --old-hubs-off`."
        )
    })
}

async fn lost_at(site: &Client) -> Result<Vec<LostLine>> {
    Ok(site.get::<LostLines>("/v1/recovery/lost").await?.lost)
}

/// Sends each decision to the site whose trail has that line.
async fn decide(sites: &[Client], args: &Args) -> Result<()> {
    let (mut unknown, mut decisions) = (
        Vec::from_iter(args.confirm.iter().chain(&args.dismiss)),
        Vec::new(),
    );
    for site in sites {
        let lost = lost_at(site).await?;
        let is_here = |id: &&String| lost.iter().any(|line| line.id == **id);
        unknown.retain(|id| !is_here(id));
        let decision = LostDecision {
            confirm: args.confirm.iter().filter(is_here).cloned().collect(),
            dismiss: args.dismiss.iter().filter(is_here).cloned().collect(),
        };
        decisions.extend((!lost.is_empty()).then_some((site, decision, lost)));
    }
    if let Some(id) = unknown.first() {
        bail!(
            "no line with the id {id} waits for a decision; `tamsin recover` lists those that do"
        );
    }
    for (site, decision, lost) in decisions {
        let request = site.request(Method::POST, "/v1/recovery/lost");
        site.send(request.json(&decision)).await?;
        for line in lost.iter().filter(|it| decision.confirm.contains(&it.id)) {
            if let Some(what) = &line.send_again {
                eprintln!(
                    "{} must now send {what} since {} again.",
                    site.name(),
                    line.at
                );
            }
        }
    }
    Ok(())
}

/// Returns once some line of these sites' trails waits for a decision, besides those that are `decided`.
async fn undecided<'a>(sites: &[&'a Client], decided: &[&String]) -> Vec<(&'a str, LostLine)> {
    let mut last = Vec::new();
    loop {
        let mut found = Vec::new();
        for site in sites {
            let lost = lost_at(site).await.unwrap_or_default().into_iter();
            let open = lost.filter(|line| !decided.contains(&&line.id));
            found.extend(open.map(|line| (site.name(), line)));
        }
        // One decision can settle other lines, and one site can finish its check before another.
        if !found.is_empty() && found == last {
            return found;
        }
        last = found;
        tokio::time::sleep(LOOK_EVERY).await;
    }
}

fn list(lost: &[(&str, LostLine)]) -> Result<()> {
    println!("The ledger has lost what these lines of the audit trail show:");
    for (site, line) in lost {
        let LostLine {
            id,
            at,
            action,
            count,
            ..
        } = line;
        let who = line.who.as_ref().map(|who| format!(", by {who}"));
        let case = line.reference.as_ref().map(|case| format!(", case {case}"));
        let (who, case) = (who.unwrap_or_default(), case.unwrap_or_default());
        let resend = line.send_again.as_ref();
        let resend = resend.map(|what| format!("; after confirming, send {what} since then again"));
        let resend = resend.unwrap_or_default();
        println!("{id}  {site}  {at}  {action} ({count}){who}{case}{resend}");
    }
    let ids = Vec::from_iter(lost.iter().map(|(_, line)| &*line.id)).join(",");
    Err(
        anyhow!("to confirm them, run this command with `--confirm {ids}`").context(
            Exit::TryAgain("nothing is served until an officer decides on these".into()),
        ),
    )
}

async fn consent(site: &Client, recovery: &Recovery) -> Result<()> {
    let send = || site.send(site.request(Method::POST, "/v1/recovery").json(recovery));
    match retry_change(PATIENCE, send).await {
        Err(error @ tamsin_client::Error::Unreachable { .. }) => {
            Err(anyhow!(error).context(format!(
                "cannot reach {}; start it, or go on --without it",
                site.name()
            )))
        }
        answered => Ok(answered.map(drop)?),
    }
}

/// Another hospital may have left a site out, so this goes by the ledger and not by the arguments.
fn verdict(sites: &[SiteOverview]) -> String {
    let lacking = sites.iter().filter(|it| it.roster != RosterState::Known);
    let lacking: Vec<&str> = lacking.map(|it| it.site.as_str()).collect();
    if lacking.is_empty() {
        return "The ledger is whole, and has every request that the sites remember.".into();
    }
    format!(
        "The ledger goes on without {}. No new erasure completes until each has been started, and \
         has run `tamsin recover` if its status asks for that.",
        lacking.join(", ")
    )
}

/// Every site, unless `site` has been removed and may not ask. It fails until `site` has recovered.
async fn sites_once_recovered(site: &Client) -> Result<Option<Vec<SiteOverview>>> {
    // A halted ledger answers no question.
    let sites = match site.get::<Network>("/v1/network").await {
        Err(tamsin_client::Error::Refused { problem, .. })
            if problem.kind.ends_with(":removed") =>
        {
            None
        }
        answered => Some(answered?.sites),
    };
    ensure!(
        site.status().await?.leader.is_some(),
        "it is not in session with a hub"
    );
    Ok(sites)
}
