//! Parquet, through the library's column readers and writers. Arrow would only be a copy in
//! between.

mod cells;
mod read;
mod times;
mod write;

pub use read::rehearse_parquet;
pub(crate) use read::{scan_file, scan_request};
pub use write::ParquetWriter;
