//! Remembers the transfers that ended before their last byte, for the next leader.
//!
//! A new leader holds slots for the workers that it has not heard from, but it has no list of
//! clients. So the worker that was receiving names each such upload, and the leader holds a slot
//! until the client has named it too. Of the other transfers the leader learns which uplinks they
//! may still be crossing.

use crate::reports::Reports;
use sluice_protocol::{End, Ticket, TransferEvent, TransferId};
use std::sync::atomic::{AtomicBool, Ordering::SeqCst};
use std::sync::{Arc, Mutex, MutexGuard};
use std::time::{Duration, Instant};

/// No leader holds a client's slot for as long as this.
const REMEMBERED_FOR: Duration = Duration::from_secs(40);

#[derive(Clone, Default)]
pub(crate) struct Interrupted(Arc<Mutex<Vec<(Record, Instant)>>>);

#[derive(Clone, Copy)]
pub(crate) struct Record {
    pub id: TransferId,
    pub end: End,
    /// Its ticket, if it is an upload.
    pub upload: Option<Ticket>,
}

/// A transfer that is remembered if it is unfinished when this is dropped.
pub(crate) struct OpenRecord {
    record: Record,
    is_unfinished: Arc<AtomicBool>,
    list: Interrupted,
}

impl Interrupted {
    pub fn open(&self, record: Record, is_unfinished: Arc<AtomicBool>) -> OpenRecord {
        OpenRecord { record, is_unfinished, list: self.clone() }
    }

    pub fn forget(&self, id: TransferId) {
        self.recent().retain(|(record, _)| record.id != id);
    }

    pub fn report(&self, reports: &Reports) {
        for (Record { id, upload, .. }, _) in &*self.recent() {
            upload.inspect(|ticket| reports.send(*id, TransferEvent::Interrupted(*ticket)));
        }
    }

    pub fn all(&self) -> Vec<(TransferId, End)> {
        self.recent().iter().map(|(record, _)| (record.id, record.end)).collect()
    }

    fn recent(&self) -> MutexGuard<'_, Vec<(Record, Instant)>> {
        let mut list = self.0.lock().expect("nothing panics under this lock");
        list.retain(|(.., ended)| ended.elapsed() < REMEMBERED_FOR);
        list
    }
}

impl Drop for OpenRecord {
    fn drop(&mut self) {
        if self.is_unfinished.load(SeqCst) {
            self.list.recent().push((self.record, Instant::now()));
        }
    }
}
