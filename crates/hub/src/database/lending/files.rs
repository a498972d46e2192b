//! The files of a database, as one hub lends them and another stores them.

use std::fs::{self, File};
use std::io::{self, Write};
use std::os::unix::fs::FileExt;
use std::path::{Path, PathBuf};
use std::sync::Arc;
use std::time::Duration;

use bytes::Bytes;
use lsm_tree::file::{CURRENT_VERSION_FILE, TABLES_FOLDER};
use serde::{Deserialize, Serialize};
use tamsin_ledger::Conversation;
use tokio::task::JoinSet;
use tokio::time::{Instant, timeout_at};

use super::exchange::on_disk;
use crate::database::engine::Commit;

const PIECE_BYTES: u64 = if cfg!(test) { 1 << 10 } else { 1 << 20 };
/// A replay gets through about this much of a database in a second, and runs while the archive is
/// fetched. So a copy that is slower than this, beside that fetch, is given up.
const BYTES_PER_SECOND_MIN: f64 = 12e6;
/// The time that a copy has beyond that.
const PATIENCE: Duration = Duration::from_secs(10);
const SYNCS_AT_ONCE: usize = 4;

#[derive(Serialize, Deserialize)]
enum Piece {
    /// The pieces that follow belong to the file of rows with this number.
    Begin(u64),
    Bytes(Bytes),
    /// All were sent. These are the files that list them: the newest list, with its number, and the one
    /// that names that list.
    End {
        list: (u64, Vec<u8>),
        current: Vec<u8>,
    },
}

pub(in crate::database) async fn send(commit: &Commit, to: &mut Conversation) -> io::Result<()> {
    for table in commit.rows.files() {
        to.send(&Piece::Begin(table.id())).await?;
        let (file, length) = on_disk(move || {
            let file = File::open(&*table.path)?;
            file.metadata().map(|it| (Arc::new(file), it.len()))
        })
        .await?;
        for offset in (0..length).step_by(PIECE_BYTES as usize) {
            let file = Arc::clone(&file);
            let mut bytes = vec![0; PIECE_BYTES.min(length - offset) as usize];
            let read = move || file.read_exact_at(&mut bytes, offset).map(|()| bytes);
            to.send(&Piece::Bytes(on_disk(read).await?.into())).await?;
        }
    }
    let (list, current) = (commit.list.clone(), commit.current.clone());
    to.say(&Piece::End { list, current }).await
}

/// Stores the files durably in `folder`. Whoever opens them compares their checksums.
pub(in crate::database) async fn receive(
    from: &mut Conversation,
    folder: PathBuf,
) -> io::Result<()> {
    let tables = folder.join(TABLES_FOLDER);
    tokio::fs::create_dir_all(&tables).await?;
    let (mut file, mut syncs) = (None::<Arc<File>>, JoinSet::new());
    let mut deadline = Instant::now() + PATIENCE;
    loop {
        let piece = timeout_at(deadline, from.receive()).await;
        let piece = piece.map_err(|_| io::Error::other("a replay is quicker on this line"))??;
        if let Some(ended) = file.take_if(|_| !matches!(piece, Piece::Bytes(_))) {
            syncs.spawn(on_disk(move || ended.sync_all()));
        }
        let syncs_max = match piece {
            Piece::End { .. } => 0,
            _ => SYNCS_AT_ONCE,
        };
        while syncs.len() > syncs_max {
            syncs.join_next().await.transpose()?.transpose()?;
        }
        match piece {
            Piece::Begin(number) => {
                let path = tables.join(number.to_string());
                file = Some(on_disk(|| File::create_new(path)).await?.into());
            }
            Piece::Bytes(bytes) => {
                deadline += Duration::from_secs_f64(bytes.len() as f64 / BYTES_PER_SECOND_MIN);
                let file = file.clone().ok_or(io::ErrorKind::InvalidData)?;
                on_disk(move || (&*file).write_all(&bytes)).await?;
            }
            Piece::End { list, current } => {
                let lists = [
                    (format!("v{}", list.0), list.1),
                    (CURRENT_VERSION_FILE.into(), current),
                ];
                return on_disk(move || {
                    for (name, bytes) in lists {
                        let mut file = File::create_new(folder.join(name))?;
                        file.write_all(&bytes).and_then(|()| file.sync_all())?;
                    }
                    tamsin_files::sync(&tables).and_then(|()| tamsin_files::sync(&folder))
                })
                .await;
            }
        }
    }
}

/// Moves a closed database into a folder that has none. It counts there only once it is whole.
pub(in crate::database) fn move_all(from: &Path, to: &Path) -> io::Result<()> {
    for entry in fs::read_dir(from)? {
        let name = entry?.file_name();
        if name != CURRENT_VERSION_FILE {
            fs::rename(from.join(&name), to.join(&name))?;
        }
    }
    tamsin_files::sync(to)?;
    tamsin_files::rename(
        &from.join(CURRENT_VERSION_FILE),
        &to.join(CURRENT_VERSION_FILE),
    )
}
