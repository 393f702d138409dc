//! The packed reference that a machine keeps from one job to the next.

use crate::bench::{Bench, bench};
use sluice_cohort::{Assay, Cohort, Human};
use sluice_mapreduce::Cache;
use std::fs::File;
use std::os::unix::fs::FileExt;
use std::path::PathBuf;

/// Reads on a `ref.fa` that is long enough to be cached.
fn sparse_cohort(bench: &mut Bench) -> Cohort {
    let human = Human::new(6_000_000, 1, Assay::Exome, 1);
    let cohort = human.generate(&bench.path("")).unwrap();
    bench.shell("mv reference.fa ref.fa; mv S00001.bam s.bam");
    bench.cache = Some(Cache::open(&bench.path("cache")).unwrap());
    cohort
}

fn packed_copy(bench: &Bench) -> PathBuf {
    let files = bench.path("cache").read_dir().unwrap().map(|entry| entry.unwrap().path());
    files.max_by_key(|path| path.metadata().unwrap().len()).unwrap()
}

#[test]
fn a_reference_that_changes_but_keeps_its_length_and_time_gives_no_old_answer() {
    let mut bench = bench!();
    let cohort = sparse_cohort(&mut bench);
    bench.run("", &["s.bam"]).unwrap();
    cohort.truth.check(&bench.path("out/variants.vcf.gz")).unwrap();

    let fasta = File::options().write(true).open(bench.path("ref.fa")).unwrap();
    let modified = fasta.metadata().unwrap().modified().unwrap();
    fasta.write_all_at(b"N", 10).unwrap();
    fasta.set_modified(modified).unwrap();
    bench.refuses("", &["s.bam"], &["chr1", "M5"]);
}

#[test]
fn a_damaged_packed_copy_is_never_used_and_is_made_again() {
    let mut bench = bench!();
    let cohort = sparse_cohort(&mut bench);
    bench.run("", &["s.bam"]).unwrap();
    let (path, whole) = (packed_copy(&bench), std::fs::read(packed_copy(&bench)).unwrap());
    // A block, the index, and the index's length.
    for at in [whole.len() / 2, whole.len() - 50, whole.len() - 8] {
        let file = File::options().write(true).open(&path).unwrap();
        file.write_all_at(&[!whole[at]], at as u64).unwrap();
        let job = bench.job("").unwrap();
        bench.run_job(&*job, &["s.bam"]).or_else(|_| bench.run_job(&*job, &["s.bam"])).unwrap();
        cohort.truth.check(&bench.path("out/variants.vcf.gz")).unwrap();
        assert!(std::fs::read(&path).unwrap() == whole);
    }
}

#[test]
fn a_sparse_cram_is_checked_by_its_m5_or_else_by_its_slices() {
    let mut bench = bench!();
    let cohort = sparse_cohort(&mut bench);
    bench.shell("samtools view -C -T ref.fa -o s.cram s.bam");
    // A slice of several contigs has no MD5.
    bench.shell("samtools view -O cram,multi_seq_per_slice=0 -T ref.fa -o apart.cram s.bam");
    bench.shell("samtools reheader -c 'sed \"/^@SQ/s/.M5:.*//\"' apart.cram > bare.cram");
    for file in ["s.cram", "bare.cram"] {
        bench.run("", &[file]).unwrap();
        cohort.truth.check(&bench.path("out/variants.vcf.gz")).unwrap();
    }
    bench.shell("sed -i 2000y/ACGT/CGTA/ ref.fa");
    bench.refuses("", &["s.cram"], &["s.cram", "M5"]);
    bench.refuses("", &["bare.cram"], &["bare.cram", "other bases"]);
}
