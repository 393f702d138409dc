//! Limits how fast one analyst's messages are read, over all of her sessions.
//!
//! The leader's quotas refuse a request only once it is decoded, and do not cover heartbeats or
//! reports. Here every message is charged for its size, and for the time that the leader took over it if
//! it is no request, and a message whose user is in debt waits before it is decoded.
//! TCP then slows the sender down. A client that backs off when it is refused never gets
//! this far.

use rustc_hash::FxHashMap;
use serde::de::DeserializeOwned;
use sluice_protocol::{HEARTBEAT_INTERVAL, Time};
use sluice_wire::{PerUser, Receiver, now};
use std::io;
use std::sync::Mutex;
use std::sync::atomic::{AtomicBool, Ordering::SeqCst};
use std::time::Duration;
use tokio::time::sleep;

/// Estimates of the work of reading and decoding.
const PER_MESSAGE: Duration = Duration::from_micros(2);
const PER_BYTE: Duration = Duration::from_nanos(5);
/// One user gets one part in this many of one thread's time.
const TIME_SHARE: u32 = 5;
/// How much work a user who has been idle may cause at once. It covers the largest message twice.
const BURST: Duration = Duration::from_millis(700);

/// So many bytes of decoded lists are charged as one byte of a message, if that comes to more. The
/// longest lists that are allowed then cost as much as the longest message.
const LIST_BYTES_PER_BYTE: usize = 3;
/// A message up to this length cannot swell to much, and need not wait for its turn.
const SHORT_BYTES: usize = 256;

pub struct Pacing {
    /// When each user will have paid off the work so far.
    paid_off: Mutex<FxHashMap<String, Time>>,
    /// What a message costs is known only once it is decoded, so a user's go one at a time.
    turns: PerUser,
    /// When the message of each user who has her turn began to be decoded.
    decoding: Mutex<FxHashMap<String, Time>>,
    /// Whether one that took long has ended since this was last asked.
    was_slow: AtomicBool,
}

impl Default for Pacing {
    fn default() -> Pacing {
        let (paid_off, decoding, was_slow) = Default::default();
        Pacing { paid_off, turns: PerUser::new(1), decoding, was_slow }
    }
}

impl Pacing {
    /// Like [`Receiver::recv_or_progress`], at this user's pace.
    pub async fn receive<In: DeserializeOwned>(
        &self,
        user: &str,
        receiver: &mut Receiver<In>,
    ) -> io::Result<Option<In>> {
        let Some(bytes) = receiver.next_frame_bytes().await? else { return Ok(None) };
        let turn = match bytes > SHORT_BYTES {
            true => self.turns.of(user).acquire_owned().await.ok(),
            false => None,
        };
        let pause = self.charge(now(), user, PER_MESSAGE);
        if !pause.is_zero() {
            sleep(pause).await;
        }
        let decoding = || self.decoding.lock().expect("nothing panics under this lock");
        let began = turn.as_ref().map(|_| *decoding().entry(user.into()).or_insert(now()));
        // The message is whole, so this does not wait, and cannot be cancelled.
        let message = receiver.recv_or_progress().await;
        if let Some(began) = began {
            self.was_slow.fetch_or(now() - began >= HEARTBEAT_INTERVAL, SeqCst);
            decoding().remove(user);
        }
        let bytes = bytes.max(receiver.last_list_bytes() / LIST_BYTES_PER_BYTE);
        self.charge(now(), user, PER_BYTE * u32::try_from(bytes).unwrap_or(u32::MAX));
        message
    }

    /// Whether the decoding of a message has kept a thread long from its other sessions, since the
    /// last call.
    pub fn has_held_up_a_thread(&self) -> bool {
        let decoding = self.decoding.lock().expect("nothing panics under this lock");
        self.was_slow.swap(false, SeqCst)
            || decoding.values().any(|began| now() - *began >= HEARTBEAT_INTERVAL)
    }

    /// Charges for some work, and returns how long the user's next message has to wait.
    pub fn charge(&self, now: Time, user: &str, work: Duration) -> Duration {
        let mut users = self.paid_off.lock().expect("nothing panics under this lock");
        let paid_off = users.entry(user.to_owned()).or_default();
        *paid_off = (*paid_off).max(now) + work * TIME_SHARE;
        (*paid_off - now).saturating_sub(BURST * TIME_SHARE)
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use sluice_protocol::Input;
    use sluice_wire::{MAX_FRAME_BYTES, Security, framed};
    use tokio::net::{TcpListener, TcpStream};

    const LIST_BYTES: usize = 12 << 20;

    /// A connection on which a short message is arriving that swells to `LIST_BYTES`.
    async fn swelling() -> Receiver<Vec<Input>> {
        let listener = TcpListener::bind("127.0.0.1:0").await.unwrap();
        let calling = TcpStream::connect(listener.local_addr().unwrap()).await.unwrap();
        let open = async |tcp| {
            let (stream, _) = Security::plaintext(false).accept(tcp).await.unwrap();
            framed::<Vec<Input>, Vec<Input>>(stream, MAX_FRAME_BYTES).await.unwrap()
        };
        let called = listener.accept().await.unwrap().0;
        let ((_, mut sender), (mut receiver, _)) = tokio::join!(open(calling), open(called));
        let message = vec![Input::Dataset(String::new()); LIST_BYTES / size_of::<Input>()];
        tokio::spawn(async move { sender.send(&message).await });
        receiver.limit_lists(LIST_BYTES);
        while receiver.next_frame_bytes().await.unwrap().is_none() {}
        receiver
    }

    #[tokio::test]
    async fn a_message_that_swells_is_paid_for_before_another_session_is_decoded() {
        let (mut first, mut second) = tokio::join!(swelling(), swelling());
        let (pacing, began) = (Pacing::default(), now());
        pacing.charge(began, "eve", BURST + Duration::from_millis(10));
        let both =
            tokio::join!(pacing.receive("eve", &mut first), pacing.receive("eve", &mut second));
        assert!(both.0.unwrap().is_some() && both.1.unwrap().is_some());
        assert!(now() - began > Duration::from_millis(150));
    }
}
