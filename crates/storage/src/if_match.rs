//! Conditional deletes, which S3 has and its library lacks.

use object_store::ClientOptions;
use object_store::client::{
    HttpClient, HttpConnector, HttpError, HttpErrorKind, HttpRequest, HttpResponse, HttpService,
    ReqwestConnector,
};

tokio::task_local! {
    /// The ETag that an object must have if this task is to delete it.
    pub static IF_MATCH: Option<String>;
}

/// Makes the usual HTTP clients, which also heed [`IF_MATCH`].
#[derive(Debug)]
pub struct Connector;

impl HttpConnector for Connector {
    fn connect(&self, options: &ClientOptions) -> object_store::Result<HttpClient> {
        Ok(HttpClient::new(Service(ReqwestConnector::default().connect(options)?)))
    }
}

#[derive(Debug)]
struct Service(HttpClient);

#[async_trait::async_trait]
impl HttpService for Service {
    async fn call(&self, mut request: HttpRequest) -> Result<HttpResponse, HttpError> {
        if let Ok(Some(etag)) = IF_MATCH.try_with(Option::clone)
            && request.method() == "DELETE"
        {
            let etag = etag.parse().map_err(|it| HttpError::new(HttpErrorKind::Unknown, it))?;
            request.headers_mut().insert("if-match", etag);
        }
        self.0.execute(request).await
    }
}
