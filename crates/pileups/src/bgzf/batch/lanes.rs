//! Decodes many DEFLATE blocks at once, one in each lane of a vector.
//!
//! In a *step*, every lane looks up one entry of its own [table](super::codes), and may queue one
//! [copy](super::copies). A match that is longer than a copy, or than its distance, holds up its lane
//! and leaves in pieces. Nothing branches on the data. A lane that has reached the end of a block
//! waits in an entry that leads to itself, until the *round* of steps is over. The copies of one
//! round are made during the next, while its lookups wait for the cache.

use super::codes::{
    DISTANCES, ENDED, ENTRIES, IDLE, INVALID, SYMBOL_BITS, Table, empty_table, entry,
};
use super::copies::{COPY_BYTES, Copies, LITERALS, Room};
use super::vector::Vector;

pub const LANES: usize = 16;
pub const ROUND_STEPS: usize = 30;
/// Three steps consume at most 21, 15 and 21 bits, and eight bytes hold at least 57.
const STEPS_PER_REFILL: usize = 3;

/// What each lane is doing between two rounds.
#[repr(C, align(64))]
pub struct Lanes {
    /// The place in the input, in bits.
    pub positions: [u32; LANES],
    /// The 32 bits at that place.
    pub bits: [u32; LANES],
    /// The entry of its table to look up next.
    pub entries: [u32; LANES],
    /// The length of a match whose distance is yet to come, or zero.
    pub lengths: [u32; LANES],
    /// How much of a match is yet to be queued.
    pub rests: [u32; LANES],
    /// Where in the room that comes from.
    pub sources: [u32; LANES],
    /// Where in the room its text goes on.
    pub targets: [u32; LANES],
    /// Where its text must end.
    pub ends: [u32; LANES],
    /// The lowest source so far, as a signed number.
    pub reaches: [u32; LANES],
    pub tables: [Table; LANES],
    /// The rounds fill these in turn.
    queues: [Copies; 2],
    /// Which of them the last round filled, and with how many copies.
    queued: (usize, usize),
}

/// What some rounds did.
pub struct Work {
    pub steps: usize,
    pub copies: usize,
}

/// One vector of lanes during a round.
#[derive(Clone, Copy)]
struct Group<V> {
    table: V,
    position: V,
    bits: V,
    /// The bits that follow those.
    reserve: [V; 2],
    entry: V,
    /// What that entry holds. It is looked up a step ahead, so that the wait overlaps with the other group's step.
    found: V,
    length: V,
    rest: V,
    source: V,
    target: V,
    reach: V,
}

/// The operands of a step that are the same in all lanes. Two groups leave no registers for them, and they are cheaper to
/// read from memory than to broadcast.
struct Constants<V> {
    before_length: V,
    distance: V,
    base_mask: V,
    five_bits: V,
    four_bits: V,
    word_bits: V,
    distances: V,
    index_mask: V,
    literals: V,
    copy_bytes: V,
}

impl<V: Vector> Constants<V> {
    #[inline(always)]
    fn new() -> Constants<V> {
        Constants {
            before_length: V::splat(entry::LENGTH - 1),
            distance: V::splat(entry::DISTANCE),
            base_mask: V::splat(0x7fff),
            five_bits: V::splat(31),
            four_bits: V::splat(15),
            word_bits: V::splat(32),
            distances: V::splat(DISTANCES),
            index_mask: V::splat((1 << SYMBOL_BITS) - 1),
            literals: V::splat(LITERALS as u32),
            copy_bytes: V::splat(COPY_BYTES as u32),
        }
    }
}

impl Lanes {
    /// Lanes that all wait.
    pub fn new() -> Box<Lanes> {
        Box::new(Lanes {
            positions: [0; _],
            bits: [0; _],
            entries: [IDLE; _],
            lengths: [0; _],
            rests: [0; _],
            sources: [0; _],
            targets: [0; _],
            ends: [0; _],
            reaches: [0; _],
            tables: [empty_table(); _],
            queues: [Copies::EMPTY; _],
            queued: (0, 0),
        })
    }

