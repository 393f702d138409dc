//! Who may do what. Every request passes through [`authorize`], and no other part of the leader
//! checks a right.
//!
//! | action | is allowed to an operator, and to |
//! |---|---|
//! | inspect | whoever may read it, and the group `monitors` |
//! | list, read | the owner, and those with whom it is shared |
//! | write | anyone, unless another user has a data set of that name |
//! | edit, share, unshare, remove, cancel | the owner; folders and groups have none |
//! | administer | nobody else |
//!
//! Only a worker can tell where a path leads once its links are resolved. So the leader does not
//! judge paths, but sends the user's [folders](Caller::folders) with each job and adoption, and the
//! worker opens nothing outside them.
//!
//! An adoption copies nothing, so it gives no right of its own. The workers list each file by its path
//! without links, and at every use that must lie in a folder which the data set's owner may read now,
//! unless an operator has adopted the file.

use crate::{AdoptionStep, Change, MetaState};
use crate::{dataset_names, output_name};
use serde::{Deserialize, Serialize};
use sluice_protocol::*;
use std::collections::{BTreeMap, BTreeSet};
use std::path::Path;
use std::sync::Arc;
use std::time::Duration;

/// Users and groups that one job, data set or folder is shared with, and members of one group.
const MAX_PRINCIPALS: usize = 64;
const MAX_MEMBERS: usize = 4096;
/// A job carries its user's folders, so their number is limited.
const MAX_FOLDERS: usize = 1024;
/// The longest text in an entry of the audit log.
const MAX_AUDIT_TEXT_BYTES: usize = 300;

/// With whom each resource is shared. This is part of the replicated metadata.
#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct AccessLists(BTreeMap<Resource, BTreeSet<Principal>>);

impl AccessLists {
    pub fn share(&mut self, Sharing { resource, with }: &Sharing) {
        self.0.entry(resource.clone()).or_default().extend(with.iter().cloned());
    }

    pub fn unshare(&mut self, Sharing { resource, with }: &Sharing) {
        let Some(principals) = self.0.get_mut(resource) else { return };
        with.iter().for_each(|principal| _ = principals.remove(principal));
        if principals.is_empty() {
            self.forget(resource);
        }
    }

    /// Whether the resource is shared with this very user or group.
    pub fn lists(&self, resource: &Resource, principal: &Principal) -> bool {
        self.0.get(resource).is_some_and(|all| all.contains(principal))
    }

    pub fn iter(&self) -> impl Iterator<Item = (&Resource, &BTreeSet<Principal>)> {
        self.0.iter()
    }

    pub fn forget(&mut self, resource: &Resource) {
        self.0.remove(resource);
    }

    /// Refuses to share what cannot be shared, or to let a list grow too long.
    pub fn check(&self, Sharing { resource, with }: &Sharing) -> Result<(), Refusal> {
        let is_group = |principal: &Principal| matches!(principal, Principal::Group(_));
        let limit = if let Resource::Group(_) = resource { MAX_MEMBERS } else { MAX_PRINCIPALS };
        let listed = self.0.get(resource).into_iter().flatten();
        let problem = match resource {
            _ if with.is_empty() => "name at least one user or group".into(),
            _ if with.len() > limit || BTreeSet::from_iter(listed.chain(with)).len() > limit => {
                format!("it can have {limit} users and groups at most; put users in a group")
            }
            Resource::Dataset(name) if Attachment::is_dataset(name) => "share its job".into(),
            Resource::Dataset(name) if Resource::in_catalog(name) != *resource => {
                "share it as a job".into()
            }
            Resource::Folder(path) if !path.starts_with('/') && !path.starts_with("s3://") => {
                "give an absolute path".into()
            }
            Resource::Destination(url) if !url.starts_with("s3://") => {
                "only prefixes on S3 are shared for writing".into()
            }
            Resource::Folder(_) | Resource::Destination(_)
                if !self.0.contains_key(resource) && self.places().count() >= MAX_FOLDERS =>
            {
                format!("{MAX_FOLDERS} folders are shared already; unshare one")
            }
            Resource::Group(_) if with.iter().any(is_group) => "only users can be members".into(),
            _ => return Ok(()),
        };
        Err(Refusal::invalid(format!("cannot share {resource}: {problem}")))
    }

