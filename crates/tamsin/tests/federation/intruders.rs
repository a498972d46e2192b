//! Sites that lie, strangers at a hub's door, and bodies built to hurt.

use std::sync::Arc;

use anyhow::{Result, bail, ensure};
use ed25519_dalek::SigningKey;
use tamsin_client::shapes::State;
use tamsin_client::{Error, retry};
use tamsin_node::link;
use tamsin_node::wire::{self, Inbox};
use tamsin_node::{Node, SiteConfig};
use tamsin_protocol::governance::{Attachment, Change};
use tamsin_protocol::sealing::Sealer;
use tamsin_protocol::{
    Attestation, Attested, Call, Claim, Contribution, Digest, Hello, Incarnation, Part, Parts,
    Pseudonym, ShardHead, Signer, SiteId, ToHub, ToSite, Work,
};
use tamsin_records::{Format, Labels, PatientId};
use tamsin_testbed::{Cluster, PATIENCE, Spec, complete, erase, eventually, load};
use tokio::sync::mpsc;
use tokio::time::timeout;

use crate::TAMSIN;
use crate::support::{Region, stays, tamsin};

/// A link to the hub, on which a test says what it likes.
struct Rogue {
    inbox: Inbox,
    outbox: mpsc::Sender<ToHub>,
}

impl Rogue {
    async fn dial(cluster: &Cluster, key: &SigningKey, claiming: u16) -> Result<Self> {
        let site = config(cluster, 1)?;
        let (reader, writer) = link::connect(key, &site.hubs[0], site.trust.hubs[0]).await?;
        let (outbox, queue) = mpsc::channel(8);
        tokio::spawn(wire::send_all(writer, queue));
        let mut rogue = Self {
            inbox: Inbox::new(reader),
            outbox,
        };
        rogue
            .hear(|message| (message == ToSite::Greeting).then_some(()))
            .await?;
        let incarnation = Incarnation {
            site: SiteId(claiming),
            run: 1,
        };
        rogue
            .outbox
            .send(ToHub::Hello(Hello {
                incarnation,
                head: None,
                configuration: None,
                recovering: false,
                has_unnoted_records: false,
                witnessed: None,
                may_have_forgotten: false,
                roster: Default::default(),
                added: Default::default(),
                trail: Default::default(),
            }))
            .await?;
        Ok(rogue)
    }

    /// Fails if the hub hangs up first.
    async fn hear<T>(&mut self, wanted: impl Fn(ToSite) -> Option<T>) -> Result<T> {
        let listening = async {
            loop {
                if let Some(found) = wanted(self.inbox.receive().await?) {
                    return Ok(found);
                }
            }
        };
        timeout(PATIENCE, listening)
            .await
            .expect("the hub neither said it nor hung up")
    }

    /// From now on it only speaks, and shows signs of life.
    fn keep_alive(mut self) -> mpsc::Sender<ToHub> {
        let outbox = self.outbox.clone();
        tokio::spawn(async move { while self.inbox.receive::<ToSite>().await.is_ok() {} });
        let pings = outbox.clone();
        tokio::spawn(async move {
            let mut clock = tokio::time::interval(std::time::Duration::from_millis(100));
            while pings.send(ToHub::Ping).await.is_ok() {
                clock.tick().await;
            }
        });
        outbox
    }

    async fn welcomed(mut self) -> Result<Self> {
        self.hear(|message| matches!(message, ToSite::Welcome(_)).then_some(()))
            .await?;
        Ok(self)
    }
}

fn config(cluster: &Cluster, number: u16) -> Result<SiteConfig> {
    Ok(SiteConfig::open(
        &cluster.dir().join(format!("site-{number}")),
    )?)
}

/// Site 1 serves. Site 2 is left to the test.
async fn one_honest_site(learner: &str) -> Result<Cluster> {
    let spec = Spec::new(2).with(["--learner", learner, "--shards=2", "--slices=2"]);
    let alone = (learner == "mlp").then_some("--no-base");
    let cluster = Cluster::launch(TAMSIN, spec.with(alone)).await?;
    cluster.kill("site-2");
    load(cluster.site(1), &stays(20)).await?;
    Ok(cluster)
}

