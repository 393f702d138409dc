//! The staged plan writes the same parts as one round does. Every job that a bench runs is run
//! through [`check`] too, so the other suites hold the stages to samtools as well.

use crate::awkward::{Awkward, write_cram};
use crate::bench::{Bench, SMALL_HEADER, bench, sam_lines};
use crate::splitting::Metered;
use rand::{Rng, SeedableRng, rngs::StdRng, seq::IndexedRandom};
use sluice_mapreduce::*;
use sluice_protocol::MapOutputId;
use std::collections::BTreeSet;
use std::path::{Path, PathBuf};

/// Maps a file in up to `splits` splits of random sizes.
pub fn map_file(
    job: &dyn Job,
    path: &Path,
    splits: usize,
    workspace: &Workspace,
    rng: &mut StdRng,
) -> Vec<MapResult> {
    let (file, name) = (&Metered::new(std::fs::read(path).unwrap()), &path.display().to_string());
    let file_bytes = file.bytes();
    let mut ends = BTreeSet::from_iter((1..splits).map(|_| rng.random_range(1..=file_bytes)));
    ends.insert(file_bytes);
    let (mut start, mut first) = (0, None);
    let map_split = |end| {
        let split = InputSplit { name, file, file_bytes, range: start..end, first, workspace };
        let result = map(job, &split, None).unwrap();
        (start, first) = (end, Some(result.boundaries.next));
        result
    };
    ends.into_iter().map(map_split).collect()
}

/// Bounds at windows that have records, inside them, and at rows.
pub fn random_bounds(mapped: &[MapResult], rng: &mut StdRng) -> PartitionBounds {
    let rows = mapped.iter().flat_map(|result| &result.skew_sample.rows).map(|row| &row.0);
    let keys = Vec::from_iter(mapped.iter().flat_map(|result| &result.sample).chain(rows));
    let bound = |_| {
        let mut key = keys.choose(rng)?.to_vec();
        if key.len() == 8 && rng.random() {
            key.extend(rng.random_range(0..3072u16).to_be_bytes());
        }
        Some(key)
    };
    PartitionBounds(Vec::from_iter(BTreeSet::from_iter((0..6).filter_map(bound))))
}

pub fn input<'r>(
    (partition, bounds): (u32, &PartitionBounds),
    runs: impl IntoIterator<Item = &'r Run>,
    broadcast: Option<&Run>,
) -> StageInput {
    let segment = |run: &Run| Some((MapOutputId(0), run.extent(partition)?));
    let segments = runs.into_iter().filter_map(segment).collect();
    let (keys, broadcast) = (bounds.keys_of(partition), broadcast.and_then(segment));
    StageInput { partition, keys, segments, broadcast }
}

/// Runs both stages over the map outputs of some workers. Returns the broadcasts and the parts.
fn run_stages(
    job: &dyn Job,
    workers: &[Vec<&Run>],
    bounds: &PartitionBounds,
    first: &PartitionContext<'_>,
) -> (Vec<Run>, Vec<Vec<u8>>) {
    let partitions = 0..bounds.partitions();
    let map_stage = |stage, broadcasts: &[Run]| {
        Vec::from_iter(workers.iter().map(|runs| {
            let inputs = Vec::from_iter(partitions.clone().map(|index| {
                input((index, bounds), runs.iter().copied(), broadcasts.get(index as usize))
            }));
            stage_map(
                job,
                stage,
                &inputs,
                Base::NONE.settled,
                sluice_mapreduce::Exclusive::NONE,
                first.workspace,
            )
            .unwrap()
            .0
        }))
    };
    let alleles = map_stage(0, &[]);
    let broadcasts = Vec::from_iter(partitions.clone().map(|index| {
        let partition = PartitionContext { index, keys: &bounds.keys_of(index), ..*first };
        let input = input((index, bounds), &alleles, None);
        let (broadcast, _) = stage_reduce(job, 0, &partition, &input).unwrap();
        if workers.len() > 1 {
            crate::strips::check_broadcast(job, &partition, &input, &broadcast);
        }
        broadcast
    }));
    let answers = map_stage(1, &broadcasts);
    let parts = partitions.clone().zip(&broadcasts).map(|(index, broadcast)| {
        let (input, mut part) = (input((index, bounds), &answers, Some(broadcast)), Vec::new());
        let partition = PartitionContext { index, keys: &input.keys, ..*first };
        stage_finish(job, &partition, &input, &mut part).unwrap();
        if workers.len() > 1 {
            crate::strips::check_part(job, &partition, &input, &part);
        }
        part
    });
    let parts = parts.collect();
    (broadcasts, parts)
}

