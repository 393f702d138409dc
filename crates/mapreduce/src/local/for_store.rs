//! The map and the shuffle of an [append](crate::cohort::append) on one machine.

use super::mapping::OnBadFile;
use super::{Arriving, BATCHES_PER_THREAD, Executor, LocalOptions, files};
use crate::cohort::{self, FileFacts, FileRecords, Labelling};
use crate::{
    BadFiles, Failure, FileReads, FlushInput, Job, MapResult, PartitionBounds, Result, Run,
    Workspace,
};
use sluice_protocol::{Member, MemberId, Partition, compare_reads};
use std::collections::HashMap;
use std::io::Write;
use std::path::PathBuf;

/// Some files whose records wait on this machine to become a batch.
pub struct MappedFiles {
    /// Those of the given files that are left out. The others keep their order.
    pub bad_files: BadFiles,
    /// What each of the others has given to whom. Their [suspects](sluice_protocol::Suspects) have yet to be compared.
    pub reads: Vec<FileReads>,
    files: Vec<(Labelling, bool)>,
    runs: Vec<Run>,
    /// The runs lie in these.
    _folders: Vec<tempfile::TempDir>,
}

impl MappedFiles {
    /// Maps files, each given by its name and its path, under a store's ranges. Some may still be `arriving`, by
    /// their names. Each call of `progress` tells of so many more bytes mapped.
    pub fn map(
        job: &dyn Job,
        files: &[(String, PathBuf)],
        arriving: &HashMap<&str, Arriving>,
        ranges: &PartitionBounds,
        options: &LocalOptions,
        progress: &(dyn Fn(u64) + Sync),
    ) -> Result<MappedFiles> {
        let mut executor = Executor::new(job, options.threads, &options.workspace)?;
        executor.bounds = Some(ranges);
        let files = files::open_all(files, arriving)?;
        let mapped = executor.map_files(&files, options.split_bytes, OnBadFile::ReadOn, progress);
        // A file that changed explains whatever else went wrong.
        executor.each(&files, files::InputFile::check_unchanged)?;
        let (mapped, bad_files) = mapped?;
        let sound = files.iter().zip(mapped).filter(|(file, _)| !bad_files.has(&file.name));

        let mut described = Vec::new();
        let mut reads = Vec::new();
        let mut splits = Vec::new();
        for (number, (file, results)) in (0..).zip(sound) {
            let mut facts = FileFacts { name: file.name.clone(), ..FileFacts::default() };
            let mut runs = Vec::new();
            for MapResult { run, accumulators, note, .. } in results {
                facts.absorb(FileFacts {
                    name: file.name.clone(),
                    notes: [note].into(),
                    accumulators,
                });
                runs.push(run);
            }
            let labels = facts.accumulators.labels.clone();
            let labelling = Labelling { labels, premises: facts.accumulators.premises.clone() };
            described.push((labelling, runs.iter().any(|run| run.bytes() > 0)));
            reads.push((file.name.as_str(), facts.accumulators.reads.clone()));
            let mut facts = Some(facts);
            splits.extend(runs.into_iter().map(|run| Split {
                file: number,
                run,
                facts: facts.take(),
            }));
        }
        compare_reads(&reads, job.refuses_equal_inputs()).map_err(Failure::Input)?;
        let reads = reads.into_iter().map(|(_, reads)| reads).collect();

        let groups = in_groups(splits, executor.threads() * BATCHES_PER_THREAD);
        let runs = executor.each(groups, |mut group| {
            let of_one_file = |splits: &mut [Split]| FileRecords {
                file: splits[0].file,
                partitions: FlushInput::of(splits.iter().map(|split| &split.run)),
                facts: splits[0].facts.take(),
            };
            let files = group.chunk_by_mut(|one, next| one.file == next.file).map(of_one_file);
            cohort::flush(job, files.collect(), ranges, executor.workspace())
        })?;
        Ok(MappedFiles {
            bad_files,
            reads,
            files: described,
            runs,
            _folders: executor.into_folders(),
        })
    }

    /// Whether the file at this place has given any record.
    pub fn has_records(&self, file: usize) -> bool {
        self.files[file].1
    }

    /// The labels of all of its files.
    pub fn labels(&self) -> impl Iterator<Item = &String> {
        self.files.iter().flat_map(|(labelling, _)| &labelling.labels)
    }

    /// The members that its files become, which have these keys.
    pub fn members(&self, first: MemberId, keys: &[[u8; 16]]) -> Vec<Member> {
        assert_eq!(keys.len(), self.files.len(), "each file has a key");
        let member = |((id, key), (labelling, _)): ((MemberId, &[u8; 16]), &(Labelling, bool))| {
            Member { id, identity: labelling.identity(key), labels: labelling.labels.clone() }
        };
        (first..).zip(keys).zip(&self.files).map(member).collect()
    }

    /// Writes one range's blob of the batch.
    pub fn write_range(
        &self,
        job: &dyn Job,
        members: &[Member],
        range: Partition,
        workspace: &Workspace,
        out: &mut dyn Write,
    ) -> Result<()> {
        let (written, segments) = super::segments_of(&self.runs, range);
        super::check_read_back(
            cohort::append(job, members, None, &segments, workspace, out),
            written,
            workspace,
        )
    }
}

/// What the map of one split has left. A file's first has the facts of all.
struct Split {
    file: u32,
    run: Run,
    facts: Option<FileFacts>,
}

/// Cuts a row of splits into about so many groups of equal size.
fn in_groups(splits: Vec<Split>, count: usize) -> Vec<Vec<Split>> {
    let group_bytes = splits.iter().map(|split| split.run.bytes()).sum::<u64>() / count as u64;
    let mut groups = Vec::<Vec<Split>>::new();
    let mut bytes = 0;
    for split in splits {
        bytes += split.run.bytes();
        match groups.last_mut().filter(|_| bytes <= group_bytes) {
            Some(group) => group.push(split),
            None => {
                bytes = split.run.bytes();
                groups.push(vec![split]);
            }
        }
    }
    groups
}
