//! Jobs whose references differ in their last contigs [share a store](super::descent), and most of its members. A file
//! with reads on such a contig needs a member for each reference.
//!
//! A member gives way only to a successor that is known to serve every reference which it has served. Otherwise it
//! becomes a *spare*: it stays for as long as its file is in the data set, is [carved](super::carving) like a current
//! member, and is [reinstated](super::StoreChange::Reinstate) for a job that cannot use the current one.

use super::{MemberKey, Store, Version, cohort_of};
use crate::{MetaState, hash_of};
use rustc_hash::{FxHashMap, FxHashSet};
use serde::{Deserialize, Serialize};
use sluice_protocol::{ContentHash, DataFile, JobSpec, MemberId, Members};
use std::collections::{BTreeMap, BTreeSet};

/// Stands for the reference genome of a job, and for its sites if it is [widened](sluice_protocol::CohortSpec::is_widened).
/// A few members of such a job serve only those.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub struct Reference(pub(super) u64);

impl Reference {
    pub fn of(spec: &JobSpec) -> Reference {
        let files = Vec::from_iter(spec.program.on_demand.iter().map(|file| file.hash));
        Reference(reference_of(&files, cohort_of(spec).and_then(|it| it.descent.narrow_key)))
    }
}

/// The number that [a store lists](sluice_protocol::StoredFile::references) for a job with these files on demand.
pub fn reference_of(files: &[ContentHash], sites: Option<ContentHash>) -> u64 {
    hash_of(&(files, sites)).id().0
}

#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
pub(super) struct References {
    /// The members that were counted with each, or have been in a head that was made with it. A member may be in none.
    served: BTreeMap<Reference, Members>,
    /// The members that the store's own options cannot use, or perhaps cannot, until a head has them.
    pub unfit: Members,
    spares: BTreeMap<MemberId, Spare>,
}

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
struct Spare {
    /// The key that its file has now.
    key: MemberKey,
    state: SpareState,
}

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
enum SpareState {
    Ready,
    /// It was made under the `own` marks, and its file has gained others. Its copy will have both, and this `key`. That is
    /// not its file's if it lacks somebody who was readmitted, and the copy then rests.
    Uncarved {
        own: BTreeSet<u64>,
        marks: BTreeSet<u64>,
        key: MemberKey,
    },
    /// It was made under these marks, and its file has lost some. It serves again if those persons are withdrawn again.
    Resting(BTreeSet<u64>),
}

impl References {
    pub fn served_by(&self, member: MemberId) -> BTreeSet<Reference> {
        let served = self.served.iter().filter(|(_, members)| members.contains(member));
        served.map(|(reference, _)| *reference).collect()
    }

    /// Whether nothing that is recorded speaks for keeping a member beside this successor.
    fn is_replaced(&self, member: MemberId, successor: MemberId) -> bool {
        let before = self.served_by(member);
        let after = self.served_by(successor);
        match before.is_empty() {
            true => after.is_empty(),
            false => before.is_subset(&after),
        }
    }

    pub fn note_served(&mut self, reference: Reference, members: &Members) {
        let served = self.served.entry(reference).or_default();
        *served = served.union(members);
    }

    /// Each copy serves what its original does.
    pub fn inherit(&mut self, pairs: &[(MemberId, MemberId)]) {
        for members in self.served.values_mut().chain([&mut self.unfit]) {
            let heirs = pairs.iter().filter(|(_, original)| members.contains(*original));
            *members = members.union(&heirs.map(|(copy, _)| *copy).collect());
        }
    }

    pub fn forget(&mut self, members: &Members) {
        for known in self.served.values_mut().chain([&mut self.unfit]) {
            *known = known.difference(members);
        }
        self.served.retain(|_, served| !served.is_empty());
        self.drop_spares(members);
    }

    pub fn drop_spares(&mut self, members: &Members) {
        self.spares.retain(|member, _| !members.contains(*member));
    }

    fn ready_spares(&self) -> impl Iterator<Item = (MemberId, MemberKey)> {
        let ready = self.spares.iter().filter(|(_, spare)| spare.state == SpareState::Ready);
        ready.map(|(member, spare)| (*member, spare.key))
    }

