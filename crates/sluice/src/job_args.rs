//! The options that all jobs share, and the submission that they describe.

use crate::piped_inputs::PipedInputs;
use crate::{data, input_args, progress};
use anyhow::{Context, Result, bail, ensure};
use clap::builder::{PossibleValuesParser, TypedValueParser};
use clap::{ArgMatches, Args, FromArgMatches, value_parser};
use sluice_client::{Deliver, Destination};
use sluice_mapreduce::{Host, OutputFormat, Registry};
use sluice_protocol::units::parse_bytes;
use sluice_protocol::{
    AdoptOptions, Copies, DataFile, DeclaredCopies, FileKind, Input, JobSpec, Legend, Location,
    NewAdoption, OnDemand, Program, Reuse, Since, Subfolders,
};
use std::collections::BTreeSet;
use std::path::{Path, PathBuf};
use std::sync::Arc;

#[derive(Args)]
pub struct JobArgs {
    /// Files, s3:// URLs, folders of files, or data sets as data:NAME. The output of job 7 is
    /// data:job-7. Without a cluster, also pipes, and - for standard input
    #[arg(required_unless_present = "input_list", value_name = "INPUT")]
    pub inputs: Vec<PathBuf>,
    /// A text file that names more inputs, one on each line
    #[arg(long, value_name = "FILE")]
    input_list: Vec<PathBuf>,
    /// Read the subfolders of an input folder too, as is done anyway on S3 and by --adopt
    // This and --flat say what a folder means, and gain nothing. Both are off since input in a subfolder
    // may be a second batch or an old copy, so it is refused until the user says which. See
    // journal/complete-input.md.
    #[arg(long, conflicts_with = "flat")]
    recursive: bool,
    /// Leave the subfolders of an input folder out
    // Off by default: see --recursive above, and journal/complete-input.md.
    #[arg(long)]
    flat: bool,
    /// What to take from earlier jobs. With none, all input is read again, and replaces the
    /// pileups that were kept of it
    // `none` gains a check on all that was kept, and `pileups` spreads the output over new workers;
    // neither gain was measured. They are off since reuse is far quicker: `second-night` took 2.75
    // s after a night of 27.19 s (medians of three). Give `none` if a file may have changed unseen,
    // and `pileups` once after adding many workers. See journal/what-the-fixes-cost.md and
    // journal/bugs/reuse-none-does-not-retire-bases.md.
    #[arg(long, value_name = "WHAT", default_value = "all", value_parser = reuse())]
    reuse: Reuse,
    /// What -o gets. With changes, that is the cohort's sites, the columns of its new and changed
    /// samples, and a list of the changes. The input must then be one data set
    // With `changes` a night costs what its new samples do, and not what the cohort's whole VCF does.
    // It is off since it leaves the old samples' columns out. Give it for a large cohort that grows.
    // See journal/cohort-store.md.
    #[arg(long, value_name = "WHAT", default_value = "all", value_parser = deliver())]
    pub deliver: Deliver,
    /// The job that changes are counted from, or none to call every sample new [default: the last
    /// whose changes you have had delivered, of those with this data set and these options]
    #[arg(long, value_name = "JOB", value_parser = since)]
    since: Option<Since>,
    /// Go on without the new files that are bad, and list them in set-aside.tsv. Their samples keep
    /// their earlier counts, and the next job tries them again
    // Saves a night that one damaged file would fail. It is off since the output then lacks reads that
    // were asked for. Give it where somebody reads that list. See journal/untidy-input.md.
    #[arg(long)]
    pub set_aside_bad_files: bool,
    /// The largest split [default: the planner's choice]
    #[arg(long, value_name = "BYTES", value_parser = nonzero_bytes, help_heading = "Scheduling")]
    pub split_size: Option<u64>,
    /// Divide a partition once it has more to shuffle than this [default: the planner's choice]
    // Forces divisions; no gain over the planner's choice was measured. It is off since a division
    // sends the partition again, so the planner divides only if the job would end sooner. Give it
    // to test divisions, or to limit partitions in any case. See journal/dividing-partitions.md.
    #[arg(long, value_name = "BYTES", value_parser = nonzero_bytes, help_heading = "Scheduling")]
    partition_size: Option<u64>,
    /// How many workers reduce, in each wave [default: the planner's choice]
    // Fixes the number of reducers; no gain over the planner's choice is recorded. It is off since
    // it rules out divisions and a base: one skewed job took 21.5 s with `--reducers 8` and 10.7 s
    // without (one run each, busy machine). Give it for tests and comparisons. See
    // journal/dividing-partitions.md.
    #[arg(long, value_name = "N")]
    #[arg(value_parser = value_parser!(u32).range(1..), help_heading = "Scheduling")]
    reducers: Option<u32>,
    /// 1 to send all map output in one shuffle, 2 to use the job's own stages whatever they
    /// cost [default: the planner's choice, which it may change for each wave]
    // Gains only where the planner chooses wrongly, and in 55 runs of `bench plans` its choice took
    // over 1.10 times the better plan's time twice. It is off since forcing the wrong plan can cost
    // more: in one run, amplicons took 19.9 s in two stages and 7.2 s in one. Give it to compare
    // plans, or if you have timed both on your data. See journal/changing-the-plan.md.
    #[arg(long, value_name = "N", value_parser = value_parser!(u32).range(1..))]
    #[arg(help_heading = "Scheduling")]
    stages: Option<u32>,
    /// Begin with the job's own stages, and finish its keys in so many waves [default: the
    /// planner's choice]
    // Fixes the number of waves; no gain over the planner's choice is recorded. It is off since the
    // best number depends on the cluster and the data, which the planner models. Give it for tests
    // and comparisons. See journal/layout.md.
    #[arg(long, value_name = "N", value_parser = value_parser!(u32).range(1..))]
    #[arg(help_heading = "Scheduling")]
    waves: Option<u32>,
    /// How many machines hold the output when the job commits, and from then on [default: two, and
    /// later a third if there is a third machine]
    // 3 closes the time after the commit in which two lost machines can cost data, but the job waits
    // for its third copies. 2 saves a third of the room. See journal/third-copies.md.
    #[arg(long, value_name = "N", value_parser = copies(), help_heading = "Scheduling")]
    copies: Option<Copies>,
    /// Among your own jobs, higher goes first
    // Moves a job ahead of its owner's others; the gain was not measured. It is 0 since only she
    // knows which is urgent. Raise it for such a job. journal/trying-the-operators-commands.md
    // tells why it has no say between analysts.
    #[arg(
        long,
        value_name = "N",
        default_value_t = 0,
        allow_negative_numbers = true,
        help_heading = "Scheduling"
    )]
    priority: i32,
    /// Submissions with one token are one job, so a retry is safe [default: a new one]
    // Makes it safe to repeat the command; there is no measured gain. It is off since only the
    // caller knows that two commands are one. Give it in a script that retries. See
    // journal/identity-of-data.md.
    #[arg(long, help_heading = "Scheduling")]
    pub token: Option<String>,
}