    /// Makes a lane wait, whatever it was doing.
    pub fn stop(&mut self, lane: usize) {
        (self.entries[lane], self.lengths[lane], self.rests[lane]) = (IDLE, 0, 0);
        (self.positions[lane], self.ends[lane]) = (0, self.targets[lane]);
    }

    /// Whether a lane has run past its text or the input. Every symbol takes it nearer to that.
    #[inline(always)]
    pub fn has_overrun(&self, lane: usize, input: &[u8]) -> bool {
        (self.targets[lane] > self.ends[lane]) | (self.positions[lane] / 8 > input.len() as u32)
    }

    /// Makes the copies that the last round has left.
    pub fn flush(&mut self, room: &mut Room) {
        let (queue, count) = std::mem::take(&mut self.queued);
        self.queues[queue].make_rest(0, count, room);
    }

    /// Runs rounds until some lane has ended a block, or has gone wrong.
    #[inline(always)]
    pub fn run<V: Vector, const GROUPS: usize, const COPIES: usize>(
        &mut self,
        input: &[u8],
        room: &mut Room,
    ) -> Work {
        let (mut work, mut stopped) = (Work { steps: 0, copies: 0 }, 0);
        while stopped == 0 {
            self.round::<V, GROUPS, COPIES>(input, room);
            work.steps += ROUND_STEPS;
            work.copies += self.queued.1;
            for lane in 0..GROUPS * V::LANES {
                let has_ended = matches!(self.entries[lane], ENDED | INVALID);
                stopped += u32::from(has_ended | self.has_overrun(lane, input));
            }
        }
        work
    }

    /// Runs a round in the first `GROUPS` vectors of lanes, with `COPIES` copies after each step of one.
    ///
    /// No vector is used in a closure, which would be compiled without the caller's instructions.
    #[inline(always)]
    fn round<V: Vector, const GROUPS: usize, const COPIES: usize>(
        &mut self,
        input: &[u8],
        room: &mut Room,
    ) {
        let mut groups = [self.group::<V>(0); GROUPS];
        for (number, group) in groups.iter_mut().enumerate() {
            *group = self.group(number * V::LANES);
            group.found = group.entry.look_up(self.tables.as_flattened());
            group.refill(input);
        }
        let ((last_queue, due), [even, odd]) = (self.queued, &mut self.queues);
        let (old, new) = if last_queue == 0 { (even, odd) } else { (odd, even) };
        let (tables, mut made, mut queued) = (self.tables.as_flattened(), 0, 0);
        let constants = Constants::new();
        for _ in 0..ROUND_STEPS / STEPS_PER_REFILL {
            // Written out, since the compiler would not unroll so long a loop.
            macro_rules! steps {
                ($($number:literal $words:literal),+) => {$(
                    if $number < GROUPS {
                        if GROUPS > 1 {
                            // Each group stays in its place in memory. The compiler would move its parts around the stack.
                            std::hint::black_box((&mut groups, &constants));
                        }
                        let group = &mut groups[$number % GROUPS];
                        queued = group.step::<$words>(&constants, new, queued);
                        group.found = group.entry.look_up(tables);
                        if $words == 0 {
                            group.refill(input);
                        }
                        if made + COPIES <= due {
                            old.make::<COPIES>(made, room);
                            made += COPIES;
                        }
                    }
                )+};
            }
            const { assert!(GROUPS <= 2 && STEPS_PER_REFILL == 3) };
            steps!(0 2, 1 2, 0 1, 1 1, 0 0, 1 0);
        }
        old.make_rest(made, due, room);
        self.queued = (1 - last_queue, queued);
        for (number, group) in groups.iter().enumerate() {
            let first = number * V::LANES;
            group.position.store(&mut self.positions[first..]);
            group.bits.store(&mut self.bits[first..]);
            group.entry.subtract(group.table).store(&mut self.entries[first..]);
            group.length.store(&mut self.lengths[first..]);
            group.rest.store(&mut self.rests[first..]);
            group.source.store(&mut self.sources[first..]);
            group.target.store(&mut self.targets[first..]);
            group.reach.store(&mut self.reaches[first..]);
        }
    }

