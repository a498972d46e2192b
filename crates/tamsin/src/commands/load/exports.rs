//! Finds the files of each FHIR export, and passes over none in silence.

use std::fs;
use std::path::{Path, PathBuf};

use anyhow::{Context, Result, bail, ensure};

/// One export for each path, in the paths' order. A folder's export is every file below it.
pub fn list_exports(paths: &[PathBuf], labels: &Path) -> Result<Vec<Vec<PathBuf>>> {
    let labels = fs::canonicalize(labels).unwrap_or_default();
    let list = |path: &PathBuf| {
        if !path.is_dir() {
            return Ok(vec![path.clone()]);
        }
        let mut files = Vec::new();
        walk(path, &labels, &mut files)?;
        ensure!(
            !files.is_empty(),
            "found no .ndjson file in {}",
            path.display()
        );
        files.sort();
        Ok(files)
    };
    paths.iter().map(list).collect()
}

fn walk(folder: &Path, labels: &Path, files: &mut Vec<PathBuf>) -> Result<()> {
    let unreadable = || format!("cannot read {}", folder.display());
    for entry in fs::read_dir(folder).with_context(unreadable)? {
        let path = entry.with_context(unreadable)?.path();
        let name = path.file_name().unwrap_or_default().to_string_lossy();
        if path.is_dir() {
            walk(&path, labels, files)?;
        } else if name.ends_with(".ndjson") {
            files.push(path);
        } else if name == "manifest.json" || name.starts_with('.') {
            eprintln!("Not reading {}.", path.display());
        } else if !fs::canonicalize(&path).is_ok_and(|path| path == labels) {
            bail!(
                "{} is not an .ndjson file; unpack or rename it if it is a part of the export, and \
                 otherwise move it away",
                path.display()
            );
        }
    }
    Ok(())
}
