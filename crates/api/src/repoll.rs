//! Keeps a connection on its thread when it wakes itself.
//!
//! Hyper hands a request's body to its handler through a channel, although both run in one task.
//! Tokio takes that wake-up for a yield: it queues the task and rouses a second thread to steal it.
//! That would cost every prediction a system call and two switches of context.

use std::future::poll_fn;
use std::pin::Pin;
use std::sync::Arc;
use std::sync::atomic::{AtomicU8, Ordering};
use std::task::{Context, Poll, Wake, Waker};

use futures_util::task::AtomicWaker;

/// A future that is still awake after this many polls in a row gives other tasks their turn.
const POLLS_MAX: usize = 4;

const ASLEEP: u8 = 0;
const POLLING: u8 = 1;
const WOKEN: u8 = 2;

#[derive(Default)]
struct Alarm {
    state: AtomicU8,
    task: AtomicWaker,
}

impl Wake for Alarm {
    fn wake(self: Arc<Self>) {
        self.wake_by_ref();
    }

    fn wake_by_ref(self: &Arc<Self>) {
        if self.state.swap(WOKEN, Ordering::AcqRel) == ASLEEP {
            self.task.wake();
        }
    }
}

/// Runs `future`, and polls it again at once whenever it was woken during a poll.
pub fn repolling<F: Future>(mut future: Pin<&mut F>) -> impl Future<Output = F::Output> {
    let alarm = Arc::<Alarm>::default();
    let waker = Waker::from(alarm.clone());
    poll_fn(move |task| {
        alarm.task.register(task.waker());
        for _ in 0..POLLS_MAX {
            alarm.state.swap(POLLING, Ordering::AcqRel);
            let outcome = future.as_mut().poll(&mut Context::from_waker(&waker));
            if outcome.is_ready() || alarm.state.swap(ASLEEP, Ordering::AcqRel) != WOKEN {
                return outcome;
            }
        }
        task.waker().wake_by_ref();
        Poll::Pending
    })
}

#[cfg(test)]
mod tests {
    use std::pin::pin;

    use super::*;

    #[derive(Default)]
    struct Count(AtomicU8);

    impl Wake for Count {
        fn wake(self: Arc<Self>) {
            self.0.fetch_add(1, Ordering::Relaxed);
        }
    }

    /// Polls once, and then runs `afterwards`. Says whether the future was ready, and how often its
    /// task was woken.
    fn poll_once(future: impl Future, afterwards: impl FnOnce()) -> (bool, u8) {
        let (count, future) = (Arc::<Count>::default(), pin!(future));
        let (waker, mut future) = (Waker::from(count.clone()), pin!(repolling(future)));
        let outcome = future.as_mut().poll(&mut Context::from_waker(&waker));
        afterwards();
        (outcome.is_ready(), count.0.load(Ordering::Relaxed))
    }

    fn waking_itself(mut times: usize) -> impl Future {
        poll_fn(move |task| {
            if times == 0 {
                return Poll::Ready(());
            }
            times -= 1;
            task.waker().wake_by_ref();
            Poll::Pending
        })
    }

    #[test]
    fn a_future_that_wakes_itself_goes_on_without_the_scheduler() {
        assert_eq!(poll_once(waking_itself(POLLS_MAX - 1), || ()), (true, 0));
    }

    #[test]
    fn a_future_that_never_rests_gives_way() {
        assert_eq!(poll_once(waking_itself(usize::MAX), || ()), (false, 1));
    }

    #[test]
    fn a_later_wake_up_reaches_the_task() {
        let (sender, receiver) = tokio::sync::oneshot::channel();
        assert_eq!(poll_once(receiver, || _ = sender.send(())), (false, 1));
    }
}
