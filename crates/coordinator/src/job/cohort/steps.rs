//! Begins each kind of step, and tells when one no longer fits its store.

use super::{choice, stacking, thin};
use crate::cluster::Cluster;
use crate::cluster::kept::Keeping;
use crate::job::RunningJob;
use crate::job::goal::{
    Append, CopyPurpose, Copying, Goal, NewIndex, NewSummaries, Sponsor, Step, Work,
};
use crate::job::policy::sites;
use crate::tuning::MAX_ROUND_BYTES;
use rustc_hash::FxHashMap;
use sluice_catalog::Change;
use sluice_catalog::cohort::{
    Batch, BatchId, Layer, MemberKey, Reference, Source, Store, StoreChange, StoreId, Units,
    Version,
};
use sluice_protocol::{
    BasePart, Baseline, BatchLabel, CohortUse, CopyOrder, DataFile, JobId, JobPlan, JobSpec,
    LEDGER, LabelRules, MemberId, Members, NamedBy, Partition, Program, Refusal, Reuse,
    ReviewOrder, name_hash,
};
use sluice_slots::{Flow, IDLE_PRIORITY};
use std::collections::BTreeMap;
use std::sync::Arc;

/// The numbers of steps lie above those of all users' jobs.
const FIRST_STEP: u64 = 1 << 63;

/// The steps that nobody waits for have a fair share of their own.
const UPKEEP_USER: &str = "(upkeep)";

/// What every step is begun with.
pub(super) struct Order<'a> {
    pub store: StoreId,
    /// The job whose code and rights it runs with.
    pub spec: &'a JobSpec,
    pub sponsor: Sponsor,
}

/// As many of these files as make one batch.
pub(super) fn round(cluster: &Cluster, lacking: &[&DataFile]) -> Vec<DataFile> {
    let mean_bytes = choice::bytes_of(lacking).div_ceil(lacking.len().max(1) as u64);
    // Rounds of one size leave no small last batch to be merged.
    let rounds = lacking.len().div_ceil(thin::files_of_a_round(cluster, mean_bytes));
    let most = lacking.len().div_ceil(rounds.max(1));
    let mut bytes = 0u64;
    let fits = |file: &&&DataFile| {
        let before = bytes;
        bytes = bytes.saturating_add(file.bytes);
        before < MAX_ROUND_BYTES
    };
    spread_over_holders(lacking, most).iter().take_while(fits).copied().map(proved).collect()
}

/// So many of these files, in their order. Neighbours are often one sample's, and are best in one batch. But they often lie
/// on one machine too, so files whose holder has its share are passed over, as long as there are others.
fn spread_over_holders<'a>(files: &[&'a DataFile], count: usize) -> Vec<&'a DataFile> {
    let holder = |file: &'a DataFile| file.adopted_copies().next().map(|(worker, _)| worker);
    let mut loads = FxHashMap::from_iter(files.iter().map(|file| (holder(file), 0)));
    let share = count.div_ceil(loads.len().max(1));
    let mut ranked = Vec::from_iter(files.iter().enumerate().map(|(place, file)| {
        let load = loads.entry(holder(file)).or_default();
        *load += 1;
        ((*load - 1) / share.max(1), place)
    }));
    if count < ranked.len() {
        ranked.select_nth_unstable(count);
        ranked.truncate(count);
    }
    ranked.sort_unstable_by_key(|(_, place)| *place);
    ranked.into_iter().map(|(_, place)| files[place]).collect()
}

/// A member stands for the file's hash, so only copies that are proved to have it are read.
pub(super) fn proved(file: &DataFile) -> DataFile {
    DataFile { unproved: Default::default(), ..file.clone() }
}

/// What gives a job the spares that may serve it in place of its `unfit` members, if there are any.
pub(super) fn reinstatement(
    cluster: &Cluster,
    store: &Store,
    spec: &JobSpec,
    unfit: &Members,
) -> Option<Change> {
    if unfit.is_empty() || !store.is_written_by(spec) {
        return None;
    }
    let spares = store.spares_to_try(spec, unfit, &cluster.lost_members(store));
    (!spares.is_empty()).then(|| StoreChange::Reinstate(spares).of(store.id))
}

