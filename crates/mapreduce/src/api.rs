//! A job as the engine sees it, and what the engine gives it to work with. Most jobs are easier to
//! write with [`typed`](crate::typed), which is built on this.
//!
//! Keys and values are bytes. Keys are sorted bytewise, and partitions are ranges of keys, so the
//! parts of any job, read in order, are sorted.
//!
//! On a cluster each task runs in an *executor*: a child process of the worker, which runs one task at a
//! time, so tasks share no state but files. If it crashes, or asks for more memory than 1 GiB plus four
//! times the worker's `--memory`, the task is tried again.

use crate::{
    Base, Cache, Cautions, ContentHash, Failure, FileKind, FileReads, KeyRange, Legend, OnDemand,
    OutputFormat, PlainParts, RecordBoundaries, Selectivity, Staged, Workspace,
};
use serde::{Deserialize, Serialize, de::DeserializeOwned};
use std::collections::{BTreeMap, BTreeSet};
use std::io::Write;
use std::ops::Range;
use std::path::{Path, PathBuf};

/// The result of anything that a job does.
pub type Result<T> = std::result::Result<T, Failure>;

/// A job's options: parsed from the command line at the client, then sent to every worker.
pub trait JobFactory: clap::Args + Serialize + DeserializeOwned + 'static {
    /// The job's name on the command line.
    const NAME: &'static str;
    /// One line for `--help`.
    const ABOUT: &'static str;
    /// Raise this in any release that changes the job's results, or the bytes that its tasks pass
    /// to each other. Workers with different revisions never share a job. A client of any revision
    /// may fetch an output, so a new one must still read the parts of the old.
    const REVISION: u32 = 1;
    /// The extensions of the files that the job takes from a folder. If empty, it takes all files.
    const EXTENSIONS: &'static [&'static str] = &[];
    /// What takes long to prepare on a machine that has not seen it, such as "the reference". The
    /// user is told so while she waits.
    const PREPARATION: &'static str = "";
    /// Whether the job needs [`Host::allow_programs`]. Workers without that are given none of its tasks.
    // Keeps the job's tasks from workers that would refuse them; there is no measured gain. It is
    // off so that every worker can help. Set it in a job that starts programs. See
    // journal/bugs/one-worker-refuses-stream-jobs.md.
    const RUNS_PROGRAMS: bool = false;

    /// The files that the job takes from a folder. By default, those with its [`JobFactory::EXTENSIONS`].
    fn file_kind() -> FileKind {
        match Self::EXTENSIONS {
            [] => FileKind::Any,
            extensions => FileKind::Named(extensions.iter().copied().map(String::from).collect()),
        }
    }

    /// Runs once, at the client: checks the options, makes paths absolute and reads small files
    /// into them.
    fn prepare(&mut self) -> Result<()> {
        Ok(())
    }

    /// Takes the place of [`JobFactory::prepare`] for a cohort whose files come later, and are then
    /// [described](JobFactory::describe). Returns the remarks that the options give, and keeps none.
    fn prepare_to_grow(&mut self) -> Result<BTreeMap<String, String>> {
        self.prepare().map(|()| BTreeMap::new())
    }

    /// Reads a table of [remarks](Description::remarks) for such a cohort.
    fn read_remarks(&self, path: &Path) -> Result<BTreeMap<String, String>> {
        Err(Failure::Input(format!("this job has no use for {}", path.display())))
    }

    /// Runs before [`JobFactory::open`] in such a cohort.
    fn describe(&mut self, _files: Description) {}

    /// Turns the options of a job that has run on a cluster's store into those of such a cohort. Returns what they
    /// said of the files.
    fn forget_files(&mut self) -> Result<Description> {
        Ok(Description::default())
    }

    /// Runs after [`JobFactory::prepare`], with those inputs that are ordinary files at the client.
    /// A mapper sees one file alone, so this is the place to consult what lies beside it, such as
    /// an index.
    fn inspect_inputs(&mut self, _files: &[PathBuf]) -> Result<()> {
        Ok(())
    }

    /// Runs at the client if the user has named each input file, and no folder or data set.
    fn note_all_inputs_named(&mut self) {}

    /// Looks at the ends of a file of its [kind](JobFactory::file_kind) that is being added to a data set. A
    /// truncated one is then refused. It should read little.
    fn inspect(_file: &InputSplit<'_>) -> Result<crate::Inspection> {
        Ok(crate::Inspection::Unknown)
    }

    /// Reads a whole file, and says whether it has records that its header gives to no label, and that are
    /// therefore named after the file. A withdrawal asks this before it drops a file of any kind.
    fn has_undeclared(_file: &InputSplit<'_>) -> Result<bool> {
        Ok(false)
    }

    /// Whether the prepared options choose only some of the input's [labels](Emit::label).
    fn is_subset(&self) -> bool {
        false
    }

    /// Whether the prepared options give all records one label.
    fn is_pool(&self) -> bool {
        false
    }

    /// Stands for the sample sheet, if the prepared options give records other labels than their files do.
    fn sheet(&self) -> Option<ContentHash> {
        None
    }

    /// What the prepared options say of whose the records are. A job that has a [`JobFactory::LABELS_FORMAT`] must
    /// tell that.
    fn naming(&self) -> Option<crate::Naming> {
        None
    }

    /// Reads a sample sheet for `sluice data relabel`, if the job takes one.
    fn read_sheet(_path: &std::path::Path) -> Result<Option<crate::Sheet>> {
        Ok(None)
    }

    /// Takes out of the prepared options what tells of the input, and is not needed to read the output. Those with whom
    /// the job is shared get only the rest. Returns whether there was any.
    fn withhold_input(&mut self) -> bool {
        false
    }

    /// Runs before [`JobFactory::open`]. A job that has a [`JobFactory::LABELS_FORMAT`] must see to it that
    /// its maps give nothing of the withdrawn labels, and that it [accepts](crate::Reusable::accepts) no run
    /// which has them.
    fn heed(&mut self, _rules: std::sync::Arc<crate::LabelRules>) {}

    /// The options of `sluice fetch` whose table a saved report plots, if there are any.
    const REPORTED_LOOK_UP: &'static [&'static str] = &[];

    /// The name of the format whose [`OutputFormat::select`] writes the [`OutputLabels`](crate::OutputLabels)
    /// of a first part, if the job's labels can be listed and withdrawn.
    const LABELS_FORMAT: Option<&'static str> = None;

    /// Makes the job. Runs at the client, and once in each process that runs its tasks, of which a
    /// worker has about one for each thread. So it should be cheap.
    fn open(self, host: &Host) -> Result<Box<dyn Job>>;

    /// The format that has this [name](OutputFormat::name). A job whose [`Job::output_format`] is
    /// not [`PlainParts`] provides this too, or else all of its output goes through the client.
    fn output_format(name: &str) -> Box<dyn OutputFormat> {
        Box::new(PlainParts(name.into()))
    }

    /// The names of the formats that together tell what has [changed](crate::cohort::Changes) since an
    /// earlier job.
    const CHANGE_FORMATS: &'static [&'static str] = &[];

    /// Adds to `sluice fetch` the options by which questions are asked of the job's output.
    fn look_up_options(fetch: clap::Command) -> clap::Command {
        fetch
    }

    /// The question that those options ask, unless none of them is given. Runs at the client.
    fn look_up(_options: &clap::ArgMatches) -> Result<Option<Box<dyn crate::LookUp>>> {
        Ok(None)
    }
}

