//! Checks of samples and pedigrees where the reads are thin, the markers few or linked, or the capture uneven.

use super::{any_base, other_than};
use crate::sandbox::Sandbox;
use rand::{Rng, SeedableRng, rngs::StdRng};
use std::fmt::Write;

const READ_BASES: usize = 100;
const SITE_STEP: usize = 30;

/// A cohort that is being written.
struct Study {
    sandbox: Sandbox,
    contigs: Vec<(String, Vec<u8>)>,
    rng: StdRng,
}

/// Some chromosomes, each with the number of its contig.
type Person = Vec<(usize, Vec<u8>)>;

impl Study {
    fn new(lengths: &[(&str, usize)]) -> Study {
        let mut rng = StdRng::seed_from_u64(1);
        let contigs = Vec::from_iter(lengths.iter().map(|(name, length)| {
            (name.to_string(), Vec::from_iter((0..*length).map(|_| any_base(&mut rng))))
        }));
        let sandbox = Sandbox::new();
        let records =
            contigs.iter().map(|(name, bases)| format!(">{name}\n{}\n", bases.escape_ascii()));
        sandbox.write("ref.fa", String::from_iter(records));
        Study { sandbox, contigs, rng }
    }

    /// Somebody with a chromosome of each of these contigs. No two sites are linked.
    fn founder(&mut self, contigs: &[usize]) -> Person {
        let mut person = Person::new();
        for &contig in contigs {
            let mut bases = self.contigs[contig].1.clone();
            for (site, base) in (0..).zip(bases.iter_mut().step_by(SITE_STEP)) {
                if self.rng.random_ratio(1 + site % 9, 10) {
                    *base = other_than(*base);
                }
            }
            person.push((contig, bases));
        }
        person
    }

    /// The child of two who have one pair of chromosomes.
    fn child(&mut self, parents: [&Person; 2]) -> Person {
        let gamete = |parent: &Person| {
            let places = 0..parent[0].1.len();
            (0, places.map(|place| parent[self.rng.random_range(0..2)].1[place]).collect())
        };
        parents.map(gamete).into()
    }

    /// Writes a sample's reads. `depth` gives that of two copies, for the reads that start at a place.
    fn sequence(&mut self, sample: &str, person: &Person, depth: impl Fn(usize, usize) -> f64) {
        let header =
            |(name, bases): &(String, Vec<u8>)| format!("@SQ\tSN:{name}\tLN:{}\n", bases.len());
        let mut text = String::from_iter(self.contigs.iter().map(header));
        for (copy, (contig, bases)) in person.iter().enumerate() {
            for (start, read) in bases.windows(READ_BASES).enumerate() {
                if self.rng.random_bool(depth(*contig, start) / 2.0 / READ_BASES as f64) {
                    let place =
                        format!("{}\t{}\t60\t{READ_BASES}M", self.contigs[*contig].0, start + 1);
                    let read = read.escape_ascii();
                    writeln!(text, "{sample}-{copy}-{start}\t0\t{place}\t*\t0\t0\t{read}\t*")
                        .unwrap();
                }
            }
        }
        self.sandbox.write(&format!("{sample}.sam"), text);
    }

    fn count(&self, options: &str) {
        self.sandbox.shell(&format!(
            "sluice cohort init ./study --reference ref.fa {options}
            sluice cohort add ./study *.sam
            sluice cohort update ./study"
        ));
    }

    /// Some columns of an answer, without its titles.
    fn ask(&self, question: &str, columns: &str) -> String {
        self.sandbox.shell(&format!(
            "sluice fetch ./study {question} 2> said | tail -n +2 | cut -f {columns} | tr '\t' ' '"
        ))
    }
}

