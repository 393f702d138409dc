//! The test of a link whose transfers keep breaking: one packet of full size each way.
//!
//! A handshake has only small packets, and so passes a link with a wrong MTU. The test takes no slot.

use crate::channel::{Channel, no_deadline};
use crate::records::OVERHEAD_BYTES;
use sluice_protocol::Item;
use socket2::SockRef;
use std::io;

/// All that a call carries if it is such a test.
pub(crate) const ITEMS: [Item; 1] = [Item::FULL_PACKETS];

/// Returns once both packets have crossed.
pub(crate) async fn answer(channel: &mut Channel) -> io::Result<()> {
    channel.flush(no_deadline).await?;
    send_packet(channel).await?;
    receive_packet(channel).await
}

pub(crate) async fn call(channel: &mut Channel) -> io::Result<()> {
    receive_packet(channel).await?;
    send_packet(channel).await
}

/// The packet begins with the length of its padding, since the two ends may differ on what is full.
async fn send_packet(channel: &mut Channel) -> io::Result<()> {
    let full_bytes = SockRef::from(channel.tcp()).tcp_mss()? as usize;
    let padding = full_bytes.saturating_sub(OVERHEAD_BYTES + size_of::<u16>());
    let padding = u16::try_from(padding).unwrap_or(u16::MAX);
    let packet = [&padding.to_le_bytes()[..], &vec![0; padding.into()]].concat();
    channel.write(&packet, no_deadline).await
}

async fn receive_packet(channel: &mut Channel) -> io::Result<()> {
    let mut padding = [0; size_of::<u16>()];
    channel.read_exact(&mut padding, no_deadline).await?;
    channel.read_exact(&mut vec![0; u16::from_le_bytes(padding).into()], no_deadline).await
}
