//! All that a job tells its map.

mod pileup;

pub use pileup::PileupOptions;

use crate::input::{IndexChunks, ProvedFiles};
use crate::selection::{Regions, SampleChoice, SampleSheet};

/// Those of a job's options that decide which reads are counted, and for which sample.
pub struct MapOptions<'a> {
    /// The filters of reads and bases.
    pub pileup: PileupOptions,
    /// The samples that are counted.
    pub choice: &'a SampleChoice,
    /// Names samples in place of the files' headers.
    pub sheet: Option<&'a SampleSheet>,
    /// If present, reads outside these are skipped.
    pub regions: Option<&'a Regions>,
    /// The same, but only for the reads without a group whose sample the header does not declare. That sample gets a
    /// column only for reads in the job's regions, also if all others are counted everywhere.
    pub ungrouped_regions: Option<&'a Regions>,
    /// Stands for either kind of regions, if there are any.
    pub regions_checksum: Option<u64>,
    /// The stretches of each file that its index gives for those regions.
    pub index_chunks: &'a IndexChunks,
    /// The files that the client has compared with their indexes.
    pub proved: &'a ProvedFiles,
    /// Whether reads on contigs that the reference lacks are passed over, and the sheet may leave files out.
    pub skips_unknown: bool,
}

impl MapOptions<'_> {
    /// Whether the job wants only some sites, and counts more for its store.
    pub fn is_widened(&self) -> bool {
        self.ungrouped_regions.is_some()
    }
}

#[cfg(test)]
pub mod tests {
    use super::{IndexChunks, MapOptions, PileupOptions, ProvedFiles, SampleChoice};
    use clap::{Args, Command, FromArgMatches};

    /// What the options of a job over whole files borrow.
    pub struct Given(PileupOptions, (SampleChoice, IndexChunks, ProvedFiles));

    impl Given {
        pub fn parse(line: &[&str]) -> Given {
            let command = PileupOptions::augment_args(Command::new("map").no_binary_name(true));
            let pileup = PileupOptions::from_arg_matches(&command.get_matches_from(line));
            Given(pileup.unwrap(), Default::default())
        }

        pub fn options(&self) -> MapOptions<'_> {
            let Given(pileup, (choice, index_chunks, proved)) = self;
            MapOptions {
                pileup: *pileup,
                choice,
                sheet: None,
                regions: None,
                ungrouped_regions: None,
                regions_checksum: None,
                index_chunks,
                proved,
                skips_unknown: false,
            }
        }
    }
}
