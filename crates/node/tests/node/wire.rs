//! Messages on narrow lines, and messages built to swell.

use std::time::{Duration, Instant};

use ed25519_dalek::SigningKey;
use tamsin_node::link::{self, FrameReader, Listener};
use tamsin_node::wire::{self, Exchange, Inbox};
use tamsin_protocol::sealing::SealedContribution;
use tamsin_protocol::{
    Call, LinkAction, LinkChange, Manifest, Part, Provenance, Pseudonym, SignedHead, Tag, ToHub,
    ToSite, Version,
};
use tokio::io::{AsyncReadExt, AsyncWriteExt};
use tokio::net::{TcpListener, TcpStream};
use tokio::sync::mpsc;

/// A link whose bytes only trickle for `narrow_for`, from just after its handshake.
async fn connect<M>(narrow_for: Duration) -> (mpsc::Sender<M>, FrameReader)
where
    M: wire::Message + Send + 'static,
{
    connect_in(Exchange::default(), narrow_for).await
}

async fn connect_in<M>(exchange: Exchange, narrow_for: Duration) -> (mpsc::Sender<M>, FrameReader)
where
    M: wire::Message + Send + 'static,
{
    let key = SigningKey::from_bytes(&[1; 32]);
    let mut hub = Listener::bind(([127, 0, 0, 1], 0).into(), &key)
        .await
        .unwrap();
    let line = TcpListener::bind("127.0.0.1:0").await.unwrap();
    let (near, far) = (line.local_addr().unwrap(), hub.local_addr().unwrap());
    tokio::spawn(async move {
        let (mut from_site, mut to_site) = line.accept().await?.0.into_split();
        let (mut from_hub, mut to_hub) = TcpStream::connect(far).await?.into_split();
        tokio::spawn(async move { tokio::io::copy(&mut from_hub, &mut to_site).await });
        tokio::io::copy(&mut (&mut from_site).take(4_000), &mut to_hub).await?;
        let start = Instant::now();
        while start.elapsed() < narrow_for {
            to_hub.write_u8(from_site.read_u8().await?).await?;
            tokio::time::sleep(Duration::from_millis(50)).await;
        }
        tokio::io::copy(&mut from_site, &mut to_hub).await
    });
    let near = near.to_string();
    let dialling = link::connect(&key, &near, key.verifying_key());
    let (dialled, (_, reader, _)) = tokio::join!(dialling, hub.accept());
    let (outbox, queue) = mpsc::channel(8);
    tokio::spawn(async move { wire::send_all_in(&exchange, dialled.unwrap().1, queue).await });
    (outbox, reader)
}

fn erasure_of(patients: usize) -> ToHub {
    ToHub::Call(0, Call::erase(vec![Pseudonym::default(); patients]))
}

#[tokio::test]
async fn a_frame_may_take_any_time_to_arrive_and_shows_life_all_the_while() {
    let (outbox, reader) = connect(Duration::from_secs(6)).await;
    outbox.send(erasure_of(1_000)).await.unwrap();
    let (mut inbox, mut signs) = (Inbox::new(reader), 0);
    let received = inbox.receive_noting::<ToHub>(|| signs += 1).await;
    assert!(received.unwrap() == erasure_of(1_000));
    assert!(signs > 3, "{signs}");
}

#[tokio::test]
async fn asking_for_a_lease_overtakes_a_long_message_that_has_begun() {
    let (outbox, reader) = connect(Duration::ZERO).await;
    // More than the buffers on the way can hold.
    let long = ToHub::Call(0, Call::CheckLoad(vec![Pseudonym([7; 16]); 2 << 20]));
    outbox.send(long.clone()).await.unwrap();
    let (mut inbox, ask) = (Inbox::new(reader), ToHub::Ask { asked_at: 1 });
    let mut later = vec![ask.clone(), erasure_of(1)];
    let send_later = || _ = later.pop().map(|message| outbox.try_send(message).is_ok());
    assert!(inbox.receive_noting::<ToHub>(send_later).await.unwrap() == ask);
    assert!(inbox.receive::<ToHub>().await.unwrap() == long);
    assert!(inbox.receive::<ToHub>().await.unwrap() == erasure_of(1));
}

