//! The index of calls gives the answers of a job over the same files, whatever nights its layers were made on.

use crate::awkward::Awkward;
use crate::bench::{assert_same_lines, bench};
use crate::store::{Cohort, Parts, all_of, awkward_file, count_plainly, whole};
use rand::{Rng, SeedableRng, rngs::StdRng};
use sluice_mapreduce::{JobFactory, LocalHolders, PartBytes};
use sluice_variants::Variants;

/// What `sluice fetch` prints with these options.
fn answer(parts: &[PartBytes<'_>], options: &str) -> String {
    let scratch = tempfile::tempdir().unwrap();
    let format = Variants::output_format("vcf");
    let holders = &mut LocalHolders { parts, scratch: scratch.path(), format };
    let fetch = Variants::look_up_options(clap::Command::new("").no_binary_name(true));
    let look_up = Variants::look_up(&fetch.get_matches_from(options.split_whitespace()));
    let (answer, mut text) = (look_up.unwrap().unwrap().answer(holders, true).unwrap(), Vec::new());
    for path in &answer.parts {
        answer.format.print(whole(&std::fs::read(path).unwrap()), &mut text).unwrap();
    }
    String::from_utf8(text).unwrap()
}

fn with_layers<'a>(mut parts: Parts, layers: impl IntoIterator<Item = &'a Parts>) -> Parts {
    for layer in layers {
        parts.iter_mut().zip(layer).for_each(|(part, blob)| part.extend(blob));
    }
    parts
}

#[test]
fn any_layers_give_the_carriers_and_the_frequencies_of_any_job_and_version() {
    let bench = bench!();
    bench.write("sexes", "s1 M\ns2 M\ns3 M\ns4 0\ns5 F\ns6 F\ns7 M\ns8 F\ns9 M\ns10 F\ns11 F\n");
    bench.write("ploidy", "long 2000 9000 M 1\nlong 7000 12000 F 0\n");
    let all_options = [
        "--genotypes",
        "--min-alt-reads 2 --genotypes --ploidy-file @ploidy --sexes @sexes --allow-unknown-sexes",
        "--min-alt-reads 4 --min-alt-fraction 0.2 --min-cohort-alt-reads 2 --genotypes --ploidy 1",
        "--min-alt-reads 1",
        "--min-alt-reads 2 --genotypes --sites @sites.vcf.gz --allow-unshifted-reads --skip-unusable-sites",
    ];
    let mut carriers = 0;
    for seed in 0..3 {
        let (mut awkward, rng) = (Awkward::new(&bench, seed), &mut StdRng::seed_from_u64(seed));
        bench.write("sites.sam", awkward.sam(100));
        bench.run("--min-alt-reads 1", &["sites.sam"]).unwrap();
        bench.shell("cp out/variants.vcf.gz sites.vcf.gz");
        let jobs = all_options.map(|options| bench.job(options).unwrap());
        let (mut cohort, mut layers, mut nights) = (Cohort::new(&bench, &*jobs[0]), vec![], vec![]);
        for edits in [4, 2, 1, 2] {
            let before = cohort.present();
            for _ in 0..edits {
                let name = format!("file{}.sam", rng.random_range(0..6));
                let goes = cohort.files.len() > 3 && rng.random_bool(0.5);
                if !(goes && cohort.files.remove(&name).is_some()) {
                    cohort.put(&*jobs[0], &name, awkward_file(&mut awkward, rng));
                }
            }
            // Each layer is made for some job's floor, and may lack some of the night's members.
            let (members, job) = (cohort.present(), &*jobs[rng.random_range(0..jobs.len())]);
            let covers =
                members.difference(&before).iter().filter(|_| rng.random_bool(0.8)).collect();
            layers.push(cohort.store.index(job, &members, &covers).unwrap());
            nights.push((members, cohort.files.clone()));
        }
        layers.push(cohort.store.index(&*jobs[3], &cohort.present(), &cohort.present()).unwrap());

        for (job, options) in jobs.iter().zip(all_options) {
            for night in [rng.random_range(0..3), 3] {
                println!("night {night} of seed {seed}, with {options:?}");
                let (members, files) = &nights[night];
                let version =
                    cohort.store.version(&**job, members.clone(), None, None).unwrap().unwrap();
                let some = layers.iter().filter(|_| rng.random_bool(0.8));
                let parts = with_layers(cohort.store.parts(&version), some);
                let plain = count_plainly(&bench, options, files);
                let questions = match options.contains("--genotypes") {
                    true => {
                        &["--carriers", "--carriers --max-af 0.3", "--no-samples --frequencies"][..]
                    }
                    false => &["--carriers"],
                };
                for question in questions {
                    let [found, expected] =
                        [&parts, &plain].map(|of| answer(&all_of(of), question));
                    assert_same_lines(found.lines(), expected.lines());
                    carriers += if *question == "--carriers" { found.lines().count() } else { 0 };
                }
            }
        }
    }
    assert!(carriers > 1000, "{carriers}");
}

/// The pileups are overwritten, but for what ends their blobs.
#[test]
fn an_indexed_question_reads_no_pileup() {
    let bench = bench!();
    let mut awkward = Awkward::new(&bench, 1);
    bench.write("sexes", "z1 M\n");
    let job = &*bench.job("--genotypes --ploidy X --sexes @sexes --allow-unknown-sexes").unwrap();
    let mut cohort = Cohort::new(&bench, job);
    for file in 0..4 {
        let sam = awkward.sam(20_000).replace("SM:Zoë", &format!("SM:z{file}"));
        cohort.put(job, &format!("{file}.sam"), sam.replace("SM:ann b", &format!("SM:a{file}")));
    }
    let version = cohort.night(job, [None; 2]);
    cohort.store.merge(job, &version.members).unwrap();
    let layer = cohort.store.index(job, &version.members, &version.members).unwrap();
    let (whole_parts, mut hollow) = (cohort.store.parts(&version), cohort.store.parts(&version));
    for (part, summary) in hollow.iter_mut().zip(&version.summaries).skip(1) {
        let pileups = summary.len()..part.len().saturating_sub(1000).max(summary.len());
        part[pileups].fill(0xff);
    }
    assert!(hollow != whole_parts);
    let hollow = with_layers(hollow, [&layer]);
    for question in ["--carriers", "--carriers --max-af 0.3", "--no-samples --frequencies"] {
        assert!(answer(&all_of(&hollow), question) == answer(&all_of(&whole_parts), question));
    }
}
