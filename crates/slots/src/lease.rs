//! The timing of a grant, on which the promise never to overrun the switch rests.
//!
//! ```text
//! quorum confirmed      grant                 lease ends                    slot is free
//!        │◄─────────────── length ───────────────►│◄────────── margin ───────────►│
//!                         │ the processes send    │ a paused sender's kernel may  │
//! ```
//!
//! A lease is measured from the moment that a quorum last confirmed the leader, not from the grant.
//! No successor was elected before that moment, so one that waits for `length + margin` after its
//! election has outwaited every grant of every earlier leader, without hearing from any of them.

use sluice_protocol::SocketLimits;
use std::time::Duration;

/// The terms of a grant.
#[derive(Clone, Copy, Debug)]
pub struct LeaseTerms {
    /// How long a grant lasts, unless it is renewed.
    pub length: Duration,
    /// How much longer bytes may cross the switch.
    pub margin: Duration,
    /// How long the ends may take to connect, and a transfer may make no progress.
    pub timeout: Duration,
    /// What the ends do to keep to the margin.
    pub socket_limits: SocketLimits,
}

impl LeaseTerms {
    /// How long a node that has joined needs to say that its port still has packets queued.
    pub(crate) fn queue_report(&self) -> Duration {
        2 * self.socket_limits.progress_every
    }

    /// The terms for ports of this many bytes a second.
    pub fn new(port_rate: u64) -> LeaseTerms {
        const PORT_QUEUE_BYTES: u64 = 64 << 10;
        // Long enough for TCP to lose the same packet twice.
        let user_timeout = Duration::from_millis(750);
        let socket_limits = SocketLimits::new(port_rate, user_timeout, Duration::from_millis(200));
        let queued_bytes = u64::from(socket_limits.send_buffer_bytes) + PORT_QUEUE_BYTES;
        let drain = Duration::from_secs_f64(queued_bytes as f64 / port_rate as f64);
        LeaseTerms {
            length: Duration::from_millis(1250),
            margin: user_timeout + drain + Duration::from_millis(50),
            timeout: Duration::from_millis(1500),
            socket_limits,
        }
    }
}