impl JobArgs {
    /// What the user has chosen for subfolders, or else this.
    pub fn subfolders_or(&self, usual: Subfolders) -> Subfolders {
        match (self.recursive, self.flat) {
            (true, _) => Subfolders::Read,
            (_, true) => Subfolders::Skip,
            _ => usual,
        }
    }
}

// The options of `run` and `submit` for files that the cluster has never seen. As a doc comment, this
// would replace the description of each job.
#[derive(Args)]
pub struct FirstNightArgs {
    /// Make the input data:NAME from this folder on the workers, and count it as they come. Their
    /// files are hashed as they are mapped, and the other copies are compared later
    // Saves waiting for `data adopt`, which once took 20.4 s before a job of 10.0 s. But the commit
    // now waits until the copies are compared, so `first-night` takes 55.79 s where it took 29.35
    // (medians of three), and what gain is left was not measured. It is off since it makes a new
    // data set. Give it for files that the cluster has never seen, while the workers start. See
    // journal/first-night.md and journal/what-the-fixes-cost.md.
    #[arg(long, value_name = "FOLDER", help_heading = "Files on the workers")]
    adopt: Option<String>,
    /// A text file that names the files below that folder, one on each line. The job waits for each
    /// [default: all that the expected workers have]
    // Saves waiting for workers that have none of the files; the gain was not measured. It is off
    // since only the user has such a list. Give it if you do, or if the schedulers lack
    // --expect-workers. See journal/first-night.md.
    #[arg(long, value_name = "FILE", requires = "adopt", help_heading = "Files on the workers")]
    adopt_list: Option<PathBuf>,
    /// How many copies each of those files should have, as for `sluice data adopt --copies`
    // Off by default: see --copies in data.rs, and journal/hashes-and-declared-copies.md.
    #[arg(long, value_name = "N", value_parser = declared_copies())]
    #[arg(requires = "adopt", help_heading = "Files on the workers")]
    adopt_copies: Option<DeclaredCopies>,
    /// Do without these workers, and the files that only they have
    // This and --shared save the wait for workers that do not come; the gain was not measured. They are off
    // since only the user knows whether such a worker has files of its own. See journal/complete-input.md.
    #[arg(long, value_name = "WORKER,...", value_delimiter = ',')]
    #[arg(requires = "adopt", conflicts_with_all = ["adopt_list", "shared"])]
    #[arg(help_heading = "Files on the workers")]
    without: Vec<String>,
    /// The folder is on shared storage, so any one worker can say what is in it
    // Off by default: see --without above, and journal/complete-input.md.
    #[arg(long, requires = "adopt", conflicts_with = "adopt_list")]
    #[arg(help_heading = "Files on the workers")]
    shared: bool,
}