    /// The folders and prefixes that are shared, for reading or for writing.
    fn places(&self) -> impl Iterator<Item = (&Resource, &String)> {
        self.0.range(Resource::Folder(String::new())..).filter_map(|(resource, _)| match resource {
            Resource::Folder(path) | Resource::Destination(path) => Some((resource, path)),
            _ => None,
        })
    }

    fn includes(&self, resource: &Resource, user: &str) -> bool {
        self.0.get(resource).into_iter().flatten().any(|principal| match principal {
            Principal::User(name) => name == user,
            Principal::Group(group) => self.is_member(group, user),
        })
    }

    fn is_member(&self, group: &str, user: &str) -> bool {
        let members = || self.0.get(&Resource::Group(group.into()));
        group == Principal::EVERYONE
            || members().is_some_and(|all| all.contains(&Principal::User(user.into())))
    }
}

/// Whoever makes a request.
#[derive(Clone, Debug)]
pub struct Caller {
    pub user: String,
    pub is_operator: bool,
}

impl Caller {
    pub fn may(&self, meta: &MetaState, action: Action, resource: &Resource) -> bool {
        let owner = meta.owner(resource);
        if self.is_operator || owner == Some(&self.user) {
            return true;
        }
        match (action, resource) {
            (Action::Inspect, _) if meta.access.is_member(Principal::MONITORS, &self.user) => true,
            // The options of a job are needed to assemble its output.
            (Action::Inspect | Action::List | Action::Read, Resource::Dataset(name))
                if Attachment::is_dataset(name) =>
            {
                meta.jobs.iter().any(|(job, record)| {
                    let Program { attachments, shared_options, .. } = &record.spec.program;
                    let is_open = |attachment: &Attachment| {
                        attachment.name != Attachment::OPTIONS
                            || *shared_options == SharedOptions::Same
                            || self.may_see_options_of(meta, *job)
                    };
                    attachments
                        .iter()
                        .any(|attachment| attachment.dataset == *name && is_open(attachment))
                        && Some(&record.spec.user) == owner
                        && meta.access.includes(&Resource::Job(*job), &self.user)
                })
            }
            (Action::Inspect | Action::List | Action::Read, _) => {
                meta.access.includes(resource, &self.user)
            }
            (Action::Write, _) => owner.is_none(),
            _ => false,
        }
    }

    /// Like [`Caller::may`], but says why not. To read adopted files also takes their owner's right.
    pub fn check(
        &self,
        meta: &MetaState,
        action: Action,
        resource: &Resource,
    ) -> Result<(), Refusal> {
        if self.may(meta, action, resource) {
            if let (Action::List | Action::Read, &Resource::Job(job)) = (action, resource)
                && meta.has_unknown_shared_options(job)
                && !self.may_see_options_of(meta, job)
            {
                return Err(Refusal::forbidden(format!(
                    "an earlier release ran job {job}, and its options may have a sample sheet; ask {} to repeat \
                     `sluice share job-{job} {}`, which takes that out",
                    meta.owner(resource).unwrap_or(&String::new()),
                    self.user
                )));
            }
            if let (Action::Read, Resource::Dataset(name)) = (action, resource) {
                meta.datasets.get(name).map_or(Ok(()), |entry| entry.check_no_file_is_barred())?;
            }
            let is_analysts_read = action == Action::Read && !self.is_operator;
            let closed = is_analysts_read.then(|| meta.closed_folder(resource, None)).flatten();
            return closed.map_or(Ok(()), |why| Err(Refusal::forbidden(why)));
        }
        Err(match (action, meta.owner(resource), resource) {
            (Action::Write, ..) => Refusal::conflict(format!(
                "{resource} exists and is another user's; choose another name"
            )),
            (Action::Inspect | Action::List | Action::Read, Some(owner), _) => Refusal::forbidden(
                format!("{resource} is not shared with {}; ask {owner}, who owns it", self.user),
            ),
            (_, Some(owner), _) => {
                Refusal::forbidden(format!("only {owner} or an operator may do that"))
            }
            (_, None, Resource::Dataset(name)) => MetaState::no_dataset(name),
            (_, None, Resource::Job(job)) => MetaState::no_job(*job),
            _ => Refusal::forbidden("only an operator may share folders or change groups"),
        })
    }

