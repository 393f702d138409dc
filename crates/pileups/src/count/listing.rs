//! Gives the reads that would count to a [lister](sluice_mapreduce::Emit::lister), in place of the pileups.

use super::Counter;
use super::fingerprints::{Details, hash_of_content};
use super::read::{FIRST_OF_PAIR, REVERSE, Read, SECOND_OF_PAIR};
use sluice_mapreduce::Result;
use xxhash_rust::xxh3::xxh3_64;

/// The flags of secondary and supplementary alignments.
const NOT_PRIMARY: u16 = 0x900;

impl Counter<'_> {
    /// Lists a read that lies on this contig of the reference, unless it has no name.
    #[cold]
    pub(super) fn list(
        &mut self,
        read: &Read<'_>,
        place: (u32, u32),
        details: impl FnOnce() -> Result<Details>,
    ) -> Result<()> {
        let place = self.sampling.place(place);
        let Some(lister) = self.kernel.builders.out.lister().filter(|it| it.wants(place)) else {
            return Ok(());
        };
        let details = details()?;
        let letters = || hash_of_content(read, 0, read.packed, xxh3_64(details.qualities_of(read)));
        if let Some(name) = details.name {
            let role = read.flags & (FIRST_OF_PAIR | SECOND_OF_PAIR | NOT_PRIMARY);
            lister.add((name, role), (place, read.flags & REVERSE != 0), letters);
        }
        Ok(())
    }
}
