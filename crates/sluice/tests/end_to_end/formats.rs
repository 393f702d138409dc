//! Any output can be fetched as VCF, BCF or Parquet.

use crate::sandbox::{PYTHON, Sandbox, VARIANTS, has_tool};
use sluice_protocol::Purpose;

#[test]
fn every_way_to_another_format_gives_the_same_rows() {
    let sandbox = Sandbox::new();
    sandbox.cohort(1_000_000);
    sandbox.up("--threads 2 --schedulers 1");
    let job = format!("run {VARIANTS} --genotypes");
    sandbox.ok(&format!("{job} --cluster= -o alone cohort/*.bam"));
    sandbox.ok("data put reads cohort/*.bam");
    sandbox.ok(&format!("{job} --format bcf --stages 1 --reducers 3 -o own data:reads"));
    sandbox.ok(&format!("{job} --format parquet --deliver changes data:reads"));
    let same = "same() { cmp <(bcftools view --no-version ${@:2} alone/*.gz) <(bcftools view --no-version $1); }";
    sandbox.shell(&format!(
        "{same}; same own/variants.bcf; all=$(tabix -l alone/*.gz | paste -sd,)
        for job in 1 2; do
            for format in vcf bcf parquet; do sluice fetch $job --format $format -o $format-$job; done
            same vcf-$job/variants.vcf.gz; same \"-r $all bcf-$job/variants.bcf\"
            sluice fetch $job --format bcf --shard-size 1kB -o shards-$job; ls shards-$job/*1.bcf.csi
            bcftools concat --no-version -a -o joined.vcf shards-$job/*.bcf; same joined.vcf
        done"
    ));
    assert_eq!((sandbox.moved(Purpose::Download), sandbox.status(2).delivered), (0, Some(false)));
    sandbox.shell(&format!(
        "{same}; sample=$(bcftools query -l alone/*.gz | tail -1); contig=$(tabix -l alone/*.gz | tail -1)
        for job in 1 2; do
            sluice fetch $job --format bcf --download -o here-$job; same here-$job/variants.bcf
            sluice fetch $job --format bcf >printed.bcf; same printed.bcf; bgzip -t printed.bcf
            sluice fetch $job --format bcf --samples $sample --regions $contig -o piece-$job
            same piece-$job/variants.bcf -I -s $sample -t $contig
            sluice fetch $job --format parquet >$job.parquet
            sluice fetch $job --no-samples --frequencies >sites.vcf
            for format in bcf parquet; do
                sluice fetch $job --no-samples --frequencies --format $format -o sites-$format-$job
            done
            cmp <(bcftools view -H sites.vcf) <(bcftools view -H sites-bcf-$job/sites.bcf)
        done"
    ));
    if has_tool(&format!("{PYTHON} -c 'import pyarrow'")) {
        let script = "import sluice, pyarrow.parquet as pq
job = sluice.Cluster().job(2)
assert (job.fetch('python', format='bcf') / 'variants.bcf').read_bytes() == open('bcf-2/variants.bcf', 'rb').read()
whole = job.to_arrow()
for path in '1.parquet', '2.parquet', 'parquet-1/variants.parquet', 'parquet-2/variants.parquet':
    assert pq.read_table(path).equals(whole)
sites = job.frequencies()
assert sites.equals(pq.read_table('sites-parquet-1/sites.parquet'))
assert sum(whole['depth'].to_pylist()) == sum(sites['depth'].to_pylist())
for row in sites.to_pylist():
    assert row['AF'] == row['AC'] / row['AN']
    print('{chrom} {pos} {ref} {alt} {samples} {depth} {ref_reverse},{alt_reverse} {AC} {AN}'.format(**row))";
        sandbox.write("tables.py", script);
        let library = concat!(env!("CARGO_MANIFEST_DIR"), "/../../python");
        assert_eq!(
            sandbox.shell(&format!("PYTHONPATH={library} {PYTHON} -B tables.py")),
            sandbox.shell(
                r"bcftools query -f '%CHROM %POS %REF %ALT %NS %DP %ADR %AC %AN\n' sites.vcf"
            )
        );
    }
}

#[test]
fn plink2_reads_the_same_genotypes_in_bcf_as_in_vcf() {
    if !has_tool("command -v plink2") {
        return;
    }
    let sandbox = Sandbox::with_cluster("--threads 1 --schedulers 1");
    sandbox.write("cohort/reference.fa", ">c\nACGT\n>d\nACGT\n");
    for (name, bases) in [("ann", "ATGT"), ("bob", "ACGT")] {
        let read = |number| format!("{name}{number}\t0\td\t1\t60\t4M\t*\t0\t0\t{bases}\t*\n");
        let reads = String::from_iter((0..9).map(read));
        sandbox.write(&format!("{name}.sam"), format!("@SQ\tSN:d\tLN:4\n{reads}"));
    }
    sandbox.ok(&format!("run {VARIANTS} --genotypes ann.sam bob.sam"));
    for (format, options) in [("vcf", ""), ("bcf", ""), ("bcf", "--frequencies")] {
        let copies_of_the_reference = sandbox.shell(&format!(
            "sluice fetch 1 --format {format} {options} >calls
             plink2 --{format} calls --allow-extra-chr --threads 1 --memory 640 --export Av >&2
             tail -n +2 plink2.traw | cut -f1,7-"
        ));
        assert_eq!(copies_of_the_reference, "d\t0\t2\n", "{format} {options}");
    }
}
