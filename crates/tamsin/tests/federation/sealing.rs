//! What a hub can learn from the contributions that it relays, and what it can do to them.

use std::sync::atomic::{AtomicBool, Ordering};
use std::sync::{Arc, Mutex};

use anyhow::{Result, bail, ensure};
use rayon::prelude::*;
use tamsin_learn::Learner;
use tamsin_node::link::{self, FrameReader, FrameWriter, Listener};
use tamsin_node::wire::{self, Inbox, Message};
use tamsin_node::{Node, SiteConfig};
use tamsin_protocol::sealing::{CoverChange, Sealer};
use tamsin_protocol::{Contribution, Digest, ShardHead, SiteId, SlotUpdate, ToHub, ToSite};
use tamsin_records::Row;
use tamsin_testbed::{Cluster, PATIENCE, Spec, complete, erase, eventually, load, settle};
use tokio::sync::mpsc;

use crate::TAMSIN;
use crate::support::stays;

/// Stands between a site and the hub with the keys of both, and is handed every message.
pub async fn intercept(
    cluster: &Cluster,
    name: &str,
    to_hub: impl Fn(&mut ToHub) + Send + Sync + 'static,
    to_site: impl Fn(&mut ToSite) + Send + Sync + 'static,
) -> Result<()> {
    intercept_at(cluster, name, 1, to_hub, to_site).await
}

/// The same for the hub of this number.
pub async fn intercept_at(
    cluster: &Cluster,
    name: &str,
    number: u8,
    to_hub: impl Fn(&mut ToHub) + Send + Sync + 'static,
    to_site: impl Fn(&mut ToSite) + Send + Sync + 'static,
) -> Result<()> {
    async fn relay<M: Message>(from: FrameReader, to: FrameWriter, edit: impl Fn(&mut M)) {
        let (mut inbox, (outbox, queue)) = (Inbox::new(from), mpsc::channel(64));
        let reading = async {
            while let Ok(mut message) = inbox.receive().await {
                edit(&mut message);
                _ = outbox.send(message).await;
            }
        };
        tokio::select! { () = reading => {}, _ = wire::send_all(to, queue) => {} }
    }
    let Node::Hub(hub) = Node::open(&cluster.dir().join(format!("hub-{number}")))? else {
        bail!("not a hub")
    };
    let site = SiteConfig::open(&cluster.dir().join(name))?;
    let mut listener = Listener::bind(([127, 0, 0, 1], 0).into(), &hub.signing_key).await?;
    let address = listener.local_addr()?.to_string();
    let replaced = &site.hubs[usize::from(number) - 1];
    cluster.edit(name, "site.toml", |it| it.replace(replaced, &address))?;
    tokio::spawn(async move {
        loop {
            let (_, site_reader, site_writer) = listener.accept().await;
            if let Ok((hub_reader, hub_writer)) = link::dial(&site, number).await {
                tokio::select! {
                    () = relay(site_reader, hub_writer, &to_hub) => {}
                    () = relay(hub_reader, site_writer, &to_site) => {}
                }
            }
        }
    });
    Ok(())
}

#[tokio::test]
async fn a_removal_changes_the_key_with_no_gap_and_no_wait_for_a_site_that_is_down() -> Result<()> {
    let cluster = Cluster::init(TAMSIN, Spec::new(4).with(["--approvals=2"]))?;
    let readers = Arc::new(Mutex::new(Vec::new()));
    let heard = Arc::clone(&readers);
    let note = move |message: &mut ToHub| {
        if let ToHub::Keys(keyring) = message {
            *heard.lock().unwrap() = keyring.0.iter().map(|(site, _)| site.0).collect();
        }
    };
    intercept(&cluster, "site-2", note, |_| ()).await?;
    cluster.start_all().await?;
    let stays = stays(80);
    for (site, stays) in (1..).zip(stays.chunks(20)) {
        load(cluster.site(site), stays).await?;
    }
    cluster.settle().await?;
    assert_eq!(*readers.lock().unwrap(), [1, 3, 4]);

    cluster.kill("site-4");
    let is_over = AtomicBool::new(false);
    let predicting = async {
        while !is_over.load(Ordering::SeqCst) {
            cluster.site(1).predict(&stays[0].rows).await?;
        }
        anyhow::Ok(())
    };
    let removing = async {
        cluster.decide("remove site-1 site-3 --yes").await?;
        eventually("a key that site 3 has no copy of", PATIENCE, || async {
            ensure!(*readers.lock().unwrap() == [1, 4]);
            Ok(())
        })
        .await?;
        let ids = erase(cluster.site(1), &[stays[20].patient.clone()]).await?;
        complete(cluster.site(1), &ids).await?;
        is_over.store(true, Ordering::SeqCst);
        Ok(())
    };
    tokio::try_join!(predicting, removing)?;

    cluster.start("site-4")?;
    let members = [1, 2, 4].map(|site| cluster.site(site).clone());
    let version = settle(&members, PATIENCE).await?;
    assert_eq!(members[2].version(version).await?.sites.len(), 3);
    assert!(members[2].status().await?.left_out.is_empty());
    Ok(())
}

