//! The ledger is append-only, as outside tools can confirm, and a hub that says otherwise is
//! caught.

use std::fs::{self, File};
use std::process::Command;

use anyhow::{Result, bail, ensure};
use serde_json::json;
use tamsin_node::link::Listener;
use tamsin_node::wire::{self, Inbox};
use tamsin_node::{HubConfig, Node};
use tamsin_protocol::{Genesis, SignedConfiguration, SignedHead, Signer, ToHub, ToSite, Welcome};
use tamsin_state::State;
use tamsin_testbed::{Cluster, PATIENCE, Spec, eventually};
use tamsin_transparency::{Hash, Head, Tree, leaf_hash};
use tokio::sync::mpsc;

use crate::certificates::{erased, federation, text};

#[tokio::test]
#[ignore = "needs Go, which scripts/test installs"]
async fn go_verifies_the_heads_and_proofs_that_sites_serve() -> Result<()> {
    let (cluster, stays) = federation(Spec::new(3)).await?;
    let keys = text(cluster.site(1), "/v1/ledger/keys").await?;
    let cosigned = async |site, path: &str| {
        let fetch = || async {
            let note = text(cluster.site(site), path).await?;
            ensure!(
                note.matches('\u{2014}').count() == 4,
                "a site was too slow for the snapshot"
            );
            Ok(note)
        };
        eventually("the hub's and all sites' signatures", PATIENCE, fetch).await
    };
    let size = |note: &str| note.lines().nth(1).unwrap().parse::<u64>().unwrap();
    let earlier = cosigned(1, "/v1/ledger/head").await?;
    erased(&cluster, &stays[0].patient).await?;
    let same_head = || async {
        let later = cosigned(2, &format!("/v1/ledger/head?since={}", size(&earlier))).await?;
        let proof = cosigned(2, "/v1/ledger/entries/3").await?;
        let (consistency, head) = later.split_once("\n\n").unwrap();
        ensure!(proof.ends_with(head) && size(head) > size(&earlier));
        let consistency: Vec<_> = consistency.lines().skip(1).collect();
        Ok(
            json!({"keys": Vec::from_iter(keys.lines()), "proof": proof, "earlier": earlier, "consistency": consistency}),
        )
    };
    let case = cluster.scratch().join("case.json");
    fs::write(
        &case,
        eventually("two proofs under one head", PATIENCE, same_head)
            .await?
            .to_string(),
    )?;

    let verdict = Command::new(concat!(
        env!("CARGO_MANIFEST_DIR"),
        "/../transparency/tests/referee"
    ))
    .env("GOCACHE", concat!(env!("CARGO_TARGET_TMPDIR"), "/go-cache"))
    .stdin(File::open(case)?)
    .output()?;
    assert_eq!(verdict.stdout, b"ok\n", "{verdict:?}");
    Ok(())
}

/// Has the hub's key, and says what it likes to a real site.
struct Liar {
    config: HubConfig,
    listener: Listener,
}

struct Session {
    outbox: mpsc::Sender<ToSite>,
    inbox: Inbox,
    /// The size of the head that the site remembers.
    known: u64,
}

/// A ledger of `size` entries, in which the one at `forged`, if any, differs.
fn ledger(size: u64, forged: Option<u64>) -> Tree {
    (1..=size)
        .map(|log_index| leaf_hash(&[log_index as u8, u8::from(Some(log_index) == forged)]))
        .collect()
}

impl Liar {
    async fn replacing_the_hub_of(cluster: &Cluster) -> Result<Self> {
        let Node::Hub(config) = Node::open(&cluster.dir().join("hub-1"))? else {
            bail!("not a hub")
        };
        Ok(Self {
            listener: Listener::bind(config.listen, &config.signing_key).await?,
            config,
        })
    }

    /// The head of `ledger`, and the best proof that it has of extending a head of size `known`.
    fn head(&self, ledger: &Tree, known: u64) -> (SignedHead, Vec<Hash>) {
        let signer: Signer = Box::new(self.config.signing_key.clone());
        let head = Head {
            size: ledger.len(),
            root: ledger.root(),
            watermark: ledger.len(),
            epoch: 0,
        };
        (
            SignedHead::sign(head, &self.config.trust.origin, &signer),
            ledger.consistency(known.min(head.size), head.size),
        )
    }

