//! Lets all who wait for an exchange with the ledger at one moment share one.

use std::sync::atomic::{AtomicU64, Ordering};

use tokio::sync::{Mutex, MutexGuard};

/// Counts the tries that have begun.
#[derive(Default)]
pub struct Tries {
    begun: AtomicU64,
}

impl Tries {
    /// Waits for `lock`. Returns nothing if a try has begun meanwhile, since that has seen all that
    /// the caller had done.
    pub async fn begin<'a, T>(&self, lock: &'a Mutex<T>) -> Option<MutexGuard<'a, T>> {
        let earlier = self.begun.load(Ordering::SeqCst);
        let guard = lock.lock().await;
        if self.begun.load(Ordering::SeqCst) > earlier {
            return None;
        }
        self.begun.fetch_add(1, Ordering::SeqCst);
        Some(guard)
    }
}

#[cfg(test)]
mod tests {
    use std::task::{Context, Waker};

    use super::*;

    #[tokio::test]
    async fn all_who_come_during_one_try_share_the_next() {
        let (tries, lock) = (Tries::default(), Mutex::new(()));
        let under_way = tries.begin(&lock).await.unwrap();
        let mut callers = Vec::from_iter((0..20).map(|_| Box::pin(tries.begin(&lock))));
        let context = &mut Context::from_waker(Waker::noop());
        for caller in &mut callers {
            assert!(caller.as_mut().poll(context).is_pending());
        }
        drop(under_way);
        let mut begun = 0;
        for caller in callers {
            begun += usize::from(caller.await.is_some());
        }
        assert_eq!(begun, 1);
        assert!(tries.begin(&lock).await.is_some());
    }
}
