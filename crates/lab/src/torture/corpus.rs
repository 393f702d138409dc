//! The work that clients bring: input for every kind of job, and what one machine makes of it.

use super::history::Digest;
use crate::disk::listing;
use crate::{Lab, Node, program};
use anyhow::{Context, Result, ensure};
use rand::{Rng, SeedableRng, rngs::StdRng};
use serde::Serialize;
use sluice_cohort::{Cohort, Records, Text};
use std::fs;
use std::hash::{DefaultHasher, Hash, Hasher};
use std::path::{Path, PathBuf};
use std::process::Command;

const FILES: usize = 6;
const TWIN: &str = "twin.sam";

/// Gives each line a key at random, so two tries at a split send its lines to different reducers.
/// If the reducers do not all use the same try, lines are lost or doubled.
const SCATTER: &str =
    r#"awk -v seed=$RANDOM 'BEGIN { srand(seed) } { print int(rand() * 1e6) "\t" $0 }'"#;
const FIRST_WORDS: &str = r#"awk 'NF { print $1 "\t" NF }'"#;
const SUM: &str = r#"awk -F '\t' 'NR > 1 && $1 "" != key { print key "\t" sum; sum = 0 }
    { key = $1 ""; sum += $2 } END { if (NR) print key "\t" sum }'"#;
const FAIL_ON_ONE_FILE: &str = r#"[[ $SLUICE_INPUT != *3.txt ]] && cat"#;

#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize)]
#[serde(rename_all = "snake_case")]
pub enum Work {
    Variants,
    /// `variants` in two stages and several waves, on files of which some are lanes, some are
    /// unsorted, and one lies about its order.
    Staged,
    /// The same, with all samples pooled and a least fraction for an allele.
    StagedPool,
    Sort,
    Wordcount,
    Kmers,
    Stream,
    /// A `stream` job whose mapper is not deterministic.
    Scatter,
    /// A `stream` job that must fail, after some of its maps are done.
    Doomed,
    /// `variants` on some files of a larger cohort. Each night has its own number and answer.
    #[serde(untagged)]
    Night(usize),
}

impl Work {
    pub const ALL: [Work; 9] = [
        Work::Sort,
        Work::Scatter,
        Work::Variants,
        Work::Kmers,
        Work::Staged,
        Work::Wordcount,
        Work::Stream,
        Work::Doomed,
        Work::StagedPool,
    ];

    /// Stands for all nights, where they do not differ.
    pub const ANY_NIGHT: Work = Work::Night(0);

    pub fn is_staged(self) -> bool {
        matches!(self, Work::Staged | Work::StagedPool)
    }
}

pub struct Corpus {
    /// One file, which takes a port four seconds.
    pub large_block: Vec<PathBuf>,
    /// Files of one name and length, whose reads all differ. Two workers have one each.
    pub twins: [PathBuf; 2],
    cohort: Cohort,
    awkward_cohort: Cohort,
    nightly_cohort: Cohort,
    records: Vec<PathBuf>,
    text: Vec<PathBuf>,
    sequences: Vec<PathBuf>,
}

impl Corpus {
    /// The workers' folder for the twins.
    pub const TWINS: &'static str = "twins";

    /// Makes input of which no job shuffles much more than `bytes`.
    pub fn generate(folder: &Path, bytes: u64, seed: u64) -> Result<Corpus> {
        let file_bytes = bytes / FILES as u64;
        let shape = sluice_cohort::Shape::new(bytes, FILES, seed);
        // A staged job shuffles so little that it needs more input to be met by a fault.
        let awkward = sluice_cohort::Shape::as_delivered(3 * bytes, FILES, seed);
        let awkward = sluice_cohort::Shape { unsorted_share: 0.1, mislabeled_files: 1, ..awkward };
        let nightly = sluice_cohort::Shape::as_delivered(6 * bytes, 2 * FILES, seed);
        let nightly_cohort = Cohort::generate(&folder.join("nightly"), nightly)?;
        let twin = |base| twin(&folder.join(base), &nightly_cohort.reference, base, bytes / 2);
        Ok(Corpus {
            twins: [twin("A")?, twin("C")?],
            nightly_cohort,
            awkward_cohort: Cohort::generate(&folder.join("awkward"), awkward)?,
            large_block: Records::generate(&folder.join("block"), 1, 4 * super::PORT_RATE, seed)?
                .files,
            cohort: Cohort::generate(&folder.join("cohort"), shape)?,
            records: Records::generate(&folder.join("records"), FILES, file_bytes, seed)?.files,
            text: Text::generate(&folder.join("text"), FILES, file_bytes, seed)?.files,
            sequences: sequences(&folder.join("sequences"), file_bytes, seed)?,
        })
    }

