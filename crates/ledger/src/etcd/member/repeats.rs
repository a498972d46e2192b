//! Which of the Raft messages between etcd members are needless repeats.
//!
//! A leader that does not know how far a follower has got sends it a *probe*: the next megabyte of
//! its log. It sends that again at every answer to a heartbeat until the first copy is acknowledged,
//! so the copies fill the link, and the fuller the link is the more of them there are. etcd has no
//! setting for this. Raft tolerates the loss of any message, so the [gate](super::gate) drops the
//! copies. No message is ever changed or made up. See `journal/bugs/hub_never_catches_up_on_slow_link.md`.
//!
//! Raft tolerates a message that arrives twice, too. A follower answers no heartbeat during a sync, and its leader
//! would step down after half a second. So the gate sends the last answer again meanwhile. It does the same with a
//! leader's last heartbeat, but only while the disks are too slow for another to be elected.
//!
//! A member sends most messages in one of two streams, whose integers are big-endian:
//!
//! ```text
//! /raft/stream/message/ID = (length:u64 Message)*
//! /raft/stream/msgapp/ID  = ( 0                                           a keepalive
//!                           | 1 count:u64 (length:u64 Entry)* commit:u64  continues the last append
//!                           | 2 length:u64 Message )*
//! ```

use std::collections::HashMap;
use std::io;
use std::time::{Duration, Instant};

use bytes::Bytes;
use prost::Message as _;
use tokio::io::{AsyncRead, AsyncReadExt};

const APPEND: i32 = 3;
const HEARTBEAT: i32 = 8;
const HEARTBEAT_ANSWER: i32 = 9;

/// A probe is sent again this long after it has left the hub, in case its answer was lost. Each
/// further copy waits twice as long.
const PATIENCE_PER_BYTE: Duration = Duration::from_micros(4);
const PATIENCE_MAX: Duration = Duration::from_secs(30);
/// A member that wakes from a pause answers all the heartbeats that have queued up at once. One
/// answer in this time says as much.
const STREAMED_ANSWERS_APART: Duration = Duration::from_millis(20);
/// A member's last sign of life is sent again this often while it is silent, and for no longer than that.
pub(super) const RESEND_EVERY: Duration = Duration::from_millis(150);
const RESEND_FOR: Duration = Duration::from_secs(5);
/// While its streams are down, a leader posts each probe straight to the follower, where no gate
/// of its own can stop it. So the follower's gate gives the streams this long to come up before it
/// passes on a posted message that would prompt a probe.
const STREAMS_WAIT: Duration = Duration::from_secs(2);
const POSTED_HEARTBEATS_APART: Duration = Duration::from_secs(1);
/// A member that has posted nothing for this long has had its streams, or has been out of reach.
const POSTING_ENDS_AFTER: Duration = Duration::from_secs(4);

/// The fields of `raftpb.Message` that tell a repeat.
#[derive(prost::Message)]
struct Message {
    #[prost(int32, tag = 1)]
    kind: i32,
    #[prost(uint64, tag = 3)]
    from: u64,
    #[prost(uint64, tag = 4)]
    term: u64,
    /// In an append, the index just before its entries.
    #[prost(uint64, tag = 6)]
    index: u64,
    #[prost(bytes = "bytes", repeated, tag = 7)]
    entries: Vec<Bytes>,
}

/// How a stream sets its messages apart.
#[derive(Clone, Copy, PartialEq, Eq)]
pub(super) enum Framing {
    Messages,
    Appends,
}

impl Framing {
    /// The framing of the stream at `path`, if that is a stream that this module can read.
    pub fn of(path: &str) -> Option<Self> {
        match path.strip_prefix("/raft/stream/")?.split_once('/')?.0 {
            "message" => Some(Self::Messages),
            "msgapp" => Some(Self::Appends),
            _ => None,
        }
    }
}

/// One message of a stream, exactly as the member wrote it.
pub(super) struct Frame {
    bytes: Bytes,
    content: Content,
}

