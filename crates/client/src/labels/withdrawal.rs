//! Withdraws labels from a data set, and finds the outputs that still have them.
//!
//! The catalog decides what is withdrawn, and which outputs *hold* it. The client finds out the two things that the
//! catalog cannot know: whether a file has reads without a group, and which names an output has. The names count only
//! for input that has no lanes in this data set, or whose lanes were not recorded exactly. Even there a name proves
//! something only if the catalog knows the output to have named its reads as the table does.

use super::relabel::HEADERS_IN_AN_EDIT;
use super::{Listing, MAX_TRIES, is_stale};
use crate::error::{Error, Result};
use crate::{Client, own_token};
use serde::Serialize;
use sluice_mapreduce::{OutputLabels, Registry};
use sluice_protocol::{
    Consent, Descendant, Descendants, ExpiredOutput, Header, JobId, NamedBy, Preview, Refusal,
    Request, Withdraw,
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
    /// The files that declare one of the labels, but that are recorded as others'.
    pub renamed_files: Vec<String>,
    /// The outputs and the running jobs that have any of the labels, or may.
    pub outputs: Vec<Holder>,
    /// How many outputs may too, of which the caller may be told nothing.
    pub untraced_outputs: u32,
    /// Whether the trash has outputs that expired under an earlier release, and that may too.
    pub untraced_trash: bool,
    /// The URLs of the exports that may still have any of the labels.
    pub exports: Vec<String>,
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
    /// Whether its output had expired, and was only in the trash.
    pub expired: bool,
}

impl Holder {
    fn new(job: &Descendant, samples: &BTreeSet<String>, doubt: Option<&str>) -> Option<Holder> {
        (!samples.is_empty()).then(|| Holder {
            job: job.job,
            user: job.user.clone(),
            samples: samples.iter().cloned().collect(),
            doubt: doubt.map(String::from),
            running: !job.is_committed,
            lost: job.is_lost,
            removed: false,
            expired: false,
        })
    }

    /// An output that has expired, after the withdrawal of these labels.
    fn expired(
        ExpiredOutput { job, user, holds, delays_erasure, .. }: ExpiredOutput,
        labels: &BTreeSet<String>,
    ) -> Holder {
        let removed = !holds.is_empty();
        let doubt = match delays_erasure {
            true => {
                "it has expired, and keeps a file that they share for up to seven days; to give it up and erase them now, repeat this with --confirm"
            }
            false => {
                "it has counted other input, and has expired; `sluice admin purge` takes it out of the trash"
            }
        };
        Holder {
            job,
            user,
            samples: if removed { &holds } else { labels }.iter().cloned().collect(),
            doubt: (!removed).then(|| doubt.into()),
            running: false,
            lost: false,
            removed,
            expired: true,
        }
    }
}

/// Judges by its own list an output of which the catalog is not certain. `known` are the data set's labels, and
/// `has_names` says whether such a job names any.
fn judge(
    job: &Descendant,
    listing: &Listing,
    labels: &BTreeSet<String>,
    known: &HashSet<String>,
    has_names: bool,
) -> Option<Holder> {
    let names = listing.as_ref().map(OutputLabels::names).unwrap_or_default();
    let named =
        BTreeSet::from_iter(names.iter().copied().filter(|name| labels.contains(*name)).cloned());
    let has_strangers = names.iter().any(|name| !known.contains(*name) && !labels.contains(*name));
    let by_name = |doubt| Holder::new(job, &named, doubt);
    let by_lanes = |doubt| Holder::new(job, &job.may_hold, Some(doubt));
    let hides_names = listing.is_err() || has_strangers && matches!(job.names, NamedBy::Sheet(_));
    let is_readable = job.is_committed && !job.is_lost;
    let proved = &(&named & &job.may_hold) - &job.may_be_misnamed;
    match job.is_of_dataset {
        Some(true) if !proved.is_empty() => Holder::new(job, &proved, None),
        None if !named.is_empty() => {
            by_name(Some("it has that name, and its input is not recorded"))
        }
        _ if !named.is_empty() && job.has_other_input => {
            by_name(Some("it has that name, but from other input"))
        }
        _ if let Err(why) = listing
            && !job.may_hold.is_empty() =>
        {
            by_lanes(why)
        }
        _ if has_strangers && !job.may_hold.is_empty() => {
            by_lanes("it has other names for its samples")
        }
        Some(true) if !job.may_be_misnamed.is_empty() => Holder::new(
            job,
            &job.may_be_misnamed,
            Some(
                "it is not recorded which reads it has, and its names may be of before a correction",
            ),
        ),
        _ if has_names && job.may_have_copies && is_readable && hides_names => Holder::new(
            job,
            labels,
            Some("it pools or renames other input, which may be a copy of one of their files"),
        ),
        _ => None,
    }
}

