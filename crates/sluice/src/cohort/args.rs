//! The options of `sluice cohort`.

use crate::job_args::{OutputArgs, nonzero_bytes};
use clap::{Args, Subcommand};
use sluice_folder::Since;
use std::num::NonZeroUsize;
use std::path::PathBuf;

/// The job whose options `init` takes.
pub const KIND: &str = "variants";

#[derive(Subcommand)]
pub enum Command {
    /// Make an empty cohort, and fix the options by which its files are counted
    ///
    /// It keeps a packed copy of the reference. Whoever can read it can read everybody's counts.
    #[command(after_help = "Example:\n  sluice cohort init study --reference ref.fa --genotypes")]
    Init {
        #[command(flatten)]
        at: Url,
    },
    /// Count the files that the cohort lacks. Any number of these may run at once
    ///
    /// A file is known by its name, without its folder. It may be deleted afterwards.
    #[command(after_help = "Examples:
  sluice cohort add study *.cram
  sluice cohort add study --input-list files.txt --part $SLURM_ARRAY_TASK_ID/50")]
    Add(AddArgs),
    /// Make a version of the present files, which questions are then about
    #[command(after_help = "Example:\n  sluice cohort update study -o tonight")]
    Update {
        #[command(flatten)]
        at: Url,
        #[command(flatten)]
        output: OutputArgs,
        /// The version that the changes in -o count from, or none to call every sample new [default: the last whose
        /// changes were delivered to you]
        #[arg(long, value_name = "VERSION", value_parser = since, requires = "output")]
        since: Option<Since>,
        /// Make the sums and the index again from the stored counts, in place of any that are damaged
        // It is off since it reads all counts, where a night reads only the new ones. See journal/cohort-in-a-folder.md.
        #[arg(long)]
        afresh: bool,
        #[command(flatten)]
        machine: Machine,
    },
    /// Leave samples out from now on. The next update and sweep erase them
    #[command(after_help = "Example:
  sluice cohort withdraw study S001 && sluice cohort update study -o tonight && sluice cohort sweep study")]
    Withdraw {
        #[command(flatten)]
        at: Url,
        /// Their names
        #[arg(required = true, value_name = "SAMPLE")]
        samples: Vec<String>,
        /// Go by the recorded names, also where a sample sheet has put those in doubt
        // Spares a refusal. It is off since a wrong name erases another person for good. See
        // journal/cohort-in-a-folder.md.
        #[arg(long)]
        confirm: bool,
    },
    /// Undo a withdrawal. The samples' files must then be added again
    Readmit {
        #[command(flatten)]
        at: Url,
        /// Their names
        #[arg(required = true, value_name = "SAMPLE")]
        samples: Vec<String>,
    },
    /// Give counted reads to other samples, without their files
    Relabel {
        #[command(flatten)]
        at: Url,
        /// The new samples of the files that it names, by their names in the cohort
        #[arg(long, value_name = "FILE", required_unless_present = "headers")]
        sample_sheet: Option<PathBuf>,
        /// Let all files go by their headers
        #[arg(long, conflicts_with = "sample_sheet")]
        headers: bool,
    },
    /// Take files out of the next version
    Drop {
        #[command(flatten)]
        at: Url,
        /// Their names in the cohort
        #[arg(required = true, value_name = "FILE")]
        files: Vec<String>,
    },
    /// List the versions, or the files
    Ls {
        #[command(flatten)]
        at: Url,
        /// List the files and their samples
        #[arg(long, alias = "samples")]
        files: bool,
    },
    /// Read all of the cohort, and name what is missing or damaged
    Verify {
        #[command(flatten)]
        at: Url,
    },
    /// Delete what is no longer needed, and the versions that have a withdrawn sample
    Sweep {
        #[command(flatten)]
        at: Url,
        /// Also delete all but the last so many versions [default: keep all]
        #[arg(long, value_name = "VERSIONS")]
        keep: Option<NonZeroUsize>,
    },
}

#[derive(Args)]
pub struct Url {
    /// The cohort's folder, or s3://BUCKET/PREFIX
    #[arg(value_name = "URL")]
    pub url: PathBuf,
}

