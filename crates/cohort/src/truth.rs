//! The expected answer as VCF text, and its comparison with a job's output: every row and every
//! number.

use crate::genome::Genome;
use crate::pileup::{Allele, Cell, Pileup, table};
use anyhow::{Context, Result, bail, ensure};
use flate2::read::MultiGzDecoder;
use rayon::prelude::*;
use std::borrow::Borrow;
use std::fs::File;
use std::io::{BufRead, BufReader, Write};
use std::path::Path;

const KEYS: [&str; 4] = ["DP", "AD", "ADF", "ADR"];
/// `ID`, `QUAL` and `FILTER`, of which the rules say nothing.
const FREE_COLUMNS: [usize; 3] = [2, 5, 6];
const INFO_COLUMN: usize = 7;

impl Cell {
    /// The values of [`KEYS`].
    fn values(&self) -> [String; 4] {
        let Self { depth, reference: [ref_forward, ref_reverse], alternative: [forward, reverse] } =
            self;
        [
            depth.to_string(),
            format!("{},{}", ref_forward + ref_reverse, forward + reverse),
            format!("{ref_forward},{forward}"),
            format!("{ref_reverse},{reverse}"),
        ]
    }

    fn plus(self, other: &Self) -> Self {
        let add = |a: [u32; 2], b: [u32; 2]| [a[0] + b[0], a[1] + b[1]];
        Self {
            depth: self.depth + other.depth,
            reference: add(self.reference, other.reference),
            alternative: add(self.alternative, other.alternative),
        }
    }
}

/// The table that `variants` must give with the shape's `--min-alt-reads`, and otherwise its
/// default options.
pub struct Truth {
    /// A plain VCF, with the least header that bcftools accepts.
    text: String,
}

impl Truth {
    /// `samples` are in byte order, and `pileups` in theirs.
    pub(crate) fn new(
        genome: &Genome,
        samples: &[String],
        pileups: &[impl Borrow<Pileup> + Sync],
        min_alt_reads: u16,
    ) -> Self {
        let rows = table(pileups, min_alt_reads)
            .map(|(allele, cells)| row(&genome.contigs[allele.contig].name, 0, allele, &cells));
        Self::with_rows(&genome.lengths(), samples, &rows.collect::<String>())
    }

    /// The table that has these lines, each made by [`row`].
    pub(crate) fn with_rows(contigs: &[(String, usize)], samples: &[String], rows: &str) -> Self {
        let mut text = String::from("##fileformat=VCFv4.2\n");
        text.extend(contigs.iter().map(|(name, _)| format!("##contig=<ID={name}>\n")));
        text += "##INFO=<ID=NS,Number=1,Type=Integer,Description=\"Samples with depth\">\n";
        for (kind, key) in
            ["INFO", "FORMAT"].into_iter().flat_map(|kind| KEYS.map(|key| (kind, key)))
        {
            let number = if key == "DP" { "1" } else { "R" };
            text += &format!(
                "##{kind}=<ID={key},Number={number},Type=Integer,Description=\"Reads\">\n"
            );
        }
        text += &format!(
            "#CHROM\tPOS\tID\tREF\tALT\tQUAL\tFILTER\tINFO\tFORMAT\t{}\n",
            samples.join("\t")
        );
        Self { text: text + rows }
    }

    pub(crate) fn read(path: &Path) -> std::io::Result<Self> {
        std::fs::read_to_string(path).map(|text| Self { text })
    }

    /// Writes the table as a plain VCF.
    pub fn write_vcf(&self, out: &mut dyn Write) -> std::io::Result<()> {
        out.write_all(self.text.as_bytes())
    }

    /// The same without any counts, as `--sites` takes it.
    pub fn sites(&self) -> String {
        let site = |line: &str| Vec::from_iter(line.split('\t').take(INFO_COLUMN + 1)).join("\t");
        self.text.lines().map(|line| site(line) + "\n").collect()
    }

