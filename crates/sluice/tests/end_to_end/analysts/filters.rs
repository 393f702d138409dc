//! Seeded random questions with filters, and the files that they name.

use super::{CONTIGS, SAMPLES, counted};
use crate::sandbox::{Sandbox, VARIANTS};
use rand::seq::{IndexedRandom, SliceRandom};
use rand::{Rng, SeedableRng, rngs::StdRng};

const SITE: &str = r"%CHROM\t%POS\t%REF\t%ALT";
const COUNTS: &str = r"%SAMPLE\t%DP\t%ADF{0}\t%ADR{0}\t%ADF{1}\t%ADR{1}";

/// A question's options, and what bcftools has to do for them.
#[derive(Default)]
struct Drawn {
    /// Makes the files that it names.
    preparation: String,
    options: String,
    /// Steps of a pipe that leave the rows which are meant.
    rows: String,
    samples: Option<String>,
    /// The least `GQ`, depth and fraction.
    calls: (u8, u8, f64),
    has_bounds: bool,
}

fn draw(rng: &mut StdRng) -> Drawn {
    let mut drawn = Drawn::default();
    let Drawn { preparation, options, rows, samples, calls, has_bounds } = &mut drawn;
    if rng.random_bool(0.8) {
        let (contig, length) = CONTIGS.choose(rng).unwrap();
        let first = rng.random_range(1..length - 1000);
        let region = format!("{contig}:{first}-{}", first + rng.random_range(500..9000));
        *options += &format!(" --regions {region}");
        *rows += &format!(" | bcftools view -t {region}");
    }
    // These fractions are exact in bcftools' floats too, and some alleles lie just on them.
    for (option, test, values) in [
        ("min-af", "INFO/AC/INFO/AN>=", [0.0, 0.0625, 0.125]),
        ("max-af", "INFO/AC/INFO/AN<=", [0.125, 0.25, 0.5]),
        ("min-ac", "INFO/AC>=", [0.0, 1.0, 2.0]),
        ("max-ac", "INFO/AC<=", [2.0, 4.0, 20.0]),
    ] {
        if let Some(value) = values.choose(rng).filter(|_| rng.random_bool(0.3)) {
            *options += &format!(" --{option} {value}");
            *rows += &format!(" | bcftools view -i '{test}{value}'");
            *has_bounds = true;
        }
    }
    for (option, is_kept) in [("alleles-file", 1), ("exclude-alleles-file", 0)] {
        if rng.random_bool(0.3) {
            let share = rng.random_range(2..5);
            let some =
                format!("zcat whole/*.gz | cut -f1-8 | awk '/^#/ || NR % {share} == {is_kept}'");
            let forms = [
                "cat".to_owned(),
                "bcftools view -Ob".into(),
                r"bcftools query -f '%CHROM:%POS:%REF:%ALT\n' | tac".into(),
                r"bcftools query -f '%CHROM %POS %REF %ALT\n' | gzip".into(),
                r"(echo Alt,Ref,Gene,Pos,Chr; bcftools query -f '%ALT,%REF,g,%POS,%CHROM\n') | sed 's/$/\r/'"
                    .into(),
            ];
            *preparation += &format!(
                "{some} > {option}.vcf; < {option}.vcf cat | {} > {option}\n",
                forms.choose(rng).unwrap()
            );
            *options += &format!(" --{option} {option}");
            *rows += &format!(
                " | awk 'NR == FNR {{ has[$1, $2, $4, $5]; next }} /^#/ || (($1, $2, $4, $5) in has) == {is_kept}' {option}.vcf -"
            );
        }
    }
    let mut names = SAMPLES.map(|sample| sample.0);
    names.shuffle(rng);
    match rng.random_range(0..4) {
        0 => *samples = Some(names[..4].join(",")),
        1 => *samples = Some(format!("^{}", names[..2].join(","))),
        _ => {}
    }
    if let Some(samples) = samples {
        *options += &format!(" --samples {samples}").replace("--samples ^", "--exclude-samples ");
    }
    *calls = (
        *[0, 0, 20, 60].choose(rng).unwrap(),
        *[0, 0, 3, 20].choose(rng).unwrap(),
        *[0.0, 0.0, 0.25, 0.5].choose(rng).unwrap(),
    );
    let (quality, depth, fraction) = *calls;
    *options += &format!(" --min-gq {quality} --min-depth {depth} --min-fraction {fraction}");
    drawn
}

