//! A store in memory, for testing a job's summaries without a cluster. It runs the real tasks.

use super::batch::Batches;
use super::trailer::{Section, encode};
use super::{
    FileFacts, FileRecords, Members, append, carve, flush, index, merge_batches, review, summarize,
};
use super::{malformed, summarizer};
use crate::{
    Failure, FlushInput, InputSplit, Job, PartBytes, PartitionContext, ReadAt, Result, Workspace,
    map,
};
use sluice_protocol::{
    BasePart, Baseline, CopyOrder, Findings, IndexOrder, JobPlan, LEDGER, Labelling, MapOutputId,
    Member, MemberId, Partition, Review, ReviewOrder, Subset, SummaryOrder,
};
use std::collections::BTreeSet;
use std::io::Read;
use xxhash_rust::xxh3::xxh3_128;

/// Some batches.
pub struct LocalStore {
    plan: JobPlan,
    workspace: Workspace,
    next_member: MemberId,
    /// For each range, the blobs of all batches.
    ranges: Vec<Vec<u8>>,
    /// At most so many summaries of an earlier version stay under a new one's.
    pub most_kept: usize,
    /// How many threads may make a summary.
    pub threads: u32,
}

/// A version of a [`LocalStore`].
pub struct LocalVersion {
    /// Its members.
    pub members: Members,
    /// What its review has found.
    pub findings: Findings,
    /// The summary of each range, followed by those under it.
    pub summaries: Vec<Vec<u8>>,
    /// The members of the versions whose summaries those are, and the length of each in each range.
    stack: Vec<(Members, Vec<usize>)>,
}

fn whole(file: &Vec<u8>) -> PartBytes<'_> {
    PartBytes { file, bytes: file.len() as u64 }
}

fn key_of(name_and_content: (&str, &[u8])) -> [u8; 16] {
    xxh3_128(&encode(&name_and_content)).to_le_bytes()
}

/// A summary and some batches as one file. To copy them would cost a night more than all of its work.
struct Joined<'a>([&'a [u8]; 2]);

impl ReadAt for Joined<'_> {
    fn read_at(&self, offset: u64, buffer: &mut [u8]) -> Result<usize> {
        let ([first, second], offset) = (self.0, offset as usize);
        let mut rest = match offset.checked_sub(first.len()) {
            Some(offset) => second.get(offset..).unwrap_or_default(),
            None => &first[offset..],
        };
        rest.read(buffer).map_err(|_| malformed())
    }
}

impl LocalStore {
    /// An empty store with this job's ranges.
    pub fn new(job: &dyn Job, workspace: Workspace) -> Result<LocalStore> {
        let plan = JobPlan::simple(summarizer(job)?.spec().map_err(Failure::Fatal)?.ranges(), 1);
        let ranges = vec![Vec::new(); plan.bounds.partitions() as usize];
        Ok(LocalStore { plan, workspace, next_member: 0, ranges, most_kept: 0, threads: 1 })
    }

    /// Maps some files, given by their names and contents, into a batch. They become these members.
    pub fn append(&mut self, job: &dyn Job, files: &[(&str, &Vec<u8>)]) -> Result<Members> {
        let (workspace, bounds) = (&self.workspace, &*self.plan.bounds);
        let (mut members, mut runs, mut mapped) = (Vec::new(), Vec::new(), Vec::new());
        for (number, &(name, file)) in (0..).zip(files) {
            let (file_bytes, first) = (file.len() as u64, None);
            let split =
                InputSplit { name, file, file_bytes, range: 0..file_bytes, first, workspace };
            let result = map(job, &split, Some(bounds))?;
            let (accumulators, partitions) = (result.accumulators, FlushInput::of([&result.run]));
            let labels = accumulators.labels.clone();
            let labelling =
                Labelling { labels: labels.clone(), premises: accumulators.premises.clone() };
            let identity = labelling.identity(&key_of((name, file)));
            members.push(Member { id: self.next_member + number, identity, labels });
            let facts = FileFacts { name: name.into(), notes: [result.note].into(), accumulators };
            mapped.push(FileRecords { file: number, partitions, facts: Some(facts) });
            runs.push(result.run);
        }
        let output = flush(job, mapped, bounds, workspace)?;
        for (range, blobs) in (0..).zip(&mut self.ranges) {
            let segment = output.extent(range).map(|extent| (MapOutputId::default(), extent));
            append(job, &members, None, segment.as_slice(), workspace, blobs)?;
        }
        self.next_member += members.len() as MemberId;
        Ok(members.iter().map(|member| member.id).collect())
    }

    /// Copies a member for this job, as if its file had this name and content now. Returns the copy.
    pub fn copy(
        &mut self,
        job: &dyn Job,
        member: &Members,
        file: (&str, &[u8]),
    ) -> Result<Members> {
        let first = self.next_member;
        let files = vec![key_of(file)];
        let mut order = CopyOrder {
            members: member.clone(),
            first,
            files,
            label: None,
            kept: None,
            forfeited: member.clone(),
        };
        for (range, blobs) in (0..).zip(&mut self.ranges) {
            let mut blob = Vec::new();
            if let Some(Review::Carved(kept)) = carve(job, whole(blobs), range, &order, &mut blob)?
            {
                order.kept = Some(kept);
            }
            blobs.extend(blob);
        }
        self.next_member += 1;
        Ok(Members::from_iter([first]))
    }

    /// For each range, the length of all batches' blobs together.
    pub fn batch_bytes(&self) -> Vec<usize> {
        self.ranges.iter().map(Vec::len).collect()
    }

