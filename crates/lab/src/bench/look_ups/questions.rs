//! The questions of the benchmark, and how bcftools answers them from the delivered VCF.
//!
//! Every answer that Sluice has given is compared with that one, cell by cell. An allele without a row is compared
//! with what samtools finds in the reads of some samples.

use crate::bench::percentile;
use anyhow::{Context, Result, ensure};
use rand::seq::{IndexedRandom, IteratorRandom};
use rand::{Rng, rngs::StdRng};
use rayon::iter::{IntoParallelRefIterator, ParallelIterator};
use serde_json::{Map, Value};
use sluice_cohort::Growth;
use sluice_protocol::JobId;
use std::collections::{BTreeMap, BTreeSet};
use std::path::{Path, PathBuf};
use std::process::{Command, Stdio};
use std::sync::Mutex;
use std::time::Instant;

/// How many different questions there are of each usual kind. Each about a sample costs bcftools a scan.
const OF_EACH_KIND: usize = 8;
/// About an exon.
const REGION_BASES: u64 = 150;
const SAMPLES_FOR_SAMTOOLS: usize = 50;

pub struct Question {
    /// What the figures call its kind.
    pub kind: &'static str,
    /// Those of `sluice fetch`.
    pub options: Vec<String>,
    /// The script by which bcftools answers, if it can.
    rival: Option<String>,
    /// The different answers that it has had, less the lines that begin with `##`.
    answers: Mutex<BTreeSet<Vec<u8>>>,
}

impl Question {
    pub fn new(kind: &'static str, options: &str, rival: Option<String>) -> Question {
        let options = options.split(' ').map(String::from).collect();
        Question { kind, options, rival, answers: Mutex::default() }
    }

    /// Fails unless all of its answers were equal.
    pub fn only_answer(&self) -> Result<String> {
        let mut answers = self.answers.lock().expect("no thread panics");
        ensure!(answers.len() == 1, "it has had {} different answers", answers.len());
        Ok(String::from_utf8(answers.pop_first().unwrap_or_default())?)
    }

    /// Lets `ask` get an answer, which is kept. Returns the seconds since that was `due`.
    pub fn time(&self, due: Instant, ask: impl FnOnce() -> Result<Vec<u8>>) -> Result<f64> {
        let answer = ask()?;
        let seconds = due.elapsed().as_secs_f64();
        if seconds > 1.0 {
            eprintln!("{seconds:.2} s for {}", self.options.join(" "));
        }
        self.answers.lock().expect("no thread panics").insert(without_preamble(answer));
        Ok(seconds)
    }
}

fn without_preamble(mut text: Vec<u8>) -> Vec<u8> {
    let lines = text.split_inclusive(|byte| *byte == b'\n');
    text.drain(..lines.take_while(|line| line.starts_with(b"##")).map(<[u8]>::len).sum::<usize>());
    text
}

/// Runs a command, which must succeed.
pub fn printed_by(command: &mut Command) -> Result<Vec<u8>> {
    let output = command.stdin(Stdio::null()).output().with_context(|| format!("{command:?}"))?;
    let said = String::from_utf8_lossy(&output.stderr);
    ensure!(output.status.success(), "{command:?} ended with {}: {said:.1000}", output.status);
    Ok(output.stdout)
}

/// The cohort's table, as it was delivered.
pub struct Table<'a> {
    growth: &'a Growth,
    /// Its VCF, and that of the night before.
    vcfs: [PathBuf; 2],
    earlier_job: JobId,
    samples: Vec<String>,
    /// Each row as `CHROM:POS:REF:ALT`.
    alleles: BTreeSet<String>,
}