#[tokio::test]
async fn a_site_serves_no_version_that_a_hub_has_tampered_with() -> Result<()> {
    type Forgery = fn(&mut ToSite);
    fn forge_covers(message: &mut ToSite, forge: fn(&mut CoverChange)) {
        if let ToSite::Version { version, .. } = message {
            for slot in Arc::make_mut(&mut version.slots) {
                if let SlotUpdate::Changed(_, cover) = slot {
                    forge(cover);
                }
            }
        }
    }
    let forgeries: [(Forgery, &str); 4] = [
        (
            |message| {
                if let ToSite::Version { version, .. } = message {
                    version.name.0[0] ^= 1;
                }
            },
            "the ledger does not have it",
        ),
        (
            |message| forge_covers(message, |cover| cover.remainder.0[0] ^= 1),
            "of other contributions",
        ),
        (
            |message| forge_covers(message, |cover| cover.signature = [0; 64].into()),
            "did not sign a contribution",
        ),
        (
            |message| {
                if let ToSite::Pieces(pieces) = message {
                    for piece in pieces {
                        piece.bytes = vec![0; piece.bytes.len()].into();
                    }
                }
            },
            "did not sign a member",
        ),
    ];
    let cluster = Cluster::init(TAMSIN, Spec::new(2).with(["--learner=mlp", "--shards=2"]))?;
    let forgery = Arc::new(Mutex::new(None::<Forgery>));
    let chosen = Arc::clone(&forgery);
    let forge = move |message: &mut ToSite| {
        if let Some(forge) = *chosen.lock().unwrap() {
            forge(message);
        }
    };
    intercept(&cluster, "site-1", |_| (), forge).await?;
    cluster.start_all().await?;
    let stays = stays(24);
    load(cluster.site(2), &stays[4..]).await?;
    for ((forge, complaint), news) in forgeries.into_iter().zip(stays.chunks(1)) {
        cluster.settle().await?;
        *forgery.lock().unwrap() = Some(forge);
        load(cluster.site(2), news).await?;
        eventually(complaint, PATIENCE, || async {
            let status = cluster.site(1).status().await?;
            ensure!(!status.serving && status.trouble.is_some_and(|it| it.contains(complaint)));
            Ok(())
        })
        .await?;
        *forgery.lock().unwrap() = None;
    }
    cluster.settle().await.map(drop)
}

/// Every byte that a hub is sent of the contribution that a site makes of `checkpoint`.
fn offered(
    config: &SiteConfig,
    learner: &dyn Learner,
    secret: Digest,
    checkpoint: &[u8],
) -> Vec<u8> {
    let mut settings = tamsin_site::rules_settings(config, 0);
    settings.secret = secret.0;
    let digest = Digest::of("keyed as the engine's are", &[&secret.0, checkpoint]);
    let mut tally = learner.tally();
    tally.insert(0, checkpoint).unwrap();
    let heads = vec![ShardHead {
        slices: 1,
        checkpoint: digest,
    }];
    let parts = tally.parts(Digest::of("noise", &[&secret.0, &digest.0]).0);
    let plain = Contribution::new(&secret.0, Digest::default(), 1, heads, Vec::new(), parts);
    let readers = [(SiteId(2), config.trust.sites[1])].into();
    let sealed = Sealer::new(settings.credentials(), readers).seal(settings.credentials(), &plain);
    postcard::to_stdvec(&sealed).unwrap()
}

/// The hub is given every record of the site and of a hundred suspects, one of whom is erased. It
/// works out what each would have had the site send, and picks the suspect whose bytes agree best
/// with those that it kept. So any count, size or plain digest would betray the patient.
#[test]
fn a_hub_that_keeps_all_it_sees_picks_the_erased_stay_no_better_than_by_chance() -> Result<()> {
    const SUSPECTS: usize = 100;
    const SITES: usize = 10;
    let cluster = Cluster::init(TAMSIN, Spec::new(2))?;
    let config = SiteConfig::open(&cluster.dir().join("site-1"))?;
    let learner = tamsin_learn::learner(&tamsin_learn::default_spec("ridge", 1)?)?;
    let stays = stays(((SUSPECTS + 1_000) * SITES) as u32);
    let stays: Vec<&[Row]> = stays.iter().map(|stay| &stay.rows[..]).collect();

    let mut picked = [0, 0];
    for (site, stays) in (0u8..).zip(stays.chunks(stays.len() / SITES)) {
        let (suspects, others) = stays.split_at(SUSPECTS);
        let after = learner.train(learner.start([0; 32])?, others, [0; 32])?;
        let before_each = |secret: Digest| -> Vec<Vec<u8>> {
            let with = |stay| learner.train(after.clone(), &[stay], [0; 32]).unwrap();
            let offers = suspects.par_iter();
            (offers.map(|&stay| offered(&config, &*learner, secret, &with(stay)))).collect()
        };
        let (seen, guessed) = (
            before_each(Digest([site; 32])),
            before_each(Digest([99; 32])),
        );
        assert!(seen.iter().all(|it| it.len() == seen[0].len()));
        // The second attack is the control: it has stolen the site's secret.
        for (picked, expected) in picked.iter_mut().zip([&guessed, &seen]) {
            for (erased, seen) in seen.iter().enumerate() {
                let agreement = |it: &usize| {
                    let pairs = seen.iter().zip(&expected[*it]);
                    pairs.filter(|(seen, expected)| seen == expected).count()
                };
                *picked += usize::from((0..SUSPECTS).max_by_key(agreement) == Some(erased));
            }
        }
    }
    println!("picked {picked:?} of {}", SUSPECTS * SITES);
    assert!(
        picked[0] <= 30 && picked[1] == SUSPECTS * SITES,
        "{picked:?}"
    );
    Ok(())
}
