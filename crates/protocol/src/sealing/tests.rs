//! Three hospitals with real keys, and a hub that tampers with what it relays.

use std::collections::BTreeMap;
use std::sync::Arc;

use ed25519_dalek::SigningKey;

use super::*;
use crate::model::{member_key, version_name};
use crate::{Contribution, Parcel, Parcels, Part, Parts, Signer, Version};

const SPEC: Digest = Digest([7; 32]);

fn key(site: u16) -> SigningKey {
    SigningKey::from_bytes(&[site as u8; 32])
}

struct Settings {
    site: SiteId,
    signer: Signer,
    identity: SigningKey,
    secret: [u8; 32],
}

impl Settings {
    fn credentials(&self) -> Credentials<'_> {
        Credentials {
            site: self.site,
            origin: "test",
            signer: &self.signer,
            identity: &self.identity,
            secret: &self.secret,
        }
    }
}

fn settings(site: u16) -> Settings {
    Settings {
        site: SiteId(site),
        signer: Box::new(key(site)),
        identity: key(site),
        secret: [100 + site as u8; 32],
    }
}

fn hospitals(sites: &[u16]) -> BTreeMap<SiteId, VerifyingKey> {
    let entry = |&site: &u16| (SiteId(site), key(site).verifying_key());
    sites.iter().map(entry).collect()
}