fn is_widened(spec: &JobSpec) -> bool {
    matches!(&spec.cohort, CohortUse::Fit(cohort) if cohort.is_widened())
}

/// Whether these files are counted whole, and by their headers.
pub(super) fn are_plain(files: &[&DataFile], rules: &LabelRules) -> bool {
    files.iter().all(|file| {
        file.labels.withdrawn.is_empty() && !rules.files.contains_key(&name_hash(&file.name))
    })
}

impl Order<'_> {
    /// Makes a batch of these files, each of which has a hash.
    pub fn append(self, cluster: &mut Cluster, files: Vec<DataFile>) -> RunningJob {
        let begin = self.prepare_append(cluster, &files);
        self.build(cluster, files, |cluster, flow, _| Work::Append(begin(cluster, flow)))
    }

    /// What gives members to these files, once the step has its flow.
    fn prepare_append(
        &self,
        cluster: &Cluster,
        files: &[DataFile],
    ) -> impl FnOnce(&mut Cluster, Flow) -> Append + use<> {
        let keys = Vec::from_iter(files.iter().filter_map(MemberKey::of));
        let (meta, rules) = (cluster.meta(), self.rules(cluster));
        let sheet = self.night().and_then(|night| meta.unrecorded_sheet(night));
        let units = files.iter().map(|file| Units::of_job(file, &rules, sheet)).collect();
        let store = self.store;
        let reference = Reference::of(self.spec);
        let source = Source::Files(self.night());
        move |cluster, flow| {
            let first = cluster.begin_append(flow, store, &keys, source).start;
            let label = cluster.meta().stores[&store].label_to_append(first, &keys);
            Append::new(first, keys, label, units, reference)
        }
    }

    /// Maps these files as an append would, and shuffles them too if a night is likely to take the step over.
    pub fn map_ahead(self, cluster: &mut Cluster, files: Vec<DataFile>) -> RunningJob {
        // A sheet that names new files is another than the last night's.
        let shuffles = files.len() <= cluster.settings().round_files
            && !matches!(self.spec.program.labels.names, NamedBy::Sheet(_));
        self.build(cluster, files, |_, _, _| Work::MapAhead { shuffles })
    }

    /// Whether a step that has mapped these files ahead has made what this order's append would. Options that are not in
    /// the store's key may differ, as they may for any member.
    pub fn can_take_over(
        &self,
        cluster: &Cluster,
        ahead: &RunningJob,
        files: &[&DataFile],
    ) -> bool {
        let (ours, theirs) = (self.spec, &*ahead.core.spec);
        let (rules, their_rules) = (self.rules(cluster), &theirs.program.labels);
        ours.reuse == Reuse::All
            && ours.user == theirs.user
            && ours.refuses_equal_inputs == theirs.refuses_equal_inputs
            && ours.program.revision == theirs.program.revision
            && ours.program.on_demand == theirs.program.on_demand
            && their_rules.is_widened == is_widened(ours)
            && (!is_widened(ours) || ours.program.options == theirs.program.options)
            && ours.program.folders == theirs.program.folders
            && theirs.copies == cluster.store_copies()
            && rules.names == their_rules.names
            && rules.withdrawn == their_rules.withdrawn
            && are_plain(files, &rules)
            && are_plain(files, their_rules)
    }

    /// Turns such a step into the append of its `files`, which have got their hashes.
    pub fn take_over(self, cluster: &mut Cluster, job: &mut RunningJob, files: Vec<DataFile>) {
        let mut append = self.prepare_append(cluster, &files)(cluster, job.core.flow());
        append.was_mapped_ahead = true;
        let Order { store, spec, sponsor } = self;
        let (work, is_thin) = (Work::Append(append), job.core.goal.is_thin());
        job.core.goal = Goal::Store(Box::new(Step { store, sponsor, work, is_thin }));
        Arc::make_mut(&mut job.core.spec).priority = spec.priority;
        cluster.update_spec_of(job.core.id, &job.core.spec);
        job.span = job.core.span();
        job.handle(cluster, |stages, cx| {
            (0..).zip(files).for_each(|(file, data)| stages.map.update_file(cx, file, data));
            stages.list.iter_mut().for_each(|stage| stage.reopen_wave_of(LEDGER));
        });
    }

    fn night(&self) -> Option<JobId> {
        if let Sponsor::Night { job, .. } = self.sponsor { Some(job) } else { None }
    }

    /// Only a night and its output have the data set as it was.
    fn rules(&self, cluster: &Cluster) -> Arc<LabelRules> {
        let (meta, program) = (cluster.meta(), &self.spec.program);
        match self.sponsor {
            Sponsor::Night { .. } | Sponsor::Export(_) => program.labels.clone(),
            _ => meta.label_rules(program, [&meta.stores[&self.store].dataset]),
        }
    }

    /// Makes the summaries of these members. See [`ReviewOrder::excused`].
    pub fn version(
        self,
        cluster: &mut Cluster,
        members: Members,
        baselines: Vec<Baseline>,
        excused: Members,
        set_aside: &sluice_protocol::BadFiles,
    ) -> RunningJob {
        let (meta, spec) = (cluster.meta(), self.spec);
        let store = &meta.stores[&self.store];
        let cohort = match &spec.cohort {
            CohortUse::Fit(cohort) => cohort.clone(),
            CohortUse::Never | CohortUse::Unfit(_) => unreachable!("such a job has no store"),
        };
        let remade =
            if let Sponsor::Export(job) = self.sponsor { store.versions().get(&job) } else { None };
        let summary_key = remade.map_or(cohort.summary_key, |version| version.summary_key);
        let ledger = remade.map(|version| version.summaries[LEDGER as usize]);
        let distance = |version: &Version| {
            version.members.difference(&members).len() + members.difference(&version.members).len()
        };
        let mut near = Vec::from_iter(store.trusted_by(spec).filter(|version| {
            spec.reuse == Reuse::All
                && !spec.program.labels.is_subset
                && version.summary_key == summary_key
                && version.has_sums()
                && distance(version) < members.len()
        }));
        near.sort_by_cached_key(|version| distance(version));
        let earlier = near
            .into_iter()
            .find(|version| !is_missed(cluster, spec, store, version, &members))
            .cloned();
        let dropped = meta
            .datasets
            .get(&store.dataset)
            .into_iter()
            .flat_map(|entry| meta.dropped_for(entry, self.night()));
        let to_describe = match self.sponsor {
            Sponsor::Night { .. } if !spec.program.labels.is_subset => {
                meta.unrecorded_members(store.id, &members)
            }
            _ => Members::default(),
        };
        let lacking_groups = self.night().map(|night| meta.members_lacking_groups(store, night));
        let order = ReviewOrder {
            to_describe,
            lacking_groups: lacking_groups.unwrap_or_default().intersection(&members),
            earlier: earlier.as_ref().map(|version| version.members.clone()).unwrap_or_default(),
            dropped: dropped.collect(),
            members,
            baselines,
            excused,
            set_aside: set_aside.0.keys().cloned().collect(),
            judged: store.judged().clone(),
        };
        let stack = earlier.as_ref().map(|earlier| store.stack(earlier)).unwrap_or_default();
        let kept = stacking::layers_to_keep(store, &stack, &order.members);
        let (threads, night) = (threads_for_a_range(cluster, store), self.night());
        self.build(cluster, Vec::new(), |cluster, flow, store| {
            let version =
                NewSummaries { order, cohort, earlier, stack, kept, threads, ledger, review: None };
            let members = &version.order.members;
            cluster.begin_version(flow, store, members, night, version.names_withdrawn());
            Work::Version(Box::new(version))
        })
    }

    /// Makes one batch of these members, in place of some others. It keeps their `lost` blobs.
    pub fn merge(
        self,
        cluster: &mut Cluster,
        replaced: Vec<BatchId>,
        members: Members,
        lost: BTreeMap<Partition, BasePart>,
    ) -> RunningJob {
        self.build(cluster, Vec::new(), |cluster, flow, store| {
            cluster.begin_merge(flow, store, &members, &replaced);
            let label = cluster.meta().stores[&store].label(&members);
            Work::Merge { replaced, members, label, lost }
        })
    }

    /// Makes a layer of the index.
    pub fn index(self, cluster: &mut Cluster, index: NewIndex) -> RunningJob {
        self.build(cluster, Vec::new(), |cluster, flow, store| {
            cluster.begin_index(flow, store, &index.reach);
            Work::Index(Box::new(index))
        })
    }

    /// Makes a batch for these files, out of the members that they had before a withdrawal.
    pub fn carve(
        self,
        cluster: &mut Cluster,
        mut files: BTreeMap<MemberId, MemberKey>,
    ) -> RunningJob {
        // What only an earlier night needs is carved by that night's rules.
        let dataset = &cluster.meta().stores[&self.store].dataset;
        let awaited = cluster.meta().awaited_carvings(dataset);
        let night = files.values().next().and_then(|key| awaited.get(key));
        files.retain(|_, key| awaited.get(key) == night);
        let rules = night.map(|night| {
            let theirs = &cluster.meta().jobs[night].spec.program.labels;
            let own = &self.spec.program.labels;
            Arc::new(LabelRules {
                is_subset: own.is_subset,
                names: own.names,
                ..LabelRules::clone(theirs)
            })
        });
        let members = files.keys().copied().collect();
        let keys = Vec::from_iter(files.values().copied());
        self.build_with_rules(cluster, Vec::new(), rules, |cluster, flow, store| {
            let first = cluster.begin_carve(flow, store, &keys, &members);
            let label = cluster.meta().stores[&store].label_to_carve(first, &keys);
            let forfeited = cluster.meta().stores[&store].forfeited().intersection(&members);
            copying(CopyPurpose::Erase, &files, first, label, forfeited)
        })
    }

    /// Makes a batch for these files, out of the members that they have under other labels.
    pub fn rename(self, cluster: &mut Cluster, files: BTreeMap<MemberId, MemberKey>) -> RunningJob {
        let keys = Vec::from_iter(files.values().copied());
        let night = self.night();
        self.build(cluster, Vec::new(), |cluster, flow, store| {
            let originals = files.keys().copied().collect();
            let members =
                cluster.begin_append(flow, store, &keys, Source::Members(&originals, night));
            let label = cluster.meta().stores[&store].label_to_rename(members.start, &files);
            copying(CopyPurpose::Rename, &files, members.start, label, Members::default())
        })
    }

    /// A step that has its flow, and begins when it is [given its plan](launch).
    fn build(
        self,
        cluster: &mut Cluster,
        files: Vec<DataFile>,
        work: impl FnOnce(&mut Cluster, Flow, StoreId) -> Work,
    ) -> RunningJob {
        self.build_with_rules(cluster, files, None, work)
    }

    /// The same, with other rules than its data set has.
    fn build_with_rules(
        self,
        cluster: &mut Cluster,
        files: Vec<DataFile>,
        rules: Option<Arc<LabelRules>>,
        work: impl FnOnce(&mut Cluster, Flow, StoreId) -> Work,
    ) -> RunningJob {
        let rules = rules.unwrap_or_else(|| self.rules(cluster));
        let (Order { store, spec, sponsor }, id) = (self, JobId(FIRST_STEP | cluster.fresh_id()));
        let (user, priority) = match sponsor {
            Sponsor::Night { .. } | Sponsor::Adoption => (spec.user.clone(), spec.priority),
            Sponsor::Fill(_) | Sponsor::Index => (UPKEEP_USER.into(), IDLE_PRIORITY),
            // An erasure must end even in a cluster that is never idle.
            Sponsor::Upkeep | Sponsor::Export(_) => (UPKEEP_USER.into(), 0),
        };
        let owner = &cluster.meta().stores[&store].owner;
        let keeping = |file| Some(Keeping::in_catalog(owner, file, choice::may_write(spec, owner)));
        let keeping = files.iter().map(keeping).collect();
        let mut program = Program { labels: rules, ..spec.program.clone() };
        let labels = Arc::make_mut(&mut program.labels);
        labels.is_on_store = true;
        labels.is_widened = is_widened(spec);
        let spec = Arc::new(JobSpec {
            user,
            priority,
            selectivity: spec.selectivity,
            split_bytes: spec.split_bytes,
            reuse: spec.reuse,
            refuses_equal_inputs: spec.refuses_equal_inputs,
            copies: cluster.store_copies(),
            ..JobSpec::new(spec.token.clone(), program, Vec::new())
        });
        cluster.open_flow_of(id, &spec);
        let work = work(cluster, Flow::Job(id), store);
        let input_bytes = choice::bytes_of(&Vec::from_iter(&files));
        let is_thin = !files.is_empty() && thin::is_thin(cluster, input_bytes);
        let goal = Goal::Store(Box::new(Step { store, sponsor, work, is_thin }));
        RunningJob::with_input(cluster, id, spec, goal, files, keeping)
    }
}

