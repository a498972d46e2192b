//! Files that people hand to a node or a command.

use std::fs;
use std::time::Duration;

use tamsin_node::{InitOptions, InvitationFile, Node, SiteConfig};
use tempfile::TempDir;

use crate::Target;

fn founded() -> TempDir {
    let dir = TempDir::new().unwrap();
    let options = InitOptions::new(
        1,
        tamsin_learn::default_spec("mlp", 1).unwrap(),
        tamsin_learn::default_layout("mlp"),
    );
    tamsin_node::init(dir.path(), &InitOptions { hubs: 3, ..options }).unwrap();
    dir
}

/// Opens a node, one of whose files is the input.
pub fn file(name: &'static str) -> Target {
    let dir = founded();
    Target::new([fs::read(dir.path().join(name)).unwrap()], move |input| {
        let path = dir.path().join(name);
        fs::write(&path, input).unwrap();
        Node::open(path.parent().unwrap()).is_ok()
    })
}

pub fn invitation() -> Target {
    let dir = founded();
    let (file, ..) = InvitationFile::issue(
        &SiteConfig::open(&dir.path().join("site-1")).unwrap(),
        None,
        tamsin_protocol::Succession::New,
        Duration::ZERO,
    );
    Target::new([serde_json::to_vec(&file).unwrap()], move |input| {
        let path = dir.path().join("invitation.json");
        fs::write(&path, input).unwrap();
        InvitationFile::read(&path).is_ok()
    })
}
