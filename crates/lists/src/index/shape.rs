//! The three shapes of an index, and where each has a row's ids.

use tamsin_client::shapes::ListFault;

use crate::columns::{Columns, Purpose, Source};
use crate::names::Names;

/// A cell that should have an id, and what its row or its heading says of whose number that is.
pub type Entry<'a> = (&'a str, Option<(&'a str, Source)>);

/// What the headings of an index say. An index without headings has one person's ids on each line.
pub struct Shape {
    pub columns: Columns,
    /// The column of enterprise ids.
    pub person: Option<usize>,
    /// Each column of ids, with the column that says whose numbers they are. Without the latter,
    /// the heading says so.
    ids: Vec<(usize, Option<usize>)>,
}

impl Shape {
    /// Works out the shape from the `columns`, and adds what is wrong with them to `faults`. The
    /// rows can be checked as long as it is clear which columns have the ids.
    pub fn of(
        mut columns: Columns,
        names: &Names,
        ignored_systems: &[&str],
        faults: &mut Vec<ListFault>,
    ) -> Option<Self> {
        let has_line_per_person = columns.find(&[Purpose::Issuer, Purpose::Place]).is_empty();
        let mut ids = Vec::new();
        // A heading of enterprise ids may also be a system's name. Only the caller can say whether
        // hospitals know patients by those ids.
        for index in columns.find(&[Purpose::Person]) {
            let column = &mut columns.all[index];
            if ignored_systems.contains(&&*column.heading) {
                continue;
            }
            match names.renaming(&column.heading) {
                Some(_) if has_line_per_person => column.purpose = Purpose::IdOfHeading,
                Some(_) => ids.push((index, None)),
                None if names.resembles(&column.heading) => {
                    let problem = "may have enterprise ids, or those of the system of that name; \
                                   give `--system HEADING=SYSTEM` to link them, or \
                                   `--ignore-system HEADING` if they are only enterprise ids";
                    faults.push(ListFault::of_column(columns.line, &column.label, problem));
                }
                None => {}
            }
        }
        let person = match columns.find(&[Purpose::Person])[..] {
            [] => None,
            [person] => Some(person),
            _ => {
                let problem = "is one of several that could have the enterprise ids";
                columns.refuse(&[Purpose::Person], problem, faults);
                return None;
            }
        };
        if has_line_per_person {
            ids = columns_of_systems(&mut columns, names, ignored_systems, faults);
        } else if person.is_some() && !columns.find(&[Purpose::Id]).is_empty() {
            columns.refuse_strays(&[Purpose::Unknown], faults);
            ids.push(columns.id_and_source(names, faults)?);
        } else {
            let problem = "expected the columns enterprise_id,system,value";
            faults.push(ListFault::new(columns.line, problem));
            return None;
        }
        Some(Self {
            columns,
            person,
            ids,
        })
    }

    /// Whether each row says whose number its id is.
    pub fn has_source_column(&self) -> bool {
        self.ids.iter().any(|(_, source)| source.is_some())
    }

    pub fn entries<'a>(&'a self, cells: &'a [String]) -> Vec<Entry<'a>> {
        let entry = |&(id, source): &(usize, Option<usize>)| {
            let named = match source {
                Some(source) => self.columns.source(source, cells),
                None => (self.columns.all[id].heading.as_str(), Source::Assigned),
            };
            (&*cells[id], Some(named))
        };
        self.ids.iter().map(entry).collect()
    }
}

/// The columns of ids in an index that has a line for each person. A system may have a name that
/// is also a common heading, such as `mrn`, and here the system is meant.
fn columns_of_systems(
    columns: &mut Columns,
    names: &Names,
    ignored_systems: &[&str],
    faults: &mut Vec<ListFault>,
) -> Vec<(usize, Option<usize>)> {
    for column in &mut columns.all {
        if column.purpose == Purpose::Person || column.purpose == Purpose::Ignored {
            continue;
        } else if ignored_systems.contains(&&*column.heading)
            || ignored_systems.contains(&&*column.written)
        {
            column.purpose = Purpose::Ignored;
        } else if names.knows(&column.heading) {
            column.purpose = Purpose::IdOfHeading;
        }
    }
    let problem = "is not headed by a hospital's or a system's name";
    columns.refuse(&[Purpose::Id, Purpose::Unknown], problem, faults);
    let ids = columns.find(&[Purpose::IdOfHeading]).into_iter();
    ids.map(|id| (id, None)).collect()
}