impl Drawn {
    /// Writes `rows.vcf`, which has the cohort's `AC` and `AN`, and `calls.vcf`, which has those of the calls that pass.
    fn script(&self) -> String {
        let Drawn { preparation, rows, calls: (quality, depth, fraction), .. } = self;
        let samples = self.samples.as_ref().map_or(String::new(), |names| format!("-s {names}"));
        format!(
            r#"{preparation}
            cat tagged.vcf {rows} | bcftools view -I {samples} > rows.vcf
            bcftools +setGT rows.vcf -- -t q -n . -i 'FMT/GQ<{quality} | FMT/DP<{depth}' 2> /dev/null |
                bcftools +setGT -- -t q -n . -i 'GT="alt" & FMT/AD[:1]/FMT/DP<{fraction}' 2> /dev/null |
                bcftools +fill-tags -- -t AC,AN | grep -v '^Filled' > calls.vcf"#
        )
    }

    /// Fails unless both jobs' files for PLINK 2 say what its own import of `calls.vcf` does.
    fn comparison_with_plink2(&self) -> String {
        let options = &self.options;
        format!(
            r#"grep -qv '^#' calls.vcf || exit 0
            plink() {{ plink2 --threads 1 --memory 1000 "$@" > /dev/null; }}
            calls() {{ plink "$@" --validate --export vcf --out exported; grep -v '^##' exported.vcf | cut -f1-5,9-; }}
            plink --vcf calls.vcf --set-missing-var-ids '@:#:$r:$a' --update-sex sexes.psam --make-pgen --out theirs
            for job in 1 3; do
                rm -rf ours; sluice fetch $job {options} --format pgen -o ours
                calls --pfile ours/variants > found; calls --pfile theirs | diff - found
                cut -f2- ours/variants.psam | tail -n +2 | diff - <(tail -n +2 theirs.psam)
            done"#
        )
    }

    /// The scripts that ask each kind of question of `$JOB`, each with one that gives what is due.
    fn questions(&self) -> Vec<[String; 2]> {
        let Drawn { options, calls: (quality, depth, fraction), .. } = self;
        let ask = format!("sluice fetch $JOB {options}");
        let cells = format!(r"bcftools query -f '{SITE}\t%INFO/DP\t%AC\t%AN[\t%GT:%GQ:%AD]\n'");
        let sites = format!(r"bcftools query -f '{SITE}\t%INFO/DP\t%AC\t%AN\n'");
        let is_carrier = format!(
            "$9 + $10 >= 3 && $12 >= {quality} && $6 >= {depth} && $9 + $10 >= {fraction} * $6"
        );
        let lines = format!(r"bcftools query -f '[{SITE}\t{COUNTS}\t%GT\t%GQ\t%AC\t%AN\n]'");
        let carriers = format!("{lines} rows.vcf | awk '{is_carrier}'");
        let columns = if self.samples.is_none() || self.has_bounds { 14 } else { 12 };
        let sums = r"{ depth = reads = 0; for (i = 5; i < NF; i += 2) { depth += $i; reads += $(i + 1) } print $1, $2, $3, $4, depth, reads }";
        let has_frequency =
            "awk 'NR > 1 { if (NF > 12 && $14 && ($15 - $13 / $14) ^ 2 > 1e-12) exit 1; print }'";
        vec![
            [format!("{ask} --frequencies | {cells}"), format!("{cells} calls.vcf")],
            [format!("{ask} --frequencies --format bcf | {cells}"), format!("{cells} calls.vcf")],
            [format!("{ask} --frequencies --no-samples | {sites}"), format!("{sites} calls.vcf")],
            [
                format!("{ask} --carriers | {has_frequency} | cut -f1-14"),
                format!("{carriers} | cut -f1-{columns}"),
            ],
            [
                format!("{ask} --carriers --frequencies | {has_frequency} | cut -f1-14"),
                format!(
                    "paste <({lines} rows.vcf | cut -f1-12) <({lines} calls.vcf | cut -f13-) | awk '{is_carrier}'"
                ),
            ],
            [
                format!(
                    "{ask} --no-samples | bcftools query -f '%CHROM %POS %REF %ALT %INFO/DP %INFO/AD{{1}}\\n'"
                ),
                format!(r"bcftools query -f '{SITE}[\t%DP\t%AD{{1}}]\n' rows.vcf | awk '{sums}'"),
            ],
        ]
    }
}

