//! A CDS Hooks 2.0 service: an EHR sends the open chart's observations, and shows the card that
//! comes back.

use std::collections::BTreeMap;
use std::fmt::{self, Write};
use std::marker::PhantomData;

use axum::Json;
use axum::extract::State;
use serde::de::value::MapAccessDeserializer;
use serde::de::{MapAccess, Visitor};
use serde::{Deserialize, Deserializer, Serialize};
use serde_json::{Value, json};
use tamsin_client::shapes::{Prediction, Warning};
use tamsin_fhir::{Bundle, Chart, Mapping, Patient, Resource};
use tamsin_records::{Doubt, Row};
use utoipa::ToSchema;

use super::predict::assess;
use crate::app::App;
use crate::extract::Object;
use crate::problem::{Refusal, Result};
use crate::warnings::warning;

const DRIVERS_SHOWN: usize = 5;

/// List the CDS Hooks services
#[utoipa::path(
    get, path = "/cds-services", tag = "cds-hooks",
    responses((status = 200, description = "One service, `sepsis-risk`.", body = Object))
)]
pub async fn discover() -> Json<Value> {
    Json(json!({"services": [{
        "id": "sepsis-risk",
        "hook": "patient-view",
        "title": "Sepsis risk",
        "description": "The risk of sepsis within six hours, from this stay's vital signs and laboratory results.",
        "usageRequirements": "Send the prefetch. This service never calls the FHIR server.",
        "prefetch": {
            "patient": "Patient/{{context.patientId}}",
            "encounter": "Encounter/{{context.encounterId}}",
            "observations": "Observation?patient={{context.patientId}}&category=vital-signs,laboratory&_sort=-date&_count=1000",
        },
    }]}))
}

/// A call of the `patient-view` hook.
#[derive(Deserialize, ToSchema)]
pub struct Call {
    #[schema(inline)]
    hook: Hook,
    #[serde(deserialize_with = "object")]
    #[schema(inline)]
    context: Context,
    #[serde(default, deserialize_with = "object")]
    #[schema(inline)]
    prefetch: Prefetch,
}

#[derive(Deserialize, ToSchema)]
enum Hook {
    #[serde(rename = "patient-view")]
    PatientView,
}

#[derive(Deserialize, ToSchema)]
#[serde(rename_all = "camelCase")]
struct Context {
    patient_id: String,
    encounter_id: Option<String>,
}

#[derive(Default, Deserialize, ToSchema)]
struct Prefetch {
    /// A FHIR R4 Patient.
    #[schema(value_type = Option<Object>)]
    patient: Option<Resource>,
    /// A FHIR R4 Encounter. Without it, hours are counted from the first observation.
    #[schema(value_type = Option<Object>)]
    encounter: Option<Resource>,
    /// A FHIR R4 Bundle of Observations, or null if there are none.
    #[serde(default, deserialize_with = "present")]
    #[schema(value_type = Option<Object>)]
    observations: Option<Option<Resource>>,
}

/// Serde would also take a list, for the fields in order.
fn object<'de, D: Deserializer<'de>, T: Deserialize<'de>>(deserializer: D) -> Result<T, D::Error> {
    struct Fields<T>(PhantomData<T>);

    impl<'de, T: Deserialize<'de>> Visitor<'de> for Fields<T> {
        type Value = T;

        fn expecting(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
            f.write_str("an object")
        }

        fn visit_map<A: MapAccess<'de>>(self, fields: A) -> Result<T, A::Error> {
            T::deserialize(MapAccessDeserializer::new(fields))
        }
    }
    deserializer.deserialize_map(Fields(PhantomData))
}

/// In CDS Hooks a null means "there is none", and an absent key "I did not look".
fn present<'de, D: Deserializer<'de>>(
    deserializer: D,
) -> Result<Option<Option<Resource>>, D::Error> {
    Option::deserialize(deserializer).map(Some)
}

/// Always one card: an empty list would look like a low risk.
#[derive(Serialize, ToSchema)]
pub struct Cards {
    #[schema(inline)]
    cards: Vec<Card>,
}

#[derive(Serialize, ToSchema)]
struct Card {
    summary: String,
    /// Markdown.
    detail: String,
    /// `warning` if there is no risk or the risk has warnings, and otherwise `info`.
    indicator: &'static str,
    #[schema(value_type = Object)]
    source: Value,
    /// The prediction itself, under `tamsin.prediction`; absent from a refusal.
    #[serde(skip_serializing_if = "Option::is_none")]
    #[schema(value_type = Option<Object>)]
    extension: Option<Value>,
}

/// Turn a chart into a card with its sepsis risk
///
/// If no risk can be given, the card says so and why.
#[utoipa::path(
    post, path = "/cds-services/sepsis-risk", tag = "cds-hooks", request_body = Call,
    responses(
        (status = 200, description = "One card.", body = Cards),
        (status = 412, description = "The call lacks the prefetch `observations`."),
    )
)]
pub async fn sepsis_risk(
    State(app): State<App>,
    Object(call, _room): Object<Call>,
) -> Result<Json<Cards>> {
    let Call {
        hook: Hook::PatientView,
        context,
        mut prefetch,
    } = call;
    let missing = Refusal::NotPrefetched(
        "send the prefetch `observations`; this service never calls a FHIR server",
    );
    let observations = prefetch.observations.take().ok_or(missing)?;
    let outcome = match read_stay(&app.mapping, &context, prefetch, observations) {
        Ok(stay) => match assess(app, stay.rows, true).await {
            Ok(mut prediction) => {
                prediction.warnings.extend(stay.warnings);
                Ok(risk_card(&prediction, &stay.as_of))
            }
            Err(refusal) => Err(refusal.to_string()),
        },
        Err(reason) => Err(reason),
    };
    Ok(Json(Cards {
        cards: vec![outcome.unwrap_or_else(|reason| refusal_card(&reason))],
    }))
}

