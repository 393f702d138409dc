//! Connections, and who is behind each.
//!
//! Only the health checks are open to all. Callers without a credential share a bounded pool of
//! connections, in which a new one evicts an old one. Each credential has an allowance of its own,
//! and its requests are slowed down if they are too many or their answers too long.

use crate::{Backend, api, page};
use axum::Router;
use axum::extract::{Request, State};
use axum::http::{HeaderName, HeaderValue, StatusCode, header};
use axum::middleware::{Next, from_fn, from_fn_with_state, map_response};
use axum::response::{IntoResponse, Response};
use axum::routing::get;
use hyper::body::Body;
use hyper::server::conn::http1;
use hyper::service::service_fn;
use hyper_util::rt::{TokioIo, TokioTimer};
use sluice_protocol::Refusal;
use sluice_wire::{Identity, PerUser, Role, Security, Unauthenticated, accept_all};
use std::io;
use std::sync::Arc;
use std::time::Duration;
use tokio::net::{TcpListener, TcpStream};
use tokio::time::{sleep, timeout};
use tower_service::Service;

const MAX_UNAUTHENTICATED: usize = 256;
const MAX_CONNECTIONS_PER_USER: usize = 128;
const MAX_HEADER_BYTES: usize = 32 << 10;
const IDLE_TIMEOUT: Duration = Duration::from_secs(10);
/// Without this limit, a caller that never reads its answer would keep its connection for ever.
const MAX_CONNECTION_AGE: Duration = Duration::from_secs(600);
/// Estimates of the work. A request may need a handshake, and another if it is passed to the leader.
const PER_REQUEST: Duration = Duration::from_millis(1);
const PER_BYTE_OF_ANSWER: Duration = Duration::from_nanos(5);

/// Serves a scheduler's web port. Callers are who their credentials say; in plain text, all are
/// operators.
pub async fn serve_by_credential(listener: TcpListener, security: Security, backend: impl Backend) {
    let backend = Arc::new(backend);
    let health = Router::new().route("/healthz", get("ok\n")).route("/readyz", get(readiness));
    let routes = health.with_state(backend.clone()).merge(guarded(backend.clone()));
    serve(listener, security, routes.layer(from_fn_with_state(backend, pace))).await;
}

async fn pace<B: Backend>(State(backend): State<Arc<B>>, request: Request, next: Next) -> Response {
    let Some(caller) = request.extensions().get::<Identity>().cloned() else {
        return next.run(request).await;
    };
    let pause = backend.charge(&caller, PER_REQUEST);
    if !pause.is_zero() {
        sleep(pause).await;
    }
    let response = next.run(request).await;
    let bytes = response.body().size_hint().lower();
    backend.charge(&caller, PER_BYTE_OF_ANSWER * u32::try_from(bytes).unwrap_or(u32::MAX));
    response
}

/// Serves the same on loopback, below `/SECRET/` and nowhere else. The backend acts with its own
/// credential.
///
/// The secret is in the path because a cookie would be sent to every other port of the machine too.
pub async fn serve_by_link(listener: TcpListener, secret: &str, backend: impl Backend) {
    let routes = Router::new().nest(&format!("/{secret}/"), guarded(Arc::new(backend)));
    serve(listener, Security::plaintext(false), routes).await;
}

fn guarded(backend: Arc<impl Backend>) -> Router {
    api::routes().with_state(backend).merge(page::routes()).route_layer(from_fn(guard))
}

async fn readiness<B: Backend>(State(backend): State<Arc<B>>) -> (StatusCode, &'static str) {
    match backend.health().is_some_and(|health| health.ready) {
        true => (StatusCode::OK, "ready\n"),
        false => (StatusCode::SERVICE_UNAVAILABLE, "not ready\n"),
    }
}

async fn guard(request: Request, next: Next) -> Response {
    let refusal = match request.extensions().get::<Identity>().map(|caller| caller.role) {
        None => {
            let advice = "this needs a credential, as a client certificate; \
                          for a browser, run `sluice dashboard`";
            api::Error::with_status(StatusCode::UNAUTHORIZED, Refusal::forbidden(advice))
        }
        Some(Role::Worker | Role::Scheduler) => {
            Refusal::forbidden("this needs an analyst's or an operator's credential").into()
        }
        Some(_) if !request.method().is_safe() && is_from_another_site(&request) => {
            Refusal::forbidden("another site's page may not change anything here").into()
        }
        Some(_) => return next.run(request).await,
    };
    refusal.into_response()
}

/// A browser that holds a credential presents it on behalf of any page.
fn is_from_another_site(request: &Request) -> bool {
    let text = |name| request.headers().get(name).map(|value| value.to_str().unwrap_or_default());
    text(header::ORIGIN)
        .is_some_and(|origin| origin.split_once("://").map(|(_, host)| host) != text(header::HOST))
}

async fn protect(mut response: Response) -> Response {
    let headers: [(HeaderName, &str); 4] = [
        (
            header::CONTENT_SECURITY_POLICY,
            "default-src 'self'; img-src data:; frame-ancestors 'none'",
        ),
        (header::REFERRER_POLICY, "same-origin"),
        (header::X_CONTENT_TYPE_OPTIONS, "nosniff"),
        (header::CACHE_CONTROL, "no-store"),
    ];
    response
        .headers_mut()
        .extend(headers.map(|(name, value)| (name, HeaderValue::from_static(value))));
    response
}

async fn serve(listener: TcpListener, security: Security, routes: Router) {
    let routes = routes.layer(map_response(protect));
    let allowances = Arc::new(PerUser::new(MAX_CONNECTIONS_PER_USER));
    accept_all(listener, MAX_UNAUTHENTICATED, |tcp, unauthenticated| {
        let answering =
            answer(tcp, unauthenticated, allowances.clone(), security.clone(), routes.clone());
        async { timeout(MAX_CONNECTION_AGE, answering).await? }
    })
    .await;
}

async fn answer(
    tcp: TcpStream,
    unauthenticated: Unauthenticated,
    allowances: Arc<PerUser>,
    security: Security,
    routes: Router,
) -> io::Result<()> {
    let (stream, proven) = security.accept_web(tcp).await?;
    // A connection beyond its user's allowance is served too, but can be evicted.
    let permit = proven.as_ref().and_then(|it| allowances.of(&it.name).try_acquire_owned().ok());
    let _unauthenticated = permit.is_none().then_some(unauthenticated);
    let anyone = || Identity { role: Role::Operator, name: "operator".into() };
    let caller = proven.or_else(|| (!security.is_tls()).then(anyone));
    let certificate = stream.certificate().cloned();
    let service = service_fn(move |mut request| {
        if let Some(certificate) = &certificate {
            request.extensions_mut().insert(certificate.clone());
        }
        if let Some(caller) = &caller {
            request.extensions_mut().insert(caller.clone());
        }
        routes.clone().call(request)
    });
    let mut http = http1::Builder::new();
    http.timer(TokioTimer::new()).header_read_timeout(IDLE_TIMEOUT).max_buf_size(MAX_HEADER_BYTES);
    http.serve_connection(TokioIo::new(stream), service).await.map_err(io::Error::other)
}
