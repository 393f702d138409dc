//! Makes sure that a page of a listing is one, and that it leads to the next if there is any.
//!
//! S3's library takes whatever has status 200 and no continuation token for the last page.

use crate::if_match::unsent;
use futures_util::TryStreamExt;
use object_store::client::{HttpError, HttpRequest, HttpResponse};
use reqwest::StatusCode;
use serde::Deserialize;
use serde::de::IgnoredAny;

/// What is said of a store that serves objects, and lists none.
pub const NO_LISTING: &str = "the store's answer is no listing";
/// A store that does not say whether more follows may have ended a page of this length.
const FULL_PAGE: usize = 1000;
/// The errors that S3 asks its clients to try again after.
const PASSING_ERRORS: [&str; 4] =
    ["InternalError", "RequestTimeout", "ServiceUnavailable", "SlowDown"];

/// The variants are named for the root of the XML.
#[derive(Deserialize)]
#[serde(rename_all_fields = "PascalCase")]
enum Answer {
    ListBucketResult {
        is_truncated: Option<bool>,
        #[serde(default)]
        next_continuation_token: String,
        #[serde(default)]
        contents: Vec<IgnoredAny>,
    },
    Error {
        code: String,
    },
}

pub fn is_asked_by(request: &HttpRequest) -> bool {
    let query = request.uri().query().unwrap_or_default();
    request.method() == "GET" && query.split('&').any(|pair| pair == "list-type=2")
}

/// Passes an answer on, unless a listing could end early by it.
pub async fn checked(answer: HttpResponse) -> Result<HttpResponse, HttpError> {
    let refuse = |why: &str| Err(unsent(std::io::Error::other(why)));
    if matches!(answer.status(), StatusCode::NOT_IMPLEMENTED | StatusCode::METHOD_NOT_ALLOWED) {
        return refuse(NO_LISTING);
    } else if !answer.status().is_success() {
        return Ok(answer);
    }
    let (mut head, body) = answer.into_parts();
    let (mut pieces, mut body) = (body.bytes_stream(), Vec::new());
    while let Some(piece) = pieces.try_next().await? {
        body.extend_from_slice(&piece);
        // What is no XML may have any length, so it is not read on.
        let text = body.strip_prefix("\u{feff}".as_bytes()).unwrap_or(&body).trim_ascii_start();
        if text.first().is_some_and(|first| *first != b'<') {
            return refuse(NO_LISTING);
        }
    }
    match quick_xml::de::from_reader(&*body) {
        Ok(Answer::ListBucketResult { is_truncated, next_continuation_token, contents }) => {
            if is_truncated.unwrap_or(contents.len() >= FULL_PAGE)
                && next_continuation_token.is_empty()
            {
                return refuse(
                    "the store cuts its listing short, as if it did not know ListObjectsV2",
                );
            }
        }
        Ok(Answer::Error { code }) if PASSING_ERRORS.contains(&&*code) => {
            head.status = StatusCode::SERVICE_UNAVAILABLE
        }
        Ok(Answer::Error { .. }) => head.status = StatusCode::BAD_REQUEST,
        Err(_) => return refuse(NO_LISTING),
    }
    Ok(HttpResponse::from_parts(head, body.into()))
}