    fn cohort(&self, work: Work) -> &Cohort {
        match work {
            Work::Staged | Work::StagedPool => &self.awkward_cohort,
            Work::Night(_) => &self.nightly_cohort,
            _ => &self.cohort,
        }
    }

    pub fn files(&self, work: Work) -> &[PathBuf] {
        match work {
            Work::Variants | Work::Staged | Work::StagedPool | Work::Night(_) => {
                &self.cohort(work).files
            }
            Work::Sort => &self.records,
            Work::Kmers => &self.sequences,
            Work::Wordcount | Work::Stream | Work::Scatter | Work::Doomed => &self.text,
        }
    }

    /// The job's name and options on the command line.
    pub fn job(&self, work: Work) -> Vec<String> {
        let reference = self.cohort(work).reference.to_string_lossy();
        // On so little input, maps and reduces would otherwise be over before a fault could find
        // them.
        let [slow_sum, slow_scatter] =
            [SUM, SCATTER].map(|command| format!("sleep 0.4; {command}"));
        let words = match work {
            Work::Variants | Work::Staged | Work::Night(_) => {
                vec!["variants", "--reference", &reference]
            }
            Work::StagedPool => {
                vec!["variants", "--reference", &reference, "--pooled", "--min-alt-fraction=0.02"]
            }
            Work::Sort => vec!["sort"],
            Work::Wordcount => vec!["wordcount"],
            Work::Kmers => vec!["kmers", "-k", "8"],
            Work::Stream => {
                vec!["stream", "--mapper", FIRST_WORDS, "--combiner", SUM, "--reducer", &slow_sum]
            }
            Work::Scatter => vec!["stream", "--mapper", &slow_scatter],
            Work::Doomed => vec!["stream", "--mapper", FAIL_ON_ONE_FILE],
        };
        words.into_iter().map(String::from).collect()
    }

    /// Does the work on this machine alone. `more` has the input, and any further options.
    pub fn run_here(&self, work: Work, more: &[String], output: &Path) -> Result<Digest> {
        let mut command = Command::new(program("sluice")?);
        command.args(["--cluster", "", "run"]).args(self.job(work)).args(["--threads", "2", "-o"]);
        let said = command.arg(output).args(more).output()?;
        ensure!(said.status.success(), "{command:?}: {}", String::from_utf8_lossy(&said.stderr));
        digest_of_output(work, output)
    }

    /// Puts two copies of every file on the workers' own disks, where they are not there already.
    pub fn lay_out(&self, lab: &Lab) -> Result<()> {
        let works = Work::ALL.into_iter().chain([Work::ANY_NIGHT]);
        let files = works.flat_map(|work| self.files(work).iter().map(move |f| (work, f)));
        for (index, (work, file)) in files.enumerate() {
            for holder in
                [index, index + 1].map(|place| Node::Worker(place % lab.shape().workers.len()))
            {
                let folder = lab.input_dir(holder).join(Corpus::folder(work));
                let copy = folder.join(file.file_name().context("an input file has no name")?);
                if !copy.exists() {
                    // A link would move the `ctime` of the other copy, which then no longer counts
                    // unless it has its hash.
                    let draft = folder.join(".draft");
                    fs::create_dir_all(folder).and_then(|()| fs::copy(file, &draft))?;
                    fs::File::open(&draft)?.set_modified(file.metadata()?.modified()?)?;
                    fs::rename(draft, copy)?;
                }
            }
        }
        for (holder, twin) in self.twins.iter().enumerate() {
            let copy = lab.input_dir(Node::Worker(holder)).join(Corpus::TWINS).join(TWIN);
            if !copy.exists() {
                fs::create_dir_all(copy.with_file_name("")).and_then(|()| fs::copy(twin, copy))?;
            }
        }
        Ok(())
    }

