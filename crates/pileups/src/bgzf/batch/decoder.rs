//! Inflates a batch: gives each DEFLATE stream a lane as one comes free, and reads the headers of its
//! blocks between rounds. A stream that is odd in any way is given up, and the others go on.

use super::codes::{Bits, ENDED, INVALID, SYMBOL_BITS, TableBuilder};
use super::copies::{LITERALS, Room};
use super::kernel::Kernel;
use super::lanes::{LANES, Lanes, Work};
use std::ops::Range;

/// About what libdeflate spends on any symbol, and besides on a match. See `journal/inflating-many-blocks.md`.
const LIBRARY_SYMBOL_CYCLES: usize = 6;
const LIBRARY_MATCH_CYCLES: usize = 28;

/// The DEFLATE stream of one BGZF block.
pub struct Stream {
    /// Where it lies in the input. At least eight bytes must follow it.
    pub input: Range<usize>,
    /// Where its text belongs in the room. A [gap](super::copies::GAP_BYTES) must follow it.
    pub text: Range<usize>,
    pub progress: Progress,
}

#[derive(Clone, Copy, PartialEq)]
pub enum Progress {
    BeforeLastBlock,
    InLastBlock,
    /// It has used up exactly its input, and filled exactly its text.
    Finished,
    GivenUp,
}

pub struct Decoder {
    kernel: Kernel,
    lanes: Box<Lanes>,
    builder: Box<TableBuilder>,
}

impl Decoder {
    pub const HELD_BYTES: usize = size_of::<Lanes>() + size_of::<TableBuilder>();

    pub fn new(kernel: Kernel) -> Decoder {
        Decoder { kernel, lanes: Lanes::new(), builder: Box::new(TableBuilder::new()) }
    }

    /// Finishes or gives up each stream. It is fastest if the longest come first. Returns whether
    /// that was less work than a library would have had.
    pub fn inflate(&mut self, input: &[u8], streams: &mut [Stream], room: &mut Room) -> bool {
        room[LITERALS..].iter_mut().zip(0..=u8::MAX).for_each(|(place, byte)| *place = byte);
        let (mut cycles, mut library_cycles) = (0, 0);
        let mut waiting = streams.iter_mut();
        let mut running: [Option<&mut Stream>; LANES] =
            std::array::from_fn(|lane| waiting.next().inspect(|stream| self.begin(lane, stream)));
        loop {
            for (lane, running) in running.iter_mut().enumerate() {
                while running
                    .as_mut()
                    .is_some_and(|stream| !self.goes_on(lane, stream, input, room))
                {
                    self.lanes.stop(lane);
                    *running = waiting.next().inspect(|stream| self.begin(lane, stream));
                }
            }
            let Some(last) = running.iter().rposition(Option::is_some) else { break };
            let Work { steps, copies } = (self.kernel.run)(&mut self.lanes, last + 1, input, room);
            // A match is one lookup more than it is copies.
            let matches = steps * running.iter().flatten().count() - copies;
            cycles += steps * self.kernel.step_cycles[2 * last / LANES];
            library_cycles += copies * LIBRARY_SYMBOL_CYCLES + matches * LIBRARY_MATCH_CYCLES;
        }
        self.lanes.flush(room);
        cycles <= library_cycles
    }

    /// Puts a lane that waits before the first block of a stream.
    fn begin(&mut self, lane: usize, stream: &Stream) {
        let (lanes, start) = (&mut self.lanes, stream.text.start as u32);
        (lanes.entries[lane], lanes.ends[lane]) = (ENDED, stream.text.end as u32);
        lanes.positions[lane] = 8 * stream.input.start as u32;
        (lanes.sources[lane], lanes.targets[lane], lanes.reaches[lane]) = (start, start, start);
    }

    /// Makes a lane ready for the next round, unless its stream is finished or given up.
    #[inline]
    fn goes_on(&mut self, lane: usize, stream: &mut Stream, input: &[u8], room: &mut Room) -> bool {
        stream.progress = match self.lanes.entries[lane] {
            _ if self.lanes.has_overrun(lane, input) => Progress::GivenUp,
            INVALID => Progress::GivenUp,
            ENDED => self.next_block(lane, stream, input, room).unwrap_or(Progress::GivenUp),
            _ => return true,
        };
        matches!(stream.progress, Progress::BeforeLastBlock | Progress::InLastBlock)
    }

    /// Takes a lane from between two blocks to the first symbol of a block, or to the stream's end.
    #[inline(never)]
    fn next_block(
        &mut self,
        lane: usize,
        stream: &Stream,
        input: &[u8],
        room: &mut Room,
    ) -> Option<Progress> {
        let (lanes, mut progress) = (&mut self.lanes, stream.progress);
        let mut bits = Bits { bytes: input, position: lanes.positions[lane] };
        loop {
            let unread = stream.input.end.checked_sub(bits.position.div_ceil(8) as usize)?;
            let unwritten = lanes.targets[lane] as usize..stream.text.end;
            if progress == Progress::InLastBlock {
                let is_plain = lanes.reaches[lane] as usize == stream.text.start
                    && unread == 0
                    && unwritten.is_empty();
                return is_plain.then_some(Progress::Finished);
            }
            if bits.take(1) == 1 {
                progress = Progress::InLastBlock;
            }
            match bits.take(2) {
                0 => {
                    let text = read_stored(&mut bits)?;
                    lanes.flush(room);
                    room[unwritten].get_mut(..text.len())?.copy_from_slice(text);
                    lanes.targets[lane] += text.len() as u32;
                }
                1 => break self.builder.fixed(&mut lanes.tables[lane])?,
                2 => break self.builder.dynamic(&mut bits, &mut lanes.tables[lane])?,
                _ => return None,
            }
        }
        (lanes.positions[lane], lanes.bits[lane]) = (bits.position, bits.peek() as u32);
        lanes.entries[lane] = lanes.bits[lane] % (1 << SYMBOL_BITS);
        Some(progress)
    }
}

/// The text of a block that is not compressed.
fn read_stored<'a>(bits: &mut Bits<'a>) -> Option<&'a [u8]> {
    bits.position = bits.position.next_multiple_of(8);
    let (length, complement) = (bits.take(16), bits.take(16));
    let text = bits.bytes.get(bits.position as usize / 8..)?.get(..length)?;
    bits.position += 8 * length as u32;
    (length ^ complement == 0xffff).then_some(text)
}
