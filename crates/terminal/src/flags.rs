//! Flags that several commands take.

use tamsin_synth::{Ids, Settings, Sign};

/// The flags that describe a synthetic population.
#[derive(clap::Args)]
pub struct PopulationArgs {
    /// How many hospitals
    #[arg(long, default_value_t = 40, value_parser = clap::value_parser!(u16).range(1..))]
    sites: u16,
    /// How many hourly records in all, such as 50k or 12M
    #[arg(long, default_value = "12M", value_parser = count)]
    records: u64,
    /// How many times larger the largest hospital is than the smallest
    #[arg(long, default_value_t = Settings::new(1, 0).skew, value_parser = within::<1, 1000>)]
    skew: f32,
    /// The share of patients who are seen at two to six hospitals
    #[arg(long, default_value_t = Settings::new(1, 0).shared, value_parser = within::<0, 1>)]
    shared: f32,
    /// As --shared, but each hospital numbers its own patients: this share of them has two to six
    /// numbers, which are linked, and the same number at another hospital is a stranger's
    #[arg(long, value_name = "SHARE", conflicts_with = "shared", value_parser = within::<0, 1>)]
    linked: Option<f32>,
    /// The share of septic patients who show a sign that only members can learn, not the base
    /// [default: 0, or 0.75 with --sign]
    #[arg(long, value_name = "SHARE", value_parser = within::<0, 1>)]
    interaction: Option<f32>,
    /// Which sign that is. `pair`: chloride and magnesium lie on opposite sides of normal.
    /// `thresholds`: chloride and potassium are high, and magnesium is low. `parity`: an odd number
    /// of those three are low. `rhythm`: chloride cycles the other way than usual [default: pair]
    #[arg(long, value_name = "NAME")]
    sign: Option<Sign>,
    /// The same seed gives the same records
    #[arg(long, default_value_t = Settings::new(1, 0).seed)]
    seed: u64,
}

impl PopulationArgs {
    /// The population that they describe.
    pub fn settings(&self) -> Settings {
        let Self {
            sites,
            records,
            skew,
            shared,
            linked,
            interaction,
            sign,
            seed,
        } = *self;
        Settings {
            seed,
            hospitals: sites.into(),
            records,
            skew,
            interaction: interaction.unwrap_or(sign.map_or(0.0, |_| Sign::USUAL_SHARE)),
            sign: sign.unwrap_or(Sign::Pair),
            shared: linked.unwrap_or(shared),
            ids: linked.map_or(Ids::Shared, |_| Ids::Local),
        }
    }
}

/// Parses a count such as `5000`, `50k` or `12M`.
pub fn count(text: &str) -> Result<u64, &'static str> {
    let (digits, scale) = [("k", 1e3), ("M", 1e6)]
        .into_iter()
        .find_map(|(suffix, scale)| Some((text.strip_suffix(suffix)?, scale)))
        .unwrap_or((text, 1.0));
    let count = digits
        .parse::<f64>()
        .ok()
        .map(|number| number * scale)
        .filter(|count| (0.0..1e11).contains(count));
    count
        .map(|count| count.round() as u64)
        .ok_or("expected a count such as 5000, 50k or 12M")
}

/// Parses a number from `LOW` to `HIGH`.
pub fn within<const LOW: u16, const HIGH: u16>(text: &str) -> Result<f32, String> {
    let number = text
        .parse()
        .ok()
        .filter(|number| (f32::from(LOW)..=f32::from(HIGH)).contains(number));
    number.ok_or_else(|| format!("expected a number from {LOW} to {HIGH}"))
}