    #[inline(always)]
    fn group<V: Vector>(&self, first: usize) -> Group<V> {
        let tables: [u32; LANES] = std::array::from_fn(|lane| (lane * ENTRIES) as u32);
        Group {
            table: V::load(&tables[first..]),
            position: V::load(&self.positions[first..]),
            bits: V::load(&self.bits[first..]),
            reserve: [V::splat(0); 2],
            entry: V::load(&self.entries[first..]).add(V::load(&tables[first..])),
            found: V::splat(0),
            length: V::load(&self.lengths[first..]),
            rest: V::load(&self.rests[first..]),
            source: V::load(&self.sources[first..]),
            target: V::load(&self.targets[first..]),
            reach: V::load(&self.reaches[first..]),
        }
    }
}

impl<V: Vector> Group<V> {
    #[inline(always)]
    fn refill(&mut self, input: &[u8]) {
        let [low, high] = self.position.shift_right(V::splat(3)).add(V::splat(4)).read_words(input);
        let within = self.position.and(V::splat(7));
        self.reserve = [
            low.shift_right_from(high, [within, V::splat(32).subtract(within)]),
            high.shift_right(within),
        ];
    }

    /// Adds this step's copies to the `queued` ones, and returns how many there are then. So many `WORDS` of the reserve
    /// are needed after it.
    #[inline(always)]
    fn step<const WORDS: usize>(
        &mut self,
        constants: &Constants<V>,
        copies: &mut Copies,
        queued: usize,
    ) -> usize {
        // An entry of zero consumes nothing, and leads back to where a lane is after a match.
        let zero = V::splat(0);
        let found = self.found.and_not(self.rest.exceeds(zero));
        let is_length = found.exceeds(constants.before_length);
        let is_literal = constants.distance.exceeds(found);
        let begins_copy = zero.exceeds(found);
        let base = found.shift_right(V::splat(entry::BASE)).and(constants.base_mask);
        let used = found.and(constants.five_bits);
        let shift = [used, constants.word_bits.subtract(used)];
        let extra = found.shift_right(V::splat(entry::EXTRA_BITS)).and(constants.five_bits);
        let consumed = zero.shift_right_from(self.bits, shift);
        let value = base.add(consumed.top_bits([extra, constants.word_bits.subtract(extra)]));

        let part = is_length.select(constants.distances, base.and_not(begins_copy));
        let narrowing = found.shift_right(V::splat(entry::NARROWING)).and(constants.four_bits);
        // Enough bits are left for the next index, so it need not wait for a refill.
        let ahead = self.bits.shift_right(used);
        let index = ahead.and(constants.index_mask.shift_right(narrowing));
        self.entry = self.table.add(part).add(index);
        self.position = self.position.add(used);
        let [low, high] = self.reserve;
        self.bits = self.bits.shift_right_from(low, shift);
        if WORDS > 0 {
            self.reserve[0] = low.shift_right_from(high, shift);
        }
        if WORDS > 1 {
            self.reserve[1] = high.shift_right(used);
        }

        // A mask is minus one, and a literal's length is one.
        let due = self.rest.or(self.length.and(begins_copy)).subtract(is_literal);
        self.length = self.length.and_not(begins_copy).or(value.and(is_length));
        let (target, literal) = (self.target, base.add(constants.literals));
        let source = is_literal.select(literal, target.subtract(value));
        let source = begins_copy.select(source, self.source);
        let distance = target.subtract(source);
        let piece = due.min(constants.copy_bytes).min(distance);
        // Once a whole period has been copied, twice as much can be taken from the same place.
        self.source = source.add(piece.and(distance.exceeds(piece)));
        (self.rest, self.target) = (due.subtract(piece), target.add(piece));
        self.reach = self.reach.signed_min(source);
        copies.push(queued, due.exceeds(zero), source, target)
    }
}
