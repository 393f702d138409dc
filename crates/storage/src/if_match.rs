//! What S3's library lacks: conditions on deletions and completions, deletions that expire, some kinds
//! of request, and patience with a long write.

use crate::lease::UNDER_LEASE;
use crate::listing_pages;
use object_store::ClientOptions;
use object_store::client::{
    HttpClient, HttpConnector, HttpError, HttpErrorKind, HttpRequest, HttpResponse, HttpService,
    ReqwestConnector,
};
use reqwest::StatusCode;
use sluice_protocol::Secret;
use std::sync::atomic::{AtomicBool, Ordering::SeqCst};
use std::sync::{Arc, Mutex, OnceLock, PoisonError};

/// A request with a longer body may have timed out only because it was still being sent.
const SHORT_BODY_BYTES: usize = 64 << 10;

tokio::task_local! {
    /// Holds for the deletions that this task makes, and the uploads that it begins or completes.
    pub static CONDITION: Arc<Condition>;
    /// Is sent in place of this task's HEAD request, and so has the library's settings and retries.
    pub static SUBSTITUTE: Arc<Substitute>;
}

/// A presigned request of a kind that the library cannot make.
pub struct Substitute {
    pub request: HttpRequest,
    /// The body of its answer, once it has succeeded.
    pub answer: Mutex<Vec<u8>>,
}

/// What the store checks before it deletes or replaces an object.
#[derive(Default)]
pub struct Condition {
    /// The ETag that the object must have.
    etag: Option<String>,
    /// Whether there must be no object yet.
    is_new: bool,
    /// A presigned URL, which expires. It is used in place of a new signature.
    url: Option<Secret>,
    is_in_doubt: AtomicBool,
    /// Whether the store has answered that it cannot check this. Further requests do not ask it to.
    is_unknown: AtomicBool,
}

impl Condition {
    pub fn new(etag: Option<String>, url: Option<Secret>) -> Arc<Condition> {
        Arc::new(Condition { etag, url, ..Condition::default() })
    }

    pub fn absent() -> Arc<Condition> {
        Arc::new(Condition { is_new: true, ..Condition::default() })
    }

    pub fn etag(&self) -> Option<&str> {
        self.etag.as_deref()
    }

    pub fn is_in_doubt(&self) -> bool {
        self.is_in_doubt.load(SeqCst)
    }

    pub fn is_unknown(&self) -> bool {
        self.is_unknown.load(SeqCst)
    }

    fn apply(&self, request: &mut HttpRequest) -> Result<(), HttpError> {
        if let Some(url) = &self.url {
            *request.uri_mut() = url.0.parse().map_err(unsent)?;
            request.headers_mut().clear();
        }
        if self.is_unknown() {
            return Ok(());
        }
        if let Some(etag) = &self.etag {
            request.headers_mut().insert("if-match", etag.parse().map_err(unsent)?);
        }
        if self.is_new {
            request.headers_mut().insert("if-none-match", "*".parse().map_err(unsent)?);
        }
        Ok(())
    }
}

/// Makes the usual HTTP clients, which also heed [`CONDITION`], [`SUBSTITUTE`] and [`UNDER_LEASE`].
#[derive(Debug)]
pub struct Connector;

impl HttpConnector for Connector {
    fn connect(&self, options: &ClientOptions) -> object_store::Result<HttpClient> {
        let (pooled, unpooled) = (ReqwestConnector::default().connect(options)?, OnceLock::new());
        Ok(HttpClient::new(Service { pooled, unpooled, options: options.clone() }))
    }
}

#[derive(Debug)]
struct Service {
    pooled: HttpClient,
    /// For requests under a lease, whose connections must end with them.
    unpooled: OnceLock<HttpClient>,
    options: ClientOptions,
}

impl Service {
    fn client(&self) -> object_store::Result<&HttpClient> {
        if UNDER_LEASE.try_with(|_| ()).is_err() {
            return Ok(&self.pooled);
        }
        if let Some(client) = self.unpooled.get() {
            return Ok(client);
        }
        let options = self.options.clone().with_pool_max_idle_per_host(0);
        let client = ReqwestConnector::default().connect(&options)?;
        Ok(self.unpooled.get_or_init(|| client))
    }

    /// The wait for an answer is counted from the start of a request. So a long write that has timed
    /// out is sent again, with no limit but that of the whole request.
    async fn send(&self, request: HttpRequest) -> Result<HttpResponse, HttpError> {
        let is_long =
            request.method() == "PUT" && request.body().content_length() > SHORT_BODY_BYTES;
        let again = is_long.then(|| request.clone());
        match (self.client().map_err(unsent)?.execute(request).await, again) {
            (Err(error), Some(again)) if error.kind() == HttpErrorKind::Timeout => {
                let options = self.options.clone().with_read_timeout_disabled();
                let client = ReqwestConnector::default().connect(&options).map_err(unsent)?;
                client.execute(again).await
            }
            (answer, _) => answer,
        }
    }

    async fn substitute(&self, substitute: &Substitute) -> Result<HttpResponse, HttpError> {
        let answer = self.send(substitute.request.clone()).await?;
        if answer.status() == StatusCode::NOT_IMPLEMENTED {
            // The library would take this for an outage, and try again.
            return Err(unsent(std::io::Error::other("the store does not offer this")));
        }
        if !answer.status().is_success() {
            return Ok(answer);
        }
        let body = answer.into_body().bytes().await?;
        *substitute.answer.lock().unwrap_or_else(PoisonError::into_inner) = body.into();
        let mut head = HttpResponse::new(Vec::new().into());
        head.headers_mut().insert("content-length", 0.into());
        Ok(head)
    }
}

#[async_trait::async_trait]
impl HttpService for Service {
    async fn call(&self, mut request: HttpRequest) -> Result<HttpResponse, HttpError> {
        if let Ok(substitute) = SUBSTITUTE.try_with(Arc::clone)
            && request.method() == "HEAD"
        {
            return self.substitute(&substitute).await;
        }
        if listing_pages::is_asked_by(&request) {
            return listing_pages::checked(self.send(request).await?).await;
        }
        // The task's other requests are for credentials.
        let is_of_upload = request.method() == "POST"
            && request.uri().query().is_some_and(|query| query.starts_with("upload"));
        let condition = CONDITION.try_with(Arc::clone).ok();
        let Some(condition) = condition.filter(|_| request.method() == "DELETE" || is_of_upload)
        else {
            return self.send(request).await;
        };
        condition.apply(&mut request)?;
        let answer = self.send(request).await;
        // Some stores have conditions for plain writes only.
        if answer.as_ref().is_ok_and(|it| it.status() == StatusCode::NOT_IMPLEMENTED) {
            condition.is_unknown.store(true, SeqCst);
            return Err(unsent(std::io::Error::other("the store does not offer this")));
        }
        // A gateway may answer with an error of its own, and still pass the request on.
        let is_open = answer.as_ref().map_or(true, |it| it.status().is_server_error());
        condition.is_in_doubt.fetch_or(is_open, SeqCst);
        answer
    }
}

pub fn unsent(error: impl std::error::Error + Send + Sync + 'static) -> HttpError {
    HttpError::new(HttpErrorKind::Unknown, error)
}
