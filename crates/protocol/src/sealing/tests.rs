//! Three hospitals with real keys, and a hub that tampers with what it relays.

use std::collections::BTreeMap;
use std::sync::Arc;

use ed25519_dalek::SigningKey;

use super::*;
use crate::governance::Governance;
use crate::model::version_name;
use crate::site::Settings;
use crate::{Contribution, Incarnation, Parts, Version};

const SPEC: Digest = Digest([7; 32]);

fn key(site: u16) -> SigningKey {
    SigningKey::from_bytes(&[site as u8; 32])
}

pub(crate) fn settings(site: u16) -> Settings {
    Settings {
        incarnation: Incarnation {
            site: SiteId(site),
            run: 0,
        },
        origin: "test".into(),
        signer: Box::new(key(site)),
        identity: Box::new(key(site)),
        founding: Governance::new("test", &[], None, Digest::default()),
        secret: [100 + site as u8; 32],
        lease_ms: 1,
    }
}

fn hospitals(sites: &[u16]) -> BTreeMap<SiteId, VerifyingKey> {
    let entry = |&site: &u16| (SiteId(site), key(site).verifying_key());
    sites.iter().map(entry).collect()
}

pub(crate) fn contribution(site: u16, shared: &[&'static str]) -> Arc<Contribution> {
    let parts = Parts {
        shared: shared.iter().map(|&text| Part::new(text)).collect(),
        home: vec![Part::new("stays at home")],
    };
    let secret = settings(site).secret;
    Arc::new(Contribution::new(
        &secret,
        SPEC,
        1,
        Vec::new(),
        Vec::new(),
        parts,
    ))
}

/// All that a hub has of one site.
#[derive(Clone)]
pub(crate) struct Held {
    site: SiteId,
    sealed: SealedContribution,
    keyring: Arc<Keyring>,
}

pub(crate) fn seal(site: u16, readers: &[u16], contribution: &Contribution) -> Held {
    let mut sealer = Sealer::new(settings(site).credentials(), hospitals(readers));
    Held {
        site: SiteId(site),
        sealed: sealer.seal(settings(site).credentials(), contribution),
        keyring: sealer.keyring(),
    }
}

/// Signs again, as a hospital that lies would.
fn resign(mut held: Held) -> Held {
    held.sealed.keyring = held.keyring.root();
    let statement = held.sealed.statement(held.site, "test");
    held.sealed.signature = settings(held.site.0).signer.sign(&statement);
    held
}

pub(crate) fn version(held: &[Held]) -> Version {
    let parts = |held: &Held| {
        [
            vec![held.sealed.cover(held.site)],
            held.sealed.members.clone(),
        ]
    };
    Version {
        name: version_name(SPEC, held.iter().map(|it| it.sealed.manifest.name(it.site))),
        spec: SPEC,
        parts: held.iter().flat_map(parts).flatten().collect(),
        ..Version::default()
    }
}

/// What site 1 makes of `version`, with the copies that the hub made for `recipient`.
fn open_with(
    opener: &mut Opener,
    recipient: u16,
    held: &[Held],
    version: &Version,
) -> Result<Members, Unopened> {
    let copy = |it: &Held| KeyringTree::new(it.keyring.clone()).copy_for(SiteId(recipient));
    let copies = held.iter().map(|it| (it.site, copy(it)));
    opener.learn(settings(1).credentials(), copies.collect());
    let made = [contribution(1, &["one"])];
    opener.open(
        settings(1).credentials(),
        version,
        &hospitals(&[2, 3]),
        made.iter(),
    )
}

fn open(held: &[Held]) -> Result<Members, Unopened> {
    open_with(&mut Opener::default(), 1, held, &version(held))
}

fn honest() -> [Held; 3] {
    [
        seal(1, &[2, 3], &contribution(1, &["one"])),
        seal(2, &[1, 3], &contribution(2, &["two", "second"])),
        seal(3, &[1, 2], &contribution(3, &["three"])),
    ]
}

fn texts(members: &Members) -> Vec<&[u8]> {
    let parts = members.others.iter().flat_map(|(_, parts)| &parts[..]);
    parts.map(|part| &part.bytes()[..]).collect()
}

#[test]
fn hospitals_read_each_other_and_a_hub_reads_nothing() {
    let held = honest();
    let members = open(&held).unwrap();
    assert_eq!(texts(&members), [&b"two"[..], b"second", b"three"]);
    assert_eq!(members.own, Some(contribution(1, &["one"])));

    let second = &held[1].sealed;
    let mut seen = encode(&(second, &held[1].keyring));
    seen.extend(second.members.iter().flat_map(|it| it.bytes().to_vec()));
    let plain = Part::new("second");
    let key = member_key(&settings(2).secret, &plain);
    for secret in [&b"second"[..], b"stays at home", &plain.digest().0, &key] {
        assert!(!seen.windows(secret.len()).any(|it| it == secret));
    }
}

#[test]
fn a_removal_changes_the_key_and_neither_the_name_nor_the_members() {
    let plain = contribution(2, &["two"]);
    let (before, after) = (seal(2, &[1, 3], &plain), seal(2, &[1], &plain));
    assert_eq!(before.sealed.manifest, after.sealed.manifest);
    assert_eq!(before.sealed.members, after.sealed.members);

    let old_key = key(3).unwrap_key(&before.keyring.0[1].1).unwrap();
    let reads = |held: &Held| {
        let key = cover_key(&old_key, held.sealed.manifest.shared);
        decrypt(&key, &held.sealed.member_keys).is_some()
    };
    assert!(reads(&before));
    let later = seal(2, &[1], &contribution(2, &["later"]));
    assert!(!reads(&later));
    assert_eq!(key(3).unwrap_key(&later.keyring.0[0].1), None);
    assert_eq!(texts(&open(&[later]).unwrap()), [b"later"]);
}

#[test]
fn whatever_a_hub_changes_is_found_out() {
    type Tampering = fn(&mut [Held; 3]);
    let tamperings: [(&str, Tampering); 6] = [
        ("a member", |it| it[1].sealed.members[0] = Part::new("x")),
        ("a member less", |it| _ = it[1].sealed.members.pop()),
        ("the member keys", |it| it[1].sealed.member_keys[0] ^= 1),
        ("the manifest", |it| it[1].sealed.manifest.slices = 2),
        ("a copy of the key", |it| {
            Arc::make_mut(&mut it[1].keyring).0[0].1.0[40] ^= 1
        }),
        ("the order", |it| it.swap(1, 2)),
    ];
    for (what, tamper) in tamperings {
        // What was opened before must not stand in for what is sent now.
        let (mut opener, mut held) = (Opener::default(), honest());
        open_with(&mut opener, 1, &held, &version(&held)).unwrap();
        tamper(&mut held);
        let opened = open_with(&mut opener, 1, &held, &version(&held));
        assert!(matches!(opened, Err(Unopened::Forged(_))), "{what}");
    }

    let held = honest();
    let forged = |recipient, version: &Version| {
        let opened = open_with(&mut Opener::default(), recipient, &held[1..2], version);
        matches!(opened, Err(Unopened::Forged(_)))
    };
    let (name, second) = (version(&held).name, version(&held[1..2]));
    assert!(!forged(1, &second));
    assert!(forged(3, &second), "another hospital's copy of the key");
    assert!(
        forged(1, &Version { name, ..second }),
        "a part for the whole"
    );

    let mut invented = seal(9, &[1], &contribution(9, &["invented"]));
    assert_eq!(open(&[invented.clone()]).unwrap_err(), Unopened::Early);
    invented.site = SiteId(2);
    assert!(matches!(open(&[invented]), Err(Unopened::Forged(_))));
}

#[test]
fn a_hospital_that_signs_nonsense_is_left_out_and_the_rest_is_served() {
    type Lie = fn(&mut Held);
    let lies: [Lie; 5] = [
        |it| it.sealed.members[0] = Part::new("x"),
        |it| _ = it.sealed.members.pop(),
        |it| it.sealed.members.push(Part::new("x")),
        |it| it.sealed.member_keys[0] ^= 1,
        |it| Arc::make_mut(&mut it.keyring).0[0].1.0.clear(),
    ];
    for lie in lies {
        let [own, mut liar, third] = honest();
        lie(&mut liar);
        let members = open(&[own, resign(liar), third]).unwrap();
        assert_eq!(members.unreadable, [SiteId(2)]);
        assert_eq!(texts(&members), [b"three"]);
    }
}

#[test]
fn a_hospital_cannot_put_other_bytes_under_a_name() {
    let plain = Contribution {
        manifest: contribution(2, &["two"]).manifest.clone(),
        parts: contribution(2, &["other"]).parts.clone(),
    };
    let members = open(&[seal(2, &[1], &plain)]).unwrap();
    assert_eq!(members.unreadable, [SiteId(2)]);
}

#[test]
fn a_site_waits_for_its_key_and_for_its_own_members() {
    let unaware = seal(2, &[3], &contribution(2, &["two"]));
    let forgotten = seal(1, &[2, 3], &contribution(1, &["of an earlier run"]));
    for held in [unaware, forgotten] {
        assert_eq!(open(&[held]).unwrap_err(), Unopened::Early);
    }
}

#[test]
fn a_site_and_a_hub_count_the_same_bytes() {
    for shared in [&[][..], &["", "one", "another"]] {
        let plain = contribution(1, shared);
        let sealed = seal(1, &[2], &plain).sealed;
        let parts = plain.parts.shared.iter().map(Part::relayed_bytes);
        assert_eq!(sealed.relayed_bytes(), parts.sum::<u64>());
    }
}

/// A site opens a sample between two requests for a lease, so it may not take long.
#[test]
fn a_sample_of_countless_empty_members_is_not_opened() {
    let opens = |count| {
        let stamp = Stamp {
            candidate: SPEC,
            epoch: 0,
            applied: 0,
        };
        let plain = contribution(2, &vec![""; count]);
        let sample = Sample::seal(settings(2).credentials(), hospitals(&[1]), stamp, &plain);
        assert!(crate::encoded_bytes(&sample) <= Sample::BYTES_MAX);
        (sample.open(settings(1).credentials(), SiteId(2), &hospitals(&[2]))).is_some()
    };
    assert!(opens(1_000) && !opens(100_000));
}