    /// Whether this caller may learn the names of a job's files. A share of the job does not give those.
    pub fn may_see_input_of(&self, meta: &MetaState, job: JobId) -> bool {
        self.is_operator || meta.owner(&Resource::Job(job)) == Some(&self.user)
    }

    /// The owner of a data set needs the sheet with which it was counted, to withdraw from it.
    fn may_see_options_of(&self, meta: &MetaState, job: JobId) -> bool {
        let sources =
            meta.datasets.get(&output_name(job)).and_then(|output| output.sources.as_ref());
        let mut own = meta.datasets.values().filter(|entry| entry.owner == self.user);
        self.may_see_input_of(meta, job)
            || sources.is_some_and(|sources| own.any(|entry| sources.contains(&entry.id())))
    }

    /// Takes out of a reply about this output what a share of its job does not give.
    pub fn withhold_options(&self, meta: &MetaState, output: &str, program: Option<&mut Program>) {
        if let (Resource::Job(job), Some(program)) = (Resource::in_catalog(output), program)
            && !self.may_see_options_of(meta, job)
        {
            program.withhold_input();
        }
    }

    /// Some of a data set's files, from this place on.
    pub fn page(&self, meta: &MetaState, name: &str, from: usize) -> Result<DatasetPage, Refusal> {
        let mut page = meta.entry(name)?.page(from);
        self.withhold_options(meta, name, page.program.as_mut());
        Ok(page)
    }

    /// An analyst sees what she did herself, and what others did to what was hers.
    pub fn may_see(&self, entry: &AuditEntry) -> bool {
        self.is_operator || entry.user == self.user || entry.owner.as_ref() == Some(&self.user)
    }

    /// The lists that this caller may change, or is on.
    pub fn sharings(&self, meta: &MetaState) -> Vec<Sharing> {
        let lists = meta.access.0.iter().filter(|it| self.may(meta, Action::Read, it.0));
        let sharing = |(resource, with): (&Resource, &BTreeSet<Principal>)| Sharing {
            resource: resource.clone(),
            with: with.iter().cloned().collect(),
        };
        lists.map(sharing).collect()
    }

    /// The folders in which workers may open files for this caller. `None` is all of their roots.
    pub fn folders(&self, meta: &MetaState) -> Option<Vec<String>> {
        self.places(meta, |it| matches!(it, Resource::Folder(_)))
    }

    /// The prefixes on S3 to which workers may write for this caller. `None` is all of their roots.
    pub fn destinations(&self, meta: &MetaState) -> Option<Vec<String>> {
        self.places(meta, |it| matches!(it, Resource::Destination(_)))
    }

    fn places(&self, meta: &MetaState, is_wanted: fn(&Resource) -> bool) -> Option<Vec<String>> {
        let wanted = meta.access.places().filter(|it| is_wanted(it.0));
        let shared = wanted.filter(|it| meta.access.includes(it.0, &self.user));
        (!self.is_operator).then(|| shared.map(|(_, path)| path.clone()).collect())
    }
}

impl MetaState {
    pub fn owner(&self, resource: &Resource) -> Option<&String> {
        match resource {
            Resource::Dataset(name) => self.datasets.get(name).map(|entry| &entry.owner),
            Resource::Job(job) => self.jobs.get(job).map(|record| &record.spec.user),
            Resource::Folder(_) | Resource::Group(_) | Resource::Destination(_) => None,
        }
    }

