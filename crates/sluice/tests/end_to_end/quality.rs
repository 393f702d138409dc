//! `fetch --coverage` against samtools, and `fetch --sample-stats` on samples with planted faults.

use crate::sandbox::{Sandbox, VARIANTS, has_tool};
use rand::{Rng, SeedableRng, rngs::StdRng};
use std::collections::BTreeMap;
use std::fmt::Write;

fn table(text: &str) -> Vec<BTreeMap<&str, &str>> {
    let (titles, lines) = text.split_once('\n').unwrap();
    lines.lines().map(|line| titles.split('\t').zip(line.split('\t')).collect()).collect()
}

#[test]
fn coverage_is_that_of_samtools() {
    if !has_tool("samtools --version") {
        return;
    }
    let sandbox = Sandbox::with_cluster("--threads 1 --schedulers 1");
    sandbox.cohort(3_000_000);
    sandbox.ok("data put cohort cohort/*.bam");
    sandbox.ok(&format!("run {VARIANTS} data:cohort"));
    let pileups = sandbox.shell(
        "samtools mpileup -aa -B -A -x -d 0 -f cohort/reference.fa cohort/*.bam 2> /dev/null",
    );
    let pileups = Vec::from_iter(pileups.lines().map(|line| Vec::from_iter(line.split('\t'))));
    let check = |words: &str, lines: usize, is_asked: &dyn Fn(&str, u64) -> bool| {
        let text = sandbox.shell(&format!("sluice fetch {words} --coverage --thresholds 30,1"));
        assert_eq!(table(&text).len(), lines, "{text}");
        for line in table(&text) {
            let number = |title: &str| line[title].parse::<f64>().unwrap();
            let column = 3 * line["SAMPLE"][1..].parse::<usize>().unwrap();
            let is_inside = |cells: &&Vec<&str>| {
                let offset = cells[1].parse::<u64>().unwrap() - 1;
                let is_its = |contig: &&str| {
                    *contig == cells[0]
                        && (number("START")..number("END")).contains(&(offset as f64))
                };
                is_asked(cells[0], offset) && line.get("CHROM").is_none_or(is_its)
            };
            let depths = Vec::from_iter(
                pileups
                    .iter()
                    .filter(is_inside)
                    .map(|cells| cells[column].parse::<usize>().unwrap()),
            );
            assert_eq!(number("BASES"), depths.len() as f64, "{words}: {line:?}");
            let reaching = |least| depths.iter().filter(|depth| **depth >= least).count();
            for (title, sum) in [
                ("MEAN_DEPTH", depths.iter().sum()),
                ("SHARE_1X", reaching(1)),
                ("SHARE_30X", reaching(30)),
            ] {
                assert_eq!(
                    (number(title) * number("BASES")).round(),
                    sum as f64,
                    "{words}: {title} of {line:?}"
                );
            }
        }
    };
    let regions = [
        ("chr1", 0, 7),
        ("chr1", 3000, 6200),
        ("chr1", 3071, 3073),
        ("chr1", 6100, 6300),
        ("chrX", 500, 900),
    ];
    sandbox.write(
        "targets.bed",
        String::from_iter(
            regions.map(|(contig, start, end)| format!("{contig}\t{start}\t{end}\n")),
        ),
    );
    let is_target = |contig: &str, offset| {
        regions.iter().any(|region| region.0 == contig && (region.1..region.2).contains(&offset))
    };
    check("data:cohort", 5, &|_, _| true);
    check("1 --by-region --exclude-samples S001", 20, &|_, _| true);
    check("1 --regions targets.bed", 5, &is_target);
    check("1 --regions targets.bed --by-region --samples S004,S002", 10, &is_target);
    sandbox.ok(&format!("run {VARIANTS} --regions targets.bed --deliver changes data:cohort"));
    check("2", 5, &is_target);
    sandbox.fails("fetch 2 -o no --coverage --regions chr1:1-8", "has not counted all of chr1:1-8");
    sandbox.fails("fetch 1 -o no --coverage --regions chr1:9000000-9000001", "check the reference");
    sandbox.ok(&format!("run {VARIANTS} cohort/*.bam"));
    sandbox.fails("fetch 3 -o no --coverage", "would have to be read");
}

const CONTIGS: [(&str, usize); 3] = [("chr1", 12_000), ("chrX", 4000), ("chrY", 2000)];
const READ_BASES: usize = 100;

/// The chromosomes that somebody has of each contig.
type Person = [Vec<Vec<u8>>; 3];

/// The reference is all `A`, and every fortieth position varies.
fn person(is_male: bool, rng: &mut StdRng) -> Person {
    let copies = if is_male { [2, 1, 1] } else { [2, 2, 0] };
    std::array::from_fn(|contig| {
        let mut letter = |at: usize| {
            if at.is_multiple_of(40) && rng.random_ratio(1 + (at / 40 % 8) as u32, 10) {
                b'G'
            } else {
                b'A'
            }
        };
        (0..copies[contig]).map(|_| (0..CONTIGS[contig].1).map(&mut letter).collect()).collect()
    })
}

