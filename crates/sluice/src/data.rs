//! `sluice data`: the catalog of data sets.

use crate::cohort::carry;
use crate::global::Global;
use crate::input_args::read_list;
use crate::job_args::{OutputArgs, copies, declared_copies, nonzero_bytes};
use crate::outcome::{Outcome, on_one_line, say};
use crate::{samples, show, show_stores};
use anyhow::Result;
use serde_json::json;
use sluice_client::{Client, LocalFile, own_token};
use sluice_mapreduce::Registry;
use sluice_protocol::units::show_bytes;
use sluice_protocol::{
    AdoptOptions, Copies, DataFile, DatasetSummary, DeclaredCopies, Edit, Request, RollCall,
    Withdraw,
};
use std::collections::BTreeSet;
use std::convert::Infallible;
use std::path::PathBuf;
use std::sync::Arc;

#[derive(clap::Subcommand)]
pub enum Command {
    /// Upload files, and return when every copy of every block is synced
    #[command(after_help = "Example:
  sluice data put cohort *.bam && sluice run variants --reference ref.fa -o counts data:cohort")]
    Put {
        /// The new data set's name
        #[arg(value_parser = bare_name)]
        name: String,
        /// Its files
        #[arg(required = true, value_name = "FILE")]
        files: Vec<PathBuf>,
        /// The size of the blocks that are spread over the workers [default: the cluster's choice]
        #[arg(long, value_name = "BYTES", value_parser = nonzero_bytes)]
        block_size: Option<u64>,
        /// How many machines hold each block when the upload ends, and from then on [default: two,
        /// and later a third if there is a third machine]
        #[arg(long, value_name = "N", value_parser = copies())]
        copies: Option<Copies>,
        /// Uploads with one token are one upload, so a retry is safe [default: a new one]
        // Makes it safe to repeat the command, here and in the commands below; there is no measured
        // gain. It is off since only the caller knows that two commands are one. Give it in a
        // script that retries. See journal/identity-of-data.md and journal/editing-data-sets.md.
        #[arg(long)]
        token: Option<String>,
    },
    /// Make a data set of files that already lie on the workers' disks, without copying them
    ///
    /// Every worker reads and hashes its files, and files of one name must be identical. If you
    /// name the files, each must be found. Otherwise it takes the folder with its subfolders, and
    /// every worker must answer, since files that only an absent one has would be left out.
    #[command(after_help = "Example:\n  sluice data adopt cohort /scratch/reads")]
    Adopt {
        /// The new data set's name
        #[arg(value_parser = bare_name)]
        name: String,
        /// The folder on the workers: absolute, or relative to their roots
        folder: String,
        #[command(flatten)]
        files: FileArgs,
        #[command(flatten)]
        checks: AdoptArgs,
        /// Return at once. The data set gains its files as the workers come, jobs can count them
        /// meanwhile, and the copies are compared later
        // Lets jobs begin before every copy is hashed; `FirstNightArgs::adopt` in job_args.rs has
        // the figures. It is off since a plain adoption promises that a data set whose copies
        // differ never exists. Turn it on for new files, up to 50,000, that are to be counted while
        // the workers start. See journal/first-night.md.
        #[arg(long, conflicts_with = "trust_copies")]
        lazy: bool,
        /// Requests with one token are one request, so a retry is safe [default: a new one]
        #[arg(long)]
        token: Option<String>,
    },
    /// Add files to a data set, or replace some, in one step
    ///
    /// Jobs that have already been submitted read the data set as it was.
    #[command(after_help = "Examples:
  sluice data add cohort new/*.bam --remove withdrawn.bam
  sluice data add cohort --adopt /scratch/reads S401.bam S402.bam")]
    #[command(mut_arg("without", |arg| arg.requires("adopt")))]
    #[command(mut_arg("shared", |arg| arg.requires("adopt")))]
    #[command(mut_arg("job", |arg| arg.requires("adopt")))]
    #[command(mut_arg("flat", |arg| arg.requires("adopt")))]
    #[command(mut_arg("allow_unguarded", |arg| arg.requires("adopt")))]
    #[command(mut_arg("copies", |arg| arg.requires("adopt")))]
    #[command(mut_arg("trust_copies", |arg| arg.requires("adopt")))]
    Add {
        /// The data set
        #[arg(value_parser = bare_name)]
        name: String,
        #[command(flatten)]
        files: FileArgs,
        /// Upload nothing, but adopt the files from this folder on the workers
        // Saves the upload; the gain was not measured. It is off since adopted files are neither
        // replicated nor repaired. Give it for files that already lie on the workers. See
        // journal/editing-data-sets.md.
        #[arg(long, value_name = "FOLDER", required_unless_present_any = ["files", "input_list"])]
        adopt: Option<String>,
        /// Let a file take the place of one that has its name and other content
        // Swaps a file in one step; there is no measured gain. It is off so that a clash of names
        // cannot take a file out unnoticed. Turn it on for a file that was redone or mended.
        // journal/editing-data-sets.md treats edits, but not this flag.
        #[arg(long)]
        replace: bool,
        /// Adopt only the files that the data set has already, and pass over the rest of the folder
        // Records anew how its files are held, and gains no time. It is off since `add` is for new files.
        // Give it with --shared after an upgrade. See journal/bugs/upgrade-brings-dropped-files-back.md.
        #[arg(long, requires = "adopt", conflicts_with_all = ["files", "input_list"])]
        no_new_files: bool,
        /// Take this file out in the same step
        #[arg(long, value_name = "FILE")]
        remove: Vec<String>,
        /// The size of the blocks that are spread over the workers [default: the cluster's choice]
        #[arg(long, value_name = "BYTES", value_parser = nonzero_bytes, conflicts_with = "adopt")]
        block_size: Option<u64>,
        #[command(flatten)]
        checks: AdoptArgs,
        /// Requests with one token are one request, so a retry is safe [default: a new one]
        #[arg(long)]
        token: Option<String>,
    },
    /// Take files out of a data set, in one step. Adopted files stay where they are
    #[command(after_help = "Example:\n  sluice data drop cohort S017.bam S018.bam")]
    Drop {
        /// The data set
        #[arg(value_parser = bare_name)]
        name: String,
        /// The files, as `sluice data ls NAME` calls them
        #[arg(required = true, value_name = "FILE")]
        files: Vec<String>,
        /// Requests with one token are one request, so a retry is safe [default: a new one]
        #[arg(long)]
        token: Option<String>,
    },
    /// Leave samples out of all later jobs, and name the outputs that still hold them
    ///
    /// Files that have no other sample are dropped, and stay out if they are added again. It may be
    /// repeated, to list or remove the outputs later.
    #[command(after_help = "Example:\n  sluice data withdraw cohort S017 --outputs")]
    Withdraw {
        /// The data set
        #[arg(value_parser = bare_name)]
        name: String,
        /// The samples, as `sluice data ls NAME --samples` calls them
        #[arg(required = true, value_name = "SAMPLE")]
        samples: Vec<String>,
        /// Also delete the outputs that are certain to hold them
        // Completes an erasure in one command; there is no measured gain. It is off since those outputs
        // have everybody else's results too. See journal/samples-not-files.md.
        #[arg(long)]
        outputs: bool,
        /// Go ahead though a sample sheet has replaced the name or joined several under it, or may overrule a header
        // Settles a refusal, and gains nothing. It is off since a name that can be meant in two ways would then
        // delete somebody else's file. See journal/recorded-persons.md.
        #[arg(long)]
        confirm: bool,
        /// The same, but only if this job's names are the recorded ones
        // Off by default: see --confirm above, and journal/recorded-persons.md.
        #[arg(long, value_name = "JOB", value_parser = crate::args::job_id)]
        names_of: Option<sluice_protocol::JobId>,
    },
    /// Record that reads belong to other samples, and say whose they were
    ///
    /// The first sample sheet that names a file overrules its header. After that, only this command gives its reads
    /// to somebody else.
    #[command(after_help = "Example:\n  sluice data relabel cohort --sample-sheet samples.csv")]
    Relabel {
        /// The data set
        #[arg(value_parser = bare_name)]
        name: String,
        /// The sheet, as for `sluice run variants`. Files that it does not name stay as they are
        #[arg(long, value_name = "FILE", required_unless_present = "headers")]
        sample_sheet: Option<PathBuf>,
        /// Have every file go by its header instead
        // Undoes a sheet, and gains nothing. It is off since one of the two must be chosen. See journal/recorded-persons.md.
        #[arg(long, conflicts_with = "sample_sheet")]
        headers: bool,
        /// Makes the command safe to repeat: with the same token, it takes effect once
        #[arg(long)]
        token: Option<String>,
    },
    /// Count withdrawn samples again. Their dropped files must be added anew
    #[command(
        after_help = "Example:\n  sluice data readmit cohort S017 && sluice data add cohort S017.bam"
    )]
    Readmit {
        /// The data set
        #[arg(value_parser = bare_name)]
        name: String,
        /// The samples
        #[arg(required = true, value_name = "SAMPLE")]
        samples: Vec<String>,
    },
    /// Copy a data set's cohort store into a cohort in a folder or on S3. A repeat sends only what is new
    ///
    /// It first makes each side's withdrawals on the other. Whoever can read the cohort can read everybody's counts.
    #[command(after_help = "Example:\n  sluice data export cohort s3://backups/cohort")]
    Export {
        /// The data set
        #[arg(value_parser = bare_name)]
        name: String,
        /// The cohort, which is made if need be
        url: PathBuf,
        /// The cohort store, if the data set has several
        #[arg(long, value_name = "ID")]
        store: Option<String>,
        /// Send nothing. Record that the cohort has been deleted, so that withdrawals no longer name it
        #[arg(long, conflicts_with = "store")]
        forget: bool,
        #[command(flatten)]
        machine: crate::cohort::args::Machine,
    },
    /// Give a data set the files and the counts of such a cohort, without any read file
    ///
    /// It first makes each side's withdrawals on the other. A repeat sends only what the cluster lacks or has lost.
    #[command(after_help = "Example:\n  sluice data import cohort s3://backups/cohort")]
    Import {
        /// The data set, which is made if need be
        #[arg(value_parser = bare_name)]
        name: String,
        /// The cohort
        url: PathBuf,
        #[command(flatten)]
        machine: crate::cohort::args::Machine,
    },
    /// Say that a data set's objects are archived if S3 will not tell whether they are there
    #[command(after_help = "Example:\n  sluice data confirm-archived cohort")]
    ConfirmArchived {
        /// The data set
        #[arg(value_parser = bare_name)]
        name: String,
    },
    /// Say that a file's counted content is the right one, and not that of a copy which differs
    #[command(after_help = "Example:\n  sluice data confirm-content cohort S001.bam")]
    ConfirmContent {
        /// The data set
        #[arg(value_parser = bare_name)]
        name: String,
        /// The file, as `data ls NAME` shows it
        file: String,
    },
    /// After an upgrade, say that no file whose link is unknown was adopted by a link that may move
    #[command(after_help = "Example:\n  sluice data confirm-links cohort")]
    ConfirmLinks {
        /// The data set
        #[arg(value_parser = bare_name)]
        name: String,
    },
    /// Copy a data set into a folder
    #[command(after_help = "Example:\n  sluice data get cohort -o reads")]
    #[command(mut_arg("output", |arg| arg.required(true)))]
    Get {
        /// The data set
        #[arg(value_parser = bare_name)]
        name: String,
        /// Only these files. An adopted one comes from its stand-in
        files: Vec<String>,
        #[command(flatten)]
        output: OutputArgs,
    },
    /// List the data sets, and the outputs of jobs
    Ls {
        /// List the files and the cohort stores of this data set instead
        #[arg(value_parser = bare_name)]
        name: Option<String>,
        /// List its samples, each with its files and the outputs that hold it
        #[arg(long, requires = "name")]
        samples: bool,
    },
    /// Delete a data set or a job's output. Adopted files stay where they are
    #[command(after_help = "Example:\n  sluice data rm job-7")]
    Rm {
        /// The data set
        #[arg(value_parser = bare_name)]
        name: String,
        /// The token that an unanswered removal gave. Only the data set that it meant is removed
        #[arg(long, value_parser = removal_token)]
        token: Option<String>,
        /// Keep the data set, and remove only this cohort store of it, which no output may use
        #[arg(long, value_name = "ID", conflicts_with = "token")]
        store: Option<String>,
    },
}

#[derive(clap::Args)]
pub struct FileArgs {
    /// The files. Those to adopt are named by their paths below the folder, or by absolute ones
    /// [default: all there]
    #[arg(value_name = "FILE")]
    files: Vec<PathBuf>,
    /// A text file that names more of them, one on each line
    #[arg(long, value_name = "FILE")]
    input_list: Option<PathBuf>,
}

#[derive(clap::Args)]
pub struct AdoptArgs {
    /// Do without these workers, and the files that only they have
    // This and --shared save the wait for workers that are down; the gain was not measured. They are off
    // since only the user knows whether such a worker has files of its own. See journal/complete-input.md.
    #[arg(long, value_name = "WORKER,...", value_delimiter = ',')]
    #[arg(conflicts_with_all = ["files", "input_list", "shared"])]
    without: Vec<String>,
    /// The folder is on shared storage, so any one worker can say what is in it
    // Off by default: see --without above, and journal/complete-input.md.
    #[arg(long, conflicts_with_all = ["files", "input_list"])]
    shared: bool,
    /// Take only the files that this job reads [default: those of `variants` in a folder of aligned
    /// reads, those of `kmers` in one of FASTQ, and else all]
    // This and --flat say what a folder means, and gain nothing. They are off since they leave files out.
    // Give them if the folder has more than the input. See journal/complete-input.md.
    #[arg(long = "for", value_name = "JOB", conflicts_with_all = ["files", "input_list"])]
    job: Option<String>,
    /// Leave the folder's subfolders out
    // Off by default: see --for above, and journal/complete-input.md.
    #[arg(long, conflicts_with_all = ["files", "input_list"])]
    flat: bool,
    /// How many copies each file should have, 1 or 2. A file with fewer gets a stand-in [default: 2 if
    /// a quarter of the data set's files have two, and else as many as each has]
    // 1 saves the room of stand-ins, and 2 protects files that have no second copy. It has no fixed default
    // since an adoption should copy nothing unless the layout shows that copies are meant. See
    // journal/hashes-and-declared-copies.md.
    #[arg(long, value_name = "N", value_parser = declared_copies())]
    copies: Option<DeclaredCopies>,
    /// Hash one copy of each file now, and the others when they are first read. Until then only their
    /// lengths and their first and last 4 KiB are compared, and they count as copies
    // Saves half of the reading where files have two copies; the gain in time was not measured. It is off
    // since a copy that differs in its middle is then found only when it is needed. See
    // journal/hashes-and-declared-copies.md.
    #[arg(long)]
    trust_copies: bool,
    /// Adopt even an output of Sluice in which you cannot leave a note for its owner's --overwrite
    // Saves uploading a colleague's output; the gain was not measured. It is off since her
    // --overwrite without this cluster would replace the files, and the next one delete them. Turn it
    // on if she never does that. See journal/overwrite-keeps-the-old-folder.md.
    #[arg(long)]
    allow_unguarded: bool,
}

impl FileArgs {
    fn paths(mut self) -> Result<Vec<PathBuf>> {
        self.files
            .extend(self.input_list.as_deref().map(read_list).transpose()?.unwrap_or_default());
        Ok(self.files)
    }
}

impl AdoptArgs {
    fn options(self, folder: &str, files: FileArgs, registry: &Registry) -> Result<AdoptOptions> {
        Ok(AdoptOptions {
            only: names(folder, files.paths()?),
            roll_call: roll_call(self.without, self.shared || folder.starts_with("s3://")),
            kind: self.job.map(|job| registry.file_kind(&job)).transpose()?,
            is_flat: self.flat,
            trust_copies: self.trust_copies,
            is_lazy: false,
            copies: self.copies,
            takes_no_new_files: false,
        })
    }
}

/// Whom an adoption must hear from, by `--without` and `--shared`.
pub fn roll_call(without: Vec<String>, is_shared: bool) -> RollCall {
    match (is_shared, without.is_empty()) {
        (true, _) => RollCall::AnyOne,
        (false, true) => RollCall::Everyone,
        (false, false) => RollCall::Without(without.into_iter().collect()),
    }
}

/// The names under which an adoption of `folder` looks for these files. An absolute path, as a glob or
/// `find` gives it, loses the folder.
pub fn names(folder: &str, paths: Vec<PathBuf>) -> Arc<BTreeSet<String>> {
    let name = |path: PathBuf| {
        let start = if path.is_absolute() || path.starts_with("s3://") { folder } else { "." };
        path.strip_prefix(start).unwrap_or(&path).display().to_string()
    };
    Arc::new(paths.into_iter().map(name).collect())
}

/// A made-up token would stand for no data set, so the removal would succeed and do nothing.
fn removal_token(text: &str) -> Result<String, &'static str> {
    let is_id = text.len() == 16 && text.bytes().all(|it| matches!(it, b'0'..=b'9' | b'a'..=b'f'));
    is_id.then(|| text.into()).ok_or("give the token that `sluice data rm` printed, or none")
}

fn bare_name(text: &str) -> Result<String, Infallible> {
    Ok(text.strip_prefix("data:").unwrap_or(text).into())
}

pub async fn run(global: &Global, command: Command, registry: &Registry) -> Result<Outcome> {
    let mut client = global.client()?;
    Ok(match command {
        Command::Put { name, files, block_size, copies, token } => {
            let (files, token) =
                (LocalFile::list_inspected(&files, registry)?, token.unwrap_or_else(own_token));
            match client
                .put(&name, &files, block_size, copies.unwrap_or_default(), &token, None)
                .await
            {
                Ok(()) => {
                    made(&name, files.len() as u64, files.iter().map(|file| file.bytes).sum())
                }
                Err(error) => Outcome::of_request(error.into(), &token),
            }
        }
        Command::Adopt { name, folder, files, checks, lazy, token } => {
            let unguarded = checks.allow_unguarded;
            let options =
                AdoptOptions { is_lazy: lazy, ..checks.options(&folder, files, registry)? };
            adopt(&mut client, &name, &folder, options, unguarded, None, token).await
        }
        Command::Add {
            name,
            files,
            adopt: Some(folder),
            replace,
            no_new_files,
            remove,
            checks,
            token,
            ..
        } => {
            let (edit, unguarded) = (Some(Edit { remove, replace }), checks.allow_unguarded);
            let options = checks.options(&folder, files, registry)?;
            adopt(
                &mut client,
                &name,
                &folder,
                AdoptOptions { takes_no_new_files: no_new_files, ..options },
                unguarded,
                edit,
                token,
            )
            .await
        }
        Command::Add { name, files, replace, remove, block_size, token, .. } => {
            let (files, token) = (
                LocalFile::list_inspected(&files.paths()?, registry)?,
                token.unwrap_or_else(own_token),
            );
            let edit = Some(Edit { remove, replace });
            match client.put(&name, &files, block_size, Copies::Default, &token, edit).await {
                Ok(()) => {
                    let names = files
                        .iter()
                        .filter_map(|file| Some(file.path.file_name()?.to_str()?.into()));
                    samples::warn_of_left_out(&mut client, &name, names.collect()).await;
                    describe(&mut client, &name).await
                }
                Err(error) => Outcome::of_request(error.into(), &token),
            }
        }
        Command::Drop { name, files, token } => {
            let token = token.unwrap_or_else(own_token);
            let request = Request::RemoveFiles { name: name.clone(), token: token.clone(), files };
            match client.change(request).await {
                Ok(()) => describe(&mut client, &name).await,
                Err(error) => Outcome::of_request(error.into(), &token),
            }
        }
        Command::Get { name, files, output } => {
            let destination = output.required().await?;
            match files.is_empty() {
                true => client.fetch(&name, &destination, registry).await?,
                false => {
                    client
                        .fetch_stand_ins(&name, &files.into_iter().collect(), &destination)
                        .await?
                }
            }
            let folder = destination.path().to_string_lossy();
            Outcome::new(
                json!({ "name": name, "folder": folder }),
                format!("data:{name} is in {folder}"),
            )
        }
        Command::Withdraw { name, samples, outputs, confirm, names_of } => {
            let labels = samples.into_iter().collect();
            let request =
                Withdraw { labels, is_confirmed: confirm, names_of, ..Withdraw::default() };
            samples::withdraw(&mut client, &name, request, outputs, registry).await?
        }
        Command::Relabel { name, sample_sheet, headers: _, token } => {
            let sheet = sample_sheet.map(|path| registry.read_sheet(&path)).transpose()?;
            samples::relabel(&mut client, &name, sheet, token.unwrap_or_else(own_token), registry)
                .await?
        }
        Command::Readmit { name, samples } => samples::readmit(&mut client, name, samples).await?,
        Command::Export { name, url, forget: true, .. } => {
            carry::forget(client, name, &url).await?
        }
        Command::Export { name, url, store, machine, .. } => {
            carry::export(client, name, &url, store, machine, registry).await?
        }
        Command::Import { name, url, machine } => {
            carry::import(client, name, &url, machine, registry).await?
        }
        Command::ConfirmArchived { name } => {
            let text = format!("the objects of data:{name} that S3 hides count as archived");
            client.change(Request::Settle(sluice_protocol::Settlement::Archived(name))).await?;
            Outcome::done(text)
        }
        Command::ConfirmContent { name, file } => {
            let text = format!("{file} of data:{name} keeps the content that has been counted");
            let chosen = sluice_protocol::FileOfDataset { dataset: name, file };
            let settlement = sluice_protocol::Settlement::CountedContent(chosen);
            client.change(Request::Settle(settlement)).await?;
            Outcome::done(text)
        }
        Command::ConfirmLinks { name } => {
            let text = format!("data:{name} has no unknown links");
            client.change(Request::Settle(sluice_protocol::Settlement::NoLinks(name))).await?;
            Outcome::done(text)
        }
        Command::Ls { name: Some(name), samples: true } => {
            samples::list(&mut client, &name, registry, global.json).await?
        }
        Command::Ls { name: Some(name), samples: false } => {
            let files = client.dataset(&name).await?.0.files;
            let list = Vec::from_iter(files.iter().map(file_as_json));
            let all = client.datasets().await?;
            let summary = all.into_iter().find(|other| other.name == name).unwrap_or_default();
            let exports =
                summary.exports.iter().map(|url| format!("exported to {}\n", on_one_line(url)));
            let exports = String::from_iter(exports);
            Outcome::new(
                json!({ "files": list, "stores": summary.stores, "version": summary.version, "exports": summary.exports }),
                show::files(&files) + &show_stores::details(&summary) + &exports,
            )
        }
        Command::Ls { name: None, .. } => {
            let datasets = client.datasets().await?;
            Outcome::new(json!({ "datasets": datasets }), show::datasets(&datasets))
        }
        Command::Rm { name, store: Some(store), .. } => {
            let text = format!("the cohort store {store} of data:{name} is removed");
            client.change(Request::RemoveStore { name, store }).await?;
            Outcome::done(text)
        }
        Command::Rm { name, token, store: None } => {
            let (id, notes) = match token {
                Some(_) => (token, Default::default()),
                None => (client.id_of(&name).await?, client.adoption_notes(&name).await),
            };
            match (client.remove_exactly(&name, id.clone()).await, id) {
                (Ok(()), _) => {
                    notes.remove();
                    Outcome::done(format!("data:{name} is removed"))
                }
                (Err(error), Some(id)) => Outcome::of_request(error.into(), &id),
                (Err(error), None) => return Err(error.into()),
            }
        }
    })
}

fn file_as_json(file: &DataFile) -> serde_json::Value {
    let mut json = json!({ "name": file.name, "bytes": file.bytes });
    if file.adopted_copies().next().is_some() {
        json["wanted_copies"] = file.wanted_copies().into();
        json["on_shared_storage"] = file.on_shared_storage.into();
    }
    if file.location == sluice_protocol::Location::Archived {
        json["archived"] = true.into();
    }
    if let Some(difference) = file.difference() {
        json["left_out"] =
            file.unproved.left_out.iter().map(|(worker, _)| worker.as_str()).collect();
        let reader = |(job, worker): &_| json!({ "job": job, "copy_on": worker });
        json["difference"] = difference.into();
        json["read_by"] = file.unproved.readers.iter().map(reader).collect();
    }
    json
}

async fn adopt(
    client: &mut Client,
    name: &str,
    folder: &str,
    options: AdoptOptions,
    allows_unguarded: bool,
    edit: Option<Edit>,
    token: Option<String>,
) -> Outcome {
    let (token, is_edit) = (token.unwrap_or_else(own_token), edit.is_some());
    let notes = match client.note_ahead(name, folder, &options, allows_unguarded).await {
        Ok(notes) => notes,
        Err(error) => return Outcome::of_request(error.into(), &token),
    };
    let answer = client.adopt(name, folder, options.clone(), edit, &token).await;
    if answer.is_ok() {
        client.note_adoption(name, folder, &options).await;
    }
    client.settle_notes(notes, &answer).await;
    if let Err(error) = answer {
        return Outcome::of_request(error.into(), &token);
    }
    client.note_once_listed(name, folder, &options).await;
    if is_edit {
        samples::warn_of_left_out(client, name, BTreeSet::clone(&options.only)).await;
    }
    let summary = summary(client, name).await;
    let absent = summary.as_ref().map(|dataset| dataset.absent.clone()).unwrap_or_default();
    absent.warning().inspect(|warning| say(format_args!("warning: {warning}")));
    outcome_of(name, summary).with("workers_down", &absent.workers).with("absent", &absent)
}

/// What a data set now holds. The request has succeeded, whether or not this can be learned.
async fn describe(client: &mut Client, name: &str) -> Outcome {
    outcome_of(name, summary(client, name).await)
}

async fn summary(client: &mut Client, name: &str) -> Option<DatasetSummary> {
    client.datasets().await.ok()?.into_iter().find(|it| it.name == name)
}

fn outcome_of(name: &str, summary: Option<DatasetSummary>) -> Outcome {
    match summary {
        Some(DatasetSummary { incomplete: Some(why), .. }) => {
            Outcome::new(json!({ "name": name, "incomplete": why }), format!("data:{name}: {why}"))
        }
        Some(dataset) => made(name, dataset.files, dataset.bytes),
        None => Outcome::new(json!({ "name": name }), format!("data:{name} is ready")),
    }
}

fn made(name: &str, files: u64, bytes: u64) -> Outcome {
    let text = format!("data:{name} holds {} in {}", show_bytes(bytes), show::count(files, "file"));
    Outcome::new(json!({ "name": name, "files": files, "bytes": bytes }), text)
}
