//! How much of the leader one analyst may use, over all of their requests and sessions.
//!
//! The leader has one thread and keeps its metadata in memory, so both are rationed:
//!
//! - **Time.** Each request is charged an estimate of the work that it causes, to a token bucket.
//!   The estimate is made from sizes. The server measures what the request really took, and passes
//!   that in, so no kind of request can escape. Bytes that enter the log or a reply are charged too,
//!   which bounds how fast the log and the send queues grow.
//! - **Space.** The metadata of a user's unfinished jobs and data sets has a fixed limit. And
//!   nobody may add to hers if she would then have more than is left for all. So the log is never full,
//!   and those who have little are the last to be refused. Beyond that lies a reserve for jobs, which
//!   no data set can take, and whose last parts are kept for those whose jobs take least.
//!
//! Operators are exempt. No quota limits a user's share of the workers or of the switch.

use super::Cluster;
use crate::tuning::*;
use rustc_hash::FxHashMap;
use sluice_catalog::cohort::Layer;
use sluice_catalog::limits::{ITEM_BYTES, MAX_MACHINES, items_of, size_of, weight};
use sluice_catalog::{Change, MetaState, Origin};
use sluice_protocol::units::show_bytes;
use sluice_protocol::*;
use sluice_slots::{NodeId, Port};
use std::time::Duration;

const MAX_METADATA_BYTES: u64 = 256 << 20;
/// What all metadata may take, encoded. Every scheduler holds it in memory several times.
const ALL_METADATA_BYTES: u64 = 640 << 20;
/// A job that, with its user's other jobs and their outputs, takes no more than the first of a pair may fill
/// the reserve up to the second. It takes 8, another 32 and another 512 analysts to fill each step.
const RESERVE_STEPS_BYTES: [(u64, u64); 3] =
    [(4 << 20, 32 << 20), (512 << 10, 48 << 20), (32 << 10, 64 << 20)];
/// Measuring all metadata takes time, and is needed only to see what has been removed.
const MEASURE_AT_MOST_EVERY: Duration = Duration::from_secs(10);
/// Enough to share each of the jobs that are remembered with a few users or groups.
const MAX_SHARES_BYTES: u64 = 512 << 10;
/// Each job and data set counts for at least this, which keeps the listings short.
const ENTRY_BYTES: u64 = 16 << 10;

/// Machines that one user may name first. Their ports are not forgotten within a term.
const MAX_NEW_MACHINES: usize = 2048;

/// What each analyst has used in this term.
#[derive(Default)]
pub(super) struct Quotas {
    users: FxHashMap<String, Usage>,
    /// What has been charged since the present event began.
    estimated: Duration,
    /// When all metadata was last measured, and its size then, with all that has been proposed since.
    stored: Option<(Time, u64)>,
}

#[derive(Default)]
struct Usage {
    /// When all the work charged so far will have been paid off.
    paid_off: Time,
    new_machines: usize,
}

impl Quotas {
    /// Refuses a user whose bucket is empty. A request is never refused for its own cost, so even
    /// the largest is served, and its user then waits for longer.
    pub fn check_time(&self, now: Time, user: &str) -> Result<(), Refusal> {
        let debt = self.users.get(user).map_or(Duration::ZERO, |usage| usage.paid_off - now);
        match debt.checked_sub(BURST * TIME_SHARE) {
            None => Ok(()),
            Some(wait) => Err(Refusal::overloaded(
                format!("{user} has made too many requests, or too large ones; slow down"),
                wait + BURST,
            )),
        }
    }

    pub fn charge(&mut self, now: Time, user: &str, work: Duration) {
        let usage = self.users.entry(user.to_owned()).or_default();
        usage.paid_off = usage.paid_off.max(now) + work * TIME_SHARE;
        self.estimated += work;
    }

    /// Counts a change as if it added all of its bytes to the metadata, and removed none.
    pub fn proposes(&mut self, change: &Change) {
        if let Some((_, bytes)) = &mut self.stored {
            *bytes += size_of(change);
        }
    }

    /// Counts a machine that the leader has not heard of, unless the user has named too many.
    pub fn take_new_machine(&mut self, user: &str) -> bool {
        let usage = self.users.entry(user.to_owned()).or_default();
        usage.new_machines += 1;
        usage.new_machines <= MAX_NEW_MACHINES
    }
}

impl Cluster {
    /// Refuses an analyst who has used up her share of the leader's time.
    pub fn check_time(&self, client: NodeId) -> Result<(), Refusal> {
        let analyst = self.sessions.get(client).filter(|state| state.role == Role::Client);
        analyst.map_or(Ok(()), |state| self.quotas.check_time(self.now, &state.name))
    }

