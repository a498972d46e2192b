//! Messages on narrow lines, and messages built to swell.

use std::time::{Duration, Instant};

use ed25519_dalek::SigningKey;
use tamsin_node::link::{self, FrameReader, Listener};
use tamsin_node::wire::{self, Inbox};
use tamsin_protocol::{
    Call, Digest, ErasureRequest, LinkAction, LinkChange, Position, Provenance, Pseudonym,
    ReceiptKey, SignedHead, SiteId, SlotUpdate, Tag, ToHub, ToSite, VersionUpdate,
};
use tokio::io::{AsyncReadExt, AsyncWriteExt};
use tokio::net::{TcpListener, TcpStream};
use tokio::sync::mpsc;

/// A link whose bytes only trickle for `narrow_for`, from just after its handshake.
async fn connect<M>(narrow_for: Duration) -> (mpsc::Sender<M>, FrameReader)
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
    tokio::spawn(wire::send_all(dialled.unwrap().1, queue));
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

fn large_version() -> ToSite {
    let provenance: Provenance = postcard::from_bytes(&[0; 512]).unwrap();
    ToSite::Version {
        version: VersionUpdate {
            slots: vec![SlotUpdate::Gone(SiteId(1)); 100_000].into(),
            ..VersionUpdate::default()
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
        lease_ms: 5_000,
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
        lease_ms: 5_000,
        asked_at,
        watermark,
    };
    let long = ToSite::SetAside(vec![(Pseudonym::default(), true); 10_000]);
    let messages = [renewal(1, 5), long, renewal(2, 5), renewal(3, 6)];
    assert_eq!(arrivals(&messages, 4).await, [0, 2, 1, 3]);
}

#[tokio::test]
async fn a_message_that_would_swell_in_memory_is_refused_and_the_largest_honest_one_is_not() {
    let is_taken = async |message, envelope_bytes_max| {
        let (outbox, reader) = connect(Duration::ZERO).await;
        outbox.send(message).await.unwrap();
        let mut inbox = Inbox::within(reader, envelope_bytes_max);
        inbox.receive::<ToHub>().await.is_ok()
    };
    let empty_lists = LinkAction::Add(vec![Vec::new(); 100_000]);
    let swelling = Call::Link(LinkChange::new(Tag::default(), empty_lists));
    assert!(!is_taken(ToHub::Call(0, swelling), 16 << 20).await);

    let honest = erasure_of(tamsin_protocol::CALL_PATIENTS_MAX);
    assert!(is_taken(honest.clone(), 16 << 20).await);
    assert!(!is_taken(honest, 1 << 20).await, "it fits only unparsed");
}

#[tokio::test]
async fn a_message_in_another_format_than_the_agreed_one_is_refused() {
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
        assert!(error.to_string().contains("and then sent another"));
    }
}

#[tokio::test]
async fn a_storms_receipts_travel_in_half_their_size_and_no_hub_unpacks_anything() {
    let receipt = |number: u32| {
        let digest = Digest::of("test", &[&number.to_le_bytes()]);
        let request = ErasureRequest {
            position: Position {
                epoch: 0,
                tick: 1 << 50,
            },
            ..ErasureRequest::new(Pseudonym(*digest.0.first_chunk().unwrap()), 1 << 40)
        };
        ReceiptKey([1; 32]).issue(request, None)
    };
    let receipts = ToSite::Receipts((0..5_000).map(receipt).collect());
    let send = async || {
        let (outbox, reader) = connect(Duration::ZERO).await;
        outbox.send(receipts.clone()).await.unwrap();
        (outbox, reader)
    };

    let (_outbox, mut reader) = send().await;
    let length = reader.recv().await.unwrap().unwrap();
    let length = u32::from_le_bytes(length[..].try_into().unwrap());
    // A pseudonym and a tag take 28 bytes.
    assert!(length < 5_000 * 30, "{length}");

    let (_outbox, reader) = send().await;
    assert!(Inbox::new(reader).receive::<ToSite>().await.unwrap() == receipts);

    let (_outbox, reader) = send().await;
    let refusal = Inbox::new(reader).receive::<ToHub>().await.unwrap_err();
    assert!(refusal.to_string().contains("and then sent another"));
}

/// Lists that are asked for and looked up, with how many of these messages are long on the link.
fn lists_and_lookups() -> (Vec<ToHub>, usize) {
    let list = |numbers: std::ops::Range<u128>| {
        Vec::from_iter(numbers.map(|number| Pseudonym(number.to_le_bytes())))
    };
    let erase = |numbers| ToHub::Call(1, Call::erase(list(numbers)));
    let look_up = |numbers| {
        let (pseudonyms, wait) = (list(numbers), None);
        ToHub::Call(
            2,
            Call::Query(tamsin_protocol::Query::Erasures { pseudonyms, wait }),
        )
    };
    let pings = |count| vec![ToHub::Ping; count];
    let messages = [
        vec![look_up(0..0), erase(0..9_000), erase(4_000..9_000)],
        vec![
            look_up(0..9_000),
            erase(0..1),
            look_up(0..0),
            look_up(0..9_000),
        ],
        vec![look_up(1..9_001), look_up(1..9_001)],
        // The last message after which the list is still known, and then the first after which it is not.
        [pings(1_024), vec![look_up(1..9_001)]].concat(),
        [pings(1_025), vec![look_up(1..9_001)]].concat(),
    ];
    (messages.concat(), 4)
}

#[tokio::test]
async fn a_lookup_of_the_last_list_arrives_whole_although_its_patients_do_not_travel() {
    let (messages, long) = lists_and_lookups();
    let send = async || {
        let ((outbox, reader), messages) = (connect(Duration::ZERO).await, messages.clone());
        tokio::spawn(async move {
            for message in messages {
                outbox.send(message).await.unwrap();
            }
        });
        reader
    };
    let mut inbox = Inbox::new(send().await);
    for message in &messages {
        assert!(inbox.receive::<ToHub>().await.unwrap() == *message);
    }

    let (mut reader, mut lengths) = (send().await, Vec::new());
    while lengths.len() < messages.len() {
        let frame = reader.recv().await.unwrap().unwrap();
        let Ok(length) = frame[..].try_into().map(u32::from_le_bytes) else {
            continue;
        };
        let mut left = length as usize;
        while left > 0 {
            left -= reader.recv().await.unwrap().unwrap().len();
        }
        lengths.push(length);
    }
    assert_eq!(lengths.iter().filter(|&&it| it > 1_000).count(), long);
}
