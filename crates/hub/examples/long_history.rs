//! Writes years of erasures into the ledger of a federation that has never run, to measure what
//! they cost a hub: `long_history DIR REQUESTS BATCH`. Every patient is enrolled, confirmed,
//! erased, cleared, fenced and attested, `BATCH` at a time, and three in ten are held by two sites.

use std::collections::BTreeMap;
use std::path::Path;
use std::time::{Duration, Instant};

use anyhow::{Context, Result, ensure};
use ed25519_dalek::Signature;
use tamsin_ledger::{Error, Ledger, Outcome};
use tamsin_node::{Node, clock};
use tamsin_protocol::{
    Attestation, Attested, Claim, Commitment, Digest, Entry, ErasureRequest, Event, Genesis,
    Holding, LogIndex, Manifest, Pseudonym, Publication, ShardHead, SiteId, Slot, SlotChange, Work,
};
use tamsin_transparency::{Hash, Head};

#[tokio::main]
async fn main() -> Result<()> {
    let arguments: Vec<String> = std::env::args().skip(1).collect();
    let [dir, requests, batch] = &arguments[..] else {
        anyhow::bail!("usage: long_history DIR REQUESTS BATCH")
    };
    let (requests, batch): (u64, u64) = (requests.parse()?, batch.parse()?);
    let hub = |index: usize| match Node::open(&Path::new(dir).join(format!("hub-{index}")))? {
        Node::Hub(config) => Ok(config),
        Node::Site(_) => anyhow::bail!("hub-{index} is a site"),
    };
    let first = hub(1)?;
    let mut ledgers = Vec::new();
    for index in 1..=first.trust.hubs.len() {
        ledgers.push(tamsin_ledger::open(hub(index)?.ledger).await?);
    }
    let genesis = Genesis {
        origin: first.trust.origin,
        sites: first.trust.sites,
        plan: first.plan,
        lease_ms: first.lease.as_millis() as u64,
        approvals: None,
    };
    let mut writer = Writer {
        ledger: &*ledgers[0],
        log_index: 0,
        appends: Vec::new(),
    };
    let vouches = (1..=genesis.sites.len() as u16).map(|site| Event::Vouch { site: SiteId(site) });
    writer
        .write(
            [Event::Genesis(genesis.clone())]
                .into_iter()
                .chain(vouches)
                .collect(),
        )
        .await?;
    for start in (0..requests).step_by(batch as usize) {
        for events in life(
            &genesis,
            start..requests.min(start + batch),
            writer.log_index,
        ) {
            writer.write(events).await?;
        }
    }
    for ledger in &ledgers {
        while !ledger
            .read(writer.log_index)
            .await
            .is_ok_and(|page| page.length == writer.log_index)
        {
            tokio::time::sleep(Duration::from_millis(50)).await;
        }
    }
    writer.appends.sort_unstable();
    let quantile = |percent: usize| {
        writer
            .appends
            .get(writer.appends.len() * percent / 100)
            .context("no appends")
    };
    println!(
        "{} entries; an append took {:?} (p50), {:?} (p99)",
        writer.log_index,
        quantile(50)?,
        quantile(99)?
    );
    Ok(())
}

struct Writer<'a> {
    ledger: &'a dyn Ledger,
    log_index: LogIndex,
    appends: Vec<Duration>,
}

impl Writer<'_> {
    async fn write(&mut self, events: Vec<Event>) -> Result<()> {
        let entry = bytes::Bytes::from(
            Entry {
                time_ms: clock::wall_ms(),
                events,
            }
            .to_bytes(),
        );
        let start = Instant::now();
        self.log_index += 1;
        let outcome = loop {
            match self.ledger.append(self.log_index, entry.clone()).await {
                Err(Error::Unavailable(_)) => tokio::time::sleep(Duration::from_millis(50)).await,
                outcome => break outcome?,
            }
        };
        ensure!(
            outcome == Outcome::Written,
            "this federation has run before"
        );
        self.appends.push(start.elapsed());
        Ok(())
    }
}

/// The four entries that take these patients from enrolment to completion, after `log_index`.
fn life(genesis: &Genesis, patients: std::ops::Range<u64>, log_index: LogIndex) -> [Vec<Event>; 4] {
    let name = |number: u64| Digest::of("long history", &[&number.to_le_bytes()]);
    let (mut held, mut requests) = (BTreeMap::<SiteId, Vec<Pseudonym>>::new(), Vec::new());
    for patient in patients {
        let pseudonym = Pseudonym(std::array::from_fn(|at| name(patient).0[at]));
        for holder in patient..=patient + u64::from(patient % 10 < 3) {
            held.entry(SiteId((holder % genesis.sites.len() as u64) as u16 + 1))
                .or_default()
                .push(pseudonym);
        }
        requests.push(ErasureRequest::new(pseudonym, clock::wall_ms()));
    }
    let (erased_at, published_at) = (log_index + 2, log_index + 3);
    let (root, signature, version) = (
        Hash::EMPTY,
        Signature::from_bytes(&[0; 64]),
        name(published_at),
    );
    let shards = vec![
        ShardHead {
            slices: 1,
            checkpoint: version
        };
        genesis.plan.layout.shards as usize
    ];
    let manifest = Manifest {
        spec: genesis.plan.spec.name(),
        shards,
        slices: genesis.plan.layout.slices,
        ..Manifest::default()
    };
    let (mut loads, mut publication, mut changes) = (Vec::new(), Vec::new(), Vec::new());
    let mut endings = vec![Event::Fence {
        watermark: published_at,
        departures: Vec::new(),
    }];
    for (site, pseudonyms) in held {
        let seals = pseudonyms
            .iter()
            .map(|&pseudonym| (pseudonym, Holding::default().seal(&[0; 32])))
            .collect();
        loads.push(Event::Enrol {
            site,
            pseudonyms: pseudonyms.clone(),
            commitment: Commitment { root, signature },
        });
        loads.push(Event::Confirm { site, seals });
        publication.push(Event::Describe {
            site,
            manifest: manifest.clone(),
        });
        changes.push(SlotChange::new(
            site,
            Slot::default(),
            erased_at,
            Some((version, &manifest)),
        ));
        let (head, purges) = (
            Head::default(),
            vec![Attested {
                pseudonyms,
                work: Work::Listed(Vec::new()),
            }],
        );
        endings.push(Event::Attest {
            site,
            attestation: Attestation {
                claim: Claim::Retrained,
                head,
                purges,
                root,
                signature,
            },
        });
    }
    publication.push(Event::Publish(Publication {
        name: version,
        changes,
    }));
    [
        loads,
        vec![Event::Erase {
            site: SiteId(1),
            requests,
            restored: false,
        }],
        publication,
        endings,
    ]
}