/// Writes a lane that has reads of these people, each at some depth.
fn sequence(
    sandbox: &Sandbox,
    (sample, lane): (&str, u32),
    sources: &[(&Person, f64)],
    rng: &mut StdRng,
) {
    let mut sam =
        String::from_iter(CONTIGS.map(|(name, length)| format!("@SQ\tSN:{name}\tLN:{length}\n")));
    writeln!(sam, "@RG\tID:g\tSM:{sample}").unwrap();
    for (person, depth) in sources {
        for ((name, length), chromosome) in CONTIGS
            .iter()
            .zip(*person)
            .flat_map(|(contig, all)| all.iter().map(move |one| (contig, one)))
        {
            for _ in 0..(depth / 2.0 * (length / READ_BASES) as f64) as usize {
                let start = rng.random_range(0..=length - READ_BASES);
                let read = |letter: &u8| {
                    char::from(if rng.random_ratio(1, 250) {
                        b"ACGT"[rng.random_range(0..4)]
                    } else {
                        *letter
                    })
                };
                let bases = String::from_iter(chromosome[start..][..READ_BASES].iter().map(read));
                writeln!(
                    sam,
                    "r\t0\t{name}\t{}\t60\t{READ_BASES}M\t*\t0\t0\t{bases}\t*\tRG:Z:g",
                    start + 1
                )
                .unwrap();
            }
        }
    }
    sandbox.write(&format!("cohort/{sample}-{lane}.sam"), sam);
}

#[test]
fn each_planted_fault_is_flagged_and_nothing_else() {
    let (sandbox, rng) =
        (Sandbox::with_cluster("--threads 1 --schedulers 1"), &mut StdRng::seed_from_u64(1));
    write_reference(&sandbox);
    let people = Vec::from_iter((0..20).map(|number| person(number % 2 == 0, rng)));
    let mut sexes = String::from("swapped M\n");
    for (number, person) in people[..14].iter().enumerate() {
        sequence(
            &sandbox,
            (&format!("clean{number}"), 1),
            &[(person, 20.0 + 2.0 * number as f64)],
            rng,
        );
        writeln!(sexes, "clean{number} {}", ["M", "F"][number % 2]).unwrap();
    }
    let child: Person = std::array::from_fn(|contig| {
        people[..2]
            .iter()
            .filter_map(|parent| parent[contig].first().filter(|_| contig < 2).cloned())
            .collect()
    });
    sequence(&sandbox, ("child", 1), &[(&child, 30.0)], rng);
    sandbox.write("sexes", sexes);
    let flags = |words: &str| {
        let text = sandbox.shell(&format!("sluice fetch {words} --sample-stats 2> said"));
        assert_eq!(sandbox.shell("grep -v -e --sexes.does.not.list said || true"), "");
        let flagged = table(&text).into_iter().filter(|line| line["FLAGS"] != ".");
        (
            Vec::from_iter(flagged.map(|line| format!("{} is {}", line["SAMPLE"], line["FLAGS"]))),
            text.clone(),
        )
    };
    sandbox.ok(&format!("run {VARIANTS} cohort/*.sam"));
    let (flagged, text) = flags("1 --sexes sexes");
    assert!(flagged.is_empty() && table(&text).iter().all(|line| line["SEX"] != "."), "{text}");

    sequence(&sandbox, ("thin", 1), &[(&people[14], 6.0)], rng);
    sequence(&sandbox, ("swapped", 1), &[(&people[15], 30.0)], rng);
    sequence(&sandbox, ("dirty", 1), &[(&people[16], 28.5), (&people[17], 1.5)], rng);
    sequence(&sandbox, ("mixed", 1), &[(&people[18], 20.0)], rng);
    sequence(&sandbox, ("mixed", 2), &[(&people[19], 10.0)], rng);
    sequence(&sandbox, ("again", 1), &[(&people[3], 18.0)], rng);
    sandbox.ok("data put cohort cohort/*.sam");
    sandbox.ok(&format!("run {VARIANTS} --reducers 3 data:cohort"));
    sandbox.ok(&format!(
        "run {VARIANTS} --genotypes --ploidy GRCh38 --sexes sexes --allow-unknown-sexes \
         --deliver changes data:cohort"
    ));
    let (flagged, text) = flags("3");
    let expected = [
        "again is duplicated",
        "clean3 is duplicated",
        "dirty is contaminated",
        "mixed is contaminated",
        "swapped is swapped",
        "thin is thin",
    ];
    assert_eq!(flagged, expected, "{text}");
    assert!(
        text.contains("it has the genotypes of clean3")
            && text.matches("stranger's lane").count() == 1,
        "{text}"
    );
    assert_eq!(flags("2 --sexes sexes").1, text, "an ordinary output gives the same");
    assert_eq!(flags("3 --samples thin,dirty").0, ["thin is thin", "dirty is contaminated"]);
    sandbox.ok("report 3 --html report.html");
    assert!(sandbox.shell("cat report.html").contains("its reads are a woman's"));
}