impl<'a> Table<'a> {
    pub fn open(
        growth: &'a Growth,
        folders: [&Path; 2],
        earlier_job: JobId,
        sites: &Path,
    ) -> Result<Table<'a>> {
        let vcfs = folders.map(|folder| folder.join("variants.vcf.gz"));
        let query = |option: &str, vcf: &Path| {
            let text = printed_by(Command::new("bcftools").args(["query", option]).arg(vcf))?;
            anyhow::Ok(Vec::from_iter(String::from_utf8(text)?.lines().map(String::from)))
        };
        let alleles = query(r"-f%CHROM:%POS:%REF:%ALT\n", sites)?.into_iter().collect();
        Ok(Table { growth, samples: query("-l", &vcfs[0])?, vcfs, earlier_job, alleles })
    }

    pub fn rows(&self) -> usize {
        self.alleles.len()
    }

    /// Regions, carriers, alleles without a row, and samples, in turn. All but the last concern every sample.
    pub fn usual_questions(&self, rng: &mut StdRng) -> Result<Vec<Question>> {
        let fasta = std::fs::read_to_string(self.growth.reference())?;
        let contigs = fasta.split('>').filter_map(|record| record.split_once('\n'));
        let contigs = Vec::from_iter(
            contigs.map(|(name, lines)| (name, lines.replace('\n', "").to_uppercase())),
        );
        let mut questions = Vec::new();
        for sample in self.samples.iter().choose_multiple(rng, OF_EACH_KIND) {
            let mut place = || {
                let (name, bases) = contigs.choose_weighted(rng, |(_, bases)| bases.len())?;
                let first = rng.random_range(1..=bases.len());
                let base = &bases[first - 1..first];
                let allele =
                    format!("{name}:{first}:{base}:{}", if base == "A" { "G" } else { "A" });
                anyhow::Ok((format!("{name}:{first}-{}", first as u64 + REGION_BASES - 1), allele))
            };
            let [(region, _), (of_carriers, _), (_, mut allele)] = [place()?, place()?, place()?];
            while self.alleles.contains(&allele) {
                (_, allele) = place()?;
            }
            let view = format!("bcftools view --regions-overlap pos -r {region} $0");
            let carriers = format!(
                r"echo CHROM POS REF ALT SAMPLE DEPTH {{REF,ALT}}_{{FORWARD,REVERSE}} GENOTYPE | tr ' ' '\t'
                bcftools query --regions-overlap pos -r {of_carriers} -i 'FMT/AD[*:1]>=3' $0 \
                -f '[%CHROM\t%POS\t%REF\t%ALT\t%SAMPLE\t%DP\t%ADF{{0}}\t%ADR{{0}}\t%ADF{{1}}\t%ADR{{1}}\t%GT\n]'"
            );
            let column = format!("bcftools view -I -s {sample} $0");
            questions.extend([
                Question::new("region", &format!("--regions {region}"), Some(view)),
                Question::new(
                    "carriers",
                    &format!("--carriers --regions {of_carriers}"),
                    Some(carriers),
                ),
                Question::new("allele", &format!("--alleles {allele}"), None),
                Question::new("sample", &format!("--samples {sample}"), Some(column)),
            ]);
        }
        Ok(questions)
    }

    /// The further questions for which bcftools reads all of a file.
    pub fn scanning_questions(&self) -> [Question; 3] {
        let frequencies = "bcftools +fill-tags -Ou $0 -- -t AC,AN,AF | bcftools view -G";
        let new = "bcftools isec -C -w1 -Ou $0 $1 | bcftools view -G";
        [
            Question::new("sites", "--no-samples", Some("bcftools view -G $0".into())),
            Question::new("frequencies", "--no-samples --frequencies", Some(frequencies.into())),
            Question::new(
                "new",
                &format!("--no-samples --new-since {}", self.earlier_job),
                Some(new.into()),
            ),
        ]
    }

    /// Checks all answers. Returns, for each kind, the median time of Sluice alone and of bcftools.
    pub fn compare(&self, questions: &[&Question], alone_s: &[f64]) -> Result<Value> {
        // The rivals run side by side, each on an idle core.
        let cores = std::thread::available_parallelism()?.get();
        let pool = rayon::ThreadPoolBuilder::new().num_threads(cores.div_ceil(2)).build()?;
        let check =
            |question: &&Question| self.check(question).with_context(|| question.options.join(" "));
        let rivals_s: Vec<_> =
            pool.install(|| questions.par_iter().map(check).collect::<Result<_>>())?;
        let mut times = BTreeMap::<_, Vec<_>>::new();
        for ((question, ours), theirs) in questions.iter().zip(alone_s).zip(rivals_s) {
            let kind = question.kind;
            times.entry(format!("{kind}_s")).or_default().push(*ours);
            if let Some(theirs) = theirs {
                times.entry(format!("{kind}_bcftools_s")).or_default().push(theirs);
                times.entry(format!("{kind}_times_bcftools")).or_default().push(theirs / ours);
            }
        }
        let medians = times.into_iter().map(|(name, all)| (name, percentile(50, all).into()));
        Ok(Map::from_iter(medians).into())
    }

    /// Returns the seconds that bcftools takes, if it can answer.
    fn check(&self, question: &Question) -> Result<Option<f64>> {
        let mut found = question.only_answer()?;
        if question.kind == "carriers" {
            // `bench questions` checks the columns that follow, which bcftools is not asked for here.
            let cut = |line: &str| Vec::from_iter(line.split('\t').take(11)).join("\t") + "\n";
            found = found.lines().map(cut).collect();
        }
        let Some(script) = &question.rival else {
            return self.check_against_reads(&question.options[1], &found).map(|()| None);
        };
        let (began, mut bash) = (Instant::now(), Command::new("bash"));
        let expected = printed_by(bash.args(["-eo", "pipefail", "-c", script]).args(&self.vcfs))?;
        let seconds = began.elapsed().as_secs_f64();
        let expected = String::from_utf8(without_preamble(expected))?;
        let (lines, due) = (found.lines().count(), expected.lines().count());
        ensure!(lines == due, "it has {lines} lines, and bcftools gives {due}");
        for (found, expected) in found.lines().zip(expected.lines()) {
            ensure!(
                found == expected || agree_in_value(found, expected),
                "it has `{found:.300}`, and bcftools gives `{expected:.300}`"
            );
        }
        Ok(Some(seconds))
    }

    fn check_against_reads(&self, allele: &str, answer: &str) -> Result<()> {
        let lines = Vec::from_iter(answer.lines().map(|line| Vec::from_iter(line.split('\t'))));
        let [titles, row] = &lines[..] else { anyhow::bail!("it has not exactly one row") };
        ensure!(titles[9..] == self.samples && row.len() == titles.len(), "it has other samples");
        ensure!([row[0], row[1], row[3], row[4]].join(":") == allele, "it has another allele");
        let depth =
            |cell: &&str| cell.split(':').nth(1).and_then(|depth| depth.parse::<u64>().ok());
        let sum = format!(";DP={};", row[9..].iter().filter_map(depth).sum::<u64>());
        ensure!(row[7].contains(&sum), "INFO is {}, and the columns add up to {sum}", row[7]);

        let site = tempfile::NamedTempFile::new()?;
        std::fs::write(&site, format!("{}\t{}\n", row[0], row[1]))?;
        let columns = self.samples.iter().zip(&row[9..]);
        for (sample, cell) in columns.step_by(self.samples.len().div_ceil(SAMPLES_FOR_SAMTOOLS)) {
            let mut mpileup = Command::new("samtools");
            mpileup
                .args("mpileup -B -A -x -d 0 --no-output-ends --positions".split(' '))
                .arg(site.path());
            mpileup.arg("-f").arg(self.growth.reference()).args(self.growth.files_of(sample));
            let expected = counts_in(&String::from_utf8(printed_by(&mut mpileup)?)?, row[4]);
            let found = Vec::from_iter(cell.split(':').skip(1).take(4)).join(":");
            ensure!(found == expected, "{sample} has {found}, and samtools gives {expected}");
        }
        Ok(())
    }
}