/// Runs a job under random splits and bounds: in one round, in stages on random workers, and in
/// stages on one worker with more memory. Checks that all three agree, and returns the parts.
pub fn check(job: &dyn Job, files: &[PathBuf], workspace: &Workspace, seed: u64) -> Vec<Vec<u8>> {
    let rng = &mut StdRng::seed_from_u64(seed);
    let mapped =
        Vec::from_iter(files.iter().flat_map(|path| map_file(job, path, 4, workspace, rng)));
    let bounds = &random_bounds(&mapped, rng);
    let mut accumulators = Accumulators::default();
    let mut outputs: [Vec<Run>; 8] = Default::default();
    for result in mapped {
        // A trial has only its own split's labels, also in the middle of a file.
        trial(job, result.run.extents().collect(), &result.accumulators.labels, workspace).unwrap();
        accumulators.absorb(&result.accumulators);
        outputs[rng.random_range(0..8)].push(result.run);
    }
    let outputs = outputs.map(|runs| flush(job, runs, bounds, workspace).unwrap());
    let mut workers: [Vec<&Run>; 4] = Default::default();
    outputs.iter().for_each(|run| workers[rng.random_range(0..4)].push(run));

    let first = PartitionContext::sole(&accumulators.labels, workspace);
    let (broadcasts, parts) = run_stages(job, &workers, bounds, &first);
    for (index, staged) in (0..).zip(&parts) {
        let (segments, mut part) = (input((index, bounds), &outputs, None).segments, Vec::new());
        let partition = PartitionContext { index, keys: &bounds.keys_of(index), ..first };
        reduce(job, &partition, &segments, &mut part).unwrap();
        assert!(part == *staged, "the plans differ in part {index}, with seed {seed}");
    }

    let workspace = &Workspace { memory_bytes: 256 << 20, ..workspace.clone() };
    let alone =
        run_stages(job, &[workers.concat()], bounds, &PartitionContext { workspace, ..first });
    assert!(broadcasts.iter().map(Run::segments).eq(alone.0.iter().map(Run::segments)));
    assert!(parts == alone.1);
    parts
}

#[test]
fn a_worker_that_has_all_of_a_samples_reads_sends_less_and_is_found_out_if_it_has_not() {
    let bench = bench!();
    let errors = Vec::from_iter((2..9).map(|position| format!("0 one {position} 2M TT II")));
    let mut reads = vec!["0 one 1 1M C I"; 3];
    reads.extend(errors.iter().map(String::as_str));
    bench.write("s.sam", format!("{SMALL_HEADER}{}", sam_lines(&reads)));
    let (job, bounds) = (&*bench.job("").unwrap(), &PartitionBounds(Vec::new()));
    let workspace = &Workspace::new(bench.path(""), bench.memory_bytes);
    let run =
        flush(job, vec![map_splits(&bench, "s.sam", 1).remove(0).run], bounds, workspace).unwrap();
    let send = |exclusive: &Exclusive| {
        let inputs = [input((0, bounds), [&run], None)];
        stage_map(job, 0, &inputs, Base::NONE.settled, exclusive, workspace).unwrap().0
    };
    let broadcast = |sent: &[&Run]| {
        let partition = PartitionContext::sole(Base::NONE.settled, workspace);
        let reduced =
            stage_reduce(job, 0, &partition, &input((0, bounds), sent.iter().copied(), None));
        reduced.map(|(run, _)| run.segments().to_vec())
    };
    let only = |stretch| Exclusive([("s".into(), vec![stretch])].into());
    let (full, thinned) = (send(Exclusive::NONE), send(&only(KeyRange::ALL)));
    assert!(thinned.segments()[0].bytes < full.segments()[0].bytes);
    assert_eq!(broadcast(&[&thinned]), broadcast(&[&full]));
    assert_eq!(broadcast(&[&thinned]).unwrap().len(), 1);
    for other in [&full, &thinned] {
        assert_eq!(broadcast(&[&thinned, other]), Err(Failure::NotExclusive));
    }
    let first_window = Some(vec![0; 8]);
    for (start, end) in [(first_window.clone(), None), (None, first_window)] {
        assert_eq!(send(&only(KeyRange { start, end })).segments(), full.segments());
    }
}

#[test]
fn an_allele_gets_its_row_from_single_reads_on_different_workers() {
    let bench = bench!();
    let header = SMALL_HEADER.to_owned() + "@RG\tID:a\tSM:s\n@RG\tID:b\tSM:t\n";
    let reads = ["0 one 1 2M5I2M AGTTTTTGT * RG:Z:a", "16 one 1 4M ACGT * RG:Z:a"];
    let files = ["1.sam", "2.sam", "3.sam"];
    for (name, group) in files.into_iter().zip(["a", "a", "b"]) {
        let other = format!("0 two 1 4M GGAG * RG:Z:{group}");
        let lines = sam_lines(&[reads[0], reads[1], &other]).replace("r\t", &format!("{name}\t"));
        bench.write(name, header.clone() + &lines);
    }
    let rows =
        ["one 2 C CTTTTT 6:3,3:0,3:3,0 0:0,0:0,0:0,0", "one 2 C G 6:3,3:0,3:3,0 0:0,0:0,0:0,0"];
    // Each run has a seed of its own.
    for _ in 0..5 {
        assert_eq!(bench.run("", &files).unwrap().rows(), rows);
        assert_eq!(bench.run("--min-alt-fraction 0.5", &files).unwrap().rows(), rows);
        assert_eq!(bench.run("--min-alt-fraction 0.51", &files).unwrap().rows(), [""; 0]);
    }
}