/// Says how to go on, and keeps what the error says of whether a retry can help.
fn unread(file: &str, error: Error) -> Error {
    let reason = format!(
        "nobody was withdrawn, since {file} cannot be read to see whose its reads are ({error}); repeat \
         this when it can, or give --confirm, which keeps the file for any reads without a group that are another's"
    );
    match error {
        Error::Refused(refusal) => Error::Refused(Refusal { reason, ..refusal }),
        Error::Unreachable(_) => error,
        _ => Error::Local(reason),
    }
}

impl Client {
    /// Withdraws labels from a data set, all or none. It may be repeated, to list their outputs again.
    /// With `names_of`, that job's names are confirmed as right. Call [`Client::confirm_withdrawals`] afterwards.
    pub async fn withdraw(
        &mut self,
        name: &str,
        labels: &BTreeSet<String>,
        names_of: Option<JobId>,
        registry: &Registry,
    ) -> Result<Withdrawal> {
        let request = Withdraw { labels: labels.clone(), names_of, ..Withdraw::default() };
        self.withdraw_as(name, request, registry).await
    }

    /// The same for a whole request, which may be [confirmed](Withdraw::is_confirmed).
    pub async fn withdraw_as(
        &mut self,
        name: &str,
        request: Withdraw,
        registry: &Registry,
    ) -> Result<Withdrawal> {
        for _ in 1..MAX_TRIES {
            let result = self.try_to_withdraw(name, request.clone(), registry).await;
            if !is_stale(&result) {
                return result;
            }
        }
        self.try_to_withdraw(name, request, registry).await
    }

