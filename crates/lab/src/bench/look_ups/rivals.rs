//! How other tools answer the questions of [`genes`](super::genes), each from the file that suits it best.
//!
//! bcftools has an indexed BCF with `AC` and `AN`, and Sluice's answer must equal its. DuckDB has a sorted table of all
//! carriers, and its time leaves out its start. plink2 has no list of carriers, so it only writes the rare rows' `.pgen`.
//! Making those files is not timed. bcftools takes minutes, so what it has said and how long it took is kept with them.

use super::questions::{Question, printed_by};
use anyhow::{Result, ensure};
use rayon::iter::{IntoParallelRefIterator, ParallelIterator};
use sluice_protocol::ContentHash;
use std::fs;
use std::path::{Path, PathBuf};
use std::process::Command;
use std::time::Instant;

const CARRIER: &str = r"[%CHROM\t%POS\t%REF\t%ALT\t%SAMPLE\t%DP\t%ADF{0}\t%ADR{0}\t%ADF{1}\t%ADR{1}\t%GT\t%GQ\t%AC\t%AN\n]";
const CARRIER_COLUMNS: usize = 14;
const PLINK2: &str =
    "plink2 --pfile pgen/variants --allow-extra-chr --memory 8000 --silent --out plink2";
const DUCKDB: &str = "import duckdb, sys, time
database = duckdb.connect()
began = time.perf_counter()
database.execute(sys.argv[1])
print(time.perf_counter() - began)";

pub enum Asked {
    /// Those in some regions, of the alleles whose frequency is at `most` this.
    Carriers {
        kind: &'static str,
        bed: PathBuf,
        most: f64,
        least_gq: u8,
    },
    Frequencies,
    /// All samples' counts at `CHROM:POS:REF:ALT`.
    Allele(String),
}

impl Asked {
    pub fn question(&self) -> Question {
        match self {
            Asked::Carriers { kind, bed, most, least_gq } => {
                let options = format!("--carriers --max-af {most} --min-gq {least_gq} --regions");
                let mut question = Question::new(kind, &options, None);
                question.options.push(bed.display().to_string());
                question
            }
            Asked::Frequencies => Question::new("frequencies", "--no-samples --frequencies", None),
            Asked::Allele(allele) => Question::new("allele", &format!("--alleles {allele}"), None),
        }
    }

    fn of_bcftools(&self) -> Result<String> {
        Ok(match self {
            // bcftools reads a fraction in single precision, so the bound is one on whole numbers.
            Asked::Carriers { bed, most, least_gq, .. } => format!(
                "bcftools view -Ou --regions-overlap pos -R '{}' -i 'INFO/AN>0 && {}*INFO/AC<=INFO/AN' all.bcf |
                bcftools query -i 'FMT/AD[*:1]>=3 & FMT/GQ>={least_gq}' -f '{CARRIER}'",
                bed.display(),
                (1.0 / most).round()
            ),
            Asked::Frequencies => r"bcftools query -f '%POS AC=%AC AN=%AN\n' all.bcf".into(),
            Asked::Allele(allele) => {
                let [contig, position, old, new] = Vec::from_iter(allele.split(':'))[..] else {
                    anyhow::bail!("{allele} is no allele")
                };
                let view = format!("bcftools view -H -r {contig}:{position} -i 'REF=\"{old}\" && ALT=\"{new}\" && POS={position}'");
                format!("{view} all.bcf | cut -f9-")
            }
        })
    }
}

pub struct Rivals {
    folder: PathBuf,
    /// An interpreter that has DuckDB.
    python: Option<PathBuf>,
}

impl Rivals {
    pub fn in_folder(folder: &Path) -> Result<Rivals> {
        // `make setup` puts one beside the programs' folder.
        let pythons =
            [std::env::current_exe()?.with_file_name("../python/bin/python"), "python3".into()];
        let has_duckdb = |python: &PathBuf| {
            printed_by(Command::new(python).args(["-c", "import duckdb"])).is_ok()
        };
        Ok(Rivals { folder: folder.join("rivals"), python: pythons.into_iter().find(has_duckdb) })
    }

    /// Makes their files, unless an earlier run has. It lets `fetch` fill some folders, each with some options.
    pub fn prepare(&self, fetch: impl FnOnce(&[(&str, PathBuf)]) -> Result<()>) -> Result<()> {
        let ready = self.folder.join(if self.python.is_some() { "all-ready" } else { "ready" });
        if self.python.is_none() {
            eprintln!("DuckDB is not measured, since Python lacks it; run `make setup`");
        }
        if ready.exists() {
            return Ok(());
        }
        _ = fs::remove_dir_all(&self.folder);
        fs::create_dir(&self.folder)?;
        let files = [
            ("--format bcf", "bcf"),
            ("--format pgen", "pgen"),
            ("--carriers --format parquet", "carriers"),
        ];
        fetch(&files.map(|(options, name)| (options, self.folder.join(name))))?;
        self.shell(
            "bcftools +fill-tags --threads 16 -Ob -o all.bcf bcf/variants.bcf -- -t AC,AN
            bcftools index --threads 16 all.bcf; rm -r bcf",
        )?;
        if self.python.is_some() {
            self.duckdb("copy (from 'carriers/carriers.parquet' order by AF <= 0.01, chrom, pos) to 'sorted.parquet'")?;
        }
        Ok(fs::write(ready, "")?)
    }