    /// Where [`Corpus::lay_out`] puts a work's files.
    pub fn folder(work: Work) -> String {
        format!("{work:?}").to_lowercase().replace("(0)", "")
    }
}

/// Writes a SAM file whose reads have only this base.
fn twin(folder: &Path, reference: &Path, base: &str, bytes: u64) -> Result<PathBuf> {
    let index = fs::read_to_string(reference.with_added_extension("fai"))?;
    let [contig, length, ..] = Vec::from_iter(index.split('\t'))[..] else {
        anyhow::bail!("the reference has no contig")
    };
    let mut text = format!("@SQ\tSN:{contig}\tLN:{length}\n");
    for position in (1..500).cycle().take(bytes as usize / 80) {
        text += &format!("r\t0\t{contig}\t{position}\t60\t50M\t*\t0\t0\t{}\t*\n", base.repeat(50));
    }
    fs::create_dir_all(folder).and_then(|()| fs::write(folder.join(TWIN), text))?;
    Ok(folder.join(TWIN))
}

fn sequences(folder: &Path, file_bytes: u64, seed: u64) -> Result<Vec<PathBuf>> {
    fs::create_dir_all(folder)?;
    let mut random = StdRng::seed_from_u64(seed);
    let write = |index| {
        let (path, mut text) =
            (folder.join(format!("sequence-{index}.seq")), b">sequence\n".to_vec());
        while (text.len() as u64) < file_bytes {
            text.extend((0..70).map(|_| b"ACGT"[random.random_range(0..4)]).chain(*b"\n"));
        }
        Ok(fs::write(&path, text).map(|()| path)?)
    };
    (0..FILES).map(write).collect()
}

/// Of the files' names and bytes, in any order.
pub fn digest_of_files(files: &[PathBuf]) -> Result<Digest> {
    files
        .iter()
        .try_fold(0u64, |sum, file| Ok(sum.wrapping_add(hash((file.file_name(), fs::read(file)?)))))
}

/// Of what does not depend on how the keys were cut into parts.
pub fn digest_of_output(work: Work, folder: &Path) -> Result<Digest> {
    if matches!(work, Work::Variants | Work::Night(_)) || work.is_staged() {
        let text = Command::new("gzip").arg("-dc").arg(folder.join("variants.vcf.gz")).output()?;
        return Ok(hash((text.status.success(), text.stdout)));
    }
    let bytes = listing(folder)?.iter().map(fs::read).collect::<Result<Vec<_>, _>>()?.concat();
    if work != Work::Scatter {
        return Ok(hash(bytes));
    }
    let lines = bytes.split(|&byte| byte == b'\n');
    Ok(lines
        .map(|line| hash(line.splitn(2, |&byte| byte == b'\t').nth(1)))
        .fold(0, u64::wrapping_add))
}

/// Of the earlier job, the first eight columns of one VCF, and the rows of another, if there is one.
pub fn digest_of_changes(since: &str, sites: &Path, new_samples: Option<&Path>) -> Result<Digest> {
    let rows = |vcf: &Path, columns: usize| {
        let cut = |row: String| hash(Vec::from_iter(row.split('\t').take(columns)));
        anyhow::Ok(Vec::from_iter(rows_of(vcf)?.into_iter().map(cut)))
    };
    let new_samples = new_samples.map(|vcf| rows(vcf, usize::MAX)).transpose()?;
    Ok(hash((since, rows(sites, 8)?, new_samples.unwrap_or_default())))
}

pub fn digest_of_rows(vcf: &Path) -> Result<Digest> {
    rows_of(vcf).map(hash)
}

/// The lines of a VCF that follow its header, and then any complaint of gzip's.
pub fn rows_of(vcf: &Path) -> Result<Vec<String>> {
    let said = Command::new("gzip").arg("-dc").arg(vcf).output()?;
    let text = String::from_utf8_lossy(&said.stdout) + String::from_utf8_lossy(&said.stderr);
    Ok(text.lines().filter(|line| !line.starts_with('#')).map(String::from).collect())
}

fn hash(value: impl Hash) -> Digest {
    let mut hasher = DefaultHasher::new();
    value.hash(&mut hasher);
    hasher.finish()
}
