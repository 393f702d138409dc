//! A night's comparison, against that of one machine and by how much it reads.

use super::batch::{BatchWriter, Batches, StoredMember};
use super::ledger_index::{LedgerIndex, MissingIndexes};
use super::same_reads::Comparison;
use super::trailer::{BODY, BlobWriter, Kind, Section};
use super::{FileFacts, Members, Schema};
use crate::*;
use sluice_protocol::{MemberId, compare_reads};
use std::io::Write;
use std::sync::atomic::{AtomicU64, Ordering::Relaxed};
use xxhash_rust::xxh3::xxh3_64_with_seed;

struct OnlyLedger;

impl Schema for OnlyLedger {
    fn group<'k>(&self, key: &'k [u8]) -> &'k [u8] {
        key
    }

    fn label<'k>(&self, key: &'k [u8]) -> Result<&'k [u8]> {
        Ok(key)
    }

    fn unit<'k>(&self, key: &'k [u8]) -> Result<&'k [u8]> {
        Ok(key)
    }

    fn combine(&self, _: &[u8], _: &mut Vec<u8>, _: &[u8]) -> Result<()> {
        unreachable!("each member has one record")
    }
}

fn random(seed: u64, purpose: u64) -> u64 {
    xxh3_64_with_seed(&seed.to_le_bytes(), purpose)
}

/// A file with some of the 400 reads of a run.
#[derive(Clone, Copy)]
struct File {
    run: u64,
    sample: u64,
    /// It has every so manyth read.
    step: usize,
    has_names: bool,
    has_qualities: bool,
    is_unnamed: bool,
}

impl File {
    fn lane(run: u64, sample: u64) -> File {
        File { run, sample, step: 1, has_names: true, has_qualities: true, is_unnamed: false }
    }

    fn reads(&self) -> FileReads {
        let sample = format!("s{}", self.sample);
        let owner = ReadSample::owner(sample.as_bytes());
        let mut sampler = ReadSampler::new(0, 8);
        let mut sketcher = ReadSketcher::new(0, 8, None);
        for read in (0..400).step_by(self.step).map(|number| self.run << 32 | number) {
            let place = ReadPlace { contig: 0, position: random(read, 0) as u32 % 5000 };
            // One read in three has an error.
            let error = if read % 3 == 0 { read } else { 0 };
            let hash = random(place.position.into(), error);
            let content = ReadContent { owner, place, is_reverse: false, hash, bases: 100 };
            let name = self.has_names.then(|| ReadName { hash: random(read, 2), is_unique: true });
            let qualities = [3, 4, 5].map(|purpose| random(read, purpose).to_le_bytes());
            let qualities = if self.has_qualities { qualities.as_flattened() } else { &[] };
            sampler.count(&content);
            if sampler.wants(&content) {
                sampler.add(&content, 100, name, qualities, None);
            }
            sketcher.add(&content, 100, name, qualities);
        }
        FileReads {
            named_after_file: self.is_unnamed.then_some(sample),
            sample: sampler.finish(),
            sketch: sketcher.finish(),
            ..FileReads::default()
        }
    }
}

/// The ledger's blobs, and how many bytes have been read of them.
#[derive(Default)]
struct Ledger {
    blobs: Vec<u8>,
    files: Vec<(String, FileReads)>,
    read_bytes: AtomicU64,
}

impl ReadAt for Ledger {
    fn read_at(&self, offset: u64, buffer: &mut [u8]) -> Result<usize> {
        self.read_bytes.fetch_add(buffer.len() as u64, Relaxed);
        self.blobs.read_at(offset, buffer)
    }
}

impl Ledger {
    /// Adds a batch, which lacks its index if it `is_old`.
    fn append(&mut self, files: &[File], is_old: bool) -> Members {
        let mut blob = Vec::new();
        let mut batch = BatchWriter::new(&OnlyLedger, &mut blob);
        let mut stored = Vec::new();
        for file in files {
            let id = self.files.len() as MemberId;
            let mut facts = FileFacts { name: format!("{id}.bam"), ..FileFacts::default() };
            facts.accumulators.reads = file.reads();
            facts.accumulators.counters.insert("reads".into(), id.into());
            batch.push(&[], id, &facts.to_entry(ContentHash::default())).unwrap();
            stored.push(StoredMember { id, identity: 0, labels: Default::default() });
            self.files.push((facts.name, facts.accumulators.reads));
        }
        batch.finish(&stored, None).unwrap();
        if is_old {
            let whole = PartBytes { file: &blob, bytes: blob.len() as u64 };
            let layer = Section::from(whole).pop_any().unwrap().unwrap();
            let [body, index, members] = [BODY, "index", "members"]
                .map(|name| layer.required(name).unwrap().read_all().unwrap());
            let mut old = BlobWriter::new(&mut self.blobs);
            old.write_all(&body).unwrap();
            old.finish(Kind::Batch, &[("index", &index), ("members", &members)]).unwrap();
        } else {
            self.blobs.extend(blob);
        }
        stored.iter().map(|member| member.id).collect()
    }

