//! Rates of false and of missed findings in simulated families, whose founders have linked haplotypes and whose
//! calls come from so many reads. With `--nocapture` it prints them, beside those of KING's plain bounds.

use super::dropout::DropoutTable;
use super::expected::{Verdict, verdict};
use super::genotypes::{Genotypes, Place, Stretch};
use super::relatives::{Chance, DEGREES, Relation};
use crate::output::{CallFilter, Caller};
use rand::{Rng, SeedableRng, rngs::StdRng, seq::SliceRandom};
use rayon::iter::{IntoParallelIterator, ParallelIterator};
use sluice_pileups::pileup::{Change, Counts, Site};

const GENOME_BASES: u64 = 2_860_000_000;
const CHROMOSOME_BASES: u64 = GENOME_BASES / 22;
/// The haplotypes of a locus in the population.
const POOL: usize = 64;

/// So many loci, evenly spread over so many chromosomes, each with so many SNVs.
#[derive(Clone, Copy, Debug)]
struct Assay {
    loci: u64,
    chromosomes: u64,
    snvs: u64,
}

/// For each SNV, the haplotypes that have it, by the neutral coalescent.
fn snvs_of_a_locus(snvs: u64, rng: &mut StdRng) -> Vec<u64> {
    let mut lines = Vec::from_iter((0..POOL).map(|haplotype| 1u64 << haplotype));
    let mut branches = Vec::new();
    let mut total = 0.0;
    while lines.len() > 1 {
        let time = -rng.random::<f64>().ln() / (lines.len() * (lines.len() - 1)) as f64;
        for line in lines.iter().filter(|line| line.count_ones() > 3) {
            total += time;
            branches.push((total, *line));
        }
        lines.partial_shuffle(rng, 2);
        let joined = lines.pop().unwrap();
        *lines.last_mut().unwrap() |= joined;
    }
    let draw = |_| {
        let time = total * rng.random::<f64>();
        branches[branches.partition_point(|(end, _)| *end < time)].1
    };
    (0..snvs).map(draw).collect()
}

/// Each member's parents. The first three are a trio, and the first four have siblings.
const FAMILY: [Option<[usize; 2]>; 8] =
    [None, None, Some([0, 1]), Some([0, 1]), None, None, Some([2, 4]), Some([3, 5])];

fn cohort(assay: Assay, samples: usize, depth: f64, rng: &mut StdRng) -> Genotypes {
    let table = DropoutTable::of(&CallFilter::default());
    let caller = Caller::of(&Change::Snv(0));
    let mut all = Stretch::default();
    all.names = vec![String::new(); samples];
    all.genome_bases = GENOME_BASES;
    let step = assay.chromosomes * CHROMOSOME_BASES / assay.loci;
    let recombination = (1.0 - (-2.0 * 1.2e-8 * step as f64).exp()) / 2.0;
    let mut passed_on = vec![[0; 2]; samples];
    let mut last_contig = None;
    for start in (0..assay.loci).map(|locus| locus * step) {
        let contig = start / CHROMOSOME_BASES;
        let switch = if last_contig.replace(contig) == Some(contig) { recombination } else { 0.5 };
        let mut people = Vec::<[usize; 2]>::new();
        for (sample, sides) in passed_on.iter_mut().enumerate() {
            sides.iter_mut().for_each(|side| *side ^= usize::from(rng.random_bool(switch)));
            let first = sample - sample % FAMILY.len();
            people.push(match FAMILY[sample % FAMILY.len()] {
                Some(parents) => [0, 1].map(|nth| people[first + parents[nth]][sides[nth]]),
                None => [(); 2].map(|()| rng.random_range(0..POOL)),
            });
        }
        for (nth, carriers) in (0..).zip(snvs_of_a_locus(assay.snvs, rng)) {
            let call = |haplotypes: &[usize; 2]| {
                let copies: u64 = haplotypes.iter().map(|own| carriers >> own & 1).sum();
                let reads =
                    (0..(4.0 * depth) as u64).filter(|_| rng.random_bool(0.25)).count() as u64;
                let share = [0.003, 0.48, 0.997][copies as usize];
                let with = (0..reads).filter(|_| rng.random_bool(share)).count() as u64;
                let counts = Counts::new(Site { depth: reads, reference: [0; 2] }, [with, 0]);
                (reads >= 8).then(|| (caller.count(&counts, 2).copies, reads))
            };
            let place = Place { contig, position: start % CHROMOSOME_BASES + 300 * nth };
            all.push(place, &Vec::from_iter(people.iter().map(call)), &table);
        }
    }
    Genotypes::of(all)
}

fn truth(earlier: usize, later: usize) -> (Relation, f64) {
    let members = (earlier % FAMILY.len(), later % FAMILY.len());
    match members {
        _ if earlier / FAMILY.len() != later / FAMILY.len() => (Relation::Unrelated, 0.0),
        (0 | 1, 2 | 3) | (2 | 4, 6) | (3 | 5, 7) => (Relation::ParentAndChild, 0.25),
        (2, 3) => (Relation::Siblings, 0.25),
        (0 | 1, 6 | 7) | (3, 6) | (2, 7) => (Relation::SecondDegree, 0.125),
        (6, 7) => (Relation::ThirdDegree, 0.0625),
        _ => (Relation::Unrelated, 0.0),
    }
}

