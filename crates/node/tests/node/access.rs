//! Access tokens, and changing them while a site runs.

use std::{fs, thread};

use tamsin_node::access::{self, Role};

use crate::{Founded, options};

#[test]
fn a_change_is_in_force_when_it_returns() {
    let founded = Founded::new(&options());
    let site = founded.site(1);
    let token = access::create(&site.folder, "ehr", &[Role::Predict, Role::Load], None).unwrap();
    let caller = site.access.check(&token).unwrap();
    assert!(caller.name == "ehr" && caller.may(Role::Load) && !caller.may(Role::Erase));
    assert!(!founded.read("site-1/access.toml").contains(&token));
    assert!(access::create(&site.folder, "ehr", &[Role::Admin], None).is_err());

    access::revoke(&site.folder, "ehr").unwrap();
    assert!(site.access.check(&token).is_err());
    assert!(
        !site.data_dir.exists(),
        "a restored backup of data/ must have nothing to undo"
    );
}

#[test]
fn an_admin_token_opens_its_own_site_only() {
    let founded = Founded::new(&options());
    let token = founded.read("site-1/admin.token");
    assert!(
        founded
            .site(1)
            .access
            .check(&token)
            .unwrap()
            .may(Role::Erase)
    );
    assert!(founded.site(2).access.check(&token).is_err());
    assert!(founded.site(1).access.check("").is_err());
}

#[test]
fn a_list_that_cannot_be_read_admits_nobody() {
    let founded = Founded::new(&options());
    let (site, token, list) = (
        founded.site(1),
        founded.read("site-1/admin.token"),
        founded.read("site-1/access.toml"),
    );
    for (text, admitted) in [("[", false), (&list, true)] {
        fs::write(founded.path("site-1/access.toml"), text).unwrap();
        crate::eventually(|| site.access.check(&token).is_ok() == admitted);
    }
}

#[test]
fn concurrent_changes_are_all_kept() {
    let founded = Founded::new(&options());
    let folder = &founded.path("site-1");
    thread::scope(|scope| {
        scope.spawn(|| access::revoke(folder, "admin").unwrap());
        for name in ["a", "b", "c"] {
            scope.spawn(move || access::create(folder, name, &[Role::Audit], None).unwrap());
        }
    });
    let names: Vec<_> = access::list(folder)
        .unwrap()
        .into_iter()
        .map(|caller| caller.name)
        .collect();
    assert_eq!(names, ["a", "b", "c"]);
}
