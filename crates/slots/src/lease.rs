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
    /// The terms for ports of this many bytes a second.
    pub fn new(port_rate: u64) -> LeaseTerms {
        const PORT_QUEUE_BYTES: u64 = 64 << 10;
        // The meter ends a transfer at a gap of ten full packets. This is fifteen.
        const REUSE_DELAY_BYTES: u64 = 15 * 1514;
        // Long enough for TCP to lose the same packet twice.
        let user_timeout = Duration::from_millis(750);
        let send_buffer_bytes = (port_rate / 50).clamp(32 << 10, 16 << 20);
        let drain = Duration::from_secs_f64(
            (send_buffer_bytes + PORT_QUEUE_BYTES) as f64 / port_rate as f64,
        );
        let progress_every = Duration::from_millis(200);
        LeaseTerms {
            length: Duration::from_millis(1250),
            margin: user_timeout + drain + Duration::from_millis(50),
            timeout: Duration::from_millis(1500),
            socket_limits: SocketLimits {
                send_buffer_bytes: send_buffer_bytes as u32,
                user_timeout,
                progress_every,
                reuse_delay: Duration::from_secs_f64(REUSE_DELAY_BYTES as f64 / port_rate as f64),
            },
        }
    }
}
