//! Withdraws labels from a data set, and finds the outputs that still have them.
//!
//! A file is touched only if it is [shown](NamedFile::is_shown) whose it is, and nobody is withdrawn while one that may be
//! hers is not. It is dropped only if all of its records are known to be withdrawn. Those that its header gives to no
//! label go by the file's name, and only reading it shows whether there are any.
//!
//! An output *holds* her if it was made from the data set and names her, or if it has counted all of a file
//! of hers under whatever name. Any other output of the data set is passed over only if its own list of
//! labels, or the time of its job, shows that it lacks her. The rest are reported as doubtful.

use super::Listing;
use super::naming::{NamedFile, Naming};
use crate::error::{Error, Result};
use crate::{Client, own_token};
use serde::Serialize;
use sluice_mapreduce::Registry;
use sluice_protocol::{
    Consent, Descendant, Descendants, JobId, NamedBy, Refusal, Request, name_hash,
};
use std::collections::{BTreeMap, BTreeSet, HashSet};

/// What a withdrawal has done, and has found.
#[derive(Debug, Default, Serialize)]
pub struct Withdrawal {
    /// The files that it took out.
    pub dropped_files: BTreeSet<String>,
    /// Those that stay for their other labels.
    pub kept_files: BTreeSet<String>,
    /// Those of them that stay only for records that their headers give to no label.
    pub ungrouped_files: Vec<String>,
    /// The files whose labels are not known, and which it therefore left alone.
    pub unknown_files: Vec<String>,
    /// The files that declare one of the labels, but that the newest output gives to others.
    pub renamed_files: Vec<String>,
    /// The outputs and the running jobs that have any of the labels, or may.
    pub outputs: Vec<Holder>,
    /// How many outputs may too, of which the caller may be told nothing.
    pub untraced_outputs: u32,
}

/// A job that has a withdrawn label, or may.
#[derive(Debug, Serialize)]
pub struct Holder {
    /// The job.
    pub job: JobId,
    /// Its user.
    pub user: String,
    /// The labels.
    pub samples: Vec<String>,
    /// Why it cannot be told, unless it is certain.
    pub doubt: Option<String>,
    /// Whether the job has yet to end.
    pub running: bool,
    /// Whether its output is on no worker that is up.
    pub lost: bool,
    /// Whether its output has been removed since.
    pub removed: bool,
}

/// What an output's own list says of the labels that are asked about.
struct Sighting {
    named: BTreeSet<String>,
    /// Why it may have others of them.
    doubt: Option<String>,
    /// Whether it may have records under a name that the data set does not know.
    has_strangers: bool,
    /// Whether it has told its labels.
    is_listed: bool,
}

impl Sighting {
    /// `known` are the data set's labels.
    fn new(listing: Listing, labels: &BTreeSet<String>, known: &HashSet<&String>) -> Sighting {
        let names = match &listing {
            Ok(listed) => listed.names(),
            Err(why) => {
                return Sighting {
                    named: BTreeSet::new(),
                    doubt: Some(why.clone()),
                    has_strangers: true,
                    is_listed: false,
                };
            }
        };
        let named = BTreeSet::from_iter(
            names.iter().copied().filter(|name| labels.contains(*name)).cloned(),
        );
        let is_foreign = named.is_empty() && !names.iter().any(|name| known.contains(name));
        let has_strangers = names.iter().any(|name| !known.contains(name));
        Sighting {
            named,
            has_strangers,
            is_listed: true,
            doubt: is_foreign.then(|| "it has other names for its samples".into()),
        }
    }

    /// Whether it could have her records, and not the name that her file declares.
    fn hides_names(&self, job: &Descendant) -> bool {
        job.is_committed
            && !job.is_lost
            && (!self.is_listed || self.has_strangers && matches!(job.names, NamedBy::Sheet(_)))
    }

