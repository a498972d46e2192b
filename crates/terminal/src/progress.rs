//! Shows that long work is moving: a bar on a terminal, and a line now and then anywhere else.

use std::io::{IsTerminal, stderr};
use std::time::Duration;

use indicatif::{ProgressBar, ProgressStyle};

const LINE_EVERY: Duration = Duration::from_secs(5);

/// Counts `unit`s, out of `total` if that is known. The bar clears itself when dropped.
pub fn bar(unit: &'static str, total: Option<u64>) -> ProgressBar {
    let (bar, template) = match total {
        Some(total) => (
            ProgressBar::new(total),
            "{bar:40} {human_pos} of {human_len} {prefix}, {eta} left {msg}",
        ),
        None => (
            ProgressBar::no_length(),
            "{spinner} {human_pos} {prefix} in {elapsed} {msg}",
        ),
    };
    let bar = bar
        .with_style(ProgressStyle::with_template(template).expect("a valid template"))
        .with_prefix(unit);
    if stderr().is_terminal() {
        bar.enable_steady_tick(Duration::from_millis(200));
    } else {
        let watched = bar.downgrade();
        std::thread::spawn(move || {
            loop {
                std::thread::sleep(LINE_EVERY);
                let Some(bar) = watched.upgrade().filter(|bar| !bar.is_finished()) else {
                    break;
                };
                let count = count_of(bar.position(), bar.length());
                eprintln!("{count} {unit} {}", bar.message());
            }
        });
    }
    bar
}

/// Leaves out a total that is not known yet, or that was estimated too low.
fn count_of(done: u64, total: Option<u64>) -> String {
    match total {
        Some(total) if total >= done.max(1) => format!("{done} of {total}"),
        _ => done.to_string(),
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_count_never_exceeds_the_total_that_it_names() {
        let counts = [Some(0), Some(6), Some(7), None].map(|total| count_of(7, total));
        assert_eq!(counts, ["7", "7", "7 of 7", "7"]);
    }
}
