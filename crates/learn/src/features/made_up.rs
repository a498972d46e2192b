//! Stays that no patient had, and that a patient could have had.

use tamsin_protocol::Digest;
use tamsin_records::Row;

use super::Features;
use super::history::Summary;

impl Features {
    /// A stay that depends only on `number` and the features file, with the same bits anywhere.
    ///
    /// Stays differ in length, in how far they stray from the normal ranges, and in how many of the
    /// signals that have a `seen` summary are ever measured. The other signals always are.
    pub fn made_up_stay(&self, number: u8) -> Vec<Row> {
        let reach = [0.5, 1.0, 2.0][usize::from(number % 3)];
        let measured_of_256 = [256, 0, 32, 128, 224][usize::from(number % 5)];
        let hours = [4, 8, 16, 32][usize::from(number % 4)];
        let mut stay = Vec::from_iter((1..=hours).map(Row::empty));
        for (place, signal) in self.signals.iter().enumerate() {
            let mut inputs = self.inputs.iter().filter(|input| input.signal == place);
            let is_optional = inputs.any(|input| matches!(input.summary, Summary::Seen));
            let [chance, level, ..] = dice(&[number, place as u8]);
            if is_optional && u16::from(chance) >= measured_of_256 {
                continue;
            }
            for row in &mut stay {
                let [chance, noise, ..] = dice(&[number, place as u8, row.hour as u8]);
                let [level, noise] = [level, noise].map(|die| f32::from(die.cast_signed()) / 128.0);
                if row.hour == 1 || !is_optional || chance < 24 {
                    signal.write(row, reach * (level + noise / 4.0));
                }
            }
        }
        stay
    }
}

fn dice(key: &[u8]) -> [u8; 32] {
    Digest::of("tamsin made-up stay 1", &[key]).0
}
