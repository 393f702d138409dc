//! Extreme input stays within the budget, and takes work in proportion to its size. The counts are
//! of the whole process, so the cases run one after another.

use rand::{Rng, SeedableRng, rngs::StdRng};
use sluice_mapreduce::*;
use sluice_protocol::{MapOutputId, StoredRecords};
use sluice_testing::ReportingAllocator;
use sluice_variants::Variants;
use std::path::{Path, PathBuf};
use std::sync::atomic::{AtomicUsize, Ordering::Relaxed};

const BUDGET: usize = 12 << 20;

static HELD: AtomicUsize = AtomicUsize::new(0);
static PEAK: AtomicUsize = AtomicUsize::new(0);

#[global_allocator]
static ALLOCATOR: ReportingAllocator = ReportingAllocator(|change| {
    let before = HELD.fetch_add(change as usize, Relaxed);
    PEAK.fetch_max(before.wrapping_add_signed(change), Relaxed);
});

/// Opens a job that gives every allele a row, for the reference `ref.fa` in the folder.
fn open(folder: &Path) -> Box<dyn Job> {
    let registry = Registry::default().with::<Variants>();
    let reference = folder.join("ref.fa");
    let line = ["variants", "--min-alt-reads=1", "--reference", reference.to_str().unwrap()];
    let program = registry.prepare_line(&line, &[]).unwrap();
    // With a cache, the reference is read from a file.
    let cache = Cache::open(&folder.join("cache")).ok();
    registry.open(&program, &Host { roots: vec![folder.into()], cache, ..Host::default() }).unwrap()
}

/// What it took to make the rows of one window, in both plans.
#[derive(Debug)]
struct Cost {
    peak_bytes: usize,
    /// What does not fit in memory must be read from a file each time that it is looked at.
    read_bytes: usize,
    rows: usize,
}

fn bytes_read_by_this_thread() -> usize {
    let counts = std::fs::read_to_string("/proc/thread-self/io").unwrap();
    counts.lines().find_map(|line| line.strip_prefix("rchar: ")).unwrap().parse().unwrap()
}

/// Runs both plans on reads in one window, which are dealt in turn to so many samples.
fn count_one_window(samples: usize, reads: impl Iterator<Item = (usize, String)>) -> Cost {
    let folder = tempfile::tempdir().unwrap();
    let path = |name: &str| folder.path().join(name);
    std::fs::write(path("ref.fa"), format!(">c\n{}\n", "A".repeat(3000))).unwrap();
    let mut sam = "@SQ\tSN:c\tLN:3000\n".to_owned();
    sam.extend((0..samples).map(|sample| format!("@RG\tID:{sample}\tSM:s{sample}\n")));
    sam.extend(reads.zip((0..samples).cycle()).map(|((position, read), sample)| {
        format!("r\t0\tc\t{position}\t60\t{read}\t*\tRG:Z:{sample}\n")
    }));
    let (job, file) = (&*open(folder.path()), &sam.into_bytes());
    let workspace = &Workspace::new(path(""), BUDGET);
    let split = InputSplit::whole("s", file, file.len() as u64, workspace);
    let bounds = &PartitionBounds::default();
    let mapped = map(job, &split, Some(bounds)).unwrap();

    let (before, read_before) = (HELD.load(Relaxed), bytes_read_by_this_thread());
    PEAK.store(before, Relaxed);
    let partition = &PartitionContext::sole(&mapped.accumulators.labels, workspace);
    let input = |run: &Run, broadcast: Option<&Run>| {
        let segment = |run: &Run| (MapOutputId(0), run.extent(0).unwrap());
        let (segments, broadcast) = (vec![segment(run)], broadcast.map(segment));
        StageInput { partition: 0, keys: bounds.keys_of(0), segments, broadcast }
    };
    let map_stage = |stage, broadcast| {
        stage_map(
            job,
            stage,
            &[input(&mapped.run, broadcast)],
            Base::NONE.settled,
            sluice_mapreduce::Exclusive::NONE,
            workspace,
        )
        .unwrap()
        .0
    };
    let (broadcast, _) =
        stage_reduce(job, 0, partition, &input(&map_stage(0, None), None)).unwrap();
    let answers = map_stage(1, Some(&broadcast));
    let mut part = std::fs::File::create(path("part")).unwrap();
    stage_finish(job, partition, &input(&answers, Some(&broadcast)), &mut part).unwrap();
    reduce(job, partition, &input(&mapped.run, None).segments, &mut std::io::sink()).unwrap();
    let read_bytes = bytes_read_by_this_thread() - read_before;
    assemble_on_one_thread(job, &[path("part")], folder.path());
    Cost {
        peak_bytes: PEAK.load(Relaxed) - before,
        read_bytes,
        rows: number_from("gzip -dc variants.vcf.gz | grep -vc '^#'", folder.path()),
    }
}