#[derive(Args)]
pub struct OutputArgs {
    /// The folder to make, or s3://BUCKET/PREFIX. It appears whole or not at all
    #[arg(short, long, value_name = "DIR")]
    output: Option<PathBuf>,
    /// Replace an earlier output there, and keep its folder as DIR.previous until the next time. A
    /// folder with any other file, or with input, is refused
    // Lets one folder serve night after night. There is no measured gain. It is off since it takes
    // the room of two outputs, and deletes the one before those. Turn it on where only the latest
    // output matters. See journal/overwrite-keeps-the-old-folder.md.
    #[arg(long, requires = "output")]
    overwrite: bool,
    /// Overwrite even on an S3 store that neither heeds conditions nor keeps versions
    // Lets --overwrite work on such a store. It is off since an object that someone writes there
    // during the delivery can be lost. Turn it on for a prefix to which nobody else writes. See
    // journal/overwrite-keeps-the-old-folder.md.
    #[arg(long, requires = "overwrite")]
    allow_unguarded: bool,
    /// Move the output through this machine, even if the workers could write it themselves
    // Keeps the workers from writing to the destination; no gain was measured. It is off since all
    // output then passes one port and one machine: for 111 MB of VCF the client used 1.24 s of CPU
    // in place of 0.022 s (single runs, busy machine). Turn it on to test downloads; a client falls
    // back to them by itself. See journal/delivery.md.
    #[arg(long, requires = "output")]
    download: bool,
    /// Cut a VCF by region into files of at most this size, each with a header and an index. No file
    /// is smaller than one of the output's parts
    // Lets a VCF of over 5.4 TB go to S3; there is no measured gain. It is off since most tools want
    // one file. Give it for such a VCF, or for tools that work on regions side by side. See
    // journal/delivery-without-one-port.md.
    #[arg(long, value_name = "BYTES", value_parser = nonzero_bytes, requires = "output")]
    shard_size: Option<u64>,
}

impl OutputArgs {
    pub fn is_given(&self) -> bool {
        self.output.is_some()
    }

    pub async fn destination(&self) -> Result<Option<Destination>> {
        self.destination_if(|_| Ok(())).await
    }

    /// The same, with a further check. That comes before the marks are checked, which can
    /// only say that some file is not Sluice's.
    async fn destination_if(
        &self,
        check: impl FnOnce(&mut Destination) -> Result<()>,
    ) -> Result<Option<Destination>> {
        let Some(path) = &self.output else { return Ok(None) };
        let mut destination = Destination::unread(path, self.overwrite)?;
        destination.through_client = self.download;
        destination.allows_unguarded = self.allow_unguarded;
        self.shard_size.map(|bytes| destination.cut_into_shards(bytes)).transpose()?;
        check(&mut destination)?;
        Ok(Some(destination.read_old_output().await?))
    }

    pub async fn required(&self) -> Result<Destination> {
        self.destination().await?.context("say where the output goes, with -o DIR")
    }
}

#[derive(Args)]
pub struct RunArgs {
    #[command(flatten)]
    output: OutputArgs,
    /// Threads [default: one for each core]
    #[arg(long, value_name = "N", help_heading = "Without a cluster")]
    pub threads: Option<std::num::NonZeroUsize>,
    /// Memory for all threads together
    #[arg(long, value_name = "BYTES", default_value = "1GiB", value_parser = nonzero_bytes)]
    #[arg(help_heading = "Without a cluster")]
    pub memory: u64,
}

