//! Prints the tables of docs/slow-models.md:
//! `cargo run --release -p tamsin-unlearn --example slow_models`.

use tamsin_protocol::Layout;
use tamsin_unlearn::{Forecast, Scenario};

/// Each line gives the worst figures of this many seeds.
const SEEDS: u64 = 5;

const ORDINARY: Scenario = Scenario {
    hospitals: 40,
    layout: Layout {
        shards: 20,
        slices: 50,
    },
    threads: 1,
    full_retrain_hours: 72.0,
    hospitals_a_patient: 1.3,
    requests_a_day: 2000.0,
    days: 30.0,
    storm_requests: 5000,
    storm_hours: 1.0,
    seed: 0,
};

fn main() {
    let layouts = [
        (20, 50),
        (100, 10),
        (200, 5),
        (250, 4),
        (500, 2),
        (1000, 1),
        (250, 1),
        (250, 16),
        (1000, 4),
    ];
    table("2,000 requests a day and a storm", ORDINARY, &layouts);
    table(
        "The same on 8 threads",
        Scenario {
            threads: 8,
            ..ORDINARY
        },
        &[(20, 50), (250, 4), (400, 4)],
    );
    let storm = Scenario {
        threads: 4,
        requests_a_day: 0.0,
        days: 0.0,
        ..ORDINARY
    };
    table(
        "A storm alone, on 4 threads",
        storm,
        &[(20, 50), (20, 4), (20, 1), (100, 4)],
    );
    let opt_outs = Scenario {
        requests_a_day: 45_000.0,
        storm_requests: 0,
        ..ORDINARY
    };
    table(
        "45,000 requests a day",
        opt_outs,
        &[(20, 50), (250, 4), (1000, 4), (2500, 4), (5000, 4)],
    );
    table(
        "The same at 400 hospitals",
        Scenario {
            hospitals: 400,
            ..opt_outs
        },
        &[(20, 50), (250, 4), (500, 4)],
    );
}

fn table(title: &str, scenario: Scenario, layouts: &[(u32, u32)]) {
    println!("\n{title}\n");
    println!(
        "| shards x slices | median wait | p99 | longest | least serving \
         | at the worst hospital | replayed |"
    );
    println!("|---|---|---|---|---|---|---|");
    for &(shards, slices) in layouts {
        let forecast = |seed| {
            Scenario {
                layout: Layout { shards, slices },
                seed,
                ..scenario
            }
            .forecast()
        };
        let forecasts: Vec<Forecast> = (0..SEEDS).map(forecast).collect();
        let most =
            |figure: fn(&Forecast) -> f64| forecasts.iter().map(figure).fold(f64::MIN, f64::max);
        println!(
            "| {shards} x {slices} | {:.1} h | {:.1} h | {:.1} h | {:.0}% | {:.0}% | {:.1} F |",
            most(|it| it.median_wait_hours),
            most(|it| it.p99_wait_hours),
            most(|it| it.longest_wait_hours),
            -most(|it| -100.0 * it.least_serving),
            -most(|it| -100.0 * it.least_serving_at_a_hospital),
            most(|it| it.replayed),
        );
    }
}