    /// One for each file that has any, by that file's key, and after the key for which it is to be carved.
    pub fn uncarved_spares(&self) -> BTreeMap<MemberKey, (MemberKey, MemberId)> {
        let uncarved = |(member, spare): (&MemberId, &Spare)| match spare.state {
            SpareState::Uncarved { key, .. } => Some((spare.key, (key, *member))),
            SpareState::Ready | SpareState::Resting(_) => None,
        };
        self.spares.iter().filter_map(uncarved).collect()
    }

    /// The spares that have all reads of their files that are counted now, by those files.
    pub fn whole_spares(&self) -> FxHashMap<MemberKey, Vec<MemberId>> {
        let mut whole = FxHashMap::<_, Vec<_>>::default();
        for (member, spare) in &self.spares {
            let is_whole = match spare.state {
                SpareState::Ready => true,
                SpareState::Uncarved { key, .. } => key == spare.key,
                SpareState::Resting(_) => false,
            };
            if is_whole {
                whole.entry(spare.key).or_default().push(*member);
            }
        }
        whole
    }

    /// Keeps a member that was made for a file as that is now.
    pub fn add_spare(&mut self, member: MemberId, key: MemberKey) {
        self.spares.insert(member, Spare { key, state: SpareState::Ready });
    }

    /// Puts a carved copy in the place of a spare.
    pub fn replace_spare(&mut self, original: MemberId, copy: MemberId) {
        let Some(mut spare) = self.spares.remove(&original) else { return };
        if let SpareState::Uncarved { marks, key, .. } = spare.state {
            spare.state =
                if key == spare.key { SpareState::Ready } else { SpareState::Resting(marks) };
        }
        self.spares.insert(copy, spare);
    }

    /// Follows an edit, which may have marked some files anew.
    pub fn follow_marks(&mut self, removed: &[(usize, DataFile)], added: &[DataFile]) {
        if self.spares.is_empty() {
            return;
        }
        let added = FxHashMap::from_iter(added.iter().map(|file| (&file.name, file)));
        let edits = FxHashMap::from_iter(removed.iter().filter_map(|(_, old)| {
            let new = added.get(&old.name).filter(|new| new.hash == old.hash)?;
            Some((MemberKey::of(old)?, (old, *new, MemberKey::of(new)?)))
        }));
        let marks = |file: &DataFile| BTreeSet::from_iter(file.labels.withdrawn.iter().copied());
        for spare in self.spares.values_mut() {
            let Some(&(old, new, key)) = edits.get(&spare.key) else { continue };
            let own = match &spare.state {
                SpareState::Ready => marks(old),
                SpareState::Uncarved { own, .. } | SpareState::Resting(own) => own.clone(),
            };
            let all = &own | &marks(new);
            let state = if all != own {
                let key = MemberKey::with_marks(new, &all).expect("the file has a key");
                SpareState::Uncarved { own, marks: all, key }
            } else if own == marks(new) {
                SpareState::Ready
            } else {
                SpareState::Resting(own)
            };
            *spare = Spare { key, state };
        }
    }
}

impl Store {
    /// The members that it keeps for other references than the current ones serve.
    pub fn spares(&self) -> Members {
        self.references.spares.keys().copied().collect()
    }

    /// Gives some files new members, whose references are recorded. Returns those that are not current then.
    pub(super) fn give_members(&mut self, members: &Members, keys: &[MemberKey]) -> Members {
        let successors = FxHashMap::from_iter(keys.iter().copied().zip(members.iter()));
        for key in keys {
            let spare = Spare { key: *key, state: SpareState::Ready };
            self.references.spares.extend(self.files.current_member(key).map(|old| (old, spare)));
        }
        let replaced = self.references.spares.iter().filter(|(member, spare)| {
            let successor = successors.get(&spare.key);
            successor.is_some_and(|new| self.references.is_replaced(**member, *new))
        });
        let replaced = Members::from_iter(replaced.map(|(member, _)| *member));
        self.references.drop_spares(&replaced);
        self.files.append(members, keys)
    }

