//! Checks a header's contigs where no read would.
//!
//! A contig is compared with the reference when the first read on it counts. Regions and `--skip-unknown` can keep every read
//! of a foreign file from that, and its sample would then have a depth of 0 everywhere.

use super::header::{Header, HeaderContig};
use crate::options::MapOptions;
use crate::reference::{Contig, Reference};
use crate::selection::plain_name;
use rustc_hash::{FxHashMap, FxHashSet};
use sluice_mapreduce::{Failure, Result};

impl Header {
    /// Fails if the file was aligned to another assembly, or spells the contigs otherwise.
    pub fn check_assembly(
        &self,
        options: &MapOptions<'_>,
        reference: &Reference,
        file: &str,
    ) -> Result<()> {
        let bad = |problem: String| Failure::Input(format!("{file}: header: {problem}"));
        if let Some(regions) = options.regions {
            let has_regions = |listed: &&HeaderContig| {
                let first = |number| {
                    regions.first_from((number, 0)).filter(|region| region.contig == number)
                };
                listed.namesake(reference).and_then(first).is_some()
            };
            for listed in self.contigs.iter().filter(has_regions) {
                listed
                    .in_reference(reference)?
                    .map_err(|why| bad(format!("a region is asked for, and {why}")))?;
            }
        }
        let misspelt = self.foreign_contig(reference).filter(|_| options.skips_unknown);
        match misspelt.or_else(|| self.contig_of_another_assembly(options, reference)) {
            None => Ok(()),
            Some(listed) => Err(bad(format!(
                "little or nothing is left to count without its contigs that {} lacks, such as {}; spell them as \
                 that does with samtools reheader, or give the --reference that the reads were aligned to",
                reference.path().display(),
                listed.name.escape_ascii()
            ))),
        }
    }

    /// Its longest unknown contig, if what it shares with the reference is under a third of both, as `MT` is. Neither
    /// the names nor the lengths of the others then need to be alike.
    fn contig_of_another_assembly(
        &self,
        options: &MapOptions<'_>,
        reference: &Reference,
    ) -> Option<&HeaderContig> {
        let is_unknown = |listed: &&HeaderContig| listed.namesake(reference).is_none();
        let length_of = |listed: &HeaderContig| u128::from(listed.length);
        let unknown: u128 = self.contigs.iter().filter(is_unknown).map(length_of).sum();
        let shared = self.contigs.iter().map(length_of).sum::<u128>() - unknown;
        if unknown <= 2 * shared {
            return None;
        }
        let lacks = |contig: &Contig| self.contig_id(contig.name.as_bytes()).is_none();
        let missing = reference.contigs().iter().filter(|contig| lacks(contig));
        let missing: u128 = missing.map(|contig| u128::from(contig.length)).sum();
        let loses_counts = || match options.regions {
            Some(regions) => {
                regions.iter().any(|region| lacks(&reference.contigs()[region.contig as usize]))
            }
            None => options.skips_unknown,
        };
        let longest = self.contigs.iter().filter(is_unknown).max_by_key(|listed| listed.length);
        longest.filter(|_| missing > 2 * shared && loses_counts())
    }

    /// One of its unknown contigs, unless those can be decoys: it shares some contigs with the reference, and more of
    /// them than it spells otherwise. A length that only one of the reference's has tells it too, as for `NC_000001.11`.
    fn foreign_contig(&self, reference: &Reference) -> Option<&HeaderContig> {
        let (shared, unknown): (Vec<_>, Vec<_>) =
            self.contigs.iter().partition(|listed| listed.namesake(reference).is_some());
        if shared.is_empty() || unknown.is_empty() {
            return unknown.first().copied();
        }
        let missing = reference
            .contigs()
            .iter()
            .filter(|contig| self.contig_id(contig.name.as_bytes()).is_none());
        let (names, lengths): (FxHashSet<_>, FxHashSet<_>) =
            missing.map(|contig| (plain_name(&contig.name), contig.length)).unzip();
        if lengths.is_empty() {
            return None;
        }
        let mut with_length = FxHashMap::<u64, usize>::default();
        for contig in reference.contigs() {
            *with_length.entry(contig.length).or_default() += 1;
        }
        let is_misspelt = |listed: &&HeaderContig| {
            names.contains(&plain_name(&String::from_utf8_lossy(&listed.name)))
                || lengths.contains(&listed.length) && with_length[&listed.length] == 1
        };
        let misspelt = Vec::from_iter(unknown.into_iter().filter(is_misspelt));
        let length_of = |contigs: &[&HeaderContig]| {
            contigs.iter().map(|listed| u128::from(listed.length)).sum::<u128>()
        };
        misspelt.first().copied().filter(|_| length_of(&misspelt) > length_of(&shared))
    }
}
