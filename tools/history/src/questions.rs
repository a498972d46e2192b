//! Opens a stopped hub's folder, checks what its state says, and times that.

use std::hint::black_box;
use std::sync::Arc;
use std::time::Instant;

use anyhow::{Context, Result, anyhow, ensure};
use itertools::Itertools;
use rustix::time::{ClockId, clock_gettime};
use serde::Serialize;
use tamsin_hub::StoredState;
use tamsin_ledger::Ledger;
use tamsin_node::HubConfig;
use tamsin_proof::{ProofTask, Prover};
use tamsin_protocol::{
    Entry, RosterDigests, RosterSnapshot, SignedHead, Signer, SiteId, SiteRoster, Stage, Wanted,
};
use tamsin_state::State;

use crate::entries::{History, pseudonym};

/// This many certificates are made, of requests that are spread evenly over the history.
const CERTIFICATES: u64 = 100;
const ASKER: SiteId = SiteId(1);

/// How long a hub that has just started takes to answer.
#[derive(Serialize)]
pub struct Answers {
    /// The median time to gather the evidence for a certificate.
    pub certificate_median_ms: Option<f64>,
    /// The longest.
    pub certificate_max_ms: Option<f64>,
    /// A storm.
    #[serde(flatten)]
    pub storm: Storm,
    /// The time to get the digests of every roster just after it, as a new leader does for its welcomes.
    pub digests_ms: f64,
}

/// What a storm's three entries cost: the requests, the version, and the fence with the attestations.
#[derive(Default, Serialize)]
pub struct Storm {
    /// The time to read ahead for the three, which a leader does on other threads before it applies each.
    pub storm_reading_ms: f64,
    /// The time to apply each entry, by the clock.
    pub storm_apply_ms: Vec<f64>,
    /// The time to make every status after each.
    pub storm_statuses_ms: Vec<f64>,
    /// The processor time of the leader's thread for both.
    pub storm_cpu_ms: Vec<f64>,
    /// All of that, by the clock.
    pub storm_ms: f64,
}

pub(crate) async fn ask(config: &HubConfig, history: &History) -> Result<Answers> {
    let ledger = tamsin_ledger::open(config.ledger.clone()).await?;
    let stored = StoredState::open(&config.data_dir);
    let mut state = stored.map_or_else(|| State::new(&history.genesis), |stored| stored.state);
    let length = ledger.read(state.last_index() + 1).await?.length;
    for log_index in state.last_index() + 1..=length {
        state.apply(&Entry::from_bytes(&ledger.archived(log_index)?)?);
    }
    let times_ms = time_certificates(config, ledger, &state, history)?;
    let storm = time_storm(&mut state, history)?;
    Ok(Answers {
        certificate_median_ms: times_ms.get(times_ms.len() / 2).copied(),
        certificate_max_ms: times_ms.last().copied(),
        storm,
        digests_ms: time_digests(&state)?,
    })
}

/// The times, in order.
fn time_certificates(
    config: &HubConfig,
    ledger: Arc<dyn Ledger>,
    state: &State,
    history: &History,
) -> Result<Vec<f64>> {
    let roster_snapshot = roster_snapshot(config, state)?;
    let archive = move |log_index| Ok(Entry::from_bytes(&ledger.archived(log_index)?)?);
    let mut prover = Prover::new(Box::new(archive), config.signing_key.clone());
    let (requests, mut times_ms) = (history.shape.requests, Vec::new());
    for request in (0..requests).step_by(requests.div_ceil(CERTIFICATES).max(1) as usize) {
        let start = Instant::now();
        let wanted = Wanted::Certificate(pseudonym(history.patient_of(request)));
        let (task, _) = ProofTask::new(state, ASKER, wanted)
            .map_err(|answer| anyhow!("request {request} has no certificate: {answer:?}"))?;
        black_box(prover.fulfil(task, &roster_snapshot)?);
        times_ms.push(1e3 * start.elapsed().as_secs_f64());
        check_completion(state, history, request)?;
        check_rosters(state, history, request)?;
    }
    times_ms.sort_by(f64::total_cmp);
    Ok(times_ms)
}

