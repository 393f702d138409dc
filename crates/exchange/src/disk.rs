//! Keeps a transfer's blocking calls off the socket's thread.
//!
//! Chunks go to another thread, are filled or emptied there, and come back in order. A few buffers
//! circulate, so the disk runs ahead of a sender's socket and behind a receiver's, in bounded
//! memory.
//!
//! A transfer of one chunk borrows a thread of the runtime's pool for one call. A longer one has a
//! thread of its own: it may wait long for its grant, and hundreds of those must not use up a pool.
//!
//! The leader gives up on a transfer that makes no progress, so a slow disk hands back what it has
//! read so far.

use crate::TransferError;
use sluice_protocol::SocketLimits;
use std::time::{Duration, Instant};
use tokio::sync::mpsc::{Receiver, Sender, channel};

/// Each chunk wakes a thread twice, so those of a fast port are larger. A full pipe of them is half of the
/// send buffer at most.
///
/// A short stream that fits that buffer is one chunk. It is read before it has a slot, and written after it has
/// given that back, so the slot waits for no other thread.
pub(crate) fn chunk_bytes(stream_bytes: u64, socket_limits: &SocketLimits) -> u64 {
    let buffer_bytes = u64::from(socket_limits.send_buffer_bytes);
    let usual = 1 << (buffer_bytes / (2 * DEPTH as u64)).clamp(256 << 10, MAX_CHUNK_BYTES).ilog2();
    if stream_bytes <= buffer_bytes.min(MAX_CHUNK_BYTES) { stream_bytes.max(usual) } else { usual }
}

const MAX_CHUNK_BYTES: u64 = 1 << 20;

/// The most chunks that are with the disk.
const DEPTH: usize = 8;

/// A chunk is read in so many steps, and what is there goes ahead once that has taken this long.
const STEPS: usize = 8;
const READ_TIMEOUT: Duration = Duration::from_millis(100);

/// What comes back from the other thread.
enum IoResult {
    /// The first bytes of a chunk that is still away.
    Early(Vec<u8>),
    Done(Result<Vec<u8>, TransferError>),
}

type IoTask = Box<dyn FnOnce() + Send>;

pub(crate) struct Disk {
    /// The thread's work, until the first chunk starts it.
    task: Option<IoTask>,
    chunk_bytes: u64,
    is_long: bool,
    to_disk: Sender<Vec<u8>>,
    from_disk: Receiver<IoResult>,
    /// Bytes that have not been submitted.
    left_bytes: u64,
    /// Chunks that have been submitted and not collected.
    in_flight: usize,
}

impl Disk {
    /// A sender's, which has `read` fill each chunk of a stream of `bytes`.
    pub fn reading(
        bytes: u64,
        chunk_bytes: u64,
        mut read: impl FnMut(&mut [u8]) -> Result<(), TransferError> + Send + 'static,
    ) -> Disk {
        Disk::new(bytes, chunk_bytes, move |mut chunk, back| {
            let (mut filled, mut since) = (0, Instant::now());
            while filled < chunk.len() {
                if filled > 0 && since.elapsed() >= READ_TIMEOUT {
                    let early = IoResult::Early(chunk.drain(..filled).collect());
                    back.blocking_send(early)
                        .map_err(|_| TransferError::Broken("aborted".into()))?;
                    (filled, since) = (0, Instant::now());
                }
                let end = chunk.len().min(filled + chunk_bytes as usize / STEPS);
                read(&mut chunk[filled..end])?;
                filled = end;
            }
            Ok(chunk)
        })
    }

    /// A receiver's, which has `write` empty each chunk.
    pub fn writing(
        bytes: u64,
        chunk_bytes: u64,
        mut write: impl FnMut(&[u8]) -> Result<(), TransferError> + Send + 'static,
    ) -> Disk {
        Disk::new(bytes, chunk_bytes, move |chunk, _| write(&chunk).map(|()| chunk))
    }

