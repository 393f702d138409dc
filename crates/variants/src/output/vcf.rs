//! The text of the VCF. Nothing in it depends on when, where or how the job ran.

use crate::Variants;
use crate::options::Prepared;
use crate::ploidy::Ploidy;
use sluice_mapreduce::Failure;
use sluice_pileups::pileup::Counts;
use sluice_pileups::reference::{Contig, Reference};
use sluice_pileups::selection::checksum;
use std::io::{self, Write};

const DEFINITIONS: &str = "\
    ##INFO=<ID=NS,Number=1,Type=Integer,Description=\"Samples with depth at the site\">\n\
    ##INFO=<ID=DP,Number=1,Type=Integer,Description=\"Depth, summed over the samples\">\n\
    ##INFO=<ID=AD,Number=R,Type=Integer,\
        Description=\"Reads for each allele, summed over the samples\">\n\
    ##INFO=<ID=ADF,Number=R,Type=Integer,\
        Description=\"Forward reads for each allele, summed over the samples\">\n\
    ##INFO=<ID=ADR,Number=R,Type=Integer,\
        Description=\"Reverse reads for each allele, summed over the samples\">\n\
    ##FORMAT=<ID=DP,Number=1,Type=Integer,Description=\"Depth: the bases and gaps that count\">\n\
    ##FORMAT=<ID=AD,Number=R,Type=Integer,\
        Description=\"Reads for the reference and for the allele\">\n\
    ##FORMAT=<ID=ADF,Number=R,Type=Integer,\
        Description=\"Forward reads for the reference and for the allele\">\n\
    ##FORMAT=<ID=ADR,Number=R,Type=Integer,\
        Description=\"Reverse reads for the reference and for the allele\">\n\
";

const GENOTYPE_DEFINITIONS: &str = "\
    ##INFO=<ID=QS,Number=R,Type=Float,\
        Description=\"Share of the depth without and with the allele, summed over the samples; \
        for bcftools call\">\n\
    ##FORMAT=<ID=GT,Number=1,Type=String,\
        Description=\"Genotype; 0 stands for anything but this row's allele\">\n\
    ##FORMAT=<ID=GQ,Number=1,Type=Integer,\
        Description=\"Phred-scaled likelihood of the second best genotype\">\n\
    ##FORMAT=<ID=PL,Number=G,Type=Integer,Description=\"Phred-scaled genotype likelihoods\">\n\
";

/// The header's line of options has this if the rows may have IDs.
pub const KEEP_IDS: &str = " --keep-ids";

/// All of a sample's depth, as a [`share`].
pub const WHOLE_SHARE: u64 = 10_000;

/// The part of a sample's depth that some reads are. It is an integer, so that its sums are exact.
#[inline]
pub fn share(reads: u64, depth: u64) -> u64 {
    reads.saturating_mul(WHOLE_SHARE).checked_div(depth).unwrap_or(0).min(WHOLE_SHARE)
}

/// What a row says of all samples together.
#[derive(Clone, Copy, Default)]
pub struct Info {
    /// How many have any depth.
    pub samples: u64,
    pub sums: Counts,
    /// The sum of the allele's [`share`] in each, if genotypes are called. Like those, it takes other spellings.
    pub share: u64,
}

impl Info {
    /// The values of `QS`.
    pub fn shares(&self) -> [f64; 2] {
        [self.samples * WHOLE_SHARE - self.share, self.share]
            .map(|sum| sum as f64 / WHOLE_SHARE as f64)
    }

    pub fn of(samples: &[Counts], genotypes: bool) -> Info {
        let mut info = Info::default();
        for counts @ Counts { site, allele, .. } in samples {
            info.samples += u64::from(site.depth > 0);
            info.sums.site.depth += site.depth;
            for strand in [0, 1] {
                info.sums.site.reference[strand] += site.reference[strand];
                info.sums.allele[strand] += allele[strand];
            }
            if genotypes {
                info.share += share(counts.reads_in_any_spelling(), site.depth);
            }
        }
        info
    }
}

/// Fails if a contig's name would break its line of the header, or make its rows look like such lines.
pub fn check_contig_names(reference: &Reference) -> sluice_mapreduce::Result<()> {
    let is_unfit = |name: &&String| {
        name.starts_with(['#', '"', '['])
            || name.contains([',', '<', '>'])
            || name.contains(char::is_control)
    };
    let mut names = reference.contigs().iter().map(|contig| &contig.name);
    names.find(is_unfit).map_or(Ok(()), |name| {
        Err(Failure::Input(format!(
            "{}: {name:?} cannot be the name of a contig in a VCF file; \
             rename it there and in the reads' headers",
            reference.path().display()
        )))
    })
}

/// Writes the lines of the header that begin with `##`.
pub fn preamble(options: &Variants, reference: &Reference, out: &mut impl Write) -> io::Result<()> {
    out.write_all(b"##fileformat=VCFv4.2\n##source=sluice variants\n")?;
    provenance(options, out)?;
    for Contig { name, length, .. } in reference.contigs() {
        writeln!(out, "##contig=<ID={name},length={length}>")?;
    }
    out.write_all(definitions(options.genotypes).as_bytes())
}

