//! Which jobs can share a [cohort store](sluice_mapreduce::cohort), and which can share its summaries.
//!
//! Each key names every option, so that a new one does not compile until it has been thought about.

use super::{Prepared, Variants};
use crate::output::Style;
use crate::ploidy::Ploidy;
use sluice_mapreduce::{ContentHash, Descent};
use sluice_pileups::reference::Reference;
use sluice_pileups::selection::{Compressed, Regions, checksum, hash};

/// This is part of every store's name, and is never raised: a store under another name would be filled from the read
/// files, which may be archived. A new encoding of pileups, or a new fingerprint, is read beside the old ones instead.
/// See journal/real-genomes.md.
const PILEUPS_REVISION: u32 = 1;
/// Raise this if the same pileups are to give other sums or rows.
const SUMS_REVISION: u32 = 1;
/// A reference may gain so many contigs and keep its store.
const MAX_GAINED_CONTIGS: usize = 10_000;

impl Variants {
    /// Stands for all that a file's pileups depend on, besides its content and its samples' names.
    pub(crate) fn store_key(&self) -> ContentHash {
        // The first is that of the pileups which this job makes itself.
        hash(&(PILEUPS_REVISION, self.pileup_keys()[0]))
    }

    /// The options for which that stands, in the user's words.
    pub(crate) fn store_options(&self) -> String {
        let reference = self.reference.file_name().unwrap_or_default().display();
        let places = match self.mapped_regions() {
            None => String::new(),
            Some(_) if self.regions.is_empty() => " --only-sites".into(),
            Some(regions) => format!(" --regions ({} of them)", regions.count()),
        };
        let skipping = if self.skip_unknown { " --skip-unknown" } else { "" };
        format!("--reference {reference} {}{places}{skipping}", self.pileup)
    }

    /// The stores of the references that this job's begins with. Keys have their contigs by number, so only the last may be new.
    pub(crate) fn descent(&self, reference: &Reference) -> Descent {
        let keys = |regions: Option<&Regions>| {
            let options = hash(&(PILEUPS_REVISION, self.pileup, regions));
            reference.prefix_hashes().iter().rev().map(move |contigs| checksum(&(options, contigs)))
        };
        let earlier = |regions| keys(regions).skip(1).take(MAX_GAINED_CONTIGS);
        let wider = self.wider_store_key().map(|_| earlier(None));
        Descent {
            own: keys(self.mapped_regions()).next(),
            wider: self.wider_store_key().and_then(|_| keys(None).next()),
            narrow_key: None,
            forerunners: earlier(self.mapped_regions())
                .chain(wider.into_iter().flatten())
                .collect(),
        }
    }

    /// The same for the pileups of the whole genome, if this job makes only those of its sites. A job with
    /// `--regions` keeps to its own: see journal/cohort-store.md.
    pub(crate) fn wider_store_key(&self) -> Option<ContentHash> {
        self.pileup_keys()
            .get(1)
            .filter(|_| self.regions.is_empty())
            .map(|key| hash(&(PILEUPS_REVISION, key)))
    }

    /// Stands for all else that decides the rows and their text, except what is said of single samples,
    /// which grows with the cohort.
    pub(crate) fn summary_key(&self) -> ContentHash {
        let Variants {
            thresholds,
            only_sites,
            choice,
            style: Compressed(Style { genotypes, terse }),
            // This is in the store's key.
            pileup: _,
            // These are in that key, in the sites' or in `style`, by their content.
            prepared: _,
            reference: _,
            sample_sheet: _,
            regions: _,
            sites: _,
            given: _,
            repeats: _,
            regions_with_repeats: _,
            regions_checksum: _,
            keep_ids: _,
            skip_unusable_sites: _,
            genotypes: _,
            ploidy: _,
            ploidy_file: _,
            sexes: _,
            terse: _,
            // These change no row.
            format: _,
            warnings: _,
            allow_unused_lines: _,
            allow_unknown_sexes: _,
            allow_duplicates: _,
            skip_unknown: _,
            allow_unshifted_reads: _,
            proved: _,
        } = self;
        let ploidy = genotypes.as_ref().map(Ploidy::checksum_of_rules);
        let key = hash(&(
            SUMS_REVISION,
            thresholds,
            only_sites,
            self.sites_key(),
            &self.prepared.0.regions,
            ploidy,
            terse,
        ));
        // Only these jobs' rows say how they are called, so all others keep the sums of earlier releases.
        let calling =
            if self.pileup.count_mates_once { "spellings of halves" } else { "spellings" };
        choice.qualify(if self.takes_spellings() { hash(&(key, calling)) } else { key })
    }

    /// Stands for all by which a job [accepts](sluice_mapreduce::Reusable::accepts) a file's pileups,
    /// and that is not in the store's key.
    pub(crate) fn labelling_key(&self) -> ContentHash {
        let Prepared { sheet, index_chunks, regions: _, reference, former_sites: _ } =
            &self.prepared.0;
        let key = hash(&(sheet, index_chunks, reference, self.skip_unknown));
        let rules = &self.choice.rules;
        let key = match rules.withdrawn.is_empty() && rules.files.is_empty() {
            true => key,
            false => hash(&(key, &rules.withdrawn, &rules.files)),
        };
        // Jobs with any lists of `--only-sites` share the store of the whole genome.
        self.regions_checksum().map_or(key, |regions| hash(&(key, regions)))
    }
}
