//! Lets a start read its log on one thread while another fills the tables.

use std::sync::mpsc::sync_channel;
use std::{io, mem, thread};

/// Items are handed over once they stand for so many rows.
const BATCH_ROWS: usize = 4_096;

/// Runs `read`, and has another thread `fill` in each item that it gives, in order. Each has about so
/// many `rows`. Returns when all are filled in, and fails only for want of a thread.
pub fn fill_while_reading<T: Send, R>(
    fill: impl FnMut(T) + Send,
    rows: impl Fn(&T) -> usize,
    read: impl FnOnce(&mut dyn FnMut(T)) -> R,
) -> io::Result<R> {
    let (batches, queue) = sync_channel::<Vec<T>>(1);
    thread::scope(move |scope| {
        let filling = thread::Builder::new().name("filling".into());
        filling.spawn_scoped(scope, || queue.into_iter().flatten().for_each(fill))?;
        let (mut batch, mut batch_rows) = (Vec::new(), 0);
        // A send fails only if that thread has panicked, and then so does the scope.
        let outcome = read(&mut |item| {
            batch_rows += rows(&item).max(1);
            batch.push(item);
            if batch_rows >= BATCH_ROWS {
                batch_rows = 0;
                _ = batches.send(mem::take(&mut batch));
            }
        });
        _ = batches.send(batch);
        drop(batches);
        Ok(outcome)
    })
}
