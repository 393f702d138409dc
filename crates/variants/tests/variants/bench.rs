//! A workbench: a folder in which to make files, run outside tools and run the job.

use libdeflater::{CompressionLvl, Compressor, crc32};
use sluice_mapreduce::{
    Accumulators, Cache, Host, Job, LabelRules, LocalOptions, Program, Registry, Result, Workspace,
    run_locally,
};
use sluice_variants::Variants;
use std::cell::Cell;
use std::path::PathBuf;
use std::process::Command;

/// Two contigs of 40 bases, for tests that are written out by hand.
pub const SMALL_REFERENCE: &str = ">one\nACGTACGTACGTACGTACGT\nACGTACGTACGTACGTACGT\n\
                                   >two second\nGGGGGCCCCCAAAAATTTTT\nGGGGGCCCCCAAAAATTTTT\n";
pub const SMALL_HEADER: &str = "@SQ\tSN:one\tLN:40\n@SQ\tSN:two\tLN:40\n";

/// Makes a bench, or ends the test if a tool is missing.
macro_rules! bench {
    () => {
        match $crate::bench::Bench::new() {
            Some(bench) => bench,
            None => return,
        }
    };
}
pub(crate) use bench;

pub struct Bench {
    folder: tempfile::TempDir,
    pub split_bytes: Option<u64>,
    /// The cache of the worker.
    pub cache: Option<Cache>,
    pub memory_bytes: usize,
    /// The jobs that it has run, which seeds the next one's staged run.
    runs: Cell<u64>,
}

pub struct Output {
    pub vcf: String,
    pub accumulators: Accumulators,
}

impl Output {
    /// The lines from the names of the columns on. Those before them record the options.
    pub fn body(&self) -> impl Iterator<Item = &str> {
        self.vcf.lines().skip_while(|line| line.starts_with("##"))
    }

    /// The rows, as `CHROM POS REF ALT` and each sample's column.
    pub fn rows(&self) -> Vec<String> {
        let brief = |line: &str| {
            let fields: Vec<_> = line.split('\t').collect();
            [&fields[..2], &fields[3..5], &fields[9..]].concat().join(" ")
        };
        self.vcf.lines().filter(|line| !line.starts_with('#')).map(brief).collect()
    }

    pub fn samples(&self) -> Vec<&str> {
        self.vcf
            .lines()
            .find(|line| line.starts_with("#CHROM"))
            .unwrap()
            .split('\t')
            .skip(9)
            .collect()
    }
}

pub use sluice_testing::has_tool as available;

impl Bench {
    /// The reference is `ref.fa`, at first the small one.
    pub fn new() -> Option<Bench> {
        let bench = Bench {
            folder: tempfile::tempdir().unwrap(),
            split_bytes: None,
            cache: None,
            memory_bytes: 64 << 20,
            runs: Cell::new(0),
        };
        bench.write("ref.fa", SMALL_REFERENCE);
        available("for tool in samtools bcftools bgzip bwa; do command -v $tool || exit 1; done")
            .then_some(bench)
    }

    pub fn path(&self, name: &str) -> PathBuf {
        self.folder.path().join(name)
    }

    pub fn write(&self, name: &str, bytes: impl AsRef<[u8]>) {
        std::fs::write(self.path(name), bytes).unwrap();
    }

    pub fn read(&self, name: &str) -> Vec<u8> {
        std::fs::read(self.path(name)).unwrap()
    }

    /// Runs a script in the folder, and returns what it printed.
    pub fn shell(&self, script: &str) -> String {
        let mut bash = Command::new("bash");
        bash.args(["-euo", "pipefail", "-c", script]).current_dir(&self.folder);
        sluice_testing::printed_by(&mut bash)
    }

    /// Has samtools turn SAM text into a BAM file.
    pub fn bam(&self, name: &str, sam: &str) {
        self.write("draft.sam", sam);
        self.shell(&format!("samtools view --no-PG -b -o '{name}' draft.sam"));
    }

    pub fn inflate(&self, name: &str) -> Vec<u8> {
        self.shell(&format!("gzip -dc < {name} > inflated"));
        self.read("inflated")
    }

    /// Opens the job as a client and a worker would. In `options`, `@name` is a file of the folder.
    pub fn job(&self, options: &str) -> Result<Box<dyn Job>> {
        self.job_after(options, &[], || ())
    }

    /// As `job`, as a step on a cohort store has it.
    pub fn job_on_store(&self, options: &str, rules: &LabelRules) -> Box<dyn Job> {
        let mut program = self.program(options, &[]).unwrap();
        program.labels = LabelRules { is_on_store: true, ..rules.clone() }.into();
        self.open(&program).unwrap()
    }

    /// As `job`, for these files, with something happening between the client's part and the
    /// worker's.
    pub fn job_after(
        &self,
        options: &str,
        files: &[&str],
        meanwhile: impl FnOnce(),
    ) -> Result<Box<dyn Job>> {
        let program = self.program(options, files)?;
        meanwhile();
        self.open(&program)
    }

