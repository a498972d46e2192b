//! A data feed's token speaks for its own hospital, and an index's for all.

use anyhow::Result;
use tamsin_node::access::Role;
use tamsin_records::Stay;

use crate::drafts::{caller, held, hospitals, refusal};
use crate::links::{forget, forget_but_for_drafts, ids, link};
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
    forget(&cluster, "national|1").await?;
    let id = forget(&cluster, "site-2|B").await?;
    let erasure = cluster.site(2).erasure(id).await?;
    assert_eq!(erasure.identifiers, 1);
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

#[tokio::test]
async fn a_load_tokens_withdrawal_bars_no_other_hospitals_list() -> Result<()> {
    let cluster = hospitals(2, None).await?;
    tamsin(cluster.dir(), "systems declare site-2 national").succeeds();
    let feed = caller(&cluster, 1, "feed", Role::Load)?;
    let other = caller(&cluster, 2, "other", Role::Load)?;
    let [by_feed, by_officer] = [["national|1", "national|2"], ["national|1", "national|3"]];
    link(&feed, &by_feed).await?;
    feed.withdraw_links(&[ids(&by_feed)]).await?;
    cluster.site(1).withdraw_links(&[ids(&by_officer)]).await?;
    assert_eq!(link(cluster.site(1), &by_feed).await?.withdrawn, [1]);
    assert_eq!(link(&other, &by_officer).await?.withdrawn, [1]);

    assert!(link(&other, &by_feed).await?.withdrawn.is_empty());
    link(&other, &["A", "national|2"]).await?;
    let id = forget(&cluster, "national|1").await?;
    assert_eq!(cluster.site(2).erasure(id).await?.drafts.len(), 1);
    Ok(())
}

#[tokio::test]
async fn a_late_link_does_not_carry_an_erasure_over_a_load_tokens_link() -> Result<()> {
    let cluster = hospitals(3, None).await?;
    tamsin(cluster.dir(), "systems declare site-2 national").succeeds();
    let feed = caller(&cluster, 1, "feed", Role::Load)?;
    link(&feed, &["A", "national|1", "national|2"]).await?;
    link(cluster.site(3), &["A", "national|2"]).await?;
    link(cluster.site(2), &["A", "national|3"]).await?;
    forget(&cluster, "site-2|A").await?;

    let late = link(cluster.site(1), &["national|3", "national|1"]).await?;
    let review = cluster.site(1).draft(&late.drafts[0]).await?.review;
    (cluster
        .site(1)
        .approve_draft(&late.drafts[0], review.as_deref()))
    .await?;
    let id = forget_but_for_drafts(&cluster, "national|1").await?;
    assert_eq!(held(cluster.site(1)).await?, "ABCD");
    assert_eq!(held(cluster.site(3)).await?, "ABCD");
    // The first hospital's chart has had a draft since the late link, and now has the number's too.
    assert_eq!(cluster.site(2).erasure(id).await?.drafts.len(), 2);
    Ok(())
}

#[tokio::test]
async fn a_filler_is_linked_only_if_it_is_a_charts_id() -> Result<()> {
    let cluster = hospitals(2, None).await?;
    tamsin(cluster.dir(), "systems declare site-1 national").succeeds();
    let site = cluster.site(1);
    for row in [
        ["national|999-99-9999", "A"],
        ["A", "site-2|-1"],
        ["0", "A"],
    ] {
        assert_eq!(refusal(site.link(&[ids(&row)]).await), "bad-identifier");
    }
    let stay = Stay {
        patient: ids(&["0"]).remove(0),
        ..stays(1).remove(0)
    };
    site.load_stays(&[stay]).await?;
    link(site, &["0", "site-2|A"]).await?;
    forget(&cluster, "0").await?;
    assert_eq!(held(cluster.site(2)).await?, "BCD");
    // An index goes on sending the row after the erasure.
    link(site, &["0", "site-2|A"]).await?;
    Ok(())
}

#[tokio::test]
async fn a_load_token_that_fills_a_pair_has_no_other_hospitals_chart_refused() -> Result<()> {
    let cluster = hospitals(2, None).await?;
    tamsin(cluster.dir(), "systems declare site-2 national").succeeds();
    let feed = caller(&cluster, 1, "feed", Role::Load)?;
    let row = |number: usize| {
        let (tens, ones) = (format!("t{}", number / 10), format!("o{}", number % 10));
        ids(&["national|1", "national|2", &tens, &ones])
    };
    feed.link(&Vec::from_iter((0..96).map(row))).await?;
    assert!(feed.link(&[row(96)]).await.is_err());
    link(cluster.site(2), &["A", "national|1", "national|2"]).await?;
    forget(&cluster, "national|1").await?;
    assert_eq!(held(cluster.site(2)).await?, "BCD");
    Ok(())
}

#[tokio::test]
async fn a_load_token_that_fills_a_pair_blocks_no_link_between_the_two() -> Result<()> {
    let cluster = hospitals(2, None).await?;
    tamsin(cluster.dir(), "systems declare site-2 national").succeeds();
    let feed = caller(&cluster, 1, "feed", Role::Load)?;
    let numbers = ["national|1", "national|2", "national|3"];
    let row = |number: usize| {
        let (tens, ones) = (format!("t{}", number / 10), format!("o{}", number % 10));
        [ids(&numbers), ids(&[&tens, &ones])].concat()
    };
    feed.link(&Vec::from_iter((0..96).map(row))).await?;
    link(&caller(&cluster, 2, "feed", Role::Load)?, &numbers[..2]).await?;
    link(cluster.site(1), &numbers).await?;
    link(cluster.site(2), &["A", numbers[2]]).await?;
    forget(&cluster, numbers[0]).await?;
    assert_eq!(held(cluster.site(2)).await?, "BCD");
    Ok(())
}

#[tokio::test]
async fn a_load_tokens_link_between_two_numbers_erases_nobody_elsewhere() -> Result<()> {
    let cluster = hospitals(2, None).await?;
    for system in ["national", "insurance"] {
        tamsin(cluster.dir(), &format!("systems declare site-2 {system}")).succeeds();
    }
    let feed = caller(&cluster, 1, "feed", Role::Load)?;
    let mut drafts = Vec::new();
    for (stranger, list, asked) in [
        ("A", &["national|1", "national|2"][..], "national|2"),
        ("B", &["national|3", "national|4", "B"], "B"),
        ("C", &["national|5", "insurance|6", "C"], "insurance|6"),
    ] {
        link(cluster.site(2), &[stranger, list[0]]).await?;
        link(&feed, list).await?;
        let id = forget_but_for_drafts(&cluster, asked).await?;
        drafts.push(cluster.site(1).erasure(id).await?.drafts.len());
    }
    assert_eq!(held(cluster.site(2)).await?, "ABCD");
    assert_eq!(held(cluster.site(1)).await?, "AD");
    assert_eq!(drafts, [1; 3]);

    // What it says of its own chart leads to a draft too, even if no records lie under that chart.
    link(cluster.site(2), &["D", "national|7"]).await?;
    link(&feed, &["new", "national|7", "insurance|8"]).await?;
    link(&feed, &["old", "new"]).await?;
    let id = forget_but_for_drafts(&cluster, "old").await?;
    assert_eq!(cluster.site(1).erasure(id).await?.drafts.len(), 1);
    assert_eq!(held(cluster.site(2)).await?, "ABCD");
    Ok(())
}
