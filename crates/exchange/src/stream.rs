//! What each end of a transfer has besides its connection, and keeps from one try to the next.
//!
//! A resumed transfer goes on with the same reader and the same writer. So the receiver gets the
//! bytes of one single pass over the items, however many connections they cross, and every check
//! that a store makes of a whole item still covers all of it.

use crate::disk::{Disk, chunk_bytes};
use crate::packing::{Packer, Unpacker, packed_bytes};
use crate::{ItemStore, TransferError};
use sluice_protocol::{Item, SocketLimits};
use std::collections::VecDeque;
use std::mem::take;
use std::sync::Arc;
use tokio::sync::Mutex;

/// One end's stream, which the try that is running has locked. Each end has only its own kind, and
/// none before its first try or after its last byte.
#[derive(Default)]
pub(crate) struct Stream {
    items: Vec<Item>,
    pub outflow: Option<Outflow>,
    pub inflow: Option<Inflow>,
}

pub(crate) type SharedStream = Arc<Mutex<Stream>>;

impl Stream {
    /// Starts afresh, unless the earlier tries were of the same items.
    pub fn carry(&mut self, items: &[Item]) {
        if self.items != items {
            *self = Stream { items: items.to_vec(), ..Stream::default() };
        }
    }

    pub fn is_open(&self) -> bool {
        self.outflow.is_some() || self.inflow.is_some()
    }
}

/// A sender's stream.
pub(crate) struct Outflow {
    pub disk: Disk,
    pub recent: Recent,
}

impl Outflow {
    pub fn new(store: Arc<dyn ItemStore>, items: Vec<Item>, limits: &SocketLimits) -> Outflow {
        let bytes = packed_bytes(&items);
        let mut packer = Packer::new(store, items);
        Outflow {
            disk: Disk::reading(bytes, chunk_bytes(bytes, limits), move |chunk| packer.pack(chunk)),
            recent: Recent::default(),
        }
    }
}

/// The chunks that were read last. Those that have been written may still be lost in a kernel.
#[derive(Default)]
pub(crate) struct Recent {
    chunks: VecDeque<Vec<u8>>,
    /// Where in the stream they begin and end.
    start: u64,
    end: u64,
    /// No try has offered the socket anything beyond this.
    offered: u64,
}

impl Recent {
    pub fn push(&mut self, chunk: Vec<u8>) {
        self.end += chunk.len() as u64;
        self.chunks.push_back(chunk);
    }

    pub fn end(&self) -> u64 {
        self.end
    }

    /// The size of the chunks that no try has begun to write.
    pub fn new_bytes(&self) -> u64 {
        self.end - self.offered
    }

    /// Whether a receiver may have got the bytes before `offset` from here, and can get the rest.
    pub fn can_go_on_at(&self, offset: u64) -> bool {
        (self.start..=self.offered).contains(&offset)
    }

    /// The rest of the chunk that `offset` falls in, which is about to be written.
    pub fn offer(&mut self, offset: u64) -> &[u8] {
        let mut end = self.end;
        for chunk in self.chunks.iter().rev() {
            let start = end - chunk.len() as u64;
            if start <= offset {
                self.offered = self.offered.max(end);
                return &chunk[(offset - start) as usize..];
            }
            end = start;
        }
        &[]
    }

    /// Drops the chunks that end before `offset`, and returns one's buffer to be used again.
    pub fn drop_before(&mut self, offset: u64) -> Vec<u8> {
        let mut spare = Vec::new();
        while let Some(chunk) =
            self.chunks.pop_front_if(|it| self.start + it.len() as u64 <= offset)
        {
            self.start += chunk.len() as u64;
            spare = chunk;
        }
        spare
    }
}

/// A receiver's stream.
pub(crate) struct Inflow {
    pub disk: Disk,
    /// The chunk that is being filled, which the disk has room for. It is empty while there is none.
    pub chunk: Vec<u8>,
    filled: usize,
    pub received_bytes: u64,
}

impl Inflow {
    pub fn new(store: Arc<dyn ItemStore>, items: Vec<Item>, limits: &SocketLimits) -> Inflow {
        let bytes = packed_bytes(&items);
        let mut unpacker = Unpacker::new(store, items);
        let disk =
            Disk::writing(bytes, chunk_bytes(bytes, limits), move |chunk| unpacker.unpack(chunk));
        Inflow { disk, chunk: Vec::new(), filled: 0, received_bytes: 0 }
    }

    /// Gives the disk the last chunk, and waits until it has kept every item.
    pub async fn finish(mut self) -> Result<(), TransferError> {
        self.disk.submit(self.chunk)?;
        while self.disk.collect().await?.is_some() {}
        Ok(())
    }

    /// Where the next bytes go.
    pub fn room(&mut self) -> &mut [u8] {
        &mut self.chunk[self.filled..]
    }

    /// So many bytes have been put there. Returns whether they were the last, in which case the
    /// disk has yet to be given their chunk.
    pub fn advance(&mut self, count: usize) -> Result<bool, TransferError> {
        self.filled += count;
        self.received_bytes += count as u64;
        let is_full = self.filled == self.chunk.len();
        if !is_full || self.disk.wants_only_one() {
            return Ok(is_full);
        }
        self.filled = 0;
        self.disk.submit(take(&mut self.chunk)).map(|()| false)
    }
}
