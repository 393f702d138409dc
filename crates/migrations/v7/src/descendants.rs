//! Which outputs have been made from a data set, and from which of its files.
//!
//! The catalog does not have an output's labels, which may be 250,000. A client reads those from the output
//! itself. The catalog adds what no output tells: where it came from.

use crate::access::Caller;
use crate::bases::FileKeys;
use crate::cohort::{Store, StoreId};
use crate::protocol::{
    Action, ContentHash, CountedAs, DataFile, Descendant, Descendants, FilePage, Input, JobId,
    ListedFile, MemberId, Resource, name_hash,
};
use crate::topics::Counted;
use crate::withdrawals::aliases;
use crate::{Entry, JobRecord, MetaState, Origin, dataset_names, output_name};
use rustc_hash::{FxHashMap, FxHashSet};
use std::borrow::Cow;
use std::cell::LazyCell;
use std::collections::{BTreeMap, BTreeSet};

/// The files of a page have about so many labels, copies and blocks, each of which costs a microsecond or two.
const PAGE_ITEMS: usize = 16_384;

impl Entry {
    fn labelled_page(&self, from: usize) -> Vec<&DataFile> {
        let mut items = 0;
        let fits = |file: &&DataFile| {
            let before = items;
            items += 1 + file.labels.declared.len() + file.adopted_copies().count();
            items += crate::blocks([*file]).count();
            before < PAGE_ITEMS
        };
        self.dataset.files.iter().skip(from).take_while(fits).collect()
    }

    /// One of its files without the marks of the withdrawals that came after this job.
    fn as_read_by<'a>(&self, job: JobId, file: &'a DataFile) -> Cow<'a, DataFile> {
        let is_earlier = |label: &u64| {
            self.withdrawals.current.get(label).is_none_or(|withdrawal| withdrawal.last_job < job)
        };
        let (marks, mut then) = (&file.labels.withdrawn, Cow::Borrowed(file));
        if !marks.iter().all(is_earlier) {
            then.to_mut().labels.withdrawn = marks.iter().copied().filter(is_earlier).collect();
        }
        then
    }
}

/// What outputs have called the files of some withdrawn labels.
#[derive(Default)]
pub struct Trail<'a> {
    pub aliases: FxHashMap<&'a ContentHash, Vec<&'a String>>,
    pub members: BTreeMap<StoreId, Vec<(MemberId, &'a String)>>,
    pub contents: FxHashSet<&'a ContentHash>,
}

impl<'a> Trail<'a> {
    fn new(
        meta: &MetaState,
        entry: &'a Entry,
        labels: &'a BTreeSet<String>,
        has_sheet: bool,
    ) -> Trail<'a> {
        let (mut trail, mut keys) = (Trail::default(), FxHashMap::<_, Vec<_>>::default());
        for label in labels {
            let hash = name_hash(label);
            let Some(withdrawal) = entry.withdrawals.current.get(&hash) else { continue };
            let former = entry.withdrawals.former_files_of(hash, has_sheet);
            for file in withdrawal.files.iter().chain(former.map(|(_, file)| file)) {
                file.aliases
                    .iter()
                    .for_each(|alias| trail.aliases.entry(alias).or_default().push(label));
                trail.contents.extend(&file.contents);
                file.members.iter().for_each(|key| keys.entry(key).or_default().push(label));
            }
        }
        let is_owners = |store: &&Store| store.owner == entry.owner && !keys.is_empty();
        for store in meta.stores.values().filter(is_owners) {
            let found = trail.members.entry(store.id).or_default();
            for (member, key) in store.batches().iter().flat_map(|batch| batch.files()) {
                found.extend(keys.get(&key.0).into_iter().flatten().map(|label| (member, *label)));
            }
        }
        trail
    }

    /// The ids of the data sets that are not known to have had any of those files, and have none without a hash.
    fn datasets_without(&self, meta: &MetaState) -> FxHashSet<String> {
        let lacks_them = |entry: &&Entry| {
            let former = entry.withdrawals.former.iter().flat_map(|(_, file)| &file.contents);
            let present = entry.dataset.files.iter().map(|file| file.hash.as_ref());
            let mut all = present.chain(former.map(Some));
            all.all(|content| content.is_some_and(|content| !self.contents.contains(content)))
        };
        let is_input = |entry: &&Entry| matches!(entry.origin, Origin::Client { .. });
        meta.datasets.values().filter(is_input).filter(lacks_them).map(Entry::id).collect()
    }

    /// The labels of whom this job's output is known to have a file.
    fn leads_to(&self, meta: &MetaState, job: JobId) -> BTreeSet<String> {
        let mut found = BTreeSet::new();
        if let Some((store, version)) = meta.version_of(job) {
            let members = self.members.get(&store.id).into_iter().flatten();
            found.extend(
                members
                    .filter(|(member, _)| version.members.contains(*member))
                    .map(|(_, label)| *label),
            );
        } else if let Some((_, provenance)) = meta.base(job).filter(|_| !self.aliases.is_empty()) {
            let counted = provenance.labels().filter(|(_, labels)| !labels.is_empty());
            found.extend(counted.filter_map(|(key, _)| self.aliases.get(key)).flatten());
        }
        found.into_iter().cloned().collect()
    }
}