    fn program(&self, options: &str, files: &[&str]) -> Result<Program> {
        let line = format!("variants --reference @ref.fa {options}");
        let line = line.replace('@', &self.path("").to_string_lossy());
        let files: Vec<_> = files.iter().map(|name| self.path(name)).collect();
        let registry = Registry::default().with::<Variants>();
        registry.prepare_line(&Vec::from_iter(line.split_whitespace()), &files)
    }

    fn open(&self, program: &Program) -> Result<Box<dyn Job>> {
        Registry::default().with::<Variants>().open(
            program,
            &Host { roots: vec![self.path("")], cache: self.cache.clone(), ..Host::default() },
        )
    }

    /// Runs the job on files of the folder, and leaves its output in `out`. Checks that the
    /// staged plan gives the same text.
    pub fn run(&self, options: &str, files: &[&str]) -> Result<Output> {
        self.run_job(&*self.job_after(options, files, || ())?, files)
    }

    pub fn run_job(&self, job: &dyn Job, files: &[&str]) -> Result<Output> {
        let scratch = tempfile::tempdir_in(&self.folder).unwrap();
        let workspace = Workspace::new(scratch.path().into(), self.memory_bytes);
        let options = LocalOptions { threads: 2, workspace, split_bytes: self.split_bytes };
        let files: Vec<_> = files.iter().map(|name| self.path(name)).collect();
        let output = run_locally(job, &files, &options, &|_| ())?;
        let seed = self.runs.replace(self.runs.get() + 1);
        let staged = crate::staged::check(job, &files, &options.workspace, seed);
        let local = Vec::from_iter(output.parts.iter().map(|part| std::fs::read(part).unwrap()));
        assert!(text_of(job, &staged) == text_of(job, &local), "the staged plan differs");
        self.shell("rm -rf out; mkdir out");
        job.assemble(&output.parts, &self.path("out"))?;
        let vcf = self.shell("[ ! -e out/variants.vcf.gz ] || gzip -dc out/variants.vcf.gz");
        Ok(Output { vcf, accumulators: output.accumulators })
    }

    /// Checks that a run fails with a message that has all of these words.
    #[track_caller]
    pub fn refuses(&self, options: &str, files: &[&str], words: &[&str]) {
        let failure = self.run(options, files).err().expect("the job should have failed");
        assert_mentions(&failure.to_string(), words);
    }
}

/// The VCF that these parts stand for.
fn text_of(job: &dyn Job, parts: &[Vec<u8>]) -> Vec<u8> {
    let mut text = Vec::new();
    for file in parts {
        let part = sluice_mapreduce::PartBytes { file, bytes: file.len() as u64 };
        job.output_format().print(part, &mut text).unwrap();
    }
    text
}

/// SAM lines from `FLAG CONTIG POS CIGAR SEQ QUAL [TAG...]`, with mapping quality 60.
pub fn sam_lines(reads: &[&str]) -> String {
    let line = |read: &&str| {
        let fields: Vec<_> = read.split(' ').collect();
        [&["r"], &fields[..3], &["60", fields[3], "*", "0", "0"], &fields[4..]].concat().join("\t")
            + "\n"
    };
    reads.iter().map(line).collect()
}

/// A SAM file of [such reads](sam_lines) on the small reference.
pub fn small_sam(reads: &[&str]) -> String {
    SMALL_HEADER.to_owned() + &sam_lines(reads)
}

/// One BGZF block. At level 0 it holds `data` as it is.
pub fn block(data: &[u8], level: i32) -> Vec<u8> {
    let mut deflated = vec![0; data.len() + 64];
    let mut compressor = Compressor::new(CompressionLvl::new(level).unwrap());
    let length = compressor.deflate_compress(data, &mut deflated).unwrap();
    let size = u16::try_from(length + 25).unwrap().to_le_bytes();
    let trailer = [crc32(data), data.len() as u32].map(u32::to_le_bytes).concat();
    [&END_MARKER[..16], &size, &deflated[..length], &trailer].concat()
}

pub const END_MARKER: &[u8; 28] =
    b"\x1f\x8b\x08\x04\0\0\0\0\0\xff\x06\0BC\x02\0\x1b\0\x03\0\0\0\0\0\0\0\0\0";

/// A BGZF file whose blocks hold `size()` bytes each, wherever the records end.
pub fn blocks(mut data: &[u8], level: i32, mut size: impl FnMut() -> usize) -> Vec<u8> {
    let mut file = Vec::new();
    while !data.is_empty() {
        file.extend(block(data.split_off(..size().min(data.len())).unwrap(), level));
    }
    [&file[..], END_MARKER].concat()
}

#[track_caller]
pub fn assert_mentions(message: &str, words: &[&str]) {
    assert!(
        words.iter().all(|word| message.contains(word)),
        "{message:?} should mention {words:?}"
    );
}

/// As `assert_eq`, but shows only the first line that differs.
#[track_caller]
pub fn assert_same_lines<T: AsRef<str>>(
    found: impl IntoIterator<Item = T>,
    expected: impl IntoIterator<Item = T>,
) {
    let (mut found, mut expected) = (found.into_iter(), expected.into_iter());
    loop {
        match (found.next(), expected.next()) {
            (None, None) => return,
            (ours, theirs) => {
                assert_eq!(ours.as_ref().map(T::as_ref), theirs.as_ref().map(T::as_ref))
            }
        }
    }
}