/// What a call says of a stay.
struct ChartedStay {
    rows: Vec<Row>,
    /// The time of its newest reading.
    as_of: String,
    /// About what the rows cannot show, because it never reached them.
    warnings: Vec<Warning>,
}

/// The stay, or why it has no rows.
fn read_stay(
    mapping: &Mapping,
    context: &Context,
    prefetch: Prefetch,
    observations: Option<Resource>,
) -> Result<ChartedStay, String> {
    const MIXED_UP: &str = "the EHR sent data of another patient";
    let is_other =
        |id: Option<&str>, own: Option<&str>| id.zip(own).is_some_and(|(id, own)| id != own);
    let (patient_id, encounter_id) = (
        Some(context.patient_id.as_str()),
        context.encounter_id.as_deref(),
    );

    let patient = match prefetch.patient {
        Some(Resource::Patient(patient)) if is_other(patient.id.as_deref(), patient_id) => {
            return Err(MIXED_UP.into());
        }
        Some(Resource::Patient(patient)) => patient,
        _ => Patient::default(),
    };
    let admitted = match prefetch.encounter {
        Some(Resource::Encounter(encounter)) => encounter.start(),
        _ => None,
    };
    let bundle = match observations {
        Some(Resource::Bundle(bundle)) => bundle,
        Some(_) => return Err("the EHR could not supply the observations".into()),
        None => Bundle::default(),
    };

    let mut warnings = Vec::new();
    let mut lacks_history =
        |detail: &str| warnings.push(warning(Doubt::MissingHistory, detail.into()));
    if bundle.has_next_page() {
        lacks_history("The EHR sent only the first page of the observations.");
    }
    if admitted.is_none() {
        lacks_history(
            "The EHR sent no time of admission, so the stay is taken to begin at its first observation.",
        );
    }

    // One error is kept for each measurement, which bounds the card.
    let (mut chart, mut unreadable) = (Chart::default(), BTreeMap::new());
    for resource in bundle.into_resources() {
        let errors = match resource {
            Ok(Resource::Observation(observation)) => {
                if is_other(observation.patient(), patient_id) {
                    return Err(MIXED_UP.into());
                }
                if is_other(observation.encounter(), encounter_id) {
                    continue;
                }
                chart.add(mapping, &observation)
            }
            Ok(_) => continue,
            Err(error) => vec![error],
        };
        for error in errors {
            let column = error.column().map(|column| column.to_string());
            unreadable.entry(column).or_insert(error);
        }
    }
    let (latest, rows) = (chart.latest(), chart.into_rows(admitted, &patient));
    let Some(latest) = latest.filter(|_| !rows.is_empty()) else {
        let reason = "this stay has no vital sign or laboratory result that the model can use";
        let errors = unreadable.values().map(|error| format!("; {error}"));
        return Err(format!("{reason}{}", String::from_iter(errors)));
    };
    warnings.extend(unreadable.into_iter().map(|(column, error)| Warning {
        code: Doubt::UNREADABLE_CODE.into(),
        detail: format!("Left out: {error}."),
        column,
        ..Warning::default()
    }));
    Ok(ChartedStay {
        rows,
        as_of: latest.strftime("%Y-%m-%d %H:%M UTC").to_string(),
        warnings,
    })
}

fn risk_card(prediction: &Prediction, as_of: &str) -> Card {
    let mut detail = String::new();
    for warning in &prediction.warnings {
        _ = writeln!(detail, "**Warning:** {}\n", warning.detail);
    }
    _ = writeln!(detail, "From observations up to {as_of}.\n");
    for driver in prediction.drivers.iter().flatten().take(DRIVERS_SHOWN) {
        let verb = if driver.effect > 0.0 {
            "raises"
        } else {
            "lowers"
        };
        _ = writeln!(
            detail,
            "- **{}** {verb} the odds (× {:.2})",
            driver.measurement,
            driver.effect.exp()
        );
    }
    _ = write!(
        detail,
        "\nModel version `{}`. Not a validated medical device.",
        prediction.model_version
    );
    // A high risk alone is no `warning`: where to alert is each hospital's clinical decision, which
    // it can make on the number in the extension.
    let (indicator, caveat) = if prediction.warnings.is_empty() {
        ("info", "")
    } else {
        ("warning", " (doubtful: see the warnings)")
    };
    Card {
        summary: format!(
            "Sepsis risk {:.1}% within six hours{caveat}",
            100.0 * prediction.risk
        ),
        detail,
        indicator,
        source: json!({"label": "Tamsin"}),
        extension: Some(json!({"tamsin.prediction": prediction})),
    }
}

fn refusal_card(reason: &str) -> Card {
    Card {
        summary: "Sepsis risk is not available".into(),
        detail: format!(
            "No risk was computed: {reason}.\n\n**This does not mean that the risk is low.**"
        ),
        indicator: "warning",
        source: json!({"label": "Tamsin"}),
        extension: None,
    }
}