#[test]
fn random_questions_with_filters_get_what_bcftools_and_plink2_find_in_the_whole_vcf() {
    let sandbox = counted();
    sandbox.shell("bcftools +fill-tags whole/variants.vcf.gz -- -t AC,AN > tagged.vcf");
    sandbox.shell(r"(printf '#IID\tSEX\n'; cat sexes) > sexes.psam");
    let number = |name, usual| std::env::var(name).map_or(usual, |text| text.parse().unwrap());
    let (first, mut with_lines) = (number("FIRST_SEED", 0), 0);
    let seeds = first..first + number("SEEDS", 16u64);
    for seed in seeds.clone() {
        let drawn = draw(&mut StdRng::seed_from_u64(seed));
        sandbox.shell(&drawn.script());
        sandbox.shell(&drawn.comparison_with_plink2());
        for [ask, due] in drawn.questions() {
            let due = sandbox.shell(&due);
            with_lines += usize::from(!due.is_empty());
            for job in [1, 3] {
                let found = sandbox.shell(&format!("JOB={job}; {ask}"));
                let first = found.lines().zip(due.lines()).find(|(found, due)| found != due);
                assert!(found == due, "seed {seed}, job {job}: {ask}: {first:?}");
            }
        }
    }
    assert!(with_lines > 4 * seeds.count(), "only {with_lines} answers had any line");
}

