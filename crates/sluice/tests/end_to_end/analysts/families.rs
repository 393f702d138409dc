//! Relatives, new mutations, and carriers beside normal samples.

use super::{NEW_MUTATIONS, counted};
use crate::sandbox::VARIANTS;

const PEDIGREE: &str = "f dad 0 0 1 0\nf mum 0 0 2 0\nf ann dad mum 2 0\nf bob dad mum 1 0\n\
    f dee cy ann 2 0\ng gus ed flo 1 0\n";

#[test]
fn new_mutations_and_the_background_are_what_the_whole_vcf_shows() {
    let sandbox = counted();
    sandbox.write("trios.ped", PEDIGREE);
    sandbox.write(
        "trios.csv",
        "Mother,Sample,Father\r\nmum,ann,dad\r\nmum,bob,dad\r\nann,dee,cy\r\nflo,gus,ed\r\n",
    );
    sandbox.write("normals", "n2\nthin1\nn1\n");
    let script = r#"
        for bounds in "0 0" "20 10"; do
            read quality depth <<< $bounds
            for trio in ann,dad,mum bob,dad,mum dee,cy,ann gus,ed,flo; do
                bcftools view -s $trio whole/*.gz | bcftools query -f '%CHROM %POS %REF %ALT[ %GT %GQ %DP %AD{1}]\n' |
                    awk -v child=${trio%%,*} -v quality=$quality -v depth=$depth '
                        function passes(at) { return $(at + 1) >= quality && $(at + 2) >= depth }
                        $5 ~ /1/ && $8 >= 3 && $9 ~ /^[0\/]+$/ && $13 ~ /^[0\/]+$/ && passes(5) && passes(9) && passes(13) {
                            print $1, $2, $3, $4, child
                        }'
            done | sort > due
            for pedigree in trios.ped trios.csv; do
                sluice fetch $JOB --carriers --de-novo --pedigree $pedigree --min-gq $quality --min-depth $depth |
                    awk 'NR > 1 { print $1, $2, $3, $4, $5 }' | sort | diff - due
            done
        done

        bcftools query -s n1,n2,thin1 -f '%CHROM %POS %REF %ALT[ %DP %AD{1}]\n' whole/*.gz > normal
        for samples in "" "--samples gus,n1" "--de-novo --pedigree trios.ped"; do
            sluice fetch $JOB --carriers --max-af 0.2 $samples --background normals > found
            sluice fetch $JOB --carriers --max-af 0.2 $samples | diff - <(cut -f1-15 found)
            awk 'NR == FNR { row[$1, $2, $3, $4] = $0; next } FNR > 1 {
                split(row[$1, $2, $3, $4], cell); samples = reads = depth = most = 0
                for (i = 5; i < 11; i += 2) if (cell[i]) {
                    samples++; depth += cell[i]; reads += cell[i + 1]
                    if (cell[i + 1] / cell[i] > most) most = cell[i + 1] / cell[i]
                }
                if ($16 != samples || $17 != reads || $18 != depth || ($19 - most) ^ 2 > 1e-12) exit 1
                lines++
            } END { if (lines < 3) exit 1 }' normal found
        done
        sluice fetch $JOB --carriers --de-novo --pedigree trios.ped --min-gq 20 --min-depth 10 --samples ann | tail -n +2 | cut -f2"#;
    for job in [1, 3] {
        let due = String::from_iter(NEW_MUTATIONS.map(|position| format!("{position}\n")));
        assert_eq!(sandbox.shell(&format!("JOB={job}{script}")), due);
    }

    let said =
        sandbox.shell("sluice fetch 2 --carriers --de-novo --pedigree trios.ped 2>&1 > /dev/null");
    assert!(said.contains("children that the output lacks, such as gus"), "{said}");
    for (table, reason) in [
        ("f ann Dad Mum 2 0\n", "none of the samples has both of its parents"),
        ("f ann dad mum 2 0\nf ann cy mum 2 0\n", "line 2: ann had other parents"),
        ("f ann dad mum 2 0\nf mum cy ann 2 0\n", "own ancestor"),
        ("ann dad mum\n", "expected a PED line"),
    ] {
        sandbox.write("table", table);
        sandbox.fails("fetch 3 --carriers --de-novo --pedigree table -o none", reason);
    }
    sandbox.fails("fetch 3 --carriers --background trios.ped -o none", "is not a sample");
    sandbox.fails("fetch 3 --background normals -o none", "are for --carriers");
}

#[test]
fn relatives_have_the_kinship_that_plink2_finds_and_a_wrong_father_is_named() {
    let sandbox = counted();
    sandbox.ok(&format!("run {VARIANTS} first/*.sam later/*.sam"));
    let pairs = |words: &str| {
        sandbox.shell(&format!("sluice fetch {words} | tail -n +2 | cut -f1,2,4,7- | tr '\t' ' '"))
    };
    let relatives = "ann bob siblings\nann dad parent-child\nann dee parent-child\nann mum parent-child\n\
        bob dad parent-child\nbob dee second-degree\nbob mum parent-child\ncy dee parent-child\n\
        dad dee second-degree\ndee mum second-degree\ned gus parent-child\ned gus2 parent-child\n\
        flo gus parent-child\nflo gus2 parent-child\ngus gus2 duplicate\n";
    let among = |names: &[&str]| {
        let has_one = |line: &&str| line.split(' ').any(|word| names.contains(&word));
        String::from_iter(relatives.split_inclusive('\n').filter(has_one))
    };
    // The last has called no genotypes.
    for job in [1, 3, 4] {
        assert_eq!(pairs(&format!("{job} --kinship")), relatives);
        assert_eq!(
            pairs(&format!("{job} --kinship --samples cy,flo,thin1")),
            among(&["cy", "flo"])
        );
        assert_eq!(pairs(&format!("{job} --kinship --new-since 2")), among(&["ed", "gus", "gus2"]));
    }
    assert_eq!(pairs("3 --kinship --samples gus --exclude-samples ed,flo"), "gus gus2 duplicate\n");

    // All of these are markers.
    sandbox.shell(
        r#"bcftools view -t 1 -v snps -i 'INFO/AD[1]>=0.06*INFO/DP && INFO/DP>=200 && INFO/DP<=400' whole/*.gz > common.vcf
        plink2 --vcf common.vcf --vcf-min-dp 10 --make-king-table --threads 1 --memory 1000 > /dev/null
        for job in 1 3; do
            sluice fetch $job --kinship --alleles-file common.vcf --min-depth 10 |
                awk 'NR == FNR { for (i = 1; i < 3; i++) due[$i, $(3 - i)] = $3 " " $6; next } FNR > 1 {
                    split(due[$1, $2], theirs); if (theirs[1] != $5 || (theirs[2] - $3) ^ 2 > 1e-10) exit 1; lines++
                } END { if (lines < 12) exit 1 }' plink2.kin0 -
        done"#,
    );

    sandbox.write(
        "wrong.ped",
        "f dad 0 0 1 0\nf bob n3 mum 1 0\nf ann dad mum 2 0\nf thin3 ed flo 1 0\n",
    );
    let checked = pairs("3 --kinship --pedigree wrong.ped --exclude-samples dee,gus,gus2");
    let due = "ann bob siblings second-degree contradicted\nann dad parent-child parent-child agrees\n\
        ann mum parent-child parent-child agrees\nbob dad parent-child unrelated unexpected\n\
        bob mum parent-child parent-child agrees\nbob n3 unrelated parent-child contradicted\n\
        ed thin3 . parent-child undecided\nflo thin3 . parent-child undecided\n";
    assert_eq!(checked, due);
    let said = sandbox.shell("sluice fetch 3 --kinship --pedigree wrong.ped 2>&1 > /dev/null");
    assert!(said.contains("contradict the pedigree for ann and bob, bob and n3\n"), "{said}");
    assert!(said.contains("even the parents of thin1, thin2, thin3\n"), "{said}");
    sandbox.write(
        "halves.ped",
        "f ann dad - 2 0\nf dee cy None 2 0\nf n1 N/A - 2 0\nf n2 - None 2 0\n",
    );
    let checked = pairs("3 --kinship --pedigree halves.ped");
    assert!(checked.contains("agrees") && !checked.contains("contradicted"), "{checked}");
    sandbox.write("right.ped", PEDIGREE);
    assert!(
        pairs("3 --kinship --pedigree right.ped --exclude-samples gus2")
            .lines()
            .all(|line| line.ends_with("agrees"))
    );
    sandbox.fails("fetch 3 --kinship --regions 1:1-200 -o none", "these are too few");
}

#[test]
fn a_cohort_in_a_folder_gives_the_answers_of_a_store() {
    let sandbox = counted();
    sandbox.write("trios.ped", PEDIGREE);
    sandbox.write("normals", "n2\nn1\n");
    sandbox.write("genes.bed", "1\t1000\t9000\tONE\nX\t0\t900\tTWO\n");
    sandbox.shell(
        r#"sluice cohort init ./shelf --reference cohort/reference.fa --genotypes --ploidy-file ploidy
        for night in first later; do
            sluice cohort add ./shelf $night/*.sam --sexes sexes
            sluice cohort update ./shelf
        done
        bcftools query -f '%CHROM:%POS:%REF:%ALT\n' whole/*.gz | awk 'NR % 3' > alleles
        while read -r question; do
            rm -rf found due
            sluice fetch ./shelf $question -o found; sluice fetch 3 $question -o due
            for file in due/*; do
                diff <(zcat -f $file | grep -av '^##') <(zcat -f found/${file#due/} | grep -av '^##')
            done
        done <<< "--carriers --regions genes.bed --max-af 0.2 --min-gq 20 --exclude-alleles-file alleles
            --carriers --de-novo --pedigree trios.ped --background normals
            --format pgen --min-ac 1 --min-depth 10 --samples gus,ann
            --kinship --pedigree trios.ped
            --coverage --regions genes.bed --by-name
            --coverage --regions genes.bed --gaps 10""#,
    );

    // A machine that lacks the reference asks once more after a refusal, and finds the pipe empty.
    let piped = "--exclude-alleles-file <(echo chr1 100 A G) -o none";
    let said = sandbox.shell(&format!("! SLUICE_CACHE=$PWD/new sluice fetch ./shelf {piped} 2>&1"));
    assert!(said.contains("no contig chr1"), "{said}");
}
