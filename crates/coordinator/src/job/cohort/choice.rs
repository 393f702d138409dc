//! Whether a user's job runs on its data set's cohort store.
//!
//! The same rules judge a submission, a forecast and each step of a night. A job that asks for its changes, or
//! is too large for one plan, is refused or fails for the reason given here. Any other runs without the store, and reports the reason.
//! So no reason names a file.

use crate::cluster::Cluster;
use sluice_catalog::Entry;
pub(super) use sluice_catalog::cohort::may_write;
use sluice_catalog::cohort::{Coverage, MemberKey, Store, StoreChange, StoreId};
use sluice_catalog::limits::needs_store;
use sluice_protocol::{CohortUse, DataFile, Input, JobId, JobSpec, Members, Refusal, Reuse};
use std::collections::BTreeSet;
use std::sync::Arc;

pub(in crate::job) fn bytes_of(files: &[&DataFile]) -> u64 {
    files.iter().map(|file| file.bytes).fold(0, u64::saturating_add)
}

/// The job's data set, if its options and its input leave it free to use a store.
pub(super) fn dataset<'a>(cluster: &'a Cluster, spec: &JobSpec) -> Result<&'a Entry, Refusal> {
    let has_own_plan =
        spec.stages.or(spec.waves).or(spec.reducers).is_some() || spec.partition_bytes.is_some();
    let copies = cluster.store_copies().confirmed_at();
    let reason = match (&spec.cohort, &spec.inputs[..]) {
        (CohortUse::Never, _) => format!("`{}` jobs have no cohort store", spec.program.kind),
        (CohortUse::Unfit(reason), _) => reason.clone(),
        _ if spec.changes.is_some() && spec.program.labels.is_subset => "they are those of the whole cohort; leave out --samples and --samples-file".into(),
        _ if has_own_plan => "the cohort store has a plan of its own; leave out --stages, --waves, --reducers and --partition-size".into(),
        _ if spec.reuse != Reuse::All && spec.changes.is_none() => "--reuse rules the cohort store out".into(),
        _ if spec.copies.confirmed_at() > copies => format!("the cohort store has only {copies} copies; leave out --copies"),
        (CohortUse::Fit(_), [Input::Dataset(name)]) => {
            return hashed_dataset(cluster, name);
        }
        _ => "only a job over one data set has a cohort store; make one of the files with `sluice data adopt` or `sluice data put`".into(),
    };
    Err(Refusal::invalid(reason))
}

fn hashed_dataset<'a>(cluster: &'a Cluster, name: &str) -> Result<&'a Entry, Refusal> {
    if cluster.meta().store_room.is_none() {
        cluster.store_room(0)?;
    }
    if cluster.meta().entry(name)?.is_growing() {
        return Err(Refusal::invalid(format!(
            "a cohort store needs the hashes of the files, which {name} lacks while it is still being \
             adopted; run `sluice data adopt` first in place of --adopt, or wait for a lazy adoption to end"
        )));
    }
    cluster.meta().editable(name)
}

/// What the store has of a job's input, if the job can run on it. The files of `stale` members are lacking.
pub(in crate::job) fn coverage<'a>(
    cluster: &'a Cluster,
    job: Option<JobId>,
    spec: &JobSpec,
    stale: &Members,
) -> Result<Coverage<'a>, Refusal> {
    let (meta, entry) = (cluster.meta(), dataset(cluster, spec)?);
    let (store, name) = (meta.store_for(spec), &entry.dataset.name);
    let coverage = match store {
        Some(store) => without(cluster, store, job, stale),
        None if spec.changes.is_none() => {
            return Err(Refusal::not_found(format!(
                "{name} has no cohort store for these options yet"
            )));
        }
        None => nothing_of(entry, job),
    };
    let (lacking, files) = (coverage.lacking.len(), coverage.files);
    if lacking == 0 && spec.reuse != Reuse::None {
        return Ok(coverage);
    }
    if store.is_some_and(|store| !store.is_made_by(spec)) {
        return Err(Refusal::conflict(format!(
            "the cohort store of {name} lacks {lacking} of {files} files as this job needs them, and a job that \
             reads only a part of each cannot add them"
        )));
    }
    // Once it is accepted, a night waits for the carving.
    let to_carve =
        BTreeSet::from_iter(store.iter().flat_map(|store| store.to_carve()).map(|(key, _)| key));
    let is_coming =
        |file: &&DataFile| MemberKey::of(file).is_some_and(|key| to_carve.contains(&key));
    if !may_write(spec, &entry.owner) {
        if job.is_none() && spec.reuse != Reuse::None && coverage.lacking.iter().all(is_coming) {
            return Ok(coverage);
        }
        let lacking = if spec.reuse == Reuse::None { files } else { lacking };
        return Err(Refusal::forbidden(format!(
            "{lacking} of {files} files would have to be added to the cohort store of {name}, which only \
             its owner or an operator may do; ask {} to run this job first",
            entry.owner
        )));
    }
    check_appending(cluster, spec, store, &coverage).map(|()| coverage)
}

