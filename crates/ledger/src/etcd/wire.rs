//! The few messages and fields of etcd's v3 gRPC API (`rpc.proto`) that the ledger uses. They are
//! declared by hand so that building needs no `protoc`, as it would with the `etcd-client` crate.

use bytes::Bytes;
use prost::{Message, Oneof};

/// A request, with the method that takes it.
pub(crate) trait Call: Message + Clone + 'static {
    const METHOD: &'static str;
    type Reply: Message + Default + 'static;
}

macro_rules! calls {
    ($($request:ident => $method:literal -> $reply:ty;)*) => {$(
        impl Call for $request {
            const METHOD: &'static str = concat!("/etcdserverpb.", $method);
            type Reply = $reply;
        }
    )*};
}

calls! {
    Txn => "KV/Txn" -> TxnReply;
    Range => "KV/Range" -> RangeReply;
    Compact => "KV/Compact" -> ();
    Status => "Maintenance/Status" -> StatusReply;
    Defragment => "Maintenance/Defragment" -> ();
    Alarm => "Maintenance/Alarm" -> AlarmReply;
    MoveLeader => "Maintenance/MoveLeader" -> ();
    MemberList => "Cluster/MemberList" -> MemberListReply;
    MemberAdd => "Cluster/MemberAdd" -> MemberAddReply;
    MemberRemove => "Cluster/MemberRemove" -> ();
    MemberUpdate => "Cluster/MemberUpdate" -> ();
    MemberPromote => "Cluster/MemberPromote" -> ();
}