    async fn welcome(&mut self, ledger: &Tree) -> Result<Session> {
        let (outbox, inbox, hello) = loop {
            let (_, reader, writer) = self.listener.accept().await;
            let ((outbox, queue), mut inbox) = (mpsc::channel(8), Inbox::new(reader));
            tokio::spawn(wire::send_all(writer, queue));
            outbox.send(ToSite::Greeting).await?;
            // A process that was killed may have left a link behind.
            if let Ok(ToHub::Hello(hello)) = inbox.receive().await {
                break (outbox, inbox, hello);
            }
        };
        let known = hello.head.map_or(0, |signed| signed.head.size);
        let (head, proof) = self.head(ledger, known);
        let HubConfig {
            trust,
            plan,
            signing_key,
            ..
        } = self.config.clone();
        let origin = trust.origin;
        let state = State::new(&Genesis {
            origin,
            sites: trust.sites,
            plan,
            lease_ms: 3_000,
            approvals: None,
        });
        let signer: Signer = Box::new(signing_key);
        let configuration =
            SignedConfiguration::sign(state.configuration(), state.origin(), &signer).into();
        let welcome = Welcome {
            head,
            proof,
            halted: false,
            lacks_added: false,
            vouched: true,
            lacks_seals: false,
            seals_in_halt_max: 0,
            unheard: false,
            configuration: Some(configuration),
            last_erasure: 0,
            set_aside: Vec::new(),
            stored_nothing: Vec::new(),
            last_run: None,
            quotas_used_up: Vec::new(),
            reprieves: Vec::new(),
            roster: Vec::new(),
            endorsement: None,
            omitted: Default::default(),
        };
        outbox.send(ToSite::Welcome(Box::new(welcome))).await?;
        Ok(Session {
            outbox,
            inbox,
            known,
        })
    }
}

impl Session {
    /// The size of the next head that the site cosigns, or nothing if it hangs up instead.
    async fn cosigned(&mut self) -> Option<u64> {
        loop {
            if let ToHub::Cosign(signed) = self.inbox.receive().await.ok()? {
                return Some(signed.head.size);
            }
        }
    }
}

async fn raises_the_alarm(cluster: &Cluster) -> Result<()> {
    eventually("the site to say so", PATIENCE, || async {
        let status = cluster.site(1).status().await?;
        ensure!(
            !status.serving
                && status
                    .trouble
                    .is_some_and(|trouble| trouble.contains("contradicts"))
        );
        Ok(())
    })
    .await
}

#[tokio::test]
async fn a_site_cosigns_no_rewritten_forked_or_shortened_history_even_after_a_restart() -> Result<()>
{
    let cluster = Cluster::init(crate::TAMSIN, Spec::new(1))?;
    let mut liar = Liar::replacing_the_hub_of(&cluster).await?;
    cluster.start("site-1")?;
    let story = async {
        let mut session = liar.welcome(&ledger(5, None)).await?;
        assert_eq!(session.cosigned().await, Some(5));
        for (ledger, known, expected) in [
            (ledger(9, None), 5, Some(9)),
            (ledger(12, Some(2)), 9, None),
        ] {
            let (head, proof) = liar.head(&ledger, known);
            session.outbox.send(ToSite::Head { head, proof }).await?;
            assert_eq!(session.cosigned().await, expected);
        }
        raises_the_alarm(&cluster).await?;

        // A site saves a head just after it cosigns, so a kill can come in between.
        loop {
            cluster.kill("site-1");
            cluster.start("site-1")?;
            let mut session = liar.welcome(&ledger(9, None)).await?;
            if (session.cosigned().await, session.known) == (Some(9), 9) {
                break;
            }
        }
        for lie in [ledger(9, Some(9)), ledger(40, Some(6)), ledger(8, None)] {
            cluster.kill("site-1");
            cluster.start("site-1")?;
            let mut session = liar.welcome(&lie).await?;
            assert_eq!((session.known, session.cosigned().await), (9, None));
            raises_the_alarm(&cluster).await?;
        }
        assert_eq!(
            liar.welcome(&ledger(10, None)).await?.cosigned().await,
            Some(10)
        );
        Ok(())
    };
    tokio::time::timeout(PATIENCE, story).await?
}
