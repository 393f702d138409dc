//! The index of calls gives the answers of a job over the same files, whatever nights its layers were made on.

use crate::awkward::Awkward;
use crate::bench::{assert_same_lines, bench};
use crate::store::{Cohort, Parts, all_of, awkward_file, count_plainly, whole};
use rand::{Rng, SeedableRng, rngs::StdRng};
use sluice_mapreduce::cohort::Members;
use sluice_mapreduce::{JobFactory, LocalHolders, PartBytes, ReadAt};
use sluice_variants::Variants;
use std::sync::atomic::{AtomicUsize, Ordering::Relaxed};

/// What `sluice fetch` prints with these options, or the files of a `.pgen`.
fn answer(parts: &[PartBytes<'_>], options: &str) -> String {
    let scratch = tempfile::tempdir().unwrap();
    let format = Variants::output_format("vcf");
    let holders = &mut LocalHolders { parts, scratch: scratch.path(), format };
    let fetch = Variants::look_up_options(clap::Command::new("").no_binary_name(true));
    let look_up = Variants::look_up(&fetch.get_matches_from(options.split_whitespace()));
    let is_pgen = options.contains("pgen");
    let (answer, mut text) =
        (look_up.unwrap().unwrap().answer(holders, !is_pgen).unwrap(), Vec::new());
    for path in &answer.parts {
        answer.format.print(whole(&std::fs::read(path).unwrap()), &mut text).unwrap();
    }
    match is_pgen {
        true => text.escape_ascii().to_string().replace("\\n", "\n"),
        false => String::from_utf8(text).unwrap(),
    }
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
                    true => &[
                        "--carriers",
                        "--carriers --max-af 0.3",
                        "--no-samples --frequencies",
                        "--format pgen",
                        "--format pgen --min-ac 1 --frequencies",
                    ][..],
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
    // These parts name no reference, without which a filter on indels is refused.
    let rare = "--carriers --max-af 0.3 --allow-partial";
    for question in ["--carriers", rare, "--no-samples --frequencies"] {
        assert!(answer(&all_of(&hollow), question) == answer(&all_of(&whole_parts), question));
    }
}

/// A part whose reader is told where its blobs end. It counts what is read of each.
struct Watched {
    bytes: Vec<u8>,
    ends: Vec<u64>,
    read: Vec<AtomicUsize>,
    opened: AtomicUsize,
}

impl Watched {
    fn of(blobs: &[&[u8]]) -> Watched {
        let ends = (1..=blobs.len())
            .map(|count| blobs[..count].iter().map(|blob| blob.len() as u64).sum());
        let read = blobs.iter().map(|_| AtomicUsize::new(0)).collect();
        Watched { bytes: blobs.concat(), ends: ends.collect(), read, opened: AtomicUsize::new(0) }
    }

    fn part(&self) -> PartBytes<'_> {
        PartBytes { file: self, bytes: self.bytes.len() as u64 }
    }
}

impl ReadAt for Watched {
    fn read_at(&self, offset: u64, buffer: &mut [u8]) -> sluice_mapreduce::Result<usize> {
        let blob = self.ends.partition_point(|end| *end <= offset);
        self.bytes
            .read_at(offset, buffer)
            .inspect(|bytes| _ = self.read[blob].fetch_add(*bytes, Relaxed))
    }

    fn blob_ends(&self) -> &[u64] {
        self.opened.fetch_add(1, Relaxed);
        &self.ends
    }
}

/// One sample's reads, which cover the first window of `long` about ten times, but for a gap of its own. Its second
/// window has one read. A few positions differ from the reference in many samples, and one in this alone.
fn covering(reference: &[u8], sample: usize, rng: &mut StdRng) -> String {
    let mut sam = format!("@SQ\tSN:long\tLN:{}\n@RG\tID:g\tSM:s{sample:03}\n", reference.len());
    let gap = rng.random_range(0..2500);
    let starts = Vec::from_iter((0..300).map(|_| rng.random_range(0..2900)).chain([4000]));
    for (number, start) in
        starts.into_iter().enumerate().filter(|(_, start)| !(gap..gap + 300).contains(start))
    {
        let mut bases = reference[start..start + 100].to_vec();
        let common = [500, 1500, 2500, 4050]
            .into_iter()
            .filter(|place| (place / 1000 + sample).is_multiple_of(3));
        let own = (number % 2 == 0).then_some(17 * sample + 100);
        for place in common.chain(own).filter(|place| (start..start + 100).contains(place)) {
            bases[place - start] = if bases[place - start] == b'A' { b'C' } else { b'A' };
        }
        let bases = bases.escape_ascii();
        sam += &format!(
            "s{sample}r{number}\t0\tlong\t{}\t60\t100M\t*\t0\t0\t{bases}\t*\tRG:Z:g\n",
            start + 1
        );
    }
    sam
}

