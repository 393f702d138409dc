//! Wherever the keys are cut, even between two rows of one position, the rows are the same.

use crate::awkward::Awkward;
use crate::bench::{Bench, assert_same_lines, bench};
use crate::mates::awkward_pairs;
use crate::mpileup::{DEFAULTS, Rules, check};
use parquet::file::reader::SerializedFileReader;
use rand::{Rng, rngs::StdRng, seq::IndexedRandom};
use sluice_mapreduce::{
    Accumulators, InputSplit, Job, MapResult, PartitionBounds, PartitionContext, RecordTotals, Run,
    Workspace, divide, flush, map, reduce,
};
use sluice_protocol::{Division, JobPlan, MapOutputId};
use std::collections::BTreeSet;
use std::fs::File;

const FILES: [&str; 3] = ["a.bam", "b.bam", "c.bam"];
const WIDTH: u16 = 3072;

/// Partition bounds at scattered positions, in clusters of neighbours, at the ends of windows, at
/// bytes that name no position, and between the rows of a position.
fn awkward_bounds(rng: &mut StdRng) -> PartitionBounds {
    let mut bounds = BTreeSet::new();
    for _ in 0..40 {
        let (contig, index) = if rng.random_bool(0.7) {
            (0, rng.random_range(0..7))
        } else {
            (rng.random_range(1..3), 0)
        };
        let window = [contig, index].map(u32::to_be_bytes).concat();
        let at = |offset: u16| [&window[..], &offset.to_be_bytes()].concat();
        let offset = rng.random_range(0..if contig == 2 { 40 } else { WIDTH });
        match rng.random_range(0..8) {
            0 => bounds.extend((offset..offset + 6).map(at)),
            1 => bounds.extend([0, 1, WIDTH - 1, WIDTH, u16::MAX].map(at)),
            2 => bounds.extend([
                window.clone(),
                at(offset)[..9].to_vec(),
                [at(offset), vec![7]].concat(),
            ]),
            3 | 4 => {
                let rows: [&[u8]; 9] = [
                    b"\0\x01",
                    b"\x01",
                    b"\x01AC",
                    b"\x01CGTA",
                    b"\x01G",
                    b"\x02\x03",
                    b"\x03",
                    b"\x03\0\0\0\x02",
                    b"\x03\0\0\0\x30",
                ];
                for place in (offset..offset + 30).map(at) {
                    let some = rows.choose_multiple(rng, 2);
                    bounds.extend(some.map(|row| [&place[..], row].concat()));
                }
            }
            _ => bounds.extend([at(offset)]),
        }
    }
    PartitionBounds(Vec::from_iter(bounds))
}

fn map_file(
    bench: &Bench,
    job: &dyn Job,
    name: &str,
    bounds: Option<&PartitionBounds>,
) -> MapResult {
    let workspace = &Workspace::new(bench.path(""), bench.memory_bytes);
    let (file, name) = (&bench.read(name), &bench.path(name).display().to_string());
    map(job, &InputSplit::whole(name, file, file.len() as u64, workspace), bounds).unwrap()
}

