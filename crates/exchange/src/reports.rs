//! What a node tells the leader about its transfers.
//!
//! A report is a few bytes in a packet of a hundred, and the leader answers it with another. So
//! reports that no slot waits for are held for a moment, and leave together.

use sluice_protocol::{ToLeader, TransferEvent, TransferId};
use sluice_wire::Uplink;
use std::sync::{Arc, Mutex, MutexGuard};
use std::time::Duration;
use tokio::time::sleep;

const MAX_DELAY: Duration = Duration::from_millis(20);

#[derive(Clone)]
pub(crate) struct Reports {
    uplink: Uplink,
    held: Arc<Mutex<Vec<(TransferId, TransferEvent)>>>,
}

impl Reports {
    pub fn new(uplink: Uplink) -> Reports {
        Reports { uplink, held: Arc::default() }
    }

    /// Sends a report at once, after those that are held.
    pub fn send(&self, id: TransferId, event: TransferEvent) {
        self.lock().push((id, event));
        self.flush();
    }

    /// Sends these with the next report, or soon if there is none.
    pub async fn send_soon(&self, id: TransferId, events: impl IntoIterator<Item = TransferEvent>) {
        self.lock().extend(events.into_iter().map(|event| (id, event)));
        sleep(MAX_DELAY).await;
        if self.lock().iter().any(|(held, _)| *held == id) {
            self.flush();
        }
    }

    fn flush(&self) {
        for (id, event) in self.lock().drain(..) {
            self.uplink.send(ToLeader::Transfer(id, event));
        }
    }

    fn lock(&self) -> MutexGuard<'_, Vec<(TransferId, TransferEvent)>> {
        self.held.lock().expect("nothing panics under this lock")
    }
}