/// What a cohort that keeps its own sheet says of some of its files.
#[derive(Debug, Default)]
pub struct Description {
    /// Their lines, if any has one.
    pub sheet: Option<crate::Sheet>,
    /// What is said of each of their labels, such as a sample's sex.
    pub remarks: BTreeMap<String, String>,
    /// Whether they are to be mapped without `--skip-unknown`, unless the cohort was made with that. What a map has
    /// passed over is no fault afterwards.
    pub refuses_unknown: bool,
}

/// The name for a thread or process that only keeps looking at a task. Its time is not taken for progress.
pub const WATCH_THREAD: &str = "sluice-watch";

/// What the machine that opens a job allows it.
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub struct Host {
    /// The only folders that the job may read.
    pub roots: Vec<PathBuf>,
    /// For an analyst's job, what is shared with its user. The job may read only what lies both
    /// under a root and under one of these. Links in these paths are not followed, because whoever
    /// can write above one could otherwise point it anywhere.
    pub shared: Option<Vec<PathBuf>>,
    /// The node's own folder and credential, which the job may not read even if they lie under a
    /// root.
    pub private: Vec<PathBuf>,
    /// Whether the job may start other programs.
    // Off by default on a worker: see --allow-stream in crates/worker/src/config.rs, and
    // journal/confining-stream-programs.md.
    pub allow_programs: bool,
    /// On a worker, what it has for all of its tasks. Such programs are held to shares of that.
    pub budget: Option<HostBudget>,
    /// A folder of the job's own, which is removed when it ends.
    pub folder: PathBuf,
    /// Where to keep what is costly to make, for later jobs on this machine.
    pub cache: Option<Cache>,
    /// On a worker, where to keep what is cheap to make, but whose source may be gone when the worker
    /// has restarted. It is apart, so that it pushes nothing costly out.
    pub small_cache: Option<Cache>,
    /// On a worker, the files that the job named in [`Job::on_demand`] and [`Job::uploads`].
    pub on_demand: Vec<OnDemand>,
    /// On a worker, a folder that all of the job's executors share, and that is removed when it ends.
    /// The stem of its name stays the same when the worker restarts.
    pub common_folder: Option<PathBuf>,
}