impl MetaState {
    /// The `Entry::sources` of an output that is made from these inputs.
    pub fn sources_of(&self, inputs: &[Input]) -> Option<BTreeSet<String>> {
        let mut sources = BTreeSet::new();
        for entry in dataset_names(inputs).filter_map(|name| self.datasets.get(name)) {
            match entry.origin {
                Origin::Client { .. } => _ = sources.insert(entry.id()),
                Origin::Job { .. } => sources.extend(entry.sources.clone()?),
            }
        }
        Some(sources)
    }

    /// A data set's files from some place on. `keys` gives theirs.
    pub fn file_page(
        &self,
        entry: &Entry,
        job: Option<JobId>,
        from: u32,
        keys: impl Fn(&[&DataFile]) -> FileKeys,
    ) -> FilePage {
        let as_read = |file| job.map_or(Cow::Borrowed(file), |job| entry.as_read_by(job, file));
        let page = Vec::from_iter(entry.labelled_page(from as usize).into_iter().map(as_read));
        let page = Vec::from_iter(page.iter().map(Cow::as_ref));
        let mut counted = vec![None; page.len()];
        if let Some((store, version)) = job.and_then(|job| self.version_of(job)) {
            let member =
                |file| store.member_of(file).filter(|member| version.members.contains(*member));
            counted = page.iter().map(|file| member(file).map(CountedAs::Member)).collect();
        } else if let Some((_, provenance)) = job.and_then(|job| self.base(job)) {
            for (place, _, labelling) in provenance.files_among(&keys(&page)) {
                let Some(place) = place else { continue };
                counted[place] =
                    Some(CountedAs::Labels(labelling.labels.iter().cloned().collect()));
            }
        }
        let list = |(file, counted): (&DataFile, _)| ListedFile {
            name: file.name.clone(),
            declared: file.labels.declared.to_vec(),
            counted,
        };
        let files = page.into_iter().zip(counted).map(list).collect();
        FilePage { state: entry.state(), total: entry.dataset.files.len() as u32, files }
    }

