//! CRAM written by htsjdk, the library behind Picard and GATK. It makes other choices than samtools
//! wherever the format allows, so our reader is tested against three of its releases.

use crate::awkward::Awkward;
use crate::bench::{Bench, SMALL_HEADER, assert_same_lines, available, bench, sam_lines};

const RELEASES: &str = concat!(env!("CARGO_MANIFEST_DIR"), "/../../target/htsjdk");
const WRITER: &str = concat!(env!("CARGO_MANIFEST_DIR"), "/tests/htsjdk/WriteCram.java");
const QUERY: &str = concat!(env!("CARGO_MANIFEST_DIR"), "/tests/htsjdk/QueryVcf.java");

fn is_installed(release: &str) -> bool {
    available(&format!("command -v java && ls '{RELEASES}/{release}/installed'"))
}

/// The positions that it finds in a VCF by its index, if it is installed.
pub fn query_vcf(bench: &Bench, release: &str, arguments: &str) -> Option<String> {
    is_installed(release)
        .then(|| bench.shell(&format!("java -cp '{RELEASES}/{release}/*' '{QUERY}' {arguments}")))
}

/// Converts `s.bam` to `s.cram`, and says whether htsjdk is installed. `encoding` gives the
/// profile, the reads in a slice and the slices in a container.
pub fn write_cram(bench: &Bench, release: &str, encoding: &str) -> bool {
    let is_installed = is_installed(release);
    if is_installed {
        // htsjdk adds no `M5` to a header, and a slice of several contigs is refused without it.
        bench.shell(&format!(
            r#"samtools faidx ref.fa; samtools dict ref.fa > ref.dict
               samtools view --no-PG -H s.bam | awk -F '\t' 'NR == FNR {{ m5[$2] = "\t" $4; next }}
                   {{ print $0 (/^@SQ/ && !/M5:/ ? m5[$2] : "") }}' ref.dict - > header.sam
               samtools reheader --no-PG header.sam s.bam > m5.bam
               java -cp '{RELEASES}/{release}/*' '{WRITER}' ref.fa m5.bam s.cram {encoding}"#
        ));
    }
    is_installed
}

fn assert_cram_counts_as_bam(bench: &Bench, options: &str) {
    let [cram, bam] = ["s.cram", "s.bam"].map(|file| bench.run(options, &[file]).unwrap());
    assert!(!bam.rows().is_empty());
    assert_same_lines(cram.vcf.lines(), bam.vcf.lines());
}

/// `command` is `sort` for a sorted file, or `view` for an unsorted one.
fn awkward_reads_count_as_in_bam(seed: u64, command: &str, release: &str, encoding: &str) {
    let mut bench = bench!();
    // htsjdk garbles a header that is not ASCII, and needs every contig and read group to exist.
    bench.write("s.sam", Awkward::new(&bench, seed).sam(2000).replace('ë', "e"));
    bench.shell(&format!("grep -Ev 'unused|unknown' s.sam | samtools {command} -O bam -o s.bam"));
    if write_cram(&bench, release, encoding) {
        // If a read without SEQ ends on Ns of the reference, htsjdk does not store its end. The
        // bases of such a read have quality 0, so only `--min-baseq 0` is refused.
        assert_cram_counts_as_bam(&bench, "--min-alt-reads 1 --min-baseq 1 --exclude-flags 4");
        bench.split_bytes = Some(3000);
        assert_cram_counts_as_bam(&bench, "--min-alt-reads 1");
    }
}

#[test]
fn awkward_reads_from_htsjdk_2() {
    awkward_reads_count_as_in_bam(80, "sort", "2.24.1", "default 200 1");
}

#[test]
fn awkward_reads_from_htsjdk_4() {
    awkward_reads_count_as_in_bam(81, "sort", "4.3.0", "default 100 3");
    awkward_reads_count_as_in_bam(82, "view", "4.3.0", "default 300 1");
}

#[test]
fn awkward_reads_from_htsjdk_5_in_its_usual_profiles() {
    awkward_reads_count_as_in_bam(83, "sort", "5.0.2", "FAST 200 2");
    awkward_reads_count_as_in_bam(84, "view", "5.0.2", "NORMAL 10000 1");
}

#[test]
fn awkward_reads_from_htsjdk_5_in_its_smallest_profiles() {
    awkward_reads_count_as_in_bam(85, "sort", "5.0.2", "SMALL 500 1");
    awkward_reads_count_as_in_bam(86, "sort", "5.0.2", "ARCHIVE 500 1");
}

/// minimap2 writes such reads by default.
#[test]
fn a_secondary_read_without_seq_counts_by_its_cigar() {
    let bench = bench!();
    let reads = sam_lines(&[
        "0 one 1 20M CCCCCCCCCCCCCCCCCCCC IIIIIIIIIIIIIIIIIIII",
        "256 one 2 3S4M2D3M1I2M5H * *",
        "272 one 6 8M * *",
    ]);
    bench.bam("s.bam", &(SMALL_HEADER.to_owned() + &reads));
    for release in ["2.24.1", "4.3.0", "5.0.2"] {
        if write_cram(&bench, release, "default 100 1") {
            assert_cram_counts_as_bam(&bench, "--min-alt-reads 1 --min-baseq 0 --exclude-flags 4");
        }
    }
}

#[test]
fn a_read_without_seq_that_may_have_been_shortened_is_refused_where_it_would_count() {
    let bench = bench!();
    bench.write("ref.fa", ">c\nAAAAAAAANNNNAAAA\n");
    // They end on `N`s, lie wholly on them, and pass the contig's end.
    for read in ["256 c 3 10M * *", "256 c 9 2S3M * *", "256 c 13 9M * *"] {
        let reads = sam_lines(&["0 c 1 16M CCCCCCCCCCCCCCCC *", read]);
        bench.bam("s.bam", &format!("@SQ\tSN:c\tLN:16\n{reads}"));
        if write_cram(&bench, "4.3.0", "default 100 1") {
            bench.refuses("--min-baseq 0 --exclude-flags 4", &["s.cram"], &["s.cram", "shortened"]);
            assert_cram_counts_as_bam(&bench, "--min-alt-reads 1 --min-baseq 0");
            assert_cram_counts_as_bam(&bench, "--min-alt-reads 1 --min-baseq 1 --exclude-flags 4");
        }
    }
}
