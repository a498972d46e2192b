//! Links between sites and hubs, and who can open one.

use tamsin_node::SiteConfig;
use tamsin_node::link::{self, Listener};
use tokio::net::TcpStream;

use crate::{Founded, options};

/// Listens with `key` where site-1 will look for its hub.
async fn listen(founded: &Founded, key: &ed25519_dalek::SigningKey) -> (SiteConfig, Listener) {
    let listener = Listener::bind(([127, 0, 0, 1], 0).into(), key)
        .await
        .unwrap();
    (
        SiteConfig {
            hubs: vec![listener.local_addr().unwrap().to_string()],
            ..founded.site(1)
        },
        listener,
    )
}

#[tokio::test]
async fn frames_pass_although_another_handshake_hangs() {
    let founded = Founded::new(&options());
    let (site, mut listener) = listen(&founded, &founded.hub(1).signing_key).await;
    let _silent = TcpStream::connect(&site.hubs[0]).await.unwrap();
    let (dialled, (peer, mut reader, _writer)) =
        tokio::join!(link::dial(&site, 1), listener.accept());
    assert_eq!(peer, site.trust.sites[0]);

    let frames = [vec![], vec![7; 3 << 20], vec![1, 2, 3], vec![0; 11]];
    let (_reader, mut writer) = dialled.unwrap();
    let send = async {
        for frame in &frames {
            writer.feed(frame).await.unwrap();
        }
        writer.flush().await.unwrap();
    };
    let receive = async {
        for frame in &frames[..3] {
            assert!(reader.recv().await.unwrap().unwrap() == frame);
        }
        reader.limit(10);
        assert!(reader.recv().await.is_err());
    };
    tokio::join!(send, receive);
}

#[tokio::test]
async fn a_site_cannot_pose_as_a_hub() {
    let founded = Founded::new(&options());
    let (site, mut impostor) = listen(&founded, &founded.site(2).signing_key).await;
    tokio::select! {
        dialled = link::dial(&site, 1) => assert!(dialled.err().unwrap().to_string().contains("trust.json")),
        _ = impostor.accept() => panic!("the site went through with the handshake"),
    }
}
