//! Reading many rows on several threads. The results are those of one thread, in the same order.

use std::sync::Mutex;
use std::sync::atomic::{AtomicUsize, Ordering};
use std::thread;

/// The most threads that share one piece of work. It is the same on every machine, so that work is cut
/// alike everywhere.
pub const THREADS_MAX: usize = 8;
/// So many rows take ten times as long as starting a thread.
pub const PART_ROWS: usize = 1_024;

/// What `work` makes of each of `jobs`, which come to so many `rows` in all. Few rows start no thread.
pub fn on_threads<J: Sync, T: Send>(
    jobs: &[J],
    rows: usize,
    work: impl Fn(&J) -> T + Sync,
) -> Vec<T> {
    let threads = (rows / PART_ROWS).min(jobs.len()).min(THREADS_MAX);
    if threads <= 1 {
        return jobs.iter().map(work).collect();
    }
    let next = AtomicUsize::new(0);
    let take_jobs = || {
        let places = std::iter::repeat_with(|| next.fetch_add(1, Ordering::Relaxed));
        Vec::from_iter(places.map_while(|place| Some((place, work(jobs.get(place)?)))))
    };
    let mut results = thread::scope(|scope| {
        // If the system refuses a thread, the others take its jobs.
        let start = |_| thread::Builder::new().spawn_scoped(scope, take_jobs);
        let helpers = Vec::from_iter((1..threads).flat_map(start));
        let mut results = take_jobs();
        for helper in helpers {
            results.extend((helper.join()).unwrap_or_else(|it| std::panic::resume_unwind(it)));
        }
        results
    });
    results.sort_unstable_by_key(|&(place, _)| place);
    results.into_iter().map(|(_, result)| result).collect()
}

/// The results of two pieces of work on so many `rows`, which run side by side unless those are few.
pub fn both<A: Send, B>(
    rows: usize,
    one: impl FnOnce() -> A + Send,
    other: impl FnOnce() -> B,
) -> (A, B) {
    // If the system refuses a thread, this one takes its work.
    let one = Mutex::new(Some(one));
    let take_one = || {
        let work = one.lock().ok()?.take();
        work.map(|work| work())
    };
    thread::scope(|scope| {
        let start = || thread::Builder::new().spawn_scoped(scope, take_one).ok();
        let helper = (rows >= 2 * PART_ROWS).then(start).flatten();
        let other = other();
        let one = match helper {
            Some(helper) => (helper.join()).unwrap_or_else(|it| std::panic::resume_unwind(it)),
            None => take_one(),
        };
        (one.expect("it is taken once"), other)
    })
}

/// What `work` makes of each part of `rows`. All parts but the last are multiples of [`PART_ROWS`] long.
pub fn in_parts<R: Sync, T: Send>(rows: &[R], work: impl Fn(&[R]) -> T + Sync) -> Vec<T> {
    let length = rows.len().div_ceil(2 * THREADS_MAX).max(1);
    let parts = Vec::from_iter(rows.chunks(length.next_multiple_of(PART_ROWS)));
    on_threads(&parts, rows.len(), |part| work(part))
}

/// What `work` makes of each of `rows`, unless that is nothing.
pub fn filter_map_in_parts<R: Sync, T: Send>(
    rows: &[R],
    work: impl Fn(&R) -> Option<T> + Sync,
) -> Vec<T> {
    let of_part = |part: &[R]| Vec::from_iter(part.iter().filter_map(&work));
    if rows.len() <= PART_ROWS {
        return of_part(rows);
    }
    let parts = in_parts(rows, of_part);
    let mut all = Vec::with_capacity(parts.iter().map(Vec::len).sum());
    parts.into_iter().for_each(|part| all.extend(part));
    all
}

/// What `work` makes of each of `rows`.
pub fn map_in_parts<R: Sync, T: Send>(rows: &[R], work: impl Fn(&R) -> T + Sync) -> Vec<T> {
    filter_map_in_parts(rows, |row| Some(work(row)))
}

#[cfg(test)]
mod tests {
    use std::sync::Barrier;

    use super::*;

    #[test]
    fn any_number_of_rows_keeps_its_order() {
        for count in [0, 1, PART_ROWS, PART_ROWS + 1, 2 * PART_ROWS, 50_001] {
            let rows = Vec::from_iter(0..count);
            let if_even = |&row: &usize| row.is_multiple_of(2).then_some(row);
            let even = Vec::from_iter((0..count).step_by(2));
            assert_eq!(filter_map_in_parts(&rows, if_even), even);
            assert_eq!(in_parts(&rows, <[usize]>::to_vec).concat(), rows);
        }
    }

    #[test]
    fn only_many_rows_start_threads() {
        let (jobs, own) = ([(); THREADS_MAX], thread::current().id());
        let threads = on_threads(&jobs, PART_ROWS, |()| thread::current().id());
        assert_eq!(threads, [own; THREADS_MAX]);
        let all_under_way = Barrier::new(THREADS_MAX);
        let waits = on_threads(&jobs, usize::MAX, |()| all_under_way.wait());
        assert_eq!(waits.len(), THREADS_MAX);
        let id = || thread::current().id();
        assert_eq!(both(PART_ROWS, id, id), (own, own));
        assert_ne!(both(usize::MAX, id, id).0, own);
    }
}