/// `DP:AD:ADF:ADR` of an SNV, from a line of `samtools mpileup`.
fn counts_in(pileup: &str, base: &str) -> String {
    let files = || pileup.split('\t').skip(3);
    let depth: u64 = files().step_by(3).flat_map(str::parse::<u64>).sum();
    let (entries, mut plain) = (String::from_iter(files().skip(1).step_by(3)), String::new());
    let mut rest = entries.as_str();
    while let Some((before, indel)) = rest.split_once(['+', '-']) {
        // The base that an indel follows does not support the reference.
        plain += before.strip_suffix(['.', ',']).unwrap_or(before);
        let letters = indel.trim_start_matches(|sign: char| sign.is_ascii_digit());
        rest = &letters[indel[..indel.len() - letters.len()].parse().unwrap_or(0)..];
    }
    plain += rest;
    let [forward, reverse, with_forward, with_reverse] =
        [".", ",", base, &base.to_lowercase()].map(|sign| plain.matches(sign).count());
    let (without, with) = (forward + reverse, with_forward + with_reverse);
    format!("{depth}:{without},{with}:{forward},{with_forward}:{reverse},{with_reverse}")
}

/// Whether two rows differ only in the order of `INFO`, and in the digits that bcftools rounds off.
fn agree_in_value(one: &str, other: &str) -> bool {
    let [(our_rest, ours), (their_rest, theirs)] = [one, other].map(|row| {
        let mut columns = Vec::from_iter(row.splitn(9, '\t'));
        let mut fields = Vec::from_iter(columns.get_mut(7).map_or("", std::mem::take).split(';'));
        fields.sort_unstable();
        (columns, Vec::from_iter(fields.into_iter().flat_map(|field| field.split(['=', ',']))))
    });
    let is_rounded = |ours: &str, theirs: &str| match [ours, theirs].map(str::parse::<f64>) {
        [Ok(exact), Ok(rounded)] => ours.contains('.') && (exact - rounded).abs() <= 1e-5 * exact,
        _ => false,
    };
    (our_rest, ours.len()) == (their_rest, theirs.len())
        && ours.iter().zip(theirs).all(|(ours, theirs)| *ours == theirs || is_rounded(ours, theirs))
}
