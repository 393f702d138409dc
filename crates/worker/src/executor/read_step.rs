//! Keeps a task's reads short in time. A disk serves reads in turn, so each read of a small job or
//! a transfer may have to wait for one of these.

use std::time::Duration;

const TARGET: Duration = Duration::from_millis(100);
const MIN_BYTES: usize = 8 << 10;

/// How many bytes to ask a disk for at once. It grows for as long as reads are prompt.
pub struct ReadStep(usize);

impl ReadStep {
    /// A small job starts a new executor, whose first read for a large one must not hold it up.
    pub const FIRST: ReadStep = ReadStep(64 << 10);

    /// As much of `buffer` as the next read should fill.
    pub fn clip<'a>(&self, buffer: &'a mut [u8]) -> &'a mut [u8] {
        let bytes = buffer.len().min(self.0);
        &mut buffer[..bytes]
    }

    /// Learns from a read. One stall does little harm, since each prompt read doubles the step.
    pub fn note(&mut self, bytes: usize, took: Duration) {
        if took > 2 * TARGET {
            self.0 = MIN_BYTES.max((bytes as f64 * TARGET.div_duration_f64(took)) as usize);
        } else if took < TARGET / 2 && bytes == self.0 {
            self.0 = bytes.saturating_mul(2);
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn reads_are_short_only_while_the_disk_is_slow() {
        let (mut step, mut buffer) = (ReadStep::FIRST, vec![0; 256 << 10]);
        let mut read_at_rate = |bytes_per_s: f64| {
            let bytes = step.clip(&mut buffer).len();
            step.note(bytes, Duration::from_secs_f64(bytes as f64 / bytes_per_s));
            bytes >> 10
        };
        assert_eq!([4e6; 4].map(&mut read_at_rate), [64, 128, 256, 256]);
        assert_eq!([1e5; 3].map(&mut read_at_rate), [256, 9, 9]);
        assert_eq!([1e8; 6].map(&mut read_at_rate), [9, 19, 39, 78, 156, 256]);
    }
}