/// The budget is that of one thread.
fn assemble_on_one_thread(job: &dyn Job, parts: &[PathBuf], folder: &Path) {
    let pool = rayon::ThreadPoolBuilder::new().num_threads(1).build().unwrap();
    pool.install(|| job.assemble(parts, folder)).unwrap();
}

/// Maps reads at random places of a genome that is larger than the budget. Returns the most that
/// was held at once, and the bytes that were read from files.
fn map_unsorted(reads: usize) -> (usize, usize) {
    const BASES: usize = 2 * BUDGET;
    let folder = tempfile::tempdir().unwrap();
    std::fs::write(folder.path().join("ref.fa"), format!(">c\n{}\n", "A".repeat(BASES))).unwrap();
    let (mut sam, mut rng) = (format!("@SQ\tSN:c\tLN:{BASES}\n"), StdRng::seed_from_u64(1));
    for _ in 0..reads {
        let (position, bases) = (rng.random_range(1..BASES), "A".repeat(100));
        sam += &format!("r\t0\tc\t{position}\t60\t100M\t*\t0\t0\t{bases}\t*\n");
    }
    let (job, file) = (&*open(folder.path()), &sam.into_bytes());
    // This packs the reference.
    job.bound_hints();
    let workspace = &Workspace::new(folder.path().into(), BUDGET);
    let split = InputSplit::whole("s", file, file.len() as u64, workspace);

    let (before, read_before) = (HELD.load(Relaxed), bytes_read_by_this_thread());
    PEAK.store(before, Relaxed);
    map(job, &split, Some(&PartitionBounds::default())).unwrap();
    (PEAK.load(Relaxed) - before, bytes_read_by_this_thread() - read_before)
}

/// The number that a script prints.
fn number_from(script: &str, folder: &Path) -> usize {
    let output = std::process::Command::new("sh").args(["-c", script]).current_dir(folder).output();
    str::from_utf8(&output.unwrap().stdout).unwrap().trim().parse().unwrap()
}

/// Counts reads with this CIGAR, one on each of so many short contigs. Returns the most that was
/// held at once, up to the finished index, and the size of the VCF's text.
fn count(contigs: usize, cigar: &str) -> (usize, usize) {
    let folder = tempfile::tempdir().unwrap();
    let path = |name: &str| folder.path().join(name);
    let lines = |line: &dyn Fn(String) -> String| {
        String::from_iter((0..contigs).map(|at| line(format!("scaffold_{at}"))))
    };
    let reads = lines(&|name| format!("r\t0\t{name}\t1\t60\t{cigar}\t*\t0\t0\tACGT\t*\n"));
    std::fs::write(path("s.sam"), lines(&|name| format!("@SQ\tSN:{name}\tLN:8\n")) + &reads)
        .unwrap();
    std::fs::write(path("ref.fa"), lines(&|name| format!(">{name}\nACGTACGT\n"))).unwrap();
    let (job, files) = (open(folder.path()), [path("s.sam")]);

    let before = HELD.load(Relaxed);
    PEAK.store(before, Relaxed);
    let workspace = Workspace::new(path(""), BUDGET);
    let options = LocalOptions { threads: 1, workspace, split_bytes: None };
    let output = run_locally(&*job, &files, &options, &|_| ()).unwrap();
    assemble_on_one_thread(&*job, &output.parts, folder.path());
    let peak = PEAK.load(Relaxed) - before;
    (peak, number_from("gzip -dc variants.vcf.gz | wc -c", folder.path()))
}

