//! Compares [suspects](Suspects) by the names and places of their reads. The files are read again for that, each
//! where it lies, so this has no I/O: it makes [queries](ReadQuery), and is given the [answers](ReadList).
//!
//! 1. Each file lists its reads in the places that the files have in common. If those are too many, it lists the ones whose
//!    names hash lowest.
//! 2. A file that had to leave out far more than another is searched for that one's names.
//!
//! So each read of a small file is sought in all of a large one. Two reads are the same if they agree in their name, their
//! place and their strand. Unless a sequencer has named them, they must agree in their bases and qualities too.
//!
//! Simulated lanes number their reads alike, and some of those then agree by chance. So two files pass if they use a number
//! for different reads. With a sequencer's names they must do so more often than not, since some reads may have been realigned.

use super::footprint::{Span, Suspects, meets};
use super::{ReadName, ReadPlace};
use serde::{Deserialize, Serialize};
use std::collections::BTreeSet;
use xxhash_rust::xxh3::xxh3_64;

/// A file lists at most so many reads, in about 300 kB.
const MAX_LISTED: usize = 1 << 15;
/// All files of a comparison list about so many, unless that leaves each fewer than the least.
const MAX_LISTED_BY_ALL: usize = 1 << 20;
const MIN_LISTED: usize = 64;
/// One of a file's several parts lists at least so many, if the file may.
const MIN_LISTED_BY_PART: u32 = 2048;

/// A *key* has a hash of the read's name above so many bits, and one of the rest of the read in them.
const REST_BITS: u32 = 24;
/// The bit of a key that is set for a name that [a sequencer has given](ReadName::is_unique).
const UNIQUE: u64 = 1;
/// A name tells nothing if one file has it on more reads than this.
const MAX_NAMESAKES: usize = 2;
/// Two files are named alike once so many more of their names are on different reads than on the same.
const CLEAR_LEAD: isize = 64;

fn name_in(key: u64) -> u64 {
    key >> REST_BITS
}

/// Which reads of a file are to be listed.
#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct ReadQuery {
    places: Vec<Span>,
    most: u32,
    /// Unless it is empty, only reads of these names. They ascend.
    sought: Vec<u64>,
}

impl ReadQuery {
    /// What to ask of each part of a file that is read in so many.
    pub fn for_one_of(&self, parts: usize) -> ReadQuery {
        let share = (self.most / parts.max(1) as u32).max(MIN_LISTED_BY_PART);
        let most = if self.sought.is_empty() { self.most.min(share) } else { self.most };
        ReadQuery { most, ..self.clone() }
    }
}

/// The reads that a query has found.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct ReadList {
    /// It has all reads whose names' hashes are lower.
    limit: u64,
    keys: Vec<u64>,
}

impl Default for ReadList {
    fn default() -> ReadList {
        ReadList { limit: name_in(u64::MAX) + 1, keys: Vec::new() }
    }
}

/// Answers a query. The reads that it [wants](Self::wants) are [added](Self::add).
pub struct ReadLister {
    query: ReadQuery,
    list: ReadList,
}

impl ReadLister {
    /// It has yet to be given any read.
    pub fn new(query: ReadQuery) -> ReadLister {
        ReadLister { query, list: ReadList::default() }
    }

    /// Whether a read that begins here may be listed.
    pub fn wants(&self, place: ReadPlace) -> bool {
        meets(&self.query.places, &[place; 2])
    }

    /// Adds a read. `role` tells it from its mate and its other alignments, and `letters` gives a hash of its bases and qualities.
    pub fn add(
        &mut self,
        (name, role): (ReadName, u16),
        (place, is_reverse): (ReadPlace, bool),
        letters: impl FnOnce() -> u64,
    ) {
        let hash = |words: &[u64; 4]| xxh3_64(words.map(u64::to_le_bytes).as_flattened());
        let of_name = name_in(hash(&[name.hash, role.into(), 0, 0]));
        let sought = &self.query.sought;
        if of_name >= self.list.limit
            || !sought.is_empty() && sought.binary_search(&of_name).is_err()
        {
            return;
        }
        let letters = if name.is_unique { 0 } else { letters() };
        let rest = hash(&[place.contig.into(), place.position.into(), is_reverse.into(), letters]);
        let rest = rest >> (64 - REST_BITS) & !UNIQUE | (UNIQUE * u64::from(name.is_unique));
        self.list.keys.push(of_name << REST_BITS | rest);
        if self.list.keys.len() > 2 * self.query.most as usize {
            self.prune();
        }
    }

    fn prune(&mut self) {
        let (ReadList { limit, keys }, most) = (&mut self.list, self.query.most as usize);
        if keys.len() > most {
            *limit = name_in(*keys.select_nth_unstable(most).1);
            keys.retain(|key| name_in(*key) < *limit);
        }
    }

    /// The list of all that it has been given.
    pub fn finish(mut self) -> ReadList {
        self.prune();
        self.list.keys.sort_unstable();
        self.list
    }
}