    /// Why an unfinished job may no longer read its input, if it may not.
    pub fn withdrawn_input(&self, job: JobId, spec: &JobSpec) -> Option<String> {
        if self.memos.dismissed_jobs.contains(&job) {
            return Some(format!("{} has been revoked", submitter(spec).0));
        }
        let then = spec.program.folders.as_ref()?;
        let caller = Caller { user: spec.user.clone(), is_operator: false };
        let now = caller.folders(self)?;
        // A link could lead any file of the job into any of its folders.
        let reads_files = spec.inputs.iter().any(|input| matches!(input, Input::File(_)));
        let folder = then.iter().find(|folder| reads_files && !covers(&now, Path::new(folder)));
        let dataset = datasets_of(spec).find(|dataset| !caller.may(self, Action::Read, dataset));
        match dataset.or(folder.cloned().map(Resource::Folder)) {
            Some(input) => Some(format!("{input} is no longer shared with {}", spec.user)),
            None => datasets_of(spec).find_map(|dataset| self.closed_folder(&dataset, Some(job))),
        }
    }

    /// Gives, for a file of this data set, the path of an adopted copy that its owner may not read.
    pub fn closed_copy_finder<'a>(
        &self,
        entry: &crate::Entry,
    ) -> impl FnMut(&'a DataFile) -> Option<&'a Path> + use<'a> {
        let folders = Caller { user: entry.owner.clone(), is_operator: false }.folders(self);
        // A data set may have 100,000 files, of which most lie beside the one before.
        let mut last_open = None;
        move |file| {
            let folders = folders.as_ref().filter(|_| !file.by_operator)?;
            file.adopted_copies().map(|(_, copy)| Path::new(&copy.path)).find(|path| {
                if last_open != Some(path.parent()) {
                    let is_open = path.parent().is_some_and(|parent| covers(folders, parent));
                    last_open = is_open.then(|| path.parent());
                }
                last_open.is_none() && !covers(folders, path)
            })
        }
    }

    /// Says so if a data set has adopted files in a folder that its owner may not read. An unfinished
    /// `job` is judged by the files that it was accepted with.
    fn closed_folder(&self, dataset: &Resource, job: Option<JobId>) -> Option<String> {
        let Resource::Dataset(name) = dataset else { return None };
        let entry = self.datasets.get(name)?;
        let folders = Caller { user: entry.owner.clone(), is_operator: false }.folders(self)?;
        let is_open = |folder: &String| covers(&folders, Path::new(folder));
        if entry.totals().folders.keys().all(is_open) && entry.retired_files().next().is_none() {
            return None;
        }
        let closed = entry.files_for(job).into_iter().find_map(self.closed_copy_finder(entry))?;
        Some(format!(
            "{dataset} has adopted files in {folder}, which is not shared with its owner, {owner}; \
             drop them from it, or have an operator give her that folder with `sluice share`",
            folder = closed.parent().unwrap_or(closed).display(),
            owner = entry.owner,
        ))
    }
}

/// The holder of the credential with which an unfinished job was submitted.
pub fn submitter(spec: &JobSpec) -> (&str, Role) {
    let role = if spec.program.folders.is_none() { Role::Operator } else { Role::Client };
    (spec.program.submitter.as_deref().unwrap_or(&spec.user), role)
}

fn covers(folders: &[String], path: &Path) -> bool {
    folders.iter().any(|folder| path.starts_with(folder))
}

/// What a request is judged by.
pub struct Facts<'a> {
    pub meta: &'a MetaState,
    /// The changes that will take effect before any of the request's own.
    pub proposed: Vec<&'a Change>,
    /// The names of the data sets that some blobs belong to.
    pub datasets_of: &'a dyn Fn(&[BlobId]) -> Result<DatasetNames, Refusal>,
    pub unix_ms: u64,
}

pub type DatasetNames = BTreeSet<Arc<str>>;

/// One thing that a request does.
struct Use {
    action: Action,
    object: Object,
    detail: String,
}

enum Object {
    Resource(Resource),
    /// Files below this path, which the workers will check.
    Files(String),
    Cluster,
}

