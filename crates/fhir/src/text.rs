//! The lines of an export's files.

use std::fs::File;
use std::io::{self, BufRead, BufReader, Read};
use std::path::Path;

use encoding_rs_io::DecodeReaderBytesBuilder;
use flate2::read::MultiGzDecoder;
use rayon::prelude::*;

use crate::bulk::{ExportError, bad_line};

/// The lines that are parsed side by side end at either of these sizes.
const BATCH_LINES: usize = 8192;
const BATCH_BYTES: usize = 8 << 20;

/// A file's text, unpacked if its name ends in `.gz`, and decoded as its byte-order mark says.
pub fn open_text(path: &Path) -> io::Result<impl BufRead + use<>> {
    let file = File::open(path)?;
    let is_packed = path
        .extension()
        .is_some_and(|ending| ending.eq_ignore_ascii_case("gz"));
    let bytes: Box<dyn Read> = match is_packed {
        true => Box::new(MultiGzDecoder::new(file)),
        false => Box::new(file),
    };
    let mut decoder = DecodeReaderBytesBuilder::new();
    Ok(BufReader::new(
        decoder.utf8_passthru(true).strip_bom(true).build(bytes),
    ))
}

/// The next lines with their numbers, up to a batch's size or the first that cannot be read.
fn next_batch(
    lines: impl Iterator<Item = (io::Result<String>, usize)>,
) -> Vec<(io::Result<String>, usize)> {
    let (mut batch, mut bytes) = (Vec::new(), 0);
    for (text, line) in lines.take(BATCH_LINES) {
        bytes += text.as_ref().map_or(BATCH_BYTES, String::len);
        batch.push((text, line));
        if bytes >= BATCH_BYTES {
            break;
        }
    }
    batch
}

/// Files that were joined into one keep their byte-order marks, so any line may begin with one.
pub(crate) fn trimmed(line: &str) -> &str {
    line.trim_start_matches('\u{feff}').trim()
}

/// Reads one file. `parse` is given the text and the number of each line that is not blank, on any
/// thread. `take` is given each result with the same, in the order of the lines.
pub(crate) fn read_lines<T: Send>(
    path: &Path,
    parse: impl Fn(&str, usize) -> T + Sync,
    mut take: impl FnMut(T, &str, usize) -> Result<(), ExportError>,
) -> Result<(), ExportError> {
    let unreadable = |error| ExportError::Read(path.into(), error);
    let text = open_text(path).map_err(unreadable)?;
    let mut lines = text.lines().zip(1..);
    let parse_line = |(text, line): (io::Result<String>, usize)| match text {
        Ok(text) if trimmed(&text).is_empty() => None,
        Ok(text) => Some(Ok((parse(trimmed(&text), line), text, line))),
        Err(error) if error.kind() == io::ErrorKind::InvalidData => {
            let reason = "not UTF-8 text; save the file as UTF-8, or, if it is packed with \
                              gzip, end its name in .ndjson.gz";
            Some(Err(bad_line(path, line, reason)))
        }
        Err(error) => Some(Err(unreadable(error))),
    };
    let (mut unparsed, mut parsed) = (next_batch(&mut lines), Vec::new());
    // While other threads parse one batch, this one takes the batch before and reads the next.
    while !(unparsed.is_empty() && parsed.is_empty()) {
        let earlier: Vec<Result<(T, String, usize), ExportError>> = std::mem::take(&mut parsed);
        unparsed = rayon::in_place_scope(|scope| {
            scope.spawn(|_| parsed.par_extend(unparsed.into_par_iter().filter_map(parse_line)));
            for outcome in earlier {
                let (resource, text, line) = outcome?;
                take(resource, trimmed(&text), line)?;
            }
            Ok(next_batch(&mut lines))
        })?;
    }
    Ok(())
}
