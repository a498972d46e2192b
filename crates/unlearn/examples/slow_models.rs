//! Prints the tables of docs/slow-models.md:
//! `cargo run --release -p tamsin-unlearn --example slow_models`.

use rayon::prelude::*;
use tamsin_learn::blend::Blending;
use tamsin_protocol::Layout;
use tamsin_unlearn::{Forecast, Scenario};

/// Each line gives the worst figures of this many seeds.
const SEEDS: u64 = 5;
const RECORDS_A_HOSPITAL: u64 = 300_000;

const MONTH: Scenario = Scenario {
    days: 30.0,
    ..Scenario::CONSORTIUM
};

fn main() {
    let one_core = [(20, 50, 1), (100, 50, 1), (150, 50, 1), (250, 4, 1)];
    let more_cores = [
        (4, 50, 4),
        (20, 50, 8),
        (20, 50, 16),
        (100, 50, 8),
        (250, 4, 4),
    ];
    table("One core", MONTH, &one_core);
    table("More cores", MONTH, &more_cores);
    let growing = Scenario {
        slices_grow: true,
        ..MONTH
    };
    table("Slices that grow", growing, &[(250, 4, 1), (20, 50, 16)]);
    let alone = Scenario {
        has_base: false,
        ..MONTH
    };
    table("No base", alone, &[(20, 50, 1), (20, 50, 16), (250, 4, 1)]);
    let opt_outs = Scenario {
        requests_a_day: 45_000.0,
        storm_requests: 0,
        ..MONTH
    };
    table(
        "45,000 requests a day",
        opt_outs,
        &[(250, 4, 1), (20, 50, 16)],
    );
}

/// Each line is a number of shards, of slices and of cores.
fn table(title: &str, scenario: Scenario, lines: &[(u32, u32, u32)]) {
    println!("\n{title}\n");
    println!(
        "| shards x slices | cores | median wait | longest | serving | at the worst moment \
         | mean weight |"
    );
    println!("|---|---|---|---|---|---|---|");
    for &(shards, slices, cores) in lines {
        let scenario = |seed| Scenario {
            layout: Layout { shards, slices },
            cores,
            seed,
            ..scenario
        };
        let forecasts: Vec<Forecast> = (0..SEEDS)
            .into_par_iter()
            .map(|seed| scenario(seed).forecast())
            .collect();
        let most =
            |figure: fn(&Forecast) -> f64| forecasts.iter().map(figure).fold(f64::MIN, f64::max);
        let (serving, rule) = (-most(|it| -100.0 * it.mean_serving), Blending::SHARED);
        println!(
            "| {shards} x {slices} | {cores} | {:.1} h | {:.1} h | {serving:.0}% | {:.0}% \
             | {:.1}% |",
            most(|it| it.median_wait_hours),
            most(|it| it.longest_wait_hours),
            -most(|it| -100.0 * it.least_serving),
            serving * rule.weight * rule.standing(RECORDS_A_HOSPITAL / u64::from(shards)),
        );
    }
}
