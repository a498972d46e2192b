//! Telling the hubs which numbers this hospital's charts carry.

use tamsin_protocol::{
    Asserted, Assertion, Identifier, LinkAction, LinkChange, Linked, Relation, Traits,
};
use tamsin_records::PatientId;

use crate::{Error, Site};

/// What a chart states of its patient, in the order of [`Traits`]. It never leaves the site.
pub struct Demographics([Option<String>; 5]);

impl Demographics {
    /// Whether the date of birth is the first day of 1970, which many programs write for want of one. It may be real,
    /// so it must go on contradicting other dates, and yet it cannot show that two charts are one person's.
    pub fn may_be_placeholder(&self) -> bool {
        let [_sex, year, _month, day, _order] = &self.0;
        let date = day.as_ref().or(year.as_ref()).map(String::as_str);
        matches!(
            date,
            Some("1970-01-01" | "19700101" | "01/01/1970" | "01.01.1970")
        )
    }

    /// A date may lack its day, or its month too, and then contradicts no date that it covers. A
    /// placeholder is no date, and a date in another form contradicts every other text.
    /// A sex other than male or female counts as unstated.
    pub fn new(sex: Option<&str>, birth_date: Option<&str>, birth_order: Option<u32>) -> Self {
        let sex = sex.and_then(|sex| match sex.trim().to_ascii_lowercase().as_str() {
            "female" | "f" => Some("female".into()),
            "male" | "m" => Some("male".into()),
            _ => None,
        });
        let text = birth_date
            .map(str::trim)
            .filter(|text| !is_placeholder(text))
            .unwrap_or_default();
        let date = text.split_once('T').map_or(text, |(date, _time)| date);
        let is_dated_first = |(date, _time): &(&str, &str)| date.len() == "YYYY-MM-DD".len();
        let spaced = date.split_once(' ').filter(is_dated_first);
        let date = spaced.map_or(date, |(date, _time)| date);
        let fits = |(byte, wanted): (u8, u8)| match wanted {
            b'-' => byte == b'-',
            _ => byte.is_ascii_digit(),
        };
        let lengths = ["YYYY".len(), "YYYY-MM".len(), "YYYY-MM-DD".len()];
        let is_date = lengths.contains(&date.len()) && date.bytes().zip(*b"YYYY-MM-DD").all(fits);
        let [year, month, day] = match is_date {
            true => lengths.map(|length| date.get(..length).map(String::from)),
            false => [(!text.is_empty()).then(|| text.into()), None, None],
        };
        Self([
            sex,
            year,
            month,
            day,
            birth_order.map(|order| order.to_string()),
        ])
    }
}

/// Whether `text` is what a program writes for want of a date of birth, such as `UNKNOWN`, `0000-00-00`
/// or `01/01/1900`. Two strangers' charts would agree on it.
fn is_placeholder(text: &str) -> bool {
    // Any other year may be real in some calendar, and must go on contradicting other dates.
    const YEARS: [&str; 8] = [
        "0000", "0001", "1753", "1800", "1858", "1899", "1900", "9999",
    ];
    let is_year = |digits: &str| YEARS.contains(&digits);
    let has_year = |number: &str| match number.len() {
        4 => is_year(number),
        // The year comes first or last, and a time may follow.
        8.. => is_year(&number[..4]) || is_year(&number[4..8]),
        _ => false,
    };
    let date = text
        .split([' ', 'T'])
        .next()
        .filter(|first| first.len() >= 8);
    !text.contains(|c: char| c.is_numeric() && !matches!(c, '0' | '9'))
        || date
            .unwrap_or(text)
            .split(|c: char| !c.is_ascii_digit())
            .any(has_year)
}

impl Site {
    /// Whether this hospital gives out the numbers of the system of `id`. It reads every declaration,
    /// so ask once for each system.
    pub fn gives_out(&self, id: &PatientId) -> bool {
        self.known_systems().is_of_this_hospital(id)
    }

    /// What the hubs are told of one identifier of a chart. `id` is how the chart spells it.
    pub fn asserted(
        &self,
        id: &PatientId,
        identifier: Identifier,
        relation: Relation,
        is_local: bool,
        demographics: &Demographics,
    ) -> Asserted {
        let tag = |place: usize| {
            let value = demographics.0[place].as_ref()?;
            Some(
                self.config
                    .pseudonym_key
                    .trait_tag(identifier.pseudonym, place as u8, value),
            )
        };
        Asserted {
            identifier,
            relation,
            traits: Traits(std::array::from_fn(tag)),
            names_person: self.known_systems().names_person(id),
            is_local,
        }
    }

    /// Replaces what this hospital has said of each chart, in the name of `who`.
    ///
    /// All the charts go in one call, so the leader takes all of them or none.
    pub async fn assert_charts(
        &self,
        who: &str,
        is_limited: bool,
        charts: &[Assertion],
    ) -> Result<Linked, Error> {
        let action = LinkAction::Assert(charts.to_vec());
        self.send_links(LinkChange {
            is_limited,
            ..LinkChange::new(self.tag_of(who), action)
        })
        .await
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_placeholder_is_no_date_of_birth() {
        let traits = |date| Demographics::new(Some("f"), date, None).0;
        let words = ["NaT", "NULL", " nan ", r"\N", "UNKNOWN", "-", "99/99/99"];
        let dates = [
            "0000-00-00",
            "1900-01-01",
            "01/01/1900",
            "99991231",
            "19000101000000",
            "01011900",
            "0000-00-00T00:00:00+01:00",
        ];
        for marker in words.into_iter().chain(dates) {
            assert_eq!(traits(Some(marker)), traits(None), "{marker}");
        }
        for date in [
            "04/03/1950",
            "04/03/50",
            "19500304",
            "500304",
            "2493-03-04",
            "１９５０-０３-０４",
            "19500304 0000",
        ] {
            assert_ne!(traits(Some(date)), traits(None), "{date}");
        }
        assert_eq!(
            traits(Some("1950-03-04 00:00:00")),
            traits(Some("1950-03-04"))
        );
    }
}
