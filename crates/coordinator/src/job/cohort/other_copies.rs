//! Whether a job without a store would count a file's old content, because only a copy that it does not read has the new.
//!
//! The holders look at their [stamps](crate::data::StampChecks) beside the maps, and are then [asked](super::inquiry) about the
//! suspects by name. The job commits only once they have answered. It goes round a copy that cannot be looked at, or that
//! has only [the file's beginning](super::beginnings), and warns of that.

use super::beginnings::{BeginningCheck, Checked};
use super::inquiry::{Inquiry, Look};
use super::rewritten::{folders, refusal};
use crate::cluster::Cluster;
use crate::data::StampChecks;
use crate::job::context::Context;
use sluice_catalog::dataset_names;
use sluice_protocol::{AdoptedCopy, BadFiles, DataFile, JobId, Question, Refusal, Verdict};
use sluice_slots::NodeId;
use std::collections::BTreeSet;

#[derive(Default)]
pub(in crate::job) struct OtherCopies {
    /// One for each data set in which some file has several copies.
    stamps: Vec<StampChecks>,
    by_name: Option<ByName>,
    has_all_answers: bool,
}

struct ByName {
    /// The names that it was begun for, unless it is about all files.
    suspects: Option<BTreeSet<String>>,
    files: Vec<DataFile>,
    /// It has a look at each proved copy of those, in their order.
    inquiry: Inquiry,
    /// The looks whose copies are only beginnings, and the one that is being checked for that.
    beginnings: BTreeSet<usize>,
    checking: Option<(usize, BeginningCheck)>,
}

fn has_several_copies(file: &DataFile) -> bool {
    !file.on_shared_storage && file.proved_copies().len() > 1
}

/// The worker that has given this verdict on a copy, if one has.
fn who_says(look: &Look, sought: Verdict) -> Option<NodeId> {
    look.answer.as_ref().filter(|(verdict, _)| *verdict == sought).map(|(_, worker)| *worker)
}

impl OtherCopies {
    pub fn new(cluster: &Cluster, job: JobId) -> OtherCopies {
        let meta = cluster.meta();
        let entries = dataset_names(&meta.jobs[&job].spec.inputs).flat_map(|name| meta.entry(name));
        let stamps = entries
            .filter(|entry| entry.files_for(Some(job)).into_iter().any(has_several_copies))
            .map(|entry| StampChecks::of_own_copies(entry, folders(meta, job)));
        OtherCopies { stamps: stamps.collect(), ..OtherCopies::default() }
    }

    /// Whether none was awaited when it last advanced.
    pub fn has_all_answers(&self) -> bool {
        self.stamps.is_empty() || self.has_all_answers
    }

    /// A worker that has yet to answer.
    pub fn awaited(&self) -> Option<NodeId> {
        let by_name = || self.by_name.as_ref()?.awaited();
        self.stamps.iter().find_map(StampChecks::awaited).or_else(by_name)
    }

    /// Takes the answers in, and asks the holders that have come. Fails if a file's copies differ.
    pub fn advance(&mut self, cx: &mut Context) -> Result<(), Refusal> {
        let are_done = self.stamps.iter_mut().map(|checks| checks.advance(cx.cluster));
        self.has_all_answers = are_done.filter(|is_done| !is_done).count() == 0;
        if !self.has_all_answers || self.stamps.is_empty() {
            return Ok(());
        }
        let names = self.stamps.iter().flat_map(|checks| checks.suspects().keys().cloned());
        let suspects = self.stamps.iter().all(StampChecks::is_conclusive).then(|| names.collect());
        self.by_name.take_if(|by_name| by_name.suspects != suspects);
        let new = || ByName::new(cx.cluster, cx.job.id, suspects);
        let by_name = self.by_name.get_or_insert_with(new);
        by_name.advance(cx)?;
        self.has_all_answers = by_name.awaited().is_none();
        Ok(())
    }

