//! The hours that a shard's trees learn from, and their quantiles.

use pulp::Arch;
use tamsin_records::Row;

use super::Settings;
use super::counting::{Block, LANES};
use super::forest::code;
use crate::features::Features;
use crate::hashing::{key_of, mix};
use crate::vectors::vectorised;

/// In how many places an input can be cut.
pub const QUANTILES: usize = 63;

/// No code counts as more than one in this many hours when cuts are placed. Many inputs are mostly
/// "never measured", and all their cuts would otherwise fall there.
const COMMONEST_ONE_IN: u64 = 16;

/// The hours that have one label.
#[derive(Default)]
pub struct Class {
    /// One hour's codes after another, each in whole blocks.
    pub codes: Vec<Block>,
    /// Every chance that an hour takes comes from its key, and never from its place in this list.
    pub keys: Vec<u32>,
}

/// What a run has read.
pub struct Hours {
    /// Those without sepsis, which are thinned, and then the septic ones.
    pub classes: [Class; 2],
    /// How many labelled hours there were before the thinning.
    pub records: u64,
    /// How many blocks an hour has.
    pub blocks: usize,
}

impl Hours {
    pub fn new(features: &Features) -> Self {
        Self {
            classes: Default::default(),
            records: 0,
            blocks: features.width().div_ceil(LANES),
        }
    }

    pub fn add(&mut self, stay: &[Row], features: &Features, settings: &Settings, arch: Arch) {
        let stay_key = key_of(stay);
        let choose = |row: &Row| {
            let is_septic = row.label?;
            self.records += 1;
            let key = mix(stay_key, row.hour.into());
            let is_kept = is_septic || ((key >> 32) as u32).is_multiple_of(settings.one_in);
            is_kept.then_some((is_septic, key as u32))
        };
        features.each_chosen_example(stay, choose, |(is_septic, key), inputs| {
            let Class { codes, keys } = &mut self.classes[usize::from(is_septic)];
            keys.push(key);
            let first = codes.len();
            codes.resize(first + self.blocks, [0; LANES]);
            let codes = codes[first..].as_flattened_mut();
            vectorised(
                arch,
                #[inline(always)]
                || std::iter::zip(codes, inputs).for_each(|(to, &input)| *to = code(input)),
            );
        });
    }

    /// For each block, the quantiles of its inputs. They are of these very hours, so a run that lacks
    /// a patient finds them afresh.
    pub fn quantiles(&self, settings: &Settings) -> Vec<[Block; QUANTILES]> {
        let mut counts = vec![[0_u32; 256]; self.blocks * LANES];
        let others_one_in = settings.septic_weight / settings.one_in;
        for (class, one_in) in std::iter::zip(&self.classes, [others_one_in, 1]) {
            let hours = std::iter::zip(&class.keys, class.codes.chunks_exact(self.blocks));
            for (_, codes) in hours.filter(|(key, _)| key.is_multiple_of(one_in)) {
                for (counts, &code) in std::iter::zip(&mut counts, codes.as_flattened()) {
                    counts[usize::from(code)] += 1;
                }
            }
        }
        let mut blocks = vec![[[0; LANES]; QUANTILES]; self.blocks];
        for (input, counts) in counts.iter().enumerate() {
            for (codes, code) in std::iter::zip(&mut blocks[input / LANES], quantiles(counts)) {
                codes[input % LANES] = code;
            }
        }
        blocks
    }
}

fn quantiles(counts: &[u32; 256]) -> impl Iterator<Item = u8> {
    const PLACES: u64 = QUANTILES as u64;
    let hours: u64 = counts.iter().copied().map(u64::from).sum();
    let mut total = 0;
    let up_to = counts.map(|count| {
        total += u64::from(count).min(hours.div_ceil(COMMONEST_ONE_IN));
        total
    });
    (0..PLACES).map(move |place| {
        let wanted = total * (2 * place + 1) / (2 * PLACES);
        up_to.partition_point(|&up_to| up_to <= wanted).min(255) as u8
    })
}
