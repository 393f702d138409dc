//! The bytes that a cohort store takes for a new file, and that a night reads for an old one. They decide the times of
//! `sluice-lab bench growing-cohort`, and no clock decides them.

use clap::Command;
use sluice_cohort::{Growth, GrowthShape};
use sluice_mapreduce::cohort::{LocalStore, Members, review};
use sluice_mapreduce::{FileReads, InputSplit, map};
use sluice_mapreduce::{Host, Job, PartBytes, PartitionContext, ReadAt, Registry, Workspace};
use sluice_protocol::{Baseline, JobId, Review, ReviewOrder};
use sluice_variants::Variants;
use std::path::{Path, PathBuf};
use std::sync::atomic::{AtomicUsize, Ordering::Relaxed};

/// The benchmark's cohort, with so many bases and old samples, and the job that counts it.
fn cohort(folder: &Path, bases: usize, samples: usize) -> (Growth, Box<dyn Job>) {
    let shape = GrowthShape { bases, cohorts: [samples; 2], new_samples: 2, seed: 1 };
    let growth = Growth::open_or_generate(folder, shape).unwrap();
    let registry = Registry::default().with::<Variants>();
    let command: Command = registry.commands().remove(0);
    let reference = format!("--reference={}", growth.reference().display());
    let arguments = command.get_matches_from(["variants", &reference]);
    let program = registry.prepare("variants", &arguments, &[], true).unwrap();
    (growth, registry.open(&program, &Host::of_user()).unwrap())
}

fn append(store: &mut LocalStore, job: &dyn Job, paths: &[PathBuf]) -> Members {
    let contents = Vec::from_iter(paths.iter().map(|path| std::fs::read(path).unwrap()));
    let names = paths.iter().map(|path| path.file_name().unwrap().to_str().unwrap());
    store.append(job, &Vec::from_iter(names.zip(&contents))).unwrap()
}

struct Counted(Vec<u8>, AtomicUsize);

impl ReadAt for Counted {
    fn read_at(&self, offset: u64, buffer: &mut [u8]) -> sluice_mapreduce::Result<usize> {
        self.0.read_at(offset, buffer).inspect(|bytes| _ = self.1.fetch_add(*bytes, Relaxed))
    }
}

/// Both cross the switch twice in a first count, and all of the ledger passes one port.
#[test]
fn a_new_files_pileups_and_its_record_in_the_ledger_have_not_grown() {
    const FILES: usize = 20;
    for (bases, most_of_ledger, most_of_pileups) in [(5000, 13_000, 3500), (40_000, 16_000, 24_000)]
    {
        let folder = tempfile::tempdir().unwrap();
        let (growth, job) = cohort(folder.path(), bases, FILES);
        let workspace = Workspace::new(folder.path().into(), 64 << 20);
        let mut store = LocalStore::new(&*job, workspace).unwrap();
        append(&mut store, &*job, &growth.files(FILES));
        let bytes = store.batch_bytes();
        let ledger = bytes[0] / FILES;
        let pileups = bytes[1..].iter().sum::<usize>() / FILES;
        assert!(ledger <= most_of_ledger, "a record in the ledger has {ledger} bytes");
        assert!(pileups <= most_of_pileups, "a file's pileups have {pileups} bytes");
    }
}

/// Each of a file's mappers sends these: to the ledger's home in a night, and to the leader in any other job.
#[test]
fn what_is_drawn_of_a_files_reads_has_not_grown() {
    for (bases, most) in [(5000, [4200, 2600, 2700]), (400_000, [4200, 5500, 3300])] {
        let folder = tempfile::tempdir().unwrap();
        let (growth, job) = cohort(folder.path(), bases, 3);
        let workspace = &Workspace::new(folder.path().into(), 64 << 20);
        let file = &std::fs::read(&growth.files(1)[0]).unwrap();
        let file_bytes = file.len() as u64;
        let range = 0..file_bytes;
        let split = InputSplit { name: "one.bam", file, file_bytes, range, first: None, workspace };
        let reads = map(&*job, &split, None).unwrap().accumulators.reads;

        let size = |reads: FileReads| postcard::to_stdvec(&reads).unwrap().len();
        let sent = postcard::to_stdvec(&reads).unwrap();
        assert_eq!(postcard::from_bytes::<FileReads>(&sent).unwrap(), reads);
        let FileReads { sample, sketch, anchors, .. } = reads;
        let sizes = [
            size(FileReads { sample, ..FileReads::default() }),
            size(FileReads { sketch, ..FileReads::default() }),
            size(FileReads { anchors, ..FileReads::default() }),
        ];
        let are_within = sizes.iter().zip(most).all(|(size, most)| *size <= most);
        assert!(are_within, "the sample, the sketch and the anchors have {sizes:?} bytes");
    }
}

/// What the review of a night reads, if the store has so many old files.
fn bytes_read_by_a_review(old_files: usize) -> usize {
    let folder = tempfile::tempdir().unwrap();
    let (growth, job) = cohort(folder.path(), 5000, old_files);
    let job = &*job;
    let workspace = Workspace::new(folder.path().into(), 64 << 20);
    let mut store = LocalStore::new(job, workspace.clone()).unwrap();
    let old = append(&mut store, job, &growth.files(old_files));
    let first = store.version(job, old.clone(), None, None).unwrap().unwrap();
    let members = append(&mut store, job, &growth.added()).union(&old);
    let second = store.version(job, members.clone(), Some(&first), None).unwrap().unwrap();

    let order = ReviewOrder {
        to_describe: Default::default(),
        lacking_groups: Members::default(),
        members,
        earlier: old.clone(),
        baselines: vec![Baseline::Version(JobId(1), old, None)],
        dropped: Vec::new(),
        excused: Members::default(),
        set_aside: Default::default(),
        judged: first.findings.judged,
    };
    let file = &Counted(store.parts(&second).swap_remove(0), AtomicUsize::new(0));
    let ledger = PartBytes { file, bytes: file.0.len() as u64 };
    let labels = Default::default();
    let partition = &PartitionContext::sole(&labels, &workspace);
    let Review::Sound(found) = review(job, partition, ledger, &order, 1, &mut Vec::new()).unwrap()
    else {
        panic!("the night is sound")
    };
    // Two samples are new, and one has a further lane.
    assert_eq!((found.labels, found.settled_labels), (old_files as u64 + 2, old_files as u64 - 1));
    file.1.load(Relaxed)
}

#[test]
fn a_night_reads_only_the_keys_and_the_labels_of_an_old_file() {
    let [few, many] = [20, 120].map(bytes_read_by_a_review);
    let each = many.saturating_sub(few) / 100;
    assert!((1..=1300).contains(&each), "a review reads {each} bytes for each old file");
}
