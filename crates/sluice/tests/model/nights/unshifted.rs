//! Nights that genotype indels which some reads show further right. Few random sites are such.

use super::*;
use crate::unshifted;

#[test]
fn unshifted_reads_are_refused_alike_on_any_night() {
    let tally = explore(16, 4, check_unshifted);
    if tally.of("cases") >= 16 {
        for what in ["nights with unshifted reads", "and with harmless ones"] {
            assert!(tally.of(what) > 1, "too few {what}");
        }
    }
}

fn check_unshifted(sandbox: &Sandbox, seed: u64, tally: &Tally) {
    let (mut study, mut nights) =
        (Study::begin_in(&[&[Place::Uploaded]], sandbox, seed, tally), Vec::new());
    let sites = unshifted::sites(&study.genome.contigs, &study.files(), &study.options);
    study.options.sites =
        sites.into_iter().choose_multiple(&mut study.rng, 1).into_iter().collect();
    (study.genotypes, study.options.only_sites) = ("--genotypes", seed.is_multiple_of(3));
    for _ in 0..2 {
        match seed % 2 {
            0 => study.count(),
            _ => nights.push(study.count_on_the_store(&nights)),
        }
        study.add_a_file();
    }
    sandbox.ok(&format!("data rm {}", study.dataset));
}
