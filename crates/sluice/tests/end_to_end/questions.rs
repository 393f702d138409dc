//! The look-ups of `sluice fetch`, against bcftools on the whole VCF and samtools on the reads.

use crate::sandbox::{Sandbox, VARIANTS};
use sluice::local_cluster::Signal;

const EVE: &str = "--credential cluster/credentials/client-eve.pem";
/// Functions for the scripts below.
const HELPERS: &str = r#"
    same() { diff <(grep -v '^##' $1) <(grep -v '^##' $2); [ $(grep -vc '^#' $1) -gt 1 ]; }
    base() { samtools faidx cohort/reference.fa $1:$2-$2 | tail -1 | tr a-z A-Z; }
    snv() { echo $1:$2:$(base $1 $2):$(base $1 $2 | tr ACGT CGTA); }
    CONTIG=$(head -1 cohort/reference.fa.fai | cut -f1)
"#;

/// A cluster whose job 1 is an ordinary night over four samples of the data set `reads`. The reference has
/// a contig without reads. Returns the night's options.
fn after_an_ordinary_night(sandbox: &Sandbox) -> String {
    sandbox.cohort(5_000_000);
    sandbox.shell(
        r"printf '>bare\nACGGGTCA\n' >> cohort/reference.fa; samtools faidx cohort/reference.fa
        printf 'S001 1\nS002 2\nS003 2\nS004 2\nS005 2\n' > sexes
        mkdir later; mv cohort/S005*.bam later",
    );
    sandbox.up("--threads 2 --schedulers 1");
    sandbox.ok("data put reads cohort/*.bam");
    let night = format!("{VARIANTS} --genotypes --sexes sexes --min-alt-fraction 0.1");
    sandbox.ok(&format!("run {night} -o night-1 data:reads"));
    night
}

fn script(sandbox: &Sandbox, lines: &str) -> String {
    sandbox.shell(&format!("{HELPERS}{lines}"))
}

#[test]
fn every_answer_is_what_bcftools_finds_in_the_whole_of_an_ordinary_output_or_of_a_version() {
    let sandbox = Sandbox::new();
    let night = after_an_ordinary_night(&sandbox);
    sandbox.ok(&format!("run {night} --deliver changes data:reads"));
    sandbox.ok("data add reads later/*.bam");
    sandbox.ok(&format!("run {night} --deliver changes data:reads"));
    sandbox.ok("fetch 3 --format vcf -o night-3");
    assert_eq!([1, 2, 3].map(|job| sandbox.status(job).is_version), [false, true, true]);
    assert_eq!(sandbox.status(3).delivered, Some(false));
    sandbox.write("groups", "S001\ta\nS002\tb\nS003\ta\n");
    let questions = r#"
        all=night-$JOB/variants.vcf.gz; region=$CONTIG:2000-9000
        ask() { sluice fetch $JOB "$@" > found; }
        ask --no-samples; bcftools view -G $all > due; same found due
        printf 'S004\r\n\nS001\n' > two
        ask --samples-file two --regions $region; bcftools view -I -s S004,S001 -t $region $all > due; same found due
        ask --exclude-samples S002; bcftools view -I -s ^S002 $all > due; same found due

        counts() { bcftools query -f '%POS %AC %AN %AF %AC_a %AN_a %AC_b %AN_b\n' - | awk '{ $4 = int($4 * 997) } 1'; }
        ask --no-samples --groups groups; counts < found > counted
        bcftools +fill-tags $all -- -S groups -t AC,AN,AF | counts > due; same counted due
        ask --frequencies --samples S003,S001; bcftools query -f '%AC %AN[ %GT]\n' found > counted
        bcftools view -s S003,S001 $all | bcftools query -f '%AC %AN[ %GT]\n' > due; same counted due

        ask --carriers; tail -n +2 found | cut -f1-11 > counted
        bcftools query -f '[%CHROM %POS %REF %ALT %SAMPLE %DP %ADF{0} %ADR{0} %ADF{1} %ADR{1} %GT\n]' $all |
            awk '$9 + $10 >= 3 && 10 * ($9 + $10) >= $6' | tr ' ' '\t' > due; same counted due

        alleles=$(bcftools query -f '%CHROM:%POS:%REF:%ALT\n' $all | tac | paste -sd,)
        ask --alleles $alleles 2> said; zcat $all > due
        # The first night's store has moved on, so in a repeat its rows may leave a call open.
        if [ $JOB = 1 ]; then
            grep -q "some genotypes are missing" said
            # Such a call is given the name and the likelihoods that are due. All else must be as it is.
            paste -d '\n' <(grep -v '^##' due) <(grep -v '^##' found) | awk -v OFS='\t' '
                function letter(position) { return substr(genome[$1], position, 1) }
                NR == FNR { if (/^>/) name = substr($1, 2); else genome[name] = genome[name] toupper($0); next }
                FNR % 2 { split($0, due); next }
                { longer = length($4) > length($5) ? $4 : $5 }
                length($4) != length($5) && (substr(longer, 2, 1) == letter($2 + length($4)) || substr(longer, length(longer)) == letter($2)) {
                    fields = split($9, names, ":")
                    for (column = 10; column <= NF; column++) if ($column ~ /^[.]/) {
                        split($column, own, ":"); split(due[column], called, ":"); $column = called[1]
                        for (i = 2; i <= fields; i++) $column = $column ":" (names[i] ~ /^(GQ|PL)$/ ? called[i] : own[i])
                    }
                }
                { print }' cohort/reference.fa - > closed
            mv closed found
        fi
        same found due"#;
    for job in [1, 3] {
        script(&sandbox, &format!("JOB={job}{questions}"));
    }

    let new_since = |job| {
        let lines = format!(
            "sluice fetch data:reads --new-since {job} > found
            bcftools isec -C -w1 night-3/variants.vcf.gz night-1/variants.vcf.gz | cut -f1-7,9- > due
            cut -f1-7,9- found > cut; same cut due"
        );
        let before = sandbox.downloaded();
        script(&sandbox, &lines);
        sandbox.downloaded() - before
    };
    assert!(new_since(2) < new_since(1), "two versions of a store are compared by their holders");

    sandbox.signal("worker-1", Signal::STOP);
    script(
        &sandbox,
        "sluice fetch 3 --no-samples > found; zcat night-3/*.gz | cut -f1-8 > due; same found due",
    );
    sandbox.signal("worker-1", Signal::CONT);

    sandbox.write("nobody", "\n");
    for (question, reason) in [
        ("--samples-file nobody", "names no sample"),
        ("--samples S001 --exclude-samples S001", "leaves no sample"),
        ("--exclude-samples S01", "`S01` is not a sample"),
        ("--groups sexes:population", "expected a line of titles"),
        ("--groups groups --samples S004", "lists none of the samples"),
        ("--new-since 9", "there is no job 9"),
    ] {
        sandbox.fails(&format!("fetch data:reads {question} -o none"), reason);
    }
}