fn roster_snapshot(config: &HubConfig, state: &State) -> Result<RosterSnapshot> {
    let signer: Signer = Box::new(config.signing_key.clone());
    let sites = state.members().map(|(_, member)| SiteRoster {
        key: member.key,
        roster: member.roster.clone(),
        commitment: member.commitment,
        roster_signature: None,
    });
    Ok(RosterSnapshot {
        head: SignedHead::sign(state.head(), state.origin(), &signer),
        tree: state.tree().clone(),
        header: state.header().context("the ledger is empty")?,
        sites: sites.collect(),
        membership: state.governance().membership_records(),
    })
}

fn time_storm(state: &mut State, history: &History) -> Result<Storm> {
    let mut requests = history.shape.requests..history.shape.requests + history.shape.storm;
    let patients = requests.clone().map(|request| history.patient_of(request));
    let pseudonyms = Vec::from_iter(patients.map(pseudonym));
    let entries = history.erasures(requests.clone(), state.last_index() + 1);
    let mut storm = Storm::default();
    for entry in &entries {
        let start_ms = thread_cpu_ms();
        let reading_ms = state.reading_for(entry).map_or(0.0, time_ms);
        let apply_ms = time_ms(|| state.apply(entry));
        let statuses_ms = time_ms(|| state.status_list(ASKER, &pseudonyms));
        storm.storm_cpu_ms.push(thread_cpu_ms() - start_ms);
        storm.storm_apply_ms.push(apply_ms);
        storm.storm_statuses_ms.push(statuses_ms);
        storm.storm_reading_ms += reading_ms;
        storm.storm_ms += reading_ms + apply_ms + statuses_ms;
    }
    requests.try_for_each(|request| check_completion(state, history, request))?;
    Ok(storm)
}

fn time_digests(state: &State) -> Result<f64> {
    let digests_of = |site| state.erasures().roster_digests(site);
    let all_ms = time_ms(|| Vec::from_iter(state.members().map(|(site, _)| digests_of(site))));
    let mut expected = RosterDigests::default();
    for listing in state.listings(ASKER) {
        expected.toggle(listing);
    }
    ensure!(
        digests_of(ASKER) == expected,
        "the digests of {ASKER} are not those of its roster"
    );
    Ok(all_ms)
}

fn time_ms<T>(work: impl FnOnce() -> T) -> f64 {
    let start = Instant::now();
    black_box(work());
    1e3 * start.elapsed().as_secs_f64()
}

fn thread_cpu_ms() -> f64 {
    let time = clock_gettime(ClockId::ThreadCPUTime);
    1e3 * time.tv_sec as f64 + 1e-6 * time.tv_nsec as f64
}

fn check_completion(state: &State, history: &History, request: u64) -> Result<()> {
    let patient = history.patient_of(request);
    let (erasures, pseudonym) = (state.erasures(), pseudonym(patient));
    let attesters = erasures.attestations(pseudonym).map(|(site, _)| site);
    ensure!(
        erasures.stage(pseudonym) == Some(Stage::Complete)
            && attesters.eq(history.holders(patient).sorted()),
        "request {request} is not complete with the attestations of exactly its holders"
    );
    Ok(())
}

fn check_rosters(state: &State, history: &History, request: u64) -> Result<()> {
    let patient = history.patient_of(request);
    let pseudonym = pseudonym(patient).0;
    for (site, member) in state.members() {
        let is_holder = history.holders(patient).contains(&site);
        let proof = member.roster.prove(&pseudonym);
        ensure!(
            proof.verify(site.0, &pseudonym, member.roster.root()) == Some(is_holder),
            "the roster of {site} is wrong about the patient of request {request}"
        );
    }
    Ok(())
}