/// A cluster that has more threads than a store has ranges gives each its share.
fn threads_for_a_range(cluster: &Cluster, store: &Store) -> u32 {
    let workers = cluster.workers().schedulable(cluster.now());
    let threads = Vec::from_iter(workers.map(|(_, worker)| worker.threads));
    let share = threads.iter().sum::<u32>() / store.range_count();
    threads.into_iter().fold(share, u32::min).max(1)
}

fn copying(
    purpose: CopyPurpose,
    originals: &BTreeMap<MemberId, MemberKey>,
    first: MemberId,
    label: BatchLabel,
    forfeited: Members,
) -> Work {
    let members = originals.keys().copied().collect();
    let files = originals.values().map(|key| key.0).collect();
    let order = CopyOrder { members, first, files, label: Some(label), kept: None, forfeited };
    Work::Carve(Copying { purpose, order: Box::new(order), indivisible: Members::default() })
}

/// For the forecast of a job that would run on a store: a job of one stage over only the files that it
/// would append, and the size of the others.
pub(in crate::job) fn suppose(
    cluster: &mut Cluster,
    spec: &JobSpec,
) -> Result<Option<(RunningJob, u64)>, Refusal> {
    let Some(coverage) = choice::files_to_read(cluster, spec)? else { return Ok(None) };
    let entry = choice::dataset(cluster, spec)?;
    let files = if spec.reuse == Reuse::None { entry.files_for(None) } else { coverage.lacking };
    let stored_bytes = coverage.input_bytes.saturating_sub(choice::bytes_of(&files));
    let keeping =
        files.iter().map(|file| Some(Keeping::in_catalog(&entry.owner, file, true))).collect();
    let (files, spec) =
        (files.into_iter().cloned().collect(), JobSpec { stages: Some(1), ..spec.clone() });
    let job =
        RunningJob::with_input(cluster, JobId(0), spec.into(), Goal::Output(None), files, keeping);
    Ok(Some((job, stored_bytes)))
}