/// Why a job had better do without its store, provided that it can read all of its files. It need not read
/// those of the `renamed` members.
pub(super) fn lacks_most(
    cluster: &Cluster,
    spec: &JobSpec,
    coverage: &Coverage,
    renamed: &Members,
) -> Option<String> {
    let store = cluster.meta().store_for(spec).filter(|_| !needs_store(cluster.meta(), spec))?;
    // No fill would take the file of a carved member in.
    let is_stored = |file| {
        store.member_of(file).is_some_and(|id| store.carved().contains(id) || renamed.contains(id))
    };
    let new = Vec::from_iter(coverage.lacking.iter().copied().filter(|file| !is_stored(file)));
    (bytes_of(&new) > coverage.input_bytes / 2)
        .then(|| format!("the cohort store of {} lacks most of the input", store.dataset))
}

/// What a store that has yet to be made has of a data set.
pub(super) fn nothing_of(entry: &Entry, job: Option<JobId>) -> Coverage<'_> {
    let lacking = entry.files_for(job);
    let (files, input_bytes) = (lacking.len(), bytes_of(&lacking));
    Coverage { members: Members::default(), lacking, files, input_bytes }
}

/// What a store has of some input, besides its `stale` members and those that are lost.
pub(super) fn without<'a>(
    cluster: &'a Cluster,
    store: &Store,
    job: Option<JobId>,
    stale: &Members,
) -> Coverage<'a> {
    let (meta, stale) = (cluster.meta(), &stale.union(&cluster.lost_members(store)));
    let mut coverage = meta.coverage(store, job);
    if coverage.members.intersects(stale) {
        coverage.lacking.extend(meta.files_of_members(store, job, stale));
        coverage.members = coverage.members.difference(stale);
    }
    coverage
}

/// Refuses to add the lacking files if any has no hash, or if there is no room for all of them.
pub(super) fn check_appending(
    cluster: &Cluster,
    spec: &JobSpec,
    store: Option<&Store>,
    coverage: &Coverage,
) -> Result<(), Refusal> {
    let unhashed = coverage.lacking.iter().filter(|file| file.hash.is_none()).count();
    if unhashed > 0 {
        return Err(Refusal::invalid(format!(
            "a cohort store takes only files that the cluster has hashed, and {unhashed} are not yet; wait \
             until `sluice data ls` shows no copies to hash, or adopt them again"
        )));
    }
    let lacking_bytes = bytes_of(&coverage.lacking);
    let stored_bytes = coverage.input_bytes.saturating_sub(lacking_bytes);
    // The files that are stored already tell best how large the records of the others will be.
    let ratio = match store.filter(|_| stored_bytes >= lacking_bytes / 16 && stored_bytes > 0) {
        Some(store) => {
            let shares = store.batches().iter().map(|batch| {
                let used = batch.members.intersection(&coverage.members).len();
                batch.bytes as f64 * used as f64 / batch.members.len() as f64
            });
            shares.sum::<f64>() / stored_bytes as f64
        }
        None => cluster.selectivity_of(spec).shuffle,
    };
    cluster.store_room((lacking_bytes as f64 * ratio) as u64)
}

/// The files that a job would read if it were accepted now, unless it would run without a store. One
/// that asks for its changes is then refused.
pub(in crate::job) fn files_to_read<'a>(
    cluster: &'a Cluster,
    spec: &JobSpec,
) -> Result<Option<Coverage<'a>>, Refusal> {
    let coverage = coverage(cluster, None, spec, &Members::default());
    if !needs_store(cluster.meta(), spec) {
        return Ok(coverage.ok().filter(|coverage| {
            lacks_most(cluster, spec, coverage, &Members::default()).is_none()
        }));
    }
    let (meta, coverage) = (cluster.meta(), coverage.map_err(|refusal| explain(spec, refusal))?);
    if meta.store_for(spec).is_none() {
        let opening = StoreChange::Open(Arc::new(spec.clone())).of(StoreId(u64::MAX));
        meta.check(&opening).map_err(|refusal| explain(spec, refusal))?;
    }
    meta.check_since(spec).map(|()| Some(coverage))
}

/// Says why a job cannot do without the store that it is refused.
pub(super) fn explain(spec: &JobSpec, refusal: Refusal) -> Refusal {
    let need = match spec.changes {
        Some(_) => "changes cannot be delivered",
        None => "the job is too large to run without a cohort store",
    };
    Refusal { reason: format!("{need}: {}", refusal.reason), ..refusal }
}

/// If an ordinary job that commits has read its files afresh, the store that it could have written to forgets
/// what it has of them. A job that fails retires nothing, since a file may be gone. An adopted file may yet go, so its
/// member stays until it has a successor.
pub(in crate::job) fn retire_members(cluster: &mut Cluster, job: JobId, spec: &JobSpec) {
    let meta = cluster.meta();
    let is_checked = |store: &&Store| spec.reuse == Reuse::None && store.is_written_by(spec);
    if let Some(store) = meta.stores.values().find(is_checked) {
        let members = meta.coverage(store, Some(job)).members;
        let mut files = meta.files_of_members(store, Some(job), &members);
        files.retain(|file| file.adopted_copies().next().is_some());
        let adopted =
            Members::from_iter(files.into_iter().filter_map(|file| store.member_of(file)));
        let changes =
            [StoreChange::Retire(members.difference(&adopted)), StoreChange::Renew(adopted)];
        for change in changes.map(|change| change.of(store.id)) {
            cluster.propose(change, None);
        }
    }
}