    fn judge(self, job: &Descendant, labels: &BTreeSet<String>, heeds: bool) -> Option<Holder> {
        let open = labels.iter().filter(|label| !(heeds && job.comes_after.contains(*label)));
        let with_files =
            BTreeSet::from_iter(open.clone().filter(|label| job.has_files_of.contains(*label)));
        let is_counted =
            |label: &&String| self.named.contains(*label) || self.has_strangers && !job.is_subset;
        let by_name = self.named.iter().filter(|_| job.is_of_dataset == Some(true));
        let certain =
            BTreeSet::from_iter(with_files.iter().copied().filter(is_counted).chain(by_name));
        let (samples, doubt) = match job.is_of_dataset {
            _ if !certain.is_empty() => (certain, None),
            _ if !with_files.is_empty() && (self.has_strangers || !job.is_subset) => {
                (with_files, Some("it has read a file of hers".into()))
            }
            // It has left out her name, but may have called her otherwise.
            _ if !job.has_files_of.is_empty() && self.has_strangers => (
                job.has_files_of.iter().collect(),
                Some("it has read a file of hers during an earlier withdrawal".into()),
            ),
            Some(false) if !self.named.is_empty() => {
                (self.named.iter().collect(), Some("it has that name, but from other input".into()))
            }
            None if !self.named.is_empty() => (
                self.named.iter().collect(),
                Some("it has that name, and its input is not recorded".into()),
            ),
            Some(false) if heeds && job.may_have_copies && self.hides_names(job) => (
                labels.iter().collect(),
                Some("it pools or renames other input, which may be a copy of her file".into()),
            ),
            Some(false) => return None,
            Some(true) | None => (open.collect(), Some(self.doubt?)),
        };
        let samples = Vec::from_iter(samples.into_iter().cloned());
        let (user, running) = (job.user.clone(), !job.is_committed);
        (!samples.is_empty()).then_some(Holder {
            job: job.job,
            user,
            samples,
            doubt,
            running,
            lost: job.is_lost,
            removed: false,
        })
    }
}

/// The labels of one withdrawal, and the hashes of those that were withdrawn before it.
struct Leaving<'a> {
    labels: &'a BTreeSet<String>,
    earlier: &'a BTreeSet<u64>,
}

impl Leaving<'_> {
    fn is_out(&self, label: &String) -> bool {
        self.labels.contains(label) || self.earlier.contains(&name_hash(label))
    }

    /// Whether it takes the last of a file's known labels.
    fn empties(
        &self,
        NamedFile { declared, labels, is_counted, .. }: &NamedFile,
        naming: &Naming,
    ) -> bool {
        let are_out = |labels: &[String]| labels.iter().all(|label| self.is_out(label));
        // The output lacks whoever was withdrawn at its time. One with a sheet leads only while they all still are.
        let is_by_sheet =
            *is_counted && naming.has_read_all && matches!(naming.names, NamedBy::Sheet(_));
        let hides_nobody = is_by_sheet || declared.len() <= labels.len() || are_out(declared);
        labels.iter().any(|label| self.labels.contains(label)) && are_out(labels) && hides_nobody
    }

    /// Whether records that go by a file's name would have it marked, or would save it from being dropped.
    fn turns_on_undeclared(&self, file: &NamedFile, naming: &Naming) -> bool {
        let stem = file.stem();
        if !file.is_shown() || file.labels.contains(&stem) || file.declared == [stem.as_str()] {
            false
        } else if self.labels.contains(&stem) {
            let is_settled = file.is_counted && naming.has_read_all;
            !is_settled && !file.is_renamed
        } else {
            self.empties(file, naming) && !self.is_out(&stem)
        }
    }
}

impl Naming {
    /// The request that withdraws these labels, and what it does to the files.
    fn plan(&self, leaving: &Leaving<'_>) -> (Consent, Withdrawal) {
        let labels = leaving.labels;
        let mut done = Withdrawal { unknown_files: self.doubtful_files(), ..Withdrawal::default() };
        let mut files = BTreeMap::from_iter(labels.iter().map(|label| (label.clone(), Vec::new())));
        let mut taken = BTreeMap::new();
        let shown = self.files.iter().filter(|file| file.is_shown());
        for file @ NamedFile { name, declared, labels: own, .. } in shown {
            let hers = Vec::from_iter(own.iter().filter(|label| labels.contains(*label)));
            if hers.is_empty() {
                done.renamed_files.extend(
                    declared.iter().any(|label| labels.contains(label)).then(|| name.clone()),
                );
                continue;
            }
            hers.into_iter()
                .for_each(|label| files.entry(label.clone()).or_default().push(name.clone()));
            if file.is_counted || leaving.empties(file, self) {
                let present =
                    own.iter().filter(|label| !leaving.earlier.contains(&name_hash(label)));
                taken.insert(name.clone(), present.cloned().collect());
            }
            match leaving.empties(file, self) {
                true => done.dropped_files.insert(name.clone()),
                false => done.kept_files.insert(name.clone()),
            };
        }
        (
            Consent::Withdraw {
                state: self.state,
                labels: files,
                dropped: done.dropped_files.clone(),
                taken: (self.job, self.names, taken),
                has_no_old_sheet: self.goes_by_headers(),
                sheet_lines: self.sheet_lines.clone().unwrap_or_default(),
            },
            done,
        )
    }

