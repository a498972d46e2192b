//! One file of ordered rows, which is written once.
//!
//! It is a tree of blocks. The lowest have the rows. Each higher one has a row for each block below it,
//! with that block's last key, place and checksum. So only the root's checksum and a filter stay in memory.
//!
//! ```text
//! block = key value key value ...   where each of those ends:u32 ...   rows:u32
//! ```

use std::fs::File;
use std::io::{self, BufWriter, Write};
use std::ops::Range;
use std::os::unix::fs::FileExt;
use std::sync::{Arc, Mutex, PoisonError};

use serde::{Deserialize, Serialize};
use xxhash_rust::xxh3::xxh3_64;

use crate::filter::{Filter, Probe};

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
    pub(crate) rows: usize,
    pub(crate) filter: Filter,
}

#[derive(Clone, Copy, Serialize, Deserialize)]
struct Place {
    offset: u64,
    bytes: usize,
    checksum: u64,
}

impl SortedFile {
    pub(crate) fn bytes(&self) -> u64 {
        self.root.offset + self.root.bytes as u64
    }

    pub(crate) fn get(&self, key: &[u8]) -> Option<Vec<u8>> {
        let (block, row) = self.seek(key)?;
        (block.key(row) == key).then(|| block.value(row).to_vec())
    }

    /// Nothing if it has no row from `least` on.
    pub(crate) fn cursor_at(&self, least: &[u8]) -> Option<Cursor<'_>> {
        let (block, row) = self.seek(least)?;
        Some(Cursor {
            file: self,
            key: block.field(2 * row),
            block,
            row,
        })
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

/// One row of a file.
pub(crate) struct Cursor<'a> {
    file: &'a SortedFile,
    block: Block,
    row: usize,
    /// Where in the block its key lies.
    key: Range<usize>,
}

impl Cursor<'_> {
    pub(crate) fn key(&self) -> &[u8] {
        &self.block.0[self.key.clone()]
    }

    pub(crate) fn value(&self) -> &[u8] {
        self.block.value(self.row)
    }

    pub(crate) fn next(mut self) -> Option<Self> {
        self.row += 1;
        if self.row == self.block.rows() {
            return self.file.cursor_at(&[self.key(), &[0]].concat());
        }
        self.key = self.block.field(2 * self.row);
        Some(self)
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
    fn field(&self, field: usize) -> Range<usize> {
        let place = 2 * self.rows() - field;
        let start = if field == 0 {
            0
        } else {
            self.number(place + 1)
        };
        start..self.number(place)
    }

    fn key(&self, row: usize) -> &[u8] {
        &self.0[self.field(2 * row)]
    }

    fn value(&self, row: usize) -> &[u8] {
        &self.0[self.field(2 * row + 1)]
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
    last_key: Range<usize>,
}

/// Takes the rows of a new file, in order.
pub(crate) struct Writer {
    file: BufWriter<File>,
    offset: u64,
    /// From the lowest up.
    levels: Vec<OpenBlock>,
    rows: usize,
    filter: Filter,
}

impl Writer {
    /// More rows than `rows_max` only make the filter let more keys through.
    pub(crate) fn new(file: File, rows_max: usize) -> Self {
        Self {
            file: BufWriter::with_capacity(BUFFER_BYTES, file),
            offset: 0,
            levels: vec![OpenBlock::default()],
            rows: 0,
            filter: Filter::for_rows(rows_max),
        }
    }

    pub(crate) fn add(&mut self, key: &[u8], value: &[u8]) -> io::Result<()> {
        self.rows += 1;
        self.filter.add(Probe::of(key));
        self.push(0, key, value)
    }

    pub(crate) fn finish(mut self, writes: u64) -> io::Result<SortedFile> {
        let mut level = 0;
        while level + 1 < self.levels.len() {
            self.pass_up(level)?;
            level += 1;
        }
        let (_, root) = self.end_block(level)?;
        Ok(SortedFile {
            file: self.file.into_inner()?,
            root,
            last_read: Mutex::new(vec![None; level + 1]),
            writes,
            rows: self.rows,
            filter: self.filter,
        })
    }

    fn push(&mut self, level: usize, key: &[u8], value: &[u8]) -> io::Result<()> {
        if level == self.levels.len() {
            self.levels.push(OpenBlock::default());
        } else if self.levels[level].bytes.len() >= BLOCK_BYTES {
            self.pass_up(level)?;
        }
        let block = &mut self.levels[level];
        block.last_key = block.bytes.len()..block.bytes.len() + key.len();
        for field in [key, value] {
            block.bytes.extend_from_slice(field);
            block.ends.push(block.bytes.len() as u32);
        }
        Ok(())
    }

    fn pass_up(&mut self, level: usize) -> io::Result<()> {
        let (last_key, place) = self.end_block(level)?;
        let place = postcard::to_stdvec(&place).map_err(io::Error::other)?;
        self.push(level + 1, &last_key, &place)
    }

    fn end_block(&mut self, level: usize) -> io::Result<(Vec<u8>, Place)> {
        let block = &mut self.levels[level];
        let last_key = block.bytes[std::mem::take(&mut block.last_key)].to_vec();
        let OpenBlock { bytes, ends, .. } = block;
        ends.push(ends.len() as u32 / 2);
        bytes.extend(ends.drain(..).flat_map(u32::to_le_bytes));
        self.file.write_all(bytes)?;
        let place = Place {
            offset: self.offset,
            bytes: bytes.len(),
            checksum: xxh3_64(bytes),
        };
        self.offset += bytes.len() as u64;
        bytes.clear();
        Ok((last_key, place))
    }
}
