//! How a frame of a keeper's copies begins, and how an intact one is known.

use std::io;
use std::os::unix::fs::FileExt;

/// The length of the body, the same with its bits inverted, and the body's checksum.
pub(crate) const HEADER_BYTES: usize = 16;
/// Frames begin at multiples of this, which is how the next is found after damage.
pub(crate) const ALIGNMENT_BYTES: u64 = 64;

/// The header and the body of the frame that begins at `offset` and before `end`, if it is intact.
pub(crate) fn frame_at(file: &impl FileExt, offset: u64, end: u64) -> io::Result<Option<Vec<u8>>> {
    let read = |bytes: &mut [u8]| match file.read_exact_at(bytes, offset) {
        Err(error) if error.kind() == io::ErrorKind::UnexpectedEof => Ok(false),
        outcome => outcome.map(|()| true),
    };
    let mut found = [0; HEADER_BYTES];
    let is_whole = read(&mut found)?;
    let [a, b, c, d, ..] = found;
    let length = u32::from_le_bytes([a, b, c, d]);
    let fits = offset + u64::from(length) <= end;
    if !is_whole || !fits || found[4..8] != (!length).to_le_bytes() {
        return Ok(None);
    }
    let mut frame = vec![0; HEADER_BYTES + length as usize];
    let is_whole = read(&mut frame)?;
    Ok((is_whole && header(length, &frame[HEADER_BYTES..]) == found).then_some(frame))
}

pub(crate) fn header(length: u32, body: &[u8]) -> [u8; HEADER_BYTES] {
    let mut header = [0; HEADER_BYTES];
    header[..4].copy_from_slice(&length.to_le_bytes());
    header[4..8].copy_from_slice(&(!length).to_le_bytes());
    header[8..].copy_from_slice(&blake3::hash(body).as_bytes()[..8]);
    header
}