/// The peak bytes of two questions that the index answers in a few lines, in a cohort of so many samples.
fn ask_the_index(samples: usize) -> [usize; 2] {
    let (folder, rng) = (tempfile::tempdir().unwrap(), &mut StdRng::seed_from_u64(1));
    let reference = folder.path().join("ref.fa");
    std::fs::write(&reference, format!(">c\n{}\n", "A".repeat(3000))).unwrap();
    let registry = Registry::default().with::<Variants>();
    let line = ["variants", "--genotypes", "--reference", reference.to_str().unwrap()];
    let job =
        &*registry.open(&registry.prepare_line(&line, &[]).unwrap(), &Host::of_user()).unwrap();

    let mut sam = "@SQ\tSN:c\tLN:3000\n".to_owned();
    sam.extend((0..samples).map(|sample| format!("@RG\tID:{sample}\tSM:{:07}\n", sample * 7919)));
    for sample in 0..samples {
        for read in 0..80 {
            let (position, bases) = match (sample, read) {
                (..5, ..20) => (1, "C".to_owned()),
                _ => (rng.random_range(2..2900), "A".repeat(rng.random_range(1..30))),
            };
            let length = bases.len();
            sam += &format!(
                "r\t0\tc\t{position}\t60\t{length}M\t*\t0\t0\t{bases}\t*\tRG:Z:{sample}\n"
            );
        }
    }
    let workspace = Workspace::new(folder.path().into(), 64 << 20);
    let mut store = cohort::LocalStore::new(job, workspace).unwrap();
    let members = store.append(job, &[("all.sam", &sam.into_bytes())]).unwrap();
    let version = store.version(job, members.clone(), None, None).unwrap().unwrap();
    let mut parts = store.parts(&version);
    let layer = store.index(job, &members, &members).unwrap();
    // Without its batches, a part can answer only from the index.
    for ((part, summary), blob) in parts.iter_mut().zip(&version.summaries).zip(layer) {
        *part = [&summary[..], &blob].concat();
    }
    let parts =
        Vec::from_iter(parts.iter().map(|file| PartBytes { file, bytes: file.len() as u64 }));

    ["--carriers", "--no-samples --frequencies"].map(|options| {
        let fetch = Variants::look_up_options(clap::Command::new("").no_binary_name(true));
        let look_up =
            Variants::look_up(&fetch.get_matches_from(options.split(' '))).unwrap().unwrap();
        let format = look_up.answered_by();
        let holders = &mut LocalHolders { parts: &parts, scratch: folder.path(), format };
        let before = HELD.load(Relaxed);
        PEAK.store(before, Relaxed);
        let answer = look_up.answer(holders, true).unwrap();
        let peak = PEAK.load(Relaxed) - before;
        let mut text = Vec::new();
        answer.format.print_all(&answer.parts, &mut text).unwrap();
        let rows = text.split(|byte| *byte == b'\n').filter(|line| line.starts_with(b"c\t1\t"));
        assert_eq!(rows.count(), if options == "--carriers" { 5 } else { 1 });
        peak
    })
}

/// Holders that measure the most that they hold at once.
struct Metered<'a> {
    holders: LocalHolders<'a>,
    peak_bytes: usize,
}

impl Holders for Metered<'_> {
    fn job(&self) -> JobId {
        self.holders.job()
    }

    fn scratch(&self) -> &Path {
        self.holders.scratch()
    }

    fn records(&self) -> &StoredRecords {
        self.holders.records()
    }

    fn options(&mut self) -> Result<String> {
        self.holders.options()
    }

    fn ask(&mut self, reach: Reach, selection: Selection) -> Result<Vec<PathBuf>> {
        let LocalHolders { parts, scratch, format } = &self.holders;
        let plan = format.plan_selection(parts[0], &selection).unwrap();
        let before = HELD.load(Relaxed);
        PEAK.store(before, Relaxed);
        let answer = |part: &PartBytes<'_>| {
            let (mut file, path) =
                tempfile::NamedTempFile::new_in(scratch).unwrap().keep().unwrap();
            format.select(*part, &plan.context, reach, &mut file).unwrap();
            (file.metadata().unwrap().len() > 0).then_some(path)
        };
        let answers = parts.iter().filter_map(answer).collect();
        self.peak_bytes = self.peak_bytes.max(PEAK.load(Relaxed) - before);
        Ok(answers)
    }

    fn also_hold(&mut self, other: JobId) -> Result<bool> {
        self.holders.also_hold(other)
    }

    fn ask_about(&mut self, other: JobId, selection: Selection) -> Result<Vec<PathBuf>> {
        self.holders.ask_about(other, selection)
    }
}

