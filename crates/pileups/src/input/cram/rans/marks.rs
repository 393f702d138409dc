//! Decodes qualities of at most eight levels in rANS 4x8 straight to their marks, with sixteen states in a vector.
//!
//! This is over a third of a map's time, so it has a decoder of its own. Twice a state has 32 bits, which are held as a
//! high and a low word. Each stream has one quad of a vector, and two streams share the sixteen bytes in which a
//! [key](super::model::Model::half_keys) is looked up. See journal/real-genomes.md.

use super::model::Search;
use super::stream::{NARROW_INPUT, ROUND_STEPS, Stream};
use super::words::Words;
use crate::input::cram::vector::{Avx2, Instructions};
use std::array::from_fn;

/// The most streams that advance together.
pub const STREAMS: usize = 16;
/// A word collects the marks of so many steps.
const WORD_STEPS: usize = 16;

/// For each word, where the bytes of its stream begin in its half.
const OWN_BYTES: [u16; 16] = [0, 0, 0, 0, 8, 8, 8, 8, 0, 0, 0, 0, 8, 8, 8, 8];

/// Four streams.
#[derive(Clone, Copy)]
struct Quartet {
    high: Words,
    low: Words,
    /// The bytes of the keys that the last symbol leads to.
    context: Words,
    /// The highest slot so far, in the high twelve bits.
    highest: Words,
}

/// What stays the same for a [`Quartet`].
struct Tables {
    /// With four symbols these are four keys. With eight they are the low and the high bytes of eight.
    keys: [Words; 16],
    /// A symbol is marked if it leads to a greater context than this.
    limit: Words,
}

/// The marks of a quartet's round, by [`WORD_STEPS`].
type Marks = [Words; ROUND_STEPS / WORD_STEPS];

