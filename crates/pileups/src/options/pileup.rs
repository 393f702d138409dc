//! The options that decide which reads and bases are counted, and for which sample.

use serde::{Deserialize, Serialize};
use std::fmt;

/// The names that samtools gives the bits of a read's flags, from the lowest up.
const FLAG_NAMES: [&str; 12] = [
    "PAIRED",
    "PROPER_PAIR",
    "UNMAP",
    "MUNMAP",
    "REVERSE",
    "MREVERSE",
    "READ1",
    "READ2",
    "SECONDARY",
    "QCFAIL",
    "DUP",
    "SUPPLEMENTARY",
];

/// A file's pileups depend on these options, and on the reference, the sample sheet and the regions
/// in [`MapOptions`](super::MapOptions). Every other option only chooses or formats rows. The file's
/// path matters too, since it can name a sample.
#[derive(Clone, Copy, Debug, clap::Args, Serialize, Deserialize)]
pub struct PileupOptions {
    /// Put all reads in one sample, named "pooled"
    // Finds alleles that no single sample has enough reads for: 1,230 rows in place of 594, on 100
    // generated samples at 1×. It is off since the samples lose their columns;
    // --min-cohort-alt-reads gives those rows and keeps them. Turn it on if only the cohort's sums
    // matter. See journal/options-for-the-next-tool.md.
    #[arg(long)]
    pub pooled: bool,

    /// Skip reads that have any of these flags: a number, or names such as SECONDARY,QCFAIL,DUP.
    /// Unmapped reads are always skipped
    #[arg(long, value_name = "FLAGS", default_value = "0x704", value_parser = parse_flags)]
    pub exclude_flags: u16,

    /// Skip reads whose mapping quality is lower
    // Drops reads that may lie in the wrong copy of a repeat; the gain was not measured. It is 0,
    // as in `samtools mpileup`, whose numbers the job gives. Raise it against wrong calls in
    // repeats. No journal entry treats it.
    #[arg(long, value_name = "Q", default_value_t = 0)]
    pub min_mapq: u8,

    /// Do not count bases whose quality is lower
    #[arg(long, value_name = "Q", default_value_t = 13)]
    pub min_baseq: u8,

    /// Where the mates of a proper pair overlap, count each only in its own half of the fragment
    // Corrects the depth of short fragments: with 150-base reads of 230-base fragments its sum fell
    // from 38,046 to 29,088, where samtools has 29,092 (before mates were paired by name). It is
    // off since it is slow: a record for each pair is shuffled, two stages save nothing, and there
    // is no base. Turn it on if mates often overlap. See journal/options-for-the-next-tool.md and
    // journal/bugs/mates-that-do-not-overlap-lose-bases.md.
    #[arg(long)]
    pub count_mates_once: bool,

    /// Leave the positions that a read skips (N in its CIGAR) out of the depth, as RNA needs
    // Gives an intron only the depth of the reads in it; the gain was not measured. It is off so
    // that the depth is that of `samtools mpileup`. Turn it on for RNA.
    // journal/options-for-the-next-tool.md names the problem.
    #[arg(long)]
    pub exclude_spliced: bool,
}

/// The options as a command line, with the defaults spelled out.
impl fmt::Display for PileupOptions {
    fn fmt(&self, out: &mut fmt::Formatter<'_>) -> fmt::Result {
        let PileupOptions {
            pooled,
            exclude_flags,
            min_mapq,
            min_baseq,
            count_mates_once,
            exclude_spliced,
        } = *self;
        write!(out, "--exclude-flags {exclude_flags:#x} ")?;
        write!(out, "--min-mapq {min_mapq} --min-baseq {min_baseq}")?;
        let switches = [
            (pooled, " --pooled"),
            (count_mates_once, " --count-mates-once"),
            (exclude_spliced, " --exclude-spliced"),
        ];
        switches.iter().filter(|(is_on, _)| *is_on).try_for_each(|(_, name)| out.write_str(name))
    }
}

/// Parses a list of flags, each a name or a number.
fn parse_flags(list: &str) -> Result<u16, String> {
    list.split(',').try_fold(0, |flags, text| {
        let (digits, radix) = match text.get(..2) {
            Some("0x" | "0X") => (&text[2..], 16),
            Some("0o") => (&text[2..], 8),
            Some("0b") => (&text[2..], 2),
            Some(start) if start.starts_with('0') => {
                return Err(format!(
                    "samtools would take {text} for octal; drop the 0, or write 0o or 0x"
                ));
            }
            _ => (text, 10),
        };
        let bit = FLAG_NAMES.iter().position(|name| name.eq_ignore_ascii_case(text));
        let more = bit.map(|bit| 1 << bit).or(u16::from_str_radix(digits, radix).ok());
        more.map(|more| flags | more).ok_or_else(|| {
            let names = FLAG_NAMES.join(",");
            format!("expected a number such as 1796 or 0x704, or some of {names}")
        })
    })
}
