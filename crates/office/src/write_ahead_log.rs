//! Reads the frames of SQLite's [write-ahead log](https://sqlite.org/fileformat.html#the_write_ahead_log).
//!
//! SQLite takes the first frame with a wrong checksum for the end of the log. One rotten bit thus leaves a
//! database that looks sound, and that lacks every later commit.

use std::fs::File;
use std::io;
use std::os::unix::fs::FileExt;
use std::path::Path;

use tamsin_files::if_present;

use crate::database::LOG_FILE;

/// The size of SQLite's pages, which every release has set.
pub(crate) const PAGE: usize = 1_024;
pub(crate) const HEADER_BYTES: usize = 32;
const FRAME_HEADER_BYTES: usize = 24;
const FRAME_BYTES: usize = FRAME_HEADER_BYTES + PAGE;

/// The frames that were committed since a log last began afresh, whether they are sound or not.
#[derive(Default)]
pub(crate) struct Frames {
    /// The number of each one's page, and where that lies in the log.
    pub pages: Vec<(u32, u64)>,
    /// Where SQLite stops, if any commit lies there or beyond.
    pub broken_at: Option<u64>,
    /// How many do. A power cut can tear the last commit, but no earlier one.
    pub hidden_commits: usize,
}

impl Frames {
    /// It passes over what cannot be read, which SQLite reports itself.
    pub fn of(folder: &Path) -> io::Result<Self> {
        let Some(log) = if_present(File::open(folder.join(LOG_FILE)))? else {
            return Ok(Self::default());
        };
        let header = read::<HEADER_BYTES>(&log, 0);
        let (mut was_read, header) = (header.is_some(), header.unwrap_or_default());
        let is_big_endian = header[3] & 1 == 1;
        let mut sum = checksum([0; 2], &header[..24], is_big_endian);
        let mut end = (sum != words(&header[24..])).then_some(0);
        // The header and each of the present frames have the same salt.
        let first = read::<FRAME_HEADER_BYTES>(&log, HEADER_BYTES as u64);
        let salt = match first.filter(|_| end.is_some() || !was_read) {
            Some(first) => words(&first[8..16]),
            None => words(&header[16..24]),
        };
        let (mut frames, mut committed) = (Self::default(), 0);
        for offset in (HEADER_BYTES as u64..log.metadata()?.len()).step_by(FRAME_BYTES) {
            let Some(frame) = read::<FRAME_BYTES>(&log, offset) else {
                was_read &= end.is_some();
                continue;
            };
            let is_present = words(&frame[8..16]) == salt;
            if end.is_none() {
                sum = checksum(sum, &frame[..8], is_big_endian);
                sum = checksum(sum, &frame[FRAME_HEADER_BYTES..], is_big_endian);
                end = (!is_present || sum != words(&frame[16..24])).then_some(offset);
            }
            if is_present {
                let [page, pages_if_commit] = words(&frame[..8]);
                (frames.pages).push((page, offset + FRAME_HEADER_BYTES as u64));
                if pages_if_commit != 0 {
                    committed = frames.pages.len();
                    frames.hidden_commits += usize::from(end.is_some() && was_read);
                }
            }
        }
        frames.pages.truncate(committed);
        frames.broken_at = end.filter(|_| frames.hidden_commits > 0);
        Ok(frames)
    }
}

pub(crate) fn read<const BYTES: usize>(file: &File, offset: u64) -> Option<[u8; BYTES]> {
    let mut bytes = [0; BYTES];
    file.read_exact_at(&mut bytes, offset).ok().map(|()| bytes)
}

/// The two numbers in these eight bytes.
fn words(bytes: &[u8]) -> [u32; 2] {
    let (words, _) = bytes.as_chunks();
    [words[0], words[1]].map(u32::from_be_bytes)
}

fn checksum(mut sum: [u32; 2], bytes: &[u8], is_big_endian: bool) -> [u32; 2] {
    for pair in bytes.chunks_exact(8) {
        let [one, other] = words(pair).map(|it| if is_big_endian { it } else { it.swap_bytes() });
        sum[0] = sum[0].wrapping_add(one).wrapping_add(sum[1]);
        sum[1] = sum[1].wrapping_add(other).wrapping_add(sum[0]);
    }
    sum
}