    /// Refuses an analyst who already owns too much metadata, counting jobs that are on their way
    /// into the log, or for whose job or other request of so many `bytes` there is no room.
    pub fn check_footprint(
        &mut self,
        client: NodeId,
        bytes: u64,
        is_job: bool,
    ) -> Result<(), Refusal> {
        let Cluster { sessions, meta, log, .. } = &*self;
        let state = &sessions[client];
        if state.role != Role::Client {
            return Ok(());
        }
        let mut footprint = Footprint::of(meta, &state.name);
        for change in log.pending().flat_map(|(change, _)| change.parts()) {
            if let Change::Submit { spec, .. } = change
                && spec.user == state.name
            {
                footprint.add_job(meta, spec);
            }
        }
        let verdict = footprint.check(&state.name);
        self.charge(client, cost_of_items(footprint.files));
        verdict?;
        let fits = |(share, reserve)| {
            footprint.stored_for_jobs + bytes <= share
                && self.stored() + bytes <= ALL_METADATA_BYTES + reserve
        };
        if is_job && RESERVE_STEPS_BYTES.into_iter().any(fits) {
            return Ok(());
        }
        self.check_room_of(client, bytes)
    }

    /// [`Cluster::check_room`] for a session's user, if that is an analyst.
    pub fn check_room_of(&mut self, client: NodeId, bytes: u64) -> Result<(), Refusal> {
        let analyst = self.sessions.get(client).filter(|state| state.role == Role::Client);
        analyst.map(|state| state.name.clone()).map_or(Ok(()), |user| self.check_room(&user, bytes))
    }

    /// A bound on the size of all metadata, which is close unless there is ample room.
    fn stored(&mut self) -> u64 {
        let usable = (self.quotas.stored)
            .filter(|(at, bytes)| is_ample(*bytes) || self.now - *at < MEASURE_AT_MOST_EVERY);
        let (at, stored) = usable.unwrap_or_else(|| {
            (self.now, size_of(&self.meta) + self.proposed().map(size_of).sum::<u64>())
        });
        self.quotas.stored = Some((at, stored));
        stored
    }

    /// Refuses an analyst who, with so many more `bytes`, would have more metadata than is left for everybody.
    /// Adoptions ask again before they add their files, whose number nobody knew when they began.
    pub fn check_room(&mut self, user: &str, bytes: u64) -> Result<(), Refusal> {
        let stored = self.stored();
        let left = ALL_METADATA_BYTES.saturating_sub(stored);
        if is_ample(stored + bytes) || Footprint::of(&self.meta, user).bytes + bytes < left {
            return Ok(());
        }
        let problem = format!(
            "the schedulers have room for only {} more metadata, and {user} would have more than that; \
             wait for jobs to end, or remove data sets with `sluice data rm`",
            show_bytes(left)
        );
        Err(Refusal::overloaded(problem, Duration::from_secs(60)))
    }

    /// Charges work to the quota of a session's user, if that is an analyst.
    pub fn charge(&mut self, node: NodeId, work: Duration) {
        if let Some(state) = self.sessions.get(node).filter(|state| state.role == Role::Client) {
            self.quotas.charge(self.now, &state.name, work);
        }
    }

    pub fn begin_estimate(&mut self) {
        self.quotas.estimated = Duration::ZERO;
    }

    /// Charges an analyst for what the present event took beyond its estimate.
    pub fn charge_measured(&mut self, user: &str, took: Duration) {
        self.quotas.charge(self.now, user, took.saturating_sub(self.quotas.estimated));
    }

    /// Refuses an analyst a share that would make her lists too long. Everybody who is on them is
    /// sent them, when she asks what is shared with her.
    pub fn check_shares(&self, client: NodeId, sharing: &Sharing) -> Result<(), Refusal> {
        let Some(state) = self.sessions.get(client).filter(|it| it.role == Role::Client) else {
            return Ok(());
        };
        let is_hers = |resource: &Resource| self.meta.owner(resource) == Some(&state.name);
        let proposed = self.proposed().filter_map(|change| match change {
            Change::Share(it) if is_hers(&it.resource) => Some(size_of(it)),
            _ => None,
        });
        let listed = self.meta.access.iter().filter(|it| is_hers(it.0)).map(|it| size_of(&it));
        if listed.chain(proposed).sum::<u64>() + size_of(sharing) <= MAX_SHARES_BYTES {
            return Ok(());
        }
        Err(Refusal::conflict(format!(
            "the lists of what {} shares would take over {}; unshare something, or share with groups",
            state.name,
            show_bytes(MAX_SHARES_BYTES)
        )))
    }