/// Gives a link all the messages at once. Returns the places of those that arrive, in that order.
async fn arrivals(messages: &[ToSite], count: usize) -> Vec<usize> {
    let (outbox, reader) = connect(Duration::ZERO).await;
    for message in messages {
        outbox.try_send(message.clone()).unwrap();
    }
    let (mut inbox, mut places) = (Inbox::new(reader), Vec::new());
    while places.len() < count {
        let received: ToSite = inbox.receive().await.unwrap();
        places.push(messages.iter().position(|sent| *sent == received).unwrap());
    }
    places
}

fn large_parts(first: u8) -> std::sync::Arc<[Part]> {
    let part = |byte| Part::new(vec![byte; 100_000]);
    [part(first), part(first + 1)].into()
}

fn large_version() -> ToSite {
    let provenance: Provenance = postcard::from_bytes(&[0; 512]).unwrap();
    ToSite::Version {
        version: Version {
            parts: large_parts(0),
            ..Version::default()
        },
        provenance: Box::new(provenance),
    }
}

#[tokio::test]
async fn a_lease_overtakes_a_version_but_never_the_news_of_its_watermark_or_another_lease() {
    let head = |watermark| {
        let mut head: SignedHead = postcard::from_bytes(&[0; 512]).unwrap();
        head.head.watermark = watermark;
        let proof = Vec::new();
        ToSite::Head { head, proof }
    };
    let grant = |asked_at, watermark| ToSite::Grant {
        asked_at,
        watermark,
        hubs_voting: 1,
    };
    let messages = [
        head(5),
        large_version(),
        grant(1, 5),
        head(9),
        grant(2, 9),
        grant(3, 5),
    ];
    assert_eq!(arrivals(&messages, 6).await, [0, 2, 1, 3, 4, 5]);
    assert_eq!(arrivals(&[large_version(), grant(1, 0)], 2).await, [0, 1]);

    let renewal = |asked_at, watermark| ToSite::Renewal {
        asked_at,
        watermark,
    };
    let long = ToSite::Attested(vec![Pseudonym::default(); 10_000]);
    let messages = [renewal(1, 5), long, renewal(2, 5), renewal(3, 6)];
    assert_eq!(arrivals(&messages, 4).await, [0, 2, 1, 3]);
}

#[tokio::test]
async fn no_lease_overtakes_on_a_link_that_is_told_to_keep_order() {
    let exchange = Exchange::default();
    exchange.set_keeps_order(true);
    let (outbox, reader) = connect_in(exchange, Duration::ZERO).await;
    let grant = |asked_at| ToSite::Grant {
        asked_at,
        watermark: 0,
        hubs_voting: 1,
    };
    let messages = [grant(1), large_version(), grant(2)];
    for message in &messages {
        outbox.try_send(message.clone()).unwrap();
    }
    let mut inbox = Inbox::new(reader);
    for message in messages {
        assert!(inbox.receive::<ToSite>().await.unwrap() == message);
    }
}

#[tokio::test]
async fn parts_that_are_sent_ahead_displace_no_version_and_cross_once() {
    let messages = [large_version(), ToSite::Coming(large_parts(2))];
    assert_eq!(arrivals(&messages, 2).await, [0, 1]);

    let (outbox, reader) = connect(Duration::ZERO).await;
    let (mut inbox, mut places) = (Inbox::new(reader), Vec::new());
    for message in [ToSite::Coming(large_parts(0)), large_version()] {
        outbox.send(message).await.unwrap();
        let received: ToSite = inbox.receive().await.unwrap();
        places.push(wire::Message::parts(&received).unwrap()[1].clone());
    }
    assert_eq!(places[0].bytes().as_ptr(), places[1].bytes().as_ptr());
}