fn check_lines(table: &str, due: impl Iterator<Item = String>) {
    let mut lines = table.lines().skip(1);
    due.for_each(|due| assert_eq!(lines.next(), Some(&*due)));
    assert_eq!(lines.next(), None);
}

/// Asks for many lines about enough samples to be shared out among threads, and checks each line.
fn ask_for_many_lines() {
    const SAMPLES: usize = 2100;
    // These positions lie on both sides of a window's end. About every other base of a read is good.
    const POSITIONS: std::ops::Range<usize> = 2900..3300;
    let is_counted = |sample: usize, at: usize| {
        (sample + at).is_multiple_of(2) || (sample + at / 9).is_multiple_of(7)
    };
    let folder = tempfile::tempdir().unwrap();
    let path = |name: &str| folder.path().join(name);
    std::fs::write(path("ref.fa"), format!(">c\n{}\n", "A".repeat(4000))).unwrap();
    let job = &*open(folder.path());
    let mut sam = "@SQ\tSN:c\tLN:4000\n".to_owned();
    sam.extend((0..SAMPLES).map(|sample| format!("@RG\tID:{sample}\tSM:{sample:04}\n")));
    let read_of = |sample: usize| {
        let good_if = |at| if is_counted(sample, at) { 'I' } else { '!' };
        let (first, length) = (POSITIONS.start + 1, POSITIONS.len());
        let (bases, qualities) = ("C".repeat(length), String::from_iter(POSITIONS.map(good_if)));
        format!("r\t0\tc\t{first}\t60\t{length}M\t*\t0\t0\t{bases}\t{qualities}\tRG:Z:{sample}\n")
    };
    let reads = Vec::from_iter((0..SAMPLES).map(read_of));
    let workspace = Workspace::new(path(""), 64 << 20);
    let mut store = cohort::LocalStore::new(job, workspace).unwrap();
    let members = store.append(job, &[("all.sam", &(sam + &reads.concat()).into_bytes())]).unwrap();
    let version = store.version(job, members, None, None).unwrap().unwrap();
    let parts = store.parts(&version);
    let parts =
        Vec::from_iter(parts.iter().map(|file| PartBytes { file, bytes: file.len() as u64 }));
    let bases = String::from_iter(POSITIONS.map(|at| format!("c\t{at}\t{}\n", at + 1)));
    std::fs::write(path("bases.bed"), bases).unwrap();
    let genes = (0..4).map(|gene| format!("c\t{}\t{}\tG{gene}\n", POSITIONS.start, POSITIONS.end));
    std::fs::write(path("genes.bed"), String::from_iter(genes)).unwrap();

    let ask = |options: &str, regions: &str| {
        let line = format!("{options} --regions {}", path(regions).display());
        let fetch = Variants::look_up_options(clap::Command::new("").no_binary_name(true));
        let look_up = Variants::look_up(&fetch.get_matches_from(line.split(' '))).unwrap().unwrap();
        let format = look_up.answered_by();
        let holders = LocalHolders { parts: &parts, scratch: folder.path(), format };
        let mut metered = Metered { holders, peak_bytes: 0 };
        let pool = rayon::ThreadPoolBuilder::new().num_threads(2).build().unwrap();
        let answer = pool.install(|| look_up.answer(&mut metered, true)).unwrap();
        let mut text = Vec::new();
        answer.format.print_all(&answer.parts, &mut text).unwrap();
        (String::from_utf8(text).unwrap(), metered.peak_bytes)
    };
    let ask_within = |options: &str, regions: &str| {
        let (text, peak_bytes) = ask(options, regions);
        assert!(peak_bytes < 2 * BUDGET, "{options}: {peak_bytes} held");
        text
    };
    let cells = POSITIONS.flat_map(|at| (0..SAMPLES).map(move |sample| (at, sample)));
    let depths = cells.map(|(at, sample)| {
        let depth = u8::from(is_counted(sample, at));
        format!("c\t{at}\t{}\t{sample:04}\t1\t{depth}\t{depth}\t0\t0\t0", at + 1)
    });
    check_lines(&ask_within("--coverage --by-region", "bases.bed"), depths);
    let cells = (0..4).flat_map(|gene| (0..SAMPLES).map(move |sample| (gene, sample)));
    let gaps = cells.flat_map(|(gene, sample)| {
        let gaps = POSITIONS.filter(move |at| !is_counted(sample, *at));
        gaps.map(move |at| format!("c\t{at}\t{}\t{sample:04}\tG{gene}", at + 1))
    });
    check_lines(&ask_within("--coverage --gaps 1", "genes.bed"), gaps);

    // A worker with little memory counts the rows of a window in several bands.
    for options in ["--carriers", "--no-samples --exclude-samples 0000"] {
        let (unbounded, unbounded_bytes) = ask(options, "genes.bed");
        LookUpMemory::set(Some(Workspace::new(path(""), 2 << 20)));
        let (bounded, bytes) = ask(options, "genes.bed");
        LookUpMemory::set(None);
        assert!(bounded == unbounded && bounded.lines().count() > POSITIONS.len());
        assert!(2 * bytes < unbounded_bytes, "{options}: {bytes} held, not {unbounded_bytes}");
    }
}

