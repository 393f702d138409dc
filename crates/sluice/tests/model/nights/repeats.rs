//! Nights on which a file joins that has reads which the cohort has already, in another form.

use super::*;

#[test]
fn the_same_reads_are_refused_on_any_night() {
    let tally = explore(24, 6, check_repeats);
    if tally.of("cases") >= 24 {
        for what in ["nights with repeated reads", "of which some were kept", "and in regions"] {
            assert!(tally.of(what) > tally.of("cases") / 6, "too few {what}");
        }
    }
}

fn check_repeats(sandbox: &Sandbox, seed: u64, tally: &Tally) {
    let mut study = Study::begin(sandbox, seed, tally);
    for _ in 0..NIGHTS / 4 {
        study.count();
        let copies = study.add_other_forms();
        let regions = study.options.regions.clone();
        if study.rng.random_bool(0.5) {
            study.options.regions = Some(options::regions(&study.genome, &mut study.rng));
            study.tell(&format!("the regions are {:?}", study.options.regions));
        }
        study.count();
        study.options.regions = regions;
        copies.iter().for_each(|name| drop(study.leave(name)));
        study.change();
    }
}

impl Study<'_> {
    /// Adds a copy of a file in another format and order, or the lanes that it might be merged from.
    fn add_other_forms(&mut self) -> Vec<String> {
        // The copy of a file without read groups is another sample's, by its name.
        let some = self.members.values().choose_multiple(&mut self.rng, 3);
        let grouped =
            |member: &&Member| member.reads.reads.len().min(50) * member.reads.groups.len();
        let original = some.into_iter().max_by_key(grouped).unwrap().draft.clone();
        let lanes = pick(&mut self.rng, &[1, 1, 2, 3]);
        let drafts = original.dealt_out(lanes, &mut self.rng);
        let add = |draft: Draft| {
            let name = format!("{}.{}", self.new_stem(), draft.extension);
            let reads = draft.write(self.sandbox, "case/reads", &name);
            let place = pick(&mut self.rng, self.places);
            self.join(name.clone(), Member { draft, reads, place });
            name
        };
        drafts.into_iter().map(add).collect()
    }
}