/// Makes so many steps of each stream, which must be a multiple of [`WORD_STEPS`].
pub fn advance<I: Instructions>(
    cpu: I,
    search: Search,
    streams: &mut [&mut Stream<'_>],
    steps: usize,
) {
    fn of<I: Instructions, const SYMBOLS: usize>(
        cpu: I,
        streams: &mut [&mut Stream<'_>],
        steps: usize,
    ) {
        match streams.len().div_ceil(4) {
            1 => advance_quartets::<I, SYMBOLS, 1>(cpu, streams, steps),
            2 => advance_quartets::<I, SYMBOLS, 2>(cpu, streams, steps),
            3 => advance_quartets::<I, SYMBOLS, 3>(cpu, streams, steps),
            _ => advance_quartets::<I, SYMBOLS, 4>(cpu, streams, steps),
        }
    }
    assert!(streams.len() <= STREAMS && steps.is_multiple_of(WORD_STEPS));
    #[cfg(test)]
    crate::input::cram::large_tests::MARKED_SYMBOLS
        .with(|symbols| symbols.update(|symbols| symbols + 4 * steps * streams.len()));
    match search {
        Search::FourMarks => of::<I, 4>(cpu, streams, steps),
        _ => of::<I, 8>(cpu, streams, steps),
    }
}

fn advance_quartets<I: Instructions, const SYMBOLS: usize, const N: usize>(
    cpu: I,
    streams: &mut [&mut Stream<'_>],
    steps: usize,
) {
    let (avx2, last) = (cpu.avx2(), streams.len() - 1);
    // Spare lanes repeat the last stream.
    let places: [[usize; 4]; N] = from_fn(|index| from_fn(|quad| last.min(4 * index + quad)));
    let tables = places.map(|four| Tables::of::<SYMBOLS>(avx2, four.map(|place| &*streams[place])));
    let mut quartets =
        places.map(|four| Quartet::of::<SYMBOLS>(avx2, four.map(|place| &*streams[place])));
    let mut marks = [[Words::splat(avx2, 0); _]; N];
    for done in (0..steps).step_by(ROUND_STEPS) {
        let steps = ROUND_STEPS.min(steps - done);
        streams.iter_mut().for_each(|stream| stream.pad_input(NARROW_INPUT));
        let input = |place: usize| streams[place].input().first_chunk().expect("it was padded");
        let inputs = places.map(|four| four.map(input));
        let used = cpu.run(
            #[inline(always)]
            || round::<SYMBOLS, N>(avx2, &tables, inputs, steps, &mut quartets, &mut marks),
        );
        cpu.run(
            #[inline(always)]
            || {
                for (index, four) in streams.chunks_mut(4).enumerate() {
                    let mut joined = [[0; 16]; ROUND_STEPS / 64];
                    for (joined, words) in joined.iter_mut().zip(marks[index].as_chunks().0) {
                        *joined = Words::join(*words);
                    }
                    for (quad, stream) in four.iter_mut().enumerate() {
                        let of_state =
                            |state: usize| joined.each_ref().map(|words| words[4 * quad + state]);
                        stream.advance_marks(from_fn(of_state), steps, used[index][quad]);
                        if stream.wants_checkpoint() {
                            quartets[index].store::<SYMBOLS>(quad, stream);
                            stream.add_checkpoint();
                        }
                    }
                }
            },
        );
    }
    for (place, stream) in streams.iter_mut().enumerate() {
        quartets[place / 4].store::<SYMBOLS>(place % 4, stream);
    }
}

/// The low bits of the least difference from the keys, if the slot is of the symbol of this rank.
const fn tag<const SYMBOLS: usize>(rank: u8) -> u16 {
    (8 / SYMBOLS * (SYMBOLS - 1 - rank as usize)) as u16
}

/// The [context](Quartet::context) that a tag leads to in this word of a vector.
const fn context<const SYMBOLS: usize>(tag: u16, word: usize) -> u16 {
    let first = OWN_BYTES[word] + tag;
    if SYMBOLS == 4 { first | (first + 1) << 8 } else { first | 0xc000 }
}

impl Tables {
    fn of<const SYMBOLS: usize>(cpu: Avx2, streams: [&Stream<'_>; 4]) -> Tables {
        let mut bytes = [[[0u8; 8]; 4]; 16];
        for (quad, stream) in streams.iter().enumerate() {
            for rank in 0..SYMBOLS as u8 {
                let at = usize::from(tag::<SYMBOLS>(rank));
                for (number, key) in stream.model.half_keys(rank.into()).into_iter().enumerate() {
                    if SYMBOLS == 4 {
                        // A key's rank is doubled, as the tags are.
                        bytes[number][quad][at..at + 2]
                            .copy_from_slice(&(key + key % 8).to_le_bytes());
                    } else {
                        [bytes[2 * number][quad][at], bytes[2 * number + 1][quad][at]] =
                            key.to_le_bytes();
                    }
                }
            }
        }
        let limit = |word: usize| match streams[word / 4].bitmaps[0].0 {
            unmarked if usize::from(unmarked) < SYMBOLS => {
                context::<SYMBOLS>(tag::<SYMBOLS>(unmarked), word)
            }
            _ => context::<SYMBOLS>(0, word) - 1,
        };
        Tables {
            keys: bytes.map(|bytes| Words::new(cpu, bytemuck::must_cast(bytes))),
            limit: Words::new(cpu, from_fn(limit)),
        }
    }
}

impl Quartet {
    fn of<const SYMBOLS: usize>(cpu: Avx2, streams: [&Stream<'_>; 4]) -> Quartet {
        let states: [u32; 16] = from_fn(|word| streams[word / 4].states[word % 4]);
        let context = |word: usize| {
            context::<SYMBOLS>(tag::<SYMBOLS>(streams[word / 4].previous[word % 4]), word)
        };
        Quartet {
            high: Words::new(cpu, states.map(|state| (state >> 15) as u16)),
            low: Words::new(cpu, states.map(|state| (state << 1) as u16)),
            context: Words::new(cpu, from_fn(context)),
            highest: Words::splat(cpu, 0),
        }
    }

    fn store<const SYMBOLS: usize>(&self, quad: usize, stream: &mut Stream<'_>) {
        for (state, word) in (4 * quad..4 * quad + 4).enumerate() {
            stream.states[state] =
                u32::from(self.high.words()[word]) << 15 | u32::from(self.low.words()[word] >> 1);
            stream.previous[state] =
                ((tag::<SYMBOLS>(0) - self.context.words()[word] % 8) / (8 / SYMBOLS as u16)) as u8;
            stream.saw_last_slot |= self.highest.words()[word] >> 4 == 0xfff;
        }
    }

    /// Takes a symbol out of each state, and returns which are marked.
    #[inline(always)]
    fn take_symbol<const SYMBOLS: usize>(&mut self, cpu: Avx2, tables: &Tables) -> Words {
        let all = |word: u16| Words::splat(cpu, word);
        let slot = self.low.left(3) | all(tag::<SYMBOLS>(0));
        self.highest = self.highest.max(slot);
        let high_context = self.context.left(8) | all(0x80);
        let mut past = [slot; SYMBOLS];
        for (number, past) in past.iter_mut().enumerate() {
            *past = match SYMBOLS {
                4 => slot - tables.keys[number].pick_bytes(self.context),
                _ => {
                    slot - tables.keys[2 * number].pick_bytes(self.context)
                        - tables.keys[2 * number + 1].pick_bytes(high_context)
                }
            };
        }
        // The first key is the end of the last range, and the slot itself is its place in the first.
        let (mut least, mut most) = (slot, past[0]);
        for past in &past[1..] {
            (least, most) = (least.min(*past), most.max(*past));
        }
        let frequency_times_16 = ((least | all(15)) - most) & all(0xfff0);
        // Twice the state is to be twice the place, plus the frequency times twice the 19 bits above the slot.
        let small = frequency_times_16.mul_high(self.low & all(0xe000)) + least.right(3);
        let product = frequency_times_16 * self.high;
        self.high = frequency_times_16.mul_high(self.high) + product.mean(small).right(15);
        self.low = product + small;

        let tags = match SYMBOLS {
            4 => {
                least.pick_bytes(Words::new(cpu, from_fn(|word| word as u16 % 8 * 0x0202)))
                    & all(0x0606)
            }
            _ => least & all(7),
        };
        self.context = tags | Words::new(cpu, from_fn(|word| context::<SYMBOLS>(0, word)));
        self.context.exceeds(tables.limit)
    }

    /// Shifts a byte of the window into each state that `needs` one.
    #[inline(always)]
    fn shift_in(&mut self, cpu: Avx2, needs: Words, window: Words, bytes: Words) {
        let low_byte = needs.right(8);
        let (byte, factor) = (window.pick_bytes(bytes) & low_byte, low_byte + Words::splat(cpu, 1));
        self.high = (self.high * factor) | self.low.mul_high(factor);
        self.low = self.low * factor + (byte + byte);
    }
}

/// Where the four streams of a quartet stand in their inputs.
#[derive(Clone, Copy)]
struct Inputs {
    /// For each quad, the address of its window.
    addresses: Words,
    /// Eight bytes of each stream, which last for two usual steps or for one of any kind.
    window: Words,
    /// The last byte of the window that has been taken, plus 16.
    taken: Words,
}

impl Inputs {
    /// # Safety
    /// Each quad must be the address of eight bytes.
    #[inline(always)]
    unsafe fn at(cpu: Avx2, addresses: Words) -> Inputs {
        let mut window = [0; 4];
        // Loading the addresses from memory is cheaper than extracting them from a register.
        for (window, address) in window.iter_mut().zip(std::hint::black_box(&addresses.quads())) {
            // SAFETY: the caller has promised it.
            *window = unsafe {
                std::ptr::with_exposed_provenance::<u64>(*address as usize).read_unaligned()
            };
        }
        let taken = Words::new(cpu, OWN_BYTES) + Words::splat(cpu, 15);
        Inputs { addresses, window: Words::of_quads(cpu, window), taken }
    }

    /// The addresses of the first bytes that have not been taken.
    #[inline(always)]
    fn next(&self, cpu: Avx2) -> Words {
        let bytes = self.taken - Words::new(cpu, OWN_BYTES) - Words::splat(cpu, 15);
        self.addresses.add_quads(bytes.last_of_quads())
    }

    /// Deals out bytes, of which each state needs minus `needs`. Returns the last that each is given.
    #[inline(always)]
    fn deal(&mut self, cpu: Avx2, needs: Words) -> Words {
        let bytes = self.taken - needs.running_sums();
        self.taken =
            bytes.pick_bytes(Words::new(cpu, OWN_BYTES.map(|first| first * 0x0101 + 0x0706)));
        bytes
    }
}

/// Makes at most [`ROUND_STEPS`], and returns the bytes that each stream has used.
#[inline(always)]
fn round<const SYMBOLS: usize, const N: usize>(
    cpu: Avx2,
    tables: &[Tables; N],
    bytes: [[&[u8; NARROW_INPUT]; 4]; N],
    steps: usize,
    stored: &mut [Quartet; N],
    marks: &mut [Marks; N],
) -> [[usize; 4]; N] {
    let (mut quartets, zeros) = (*stored, Words::splat(cpu, 0));
    let starts = bytes.map(|four| four.map(|input| input.as_ptr().expose_provenance() as u64));
    let open = {
        #[inline(always)]
        |addresses: Words| {
            // SAFETY: whatever a stream holds, a step takes at most eight of its bytes. So a round looks at no more
            // than `NARROW_INPUT`, and the addresses stay within those.
            unsafe { Inputs::at(cpu, addresses) }
        }
    };
    let mut inputs = [open(Words::of_quads(cpu, starts[0])); N];
    for index in 0..N {
        inputs[index] = open(Words::of_quads(cpu, starts[index]));
    }
    #[expect(clippy::needless_range_loop, reason = "it is the inner index")]
    for word in 0..steps.min(ROUND_STEPS) / WORD_STEPS {
        let mut collected = [zeros; N];
        for _ in 0..WORD_STEPS / 2 {
            for input in &mut inputs {
                *input = open(input.next(cpu));
            }
            super::lanes::twice(
                #[inline(always)]
                || {
                    let mut least = Words::splat(cpu, u16::MAX);
                    for index in 0..N {
                        // The mean moves the marks so far down, and puts the new one on top.
                        collected[index] = collected[index]
                            .mean(quartets[index].take_symbol::<SYMBOLS>(cpu, &tables[index]));
                        least = least.min(quartets[index].high);
                    }
                    if least.has_zero() {
                        // Only after a rare symbol does a state need two bytes.
                        std::hint::cold_path();
                        for (quartet, input) in quartets.iter_mut().zip(&mut inputs) {
                            let (one, two) =
                                (quartet.high.right(8).equals(zeros), quartet.high.equals(zeros));
                            *input = open(input.next(cpu));
                            let last = input.deal(cpu, one + two);
                            quartet.shift_in(cpu, two, input.window, last + two);
                            quartet.shift_in(cpu, one, input.window, last);
                            *input = open(input.next(cpu));
                        }
                        return;
                    }
                    for (quartet, input) in quartets.iter_mut().zip(&mut inputs) {
                        let needs = quartet.high.right(8).equals(zeros);
                        let bytes = input.deal(cpu, needs);
                        quartet.shift_in(cpu, needs, input.window, bytes);
                    }
                },
            );
        }
        for index in 0..N {
            marks[index][word] = collected[index];
        }
    }
    *stored = quartets;
    let mut used = [[0; 4]; N];
    for index in 0..N {
        let ends = inputs[index].next(cpu).quads();
        used[index] = from_fn(|quad| (ends[quad] - starts[index][quad]) as usize);
    }
    used
}