/// All that a request does which needs a right or belongs in the audit log.
fn uses(facts: &Facts, caller: &Caller, request: &Request) -> Result<Vec<Use>, Refusal> {
    let of = |action, resource, detail: &str| Use {
        action,
        object: Object::Resource(resource),
        detail: detail.into(),
    };
    let administer = |detail| Use { action: Action::Administer, object: Object::Cluster, detail };
    let of_edit = |name: &str, addition: String, remove: &[String]| {
        let removal =
            (!remove.is_empty()).then(|| format!("removal of {}", some_of(remove.iter())));
        let details = Some(addition).filter(|it| !it.is_empty()).into_iter().chain(removal);
        of(Action::Edit, Resource::in_catalog(name), &Vec::from_iter(details).join("; "))
    };
    let of_sharing = |action, Sharing { resource, with }: &Sharing| {
        let with = Vec::from_iter(with.iter().take(MAX_PRINCIPALS).map(Principal::to_string));
        of(action, resource.clone(), &with.join(" "))
    };
    Ok(match request {
        Request::Submit(spec) => {
            let by = format!("by a {:.50} job", spec.program.kind);
            let files = use_of_files(spec, Action::Submit);
            // A repeat may name a data set that has been removed. Any other job is refused for it.
            // Its changes name the samples of the job that they count from.
            let since = if let Some(Since::Job(job)) = spec.changes { Some(job) } else { None };
            let datasets = datasets_of(spec).chain(since.map(Resource::Job));
            let datasets = datasets.filter(|it| facts.meta.owner(it).is_some());
            let datasets = BTreeSet::from_iter(datasets).into_iter();
            datasets.map(|dataset| of(Action::Read, dataset, &by)).chain(files).collect()
        }
        Request::Plan(spec) => datasets_of(spec).map(|it| of(Action::List, it, "")).collect(),
        Request::Status { job, .. } | Request::Trace(job) => {
            vec![of(Action::Inspect, Resource::Job(*job), "")]
        }
        Request::RenderAhead { job, .. }
        | Request::FinishedParts { job, .. }
        | Request::Delivered { job, .. } => {
            vec![of(Action::List, Resource::Job(*job), "")]
        }
        Request::Cancel(job) => vec![of(Action::Cancel, Resource::Job(*job), "")],
        Request::Dataset(name) | Request::NamedFiles((name, _)) | Request::Page { name, .. } => {
            vec![of(Action::List, Resource::in_catalog(name), "")]
        }
        Request::Put { name, files, edit: Some(Edit { remove, .. }), .. } => {
            let files = files.iter().map(|file| &file.name);
            vec![of_edit(name, format!("upload of {}", some_of(files)), remove)]
        }
        Request::Adopt { name, folder, edit: Some(Edit { remove, .. }), .. } => {
            vec![of_edit(name, format!("adoption of {folder}"), remove)]
        }
        Request::RemoveFiles { name, files, .. } => vec![of_edit(name, String::new(), files)],
        Request::Preview { name, .. } => {
            vec![of(Action::Edit, Resource::in_catalog(name), "preview")]
        }
        Request::Consent { name, consent, .. } => {
            let what = match consent {
                Consent::Withdraw(_) => "withdrawal",
                Consent::Readmit(_) => "readmission",
                Consent::Relabel(Relabel { sheet: Some(_), .. }) => "relabel by a sample sheet",
                Consent::Relabel(_) => "relabel by the headers",
                Consent::Describe { .. } => "headers",
                Consent::Carry { .. } => "files and withdrawals of a cohort in a folder",
            };
            let mut details = Vec::from_iter(
                consent.labels().into_iter().map(|label| format!("{what} of {label}")),
            );
            // Even an empty list needs the right.
            details.extend(details.is_empty().then(|| what.into()));
            details.into_iter().map(|detail| of_edit(name, detail, &[])).collect()
        }
        Request::Undeclared { name, file, .. } => {
            vec![of(Action::Edit, Resource::in_catalog(name), &format!("check of {file}"))]
        }
        Request::FilePage { name, .. } | Request::Descendants { name, .. } => {
            vec![of(Action::List, Resource::in_catalog(name), "")]
        }
        Request::Put { name, .. } => {
            vec![of(Action::Write, Resource::Dataset(name.clone()), "upload")]
        }
        // Whether the folder may be read is for the workers to say: see `listing_entry`.
        Request::Adopt { name, folder, .. } => {
            vec![of(
                Action::Write,
                Resource::Dataset(name.clone()),
                &format!("adoption of {folder}"),
            )]
        }
        Request::Fetch(blobs) => {
            let datasets = (facts.datasets_of)(blobs)?.into_iter();
            datasets.map(|name| of(Action::Read, Resource::in_catalog(&name), "download")).collect()
        }
        Request::Export(export) => {
            let delivery = export.destination.as_ref().map(|it| format!("delivery to {it}"));
            let otherwise = if export.setup.look_up.is_some() { "look-up" } else { "export" };
            let further = facts.meta.further_reads(caller, &export.dataset, &export.setup)?;
            let read = [Resource::in_catalog(&export.dataset)].into_iter().chain(further);
            read.map(|what| of(Action::Read, what, delivery.as_deref().unwrap_or(otherwise)))
                .collect()
        }
        Request::Topic(name) => match Resource::in_catalog(name) {
            job @ Resource::Job(_) => vec![of(Action::List, job, "")],
            // A data set stands only for a job that the caller may read.
            _ => vec![],
        },
        Request::RemoveStore { name, store } => {
            vec![of_edit(name, format!("removal of the cohort store {store:.16}"), &[])]
        }
        Request::Carry { name, step } => {
            let what = match step {
                Carry::Create { .. } => {
                    return Ok(vec![of(Action::Write, Resource::Dataset(name.clone()), "import")]);
                }
                Carry::Transcript { .. } => "listing for an export or an import".into(),
                Carry::Link { url, step: LinkStep::Forget } => format!("end of the export {url}"),
                Carry::Link { url, .. } => format!("export to or import from {url}"),
                Carry::Open(_) => "new cohort store for an import".into(),
                Carry::Fetch { .. } | Carry::MayFetch => {
                    let what =
                        if *step == Carry::MayFetch { "export" } else { "export of a batch" };
                    // Only the owner may export, since only she can see to its withdrawals.
                    let read = of(Action::Read, Resource::in_catalog(name), what);
                    return Ok(vec![read, of_edit(name, what.into(), &[])]);
                }
                Carry::Put(_) => "import of a batch".into(),
            };
            vec![of_edit(name, what, &[])]
        }
        Request::Settle(Settlement::NoLinks(name)) => {
            vec![of_edit(name, "confirmation of its links".into(), &[])]
        }
        Request::Settle(Settlement::Archived(name) | Settlement::AllArchived(name)) => {
            vec![of_edit(name, "confirmation that its objects are archived".into(), &[])]
        }
        Request::Settle(Settlement::CountedContent(chosen)) => {
            vec![of_edit(&chosen.dataset, "confirmation of a file's content".into(), &[])]
        }
        Request::Settle(Settlement::SharedOptions { job, .. }) => {
            vec![of(Action::Share, Resource::Job(*job), "options for its readers")]
        }
        Request::Remove(name) => vec![of(Action::Remove, Resource::in_catalog(name), "")],
        Request::Share(sharing) => vec![of_sharing(Action::Share, sharing)],
        Request::Unshare(sharing) => vec![of_sharing(Action::Unshare, sharing)],
        Request::EditRoster(edit) => vec![administer(format!("{edit:?}"))],
        Request::Configure(setting) => vec![administer(format!("{setting:?}"))],
        Request::Revoke(all, holder) => {
            let of_holder = holder.iter().map(|RevokedHolder { role, name, .. }| {
                format!("revoke all that {role:?} {name} has been issued")
            });
            let listed = all.iter().map(|Credential { serial, role, name }| {
                format!("revoke {serial} of {role:?} {name}")
            });
            // Even an empty list needs an operator.
            let none = (all.is_empty() && holder.is_none()).then(|| "revoke".into());
            listed.chain(of_holder).chain(none).map(administer).collect()
        }
        Request::StopJobsOf { user, role } => {
            vec![administer(format!("stop the jobs of {role:?} {user:.200}"))]
        }
        Request::Probe => vec![administer("probe".into())],
        Request::Backup { .. } => vec![administer("backup".into())],
        Request::Purge => vec![administer("purge".into())],
        // The replies to these hold only what the caller may see.
        Request::Jobs | Request::Datasets | Request::Sharings | Request::Audit { .. } => vec![],
        Request::InputPaths(_) => vec![],
        // Workers look only in the folders that are shared with the caller.
        Request::Examine(_) => vec![],
        Request::Cluster | Request::Revoked | Request::StoreMemos => vec![],
    })
}