    /// How many alleles have a row.
    pub fn rows(&self) -> usize {
        self.text.lines().filter(|line| !line.starts_with('#')).count()
    }

    /// The names of its samples.
    pub(crate) fn samples(&self) -> impl Iterator<Item = &str> {
        let heading = self.text.lines().find(|line| line.starts_with("#CHROM"));
        heading.unwrap_or_default().split('\t').skip(INFO_COLUMN + 2)
    }

    /// Compares a VCF without samples with the table's [sites](Truth::sites).
    pub fn check_sites(&self, vcf: &Path) -> Result<()> {
        Truth { text: self.sites() }.check(vcf)
    }

    /// Compares a `variants.vcf.gz` with the table.
    ///
    /// # Errors
    /// Names the first difference.
    pub fn check(&self, vcf: &Path) -> Result<()> {
        self.check_rows(vcf, |row| row)
    }

    /// The same for a VCF with genotypes, of which only the counts are compared.
    pub fn check_counts(&self, vcf: &Path) -> Result<()> {
        self.check_rows(vcf, |row| {
            let mut cells = row.split('\t');
            let site = Vec::from_iter(cells.by_ref().take(INFO_COLUMN + 1).map(String::from));
            let counts =
                cells.map(|cell| Vec::from_iter(cell.split(':').skip(1).take(4)).join(":"));
            Vec::from_iter(site.into_iter().chain(counts)).join("\t")
        })
    }

    fn check_rows(&self, vcf: &Path, compared: impl Fn(String) -> String) -> Result<()> {
        let file = File::open(vcf).with_context(|| format!("opening {}", vcf.display()))?;
        let mut lines = BufReader::new(MultiGzDecoder::new(file))
            .lines()
            .skip_while(|line| line.as_ref().is_ok_and(|line| line.starts_with("##")));
        let mut rows = self.text.lines().skip_while(|line| line.starts_with("##"));
        let heading = rows.next().context("the expected answer is empty")?;
        let found = lines.next().context("the VCF is empty")??;
        ensure!(found == heading, "the columns are `{found:.300}`, and should be `{heading:.300}`");
        for (index, row) in rows.enumerate() {
            let found =
                lines.next().with_context(|| format!("only {index} of {} rows", self.rows()))??;
            compare(heading, row, &compared(found))
                .with_context(|| format!("row {}, `{row:.24}`", index + 1))?;
        }
        match lines.next().transpose()? {
            Some(extra) => bail!("a row too many: {extra:.60}"),
            None => Ok(()),
        }
    }
}

/// The line of an allele whose position counts from `start` of `contig`.
pub(crate) fn row(contig: &str, start: usize, allele: &Allele, cells: &[Cell]) -> String {
    let [depth, both, forward, reverse] = cells.iter().fold(Cell::default(), Cell::plus).values();
    let covered = cells.iter().filter(|cell| cell.depth > 0).count();
    let cells: Vec<_> = cells.iter().map(|cell| cell.values().join(":")).collect();
    format!(
        "{}\t{}\t.\t{}\t{}\t.\t.\tNS={covered};DP={depth};AD={both};ADF={forward};ADR={reverse}\
         \t{}\t{}\n",
        contig,
        start + allele.position + 1,
        allele.reference.escape_ascii(),
        allele.alternative.escape_ascii(),
        KEYS.join(":"),
        cells.join("\t"),
    )
}

fn compare(heading: &str, expected: &str, found: &str) -> Result<()> {
    let mut found = found.split('\t');
    for (index, (column, expected)) in heading.split('\t').zip(expected.split('\t')).enumerate() {
        let found = found.next().with_context(|| format!("{column} is missing"))?;
        let agrees = match index {
            INFO_COLUMN => {
                expected.split(';').all(|entry| found.split(';').any(|other| other == entry))
            }
            _ => FREE_COLUMNS.contains(&index) || found == expected,
        };
        ensure!(agrees, "{column} is {found}, and should be {expected}");
    }
    ensure!(found.next().is_none(), "it has too many columns");
    Ok(())
}
