//! What becomes of a *stray*: a [stand-in](super::stand_ins) that some worker has, and the catalog does not.
//!
//! | if | the stray is |
//! |---|---|
//! | the catalog has its file, and no stand-in of it that can be read | taken back |
//! | a user has removed its file, and no data set of a lost history claims it | deleted |
//! | a lost history may have its file | set aside |
//!
//! No id tells a stray's length, and those of version 6 do not tell its content. So its holders are asked.

use super::Cluster;
use super::examinations::Examined;
use super::stand_ins::{MAX_ADDED, may_have_adopted_files};
use rustc_hash::{FxHashMap, FxHashSet};
use sluice_catalog::{Change, Entry, Origin, StandIn};
use sluice_protocol::{BasePart, BlobId, ContentHash, DataFile, Finding, Question, Time};
use sluice_slots::NodeId;
use std::collections::{BTreeMap, BTreeSet};

/// To compare the hashes of so many files costs about as much as a step of a review.
const HASHES_PER_STEP: u32 = 16;

#[derive(Default)]
pub(super) struct Strays {
    /// What their holders have said of them.
    told: FxHashMap<BlobId, BasePart>,
    /// The holders that have been asked about each, with the time at which they had joined.
    asked: FxHashSet<(BlobId, NodeId, Option<Time>)>,
    examinations: Vec<u64>,
}

#[derive(Default)]
pub(super) struct Verdicts {
    pub steps: u32,
    /// Those to take back, and the catalog's stand-ins whose places they take.
    pub found: Vec<StandIn>,
    pub replaced: Vec<BlobId>,
    /// Those that a trash could give back, if their files lost all copies.
    pub in_trash: FxHashMap<ContentHash, BlobId>,
    pub removed: BTreeSet<BlobId>,
}

impl Cluster {
    fn strays(&self) -> impl Iterator<Item = BlobId> {
        self.known_stand_ins().filter(|blob| self.replicas.owned_item(*blob).is_none())
    }

    fn id_by_content(&self, blob: BlobId) -> Option<BlobId> {
        let told = || self.stand_ins.strays.told.get(&blob).map(|part| StandIn::id_of(part.hash));
        self.meta.stand_in_blobs.id_by_content(blob).or_else(told)
    }

    fn adopted_files(&self) -> impl Iterator<Item = &DataFile> {
        let entries = self.meta.datasets.values().filter(|entry| may_have_adopted_files(entry));
        entries.flat_map(Entry::kept_files).filter(|file| file.adopted_copies().next().is_some())
    }

    pub(super) fn ask_about_strays(&mut self) {
        let mut strays = std::mem::take(&mut self.stand_ins.strays);
        let all = BTreeSet::from_iter(self.strays());
        for number in std::mem::take(&mut strays.examinations) {
            match self.take_examined(number) {
                None | Some(Examined::Stuck) => strays.examinations.push(number),
                Some(Examined::Interrupted) => {}
                Some(Examined::Done(findings)) => {
                    for finding in findings {
                        let Finding::Content(part) = finding else { continue };
                        strays.told.insert(part.blob, part);
                    }
                }
            }
        }
        strays.told.retain(|blob, _| all.contains(blob));
        strays
            .asked
            .retain(|(blob, id, since)| all.contains(blob) && self.workers[*id].since == *since);
        let mut orders = BTreeMap::<NodeId, Vec<_>>::new();
        for blob in all.into_iter().filter(|blob| !strays.told.contains_key(blob)) {
            for &holder in self.replicas.holders(blob) {
                if self.workers[holder].up
                    && strays.asked.insert((blob, holder, self.workers[holder].since))
                {
                    orders.entry(holder).or_default().push(Question::Content(blob));
                }
            }
        }
        for (worker, questions) in orders {
            strays.examinations.push(self.examine(worker, None, questions));
        }
        self.stand_ins.strays = strays;
    }

    pub(super) fn judge_strays(&self) -> Verdicts {
        let (mut verdicts, mut by_content) =
            (Verdicts::default(), FxHashMap::<_, Vec<_>>::default());
        for blob in self.strays() {
            verdicts.steps += 1;
            if let Some(content) = self.id_by_content(blob) {
                by_content.entry(content).or_default().push(blob);
            }
        }
        if by_content.is_empty() {
            return verdicts;
        }
        let mut seen = 0;
        for file in self.adopted_files().inspect(|_| seen += 1) {
            if let Some(hash) = file.hash.filter(|_| !file.proved_copies().is_empty())
                && let Some(strays) = by_content.remove(&StandIn::id_of(hash))
            {
                self.judge_strays_of(file, hash, &strays, &mut verdicts);
            }
        }
        // To upload a file in place of the adopted one is no removal, and a backup may still rely on its stand-ins.
        let uploads = self.meta.datasets.values().filter(|entry| {
            matches!(entry.origin, Origin::Client { .. }) && entry.totals().blocks > 0
        });
        if !by_content.is_empty() {
            for file in uploads.flat_map(|entry| &entry.dataset.files).inspect(|_| seen += 1) {
                file.hash.inspect(|hash| _ = by_content.remove(&StandIn::id_of(*hash)));
            }
        }
        verdicts.steps += seen / HASHES_PER_STEP;
        for (content, orphans) in by_content {
            verdicts
                .removed
                .extend(orphans.into_iter().filter(|blob| self.is_of_removed_file(*blob, content)));
        }
        verdicts
    }