/// Runs the job under awkward partition bounds, with one file mapped before they are known. Some
/// partitions are then divided at others, and some of their pieces again.
fn run_divided(bench: &Bench, options: &str, rng: &mut StdRng) {
    let (job, bounds) = (&*bench.job(options).unwrap(), &awkward_bounds(rng));
    let workspace = &Workspace::new(bench.path(""), bench.memory_bytes);
    let mut accumulators = Accumulators::default();
    let [a, b, c] = [(FILES[0], None), (FILES[1], Some(bounds)), (FILES[2], Some(bounds))].map(
        |(name, bounds)| {
            let output = map_file(bench, job, name, bounds);
            accumulators.absorb(&output.accumulators);
            output.run
        },
    );
    let mut runs =
        Vec::from([vec![a, b], vec![c]].map(|runs| flush(job, runs, bounds, workspace).unwrap()));
    let segments = |runs: &[Run], partition| {
        Vec::from_iter(runs.iter().filter_map(|run| Some((MapOutputId(0), run.extent(partition)?))))
    };
    let totals = |runs: &[Run], partition| -> RecordTotals {
        let segments = runs.iter().flat_map(Run::segments);
        segments.filter(|it| it.partition == partition).map(|it| it.totals).sum()
    };

    let mut plan = JobPlan::simple(bounds.clone(), 1);
    for others in [awkward_bounds(rng), awkward_bounds(rng)] {
        for partition in plan.parts().into_iter().rev().step_by(3) {
            let (keys, planned) = (plan.keys_of(partition), plan.planned_partition(partition));
            let cuts = Vec::from_iter(others.0.iter().filter(|it| keys.can_be_cut_at(it)).cloned());
            let division = Division { partition, cuts };
            let Some(divided) = plan.divided(&division) else { continue };
            let (whole, pieces) = (segments(&runs, planned), (&keys, &division.cuts[..]));
            let (run, read) = divide(job, &whole, pieces, plan.partitions(), workspace).unwrap();
            assert_eq!(read, totals(&runs, planned));
            runs.push(run);
            plan = divided;
        }
    }
    assert!(!plan.divisions.is_empty());

    let part = |index| {
        let (keys, labels) = (&plan.keys_of(index), &accumulators.labels);
        let partition =
            PartitionContext { index, keys, ..PartitionContext::sole(labels, workspace) };
        let path = bench.path(&format!("part-{index}"));
        let out = &mut File::create(&path).unwrap();
        assert_eq!(reduce(job, &partition, &segments(&runs, index), out), Ok(totals(&runs, index)));
        path
    };
    let parts = Vec::from_iter(plan.parts().into_iter().map(part));
    bench.shell("rm -rf out; mkdir out");
    job.assemble(&parts, &bench.path("out")).unwrap();
}

fn write_files(bench: &Bench, seed: u64) -> StdRng {
    let mut awkward = Awkward::new(bench, seed);
    FILES.iter().for_each(|name| bench.bam(name, &awkward.sam(1500)));
    awkward.rng
}

#[test]
fn divided_windows_give_the_rows_of_samtools_and_an_index_that_finds_them() {
    let mut bench = bench!();
    let mut rng = write_files(&bench, 90);
    let by_index = "bcftools view -H -r long:3000-9300,tiny:9-20 out/variants.vcf.gz";
    for rules in [
        Rules { min_alt_reads: 1, ..DEFAULTS },
        Rules { min_alt_reads: 1, min_alt_fraction: 0.2, ..DEFAULTS },
    ] {
        bench.memory_bytes = 64 << 20;
        let (expected, found) = (check(&bench, rules, &FILES), bench.shell(by_index));
        for memory_bytes in [64 << 20, 64 << 10] {
            bench.memory_bytes = memory_bytes;
            run_divided(&bench, &rules.options(), &mut rng);
            assert_same_lines(
                bench.shell("gzip -dc out/variants.vcf.gz").lines(),
                expected.vcf.lines(),
            );
            assert_same_lines(bench.shell(by_index).lines(), found.lines());
        }
    }
}

/// With many names most reads find no mate, so the reducers count them, long indels and all.
#[test]
fn divided_windows_count_mates_once() {
    for (seed, names, memory_bytes) in [(93, 1, 64 << 20), (94, 5, 64 << 10), (95, 500, 64 << 20)] {
        let mut bench = bench!();
        let mut awkward = Awkward::new(&bench, seed);
        FILES.iter().for_each(|name| bench.bam(name, &awkward_pairs(&mut awkward, 1500, names)));
        let rules = Rules { count_mates_once: true, min_alt_reads: 1, ..DEFAULTS };
        let expected = check(&bench, rules, &FILES);
        bench.memory_bytes = memory_bytes;
        run_divided(&bench, &rules.options(), &mut awkward.rng);
        assert_same_lines(
            bench.shell("gzip -dc out/variants.vcf.gz").lines(),
            expected.vcf.lines(),
        );
    }
}

