use std::borrow::Cow;
use std::collections::BTreeMap;

use proptest::prelude::*;
use serde::{Deserialize, Serialize};

use crate::{List, Map, MemoryDatabase, adopt, tables, unsaved_rows};

type TestKey = (u8, Option<u16>);

#[derive(Clone, Default, Serialize, Deserialize)]
struct Owner {
    map: Map<TestKey, u32>,
    list: List<u32, 2>,
    unlisted: Map<TestKey, u32>,
}

tables!(Owner: map, list);

#[derive(Clone, Default)]
struct Expected {
    map: BTreeMap<TestKey, u32>,
    list: Vec<u32>,
}

#[derive(Clone, Debug)]
enum Step {
    Insert(TestKey, u32),
    Remove(TestKey),
    Push(u32),
    Replace(usize, u32),
    BeginSave,
    EndSave,
    FailToSave,
    Restart,
    KeepClone,
    ReadAhead(TestKey),
    PlanReading,
    DoReading,
}

fn keys() -> Vec<TestKey> {
    let groups = [0, 1, 254, 255].into_iter();
    let keys = groups.flat_map(|group| [None, Some(1), Some(256)].map(|rest| (group, rest)));
    keys.collect()
}

fn step() -> impl Strategy<Value = Step> {
    let key = || prop::sample::select(keys());
    prop_oneof![
        6 => (key(), any::<u32>()).prop_map(|(key, value)| Step::Insert(key, value)),
        4 => key().prop_map(Step::Remove),
        2 => (0..40_u32).prop_map(Step::Push),
        2 => any::<(usize, u32)>().prop_map(|(index, item)| Step::Replace(index, item)),
        2 => Just(Step::BeginSave),
        2 => Just(Step::EndSave),
        1 => Just(Step::FailToSave),
        1 => Just(Step::Restart),
        1 => Just(Step::KeepClone),
        2 => key().prop_map(Step::ReadAhead),
        2 => Just(Step::PlanReading),
        2 => Just(Step::DoReading),
    ]
}

fn check_key(map: &Map<TestKey, u32>, key: TestKey, expected: &Expected) {
    let later = expected.map.range(key..).map(|(&key, &value)| (key, value));
    let group = later.clone().filter(|(found, _)| found.0 == key.0);
    // The second answers are remembered ones.
    for _ in 0..2 {
        assert_eq!(map.find_once(key).as_deref(), expected.map.get(&key));
        assert_eq!(map.get(key), expected.map.get(&key).copied());
        itertools::assert_equal(map.group(key, |key| key.0), group.clone());
        itertools::assert_equal(map.starting_at(key), later.clone());
    }
}

fn check(owner: &Owner, expected: &Expected) {
    for (map, key) in itertools::iproduct!([&owner.map, &owner.unlisted], keys()) {
        check_key(map, key, expected);
    }
    assert_eq!(Vec::from_iter(owner.list.iter()), expected.list);
    assert_eq!(owner.list.get(expected.list.len()), None);
}

proptest! {
    #[test]
    fn tables_and_their_clones_agree_with_plain_collections_however_saves_fall(
        kept_rows in 0..8_usize,
        steps in prop::collection::vec(step(), 0..120),
    ) {
        let mut database = MemoryDatabase::new(kept_rows);
        let (mut owner, mut expected) = (Owner::default(), Expected::default());
        let (mut saving, mut committed, mut clones) = (None, None, Vec::new());
        let mut readings = Vec::new();
        for step in steps {
            match step {
                Step::Insert(key, value) => {
                    owner.map.insert(key, value);
                    owner.unlisted.insert(key, value);
                    expected.map.insert(key, value);
                }
                Step::Remove(key) => {
                    owner.map.remove(key);
                    owner.unlisted.remove(key);
                    expected.map.remove(&key);
                }
                Step::Push(count) => {
                    owner.list.extend(0..count);
                    expected.list.extend(0..count);
                }
                Step::Replace(index, item) if !expected.list.is_empty() => {
                    let index = index % expected.list.len();
                    (*owner.list.at_mut(index), expected.list[index]) = (item, item);
                }
                Step::BeginSave if saving.is_none() => {
                    saving = Some(database.save(&mut owner, Owner::clone));
                    committed = Some((postcard::to_stdvec(&owner).unwrap(), expected.clone()));
                    assert_eq!(unsaved_rows(&mut owner), 0);
                }
                Step::EndSave if saving.is_some() => adopt(&mut owner, &mut saving.take().unwrap()),
                Step::FailToSave if saving.is_none() => database.fail_to_save(&mut owner),
                Step::Restart if committed.is_some() => {
                    let (bytes, then) = committed.clone().unwrap();
                    (owner, expected, saving) = (postcard::from_bytes(&bytes).unwrap(), then, None);
                    database.attach(&mut owner);
                }
                Step::KeepClone => clones.push((owner.clone(), expected.clone())),
                Step::ReadAhead(key) => {
                    owner.map.read_ahead([key].into_iter());
                    owner.map.read_groups_ahead([key].into_iter(), |key| key.0);
                    check_key(&owner.map, key, &expected);
                }
                Step::PlanReading => readings.extend(owner.map.reading_of(keys().into_iter())),
                Step::DoReading => readings.drain(..).for_each(|read| read()),
                _ => {}
            }
            check(&owner, &expected);
        }
        clones.iter().for_each(|(clone, then)| check(clone, then));
    }
}

#[test]
fn a_group_that_is_too_large_to_remember_is_still_read_whole() {
    let mut owner = Owner::default();
    let rows = |group| (0..40).map(move |number| ((group, Some(number)), 7));
    for (key, value) in rows(0).chain(rows(1)) {
        owner.map.insert(key, value);
    }
    let saved = MemoryDatabase::new(8).save(&mut owner, Owner::clone);
    for _ in 0..2 {
        itertools::assert_equal(saved.map.group((0, None), |key| key.0), rows(0));
        saved
            .map
            .read_groups_ahead([(0, None)].into_iter(), |key| key.0);
    }
}

#[test]
#[should_panic(expected = "must be attached")]
fn a_table_without_its_database_does_not_pass_for_empty() {
    let mut owner = Owner::default();
    owner.map.insert((0, None), 1);
    let saved = MemoryDatabase::new(0).save(&mut owner, Owner::clone);
    let bytes = postcard::to_stdvec(&saved).unwrap();
    let detached: Owner = postcard::from_bytes(&bytes).unwrap();
    detached.map.get((0, None));
}

#[test]
fn a_tail_shrinks_while_the_busy_rows_lie_elsewhere_and_loses_no_row() {
    const KEPT: u32 = 4_000;
    let (mut map, mut database) = (Map::default(), MemoryDatabase::new(KEPT as usize));
    let mut expected = BTreeMap::new();
    let mut save = |keys: Vec<u32>, value: u8| {
        let rows = Vec::from_iter(keys.into_iter().map(|key| (key, value)));
        expected.extend(rows.iter().copied());
        map.insert_all(rows);
        let mut saved = database.save(&mut map, Map::<u32, u8>::clone);
        adopt(&mut map, &mut saved);
        itertools::assert_equal(map.starting_at(0), expected.clone());
        let is_in_memory = |key: &&u32| matches!(map.find(**key), Some(Cow::Borrowed(_)));
        expected.keys().filter(is_in_memory).count() as u32
    };
    assert_eq!(save((0..40_000).collect(), 0), KEPT);
    assert_eq!(save((0..40).collect(), 1), KEPT);
    assert_eq!(save((0..40_000).step_by(5).collect(), 2), 1_024);
    assert_eq!(save((39_000..45_000).collect(), 3), KEPT);
}
