//! One file of ordered rows, which is written once.
//!
//! It is a tree of blocks. The lowest have the rows. Each higher one has a row for each block below it,
//! with that block's last key, place and checksum. So only the root's checksum need stay in memory.
//!
//! ```text
//! block = key value key value ...   where each of those ends:u32 ...   rows:u32
//! ```

use std::fs::File;
use std::io::{self, BufWriter, Write};
use std::os::unix::fs::FileExt;
use std::sync::{Arc, Mutex, PoisonError};

use serde::{Deserialize, Serialize};
use tamsin_tables::RawRow;
use xxhash_rust::xxh3::xxh3_64;

const BLOCK_BYTES: usize = 2 << 10;
const BUFFER_BYTES: usize = 64 << 10;
const NUMBER_BYTES: usize = size_of::<u32>();

pub(crate) struct SortedFile {
    file: File,
    root: Place,
    /// For each level from the root down, the block that was last read, and its offset.
    last_read: Mutex<Vec<Option<(u64, Block)>>>,
    /// How many of its table's writes it has the rows of.
    pub(crate) writes: u64,
}

#[derive(Clone, Copy, Serialize, Deserialize)]
struct Place {
    offset: u64,
    bytes: usize,
    checksum: u64,
}

impl SortedFile {
    pub(crate) fn write(
        file: File,
        rows: impl Iterator<Item = RawRow>,
        writes: u64,
    ) -> io::Result<Self> {
        let mut writer = Writer {
            file: BufWriter::with_capacity(BUFFER_BYTES, file),
            offset: 0,
            levels: vec![OpenBlock::default()],
        };
        for (key, value) in rows {
            writer.push(0, key, &value)?;
        }
        let mut level = 0;
        while level + 1 < writer.levels.len() {
            writer.pass_up(level)?;
            level += 1;
        }
        let (_, root) = writer.end_block(level)?;
        Ok(Self {
            file: writer.file.into_inner()?,
            root,
            last_read: Mutex::new(vec![None; level + 1]),
            writes,
        })
    }

    pub(crate) fn bytes(&self) -> u64 {
        self.root.offset + self.root.bytes as u64
    }

    pub(crate) fn get(&self, key: &[u8]) -> Option<Vec<u8>> {
        let (block, row) = self.seek(key)?;
        (block.key(row) == key).then(|| block.value(row).to_vec())
    }

    pub(crate) fn starting_at(&self, least: &[u8]) -> impl Iterator<Item = RawRow> + use<'_> {
        let following = |(block, row): &(Block, usize)| match row + 1 < block.rows() {
            true => Some((block.clone(), row + 1)),
            false => self.seek(&[block.key(*row), &[0]].concat()),
        };
        let places = std::iter::successors(self.seek(least), following);
        places.map(|(block, row)| (block.key(row).to_vec(), block.value(row).to_vec()))
    }

    /// The first row from `least` on.
    fn seek(&self, least: &[u8]) -> Option<(Block, usize)> {
        let mut levels = self
            .last_read
            .lock()
            .unwrap_or_else(PoisonError::into_inner);
        let mut found: Option<(&Block, usize)> = None;
        for last in levels.iter_mut() {
            let place = found.map_or(self.root, |(parent, row)| {
                postcard::from_bytes(parent.value(row)).expect("the block has matched its checksum")
            });
            last.take_if(|(offset, _)| *offset != place.offset);
            let (_, block) = last.get_or_insert_with(|| (place.offset, self.read(place)));
            found = Some((block, block.first_from(least)?));
        }
        found.map(|(block, row)| (block.clone(), row))
    }

    fn read(&self, place: Place) -> Block {
        let mut bytes = vec![0; place.bytes];
        let fault = match self.file.read_exact_at(&mut bytes, place.offset) {
            Ok(()) if xxh3_64(&bytes) == place.checksum => return Block(Arc::new(bytes)),
            Ok(()) => "it does not match its checksum".into(),
            Err(error) => error.to_string(),
        };
        panic!(
            "this site cannot read a temporary file on the disk of its data folder: {fault}. Nothing is \
             lost. Check that disk, and start the site again"
        )
    }
}

#[derive(Clone)]
struct Block(Arc<Vec<u8>>);

impl Block {
    /// Counted from the block's end.
    fn number(&self, place: usize) -> usize {
        let (_, numbers) = self.0.as_rchunks::<NUMBER_BYTES>();
        u32::from_le_bytes(numbers[numbers.len() - 1 - place]) as usize
    }

    fn rows(&self) -> usize {
        self.number(0)
    }

    /// Keys and values are counted together.
    fn field(&self, field: usize) -> &[u8] {
        let place = 2 * self.rows() - field;
        let start = if field == 0 {
            0
        } else {
            self.number(place + 1)
        };
        &self.0[start..self.number(place)]
    }

    fn key(&self, row: usize) -> &[u8] {
        self.field(2 * row)
    }

    fn value(&self, row: usize) -> &[u8] {
        self.field(2 * row + 1)
    }

    fn first_from(&self, least: &[u8]) -> Option<usize> {
        let (mut low, mut high) = (0, self.rows());
        while low < high {
            let middle = usize::midpoint(low, high);
            match self.key(middle) < least {
                true => low = middle + 1,
                false => high = middle,
            }
        }
        (low < self.rows()).then_some(low)
    }
}

#[derive(Default)]
struct OpenBlock {
    bytes: Vec<u8>,
    ends: Vec<u32>,
    last_key: Vec<u8>,
}

struct Writer {
    file: BufWriter<File>,
    offset: u64,
    /// From the lowest up.
    levels: Vec<OpenBlock>,
}

impl Writer {
    fn push(&mut self, level: usize, key: Vec<u8>, value: &[u8]) -> io::Result<()> {
        if level == self.levels.len() {
            self.levels.push(OpenBlock::default());
        } else if self.levels[level].bytes.len() >= BLOCK_BYTES {
            self.pass_up(level)?;
        }
        let block = &mut self.levels[level];
        for field in [&key, value] {
            block.bytes.extend_from_slice(field);
            block.ends.push(block.bytes.len() as u32);
        }
        block.last_key = key;
        Ok(())
    }

    fn pass_up(&mut self, level: usize) -> io::Result<()> {
        let (last_key, place) = self.end_block(level)?;
        let place = postcard::to_stdvec(&place).map_err(io::Error::other)?;
        self.push(level + 1, last_key, &place)
    }

    fn end_block(&mut self, level: usize) -> io::Result<(Vec<u8>, Place)> {
        let OpenBlock {
            mut bytes,
            mut ends,
            last_key,
        } = std::mem::take(&mut self.levels[level]);
        ends.push(ends.len() as u32 / 2);
        bytes.extend(ends.into_iter().flat_map(u32::to_le_bytes));
        self.file.write_all(&bytes)?;
        let place = Place {
            offset: self.offset,
            bytes: bytes.len(),
            checksum: xxh3_64(&bytes),
        };
        self.offset += bytes.len() as u64;
        Ok((last_key, place))
    }
}
