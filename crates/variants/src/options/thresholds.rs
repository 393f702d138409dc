//! The options that decide which alleles get a row. They never change a count.

use serde::{Deserialize, Serialize};
use sluice_pileups::pileup::Counts;
use std::fmt;

/// An allele gets a row if one sample passes the first pair, or the whole cohort the second.
#[derive(Clone, Debug, clap::Args, Serialize, Deserialize)]
pub struct Thresholds {
    /// An allele gets a row if some sample has this many reads for it
    #[arg(long, value_name = "N", default_value_t = 3)]
    min_alt_reads: u64,

    /// ...and if they are this fraction of that sample's depth
    // Drops rows that errors alone earn at great depth; the gain was not measured. It is 0, so that
    // no allele is dropped for being rare in its sample; no other reason is recorded. Raise it for
    // deep data. journal/hot-sites.md describes such rows, and journal/plain-model.md the test.
    #[arg(long, value_name = "F", default_value_t = 0.0, value_parser = parse_fraction)]
    pub min_alt_fraction: f64,

    /// An allele also gets a row if all samples together have this many reads for it
    // On 100 generated samples at 1×, with 1,995 true alleles, 3 gave 1,230 rows (1,227 true) in
    // place of 594. It is off since errors add up over the cohort too, and such a job has no base.
    // Set it at low coverage. See journal/options-for-the-next-tool.md.
    #[arg(long, value_name = "N", value_parser = clap::value_parser!(u64).range(1..))]
    pub min_cohort_alt_reads: Option<u64>,

    /// ...and if they are this fraction of all samples' depth
    // Keeps out rows that the cohort's errors add up to; the gain was not measured. It is 0 since
    // it only narrows the option above, which is off. Set it if errors could reach that count. See
    // journal/options-for-the-next-tool.md.
    #[arg(long, value_name = "F", default_value_t = 0.0, value_parser = parse_fraction)]
    #[arg(requires = "min_cohort_alt_reads")]
    min_cohort_alt_fraction: f64,
}

impl Thresholds {
    /// Finds them in a line of options, which has them as they are [displayed](fmt::Display).
    pub fn among(line: &str) -> Option<Thresholds> {
        fn value<T: std::str::FromStr>(line: &str, option: &str) -> Option<T> {
            line.split(' ').skip_while(|word| *word != option).nth(1)?.parse().ok()
        }
        Some(Thresholds {
            min_alt_reads: value(line, "--min-alt-reads")?,
            min_alt_fraction: value(line, "--min-alt-fraction")?,
            min_cohort_alt_reads: value(line, "--min-cohort-alt-reads"),
            min_cohort_alt_fraction: value(line, "--min-cohort-alt-fraction").unwrap_or(0.0),
        })
    }

    /// The fewest reads with which one sample gives an allele a row.
    pub fn min_reads(&self) -> u64 {
        self.min_alt_reads.max(1)
    }

    /// The fewest reads of one sample that can help an allele to a row.
    pub fn min_relevant_reads(&self) -> u64 {
        if self.min_cohort_alt_reads.is_some() { 1 } else { self.min_reads() }
    }

    /// Whether so many reads are enough of a sample's depth.
    pub fn passes_fraction(&self, reads: u64, depth: u64) -> bool {
        is_at_least(self.min_alt_fraction, reads, depth)
    }

    /// Whether an allele with enough reads can still fail, because of the depth.
    pub fn depend_on_depth(&self) -> bool {
        self.min_alt_fraction > 0.0 || self.min_cohort_alt_fraction > 0.0
    }

    /// Whether one sample's counts give an allele a row.
    pub fn are_met_alone(&self, counts: &Counts) -> bool {
        let reads = counts.allele_reads();
        reads >= self.min_reads() && self.passes_fraction(reads, counts.site.depth)
    }

    /// Whether a sample is a carrier: it meets them with its reads for all spellings that were sought.
    pub fn make_a_carrier(&self, counts: &Counts) -> bool {
        self.are_met_alone(&Counts::new(counts.site, [counts.reads_in_any_spelling(), 0]))
    }

    /// The most reads that one sample can have for an allele which has earned no row, whatever the depth there.
    pub fn most_reads_without_a_row(&self) -> Option<u64> {
        let alone = (self.min_alt_fraction == 0.0).then(|| self.min_reads());
        let together = self.min_cohort_alt_reads.filter(|_| self.min_cohort_alt_fraction == 0.0);
        alone.into_iter().chain(together).min().map(|enough| enough - 1)
    }

    /// Whether the reads and the depth of all samples together give an allele a row.
    pub fn are_met_together(&self, reads: u64, depth: u64) -> bool {
        self.min_cohort_alt_reads.is_some_and(|min_reads| {
            reads >= min_reads && is_at_least(self.min_cohort_alt_fraction, reads, depth)
        })
    }

    /// Whether an allele gets a row, given every sample's counts.
    pub fn are_met_by(&self, samples: &[Counts]) -> bool {
        let reads = samples.iter().map(Counts::allele_reads);
        let depths = samples.iter().map(|counts| counts.site.depth);
        samples.iter().any(|counts| self.are_met_alone(counts))
            || self.are_met_together(reads.sum(), depths.sum())
    }
}

/// The options as a command line, with the defaults spelled out.
impl fmt::Display for Thresholds {
    fn fmt(&self, out: &mut fmt::Formatter<'_>) -> fmt::Result {
        let Thresholds {
            min_alt_reads,
            min_alt_fraction,
            min_cohort_alt_reads,
            min_cohort_alt_fraction,
        } = self;
        write!(out, "--min-alt-reads {min_alt_reads} --min-alt-fraction {min_alt_fraction}")?;
        if let Some(reads) = min_cohort_alt_reads {
            write!(out, " --min-cohort-alt-reads {reads}")?;
            write!(out, " --min-cohort-alt-fraction {min_cohort_alt_fraction}")?;
        }
        Ok(())
    }
}

/// Whether `reads` are at least this fraction of `depth`. A quotient that equals the fraction is
/// rounded just as the fraction was. A product is not: 0.28 times 25 comes out above 7.
pub fn is_at_least(fraction: f64, reads: u64, depth: u64) -> bool {
    reads as f64 / depth.max(1) as f64 >= fraction
}

pub fn parse_fraction(text: &str) -> Result<f64, &'static str> {
    text.parse()
        .ok()
        .filter(|value| (0.0..=1.0).contains(value))
        .ok_or("expected a number from 0 to 1")
}
