//! Reads the parts of a request, within bounds. Axum's own extractors are not used: their errors
//! quote the input.

use std::str::FromStr;
use std::sync::Arc;

use axum::extract::{FromRequest, FromRequestParts, Path, Query, Request};
use axum::http::header::{CONTENT_ENCODING, CONTENT_TYPE};
use axum::http::request::Parts;
use axum::http::{Extensions, HeaderMap};
use bytes::Bytes;
use http_body_util::BodyExt;
use hyper::body::Body as _;
use serde::Deserialize;
use serde::de::DeserializeOwned;
use tamsin_client::shapes::{BODY_BYTES_MAX, ExportedStays, IDS_MAX, PatientIds};
use tamsin_node::access::Caller;
use tamsin_records::{Batch, Format, PatientId, ROWS_MAX, Schema, Series, parse_within};
use utoipa::IntoParams;

use crate::admission::Pass;
use crate::lane::{ITEM_BYTES, Room, SMALL_BODY_BYTES};
use crate::pace::Pace;
use crate::problem::{Refusal, Result};
use crate::{memory, parquet_sandbox, pools};

/// How much more memory a byte of Parquet typically takes than a byte of CSV, once read.
const PARQUET_WEIGHT: usize = 6;

/// The room that a row takes at least. It needs as much memory with three columns as with all.
const ROW_BYTES: usize = 64;
/// The factor by which a table's room grows when it has more rows than that.
const ROOM_GROWTH: usize = 8;

/// A table with more rows than this leaves much memory with the thread that has read it.
const LARGE_ROWS: usize = 50_000;

/// Bounds on a JSON object, which are checked before anything is built of it. A chart of a year in
/// intensive care is within them.
const VALUES_MAX: usize = 3_000_000;
const DEPTH_MAX: usize = 32;

pub fn pass(extensions: &Extensions) -> Result<&Pass> {
    extensions.get().ok_or(Refusal::Unauthenticated)
}

/// Who sent the request.
pub struct Who(pub Arc<Caller>);

impl<S: Sync> FromRequestParts<S> for Who {
    type Rejection = Refusal;

    async fn from_request_parts(parts: &mut Parts, _: &S) -> Result<Self> {
        Ok(Self(pass(&parts.extensions)?.caller.clone()))
    }
}

impl<S: Sync> FromRequestParts<S> for Pass {
    type Rejection = Refusal;

    async fn from_request_parts(parts: &mut Parts, _: &S) -> Result<Self> {
        pass(&parts.extensions).cloned()
    }
}

/// The query string.
pub struct Params<T>(pub T);

impl<S: Sync, T: DeserializeOwned> FromRequestParts<S> for Params<T> {
    type Rejection = Refusal;

    async fn from_request_parts(parts: &mut Parts, _: &S) -> Result<Self> {
        let wrong = |_| {
            Refusal::Malformed(
                "a query parameter is unknown or has a wrong value; see /openapi.json".into(),
            )
        };
        Query::try_from_uri(&parts.uri)
            .map(|Query(params)| Self(params))
            .map_err(wrong)
    }
}

/// For a client that sends one whole in several requests, and must know first that none will be refused.
#[derive(Deserialize, IntoParams)]
#[into_params(parameter_in = Query)]
pub struct Check {
    /// Only check the body. The reply is 204 if it is sound, and none of it is applied.
    #[serde(default)]
    pub check_only: bool,
}

/// The route's one path parameter. Text that is no name names nothing, so it is unknown rather than
/// malformed.
pub struct Named<T>(pub T);

impl<S: Send + Sync, T: FromStr> FromRequestParts<S> for Named<T> {
    type Rejection = Refusal;

    async fn from_request_parts(parts: &mut Parts, state: &S) -> Result<Self> {
        let text = Path::<String>::from_request_parts(parts, state).await.ok();
        text.and_then(|text| text.parse().ok())
            .map(Self)
            .ok_or(Refusal::Unknown("name"))
    }
}

/// A whole body, and the memory set aside for it.
#[derive(Clone)]
pub struct Upload {
    bytes: Bytes,
    room: Room,
}

impl Upload {
    /// Takes a body of any type, that needs `weight` times its size in memory.
    pub async fn read(request: Request, weight: usize) -> Result<Self> {
        Self::read_up_to(BODY_BYTES_MAX, request, weight).await
    }

