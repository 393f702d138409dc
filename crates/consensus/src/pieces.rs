//! Sends a snapshot in pieces, so that no message limits the size of the state.
//!
//! The pieces go ahead of the call or the reply that they belong to, on the same connection. That message
//! carries the last piece, and its receiver puts the others back in front of it.

use bytes::Bytes;

/// Encoding a message of this size delays no heartbeat.
const PIECE_BYTES: usize = 1 << 20;

/// Takes all but the last piece out of a snapshot.
pub fn split(snapshot: Option<&mut Bytes>) -> Vec<Bytes> {
    let mut pieces = Vec::new();
    if let Some(snapshot) = snapshot {
        while snapshot.len() > PIECE_BYTES {
            pieces.push(snapshot.split_to(PIECE_BYTES));
        }
    }
    pieces
}

/// The pieces that have come ahead of a message.
#[derive(Default)]
pub struct Pieces(Vec<u8>);

impl Pieces {
    pub fn push(&mut self, piece: &[u8]) {
        self.0.extend_from_slice(piece);
    }

    pub fn bytes(&self) -> usize {
        self.0.len()
    }

    /// Makes whole the snapshot of the message that has followed them.
    pub fn complete(&mut self, snapshot: Option<&mut Bytes>) {
        let mut whole = std::mem::take(&mut self.0);
        if let Some(snapshot) = snapshot {
            whole.extend_from_slice(snapshot);
            *snapshot = whole.into();
        }
    }
}