/// Gives a step its plan, which every leader would choose alike, and so needs no place in the log.
pub(super) fn launch(cluster: &mut Cluster, mut job: RunningJob) -> RunningJob {
    if let Some(step) = job.core.goal.step() {
        let bounds = cluster.meta().stores[&step.store].ranges.clone();
        let reducers = bounds.partitions().min(cluster.workers().len().max(1) as u32);
        let keeps_files_apart = job.core.goal.has_input();
        let plan =
            JobPlan { bounds, keeps_files_apart, ..JobPlan::simple(Default::default(), reducers) };
        job.set_plan(cluster, Arc::new(plan));
    }
    job
}

/// Whether building on an earlier version would hold up one of these members, whose own batches can be read.
fn is_missed(
    cluster: &Cluster,
    spec: &JobSpec,
    store: &Store,
    earlier: &Arc<Version>,
    members: &Members,
) -> bool {
    let left = earlier.members.difference(members);
    let batches = store.batches_of(&left).cloned().map(Layer::Batch);
    batches.chain(store.stack(earlier)).any(|layer| {
        layer.ranges().zip(layer.blobs()).any(|(range, blob)| {
            let is_own_there = |batch: &Arc<Batch>| {
                sites::is_available(cluster, &spec.program, &batch.blobs[range as usize])
            };
            !sites::is_available(cluster, &spec.program, blob)
                && store.batches_of(members).all(is_own_there)
        })
    })
}