    /// A file of hers that was overlooked would stay, with its pileups, and be counted under any other name.
    /// A header that names somebody else will do only for those who go by the names that their files declare.
    fn check_files_are_known(&self, dataset: &str, labels: &BTreeSet<&String>) -> Result<()> {
        let (mut declared, mut is_renamed) = (BTreeSet::new(), false);
        for file in &self.files {
            for label in file.labels.iter().filter(|label| labels.contains(label)) {
                is_renamed |= !file.declared.contains(label);
                declared.insert(label);
            }
        }
        let names_her = |file: &NamedFile| {
            file.labels.iter().chain(file.disputes.keys()).any(|label| labels.contains(label))
        };
        let may_be_hers = |file: &&NamedFile| {
            file.is_unknown
                && (is_renamed || declared != *labels || file.is_nameless() || names_her(file))
        };
        let files = match &Vec::from_iter(self.files.iter().filter(may_be_hers))[..] {
            [] => {
                let mut hers = self.files.iter().filter(|file| names_her(file));
                return hers.find_map(|file| self.dispute_over(file)).map_or(Ok(()), Err);
            }
            [file] => file.name.clone(),
            [file, others @ ..] => format!("{} and {} more", file.name, others.len()),
        };
        let why = self.missed_sheet.map_or(String::new(), |job| {
            format!(
                ": job {job} may have renamed them by a sample sheet, and you can read no output \
                 that has its names for all samples (if it has yet to end, wait for it)"
            )
        });
        Err(Error::Local(format!(
            "nobody was withdrawn, since it is not known whose reads are in {files}{why}; first count \
             all of data:{dataset}, with its sample sheet if it has one, without --count-mates-once, \
             and with --deliver changes if it is large; if it has no sheet now, then give that \
             job as --names-of"
        )))
    }

    fn dispute_over(&self, NamedFile { name, labels, disputes, .. }: &NamedFile) -> Option<Error> {
        let ((other, other_job), job) = disputes.first_key_value().zip(self.job)?;
        let labels = if labels.is_empty() { "nobody".into() } else { labels.join(", ") };
        Some(Error::Local(format!(
            "nobody was withdrawn, since the jobs disagree on whose reads are in {name}: job-{job} \
             has {labels}, and job-{other_job} has {other}; give the one that is right as --names-of"
        )))
    }

    fn no_such_label(&self, dataset: &str, label: &String) -> Error {
        let declaring = self.files.iter().find(|file| file.declared.contains(label));
        let advice = match declaring.zip(self.job) {
            Some((NamedFile { name, labels, .. }, job)) => {
                format!(
                    "{name} has that name in its header, but job-{job} calls it {}",
                    labels.join(", ")
                )
            }
            None => format!("`sluice data ls {dataset} --samples` lists them"),
        };
        Error::Local(format!("{dataset} has no sample {label}, and nobody was withdrawn; {advice}"))
    }
}

/// Says how to go on, and keeps what the error says of whether a retry can help.
fn unread(dataset: &str, file: &str, error: Error) -> Error {
    let reason = format!(
        "nobody was withdrawn, since {file} cannot be read to see whose its reads are ({error}); repeat \
         this when it can, or first take it out with `sluice data drop {dataset} {file}`"
    );
    match error {
        Error::Refused(refusal) => Error::Refused(Refusal { reason, ..refusal }),
        Error::Unreachable(_) => error,
        _ => Error::Local(reason),
    }
}

