//! Decodes qualities of at most eight levels in rANS of four states straight to their marks, with sixteen states in a vector.
//!
//! This is over a third of a map's time, so it has a decoder of its own. A state is held as a
//! high and a low word. Each stream has one quad of a vector, and two streams share the sixteen bytes in which a
//! [key](super::model::Model::half_keys) is looked up. See journal/real-genomes.md.

use super::model::Search;
use super::stream::{NARROW_INPUT, ROUND_STEPS, Stream, Unit};
use super::words::Words;
use crate::input::cram::vector::{Avx2, Instructions};
use std::array::from_fn;

/// The most streams that advance together.
pub const STREAMS: usize = 16;
/// A word collects the marks of so many steps.
const WORD_STEPS: usize = 16;

/// For each word, where the bytes of its stream begin in its half.
const OWN_BYTES: [u16; 16] = [0, 0, 0, 0, 8, 8, 8, 8, 0, 0, 0, 0, 8, 8, 8, 8];

/// The states of four streams.
#[derive(Clone, Copy)]
struct States {
    high: Words,
    low: Words,
}

/// Four streams. During a round their states are in registers, and all else stays here.
#[derive(Clone, Copy)]
struct Quartet {
    states: States,
    /// The bytes of the keys that the last symbol leads to.
    context: Words,
    /// The highest slot so far, in the high twelve bits.
    highest: Words,
    /// The marks of the last steps, the latest highest.
    marks: Words,
}

/// Operands that are cheaper to read from memory than to keep in registers, or to broadcast.
struct Constants {
    /// The low bits of a slot as it is compared with the keys.
    first_tag: Words,
    /// Factors that move a slot to the highest bits of a word, and back.
    up: Words,
    down: Words,
    above_slot: Words,
    one: Words,
    low_four: Words,
    high_twelve: Words,
    /// What makes a context of the least difference.
    context: [Words; 3],
    /// A state needs a byte if its high word is under this.
    least_high: Words,
    /// See [`Inputs::deal`].
    counting: Words,
    last_of_stream: Words,
    none_taken: Words,
    /// With this added, a byte past the end of its window is over 127.
    overrun: Words,
    /// The windows are moved after so many steps, which is a power of two, or else when one is used up.
    window_steps: usize,
    /// For each of two quartets, picks a byte of each of its streams as the number of that stream's quad.
    to_quads: [Words; 2],
}

