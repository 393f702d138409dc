//! Keeps a transfer's blocking calls off the socket's thread.
//!
//! Chunks go to another thread, are filled or emptied there, and come back in order. A few buffers circulate, so
//! the disk runs ahead of a sender's socket and behind a receiver's, in bounded memory.
//!
//! A transfer of one chunk borrows a thread of the runtime's pool for one call. A longer one has a thread of its
//! own: it may wait long for its grant, and hundreds of those must not use up a pool.

use crate::Stop;
use tokio::sync::mpsc::{Receiver, Sender, channel};

const CHUNK_BYTES: u64 = 256 << 10;

/// The most chunks that are with the disk.
const DEPTH: usize = 8;

type Shift = Box<dyn FnOnce() + Send>;

pub(crate) struct Disk {
    /// The thread's work, until the first chunk starts it.
    shift: Option<Shift>,
    is_long: bool,
    to_disk: Sender<Vec<u8>>,
    from_disk: Receiver<Result<Vec<u8>, Stop>>,
    /// Bytes that have not been submitted.
    left_bytes: u64,
    /// Chunks that have been submitted and not collected.
    away: usize,
}

impl Disk {
    /// Does `work` on each chunk of a row of `bytes`. It is dropped on its own thread, after the last chunk, its
    /// first error, or the end of the transfer.
    pub fn new(bytes: u64, mut work: impl FnMut(&mut [u8]) -> Result<(), Stop> + Send + 'static) -> Disk {
        let (to_disk, mut chunks) = channel::<Vec<u8>>(DEPTH);
        let (done, from_disk) = channel(DEPTH);
        // An empty row is one empty chunk.
        let count = bytes.div_ceil(CHUNK_BYTES).max(1);
        let shift = move || {
            for _ in 0..count {
                let Some(mut chunk) = chunks.blocking_recv() else { return };
                if done.is_closed() {
                    return;
                }
                let outcome = work(&mut chunk).map(|()| chunk);
                let failed = outcome.is_err();
                if done.try_send(outcome).is_err() || failed {
                    return;
                }
            }
        };
        Disk {
            shift: Some(Box::new(shift)),
            is_long: count > 1,
            to_disk,
            from_disk,
            left_bytes: bytes,
            away: 0,
        }
    }

    /// Whether chunks remain to be submitted.
    pub fn wants_more(&self) -> bool {
        self.left_bytes > 0
    }

    /// Whether one can be submitted before another is collected.
    pub fn has_room(&self) -> bool {
        self.away < DEPTH
    }

    /// Whether the next chunk is the last.
    pub fn wants_only_one(&self) -> bool {
        self.left_bytes <= CHUNK_BYTES
    }

    /// Gives a buffer, used or new, the length of the next chunk.
    pub fn fit(&self, mut buffer: Vec<u8>) -> Vec<u8> {
        buffer.resize(self.left_bytes.min(CHUNK_BYTES) as usize, 0);
        buffer
    }

    /// Hands over a buffer from [`fit`](Self::fit). There must be room.
    pub fn submit(&mut self, chunk: Vec<u8>) -> Result<(), Stop> {
        assert!(self.has_room());
        self.left_bytes -= chunk.len() as u64;
        self.away += 1;
        // This fails only if the thread has stopped, and `collect` says why.
        let _ = self.to_disk.try_send(chunk);
        match self.shift.take() {
            Some(shift) if self.is_long => {
                drop(std::thread::Builder::new().name("transfer".into()).spawn(shift)?)
            }
            Some(shift) => drop(tokio::task::spawn_blocking(shift)),
            None => {}
        }
        Ok(())
    }

    /// The oldest chunk that is away, once its work is done, or `None` if none is away.
    pub async fn collect(&mut self) -> Result<Option<Vec<u8>>, Stop> {
        if self.away == 0 {
            return Ok(None);
        }
        let outcome =
            self.from_disk.recv().await.ok_or_else(|| Stop::Broken("a disk call panicked".into()))?;
        self.away -= 1;
        outcome.map(Some)
    }
}
