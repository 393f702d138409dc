//! The files of shared storage that are [mapped ahead](crate::cluster::mapping_ahead) of their adoption.
//!
//! Such a file is listed as an unproved copy on each of a few workers, and only one of them will hash it. That one maps all
//! of it, so that the storage is read once. The reader changes only while nothing of the file is claimed, and a report of
//! any other's content is refused.

use super::*;
use sluice_plan::Mapper;

impl MapStage {
    pub fn keep_to_sole_readers(&mut self) {
        self.locality.keep_to_sole_readers();
    }

    /// Plans anew who reads each file.
    pub(super) fn choose_sole_readers(&mut self, cx: &mut Context, mappers: &[Mapper]) {
        if !cx.job.goal.is_ahead() {
            return;
        }
        let mut changes = policy::sole_readers::changes(&self.view(cx.job, cx.cluster), mappers);
        changes.retain(|(file, _)| !self.kept.awaits(*file));
        for (file, worker) in changes {
            if !self.input.is_untouched(file) {
                let name = &self.locality.file(file).name;
                let worker = &cx.cluster.workers()[worker].name;
                tracing::info!(name, worker, "mapping a file again on another reader");
                let slow = self.locality.copies(file).filter(|(_, is_chosen)| *is_chosen);
                slow.for_each(|(slow, _)| cx.cluster.note_straggler(slow));
                self.undo(cx, file);
            }
            self.follow_reader(cx, file, self.locality.content_on(file, worker));
        }
        self.put_back_released(cx.cluster);
    }

    /// Reads a file from this content from now on, if that is another reader's and nothing of the file is claimed.
    pub(super) fn follow_reader(
        &mut self,
        cx: &mut Context,
        file: u32,
        content: Option<ContentId>,
    ) {
        let content = content.filter(|content| !self.locality.reads(file, *content));
        let identity = content.and_then(|content| self.locality.resolve(file, content));
        if let Some(identity) = identity.filter(|_| self.input.is_untouched(file)) {
            let holders = self.holders_of_file(cx.cluster, file);
            self.input.forget_starts(file);
            self.locality.choose(file, identity);
            self.checks.relist();
            self.put_back(cx.cluster, file, &holders);
        }
    }

    /// The reader of each file, by their names.
    pub fn sole_readers(&self) -> BTreeMap<String, String> {
        let chosen = |file| {
            Some((self.locality.file(file).name.clone(), self.locality.chosen_copy(file)?.clone()))
        };
        (0..self.input.file_count() as u32).filter_map(chosen).collect()
    }
}
