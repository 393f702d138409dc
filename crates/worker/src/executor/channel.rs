//! The socket between a worker and an executor. Both are the same program, so messages need no
//! version.

use serde::Serialize;
use serde::de::DeserializeOwned;
use std::io::{self, BufReader, Read, Write};
use std::os::unix::net::UnixStream;

/// A frame is two lengths, a message, and a payload of raw bytes.
pub struct Channel {
    socket: BufReader<UnixStream>,
    received: Vec<u8>,
}

impl Channel {
    pub fn new(socket: UnixStream) -> Channel {
        Channel { socket: BufReader::new(socket), received: Vec::new() }
    }

    pub fn send(&mut self, message: &impl Serialize, payload: &[u8]) -> io::Result<()> {
        let mut frame = postcard::to_extend(message, vec![0; 8]).map_err(io::Error::other)?;
        for (at, length) in [(0, frame.len() - 8), (4, payload.len())] {
            let length = u32::try_from(length).map_err(io::Error::other)?;
            frame[at..at + 4].copy_from_slice(&length.to_le_bytes());
        }
        // One write, so that the other side is woken once.
        frame.extend_from_slice(payload);
        self.socket.get_mut().write_all(&frame)
    }

    pub fn receive<T: DeserializeOwned>(&mut self) -> io::Result<(T, &[u8])> {
        let mut lengths = [[0; 4]; 2];
        self.socket.read_exact(lengths.as_flattened_mut())?;
        let [message, payload] = lengths.map(|length| u64::from(u32::from_le_bytes(length)));
        self.received.clear();
        self.received.shrink_to(2 * super::MAX_READ_BYTES);
        // The buffer grows only as the bytes come, since a crashing executor may send anything.
        let read = self.socket.by_ref().take(message + payload).read_to_end(&mut self.received)?;
        if (read as u64) < message + payload {
            return Err(io::ErrorKind::UnexpectedEof.into());
        }
        let (message, payload) = self.received.split_at(message as usize);
        Ok((postcard::from_bytes(message).map_err(io::Error::other)?, payload))
    }
}