/// So many of so many.
#[derive(Clone, Copy, Default)]
struct Rate(u32, u32);

impl Rate {
    fn count(&mut self, is_one: bool) {
        self.0 += u32::from(is_one);
        self.1 += 1;
    }

    fn share(self) -> f64 {
        f64::from(self.0) / f64::from(self.1.max(1))
    }
}

impl std::fmt::Debug for Rate {
    fn fmt(&self, out: &mut std::fmt::Formatter<'_>) -> std::fmt::Result {
        write!(out, "{}/{}", self.0, self.1)
    }
}

#[derive(Debug, Default)]
struct Rates {
    strangers_listed: Rate,
    strangers_over_kings_bound: Rate,
    first_degree_listed: Rate,
    second_degree_listed: Rate,
    cousins_listed: Rate,
    misnamed: Rate,
    truth_denied: Rate,
    parents_confirmed: Rate,
    sister_confirmed_as_mother: Rate,
    sister_denied: Rate,
    stranger_confirmed_as_father: Rate,
    stranger_denied: Rate,
}

fn rates(assay: Assay, samples: usize, depth: f64, seeds: u64) -> Rates {
    let of_seed = |seed| cohort(assay, samples, depth, &mut StdRng::seed_from_u64(seed));
    let mut rates = Rates::default();
    for genotypes in (0..seeds).into_par_iter().map(of_seed).collect::<Vec<_>>() {
        let chance = &Chance::among(&genotypes);
        for (earlier, later) in (0..samples).flat_map(|one| (0..one).map(move |other| (other, one)))
        {
            let shared = &genotypes.compare(earlier, later);
            let (relation, due) = truth(earlier, later);
            let is_listed = chance.shows_relatives(shared);
            let as_parent = verdict(Relation::ParentAndChild, 0.25, shared, chance);
            match relation {
                Relation::Unrelated => {
                    rates.strangers_listed.count(is_listed);
                    rates.strangers_over_kings_bound.count(shared.kinship() >= Some(DEGREES[3]));
                    rates.stranger_confirmed_as_father.count(as_parent == Verdict::Agrees);
                    rates.stranger_denied.count(as_parent == Verdict::Contradicted);
                }
                Relation::ParentAndChild => {
                    rates.parents_confirmed.count(as_parent == Verdict::Agrees)
                }
                Relation::Siblings => {
                    rates.sister_confirmed_as_mother.count(as_parent == Verdict::Agrees);
                    rates.sister_denied.count(as_parent == Verdict::Contradicted);
                }
                Relation::SecondDegree => rates.second_degree_listed.count(is_listed),
                _ => rates.cousins_listed.count(is_listed),
            }
            if due > DEGREES[1] {
                rates.first_degree_listed.count(is_listed);
            }
            if due > DEGREES[2] {
                let found = chance.relation(shared);
                let is_vague = found == Relation::Undecided || found == Relation::of(due);
                rates.misnamed.count(found != relation && !is_vague);
                rates
                    .truth_denied
                    .count(verdict(relation, due, shared, chance) == Verdict::Contradicted);
            }
        }
    }
    println!("{assay:?}, {samples} samples at {depth}x: {rates:?}");
    rates
}

fn assert_few_are_false(rates: &Rates) {
    assert!(rates.strangers_listed.share() <= 0.01, "{rates:?}");
    assert!(rates.misnamed.share() <= 0.03, "{rates:?}");
    assert!(rates.truth_denied.share() <= 0.005, "{rates:?}");
    assert!(rates.sister_confirmed_as_mother.share() <= 0.03, "{rates:?}");
    assert_eq!(rates.stranger_confirmed_as_father.0, 0, "{rates:?}");
}

#[test]
fn a_genome_shows_its_families_at_any_depth() {
    let genome = Assay { loci: 2600, chromosomes: 22, snvs: 6 };
    let cases = [(3, 30.0), (24, 5.0), (24, 7.0), (24, 10.0), (24, 30.0), (8, 100.0)];
    for (depth, rates) in cases.map(|(samples, depth)| (depth, rates(genome, samples, depth, 10))) {
        assert_few_are_false(&rates);
        if depth >= 7.0 {
            assert!(rates.first_degree_listed.share() >= 0.99, "{rates:?}");
            assert!(rates.stranger_denied.share() >= 0.99, "{rates:?}");
        }
        if depth >= 10.0 {
            assert!(rates.parents_confirmed.share() >= 0.99, "{rates:?}");
        }
    }
}

#[test]
fn a_panel_or_one_chromosome_shows_nothing_false() {
    let panel = |loci| Assay { loci, chromosomes: 22, snvs: 20 };
    let chromosome = Assay { loci: 300, chromosomes: 1, snvs: 6 };
    let one_gene = Assay { snvs: 300, ..panel(1) };
    let few_genes = Assay { snvs: 100, ..panel(4) };
    let mut all = Vec::new();
    for assay in
        [one_gene, few_genes, Assay { snvs: 60, ..panel(12) }, panel(60), panel(300), chromosome]
    {
        for (samples, depth, seeds) in [(4, 40.0, 100), (8, 8.0, 100), (40, 40.0, 20)] {
            all.push(rates(assay, samples, depth, seeds));
        }
    }
    all.iter().for_each(assert_few_are_false);
}
