//! What an output was made from, so that a later job can build on it.
//!
//! A job's *base* is a committed output of the same user and [series](JobSpec::series), over mostly
//! the same files. A label, such as a sample's name, is *settled* if exactly the same files have it
//! now as then. Only a user's own outputs serve, since a series is what its client says it is.

use crate::bounds::limits::size_of;
use crate::cohort::cohort_of;
use crate::files::{FileKeys, KeyedFile};
use crate::{Entry, MetaState, Rules, hash_of, output_name};
use rustc_hash::FxHashMap;
use serde::{Deserialize, Serialize};
use sluice_protocol::*;
use std::collections::BTreeSet;
use std::sync::Arc;

/// Beyond this much, those of a user's outputs lose their provenance that no later job [needs](MetaState::needed_bases).
pub(super) const MAX_PROVENANCE_BYTES: u64 = 8 << 20;
/// What a provenance takes for each file, roughly.
const FILE_BYTES: u64 = 65;
/// A job's files are compared with those of so many outputs at most, the newest first.
const MAX_CANDIDATES: usize = 16;
/// Partition bounds are reused until the input is this many times that for which they were chosen.
const MAX_GROWTH: u64 = 2;

/// What an output was made from.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct Provenance {
    pub(crate) series: ContentHash,
    pub(crate) files: Vec<LabelledFile>,
    pub layout: Layout,
    /// They are unknown if an earlier release ran its job, and may have had some.
    pub(crate) remarks: Option<Arc<sluice_protocol::Remarks>>,
    /// Whether it has counts from a copy that had yet to be hashed, also by way of its own base. Nothing has
    /// checked those against the hash, so a cold start retires it as it does all that goes by stamps.
    pub is_unchecked: bool,
}

/// How an output is divided. A job that builds on it passes this on unchanged.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct Layout {
    /// The keys between its parts.
    pub bounds: Arc<PartitionBounds>,
    /// The input of the job that chose them, and that job's waves.
    pub input_bytes: u64,
    pub waves: u32,
}

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub(crate) struct LabelledFile {
    key: ContentHash,
    /// See [`KeyedFile::name`]. It may be unknown.
    name: Option<u32>,
    bytes: u64,
    labelling: Labelling,
}

/// How a job's files compare with those of its base.
pub struct Comparison<'a> {
    /// For each of the job's files, what it gave the base, if it is there.
    pub labellings: Vec<Option<&'a Labelling>>,
    /// The labels that have lost no file. One that turns out to have gained a file is not settled.
    pub intact: BTreeSet<&'a String>,
    /// The size of the files that are in the base, and have only such labels.
    pub intact_bytes: u64,
}

fn series_of(spec: &JobSpec) -> Option<ContentHash> {
    Some(hash_of(&(&spec.program.kind, spec.program.revision, spec.series?)))
}

impl Provenance {
    /// That of a job's output, given what each file gave it, unless no job could build on it or
    /// tell its changes since.
    pub fn new(
        spec: &JobSpec,
        files: FileKeys,
        labellings: Vec<Labelling>,
        layout: Layout,
        is_unchecked: bool,
    ) -> Option<Provenance> {
        let labelled = |(KeyedFile { key, name, bytes, .. }, labelling)| LabelledFile {
            key,
            name: Some(name),
            bytes,
            labelling,
        };
        // A job without a series looks for no base, so this one is never taken for another's.
        let series = match &spec.cohort {
            CohortUse::Fit(cohort) => series_of(spec).unwrap_or(cohort.key),
            CohortUse::Never | CohortUse::Unfit(_) => series_of(spec)?,
        };
        let files = files.0.into_iter().zip(labellings).map(labelled);
        Some(Provenance {
            series,
            files: files.collect(),
            layout,
            remarks: Some(cohort_of(spec).map(|cohort| cohort.remarks.clone()).unwrap_or_default()),
            is_unchecked,
        })
    }

