//! The values that a file's path gives to all its rows. A partitioned table keeps some columns in
//! its folders' names, such as `Unit1=1/`, and a PhysioNet file is named after its patient.

use std::path::{Component, Path};

use percent_encoding::percent_decode_str;

use crate::numbers::Numbers;
use crate::{Column, Day, Error, Fault, Labels, Row, Schema};

/// What Hive, Spark and Arrow name the folder of the rows that have no value.
const NULL_PARTITION: &str = "__HIVE_DEFAULT_PARTITION__";

/// What every row of a file has, unless the file has that column itself.
#[derive(Clone)]
pub(crate) struct Given {
    pub columns: Vec<Column>,
    pub patient: String,
    /// Whether the patient is only the file's name, which vouches for one stay and no more.
    pub is_one_stay: bool,
    pub encounter: String,
    pub admitted: Option<Day>,
    pub row: Row,
}

impl Given {
    pub fn nothing() -> Self {
        Self {
            columns: Vec::new(),
            patient: String::new(),
            is_one_stay: false,
            encounter: String::new(),
            admitted: None,
            row: Row::empty(0),
        }
    }

    /// Every folder above `file` counts, so that one partition loads as it does within its table.
    pub fn by_folders_of(file: &Path, schema: &Schema) -> Result<Self, Error> {
        let mut given = Self::nothing();
        for (name, value) in partitions(&std::path::absolute(file)?) {
            let name = percent_decode_str(name).decode_utf8_lossy();
            let Some(column) = schema.columns.headed(&name) else {
                continue;
            };
            let value = if value == NULL_PARTITION { "" } else { value };
            let set = given.set(column, &Vec::from_iter(percent_decode_str(value)), schema);
            set.map_err(|fault| Error::Partition { column, fault })?;
        }
        Ok(given)
    }

    pub fn set(&mut self, column: Column, value: &[u8], schema: &Schema) -> Result<(), Fault> {
        match column {
            Column::Patient => column.store_id(value, schema.labels, &mut self.patient)?,
            Column::Encounter => column.store_id(value, schema.labels, &mut self.encounter)?,
            Column::Admitted if schema.labels == Labels::Optional => {}
            Column::Admitted => self.admitted = Day::read(value)?,
            _ => Numbers::default().store(value, 1, column, schema, &mut self.row)?,
        }
        self.columns.push(column);
        Ok(())
    }
}

/// The name and the value of each folder like `NAME=VALUE` above `file`, outermost first.
pub(crate) fn partitions(file: &Path) -> impl Iterator<Item = (&str, &str)> {
    let mut folders = Vec::new();
    for component in file.parent().into_iter().flat_map(Path::components) {
        match component {
            Component::ParentDir => _ = folders.pop(),
            other => folders.push(other.as_os_str()),
        }
    }
    folders
        .into_iter()
        .filter_map(|folder| folder.to_str()?.split_once('='))
}
