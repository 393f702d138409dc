//! Refuses a file that is too large for one object, as early as that can be told.
//!
//! A file's length is known only once all of its parts are rendered, which for one far past the limit
//! would take hours. So the first parts that are rendered stand for the others.

use sluice_mapreduce::{Failure, Result};
use sluice_protocol::MultipartUpload;
use sluice_protocol::units::show_bytes;
use std::sync::{Mutex, PoisonError};

/// The largest object that can be delivered.
pub(crate) const MAX_BYTES: u64 = MultipartUpload::MAX_CHUNKS * MultipartUpload::MAX_CHUNK_BYTES;
/// A forecast needs so many parts, and counts only if it is so many times the limit.
const MIN_SAMPLED_PARTS: u32 = 8;
const MARGIN: u64 = 2;

/// Refuses a file of this length, unless it fits.
pub(crate) fn check(name: &str, bytes: u64) -> Result<()> {
    if bytes <= MAX_BYTES {
        return Ok(());
    }
    Err(Failure::Input(format!(
        "{name} would have about {}, and Sluice writes {} at most to one object on S3; deliver it in \
         shards, as with --shard-size 1TB, or to a folder",
        show_bytes(bytes),
        show_bytes(MAX_BYTES)
    )))
}

/// Follows the rendering of the parts of one file.
pub(crate) struct SizeForecast {
    name: &'static str,
    /// The length of each part as it is committed, and their sum.
    part_bytes: Vec<u64>,
    total_part_bytes: u64,
    sample: Mutex<Sample>,
}

#[derive(Default)]
struct Sample {
    parts: u32,
    part_bytes: u64,
    rendered_bytes: u64,
}

impl SizeForecast {
    pub fn new(name: &'static str, part_bytes: Vec<u64>) -> SizeForecast {
        let total_part_bytes = part_bytes.iter().copied().fold(0, u64::saturating_add);
        SizeForecast { name, part_bytes, total_part_bytes, sample: Mutex::default() }
    }

    /// Takes the length of one part's rendering, and fails once it is clear that the file will not fit.
    pub fn add(&self, part: u32, rendered_bytes: u64) -> Result<()> {
        let mut sample = self.sample.lock().unwrap_or_else(PoisonError::into_inner);
        sample.parts += 1;
        sample.part_bytes = sample.part_bytes.saturating_add(self.part_bytes[part as usize]);
        sample.rendered_bytes = sample.rendered_bytes.saturating_add(rendered_bytes);
        let share = sample.part_bytes.max(1) as f64 / self.total_part_bytes.max(1) as f64;
        let expected_bytes = (sample.rendered_bytes as f64 / share) as u64;
        let is_clear = sample.parts >= MIN_SAMPLED_PARTS && expected_bytes > MARGIN * MAX_BYTES;
        match is_clear || sample.rendered_bytes > MAX_BYTES {
            true => check(self.name, expected_bytes),
            false => Ok(()),
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    /// After how many of 1,000 equal parts a file of so many terabytes is refused, and how.
    fn refusal(terabytes: u64) -> Option<(u32, String)> {
        let forecast = SizeForecast::new("variants.vcf.gz", vec![1 << 20; 1000]);
        let add = |part| forecast.add(part, terabytes * 1_000_000_000).err();
        (0..1000).find_map(|part| Some((part + 1, add(part)?.to_string())))
    }

    #[test]
    fn a_file_far_past_the_limit_is_refused_after_a_few_parts_and_one_that_fits_never() {
        let (parts, why) = refusal(200).unwrap();
        assert!(parts == 8 && why.contains("5.37 TB") && why.contains("--shard-size"), "{why}");
        assert_eq!((refusal(6).unwrap().0, refusal(5)), (895, None));
    }
}
