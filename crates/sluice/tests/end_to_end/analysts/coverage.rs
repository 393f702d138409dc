//! Coverage by gene, and its gaps, against samtools on the reads.

use super::counted;

#[test]
fn genes_have_the_depths_and_the_gaps_that_samtools_finds() {
    let sandbox = counted();
    sandbox.write(
        "genes.bed",
        "1\t5\t400\tONE\n1\t3000\t3200\tONE\n1\t3100\t9500\tONE\n1\t3150\t3160\tTWO\n1\t3150\t3160\tALIAS\nX\t5900\t7000\tTWO\n",
    );
    sandbox.shell(
        r#"for sample in flo thin3; do
            samtools sort first/$sample.sam | samtools mpileup -aa -B -A -x -d 0 - 2> /dev/null | cut -f1,2,4 > depths
            for gene in ONE TWO ALIAS; do
                awk -v gene=$gene -v sample=$sample 'NR == FNR { if ($4 == gene) for (i = $2 + 1; i <= $3; i++) has[$1, i]; next }
                    ($1, $2) in has { print gene, sample, $0 }' genes.bed depths
            done
        done > all
        near() { awk '{ for (i = 4; i <= NF; i++) $i = sprintf("%.3f", $i) } 1' | sort; }
        awk '{ key = $1 " " $2; bases[key]++; sum[key] += $5; reach[key] += $5 >= 10 }
            END { for (key in bases) print key, bases[key], sum[key] / bases[key], reach[key] / bases[key] }' all | near > due
        ask() { sluice fetch 3 --coverage --regions genes.bed --samples flo,thin3 "$@"; }
        ask --by-name --thresholds 10 > found
        [ "$(head -1 found | tr '\t' ' ')" = "NAME SAMPLE BASES MEAN_DEPTH SHARE_10X" ]
        tail -n +2 found | near | diff - due

        for depth in 1 10; do
            awk -v least=$depth -v OFS='\t' 'function flush() { if (end) print contig, start, end, sample, gene; end = 0 }
                $5 >= least || $1 != gene || $2 != sample || $3 != contig || $4 != end + 1 { flush() }
                $5 < least { if (!end) { gene = $1; sample = $2; contig = $3; start = $4 - 1 } end = $4 } END { flush() }' all | sort > due
            ask --gaps $depth | tail -n +2 | sort | diff - due; [ $(wc -l < due) -gt 10 ]
        done"#,
    );
    let by_region = "sluice fetch 3 --coverage --regions genes.bed --regions X:1-9 --samples flo --by-region --thresholds 1";
    assert_eq!(
        sandbox.shell(&format!("{by_region} | cut -f2,8 | tr '\t\n' ' ;'")),
        "START NAME;5 ONE;3000 ONE;3100 ONE;3150 ALIAS,TWO;0 .;5900 TWO;"
    );
    sandbox.fails("fetch 3 --coverage --by-name --regions X:1-9 -o none", "X:1-9 has no name");
    sandbox.write("stranded.bed", "chrom\tstart\tend\tstrand\n1\t5\t400\t+\n");
    sandbox.fails("fetch 3 --coverage --by-name --regions stranded.bed -o none", "has no name");
    sandbox.fails("fetch 3 --gaps 10 -o none", "are for --coverage");
}

#[test]
fn long_names_that_no_plan_would_hold_come_back_in_the_answer() {
    let sandbox = counted();
    let name_of = |number: u32| {
        let hash = |salt: u32| sluice_protocol::ContentHash::of(&(2 * number + salt).to_le_bytes());
        format!("{},{}", hash(0), hash(1))
    };
    let line =
        |number| format!("1\t{0}\t{1}\t{2}\n", number % 9000, number % 9000 + 1, name_of(number));
    sandbox.write("probes.bed", String::from_iter((0..31_000).map(line)));
    sandbox.shell(
        "ask() { sluice fetch 3 --coverage --regions probes.bed --samples flo $1 | tail -n +2; }
         ask --by-region | cut -f2,6 > depths
         awk 'NR == FNR { depth[$1] = $2; next } { print $4 \"\\t\" depth[$2] }' depths probes.bed | sort > due
         ask --by-name | cut -f1,4 | sort | diff - due; [ $(cut -f2 due | sort -u | wc -l) -gt 3 ]",
    );
}
