//! A CDS Hooks 2.0 service: an EHR sends the open chart's observations, and shows the card that
//! comes back.

use std::fmt::{self, Write};
use std::marker::PhantomData;

use axum::Json;
use axum::extract::State;
use serde::de::value::MapAccessDeserializer;
use serde::de::{MapAccess, Visitor};
use serde::{Deserialize, Deserializer, Serialize};
use serde_json::{Value, json};
use tamsin_client::shapes::{Prediction, STANDBY_WARNING, Warning};
use tamsin_fhir::{ChartedStay, OBSERVATIONS_ASKED, Prefetched, Resource};
use tamsin_records::Doubt;
use utoipa::ToSchema;

use super::predict::assess;
use crate::app::App;
use crate::extract::Object;
use crate::problem::{Refusal, Result};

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
            "locations": "Encounter?_id={{context.encounterId}}&_include=Encounter:location&_include:iterate=Location:partof",
            "observations": format!("Observation?patient={{{{context.patientId}}}}&category=vital-signs,laboratory&_sort=-date&_count={OBSERVATIONS_ASKED}"),
        },
    }]}))
}

/// A call of the `patient-view` hook.
#[derive(Deserialize, ToSchema)]
pub struct Call {
    #[schema(inline)]
    hook: Hook,
    /// The address of the EHR's FHIR server. A Patient at another address is somebody else.
    #[serde(rename = "fhirServer")]
    fhir_server: Option<String>,
    #[serde(deserialize_with = "object")]
    #[schema(inline)]
    context: Context,
    #[serde(default, deserialize_with = "object_or_null")]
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
    /// A FHIR R4 Bundle with the Encounter's Locations, which show when intensive care began.
    #[schema(value_type = Option<Object>)]
    locations: Option<Resource>,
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

fn object_or_null<'de, D: Deserializer<'de>>(deserializer: D) -> Result<Prefetch, D::Error> {
    #[derive(Deserialize)]
    struct Given(#[serde(deserialize_with = "object")] Prefetch);

    let given = Option::<Given>::deserialize(deserializer)?;
    Ok(given.map(|it| it.0).unwrap_or_default())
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
        fhir_server,
        context,
        prefetch,
    } = call;
    let missing = Refusal::NotPrefetched(
        "send the prefetch `observations`; this service never calls a FHIR server",
    );
    let prefetched = Prefetched {
        patient_id: &context.patient_id,
        encounter_id: context.encounter_id.as_deref(),
        server: fhir_server.as_deref().filter(|address| !address.is_empty()),
        patient: prefetch.patient,
        encounter: prefetch.encounter,
        locations: prefetch.locations,
        observations: prefetch.observations.ok_or(missing)?,
    };
    let outcome = match ChartedStay::read(&app.mapping, prefetched) {
        Ok(mut stay) => match assess(app, std::mem::take(&mut stay.rows), true).await {
            Ok(mut prediction) => {
                prediction.warnings.extend(warnings_of(&stay));
                Ok(risk_card(&prediction, &stay))
            }
            Err(refusal) => Err(refusal.to_string()),
        },
        Err(reason) => Err(reason),
    };
    Ok(Json(Cards {
        cards: vec![outcome.unwrap_or_else(|reason| refusal_card(&reason))],
    }))
}

/// The warnings about what the rows cannot show, because it never reached them.
fn warnings_of(stay: &ChartedStay) -> impl Iterator<Item = Warning> {
    let caveats = stay.caveats.iter().map(|caveat| {
        let (code, detail) = caveat.warning();
        Warning {
            code: code.into(),
            detail: detail.into(),
            ..Warning::default()
        }
    });
    let suspected = stay.suspected.iter().map(|(column, code)| Warning {
        code: Doubt::UNREADABLE_CODE.into(),
        detail: format!("Left out: a result that may be {column}, since fhir.toml does not list its LOINC code {code}."),
        column: Some(column.clone()),
        ..Warning::default()
    });
    caveats
        .chain(suspected)
        .chain(stay.unreadable.iter().map(|(column, error)| Warning {
            code: Doubt::UNREADABLE_CODE.into(),
            detail: format!("Left out: {error}."),
            column: column.clone(),
            ..Warning::default()
        }))
}

fn risk_card(prediction: &Prediction, stay: &ChartedStay) -> Card {
    let mut detail = String::new();
    for warning in &prediction.warnings {
        _ = writeln!(detail, "**Warning:** {}\n", warning.detail);
    }
    let as_of = stay.as_of.strftime("%Y-%m-%d %H:%M UTC");
    _ = writeln!(detail, "From observations up to {as_of}.\n");
    for note in stay.notes() {
        _ = writeln!(detail, "{note}\n");
    }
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
    } else if prediction
        .warnings
        .iter()
        .any(|warning| warning.code == STANDBY_WARNING)
    {
        ("warning", " (from the standby model: see the warnings)")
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