/// A legend has room for so many beside its other names.
const MAX_SHOWN_OPTIONS: usize = 24;

/// A job, as it was given to `run`, `submit` or `plan`.
pub struct Submission {
    pub program: Program,
    pub args: JobArgs,
    pub inputs: Vec<Input>,
    pub file_kind: FileKind,
    /// The names in `--adopt-list`. It is read only once, since it may be a pipe.
    adopt_list: Arc<BTreeSet<String>>,
    matches: ArgMatches,
    /// The objects on S3 that options named. In `matches`, their copies have taken their places.
    copied_urls: Vec<PathBuf>,
    /// The copies among its inputs.
    pub piped: PipedInputs,
}

/// The request for the cluster, and what else the client needs of the job's code.
pub struct OpenedJob {
    pub spec: JobSpec,
    pub format: Box<dyn OutputFormat>,
    /// Where workers look for each on-demand file.
    pub sources: Vec<(sluice_protocol::ContentHash, PathBuf)>,
}

/// See [`Names::options`](sluice_protocol::Names::options).
fn given_options(kind: &str, matches: &ArgMatches, registry: &Registry) -> Vec<String> {
    let commands = registry.commands();
    let own = commands.iter().filter(|command| command.get_name() == kind);
    let given = own.flat_map(clap::Command::get_arguments).filter_map(|option| {
        let id = option.get_id().as_str();
        let is_given = matches.value_source(id)? == clap::parser::ValueSource::CommandLine;
        let flag = format!("--{}", option.get_long().filter(|_| is_given)?);
        let value = matches.get_raw(id).and_then(|mut values| values.next()?.to_str());
        // A list of samples may be a number too.
        let is_number = |value: &&str| value.parse::<f64>().is_ok() && !id.contains("sample");
        let words = value.filter(is_number).map(|value| format!("{flag} {value}"));
        Some(words.filter(|words| words.len() <= Legend::MAX_NAME_BYTES).unwrap_or(flag))
    });
    given.take(MAX_SHOWN_OPTIONS).collect()
}

impl Submission {
    pub fn new(
        all: &ArgMatches,
        copied_urls: Vec<PathBuf>,
        is_local: bool,
        registry: &Registry,
    ) -> Result<Submission> {
        let (kind, matches) =
            all.subcommand().and_then(|(_, verb)| verb.subcommand()).context("name a job")?;
        let mut args = JobArgs::from_arg_matches(matches)?;
        if args.deliver == Deliver::All {
            ensure!(
                args.since.is_none(),
                "--since is for --deliver changes; give both, or neither"
            );
        } else if registry.change_formats(kind)?.is_empty() {
            bail!("`{kind}` cannot tell what has changed; leave out --deliver");
        } else if matches.try_contains_id("format").is_ok_and(|has_it| has_it)
            && matches.value_source("format") == Some(clap::parser::ValueSource::CommandLine)
        {
            crate::outcome::say(
                "--format is for the whole output, which `sluice fetch` gives, and not for the changes",
            );
        }
        let (file_kind, mut named) = (registry.file_kind(kind)?, std::mem::take(&mut args.inputs));
        for list in &args.input_list {
            named.extend(input_args::read_list(list)?);
        }
        let piped = if is_local { PipedInputs::copy(&mut named)? } else { PipedInputs::default() };
        let [on_s3, on_disk] =
            [Subfolders::Read, Subfolders::Refuse].map(|usual| args.subfolders_or(usual));
        let stamp =
            |paths: &[PathBuf]| Ok(sluice_client::inputs_of_kind(paths, &file_kind, on_s3)?);
        let output = matches.try_get_one::<PathBuf>("output").ok().flatten();
        let (paths, inputs) = input_args::expand(
            named.clone(),
            output.map(PathBuf::as_path),
            &file_kind,
            on_disk,
            stamp,
        )?;
        let urls = BTreeSet::from_iter(
            named.iter().map(PathBuf::as_path).filter(|path| sluice_client::is_s3(path)),
        );
        let is_named = |input: &Input| matches!(input, Input::File(file) if !sluice_client::is_s3(&file.name) || urls.contains(Path::new(&file.name)));
        let are_all_named = paths == named && inputs.iter().all(is_named);
        args.inputs = paths;
        let files = inputs.iter().filter_map(|input| match input {
            Input::File(file) if !sluice_client::is_s3(&file.name) => {
                Some(PathBuf::from(&file.name))
            }
            _ => None,
        });
        let prepare = || registry.prepare(kind, matches, &Vec::from_iter(files), are_all_named);
        let program = progress::preparing(registry.preparation(kind)?, prepare)?;
        let list = matches.try_get_one::<PathBuf>("adopt_list").ok().flatten();
        let listed = list.map(|path| input_args::read_list(path)).transpose()?;
        let folder = matches.try_get_one::<String>("adopt").ok().flatten();
        let adopt_list = data::names(folder.map_or("", String::as_str), listed.unwrap_or_default());
        Ok(Submission {
            program,
            args,
            inputs,
            file_kind,
            adopt_list,
            matches: matches.clone(),
            copied_urls,
            piped,
        })
    }

