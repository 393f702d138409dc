//! Files that pass their checksums, and that samtools reads, but that no longer say what the reads were.

use crate::bench::{Bench, bench};
use rand::{Rng, SeedableRng, rngs::SmallRng};

/// Writes `ref.fa`, and `s.sam` with reads of 50 bases on its longer contig. Each is given by its start, and by
/// whether it shows an SNV every 40 bases.
fn write_reads(bench: &Bench, reads: impl Iterator<Item = (usize, bool)>) {
    let mut rng = SmallRng::seed_from_u64(1);
    let genome = String::from_iter((0..3000).map(|_| ['A', 'C', 'G', 'T'][rng.random_range(0..4)]));
    bench.write("ref.fa", format!(">long\n{genome}\n>short\n{}\n", &genome[2000..]));
    let vary = |(at, base)| {
        if at % 40 > 0 {
            base
        } else if base == 'A' {
            'C'
        } else {
            'A'
        }
    };
    let hers = String::from_iter(genome.char_indices().map(vary));
    let line = |(at, is_varied): (usize, bool)| {
        let bases = &(if is_varied { &hers } else { &genome })[at..at + 50];
        format!("r\t0\tlong\t{}\t60\t50M\t*\t0\t0\t{bases}\t*\n", at + 1)
    };
    let header = "@SQ\tSN:long\tLN:3000\n@SQ\tSN:short\tLN:1000\n";
    bench.write("s.sam", header.to_owned() + &String::from_iter(reads.map(line)));
}

fn tiles() -> impl Iterator<Item = (usize, bool)> {
    (0..2950).step_by(10).map(|at| (at, true))
}

fn write_cram(bench: &Bench, options: &str) {
    bench.shell(&format!(
        "(samtools dict ref.fa; grep -v ^@ s.sam) | REF_PATH=/nonexistent samtools view -T ref.fa -O cram,{options} -o s.cram"
    ));
}

#[test]
fn a_cram_files_contig_outside_the_regions_may_differ_from_the_references() {
    let bench = bench!();
    write_reads(&bench, [(2950, false)].into_iter());
    write_cram(&bench, "multi_seq_per_slice=0");
    bench.shell("sed -i '2s/$/AC/' ref.fa; rm -f ref.fa.fai");
    assert!(bench.run("--regions short", &["s.cram"]).unwrap().rows().is_empty());
    bench.refuses("", &["s.cram"], &["long"]);
}

#[test]
fn a_header_with_its_contigs_in_another_order_is_refused() {
    let bench = bench!();
    write_reads(&bench, tiles());
    bench.shell(
        "samtools view -b -o s.bam s.sam; grep ^@ s.sam | tac > header
        samtools reheader header s.bam > swapped.bam",
    );
    bench.write(
        "sites.vcf",
        "##fileformat=VCFv4.2\n#CHROM\tPOS\tID\tREF\tALT\tQUAL\tFILTER\tINFO\n",
    );
    bench.shell(r#"tail -1 ref.fa | awk '{ printf "short\t1\t.\t%.1s\t%s\t.\t.\t.\n", $0, /^A/ ? "C" : "A" }' >> sites.vcf"#);
    bench.shell("REF_PATH=/nonexistent samtools view -O cram,no_ref=1,multi_seq_per_slice=0 -o swapped.cram swapped.bam");
    bench.refuses("--regions long:1-9", &["swapped.cram"], &["another order"]);
    for prepare in ["true", "samtools index swapped.bam"] {
        bench.shell(prepare);
        for options in
            ["", "--regions short", "--regions long:1-9", "--sites @sites.vcf --only-sites"]
        {
            let words = ["swapped.bam", "short has only 1000", "another order"];
            bench.refuses(options, &["swapped.bam"], &words);
            bench.run(options, &["s.bam"]).unwrap();
        }
    }
}

#[test]
fn cram_that_lacks_its_consensus_is_refused_and_other_embedded_references_are_read() {
    let bench = bench!();
    let amplicon = (0..40).map(|number| (100, number < 20));
    for reads in [Vec::from_iter(tiles()), amplicon.collect()] {
        write_reads(&bench, reads.into_iter());
        let rows = bench.run("", &["s.sam"]).unwrap().rows();
        assert!(!rows.is_empty());
        for layout in [
            "seqs_per_slice=20",
            "multi_seq_per_slice=1",
            "seqs_per_slice=20,slices_per_container=2",
        ] {
            write_cram(&bench, &format!("embed_ref=1,{layout}"));
            assert_eq!(bench.run("", &["s.cram"]).unwrap().rows(), rows, "{layout}");
            write_cram(&bench, &format!("embed_ref=2,{layout}"));
            let bases = |file| {
                bench.shell(&format!(
                    "REF_PATH=/nonexistent samtools view -T ref.fa {file} | cut -f10 || true"
                ))
            };
            if bases("s.cram") == bases("s.sam") {
                assert_eq!(bench.run("", &["s.cram"]).unwrap().rows(), rows, "{layout}");
            } else {
                bench.refuses("", &["s.cram"], &["s.cram", "embed_ref=2"]);
            }
        }
    }
}
