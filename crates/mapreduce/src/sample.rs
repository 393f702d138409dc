//! Picks groups at equal steps through a run's bytes, in one pass and without knowing how long it will be.

const SAMPLE_SIZE: usize = 64;
const MOST_MARKS: usize = 16 * SAMPLE_SIZE;
/// A prefix of a group divides keys as well as the group does, and samples travel in control messages.
const LONGEST_MARK: usize = 128;

/// Mark `i` is the group that holds byte `i * step_bytes`.
pub(crate) struct Sampler {
    marks: Vec<Vec<u8>>,
    step_bytes: u64,
    seen_bytes: u64,
}

impl Sampler {
    pub fn new() -> Self {
        Sampler { marks: Vec::new(), step_bytes: 16, seen_bytes: 0 }
    }

    /// A heavy group is marked many times, which is how its weight is told.
    pub fn observe(&mut self, group: &[u8], bytes: u64) {
        self.seen_bytes += bytes;
        while self.marks.len() as u64 * self.step_bytes < self.seen_bytes {
            self.marks.push(group[..group.len().min(LONGEST_MARK)].to_vec());
            if self.marks.len() == MOST_MARKS {
                self.marks = self.marks.drain(..).step_by(2).collect();
                self.step_bytes *= 2;
            }
        }
    }

    /// The middle of each of up to 64 equal slices.
    pub fn finish(self) -> Vec<Vec<u8>> {
        let size = self.marks.len().min(SAMPLE_SIZE);
        (0..size).map(|slice| self.marks[(2 * slice + 1) * self.marks.len() / (2 * size)].clone()).collect()
    }
}
