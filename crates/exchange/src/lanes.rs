//! The threads on which long transfers run: one *lane* for each direction of the port.
//!
//! At 20 Gbit/s, the socket and the cipher of one direction take most of a core. So they get one, and
//! leave the session's thread to heartbeats and grants. A short transfer would spend more on waking another
//! thread than on its bytes, so it stays with the session, and a node that has no others starts no lane.

use sluice_protocol::{End, SocketLimits};
use std::future::pending;
use std::sync::{Mutex, PoisonError};
use std::{io, thread};
use tokio::runtime::{Builder, Handle};

/// A shorter transfer keeps its thread busy for about a millisecond at most.
const MIN_BYTES: u64 = 2 << 20;
/// That of a port of about 400 Mbit/s. A slower one takes a few hundredths of a core.
const MIN_SEND_BUFFER_BYTES: u32 = 1 << 20;

static SENDING: Mutex<Option<Handle>> = Mutex::new(None);
static RECEIVING: Mutex<Option<Handle>> = Mutex::new(None);

/// The lane for this end of a transfer, if it is worth one and a thread can be had.
pub(crate) fn lane_for(end: End, bytes: u64, socket_limits: &SocketLimits) -> Option<Handle> {
    if bytes < MIN_BYTES || socket_limits.send_buffer_bytes < MIN_SEND_BUFFER_BYTES {
        return None;
    }
    let (lane, name) = match end {
        End::Sender => (&SENDING, "sending"),
        End::Receiver => (&RECEIVING, "receiving"),
    };
    let mut lane = lane.lock().unwrap_or_else(PoisonError::into_inner);
    if lane.is_none() {
        *lane = start(name).inspect_err(|error| tracing::debug!(%error, "no lane")).ok();
    }
    lane.clone()
}

/// It lasts as long as the process, since a kept connection may have been registered with it.
fn start(name: &str) -> io::Result<Handle> {
    let (tell, told) = std::sync::mpsc::channel();
    // A runtime may not be dropped within another, so it is built on the thread that keeps it.
    thread::Builder::new().name(name.into()).spawn(move || {
        match Builder::new_current_thread().enable_all().build() {
            Ok(runtime) => {
                _ = tell.send(Ok(runtime.handle().clone()));
                runtime.block_on(pending())
            }
            Err(error) => _ = tell.send(Err(error)),
        }
    })?;
    told.recv().map_err(io::Error::other)?
}
