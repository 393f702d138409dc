//! Runs the first phase over a batch: gives each DEFLATE stream a lane, and reads the headers of its
//! blocks between rounds. A stream that is odd in any way is given up, and the others go on.

use super::codes::{Bits, ENDED, INVALID, SYMBOL_BITS, TableBuilder};
use super::kernel::Kernel;
use super::lanes::{LANES, Lanes, ROUND_TOKENS};
use super::tokens::Room;
use std::ops::Range;

/// The DEFLATE stream of one BGZF block.
pub struct Stream {
    /// Where it lies in the input. At least eight bytes must follow it.
    pub bytes: Range<usize>,
    /// Where its tokens lie, once it has been decoded to its very end.
    pub tokens: Option<Range<usize>>,
}

/// How far a lane has come in its stream.
#[derive(Clone, Copy, PartialEq)]
enum Progress {
    BeforeLastBlock,
    InLastBlock,
    Finished,
    GivenUp,
}

impl Progress {
    fn is_busy(self) -> bool {
        matches!(self, Progress::BeforeLastBlock | Progress::InLastBlock)
    }
}

pub struct Decoder {
    kernel: Kernel,
    lanes: Box<Lanes>,
    builder: Box<TableBuilder>,
    /// The streams have equal shares of it. Most of each is never touched, and takes no memory.
    tokens: Vec<u32>,
}

impl Decoder {
    /// What it holds besides tokens.
    pub const FIXED_BYTES: usize = size_of::<Lanes>() + size_of::<TableBuilder>();

    pub fn new(kernel: Kernel, max_tokens: usize) -> Decoder {
        assert!(max_tokens >= (2 * LANES + 1) * ROUND_TOKENS);
        let builder = Box::new(TableBuilder::new());
        Decoder { kernel, lanes: Lanes::new(), builder, tokens: vec![0; max_tokens] }
    }

    pub fn max_tokens(&self) -> usize {
        self.tokens.len()
    }

    /// Finds the tokens of at most [`LANES`] streams. It is fastest if the longest come first.
    pub fn decode(&mut self, input: &[u8], streams: &mut [Stream]) {
        // A lane without work writes its rubbish before the first share.
        let share = (self.tokens.len() - ROUND_TOKENS) / streams.len();
        let first_token = |lane: usize| ROUND_TOKENS + lane * share;
        let mut progress = [Progress::BeforeLastBlock; LANES];
        for (lane, stream) in streams.iter().enumerate() {
            self.lanes.positions[lane] = 8 * stream.bytes.start as u32;
            self.lanes.ends[lane] = first_token(lane);
        }
        let mut busy = streams.len();
        loop {
            for (lane, progress) in progress[..busy].iter_mut().enumerate() {
                let (entry, end) = (self.lanes.entries[lane], self.lanes.ends[lane]);
                let max_end = first_token(lane + 1) - ROUND_TOKENS;
                if !(matches!(entry, ENDED | INVALID) || end > max_end) || !progress.is_busy() {
                    continue;
                }
                let stream = &mut streams[lane];
                let next = (entry == ENDED && end <= max_end)
                    .then(|| self.next_block(lane, *progress, input, stream, max_end));
                *progress = next.flatten().unwrap_or(Progress::GivenUp);
                if !progress.is_busy() {
                    let tokens = first_token(lane)..self.lanes.ends[lane];
                    stream.tokens = (*progress == Progress::Finished).then_some(tokens);
                    (self.lanes.entries[lane], self.lanes.ends[lane]) = (ENDED, 0);
                }
            }
            let Some(last) = progress[..busy].iter().rposition(|lane| lane.is_busy()) else {
                return;
            };
            busy = last + 1;
            (self.kernel.round)(&mut self.lanes, busy, input, &mut self.tokens);
        }
    }

    /// Makes a stream's text, and returns its length.
    pub fn expand(&self, stream: &Stream, room: &mut Room) -> Option<usize> {
        (self.kernel.expand)(&self.tokens[stream.tokens.clone()?], room)
    }

    /// Takes a lane from between two blocks to the first symbol of a block, or to the stream's end.
    #[inline(never)]
    fn next_block(
        &mut self,
        lane: usize,
        mut progress: Progress,
        input: &[u8],
        stream: &Stream,
        max_end: usize,
    ) -> Option<Progress> {
        let Decoder { lanes, builder, tokens, .. } = self;
        let mut bits = Bits { bytes: input, position: lanes.positions[lane] };
        loop {
            let left = stream.bytes.end.checked_sub(bits.position.div_ceil(8) as usize)?;
            if progress == Progress::InLastBlock {
                return (left == 0).then_some(Progress::Finished);
            }
            if bits.take(1) == 1 {
                progress = Progress::InLastBlock;
            }
            match bits.take(2) {
                0 => {
                    let room = &mut tokens[lanes.ends[lane]..max_end];
                    lanes.ends[lane] += read_stored(&mut bits, room)?;
                }
                1 => break builder.fixed(&mut lanes.tables[lane])?,
                2 => break builder.dynamic(&mut bits, &mut lanes.tables[lane])?,
                _ => return None,
            }
        }
        (lanes.positions[lane], lanes.bits[lane]) = (bits.position, bits.peek() as u32);
        (lanes.entries[lane], lanes.lengths[lane]) = (lanes.bits[lane] % (1 << SYMBOL_BITS), 0);
        Some(progress)
    }
}

/// Makes a token of each byte of a block that is not compressed, and returns how many there are.
fn read_stored(bits: &mut Bits<'_>, tokens: &mut [u32]) -> Option<usize> {
    bits.position = bits.position.next_multiple_of(8);
    let (length, complement) = (bits.take(16), bits.take(16));
    let text = bits.bytes.get(bits.position as usize / 8..)?.get(..length)?;
    for (token, byte) in tokens.get_mut(..length)?.iter_mut().zip(text) {
        *token = u32::from(*byte);
    }
    bits.position += 8 * length as u32;
    (length ^ complement == 0xffff).then_some(length)
}