/// The first of the `shared` parts is its base.
fn contribution(site: u16, shared: &[&'static str]) -> Arc<Contribution> {
    let parts = Parts {
        shared: shared.iter().map(|&text| Part::new(text)).collect(),
        home: vec![Part::new("stays at home")],
    };
    let secret = settings(site).secret;
    let mut contribution = Contribution::new(&secret, SPEC, 1, Vec::new(), Vec::new(), parts);
    contribution.base_parts = shared.len().min(1);
    Arc::new(contribution)
}

/// All that a hub has of one site.
#[derive(Clone)]
struct Held {
    site: SiteId,
    sealed: SealedContribution,
    parcels: Parcels,
    keyring: Arc<Keyring>,
}

impl Held {
    fn spoil_base(&mut self) {
        self.sealed.parts[0].body = Body::Enclosed("x".into());
    }

    fn spoil_member(&mut self) {
        let parcel = Parcel::of(self.site, &"x".into());
        self.sealed.parts[1].body = Body::Apart(parcel);
        self.parcels.insert(parcel, "x".into());
    }
}

fn seal(site: u16, readers: &[u16], contribution: &Contribution) -> Held {
    let mut sealer = Sealer::new(settings(site).credentials(), hospitals(readers));
    let (sealed, parcels) = sealer.seal(settings(site).credentials(), contribution);
    Held {
        site: SiteId(site),
        sealed,
        parcels,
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

fn version(held: &[Held]) -> Version {
    Version {
        name: version_name(SPEC, held.iter().map(|it| it.sealed.manifest.name(it.site))),
        spec: SPEC,
        ..Version::default()
    }
}

/// What site 1 makes of `version` before it has fetched anything, with the copies that the hub made
/// for `recipient`.
fn open_with(
    opener: &mut Opener,
    recipient: u16,
    held: &[Held],
    version: &Version,
) -> Result<Members, Unopened> {
    let copy = |it: &Held| KeyringTree::new(it.keyring.clone()).copy_for(SiteId(recipient));
    let copies = held.iter().map(|it| (it.site, copy(it)));
    opener.learn(settings(1).credentials(), copies.collect());
    let covers = held.iter().map(|one| (one.site, one.sealed.cover().into()));
    let own = contribution(1, &["one"]);
    let made = |name| (own.manifest.name(SiteId(1)) == name).then(|| Arc::clone(&own));
    let (covers, others) = (covers.collect(), hospitals(&[2, 3]));
    opener.open(settings(1).credentials(), version, &covers, &others, made)?;
    Ok(opener.members())
}

/// The same once every member has arrived.
fn open(held: &[Held]) -> Result<Members, Unopened> {
    let mut opener = Opener::default();
    open_with(&mut opener, 1, held, &version(held))?;
    held.iter().for_each(|one| opener.take_in(&one.parcels));
    Ok(opener.members())
}

fn check_ahead(opener: &mut Opener, held: &[Held]) {
    for Held { site, sealed, .. } in held {
        let signer = (*site, &key(site.0).verifying_key());
        opener.check_ahead(settings(1).credentials(), signer, SPEC, &sealed.cover());
    }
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

    let seen = encode(&(&held[1].sealed, &held[1].keyring, &held[1].parcels));
    let plain = Part::new("second");
    let key = member_key(&settings(2).secret, &plain);
    for secret in [&b"second"[..], b"stays at home", &plain.digest().0, &key] {
        assert!(!seen.windows(secret.len()).any(|it| it == secret));
    }
}

#[test]
fn a_removal_changes_the_key_and_neither_the_name_nor_the_members() {
    let plain = contribution(2, &["two", "second"]);
    let (before, after) = (seal(2, &[1, 3], &plain), seal(2, &[1], &plain));
    assert_eq!(before.sealed.manifest, after.sealed.manifest);
    assert_eq!(before.parcels, after.parcels);

    let old_key = key(3).unwrap_key(&before.keyring.0[1].1).unwrap();
    let reads = |held: &Held| {
        let part = &held.sealed.parts[0];
        decrypt(&wrapping_key(&old_key, part.name), &part.key).is_some()
    };
    assert!(reads(&before));
    let later = seal(2, &[1], &contribution(2, &["later"]));
    assert!(!reads(&later));
    assert_eq!(key(3).unwrap_key(&later.keyring.0[0].1), None);
    assert_eq!(texts(&open(&[later]).unwrap()), [b"later"]);
}

#[test]
fn a_signature_that_was_checked_ahead_is_not_checked_again() {
    struct Unused;
    impl Identity for Unused {
        fn verify(&self, _: &VerifyingKey, _: &[u8], _: &Signature) -> bool {
            false
        }

        fn wrap(&self, _: &VerifyingKey, _: &Key, _: Key) -> WrappedKey {
            unreachable!("opening wraps no key")
        }

        fn unwrap_key(&self, _: &WrappedKey) -> Option<Key> {
            unreachable!("the keys are known")
        }
    }
    let (mut opener, own) = (Opener::default(), settings(1));
    open_with(&mut opener, 1, &honest(), &version(&honest())).unwrap();
    let held = [seal(2, &[1, 3], &contribution(2, &["later"]))];
    let opens = |opener: &mut Opener| {
        let own = Credentials {
            identity: &Unused,
            ..own.credentials()
        };
        let covers = [(SiteId(2), held[0].sealed.cover().into())].into();
        let opened = opener.open(own, &version(&held), &covers, &hospitals(&[2, 3]), |_| None);
        opened.is_ok()
    };
    assert!(!opens(&mut opener));
    check_ahead(&mut opener, &held);
    assert!(opens(&mut opener));
    assert_eq!(texts(&opener.members()), [b"later"]);
}

#[test]
fn whatever_a_hub_changes_is_found_out() {
    type Tampering = fn(&mut [Held; 3]);
    let tamperings: [(&str, Tampering); 8] = [
        ("a base", |held| held[1].spoil_base()),
        ("a member", |held| held[1].spoil_member()),
        ("a member less", |held| _ = held[1].sealed.parts.pop()),
        ("a name", |held| held[1].sealed.parts[1].name.0[0] ^= 1),
        ("a member key", |held| held[1].sealed.parts[1].key[0] ^= 1),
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
        // Nor must a signature that was checked ahead, before the change or after it.
        check_ahead(&mut opener, &held);
        tamper(&mut held);
        check_ahead(&mut opener, &held);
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
        Held::spoil_base,
        Held::spoil_member,
        |held| held.sealed.parts[0].key[0] ^= 1,
        |held| held.sealed.parts[1].key[0] ^= 1,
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
    let named = seal(2, &[1], &contribution(2, &["two", "second"]));
    let sender_key = key(1).unwrap_key(&named.keyring.0[0].1).unwrap();
    let other = seal(2, &[1], &contribution(2, &["other", "other"]));
    let other_key = member_key(&settings(2).secret, &Part::new("other"));
    for place in 0..2 {
        let mut liar = named.clone();
        liar.parcels.extend(other.parcels.clone());
        let part = &mut liar.sealed.parts[place];
        part.body = other.sealed.parts[place].body.clone();
        part.key = encrypt(&wrapping_key(&sender_key, part.name), &other_key);
        assert_eq!(open(&[resign(liar)]).unwrap().unreadable, [SiteId(2)]);
    }
}

#[test]
fn a_base_opens_alone_and_only_members_that_the_version_lists_join_it() {
    let mut opener = Opener::default();
    let [first, second] = [
        ["base", "kept", "tainted"],
        ["new base", "kept", "retrained"],
    ]
    .map(|parts| [seal(2, &[1], &contribution(2, &parts))]);
    let alone = open_with(&mut opener, 1, &first, &version(&first)).unwrap();
    assert_eq!(texts(&alone), [b"base"]);
    opener.take_in(&first[0].parcels);

    open_with(&mut opener, 1, &second, &version(&second)).unwrap();
    // An answer to an earlier fetch is still on its way.
    opener.take_in(&first[0].parcels);
    let (some, name) = (opener.members(), version(&second).name);
    assert_eq!(texts(&some), [&b"new base"[..], b"kept"]);
    assert_eq!(opener.missing().count(), 1);

    opener.take_in(&second[0].parcels);
    assert_eq!(texts(&opener.members())[2], b"retrained");
    assert_eq!(opener.members().served_name(name), name);
    let names = [&alone, &some].map(|members| members.served_name(name));
    assert!(names[0] != names[1] && !names.contains(&name));
    assert!(Version::is_served_as(name, names[1]));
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
    assert!(opens(1_000) && !opens(30_000));
}