    /// Exchanges these spares for their files' current members, and returns those.
    pub(super) fn reinstate(&mut self, spares: &Members) -> Members {
        let mut files = FxHashSet::default();
        let chosen = self.references.ready_spares();
        let chosen = chosen.filter(|(member, key)| spares.contains(*member) && files.insert(*key));
        let (members, keys): (Vec<_>, Vec<_>) = chosen.unzip();
        let members = Members::from_iter(members);
        self.references.drop_spares(&members);
        for key in &keys {
            let spare = Spare { key: *key, state: SpareState::Ready };
            self.references.spares.extend(self.files.current_member(key).map(|old| (old, spare)));
        }
        self.files.append(&members, &keys)
    }

    /// The spares that a job should try in place of the current members that it has found `unfit`, one for each file.
    pub fn spares_to_try(&self, spec: &JobSpec, unfit: &Members, lost: &Members) -> Members {
        let served = self.references.served.get(&Reference::of(spec));
        let mut best = BTreeMap::new();
        for (member, key) in self.references.ready_spares() {
            let is_wanted = self.files.current_member(&key).is_none_or(|own| unfit.contains(own));
            if is_wanted && !unfit.contains(member) && !lost.contains(member) {
                let rank = (served.is_some_and(|served| served.contains(member)), member);
                let chosen = best.entry(key).or_insert(rank);
                *chosen = rank.max(*chosen);
            }
        }
        best.into_values().map(|(_, member)| member).collect()
    }

    /// The spares that its own job would reinstate, by their files.
    pub(super) fn own_spares(&self, lost: &Members) -> FxHashMap<MemberKey, MemberId> {
        let Some(own) = self.references.served.get(&Reference::of(&self.spec)) else {
            return FxHashMap::default();
        };
        let is_better = |(member, key): &(MemberId, MemberKey)| {
            own.contains(*member)
                && !lost.contains(*member)
                && self.files.current_member(key).is_some_and(|current| !own.contains(current))
        };
        let spares = self.references.ready_spares().filter(is_better);
        spares.map(|(member, key)| (key, member)).collect()
    }

    /// The current members whose files a job may have to read again.
    pub fn unserved(&self, spec: &JobSpec) -> Members {
        let References { served, unfit, .. } = &self.references;
        let recorded = served.values().fold(unfit.clone(), |all, members| all.union(members));
        let own = served
            .get(&Reference::of(spec))
            .map_or_else(Members::default, |own| own.difference(unfit));
        let spares = self.references.ready_spares().filter(|(member, _)| own.contains(*member));
        let with_spares = spares.filter_map(|(_, key)| self.files.current_member(&key)).collect();
        self.current().intersection(&recorded).difference(&own).difference(&with_spares)
    }

    /// That of its own job, if a version was made with that one's options. A job that inherits a store has sums of its own.
    pub(super) fn reference_of(&self, version: &Version) -> Option<Reference> {
        let is_own = cohort_of(&self.spec)?.summary_key == version.summary_key;
        is_own.then(|| Reference::of(&self.spec))
    }

    /// Follows a head that a job with this reference has made of these members.
    pub(super) fn note_head(&mut self, reference: Reference, members: &Members) {
        self.references.note_served(reference, members);
        self.references.unfit = self.references.unfit.difference(members);
    }

    /// Lets go of the spares whose files have left the data set.
    pub(super) fn prune_spares(&mut self) {
        if !self.references.spares.is_empty() {
            let lacking = self.files.lacking_keys();
            self.references.spares.retain(|_, spare| {
                self.files.current_member(&spare.key).is_some() || lacking.contains(&spare.key)
            });
        }
    }
}

impl MetaState {
    /// Version 8 recorded no references, but each head proves one.
    pub(crate) fn note_references_of_heads(&mut self) {
        for store in self.stores.values_mut() {
            let Some(head) = store.head.clone() else { continue };
            if let Some(reference) = store.reference_of(&head) {
                store.note_head(reference, &head.members);
            }
        }
    }
}
