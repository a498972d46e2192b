//! A digest of a saved state, which is the same at every hub that has applied the same entries.
//!
//! Hubs save at different moments, so their files differ, and so may the numbers of their tables. The
//! digest is a sum of hashes, one for each row with the place of its table in the state, and one for the
//! rest of the state. Any threads can therefore share the rows. It guards against faults and not against
//! malice, since a hub can write the ledger anyway.

use std::collections::HashMap;
use std::io;
use std::ops::Bound;
use std::sync::atomic::{AtomicBool, Ordering::Relaxed};

use rayon::ThreadPoolBuilder;
use rayon::prelude::*;
use serde::{Deserialize, Serialize};
use tamsin_ledger::Fingerprint;
use tamsin_protocol::LogIndex;
use tamsin_tables::TableId;
use xxhash_rust::xxh3::xxh3_128_with_seed;

use crate::database::root::read_root;
use crate::database::snapshot::TreeSnapshot;

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub(in crate::database) struct Digest {
    pub log_index: LogIndex,
    pub fingerprint: Fingerprint,
    sum: u128,
}

/// Reads all of `rows` on so many `threads`, unless it `is_given_up` meanwhile.
pub(in crate::database) fn digest(
    rows: &TreeSnapshot,
    threads: usize,
    is_given_up: &AtomicBool,
) -> io::Result<Digest> {
    let (header, mut state) = read_root(rows)?.ok_or(io::ErrorKind::NotFound)?;
    let numbers = tamsin_tables::take_ids(&mut state).into_iter();
    let places = (numbers.zip(1..)).filter_map(|(number, place)| Some((number?, place)));
    let places: HashMap<TableId, u64> = places.collect();
    if places.keys().any(|&number| number > header.last_table) {
        return Err(io::ErrorKind::InvalidData.into());
    }
    let rest = postcard::to_stdvec(&state).map_err(io::Error::other)?;

    let mut starts = Vec::from_iter(rows.files().into_iter().map(|file| {
        let least = file.metadata.key_range.min();
        least.clone()
    }));
    starts.sort();
    starts.dedup();
    let sum_from = |at: usize| {
        let end = starts.get(at + 1).cloned();
        let end = end.map_or(Bound::Unbounded, Bound::Excluded);
        let (mut sum, mut bytes, mut table) = (0u128, Vec::new(), (0, None));
        for row in rows.rows_from(&starts[at], end) {
            let row = row?;
            let (number, key) =
                (row.key.user_key.split_first_chunk()).ok_or(io::ErrorKind::InvalidData)?;
            let number = TableId::from_be_bytes(*number);
            if is_given_up.load(Relaxed) || number > header.last_table {
                return Err(io::Error::other("the digest was not finished"));
            } else if number != table.0 {
                table = (number, places.get(&number).copied());
            }
            // The other rows are the root, and those of tables that the state has dropped.
            if let Some(place) = table.1 {
                bytes.clear();
                for field in [&(key.len() as u32).to_le_bytes(), key, &row.value] {
                    bytes.extend_from_slice(field);
                }
                sum = sum.wrapping_add(xxh3_128_with_seed(&bytes, place));
            }
        }
        Ok(sum)
    };
    let pool = ThreadPoolBuilder::new().num_threads(threads);
    let pool = pool.thread_name(|_| "digest".into()).build();
    let sums: Vec<u128> = pool.map_err(io::Error::other)?.install(|| {
        let parts = (0..starts.len()).into_par_iter().with_max_len(1);
        parts.map(sum_from).collect::<io::Result<_>>()
    })?;
    Ok(Digest {
        log_index: state.last_index(),
        fingerprint: header.fingerprint,
        sum: (sums.into_iter()).fold(xxh3_128_with_seed(&rest, 0), u128::wrapping_add),
    })
}
