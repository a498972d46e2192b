//! No module imports, directly or not, one that imports it.
//!
//! An import counts against the module that defines the item, whatever re-exports it. A parent
//! counts as one more sibling of its children.
#![allow(clippy::unwrap_used, reason = "a test's helpers fail the test")]

use std::collections::{BTreeMap, BTreeSet};
use std::path::Path;

/// The segments of a path from the crate's root.
type Name = Vec<String>;
/// What each module imports, and whether it only re-exports that.
type Imports = BTreeMap<Name, Vec<(Name, bool)>>;

/// Reads `module`, whose file is `file`, and all its children but those for tests and docs.
fn read(file: &Path, module: &[String], all: &mut Imports) {
    let text = std::fs::read_to_string(file).unwrap();
    let mut imports = Vec::new();
    for (at, keyword) in text.match_indices("mod ").chain(text.match_indices("use ")) {
        let (before, visibility) = text[..at].rsplit_once('\n').unwrap_or_default();
        let item = text[at + keyword.len()..].split(';').next().unwrap();
        let is_conditional = before.ends_with("#[cfg(test)]") || before.ends_with("#[cfg(doc)]");
        if is_conditional || !["", "pub ", "pub(crate) ", "pub(super) "].contains(&visibility) {
            continue;
        }
        if keyword == "mod " {
            let files = [format!("{item}.rs"), format!("{item}/mod.rs")];
            let mut files = files.iter().map(|name| file.with_file_name(name));
            let child = files.find(|file| file.exists()).unwrap();
            read(&child, &[module, &[item.into()]].concat(), all);
            continue;
        }
        let (prefix, list) = item.split_once('{').unwrap_or(("", item));
        for last in list
            .split([',', '}'])
            .flat_map(|last| last.split_whitespace().next())
        {
            let mut name = module.to_vec();
            for segment in format!("{prefix}{last}").split("::") {
                match segment {
                    "crate" => name.clear(),
                    "super" => _ = name.pop(),
                    "self" => {}
                    _ => name.push(segment.into()),
                }
            }
            imports.push((name, !visibility.is_empty()));
        }
    }
    all.insert(module.to_vec(), imports);
}

/// The module that defines `name`. Another crate's item seems to be defined where it is imported.
fn definer<'a>(all: &'a Imports, name: &'a [String]) -> &'a [String] {
    let depth = (0..=name.len())
        .rfind(|&depth| all.contains_key(&name[..depth]))
        .unwrap();
    let mut passed_on = all[&name[..depth]].iter().map(|(import, _)| import);
    match passed_on.find(|import| *import != name && import.last() == name.get(depth)) {
        Some(source) if name.len() == depth + 1 => definer(all, source),
        _ => &name[..depth],
    }
}

#[test]
fn no_sibling_modules_import_each_other() {
    for package in [
        "protocol",
        "state",
        "hub-rules",
        "site-rules",
        "hub",
        "proof",
        "transparency",
        "founding",
        "lists",
        "api",
        "site",
        "client",
        "worker",
        "launcher",
        "terminal",
    ] {
        let root = format!("{}/../{package}/src/lib.rs", env!("CARGO_MANIFEST_DIR"));
        let mut all = Imports::new();
        read(root.as_ref(), &[], &mut all);
        let mut edges = BTreeSet::new();
        for (from, imports) in &all {
            for (name, _) in imports.iter().filter(|(_, re_exported)| !re_exported) {
                let to = definer(&all, name);
                let depth = 1 + from.iter().zip(to).take_while(|(a, b)| a == b).count();
                let sibling = |module: &[String]| module[..depth.min(module.len())].join("::");
                edges.extend((from != to).then(|| (sibling(from), sibling(to))));
            }
        }
        assert!(!edges.is_empty(), "{package} was misread");
        // Only circles survive the removal of every import that leads nowhere, or from nowhere.
        for _ in 0..all.len() {
            let (sources, targets): (BTreeSet<_>, BTreeSet<_>) = edges.iter().cloned().unzip();
            edges.retain(|(from, to)| targets.contains(from) && sources.contains(to));
        }
        assert!(edges.is_empty(), "{package} has a circle among {edges:?}");
    }
}
