//! The HTTP API: each route is a request to the leader, with its reply as JSON.

use crate::health::{self, Problem, Safety};
use crate::{Backend, metrics, page, show, verdict};
use axum::extract::{FromRequestParts, Path, Query};
use axum::http::request::Parts;
use axum::http::{StatusCode, header};
use axum::response::{IntoResponse, Response};
use axum::routing::{get, post};
use axum::{Json, Router};
use serde::{Deserialize, Serialize};
use serde_json::json;
use sluice_protocol::*;
use sluice_wire::{Certificate, Identity};
use std::sync::Arc;
use std::time::Duration;

const MAX_WAIT_S: u64 = 60;

pub(crate) fn routes<B: Backend>() -> Router<Arc<B>> {
    Router::new()
        .route("/api/v1/jobs", get(list_jobs))
        .route("/api/v1/jobs/{job}", get(status))
        .route("/api/v1/jobs/{job}/trace", get(trace))
        .route("/api/v1/jobs/{job}/report", get(report))
        .route("/api/v1/jobs/{job}/cancel", post(cancel))
        .route("/api/v1/problems", get(problems))
        .route("/api/v1/nodes", get(nodes))
        .route("/api/v1/datasets", get(list_datasets))
        .route("/api/v1/datasets/{name}/output", get(newest_output))
        .route("/api/v1/audit", get(audit))
        .route("/metrics", get(scrape))
}

/// All that the page and the report show of a job.
#[derive(Debug, Serialize)]
pub struct JobView {
    /// Where it stands.
    pub status: JobStatus,
    /// What is wrong with its output's copies, or with its delivery.
    pub problems: Vec<Problem>,
    /// What whoever uses its output must know.
    pub warnings: Vec<String>,
    /// Why it takes as long as it does, in a few plain sentences.
    pub verdict: Vec<String>,
    /// Where its time went, in rows that add up.
    pub time: Vec<verdict::TimeRow>,
    /// Its history, if the leader has that.
    pub trace: Option<Arc<JobTrace>>,
}

impl JobView {
    /// The verdict rests on the status alone, so it is the same whichever scheduler leads.
    pub fn new(
        status: JobStatus,
        trace: Option<Arc<JobTrace>>,
        datasets: &[DatasetSummary],
    ) -> JobView {
        let problems = health::of_job(&status, health::output_of(&status, datasets));
        let time = verdict::time_rows(&status, trace.as_deref());
        let warnings = show::all_warnings(&status.report);
        JobView { problems, warnings, verdict: verdict::sentences(&status), time, status, trace }
    }
}

/// The leader, as one caller may use it.
struct Leader<B> {
    backend: Arc<B>,
    caller: Identity,
    certificate: Option<Certificate>,
}

impl<B: Backend> FromRequestParts<Arc<B>> for Leader<B> {
    type Rejection = StatusCode;

    async fn from_request_parts(
        parts: &mut Parts,
        backend: &Arc<B>,
    ) -> Result<Leader<B>, StatusCode> {
        let caller = parts.extensions.remove().ok_or(StatusCode::UNAUTHORIZED)?;
        Ok(Leader { backend: backend.clone(), caller, certificate: parts.extensions.remove() })
    }
}

/// Makes a request, and takes the one kind of reply that it can have.
macro_rules! ask {
    ($leader:expr, $request:expr, $kind:pat => $value:expr) => {
        match $leader.backend.ask(&$leader.caller, $leader.certificate.as_ref(), $request).await {
            Ok($kind) => Ok($value),
            Ok(_) => Err(Error::with_status(
                StatusCode::BAD_GATEWAY,
                Refusal::failed("the leader runs another version of Sluice"),
            )),
            Err(refusal) => Err(Error::from(refusal)),
        }
    };
}

#[derive(Deserialize)]
struct Listing {
    /// How many ended jobs to list, of the latest.
    ended: Option<usize>,
}