/// What a question costs is counted, at two sizes, so that no clock has a say.
#[test]
fn an_indexed_question_takes_one_round_and_opens_hardly_any_batch() {
    let (bench, rng) = (bench!(), &mut StdRng::seed_from_u64(1));
    let reference = Vec::from_iter((0..6000).map(|_| b"ACGT"[rng.random_range(0..4)]));
    bench.write("ref.fa", format!(">long\n{}\n", reference.escape_ascii()));
    bench.shell("samtools faidx ref.fa");
    bench.write("sexes", "s001 M\ns002 0\ns017 M\ns018 0\n");
    bench.write("ploidy", "long 1000 2000 M 1\nlong 2400 2600 F 0\n");
    let options = "--min-alt-reads 1 --genotypes --ploidy-file @ploidy --sexes @sexes --allow-unknown-sexes --allow-unused-lines";
    let job = &*bench.job(options).unwrap();
    let (mut cohort, mut layers, mut batches) = (Cohort::new(&bench, job), Vec::new(), Vec::new());
    for samples in [24, 96] {
        for sample in cohort.files.len()..samples {
            let before = cohort.store.batch_bytes();
            cohort.put(job, &format!("{sample}.sam"), covering(&reference, sample, rng));
            batches.push((before, cohort.store.batch_bytes()));
            if sample % 8 == 7 {
                let covers = Members::from(sample as u32 - 7..sample as u32 + 1);
                layers.push(cohort.store.index(job, &cohort.present(), &covers).unwrap());
            }
        }
        let version = cohort.night(job, [None; 2]);
        let watch = |(range, part): (usize, &Vec<u8>)| {
            let (summary, all) = part.split_at(version.summaries[range].len());
            let batches = batches.iter().map(|(start, end)| &all[start[range]..end[range]]);
            let layers = layers.iter().map(|layer| &layer[range][..]);
            Watched::of(&Vec::from_iter([summary].into_iter().chain(batches).chain(layers)))
        };
        let plain = count_plainly(&bench, options, &cohort.files);
        let ask = |question: &str| {
            let parts = Vec::from_iter(cohort.store.parts(&version).iter().enumerate().map(watch));
            let found = answer(&Vec::from_iter(parts.iter().map(Watched::part)), question);
            assert_same_lines(found.lines(), answer(&all_of(&plain), question).lines());
            assert!(found.lines().count() > samples / 2, "{question}");
            let read =
                |part: &Watched| Vec::from_iter(part.read.iter().map(|bytes| bytes.load(Relaxed)));
            (parts[0].opened.load(Relaxed), [0, 1, 2].map(|range| read(&parts[range])))
        };
        for question in [
            "--carriers --max-af 0.1",
            "--no-samples --frequencies",
            "--format pgen",
            "--format pgen --exclude-samples s003",
        ] {
            let (steps, [first, read, _]) = ask(&format!("{question} --regions long:1-3000"));
            assert_eq!(steps, 2, "the first part plans once and answers once");
            let listed = first[1..=samples].iter().filter(|bytes| **bytes > 0).count();
            assert_eq!(listed == samples, question.contains("pgen"), "only that names all samples");
            let (of_batches, of_index) = read[1..].split_at(samples);
            let opened = of_batches.iter().filter(|bytes| **bytes > 0);
            assert!(
                opened.clone().count() <= 2 + samples.ilog2() as usize,
                "{question}: {of_batches:?}"
            );
            assert!(opened.copied().all(|bytes| bytes < 200), "{question}: {of_batches:?}");
            assert!(of_index.iter().sum::<usize>() < 150 * samples, "{question}: {of_index:?}");
        }
        // A window of a read or two is left to the pileups.
        for question in ["--carriers", "--format pgen"] {
            let (_, [.., read]) = ask(question);
            assert!(read[1..=samples].iter().all(|bytes| *bytes > 0));
        }
    }
}