#[test]
fn extremes_stay_within_the_budget() {
    ask_for_many_lines();

    // Every range pays this in every question, mostly in page faults. A layer stores 9 bytes for each of these samples.
    // The first cohort only starts the threads, whose number depends on the machine.
    let [_, few, many] = [10, 1000, 4000].map(ask_the_index);
    for (few, many) in few.into_iter().zip(many) {
        assert!(
            many < few + 30 * 3000,
            "a question: {few} held, and {many} with 3,000 more samples"
        );
    }

    let (peak, text_bytes) = count(1, "2M100000000D2M");
    assert!(
        peak < BUDGET && text_bytes > 100_000_000,
        "a long deletion: {peak} held, {text_bytes} written"
    );

    // Their names are held besides, in the reference and in the header.
    const CONTIGS: usize = 200_000;
    let (peak, _) = count(CONTIGS, "4M");
    assert!(peak < BUDGET + 240 * CONTIGS, "many contigs: {peak} held");

    // A block of the reference has 4 kB, so each that is read must serve several reads.
    const READS: usize = 300_000;
    let (peak, read_bytes) = map_unsorted(READS);
    assert!(peak < BUDGET && read_bytes < 1000 * READS, "unsorted: {peak} held, {read_bytes} read");

    // The counts alone would take 400 MB.
    let snvs = (0..10_000).map(|read| (1 + read % 100 * 10, "10M\t*\t0\t0\tCCCCCCCCCC".into()));
    let cost = count_one_window(10_000, snvs);
    assert!(cost.peak_bytes < BUDGET && cost.rows == 1000, "many samples: {cost:?}");

    let [some, four_times_as_many] = [100_000, 400_000].map(|reads| {
        let insertions = (0..reads).map(|read| {
            let letters = (0..12).map(|place| char::from(b"ACGT"[read >> (2 * place) & 3]));
            (1, format!("1M12I1M\t*\t0\t0\tA{}A", String::from_iter(letters)))
        });
        let cost = count_one_window(2, insertions);
        assert!(cost.peak_bytes < BUDGET && cost.rows == reads, "a crowded site: {cost:?}");
        cost
    });
    assert!(
        four_times_as_many.read_bytes < 5 * some.read_bytes,
        "the work at a crowded site grows too fast, from {some:?} to {four_times_as_many:?}"
    );
}