#[test]
fn a_sample_whose_x_and_y_disagree_is_flagged_and_gets_no_sex() {
    let sandbox = Sandbox::with_cluster("--threads 1 --schedulers 1");
    let rng = &mut StdRng::seed_from_u64(1);
    write_reference(&sandbox);
    for number in 0..10 {
        let usual = person(number % 2 == 0, rng);
        sequence(&sandbox, (&format!("usual{number}"), 1), &[(&usual, 30.0)], rng);
    }
    let mut x0 = person(false, rng);
    x0[1].pop();
    let mut xxy = person(false, rng);
    xxy[2] = person(true, rng)[2].clone();
    sequence(&sandbox, ("x0", 1), &[(&x0, 30.0)], rng);
    sequence(&sandbox, ("xxy", 1), &[(&xxy, 30.0)], rng);
    sandbox.write("sexes", "x0 F\nxxy M\n");
    sandbox.ok(&format!("run {VARIANTS} cohort/*.sam"));
    let text = sandbox.shell("sluice fetch 1 --sample-stats --sexes sexes");
    for line in table(&text) {
        let is_odd = line["SAMPLE"].starts_with('x');
        assert_eq!(line["SEX"] == ".", is_odd, "{text}");
        assert_eq!(line["FLAGS"], if is_odd { "aneuploid" } else { "." }, "{text}");
    }
    assert!(text.contains("one X and no Y") && text.contains("one X, and a Y"), "{text}");

    let warnings =
        |more: &str| sandbox.shell(&format!("sluice fetch 1 --sample-stats {more} 2>&1"));
    assert!(warnings("").contains("swaps were not looked for"));
    sandbox.write(
        "sexes",
        String::from_iter((0..10).map(|nth| format!("usual{nth} F\n"))) + "x0 F\nxxy M\n",
    );
    assert!(
        warnings("--sexes sexes").contains("the sex could not be checked where SEX is missing")
    );
}

fn write_reference(sandbox: &Sandbox) {
    sandbox.write(
        "cohort/reference.fa",
        String::from_iter(
            CONTIGS.map(|(name, length)| format!(">{name}\n{}\n", "A".repeat(length))),
        ),
    );
}

#[test]
fn contamination_is_judged_only_beside_another_person() {
    let (sandbox, rng) =
        (Sandbox::with_cluster("--threads 1 --schedulers 1"), &mut StdRng::seed_from_u64(1));
    write_reference(&sandbox);
    let [ann, bob, eve] = [false, true, false].map(|is_male| person(is_male, rng));
    sequence(&sandbox, ("ann", 1), &[(&ann, 20.0)], rng);
    sequence(&sandbox, ("twin", 1), &[(&ann, 12.0)], rng);
    sequence(&sandbox, ("thin", 1), &[(&bob, 2.0)], rng);
    sequence(&sandbox, ("mixed", 1), &[(&bob, 24.0), (&eve, 6.0)], rng);
    for other in ["ann", "twin", "thin", "mixed"] {
        let second = if other == "ann" { String::new() } else { format!("cohort/{other}-1.sam") };
        let job = &sandbox.ok(&format!("run {VARIANTS} cohort/ann-1.sam {second}"))["job"];
        let text = sandbox.shell(&format!("sluice fetch {job} --sample-stats 2> said"));
        let is_judged = other == "mixed";
        assert_eq!(table(&text)[0]["FOREIGN_READS"] != ".", is_judged, "{text}");
        assert_eq!(sandbox.shell("cat said").contains("cannot be judged"), !is_judged, "{text}");
        for line in table(&text) {
            assert_eq!(line["FLAGS"].contains("contaminated"), line["SAMPLE"] == "mixed", "{text}");
        }
    }
}

#[test]
fn a_clean_sample_beside_a_thinner_stranger_is_not_called_contaminated() {
    let (sandbox, rng) =
        (Sandbox::with_cluster("--threads 1 --schedulers 1"), &mut StdRng::seed_from_u64(1));
    write_reference(&sandbox);
    let [ann, bob, eve] = [false, true, false].map(|is_male| person(is_male, rng));
    for (name, depth) in [("ann", 11.0), ("deep", 21.0), ("twin", 21.0)] {
        sequence(&sandbox, (name, 1), &[(&ann, depth)], rng);
    }
    sequence(&sandbox, ("thin", 1), &[(&bob, 6.0)], rng);
    sequence(&sandbox, ("mixed", 1), &[(&ann, 12.0), (&eve, 12.0)], rng);
    for names in ["ann thin", "deep twin thin", "ann deep twin thin", "ann mixed thin"] {
        let files = String::from_iter(names.split(' ').map(|name| format!(" cohort/{name}-1.sam")));
        let job = &sandbox.ok(&format!("run {VARIANTS}{files}"))["job"];
        let text = sandbox.shell(&format!("sluice fetch {job} --sample-stats 2> said"));
        for line in table(&text) {
            assert_eq!(line["FLAGS"].contains("contaminated"), line["SAMPLE"] == "mixed", "{text}");
        }
    }
}