enum Content {
    Append(Append),
    /// An append of this many entries, which the receiver places after the last one that it read.
    Continuation(u64),
    Heartbeat,
    HeartbeatAnswer,
    Other,
}

/// The entries after `after`, up to `last`, as the leader of `term` has them.
#[derive(Clone, Copy, Default, PartialEq, Eq)]
struct Append {
    term: u64,
    after: u64,
    last: u64,
}

impl Frame {
    pub async fn read(stream: &mut (impl AsyncRead + Unpin), framing: Framing) -> io::Result<Self> {
        let mut bytes = Vec::new();
        if framing == Framing::Appends {
            bytes.push(stream.read_u8().await?);
        }
        let content = match bytes.first() {
            Some(0) => Content::Other,
            Some(1) => {
                let count = copy_number(stream, &mut bytes).await?;
                for _ in 0..count {
                    copy_sized(stream, &mut bytes).await?;
                }
                copy_number(stream, &mut bytes).await?;
                Content::Continuation(count)
            }
            Some(2) | None => {
                let start = bytes.len() + size_of::<u64>();
                copy_sized(stream, &mut bytes).await?;
                let bytes = Bytes::from(bytes);
                let content = Content::of(&Message::decode(bytes.slice(start..))?);
                return Ok(Self { bytes, content });
            }
            Some(kind) => {
                let problem = format!("etcd sent a frame of the unknown kind {kind}");
                return Err(io::Error::new(io::ErrorKind::InvalidData, problem));
            }
        };
        let bytes = bytes.into();
        Ok(Self { bytes, content })
    }
}

impl Content {
    fn of(message: &Message) -> Self {
        match message.kind {
            APPEND => Self::Append(Append {
                term: message.term,
                after: message.index,
                last: message.index + message.entries.len() as u64,
            }),
            HEARTBEAT => Self::Heartbeat,
            HEARTBEAT_ANSWER => Self::HeartbeatAnswer,
            _ => Self::Other,
        }
    }
}

async fn copy_number(from: &mut (impl AsyncRead + Unpin), to: &mut Vec<u8>) -> io::Result<u64> {
    let number = from.read_u64().await?;
    to.extend(number.to_be_bytes());
    Ok(number)
}

/// Copies a length, and then that many bytes.
async fn copy_sized(from: &mut (impl AsyncRead + Unpin), to: &mut Vec<u8>) -> io::Result<()> {
    let length = copy_number(from, to).await?;
    match from.take(length).read_to_end(to).await? as u64 == length {
        true => Ok(()),
        false => Err(io::ErrorKind::UnexpectedEof.into()),
    }
}

/// Drops the repeats from one stream that a member sends.
#[derive(Default)]
pub(super) struct StreamFilter {
    /// The last append that was passed on.
    passed: Append,
    /// When that left the hub, and for how long its repeats are dropped.
    patience: Option<(Instant, Duration)>,
    /// The last append of the stream, if it was dropped and ends elsewhere than `passed`.
    dropped: Option<(Append, Bytes)>,
    answered_at: Option<Instant>,
    /// The last heartbeat or answer, when it came, and whether it was a heartbeat.
    sign_of_life: Option<(Bytes, Instant, bool)>,
}

impl StreamFilter {
    /// The bytes to pass on when the member has sent nothing for [`RESEND_EVERY`], if any.
    pub fn resend(&self, now: Instant, can_elect: bool) -> Option<Bytes> {
        let (bytes, at, is_leaders) = self.sign_of_life.as_ref()?;
        (now < *at + RESEND_FOR && !(*is_leaders && can_elect)).then(|| bytes.clone())
    }

    /// Notes that what was passed on has yet to leave the hub, so that no answer to it is due.
    pub fn note_backlog(&mut self, now: Instant) {
        if let Some((since, _)) = &mut self.patience {
            *since = now;
        }
    }

