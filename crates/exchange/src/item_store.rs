//! Where the bytes of a transfer come from and go to. Every call here may block; none is made on a
//! thread that serves sockets.

use sluice_protocol::{Failure, Item};

/// A node's items.
pub trait ItemStore: Send + Sync + 'static {
    /// Opens an item for sending. By default the node only receives.
    fn read(&self, _item: &Item) -> Result<Box<dyn Outgoing>, Failure> {
        Err(Failure::Fatal("this client offers nothing".into()))
    }

    /// Makes room for an item. A few of one transfer may be open at once.
    fn write(&self, item: &Item) -> Result<Box<dyn Incoming>, Failure>;
}

/// An item that is being sent.
pub trait Outgoing: Send {
    /// Reads exactly the next `buffer.len()` bytes.
    fn fill(&mut self, buffer: &mut [u8]) -> Result<(), Failure>;
}

/// An item that is arriving. Dropped without [`keep`](Self::keep), it must leave no trace.
pub trait Incoming: Send {
    /// Takes the next bytes, which are as the sender read them.
    fn take(&mut self, bytes: &[u8]) -> Result<(), Failure>;

    /// All its bytes have arrived. The transfer may still fail on another item.
    fn keep(self: Box<Self>) -> Result<(), Failure>;
}