impl Constants {
    fn new<const SYMBOLS: usize>(cpu: Avx2, stream: &Stream<'_>) -> Constants {
        let (unit, bits) = (stream.unit, stream.model.bits);
        // A window of eight bytes seldom runs out before this stream has taken three on average.
        let window_steps = 3 * stream.steps_left() / stream.input().len().max(1);
        let all = |word: u16| Words::splat(cpu, word);
        let to_quads = |quartet: usize| {
            let own = |byte: usize| (8 * quartet + byte % 16 / 2) as u8;
            Words::of_bytes(cpu, from_fn(|byte| if byte % 8 == 0 { own(byte) } else { u8::MAX }))
        };
        // The product with 0x0101_0101 adds up bytes that are 0 or 1. This is that number divided by 255, modulo 2³².
        let counting = 0xfbfc_fdff_u32 << u32::from(unit == Unit::Word);
        Constants {
            // With four symbols the low bits of a difference are already the second byte of its context.
            first_tag: Words::new(cpu, OWN_BYTES.map(|own| if SYMBOLS == 4 { own + 7 } else { 7 })),
            up: all(1 << (16 - bits)),
            down: all(1 << bits),
            above_slot: all(u16::MAX << bits),
            one: all(1),
            low_four: all(15),
            high_twelve: all(0xfff0),
            context: match SYMBOLS {
                4 => {
                    [Words::new(cpu, from_fn(|word| word as u16 % 8 * 0x0202)), all(0x0f0e), all(0)]
                }
                _ => [
                    all(7),
                    Words::new(cpu, from_fn(|word| context::<SYMBOLS>(0, word))),
                    all(0x80),
                ],
            },
            least_high: all(1 << 7),
            counting: Words::new(cpu, bytemuck::must_cast([counting; 8])),
            last_of_stream: Words::of_bytes(cpu, from_fn(|byte| (byte as u8 % 16) | 3)),
            none_taken: Words::of_bytes(cpu, from_fn(|byte| 15 + OWN_BYTES[byte % 8] as u8)),
            overrun: Words::of_bytes(cpu, from_fn(|byte| 128 - 24 - OWN_BYTES[byte % 8] as u8)),
            window_steps: 1 << window_steps.clamp(1, WORD_STEPS).ilog2(),
            to_quads: [to_quads(0), to_quads(1)],
        }
    }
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
    fn of<I: Instructions, const SYMBOLS: usize, const WORDS: bool>(
        cpu: I,
        streams: &mut [&mut Stream<'_>],
        steps: usize,
    ) {
        match streams.len().div_ceil(4) {
            1 => advance_quartets::<I, SYMBOLS, WORDS, 1>(cpu, streams, steps),
            2 => advance_quartets::<I, SYMBOLS, WORDS, 2>(cpu, streams, steps),
            3 => advance_quartets::<I, SYMBOLS, WORDS, 3>(cpu, streams, steps),
            _ => advance_quartets::<I, SYMBOLS, WORDS, 4>(cpu, streams, steps),
        }
    }
    assert!(streams.len() <= STREAMS && steps.is_multiple_of(WORD_STEPS));
    #[cfg(test)]
    crate::input::cram::large_tests::MARKED_SYMBOLS
        .with(|symbols| symbols.update(|symbols| symbols + 4 * steps * streams.len()));
    match (search, streams[0].unit) {
        (Search::FourMarks, Unit::Byte) => of::<I, 4, false>(cpu, streams, steps),
        (Search::FourMarks, Unit::Word) => of::<I, 4, true>(cpu, streams, steps),
        (_, Unit::Byte) => of::<I, 8, false>(cpu, streams, steps),
        (_, Unit::Word) => of::<I, 8, true>(cpu, streams, steps),
    }
}

/// `WORDS` says that the streams' [`Unit`] is a word.
fn advance_quartets<I: Instructions, const SYMBOLS: usize, const WORDS: bool, const N: usize>(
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
    let constants = Constants::new::<SYMBOLS>(avx2, streams[0]);
    let mut marks = [[Words::splat(avx2, 0); _]; N];
    for done in (0..steps).step_by(ROUND_STEPS) {
        let steps = ROUND_STEPS.min(steps - done);
        streams.iter_mut().for_each(|stream| stream.pad_input(NARROW_INPUT));
        let input = |place: usize| streams[place].input().first_chunk().expect("it was padded");
        let inputs = places.map(|four| four.map(input));
        let used = cpu.run(
            #[inline(always)]
            || {
                round::<SYMBOLS, WORDS, N>(
                    avx2,
                    (&constants, &tables),
                    inputs,
                    steps,
                    &mut quartets,
                    &mut marks,
                )
            },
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
            states: States {
                high: Words::new(cpu, states.map(|state| (state >> 16) as u16)),
                low: Words::new(cpu, states.map(|state| state as u16)),
            },
            marks: Words::splat(cpu, 0),
            context: Words::new(cpu, from_fn(context)),
            highest: Words::splat(cpu, 0),
        }
    }

    fn store<const SYMBOLS: usize>(&self, quad: usize, stream: &mut Stream<'_>) {
        let (high, low) = (self.states.high.words(), self.states.low.words());
        for (state, word) in (4 * quad..4 * quad + 4).enumerate() {
            stream.states[state] = u32::from(high[word]) << 16 | u32::from(low[word]);
            stream.previous[state] =
                ((tag::<SYMBOLS>(0) - self.context.words()[word] % 8) / (8 / SYMBOLS as u16)) as u8;
            stream.saw_last_slot |= self.highest.words()[word] >> 4 == 0xfff;
        }
    }
}

impl States {
    /// Takes a symbol out of each, and notes which are marked. Only streams of `WORDS` may have slots of other than twelve
    /// bits, and only the others may lack the last.
    #[inline(always)]
    fn take_symbol<const SYMBOLS: usize, const WORDS: bool>(
        &mut self,
        (constants, tables): (&Constants, &Tables),
        quartet: &mut Quartet,
    ) {
        let slot =
            if WORDS { self.low * constants.up } else { self.low.left(4) } | constants.first_tag;
        if !WORDS {
            quartet.highest = quartet.highest.max(slot).pinned();
        }
        let (context, high_context) =
            (quartet.context, quartet.context.left(8) | constants.context[2]);
        let past = {
            #[inline(always)]
            |number: usize| match SYMBOLS {
                4 => slot - tables.keys[number].pick_bytes(context),
                _ => {
                    slot - tables.keys[2 * number].pick_bytes(context)
                        - tables.keys[2 * number + 1].pick_bytes(high_context)
                }
            }
        };
        // The first key is the end of the last range, and the slot itself is its place in the first.
        let (mut least, mut most) = (slot, past(0));
        for number in 1..SYMBOLS {
            let past = past(number);
            (least, most) = (least.min(past).pinned(), most.max(past).pinned());
        }
        quartet.context = match SYMBOLS {
            4 => least.pick_bytes(constants.context[0]) & constants.context[1],
            _ => least & constants.context[0] | constants.context[1],
        };
        // The mean moves the marks so far down, and puts the new one on top.
        quartet.marks = quartet.marks.mean(quartet.context.exceeds(tables.limit)).pinned();

        // The state is to be the place, plus the frequency times the bits above the slot. The frequency is in the highest bits.
        let frequency = ((least | constants.low_four) - most) & constants.high_twelve;
        let place = if WORDS { least.mul_high(constants.down) } else { least.right(4) };
        let small = frequency.mul_high(self.low & constants.above_slot) + place;
        self.low = (frequency * self.high + small).pinned();
        let carry = small.excess_over(self.low).min(constants.one);
        self.high = (frequency.mul_high(self.high) + carry).pinned();
    }