impl Client {
    /// Withdraws labels from a data set, all or none. It may be repeated, to list their outputs again.
    /// With `names_of`, that job's output alone says whose the files are. Call [`Client::confirm_withdrawals`] afterwards.
    pub async fn withdraw(
        &mut self,
        name: &str,
        labels: &BTreeSet<String>,
        names_of: Option<JobId>,
        registry: &Registry,
    ) -> Result<Withdrawal> {
        let (before, mut naming) = self.naming(name, labels, names_of, registry).await?;
        let is_new = |label: &String| !before.withdrawn.contains(&name_hash(label));
        if labels.iter().any(is_new) {
            naming.check_files_are_known(
                name,
                &labels.iter().filter(|label| is_new(label)).collect(),
            )?;
        }
        // A repeat records the lines that version 6 did not keep.
        if !labels.iter().all(is_new) && !before.unrecorded.is_empty() && names_of.is_none() {
            let old = self.old_lines(name, &before, registry).await?;
            if old.may_have_sheet {
                let all = naming.sheet_lines.get_or_insert_default();
                for ((label, file), lines) in old.by_label_and_file {
                    if labels.contains(&label) && !lines.is_empty() {
                        all.entry(label).or_default().entry(file).or_insert(lines);
                    }
                }
            }
        }
        let leaving = Leaving { labels, earlier: &before.withdrawn };
        let ungrouped_files = self.name_undeclared(name, &mut naming, &leaving, registry).await?;
        let known = HashSet::from_iter(naming.files.iter().flat_map(|file| &file.labels));
        let is_missing = |label: &&String| !known.contains(label) && is_new(label);
        if let Some(label) = self
            .first_in_no_output(labels.iter().filter(is_missing).collect(), &before, registry)
            .await?
        {
            return Err(naming.no_such_label(name, label));
        }
        let (consent, mut done) = naming.plan(&leaving);
        done.ungrouped_files = ungrouped_files;
        self.change(Request::Consent { name: name.into(), token: own_token(), consent }).await?;

        let traced = async {
            let after = self.descendants(name, labels).await?;
            done.untraced_outputs = after.untraced;
            for job in after.jobs {
                let sighting = Sighting::new(self.listing(&job, registry).await?, labels, &known);
                let heeds = registry.labels_format(&job.kind).is_some();
                done.outputs.extend(sighting.judge(&job, labels, heeds));
            }
            Ok(done)
        };
        // Other kinds of error say that nothing has changed.
        let untraced = |why: &str| format!("its outputs were not traced ({why})");
        traced.await.map_err(|error| match error {
            Error::Unreachable(_) => Error::Unconfirmed(untraced("the cluster cannot be reached")),
            Error::Refused(refusal) if refusal.code.is_temporary() => {
                Error::Unconfirmed(untraced(&refusal.reason))
            }
            error => Error::Local(format!(
                "the withdrawal is made, but {}",
                untraced(&error.to_string())
            )),
        })
    }

    /// Reads the files whose fate turns on undeclared records, and gives their label to those that have some.
    /// Returns the files that this saves from being dropped.
    async fn name_undeclared(
        &mut self,
        name: &str,
        naming: &mut Naming,
        leaving: &Leaving<'_>,
        registry: &Registry,
    ) -> Result<Vec<String>> {
        let open = naming.files.iter().enumerate();
        let open = open.filter(|(_, file)| leaving.turns_on_undeclared(file, naming));
        let places = BTreeMap::from_iter(open.map(|(place, file)| (file.name.clone(), place)));
        let mut saved = Vec::new();
        if places.is_empty() {
            return Ok(saved);
        }
        let dataset = self.files_named(name, places.keys().cloned().collect()).await?;
        for stored in &dataset.files {
            let Some(&place) = places.get(&stored.name) else { continue };
            let file = &mut naming.files[place];
            let found = self.has_undeclared(&dataset, stored, registry).await;
            if found.map_err(|error| unread(name, &file.name, error))? {
                saved.extend((!leaving.is_out(&file.stem())).then(|| file.name.clone()));
                file.labels.push(file.stem());
            }
        }
        Ok(saved)
    }

    /// Somebody whose files were dropped can still be withdrawn, as long as an output has her.
    async fn first_in_no_output<'a>(
        &mut self,
        mut labels: BTreeSet<&'a String>,
        descendants: &Descendants,
        registry: &Registry,
    ) -> Result<Option<&'a String>> {
        for job in descendants.jobs.iter().rev().filter(|job| job.is_of_dataset != Some(false)) {
            if labels.is_empty() {
                break;
            }
            let listing = self.listing(job, registry).await?;
            let names = HashSet::<_>::from_iter(listing.iter().flat_map(|listed| listed.names()));
            labels.retain(|label| !names.contains(*label));
        }
        Ok(labels.pop_first())
    }
}