    /// Traces a data set, and some of its withdrawn labels. `keys` gives those of its files.
    pub fn descendants(
        &self,
        entry: &Entry,
        labels: &BTreeSet<String>,
        caller: &Caller,
        keys: impl Fn(&[&DataFile]) -> FileKeys,
    ) -> Descendants {
        let id = entry.id();
        let may_edit = caller.may(self, Action::Edit, &Resource::in_catalog(&entry.dataset.name));
        let oldest_files = LazyCell::new(|| aliases(&entry.labelled_page(0), &keys));
        let last_jobs = Vec::from_iter(labels.iter().filter_map(|label| {
            Some((label, entry.withdrawals.current.get(&name_hash(label))?.last_job))
        }));
        let by_hash = BTreeMap::from_iter(labels.iter().map(|label| (name_hash(label), label)));
        let ended = entry.withdrawals.ended.iter();
        let absences =
            Vec::from_iter(ended.filter_map(|(hash, jobs)| Some((*by_hash.get(hash)?, jobs))));
        let readmitted = entry.withdrawals.ended.iter();
        let readmitted = Vec::from_iter(
            readmitted.filter(|(label, _)| !entry.withdrawals.current.contains_key(label)),
        );
        let is_trusted = |record: &JobRecord| {
            let is_callers =
                |counted: &Counted| counted.id == id && record.spec.user == caller.user;
            record.spoken_for().any(|other| *other == id)
                || record.counted.as_ref().is_some_and(is_callers)
        };
        let latest_sheet = self.latest_sheet(&id, is_trusted);
        let trail = Trail::new(self, entry, labels, latest_sheet.is_some());
        let unrelated = LazyCell::new(|| trail.datasets_without(self));
        let may_be_related = |sources: &BTreeSet<String>| {
            sources.is_empty() || sources.iter().any(|source| !unrelated.contains(source))
        };
        let (mut jobs, mut untraced) = (Vec::new(), 0);
        for (&job, record) in &self.jobs {
            let output = self.datasets.get(&output_name(job));
            let sources = match output {
                Some(output) => &output.sources,
                None if record.end.is_none() => &self.sources_of(&record.spec.inputs),
                None => continue,
            };
            let mut has_files_of = trail.leads_to(self, job);
            let by_its_files = || {
                let mut files = self.base(job)?.1.labels();
                Some(!has_files_of.is_empty() || files.any(|(key, _)| oldest_files.contains(key)))
            };
            let is_of_dataset =
                sources.as_ref().map(|sources| sources.contains(&id)).or_else(by_its_files);
            let is_readable = caller.may(self, Action::Read, &Resource::Job(job));
            let is_traced = is_of_dataset == Some(true) || !has_files_of.is_empty();
            if !(is_readable || may_edit && is_traced) {
                untraced += u32::from(may_edit && is_of_dataset.is_none());
                continue;
            }
            let current = last_jobs.iter().filter(|(_, last_job)| is_traced && job > *last_job);
            let mut comes_after = BTreeSet::from_iter(current.map(|(label, _)| (*label).clone()));
            // Her files were dropped or marked by then. In an earlier absence, some may not have been.
            has_files_of.retain(|label| !comes_after.contains(label));
            let earlier = absences
                .iter()
                .filter(|(_, jobs)| is_of_dataset == Some(true) && jobs.contains(&job));
            comes_after.extend(earlier.map(|(label, _)| (*label).clone()));
            jobs.push(Descendant {
                job,
                user: record.spec.user.clone(),
                kind: record.spec.program.kind.clone(),
                is_committed: record.end.is_some(),
                is_readable,
                is_lost: false,
                is_subset: record.spec.program.labels.is_subset,
                names: record.spec.program.labels.names,
                is_trusted: is_trusted(record) || record.spec.user == entry.owner,
                omits_readmitted: readmitted.iter().any(|(_, jobs)| jobs.contains(&job)),
                stands_for_dataset: record.stands_for_dataset(),
                is_of_dataset,
                may_have_copies: is_of_dataset == Some(false)
                    && !trail.contents.is_empty()
                    && (sources.as_ref().is_none_or(may_be_related)
                        || output.is_some_and(|output| !output.input_paths.is_empty())),
                has_files_of,
                comes_after,
            });
        }
        let withdrawn = entry.withdrawals.current.keys().copied().collect();
        let unrecorded = self.possible_old_sheets(entry, is_trusted);
        let stored = self.old_stored_options(entry).filter(|_| may_edit && !unrecorded.is_empty());
        let stored_options = stored.collect();
        Descendants { latest_sheet, unrecorded, stored_options, withdrawn, jobs, untraced }
    }
}