    /// Those that are under 2¹⁵, and so need two bytes.
    #[inline(always)]
    fn need_two(&self, cpu: Avx2) -> Words {
        (self.high | self.low.right(15)).equals(Words::splat(cpu, 0))
    }

    /// Shifts a byte of the window into each that `needs` one.
    #[inline(always)]
    fn shift_in_byte(&mut self, cpu: Avx2, needs: Words, window: Words, bytes: Words) {
        let low_byte = needs.right(8);
        let (byte, factor) = (window.pick_bytes(bytes) & low_byte, low_byte + Words::splat(cpu, 1));
        self.high = ((self.high * factor) | self.low.mul_high(factor)).pinned();
        self.low = ((self.low * factor) | byte).pinned();
    }

    /// The same for a word, given its last byte.
    #[inline(always)]
    fn shift_in_word(&mut self, cpu: Avx2, needs: Words, window: Words, bytes: Words) {
        self.high = (self.high | self.low & needs).pinned();
        self.low =
            self.low.replace(needs, window.pick_bytes(bytes - Words::splat(cpu, 1))).pinned();
    }
}

/// Where the streams of two quartets stand in their inputs. Their bytes are dealt out together, with a byte of a vector
/// for each state, as [`Words::narrow`] orders them.
#[derive(Clone, Copy)]
struct Inputs {
    /// For each stream, the address of its window.
    addresses: [[u64; 4]; 2],
    /// Eight bytes of each stream, which last for any one step and as a rule for several.
    windows: [Words; 2],
    /// The last byte of the stream's window that has been taken, plus 16.
    taken: Words,
}

impl Inputs {
    /// Moves the addresses to the first bytes that have not been taken.
    #[inline(always)]
    fn pass_taken(&mut self, cpu: Avx2, constants: &Constants) {
        let counts = self.taken - constants.none_taken;
        for (addresses, picks) in self.addresses.iter_mut().zip(constants.to_quads) {
            *addresses =
                Words::of_quads(cpu, *addresses).add_quads(counts.pick_bytes(picks)).quads();
        }
        self.taken = constants.none_taken;
    }

    /// Loads the windows anew, from the first bytes that have not been taken.
    ///
    /// # Safety
    /// Each stream must have eight more.
    #[inline(always)]
    unsafe fn move_windows(&mut self, cpu: Avx2, constants: &Constants) {
        self.pass_taken(cpu, constants);
        for (window, addresses) in self.windows.iter_mut().zip(&self.addresses) {
            let mut quads = [0; 4];
            for (quad, address) in quads.iter_mut().zip(addresses) {
                // SAFETY: the address is a reference's, and the caller has promised the bytes that it leads to.
                // Loading it from memory is cheaper than extracting it from a register.
                *quad = unsafe {
                    let address = std::ptr::read_volatile(address) as usize;
                    std::ptr::with_exposed_provenance::<u64>(address).read_unaligned()
                };
            }
            *window = Words::of_quads(cpu, quads).pinned();
        }
    }

    /// For each state, the bytes that it and those before it in its stream are given, if these get a [`Unit`].
    #[inline(always)]
    fn count(constants: &Constants, needs: [Words; 2]) -> Words {
        Words::narrow(needs).mul_pairs(constants.counting)
    }

