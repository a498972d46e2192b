//! Sending this hub's archive to the hubs that call for it.

use std::io;
use std::sync::Arc;
use std::time::Duration;

use tokio::sync::mpsc;
use tokio::task::JoinSet;
use tokio::time::{sleep, timeout};

use super::{MESSAGES_QUEUED, Opening, Reply, Request};
use crate::archive::Archive;
use crate::etcd::Replica;
use crate::etcd::member::{Line, Signals};
use crate::{Conversation, Error};

/// A message ends with the first entry that takes it to this many bytes.
const MESSAGE_BYTES: usize = 256 << 10;
/// The caller may have seen a head that this hub is just about to archive.
const TARGET_PATIENCE: Duration = Duration::from_secs(3);
const TARGET_POLL: Duration = Duration::from_millis(20);

/// Answers calls, or passes them on to `other_matters`, until dropped.
pub(in crate::etcd) async fn answer_calls(
    replica: Arc<Replica>,
    member: Arc<Signals>,
    other_matters: mpsc::Sender<Conversation>,
) {
    let mut answers = JoinSet::new();
    loop {
        // A hub makes one call at a time, and one that it has given up may linger.
        let has_room = answers.len() < 2 * usize::from(replica.hubs);
        tokio::select! {
            line = member.lines.next_call(), if has_room => {
                answers.spawn(answer(replica.clone(), line, other_matters.clone()));
            }
            Some(answered) = answers.join_next() => {
                if let Ok(Err(error)) = answered {
                    tracing::debug!(%error, "did not send another hub all that it asked for");
                }
            }
        }
    }
}

async fn answer(
    replica: Arc<Replica>,
    line: Line,
    other_matters: mpsc::Sender<Conversation>,
) -> io::Result<()> {
    let mut messages = Conversation::new(line);
    let request = match messages.receive().await? {
        Opening::Archive(request) => request,
        Opening::OtherMatter => {
            _ = other_matters.try_send(messages);
            return Ok(());
        }
        Opening::SlowSyncs(hub, sync) => {
            (replica.member.iter()).for_each(|member| member.slow_syncs.note(hub, sync));
            return Ok(());
        }
    };
    let has_target = async {
        while replica.archive.tip().length < request.target.length {
            sleep(TARGET_POLL).await;
        }
    };
    timeout(TARGET_PATIENCE, has_target).await?;
    let (replies, mut unsent) = mpsc::channel(MESSAGES_QUEUED);
    let sending = async move {
        while let Some(reply) = unsent.recv().await {
            messages.send(&reply).await?;
        }
        messages.finish().await
    };
    // What was read before an error is still sent.
    let (read, sent) = tokio::join!(read(&replica, request, replies), sending);
    read.map_err(io::Error::other).and(sent)
}

/// Reads the replies to `request`, until all are read or nobody takes them.
async fn read(
    replica: &Replica,
    Request { after, target }: Request,
    replies: mpsc::Sender<Reply>,
) -> Result<(), Error> {
    let (cuts, mut next) = (replica.archive.cuts(), after.length + 1);
    let other_history = || Error::Unavailable("this hub's archive has another history".into());
    if replica.tip_at(target.length).await? != target {
        return Err(other_history());
    }
    let unless_cut = |reply| match replica.archive.cuts() == cuts {
        true => Ok(reply),
        false => Err(other_history()),
    };
    if replica.tip_at(after.length).await? != after {
        _ = replies.send(unless_cut(Reply::Diverged)?).await;
        return Ok(());
    }
    while next <= target.length {
        let page = move |archive: &Archive| archive.records(next, target.length);
        let records = replica.on_disk(page).await?;
        next += records.len() as u64;
        let (mut entries, mut bytes) = (Vec::new(), 0);
        for (entry, tip) in records {
            bytes += entry.len();
            entries.push(entry);
            if bytes >= MESSAGE_BYTES || tip.length + 1 == next {
                let reply = unless_cut(Reply::Entries(std::mem::take(&mut entries), tip))?;
                if replies.send(reply).await.is_err() {
                    return Ok(());
                }
                bytes = 0;
            }
        }
    }
    Ok(())
}
