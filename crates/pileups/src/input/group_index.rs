//! Finds a read group by its id. This is done for every read, and ids are short, so they are hashed
//! and compared a word at a time, without any call. Lanes are interleaved at random, so the table is
//! kept sparse enough for the first slot to be right, and its branch predictable.

use super::samples::Group;

const SLOTS_PER_GROUP: usize = 8;
const MIN_SLOTS: usize = 256;

pub struct GroupIndex {
    entries: Vec<Entry>,
    /// Indexes of entries, probed one after another. An empty slot is out of range.
    slots: Vec<u32>,
}

struct Entry {
    id: Box<[u8]>,
    ends: [u64; 2],
    group: Group,
}

/// Two words that hold an id's first and last eight bytes, or as many as it has.
#[inline(always)]
fn ends_of(id: &[u8]) -> [u64; 2] {
    if let Some((first, last)) = id.first_chunk().zip(id.last_chunk()) {
        [u64::from_le_bytes(*first), u64::from_le_bytes(*last)]
    } else if let Some((first, last)) = id.first_chunk().zip(id.last_chunk()) {
        [u32::from_le_bytes(*first).into(), u32::from_le_bytes(*last).into()]
    } else {
        [0, id.iter().fold(0, |word, byte| word << 8 | u64::from(*byte))]
    }
}

/// The words that hold its other bytes.
#[inline(always)]
fn middle_of(id: &[u8]) -> &[[u8; 8]] {
    if id.len() > 16 { id[8..id.len() - 1].as_chunks().0 } else { &[] }
}

impl Default for GroupIndex {
    fn default() -> GroupIndex {
        GroupIndex { entries: Vec::new(), slots: vec![u32::MAX; MIN_SLOTS] }
    }
}

impl GroupIndex {
    /// Adds a group unless its id is taken, and returns the one that has the id.
    pub fn get_or_insert(&mut self, id: &[u8], group: Group) -> Group {
        if let Some(known) = self.get(id) {
            return known;
        }
        let mut placed = self.entries.len();
        self.entries.push(Entry { id: id.into(), ends: ends_of(id), group });
        if self.slots.len() < SLOTS_PER_GROUP * self.entries.len() {
            (self.slots, placed) = (vec![u32::MAX; 2 * self.slots.len()], 0);
        }
        for index in placed..self.entries.len() {
            let id = &self.entries[index].id;
            if let Err(free) = self.find(id, middle_of(id)) {
                self.slots[free] = index as u32;
            }
        }
        group
    }

    #[inline(always)]
    pub fn get(&self, id: &[u8]) -> Option<Group> {
        // Each arm is compiled for its own lengths.
        match middle_of(id) {
            [] => self.find(id, &[]).ok(),
            middle => self.find(id, middle).ok(),
        }
    }

    /// The id's group, or else the slot that it would get.
    #[inline(always)]
    fn find(&self, id: &[u8], middle: &[[u8; 8]]) -> Result<Group, usize> {
        let mix = |word: u64| {
            let product = u128::from(word) * 0x9e37_79b9_7f4a_7c15;
            product as u64 ^ (product >> 64) as u64
        };
        let [first, last] = ends_of(id);
        let start = middle.iter().fold(first, |hash, word| mix(hash) ^ u64::from_le_bytes(*word));
        let mut slot = (mix(start.rotate_left(29) ^ last) >> 32) as usize;
        loop {
            slot &= self.slots.len() - 1;
            let entry = self.entries.get(self.slots[slot] as usize).ok_or(slot)?;
            if (entry.ends[0], entry.ends[1], entry.id.len()) == (first, last, id.len())
                && middle.iter().zip(middle_of(&entry.id)).all(|(a, b)| a == b)
            {
                return Ok(entry.group);
            }
            std::hint::cold_path();
            slot += 1;
        }
    }
}

#[cfg(test)]
proptest::proptest! {
    #[test]
    fn ids_that_differ_in_any_byte_or_in_length_are_told_apart(
        ids in proptest::collection::vec("\0{0,16}a?\0{0,16}", 0..200),
    ) {
        let mut index = GroupIndex::default();
        for (id, number) in ids.iter().map(String::as_bytes).zip(0..) {
            let first = ids.iter().position(|other| other.as_bytes() == id).unwrap() as u32;
            assert_eq!(index.get(id).map(|group| group.number), (first < number).then_some(first));
            assert_eq!(index.get_or_insert(id, Group { number, sample: 0 }).number, first);
        }
    }
}
