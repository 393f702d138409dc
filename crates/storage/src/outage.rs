//! Lets a user's command wait out an outage of S3. A worker does not, since its job waits in its place.
//!
//! The one request that failed is repeated, so to everyone else the command seems paused, and a delivery
//! is safe against any pause. A refusal is no outage. Nor is the silence of a store that has never
//! answered this process, since its address is probably wrong, unless a job is already under way.

use object_store::client::{HttpError, HttpErrorKind};
use object_store::{Error, RetryError};
use std::sync::OnceLock;
use std::sync::atomic::{AtomicBool, Ordering::Relaxed};
use std::time::{Duration, Instant};

/// As long as a job waits for its input by default.
const TIMEOUT: Duration = Duration::from_secs(30 * 60);
const PAUSE: Duration = Duration::from_secs(1);

type Patience = Box<dyn Fn(&str) -> bool + Send + Sync>;

static PATIENCE: OnceLock<Patience> = OnceLock::new();
static HAS_ANSWERED: AtomicBool = AtomicBool::new(false);
static IS_TRUSTED: AtomicBool = AtomicBool::new(false);
/// Keeps the requests that clear up after a failure from waiting all over again.
static HAS_GIVEN_UP: AtomicBool = AtomicBool::new(false);

/// From now on this process repeats a request that meets an outage, for up to 30 minutes. Each time,
/// `goes_on` is told the reason, and can end the wait.
// Keeps an outage of S3 from failing a delivery; the gain was not measured. It is off until called,
// and the wait blocks its thread. The commands of `sluice` call it, and workers do not. Call it in
// a client of your own that should wait. See journal/bugs/short-s3-outage-fails-a-delivery.md.
pub fn wait_out_outages(goes_on: impl Fn(&str) -> bool + Send + Sync + 'static) {
    let _ = PATIENCE.set(Box::new(goes_on));
}

/// From now on a store that has never answered is waited for too. That suits whoever waits for an accepted job.
pub fn trust_the_endpoint() {
    IS_TRUSTED.store(true, Relaxed);
}

pub(crate) fn note_answer() {
    HAS_ANSWERED.store(true, Relaxed);
    HAS_GIVEN_UP.store(false, Relaxed);
}

/// Pauses and returns true if a request, which first failed at `since`, is to be repeated.
pub(crate) fn waits(error: &Error, reason: &str, since: Instant) -> bool {
    let Some(goes_on) = PATIENCE.get().filter(|_| is_outage(error)) else { return false };
    HAS_GIVEN_UP.fetch_or(since.elapsed() > TIMEOUT, Relaxed);
    let waits = !HAS_GIVEN_UP.load(Relaxed) && goes_on(reason);
    if waits {
        std::thread::sleep(PAUSE);
    }
    waits
}

fn is_outage(error: &Error) -> bool {
    // Without a key, the silence is that of the service that gives a machine its role.
    let lacks_key = error.to_string().contains("/latest/api/token");
    let first: &(dyn std::error::Error + 'static) = error;
    let mut causes = std::iter::successors(Some(first), |it| it.source());
    // The library hides the type of this error behind those of its connections.
    let is_untrusted =
        causes.clone().any(|cause| cause.to_string().contains("invalid peer certificate"));
    causes.any(|cause| {
        if let Some(failed) = cause.downcast_ref::<RetryError>() {
            // S3 can send these with other statuses, even with that of success.
            let codes = [">InternalError<", ">SlowDown<", ">RequestTimeout<"];
            let status = failed.status().map(|it| it.as_u16());
            return matches!(status, Some(408 | 429 | 500 | 502..=504))
                || failed.body().is_some_and(|body| codes.iter().any(|it| body.contains(it)));
        }
        let kind = cause.downcast_ref().map_or(HttpErrorKind::Unknown, HttpError::kind);
        !matches!(kind, HttpErrorKind::Unknown | HttpErrorKind::InvalidRequest)
            && (HAS_ANSWERED.load(Relaxed)
                || IS_TRUSTED.load(Relaxed) && !lacks_key && !is_untrusted)
    })
}
