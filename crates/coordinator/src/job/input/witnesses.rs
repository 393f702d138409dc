//! Shared files of which machines have copies of their own, and those may differ.
//!
//! Every run in use has a [`Witness`] that is the same as its file's first, by its view or by its hash.
//! Workers hash only once two views have been met, so a true shared file system is read just once.

use super::*;

#[derive(Default)]
pub(super) struct Witnesses {
    /// The first of each file, and its worker.
    first: BTreeMap<u32, (Witness, NodeId)>,
    /// The files that were met in two views.
    copied: BTreeSet<u32>,
}

impl Witnesses {
    /// Whether the runs of this file need a hash. Where one file has copies, others will have too, and
    /// that matters unless one worker maps all of it.
    pub fn wants_hash(&self, file: u32, is_whole: bool) -> bool {
        self.copied.contains(&file) || !(self.copied.is_empty() || is_whole)
    }
}

impl MapStage {
    /// Whether these splits are shown to be of the same bytes as their files' others. If a file's
    /// earlier runs have no hash to compare with, it is begun again. If the hashes differ, the job fails.
    pub(super) fn are_witnessed(
        &mut self,
        cx: &mut Context,
        worker: NodeId,
        splits: &[FlushedSplit],
    ) -> bool {
        let mut unproved = BTreeSet::new();
        for (file, new) in splits.iter().filter_map(|it| Some((it.split.file, it.witness?))) {
            let (first, by) = self.witnesses.first.entry(file).or_insert((new, worker));
            match first.hash.zip(new.hash) {
                Some((one, other)) if one != other => {
                    let [one, other] = [*by, worker].map(|it| &cx.cluster.workers()[it].name);
                    let name = &self.locality.file(file).name;
                    cx.job.fail(format!(
                        "{name} is not the same as {one} and as {other} read it; give every machine \
                         the same file, or if it has changed, submit the job again with --reuse none"
                    ));
                    return false;
                }
                Some(_) => {}
                None if first.view == new.view => first.hash = first.hash.or(new.hash),
                None => _ = unproved.insert(file),
            }
        }
        for &file in &unproved {
            if self.witnesses.copied.is_empty() {
                let name = &self.locality.file(file).name;
                tracing::info!(name, "machines have copies of their own, which will be compared");
            }
            self.witnesses.copied.insert(file);
            if self.witnesses.first[&file].0.hash.is_none() {
                self.witnesses.first.remove(&file);
                self.undo(cx, file);
            }
        }
        unproved.is_empty()
    }
}
