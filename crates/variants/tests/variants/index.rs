//! The indexes, as bcftools, tabix and htsjdk use them.

use crate::bench::{bench, sam_lines, small_sam};
use crate::htsjdk::query_vcf;
use rand::{Rng, SeedableRng, rngs::StdRng, seq::IndexedRandom};

#[test]
fn queries_find_exactly_the_rows_that_overlap_them() {
    let bench = bench!();
    let mut rng = StdRng::seed_from_u64(5);
    let contigs = ["b", "unread", "a"];
    bench.write(
        "ref.fa",
        contigs.map(|name| format!(">{name}\n{}\n", "ACGT".repeat(150_000))).concat(),
    );
    let mut sam = contigs.map(|name| format!("@SQ\tSN:{name}\tLN:600000\n")).concat();
    for _ in 0..40_000 {
        // Long deletions cross the edges of bins, and make rows longer than a block.
        let deleted = if rng.random_bool(0.001) {
            rng.random_range(1..150_000)
        } else {
            rng.random_range(1..50)
        };
        let (contig, position) =
            (["a", "b"].choose(&mut rng).unwrap(), rng.random_range(1..400_000));
        sam += &sam_lines(&[&format!("0 {contig} {position} 1M{deleted}D1M AA *")]);
    }
    bench.bam("s.bam", &sam);
    let output = bench.run("--min-alt-reads 1", &["s.bam"]).unwrap();
    let rows: Vec<Vec<_>> = output
        .vcf
        .lines()
        .filter(|line| !line.starts_with('#'))
        .map(|line| line.split('\t').collect())
        .collect();

    assert_eq!(bench.shell("bcftools index -n out/variants.vcf.gz").trim(), rows.len().to_string());
    assert_eq!(
        bench.shell(
            "bgzip -t out/variants.vcf.gz; bcftools view -Ou out/variants.vcf.gz 2>&1 >/dev/null"
        ),
        ""
    );
    // Given both indexes, htslib takes the CSI.
    bench.shell("mkdir tbi; cp out/*.gz out/*.tbi tbi");
    assert_eq!(bench.shell("bcftools index -n tbi/variants.vcf.gz").trim(), rows.len().to_string());
    let (mut queries, mut answers) = (String::new(), String::new());
    for query in 0..60 {
        let contig = contigs.choose(&mut rng).unwrap();
        let first: usize = rng.random_range(1..560_000);
        let last = first + [0, 100, 40_000][query % 3];
        let overlaps = |row: &&Vec<&str>| {
            let position: usize = row[1].parse().unwrap();
            row[0] == *contig && position <= last && position + row[3].len() > first
        };
        let expected: String =
            rows.iter().filter(overlaps).map(|row| format!("{}\n", row[1])).collect();
        for file in ["out/variants.vcf.gz", "tbi/variants.vcf.gz"] {
            let tool = &[format!("bcftools view -H {file} -r"), format!("tabix {file}")][query % 2];
            assert_eq!(bench.shell(&format!("{tool} {contig}:{first}-{last} | cut -f2")), expected);
        }
        queries += &format!(" {contig} {first} {last}");
        answers += &expected;
    }
    for release in ["2.24.1", "4.3.0"] {
        let found = query_vcf(&bench, release, &format!("out/variants.vcf.gz{queries}"));
        assert!(found.is_none_or(|found| found == answers), "htsjdk {release}");
    }
}

#[test]
fn there_is_a_tbi_only_if_it_can_hold_every_contig_and_row() {
    let bench = bench!();
    bench.write("s.sam", small_sam(&[]));
    bench.run("", &["s.sam"]).unwrap();
    assert_eq!(bench.shell("rm out/*.csi; tabix out/variants.vcf.gz one"), "");
    let most = 1 << 29;
    for (length, position, has_tbi) in
        [(most, most, true), (most + 1, 1, false), (9, most + 1, false)]
    {
        let row = format!("c\t{position}\t.\tA\tC\t.\t.\t.\n");
        bench.write("text", format!("##contig=<ID=c,length={length}>\n#CHROM\tPOS\n{row}"));
        bench.shell("rm -r out; bgzip <text >part");
        bench.job("").unwrap().assemble(&[bench.path("part")], &bench.path("out")).unwrap();
        assert_eq!(bench.path("out/variants.vcf.gz.tbi").exists(), has_tbi);
        let query =
            format!("[ ! -e out/*.tbi ] || rm out/*.csi; tabix out/*.gz c:{position}-{position}");
        assert_eq!(bench.shell(&query), row);
    }
}