/// The lines of the header that declare the fields.
pub fn definitions(has_genotypes: bool) -> String {
    format!("{DEFINITIONS}{}", if has_genotypes { GENOTYPE_DEFINITIONS } else { "" })
}

/// Appends the header's last line. A VCF without samples has no `FORMAT` either.
pub fn titles(samples: &[&str], text: &mut Vec<u8>) {
    text.extend(b"#CHROM\tPOS\tID\tREF\tALT\tQUAL\tFILTER\tINFO");
    for title in samples.first().map(|_| &"FORMAT").into_iter().chain(samples) {
        text.push(b'\t');
        text.extend(title.as_bytes());
    }
    text.push(b'\n');
}

/// The lines that say what the rows were made from. Files appear as checksums of what they say,
/// since their paths differ from one cluster to the next.
fn provenance(options: &Variants, text: &mut impl Write) -> io::Result<()> {
    let Variants { pileup, thresholds, only_sites, genotypes, terse, prepared, .. } = options;
    let (Prepared { reference, regions, .. }, style) = (&prepared.0, &options.style.0);
    writeln!(text, "##reference=checksum:{reference}")?;
    let only_sites = if *only_sites { " --only-sites" } else { "" };
    let keep_ids = if options.keeps_ids() { KEEP_IDS } else { "" };
    let genotypes = if *genotypes { " --genotypes" } else { "" };
    let terse = if *terse { " --terse" } else { "" };
    writeln!(
        text,
        "##sluice_options={pileup} {thresholds}{only_sites}{keep_ids}{genotypes}{terse}"
    )?;
    if let Some(ploidy) = style.genotypes.as_ref().filter(|it| **it != Ploidy::default()) {
        writeln!(text, "##sluice_ploidy=checksum:{:016x}", checksum(ploidy))?;
    }
    if let Some(regions) = regions {
        writeln!(
            text,
            "##sluice_regions={}, checksum:{:016x}",
            regions.count(),
            checksum(regions)
        )?;
    }
    if let Some(sites) =
        options.given.as_ref().map(|sites| sites.totals).filter(|sites| sites.count > 0)
    {
        writeln!(text, "##sluice_sites={}, checksum:{:016x}", sites.count, sites.checksum)?;
    }
    Ok(())
}

/// Appends one allele's line as far as its `REF`, which the caller appends. `position` counts from
/// 1.
pub fn begin_row(contig: &str, position: u64, id: &[u8], text: &mut Vec<u8>) {
    text.extend(contig.as_bytes());
    number(b'\t', position, text);
    text.push(b'\t');
    text.extend_from_slice(if id.is_empty() { b"." } else { id });
    text.push(b'\t');
}

/// Appends the columns from `ALT` to `INFO`.
pub fn continue_row(allele: &[u8], info: &Info, genotypes: bool, text: &mut Vec<u8>) {
    for field in [b"\t", allele, b"\t.\t.\tNS"] {
        text.extend(field);
    }
    number(b'=', info.samples, text);
    let keys = [";DP", ";AD", "", ";ADF", "", ";ADR", ""];
    for (key, sum) in keys.into_iter().zip(info.sums.numbers()) {
        text.extend(key.as_bytes());
        number(if key.is_empty() { b',' } else { b'=' }, sum, text);
    }
    if genotypes {
        // From this, `bcftools call` estimates the allele's frequency.
        let [without, with] = info.shares();
        text.extend(format!(";QS={without},{with}").as_bytes());
    }
}

/// Appends each value after its separator.
#[inline]
pub fn numbers<const N: usize>(leads: &[u8; N], values: [u64; N], text: &mut Vec<u8>) {
    if values.iter().any(|value| *value >= 100) {
        return leads.iter().zip(values).for_each(|(lead, value)| number(*lead, value, text));
    }
    // Counts hover around ten, so a branch on their width would be mispredicted.
    let (start, mut length) = (text.len(), 0);
    text.resize(start + 3 * N, 0);
    let room = &mut text[start..];
    for (lead, value) in leads.iter().zip(values) {
        let [first, second] = DIGITS[value as usize];
        room[length..length + 3].copy_from_slice(&[*lead, first, second]);
        length += 2 + usize::from(value >= 10);
    }
    text.truncate(start + length);
}

/// The numbers below 100 in decimal, from the left.
const DIGITS: [[u8; 2]; 100] = {
    let (mut digits, mut value) = ([[0; 2]; 100], 0);
    while value < 100 {
        let [tens, ones] = [b'0' + value / 10, b'0' + value % 10];
        digits[value as usize] = [if value < 10 { ones } else { tens }, ones];
        value += 1;
    }
    digits
};

/// Appends `lead` and then `value` in decimal.
#[inline]
pub fn number(lead: u8, value: u64, text: &mut Vec<u8>) {
    let Some(&[first, second]) = DIGITS.get(value as usize) else {
        return long_number(lead, value, text);
    };
    let length = text.len() + 2 + usize::from(value >= 10);
    text.extend_from_slice(&[lead, first, second]);
    text.truncate(length);
}

#[inline(never)]
fn long_number(lead: u8, value: u64, text: &mut Vec<u8>) {
    number(lead, value / 100, text);
    text.extend([b'0' + (value / 10 % 10) as u8, b'0' + (value % 10) as u8]);
}
