//! When the pileups that one job made of a file can stand in for another's.
//!
//! What is the same for every file goes into the [keys](crate::Variants::pileup_keys). The names of the
//! samples do not, since a sample sheet grows every night and files are moved. Those are
//! [checked](sluice_pileups::MapOptions::accepts) for each file.

use crate::job::Counting;
use sluice_mapreduce::{ContentHash, Reusable};
use sluice_pileups::window::{KEY_BYTES, WIDTH};
use std::collections::BTreeMap;

impl Reusable for Counting {
    fn keys(&self) -> &[ContentHash] {
        self.pileup_keys.get_or_init(|| self.options.choice.pileup_keys(self.options.pileup_keys()))
    }

    fn accepts(&self, file: &str, note: &[u8]) -> bool {
        self.options.of_map().accepts(file, note)
    }

    fn named_by_group(&self, file: &str, note: &[u8]) -> BTreeMap<String, String> {
        self.options.of_map().named_by_group(file, note)
    }

    fn read_groups(&self, note: &[u8]) -> Option<Vec<sluice_mapreduce::DeclaredGroup>> {
        sluice_pileups::read_groups_in(note)
    }

    fn needs(&self, first: &[u8], last: Option<&[u8]>) -> bool {
        let Some(regions) = self.options.of_map().regions else { return true };
        let start_of_window = |key: &[u8]| {
            let mut bytes = [0; KEY_BYTES];
            bytes.iter_mut().zip(key).for_each(|(byte, given)| *byte = *given);
            let number = u64::from_be_bytes(bytes);
            ((number >> 32) as u32, u64::from(number as u32) * u64::from(WIDTH))
        };
        let (contig, start) = start_of_window(last.unwrap_or(&[0xff; KEY_BYTES]));
        regions.first_from(start_of_window(first)).is_some_and(|region| {
            (region.contig, region.start.into()) < (contig, start + u64::from(WIDTH))
        })
    }
}