    /// Why a version of these members is refused.
    fn refusal(&self, members: &Members, new: &Members) -> Option<String> {
        let folder = tempfile::tempdir().unwrap();
        let whole = PartBytes { file: self, bytes: self.blobs.len() as u64 };
        let batches = &Batches::pop(&mut whole.into()).unwrap();
        let workspace = Workspace::new(folder.path().into(), 1 << 20);
        let missing = MissingIndexes::make(&OnlyLedger, batches, &workspace).unwrap();
        let index = &LedgerIndex::open(batches, &missing, 3).unwrap();
        let sum = members.iter().map(u64::from).sum::<u64>();
        assert_eq!(index.counters(members).unwrap().0["reads"], sum);
        let comparison = Comparison { schema: &OnlyLedger, batches, index, members };
        comparison.of_reads(new, &Members::default()).unwrap().refusal
    }

    fn is_refused_on_one_machine(&self, members: &Members) -> bool {
        let files = members.iter().map(|member| &self.files[member as usize]);
        let files = files.map(|(name, reads)| (name.as_str(), reads.clone()));
        compare_reads(&Vec::from_iter(files), true).is_err()
    }
}

#[test]
fn each_night_has_the_verdict_of_one_machine() {
    let mut verdicts = [0; 2];
    for seed in 0..40 {
        let mut draws = (0..).map(|draw| random(seed, draw));
        let mut below = |end: u64| draws.next().unwrap() % end;
        let mut ledger = Ledger::default();
        let mut files = Vec::<File>::new();
        let mut members = Members::default();
        for _ in 0..8 {
            let first = files.len();
            for _ in 0..1 + below(25) {
                let run = files.len() as u64;
                let is_copy = run > 0 && below(25) == 0;
                let mut file = File::lane(run, below(60));
                if is_copy {
                    let original = files[below(run) as usize];
                    file = File {
                        sample: [original.sample, file.sample][below(2) as usize],
                        step: 1 + below(3) as usize,
                        has_names: below(2) == 0,
                        has_qualities: below(2) == 0,
                        ..original
                    };
                }
                if seed % 2 == 0 && below(if is_copy { 2 } else { 10 }) == 0 {
                    file = File { sample: 1000 + run, is_unnamed: true, ..file };
                }
                files.push(file);
            }
            let new = ledger.append(&files[first..], below(3) == 0);
            let dropped = Members::from_iter(members.iter().filter(|_| below(20) == 0));
            let all = members.difference(&dropped).union(&new);
            let is_refused = ledger.is_refused_on_one_machine(&all);
            assert_eq!(ledger.refusal(&all, &new).is_some(), is_refused, "seed {seed}");
            assert_eq!(ledger.refusal(&all, &all).is_some(), is_refused, "seed {seed}, afresh");
            verdicts[usize::from(is_refused)] += 1;
            if !is_refused {
                members = all;
            }
        }
    }
    assert!(verdicts.iter().all(|nights| *nights > 40), "{verdicts:?}");
}

#[test]
fn a_night_reads_only_the_keys_of_the_old_members() {
    let mut ledger = Ledger::default();
    let lanes = |runs: std::ops::Range<u64>| Vec::from_iter(runs.map(|run| File::lane(run, run)));
    let small = ledger.append(&lanes(0..100), false);
    let large = small.union(&ledger.append(&lanes(100..1100), false));
    let top_up = File::lane(2000, 7);
    let new = ledger.append(&[&lanes(1100..1104)[..], &[top_up]].concat(), false);
    let read_bytes = |members: &Members, new: &Members| {
        assert_eq!(ledger.refusal(members, new), None);
        ledger.read_bytes.swap(0, Relaxed)
    };
    let [for_small, for_large] = [&small, &large].map(|old| read_bytes(&old.union(&new), &new));
    let for_each = (for_large - for_small) / 1000;
    assert!(for_each < 1300, "{for_each} bytes for each old member");
    let without_new = read_bytes(&large, &Members::default());
    assert!(without_new < 20 * 1100, "{without_new} bytes without a new member");
}