    /// `work` is dropped on its own thread, after the last chunk, its first error, or the end of
    /// the transfer.
    fn new(
        bytes: u64,
        chunk_bytes: u64,
        mut work: impl FnMut(Vec<u8>, &Sender<IoResult>) -> Result<Vec<u8>, TransferError>
        + Send
        + 'static,
    ) -> Disk {
        let (to_disk, mut chunks) = channel::<Vec<u8>>(DEPTH);
        let (done, from_disk) = channel(DEPTH);
        let count = bytes.div_ceil(chunk_bytes);
        let task = move || {
            for _ in 0..count {
                let Some(chunk) = chunks.blocking_recv() else { return };
                if done.is_closed() {
                    return;
                }
                let outcome = work(chunk, &done);
                let failed = outcome.is_err();
                if done.blocking_send(IoResult::Done(outcome)).is_err() || failed {
                    return;
                }
            }
        };
        Disk {
            task: Some(Box::new(task)),
            chunk_bytes,
            is_long: count > 1,
            to_disk,
            from_disk,
            left_bytes: bytes,
            in_flight: 0,
        }
    }

    /// Whether chunks remain to be submitted.
    pub fn wants_more(&self) -> bool {
        self.left_bytes > 0
    }

    /// Whether one can be submitted before another is collected.
    pub fn has_room(&self) -> bool {
        self.in_flight < DEPTH
    }

    /// Whether no chunk is away.
    pub fn is_idle(&self) -> bool {
        self.in_flight == 0
    }

    /// Whether the next chunk is the last.
    pub fn wants_only_one(&self) -> bool {
        self.left_bytes <= self.chunk_bytes
    }

    /// Gives a buffer, used or new, the length of the next chunk.
    pub fn fit(&self, mut buffer: Vec<u8>) -> Vec<u8> {
        let bytes = self.left_bytes.min(self.chunk_bytes) as usize;
        if buffer.capacity() < bytes {
            // Fresh pages need no clearing.
            return vec![0; bytes];
        }
        buffer.resize(bytes, 0);
        buffer
    }

    /// Hands over a buffer from [`fit`](Self::fit). There must be room.
    pub fn submit(&mut self, chunk: Vec<u8>) -> Result<(), TransferError> {
        assert!(self.has_room());
        self.left_bytes -= chunk.len() as u64;
        self.in_flight += 1;
        // This fails only if the thread has stopped, and `collect` says why.
        let _ = self.to_disk.try_send(chunk);
        match self.task.take() {
            Some(task) if self.is_long => {
                drop(std::thread::Builder::new().name("transfer".into()).spawn(task)?)
            }
            Some(task) => drop(tokio::task::spawn_blocking(task)),
            None => {}
        }
        Ok(())
    }

    /// The oldest chunk that is away, once its work is done, or as much of it as has been read; or
    /// `None` if none is away.
    pub async fn collect(&mut self) -> Result<Option<Vec<u8>>, TransferError> {
        if self.in_flight == 0 {
            return Ok(None);
        }
        match self
            .from_disk
            .recv()
            .await
            .ok_or_else(|| TransferError::Broken("a disk call panicked".into()))?
        {
            IoResult::Early(bytes) => Ok(Some(bytes)),
            IoResult::Done(outcome) => {
                self.in_flight -= 1;
                outcome.map(Some)
            }
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_stream_that_fits_the_send_buffer_has_one_chunk() {
        let chunks = |bytes: u64, rate| {
            let limits = SocketLimits::new(rate, Duration::ZERO, Duration::ZERO);
            bytes.div_ceil(chunk_bytes(bytes, &limits))
        };
        assert_eq!(
            [5000, 335_000, 1 << 20, 2 << 20].map(|bytes| chunks(bytes, 125_000_000)),
            [1, 1, 1, 8]
        );
        assert_eq!(chunks(335_000, 1_000_000), 2);
    }

    #[tokio::test]
    async fn what_a_slow_disk_has_read_does_not_wait_for_the_rest_of_its_chunk() {
        const STEP_BYTES: usize = 32 << 10;
        let (release, released) = std::sync::mpsc::channel();
        let mut step = 0;
        let mut disk = Disk::reading(3 * STEP_BYTES as u64, 256 << 10, move |bytes| {
            step += 1;
            match step {
                1 => std::thread::sleep(READ_TIMEOUT),
                _ => released
                    .recv_timeout(Duration::from_secs(60))
                    .expect("the first step was held back"),
            }
            bytes.fill(step);
            Ok(())
        });
        disk.submit(disk.fit(Vec::new())).unwrap();
        let mut packed = disk.collect().await.unwrap().unwrap();
        (0..2).for_each(|_| release.send(()).unwrap());
        while let Some(bytes) = disk.collect().await.unwrap() {
            packed.extend(bytes);
        }
        assert!(packed == [[1; STEP_BYTES], [2; STEP_BYTES], [3; STEP_BYTES]].concat());
    }
}