    /// Compares some files with those of `job`, whose provenance this is.
    pub fn compare(&self, job: JobId, files: &FileKeys) -> Comparison<'_> {
        // Two data sets may have the same file, which then counts twice.
        let mut unmatched = FxHashMap::<_, Vec<_>>::default();
        self.files.iter().for_each(|file| unmatched.entry(file.key).or_default().push(file));
        let find = |it: &KeyedFile| {
            let mut keys = it.known_as.iter().filter(|_| it.reread.allows(job));
            keys.find_map(|key| unmatched.get_mut(key)?.pop())
        };
        let matched = Vec::from_iter(files.0.iter().map(find));
        let lost =
            BTreeSet::from_iter(unmatched.values().flatten().flat_map(|it| &it.labelling.labels));
        let staying = || matched.iter().flatten();
        let whole =
            staying().filter(|file| !file.labelling.labels.iter().any(|it| lost.contains(it)));
        Comparison {
            intact: staying()
                .flat_map(|it| &it.labelling.labels)
                .filter(|it| !lost.contains(it))
                .collect(),
            intact_bytes: whole.map(|file| file.bytes).fold(0, u64::saturating_add),
            labellings: matched.iter().map(|file| file.map(|it| &it.labelling)).collect(),
        }
    }

    /// The key and the labels of each of its files, after that file's place among some others, if it is there.
    pub(crate) fn files_among(
        &self,
        others: &FileKeys,
    ) -> Vec<(Option<usize>, ContentHash, &Labelling)> {
        let keys = others
            .0
            .iter()
            .enumerate()
            .flat_map(|(place, file)| file.known_as.iter().map(move |key| (key, place)));
        let places = FxHashMap::from_iter(keys);
        self.files
            .iter()
            .map(|file| (places.get(&file.key).copied(), file.key, &file.labelling))
            .collect()
    }

    /// Whether a file, or another of its name, has given it any label.
    pub(super) fn has_counted(&self, file: &KeyedFile) -> bool {
        let is_it =
            |own: &LabelledFile| own.name == Some(file.name) || file.known_as.contains(&own.key);
        self.files.iter().any(|own| !own.labelling.labels.is_empty() && is_it(own))
    }

    pub(super) fn labels(&self) -> impl Iterator<Item = &String> {
        self.files.iter().flat_map(|own| &own.labelling.labels)
    }

    /// Whether it knows its files' names.
    pub(super) fn has_names(&self) -> bool {
        self.files.iter().all(|own| own.name.is_some())
    }

    /// Whether some file that has given it a label is not among these.
    pub(super) fn has_lost_a_file(&self, files: &FileKeys) -> bool {
        let own = self.files_among(files);
        own.iter().any(|(place, _, labelling)| place.is_none() && !labelling.labels.is_empty())
    }

    /// Whether it has a counted file or a label in common with a job whose files have given these.
    pub(super) fn overlaps(&self, files: &FileKeys, labellings: &[Labelling]) -> bool {
        let labels = BTreeSet::from_iter(labellings.iter().flat_map(|given| &given.labels));
        let has_counted = |(place, _, given): &(Option<usize>, _, &Labelling)| {
            place.is_some() && !given.labels.is_empty()
        };
        self.labels().any(|label| labels.contains(label))
            || self.files_among(files).iter().any(has_counted)
    }

    /// Whether that job lacks more of the files that gave it some label than it has new ones with that label.
    pub(super) fn has_more_files_of_a_label(
        &self,
        files: &FileKeys,
        labellings: &[Labelling],
    ) -> bool {
        let (mut balance, mut is_new) = (FxHashMap::<_, i64>::default(), vec![true; files.0.len()]);
        for (place, _, labelling) in self.files_among(files) {
            match place {
                Some(place) => is_new[place] = labelling.labels.is_empty(),
                None => labelling.labels.iter().for_each(|it| *balance.entry(it).or_default() -= 1),
            }
        }
        let new = labellings.iter().zip(is_new).filter(|(_, is_new)| *is_new);
        for label in new.flat_map(|(labelling, _)| &labelling.labels) {
            *balance.entry(label).or_default() += 1;
        }
        balance.values().any(|files| *files < 0)
    }

    /// Whether that job has more files without a label than can be its own such files, or their successors.
    pub(super) fn has_fewer_files_without_labels(
        &self,
        files: &FileKeys,
        labellings: &[Labelling],
    ) -> bool {
        let counted = files.0.iter().zip(labellings).filter(|(_, given)| !given.labels.is_empty());
        let counted = Vec::from_iter(counted.map(|(file, _)| Some(file.name)));
        let mended = BTreeSet::from_iter(&counted);
        let own = self.files.iter().filter(|own| own.labelling.labels.is_empty());
        own.filter(|own| !mended.contains(&own.name)).count() < files.0.len() - counted.len()
    }

    fn bytes(&self) -> u64 {
        self.files.iter().map(|file| file.bytes).fold(0, u64::saturating_add)
    }
}

impl MetaState {
    /// A job's committed output and its provenance, while both are kept.
    pub fn base(&self, job: JobId) -> Option<(&Dataset, &Provenance)> {
        let entry = self.datasets.get(&output_name(job))?;
        Some((&entry.dataset, entry.provenance.as_ref()?))
    }

    /// The same, if a job may still build on it.
    pub fn usable_base(&self, job: JobId) -> Option<(&Dataset, &Provenance)> {
        self.base(job).filter(|(_, provenance)| !provenance.is_unchecked || job > self.skipped_to)
    }

