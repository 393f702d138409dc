//! Nights on which reads show indels at several positions of their repeats.

use super::*;

#[test]
fn every_night_calls_a_listed_indel_from_all_of_its_spellings() {
    let tally = explore(24, 6, check_spellings);
    if tally.of("cases") >= 24 {
        for what in
            ["calls with strays", "of long indels", "nights on a base", "asked calls with strays"]
        {
            assert!(tally.of(what) > 1, "too few {what}");
        }
    }
}

fn check_spellings(sandbox: &Sandbox, seed: u64, tally: &Tally) {
    let mut study =
        Study::begin_on(Genome::with_repeats, &[&[Place::Uploaded]], sandbox, seed, tally);
    // The others are left to the look-ups.
    study.options.sites =
        study.genome.repeats.iter().step_by(1 + seed as usize % 3).cloned().collect();
    study.options.only_sites = seed % 8 < 3 && !study.options.sites.is_empty();
    study.genotypes = "--genotypes";
    let mut nights = Vec::new();
    for _ in 0..3 {
        match seed % 2 {
            0 => study.count(),
            _ => nights.push(study.count_on_the_store(&nights)),
        }
        study.add_a_file();
    }
    sandbox.ok(&format!("data rm {}", study.dataset));
}
