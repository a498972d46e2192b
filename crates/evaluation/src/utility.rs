//! The utility function of the PhysioNet/Computing in Cardiology Challenge 2019 (Reyna et al.
//! 2020).
//!
//! An alert earns most six hours before onset, and something from twelve before to three after.
//! Silence in the last nine of those hours costs up to 2, and a false alert 0.05. The score is 0
//! for never alerting and 1 at best.

use tamsin_records::Row;

const EARLIEST_HOURS: f64 = -12.0;
const BEST_HOURS: f64 = -6.0;
const LATEST_HOURS: f64 = 3.0;
const FALSE_ALERT: f64 = -0.05;
const WORST_SILENCE: f64 = -2.0;

/// The hour at which sepsis begins. Labels run six hours ahead of it.
pub fn onset(stay: &[Row]) -> Option<f64> {
    stay.iter()
        .find(|row| row.label == Some(true))
        .map(|row| f64::from(row.hour) - BEST_HOURS)
}

/// The utility of an alert at `hour`, less that of silence.
pub fn alert_gain(hour: u32, onset: Option<f64>) -> f64 {
    match onset.map(|onset| f64::from(hour) - onset) {
        None => FALSE_ALERT,
        Some(since) if since <= BEST_HOURS => {
            ((since - EARLIEST_HOURS) / (BEST_HOURS - EARLIEST_HOURS)).max(FALSE_ALERT)
        }
        Some(since) if since <= LATEST_HOURS => {
            let lateness = (since - BEST_HOURS) / (LATEST_HOURS - BEST_HOURS);
            (1.0 - lateness) - WORST_SILENCE * lateness
        }
        Some(_) => 0.0,
    }
}