async fn list_jobs<B: Backend>(
    leader: Leader<B>,
    Query(listing): Query<Listing>,
) -> Result<Response, Error> {
    let mut jobs = ask!(leader, Request::Jobs, Reply::Jobs(jobs) => jobs)?;
    let ended = jobs.iter().filter(|job| job.state.is_final()).count();
    let left_out = ended.saturating_sub(listing.ended.unwrap_or(usize::MAX));
    let mut unwanted = 0..left_out;
    jobs.retain(|job| !job.state.is_final() || unwanted.next().is_none());
    Ok(Json(json!({ "jobs": jobs, "left_out": left_out })).into_response())
}

#[derive(Deserialize)]
struct Waiting {
    #[serde(default)]
    wait_s: u64,
}

async fn status<B: Backend>(
    leader: Leader<B>,
    Path(job): Path<JobId>,
    Query(Waiting { wait_s }): Query<Waiting>,
) -> Result<Json<JobStatus>, Error> {
    let timeout = Duration::from_secs(wait_s.min(MAX_WAIT_S));
    ask!(leader, Request::Status { job, timeout }, Reply::Job(status) => Json(*status))
}

async fn trace<B: Backend>(
    leader: Leader<B>,
    Path(job): Path<JobId>,
) -> Result<Json<JobView>, Error> {
    let (status, trace) =
        ask!(leader, Request::Trace(job), Reply::Trace(status, trace) => (status, trace))?;
    let datasets = match status.output {
        Some(_) => ask!(leader, Request::Datasets, Reply::Datasets(all) => all)?,
        None => Vec::new(),
    };
    Ok(Json(JobView::new(*status, trace, &datasets)))
}

async fn report<B: Backend>(leader: Leader<B>, Path(job): Path<JobId>) -> Result<Response, Error> {
    let backend = leader.backend.clone();
    let Json(view) = trace(leader, Path(job)).await?;
    let samples = backend.samples(&view.status).await;
    let saving = format!("attachment; filename=\"job-{job}.html\"");
    let headers = [
        (header::CONTENT_TYPE, "text/html; charset=utf-8"),
        (header::CONTENT_DISPOSITION, &saving),
    ];
    Ok((headers, page::report(&view, samples)).into_response())
}

async fn cancel<B: Backend>(
    leader: Leader<B>,
    Path(job): Path<JobId>,
) -> Result<Json<JobStatus>, Error> {
    ask!(leader, Request::Cancel(job), Reply::Job(status) => Json(*status))
}

async fn problems<B: Backend>(leader: Leader<B>) -> Result<Response, Error> {
    let cluster = ask!(leader, Request::Cluster, Reply::Cluster(cluster) => cluster)?;
    let datasets = ask!(leader, Request::Datasets, Reply::Datasets(all) => all)?;
    let jobs = ask!(leader, Request::Jobs, Reply::Jobs(jobs) => jobs)?;
    Ok(Json(json!({ "problems": health::problems(&cluster, &datasets, &jobs) })).into_response())
}

async fn nodes<B: Backend>(leader: Leader<B>) -> Result<Response, Error> {
    let cluster = ask!(leader, Request::Cluster, Reply::Cluster(cluster) => cluster)?;
    let warnings = show::scheduler_warnings(&cluster).chain(show::worker_warnings(&cluster));
    let states = Vec::from_iter(cluster.workers.iter().map(show::worker_state));
    let mut answer = json!(cluster);
    let (warnings, notes) =
        (Vec::from_iter(warnings), Vec::from_iter(show::worker_notes(&cluster)));
    answer["shown"] = json!({ "states": states, "warnings": warnings, "notes": notes });
    Ok(Json(answer).into_response())
}

