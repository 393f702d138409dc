//! The commands, and what `--help` says of them.

use crate::global::Global;
use crate::job_args::{FirstNightArgs, JobArgs, OutputArgs, RunArgs, deliver};
use crate::{admin, data};
use clap::error::{ContextKind, ErrorKind};
use clap::{Args, CommandFactory, Parser, Subcommand};
use sluice_client::Deliver;
use sluice_mapreduce::Registry;
use sluice_protocol::JobId;
use std::path::PathBuf;

/// A batch map-reduce engine whose shuffle is planned
#[derive(Parser)]
#[command(name = "sluice", version, max_term_width = 110)]
#[command(after_help = "Examples:
  sluice run variants --reference ref.fa -o counts *.bam    on this machine, or on $SLUICE_CLUSTER
  sluice cluster up                                         start a cluster on this machine
  sluice run variants --help                                the options of one job

Exit status:
  0  done      2  wrong arguments                     4  outcome unknown
  1  failed    3  not done, but a retry may help    130  interrupted")]
pub struct Cli {
    #[command(subcommand)]
    pub command: Command,
    #[command(flatten)]
    pub global: Global,
}

#[derive(Subcommand)]
pub enum Command {
    /// Run a job and wait for it: on the cluster if one is named, or else on this machine
    ///
    /// Exits 0 only if the job is committed. Ctrl-C cancels it.
    #[command(after_help = "Examples:
  sluice run variants --reference ref.fa -o counts *.bam
  sluice run kmers -k 21 -o kmers data:reads
  sluice run wordcount -o words data:job-7")]
    Run,
    /// Hand a job to the cluster and print its id, without waiting
    #[command(after_help = "Example:
  job=$(sluice submit variants --reference ref.fa data:cohort) && sluice wait $job -o counts")]
    Submit,
    /// Show a job's shares, predicted time and lower bound, without running it
    #[command(after_help = "Example:\n  sluice plan variants --reference ref.fa data:cohort")]
    Plan,
    /// Show where a job stands
    #[command(after_help = "Example:\n  sluice status 7 --json")]
    Status {
        /// The job's id
        #[arg(value_parser = job_id)]
        job: JobId,
    },
    /// Wait for a job's end, through any outage of the cluster
    ///
    /// Exits 0 only if the job is committed. Ctrl-C leaves it running.
    #[command(after_help = "Example:\n  sluice wait 7 -o counts")]
    Wait {
        /// The job's id
        #[arg(value_parser = job_id)]
        job: JobId,
        #[command(flatten)]
        output: OutputArgs,
        /// What -o gets [default: what the job was submitted for]
        #[arg(long, value_name = "WHAT", value_parser = deliver(), requires = "output")]
        deliver: Option<Deliver>,
    },
    /// Cancel a job. Fails if it was committed first
    #[command(after_help = "Example:\n  sluice cancel 7")]
    Cancel {
        /// The job's id
        #[arg(value_parser = job_id)]
        job: JobId,
    },
    /// Copy a committed job's output, or the answer to a question about it, into a folder or to standard output
    ///
    /// Without -o, it is printed. The workers find the answer, so that nothing else is moved.
    #[command(after_help = "Examples:
  sluice fetch 7 -o counts
  sluice fetch 7 -o s3://results/counts
  sluice fetch 7 --regions chr7:55000000-55300000 --samples A,B | bcftools view -H
  sluice fetch data:cohort --carriers --regions genes.bed --max-af 0.01 --min-gq 20
  sluice fetch data:cohort --carriers --alleles chr7:55191822:T:G
  sluice fetch data:cohort --no-samples --groups samples.tsv:population")]
    Fetch {
        /// The job's id, data:NAME for the newest output that counts all of that data set, or a cohort's folder or s3:// URL
        #[arg(value_name = "JOB|data:NAME|URL", value_parser = crate::fetch::source)]
        source: crate::fetch::Source,
        /// Which version of that cohort [default: the last]
        #[arg(long, value_name = "N", value_parser = crate::cohort::args::version)]
        version: Option<u64>,
        #[command(flatten)]
        output: OutputArgs,
        /// What -o gets. Only a job that was submitted with --deliver changes has changes
        #[arg(long, value_name = "WHAT", default_value = "all", value_parser = deliver())]
        deliver: Deliver,
    },
    /// Say what limited a job, and what more slots or workers would have saved
    #[command(after_help = "Example:\n  sluice report 7 --html job-7.html")]
    Report {
        /// The job's id
        #[arg(value_parser = job_id)]
        job: JobId,
        /// Also write the job's charts and a plot of its samples, as one file that needs nothing else
        #[arg(long, value_name = "FILE")]
        html: Option<PathBuf>,
    },
    /// Serve the dashboard to a browser on this machine, and print its link
    #[command(after_help = "Examples:
  sluice dashboard
  ssh -t -L 7403:127.0.0.1:7403 login-node sluice dashboard --port 7403")]
    Dashboard {
        /// The port on loopback [default: any that is free]
        #[arg(long, default_value_t = 0, hide_default_value = true)]
        port: u16,
    },
    /// List your jobs, and those that are shared with you
    Jobs,
    /// List the schedulers and the workers, and show the use of the slots
    Nodes,
    /// Keep files on the workers' disks, as named data sets
    #[command(subcommand)]
    Data(data::Command),
    /// Keep a cohort in a folder or on S3, so that a night reads only its new files. It needs no cluster
    #[command(
        subcommand,
        after_help = "Example:
  sluice cohort init study --reference ref.fa --genotypes
  sluice cohort add study *.cram
  sluice cohort update study -o tonight
  sluice fetch study --carriers --regions genes.bed"
    )]
    Cohort(crate::cohort::Command),
    /// Let others read a data set, or a job and its output. Operators also share folders
    #[command(after_help = "Examples:
  sluice share job-7 bob group:oncology
  sluice share group:oncology ada bob         (operators: put users in a group)
  sluice share /data/tumours group:oncology   (operators: let its jobs read a folder)")]
    Share(crate::access::SharingArgs),
    /// Undo `share`, and stop the downloads and jobs that depend on it
    #[command(after_help = "Example:\n  sluice unshare data:cohort bob")]
    Unshare(crate::access::SharingArgs),
    /// List what you have shared, and what is shared with you
    Shares,
    /// Show who read, wrote, shared or removed what is yours, and what you did
    Audit {
        /// How many of the latest entries to show
        #[arg(long, value_name = "N", default_value_t = 100)]
        last: u32,
    },
    /// Start or stop a whole cluster on this machine, or set one up on several
    #[command(subcommand)]
    Cluster(admin::ClusterCommand),
    /// Change a running cluster (operators only)
    #[command(subcommand)]
    Admin(admin::Command),
    /// Measure the ports, and how many transfers the switch carries (operators only)
    ///
    /// The cluster must be idle. The probe keeps within the configured slots, so set them to about
    /// twice what you expect first. It changes nothing, and prints the command that would.
    #[command(after_help = "Example:\n  sluice admin slots 96 && sluice probe")]
    Probe,
    /// Make, renew and revoke the credentials of a cluster and of its users
    #[command(subcommand)]
    Credentials(crate::credentials::Command),
    /// Be one of a cluster's three or five schedulers
    #[command(after_help = "Example:
  sluice scheduler --dir /var/lib/sluice --id 1 \\
    --peers 1=a:7400,2=b:7400,3=c:7400,4=d:7400,5=e:7400 \\
      --slots 48 --port-rate 1Gbit --credential scheduler.pem")]
    Scheduler(Box<Node<sluice_server::Config>>),
    /// Be a worker
    #[command(after_help = "Example:
  sluice worker --dir /scratch/sluice --cluster a:7400,b:7400,c:7400 \\
      --root /data --credential worker.pem")]
    Worker(Box<Node<sluice_worker::Config>>),
    /// Print a script that completes commands in a shell
    #[command(after_help = "Example:\n  source <(sluice completions bash)")]
    Completions {
        /// The shell
        shell: clap_complete::Shell,
    },
}