/// The first few of some names, and how many more there are.
fn some_of<'a>(mut names: impl Iterator<Item = &'a String>) -> String {
    let first = Vec::from_iter(names.by_ref().take(3).map(|name| format!("{name:.40}"))).join(", ");
    match names.count() {
        0 => first,
        more => format!("{first} and {more} more"),
    }
}

fn datasets_of(spec: &JobSpec) -> impl Iterator<Item = Resource> {
    dataset_names(&spec.inputs).map(|name| Resource::in_catalog(name))
}

/// A job's files on shared storage, named by the longest path that they have in common.
fn use_of_files(spec: &JobSpec, action: Action) -> Option<Use> {
    let mut paths = spec.inputs.iter().filter_map(|input| match input {
        Input::File(DataFile { location: Location::Shared(file), .. }) => Some(&file.path),
        _ => None,
    });
    let (mut common, mut count) = (Path::new(paths.next()?), 1);
    for path in paths {
        while let Some(parent) = common.parent().filter(|_| !Path::new(path).starts_with(common)) {
            common = parent;
        }
        count += 1;
    }
    let detail = format!("{count} files, by a {:.50} job", spec.program.kind);
    Some(Use { action, object: Object::Files(common.to_str()?.into()), detail })
}

/// Decides whether a request is allowed, and confines a job to its user's rights. It adds to
/// `audit` what the request will do, or else what was refused.
pub fn authorize(
    facts: &Facts,
    caller: &Caller,
    request: &mut Request,
    audit: &mut Vec<AuditEntry>,
) -> Result<(), Refusal> {
    if let Request::Put { name, files, .. } = request
        && let (OnDemand::DATASET_PREFIX, [file]) = (name.as_str(), &files[..])
    {
        *name = OnDemand::dataset_of(&caller.user, file.hash);
    }
    let meta = facts.meta;
    let uses = uses(facts, caller, request)?;
    for it in &uses {
        let verdict = match &it.object {
            Object::Resource(resource) => caller.check(meta, it.action, resource).and_then(|()| {
                if caller.is_operator || it.action == Action::Write {
                    return Ok(());
                }
                check_settled(facts, resource, meta.owner(resource).as_slice())
            }),
            Object::Cluster if !caller.is_operator => {
                Err(Refusal::forbidden("only an operator may do that"))
            }
            Object::Cluster | Object::Files(_) => Ok(()),
        };
        if let Err(refusal) = verdict {
            let is_denied = refusal.code == RefusalCode::Forbidden;
            audit.extend(is_denied.then(|| entry(facts, caller, it, false)));
            return Err(refusal);
        }
    }
    if let Request::Topic(name) = request
        && let Err(refusal @ Refusal { code: RefusalCode::Forbidden, .. }) =
            meta.topic(caller, name)
    {
        let object = Object::Resource(Resource::in_catalog(name));
        let denied = Use { action: Action::List, object, detail: String::new() };
        audit.push(entry(facts, caller, &denied, false));
        return Err(refusal);
    }
    let spec = match request {
        Request::Submit(spec) | Request::Plan(spec) => Some(spec),
        Request::Carry { step: Carry::Open(spec), .. } => Some(&mut **spec),
        _ => None,
    };
    if let Some(spec) = spec {
        if !caller.is_operator {
            spec.user.clone_from(&caller.user);
        }
        spec.program.user.clone_from(&spec.user);
        spec.program.submitter = (spec.user != caller.user).then(|| caller.user.clone().into());
        spec.program.folders = caller.folders(meta);
        let naming = spec.program.labels.naming.clone();
        spec.program.labels = LabelRules { naming, ..spec.program.labels.as_submitted() }.into();
        for file in &mut spec.program.on_demand {
            file.dataset = OnDemand::dataset_of(&caller.user, file.hash);
        }
        // Otherwise one user could read another's attachment, or choose another's options by
        // uploading them first.
        for Attachment { dataset, .. } in &spec.program.attachments {
            let owner = meta.datasets.get(dataset).map(|entry| &entry.owner);
            if owner.is_some_and(|owner| *owner != spec.user && *owner != caller.user) {
                let reason = "an attachment belongs to another user; submit with a new token";
                return Err(Refusal::forbidden(reason));
            }
            check_settled(facts, &Resource::Dataset(dataset.clone()), &[&spec.user, &caller.user])?;
        }
    }
    if let Request::Export(export) = request {
        Arc::make_mut(&mut export.setup).prefixes = caller.destinations(meta);
    }
    let recorded = uses.iter().filter(|it| !matches!(it.action, Action::Inspect | Action::List));
    audit.extend(recorded.map(|it| entry(facts, caller, it, true)));
    Ok(())
}

