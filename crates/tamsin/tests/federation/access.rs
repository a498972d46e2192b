//! Who is let in, and for how long. Signing in needs a browser, and is in `tests/test_sign_in.py`.

use anyhow::{Result, ensure};
use tamsin_testbed::{Cluster, PATIENCE, Spec, eventually};

use crate::TAMSIN;
use crate::support::tamsin;

#[tokio::test]
async fn a_token_works_until_it_expires_and_then_says_so() -> Result<()> {
    let cluster = Cluster::launch(TAMSIN, Spec::new(1)).await?;
    let token = |line: &str| tamsin(cluster.dir(), &format!("token {line}"));
    let bearing = |line| cluster.site(1).with_token(token(line).succeeds().trim());
    let lasting = bearing("create site-1 lasting --role audit --expires 90d")?;
    let brief = bearing("create site-1 brief --role audit --expires 1s")?;
    token("create site-1 absurd --role audit --expires 9000y").fails(1, "100 years");

    eventually("the expiry", PATIENCE, || async {
        let refusal = format!("{:?}", brief.status().await);
        ensure!(
            refusal.contains("401") && refusal.contains("the token brief expired at"),
            refusal
        );
        Ok(())
    })
    .await?;
    lasting.status().await?;

    let list = token("list site-1").succeeds();
    let line = |name| list.lines().find(|line| line.starts_with(name)).unwrap();
    assert!(
        line("brief").ends_with("(expired)") && line("admin").contains("never"),
        "{list}"
    );
    assert!(line("lasting").ends_with("Z audit"), "{list}");
    Ok(())
}

#[tokio::test]
async fn a_token_that_may_not_erase_is_not_told_to_try_again() -> Result<()> {
    let cluster = Cluster::launch(TAMSIN, Spec::new(1)).await?;
    let token = tamsin(cluster.dir(), "token create site-1 auditor --role audit").succeeds();
    std::fs::write(cluster.dir().join("auditor.token"), token)?;
    tamsin(
        cluster.dir(),
        "erase site-1 patient-1 -y --token-file auditor.token",
    )
    .fails(1, "no erasure was accepted");
    Ok(())
}
