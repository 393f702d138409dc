//! Remembers the uploads that ended before their last byte, for the next leader.
//!
//! A new leader holds slots for the workers that it has not heard from, but it has no list of
//! clients. So the worker that was receiving names each such upload, and the leader holds a slot
//! until the client has named it too.

use crate::reports::Reports;
use sluice_protocol::{Ticket, TransferEvent, TransferId};
use std::sync::atomic::{AtomicBool, Ordering::SeqCst};
use std::sync::{Arc, Mutex, MutexGuard};
use std::time::{Duration, Instant};

/// No leader holds a client's slot for as long as this.
const REMEMBERED_FOR: Duration = Duration::from_secs(40);

#[derive(Clone, Default)]
pub(crate) struct Interrupted(Arc<Mutex<Vec<(TransferId, Ticket, Instant)>>>);

/// An upload that is remembered if it is unfinished when this is dropped.
pub(crate) struct OpenUpload {
    id: TransferId,
    ticket: Ticket,
    is_unfinished: Arc<AtomicBool>,
    list: Interrupted,
}

impl Interrupted {
    pub fn open(
        &self,
        id: TransferId,
        ticket: Ticket,
        is_unfinished: Arc<AtomicBool>,
    ) -> OpenUpload {
        OpenUpload { id, ticket, is_unfinished, list: self.clone() }
    }

    pub fn forget(&self, id: TransferId) {
        self.recent().retain(|(other, ..)| *other != id);
    }

    pub fn report(&self, reports: &Reports) {
        for (id, ticket, _) in &*self.recent() {
            reports.send(*id, TransferEvent::Interrupted(*ticket));
        }
    }

    fn recent(&self) -> MutexGuard<'_, Vec<(TransferId, Ticket, Instant)>> {
        let mut list = self.0.lock().expect("nothing panics under this lock");
        list.retain(|(.., ended)| ended.elapsed() < REMEMBERED_FOR);
        list
    }
}

impl Drop for OpenUpload {
    fn drop(&mut self) {
        if self.is_unfinished.load(SeqCst) {
            self.list.recent().push((self.id, self.ticket, Instant::now()));
        }
    }
}
