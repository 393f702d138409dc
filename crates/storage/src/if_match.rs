//! Conditional deletes, which S3 has and its library lacks.

use crate::lease::UNDER_LEASE;
use object_store::ClientOptions;
use object_store::client::{
    HttpClient, HttpConnector, HttpError, HttpErrorKind, HttpRequest, HttpResponse, HttpService,
    ReqwestConnector,
};
use std::sync::OnceLock;

tokio::task_local! {
    /// The ETag that an object must have if this task is to delete it.
    pub static IF_MATCH: Option<String>;
}

/// Makes the usual HTTP clients, which also heed [`IF_MATCH`] and [`UNDER_LEASE`].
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
}

#[async_trait::async_trait]
impl HttpService for Service {
    async fn call(&self, mut request: HttpRequest) -> Result<HttpResponse, HttpError> {
        if let Ok(Some(etag)) = IF_MATCH.try_with(Option::clone)
            && request.method() == "DELETE"
        {
            let etag = etag.parse().map_err(|it| HttpError::new(HttpErrorKind::Unknown, it))?;
            request.headers_mut().insert("if-match", etag);
        }
        let client = self.client().map_err(|it| HttpError::new(HttpErrorKind::Unknown, it))?;
        client.execute(request).await
    }
}