/// What a worker has for its tasks.
#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
pub struct HostBudget {
    /// Its `--memory`.
    pub memory_bytes: u64,
    /// How many tasks it runs at once.
    pub tasks: usize,
}

impl Host {
    /// The user's own machine, where a job may do all that the user may.
    pub fn of_user() -> Host {
        let (roots, cache) = (vec!["/".into()], Cache::of_user());
        Host { roots, allow_programs: true, cache, ..Host::default() }
    }

    /// Opens one of the job's [on-demand files](Job::on_demand), if this worker has been sent it
    /// for this or an earlier job of the same user.
    pub fn received(&self, hash: ContentHash) -> Option<std::fs::File> {
        let file = self.on_demand.iter().find(|file| file.hash == hash)?;
        let (found, opened) = self.cache.as_ref()?.recall(&file.dataset)?;
        (found == hash).then_some(opened)
    }

    /// Opens one of the job's [uploads](Job::uploads), or else asks for it. A failure calls it `what`.
    pub fn uploaded(&self, hash: ContentHash, what: &str) -> Result<std::fs::File> {
        let file = match self.common_folder {
            Some(_) => self.received(hash),
            // This is no worker, so all that the cache holds is the user's own.
            None => self.cache.as_ref().and_then(|cache| cache.get(hash)),
        };
        let lost =
            || Failure::Fatal(format!("{what} is not in this machine's cache; run the job again"));
        file.ok_or_else(|| self.ask_for(hash, lost()))
    }

    /// Turns the failure to find an on-demand file into a request for it, if it can be sent here.
    pub fn ask_for(&self, hash: ContentHash, failure: Failure) -> Failure {
        let can_be_sent = self.on_demand.iter().any(|file| file.hash == hash);
        match failure {
            Failure::Input(_) | Failure::Fatal(_) | Failure::NotShared(_) if can_be_sent => {
                Failure::LacksFile(hash, failure.to_string())
            }
            other => other,
        }
    }

    /// This host, for a job or an adoption that has these [`folders`](crate::Program::folders).
    pub fn confined_to(&self, folders: &Option<Vec<String>>) -> Host {
        let shared = folders.as_ref().map(|all| all.iter().map(PathBuf::from).collect());
        Host { shared, ..self.clone() }
    }
}