    /// The bytes to pass on for `frame`, if any.
    pub fn pass(&mut self, now: Instant, frame: Frame) -> Option<Bytes> {
        let Frame { mut bytes, content } = frame;
        let mut patience = PATIENCE_PER_BYTE * bytes.len() as u32;
        match content {
            Content::Other => return Some(bytes),
            Content::Heartbeat => {
                self.sign_of_life = Some((bytes.clone(), now, true));
                return Some(bytes);
            }
            Content::HeartbeatAnswer => {
                self.sign_of_life = Some((bytes.clone(), now, false));
                return is_due(&mut self.answered_at, now, STREAMED_ANSWERS_APART).then_some(bytes);
            }
            Content::Append(append) => {
                let is_repeat = (append.term, append.after)
                    == (self.passed.term, self.passed.after)
                    && self.passed.last > self.passed.after;
                if let Some((passed_at, earlier)) = self.patience.filter(|_| is_repeat) {
                    if now < passed_at + earlier {
                        self.dropped = (append != self.passed).then_some((append, bytes));
                        return None;
                    }
                    patience = patience.max(2 * earlier);
                }
                (self.passed, self.dropped) = (append, None);
            }
            Content::Continuation(count) => {
                // The receiver would misplace these entries unless it has read the append before.
                if let Some((append, before)) = self.dropped.take() {
                    (self.passed, bytes) = (append, [before, bytes].concat().into());
                }
                self.passed.after = self.passed.last;
                self.passed.last += count;
            }
        }
        self.patience = Some((now, patience.min(PATIENCE_MAX)));
        Some(bytes)
    }
}

/// Thins out the short messages that other members post one by one, for lack of a stream.
#[derive(Default)]
pub(super) struct PostFilter(HashMap<u64, Posting>);

/// One member's present run of posts.
struct Posting {
    began_at: Instant,
    last_at: Instant,
    heartbeat_at: Option<Instant>,
}

impl PostFilter {
    pub fn passes(&mut self, now: Instant, posted: Bytes) -> bool {
        let Ok(Message { kind, from, .. }) = Message::decode(posted) else {
            return true;
        };
        self.0
            .retain(|_, posting| now < posting.last_at + POSTING_ENDS_AFTER);
        let posting = self.0.entry(from).or_insert(Posting {
            began_at: now,
            last_at: now,
            heartbeat_at: None,
        });
        posting.last_at = now;
        match kind {
            APPEND | HEARTBEAT if now < posting.began_at + STREAMS_WAIT => false,
            HEARTBEAT | HEARTBEAT_ANSWER => {
                is_due(&mut posting.heartbeat_at, now, POSTED_HEARTBEATS_APART)
            }
            _ => true,
        }
    }
}

/// Whether `gap` has passed since `last_at`, which then becomes `now`.
fn is_due(last_at: &mut Option<Instant>, now: Instant, gap: Duration) -> bool {
    let is_due = last_at.is_none_or(|at| now >= at + gap);
    if is_due {
        *last_at = Some(now);
    }
    is_due
}

#[cfg(test)]
mod tests {
    use super::*;

    static ENTRY: [u8; 100_000] = [7; 100_000];

    fn message(kind: i32, term: u64, index: u64, entries: usize) -> Vec<u8> {
        let (from, entries) = (1, vec![Bytes::from_static(&ENTRY); entries]);
        Message {
            kind,
            from,
            term,
            index,
            entries,
        }
        .encode_to_vec()
    }

    fn sized(bytes: &[u8]) -> Vec<u8> {
        [&(bytes.len() as u64).to_be_bytes(), bytes].concat()
    }

    fn append(term: u64, after: u64, entries: usize) -> Vec<u8> {
        [vec![2], sized(&message(APPEND, term, after, entries))].concat()
    }

    fn continuation() -> Vec<u8> {
        [&[1][..], &1u64.to_be_bytes(), &sized(&ENTRY), &[0; 8]].concat()
    }

