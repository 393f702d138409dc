//! The work on stores that nobody waits for, in the order of the coordinator's `job/cohort/upkeep.rs`.

use crate::cluster::Cluster;
use crate::disks::{Bytes, Member, Pileups};
use crate::jobs::{Work, Worker, version};
use sluice_catalog::Change;
use sluice_catalog::blobs::{BlobChange, Fate, Maker};
use sluice_catalog::cohort::{
    Batch, BatchId, Index, IndexChore, Layer, MemberKey, Source, Store, StoreChange, StoreId,
    chore_among,
};
use sluice_model::{Place, Refused};
use sluice_protocol::{BasePart, IndexOrder, JobId, MemberId, Members};
use std::sync::Arc;

enum Chore {
    Carve(MemberKey, MemberId),
    MoveHead,
    Merge(Vec<BatchId>, Members),
    /// Rewrite what is left of a batch, with these members.
    RewriteRest(Arc<Batch>, Members),
    Strike(Members),
    Abandon(Members),
    Index(IndexChore),
    DropSums(JobId),
    RemakeSums(JobId),
}

impl Cluster {
    /// The members of the batches that lack a blob.
    pub fn lost_members(&self, store: &Store) -> Members {
        let lost = store.batches().iter().filter(|batch| !self.has_all(&batch.blobs));
        lost.flat_map(|batch| batch.members.iter()).collect()
    }

    /// Begins or ends a store's next chore, and says whether it had any.
    pub fn tend_store(&mut self, store: StoreId) -> bool {
        if self.work.contains_key(&Worker::Upkeep(store)) {
            self.end_work(Worker::Upkeep(store));
            return true;
        }
        let Some(chore) = self.next_chore(&self.meta.stores[&store]) else { return false };
        self.begin_chore(store, chore).expect("a chore fits the catalog from which it was chosen");
        true
    }

    fn next_chore(&self, store: &Store) -> Option<Chore> {
        let lost = self.lost_members(store);
        let batches = store.batches().iter().map(|batch| &**batch);
        let readable = Vec::from_iter(batches.filter(|batch| !batch.members.intersects(&lost)));
        if let Some((key, member)) = store.to_carve().find(|(_, member)| !lost.contains(*member)) {
            return Some(Chore::Carve(key, member));
        }
        if store.head_is_stale() {
            return Some(Chore::MoveHead);
        }
        let unneeded = store.unneeded();
        let merge_of = |batches: &[&Batch]| {
            let members = Members::from_iter(batches.iter().flat_map(|batch| batch.members.iter()));
            Chore::Merge(
                batches.iter().map(|batch| batch.id()).collect(),
                members.difference(&unneeded),
            )
        };
        let is_void = |batch: &&Batch| batch.members.difference(&unneeded).is_empty();
        let void = store.batches_of(&unneeded).map(|batch| &**batch).find(is_void);
        let has_too_many = |batch: &&Batch| {
            batch.members.intersects(&unneeded) || store.has_erased_records(&batch.blobs)
        };
        if let Some(batch) = void.or_else(|| readable.iter().copied().find(has_too_many)) {
            let members = batch.members.difference(&unneeded.difference(&store.in_backups()));
            let erases = members != batch.members || store.has_erased_records(&batch.blobs);
            return Some(match erases && self.has_all(&batch.blobs) {
                true => Chore::Merge(vec![batch.id()], members),
                false => merge_of(&[batch]),
            });
        }
        if readable.len() > 2 {
            return Some(merge_of(&readable[readable.len() - 2..]));
        }
        let of_lost = store.batches_of(&lost).find_map(|batch| self.chore_of_lost(store, batch));
        let chore = of_lost.or_else(|| self.chore_of_index(store).map(Chore::Index));
        chore.or_else(|| self.chore_of_old_sums(store))
    }

    /// Two of three old versions do without their sums, and somebody asks for one of those two.
    fn chore_of_old_sums(&self, store: &Store) -> Option<Chore> {
        let lost = self.lost_members(store);
        store.versions().iter().find_map(|(&job, version)| {
            let may_drop = store.can_remake(job)
                && store.head().is_none_or(|head| !head.is(version))
                && !lost.intersects(&version.members)
                && self.has_all(&version.summaries[..1]);
            match (job.0 % 3, version.has_sums()) {
                _ if !may_drop || self.remade.contains(&job) => None,
                (1 | 2, true) => Some(Chore::DropSums(job)),
                (2, false) => Some(Chore::RemakeSums(job)),
                _ => None,
            }
        })
    }