/// A request is judged now, but takes effect after the changes that are already proposed. It must
/// wait if one of those gives the name that it uses to a new owner.
fn check_settled(facts: &Facts, resource: &Resource, owners: &[&String]) -> Result<(), Refusal> {
    let changes_hands = |change: &Change| match (change, resource) {
        (Change::Add { dataset, owner, .. }, Resource::Dataset(name)) => {
            dataset.name == *name && !owners.contains(&owner)
        }
        (Change::Adoption(step), Resource::Dataset(name)) => matches!(&**step,
            AdoptionStep::Begin { name: new, owner, .. } if new == name && !owners.contains(&owner)),
        _ => false,
    };
    match facts.proposed.iter().copied().any(changes_hands) {
        true => Err(Refusal::unavailable(
            format!("another user is adding {resource}"),
            Duration::from_millis(100),
        )),
        false => Ok(()),
    }
}

fn entry(facts: &Facts, caller: &Caller, it: &Use, allowed: bool) -> AuditEntry {
    let short = |text: &str| text[..text.floor_char_boundary(MAX_AUDIT_TEXT_BYTES)].to_owned();
    let (object, owner) = match &it.object {
        Object::Resource(resource) => {
            let writer = (it.action == Action::Write).then_some(&caller.user);
            (resource.to_string(), facts.meta.owner(resource).or(writer).cloned())
        }
        Object::Files(path) => (path.clone(), None),
        Object::Cluster => ("cluster".into(), None),
    };
    AuditEntry {
        unix_ms: facts.unix_ms,
        user: caller.user.clone(),
        as_operator: caller.is_operator,
        action: it.action,
        object: short(&object),
        owner,
        detail: short(&it.detail),
        allowed,
    }
}