#[test]
fn divided_windows_give_each_site_once_and_the_same_table() {
    let bench = bench!();
    let mut rng = write_files(&bench, 91);
    bench.run("--min-alt-reads 1", &FILES[..1]).unwrap();
    bench.shell("cp out/variants.vcf.gz sites.vcf.gz; echo long 2000 7000 > r.bed");
    // Most sites are then in windows that no read touches.
    bench.shell(
        "for f in ?.bam; do samtools view -b -e 'rname == \"long\" && endpos < 8000' $f > t; \
         mv t $f; done",
    );
    for options in [
        "--sites @sites.vcf.gz",
        "--sites @sites.vcf.gz --only-sites",
        "--regions @r.bed --min-alt-reads 1",
    ] {
        let expected = bench.run(options, &FILES).unwrap();
        run_divided(&bench, options, &mut rng);
        assert!(expected.rows().len() > 100);
        assert_same_lines(
            bench.shell("gzip -dc out/variants.vcf.gz").lines(),
            expected.vcf.lines(),
        );
    }
    bench.run("--format parquet", &FILES).unwrap();
    let expected = parquet_rows(&bench);
    run_divided(&bench, "--format parquet", &mut rng);
    assert!(!expected.is_empty());
    assert_eq!(parquet_rows(&bench), expected);
}

/// The rows of all files of the table, in the order of their names.
fn parquet_rows(bench: &Bench) -> Vec<parquet::record::Row> {
    let files = bench.shell("ls out/variants.parquet/*");
    let open = |name| SerializedFileReader::try_from(bench.path(name).as_path()).unwrap();
    files.lines().flat_map(open).map(Result::unwrap).collect()
}

#[test]
fn a_mapper_foresees_the_rows_that_its_reads_earn() {
    let bench = bench!();
    write_files(&bench, 92);
    for options in
        ["--pooled --min-alt-reads 2", "--pooled --min-alt-reads 2 --min-alt-fraction 0.2"]
    {
        let rows = bench.run(options, &FILES[..1]).unwrap().rows().len() as f64;
        let skew_sample =
            map_file(&bench, &*bench.job(options).unwrap(), FILES[0], None).skew_sample;
        let foreseen =
            skew_sample.rows.len() as f64 * f64::from(u32::MAX) / f64::from(skew_sample.threshold);
        assert!(rows > 20.0 && (0.8..1.25).contains(&(foreseen / rows)), "{foreseen} for {rows}");
    }
}

#[test]
fn a_run_that_was_kept_under_other_bounds_gives_the_records_of_a_new_map() {
    use sluice_mapreduce::kept::{Rewrite, map_to_keep};

    let bench = bench!();
    let mut rng = write_files(&bench, 92);
    let (job, workspace) = (&*bench.job("").unwrap(), &Workspace::new(bench.path(""), 64 << 20));
    let (file, name) = (&bench.read(FILES[0]), &bench.path(FILES[0]).display().to_string());
    let split = InputSplit::whole(name, file, file.len() as u64, workspace);
    for partitions_at_once in [1, 7, 1000] {
        let (then, now) = (&awkward_bounds(&mut rng), &awkward_bounds(&mut rng));
        let (made, contents) = map_to_keep(job, &split, Some(then)).unwrap();
        std::fs::hard_link(made.run.path(), bench.path("kept")).unwrap();
        contents.verify(&bench.path("kept")).unwrap();
        let kept = contents.narrow(job, name).unwrap().attach(bench.path("kept")).unwrap();
        let pieces = Rewrite::plan(MapOutputId(0), [&kept], |mut all| {
            let mut next = || Vec::from_iter(all.drain(..all.len().min(partitions_at_once)));
            std::iter::from_fn(|| Some(next()).filter(|piece| !piece.is_empty())).collect()
        });
        let runs = pieces.iter().map(|piece| piece.run(job, now, workspace).unwrap()).collect();
        let totals = |run: sluice_mapreduce::Run| {
            Vec::from_iter(run.segments().iter().map(|it| (it.partition, it.totals)))
        };
        assert_eq!(
            totals(flush(job, runs, now, workspace).unwrap()),
            totals(map_file(&bench, job, FILES[0], Some(now)).run)
        );
    }
}