    fn chore_of_index(&self, store: &Store) -> Option<IndexChore> {
        if let Some(lost) = store.index().iter().find(|layer| !self.has_all(&layer.blobs)) {
            return Some(IndexChore::Drop(vec![lost.id()]));
        }
        let members = &store.head()?.members;
        let is_readable = !self.lost_members(store).intersects(members) && !store.has_to_erase();
        chore_among(store.index(), members, store.index_floor()?).filter(|_| is_readable)
    }

    fn chore_of_lost(&self, store: &Store, batch: &Arc<Batch>) -> Option<Chore> {
        let left =
            Vec::from_iter(batch.blobs.iter().copied().filter(|part| self.has_all(&[*part])));
        let leaving = batch.members.intersection(&store.unneeded());
        let to_carve =
            batch.members.intersection(&store.to_carve().map(|(_, member)| member).collect());
        if !to_carve.is_empty() {
            return Some(Chore::Abandon(to_carve));
        } else if left.is_empty() {
            return (!leaving.is_empty()).then_some(Chore::Strike(leaving));
        }
        let first = leaving.difference(&store.in_backups());
        let has_erased = left.iter().any(|part| store.has_erased_records(&[*part]));
        let leaving = if first.is_empty() && !has_erased { leaving } else { first };
        (has_erased || !leaving.is_empty())
            .then(|| Chore::RewriteRest(batch.clone(), batch.members.difference(&leaving)))
    }

    /// Returns the new blobs, and those with the lost ones in their places.
    fn rewrite_rest(
        &mut self,
        id: StoreId,
        batch: &Batch,
        members: &Members,
    ) -> (Vec<BasePart>, Vec<BasePart>) {
        let left = batch.blobs.iter().find_map(|part| self.open(part.hash).ok());
        let Some(Bytes::Pileups(Pileups { mut by_member, .. })) = left.cloned() else {
            panic!("a range is left")
        };
        by_member.retain(|member, _| members.contains(*member));
        let store = &self.meta.stores[&id];
        let pileups = Bytes::Pileups(Pileups { by_member, label: Some(store.label(members)) });
        let mut blobs = self.store_step(id, members.clone(), store.lanes_of(members), pileups);
        for (new, old) in blobs.iter_mut().zip(&batch.blobs) {
            if !self.has_all(&[*old]) {
                self.disks.remove(&std::mem::replace(new, *old).hash);
            }
        }
        (blobs.iter().copied().filter(|part| self.has_all(&[*part])).collect(), blobs)
    }