/// A map-reduce job. Many threads call one value at once.
pub trait Job: Send + Sync {
    /// Emits the records that begin inside the split, and says where they began and ended.
    fn map(&self, split: &InputSplit<'_>, out: &mut dyn Emit) -> Result<RecordBoundaries>;

    /// Looks at the header and the end of a file, which is given as one split. The engine calls
    /// this early for each input, so that a bad file fails the job before the long work. It should
    /// read little, and fail only where [`Job::map`] would. It may be skipped, so `map` cannot rely
    /// on it.
    fn check_input(&self, _file: &InputSplit<'_>) -> Result<()> {
        Ok(())
    }

    /// Whether two inputs with equal content are a mistake, as they are where records are reads.
    /// Every job refuses one file that is given twice.
    // Keeps a stray copy from being counted; there is no measured gain. It is off since two equal
    // logs or tables may well be two. Turn it on if equal files cannot arise by chance, and give
    // the job an option `--allow-duplicates`, which the refusal names. See journal/file-versions.md.
    fn refuses_equal_inputs(&self) -> bool {
        false
    }

    /// Whether its output describes all of its input, so that a [look-up](crate::LookUp) may mean it by the
    /// name of that data set.
    fn stands_for_its_input(&self) -> bool {
        false
    }

    /// Whether [`Job::combine`] is worth calling.
    // Sends less through the switch; the gain was not measured by itself. It is off since the
    // engine cannot know how values merge. Turn it on whenever you write `combine`, which is not
    // called otherwise. See journal/typed-jobs.md.
    fn combines(&self) -> bool {
        false
    }

    /// Folds `other` into `value`; both are of `key`. It may be called in any order, or never.
    fn combine(&self, _key: &[u8], _value: &mut Vec<u8>, _other: &[u8]) -> Result<()> {
        Ok(())
    }

    /// Makes a combined value smaller before it is written. A job whose values are costly to add up
    /// can leave that to this method, which is called once, and not at all for a reducer's input.
    // For unsorted reads in splits of 2 MB, a flush of `variants` left 8.16 MB in place of 10.47.
    // It does nothing by default, since only the job knows its values. Write it if `combine` only
    // appends. See journal/unsorted-reads.md.
    fn compact(&self, _key: &[u8], _value: &mut Vec<u8>) -> Result<()> {
        Ok(())
    }

    /// The prefix of `key` that decides its partition. Keys of one group reach one reducer, unless
    /// the job has a [`Job::skew_splitter`].
    fn group<'k>(&self, key: &'k [u8]) -> &'k [u8] {
        key
    }

    /// For a job in which one group can make far more output than others, and can be shared among
    /// reducers.
    // With this and a better sample, `nightly` took 1.028 to 1.047 times its bound in place of
    // 1.054 to 1.095 (three seeds, 8 cores). It is off since only the job can divide its records.
    // Provide one if a single group can hold up a reducer. See journal/hot-sites.md.
    fn skew_splitter(&self) -> Option<&dyn SkewSplitter> {
        None
    }

    /// For a job that can make the same parts while sending less, in several exchanges.
    // For `variants` on the shape `genomes` of `bench plans`, two stages took 8.1 s and one 14.9 s
    // (one run each, 16 workers). It is off since the job must write its own stages. Provide them
    // if reducers use little of what they are sent. See journal/sites-first.md and
    // journal/changing-the-plan.md.
    fn staged(&self) -> Option<&dyn Staged> {
        None
    }

    /// For a job whose partitions can each be reduced by several threads.
    // It lets a large machine use all of its threads on a few partitions. It is off since a reducer may
    // count on seeing all of its partition. Provide it if each group is reduced by itself, and that takes
    // far longer than copying its output. See journal/gangs.md.
    fn shares_reduces(&self) -> Option<&dyn crate::SharesReduces> {
        None
    }

    /// For a job whose runs workers should keep, so that later jobs need not map the same files.
    // With this and a base, a night of `variants` with 2% new samples took 2.75 s after one of
    // 27.19 s (medians of three, in the lab). It is off since a job that does not name all that its
    // map depends on gets wrong answers. Provide it if the same files are mapped again and again.
    // See journal/kept-runs.md and journal/what-the-fixes-cost.md.
    fn reusable(&self) -> Option<&dyn crate::Reusable> {
        None
    }

    /// For a job that can run on a [cohort store](crate::cohort), so that it costs only what its data
    /// set's new files cost.
    // It is off since the job must write its own summaries. Provide it if a data set grows a little
    // between jobs. See journal/cohort-store.md.
    fn summarizes(&self) -> Option<&dyn crate::cohort::Summarizes> {
        None
    }

    /// Up to 4,096 ascending groups that should divide the records evenly, if the job can tell
    /// beforehand.
    // Stands in for keys that were not sampled; the gain was not measured by itself. It is off
    // since few jobs know their keys beforehand. Give hints if yours does. See
    // journal/uneven-keys.md.
    fn bound_hints(&self) -> Vec<Vec<u8>> {
        Vec::new()
    }

    /// The job's own names for its stages and its keys, which its progress is shown in.
    fn legend(&self) -> Legend {
        Legend::default()
    }

    /// What the options ask for that takes all of the job's labels or files to judge. Runs at the
    /// client. The engine then fails the job, or commits it with warnings.
    // Catches options that match nothing; there is no measured gain. There are none by default,
    // since only the job knows what its options mean. Give them if those name labels or files.
    // journal/bugs/sheet-line-for-a-missing-group.md has such a warning.
    fn cautions(&self) -> Cautions {
        Cautions::default()
    }

    /// Takes what the job's tasks have had to tell the user since the last call. The report shows
    /// the first few [warnings](crate::TaskWarnings).
    fn take_warnings(&self) -> Vec<String> {
        Vec::new()
    }

    /// Large files that workers usually have already. Runs at the client, and must leave each file
    /// in [`Host::cache`]. A task that lacks one calls [`Host::ask_for`], and is run again once
    /// [`Host::received`] has it.
    // Sends a large file only to workers that lack it. With a 1 Gb genome and three such workers on
    // loopback, the first job moved three copies of 292 MB and the second none. It is off since
    // only the job knows its files, and the client must stay to upload them. Name files such as a
    // reference. See journal/human-reference.md.
    fn on_demand(&self) -> Vec<ContentHash> {
        Vec::new()
    }

    /// The file from which a worker makes that one, if there is any. A client that will not stay uploads
    /// it at once if most workers lack this.
    fn on_demand_source(&self, _file: ContentHash) -> Option<PathBuf> {
        None
    }

    /// Further on-demand files, which no worker can have. The client uploads them before it submits the
    /// job, and need not stay. A task opens one with [`Host::uploaded`].
    // Unlike options, such a file can have any size, and a task reads only what it needs. There are none
    // by default, since only the job knows its files. See journal/thirty-million-sites.md.
    fn uploads(&self) -> Vec<ContentHash> {
        Vec::new()
    }

    /// About how much the job makes of its input, for the first plan and for judging whether it
    /// fits the disks.
    fn selectivity(&self) -> Selectivity {
        Selectivity::default()
    }

    /// Turns one partition's records, ascending by key, into its part. Called for empty partitions
    /// too.
    fn reduce(
        &self,
        partition: &PartitionContext<'_>,
        records: &mut dyn Records,
        out: &mut dyn Write,
    ) -> Result<()>;

    /// How the parts become the user's files. By default they are `part-00000.tsv` and so on.
    fn output_format(&self) -> Box<dyn OutputFormat> {
        Box::new(PlainParts("tsv".into()))
    }
}

