//! A set of erasures that only grows, such as all that a site has ever held.

use std::sync::Arc;

use serde::{Deserialize, Serialize};
use tamsin_tables::{Map, tables};

/// A row covers so many erasures, so that a storm changes a dozen rows of each site.
const ROW_INDEXES: usize = 4_096;

/// Indexes in `Erasures::all`. Every site has two such sets, so each keeps few rows in memory.
#[derive(Clone, Default, Serialize, Deserialize)]
pub(super) struct IndexSet {
    /// Each row has its indexes in order, counted from the first that it covers.
    rows: Map<usize, Arc<Vec<u16>>, 32>,
}

tables!(IndexSet: rows);

impl IndexSet {
    /// This is fastest if they are in order.
    pub(super) fn extend(&mut self, indexes: &[usize]) {
        for some in indexes.chunk_by(|one, next| one / ROW_INDEXES == next / ROW_INDEXES) {
            let number = some[0] / ROW_INDEXES;
            let mut row = self.rows.get(number).unwrap_or_default().to_vec();
            row.extend(some.iter().map(|index| (index % ROW_INDEXES) as u16));
            row.sort();
            row.dedup();
            self.rows.insert(number, Arc::new(row));
        }
    }

    /// Those from `least` on, in order.
    pub(super) fn starting_at(&self, least: usize) -> impl Iterator<Item = usize> {
        let rows = self.rows.starting_at(least / ROW_INDEXES);
        rows.flat_map(move |(number, row)| {
            let index = move |offset: u16| number * ROW_INDEXES + usize::from(offset);
            let first = row.partition_point(|&offset| index(offset) < least);
            (first..row.len()).map(move |place| index(row[place]))
        })
    }
}

#[cfg(test)]
mod tests {
    use std::collections::BTreeSet;

    use tamsin_tables::MemoryDatabase;

    use super::*;

    #[test]
    fn it_has_each_index_once_and_in_order_however_they_come() {
        let (mut set, mut model) = (IndexSet::default(), BTreeSet::new());
        let mut database = MemoryDatabase::new(1);
        let batches = [
            vec![4_095, 4_096, 4_096, 70_000],
            Vec::from_iter(4_000..9_000),
            vec![70_001, 0, 69_999, 4_095],
        ];
        for batch in batches {
            set.extend(&batch);
            model.extend(batch);
            set = database.save(&mut set, IndexSet::clone);
            for least in [0, 1, 4_095, 4_096, 8_999, 9_000, 70_000, 70_002] {
                assert!(set.starting_at(least).eq(model.range(least..).copied()));
            }
        }
    }
}