    /// The adoption that `run` or `submit` asks for, if any.
    pub fn adoption(&self) -> Result<Option<NewAdoption>> {
        let args = FirstNightArgs::from_arg_matches(&self.matches)?;
        let Some(folder) = args.adopt else { return Ok(None) };
        let mut names = self.inputs.iter().filter_map(|input| match input {
            Input::Dataset(name) => Some(name.clone()),
            Input::File(_) => None,
        });
        let (Some(name), None) = (names.next(), names.next()) else {
            bail!("--adopt needs exactly one data:NAME among the inputs, to name the new data set");
        };
        let only = self.adopt_list.clone();
        let options = AdoptOptions {
            takes_no_new_files: false,
            roll_call: data::roll_call(args.without, args.shared),
            kind: only.is_empty().then(|| self.file_kind.clone()),
            is_flat: only.is_empty() && self.args.flat,
            only,
            trust_copies: false,
            is_lazy: true,
            copies: args.adopt_copies,
        };
        Ok(Some(NewAdoption { name, folder, options }))
    }

    /// Every path among the arguments that is read, also a job's own, such as a reference.
    fn paths(&self) -> impl Iterator<Item = &PathBuf> {
        let ids = self.matches.ids().filter(|id| *id != "output");
        ids.filter_map(|id| self.matches.try_get_many::<PathBuf>(id.as_str()).ok()?)
            .flatten()
            .chain(&self.args.inputs)
            .chain(&self.copied_urls)
    }

    /// The further options of `run`, and its checked destination.
    pub async fn run_args(&self) -> Result<(RunArgs, Option<Destination>)> {
        let run = RunArgs::from_arg_matches(&self.matches)?;
        let spare_inputs = |destination: &mut Destination| {
            let may_exist = |path: &&PathBuf| path.try_exists().unwrap_or(true);
            destination
                .spare(self.paths().filter(|it| may_exist(it) || sluice_client::is_s3(it)))?;
            // A prefix on S3 stands for these.
            destination.spare(self.inputs.iter().filter_map(|input| match input {
                Input::File(file) if sluice_client::is_s3(&file.name) => Some(&file.name),
                _ => None,
            }))?;
            if let Some(NewAdoption { folder, options, .. }) = self.adoption()? {
                let folder = PathBuf::from(folder);
                match options.only.is_empty() {
                    true => destination.spare_all_below(&folder)?,
                    false => destination.spare(options.only.iter().map(|it| folder.join(it)))?,
                }
            }
            Ok(())
        };
        let mut destination = run.output.destination_if(spare_inputs).await?;
        destination.iter_mut().for_each(|destination| destination.deliver = self.args.deliver);
        Ok((run, destination))
    }