async fn list_datasets<B: Backend>(leader: Leader<B>) -> Result<Response, Error> {
    let mut datasets = ask!(leader, Request::Datasets, Reply::Datasets(all) => all)?;
    datasets
        .sort_by(|a, b| show::by_name_and_number(&a.name).cmp(&show::by_name_and_number(&b.name)));
    let rows = Vec::from_iter(datasets.iter().map(show::dataset_row));
    let safety = Vec::from_iter(datasets.iter().map(Safety::of));
    let notes = Vec::from_iter(datasets.iter().flat_map(show::dataset_notes));
    let shown = json!({ "rows": rows, "safety": safety, "notes": notes });
    Ok(Json(json!({ "datasets": datasets, "shown": shown })).into_response())
}

async fn newest_output<B: Backend>(
    leader: Leader<B>,
    Path(name): Path<String>,
) -> Result<Response, Error> {
    let topic = ask!(leader, Request::Topic(name), Reply::Topic(topic) => topic)?;
    Ok(Json(json!({ "status": topic.status, "is_outdated": topic.is_outdated })).into_response())
}

#[derive(Deserialize)]
struct Latest {
    last: Option<u32>,
}

async fn audit<B: Backend>(
    leader: Leader<B>,
    Query(Latest { last }): Query<Latest>,
) -> Result<Json<AuditReport>, Error> {
    ask!(leader, Request::Audit { last: last.unwrap_or(100) }, Reply::Audit(it) => Json(it))
}

/// Of the schedulers, only the leader speaks for the cluster, so that a sum over all of them counts
/// it once.
async fn scrape<B: Backend>(leader: Leader<B>) -> Result<Response, Error> {
    let (mut text, health) = (metrics::Exposition::default(), leader.backend.health());
    health.into_iter().for_each(|health| text.scheduler(health));
    if health.is_none_or(|health| health.leads) {
        match ask!(leader, Request::Cluster, Reply::Cluster(cluster) => cluster) {
            // A leader that serves no analyst yet can still speak for itself, as a follower does.
            Err(error) if health.is_some() && error.refusal.code == RefusalCode::Unavailable => {}
            cluster => {
                text.cluster(&cluster?);
                text.jobs(&ask!(leader, Request::Jobs, Reply::Jobs(jobs) => jobs)?);
                text.datasets(&ask!(leader, Request::Datasets, Reply::Datasets(all) => all)?);
            }
        }
    }
    Ok(([(header::CONTENT_TYPE, "text/plain; version=0.0.4; charset=utf-8")], text.0)
        .into_response())
}

/// A refusal, as an HTTP response.
pub(crate) struct Error {
    status: StatusCode,
    refusal: Refusal,
}

impl Error {
    /// A refusal for which HTTP has a more exact status than the one that its code maps to.
    pub fn with_status(status: StatusCode, refusal: Refusal) -> Error {
        Error { status, refusal }
    }
}

impl From<Refusal> for Error {
    fn from(refusal: Refusal) -> Error {
        let status = match refusal.code {
            RefusalCode::Invalid => StatusCode::BAD_REQUEST,
            RefusalCode::Forbidden => StatusCode::FORBIDDEN,
            RefusalCode::NotFound => StatusCode::NOT_FOUND,
            RefusalCode::Conflict => StatusCode::CONFLICT,
            RefusalCode::TooLarge => StatusCode::PAYLOAD_TOO_LARGE,
            RefusalCode::Failed => StatusCode::UNPROCESSABLE_ENTITY,
            RefusalCode::Overloaded => StatusCode::TOO_MANY_REQUESTS,
            RefusalCode::Unavailable => StatusCode::SERVICE_UNAVAILABLE,
        };
        Error { status, refusal }
    }
}

impl IntoResponse for Error {
    fn into_response(self) -> Response {
        let Refusal { code, reason, retry_after, .. } = self.refusal;
        let retry = retry_after.map(|pause| [(header::RETRY_AFTER, pause.as_secs().max(1))]);
        (self.status, retry, Json(json!({ "error": reason, "error_code": code }))).into_response()
    }
}