#[derive(Args)]
pub struct AddArgs {
    #[command(flatten)]
    pub at: Url,
    /// Files, s3:// URLs, or folders of files. A file in a subfolder is known by its path below the folder
    #[arg(required_unless_present_any = ["input_list", "sexes"], value_name = "FILE")]
    pub inputs: Vec<PathBuf>,
    /// A text file that names more of those, one on each line
    #[arg(long, value_name = "FILE")]
    pub input_list: Vec<PathBuf>,
    /// Read the subfolders of a folder too, as is done anyway on S3
    // This and --flat are off for the same reason as a job's: see journal/complete-input.md.
    #[arg(long, conflicts_with = "flat")]
    pub recursive: bool,
    /// Leave the subfolders of a folder out
    #[arg(long)]
    pub flat: bool,
    /// Let a file take the place of other content that has its name
    // It is off since two runs often give different people's files one name. See journal/cohort-in-a-folder.md.
    #[arg(long)]
    pub replace: bool,
    /// Take only the Ith of N shares of the files, as a task of an array does. I counts from 1
    #[arg(long, value_name = "I/N", value_parser = part)]
    pub part: Option<Part>,
    /// Name the samples of these files by a table, as for `sluice run variants`. It may name other files too
    #[arg(long, value_name = "FILE")]
    pub sample_sheet: Option<PathBuf>,
    /// Record or correct sexes, from lines of a sample and M or F, or from a PED file
    #[arg(long, value_name = "FILE")]
    pub sexes: Option<PathBuf>,
    /// Pass over the reads on contigs that the reference lacks, and let the sample sheet name only some files
    // Off by default: see --skip-unknown in crates/variants/src/options/mod.rs, and journal/untidy-input.md.
    #[arg(long)]
    pub skip_unknown: bool,
    /// Go on without the new files that are bad. Each update names them, until they are added or dropped
    // Off by default: see --set-aside-bad-files in job_args.rs, and journal/untidy-input.md.
    #[arg(long)]
    pub set_aside_bad_files: bool,
    #[command(flatten)]
    pub machine: Machine,
}

#[derive(Args, Clone, Copy, Default)]
pub struct Machine {
    /// Threads [default: one for each core]
    #[arg(long, value_name = "N")]
    pub threads: Option<NonZeroUsize>,
    /// Memory for all threads together [default: 1GiB]
    #[arg(long, value_name = "BYTES", value_parser = nonzero_bytes)]
    pub memory: Option<u64>,
}

/// One of several shares of the files.
#[derive(Clone, Copy)]
pub struct Part {
    /// Counted from 0.
    pub place: usize,
    pub count: usize,
}

fn part(text: &str) -> Result<Part, String> {
    let numbers =
        text.split_once('/').and_then(|(one, all)| one.parse().ok().zip(all.parse().ok()));
    match numbers {
        Some((number @ 1.., count)) if number <= count => Ok(Part { place: number - 1, count }),
        _ => Err("write it as 3/50, with a first number from 1 to the second".into()),
    }
}

fn since(text: &str) -> Result<Since, String> {
    match text {
        "none" => Ok(Since::Start),
        _ => version(text).map(Since::Version),
    }
}

/// `changes.tsv` writes a version as it does a job.
pub fn version(text: &str) -> Result<u64, String> {
    let number = crate::args::job_id(text).map(|job| job.0);
    number.map_err(|_| "a version is a number; `sluice cohort ls` lists them".into())
}

/// Gives `init` the options of the job.
pub fn with_job_options(
    cohort: clap::Command,
    registry: &sluice_mapreduce::Registry,
) -> clap::Command {
    let Some(job) = registry.commands().into_iter().find(|job| job.get_name() == KIND) else {
        return cohort;
    };
    // `init` refuses these, and says what to do instead.
    let is_refused = |id: &str| ["sample_sheet", "samples", "samples_file", "pooled"].contains(&id);
    let shown = |option: &clap::Arg| {
        option.clone().hide(option.is_hide_set() || is_refused(option.get_id().as_str()))
    };
    cohort.mut_subcommand("init", |init| init.args(job.get_arguments().map(shown)))
}
