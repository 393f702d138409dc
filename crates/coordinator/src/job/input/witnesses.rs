//! Shared files of which machines have copies of their own, and those may differ.
//!
//! Every run in use has a [`Witness`] that is the same as its file's first, by its view or by its hash.
//! Workers hash only once two views have been met, so a true shared file system is read just once.
//! That all files are of one version is for a [referee](super::referee) to show.

use super::*;

#[derive(Default)]
pub(super) struct Witnesses {
    /// The first of each file, and its worker.
    pub first: BTreeMap<u32, (Witness, NodeId)>,
    /// The files that were met in two views.
    pub copied: BTreeSet<u32>,
    /// Whether a run was read from another file than the client listed.
    pub has_unlisted: bool,
    /// The files whose first has agreed with a witness of the very file that the client listed.
    pub as_listed: BTreeSet<u32>,
}

impl Witnesses {
    /// Whether the runs of this file need a hash. Where one file has copies, others will have too. That
    /// matters unless one worker maps all of it, and no referee is needed.
    pub fn wants_hash(&self, file: u32, is_whole: bool) -> bool {
        self.copied.contains(&file) || !self.copied.is_empty() && (self.has_unlisted || !is_whole)
    }
}

impl MapStage {
    /// Whether these splits are shown to be of the same bytes as their files' others.
    pub(super) fn are_witnessed(
        &mut self,
        cx: &mut Context,
        worker: NodeId,
        splits: &[FlushedSplit],
    ) -> bool {
        let mut unproved = BTreeSet::new();
        for (file, new) in splits.iter().filter_map(|it| Some((it.split.file, it.witness?))) {
            if !self.agrees_with_first(cx, file, new, worker) {
                unproved.insert(file);
            }
            self.note_origin(cx, file, new, worker);
        }
        unproved.iter().for_each(|file| self.compare_by_hash(cx, *file));
        unproved.is_empty()
    }

    /// Whether a witness is shown to be of the same bytes as its file's first. If their hashes differ,
    /// the job fails.
    pub(super) fn agrees_with_first(
        &mut self,
        cx: &mut Context,
        file: u32,
        new: Witness,
        worker: NodeId,
    ) -> bool {
        let (first, by) = self.witnesses.first.entry(file).or_insert((new, worker));
        let agrees = match first.hash.zip(new.hash) {
            Some((one, other)) if one != other => {
                let [one, other] = [*by, worker].map(|it| &cx.cluster.workers()[it].name);
                let name = &self.locality.file(file).name;
                cx.job.fail(format!(
                    "{name} is not the same as {one} and as {other} read it; give every machine \
                     the same file, or if it has changed, submit the job again with --reuse none"
                ));
                false
            }
            Some(_) => true,
            None if first.view == new.view => {
                first.hash = first.hash.or(new.hash);
                true
            }
            None => false,
        };
        if agrees && self.is_as_listed(file, new) {
            self.witnesses.as_listed.insert(file);
        }
        agrees
    }

    /// Has this file hashed from now on. If its runs have no hash to compare with, it is begun again.
    pub(super) fn compare_by_hash(&mut self, cx: &mut Context, file: u32) {
        if self.witnesses.copied.is_empty() {
            let name = &self.locality.file(file).name;
            tracing::info!(name, "machines have copies of their own, which will be compared");
        }
        self.witnesses.copied.insert(file);
        if self.witnesses.first[&file].0.hash.is_none() {
            self.witnesses.first.remove(&file);
            self.witnesses.as_listed.remove(&file);
            self.referees.begin_again();
            self.undo(cx, file);
        }
    }
}
