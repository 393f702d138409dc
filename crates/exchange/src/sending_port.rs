//! Keeps a sweep's turn from sharing this node's port with anything else that the node sends.
//!
//! The leader fits the transfers that it grants into the port, but cannot know when a turn takes place. So
//! those share a lock, of which a turn needs the whole. It is given in the order in which it was asked for.

use sluice_protocol::{Ask, Time, TransferId};
use sluice_wire::now;
use std::sync::{Arc, Mutex};
use tokio::sync::RwLock;

/// It outlasts sessions, as the packets in the port's queue do.
#[derive(Default)]
pub(crate) struct SendingPort {
    lock: Arc<RwLock<()>>,
    /// The turns that have been taken, until their leases end.
    taken: Mutex<Vec<(TransferId, Time)>>,
}

/// The port is in use until this is dropped.
pub(crate) type PortInUse = Box<dyn Send + Sync>;

impl SendingPort {
    /// Waits until no turn has the port.
    pub async fn for_a_grant(&self) -> PortInUse {
        Box::new(self.lock.clone().read_owned().await)
    }

    /// Waits until nothing else has it.
    pub async fn for_a_turn(&self) -> PortInUse {
        Box::new(self.lock.clone().write_owned().await)
    }

    /// Notes that a turn begins to send, and says whether that is the first time.
    pub fn take_once(&self, ask: &Ask) -> bool {
        let mut taken = self.taken.lock().expect("nothing panics under this lock");
        let now = now();
        taken.retain(|(_, until)| now < *until);
        let is_new = taken.iter().all(|(transfer, _)| *transfer != ask.transfer);
        taken.push((ask.transfer, ask.until));
        is_new
    }
}