    /// The jobs of a user whose outputs have a provenance, the newest first.
    fn bases_of<'a>(&'a self, user: &'a str) -> impl Iterator<Item = (JobId, &'a Provenance)> {
        let own = self.jobs.iter().rev().filter(move |(_, record)| record.spec.user == user);
        own.filter_map(|(job, _)| Some((*job, self.base(*job)?.1)))
    }

    /// The last outputs of a job's user that have its inputs, or any paths if it has only such. The newest is first.
    pub(super) fn outputs_like<'a>(
        &'a self,
        spec: &'a JobSpec,
    ) -> impl Iterator<Item = &'a Provenance> {
        let sources = self.sources_of(&spec.inputs);
        let is_alike = move |job: &JobId| {
            self.jobs[job].spec.program.kind == spec.program.kind
                && self.datasets.get(&output_name(*job)).is_some_and(|own| own.sources == sources)
        };
        let alike = self.bases_of(&spec.user).filter(move |(job, _)| is_alike(job));
        alike.map(|(_, provenance)| provenance).take(MAX_CANDIDATES)
    }

    /// The outputs on which a job could usefully build, the best first, each with the bytes of input
    /// that it would settle. Those must be half of either job's input at least.
    pub fn possible_bases(&self, spec: &JobSpec, files: &FileKeys) -> Vec<(JobId, u64)> {
        let (series, bytes) = (series_of(spec), files.bytes());
        let fits = |(_, it): &(JobId, &Provenance)| {
            Some(it.series) == series
                && (bytes.div_ceil(2)..=bytes.saturating_mul(2)).contains(&it.bytes())
                && bytes <= it.layout.input_bytes.saturating_mul(MAX_GROWTH)
        };
        let weigh = |(job, it): (JobId, &Provenance)| {
            let settled = it.compare(job, files).intact_bytes;
            (settled > 0 && settled >= bytes.max(it.bytes()).div_ceil(2)).then_some((job, settled))
        };
        let candidates =
            self.bases_of(&spec.user).filter(|(job, _)| self.usable_base(*job).is_some());
        let candidates = candidates.filter(fits).take(MAX_CANDIDATES);
        let mut bases = Vec::from_iter(candidates.filter_map(weigh));
        bases.sort_by_key(|(_, settled)| std::cmp::Reverse(*settled));
        bases
    }

    /// The outputs of a user that her next job with the same options is compared with: for each set of options the newest,
    /// and the last that was delivered. Her [quota](Entry::weight_of_provenance) bounds these.
    fn needed_bases(&self, user: &str) -> BTreeSet<JobId> {
        let mut kinds = BTreeSet::new();
        let is_newest_of_its_kind = |job: &JobId| {
            let record = &self.jobs[job];
            kinds.insert((
                record.lineage,
                record.is_delivered,
                record.spec.program.labels.is_subset,
            ))
        };
        self.bases_of(user).map(|(job, _)| job).filter(is_newest_of_its_kind).collect()
    }

    /// Keeps a user's provenances within their limit, as far as no job needs them.
    pub(crate) fn forget_old_provenances(&mut self, user: &str) {
        let needed = match self.rules {
            Rules::Version8 => BTreeSet::new(),
            Rules::Present => self.needed_bases(user),
        };
        let mut bytes = 0;
        let surplus = self.bases_of(user).skip_while(|(_, provenance)| {
            bytes += size_of(provenance);
            bytes <= MAX_PROVENANCE_BYTES
        });
        let is_needed = |job: &JobId| {
            needed.contains(job) || self.rules == Rules::Present && self.is_named_start(*job)
        };
        for job in Vec::from_iter(surplus.map(|(job, _)| job).filter(|job| !is_needed(job))) {
            let forget = |entry: &mut Entry| entry.provenance = None;
            self.datasets.entry(output_name(job)).and_modify(forget);
        }
    }
}