    fn judge_strays_of(
        &self,
        file: &DataFile,
        hash: ContentHash,
        strays: &[BlobId],
        verdicts: &mut Verdicts,
    ) {
        let is_up = |worker: NodeId| self.workers[worker].up;
        let is_held = |blob: &BlobId| self.replicas.holders(*blob).iter().copied().any(is_up);
        let is_in_trash = |blob: &BlobId| self.trashes_with(*blob).any(is_up);
        let held = strays.iter().copied().find(is_held);
        let in_trash = strays.iter().copied().find(is_in_trash);
        let present = self.meta.stand_ins.with_hash(hash).iter().map(|own| own.blob);
        if present.len() == 0 {
            let is_news = |blob: &BlobId| {
                self.replicas.all_with(*blob).next().is_some()
                    || !self.meta.stand_in_blobs.has_had(*blob)
            };
            let found = held.or_else(|| strays.iter().copied().find(is_news));
            verdicts.found.extend(found.and_then(|blob| StandIn::new(blob, file)));
            verdicts.in_trash.extend(in_trash.map(|blob| (hash, blob)));
        } else if let Some(blob) = held.or(in_trash)
            && !present.clone().any(|own| {
                is_held(&own) || is_in_trash(&own) || self.sources_of(own).next().is_some()
            })
        {
            verdicts.found.extend(StandIn::new(blob, file));
            verdicts.replaced.extend(present);
        }
    }

    /// Whether a stand-in has no file because a user removed that. Ids by content recur, so a history that was lost
    /// may have had the same in another file, and these may be its last copies.
    fn is_of_removed_file(&self, blob: BlobId, content: BlobId) -> bool {
        let (blobs, mut holders) = (&self.meta.stand_in_blobs, self.replicas.all_with(blob));
        match blobs.given_up_in(content) {
            _ if blobs.is_claimed(content) => false,
            Some(epoch) => epoch == self.meta.id_offset || !holders.any(|id| self.has_strayed(id)),
            // What lies only in the trash was needless in that history too.
            None => blobs.has_had(blob) && holders.next().is_none(),
        }
    }

    /// Has the workers remember which data sets rely on a stand-in, if an older catalog might delete it for another's sake.
    pub(super) fn note_users_of_stand_ins(&mut self, users: BTreeMap<String, Vec<BlobId>>) {
        for (dataset, mut blobs) in users {
            blobs.truncate(MAX_ADDED);
            self.propose(Change::StandInsServe { dataset, blobs }, None);
        }
    }

    /// Stops sparing the stand-ins of these contents for lost histories.
    pub fn end_claims(&mut self, mut contents: BTreeSet<BlobId>) {
        contents.retain(|content| self.meta.stand_in_blobs.is_claimed(*content));
        if !contents.is_empty() {
            self.propose(Change::EndClaims(contents), None);
        }
    }

    /// Leaves out the stand-ins that may be of files that the catalog has, since a review may yet take them back.
    pub(super) fn without_stand_ins_of_files(
        &self,
        mut blobs: BTreeSet<BlobId>,
    ) -> BTreeSet<BlobId> {
        if !blobs.last().is_some_and(|blob| StandIn::has_id(*blob)) {
            return blobs;
        }
        // A file that has no copy and no hash may have been hashed in a lost history.
        let (mut contents, mut unhashed_lengths, mut is_any_lost) =
            (FxHashSet::default(), FxHashSet::default(), false);
        for file in self.adopted_files() {
            let is_lost = || self.adopters(file, Cluster::counts_copy).next().is_none();
            if let Some(hash) = file.hash {
                contents.insert(StandIn::id_of(hash));
                is_any_lost = is_any_lost || is_lost();
            } else if file.awaits_hash() && is_lost() {
                unhashed_lengths.insert(file.bytes);
            }
        }
        blobs.retain(|blob| {
            let told = self.stand_ins.strays.told.get(blob);
            let may_be_of_file = self
                .id_by_content(*blob)
                .map_or(is_any_lost, |content| contents.contains(&content))
                || told.map_or(!unhashed_lengths.is_empty(), |part| {
                    unhashed_lengths.contains(&part.bytes)
                });
            !(StandIn::has_id(*blob) && may_be_of_file)
        });
        blobs
    }
}
