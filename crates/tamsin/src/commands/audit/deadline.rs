//! Ends an audit that may no longer keep what it has read.
//!
//! Nothing gentler than the end of the process reaches a learner that is stuck, and the site sweeps
//! the workers. An audit that is suspended cannot end itself, so the kernel is always set to kill it.

use std::sync::Arc;
use std::time::Duration;
use std::{io, thread};

use tamsin_worker::{Custody, Reading};

const GLANCE: Duration = Duration::from_secs(1);

/// How long the audit gets to say why it ends, before it is killed.
const GRACE: Duration = Duration::from_secs(5);

/// Watches each reading that `custody` will have.
pub fn enforce(custody: Arc<Custody>) -> io::Result<()> {
    let kill_in = killer()?;
    kill_in(Reading::WAIT_MAX);
    let watch = move || {
        loop {
            let reading = custody.reading();
            let time_left = reading.as_deref().map(Reading::time_left);
            kill_in(time_left.unwrap_or(Reading::WAIT_MAX) + GRACE);
            if let Some(reason) = reading.and_then(|reading| reading.reason_to_end()) {
                kill_in(GRACE);
                eprintln!("The audit has ended without a verdict, because {reason}.");
                std::process::exit(3);
            }
            thread::sleep(GLANCE);
        }
    };
    thread::Builder::new().spawn(watch).map(drop)
}

/// A function that has this process killed after some time, unless it is called again by then.
#[cfg(target_os = "linux")]
#[allow(unsafe_code, reason = "no other timer can send SIGKILL")]
fn killer() -> io::Result<impl Fn(Duration)> {
    // SAFETY: it is a C structure, for which all zeros are valid.
    let mut event: libc::sigevent = unsafe { std::mem::zeroed() };
    (event.sigev_notify, event.sigev_signo) = (libc::SIGEV_SIGNAL, libc::SIGKILL);
    let mut timer = std::ptr::null_mut();
    // SAFETY: both pointers are valid during the call, and neither is kept.
    if unsafe { libc::timer_create(libc::CLOCK_BOOTTIME, &mut event, &mut timer) } != 0 {
        return Err(io::Error::last_os_error());
    }
    let timer = timer as usize;
    Ok(move |time: Duration| {
        // SAFETY: as for the event.
        let mut setting: libc::itimerspec = unsafe { std::mem::zeroed() };
        setting.it_value.tv_sec = time.as_secs() as _;
        // SAFETY: the timer is never deleted, and the setting is valid during the call.
        unsafe { libc::timer_settime(timer as _, 0, &setting, std::ptr::null_mut()) };
    })
}

/// Other systems have no such timer.
#[cfg(not(target_os = "linux"))]
fn killer() -> io::Result<impl Fn(Duration)> {
    Ok(|_: Duration| ())
}