#[derive(Args)]
pub struct Node<C: Args> {
    /// Read options from this file, as `key = value` with the flags' names for keys. Flags win
    #[arg(long = "config", value_name = "FILE.toml")]
    config_file: Option<PathBuf>,
    #[command(flatten)]
    pub config: C,
}

/// All the commands, with each job of `registry` under `run`, `submit` and `plan`.
pub fn grammar(registry: &Registry) -> clap::Command {
    let jobs_with = |more: fn(clap::Command) -> clap::Command| {
        move |verb: clap::Command| {
            let jobs = registry.commands().into_iter().map(|job| more(JobArgs::augment_args(job)));
            verb.subcommands(jobs)
                .subcommand_required(true)
                .arg_required_else_help(true)
                .subcommand_value_name("JOB")
                .subcommand_help_heading("Jobs")
                .disable_help_subcommand(true)
        }
    };
    Cli::command()
        .mut_subcommand(
            "run",
            jobs_with(|job| RunArgs::augment_args(FirstNightArgs::augment_args(job))),
        )
        .mut_subcommand("submit", jobs_with(FirstNightArgs::augment_args))
        .mut_subcommand("cohort", |cohort| crate::cohort::args::with_job_options(cohort, registry))
        .mut_subcommand("fetch", |fetch| registry.look_up_options(fetch))
        .mut_subcommand("plan", jobs_with(std::convert::identity))
}

pub fn job_id(text: &str) -> Result<JobId, String> {
    let number = text.strip_prefix("job-").unwrap_or(text).parse();
    number.map(JobId).map_err(|_| "a job's id is a number; `sluice jobs` lists them".into())
}

/// Says what has taken the place of an option of an earlier release, if the error is about one.
pub fn explain_removed_option(error: clap::Error) -> clap::Error {
    let argument = error.get(ContextKind::InvalidArg).map(ToString::to_string);
    if error.kind() != ErrorKind::UnknownArgument || argument.as_deref() != Some("--allow-absent") {
        return error;
    }
    clap::Error::raw(
        ErrorKind::UnknownArgument,
        "--allow-absent is gone; name the workers to do without with --without WORKER,..., or give \
         --shared if the folder is on shared storage\n",
    )
}

#[cfg(test)]
mod tests {
    /// Release builds of clap do not check this themselves.
    #[test]
    fn no_two_options_of_a_command_share_a_name() {
        fn check(command: &clap::Command) {
            let mut names = std::collections::HashSet::new();
            for arg in command.get_arguments() {
                let flags = [
                    arg.get_long().map(|long| format!("--{long}")),
                    arg.get_short().map(|c| format!("-{c}")),
                ];
                for name in flags.into_iter().flatten().chain([arg.get_id().to_string()]) {
                    assert!(names.insert(name.clone()), "`{command}` has {name} twice");
                }
            }
            command.get_subcommands().for_each(check);
        }
        let mut grammar = super::grammar(&crate::registry());
        grammar.build();
        check(&grammar);
    }
}