    fn begin_chore(&mut self, id: StoreId, chore: Chore) -> Result<(), Refused> {
        let store = &self.meta.stores[&id];
        let (parts, change) = match chore {
            Chore::Strike(members) => {
                self.marks.push("members are struck from a lost batch");
                return self.commit(StoreChange::Strike(members).of(id));
            }
            Chore::Abandon(members) => return self.commit(StoreChange::Abandon(members).of(id)),
            Chore::DropSums(job) => {
                self.marks.push("a version does without its sums");
                let stack = store.stack(&store.versions()[&job]);
                self.dropped_sums.extend(stack.iter().flat_map(Layer::blobs).map(|part| part.blob));
                let (blobs, under) = Default::default();
                return self.commit(StoreChange::Sums { job, blobs, under }.of(id));
            }
            Chore::RemakeSums(job) => {
                self.marks.push("a version has its sums again");
                self.remade.insert(job);
                let version = store.versions()[&job].clone();
                let sums = self.open(version.summaries[0].hash)?.clone();
                let lanes = store.lanes_of(&version.members);
                let parts = self.store_step(id, version.members.clone(), lanes, sums);
                let under = self.sums_to_keep(id, &version.members);
                (parts.clone(), StoreChange::Sums { job, blobs: parts[1..].to_vec(), under })
            }
            Chore::Index(IndexChore::Drop(dropped)) => {
                return self.commit(StoreChange::Index { dropped, added: None }.of(id));
            }
            Chore::Index(IndexChore::Make(IndexOrder { covers, floor, .. }, dropped)) => {
                self.marks.push("some members are indexed");
                let members = self.pileups(id, &covers)?.into_values();
                let reads = Bytes::Index(members.flat_map(Member::into_lanes).collect());
                let blobs = self.store_step(id, covers.clone(), store.lanes_of(&covers), reads);
                let added = Index { members: covers.clone(), covers, floor, blobs: blobs.clone() };
                (blobs, StoreChange::Index { dropped, added: Some(added.into()) })
            }
            Chore::RewriteRest(batch, members) => {
                self.marks.push("the rest of a batch is rewritten");
                let (parts, blobs) = self.rewrite_rest(id, &batch, &members);
                (parts, StoreChange::Merge { replaced: vec![batch.id()], members, blobs })
            }
            Chore::MoveHead
                if store.current().is_empty()
                    || self.lost_members(store).intersects(store.current()) =>
            {
                return self.commit(StoreChange::DropHead.of(id));
            }
            Chore::MoveHead => {
                let members = store.current().clone();
                let reads = self
                    .pileups(id, &members)?
                    .into_values()
                    .flat_map(Member::into_lanes)
                    .collect();
                let parts = self.store_step(
                    id,
                    members.clone(),
                    store.lanes_of(&members),
                    Bytes::Sums(reads),
                );
                let under = self.sums_to_keep(id, &members);
                (parts.clone(), StoreChange::Head(version(None, members, &parts, under)))
            }
            Chore::Merge(replaced, members) if members.is_empty() => {
                return self
                    .commit(StoreChange::Merge { replaced, members, blobs: Vec::new() }.of(id));
            }
            Chore::Merge(replaced, members) => {
                self.marks.push(if replaced.len() > 1 {
                    "batches are merged"
                } else {
                    "a batch is rewritten"
                });
                let label = store.label(&members);
                let by_member = self.pileups(id, &members)?;
                let pileups = Bytes::Pileups(Pileups { by_member, label: Some(label) });
                let parts = self.store_step(id, members.clone(), store.lanes_of(&members), pileups);
                (parts.clone(), StoreChange::Merge { replaced, members, blobs: parts })
            }
            Chore::Carve(key, original) => {
                self.marks.push("a member is carved");
                let first = store.next_member();
                let label = store.label_to_carve(first, &[key]);
                // What only an earlier night needs is carved by that night's rules.
                let night = self.meta.awaited_carvings(&store.dataset).remove(&key);
                let rules = match night {
                    Some(night) => self.meta.jobs[&night].spec.program.labels.clone(),
                    None => self.meta.label_rules(&store.spec.program, [&store.dataset]),
                };
                let originals = self.pileups(id, &Members::from_iter([original]))?.into_values();
                let by_member =
                    (first..).zip(originals.map(|member| member.under(&rules))).collect();
                let parts = self.store_new_members(
                    id,
                    &[key],
                    Source::Members(&Members::from_iter([original]), None),
                    Pileups { by_member, label: Some(label) },
                );
                (parts.clone(), StoreChange::Carve { first, files: vec![key], blobs: parts })
            }
        };
        self.work.insert(Worker::Upkeep(id), Work { parts, commit: change.of(id) });
        Ok(())
    }

    /// Takes in the batches of a lost history that have members which cannot be read.
    pub fn find_batches(&mut self) {
        while let Some(changes) = self.meta.stores.values().find_map(|store| self.best_find(store))
        {
            self.marks.push("a batch of a lost history is taken in");
            let [labelling, finding] = changes;
            self.meta.apply(&labelling);
            self.commit(finding).expect("it was checked");
        }
    }

    fn best_find(&self, store: &Store) -> Option<[Change; 2]> {
        let lost = Some(self.lost_members(store)).filter(|lost| !lost.is_empty())?;
        let unused = self.disks.values().filter(|stored| stored.place != Place::InUse);
        let unknown =
            Vec::from_iter(unused.filter(|stored| self.fate_of(stored) == Fate::SetAside));
        let finds = unknown.chunk_by(|one, next| one.label == next.label).filter_map(|batch| {
            let Bytes::Pileups(pileups @ Pileups { label: Some(label), .. }) = &batch[0].bytes
            else {
                return None;
            };
            let members = pileups.members();
            let blobs = Vec::from_iter(batch.iter().map(|stored| stored.part));
            let ids = blobs[0].blob.0..blobs[0].blob.0 + blobs.len() as u64;
            let maker = Maker::Step { store: store.id, members: Members::default(), night: None };
            let labelling =
                Change::Blobs(BlobChange::Begin { ids, label: batch[0].label.clone(), maker });
            let (finding, gain) = store.finding((members, label.clone()), blobs, &lost, &lost);
            let finding = finding.of(store.id);
            let fits = label.store == store.id.0 && gain > 0 && self.meta.check(&finding).is_ok();
            fits.then_some(((gain, batch[0].place == Place::SetAside), [labelling, finding]))
        });
        finds.max_by_key(|(gain, _)| *gain).map(|(_, changes)| changes)
    }
}