/// The comparison of some suspects.
pub struct ReadComparison {
    suspects: Suspects,
    /// In the order of the files. One that has given no answer has none.
    lists: Vec<Option<ReadList>>,
    rounds: u32,
}

impl ReadComparison {
    /// It has yet to ask anything.
    pub fn new(suspects: Suspects) -> ReadComparison {
        ReadComparison { lists: vec![None; suspects.files.len()], suspects, rounds: 0 }
    }

    /// The numbers of its files.
    pub fn files(&self) -> &[u32] {
        &self.suspects.files
    }

    /// Why a job fails for two files of these names.
    pub fn refusal(mut names: [&str; 2]) -> String {
        names.sort_unstable();
        let [one, other] = names;
        format!(
            "{one} and {other} have the same reads, in whole or in part, so those would count twice; \
             leave either out, cut pieces by where their reads begin, or give --allow-duplicates"
        )
    }

    /// Takes in what a file, or a part of it, has answered in this round.
    pub fn take(&mut self, file: u32, mut answer: ReadList) {
        let Ok(at) = self.suspects.files.binary_search(&file) else { return };
        let list = self.lists[at].get_or_insert_default();
        match self.rounds {
            1 => list.limit = list.limit.min(answer.limit),
            _ => answer.keys.retain(|key| list.keys.binary_search(key).is_err()),
        }
        list.keys.append(&mut answer.keys);
        list.keys.sort();
    }

    /// Ends a round, and gives what to ask of each file in the next. That is nothing if they have no read in common.
    /// Fails with two that have.
    pub fn next_round(&mut self) -> Result<Vec<(u32, ReadQuery)>, [u32; 2]> {
        let Suspects { files, places } = &self.suspects;
        if let Some(pair) = self.sharing_pair() {
            return Err(pair.map(|at| files[at]));
        }
        self.rounds += 1;
        let most = (MAX_LISTED_BY_ALL / files.len().max(1)).clamp(MIN_LISTED, MAX_LISTED);
        let query =
            |most: usize, sought| ReadQuery { places: places.clone(), most: most as u32, sought };
        let search = |(file, list): (&u32, &Option<ReadList>)| {
            let sought = self.names_to_seek(list.as_ref()?.limit, most);
            (!sought.is_empty()).then(|| (*file, query(MAX_NAMESAKES * most, sought)))
        };
        Ok(match self.rounds {
            1 => files.iter().map(|file| (*file, query(most, Vec::new()))).collect(),
            2 => files.iter().zip(&self.lists).filter_map(search).collect(),
            _ => Vec::new(),
        })
    }

    /// Up to so many names from beyond a list's limit, evenly from the lists that reach twice as far, or are complete.
    fn names_to_seek(&self, limit: u64, most: usize) -> Vec<u64> {
        let complete = ReadList::default().limit;
        if limit == complete {
            return Vec::new();
        }
        let reaches = |list: &&ReadList| list.limit >= complete.min(2 * limit);
        let wider = Vec::from_iter(self.lists.iter().flatten().filter(reaches).take(most));
        let beyond = |list: &ReadList| {
            let first = list.keys.partition_point(|key| name_in(*key) < limit);
            Vec::from_iter(list.keys[first..].iter().take(most / wider.len()).copied())
        };
        let keys = wider.iter().flat_map(|list| beyond(list));
        BTreeSet::from_iter(keys.map(name_in)).into_iter().collect()
    }

    /// The places of two lists that have a read in common.
    fn sharing_pair(&self) -> Option<[usize; 2]> {
        let keys = |at: usize| self.lists[at].as_ref().map_or(&[][..], |list| &list.keys);
        let owned = |at: usize| keys(at).iter().map(move |key| (*key, at));
        let mut all = Vec::from_iter((0..self.lists.len()).flat_map(owned));
        all.sort();
        let equal = all.windows(2).filter(|pair| pair[0].0 == pair[1].0 && pair[0].1 != pair[1].1);
        let pairs = BTreeSet::from_iter(equal.map(|pair| [pair[0].1, pair[1].1]));
        pairs.into_iter().find(|pair| name_the_same_reads(pair.map(keys)))
    }
}

/// Whether the names that both lists have stand for the same reads in both.
fn name_the_same_reads(lists: [&[u64]; 2]) -> bool {
    let [ours, mut theirs] = lists;
    let mut lead = 0;
    for own in ours.chunk_by(|one, next| name_in(*one) == name_in(*next)) {
        let name = name_in(own[0]);
        theirs = &theirs[theirs.partition_point(|key| name_in(*key) < name)..];
        let other = &theirs[..theirs.partition_point(|key| name_in(*key) == name)];
        if other.is_empty() || own.len().max(other.len()) > MAX_NAMESAKES {
            continue;
        } else if own.iter().any(|key| other.contains(key)) {
            lead += 1;
        } else if own[0] & UNIQUE != 0 && lead > -CLEAR_LEAD {
            lead -= 1;
        } else {
            return false;
        }
    }
    lead > 0
}