#[test]
fn named_alleles_and_new_rows_have_the_same_filters_and_carriers_have_their_genes() {
    let sandbox = counted();
    sandbox.write(
        "genes.bed",
        "1\t1000\t3000\tONE\n1\t2500\t4000\tTWO\n1\t2900\t3100\tONE\nX\t0\t900\n",
    );
    sandbox.write("genes.csv", "Gene,Chr,Start,End\nONE,1,1000,3100\nTWO,1,2500,4000\n,X,0,900\n");
    let script = r#"
        filters="--max-af 0.25 --min-gq 20 --samples n1,gus,ann"
        alleles=$(bcftools query -t 1:1-9000 -f '%CHROM:%POS:%REF:%ALT\n' whole/*.gz | awk -F: 'length($3 $4) == 2' | paste -sd,)
        for question in --carriers "--no-samples --frequencies" --frequencies; do
            sluice fetch $JOB $question $filters --alleles $alleles > found
            sluice fetch $JOB $question $filters --alleles-file <(tr , '\n' <<< $alleles) > due
            cmp found due; [ $(grep -vc '^#' due) -gt 20 ]
        done

        sluice fetch 2 --no-samples > earlier.vcf
        sluice fetch $JOB --carriers --max-ac 2 --new-since 2 --exclude-alleles-file <(tr , '\n' <<< $alleles) > found
        (tr , '\n' <<< $alleles; bcftools query -f '%CHROM:%POS:%REF:%ALT\n' earlier.vcf) > known
        sluice fetch $JOB --carriers --max-ac 2 --exclude-alleles-file known > due
        cmp found due; [ $(wc -l < due) -gt 5 ]

        sluice fetch $JOB --carriers --regions genes.bed > found
        sluice fetch $JOB --carriers --regions genes.csv | cmp - found
        head -1 found | cut -f11-
        awk 'NR > 1 { print $1, ($2 > 1000) + ($2 > 2500) + ($2 > 3100), $16 }' found | uniq"#;
    for job in [1, 3] {
        assert_eq!(
            sandbox.shell(&format!("JOB={job}{script}")),
            "GENOTYPE\tGQ\tAC\tAN\tAF\tNAME\n1 1 ONE\n1 2 ONE,TWO\n1 3 TWO\nX 0 .\n"
        );
    }
}

#[test]
fn a_file_of_alleles_that_no_request_holds_is_applied_and_a_doubtful_one_is_refused() {
    let sandbox = Sandbox::with_cluster("--threads 1 --schedulers 1 --workers 2");
    sandbox.write("cohort/reference.fa", format!(">c\n{}\n", "G".repeat(1_000_000)));
    let positions = Vec::from_iter((1..1_000_000).step_by(9_973));
    let reads = positions.iter().map(|at| format!("r{at}\t0\tc\t{at}\t60\t1M\t*\t0\t0\tT\t*\n"));
    sandbox.write("ann.sam", "@SQ\tSN:c\tLN:1000000\n".to_owned() + &String::from_iter(reads));
    sandbox.ok(&format!("run {VARIANTS} --min-alt-reads 1 ann.sam"));
    sandbox.ok("data put reads ann.sam");
    sandbox.ok(&format!("run {VARIANTS} --min-alt-reads 1 --deliver changes data:reads"));
    let is_listed = |position: &usize| position % 7 < 4;
    let lines = (1..=1_000_000)
        .map(|at| format!("c\t{at}\t.\tG\t{}\n", if is_listed(&at) { "A,T" } else { "C" }));
    sandbox.write("many.vcf", "##fileformat=VCFv4.2\n".to_owned() + &String::from_iter(lines));
    for job in [1, 2] {
        for (option, keeps) in [("alleles-file", true), ("exclude-alleles-file", false)] {
            let due =
                positions.iter().filter(|at| is_listed(at) == keeps).map(|at| format!("{at}\n"));
            let due = String::from_iter(due);
            let ask = format!("sluice fetch {job} --{option} many.vcf");
            assert_eq!(sandbox.shell(&format!("{ask} --carriers | tail -n +2 | cut -f2")), due);
            sandbox.ok(&format!("fetch {job} --{option} many.vcf --format bcf -o {option}-{job}"));
            assert_eq!(
                sandbox.shell(&format!(r"bcftools query -r c -f '%POS\n' {option}-{job}/*.bcf")),
                due
            );
        }
    }

    let ask = |table: &str| {
        sandbox.write("table", table);
        sandbox
            .shell("sluice fetch 2 --carriers --alleles-file table --skip-unknown 2>&1 | grep -v ^CHROM | cut -f2")
    };
    assert_eq!(ask("c-1-g-t\nc:9973:GGG:GTG\n"), "1\n9974\n");
    assert!(
        ask("c 1 G T\nc_alt 5 A C\n").contains("1 lines are on contigs that the reference lacks")
    );
    assert!(ask("c 1 GG TT\n").contains("--atomize"));
    for (table, reason) in [
        ("chrc 1 G T\n", "no contig chrc; spell the contigs as it does, such as c"),
        ("c 1 G T\nd 1 G T\n", "line 2: the reference has no contig d"),
        ("c 1 A T\n", "check its assembly"),
        ("c 1 G T\nc 5 - T\n", "line 2: REF and ALT must be bases"),
        ("c 0 1 G T\n", "line 1: expected CHROM, POS, REF and ALT"),
    ] {
        sandbox.write("table", table);
        sandbox.fails("fetch 2 --exclude-alleles-file table -o none", reason);
    }
    // These lie at no row, and so would match nothing.
    for (table, reason) in [
        ("c 5 A T\n", "REF A at c:5, where the reference has G"),
        ("c 1 G T\nc 500000 CA C\n", "REF C at c:500000, where the reference has G"),
        ("c 1000001 G T\n", "beyond that contig's end"),
    ] {
        sandbox.write("table", table);
        for question in ["1", "2", "2 --regions c:1-2"] {
            sandbox.fails(&format!("fetch {question} --alleles-file table -o none"), reason);
        }
    }
    for options in ["--max-af 0.1", "--carriers --min-gq 1", "--min-depth 5", "--format pgen"] {
        sandbox.fails(&format!("fetch 2 {options} -o none"), "run it with --genotypes");
    }
    assert_eq!(sandbox.shell("sluice fetch 2 --carriers --min-depth 2 | wc -l"), "1\n");
    sandbox.fails("fetch 2 --min-ac 3 --max-ac 2 -o none", "--min-ac is above --max-ac");
}
