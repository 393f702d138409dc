//! The records of a [channel](crate::channel): a length, and one transport message of Noise.
//!
//! `snow` makes the handshake. Its transport mode copies every message and cannot work in place, so the
//! records are sealed here, with its keys and to the same bytes. Each direction has its own key, and counts
//! its nonces from zero.

use ring::aead::{
    AES_256_GCM, Aad, BoundKey, NONCE_LEN, Nonce, NonceSequence, OpeningKey, SealingKey, UnboundKey,
};
use ring::error::Unspecified;
use snow::HandshakeState;
use std::io::{self, ErrorKind};

pub(crate) const TAG_BYTES: usize = 16;
const LENGTH_BYTES: usize = size_of::<u16>();
pub(crate) const OVERHEAD_BYTES: usize = LENGTH_BYTES + TAG_BYTES;

/// The most plaintext in one record. Only whole records outlast their connection.
pub(crate) const RECORD_BYTES: usize = 16 << 10;

pub(crate) struct Cipher {
    sealing: SealingKey<Counter>,
    opening: OpeningKey<Counter>,
}

struct Counter(u64);

impl NonceSequence for Counter {
    fn advance(&mut self) -> Result<Nonce, Unspecified> {
        let mut nonce = [0; NONCE_LEN];
        nonce[NONCE_LEN - size_of::<u64>()..].copy_from_slice(&self.0.to_be_bytes());
        self.0 = self.0.checked_add(1).ok_or(Unspecified)?;
        Ok(Nonce::assume_unique_for_key(nonce))
    }
}

impl Cipher {
    /// Takes the keys of a handshake that is finished.
    pub fn new(mut handshake: HandshakeState) -> io::Result<Cipher> {
        assert!(handshake.is_handshake_finished());
        let (callers, callees) = handshake.dangerously_get_raw_split();
        let keys = if handshake.is_initiator() { [callers, callees] } else { [callees, callers] };
        let [own, other] = keys.map(|key| UnboundKey::new(&AES_256_GCM, &key).map_err(rejected));
        Ok(Cipher {
            sealing: SealingKey::new(own?, Counter(0)),
            opening: OpeningKey::new(other?, Counter(0)),
        })
    }

    /// Appends a record of 1 to [`RECORD_BYTES`] bytes.
    pub fn seal(&mut self, plain: &[u8], out: &mut Vec<u8>) -> io::Result<()> {
        let start = out.len() + LENGTH_BYTES;
        out.reserve(plain.len() + OVERHEAD_BYTES);
        out.extend_from_slice(&((plain.len() + TAG_BYTES) as u16).to_be_bytes());
        out.extend_from_slice(plain);
        let tag = self.sealing.seal_in_place_separate_tag(Aad::empty(), &mut out[start..]);
        out.extend_from_slice(tag.map_err(rejected)?.as_ref());
        Ok(())
    }

    /// Opens all whole records in `bytes`, and leaves their plaintext at its start. Returns the length of
    /// that, and where the first record begins that is not whole. After an error `bytes` mean nothing.
    pub fn open_in_place(&mut self, bytes: &mut [u8]) -> io::Result<(usize, usize)> {
        let (mut opened, mut next) = (0, 0);
        while let Some((length, rest)) = bytes[next..].split_first_chunk() {
            let length = usize::from(u16::from_be_bytes(*length));
            if !(TAG_BYTES + 1..=TAG_BYTES + RECORD_BYTES).contains(&length) {
                return Err(rejected("a record of a wrong length"));
            } else if rest.len() < length {
                break;
            }
            let start = next + LENGTH_BYTES;
            next = start + length;
            let plain =
                self.opening.open_within(Aad::empty(), &mut bytes[opened..next], start - opened..);
            opened += plain.map_err(|_| rejected("a record with a wrong tag"))?.len();
        }
        Ok((opened, next))
    }
}

pub(crate) fn rejected(why: impl std::fmt::Display) -> io::Error {
    io::Error::new(ErrorKind::InvalidData, format!("forged, or damaged on the way ({why})"))
}

#[cfg(test)]
#[test]
fn records_are_those_of_snows_own_transport_and_none_counts_twice() {
    let builder = || crate::channel::builder(b"", &sluice_protocol::Ticket([7; 32])).unwrap();
    for is_caller in [true, false] {
        let mut ends = [builder().build_initiator().unwrap(), builder().build_responder().unwrap()];
        let mut message = [0; 64];
        for from in [0, 1] {
            let length = ends[from].write_message(&[], &mut message).unwrap();
            ends[1 - from].read_message(&message[..length], &mut []).unwrap();
        }
        ends.rotate_left((!is_caller).into());
        let [ours, theirs] = ends;
        let (mut ours, mut theirs) =
            (Cipher::new(ours).unwrap(), theirs.into_transport_mode().unwrap());
        let mut arrived = Vec::new();
        for word in [&b"first"[..], b"second", b"third"] {
            let mut sealed = Vec::new();
            ours.seal(word, &mut sealed).unwrap();
            let length = theirs.read_message(&sealed[LENGTH_BYTES..], &mut message).unwrap();
            assert_eq!(&message[..length], word);
            let length = theirs.write_message(word, &mut message).unwrap();
            arrived.extend((length as u16).to_be_bytes().iter().chain(&message[..length]));
        }
        let mut replayed = arrived.clone();
        arrived.pop();
        assert_eq!(ours.open_in_place(&mut arrived).unwrap(), (11, 11 + 2 * OVERHEAD_BYTES));
        assert!(arrived.starts_with(b"firstsecond"));
        assert!(ours.open_in_place(&mut replayed).is_err());
    }
}
