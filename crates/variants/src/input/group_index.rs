//! Finds a read group by its id. This is done for every read, and ids are short, so they are hashed
//! and compared a word at a time, without any call.

use super::samples::Group;
use hashbrown::HashTable;

#[derive(Default)]
pub struct GroupIndex(HashTable<Entry>);

struct Entry {
    id: Box<[u8]>,
    last_word: u64,
    group: Group,
}

/// An id's whole words but the last, and a word that holds all of its other bytes. With its length,
/// these tell it from any other.
#[inline(always)]
fn words(id: &[u8]) -> (&[[u8; 8]], u64) {
    if let Some(last) = id.last_chunk() {
        return (id[..id.len() - 1].as_chunks().0, u64::from_le_bytes(*last));
    }
    let half = |bytes: &[u8; 4]| u64::from(u32::from_le_bytes(*bytes));
    match id.first_chunk().zip(id.last_chunk()) {
        Some((first, last)) => (&[], half(first) << 32 | half(last)),
        None => (&[], id.iter().fold(0, |word, byte| word << 8 | u64::from(*byte))),
    }
}

#[inline(always)]
fn hash((whole, last): (&[[u8; 8]], u64)) -> u64 {
    let mix = |word: u64| {
        let product = u128::from(word) * 0x9e37_79b9_7f4a_7c15;
        product as u64 ^ (product >> 64) as u64
    };
    whole.iter().fold(mix(last), |hash, word| mix(hash ^ u64::from_le_bytes(*word)))
}

impl GroupIndex {
    /// Adds a group unless its id is taken, and returns the one that has the id.
    pub fn get_or_insert(&mut self, id: &[u8], group: Group) -> Group {
        self.get(id).unwrap_or_else(|| {
            let entry = Entry { id: id.into(), last_word: words(id).1, group };
            self.0.insert_unique(hash(words(id)), entry, |entry| hash(words(&entry.id)));
            group
        })
    }

    #[inline(always)]
    pub fn get(&self, id: &[u8]) -> Option<Group> {
        let (whole, last_word) = words(id);
        for entry in self.0.iter_hash(hash((whole, last_word))) {
            let mut pairs = entry.id.as_chunks().0.iter().zip(whole);
            if (entry.last_word, entry.id.len()) == (last_word, id.len())
                && pairs.all(|(a, b)| a == b)
            {
                return Some(entry.group);
            }
        }
        None
    }

    pub fn is_empty(&self) -> bool {
        self.0.is_empty()
    }

    pub fn groups(&self) -> impl Iterator<Item = Group> {
        self.0.iter().map(|entry| entry.group)
    }
}

#[cfg(test)]
proptest::proptest! {
    #[test]
    fn ids_that_differ_in_any_byte_or_in_length_are_told_apart(
        ids in proptest::collection::vec("\0{0,12}[a\0]?\0{0,12}", 0..200),
    ) {
        let mut index = GroupIndex::default();
        for (id, number) in ids.iter().zip(0..) {
            let first = ids.iter().position(|other| other == id).unwrap() as u32;
            assert_eq!(index.get(id).map(|group| group.number), (first < number).then_some(first));
            assert_eq!(index.get_or_insert(id, Group { number, sample: 0 }).number, first);
        }
    }
}