/// The entry for an adoption's folder, once the workers have listed it or one has refused to.
pub fn listing_entry(facts: &Facts, caller: &Caller, folder: &str, allowed: bool) -> AuditEntry {
    let (object, detail) = (Object::Files(folder.into()), "adoption".into());
    entry(facts, caller, &Use { action: Action::Read, object, detail }, allowed)
}

/// The entry for what a worker has made of a job's paths: it has `refused` this one, or else has
/// begun to read.
pub fn input_entry(facts: &Facts, job: JobId, refused: Option<&str>) -> Option<AuditEntry> {
    let spec = &facts.meta.jobs.get(&job)?.spec;
    let caller = Caller { user: spec.user.clone(), is_operator: spec.program.folders.is_none() };
    let of_path = |path: &str| {
        let (object, detail) = (Object::Files(path.into()), format!("by job {job}"));
        Use { action: Action::Read, object, detail }
    };
    let it = refused.map(of_path).or_else(|| use_of_files(spec, Action::Read))?;
    Some(entry(facts, &caller, &it, refused.is_none()))
}

/// The entry for something that happens to a job's output without a request.
pub fn output_entry(job: JobId, owner: &str, action: Action, unix_ms: u64) -> AuditEntry {
    let (user, detail) = if action == Action::Write { (owner, "commit") } else { ("", "expiry") };
    AuditEntry {
        unix_ms,
        user: user.into(),
        as_operator: false,
        action,
        object: output_name(job),
        owner: Some(owner.into()),
        detail: detail.into(),
        allowed: true,
    }
}
