//! A job that builds on an earlier one's output writes the same parts as from scratch.

use crate::awkward::Awkward;
use crate::bench::{Bench, SMALL_HEADER, assert_mentions, bench, sam_lines};
use crate::staged::{input, map_file, random_bounds};
use rand::{Rng, SeedableRng, rngs::StdRng, seq::IndexedRandom};
use sluice_mapreduce::*;
use std::collections::BTreeSet;

type Labels = BTreeSet<String>;

/// Some files, mapped and cut by one set of bounds.
struct Files<'a> {
    job: &'a dyn Job,
    workspace: Workspace,
    bounds: PartitionBounds,
    keys: Vec<KeyRange>,
    /// Each file's labels and map outputs.
    mapped: Vec<(Labels, Vec<Run>)>,
}

impl<'a> Files<'a> {
    fn map(bench: &Bench, job: &'a dyn Job, names: &[String], rng: &mut StdRng) -> Files<'a> {
        let workspace = Workspace::new(bench.path(""), *[1 << 20, 64 << 20].choose(rng).unwrap());
        let each = names.iter().map(|name| map_file(job, &bench.path(name), 3, &workspace, rng));
        let results = Vec::from_iter(each);
        let bounds = random_bounds(results.choose(rng).unwrap(), rng);
        let cut = |results: Vec<MapResult>| {
            let labels = results.iter().flat_map(|it| it.accumulators.labels.clone()).collect();
            let cut = |it: MapResult| flush(job, vec![it.run], &bounds, &workspace).unwrap();
            (labels, results.into_iter().map(cut).collect())
        };
        let mapped = results.into_iter().map(cut).collect();
        let keys = (0..bounds.partitions()).map(|it| bounds.keys_of(it)).collect();
        Files { job, workspace, bounds, keys, mapped }
    }

    fn labels<'f>(&self, files: impl IntoIterator<Item = &'f usize>) -> Labels {
        files.into_iter().flat_map(|file| self.mapped[*file].0.clone()).collect()
    }

    fn runs(&self, files: &BTreeSet<usize>) -> Vec<&Run> {
        files.iter().flat_map(|file| &self.mapped[*file].1).collect()
    }

    fn partition<'p>(&'p self, index: u32, labels: &'p Labels) -> PartitionContext<'p> {
        let sole = PartitionContext::sole(labels, &self.workspace);
        PartitionContext { index, keys: &self.keys[index as usize], ..sole }
    }

    /// The parts, in one round.
    fn count(&self, files: &BTreeSet<usize>) -> Vec<Vec<u8>> {
        let (labels, runs) = (self.labels(files), self.runs(files));
        let part = |index| {
            let (segments, mut part) =
                (input((index, &self.bounds), runs.clone(), None).segments, Vec::new());
            reduce(self.job, &self.partition(index, &labels), &segments, &mut part).unwrap();
            part
        };
        (0..self.bounds.partitions()).map(part).collect()
    }

    /// The parts, in stages on three workers and on top of `base`, and the bytes that were shuffled.
    /// The mappers and the last reducers are each told what is settled.
    fn count_on(
        &self,
        files: &BTreeSet<usize>,
        base: &[Vec<u8>],
        [for_mappers, settled]: [&Labels; 2],
        rng: &mut StdRng,
    ) -> Result<(Vec<Vec<u8>>, u64)> {
        let (labels, mut workers) = (self.labels(files), [(); 3].map(|()| Vec::new()));
        self.runs(files).into_iter().for_each(|run| workers[rng.random_range(0..3)].push(run));
        let partitions = 0..self.bounds.partitions();
        let map_stage = |stage, broadcasts: &[Run]| {
            Vec::from_iter(workers.iter().map(|runs: &Vec<&Run>| {
                let of = |index| {
                    input((index, &self.bounds), runs.clone(), broadcasts.get(index as usize))
                };
                let inputs = Vec::from_iter(partitions.clone().map(of));
                let Files { job, workspace, .. } = self;
                stage_map(
                    *job,
                    stage,
                    &inputs,
                    for_mappers,
                    sluice_mapreduce::Exclusive::NONE,
                    workspace,
                )
                .unwrap()
                .0
            }))
        };
        let on_base = |index: u32| {
            let part =
                base.get(index as usize).map(|it| PartBytes { file: it, bytes: it.len() as u64 });
            PartitionContext { base: Base { settled, part }, ..self.partition(index, &labels) }
        };
        let alleles = map_stage(0, &[]);
        let broadcast = |index| {
            Ok(stage_reduce(
                self.job,
                0,
                &on_base(index),
                &input((index, &self.bounds), &alleles, None),
            )?
            .0)
        };
        let broadcasts = partitions.clone().map(broadcast).collect::<Result<Vec<_>>>()?;
        let answers = map_stage(1, &broadcasts);
        let part = |(index, broadcast)| {
            let (input, mut part) =
                (input((index, &self.bounds), &answers, Some(broadcast)), Vec::new());
            stage_finish(self.job, &on_base(index), &input, &mut part).map(|_| part)
        };
        let parts = partitions.clone().zip(&broadcasts).map(part).collect::<Result<_>>()?;
        Ok((parts, alleles.iter().chain(&answers).map(Run::bytes).sum()))
    }
}

