//! Following the layout in the settings file, so that a hospital can change its shard count without
//! stopping.

use std::sync::Arc;
use std::time::Duration;

use tamsin_learn::Learner;
use tamsin_protocol::{Budget, Layout};

use crate::Site;
use crate::input::Input;
use crate::layout_in_service::InService;
use crate::work::spawn_blocking;

const CHECK_EVERY: Duration = Duration::from_secs(1);

/// Refuses a hospital's `own` layout if that has more members than the `planned` one, and too many
/// for its `budget`. They would be left out, and every hospital would count them as missing.
pub(crate) fn require_room(
    learner: &dyn Learner,
    own: Layout,
    planned: Layout,
    budget: Budget,
) -> Result<(), String> {
    match budget.spend(learner.member_cost().times(own.shards)) {
        Err(overrun) if own.shards > planned.shards => Err(format!(
            "the {} shards in site.toml do not fit this hospital's budget, so it trains the \
             federation's {}: {overrun}. Choose fewer shards, or raise the budget with `tamsin \
             model propose`",
            own.shards, planned.shards
        )),
        _ => Ok(()),
    }
}

/// Tells the driver of each new layout. A reading counts once it has been made twice in a row, so
/// that a half-saved file cannot set off a retrain.
pub(crate) fn watch(site: &Site) {
    let mut watcher = Watcher {
        site: site.clone(),
        wanted: site.config.layout,
        saved: InService::read(&site.config),
        note: InService::at_start(&site.config, site.was_restored),
    };
    if let Some(note) = watcher.note.filter(|note| note.awaits_records) {
        tracing::info!(?note.layout, "training the layout that was in service until the records are back");
        _ = site.inputs.send(Input::Layout(Some(note.layout)));
    }
    tokio::spawn(async move {
        let (mut last_read, mut last_counted) = (Ok(watcher.wanted), Ok(watcher.wanted));
        loop {
            watcher.save().await;
            tokio::time::sleep(CHECK_EVERY).await;
            let config = Arc::clone(&watcher.site.config);
            let reading = spawn_blocking(move || config.read_layout().map_err(|it| it.to_string()));
            let Ok(read) = reading.await else { return };
            if read == last_read && read != last_counted {
                match &read {
                    Ok(layout) => {
                        tracing::info!(?layout, "following the layout in the settings file");
                        watcher.wanted = *layout;
                        watcher.follow().await;
                    }
                    Err(error) => {
                        tracing::error!(%error, "the settings file is broken; keeping the layout")
                    }
                }
                last_counted = read.clone();
            }
            last_read = read;
            watcher.look().await;
        }
    });
}

struct Watcher {
    site: Site,
    /// The layout in the settings file.
    wanted: Option<Layout>,
    note: Option<InService>,
    /// What the disk has of that.
    saved: Option<InService>,
}

impl Watcher {
    fn note_layout_in_service(&mut self) {
        self.note = self.site.engine.status().layout.map(|layout| InService {
            layout,
            awaits_records: false,
        });
    }

    /// Has the wanted layout trained, and returns once the driver has heard.
    async fn follow(&mut self) {
        self.note_layout_in_service();
        self.save().await;
        _ = self.site.inputs.send(Input::Layout(self.wanted));
        _ = self.site.with_rules(|_| ()).await;
    }

    async fn look(&mut self) {
        let awaits_records = self.note.is_some_and(|note| note.awaits_records);
        if self.site.engine.status().has_waiting_layout && !awaits_records {
            return self.note_layout_in_service();
        }
        if self.note.is_some()
            && let Ok(status) = self.site.status().await
            && status.is_at_rest
        {
            match awaits_records {
                true if status.records_missing => {}
                true => self.follow().await,
                false => self.note = self.note.filter(|_| status.engine.has_waiting_layout),
            }
        }
    }

    /// After a failure, the next call tries again.
    async fn save(&mut self) {
        let (note, config) = (self.note, Arc::clone(&self.site.config));
        if note != self.saved
            && let Ok(Ok(())) = spawn_blocking(move || InService::save(note, &config)).await
        {
            self.saved = note;
        }
    }
}
