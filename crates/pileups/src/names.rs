//! Finds a contig by its name, without a second copy of the names: a draft assembly has hundreds of
//! thousands.

use hashbrown::HashTable;
use xxhash_rust::xxh3::xxh3_64;

pub trait Named {
    fn name(&self) -> &[u8];
}

/// The places in one list, which every call must be given. Of equal names, the last is found.
#[derive(Default)]
pub struct NameIndex(HashTable<u32>);

impl NameIndex {
    pub fn of(list: &[impl Named]) -> NameIndex {
        let mut numbers = NameIndex(HashTable::with_capacity(list.len()));
        (1..=list.len()).for_each(|end| numbers.add_last(&list[..end]));
        numbers
    }

    /// The list has grown by one.
    pub fn add_last(&mut self, list: &[impl Named]) {
        let (hash, last) =
            (|number: &u32| xxh3_64(list[*number as usize].name()), list.len() as u32 - 1);
        let is_namesake = |other: &u32| list[*other as usize].name() == list[last as usize].name();
        self.0.entry(hash(&last), is_namesake, hash).insert(last);
    }

    pub fn find(&self, list: &[impl Named], name: &[u8]) -> Option<u32> {
        self.0.find(xxh3_64(name), |number| list[*number as usize].name() == name).copied()
    }
}