/// The members of a baseline whose records in the ledger are lost.
pub(super) fn lost_members_of(cluster: &Cluster, store: &Store, baseline: &Baseline) -> Members {
    let stored = match baseline {
        Baseline::Wider(job, _) => {
            cluster.meta().version_of(*job).map(|(wider, version)| (wider, &version.members))
        }
        _ => baseline.members().map(|members| (store, members)),
    };
    let Some((store, members)) = stored else { return Members::default() };
    let batches = store.batches_of(members);
    let lost = batches.filter(|batch| cluster.is_surely_lost(batch.blobs[LEDGER as usize].blob));
    lost.fold(Members::default(), |all, batch| all.union(&batch.members)).intersection(members)
}

/// Whether something that a step was begun with is gone.
pub(super) fn is_outdated(cluster: &Cluster, step: &Step, job: &RunningJob) -> bool {
    let Some(store) = cluster.meta().stores.get(&step.store) else { return true };
    match &step.work {
        Work::Append(_) | Work::MapAhead { .. } => !store.is_attached(),
        Work::Carve(Copying { order, .. }) if step.appends() => {
            let readable = store.held().difference(&cluster.lost_members(store));
            !store.is_attached() || !order.members.difference(&readable).is_empty()
        }
        Work::Carve(Copying { order, .. }) => {
            let due = store.to_carve().filter(|(key, _)| order.files.contains(&key.0));
            due.count() < order.files.len()
        }
        Work::Merge { replaced, lost, .. } => {
            let found = store.batches().iter().filter(|batch| replaced.contains(&batch.id()));
            let is_there = |batch: &&Arc<Batch>| {
                cluster.lost_ranges(batch).all(|range| lost.contains_key(&range))
            };
            found.filter(is_there).count() < replaced.len()
        }
        // It must not hold up an erasure, and can always be begun again.
        Work::Index(index) => {
            store.has_to_erase()
                || !index.order.members.difference(store.held()).is_empty()
                || cluster.unreadable_members(store).intersects(&index.order.members)
        }
        Work::Version(version) => {
            let is_gone = |earlier: &Arc<Version>| {
                version.stack.iter().any(|layer| store.sums(layer.id()).is_none())
                    || is_missed(cluster, &job.core.spec, store, earlier, &version.order.members)
            };
            let is_wanted = match step.sponsor {
                Sponsor::Export(job) => {
                    store.versions().get(&job).is_some_and(|its| !its.has_sums())
                }
                _ => store.is_attached(),
            };
            !is_wanted
                || !version.all_members().difference(store.held()).is_empty()
                || version.earlier.as_ref().is_some_and(is_gone)
                || cluster.lost_members(store).intersects(&version.order.members)
                || version.order.baselines.iter().any(|baseline| {
                    let is_merged = matches!(baseline, Baseline::Wider(job, blobs)
                        if cluster.meta().ledger_of(*job).as_ref() != Some(blobs));
                    is_merged || !lost_members_of(cluster, store, baseline).is_empty()
                })
        }
    }
}

#[cfg(test)]
#[test]
fn a_round_has_some_neighbouring_files_of_every_holder() {
    use sluice_protocol::{Location, PlainFile};
    let file = |number: u32| {
        let copies = vec![(format!("w{}", number / 10), PlainFile::default())];
        DataFile::new(number.to_string(), 1, None, Location::Adopted(copies))
    };
    let files = Vec::from_iter((0..21).map(file));
    let round = spread_over_holders(&Vec::from_iter(&files), 7);
    let names = Vec::from_iter(round.iter().map(|file| file.name.as_str()));
    assert_eq!(names, ["0", "1", "2", "10", "11", "12", "20"]);
}