#[test]
fn an_allele_without_a_row_is_counted_from_the_store_for_those_who_may_read_the_data_set() {
    let sandbox = Sandbox::new();
    let night = after_an_ordinary_night(&sandbox);
    // The store has yet to be filled. The second position is the last of its window.
    let lines = r#"
        for position in 5000 3072 3073 777; do snv $CONTIG $position; done > alleles
        echo $CONTIG:3072:$(base $CONTIG 3072)$(base $CONTIG 3073):$(base $CONTIG 3072) bare:2:CG:C bare:8:A:T |
            tr ' ' '\n' | grep -vE ':(AA|CC|GG|TT):' >> alleles
        sluice fetch data:reads --alleles $(paste -sd, alleles) > found
        for position in 777 3072 3073 5000; do
            echo $CONTIG $position > site
            samtools mpileup -B -A -x -d 0 --positions site cohort/*.bam | awk '{ for (i = 4; i <= NF; i += 3) s += $i; print s }'
        done > due
        bcftools query -t $CONTIG -i 'TYPE="snp"' -f '%INFO/DP\n' found > depths; same depths due
        awk -F: -v OFS='\t' '{ print $1, $2, ".", $3, $4 }' alleles > sites.vcf
        head -1 alleles"#;
    let rowless = script(&sandbox, lines).trim().to_owned();
    sandbox.ok(&format!(
        "run {night} --cluster= --sites sites.vcf --only-sites -o given cohort/*.bam"
    ));
    script(&sandbox, "zcat given/*.gz > due; same found due");

    let (place, _) = rowless.rsplit_once(':').unwrap().0.rsplit_once(':').unwrap();
    for (allele, reason) in [
        (&*format!("{place}:N:A"), "REF is wrong"),
        ("bare:1:C:T", "REF is wrong, since the reference has A"),
        ("bare:3:GG:G", "not shifted left"),
        ("bare:8:AN:A", "bare has only 8 bases"),
        ("bare:1:AC:GT", "not one SNV"),
        ("none:1:A:C", "no contig none"),
    ] {
        sandbox.fails(&format!("fetch 1 --alleles {allele} -o none"), reason);
    }
    let said =
        |region| sandbox.shell(&format!("sluice fetch 1 --carriers --regions {region} 2>&1"));
    sandbox.fails("fetch 1 --carriers --regions bare:9-20 -o none", "bare has only 8 bases");
    assert!(!said("bare:8-20").contains("warning"));

    sandbox.ok("credentials issue cluster/credentials --user eve");
    sandbox.fails(&format!("{EVE} fetch data:reads -o none"), "not shared with eve");
    sandbox.shell("sluice audit | grep 'eve .*REFUSED *data:reads'");
    sandbox.ok("share job-1 eve");
    let with_row =
        sandbox.shell("bcftools query -f '%CHROM:%POS:%REF:%ALT\n' night-1/*.gz | tail -1");
    sandbox.ok(&format!("{EVE} fetch data:reads --alleles {} -o row", with_row.trim()));
    let hers = format!("{EVE} fetch data:reads --alleles {rowless} -o hers");
    sandbox.fails(&hers, "data:reads is not shared with eve");
    sandbox.ok("share data:reads eve");
    sandbox.ok(&hers);
    let audit = sandbox.shell("sluice audit | grep eve | grep look-up");
    // She has read the rows three times, and has once been refused the data set and once been allowed it.
    let entries = ["job-1", "data:reads"].map(|object| audit.matches(object).count());
    assert_eq!(entries, [3, 2], "{audit}");

    // Neither her job, nor one over a region or over files, takes the data set's name.
    let contig = place.split(':').next().unwrap();
    sandbox.ok(&format!("{EVE} run {VARIANTS} data:reads"));
    sandbox.ok(&format!("run {VARIANTS} --regions {contig}:1-999 --deliver changes data:reads"));
    sandbox.ok(&format!("run {VARIANTS} later/*.bam"));
    sandbox.fails(&format!("fetch 3 --alleles {rowless} -o none"), "outside the regions");
    sandbox.fails(&format!("fetch 4 --alleles {rowless} -o none"), "would have to be read");
    sandbox.fails("fetch 4 --frequencies -o none", "run it with --genotypes");
    sandbox.ok("data add reads later/*.bam");
    let said = sandbox.shell(&format!("sluice fetch data:reads --alleles {rowless} 2>&1 > found"));
    assert!(said.contains("warning: data:reads has changed since job 1 counted it"), "{said}");
}

#[test]
fn a_table_of_groups_or_sexes_is_applied_as_it_was_meant_or_refused() {
    let sandbox = Sandbox::new();
    after_an_ordinary_night(&sandbox);
    let counts = |table: &str| {
        sandbox.write("table", table);
        sandbox
            .shell("sluice fetch 1 --no-samples --groups table | bcftools query -f '%AC_a %AN_a\n'")
    };
    let expected = counts("S001\ta\nS002\tb\nS003\ta\n");
    for table in [
        "S001\ta,b\nS002\tb\nS003\ta\n",
        "S001 a,b\nS002 b\nS003 a\n",
        "S004,\nS001,a\nS002,\nS003,a\n",
        "group,sample\na,S001\n#a,S002\na,S003\n,S004\n",
    ] {
        assert_eq!(counts(table), expected, "{table:?}");
    }
    for (question, table, reason) in [
        ("--groups", "S001,a\nS002,NA\n", "line 2: NA may mark a missing value"),
        ("--groups", "S001,a\nS002,日本\n", "line 2: 日本 cannot be part"),
        ("--groups", "S001\ta\nS002\ta, b\n", "may be one group"),
        ("--groups", "S001,Zo\u{eb}\nS002,Zoe\u{308}\n", "cannot be part"),
        ("--groups", "S001,a\nS02,a\n", "lacks the sample S002, and has S02"),
        ("--samples S001,S002 --groups", "S001,a\nS003,a\nS02,a\n", "S002, and has S02"),
        ("--groups", "cohort,sample\na,S001\n", "FILE:cohort"),
        ("--sample-stats --sexes", "S001 1\nS002 2\n", "PLINK"),
        ("--sample-stats --sexes", "S001 2\nS002 2\n", "no sample's sex"),
    ] {
        sandbox.write("table", table);
        sandbox.fails(&format!("fetch 1 {question} table -o none"), reason);
    }
}