#[test]
fn random_nights_give_the_same_parts_as_from_scratch() {
    let bench = bench!();
    let options = [
        "",
        "--min-alt-reads 1",
        "--min-alt-reads 2 --genotypes --terse",
        "--min-alt-reads 2 --min-alt-fraction 0.2",
        "--min-alt-reads 2 --regions long:2000-9000,tiny",
        "--min-alt-reads 2 --sites @sites.vcf.gz --min-alt-fraction 0.1",
        "--sites @sites.vcf.gz --only-sites",
        "--min-alt-reads 2 --pooled",
    ];
    let (mut saved, mut all) = (0, 0);
    for (seed, options) in (0..).zip(options.repeat(2)) {
        let (mut awkward, rng) = (Awkward::new(&bench, seed), &mut StdRng::seed_from_u64(seed));
        // Each file has two samples of these 14, which other files may share, and one of its own.
        let names = Vec::from_iter((0..8).map(|file| format!("file{file}.sam")));
        for name in &names {
            let [first, second] = [(); 2].map(|()| format!("SM:s{}", rng.random_range(0..14)));
            let sam = awkward.sam(rng.random_range(0..1500));
            bench.write(name, sam.replace("SM:Zoë", &first).replace("SM:ann b", &second));
        }
        if options.contains("--sites") {
            bench.run("--min-alt-reads 1", &["file0.sam"]).unwrap();
            bench.shell("cp out/variants.vcf.gz sites.vcf.gz");
        }
        let job = bench.job(options).unwrap();
        let files = Files::map(&bench, &*job, &names, rng);
        let mut before = BTreeSet::from_iter(0..5);
        let mut base = files.count(&before);
        for night in 0..4 {
            let changed = BTreeSet::from_iter((0..night).map(|_| rng.random_range(1..8)));
            let now = &before ^ &changed;
            let settled = &files.labels(&before) - &files.labels(&changed);
            let (parts, bytes) = files.count_on(&now, &base, [&settled; 2], rng).unwrap();
            assert!(parts == files.count(&now), "night {night} of seed {seed}, with {options:?}");
            let (_, without) = files.count_on(&now, &[], [Base::NONE.settled; 2], rng).unwrap();
            (saved, all) = (saved + without.saturating_sub(bytes), all + without);
            (before, base) = (now, parts);
        }
    }
    assert!(saved > all / 3, "the bases saved only {saved} of {all} bytes");
}

#[test]
fn a_base_that_is_not_what_the_job_was_told_is_noticed() {
    let bench = bench!();
    let file = |sample: &str, reads: &[&str]| {
        let name = format!("{sample}.sam");
        bench.write(&name, SMALL_HEADER.to_owned() + &sam_lines(reads));
        name
    };
    let (snv, other) = ("0 one 1 4M AGGT *", "0 one 1 4M ACCT *");
    let names = [file("a", &[snv; 3]), file("b", &[other; 3]), file("c", &[snv; 3])];
    let (job, rng) = (bench.job("").unwrap(), &mut StdRng::seed_from_u64(1));
    let files = Files::map(&bench, &*job, &names, rng);
    let [a, c, none] = [&[0][..], &[2], &[]].map(|of| files.labels(of));
    let (all, base) = (BTreeSet::from([0, 1, 2]), files.count(&BTreeSet::from([0])));
    let mut refuses = |base: &[Vec<u8>], settled, words| {
        let failure = files.count_on(&all, base, settled, rng).unwrap_err();
        assert!(matches!(failure, Failure::Retryable(_)));
        assert_mentions(&failure.to_string(), &[words]);
    };
    refuses(&base, [&c, &c], "lacks a sample");
    refuses(&base, [&a, &none], "other samples");
    refuses(&base, [&none, &a], "other samples");
    refuses(&[], [&a, &a], "lacks a sample");
    refuses(&Vec::from_iter(base.iter().map(|it| it[it.len() - 20..].to_vec())), [&a, &a], "read");
    // With this threshold the base lacks the row that `a` earns, and that `c` brings up again.
    let strict = bench.job("--min-alt-reads 4").unwrap();
    let base =
        Files { job: &*strict, ..Files::map(&bench, &*job, &names, &mut StdRng::seed_from_u64(1)) }
            .count(&BTreeSet::from([0]));
    refuses(&base, [&a, &a], "one of its samples earns");
}

#[test]
fn a_series_has_the_same_rows_and_counts_however_they_are_written() {
    let bench = bench!();
    bench.write("sheet.tsv", "sample\tfile\nx\ta.sam\n");
    let series = |options: &str| bench.job(options).unwrap().staged().unwrap().series();
    assert_eq!(series("--genotypes --terse"), series("--format parquet"));
    assert_eq!(series("--sample-sheet @sheet.tsv"), series(""));
    assert_eq!(series("--min-cohort-alt-reads 5"), None);
    let different = [
        "",
        "--min-alt-reads 2",
        "--min-alt-fraction 0.1",
        "--min-baseq 14",
        "--pooled",
        "--regions one",
    ];
    let mut all = BTreeSet::from(different.map(|options| series(options).unwrap()));
    bench.write("ref.fa", ">one\nACGT\n");
    all.extend(series(""));
    assert_eq!(all.len(), different.len() + 1);
}