    /// Opens the job, which also finds most mistakes before they are submitted.
    pub fn spec(self, user: &str, registry: &Registry) -> Result<OpenedJob> {
        let folder = sluice_client::private_folder()?;
        let host = Host { folder: folder.path().into(), ..Host::of_user() };
        let (mut spec, job) = spec_of(self.program.clone(), &host, user, registry)?;
        spec.legend.names.options = given_options(&self.program.kind, &self.matches, registry);
        let names = self.inputs.iter().map(|input| match input {
            Input::File(file) => Some(file.name.as_str()),
            Input::Dataset(_) => None,
        });
        if let Some(names) = names.collect::<Option<Vec<_>>>() {
            spec.legend.cautions.settle_paths(names.into_iter()).map_err(anyhow::Error::msg)?;
        }
        let files = self.inputs.iter().filter_map(|input| match input {
            Input::File(DataFile { location: Location::Shared(file), .. }) => {
                Some(Path::new(&file.path))
            }
            _ => None,
        });
        let paths = files.chain(self.paths().map(PathBuf::as_path));
        let spec = JobSpec {
            delivered_inputs: sluice_client::delivered_among(paths).into(),
            token: self.args.token.unwrap_or(spec.token),
            priority: self.args.priority,
            inputs: self.inputs,
            split_bytes: self.args.split_size,
            partition_bytes: self.args.partition_size,
            reducers: self.args.reducers,
            stages: self.args.stages,
            waves: self.args.waves,
            copies: self.args.copies.unwrap_or_default(),
            reuse: self.args.reuse,
            sets_aside_bad_files: self.args.set_aside_bad_files,
            changes: (self.args.deliver == Deliver::Changes)
                .then_some(self.args.since.unwrap_or(Since::LastDelivered)),
            ..spec
        };
        let source = |file: &OnDemand| Some((file.hash, job.on_demand_source(file.hash)?));
        let sources = spec.program.on_demand.iter().filter_map(source).collect();
        Ok(OpenedJob { spec, format: job.output_format(), sources })
    }
}

/// Opens a program, and says all that follows from that alone. The job has no input yet.
pub fn spec_of(
    mut program: sluice_protocol::Program,
    host: &Host,
    user: &str,
    registry: &Registry,
) -> Result<(JobSpec, Box<dyn sluice_mapreduce::Job>)> {
    let job = registry.open(&program, host)?;
    let on_demand = |hash| OnDemand { hash, dataset: String::new() };
    program.on_demand = job.on_demand().into_iter().map(on_demand).collect();
    program.on_demand.extend(job.uploads().into_iter().map(sluice_client::uploaded_first));
    let mut legend = Box::new(job.legend());
    legend.names.preparation = registry.preparation(&program.kind)?.into();
    legend.cautions = job.cautions();
    let spec = JobSpec {
        refuses_equal_inputs: job.refuses_equal_inputs(),
        stands_for_input: job.stands_for_its_input(),
        legend,
        bound_hints: job.bound_hints(),
        selectivity: job.selectivity(),
        user: user.into(),
        staged: job.staged().map(|staged| staged.staging()),
        series: job.staged().and_then(|staged| staged.series()),
        cohort: match job.summarizes().map(|job| job.spec()) {
            None => sluice_protocol::CohortUse::Never,
            Some(Err(reason)) => sluice_protocol::CohortUse::Unfit(reason),
            Some(Ok(spec)) => sluice_protocol::CohortUse::Fit(spec.into()),
        },
        ..JobSpec::new(sluice_client::own_token(), program, Vec::new())
    };
    Ok((spec, job))
}

fn since(text: &str) -> Result<Since, String> {
    if text == "none" { Ok(Since::Start) } else { crate::args::job_id(text).map(Since::Job) }
}

fn reuse() -> impl TypedValueParser<Value = Reuse> {
    let names = PossibleValuesParser::new(["all", "pileups", "none"]);
    names.try_map(|name| serde_json::from_value(name.into()))
}

/// Reads what is to be delivered.
pub fn deliver() -> impl TypedValueParser<Value = Deliver> {
    let names = PossibleValuesParser::new(["all", "changes"]);
    names.map(|name| if name == "all" { Deliver::All } else { Deliver::Changes })
}

/// Reads how many copies an adopted file should have.
pub fn declared_copies() -> impl TypedValueParser<Value = DeclaredCopies> {
    let declare = |count| if count == 1 { DeclaredCopies::One } else { DeclaredCopies::Two };
    clap::value_parser!(u8).range(1..=2).map(declare)
}

/// Reads a number of copies.
pub fn copies() -> impl TypedValueParser<Value = Copies> {
    value_parser!(u8).range(i64::from(Copies::MIN)..=i64::from(Copies::MAX)).map(Copies::Exactly)
}

/// Reads a size other than zero.
pub fn nonzero_bytes(text: &str) -> Result<u64, String> {
    Some(parse_bytes(text)?).filter(|bytes| *bytes > 0).ok_or("it cannot be zero".into())
}