#[test]
fn given_sites_keep_their_rows_whatever_their_fraction() {
    let bench = bench!();
    let mut awkward = Awkward::new(&bench, 30);
    bench.bam("a.bam", &awkward.sam(1000));
    bench.bam("b.bam", &awkward.sam(3000));
    let sites = bench.run("--min-alt-reads 1", &["a.bam"]).unwrap().rows().len();
    bench.shell("cp out/variants.vcf.gz sites.vcf.gz");
    let options = "--sites @sites.vcf.gz --min-alt-reads 0 --min-alt-fraction 0.4";
    assert!(bench.run(options, &["b.bam"]).unwrap().rows().len() > sites);
    let only = format!("{options} --only-sites");
    assert_eq!(bench.run(&only, &["b.bam"]).unwrap().rows().len(), sites);
}

fn map_splits(bench: &Bench, name: &str, splits: usize) -> Vec<MapResult> {
    let workspace = Workspace::new(bench.path(""), bench.memory_bytes);
    let (job, rng) = (bench.job("").unwrap(), &mut StdRng::seed_from_u64(1));
    map_file(&*job, &bench.path(name), splits, &workspace, rng)
}

#[test]
fn a_sorted_file_gives_true_watermarks_and_its_samples_at_once() {
    let bench = bench!();
    let sam = Awkward::new(&bench, 31).sam(6000);
    // The header's contigs are put in the reference's order.
    bench.write("draft.sam", sam);
    bench.shell(
        "samtools faidx ref.fa; grep -v '^@SQ' draft.sam | samtools view -h -t ref.fa.fai \
         | samtools sort -o s.bam; samtools view -h s.bam > s.sam",
    );
    write_cram(&bench, "view", "seqs_per_slice=200");
    for name in ["s.bam", "s.sam", "s.cram"] {
        let mapped = map_splits(&bench, name, 30);
        let mut highest = BTreeSet::from([Vec::new()]);
        for result in &mapped {
            if let Some([first, _]) = &result.skew_sample.ends {
                assert!(highest.last().unwrap() <= first, "{name}");
            }
            highest.insert(result.watermark.clone().expect(name));
        }
        assert!(highest.len() > 3, "{name}");
        let declared = bench.shell("samtools view -H s.bam | grep -o 'SM:[^\t]*' | cut -c4-");
        assert!(declared.lines().all(|sample| mapped[0].accumulators.labels.contains(sample)));
    }
}

#[test]
fn no_order_is_claimed_unless_the_header_and_the_reads_both_show_it() {
    let bench = bench!();
    let watermark = |header: &str, reads: &[&str]| {
        bench.write("s.sam", header.to_owned() + &sam_lines(reads));
        map_splits(&bench, "s.sam", 1).remove(0).watermark
    };
    let (one, two, unplaced) = ("0 one 1 4M ACGT *", "0 two 1 4M ACGT *", "4 * 0 * ACGT *");
    let sorted = "@HD\tVN:1.6\tSO:coordinate\n".to_owned();
    let second_contig = Some(vec![0, 0, 0, 1, 0, 0, 0, 0]);
    assert_eq!(watermark(&(sorted.clone() + SMALL_HEADER), &[one, two]), second_contig);
    assert_eq!(watermark(&(sorted.clone() + SMALL_HEADER), &[one, unplaced]), Some(vec![0xff; 8]));
    assert_eq!(watermark(&(sorted.clone() + SMALL_HEADER), &[two, one]), None);
    assert_eq!(watermark(SMALL_HEADER, &[one, two]), None);
    assert_eq!(watermark(SMALL_HEADER, &[]), Some(Vec::new()));

    let reversed = sorted.clone() + "@SQ\tSN:two\tLN:40\n@SQ\tSN:one\tLN:40\n";
    assert_eq!(watermark(&reversed, &[two]), None);
    let with_decoy = sorted + "@SQ\tSN:one\tLN:40\n@SQ\tSN:decoy\tLN:40\n@SQ\tSN:two\tLN:40\n";
    assert_eq!(watermark(&with_decoy, &[one, "256 decoy 1 4M ACGT *"]), second_contig);
}
