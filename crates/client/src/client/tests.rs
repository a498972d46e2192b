use tokio::io::{AsyncReadExt, AsyncWriteExt};
use tokio::net::TcpListener;
use tokio::time::sleep;

use super::*;

/// Calls a server that sends a reply of 30 bytes, with this `pause` before each.
async fn call(pause: Duration) -> Result<Bytes, Error> {
    let listener = TcpListener::bind("127.0.0.1:0").await.unwrap();
    let url: Arc<str> = format!("http://{}", listener.local_addr().unwrap()).into();
    tokio::spawn(async move {
        let (mut link, _) = listener.accept().await?;
        link.set_nodelay(true)?;
        _ = link.read(&mut [0; 1024]).await?;
        link.write_all(b"HTTP/1.1 200 OK\r\nContent-Length: 30\r\n\r\n")
            .await?;
        for _ in 0..30 {
            sleep(pause).await;
            link.write_all(b"x").await?;
        }
        std::io::Result::Ok(())
    });
    // The test's clock jumps to the next timer, so this keeps it from outrunning the connection.
    tokio::spawn(async {
        loop {
            sleep(Duration::from_millis(10)).await;
        }
    });
    let client = Client {
        name: url.clone(),
        url,
        http: reqwest::Client::builder().no_proxy().build().unwrap(),
        authorization: None,
        timeout: TIMEOUT,
        columns: Columns::default(),
    };
    client.get_bytes("/v1/audit-trail").await
}

#[tokio::test(start_paused = true)]
async fn a_call_is_given_up_for_silence_and_not_for_length() {
    assert_eq!(call(TIMEOUT / 10).await.unwrap().len(), 30);
    let refusal = call(TIMEOUT * 2).await.unwrap_err();
    assert!(refusal.to_string().contains("timed out"), "{refusal}");
}
