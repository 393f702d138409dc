//! Checks the sizes that a stream states, before any C code sees it. A stream that passes cannot
//! make its decoder allocate much more than its content's size, or recurse more than once.

use crate::Codec;

// The flags that begin a stream of `Codec::RansNx16` or `Codec::Arithmetic`.

/// A symbol's frequencies depend on the symbol before it.
pub const ORDER_1: u8 = 0x01;
/// rANS has 32 states, not 4.
pub const STATES_32: u8 = 0x04;
/// The bytes are dealt out to several streams.
pub const STRIPED: u8 = 0x08;
/// The content's size is left out.
pub const NO_SIZE: u8 = 0x10;
/// The symbols are not compressed.
pub const STORED: u8 = 0x20;
/// Runs of a symbol are stored by their lengths.
pub const RUNS: u8 = 0x40;
/// Several bytes of the content share a symbol.
pub const PACKED: u8 = 0x80;

/// More than any table of frequencies or of runs needs beyond the size of its data.
const TABLE_BYTES: usize = 1 << 20;

/// Returns `None` unless every size within `stream` agrees with content of `size` bytes.
pub fn check(codec: Codec, mut stream: &[u8], size: usize) -> Option<()> {
    let stated = match codec {
        Codec::Rans4x8 => u32::from_le_bytes(*stream.get(5..)?.first_chunk()?) as usize,
        Codec::Names => u32::from_le_bytes(*stream.first_chunk()?) as usize,
        Codec::Fqzcomp => uint7(&mut stream)?,
        Codec::RansNx16 | Codec::Arithmetic => return check_flagged(codec, stream, size, false),
    };
    (stated == size).then_some(())
}

fn check_flagged(codec: Codec, mut stream: &[u8], size: usize, is_stripe: bool) -> Option<()> {
    let stream = &mut stream;
    let at_most = |stream: &mut &[u8], max: usize| uint7(stream).filter(|size| *size <= max);
    let flags = *stream.split_off_first()?;
    // htscodecs reads the size of a striped stream whatever the flag says.
    if flags & NO_SIZE == 0 || flags & STRIPED != 0 {
        (uint7(stream)? == size).then_some(())?;
    }
    if flags & STRIPED != 0 {
        let count = usize::from(*stream.split_off_first().filter(|_| !is_stripe)?);
        let lengths: Vec<_> = (0..count).map(|_| uint7(stream)).collect::<Option<_>>()?;
        return lengths.into_iter().enumerate().try_for_each(|(index, length)| {
            let share = size.saturating_sub(index).div_ceil(count);
            check_flagged(codec, stream.split_off(..length)?, share, true)
        });
    }
    if flags & PACKED != 0 {
        // If there were too many symbols to pack, they are not listed.
        let symbols = usize::from(*stream.split_off_first()?);
        stream.split_off(..if symbols <= 16 { symbols } else { 0 })?;
        at_most(stream, size)?;
    }
    if codec == Codec::Arithmetic {
        return Some(());
    }
    if flags & RUNS != 0 {
        let runs = at_most(stream, 2 * (size + TABLE_BYTES))?;
        at_most(stream, size)?;
        let stored = if runs % 2 == 0 { uint7(stream)? } else { runs / 2 };
        stream.split_off(..stored)?;
    }
    let is_order_1 = flags & (ORDER_1 | STORED) == ORDER_1;
    if is_order_1 && stream.split_off_first().is_some_and(|table| table % 2 == 1) {
        // The table of frequencies is itself compressed.
        at_most(stream, TABLE_BYTES)?;
        let stored = uint7(stream)?;
        stream.split_off(..stored)?;
    }
    Some(())
}

/// A variable-length integer: seven bits a byte, the highest first.
#[inline(always)]
pub fn uint7(stream: &mut &[u8]) -> Option<usize> {
    let mut value = 0;
    for _ in 0..5 {
        let byte = *stream.split_off_first()?;
        value = value << 7 | usize::from(byte & 0x7f);
        if byte < 0x80 {
            return Some(value);
        }
    }
    None
}
