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
                let of_total = bar
                    .length()
                    .map_or(String::new(), |total| format!(" of {total}"));
                eprintln!("{}{of_total} {unit} {}", bar.position(), bar.message());
            }
        });
    }
    bar
}