/// Declares messages as `field: Type = (prost attributes)`.
macro_rules! messages {
    ($($name:ident { $($field:ident: $type:ty = ($($attribute:tt)*),)* })*) => {$(
        #[derive(Clone, PartialEq, Message)]
        pub(crate) struct $name { $(#[prost($($attribute)*)] pub $field: $type,)* }
    )*};
}

messages! {
    Header {
        cluster_id: u64 = (uint64, tag = 1),
        member_id: u64 = (uint64, tag = 2),
        revision: i64 = (int64, tag = 3),
    }
    KeyValue {
        key: String = (string, tag = 1),
        mod_revision: i64 = (int64, tag = 3),
        value: Bytes = (bytes = "bytes", tag = 5),
    }
    Range {
        key: String = (string, tag = 1),
        range_end: String = (string, tag = 2),
        revision: i64 = (int64, tag = 4),
        serializable: bool = (bool, tag = 7),
    }
    RangeReply {
        kvs: Vec<KeyValue> = (message, repeated, tag = 2),
    }
    Put {
        key: String = (string, tag = 1),
        value: Bytes = (bytes = "bytes", tag = 2),
    }
    DeleteRange {
        key: String = (string, tag = 1),
        range_end: String = (string, tag = 2),
    }
    Compare {
        target: i32 = (int32, tag = 2),
        key: String = (string, tag = 3),
        version: Option<i64> = (int64, optional, tag = 4),
        mod_revision: Option<i64> = (int64, optional, tag = 6),
        value: Option<Bytes> = (bytes = "bytes", optional, tag = 7),
    }
    Op {
        request: Option<Request> = (oneof = "Request", tags = "1, 2, 3"),
    }
    OpReply {
        range: Option<RangeReply> = (message, optional, tag = 1),
    }
    Txn {
        compare: Vec<Compare> = (message, repeated, tag = 1),
        success: Vec<Op> = (message, repeated, tag = 2),
        failure: Vec<Op> = (message, repeated, tag = 3),
    }
    TxnReply {
        header: Header = (message, required, tag = 1),
        succeeded: bool = (bool, tag = 2),
        responses: Vec<OpReply> = (message, repeated, tag = 3),
    }
    Compact {
        revision: i64 = (int64, tag = 1),
        physical: bool = (bool, tag = 2),
    }
    Defragment {}
    Alarm {
        action: i32 = (int32, tag = 1),
        member_id: u64 = (uint64, tag = 2),
        kind: i32 = (int32, tag = 3),
    }
    RaisedAlarm {
        member_id: u64 = (uint64, tag = 1),
        kind: i32 = (int32, tag = 2),
    }
    AlarmReply {
        alarms: Vec<RaisedAlarm> = (message, repeated, tag = 2),
    }
    Status {}
    StatusReply {
        header: Header = (message, required, tag = 1),
        version: String = (string, tag = 2),
        leader: u64 = (uint64, tag = 4),
        raft_index: u64 = (uint64, tag = 5),
        is_learner: bool = (bool, tag = 10),
    }
    MoveLeader {
        target_id: u64 = (uint64, tag = 1),
    }
    Member {
        id: u64 = (uint64, tag = 1),
        peer_urls: Vec<String> = (string, repeated, tag = 3),
        is_learner: bool = (bool, tag = 5),
    }
    MemberList {}
    MemberListReply {
        members: Vec<Member> = (message, repeated, tag = 2),
    }
    MemberAdd {
        peer_urls: Vec<String> = (string, repeated, tag = 1),
        is_learner: bool = (bool, tag = 2),
    }
    MemberAddReply {
        member: Member = (message, required, tag = 2),
        members: Vec<Member> = (message, repeated, tag = 3),
    }
    MemberRemove {
        id: u64 = (uint64, tag = 1),
    }
    MemberUpdate {
        id: u64 = (uint64, tag = 1),
        peer_urls: Vec<String> = (string, repeated, tag = 2),
    }
    MemberPromote {
        id: u64 = (uint64, tag = 1),
    }
}

#[derive(Clone, PartialEq, Oneof)]
pub(crate) enum Request {
    #[prost(message, tag = 1)]
    Range(Range),
    #[prost(message, tag = 2)]
    Put(Put),
    #[prost(message, tag = 3)]
    DeleteRange(DeleteRange),
}

impl RaisedAlarm {
    pub fn lifting_if_for_space(&self) -> Option<Alarm> {
        const NO_SPACE: i32 = 1;
        const DEACTIVATE: i32 = 2;
        (self.kind == NO_SPACE).then_some(Alarm {
            action: DEACTIVATE,
            member_id: self.member_id,
            kind: self.kind,
        })
    }
}

impl Compare {
    pub fn absent(key: String) -> Self {
        const VERSION: i32 = 0;
        Self {
            target: VERSION,
            key,
            version: Some(0),
            ..Self::default()
        }
    }

    pub fn equal(key: String, value: Bytes) -> Self {
        const VALUE: i32 = 3;
        Self {
            target: VALUE,
            key,
            value: Some(value),
            ..Self::default()
        }
    }

    pub fn last_written_at(key: String, revision: i64) -> Self {
        const MOD: i32 = 2;
        Self {
            target: MOD,
            key,
            mod_revision: Some(revision),
            ..Self::default()
        }
    }
}

impl Op {
    /// Reads the keys in `keys`. It is up to date in a transaction that also writes; otherwise it
    /// is answered by one member alone, and may be stale.
    pub fn range(keys: std::ops::Range<String>) -> Self {
        Self::range_at(keys, 0)
    }

    /// The same as of a `revision`, of which 0 is the latest.
    pub fn range_at(keys: std::ops::Range<String>, revision: i64) -> Self {
        let range = Range {
            key: keys.start,
            range_end: keys.end,
            revision,
            serializable: true,
        };
        Self {
            request: Some(Request::Range(range)),
        }
    }

    pub fn get(key: String) -> Self {
        Self::range(key..String::new())
    }

    pub fn put(key: String, value: Bytes) -> Self {
        Self {
            request: Some(Request::Put(Put { key, value })),
        }
    }

    pub fn delete(keys: std::ops::Range<String>) -> Self {
        Self {
            request: Some(Request::DeleteRange(DeleteRange {
                key: keys.start,
                range_end: keys.end,
            })),
        }
    }
}

impl Txn {
    pub fn of(ops: impl Into<Vec<Op>>) -> Self {
        Self {
            success: ops.into(),
            ..Self::default()
        }
    }
}

impl TxnReply {
    /// What operation number `op` read.
    pub fn found(&self, op: usize) -> &[KeyValue] {
        self.responses
            .get(op)
            .and_then(|reply| reply.range.as_ref())
            .map_or(&[], |range| &range.kvs)
    }
}
