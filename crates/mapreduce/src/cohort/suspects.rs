//! Finds in the ledger's [index](super::ledger_index) the members that some new ones must be compared with.
//!
//! As on one machine, those are the files of their samples, and the files with which they share enough keys. A key
//! pairs each file only with the last one before it that has the same, so a key that many have costs no more than another.

use super::Members;
use super::ledger_index::{Keys, LedgerIndex};
use crate::Result;
use rustc_hash::{FxHashMap, FxHashSet};
use sluice_protocol::{KeyKind, MemberId};
use std::collections::BTreeMap;

/// About so many keys of new members are sought in one pass over the others'. Each takes about 70 bytes.
const KEYS_IN_A_PASS: usize = if cfg!(test) { 2000 } else { 1 << 20 };

/// Sets of members that are compared together. Each has the keys of the samples that all of its members have, if any.
pub type Groups = BTreeMap<Vec<MemberId>, Vec<u64>>;

/// Some keys. All but about one in 500 of the others are told from them by two bits of one word, so that a scan seldom
/// mispredicts a branch.
struct Sought {
    bits: Vec<u64>,
    keys: FxHashSet<u64>,
}

impl Sought {
    fn new(keys: impl Iterator<Item = u64>) -> Sought {
        let keys = FxHashSet::from_iter(keys);
        let mut bits = vec![0; keys.len().next_power_of_two()];
        for key in &keys {
            let (word, mask) = Sought::place(*key, bits.len());
            bits[word] |= mask;
        }
        Sought { bits, keys }
    }

    #[inline(always)]
    fn place(key: u64, words: usize) -> (usize, u64) {
        ((key >> 12) as usize & (words - 1), 1 << (key % 64) | 1 << (key / 64 % 64))
    }

    #[inline(always)]
    fn contains(&self, key: u64) -> bool {
        let (word, mask) = Sought::place(key, self.bits.len());
        self.bits[word] & mask == mask && self.has_exactly(key)
    }

    #[cold]
    #[inline(never)]
    fn has_exactly(&self, key: u64) -> bool {
        self.keys.contains(&key)
    }
}

/// For each sample of the `new` members that has several files among all `members`, those files.
pub fn by_samples(index: &LedgerIndex<'_>, members: &Members, new: &Members) -> Result<Groups> {
    let mut samples = Vec::new();
    index.keys(KeyKind::Sample, new, |_, keys| {
        keys.for_each(|key| samples.push(key));
        Ok(())
    })?;
    let mut groups = Groups::new();
    if samples.is_empty() {
        return Ok(groups);
    }
    let sought = Sought::new(samples.into_iter());
    let files =
        index.gather_keys(KeyKind::Sample, members, |files: &mut Vec<_>, member, keys| {
            keys.for_each(|key| files.extend(sought.contains(key).then_some((key, member))));
        })?;
    let mut files = files.concat();
    files.sort_unstable();
    files.dedup();
    for all in files.chunk_by(|one, next| one.0 == next.0).filter(|all| all.len() > 1) {
        let group = all.iter().map(|(_, member)| *member).collect();
        groups.entry(group).or_default().push(all[0].0);
    }
    Ok(groups)
}

/// The pairs of these members that share enough keys, and of which at least one is `new`.
pub fn by_keys(
    index: &LedgerIndex<'_>,
    members: &Members,
    new: &Members,
) -> Result<Vec<[MemberId; 2]>> {
    let has_unnamed = !index.unnamed(members).is_empty();
    let mut pairs = Vec::new();
    for kind in KeyKind::ALL.into_iter().filter(|kind| kind.pairs_files(has_unnamed)) {
        let mut pass = Pass { index, kind, earlier: members.difference(new), keys: Vec::new() };
        index.keys(kind, new, |member, keys| {
            keys.for_each(|key| pass.keys.push((key, member)));
            if pass.keys.len() >= KEYS_IN_A_PASS { pass.run(&mut pairs) } else { Ok(()) }
        })?;
        pass.run(&mut pairs)?;
    }
    pairs.sort_unstable();
    pairs.dedup();
    Ok(pairs)
}

/// The keys of some new members, which are yet to be sought.
struct Pass<'a> {
    index: &'a LedgerIndex<'a>,
    kind: KeyKind,
    /// The old members, and the new ones of the passes before.
    earlier: Members,
    keys: Vec<(u64, MemberId)>,
}

impl Pass<'_> {
    fn run(&mut self, found: &mut Vec<[MemberId; 2]>) -> Result<()> {
        let mut keys = std::mem::take(&mut self.keys);
        if keys.is_empty() {
            return Ok(());
        }
        let mut own = Vec::from_iter(keys.iter().map(|(_, member)| *member));
        own.dedup();
        let sought = Sought::new(keys.iter().map(|(key, _)| *key));
        let note_holder = |latest: &mut FxHashMap<u64, MemberId>, member, keys: Keys<'_>| {
            keys.for_each(|key| {
                if sought.contains(key) {
                    let holder = latest.entry(key).or_insert(member);
                    *holder = member.max(*holder);
                }
            })
        };
        let latest = self.index.gather_keys(self.kind, &self.earlier, note_holder)?;
        keys.sort_unstable();
        let mut pairs = Vec::new();
        for holders in keys.chunk_by(|one, next| one.0 == next.0) {
            let mut before =
                latest.iter().filter_map(|of_thread| of_thread.get(&holders[0].0)).max().copied();
            for &(_, member) in holders {
                let other = before.replace(member).filter(|other| *other != member);
                pairs.extend(other.map(|other| [other.min(member), other.max(member)]));
            }
        }
        pairs.sort_unstable();
        let shared = pairs.chunk_by(PartialEq::eq).filter(|all| all.len() >= self.kind.enough());
        found.extend(shared.map(|all| all[0]));
        self.earlier = self.earlier.union(&own.into_iter().collect());
        Ok(())
    }
}