impl Entry {
    /// What an output's provenance counts towards its owner's metadata.
    pub fn weight_of_provenance(&self) -> u64 {
        self.provenance.as_ref().map_or(0, |provenance| FILE_BYTES * provenance.files.len() as u64)
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::{Change, Ending};

    /// A file of 100 bytes, whose labels are the letters of its name before any digit.
    fn file(name: &str) -> DataFile {
        let location = Location::Shared(PlainFile { path: name.into(), ..PlainFile::default() });
        DataFile::new(name.into(), 100, None, location)
    }

    fn keyed(file: &DataFile) -> (&DataFile, Vec<FileKey>, Reread) {
        (file, vec![FileKey::of_shared(file)], Reread::default())
    }

    fn keys(names: &str) -> FileKeys {
        let files = Vec::from_iter(names.split(' ').map(file));
        FileKeys::of(files.iter().map(keyed))
    }

    fn spec(user: &str, token: usize) -> JobSpec {
        let inputs = vec![Input::File(file("any"))];
        let spec = JobSpec::new(token.to_string(), Program::new("job", ""), inputs);
        JobSpec { user: user.into(), series: Some(ContentHash::of(b"options")), ..spec }
    }

    fn provenance(names: &str, input_bytes: u64) -> Provenance {
        let letters = |name: &str| Labelling {
            labels: name.matches(char::is_alphabetic).map(String::from).collect(),
            ..Labelling::default()
        };
        let layout = Layout { bounds: Arc::default(), input_bytes, waves: 1 };
        Provenance::new(
            &spec("", 0),
            keys(names),
            names.split(' ').map(letters).collect(),
            layout,
            false,
        )
        .unwrap()
    }

    fn commit(meta: &mut MetaState, user: &str, provenance: Provenance) -> JobId {
        let spec = Arc::new(spec(user, meta.jobs.len()));
        meta.apply(&Change::Submit { spec: spec.clone(), unix_ms: 0 });
        let (job, ending) = (meta.job_of(&spec).unwrap(), Ending::Committed(Vec::new()));
        let (report, provenance) = (Box::default(), Some(Arc::new(provenance)));
        meta.apply(&Change::End { job, ending, report, unix_ms: 0, provenance, profile: None });
        job
    }

    #[test]
    fn a_label_that_loses_a_file_is_not_intact_but_its_neighbours_in_other_files_are() {
        let base = provenance("a1 a2 ab c d d", 0);
        let Comparison { labellings, intact, intact_bytes } =
            base.compare(JobId(1), &keys("a1 ab c d e c"));
        assert_eq!(Vec::from_iter(intact), ["b", "c"]);
        assert_eq!(intact_bytes, 100);
        let is_old = Vec::from_iter(labellings.iter().map(Option::is_some));
        assert_eq!(is_old, [true, true, true, true, false, false]);

        let mut touched = file("c");
        let Location::Shared(plain) = &mut touched.location else { unreachable!() };
        plain.stamp = Stamp::File { changed_ns: 1, modified_ns: 0, inode: None };
        assert!(base.compare(JobId(1), &FileKeys::of([keyed(&touched)])).intact.is_empty());
    }

    #[test]
    fn a_base_is_the_users_own_of_the_same_series_and_has_most_of_the_files() {
        let mut meta = MetaState::default();
        let near = commit(&mut meta, "ada", provenance("a b c d", 400));
        let far = commit(&mut meta, "ada", provenance("a b x y", 400));
        commit(&mut meta, "ada", provenance("a x y z", 400));
        commit(&mut meta, "ada", provenance("a b c d e f g h i", 900));
        commit(&mut meta, "ada", provenance("a b c d", 199));
        commit(&mut meta, "eve", provenance("a b c e", 400));
        let (spec, files) = (spec("ada", 99), &keys("a b c e"));
        assert_eq!(meta.possible_bases(&spec, files), [(near, 300), (far, 200)]);

        let (checked, mut reread) =
            (commit(&mut meta, "ada", provenance("a b x y", 400)), keys("a b c e"));
        reread.0[..2].iter_mut().for_each(|it| it.reread = Reread { newest: checked, by: checked });
        assert_eq!(meta.possible_bases(&spec, &reread), [(checked, 200)]);

        let program = Program { revision: 2, ..spec.program.clone() };
        for other in [JobSpec { series: None, ..spec.clone() }, JobSpec { program, ..spec }] {
            assert_eq!(meta.possible_bases(&other, files), []);
        }
    }

    #[test]
    fn a_users_oldest_outputs_lose_their_provenance() {
        let (mut meta, mut large) = (MetaState::default(), provenance("a", 0));
        large.files[0].labelling.labels.insert("x".repeat(MAX_PROVENANCE_BYTES as usize * 2 / 5));
        let jobs = ["ada", "eve", "ada", "ada"].map(|user| commit(&mut meta, user, large.clone()));
        assert_eq!(jobs.map(|job| meta.base(job).is_some()), [false, true, true, true]);
    }

    #[test]
    fn the_newest_output_and_the_last_delivered_one_keep_a_provenance_of_any_size() {
        let mut meta = MetaState::default();
        let mut huge = provenance("a", 0);
        huge.files[0].labelling.labels.insert("x".repeat(MAX_PROVENANCE_BYTES as usize));
        let delivered = commit(&mut meta, "ada", huge.clone());
        meta.apply(&Change::Delivered(delivered));
        let [trial, newest] = [(); 2].map(|()| commit(&mut meta, "ada", huge.clone()));
        let are_kept = [delivered, trial, newest].map(|job| meta.base(job).is_some());
        assert_eq!(are_kept, [true, false, true]);
    }
}