    /// Deals out [so many](Inputs::count) bytes. Returns the last that each state is given.
    #[inline(always)]
    fn deal(&mut self, constants: &Constants, counts: Words) -> [Words; 2] {
        let bytes = self.taken + counts;
        self.taken = bytes.pick_bytes(constants.last_of_stream).pinned();
        bytes.widen()
    }
}

/// Visits the numbers under `count`, which is at most four. In a loop, the states would be kept in memory.
#[inline(always)]
fn unrolled(count: usize, mut visit: impl FnMut(usize)) {
    macro_rules! visit {
        ($($index:literal)+) => { $(if $index < count { visit($index) })+ };
    }
    visit!(0 1 2 3);
}

/// The quartets that share an [`Inputs`]. A last one that is left over is paired with itself.
const fn members<const N: usize>(pair: usize) -> [usize; 2] {
    [2 * pair, if 2 * pair + 1 < N { 2 * pair + 1 } else { 2 * pair }]
}

/// Makes at most [`ROUND_STEPS`], and returns the bytes that each stream has used.
#[inline(always)]
fn round<const SYMBOLS: usize, const WORDS: bool, const N: usize>(
    cpu: Avx2,
    (constants, tables): (&Constants, &[Tables; N]),
    bytes: [[&[u8; NARROW_INPUT]; 4]; N],
    steps: usize,
    quartets: &mut [Quartet; N],
    marks: &mut [Marks; N],
) -> [[usize; 4]; N] {
    let (mut states, pairs) = (quartets.each_ref().map(|quartet| quartet.states), N.div_ceil(2));
    let starts = bytes.map(|four| four.map(|input| input.as_ptr().expose_provenance() as u64));
    let mut inputs = [0, pairs - 1].map(|pair| Inputs {
        addresses: members::<N>(pair).map(|index| starts[index]),
        windows: [constants.none_taken; 2],
        taken: constants.none_taken,
    });
    let move_windows = {
        #[inline(always)]
        |inputs: &mut Inputs| {
            // SAFETY: whatever a stream holds, a step takes at most eight of its bytes. So a round looks at no more
            // than `NARROW_INPUT`, and the addresses stay within those.
            unsafe { inputs.move_windows(cpu, constants) }
        }
    };
    for word in 0..steps.min(ROUND_STEPS) / WORD_STEPS {
        quartets.iter_mut().for_each(|quartet| quartet.marks = Words::splat(cpu, 0));
        for step in 0..WORD_STEPS {
            // This keeps the compiler from copying all of these to the stack.
            std::hint::black_box((constants, tables, &mut *quartets, &mut inputs));
            if step & (constants.window_steps - 1) == 0 {
                unrolled(
                    pairs,
                    #[inline(always)]
                    |pair| move_windows(&mut inputs[pair]),
                );
            }
            unrolled(
                N,
                #[inline(always)]
                |index| {
                    let given = (constants, &tables[index]);
                    states[index].take_symbol::<SYMBOLS, WORDS>(given, &mut quartets[index]);
                },
            );
            let mut least = states[0].high;
            for states in &states[1..] {
                least = least.min(states.high);
            }
            macro_rules! refill {
                ($two:literal) => {
                    unrolled(
                        pairs,
                        #[inline(always)]
                        |pair| {
                            let [first, second] = members::<N>(pair);
                            let (both, inputs) =
                                ([states[first], states[second]], &mut inputs[pair]);
                            [states[first], states[second]] =
                                refill::<WORDS, $two>(cpu, constants, both, inputs, move_windows);
                        },
                    )
                };
            }
            if !WORDS && least.has_zero() {
                // Only after a rare symbol does a state need two bytes.
                std::hint::cold_path();
                refill!(true);
            } else {
                refill!(false);
            }
        }
        for (marks, quartet) in marks.iter_mut().zip(&*quartets) {
            marks[word] = quartet.marks;
        }
    }
    let mut used = [[0; 4]; N];
    for index in 0..N {
        inputs[index / 2].pass_taken(cpu, constants);
        let ends = inputs[index / 2].addresses[index % 2];
        used[index] = from_fn(|quad| (ends[quad] - starts[index][quad]) as usize);
        quartets[index].states = states[index];
    }
    used
}

/// Gives the states of two quartets the `WORDS` or the bytes that they need. Only with `TWO` may one need two bytes.
#[inline(always)]
fn refill<const WORDS: bool, const TWO: bool>(
    cpu: Avx2,
    constants: &Constants,
    mut states: [States; 2],
    inputs: &mut Inputs,
    move_windows: impl Fn(&mut Inputs),
) -> [States; 2] {
    let least_high = constants.least_high;
    let one = [least_high.exceeds(states[0].high), least_high.exceeds(states[1].high)];
    let two = [states[0].need_two(cpu), states[1].need_two(cpu)];
    let mut counts = Inputs::count(constants, if WORDS { two } else { one });
    if TWO {
        counts = counts + Inputs::count(constants, two);
    }
    if (inputs.taken + counts + constants.overrun).has_high_byte() {
        std::hint::cold_path();
        move_windows(inputs);
    }
    let last = inputs.deal(constants, counts);
    for own in 0..2 {
        let (window, last) = (inputs.windows[own], last[own]);
        if WORDS {
            states[own].shift_in_word(cpu, two[own], window, last);
            continue;
        }
        if TWO {
            states[own].shift_in_byte(cpu, two[own], window, last + two[own]);
        }
        states[own].shift_in_byte(cpu, one[own], window, last);
    }
    states
}