    /// Refuses a commit that counts a rewritten file. Otherwise returns a warning of the copies that it has gone round.
    pub fn judge(
        &self,
        cluster: &Cluster,
        job: JobId,
        set_aside: &BadFiles,
    ) -> Result<Option<String>, Refusal> {
        let Some(by_name) = &self.by_name else { return Ok(None) };
        let (mut first, mut count) = (None, 0);
        for (at, look) in by_name.inquiry.looks.iter().enumerate() {
            let file = &by_name.files[look.file];
            let Some((verdict, worker)) = &look.answer else { continue };
            let holder = &cluster.workers()[*worker].name;
            let doubt = match verdict.error() {
                _ if set_aside.has(&file.name) => continue,
                _ if by_name.beginnings.contains(&at) => format!("{holder} has only its beginning"),
                Some(error) => {
                    format!("{holder} could not tell whether its copy has changed ({error})")
                }
                None if *verdict == Verdict::Rewritten => {
                    return Err(refusal(cluster, job, *worker, file));
                }
                None => continue,
            };
            first.get_or_insert_with(|| {
                format!("{} counts as it was adopted, but {doubt}", file.name)
            });
            count += 1;
        }
        Ok(first.map(|first| match count {
            1 => first,
            _ => format!("{first}; {count} copies were left out so"),
        }))
    }
}

impl ByName {
    fn new(cluster: &Cluster, job: JobId, suspects: Option<BTreeSet<String>>) -> ByName {
        let meta = cluster.meta();
        let input = match &suspects {
            Some(names) if names.is_empty() => Vec::new(),
            _ => meta.input_of(job, &meta.jobs[&job].spec).unwrap_or_default(),
        };
        let is_suspect = |file: &&DataFile| {
            has_several_copies(file) && suspects.as_ref().is_none_or(|it| it.contains(&file.name))
        };
        let files = Vec::from_iter(input.into_iter().filter(is_suspect).cloned());
        let looks = files.iter().enumerate().flat_map(|(place, file)| {
            file.proved_copies().iter().map(move |(holder, listed)| {
                Look::new(place, holder, false, Question::Rewritten(AdoptedCopy::of(file, listed)))
            })
        });
        let inquiry = Inquiry::new(looks.collect(), folders(meta, job), cluster.now());
        ByName { suspects, files, inquiry, beginnings: BTreeSet::new(), checking: None }
    }

    fn awaited(&self) -> Option<NodeId> {
        self.inquiry.awaited().or_else(|| self.checking.as_ref()?.1.awaited())
    }

    fn advance(&mut self, cx: &mut Context) -> Result<(), Refusal> {
        self.inquiry.advance(cx.cluster, |_, verdict| verdict);
        self.inquiry.review_parked(cx.cluster, |_| false);
        if let Some((at, check)) = &mut self.checking {
            let look = &self.inquiry.looks[*at];
            match (check.advance(cx), who_says(look, Verdict::Rewritten)) {
                (None, _) => return Ok(()),
                (Some(Checked::Beginning), _) => _ = self.beginnings.insert(*at),
                (Some(Checked::Other), Some(holder)) => {
                    return Err(refusal(cx.cluster, cx.job.id, holder, &self.files[look.file]));
                }
                (Some(Checked::Other | Checked::Interrupted), _) => {}
            }
            self.checking = None;
        }
        if !self.inquiry.is_asking() {
            self.checking = self.check_next(cx);
        }
        Ok(())
    }

    /// Turns to a changed copy beside an unchanged one. A file whose copies have all changed is for the maps to find, and
    /// may be set aside.
    fn check_next(&self, cx: &mut Context) -> Option<(usize, BeginningCheck)> {
        let mut first = 0;
        for looks in self.inquiry.looks.chunk_by(|one, next| one.file == next.file) {
            let file = &self.files[looks[0].file];
            let find = |sought: Verdict| {
                let mut copies = (first..).zip(looks).zip(file.proved_copies());
                copies.find_map(|((at, look), (_, listed))| {
                    let holder = who_says(look, sought.clone())?;
                    let is_open = cx.cluster.workers()[holder].up && !self.beginnings.contains(&at);
                    is_open.then(|| (at, (holder, AdoptedCopy::of(file, listed))))
                })
            };
            if let Some(((at, changed), (_, sound))) =
                find(Verdict::Rewritten).zip(find(Verdict::Unchanged))
            {
                return Some((at, BeginningCheck::begin(cx, changed, sound)));
            }
            first += looks.len();
        }
        None
    }
}
