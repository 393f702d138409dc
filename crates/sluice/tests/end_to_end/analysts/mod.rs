//! An analyst's questions about genes and families, against bcftools and plink2 on the whole VCF.

mod coverage;
mod evidence;
mod families;
mod filters;
mod lists;
mod spellings;
mod thresholds;

use crate::sandbox::{Sandbox, VARIANTS, until};
use rand::{Rng, SeedableRng, rngs::StdRng};
use std::fmt::Write;

const CONTIGS: [(&str, usize); 2] = [("1", 60_000), ("X", 6_000)];
const READ_BASES: usize = 100;
/// There is a site at each multiple of this, counted from 0.
const SITE_STEP: usize = 12;
/// Each sample with its sex, its depth, and the people whom it takes after. One of those is the same person.
const SAMPLES: [(&str, char, usize, &[&str]); 16] = [
    ("dad", 'M', 24, &[]),
    ("mum", 'F', 24, &[]),
    ("ann", 'F', 24, &["dad", "mum"]),
    ("bob", 'M', 24, &["dad", "mum"]),
    ("cy", 'M', 24, &[]),
    ("dee", 'F', 24, &["cy", "ann"]),
    ("ed", 'M', 24, &[]),
    ("flo", 'F', 12, &[]),
    ("gus", 'M', 24, &["ed", "flo"]),
    ("gus2", 'M', 16, &["gus"]),
    ("n1", 'F', 24, &[]),
    ("n2", 'F', 24, &[]),
    ("n3", 'M', 8, &[]),
    ("thin1", 'F', 2, &[]),
    ("thin2", 'F', 3, &[]),
    ("thin3", 'M', 1, &[]),
];
/// The positions, from 1, at which `ann` has a mutation that no parent has.
const NEW_MUTATIONS: [usize; 3] = [1_207, 30_007, 45_619];

/// What stands in place of each base of a contig. It is a dash where the base is deleted.
type Haplotype = Vec<u8>;

/// A cluster with two outputs of those samples. Job 1 is an ordinary one, which is also in `whole/`, and job 3 is a
/// version of a store that was filled on two nights. Job 2 is the first of those, and lacks `ed`, `gus` and `gus2`.
fn counted() -> Sandbox {
    let sandbox = Sandbox::with_cluster("--threads 2 --schedulers 1 --workers 2");
    write_cohort(&sandbox, &mut StdRng::seed_from_u64(1));
    let night = format!("run {VARIANTS} --genotypes --ploidy-file ploidy --sexes sexes");
    sandbox.ok(&format!("{night} -o whole first/*.sam later/*.sam"));
    sandbox.ok("data put reads first/*.sam");
    sandbox.ok(&format!("{night} --deliver changes data:reads"));
    sandbox.ok("data add reads later/*.sam");
    sandbox.ok(&format!("{night} --deliver changes data:reads"));
    assert_eq!([1, 3].map(|job| sandbox.status(job).is_version), [false, true]);
    let log = || sandbox.shell("cat cluster/scheduler-1*.log");
    until("the store has an index of calls", || log().contains("has added to its index"));
    sandbox
}

fn write_cohort(sandbox: &Sandbox, rng: &mut StdRng) {
    let genome = CONTIGS.map(|(_, length)| Vec::from_iter((0..length).map(|_| any_base(rng))));
    let records = CONTIGS
        .iter()
        .zip(&genome)
        .map(|((name, _), bases)| format!(">{name}\n{}\n", bases.escape_ascii()));
    sandbox.write("cohort/reference.fa", String::from_iter(records));
    sandbox.write("ploidy", "X\t1\t6000\tM\t1\n");
    sandbox.write(
        "sexes",
        String::from_iter(SAMPLES.map(|(name, sex, ..)| format!("{name}\t{sex}\n"))),
    );

    let frequencies = Vec::from_iter((0..CONTIGS[0].1).map(|_| rng.random::<f64>().powi(2) * 0.9));
    let mut people = Vec::<[[Haplotype; 2]; 2]>::new();
    for (name, sex, depth, elders) in SAMPLES {
        let elder = |name: &str| &people[SAMPLES.iter().position(|one| one.0 == name).unwrap()];
        let mut own = [0, 1].map(|contig| match elders {
            [same] => elder(same)[contig].clone(),
            [father, mother] => [father, mother].map(|one| passed_on(&elder(one)[contig], rng)),
            _ => [(); 2].map(|()| of_a_founder(&genome[contig], &frequencies, rng)),
        });
        if sex == 'M' {
            own[1][0] = own[1][1].clone();
        }
        for position in NEW_MUTATIONS.iter().filter(|_| name == "ann") {
            own[0][0][position - 1] = other_than(genome[0][position - 1]);
        }
        let folder = if matches!(name, "ed" | "gus" | "gus2") { "later" } else { "first" };
        sandbox.write(&format!("{folder}/{name}.sam"), reads_of(name, &own, depth, rng));
        people.push(own);
    }
}

fn any_base(rng: &mut StdRng) -> u8 {
    b"ACGT"[rng.random_range(0..4)]
}

fn other_than(base: u8) -> u8 {
    b"CGTA"[b"ACGT".iter().position(|own| *own == base).unwrap()]
}

fn of_a_founder(reference: &[u8], frequencies: &[f64], rng: &mut StdRng) -> Haplotype {
    let mut bases = reference.to_vec();
    for site in (SITE_STEP..bases.len()).step_by(SITE_STEP) {
        // A deletion that has only one spelling is called alike however it is asked for.
        let is_alone =
            reference[site - 1] != reference[site] && reference[site + 1] != reference[site];
        let is_deletion = is_alone && site % (10 * SITE_STEP) == 0;
        if rng.random_bool(frequencies[site]) {
            bases[site] = if is_deletion { b'-' } else { other_than(reference[site]) };
        }
    }
    bases
}

/// No two sites are linked.
fn passed_on(both: &[Haplotype; 2], rng: &mut StdRng) -> Haplotype {
    (0..both[0].len()).map(|place| both[rng.random_range(0..2)][place]).collect()
}

fn reads_of(sample: &str, person: &[[Haplotype; 2]; 2], depth: usize, rng: &mut StdRng) -> String {
    let mut text =
        String::from_iter(CONTIGS.map(|(name, length)| format!("@SQ\tSN:{name}\tLN:{length}\n")));
    for ((contig, length), both) in CONTIGS.iter().zip(person) {
        for number in 0..length * depth / READ_BASES {
            let start = rng.random_range(0..=length - READ_BASES);
            let span = &both[rng.random_range(0..2)][start..start + READ_BASES];
            if span[0] == b'-' || span[READ_BASES - 1] == b'-' {
                continue;
            }
            let runs = Vec::from_iter(
                span.split(|base| *base == b'-').map(|run| format!("{}M", run.len())),
            );
            let read =
                |base: &u8| if rng.random_bool(0.005) { any_base(rng) } else { *base } as char;
            let bases = String::from_iter(span.iter().filter(|base| **base != b'-').map(read));
            let flags = 16 * rng.random_range(0..2);
            let place = format!("{contig}\t{}\t60\t{}", start + 1, runs.join("1D"));
            writeln!(text, "{sample}-{contig}-{number}\t{flags}\t{place}\t*\t0\t0\t{bases}\t*")
                .unwrap();
        }
    }
    text
}