/// How the work on one group is shared among reducers.
///
/// Each row of output has a *place*: its group, and then bytes that order it within the group. A
/// partition bound may fall at a place, and a reducer makes the rows whose places lie in its
/// partition.
pub trait SkewSplitter {
    /// Calls `row` with the place of each row that this record makes likely, and a number that
    /// tells it from other rows there. Only the choice of partition bounds rests on this, so a
    /// rough answer will do.
    fn estimate_rows(
        &self,
        key: &[u8],
        value: &[u8],
        row: &mut dyn FnMut(&[u8], u64),
    ) -> Result<()>;

    /// Divides a record at `bounds`, which ascend and lie inside its group. Calls `share` with the
    /// number of each key range that needs any of the record (0 is the range before the first
    /// bound), and the value for that range. The shares keep the record's key. Each must have
    /// all that the rows in its range need, so two may overlap, and they are never combined again.
    fn divide(
        &self,
        key: &[u8],
        value: &[u8],
        bounds: &[Vec<u8>],
        share: &mut dyn FnMut(usize, &[u8]),
    ) -> Result<()>;
}

/// The bytes of an input file, wherever they lie.
pub trait ReadAt: Sync {
    /// Reads at `offset`. Returns 0 only at the end of the file, and may fill less than the buffer.
    /// Pass its failures on unchanged: they tell the engine what to fetch or retry.
    fn read_at(&self, offset: u64, buffer: &mut [u8]) -> Result<usize>;

    /// Within one job, files with the same identity have the same name and content. It is the only
    /// sound key for what a job caches of a file, since names need not be unique.
    fn identity(&self) -> Option<u128> {
        None
    }

    /// The inode and the `ctime`, in nanoseconds, of an ordinary file. They tell whether it is the
    /// very file that the client [inspected](JobFactory::inspect_inputs).
    fn stamp(&self) -> Option<(u64, i64)> {
        None
    }

    /// If it is several blobs one after another, the offset at which each ends. A reader can then pass over those that
    /// it does not need, without opening them.
    fn blob_ends(&self) -> &[u64] {
        &[]
    }
}

/// A file's [`ReadAt::stamp`].
pub fn inode_and_ctime(file: &std::fs::Metadata) -> (u64, i64) {
    use std::os::unix::fs::MetadataExt;
    (file.ino(), file.ctime().saturating_mul(1_000_000_000).saturating_add(file.ctime_nsec()))
}