    /// The same with another limit. A lane has room for only one body over the usual limit at a time.
    pub async fn read_up_to(bytes_max: usize, request: Request, weight: usize) -> Result<Self> {
        let (parts, mut body) = request.into_parts();
        let pass @ Pass { lane, room, .. } = pass(&parts.extensions)?;
        if body.size_hint().lower() > bytes_max as u64 {
            return Err(Refusal::TooLarge);
        }
        let (mut bytes, mut pace) = (Vec::new(), Pace::new(lane));
        while let Some(frame) = pace.wait(body.frame()).await? {
            let frame = frame.map_err(|_| Refusal::Malformed("the body was cut short".into()))?;
            let chunk = frame.into_data().unwrap_or_default();
            pace.credit(chunk.len());
            if bytes.len() + chunk.len() > bytes_max {
                return Err(Refusal::TooLarge);
            }
            lane.widen(room, bytes.len() + chunk.len()).await?;
            bytes.extend_from_slice(&chunk);
        }
        lane.widen(room, bytes.len() * weight).await?;
        pass.confirm(&parts.headers)?;
        Ok(Self {
            bytes: bytes.into(),
            room: room.clone(),
        })
    }

    /// How many lines the body has at most, however they end.
    pub async fn count_lines(&self) -> Result<usize> {
        let count = |bytes: &[u8]| {
            let count = |end| bytes.iter().filter(|&&byte| byte == end).count();
            Ok(1 + count(b'\n').max(count(b'\r')))
        };
        Ok(self.clone().parse(count).await?.0)
    }

    pub fn byte_count(&self) -> usize {
        self.bytes.len()
    }

    /// Small bodies are parsed on the spot, since changing threads would cost more than the
    /// parsing.
    pub async fn parse<T: Send + 'static>(
        self,
        parse: impl FnOnce(&[u8]) -> Result<T> + Send + 'static,
    ) -> Result<(T, Room)> {
        let Self { bytes, room } = self;
        if bytes.len() <= SMALL_BODY_BYTES {
            return Ok((parse(&bytes)?, room));
        }
        pools::urgent(move || Ok((parse(&bytes)?, room))).await
    }
}

/// The media type with its parameters, which is empty if none is stated; `None` if the body is
/// compressed.
fn media_type(headers: &HeaderMap) -> Option<&str> {
    let plain = headers
        .get(CONTENT_ENCODING)
        .is_none_or(|encoding| encoding == "identity");
    headers
        .get(CONTENT_TYPE)
        .map_or(Ok(""), |value| value.to_str())
        .ok()
        .filter(|_| plain)
}

/// Takes a body that claims to be JSON.
impl<S: Sync> FromRequest<S> for Upload {
    type Rejection = Refusal;

    async fn from_request(request: Request, _: &S) -> Result<Self> {
        // A form is what curl and urllib call any body whose type they were not told.
        const TAKEN: [&str; 3] = ["application/json", "application/x-www-form-urlencoded", ""];
        let essence = media_type(request.headers())
            .and_then(|text| text.split(';').next())
            .map(str::trim);
        if !essence.is_some_and(|essence| {
            TAKEN
                .iter()
                .any(|taken| essence.eq_ignore_ascii_case(taken))
        }) {
            return Err(Refusal::WrongMediaType("application/json"));
        }
        Self::read(request, 1).await
    }
}

/// A JSON object.
pub struct Object<T>(pub T, pub Room);

impl<S: Sync, T: DeserializeOwned + Send + 'static> FromRequest<S> for Object<T> {
    type Rejection = Refusal;

    async fn from_request(request: Request, state: &S) -> Result<Self> {
        let (pass, headers) = (
            pass(request.extensions())?.clone(),
            request.headers().clone(),
        );
        let upload = Upload::from_request(request, state).await?;
        let (values, room) = upload.clone().parse(count_values).await?;
        pass.lane.widen(&room, values * ITEM_BYTES).await?;
        pass.confirm(&headers)?;
        let (value, room) = upload.parse(parse_object).await?;
        Ok(Self(value, room))
    }
}

/// About how many values a JSON text has, and never fewer.
fn count_values(json: &[u8]) -> Result<usize> {
    let (mut values, mut depth, mut in_string) = (1, 0_usize, false);
    let mut bytes = json.iter();
    while let Some(byte) = bytes.next() {
        match byte {
            b'"' => in_string = !in_string,
            b'\\' => _ = bytes.next(),
            _ if in_string => {}
            b',' => values += 1,
            b'[' | b'{' => (values, depth) = (values + 1, depth + 1),
            b']' | b'}' => depth = depth.saturating_sub(1),
            _ => {}
        }
        if values > VALUES_MAX || depth > DEPTH_MAX {
            return Err(Refusal::TooMuch(format!(
                "a JSON body may have at most {VALUES_MAX} values, in {DEPTH_MAX} levels"
            )));
        }
    }
    Ok(values)
}

