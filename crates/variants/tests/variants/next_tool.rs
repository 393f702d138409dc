//! BCF and Parquet, as bcftools, DuckDB and Arrow read them.

use crate::awkward::Awkward;
use crate::bench::{Bench, assert_same_lines, available, bench, small_sam};
use rand::{Rng, SeedableRng, rngs::StdRng};

const PYTHON: &str = concat!(env!("CARGO_MANIFEST_DIR"), "/../../target/python/bin/python");

/// Compares both readers' tables, and the statistics by which they skip rows, with the text of the VCF.
const COMPARE: &str = r"
import duckdb, pyarrow.parquet as pq
expected = []
for line in open('text'):
    chrom, *columns = line[:-1].split('\t')
    if chrom == '#CHROM':
        samples = columns[8:]
    if chrom[0] == '#':
        continue
    for sample, cell in zip(samples, columns[8:], strict=True):
        name, *fields = cell.split(':')
        [depth], _, forward, reverse, [quality], pl = ([None if n == '.' else int(n) for n in f.split(',')] for f in fields)
        allele = chrom, int(columns[0]), *columns[2:4], None if columns[1] == '.' else columns[1]
        counts = depth, forward[0], reverse[0], forward[1], reverse[1]
        expected.append((*allele, sample, *counts, name, quality, *(pl if len(pl) == 3 else [pl[0], None, pl[-1]])))
path = 'out/variants.parquet'
assert expected and [tuple(row.values()) for row in pq.read_table(path).to_pylist()] == expected
table = duckdb.read_parquet(path)
assert table.fetchall() == expected
for name, values in zip(table.columns, zip(*expected)):
    known = sorted(set(values) - {None})
    for value in [None, *known[:1], *known[-1:]]:
        test = 'is null' if value is None else f'= {value!r}'
        assert len(table.filter(f'{chr(34)}{name}{chr(34)} {test}')) == values.count(value), (name, value)
";

fn assert_bcf_is_the_vcf(bench: &Bench, options: &str) {
    let view = |file: &str| {
        bench.shell(&format!(
            "bcftools index -n {file}; exec 2>&1; bcftools view --no-version {file}
            for contig in $(grep -oP '^>\\K\\S+' ref.fa | grep -v :); do bcftools view -H -r $contig:5-9000 {file}; done"
        ))
    };
    bench.write("text", bench.run(options, &["s.sam"]).unwrap().vcf);
    let expected = view("out/variants.vcf.gz");
    let vcf_bytes = bench.read("out/variants.vcf.gz").len();
    bench.run(&format!("{options} --format bcf"), &["s.sam"]).unwrap();
    assert!(bench.read("out/variants.bcf").len() < 2 * vcf_bytes, "it is not compressed");
    assert_same_lines(view("out/variants.bcf").lines(), expected.lines());
}

fn assert_both_are_the_vcf(bench: &Bench, options: &str) {
    let options = format!("{options} --genotypes --sites @sites.vcf --keep-ids");
    assert_bcf_is_the_vcf(bench, &options);
    bench.run(&format!("{options} --format parquet"), &["s.sam"]).unwrap();
    if available(&format!("{PYTHON} -c 'import duckdb'")) {
        bench.write("compare.py", COMPARE);
        bench.shell(&format!("{PYTHON} compare.py"));
    }
}

#[test]
fn awkward_rows_are_the_same_in_every_format() {
    let bench = bench!();
    bench.write("s.sam", Awkward::new(&bench, 7).sam(1500));
    let output = bench.run("--min-alt-reads 1", &["s.sam"]).unwrap();
    let ploidies = output.samples().into_iter().zip([2, 1, 0].iter().cycle());
    bench.write(
        "sexes",
        String::from_iter(ploidies.map(|(name, ploidy)| format!("{name}\t{ploidy}\n"))),
    );
    bench.shell(
        r"zgrep -v '^#' out/*.gz | awk -v OFS='\t' 'NR % 3 == 0 { $3 = NR; print }' >sites.vcf",
    );
    assert_both_are_the_vcf(&bench, "--min-alt-reads 1 --sexes @sexes --skip-unusable-sites");
    for options in ["", "--terse", "--genotypes --terse", "--genotypes --ploidy 1"] {
        assert_bcf_is_the_vcf(&bench, &format!("--min-alt-reads 2 {options}"));
    }
    assert_bcf_is_the_vcf(&bench, "--min-alt-reads 9999");
}

#[test]
fn counts_of_every_width_and_columns_of_only_nulls_are_too() {
    let bench = bench!();
    let depths = (1..).zip([127, 128, 32_767, 32_768, 65_534, 65_535]);
    let reads =
        Vec::from_iter(depths.flat_map(|(at, depth)| vec![format!("0 two {at} 1M T I"); depth]));
    bench.write("s.sam", small_sam(&Vec::from_iter(reads.iter().map(String::as_str))));
    bench.write("sites.vcf", "two\t9\t.\tC\tA\n");
    assert_both_are_the_vcf(&bench, "--ploidy 1");
}

#[test]
fn parquet_is_smaller_than_the_vcf_with_many_samples() {
    let (bench, mut rng) = (bench!(), StdRng::seed_from_u64(1));
    let samples = String::from_iter((0..100_000).map(|at| format!("\tsample-{at:06}")));
    // Few rows have their names in full, and more have a dictionary.
    for rows in [3, 18] {
        let mut text = format!("##contig=<ID=one,length=40>\n#CHROM{}{samples}\n", "\t.".repeat(8));
        for position in 1..=rows {
            text += &format!(
                "one\t{position}\t.\tA\tC\t.\t.\tNS=0;DP=0;ADF=0,0;ADR=0,0\tDP:AD:ADF:ADR"
            );
            for _ in 0..100_000 {
                let [forward, reverse] =
                    [(); 2].map(|()| (rng.random::<u64>() & rng.random::<u64>()).count_ones());
                text += &format!("\t{0}:{0},0:{forward},0:{reverse},0", forward + reverse);
            }
            text += "\n";
        }
        bench.write("text", text);
        bench.shell("rm -rf out; bgzip <text >part");
        bench
            .job("--format parquet")
            .unwrap()
            .assemble(&[bench.path("part")], &bench.path("out"))
            .unwrap();
        let [parquet, vcf] =
            ["out/variants.parquet/part-00000.parquet", "part"].map(|name| bench.read(name).len());
        assert!(parquet < vcf, "{parquet} bytes against {vcf}");
        if available(&format!("{PYTHON} -c 'import duckdb'")) {
            bench.shell(&format!(
                "{PYTHON} -c \"import duckdb, pyarrow as pa, pyarrow.parquet as pq; path = 'out/variants.parquet'
names = pa.chunked_array([pa.array(f'sample-{{at:06}}' for at in range(100_000))] * {rows})
assert pq.read_table(path)['sample'] == names == pa.table(duckdb.read_parquet(path))['sample']\""
            ));
        }
    }
}