/// What a mapper is to read.
pub struct InputSplit<'a> {
    /// The file's name, for messages and defaults.
    pub name: &'a str,
    /// The whole file. Reading far outside `range` may cost a transfer.
    pub file: &'a dyn ReadAt,
    /// The whole file's length.
    pub file_bytes: u64,
    /// The split owns the records that begin in these bytes.
    pub range: Range<u64>,
    /// The split's [`RecordBoundaries::first`], if another split has told it. The job can take it
    /// for certain. If it proves wrong, whatever came of it is discarded, and so is a failure.
    pub first: Option<u64>,
    /// What the job's own code may use.
    pub workspace: &'a Workspace,
}

/// Where a mapper puts what it finds.
pub trait Emit {
    /// Adds a record. Any order will do.
    fn emit(&mut self, key: &[u8], value: &[u8]) -> Result<()>;
    /// Adds to a sum in the job's report.
    fn count(&mut self, counter: &str, amount: u64);
    /// Adds a name to the set that every reducer is given, in [`PartitionContext::labels`].
    fn label(&mut self, label: &str);
    /// Adds a hash of something that has decided this split's records, and that is not in the job's
    /// [`Staged::series`]. A file is taken to be unchanged only if it gave an earlier job the same.
    fn premise(&mut self, hash: u64);
    /// Says that the input has a name which the job's [`Cautions::marks`] may ask for.
    fn mark(&mut self, hash: u64);
    /// Says which reads the split has given to which labels. The job fails if two files have the
    /// same and it [refuses equal inputs](Job::refuses_equal_inputs), or if two give a label their name.
    fn reads(&mut self, reads: FileReads);
    /// Present if the split is read again because of its [footprint](FileReads::footprint). The mapper then gives this
    /// the reads that count, and need make no records.
    fn lister(&mut self) -> Option<&mut crate::ReadLister> {
        None
    }
    /// Claims that the input is ordered: no record that comes from a later place in this file will
    /// have a group below `group`. The engine may then finish early partitions while later ones are
    /// still being mapped. A false claim costs time, but never changes the output.
    fn advance(&mut self, group: &[u8]);
    /// Leaves a note with a run that is kept, for [`Reusable::accepts`](crate::Reusable::accepts).
    /// It says what the map has made of the file's name, or of options that differ for each file.
    fn note(&mut self, note: Vec<u8>);
}

/// What a reducer is to make.
pub struct PartitionContext<'a> {
    /// Its number, which no other partition of the job has, though its strips share it. The numbers follow the keys, except
    /// for the pieces of a partition that was divided while the job ran.
    pub index: u32,
    /// Its keys, for a job that has output for keys that no mapper emitted.
    pub keys: &'a KeyRange,
    /// Every label that any mapper gave.
    pub labels: &'a BTreeSet<String>,
    /// What an earlier job has made of it, in the stages of a job that has a [`Staged::series`].
    pub base: Base<'a>,
    /// In the first stage's map, the records that no other is believed to share.
    pub exclusive: &'a crate::Exclusive,
    /// What the job's own code may use.
    pub workspace: &'a Workspace,
}

impl<'a> PartitionContext<'a> {
    /// The one partition of keys that are not divided.
    pub fn sole(labels: &'a BTreeSet<String>, workspace: &'a Workspace) -> Self {
        PartitionContext {
            index: 0,
            keys: &KeyRange::ALL,
            labels,
            base: Base::NONE,
            exclusive: crate::Exclusive::NONE,
            workspace,
        }
    }
}

/// Records, ascending by key. If the job combines, each key comes once; if not, its values ascend
/// too.
pub trait Records {
    /// The next key and value.
    fn next(&mut self) -> Result<Option<(&[u8], &[u8])>>;
}

/// Reports an I/O error at `path` as a fault of this machine's disk, unless it is the name that is
/// wrong. That is the job's choice, and must not take a sound worker away from other jobs.
pub fn disk(path: &Path) -> impl Fn(std::io::Error) -> Failure + '_ {
    use std::io::ErrorKind::*;
    move |error| {
        let why = format!("{}: {error}", path.display());
        match error.kind() {
            InvalidFilename | InvalidInput | ArgumentListTooLong | AlreadyExists | IsADirectory
            | NotADirectory => Failure::Retryable(why),
            _ => Failure::Disk(why),
        }
    }
}

/// Reports an error in writing a part as a fault of this machine's disk, unless the job's own code has
/// made the error up.
pub fn unwritable(error: std::io::Error) -> Failure {
    let why = format!("cannot write the output: {error}");
    match error.kind() {
        std::io::ErrorKind::InvalidInput | std::io::ErrorKind::InvalidData => {
            Failure::Retryable(why)
        }
        _ => Failure::Disk(why),
    }
}