#[tokio::test]
async fn a_message_that_would_swell_in_memory_is_refused_and_the_largest_honest_one_is_not() {
    let is_taken = async |message, envelope_bytes_max| {
        let (outbox, reader) = connect(Duration::ZERO).await;
        outbox.send(message).await.unwrap();
        let mut inbox = Inbox::within(reader, envelope_bytes_max, 0);
        inbox.receive::<ToHub>().await.is_ok()
    };
    let empty_lists = LinkAction::Add(vec![Vec::new(); 100_000]);
    let swelling = Call::Link(LinkChange::new(Tag::default(), empty_lists));
    assert!(!is_taken(ToHub::Call(0, swelling), 16 << 20).await);

    let honest = erasure_of(tamsin_protocol::hub::CALL_PATIENTS_MAX);
    assert!(is_taken(honest.clone(), 16 << 20).await);
    assert!(!is_taken(honest, 1 << 20).await, "it fits only unparsed");
}

#[tokio::test]
async fn parts_that_were_kept_from_an_earlier_link_do_not_cross_a_new_one() {
    let key = SigningKey::from_bytes(&[1; 32]);
    let mut listener = Listener::bind(([127, 0, 0, 1], 0).into(), &key)
        .await
        .unwrap();
    let address = listener.local_addr().unwrap().to_string();
    let dialling = link::connect(&key, &address, key.verifying_key());
    let (dialled, (_, reader, writer)) = tokio::join!(dialling, listener.accept());
    let end = |(reader, writer)| {
        let (exchange, (outbox, queue)) = (Exchange::default(), mpsc::channel::<ToHub>(8));
        let inbox = Inbox::new(reader).sharing(&exchange);
        tokio::spawn(async move { wire::send_all_in(&exchange, writer, queue).await });
        (inbox, outbox)
    };
    let (mut keeper, mut sender) = (end(dialled.unwrap()), end((reader, writer)));

    let part = |byte| Part::new(vec![byte; 100]);
    let kept = [part(1), part(2), part(3)];
    keeper.0.keep(&kept);
    keeper.1.send(ToHub::Ping).await.unwrap();
    assert_eq!(sender.0.receive::<ToHub>().await.unwrap(), ToHub::Ping);
    let offer = ToHub::Offer {
        applied: 0,
        contribution: std::sync::Arc::new(SealedContribution {
            manifest: Manifest::default(),
            keyring: tamsin_protocol::sealing::Keyring(Default::default()).root(),
            member_keys: Vec::new(),
            signature: [0; 64].into(),
            members: vec![part(3), part(4), part(1)],
        }),
    };
    sender.1.send(offer.clone()).await.unwrap();
    let received: ToHub = keeper.0.receive().await.unwrap();
    assert_eq!(received, offer);
    let parts = wire::Message::parts(&received).unwrap();
    assert_eq!(parts[0].bytes().as_ptr(), kept[2].bytes().as_ptr());
}

#[tokio::test]
async fn a_peer_of_another_release_is_refused_with_the_remedy() {
    let key = SigningKey::from_bytes(&[1; 32]);
    let mut listener = Listener::bind(([127, 0, 0, 1], 0).into(), &key)
        .await
        .unwrap();
    let address = listener.local_addr().unwrap().to_string();
    for format in [4, u8::MAX] {
        let dialling = link::connect(&key, &address, key.verifying_key());
        let (dialled, (_, reader, _)) = tokio::join!(dialling, listener.accept());
        let (_reader, mut writer) = dialled.unwrap();
        // Its format, a message without fields, and no parts.
        let envelope = [format, 0, 0];
        writer.feed(&3_u32.to_le_bytes()).await.unwrap();
        writer.feed(&envelope).await.unwrap();
        writer.flush().await.unwrap();
        let error = Inbox::new(reader).receive::<ToHub>().await.unwrap_err();
        // Both ends log a link that ends with this kind as a warning.
        assert_eq!(error.kind(), std::io::ErrorKind::InvalidData);
        assert!(error.to_string().contains("run the same release on both"));
    }
}
