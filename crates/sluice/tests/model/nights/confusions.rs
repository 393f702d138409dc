//! Nights between which files could be taken for each other, or one file for two: links, data sets
//! that overlap, files of one name, and indexes that are not their files'.

use super::*;

#[test]
fn no_link_namesake_or_stale_index_changes_the_models_table() {
    let tally = explore(24, 6, check_confusions);
    if tally.of("cases") >= 24 {
        for what in ["links", "overlaps", "namesakes", "stale indexes"] {
            assert!(tally.of(what) > tally.of("cases") / 4, "too few {what}");
        }
    }
}

fn check_confusions(sandbox: &Sandbox, seed: u64, tally: &Tally) {
    let mut study = Study::begin(sandbox, seed, tally);
    for night in 0..NIGHTS / 2 {
        // A second data set, and the folder of its files.
        let second = format!("second-{seed}-{night}");
        match study.rng.random_range(0..5) {
            0 => study.link(&second),
            1 => study.overlap(&second),
            2 => study.count_namesakes(&second),
            _ => study.spoil_an_index(),
        }
        study.count();
        study.change();
    }
}

impl Study<'_> {
    /// Gives a file a second name. A job over both must be refused.
    fn link(&mut self, second: &str) {
        let in_place = self.members.iter().filter(|it| it.1.place != Place::Uploaded);
        let Some(name) = in_place.map(|it| it.0.clone()).choose(&mut self.rng) else { return };
        let (command, alias) = pick(
            &mut self.rng,
            &[
                (format!("ln -s ../reads/{name} other-{name}"), format!("other-{name}")),
                (format!("ln ../reads/{name} other-{name}"), format!("other-{name}")),
                ("ln -s ../reads latest".into(), format!("latest/{name}")),
            ],
        );
        self.sandbox.shell(&format!("mkdir case/{second}; cd case/{second}; {command}"));
        self.tell(&format!("`{command}` in {second}"));
        self.tally.add("links", true);
        let folder = self.sandbox.path(&format!("case/{second}"));
        let trust = pick(&mut self.rng, &["", "--trust-copies"]);
        self.sandbox.ok(&format!("data adopt {second} {} {alias} {trust}", folder.display()));
        self.expect_it_twice(&name, second);
    }

    /// Puts a file into a second data set, in the way that the cluster has it already.
    fn overlap(&mut self, second: &str) {
        let (name, member) = self.members.iter().choose(&mut self.rng).unwrap();
        let (name, folder) = (name.clone(), self.sandbox.path("case/reads"));
        let folder = folder.display();
        self.sandbox.ok(&match member.place {
            Place::Uploaded => format!("data put {second} {folder}/{name}"),
            _ if self.rng.random() => format!("data adopt {second} {folder} {name}"),
            _ => format!("data adopt {second} {folder} {name} --trust-copies"),
        });
        self.tell(&format!("{name} is in {second} too"));
        self.tally.add("overlaps", true);
        self.expect_it_twice(&name, second);
    }

    fn expect_it_twice(&mut self, name: &str, second: &str) {
        let options = Options { sample_sheet: Vec::new(), ..self.options.clone() };
        let options = options::command_line(&options, &self.genome, self.sandbox);
        let command = format!("run variants {options} {} data:{second}", self.input());
        let answer = self.sandbox.start(&command).ends();
        let says_so = |error: &str| error.contains(name) && error.contains("twice");
        assert!(
            answer["error"].as_str().is_some_and(says_so),
            "{}: {command}: {answer}",
            self.story
        );
        self.sandbox.ok(&format!("data rm {second}"));
    }

    /// Adds a file, and counts the cohort once with another sample's file of the same name.
    fn count_namesakes(&mut self, second: &str) {
        let stem = self.new_stem();
        let draft = cohort::draft(&self.genome, &[&stem], &mut self.rng);
        let [own, mut other] = ['1', '2'].map(|mark| draft.marked(&stem, mark));
        other.miscall(&mut self.rng);
        let (name, folder) = (format!("{stem}.{}", draft.extension), format!("case/{second}"));
        let (reads, place) =
            (own.write(self.sandbox, "case/reads", &name), pick(&mut self.rng, self.places));
        self.join(name.clone(), Member { draft: own, reads, place });

        fs::create_dir(self.sandbox.path(&folder)).unwrap();
        let files = [self.files(), vec![other.write(self.sandbox, &folder, &name)]].concat();
        self.sandbox.ok(&match self.rng.random() {
            true => format!("data put {second} {folder}/{name}"),
            false => format!("data adopt {second} {} {name}", self.sandbox.path(&folder).display()),
        });
        self.tell(&format!("{second} has another {name}"));
        self.tally.add("namesakes", true);
        let mut options = Options { sample_sheet: Vec::new(), ..self.options.with(self.genotypes) };
        // A refusal would be tried with the files of `case/reads`, where the namesake is not.
        crate::rules::remove_refused(&self.genome.contigs, &files, &mut options);
        let (setting, story) = ((self.sandbox, &self.genome), self.story.clone());
        let mut expected = Expected::new(setting, &files, &options, self.genotypes, story);
        let words = format!("--split-size 5kB {} data:{second}", self.input());
        if crate::refusals::has_namesakes(&self.genome.contigs, &files, &options) {
            let command = format!("{} --allow-duplicates {words}", expected.command);
            let answer = self.sandbox.start(&command).ends();
            let says_so = |error: &str| error.contains(&name) && error.contains("--sample-sheet");
            let is_refused = answer["error"].as_str().is_some_and(says_so);
            assert!(is_refused, "{}: {command}: {answer}", self.story);
            // They are still counted side by side, in the one way that needs no names.
            let (options, story) = (Options { pooled: true, ..options }, self.story.clone());
            expected = Expected::new(setting, &files, &options, self.genotypes, story);
        }
        expected.run(self.format, &words);
        self.sandbox.ok(&format!("data rm {second}"));
    }

    /// Adds a BAM file whose index is of other reads, of the first half or wrong about one read, and is the
    /// newer of the two.
    fn spoil_an_index(&mut self) {
        let stem = self.new_stem();
        let mut indexed = || loop {
            let draft = cohort::draft(&self.genome, &[&stem], &mut self.rng);
            if draft.is_indexed {
                return draft;
            }
        };
        let (draft, unrelated) = (indexed(), indexed());
        let moved = draft.before_and_after_a_move(&mut self.rng);
        let choices = [(draft.half(), draft.clone()), (unrelated, draft), moved];
        let (name, (other, draft)) = (format!("{stem}.bam"), pick(&mut self.rng, &choices));
        let reads = draft.write(self.sandbox, "case/reads", &name);
        other.write(self.sandbox, "case", "other.bam");
        self.sandbox.shell(&format!("cp case/other.bam.bai case/reads/{name}.bai"));
        self.join(name.clone(), Member { draft, reads, place: Place::Shared });
        self.options.regions = Some(options::regions(&self.genome, &mut self.rng));
        self.tell(&format!(
            "{name} has a stale index, and the regions are {:?}",
            self.options.regions
        ));
        self.tally.add("stale indexes", true);
        if self.rng.random() {
            self.count();
            let mend = pick(&mut self.rng, &["samtools index -b @ || rm -f @.bai", "rm @.bai"]);
            self.sandbox.shell(&mend.replace('@', &format!("case/reads/{name}")));
            self.tell(&format!("`{mend}`"));
        }
    }
}