    #[tokio::test]
    async fn a_silent_member_seems_alive_for_a_while_but_a_leader_only_if_none_could_follow_it() {
        for (kind, can_elect, is_resent) in [
            (HEARTBEAT_ANSWER, true, true),
            (HEARTBEAT, false, true),
            (HEARTBEAT, true, false),
            (APPEND, false, false),
        ] {
            let (now, mut filter) = (Instant::now(), StreamFilter::default());
            let bytes = sized(&message(kind, 1, 0, 0));
            let frame = Frame::read(&mut &bytes[..], Framing::Messages).await;
            filter.pass(now, frame.unwrap());
            let resent = filter.resend(now + RESEND_EVERY, can_elect);
            assert_eq!(resent, is_resent.then(|| bytes.into()));
            assert_eq!(filter.resend(now + RESEND_FOR, can_elect), None);
        }
    }

    /// Sends each frame at its time in milliseconds, and expects those at the places `passed`.
    async fn check(framing: Framing, frames: &[(u64, Vec<u8>)], passed: &[usize]) {
        let (start, mut filter, mut received) = (Instant::now(), StreamFilter::default(), vec![]);
        let stream: Vec<u8> = frames.iter().flat_map(|(_, bytes)| bytes.clone()).collect();
        let mut stream = &stream[..];
        for &(at_ms, _) in frames {
            let frame = Frame::read(&mut stream, framing).await.unwrap();
            received.extend(filter.pass(start + Duration::from_millis(at_ms), frame));
        }
        let expected: Vec<&[u8]> = passed.iter().map(|&place| &frames[place].1[..]).collect();
        assert!(received.concat() == expected.concat());
    }

    #[tokio::test]
    async fn a_probe_is_repeated_only_after_waits_that_double() {
        let times = [0, 50, 3_900, 4_100, 12_000, 12_200];
        let frames = times.map(|at_ms| (at_ms, append(2, 5, 10)));
        check(Framing::Appends, &frames, &[0, 3, 5]).await;
        let frames = times.map(|at_ms| (at_ms, sized(&message(APPEND, 2, 5, 10))));
        check(Framing::Messages, &frames, &[0, 3, 5]).await;
    }

    #[tokio::test]
    async fn appends_that_repeat_nothing_all_pass() {
        let frames = [
            append(2, 5, 0),
            append(2, 5, 1),
            vec![0],
            append(3, 5, 1),
            continuation(),
            append(3, 4, 1),
        ];
        let frames = frames.map(|frame| (0, frame));
        check(Framing::Appends, &frames, &[0, 1, 2, 3, 4, 5]).await;
    }

    #[tokio::test]
    async fn a_continuation_always_follows_an_append_that_ends_where_it_begins() {
        for (entries, passed) in [(2, &[0, 2][..]), (3, &[0, 1, 2])] {
            let frames = [append(2, 5, 2), append(2, 5, entries), continuation()];
            check(Framing::Appends, &frames.map(|frame| (0, frame)), passed).await;
        }
    }

    #[tokio::test]
    async fn a_burst_of_answers_to_heartbeats_prompts_one_probe() {
        let answer = message(HEARTBEAT_ANSWER, 2, 0, 0);
        let frames = [0, 1, 2, 50].map(|at_ms| (at_ms, sized(&answer)));
        check(Framing::Messages, &frames, &[0, 3]).await;
    }

    #[test]
    fn posted_heartbeats_pass_only_if_the_streams_stay_down_and_votes_always_do() {
        const VOTE: i32 = 5;
        let (start, mut filter) = (Instant::now(), PostFilter::default());
        for (at_ms, kind, passes) in [
            (0, HEARTBEAT, false),
            (1, VOTE, true),
            (2, APPEND, false),
            (2_000, HEARTBEAT, true),
            (2_050, HEARTBEAT, false),
            (2_060, APPEND, true),
            (3_000, HEARTBEAT, true),
            (9_000, HEARTBEAT, false),
        ] {
            let (now, posted) = (start + Duration::from_millis(at_ms), message(kind, 2, 0, 0));
            assert_eq!(filter.passes(now, posted.into()), passes, "at {at_ms} ms");
        }
    }
}