    async fn try_to_withdraw(
        &mut self,
        name: &str,
        mut request: Withdraw,
        registry: &Registry,
    ) -> Result<Withdrawal> {
        let labels = request.labels.clone();
        let preview = self.complete(name, &mut request, registry).await?;
        if !preview.strangers.is_empty() || !preview.members.is_empty() {
            let before = self.descendants(name, &preview.strangers).await?;
            if let Some(label) =
                self.first_in_no_output(&preview.strangers, &before, registry).await?
            {
                return Err(Error::Local(format!(
                    "{name} has no sample {label}, and nobody was withdrawn; `sluice data ls {name} \
                     --samples` lists them, and `sluice data relabel` records a sheet's new names"
                )));
            }
            request.members = self.labels_of_members(&preview, &before, registry).await?;
        }
        let consent = Consent::Withdraw(request);
        self.change(Request::Consent { name: name.into(), token: own_token(), consent }).await?;

        let Preview {
            dropped_files,
            kept_files,
            ungrouped_files,
            unknown_files,
            renamed_files,
            expired_outputs,
            exports,
            ..
        } = preview;
        let done = Withdrawal {
            dropped_files,
            kept_files,
            ungrouped_files,
            unknown_files,
            renamed_files,
            exports,
            outputs: expired_outputs
                .into_iter()
                .filter(|output| {
                    !output.holds.is_empty() || registry.labels_format(&output.kind).is_some()
                })
                .map(|output| Holder::expired(output, &labels))
                .collect(),
            ..Withdrawal::default()
        };
        // Other kinds of error say that nothing has changed.
        let untraced = |why: &str| format!("its outputs were not traced ({why})");
        self.trace_outputs(name, &labels, done, registry).await.map_err(|error| match error {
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

    /// Reads the files whose fate turns on reads without a group, and adds to the request what that shows.
    async fn complete(
        &mut self,
        name: &str,
        request: &mut Withdraw,
        registry: &Registry,
    ) -> Result<Preview> {
        let mut preview = self.preview(name, Consent::Withdraw(request.clone())).await?;
        // Whoever gives a state has planned by it, and an edit would void that.
        if request.state.is_none() && self.describe_divided(name, &preview, registry).await? {
            preview = self.preview(name, Consent::Withdraw(request.clone())).await?;
        }
        request.state = Some(preview.state);
        if preview.unread.is_empty() {
            return Ok(preview);
        }
        let dataset = self.files_named(name, preview.unread).await?;
        for file in &dataset.files {
            match self.has_undeclared(&dataset, file, registry).await {
                Ok(has_any) => _ = request.ungrouped.insert(file.name.clone(), has_any),
                Err(error) if request.is_confirmed && !matches!(error, Error::Unreachable(_)) => {
                    request.unreadable.insert(file.name.clone());
                }
                Err(error) => return Err(unread(&file.name, error)),
            }
        }
        self.preview(name, Consent::Withdraw(request.clone())).await
    }

    /// Records the headers of the files that would stay, if only their samples are listed and a sheet has named their read
    /// groups. Until then such a file may have further groups, and could never be dropped. Says whether there were any.
    async fn describe_divided(
        &mut self,
        name: &str,
        preview: &Preview,
        registry: &Registry,
    ) -> Result<bool> {
        if preview.kept_files.is_empty() {
            return Ok(false);
        }
        let kept = self.files_named(name, preview.kept_files.iter().cloned().collect()).await?;
        let vague =
            BTreeMap::from_iter(kept.files.iter().filter_map(|file| match &file.labels.header {
                Header::Samples(samples) => Some((&file.name, samples)),
                _ => None,
            }));
        if vague.is_empty() {
            return Ok(false);
        }
        let mut files = self.listed_files(name).await?;
        files.retain(|file| {
            let mut declared = vague.get(&file.name).into_iter().flat_map(|samples| samples.iter());
            declared.any(|sample| file.presumed.iter().any(|other| **other == **sample))
        });
        let files = Vec::from_iter(files.into_iter().map(|file| file.name));
        for files in files.chunks(HEADERS_IN_AN_EDIT) {
            self.describe(name, files, registry).await?;
        }
        Ok(!files.is_empty())
    }

    /// Somebody whose files are not on record can still be withdrawn, as long as an output has that name.
    async fn first_in_no_output<'a>(
        &mut self,
        labels: &'a BTreeSet<String>,
        descendants: &Descendants,
        registry: &Registry,
    ) -> Result<Option<&'a String>> {
        let mut labels = BTreeSet::from_iter(labels);
        for job in descendants.jobs.iter().rev().filter(|job| !job.may_hold.is_empty()) {
            if labels.is_empty() {
                break;
            }
            let listing = self.listing(job, registry).await?;
            let names = HashSet::<_>::from_iter(listing.iter().flat_map(|listed| listed.names()));
            labels.retain(|label| !names.contains(*label));
        }
        Ok(labels.pop_first())
    }

    /// See [`Withdraw::members`].
    async fn labels_of_members(
        &mut self,
        preview: &Preview,
        descendants: &Descendants,
        registry: &Registry,
    ) -> Result<BTreeMap<JobId, BTreeMap<u32, Vec<String>>>> {
        let mut all = BTreeMap::new();
        for job in &descendants.jobs {
            if let Some(wanted) = preview.members.get(&job.job)
                && let Ok(OutputLabels::ByMember(mut members)) = self.listing(job, registry).await?
            {
                members.retain(|member, _| wanted.contains(member));
                all.insert(job.job, members);
            }
        }
        Ok(all)
    }

    async fn trace_outputs(
        &mut self,
        name: &str,
        labels: &BTreeSet<String>,
        mut done: Withdrawal,
        registry: &Registry,
    ) -> Result<Withdrawal> {
        let after = self.descendants(name, labels).await?;
        done.untraced_outputs = after.untraced;
        done.untraced_trash = after.has_untraced_trash;
        let is_open = |job: &Descendant| {
            job.holds.is_empty() && (job.has_other_input || !job.may_hold.is_empty())
        };
        let files = match after.jobs.iter().any(is_open) {
            true => self.listed_files(name).await?,
            false => Vec::new(),
        };
        let known =
            files.into_iter().flat_map(|file| file.samples.into_iter().chain(file.presumed));
        let known = HashSet::from_iter(known);
        for job in &after.jobs {
            done.outputs.extend(match is_open(job) {
                true => {
                    let has_names = registry.labels_format(&job.kind).is_some();
                    judge(job, &self.listing(job, registry).await?, labels, &known, has_names)
                }
                false => Holder::new(
                    job,
                    &job.holds,
                    (!job.is_committed).then_some("it is still running"),
                ),
            });
        }
        Ok(done)
    }
}