#[test]
fn thin_reads_deny_no_true_parent_and_still_deny_a_stranger() {
    let mut study = Study::new(&[("1", 480_000)]);
    let mut pedigree = String::new();
    for family in 0..4 {
        let [father, mother] = [(); 2].map(|()| study.founder(&[0, 0]));
        let child = study.child([&father, &mother]);
        for (role, person) in [("father", father), ("mother", mother), ("child", child)] {
            study.sequence(&format!("{role}{family}"), &person, |_, _| 7.0);
        }
        writeln!(pedigree, "f child{family} father{} mother{family} 0 2", family.max(1)).unwrap();
    }
    study.sandbox.write("trios.ped", pedigree + "f absent father2 mother2 0 2\n");
    study.count("--genotypes");
    let answer = study.ask("--kinship --pedigree trios.ped", "1,2,4,7,8");
    let of_parents = Vec::from_iter(answer.lines().filter(|line| line.contains("parent-child ")));
    let denied = Vec::from_iter(of_parents.iter().filter(|line| line.ends_with("contradicted")));
    assert_eq!(denied, [&"child0 father1 unrelated parent-child contradicted"], "{answer}");
    assert!(!answer.contains("siblings"), "{answer}");
    assert!(of_parents.iter().filter(|line| line.ends_with("agrees")).count() >= 6, "{answer}");
    assert!(study.sandbox.shell("cat said").contains("whom the output lacks: absent"));
}

#[test]
fn few_markers_confirm_no_sister_as_the_mother() {
    let mut study = Study::new(&[("1", 30_000)]);
    let [father, mother] = [(); 2].map(|()| study.founder(&[0, 0]));
    let [son, sister] = [(); 2].map(|()| study.child([&father, &mother]));
    for (name, person) in [("dad", father), ("mum", mother), ("son", son), ("sis", sister)] {
        study.sequence(name, &person, |_, _| 40.0);
    }
    study.sandbox.write("wrong.ped", "f son dad sis 1 2\n");
    study.count("--genotypes");
    let answer =
        study.ask("--kinship --pedigree wrong.ped --samples son --exclude-samples mum", "1,2,8");
    assert_eq!(answer, "dad son agrees\nsis son contradicted\n");
}

#[test]
fn strangers_who_share_a_few_genes_haplotypes_are_no_relatives() {
    let genes = [("1", 9000), ("2", 9000), ("3", 9000), ("4", 9000)];
    let mut study = Study::new(&genes);
    let common = [(); 2].map(|()| study.founder(&[0, 1, 2, 3]));
    for (name, last) in [("ann", 0), ("bob", 1), ("cy", 1), ("dee", 0)] {
        // All have both haplotypes of three genes.
        let mut person = [&common[0][..], &common[1][..3]].concat();
        person.push(common[last][3].clone());
        study.sequence(name, &person, |_, _| 40.0);
    }
    study
        .sandbox
        .write("strangers.ped", "f ann 0 0 2 0\nf bob 0 0 1 0\nf cy 0 0 1 0\nf dee 0 0 2 0\n");
    study.count("--genotypes");
    // Two pairs have the same genotypes, so it is enough that the others are not listed.
    let answer = study.ask("--kinship --pedigree strangers.ped", "1,2,4");
    assert!(
        answer.lines().all(|line| line.starts_with("ann dee") || line.starts_with("bob cy")),
        "{answer}"
    );
}

/// Makes 40 sound samples, of which the first man is listed as a woman, and two that are not sound. Returns the flags.
fn flags_of_a_capture(depth: impl Fn(usize, usize) -> f64 + Copy) -> String {
    let mut study = Study::new(&[("1", 100_000), ("X", 60_000), ("Y", 60_000)]);
    let mut sexes = String::from("p0 F\nx0 F\n");
    for number in 0..40 {
        let person = study.founder(&[0, 0, 1, 2 - number % 2]);
        study.sequence(&format!("p{number}"), &person, depth);
        if number > 0 {
            writeln!(sexes, "p{number} {}", ["M", "F"][number % 2]).unwrap();
        }
    }
    for (name, contigs) in [("x0", &[0, 0, 1][..]), ("xxy", &[0, 0, 1, 1, 2])] {
        let person = study.founder(contigs);
        study.sequence(name, &person, depth);
    }
    study.sandbox.write("sexes", sexes);
    study.count("--min-alt-reads 1");
    let answer = study.ask("--sample-stats --sexes sexes", "1,8,9");
    let is_plain = |line: &&str| line.ends_with("M .") || line.ends_with("F .");
    String::from_iter(answer.lines().filter(|line| !is_plain(line)).map(|line| format!("{line}; ")))
}