    /// Merges all batches into one, which has only these members.
    pub fn merge(&mut self, job: &dyn Job, members: &Members) -> Result<()> {
        let merge = |blobs: &mut Vec<u8>| {
            merge_batches(
                job,
                whole(&std::mem::take(blobs)),
                members,
                (0, &Default::default()),
                blobs,
            )
        };
        self.ranges.iter_mut().try_for_each(merge)
    }

    /// Makes a version of these members, from an `earlier` one that has the same summary key. The inner
    /// error has the members that this job cannot read as they are.
    pub fn version(
        &self,
        job: &dyn Job,
        members: Members,
        earlier: Option<&LocalVersion>,
        baseline: Option<Baseline>,
    ) -> Result<std::result::Result<LocalVersion, Review>> {
        let (labels, mut summaries) = (BTreeSet::new(), vec![Vec::new(); self.ranges.len()]);
        let keys =
            Vec::from_iter((0..summaries.len() as u32).map(|range| self.plan.keys_of(range)));
        let about = |index: Partition| PartitionContext {
            index,
            keys: &keys[index as usize],
            ..PartitionContext::sole(&labels, &self.workspace)
        };
        let were = earlier.map(|earlier| earlier.members.clone()).unwrap_or_default();
        let order = ReviewOrder {
            to_describe: Default::default(),
            lacking_groups: Members::default(),
            set_aside: Vec::new(),
            members: members.clone(),
            earlier: were,
            baselines: Vec::from_iter(baseline),
            dropped: vec![],
            excused: Members::default(),
            judged: earlier.map(|earlier| earlier.findings.judged.clone()).unwrap_or_default(),
        };
        let (ledger, others) = summaries.split_first_mut().ok_or_else(malformed)?;
        let findings = match review(job, &about(LEDGER), whole(&self.ranges[0]), &order, 1, ledger)?
        {
            misfits @ (Review::Relabelled { .. } | Review::Doubtful(_)) => return Ok(Err(misfits)),
            Review::Sound(findings) => *findings,
            Review::Carved(_) | Review::Indivisible(_) | Review::Indexed(_) => {
                return Err(malformed());
            }
        };
        let Subset { members, except } = findings.chosen.clone().unwrap_or(members.into());
        let earlier_stack = earlier.map_or(&[][..], |earlier| &earlier.stack);
        let lowest = earlier_stack.iter().rev().take(self.most_kept);
        let kept = lowest.take_while(|(theirs, _)| theirs.difference(&members).is_empty()).count();
        let under = &earlier_stack[earlier_stack.len() - kept..];
        let mut lengths = vec![ledger.len()];
        for (range, out) in (1..).zip(others) {
            let summary = earlier.map(|earlier| &earlier.summaries[range][..]);
            let describe = |(_, lengths): &(Members, Vec<usize>)| {
                let (blob, hash) = Default::default();
                BasePart { blob, bytes: lengths[range] as u64, hash }
            };
            let order = SummaryOrder {
                members: members.clone(),
                except: except.clone(),
                earlier: earlier_stack.iter().map(describe).collect(),
                kept: kept as u32,
                threads: self.threads,
                touched: findings.touched.clone(),
                fresh: findings.fresh.clone(),
            };
            let file = &Joined([summary.unwrap_or_default(), &self.ranges[range]]);
            let bytes = file.0.iter().map(|blobs| blobs.len() as u64).sum();
            summarize(job, &about(range as u32), PartBytes { file, bytes }, &order, out)?;
            lengths.push(out.len());
            let summary = summary.unwrap_or_default();
            let kept_bytes: usize = under.iter().map(|(_, lengths)| lengths[range]).sum();
            out.extend(&summary[summary.len() - kept_bytes..]);
        }
        let stack = [&[(members.clone(), lengths)], under].concat();
        Ok(Ok(LocalVersion { members, findings, summaries, stack }))
    }

    /// A layer of the index for the labels that some of these members have: its blob for each range.
    pub fn index(
        &self,
        job: &dyn Job,
        members: &Members,
        covers: &Members,
    ) -> Result<Vec<Vec<u8>>> {
        let floor =
            summarizer(job)?.spec().map_err(Failure::Fatal)?.index_floor.ok_or_else(malformed)?;
        let mut order =
            IndexOrder { members: members.clone(), covers: covers.clone(), floor, labels: None };
        let mut blobs = vec![Vec::new(); self.ranges.len()];
        for (batches, out) in self.ranges.iter().zip(&mut blobs) {
            if let Some(Review::Indexed(labels)) =
                index(job, whole(batches), &order, &self.workspace, out)?
            {
                order.labels = Some(labels);
            }
        }
        Ok(blobs)
    }

    /// Takes the batches of some stored [parts](Self::parts) in place of its own, and their summaries in place of a version's.
    pub fn load(&mut self, version: &mut LocalVersion, parts: &[Vec<u8>]) -> Result<()> {
        for (range, part) in parts.iter().enumerate() {
            let mut summary = Section::from(whole(part));
            Batches::pop(&mut summary)?;
            let (summary, batches) = part.split_at(summary.bytes as usize);
            (version.summaries[range], self.ranges[range]) = (summary.into(), batches.into());
            version.stack[0].1[range] = summary.len();
        }
        Ok(())
    }

    /// A version's parts, as an [`OutputFormat`](crate::OutputFormat) gets them.
    pub fn parts(&self, version: &LocalVersion) -> Vec<Vec<u8>> {
        let part = |(summary, batches): (&Vec<u8>, &Vec<u8>)| [&summary[..], batches].concat();
        version.summaries.iter().zip(&self.ranges).map(part).collect()
    }
}