#[tokio::test]
async fn a_site_speaks_only_for_itself_and_a_stranger_for_nobody() -> Result<()> {
    let cluster = one_honest_site("ridge").await?;
    let (member, stranger) = (
        config(&cluster, 2)?.signing_key,
        SigningKey::from_bytes(&[1; 32]),
    );
    Rogue::dial(&cluster, &member, 2).await?.welcomed().await?;
    for (key, claiming) in [
        (&member, 1),
        (&member, 0),
        (&member, 3),
        (&stranger, 2),
        (&stranger, 3),
    ] {
        assert!(
            Rogue::dial(&cluster, key, claiming)
                .await?
                .welcomed()
                .await
                .is_err(),
            "site-{claiming}"
        );
    }

    // An entry too large for the ledger would stop the hub for everyone.
    let mut rogue = Rogue::dial(&cluster, &member, 2).await?.welcomed().await?;
    let Node::Hub(hub) = Node::open(&cluster.dir().join("hub-1"))? else {
        bail!("not a hub")
    };
    let spec = tamsin_protocol::ModelSpec {
        features: " ".repeat(40 << 20),
        ..hub.plan.spec
    };
    let plan = tamsin_protocol::TrainingPlan { spec, ..hub.plan };
    let proposal =
        (hub.trust.governance()).propose(SiteId(2), Change::Train(plan.name()), 0, u64::MAX);
    let change = tamsin_protocol::ConfigChange::propose(
        proposal,
        Attachment::Plan(plan),
        &hub.trust.origin,
        &member,
    );
    rogue
        .outbox
        .send(ToHub::Call(1, Call::Reconfigure(change)))
        .await?;
    assert!(
        rogue
            .hear(|message| matches!(message, ToSite::Reply(..)).then_some(()))
            .await
            .is_err()
    );
    load(cluster.site(1), &stays(21)).await?;
    Ok(())
}

#[tokio::test]
async fn a_removed_hospital_that_attests_what_it_does_not_owe_is_cut_off_and_writes_nothing()
-> Result<()> {
    let cluster = one_honest_site("ridge").await?;
    tamsin(cluster.dir(), "remove site-1 site-2 --yes").succeeds();
    let config = config(&cluster, 2)?;
    let mut rogue = Rogue::dial(&cluster, &config.signing_key, 2).await?;
    let head = rogue.hear(|message| {
        if let ToSite::Welcome(welcome) = message {
            Some(welcome.head.head)
        } else {
            None
        }
    });
    let (head, junk) = (head.await?, Pseudonym([9; 16]));
    let signer: Signer = Box::new(config.signing_key.clone());
    let purges = vec![Attested {
        pseudonyms: vec![junk],
        work: Work::Listed(Vec::new()),
    }];
    rogue
        .outbox
        .send(ToHub::Attest(Attestation::sign(
            Claim::Retrained,
            purges,
            head,
            config.id,
            &config.trust.origin,
            &signer,
        )))
        .await?;
    assert!(
        rogue
            .hear(|message| matches!(message, ToSite::Attested(_)).then_some(()))
            .await
            .is_err()
    );
    Ok(())
}

#[tokio::test]
async fn a_site_that_has_used_up_its_quota_says_so_and_still_attests_and_holds_up_nobody()
-> Result<()> {
    let region = Region::init(Spec::new(2))?;
    region.edit("hub-1", "hub.toml", |settings| {
        format!("site_quota_mib = 1\n{settings}")
    })?;
    region.fill().await?;
    let mut strangers = (0..).map(|number| PatientId::new(format!("nobody-{number}")).unwrap());
    for count in [1_000, 100, 10, 1] {
        let mut batch = || strangers.by_ref().take(count).collect::<Vec<_>>();
        while region
            .site(1)
            .erase(&batch(), State::Accepted)
            .await
            .is_ok()
        {}
    }
    let refusal = region
        .site(1)
        .erase(&Vec::from_iter(strangers.take(100)), State::Accepted)
        .await
        .unwrap_err();
    assert!(
        refusal.is_transient() && refusal.to_string().contains("quota"),
        "{refusal}"
    );
    let trouble = region.site(1).status().await?.trouble;
    assert!(trouble.is_some_and(|trouble| trouble.contains("requests to erase are refused")));
    let network: tamsin_client::shapes::Network =
        retry(PATIENCE, || region.site(2).get("/v1/network")).await?;
    let over_quota = network.sites.iter().map(|site| site.over_quota);
    assert!(over_quota.eq([true, false]));

    load(region.site(2), &stays(5)).await?;
    complete(
        region.site(2),
        &erase(region.site(2), &region.held_by(&[1, 2])).await?,
    )
    .await
    .map(drop)
}