#[test]
fn sexes_are_told_however_well_x_and_y_are_captured() {
    for on_target in [[50.0; 3], [50.0, 90.0, 50.0], [50.0, 50.0, 0.6]] {
        let depth =
            move |contig: usize, start| if start % 10_000 < 500 { on_target[contig] } else { 0.6 };
        let due = "p0 M swapped; x0 . aneuploid; xxy . aneuploid; ";
        assert_eq!(flags_of_a_capture(depth), due, "{on_target:?}");
    }
}

#[test]
fn men_of_a_kit_without_y_are_not_aneuploid_beside_men_of_a_kit_with_y() {
    let mut study = Study::new(&[("1", 20_000), ("X", 20_000), ("Y", 10_000)]);
    let mut sexes = String::from("x0 F\n");
    for (kit, depth_on_y) in [("with", 30.0), ("without", 0.0)] {
        for number in 0..8 {
            let name = format!("{kit}{number}");
            let person = study.founder(&[0, 0, 1, 2 - number % 2]);
            study.sequence(&name, &person, |contig, _| [30.0, 30.0, depth_on_y][contig]);
            writeln!(sexes, "{name} {}", ["M", "F"][number % 2]).unwrap();
        }
    }
    let person = study.founder(&[0, 0, 1]);
    study.sequence("x0", &person, |_, _| 30.0);
    study.sandbox.write("sexes", sexes);
    study.count("");
    let answer = study.ask("--sample-stats --sexes sexes", "1,8,9");
    let flagged = Vec::from_iter(answer.lines().filter(|line| !line.ends_with(" .")));
    assert_eq!(flagged, ["x0 . aneuploid"], "{answer}");
    assert!(answer.contains("with0 M .") && answer.contains("without1 F ."), "{answer}");
    assert!(study.sandbox.shell("cat said").contains("whose kit lacks Y"));
}

#[test]
fn a_single_man_whose_kit_lacks_y_is_not_aneuploid() {
    let mut study = Study::new(&[("1", 20_000), ("X", 20_000), ("Y", 10_000)]);
    for number in 0..8 {
        let person = study.founder(&[0, 0, 1, 2 - number % 2]);
        study.sequence(&format!("with{number}"), &person, |_, _| 30.0);
    }
    let person = study.founder(&[0, 0, 1, 2]);
    study.sequence("without", &person, |contig, _| [30.0, 30.0, 0.0][contig]);
    study.sandbox.write("sexes", "without M\n");
    study.count("");
    for options in ["", "--sexes sexes"] {
        let answer = study.ask(&format!("--sample-stats {options}"), "1,8,9,10");
        assert!(answer.contains("without . . it has one X and no reads on Y"), "{answer}");
        assert!(answer.contains("with0 M . ."), "{answer}");
    }
}

#[test]
fn a_choice_of_samples_changes_no_line_of_their_statistics() {
    let mut study = Study::new(&[("1", 12_000)]);
    for number in 0..8 {
        let person = study.founder(&[0, 0]);
        study.sequence(&format!("p{number}"), &person, |_, _| 12.0);
        if number == 3 {
            study.sequence("twin", &person, |_, _| 12.0);
        }
    }
    let person = study.founder(&[0, 0]);
    study.sequence("deep", &person, |_, _| 200.0);
    study.count("");
    let all = study.ask("--sample-stats", "1-");
    let line_of =
        |name: &str| all.split_inclusive('\n').find(|line| line.starts_with(name)).unwrap();
    assert!(line_of("twin").contains("duplicated") && !all.contains("thin"), "{all}");
    assert_eq!(
        study.ask("--sample-stats --samples twin,p1", "1-"),
        [line_of("twin"), line_of("p1")].concat()
    );
    assert_eq!(
        study.ask("--sample-stats --exclude-samples deep", "1-"),
        all.replace(line_of("deep"), "")
    );
}

