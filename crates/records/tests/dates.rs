//! How tables write the date of admission, and which of those ways are refused.

use tamsin_records::{Columns, Format, Labels, Schema, check_files, parse, to_csv};

const HEADER: &str = "patient_id,encounter_id,hour,SepsisLabel,Admission Date\n";

fn table(dates: &[&str]) -> String {
    let rows = (1..)
        .zip(dates)
        .map(|(hour, date)| format!("p,e,{hour},0,{date}\n"));
    HEADER.to_owned() + &String::from_iter(rows)
}

/// The date of a stay whose rows have these cells, or else the error.
fn read(dates: &[&str], schema: impl Into<Schema>) -> String {
    match parse(Format::Csv, table(dates).into(), schema) {
        Ok(batch) => batch.stays[0]
            .admitted
            .map_or("none".into(), |day| day.to_string()),
        Err(error) => error.to_string(),
    }
}

#[test]
fn a_date_with_its_year_first_is_the_day_as_written() {
    let spellings = [
        "2024-02-29",
        " 2024/02/29 ",
        "20240229",
        "2024-02-29 23:59",
        "2024-02-29T00:10:00+09:00",
        "2024-02-29T23:10:00.123Z",
        "2024-02-29 23:10:00-08",
        "2024-02-29 10:00:00 UTC",
    ];
    for spelling in spellings {
        assert_eq!(read(&["", spelling, "NaT"], Labels::Required), "2024-02-29");
    }
    assert_eq!(read(&["", "NULL"], Labels::Required), "none");
}

#[test]
fn a_doubtful_date_refuses_a_load_and_never_a_prediction() {
    let cases = [
        ("01/02/2024", "year first"),
        ("01.02.24", "year first"),
        ("2023-02-29", "date that exists"),
        ("45352", "year first"),
        ("2024", "year first"),
        ("1900-01-01", "placeholder"),
        ("1970-01-01", "placeholder"),
        ("1970-01-21", "placeholder"),
        ("9999-12-31", "future"),
        ("2140-01-01", "future"),
        ("2024-03-02", "another date"),
    ];
    for (cell, cause) in cases {
        let error = read(&["2024-03-01", cell], Labels::Required);
        assert!(
            error.starts_with("row 2, column admission_date: "),
            "{cell}: {error}"
        );
        assert!(error.contains(cause), "{cell}: {error}");
        assert_eq!(read(&["2024-03-01", cell], Labels::Optional), "none");
    }
}

#[test]
fn a_single_prediction_passes_over_the_date() {
    let body = br#"{"hours": [{"hour": 1, "admission_date": "01/02/2024"}]}"#;
    assert!(tamsin_records::parse_question(body, &Columns::default()).is_ok());
}

#[test]
fn two_files_may_not_give_one_stay_two_dates() {
    let folder = tempfile::tempdir().unwrap();
    let files = ["2024-03-01", "2024-03-02"].map(|date| {
        let file = folder.path().join(format!("{date}.csv"));
        std::fs::write(&file, table(&[date])).unwrap();
        file
    });
    let checked = check_files(
        &files,
        &Columns::default(),
        |it| Ok(it.patient.into()),
        |_, _| (),
        |_| (),
    );
    let (file, error) = checked.err().unwrap();
    assert_eq!((file, error.column()), (&*files[1], Some("admission_date")));
}

#[test]
fn a_date_is_written_as_it_was_read() {
    let text = table(&["2024-03-01"]) + "q,e,1,0,\n";
    let stays = parse(Format::Csv, text.into(), Labels::Required)
        .unwrap()
        .stays;
    let again = parse(Format::Csv, to_csv(&stays).into(), Labels::Required).unwrap();
    assert_eq!(again.stays, stays);
}

#[test]
fn a_declared_measurement_of_the_same_name_is_still_a_measurement() {
    let columns = Columns::with_further(&["AdmissionDate".into()]).unwrap();
    assert_eq!(read(&["45352"], columns.schema(Labels::Required)), "none");
}

#[test]
fn years_are_counted_by_the_calendar() {
    let earlier = |day: &str, years| {
        let day = tamsin_records::Day::read(day.as_bytes()).unwrap().unwrap();
        day.years_earlier(years).to_string()
    };
    assert_eq!(earlier("2024-03-01", 10), "2014-03-01");
    assert_eq!(earlier("2024-02-29", 1), "2023-02-28");
    assert_eq!(earlier("2024-03-01", 100), "1970-01-01");
}
