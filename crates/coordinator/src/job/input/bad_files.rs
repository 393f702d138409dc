//! What follows when no copy of a file will do.
//!
//! Most jobs fail at once. One whose runs are kept loses little by reading on, and so finds all of its [`BadFiles`]. A bad file
//! counts as mapped from then on, and takes no further split. If the job is to commit without it, all that it has given is
//! undone first. Nothing of this is replicated: a new leader finds the same files bad.
//!
//! What an unproved copy shows is no verdict on its file. So the commit awaits the proof of one of the bad copies, as it
//! does [a split's](super::unproved_splits). If none will come, the file is read again from the other copies.

use super::locality::Proof;
use super::*;
use crate::job::goal::Goal;

#[derive(Default)]
pub(super) struct Condemned {
    files: BadFiles,
    /// Whether some of their records may be in map outputs, so that the job can only fail.
    is_fatal: bool,
    /// Why a job that was to set them aside cannot.
    obstacle: Option<String>,
    /// The contents that were found bad of each file that is set aside, while none of them is known to be the file's.
    unproved: BTreeMap<u32, Vec<ContentId>>,
}

impl Condemned {
    pub fn is_fatal(&self) -> bool {
        self.is_fatal
    }

    /// The files whose bad copies are all unproved, each with the best that is known of those.
    pub fn open_proofs<'a>(
        &'a self,
        locality: &'a InputLocality,
    ) -> impl Iterator<Item = (u32, Proof)> + 'a {
        let best = self.unproved.iter().filter_map(|(file, contents)| {
            Some((*file, contents.iter().map(|content| locality.proof_of(*file, *content)).min()?))
        });
        best.filter(|(_, proof)| *proof != Proof::Given)
    }
}

impl MapStage {
    /// The files that have been found bad.
    pub fn bad_files(&self) -> &BadFiles {
        &self.condemned.files
    }

    /// Whether every other file has been mapped, so that there are no more.
    pub fn has_found_all_bad_files(&self) -> bool {
        !self.bad_files().is_empty() && self.input.is_verified()
    }

    /// Whether a failure of the input is this file's own. Its worker knows an adopted copy by the path to which its links lead.
    pub(super) fn is_fault_of(&self, file: u32, reason: &str) -> bool {
        let file = self.locality.file(file);
        let paths = file.adopted_copies().map(|(_, copy)| &copy.path);
        paths.chain([&file.name]).any(|name| BadFiles::is_fault_of(name, reason))
    }

    /// No copy of a file will do. A worker may have been `sent` the last of them by another.
    pub(super) fn condemn(
        &mut self,
        cx: &mut Context,
        file: u32,
        sent: Option<ContentId>,
        reason: &str,
    ) {
        let (spec, name) = (cx.job.spec.clone(), &self.locality.file(file).name);
        let (reads_on, may_commit) = match &cx.job.goal {
            Goal::Output(_) => (
                spec.sets_aside_bad_files || spec.cohort != CohortUse::Never,
                spec.sets_aside_bad_files,
            ),
            // The night goes on with another step.
            goal => (goal.night().is_some(), false),
        };
        if !reads_on || !self.is_fault_of(file, reason) {
            return cx.job.fail(reason.to_owned());
        }
        tracing::warn!(reason, "the job reads on without a bad file");
        self.condemned.files.add(name, reason);
        if may_commit && self.condemned.obstacle.is_none() && self.is_indispensable(cx, name) {
            self.condemned.obstacle = Some(BadFiles::is_not_new(name));
        }
        self.condemned.is_fatal = !may_commit || self.condemned.obstacle.is_some();
        match self.condemned.is_fatal {
            true => self
                .abandon_where(cx, |attempt| attempt.split.file == file && attempt.holds_thread()),
            false => {
                let contents = self.locality.bad_contents(file).chain(sent).collect();
                self.condemned.unproved.insert(file, contents);
                self.undo(cx, file);
            }
        }
        self.input.set_aside(file);
        self.order.set_aside(file, true);
        self.locality.excuse_readers_of(file);
        // Its pilots will not come.
        self.strata = Strata::default();
        self.shares.invalidate();
        self.same_reads.begin_afresh();
        if cx.job.base.is_some() && self.is_complete() {
            cx.compare_all_with_base(&self.labellings());
        }
        self.fail_for_bad_files(cx);
        self.propose_plan_if_due(cx);
        cx.reconcile_in(std::time::Duration::ZERO);
    }

    /// Has those files read again whose bad copies will not be proved.
    pub fn review_unproved_verdicts(&mut self, cx: &mut Context) {
        if self.condemned.is_fatal {
            return;
        }
        for (file, contents) in std::mem::take(&mut self.condemned.unproved) {
            let proofs = contents.iter().map(|content| self.locality.proof_of(file, *content));
            let proofs = Vec::from_iter(proofs);
            if proofs.is_empty() || proofs.contains(&Proof::Given) {
                continue;
            }
            match proofs.iter().all(|proof| self.is_in_vain(cx, file, *proof)) {
                true => self.take_back(cx, file, &contents),
                false => _ = self.condemned.unproved.insert(file, contents),
            }
        }
    }

    fn take_back(&mut self, cx: &mut Context, file: u32, bad_contents: &[ContentId]) {
        let name = &self.locality.file(file).name;
        tracing::info!(name, "reading a file again whose bad copy cannot be proved");
        self.condemned.files.0.remove(name);
        self.locality.distrust_only(file, bad_contents);
        self.input.take_back(file);
        self.order.set_aside(file, false);
        self.comparison.begin_afresh();
        self.same_reads.begin_afresh();
        self.shares.invalidate();
        cx.reconcile_in(std::time::Duration::ZERO);
    }

    /// Refuses the commit if a bad file that was given by its path may replace one that the user's last output has counted.
    pub fn check_bad_paths(&self, job: &JobCore, cluster: &Cluster) -> Result<(), String> {
        let is_bad_path =
            |input: &&Input| matches!(input, Input::File(file) if self.bad_files().has(&file.name));
        let Some(Input::File(file)) = job.spec.inputs.iter().find(is_bad_path) else {
            return Ok(());
        };
        let keys = self.file_keys(cluster, &job.spec);
        match cluster.meta().has_sample_lost_a_path(&job.spec, &keys, &self.labellings()) {
            true => Err(self.bad_files().refusal_since(&BadFiles::may_be_a_successor(&file.name))),
            false => Ok(()),
        }
    }

    fn is_indispensable(&self, cx: &Context, name: &str) -> bool {
        let (meta, spec) = (cx.cluster.meta(), &cx.job.spec);
        let keys = || self.file_keys(cx.cluster, spec);
        meta.first_indispensable(cx.job.id, spec, |other| other == name, keys).is_some()
    }

    /// Fails the job if it has bad files that it cannot do without, once it has found them all.
    pub fn fail_for_bad_files(&mut self, cx: &mut Context) {
        let Condemned { files, is_fatal, obstacle, .. } = &self.condemned;
        if !files.are_too_many() && !self.has_found_all_bad_files() {
            return;
        }
        let is_nothing_left = !is_fatal && self.input.has_set_all_aside();
        match obstacle.as_deref().or(is_nothing_left.then_some(BadFiles::NOTHING_LEFT)) {
            Some(obstacle) => cx.job.fail(files.refusal_since(obstacle)),
            None if *is_fatal || files.are_too_many() => cx.job.fail(files.refusal()),
            None => {}
        }
    }
}