#[test]
fn a_son_has_new_mutations_on_x_and_y_without_a_call_of_the_other_parent() {
    let mut study = Study::new(&[("X", 1000), ("Y", 1000)]);
    let plain = Vec::from_iter(study.contigs.iter().map(|(_, bases)| bases.clone()).enumerate());
    let mut son = plain.clone();
    son.iter_mut().for_each(|(_, bases)| bases[499] = other_than(bases[499]));
    let daughter = vec![plain[0].clone(), son[0].clone()];
    study.sequence("son", &son, |_, _| 60.0);
    study.sequence("daughter", &daughter, |_, _| 60.0);
    study.sequence("mum", &vec![plain[0].clone(); 2], |_, _| 60.0);
    study.sequence("dad", &plain, |contig, _| [0.0, 60.0][contig]);
    study.sandbox.write(
        "family.ped",
        "f dad 0 0 1 0\nf mum 0 0 2 0\nf son dad mum 1 2\nf daughter dad mum 2 2\n",
    );
    study.sandbox.write("ploidy", "X 1 1000 M 1\nY 1 1000 M 1\nY 1 1000 F 0\n");
    study.count("--genotypes --ploidy-file ploidy --sexes family.ped");
    assert_eq!(
        study.ask("--carriers --de-novo --pedigree family.ped", "1,2,5"),
        "X 500 son\nY 500 son\n"
    );
}

#[test]
fn plink2_counts_a_mans_copies_on_x_as_sluice_does() {
    let mut study = Study::new(&[("1", 1000), ("chrX", 5000), ("chrY", 1000)]);
    let mut sexes = String::new();
    for number in 0..6 {
        let person = study.founder(&[0, 0, 1, 1, 2]);
        study.sequence(&format!("p{number}"), &person, |_, _| 30.0);
        writeln!(sexes, "p{number} {}", ["M", "F"][number % 2]).unwrap();
    }
    study.sandbox.write("sexes", sexes);
    let haploid = "chrX 1 500 M 1\nchrX 1500 3500 M 1\nchrX 4500 5000 M 1\nchrY 1 1000 M 1\nchrY 1 1000 F 0\n";
    study.sandbox.write("ploidy", haploid);
    study.count("--genotypes --ploidy-file ploidy --sexes sexes");
    study.sandbox.shell(
        r#"for filter in "" "--min-gq 20"; do
            rm -rf files
            sluice fetch ./study $filter --format pgen -o files
            plink2 --pfile files/variants --freq counts cols=+pos --threads 1 --memory 700 > /dev/null
            sluice fetch ./study $filter --frequencies | bcftools query -f '%CHROM:%POS:%REF:%ALT %AC %AN\n' | sort > due
            awk 'NR > 1 { print $3, $(NF - 1), $NF }' plink2.acount | sort | diff - due
        done"#,
    );
}

#[test]
fn an_autosome_that_is_called_23_keeps_its_name_in_a_pgen() {
    let mut study = Study::new(&[("23", 1000), ("X", 2000)]);
    let bull = study.founder(&[0, 0, 1]);
    study.sequence("bull", &bull, |_, _| 30.0);
    study.sandbox.write("sexes", "bull M\n");
    study.sandbox.write("ploidy", "X 1 1000 M 1\n");
    study.count("--genotypes --ploidy-file ploidy --sexes sexes");
    study.sandbox.shell("sluice fetch ./study --format pgen -o files");
    let names = study.sandbox.shell("grep -v '^#' files/variants.pvar | cut -f 1 | uniq");
    assert_eq!(names, "23\nX\nPAR2\n");
}

#[test]
fn thin_reads_of_a_long_genome_are_made_up_for_with_more_markers() {
    let mut study = Study::new(&[("1", 4_000_000)]);
    let [father, mother] = [(); 2].map(|()| study.founder(&[0, 0]));
    let son = study.child([&father, &mother]);
    for (name, person) in [("dad", father), ("mum", mother), ("son", son)] {
        study.sequence(name, &person, |_, _| 5.0);
    }
    study.sandbox.write("trio.ped", "f son dad mum 1 2\n");
    study.count("--genotypes");
    assert_eq!(
        study.ask("--kinship --pedigree trio.ped", "1,2,4,8"),
        "dad son parent-child agrees\nmum son parent-child agrees\n"
    );
}