async fn bad_contributions_are_rejected_and_reported(name: &str) -> Result<()> {
    let cluster = one_honest_site(name).await?;
    let Node::Hub(hub) = Node::open(&cluster.dir().join("hub-1"))? else {
        bail!("not a hub")
    };
    let (learner, stay) = (
        tamsin_learn::learner(&hub.plan.spec)?,
        stays(1).remove(0).rows,
    );
    // A member that has seen no sepsis would be left out for that alone.
    let mut septic = stay.clone();
    (septic.iter_mut()).for_each(|row| row.label = Some(row.hour % 2 == 0));
    let mut tally = learner.tally();
    tally.insert(
        0,
        &learner.train(learner.start([0; 32])?, &[&septic], [0; 32])?,
    )?;
    let honest = tally.parts([0; 32]).shared[0].bytes().to_vec();
    let full_of = |value: f32| {
        let mut bytes = honest.clone();
        bytes[16..].as_chunks_mut().0.fill(value.to_le_bytes());
        bytes
    };
    let alone = eventually("site 1 to serve", PATIENCE, || async {
        let status = cluster.site(1).status().await?;
        ensure!(status.settled);
        Ok(cluster.site(1).predict(&stay).await?.risk)
    })
    .await?;

    let (config, site) = (config(&cluster, 2)?, cluster.site(1));
    let settings = tamsin_site::rules_settings(&config, 1);
    let mut sealer = Sealer::new(
        settings.credentials(),
        [(SiteId(1), config.trust.sites[0])].into(),
    );
    let rogue = Rogue::dial(&cluster, &config.signing_key, 2).await?;
    let outbox = rogue.welcomed().await?.keep_alive();
    outbox.send(ToHub::Keys(sealer.keyring())).await?;
    for (fault, bytes) in [
        (Some("cut short"), honest[..honest.len() / 2].to_vec()),
        (Some("not a number"), full_of(f32::NAN)),
        (Some("infinite"), full_of(f32::INFINITY)),
        (Some("absurd"), full_of(1e30)),
        // Nothing but their faults kept the others out.
        (None, honest.clone()),
    ] {
        let (shared, home) = (vec![Part::new(bytes)], Vec::new());
        let head = ShardHead {
            slices: 2,
            checkpoint: Digest::default(),
        };
        let (spec, parts) = (hub.plan.spec.name(), Parts { shared, home });
        let mut plain = Contribution::new(&config.secret, spec, 2, vec![head], Vec::new(), parts);
        // Its one part travels inside the offer, since this site answers no fetch.
        plain.base_parts = 1;
        let contribution = Arc::new(sealer.seal(settings.credentials(), &plain).0);
        outbox
            .send(ToHub::Offer {
                applied: 0,
                taken_in: 0,
                contribution,
            })
            .await?;

        let name = plain.manifest.name(SiteId(2));
        let risk = eventually("a version with the offer", PATIENCE, || async {
            let prediction = site.predict(&stay).await?;
            let slots = site.version(prediction.model_version).await?.sites;
            ensure!(slots.iter().any(|slot| slot.contribution == name));
            Ok(prediction.risk)
        })
        .await?;
        let is_reported = site.status().await?.left_out.contains_key("site-2");
        assert_eq!(
            (risk == alone, is_reported),
            (fault.is_some(), fault.is_some()),
            "{fault:?}"
        );
    }
    assert!(
        cluster
            .log("site-1")
            .contains("serving without a hospital's members")
    );
    Ok(())
}

#[tokio::test]
async fn a_bad_ridge_contribution_never_reaches_a_bedside() -> Result<()> {
    bad_contributions_are_rejected_and_reported("ridge").await
}

#[tokio::test]
async fn a_bad_mlp_contribution_never_reaches_a_bedside() -> Result<()> {
    bad_contributions_are_rejected_and_reported("mlp").await
}

/// A Parquet file whose schema is groups within groups, in Thrift's compact encoding.
fn bottomless_schema() -> Vec<u8> {
    const GROUP_WITH_ONE_CHILD: &[u8] = b"\x35\x00\x18\x01a\x15\x02\x00";
    let footer = [
        b"\x15\x02\x19\xfc\x80\x80\x08",
        &*GROUP_WITH_ONE_CHILD.repeat(1 << 17),
        b"\x16\x00\x19\x0c\x00",
    ]
    .concat();
    [
        b"PAR1",
        &*footer,
        &(footer.len() as u32).to_le_bytes(),
        b"PAR1",
    ]
    .concat()
}

#[tokio::test]
async fn no_parquet_body_stops_a_site_or_is_half_applied() -> Result<()> {
    let cluster = Cluster::launch(TAMSIN, Spec::new(1)).await?;
    let (site, seeds) = (cluster.site(1), tamsin_fuzz::stored_seeds("parquet"));
    let bombs = tamsin_fuzz::stored_seeds("parquet-bombs")
        .into_iter()
        .chain([bottomless_schema()]);
    let mutants = (0..400).map(|round| tamsin_fuzz::mutant(&seeds, round));
    let (mut accepted, mut refused) = (std::collections::BTreeSet::new(), 0);
    for body in bombs.chain(mutants) {
        match site.load(Format::Parquet, body.clone()).await {
            Ok(_) => {
                let batch = tamsin_records::parse(Format::Parquet, body.into(), Labels::Required)?;
                let records = batch.stays.iter().flat_map(|stay| stay.records());
                accepted.extend(records.map(|record| {
                    (
                        record.patient.to_owned(),
                        record.encounter.to_owned(),
                        record.row.hour,
                    )
                }));
            }
            Err(Error::Refused { problem, .. }) if [413, 422].contains(&problem.status) => {
                refused += 1
            }
            Err(error) => return Err(error.into()),
        }
    }
    assert!(refused > 0 && !accepted.is_empty());
    cluster.settle().await?;
    assert_eq!(site.status().await?.records, accepted.len() as u64);
    let peak_bytes = cluster.usage("site-1").map_or(0, |usage| usage.peak_bytes);
    assert!(peak_bytes < 1 << 30, "the site took {peak_bytes} bytes");
    Ok(())
}