    /// Charges a job's user for a division, after which the plan is sent to the workers again.
    pub(super) fn charge_division(&mut self, job: JobId) {
        if let Some(record) = self.meta.jobs.get(&job) {
            let bytes = size_of(&record.plan).saturating_mul(self.workers.len() as u64);
            self.quotas.charge(self.now, &record.spec.user, COST_PER_CHANGE + cost_of_bytes(bytes));
        }
    }

    /// The port of a machine that a client has named, unless too many new ones have been named.
    pub fn port_named_by(&mut self, user: &str, machine: &str) -> Option<Port> {
        self.topology().port_of(machine).or_else(|| {
            let may_add =
                self.quotas.take_new_machine(user) && self.topology().machines() < MAX_MACHINES;
            may_add.then(|| self.table.connect(machine))
        })
    }
}

/// Whether so much metadata leaves room for anybody's whole quota.
fn is_ample(stored: u64) -> bool {
    stored <= ALL_METADATA_BYTES - MAX_METADATA_BYTES
}

/// The work of reading or writing a message of this size.
pub(crate) fn cost_of_bytes(bytes: u64) -> Duration {
    COST_PER_REQUEST + times(COST_PER_BYTE, bytes)
}

/// The work of going through this many splits, blocks or files.
pub(crate) fn cost_of_items(count: u64) -> Duration {
    times(COST_PER_ITEM, count)
}

/// The work of adding this many entries to the audit log.
pub(crate) fn cost_of_audit(entries: usize) -> Duration {
    times(COST_PER_CHANGE, entries as u64)
}

/// The work that a request causes, apart from its items and its reply.
pub(crate) fn cost_of_request(request: &Request) -> Duration {
    let fixed = match request {
        Request::Adopt { .. } => COST_PER_ADOPTION,
        Request::Submit(_)
        | Request::Put { .. }
        | Request::Remove(_)
        | Request::RemoveStore { .. }
        | Request::Carry { .. }
        | Request::Settle(_)
        | Request::Consent { .. }
        | Request::Preview { .. }
        | Request::RemoveFiles { .. } => COST_PER_CHANGE,
        _ => Duration::ZERO,
    };
    fixed + cost_of_bytes(size_of(request))
}

fn times(each: Duration, count: u64) -> Duration {
    each.saturating_mul(count.try_into().unwrap_or(u32::MAX))
}

/// The metadata that one user owns.
#[derive(Default)]
struct Footprint {
    bytes: u64,
    /// The part of it that will go by itself, when jobs end.
    job_bytes: u64,
    /// What the log holds of those jobs and of the outputs of earlier ones.
    stored_for_jobs: u64,
    /// How many files and data sets were looked at to add it up.
    pub files: u64,
}

impl Footprint {
    /// Of the data sets that a user has, and of their jobs that have not ended.
    pub fn of(meta: &MetaState, user: &str) -> Footprint {
        let mut footprint = Footprint::default();
        for record in meta.jobs.values().filter(|it| it.end.is_none() && it.spec.user == user) {
            footprint.add_job(meta, &record.spec);
            let plan_bytes = size_of(&(&record.plan, &record.reads));
            footprint.bytes += plan_bytes;
            footprint.stored_for_jobs += plan_bytes;
        }
        for entry in meta.datasets.values().filter(|entry| entry.owner == user) {
            let bytes = entry.totals().weight
                + entry.retired_files().map(weight).sum::<u64>()
                + size_of(&(&entry.adoption, &entry.making, &entry.input_paths, &entry.searches))
                + 2 * ITEM_BYTES * entry.edits() as u64
                + entry.persons().weight_of_former_files()
                + 8 * entry.dropped().len() as u64
                + 26 * entry.replacements() as u64
                + entry.weight_of_provenance();
            footprint.bytes += ENTRY_BYTES + bytes;
            if let Origin::Job { program, .. } = &entry.origin {
                footprint.bytes += size_of(program);
                footprint.stored_for_jobs += size_of(program) + bytes;
            }
            footprint.files += 1 + entry.retired_files().count() as u64;
        }
        for store in meta.stores.values().filter(|store| store.owner == user) {
            // Each range has its homes, and a blob in the head. The other versions' own are the files of their outputs.
            let shared = store
                .layers()
                .filter(|layer| !matches!(layer, Layer::Ledger(_) | Layer::Version(_)));
            let blobs = (shared.count() as u64 + 2) * u64::from(store.range_count());
            footprint.bytes += ENTRY_BYTES + size_of(&store.spec);
            footprint.bytes += ITEM_BYTES * (blobs + store.held().len() as u64);
        }
        footprint
    }