fn parse_object<T: DeserializeOwned>(bytes: &[u8]) -> Result<T> {
    // Serde would take a list for an object's fields in order.
    if !bytes.trim_ascii_start().starts_with(b"{") {
        return Err(Refusal::Malformed("the body must be a JSON object".into()));
    }
    serde_json::from_slice(bytes).map_err(|error| {
        let place = format!("line {}, character {}", error.line(), error.column());
        if error.is_data() {
            Refusal::Invalid(format!(
                "a field is missing, unknown or of the wrong type at {place}; see /openapi.json"
            ))
        } else {
            Refusal::Malformed(format!("the body is not JSON at {place}"))
        }
    })
}

/// `{"patient_ids": [...]}`, checked.
pub struct Patients(pub Vec<PatientId>, pub Room);

impl<S: Sync> FromRequest<S> for Patients {
    type Rejection = Refusal;

    async fn from_request(request: Request, state: &S) -> Result<Self> {
        let Object(PatientIds { patient_ids }, room) = Object::from_request(request, state).await?;
        Ok(Self(check_ids(patient_ids)?, room))
    }
}

pub fn check_ids(patient_ids: Vec<String>) -> Result<Vec<PatientId>> {
    limit_ids(patient_ids.len())?;
    let checked = patient_ids.into_iter().enumerate().map(|(index, id)| {
        PatientId::new(id).ok_or_else(|| {
            Refusal::Invalid(format!("patient_ids[{index}] must have 1 to 128 bytes"))
        })
    });
    checked.collect()
}

pub fn limit_ids(count: usize) -> Result<()> {
    if count > IDS_MAX {
        return Err(Refusal::Invalid(format!(
            "a request may name at most {IDS_MAX} ids; send them in parts"
        )));
    }
    Ok(())
}

/// Reads a CSV or Parquet body.
pub async fn table(request: Request, schema: Schema) -> Result<(Batch, Room)> {
    let format = media_type(request.headers()).and_then(Format::from_media_type);
    let format = format.ok_or(Refusal::WrongMediaType(
        "text/csv or application/vnd.apache.parquet",
    ))?;
    let (pass, headers) = (
        pass(request.extensions())?.clone(),
        request.headers().clone(),
    );
    let upload = Upload::read(request, 1).await?;
    parse_table(upload, format, schema, &pass, &headers).await
}

/// Reads a body of whole stays: a table, or JSON that has one with the exports that it came from.
pub async fn whole_stays(request: Request, schema: Schema) -> Result<(Batch, Option<Series>)> {
    if !media_type(request.headers()).is_some_and(|it| it.starts_with("application/json")) {
        return Ok((table(request, schema).await?.0, None));
    }
    let (pass, headers) = (
        pass(request.extensions())?.clone(),
        request.headers().clone(),
    );
    let Object(ExportedStays { table, series }, room) = Object::from_request(request, &()).await?;
    let bytes = table.into();
    let (batch, _) =
        parse_table(Upload { bytes, room }, Format::Csv, schema, &pass, &headers).await?;
    Ok((batch, Some(series)))
}

async fn parse_table(
    Upload { bytes, room }: Upload,
    format: Format,
    schema: Schema,
    pass: &Pass,
    headers: &HeaderMap,
) -> Result<(Batch, Room)> {
    let weight = if format == Format::Parquet {
        PARQUET_WEIGHT
    } else {
        1
    };
    let lane = &pass.lane;
    lane.widen_towards(&room, bytes.len() * weight).await?;
    if format == Format::Parquet {
        let (bytes, columns) = (bytes.clone(), schema.columns.clone());
        pools::bulk(move || parquet_sandbox::check(&bytes, &columns)).await?;
    }
    // A few bytes can hold millions of rows, so reading stops where the room ends, and begins again
    // with more.
    let (mut max_rows, mut may_grow) = (room.bytes() / ROW_BYTES, true);
    loop {
        if max_rows > LARGE_ROWS && memory::are_addresses_limited() {
            pools::keep_to_one_thread();
        }
        let (bytes, schema) = (bytes.clone(), schema.clone());
        match pools::bulk(move || parse_within(max_rows, format, bytes, &schema)).await {
            Err(tamsin_records::Error::TooLarge) if may_grow && room.bytes() < BODY_BYTES_MAX => {
                may_grow = lane
                    .widen_towards(&room, room.bytes() * ROOM_GROWTH)
                    .await?;
                max_rows = room.bytes() / ROW_BYTES;
            }
            Err(tamsin_records::Error::TooLarge) if may_grow => {
                (max_rows, may_grow) = (lane.take_turn(&room).await?, false);
            }
            Err(tamsin_records::Error::TooLarge) if max_rows < ROWS_MAX => {
                return Err(Refusal::ShortOfMemory);
            }
            parsed => return pass.confirm(headers).and(Ok((parsed?, room))),
        }
    }
}
