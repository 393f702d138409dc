//! Finds in the ledger's [index](super::ledger_index) the members that some new ones must be compared with.
//!
//! As on one machine, those are the files of their samples, and the files with which they share enough keys. A key
//! pairs each file only with the last one before it that has the same, so a key that many have costs no more than another.

use super::Members;
use super::ledger_index::LedgerIndex;
use crate::Result;
use rustc_hash::FxHashMap;
use sluice_protocol::{KeyKind, MemberId};
use std::collections::BTreeMap;

/// About so many keys of new members are sought in one pass over the others'. Each takes about 70 bytes.
const KEYS_IN_A_PASS: usize = if cfg!(test) { 2000 } else { 1 << 20 };

/// Sets of members that are compared together. Each has the keys of the samples that all of its members have, if any.
pub type Groups = BTreeMap<Vec<MemberId>, Vec<u64>>;

/// Some keys, each with a value. Nearly all others are told from them by one bit.
struct Sought<T> {
    bits: Vec<u64>,
    values: FxHashMap<u64, T>,
}

impl<T: Default> Sought<T> {
    fn new(keys: impl ExactSizeIterator<Item = u64>) -> Sought<T> {
        let mut bits = vec![0; keys.len().next_power_of_two()];
        let values = FxHashMap::from_iter(keys.map(|key| (key, T::default())));
        for key in values.keys() {
            let word = (key / 64) as usize & (bits.len() - 1);
            bits[word] |= 1 << (key % 64);
        }
        Sought { bits, values }
    }

    #[inline(always)]
    fn get_mut(&mut self, key: u64) -> Option<&mut T> {
        let word = self.bits[(key / 64) as usize & (self.bits.len() - 1)];
        if word >> (key % 64) & 1 == 1 { self.values.get_mut(&key) } else { None }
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
    let mut sought = Sought::<()>::new(samples.into_iter());
    let mut files = Vec::new();
    index.keys(KeyKind::Sample, members, |member, keys| {
        keys.for_each(|key| files.extend(sought.get_mut(key).map(|_| (key, member))));
        Ok(())
    })?;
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
        let mut latest = Sought::<Option<MemberId>>::new(keys.iter().map(|(key, _)| *key));
        self.index.keys(self.kind, &self.earlier, |member, keys| {
            keys.for_each(|key| {
                if let Some(holder) = latest.get_mut(key) {
                    *holder = Some(member).max(*holder);
                }
            });
            Ok(())
        })?;
        keys.sort_unstable();
        let mut pairs = Vec::new();
        for (key, member) in keys {
            let before = latest.get_mut(key).and_then(|holder| holder.replace(member));
            let before = before.filter(|other| *other != member);
            pairs.extend(before.map(|other| [other.min(member), other.max(member)]));
        }
        pairs.sort_unstable();
        let shared = pairs.chunk_by(PartialEq::eq).filter(|all| all.len() >= self.kind.enough());
        found.extend(shared.map(|all| all[0]));
        self.earlier = self.earlier.union(&own.into_iter().collect());
        Ok(())
    }
}
