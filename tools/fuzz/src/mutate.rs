//! Blind mutation, the same on every run.

use tamsin_synth::Dice;

/// What sits at the edges of lengths, varints, numbers and nesting.
const AWKWARD: &[&[u8]] = &[
    &[0; 8],
    &[0xff; 8],
    &[0xfe, 0xff, 0xff, 0xff, 0x0f],
    &[0xff, 0xff, 0xff, 0xff, 0xff, 0xff, 0xff, 0xff, 0x7f],
    &f32::INFINITY.to_le_bytes(),
    &f64::MAX.to_le_bytes(),
    b"0",
    b"-1",
    b"1e39",
    b"nan",
    b"inf",
    b"4294967296",
    b"9223372036854775807",
    b"null",
    b"\"",
    b"\n",
    "\u{20ac}".as_bytes(),
    &[b'['; 200],
];

/// One of the `seeds`, with a few changes that `round` decides.
pub fn mutant(seeds: &[Vec<u8>], round: u64) -> Vec<u8> {
    let mut dice = Dice::new(&[round]);
    let mut input = seeds[dice.below(seeds.len())].clone();
    (0..=dice.below(3)).for_each(|_| mutate(&mut input, &mut dice));
    input
}

fn mutate(input: &mut Vec<u8>, dice: &mut Dice) {
    let start = dice.below(input.len() + 1);
    let end = input.len().min(start + dice.below(9));
    let awkward = AWKWARD[dice.below(AWKWARD.len())];
    match dice.below(6) {
        0 if start < input.len() => input[start] ^= 1 << dice.below(8),
        1 if start < input.len() => input[start] = dice.bits() as u8,
        2 => drop(input.drain(start..end)),
        3 => drop(input.splice(start..start, input[dice.below(start + 1)..end].to_vec())),
        // Keeps the length, and so the offsets that a binary format relies on.
        4 => drop(input.splice(
            start..input.len().min(start + awkward.len()),
            awkward.iter().copied(),
        )),
        _ => drop(input.splice(start..end, awkward.iter().copied())),
    }
}
