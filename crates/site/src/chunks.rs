//! Reading a long file with only a piece of it in memory.

use std::io;
use std::os::unix::fs::FileExt;

const CHUNK_BYTES: usize = 1 << 20;

/// Shows `visit` the file from `offset` on, a piece and its offset at a time.
pub(crate) fn each_chunk(
    file: &impl FileExt,
    mut offset: u64,
    mut visit: impl FnMut(u64, &[u8]) -> io::Result<()>,
) -> io::Result<()> {
    let mut chunk = vec![0; CHUNK_BYTES];
    while let length @ 1.. = file.read_at(&mut chunk, offset)? {
        visit(offset, &chunk[..length])?;
        offset += length as u64;
    }
    Ok(())
}
