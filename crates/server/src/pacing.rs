//! Limits how fast one analyst's messages are read, over all of her sessions.
//!
//! The leader's quotas refuse a request only once it is decoded, and do not cover heartbeats or
//! reports. Here every message is charged for its size, and for the time that the leader took over it if
//! it is no request, and a session whose user is in debt is not read for a
//! while. TCP then slows the sender down. A client that backs off when it is refused never gets
//! this far.

use rustc_hash::FxHashMap;
use sluice_protocol::Time;
use std::sync::Mutex;
use std::time::Duration;

/// Estimates of the work of reading and decoding.
const PER_MESSAGE: Duration = Duration::from_micros(2);
const PER_BYTE: Duration = Duration::from_nanos(5);
/// One user gets one part in this many of one thread's time.
const TIME_SHARE: u32 = 5;
/// How much work a user who has been idle may cause at once. It covers the largest message twice.
const BURST: Duration = Duration::from_millis(700);

/// When each user will have paid off the work so far.
#[derive(Default)]
pub struct Pacing(Mutex<FxHashMap<String, Time>>);

impl Pacing {
    /// Charges for reading a message, and returns how long to wait before reading the next.
    pub fn charge_message(&self, now: Time, user: &str, bytes: usize) -> Duration {
        self.charge(now, user, PER_MESSAGE + PER_BYTE * u32::try_from(bytes).unwrap_or(u32::MAX))
    }

    /// The same for work that has been measured.
    pub fn charge(&self, now: Time, user: &str, work: Duration) -> Duration {
        let mut users = self.0.lock().expect("nothing panics under this lock");
        let paid_off = users.entry(user.to_owned()).or_default();
        *paid_off = (*paid_off).max(now) + work * TIME_SHARE;
        (*paid_off - now).saturating_sub(BURST * TIME_SHARE)
    }
}