    pub fn add_job(&mut self, meta: &MetaState, spec: &JobSpec) {
        let listed = |input: &Input| if let Input::File(file) = input { weight(file) } else { 0 };
        let stored = size_of(&(&spec.program, &spec.bound_hints, &spec.delivered_inputs))
            + size_of(&spec.cohort)
            + spec.inputs.iter().map(listed).sum::<u64>();
        let bytes = ENTRY_BYTES + stored + ITEM_BYTES * items_of(meta, spec);
        self.stored_for_jobs += stored;
        self.bytes += bytes;
        self.job_bytes += bytes;
        self.files += spec.inputs.len() as u64;
    }

    /// Refuses to let a user add more once they are over the limit.
    pub fn check(&self, user: &str) -> Result<(), Refusal> {
        if self.bytes <= MAX_METADATA_BYTES {
            return Ok(());
        }
        let limit = show_bytes(MAX_METADATA_BYTES);
        let problem = format!("the jobs and data sets of {user} take over {limit} of metadata");
        Err(if self.bytes - self.job_bytes <= MAX_METADATA_BYTES {
            Refusal::overloaded(
                format!("{problem}; wait for a job to end"),
                Duration::from_secs(60),
            )
        } else {
            Refusal::conflict(format!("{problem}; remove some with `sluice data rm`"))
        })
    }
}

#[cfg(test)]
#[test]
fn the_layers_of_sums_and_of_the_index_count_against_their_owners_quota() {
    use sluice_catalog::cohort::{Index, MemberKey, StoreChange, StoreId, Version};
    use sluice_protocol::{
        BasePart, BlobId, CohortSpec, CohortUse, Copies, Dataset, Location, Members, Program,
    };
    const RANGES: u64 = 5;
    let apply = |meta: &mut MetaState, change: StoreChange| {
        let change = change.of(StoreId(1));
        meta.judge(&change).unwrap();
        meta.apply(&change);
        Footprint::of(meta, "ada").bytes
    };
    let blobs = |first: u64| {
        let part = |id| BasePart { blob: BlobId(id), bytes: 1, hash: Default::default() };
        Vec::from_iter((first..first + RANGES).map(part))
    };
    let members = Members::from(0..1);
    let head = |first: u64, under: Vec<BlobId>| {
        StoreChange::Head(
            Version {
                job: None,
                twin: None,
                members: members.clone(),
                summary_key: Default::default(),
                remarks: Default::default(),
                summaries: blobs(first),
                under,
                names_withdrawn: false,
                judged: Default::default(),
                fresh: Members::default(),
            }
            .into(),
        )
    };
    let file = sluice_protocol::DataFile::new(
        "a".into(),
        1,
        Some(Default::default()),
        Location::Adopted(Vec::new()),
    );
    let files = Vec::from_iter(MemberKey::of(&file));
    let dataset =
        Dataset { name: "cohort".into(), files: vec![file], copies: Copies::Default }.into();
    let mut meta = MetaState::default();
    meta.apply(&Change::Add {
        dataset,
        owner: "ada".into(),
        token: String::new(),
        absences: Default::default(),
    });
    let cohort = CohortSpec {
        key: Default::default(),
        wider_key: None,
        summary_key: Default::default(),
        grid: (2..RANGES as u8).map(|cut| vec![cut]).collect(),
        is_worth_filling: true,
        remarks: Default::default(),
        index_floor: None,
        descent: Default::default(),
        options: String::new(),
    };
    let spec = JobSpec::new("", Program::new("job", ""), vec![Input::Dataset("cohort".into())]);
    apply(
        &mut meta,
        StoreChange::Open(JobSpec { cohort: CohortUse::Fit(cohort.into()), ..spec }.into()),
    );
    let append = StoreChange::Append {
        night: None,
        reference: None,
        first: 0,
        files,
        blank: Members::default(),
        blobs: blobs(10),
        units: Vec::new(),
    };
    apply(&mut meta, append);
    let plain = apply(&mut meta, head(20, Vec::new()));

    let layer_bytes = ITEM_BYTES * RANGES;
    assert_eq!(apply(&mut meta, head(30, vec![BlobId(21)])), plain + layer_bytes);
    let added =
        Index { covers: members.clone(), members: members.clone(), floor: 1, blobs: blobs(40) };
    let index = StoreChange::Index { dropped: Vec::new(), added: Some(added.into()) };
    assert_eq!(apply(&mut meta, index), plain + 2 * layer_bytes);
    assert_eq!(apply(&mut meta, head(50, Vec::new())), plain + layer_bytes);
}
