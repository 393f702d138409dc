//! Connections between Sluice's nodes.
//!
//! From the bottom up:
//!
//! - an [`Authority`] makes a cluster's credentials, each of which names a [`Role`];
//! - [`Security`] turns a TCP connection into a [`Stream`] whose other end is known to hold such a
//!   role;
//! - [`accept_all`] keeps a port open to such callers, however many others connect to it;
//! - [`framed`] carries messages over a stream, in bounded memory whatever the other end sends;
//! - a [`Dialer`] finds the leader, and a [`Session`] keeps in touch with it.

mod accept;
mod authority;
mod clock;
mod compression;
mod dialer;
mod durable;
mod frame;
mod identity;
mod renewal;
mod resends;
mod security;
mod session;
mod stream;
mod tls;
mod validity;

pub use accept::{PerUser, Unauthenticated, accept_all, accept_all_or_tell};
pub use authority::{Authority, describe_credential};
pub use clock::{ThreadClock, instant, now, thread_time};
pub use dialer::{Dialer, Opening};
pub use durable::{sync_folder, write_durably};
pub use frame::{
    GREETING, MAX_FRAME_BYTES, Receiver, Sender, compress, framed, framed_with, into_socket,
    move_to_current_runtime, with_socket,
};
pub use identity::{Certificate, Identity, is_holders_name};
pub use resends::{SegmentCounter, Segments};
pub use security::{Security, SecurityArgs};
pub use session::{Session, Uplink};
pub use sluice_protocol::Role;
pub use stream::Stream;
pub use validity::unix_ns;

/// Says where an error happened, and keeps its kind.
fn at(place: impl std::fmt::Display, error: std::io::Error) -> std::io::Error {
    std::io::Error::new(error.kind(), format!("{place}: {error}"))
}
