//! Bases that reach a site from the hubs' shelves, and what becomes of an erasure if those fail it.

use std::sync::{Arc, Mutex};
use std::time::Duration;

use anyhow::Result;
use tamsin_protocol::{ShelvedCover, SiteId, ToHub, ToSite};
use tamsin_testbed::Spec;

use crate::sealing::intercept_at;
use crate::support::Region;

#[derive(Clone, Copy, Default, PartialEq)]
enum Conduct {
    #[default]
    Honest,
    /// The hubs answer with the covers from before the erasure.
    Stale,
    Silent,
}

/// What passes between site 1 and the hubs.
#[derive(Default)]
struct Traffic {
    conduct: Conduct,
    honest_covers: Vec<(SiteId, ShelvedCover)>,
    missed_versions: usize,
}

impl Traffic {
    fn on_the_way_up(&mut self, message: &mut ToHub) {
        match message {
            ToHub::Missed { .. } => self.missed_versions += 1,
            ToHub::Collect(_) if self.conduct == Conduct::Silent => *message = ToHub::Ping,
            _ => {}
        }
    }

    fn on_the_way_down(&mut self, message: &mut ToSite) {
        match message {
            ToSite::Covers(covers) if self.conduct == Conduct::Stale => {
                covers.clone_from(&self.honest_covers)
            }
            ToSite::Covers(covers) => self.honest_covers.extend_from_slice(covers),
            _ => {}
        }
    }
}

#[tokio::test]
async fn a_site_collects_bases_from_the_other_hubs_and_does_without_stale_or_silent_ones()
-> Result<()> {
    // No lease runs out in this test, so only the sites' signatures can fence an erasure.
    let region = Region::init(Spec {
        hubs: 3,
        lease: Duration::from_secs(600),
        ..Spec::new(3)
    })?;
    let traffic = Arc::new(Mutex::new(Traffic::default()));
    for hub in 1..=3 {
        region.edit(&format!("hub-{hub}"), "hub.toml", |text| {
            format!("list_covers_from_kib = 0\n{text}")
        })?;
        let (up, down) = (Arc::clone(&traffic), Arc::clone(&traffic));
        let up = move |message: &mut ToHub| up.lock().unwrap().on_the_way_up(message);
        let down = move |message: &mut ToSite| down.lock().unwrap().on_the_way_down(message);
        intercept_at(&region, "site-1", hub, up, down).await?;
    }
    region.fill().await?;

    let mut patients = region.held_by(&[2]).into_iter();
    for conduct in [Conduct::Honest, Conduct::Stale, Conduct::Silent] {
        let has_met_it = |traffic: &Traffic| match conduct {
            Conduct::Honest => !traffic.honest_covers.is_empty(),
            Conduct::Stale | Conduct::Silent => traffic.missed_versions > 0,
        };
        traffic.lock().unwrap().conduct = conduct;
        traffic.lock().unwrap().missed_versions = 0;
        // A version that brings new keys encloses its covers, so one erasure may not be enough.
        loop {
            let patient = patients.next().expect("some version lists its covers");
            region.forget(&[patient]).await?;
            if has_met_it(&traffic.lock().unwrap()) {
                break;
            }
        }
    }

    let version = region.settle().await?;
    let answers = region.answers(region.site(1)).await?;
    // A site that has just started is sent every cover by the leader.
    region.kill("site-1");
    region.start("site-1")?;
    assert_eq!(region.settle().await?, version);
    assert_eq!(region.answers(region.site(1)).await?, answers);
    Ok(())
}
