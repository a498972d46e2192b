use tamsin_tables::Snapshot;
use tokio::io::{AsyncReadExt, duplex, split};
use tokio::sync::mpsc;

use super::*;
use crate::database::tests::{Rig, answers, files, flip_bit};

const ENTRIES: u64 = 6;

/// Two hubs with the same entries. They saved at different moments, and numbered their tables differently.
/// Neither has saved its last entry, and the second's save is the older one.
async fn source_and_witness() -> [Rig; 2] {
    let mut hubs = [Rig::saved(0, ENTRIES - 2).await, Rig::new(0).await];
    hubs[1].database.last_table = 100;
    for _ in 0..2 {
        hubs[1].write_entry().await;
    }
    hubs[1].save(FORMAT);
    for hub in &mut hubs {
        while hub.state.last_index() < ENTRIES {
            hub.write_entry().await;
        }
    }
    hubs
}

/// A call to `hub`, on a line that breaks after so many of its bytes.
fn call(hub: &Rig, bytes_max: u64) -> Conversation {
    let ((near, relay_near), (relay_far, far)) = (duplex(1 << 16), duplex(1 << 16));
    tokio::spawn(async move {
        let ((mut from_near, mut to_near), (from_far, mut to_far)) =
            (split(relay_near), split(relay_far));
        let mut from_far = from_far.take(bytes_max);
        tokio::select! {
            _ = tokio::io::copy(&mut from_near, &mut to_far) => {}
            _ = tokio::io::copy(&mut from_far, &mut to_near) => {}
        }
    });
    let (lender, (calls, taken)) = (Arc::clone(&hub.database.lender), mpsc::channel(1));
    lender.offer(hub.database.engine.as_ref().unwrap().viewer());
    tokio::spawn(async move {
        _ = calls.send(Conversation::new(far)).await;
        lender.answer_all(taken).await;
        drop(calls);
    });
    Conversation::new(near)
}

/// Has a hub with the first one's ledger and no database copy from `hubs`. Returns what its next start finds.
async fn copied(hubs: &mut [Rig], bytes_max: [u64; 2], data_dir: &Path) -> Option<String> {
    let calls = (hubs.iter().zip(bytes_max)).map(|(hub, bytes_max)| call(hub, bytes_max));
    let copying = copy(
        Arc::clone(&hubs[0].ledger),
        data_dir.into(),
        calls.collect(),
    );
    let copying = tokio::spawn(copying);
    while !copying.is_finished() {
        for hub in &mut hubs[1..] {
            if hub.database.lender.take_wish_to_save() {
                hub.save(FORMAT);
            }
        }
        sleep(Duration::from_millis(1)).await;
    }
    let found = copying.await.unwrap().map(|it| answers(&it.state, 0));
    let at_next_start = StoredState::open(data_dir).map(|it| answers(&it.state, 0));
    assert!(found == at_next_start);
    found
}

async fn copied_whole(hubs: &mut [Rig]) -> Option<String> {
    copied(hubs, [u64::MAX; 2], tempfile::tempdir().unwrap().path()).await
}

#[tokio::test]
async fn a_copy_that_a_second_hub_vouches_for_answers_as_a_replay_would() {
    let mut hubs = source_and_witness().await;
    let expected = answers(&hubs[0].in_memory, 0);
    assert!(copied_whole(&mut hubs).await == Some(expected));
}

#[tokio::test]
async fn a_copy_is_not_taken_on_one_hubs_word() {
    assert!(
        copied_whole(&mut source_and_witness().await[..1])
            .await
            .is_none()
    );
}

#[tokio::test]
async fn a_copy_that_lacks_any_one_row_is_refused() {
    let mut hubs = [Rig::saved(0, 2).await, Rig::saved(0, 2).await];
    let rows = hubs[0].database.engine.as_ref().unwrap().viewer().newest();
    let rows = Vec::from_iter(rows.unwrap().rows.scan(&[], &[]).map(Result::unwrap));
    // The first row of each table, and the last.
    let tables = rows[1..].chunk_by(|one, other| one.0[..4] == other.0[..4]);
    let tried = Vec::from_iter(tables.flat_map(|rows| [&rows[0], &rows[rows.len() - 1]]));
    assert!(tried.len() >= 10);
    for (key, value) in tried {
        for (value, is_taken) in [(None, false), (Some(&value[..]), true)] {
            let engine = hubs[0].database.engine.as_ref().unwrap();
            engine.commit(|batch| batch.put(key, value)).unwrap();
            assert_eq!(copied_whole(&mut hubs).await.is_some(), is_taken);
        }
    }
}

#[tokio::test]
async fn two_hubs_of_another_history_cannot_vouch_for_each_other() {
    let (own, dir) = (Rig::saved(0, 2).await, tempfile::tempdir().unwrap());
    let others = [Rig::saved(1, 2).await, Rig::saved(1, 2).await];
    let calls = others.iter().map(|hub| call(hub, u64::MAX)).collect();
    assert!(copy(own.ledger, dir.path().into(), calls).await.is_none());
}

#[tokio::test]
async fn a_damaged_file_or_a_line_that_breaks_at_any_point_leaves_no_database() {
    let (mut hubs, dir) = (source_and_witness().await, tempfile::tempdir().unwrap());
    for broken in 0..2 {
        let (mut bytes_max, mut failures) = ([u64::MAX; 2], 0);
        bytes_max[broken] = 0;
        while copied(&mut hubs, bytes_max, dir.path()).await.is_none() {
            (bytes_max[broken], failures) = (bytes_max[broken] * 5 / 4 + 3, failures + 1);
        }
        assert!(failures > 5);
        fs::remove_dir_all(folder(dir.path())).unwrap();
    }
    let source = hubs[0].dir.path();
    let is_table = |file: &PathBuf| file.starts_with("state/tables");
    for table in files(source).into_iter().filter(is_table) {
        flip_bit(&source.join(table), 50);
    }
    assert!(copied_whole(&mut hubs).await.is_none());
}

#[tokio::test]
async fn a_hub_that_died_while_it_checked_a_copy_replays_and_one_that_died_earlier_copies_again() {
    let mut hubs = source_and_witness().await;
    for (left, is_copied) in [("state/tables/0", true), (CHECKING, false)] {
        let dir = tempfile::tempdir().unwrap();
        let left = folder(dir.path()).join(DRAFT).join(left);
        fs::create_dir_all(left.parent().unwrap()).unwrap();
        fs::write(left, "").unwrap();
        let found = copied(&mut hubs, [u64::MAX; 2], dir.path()).await;
        assert_eq!(found.is_some(), is_copied);
    }
}