    /// Puts the questions that it has not yet answered to bcftools. They run side by side, each on two idle cores.
    pub fn ask_bcftools(&self, all: &[Asked]) -> Result<()> {
        let cores = std::thread::available_parallelism()?.get();
        let pool = rayon::ThreadPoolBuilder::new().num_threads(cores.div_ceil(3)).build()?;
        pool.install(|| all.par_iter().try_for_each(|asked| self.bcftools(asked).map(drop)))
    }

    /// The seconds that it takes, and its answer.
    fn bcftools(&self, asked: &Asked) -> Result<(f64, String)> {
        let script = asked.of_bcftools()?;
        let kept = self.folder.join(ContentHash::of(script.as_bytes()).to_string());
        if let Some(earlier) =
            fs::read(&kept).ok().and_then(|json| serde_json::from_slice(&json).ok())
        {
            return Ok(earlier);
        }
        let answer = self.shell(&script)?;
        fs::write(kept, serde_json::to_vec(&answer)?)?;
        Ok(answer)
    }

    /// Checks an answer, which lacks the lines that begin with `##`. Returns each rival's seconds.
    pub fn check(&self, asked: &Asked, answer: &str) -> Result<Vec<(&'static str, f64)>> {
        let lines = answer.lines().skip(1).map(|line| Vec::from_iter(line.split('\t')));
        let (found, plink2): (Vec<String>, _) = match asked {
            Asked::Carriers { bed, most, .. } => (
                lines.map(|cells| cells[..CARRIER_COLUMNS].join("\t")).collect(),
                Some(format!(
                    "--extract bed0 '{}' --max-maf {most}:alt1 --make-pgen || [ $? = 13 ]",
                    bed.display()
                )),
            ),
            Asked::Frequencies => {
                let counts = |info: &str| {
                    let fields = info
                        .split(';')
                        .filter(|field| field.starts_with("AC=") || field.starts_with("AN="));
                    Vec::from_iter(fields).join(" ")
                };
                (
                    lines.map(|cells| format!("{} {}", cells[1], counts(cells[7]))).collect(),
                    Some("--freq counts".into()),
                )
            }
            Asked::Allele(_) => (lines.map(|cells| cells[8..].join("\t")).collect(), None),
        };
        let (bcftools_s, due) = self.bcftools(asked)?;
        let due = Vec::from_iter(due.lines());
        if let Some((found, due)) = found.iter().zip(&due).find(|(found, due)| found != *due) {
            anyhow::bail!("it has `{found:.300}`, and bcftools gives `{due:.300}`");
        }
        ensure!(
            found.len() == due.len(),
            "it has {} lines, and bcftools gives {}",
            found.len(),
            due.len()
        );

        let mut times = vec![("bcftools", bcftools_s)];
        if let Some(options) = plink2 {
            times.push(("plink2", self.shell(&format!("{PLINK2} {options}"))?.0));
        }
        if let (Asked::Carriers { bed, most, least_gq, .. }, Some(_)) = (asked, &self.python) {
            let seconds = self.duckdb(&format!(
                "copy (select calls.* exclude (window_start), gene from
                    (select *, (pos - 1) // 1000 * 1000 as window_start from 'sorted.parquet' where AF <= {most} and genotype_quality >= {least_gq}) calls
                    join (select *, unnest(range(first // 1000 * 1000, last, 1000)) as window_start
                        from read_csv('{}', header = false, delim = '\t', names = ['chrom', 'first', 'last', 'gene'])) genes
                    using (chrom, window_start) where pos > first and pos <= last)
                to 'duckdb.tsv' (delimiter '\t', header false)",
                bed.display()
            ))?;
            let count = fs::read_to_string(self.folder.join("duckdb.tsv"))?.lines().count();
            ensure!(count == due.len(), "it has {} lines, and DuckDB gives {count}", due.len());
            times.push(("duckdb", seconds));
        }
        Ok(times)
    }

    /// The seconds that a script takes, and what it prints.
    fn shell(&self, script: &str) -> Result<(f64, String)> {
        let (began, mut bash) = (Instant::now(), Command::new("bash"));
        let printed =
            printed_by(bash.args(["-eo", "pipefail", "-c", script]).current_dir(&self.folder))?;
        Ok((began.elapsed().as_secs_f64(), String::from_utf8(printed)?))
    }

    /// The seconds that a statement takes.
    fn duckdb(&self, statement: &str) -> Result<f64> {
        let mut python = Command::new(self.python.as_ref().expect("DuckDB was found"));
        let printed = printed_by(python.args(["-c", DUCKDB, statement]).current_dir(&self.folder))?;
        Ok(String::from_utf8(printed)?.lines().last().unwrap_or_default().trim().parse()?)
    }
}
