//! A data feed's token speaks for its own hospital, and an index's for all.

use anyhow::Result;
use tamsin_node::access::Role;
use tamsin_records::Stay;

use crate::drafts::{caller, held, hospitals, refusal};
use crate::links::{forget, ids, link};
use crate::support::{stays, tamsin};

#[tokio::test]
async fn a_load_token_names_no_id_of_another_hospital_under_any_name() -> Result<()> {
    let cluster = hospitals(2, None).await?;
    for words in ["north --same-as site-2", "https://north.example/fhir"] {
        tamsin(cluster.dir(), &format!("systems declare site-2 {words}")).succeeds();
    }
    let feed = caller(&cluster, 1, "feed", Role::Load)?;
    let index = caller(&cluster, 1, "index", Role::Index)?;
    for foreign in ["site-2|A", "north|A", "https://north.example/fhir|A"] {
        let rows = [ids(&["A", foreign])];
        let stay = [Stay {
            patient: rows[0][1].clone(),
            ..stays(1).remove(0)
        }];
        let refusals = [
            refusal(feed.link(&rows).await),
            refusal(feed.withdraw_links(&rows).await),
            refusal(feed.load_stays(&stay).await),
        ];
        assert_eq!(refusals, ["another-hospital"; 3]);
        index.link(&rows).await?;
        assert_eq!(refusal(index.load_stays(&stay).await), "forbidden");
    }
    Ok(())
}

#[tokio::test]
async fn a_load_token_neither_joins_nor_parts_others_patients_through_shared_numbers() -> Result<()>
{
    let cluster = hospitals(3, None).await?;
    tamsin(cluster.dir(), "systems declare site-2 national").succeeds();
    let [feed, second, third] = [1, 2, 3].map(|site| caller(&cluster, site, "feed", Role::Load));
    let (feed, second, third) = (feed?, second?, third?);
    link(&second, &["A", "national|1"]).await?;
    link(&third, &["A", "national|1"]).await?;
    feed.withdraw_links(&[ids(&["A", "national|1"])]).await?;
    link(&feed, &["national|2", "national|3"]).await?;
    link(&second, &["B", "national|2"]).await?;
    link(&third, &["B", "national|3"]).await?;

    cluster.kill_all();
    cluster.wipe("hub-1")?;
    cluster.start_stopped()?;
    cluster.operate("recover .").await?;
    forget(&cluster, "site-2|A").await?;
    let id = forget(&cluster, "site-2|B").await?;
    let erasure = cluster.site(2).erasure(id).await?;
    assert_eq!(erasure.drafts.len(), 1);
    assert_eq!(held(cluster.site(2)).await?, "CD");
    assert_eq!(held(cluster.site(3)).await?, "BCD");
    Ok(())
}

#[tokio::test]
async fn a_load_token_gets_the_same_replies_for_a_right_guess_and_a_wrong_one() -> Result<()> {
    let cluster = hospitals(2, None).await?;
    tamsin(cluster.dir(), "systems declare site-2 national").succeeds();
    // An index that sends its links through this very hospital must give nothing away either.
    link(cluster.site(1), &["site-2|A", "national|1", "national|2"]).await?;
    let feed = caller(&cluster, 1, "feed", Role::Load)?;
    let mut replies = Vec::new();
    for guess in [["national|1", "national|2"], ["national|3", "national|4"]] {
        let withdrawn = feed.withdraw_links(&[ids(&guess)]).await?;
        let made_up = Vec::from_iter((1..64).map(|number| format!("{}-{number}", guess[0])));
        let full = Vec::from_iter(made_up.iter().map(String::as_str).chain([guess[0]]));
        replies.push((withdrawn, link(&feed, &full).await?));
    }
    assert_eq!(replies[0], replies[1]);
    Ok(())
}
